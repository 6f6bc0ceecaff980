//! Says when to return freed memory to the operating system: after a migration, or after the state has shrunk
//! in some other way, as it does when a volume is spread to other shards.
//!
//! The allocator does that only during further work, and a replica that has just lost its
//! partitions may have none.

use std::time::Duration;

use crate::sync::Instant;

/// Some of a migration's memory is freed later and by other threads, so one release is not enough.
const RELEASES_PER_MOVE: u32 = 5;
const RELEASE_INTERVAL: Duration = Duration::from_secs(2);
/// The state has shrunk once it has lost this many bytes, and this fraction of its size.
const SHRINKAGE_BYTES: u64 = 64 << 20;
const SHRINKAGE_DIVISOR: u64 = 16;

#[derive(Default)]
pub(crate) struct Release {
    due: u32,
    last: Option<Instant>,
    /// The largest that the state has been since it last shrank.
    peak_bytes: u64,
}

impl Release {
    pub fn schedule(&mut self) {
        self.due = RELEASES_PER_MOVE;
    }

    pub fn on_weighed(&mut self, state_bytes: u64) {
        self.peak_bytes = self.peak_bytes.max(state_bytes);
        if self.peak_bytes - state_bytes > SHRINKAGE_BYTES.max(self.peak_bytes / SHRINKAGE_DIVISOR)
        {
            self.peak_bytes = state_bytes;
            self.schedule();
        }
    }

    /// Whether the caller should give memory back now. It may ask as often as is convenient.
    pub fn take_turn(&mut self) -> bool {
        let is_due =
            self.due > 0 && self.last.is_none_or(|last| last.elapsed() >= RELEASE_INTERVAL);
        if is_due {
            (self.due, self.last) = (self.due - 1, Some(Instant::now()));
        }
        is_due
    }
}
