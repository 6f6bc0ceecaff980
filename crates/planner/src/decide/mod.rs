//! The planner's decisions, as pure functions of a [`View`] and of the [`History`] before it.
//!
//! - [`split`] cuts partitions that are too large or too busy.
//! - [`shards`] chooses the shards for new pieces, and moves pieces off a shard that has too much.
//! - [`merge`] undoes splits that are no longer of use.
//!
//! A volume has at most one job at a time.

mod history;
mod merge;
mod shards;
mod split;
#[cfg(test)]
mod tests;

use std::time::Instant;

use gridlog_protocol::{PartitionId, ShardId};

pub use self::history::History;
pub use self::shards::{MOST_FILL, Purpose, Shards};
pub use self::split::{too_busy, too_large};
use crate::Limits;
use crate::interval::Interval;
use crate::view::View;

#[derive(Clone, Debug, PartialEq)]
pub struct Job {
    pub volume: String,
    pub reason: Reason,
    pub pieces: Vec<Piece>,
    /// Once the pieces have moved, the split directories at and below these are merged.
    pub merges: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Large,
    Busy,
    UnevenShards,
    SmallAndCold,
}

/// An interval that is to move, or the part of it that `from` owns.
#[derive(Clone, Debug, PartialEq)]
pub struct Piece {
    pub interval: Interval,
    pub from: Option<PartitionId>,
    pub to: Destination,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

/// `is_quiet` says that no job is under way, so that the shards' totals can be trusted.
pub fn jobs(facts: Facts<'_>, is_quiet: bool) -> Vec<Job> {
    let mut shards = Shards::of(facts.view);
    let mut jobs = Vec::new();
    for (path, volume) in &facts.view.volumes {
        let job = split::for_load(facts, path, volume, &mut shards)
            .or_else(|| split::for_size(facts, path, volume, &mut shards))
            .or_else(|| merge::directories(facts, path, volume))
            .or_else(|| merge::parts(facts, path, volume));
        jobs.extend(job);
    }
    if is_quiet && jobs.iter().all(|job| job.reason == Reason::SmallAndCold) {
        let job = shards::even_out(facts);
        jobs.retain(|other| job.as_ref().is_none_or(|job| job.volume != other.volume));
        jobs.extend(job);
    }
    jobs
}
