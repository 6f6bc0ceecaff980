//! Returns freed memory to the operating system after a migration.
//!
//! The allocator does that only during further work, and a replica that has just lost its
//! partitions may have none.

use std::time::Duration;

use crate::allocator::return_free_memory;
use crate::sync::Instant;

/// Some of a migration's memory is freed later and by other threads, so one release is not enough.
const RELEASES_PER_MOVE: u32 = 5;
const RELEASE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Release {
    due: u32,
    last: Option<Instant>,
}

impl Release {
    pub fn schedule(&mut self) {
        self.due = RELEASES_PER_MOVE;
    }

    /// Gives memory back if that is due. It may be called as often as is convenient.
    pub fn tick(&mut self) {
        if let Some(left) = self.due.checked_sub(1)
            && self.last.is_none_or(|last| last.elapsed() >= RELEASE_INTERVAL)
        {
            (self.due, self.last) = (left, Some(Instant::now()));
            return_free_memory();
        }
    }
}
