//! What the planner remembers from one round to the next, so as not to act on a passing state.
//!
//! A new planner starts with none of it, and that only makes it wait longer before it merges.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::take;
use std::time::{Duration, Instant};

use gridlog_metadata::api::Range;
use gridlog_protocol::PartitionId;

use super::trial::Trials;
use super::{Destination, Flow, Job, Piece, Reason, too_busy};
use crate::Limits;
use crate::interval::{ancestors, name_in};
use crate::table::Table;
use crate::view::{Request, View};

/// How many times over a volume may be moved for its load without a pause.
const MOVE_ALLOWANCE: f32 = 2.0;
/// A peak below this is forgotten.
const NEGLIGIBLE_LOAD: f32 = 1e-4;
/// Long enough to try a hundred other moves before one that has failed.
const FAILURE_MEMORY: Duration = Duration::from_secs(600);
/// The most times that are kept for the split directories of all volumes. Each takes about 50 bytes.
const MAX_REMEMBERED: usize = 1 << 17;

/// Why a move might fail. Choices are ordered by this first. So each is tried before any is tried
/// again, and those whose ends have failed with the fewest others are tried soonest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Suspicion {
    /// When this very move last failed.
    pub failed_at: Option<Instant>,
    /// The [strikes](FailedEnd::strikes) of both its ends.
    strikes: u32,
}

/// A source or a destination with which a move has failed, and none has succeeded since.
struct FailedEnd {
    at: Instant,
    /// The number of that failure among all, which also orders those of one job.
    serial: u64,
    /// How many different moves have failed with it. Either end may be at fault for any one.
    strikes: u32,
}

#[derive(Default)]
pub struct History {
    last_round: Option<Instant>,
    /// Each partition's highest recent load, which fades over `keep_own_boundary`.
    peaks: BTreeMap<PartitionId, f32>,
    /// Each partition's size in the last round, and until when it counts as [filling](Self::is_filling).
    sizes: BTreeMap<PartitionId, (u64, Instant)>,
    /// The samples of the partitions that have stayed busy since they were taken, with their serial numbers.
    requests: BTreeMap<PartitionId, (u64, Vec<Request>)>,
    /// When each move last failed.
    failures: BTreeMap<(PartitionId, Destination), Instant>,
    failed_ends: BTreeMap<Destination, FailedEnd>,
    failed_pieces: u64,
    volumes: BTreeMap<String, VolumeHistory>,
}

#[derive(Default)]
struct VolumeHistory {
    /// Until when each range's start is kept. The empty name stands for the split.
    kept_until: BTreeMap<Key, Instant>,
    /// There was no room for some of its splits, which may then be merged at once.
    lacks_splits: bool,
    /// When a job last tried to merge each directory that is still split.
    last_merges: BTreeMap<Key, Instant>,
    /// The share of the volume that has been moved for load, less what time has forgiven.
    moved: f32,
    /// When its last job for each reason ended, and until when it gets no other for that reason.
    turns: BTreeMap<Reason, Instant>,
    rests_until: BTreeMap<Reason, Instant>,
    /// What it last gave to relieve a shard.
    last_relief: Option<Flow>,
    trials: Trials,
}

/// Stands for a name in a directory, whose path may take 4 KiB. A collision can only make a merge
/// come early or late.
type Key = u64;

fn key(directory: &str, start: &str) -> Key {
    BuildHasherDefault::<DefaultHasher>::default().hash_one((directory, start))
}

impl VolumeHistory {
    fn remembered(&self) -> usize {
        self.kept_until.len() + self.last_merges.len()
    }

    /// Forgets what is no longer in the table, and notes what is new. New splits take from `room`.
    /// Boundaries need none, since no tenant can make one.
    fn observe(&mut self, table: &Table, room: &mut usize, limits: &Limits, now: Instant) {
        let (mut old, mut tried) = (take(&mut self.kept_until), take(&mut self.last_merges));
        self.lacks_splits = false;
        for (directory, ranges) in &table.directories {
            self.last_merges.extend(tried.remove_entry(&key(directory, "")));
            for Range { start, .. } in ranges {
                let key = key(directory, start);
                let until = match old.remove(&key) {
                    Some(until) => until,
                    None if !start.is_empty() => now + limits.keep_other_boundary,
                    None if *room == 0 => {
                        self.lacks_splits = true;
                        continue;
                    }
                    None => {
                        *room -= 1;
                        now + limits.settle
                    }
                };
                self.kept_until.insert(key, until);
            }
        }
        // The rest may be in other windows of the table.
        let may_matter =
            |&(_, at): &(Key, Instant)| table.is_partial() && now < at + FAILURE_MEMORY;
        self.kept_until.extend(old.into_iter().filter(may_matter));
        self.last_merges.extend(tried.into_iter().filter(may_matter));
    }
}

impl History {
    /// Takes in a view, before decisions are made from it.
    pub fn observe(&mut self, view: &View, limits: &Limits, now: Instant) {
        self.observe_sizes(view, limits, now);
        let elapsed = self.last_round.replace(now).map_or(Duration::ZERO, |last| now - last);
        let fading = (-elapsed.div_duration_f32(limits.keep_own_boundary)).exp();
        self.peaks.values_mut().for_each(|peak| *peak *= fading);
        for (&partition, &load) in &view.loads {
            self.peaks.entry(partition).and_modify(|peak| *peak = peak.max(load)).or_insert(load);
        }
        self.peaks.retain(|_, peak| *peak > NEGLIGIBLE_LOAD);
        self.failures.retain(|_, at| now - *at < FAILURE_MEMORY);
        self.failed_ends.retain(|_, end| now - end.at < FAILURE_MEMORY);

        let remembered = self.volumes.values().map(VolumeHistory::remembered).sum();
        let mut room = MAX_REMEMBERED.saturating_sub(remembered);
        for (path, volume) in &view.volumes {
            let known = self.volumes.entry(path.clone()).or_default();
            known.observe(&volume.table, &mut room, limits, now);
            known.trials.observe(view, path, limits, now);
        }
        let forgiven = elapsed.div_duration_f32(limits.move_allowance_period);
        self.volumes.retain(|path, volume| {
            volume.moved = (volume.moved - forgiven).max(0.0);
            volume.rests_until.retain(|_, until| now < *until);
            let may_be_split = view.homes.contains(&gridlog_metadata::api::partition_of(path));
            may_be_split
                || view.volumes.contains_key(path)
                || volume.moved > 0.0
                || !volume.trials.allow_moves(now)
                || !volume.rests_until.is_empty()
        });
    }

    fn observe_sizes(&mut self, view: &View, limits: &Limits, now: Instant) {
        let (earlier, is_first) = (take(&mut self.sizes), self.last_round.is_none());
        for (&partition, &bytes) in &view.sizes {
            let (before, until) = earlier.get(&partition).copied().unwrap_or((0, now));
            let has_leapt = !is_first && bytes > before + before / 4;
            self.sizes
                .insert(partition, (bytes, if has_leapt { now + limits.settle } else { until }));
        }
    }

    /// Whether the partition has lately grown by a quarter in one round, as under an import. Such a load
    /// soon passes on to the next partition, and a move would only follow it.
    pub fn is_filling(&self, partition: PartitionId, now: Instant) -> bool {
        self.sizes.get(&partition).is_some_and(|&(_, until)| now < until)
    }

    /// Keeps a view's samples, once decisions have been made from it. A volume is not sampled while
    /// it has a job, so its earlier samples stay, or frequent merges would keep it from being cut.
    pub fn keep_requests(&mut self, view: &mut View, limits: &Limits) {
        let busy = too_busy(view, limits);
        self.requests.retain(|id, _| busy.contains(id));
        let requests = std::mem::take(&mut view.requests).into_iter();
        let numbered = |(id, requests)| Some((id, (view.shard_of(id)?.1.serial, requests)));
        self.requests.extend(requests.filter_map(numbered));
    }

    /// `moved` is the share of the volume's entries that the job moved.
    pub fn on_job_ended(&mut self, job: &Job, moved: f32, limits: &Limits, now: Instant) {
        let volume = self.volumes.entry(job.volume.clone()).or_default();
        let cuts = job.pieces.iter().filter(|_| job.reason != Reason::SpareDirectories);
        for bound in cuts.flat_map(|piece| piece.interval.bounds()) {
            for directory in ancestors(bound) {
                if let Some(name) = name_in(directory, bound).filter(|name| !name.is_empty()) {
                    let until = now + limits.keep_own_boundary;
                    volume.kept_until.entry(key(directory, name)).or_insert(until);
                }
            }
        }
        volume.turns.insert(job.reason, now);
        if moved > 0.0 {
            volume.trials.on_moved(job, limits, now);
        }
        match job.reason {
            Reason::SpareDirectories => {
                let splits = job.merges.iter().map(|directory| key(directory, ""));
                let known = splits.filter(|split| volume.kept_until.contains_key(split));
                volume.last_merges.extend(known.map(|split| (split, now)));
            }
            Reason::FullShard if moved > 0.0 => volume.last_relief = job.flows.first().copied(),
            // The view does not show whether another look would find more.
            Reason::ManyRanges => {
                volume.rests_until.insert(job.reason, now + limits.keep_own_boundary);
            }
            _ => {}
        }
        if matches!(job.reason, Reason::Busy | Reason::UnevenShards) {
            volume.moved += moved;
        }
        // Samples from before the job say nothing of the new layout. All the volume's partitions
        // start afresh, so that those which are still too busy are cut by one job, side by side.
        if job.pieces.iter().any(|piece| piece.from.is_some()) {
            let is_ours = |request: &Request| request.path_in(&job.volume).is_some();
            self.requests.retain(|_, (_, requests)| !requests.iter().any(is_ours));
        }
    }

    /// Only what has failed is put off. The volume's other needs are seen to meanwhile.
    pub fn on_job_failed(&mut self, job: &Job, limits: &Limits, now: Instant) {
        if job.reason != Reason::SpareDirectories {
            let volume = self.volumes.entry(job.volume.clone()).or_default();
            volume.rests_until.insert(job.reason, now + limits.rest_after_failure);
        }
    }

    pub fn on_piece_failed(&mut self, &Piece { from, to, .. }: &Piece, now: Instant) {
        let Some(from) = from else { return };
        let is_new = self.failures.insert((from, to), now).is_none();
        self.failed_pieces += 1;
        for end in [Destination::Partition(from), to] {
            let strikes = self.failed_ends.get(&end).map_or(1, |it| it.strikes + u32::from(is_new));
            self.failed_ends
                .insert(end, FailedEnd { at: now, serial: self.failed_pieces, strikes });
        }
    }

    /// A piece that has moved shows that earlier failures were not the fault of its two ends.
    pub fn on_piece_moved(&mut self, &Piece { from, to, .. }: &Piece) {
        let Some(from) = from else { return };
        self.failures.remove(&(from, to));
        self.failed_ends.remove(&Destination::Partition(from));
        self.failed_ends.remove(&to);
    }

    pub fn is_resting(&self, volume: &str, reason: Reason) -> bool {
        self.volumes.get(volume).is_some_and(|it| it.rests_until.contains_key(&reason))
    }

    pub fn suspicion(&self, from: PartitionId, to: Destination) -> Suspicion {
        let strikes = |end| self.failed_ends.get(&end).map_or(0, |it| it.strikes);
        let strikes = strikes(Destination::Partition(from)) + strikes(to);
        Suspicion { failed_at: self.failures.get(&(from, to)).copied(), strikes }
    }

    /// A number that is higher for a later failure.
    pub fn last_failure(&self, end: Destination) -> Option<u64> {
        self.failed_ends.get(&end).map(|it| it.serial)
    }

    pub fn last_turn(&self, volume: &str, reason: Reason) -> Option<Instant> {
        self.volumes.get(volume)?.turns.get(&reason).copied()
    }

    pub fn last_relief(&self, volume: &str) -> Option<Flow> {
        self.volumes.get(volume)?.last_relief
    }

    pub(super) fn trials(&self, volume: &str) -> Option<&Trials> {
        Some(&self.volumes.get(volume)?.trials)
    }

    pub fn may_move_for_load(&self, volume: &str, now: Instant) -> bool {
        self.volumes
            .get(volume)
            .is_none_or(|it| it.moved < MOVE_ALLOWANCE && it.trials.allow_moves(now))
    }

    pub fn peak_of(&self, partition: PartitionId) -> f32 {
        self.peaks.get(&partition).copied().unwrap_or(0.0)
    }

    /// The partition's samples from the last round, if they are older than those of `serial`.
    pub fn requests_before(&self, partition: PartitionId, serial: u64) -> Option<&[Request]> {
        self.requests.get(&partition).filter(|(its, _)| *its != serial).map(|(_, it)| &it[..])
    }

    /// Whether the range that starts at `start` has stood for long enough to be merged away.
    pub fn is_ripe(&self, volume: &str, directory: &str, start: &str, now: Instant) -> bool {
        let Some(volume) = self.volumes.get(volume) else { return false };
        let until = volume.kept_until.get(&key(directory, start));
        until.map_or(volume.lacks_splits && start.is_empty(), |&until| until <= now)
    }

    pub fn last_merge(&self, volume: &str, directory: &str) -> Option<Instant> {
        self.volumes.get(volume)?.last_merges.get(&key(directory, "")).copied()
    }
}
