//! How long the stages of a request take. A batch is timed, never a request, and by the clock that
//! the round has read already, so timing costs two additions a batch.
//!
//! A histogram does not say when something was slow. So a node also keeps its latest [`Stall`]s,
//! from which an operator can see where a slow request was waiting.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount, strum::IntoStaticStr, strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    /// At a batcher, from sealing a batch of writes to hearing that it is chosen.
    LogBatch,
    /// At a batcher, from asking a read quorum to having its watermark.
    ReadRound,
    /// At an acceptor, one append to the vote log with its sync.
    VoteSync,
    /// Where clients connect, how long a socket that had requests waited for its turn to be read.
    SocketWait,
    /// At a replica, from the arrival of a batch of reads until the lanes are given it. Mostly it
    /// waits for the slot that is its watermark.
    ReadWait,
    /// At a replica, from giving the lanes a round until all have finished it.
    LaneRound,
    /// At any node, one round of the event loop, which serves all its roles and sockets.
    EventLoop,
    /// At any node, how long the event loop was overdue without running. The machine was short of
    /// processors or paused, or the thread was blocked.
    NotRunning,
}

/// A stage that takes this long is a [`Stall`].
pub const STALL: Duration = Duration::from_millis(50);
const STALLS_KEPT: usize = 16;
/// Stalls of one stage within this time count as one.
const STALL_MERGE_MS: u64 = 1000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    /// The name of its [`Stage`].
    pub stage: String,
    /// When it was first seen to have ended, by the node's wall clock, since 1970.
    pub ended_ms: u64,
    /// The longest of those that count as this one.
    pub took_ms: u64,
}

/// The latest stalls, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stalls(VecDeque<Stall>);

impl Stalls {
    #[cold]
    pub(crate) fn record(&mut self, stage: Stage, took: Duration, wall_ms: u64) {
        let (stage, took_ms): (&str, _) = (stage.into(), took.as_millis() as u64);
        let is_same = |it: &&mut Stall| it.stage == stage && wall_ms < it.ended_ms + STALL_MERGE_MS;
        if let Some(same) = self.0.iter_mut().rfind(is_same) {
            same.took_ms = same.took_ms.max(took_ms);
            return;
        }
        if self.0.len() == STALLS_KEPT {
            self.0.pop_front();
        }
        self.0.push_back(Stall { stage: stage.into(), ended_ms: wall_ms, took_ms });
    }
}

const BUCKETS: usize = 20;
const FIRST_BOUND_US: u64 = 32;

/// Counts since the process started. Each bucket's bound is twice that of the one before, and the
/// last has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    buckets: [u64; BUCKETS],
    sum_us: u64,
}

impl Histogram {
    pub fn add(&mut self, other: &Histogram) {
        self.buckets.iter_mut().zip(other.buckets).for_each(|(own, more)| *own += more);
        self.sum_us += other.sum_us;
    }

    pub fn record(&mut self, took: Duration) {
        let micros = took.as_micros() as u64;
        let doublings = micros.div_ceil(FIRST_BOUND_US).next_power_of_two().ilog2();
        self.buckets[(doublings as usize).min(BUCKETS - 1)] += 1;
        self.sum_us += micros;
    }

    /// Each bucket's inclusive bound, and how many fell above the bound before and within this one.
    pub fn buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        let bounds = (0..BUCKETS - 1).map(|index| Duration::from_micros(FIRST_BOUND_US << index));
        bounds.map(Some).chain([None]).zip(self.buckets)
    }

    pub fn count(&self) -> u64 {
        self.buckets.iter().sum()
    }

    pub fn sum(&self) -> Duration {
        Duration::from_micros(self.sum_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_of_stalls_is_kept_as_its_longest_and_only_the_latest_are_kept() {
        let mut stalls = Stalls::default();
        stalls.record(Stage::VoteSync, STALL, 0);
        for (ms, factor) in [(10, 1), (20, 4), (30, 2)] {
            stalls.record(Stage::LogBatch, STALL * factor, ms);
        }
        let kept: Vec<_> = stalls.0.iter().map(|it| (&*it.stage, it.took_ms)).collect();
        assert_eq!(kept, [("vote_sync", 50), ("log_batch", 200)]);

        (1..100).for_each(|second| stalls.record(Stage::VoteSync, STALL, second * 1000));
        assert!(stalls.0.iter().map(|it| it.ended_ms / 1000).eq(84..100));
    }

    #[test]
    fn a_time_falls_in_the_first_bucket_that_covers_it() {
        let bound_for = |micros| {
            let mut histogram = Histogram::default();
            histogram.record(Duration::from_micros(micros));
            let (bound, _) = histogram.buckets().find(|&(_, count)| count == 1).unwrap();
            bound.map(|bound| bound.as_micros())
        };
        let bounds = [0, 32, 33, 64, 65, 3_600_000_000].map(bound_for);
        assert_eq!(bounds, [Some(32), Some(32), Some(64), Some(64), Some(128), None]);
    }
}
