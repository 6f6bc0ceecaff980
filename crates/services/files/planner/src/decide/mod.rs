//! The planner's decisions, as pure functions of a [`View`] and of the [`History`] before it.
//!
//! - [`split`] cuts partitions that are too large or too busy, and [`directories`] groups their samples.
//! - [`packing`] says which are too busy, and how many pieces the lanes need.
//! - [`even`] moves pieces off a shard that has too much.
//! - [`merge`] undoes splits that are no longer of use.
//! - [`trial`] undoes a cut that has made a volume slower, and [`harm`] finds such cuts in the samples.
//! - [`shards`] says where a piece can go, and counts what is on its way.
//!
//! A volume has at most one job at a time. Nothing waits for anything else to succeed or to cease:
//! the volume and reason that have waited longest come first, and a move that has failed is tried
//! again only after its alternatives. Only the relief of a shard that is nearly full takes no turns.

mod directories;
mod even;
mod harm;
mod history;
mod merge;
mod packing;
mod shards;
mod split;
#[cfg(test)]
mod tests;
mod trial;

use std::collections::BTreeSet;
use std::time::Instant;

use gridlog_protocol::{PartitionId, ShardId};

pub use self::even::on_full_shards;
pub use self::history::History;
pub use self::packing::{pieces_by_size, too_busy};
pub use self::shards::{Flow, MOST_FILL, Shards};
use self::trial::Baseline;
pub use self::trial::suspects;
use crate::Limits;
use crate::interval::Interval;
use crate::view::{View, Volume};

/// How many volumes may have a job that tidies, and how many may have another kind.
const MAX_JOBS: usize = 16;

#[derive(Clone, Debug, PartialEq)]
pub struct Job {
    pub volume: String,
    pub reason: Reason,
    pub pieces: Vec<Piece>,
    /// What the pieces take from shard to shard, by estimate.
    pub flows: Vec<Flow>,
    /// Once the pieces have moved, the split directories at and below these are merged. For
    /// [`Reason::ManyRanges`], only the small ranges of these are.
    pub merges: Vec<String>,
    /// For a whole volume's first cut for load, which is then [on trial](trial).
    pub baseline: Option<Baseline>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    FullShard,
    Busy,
    Large,
    UnevenShards,
    SpareDirectories,
    SmallAndCold,
    ManyRanges,
    CutDidNotHelp,
}

impl Reason {
    pub fn is_tidying(self) -> bool {
        matches!(self, Reason::SpareDirectories | Reason::SmallAndCold | Reason::ManyRanges)
    }
}

impl Job {
    fn new(volume: &str, reason: Reason) -> Job {
        let (pieces, flows, merges, baseline) = Default::default();
        Job { volume: volume.into(), reason, pieces, flows, merges, baseline }
    }

    /// A job that moves what the source of `flow` has of one interval.
    fn single(
        volume: &str,
        reason: Reason,
        interval: Interval,
        to: Destination,
        flow: Flow,
    ) -> Job {
        let pieces = vec![Piece { interval, from: Some(flow.source), to }];
        Job { pieces, flows: vec![flow], ..Job::new(volume, reason) }
    }

    fn repeats_a_failure(&self, history: &History) -> bool {
        let failure = |it: &Piece| history.suspicion(it.from?, it.to).failed_at;
        self.pieces.iter().any(|it| failure(it).is_some())
    }
}

/// An interval that is to move, or the part of it that `from` owns.
#[derive(Clone, Debug, PartialEq)]
pub struct Piece {
    pub interval: Interval,
    pub from: Option<PartitionId>,
    pub to: Destination,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Destination {
    Partition(PartitionId),
    UnusedOn(ShardId),
}

/// What every decision is made from.
#[derive(Clone, Copy)]
pub struct Facts<'a> {
    pub view: &'a View,
    pub history: &'a History,
    pub limits: &'a Limits,
    pub now: Instant,
}

/// The partitions whose contents a decision may need.
pub fn to_cut(facts: Facts<'_>, shards: &Shards) -> Vec<PartitionId> {
    let all = split::too_large(facts, shards).chain(even::to_cut(facts, shards));
    BTreeSet::from_iter(all).into_iter().collect()
}

/// The jobs to start. `running` has the reason of each that is under way, and `shards` allows for them.
pub fn jobs(facts: Facts<'_>, shards: Shards, running: Vec<Reason>) -> Vec<Job> {
    let mut plan = Plan { facts, shards, running, jobs: Vec::new(), queued: BTreeSet::new() };
    for relief in even::reliefs(facts, &plan.shards) {
        let is_resting = facts.history.is_resting(relief.volume, Reason::FullShard);
        if !is_resting || relief.is_above_suspicion(facts.history) {
            plan.consider(relief.volume, Reason::FullShard, |shards| relief.job(facts, shards));
        }
    }
    use Reason::*;
    let reasons =
        [Busy, Large, UnevenShards, SpareDirectories, SmallAndCold, ManyRanges, CutDidNotHelp];
    let volumes = |reason| facts.view.volumes.iter().map(move |(path, it)| (reason, path, it));
    let mut turns = Vec::from_iter(reasons.into_iter().flat_map(volumes));
    turns.sort_by_cached_key(|&(reason, path, _)| facts.history.last_turn(path, reason));
    turns.into_iter().for_each(|(reason, path, volume)| plan.give_turn(path, volume, reason));
    plan.jobs
}

/// One round's jobs so far.
struct Plan<'a> {
    facts: Facts<'a>,
    /// Both of these include `jobs`.
    shards: Shards,
    running: Vec<Reason>,
    jobs: Vec<Job>,
    /// The volumes that have been refused a job because too many like it are running. They repeat no
    /// failure meanwhile, or they might be busy with one whenever a place is free.
    queued: BTreeSet<String>,
}

impl Plan<'_> {
    fn give_turn(&mut self, path: &str, volume: &Volume, reason: Reason) {
        use Reason::*;
        let facts = self.facts;
        if facts.history.is_resting(path, reason) || !facts.view.knows_all_of(volume) {
            return;
        }
        // Loads are measured late, and say little while load is being moved.
        let trusts_loads = !self.running.iter().any(|it| matches!(it, Busy | UnevenShards));
        self.consider(path, reason, |shards| match reason {
            Busy => split::for_load(facts, path, volume, shards),
            Large => split::for_size(facts, path, volume, shards),
            UnevenShards => even::for_room(facts, path, volume, shards)
                .or_else(|| trusts_loads.then(|| even::for_rate(facts, path, volume, shards))?),
            SpareDirectories => merge::directories(facts, path, volume, shards),
            SmallAndCold => merge::parts(facts, path, volume, shards),
            ManyRanges => merge::ranges(facts, path, volume),
            CutDidNotHelp => trial::undo(facts, path, volume, shards),
            FullShard => unreachable!("it takes no turns"),
        });
    }

    /// Adds the job that `decide` finds, if the volume may have one for this reason now.
    fn consider(
        &mut self,
        path: &str,
        reason: Reason,
        decide: impl FnOnce(&Shards) -> Option<Job>,
    ) {
        let alike = self.running.iter().filter(|it| it.is_tidying() == reason.is_tidying());
        let (has_place, is_queued) = (alike.count() < MAX_JOBS, self.queued.contains(path));
        let is_due = (has_place || !is_queued) && self.jobs.iter().all(|job| job.volume != path);
        let Some(job) = is_due.then(|| decide(&self.shards)).flatten() else { return };
        if !has_place {
            self.queued.insert(job.volume);
        } else if !is_queued || !job.repeats_a_failure(self.facts.history) {
            job.flows.iter().for_each(|&flow| self.shards.shift(flow));
            self.running.push(reason);
            self.jobs.push(job);
        }
    }
}
