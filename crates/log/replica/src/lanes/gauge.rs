//! Decides when a lane measures its memory. Measuring visits every partition, so it is not done in
//! every round.
//!
//! The decision depends only on the slots of each round, so all lanes measure in the same rounds.

use gridlog_protocol::Slot;
use gridlog_protocol::memory::Budget;
use gridlog_protocol::price::MOST_BYTES_PER_WRITE;
use gridlog_protocol::wire::value::Value;

/// The longest log time between two measurements.
const INTERVAL_MS: u64 = 500;
/// An import could fill a small replica within the interval. So the size is also measured each
/// time that commands of this fraction of the limit have been applied.
const MEASUREMENTS_TO_THE_LIMIT: u64 = 256;
const LEAST_STEP_BYTES: u64 = 64 << 10;

pub(crate) struct Gauge {
    /// The log time of the last measurement.
    measured_ms: Option<u64>,
    applied_bytes: u64,
    step_bytes: u64,
    /// Short writes can take far more than their bytes, so the positions are counted too.
    applied_positions: u64,
    step_positions: u64,
}

impl Gauge {
    pub fn new(state_limit_bytes: u64) -> Gauge {
        let step_bytes = (state_limit_bytes / MEASUREMENTS_TO_THE_LIMIT).max(LEAST_STEP_BYTES);
        let unlogged_bytes = Budget { state_bytes: state_limit_bytes }.unlogged_writes_bytes();
        let step_positions = unlogged_bytes / 2 / MOST_BYTES_PER_WRITE;
        Gauge {
            measured_ms: None,
            applied_bytes: 0,
            step_bytes,
            applied_positions: 0,
            step_positions,
        }
    }

    /// Says whether to measure, now that `slots` have brought the log time to `log_ms`.
    pub fn is_due_after(&mut self, slots: &[(Slot, Value)], log_ms: u64) -> bool {
        self.applied_bytes += slots.iter().map(|(_, value)| value.size_bytes() as u64).sum::<u64>();
        let batches = slots.iter().flat_map(|(_, value)| value.batches());
        self.applied_positions += batches.map(|batch| u64::from(batch.width)).sum::<u64>();
        let is_due = self.applied_bytes >= self.step_bytes
            || self.applied_positions >= self.step_positions
            || self.measured_ms.is_none_or(|last| last / INTERVAL_MS != log_ms / INTERVAL_MS);
        if is_due {
            (self.measured_ms, self.applied_bytes, self.applied_positions) = (Some(log_ms), 0, 0);
        }
        is_due
    }
}
