//! Undoes cuts for load that have made a volume slower.
//!
//! Such cuts stay on trial for as long as they stand, since a quota may fill or the traffic change at any
//! time. Three things condemn them:
//!
//! - Their transactions [cost more](super::harm) than the other lanes give.
//! - The volume falls behind at less than the rate that it carried whole, whatever the cause.
//! - A cut that many renames were expected to cross does not soon carry that rate. Clients that wait for
//!   their answers then slow down, and no queue shows it.
//!
//! Nothing is gathered beyond the size of a partition or the room of a shard.

use std::time::Instant;

use gridlog_protocol::PartitionId;

use super::harm::{self, Verdict};
use super::merge::{flow, has_room};
use super::shards::{CROWDED_FILL, Shards};
use super::{Destination, Facts, Job, Piece, Reason};
use crate::Limits;
use crate::busyness::SATURATED_LOAD;
use crate::interval::Interval;
use crate::view::{View, Volume};

/// A volume does as well as before if it carries this share of its former rate.
const PASSING_SHARE: f32 = 0.9;
/// The pause after a failed trial doubles at most this often.
const MOST_DOUBLINGS: u32 = 8;
/// A volume must be behind for this many times [`Limits::trial`], since slow hosts look the same.
const BEHIND_FACTOR: u32 = 6;
/// Costly cuts are undone this many times as soon if the volume is behind.
const URGENCY: u32 = 5;

/// A volume with more parts is sampled only every few seconds, since its samples take megabytes.
const MOST_SUSPECTS: usize = 32;

/// What a volume carried whole, in the replicas' estimates of load.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Baseline {
    /// It allows for the renames that are counted twice once they cross a cut.
    pub rate: f32,
    /// Whether the volume must regain that rate even if it does not fall behind.
    pub must_be_regained: bool,
}

/// What has come of one volume's cuts for load.
#[derive(Default)]
pub struct Trials {
    /// When this planner first cut the volume for load.
    cut_at: Option<Instant>,
    whole_rate: Option<f32>,
    /// Samples from before this may be of another layout.
    settled_at: Option<Instant>,
    /// When each of the three faults will have lasted long enough, if it goes on.
    costly: Option<(Instant, String)>,
    behind: Option<Instant>,
    unregained: Option<Instant>,
    /// The rate at which the volume was last seen to be behind while it was spread.
    rate_behind: f32,
    /// How many have failed in a row, and until when the volume is not cut for load again.
    failures: u32,
    paused_until: Option<Instant>,
}

impl Trials {
    /// Some of the volume has moved, for any reason.
    pub fn on_moved(&mut self, job: &Job, limits: &Limits, now: Instant) {
        if job.reason == Reason::CutDidNotHelp {
            self.on_undone(limits, now);
        }
        if !job.reason.is_tidying() {
            (self.settled_at, self.behind) = (Some(now + limits.settle), None);
        }
        if job.reason == Reason::Busy {
            self.cut_at.get_or_insert(now);
        }
        if let Some(Baseline { rate, must_be_regained }) = job.baseline {
            self.whole_rate = Some(rate);
            self.unregained = must_be_regained.then_some(now + limits.trial);
        }
    }

    fn on_undone(&mut self, limits: &Limits, now: Instant) {
        let has_lasted = self.cut_at.is_some_and(|at| now - at > limits.keep_other_boundary);
        let failures = if has_lasted { 0 } else { self.failures };
        let pause = limits.move_allowance_period * (1 << failures.min(MOST_DOUBLINGS));
        *self = Trials {
            rate_behind: if self.behind.is_some_and(|it| it <= now) {
                self.rate_behind
            } else {
                0.0
            },
            failures: failures + 1,
            paused_until: Some(now + pause),
            ..Trials::default()
        };
    }

    pub fn observe(&mut self, view: &View, path: &str, limits: &Limits, now: Instant) {
        let volume = &view.volumes[path];
        let rate: f32 = volume.parts.keys().map(|&id| view.rate_of(id)).sum();
        let is_short = self.whole_rate.is_some_and(|whole| rate < whole * PASSING_SHARE);
        // A cut that cannot be undone for lack of room is accepted in the end.
        self.unregained.take_if(|&mut due| !is_short || now >= due + limits.keep_own_boundary);
        if self.settled_at.is_some_and(|at| now < at) {
            return;
        }
        let is_behind = is_behind(view, volume);
        if volume.parts.len() == 1 {
            (self.costly, self.behind) = (None, None);
            // It does even worse whole, so the cuts were not at fault.
            self.paused_until.take_if(|_| is_behind && rate < self.rate_behind * PASSING_SHARE);
            return;
        }
        let due = self.behind.unwrap_or(now + limits.trial * BEHIND_FACTOR);
        self.behind = (is_behind && is_short).then_some(due);
        self.rate_behind = self.behind.map_or(0.0, |_| rate);
        match harm::judge(view, path, volume) {
            Verdict::Unknown => _ = self.costly.take_if(|(due, _)| now > *due + limits.trial),
            Verdict::Harmless => self.costly = None,
            Verdict::Harmful(directory) => {
                let due = now + if is_behind { limits.trial / URGENCY } else { limits.trial };
                let due = self.costly.as_ref().map_or(due, |&(earlier, _)| earlier.min(due));
                self.costly = Some((due, directory));
            }
        }
    }

    /// The directory that should be gathered, if there is one.
    fn condemned<'a>(&'a self, volume: &'a str, now: Instant) -> Option<&'a str> {
        let is_slower = [self.behind, self.unregained].into_iter().flatten().any(|due| due <= now);
        let costly = self.costly.as_ref().filter(|&&(due, _)| due <= now);
        costly.map(|(_, directory)| &**directory).or(is_slower.then_some(volume))
    }

    /// Further cuts wait for a verdict that is near.
    pub fn allow_moves(&self, now: Instant) -> bool {
        self.unregained.is_none()
            && self.costly.as_ref().is_none_or(|&(due, _)| due <= now)
            && self.paused_until.is_none_or(|until| now >= until)
    }
}

/// The parts of the spread volumes that are behind. Their samples show whether the cuts are to blame.
pub fn suspects(view: &View) -> impl Iterator<Item = PartitionId> {
    let is_suspect =
        |it: &&Volume| (2..=MOST_SUSPECTS).contains(&it.parts.len()) && is_behind(view, it);
    view.volumes.values().filter(is_suspect).flat_map(|volume| volume.parts.keys().copied())
}

/// Whether some of the volume's requests wait for a shard whose load is mostly theirs.
fn is_behind(view: &View, volume: &Volume) -> bool {
    let parts = || volume.parts.keys().map(|&id| (view.placement.shard_of(id), view.load_of(id)));
    let on = |shard| parts().filter(|it| it.0 == shard).map(|it| it.1).sum::<f32>();
    let mut overloaded = view.overloaded.iter().map(|&id| (on(id), view.shards[&id].load));
    overloaded.any(|(own, all)| own > all / 2.0) || parts().any(|it| it.1 > SATURATED_LOAD)
}

pub fn undo(facts: Facts<'_>, path: &str, volume: &Volume, shards: &Shards) -> Option<Job> {
    let Facts { view, history, limits, now } = facts;
    let trials = history.trials(path)?;
    let directory = trials.condemned(path, now)?;
    // An operator or an import may have made the boundaries, and those stay for a while.
    let is_ours = trials.cut_at.is_some()
        || volume.table.subtree(directory).all(|(split, ranges)| {
            ranges.iter().skip(1).all(|range| history.is_ripe(path, split, &range.start, now))
        });
    let owner = volume.table.owner_of(directory);
    let others = volume.parts.iter().filter(|&(&id, _)| id != owner);
    let sources = Vec::from_iter(others.filter_map(|(&id, part)| {
        Some((id, if directory == path { part.bytes } else { *part.bytes_below.get(directory)? }))
    }));
    let bytes = view.size_of(owner) + sources.iter().map(|&(_, bytes)| bytes).sum::<u64>();
    let fits = bytes <= view.partition_bytes(limits)
        && !volume.table.incomplete.contains(directory)
        && has_room(facts, shards, &sources, owner, CROWDED_FILL);
    let flows = sources.iter().filter_map(|&(id, bytes)| flow(facts, id, owner, bytes)).collect();
    let (interval, to) = (Interval::below(directory), Destination::Partition(owner));
    (is_ours && fits && !sources.is_empty()).then(|| Job {
        pieces: vec![Piece { interval, from: None, to }],
        flows,
        // A split directory's quota is kept by the home partition, even if one other has all of it.
        merges: vec![directory.into()],
        ..Job::new(path, Reason::CutDidNotHelp)
    })
}
