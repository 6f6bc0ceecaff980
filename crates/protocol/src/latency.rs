//! How long the stages of a request take. A batch is timed, never a request, and by the clock that
//! the round has read already, so timing costs two additions a batch.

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
