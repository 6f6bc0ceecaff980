//! Spaces the steps of a move, so that a partition's clients keep most of its thread.
//!
//! That is of use only while the partition keeps up with them. Once it does not, their requests are
//! late whatever the move does, and the cure is to finish it. Slow transfers are the sign of that.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use gridlog_protocol::PartitionId;

use crate::Limits;

/// While transfers take longer than this, they start this many times as often.
const OVERLOADED_TRANSFER: Duration = Duration::from_millis(60);
const HASTE: f64 = 4.0;
/// The weight of the latest transfer in the moving average of their durations.
const LATEST_WEIGHT: f64 = 0.125;
/// A survey reads as much as a transfer does, so a burst of them would stall the thread too. Many
/// find less than a full transfer, so this many may start in the time of one.
const SURVEYS_PER_TRANSFER: u32 = 4;

pub struct Pace {
    bytes_per_second: f64,
    survey_bytes: u64,
    usual_transfer: Duration,
    /// When each partition's next transfer, and its next survey, may start.
    next_transfer: BTreeMap<PartitionId, Instant>,
    next_survey: BTreeMap<PartitionId, Instant>,
}

impl Pace {
    pub fn new(limits: &Limits) -> Pace {
        Pace {
            bytes_per_second: limits.bytes_per_second as f64,
            survey_bytes: (limits.transfer_bytes / SURVEYS_PER_TRANSFER).into(),
            usual_transfer: Duration::ZERO,
            next_transfer: BTreeMap::new(),
            next_survey: BTreeMap::new(),
        }
    }

    /// Books a transfer from `source`, and returns when it may start.
    pub fn transfer(&mut self, source: PartitionId, bytes: u64, now: Instant) -> Instant {
        let length = self.time_for(bytes);
        book(self.next_transfer.entry(source).or_insert(now), length, now)
    }

    /// The same for a survey.
    pub fn survey(&mut self, source: PartitionId, now: Instant) -> Instant {
        let length = self.time_for(self.survey_bytes);
        book(self.next_survey.entry(source).or_insert(now), length, now)
    }

    pub fn on_transferred(&mut self, took: Duration) {
        self.usual_transfer =
            self.usual_transfer.mul_f64(1.0 - LATEST_WEIGHT) + took.mul_f64(LATEST_WEIGHT);
    }

    fn time_for(&self, bytes: u64) -> Duration {
        let haste = if self.usual_transfer > OVERLOADED_TRANSFER { HASTE } else { 1.0 };
        Duration::from_secs_f64(bytes as f64 / (self.bytes_per_second * haste))
    }
}

fn book(next: &mut Instant, length: Duration, now: Instant) -> Instant {
    let start = now.max(*next);
    *next = start + length;
    start
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_hurries_only_while_its_transfers_are_slow() {
        let (limits, now) = (Limits::USUAL, Instant::now());
        let mut pace = Pace::new(&limits);
        for (took_ms, gap_ms) in [(10, 1000), (200, 250), (10, 1000)] {
            (0..50).for_each(|_| pace.on_transferred(Duration::from_millis(took_ms)));
            let [first, second] =
                [(); 2].map(|()| pace.transfer(PartitionId(1), limits.bytes_per_second, now));
            assert_eq!(second - first, Duration::from_millis(gap_ms));
        }
        assert_eq!(pace.transfer(PartitionId(2), 1, now), now, "each source has its own pace");
    }
}
