//! Giving memory back to the system after a move.
//!
//! The allocator does that only in the course of further work, of which a replica that has just
//! lost its volumes may have none.

/// Some of what a move used is freed later and by other threads, so once is not enough.
const RELEASES_PER_MOVE: u32 = 5;

#[derive(Default)]
pub(crate) struct Release {
    due: u32,
}

impl Release {
    pub fn schedule(&mut self) {
        self.due = RELEASES_PER_MOVE;
    }

    /// To be called every few seconds.
    #[allow(unsafe_code)]
    pub fn tick(&mut self) {
        if let Some(left) = self.due.checked_sub(1) {
            self.due = left;
            // SAFETY: it takes no pointer, may be called from any thread at any time, and touches
            // only memory that is already free.
            unsafe { libmimalloc_sys::mi_collect(true) }
        }
    }
}
