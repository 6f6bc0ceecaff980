//! When a lane's size is measured. That visits every partition, so it is not done every round.

use gridlog_protocol::Slot;
use gridlog_protocol::value::Value;

/// An import could fill a small replica between two marks. So the size is also measured each time
/// that this fraction of the limit has been applied.
const READINGS_TO_THE_LIMIT: u64 = 256;
const LEAST_STEP_BYTES: u64 = 1 << 20;

pub(crate) struct Gauge {
    reading: Option<u64>,
    applied_bytes: u64,
    step_bytes: u64,
}

impl Gauge {
    pub fn new(state_limit_bytes: u64) -> Gauge {
        let step_bytes = (state_limit_bytes / READINGS_TO_THE_LIMIT).max(LEAST_STEP_BYTES);
        Gauge { reading: None, applied_bytes: 0, step_bytes }
    }

    pub fn on_applied(&mut self, slots: &[(Slot, Value)], has_marked: bool) {
        self.applied_bytes += slots.iter().map(|(_, value)| value.size_bytes() as u64).sum::<u64>();
        if has_marked || self.applied_bytes >= self.step_bytes {
            (self.reading, self.applied_bytes) = (None, 0);
        }
    }

    pub fn read(&mut self, measure: impl FnOnce() -> u64) -> u64 {
        *self.reading.get_or_insert_with(measure)
    }
}
