//! Bounds the memory that copy-on-write takes during a checkpoint.
//!
//! A partition is written from a clone that shares its pages. Until a page has been written, a
//! command that changes it makes a copy, so a slow disk could make a partition take its memory
//! twice. As a last resort, the lanes therefore wait for the checkpoint when the process has
//! reached a ceiling. That costs time, where running out of memory would cost the replica.

use std::sync::atomic::Ordering::Relaxed;

use gridlog_protocol::memory::Budget;

use crate::Tuning;
use crate::sync::atomic::AtomicU64;

/// A clone smaller than this fraction of the limit never arms the guard.
const NEGLIGIBLE_DIVISOR: u64 = 32;

/// The guard is *armed* while the state and a full copy of the clone would together pass the limit.
/// It goes by the latest sizes, since the state can grow many times over during one checkpoint.
pub(crate) struct CopyGuard {
    limit_bytes: u64,
    resident_bytes: fn() -> u64,
    /// The size of the state when it was last measured.
    state_bytes: AtomicU64,
    /// Zero except while a clone is being written, so a wait always ends with that clone.
    clone_bytes: AtomicU64,
}

/// The guard counts a clone for as long as this lives.
pub(crate) struct CountedClone<'a>(&'a CopyGuard);

impl CopyGuard {
    pub fn new(tuning: &Tuning) -> CopyGuard {
        CopyGuard {
            limit_bytes: tuning.state_limit_bytes,
            resident_bytes: tuning.resident_bytes,
            state_bytes: AtomicU64::new(0),
            clone_bytes: AtomicU64::new(0),
        }
    }

    pub fn on_measured(&self, state_bytes: u64) {
        self.state_bytes.store(state_bytes, Relaxed);
    }

    /// Counts the clones that are about to be written or audited. They are counted together, and one such count lives at a time.
    pub fn count_clone(&self, bytes: u64) -> CountedClone<'_> {
        self.clone_bytes.store(bytes, Relaxed);
        CountedClone(self)
    }

    /// Whether full copies of clones of this size would fit beside the state.
    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.state_bytes.load(Relaxed).saturating_add(bytes) <= self.limit_bytes
    }

    pub fn is_armed(&self) -> bool {
        let clone_bytes = self.clone_bytes.load(Relaxed);
        clone_bytes > self.limit_bytes / NEGLIGIBLE_DIVISOR
            && self.state_bytes.load(Relaxed) + clone_bytes > self.limit_bytes
    }

    /// Whether writes must wait. It asks the operating system only while the guard is armed.
    pub fn is_tripped(&self) -> bool {
        self.is_armed() && (self.resident_bytes)() > self.ceiling_bytes()
    }

    /// A state that is already over the limit, because that was lowered, gets the ceiling for its
    /// own size: waiting would not make it smaller.
    fn ceiling_bytes(&self) -> u64 {
        let state_bytes = self.state_bytes.load(Relaxed).max(self.limit_bytes);
        Budget { state_bytes }.checkpoint_ceiling_bytes()
    }
}

impl Drop for CountedClone<'_> {
    fn drop(&mut self) {
        self.0.clone_bytes.store(0, Relaxed);
    }
}
