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

/// A file smaller than this fraction of the limit never arms the guard.
const NEGLIGIBLE_DIVISOR: u64 = 32;
const NO_CEILING: u64 = u64::MAX;

pub(crate) struct CopyGuard {
    limit_bytes: u64,
    resident_bytes: fn() -> u64,
    /// `NO_CEILING` except while a file is being written, so a wait always ends with that file.
    ceiling_bytes: AtomicU64,
}

/// The guard is armed for as long as this lives.
pub(crate) struct Armed<'a>(&'a CopyGuard);

impl CopyGuard {
    pub fn new(tuning: &Tuning) -> CopyGuard {
        CopyGuard {
            limit_bytes: tuning.state_limit_bytes,
            resident_bytes: tuning.resident_bytes,
            ceiling_bytes: AtomicU64::new(NO_CEILING),
        }
    }

    /// Arms the guard if copies of the file that is about to be written could take the state past
    /// its limit. A state that is already over the limit, because that was lowered, gets the
    /// ceiling for its own size: waiting would not make it smaller.
    pub fn arm(&self, file_bytes: u64, state_bytes: u64) -> Option<Armed<'_>> {
        let matters = file_bytes > self.limit_bytes / NEGLIGIBLE_DIVISOR
            && state_bytes + file_bytes > self.limit_bytes;
        matters.then(|| {
            let budget = Budget { state_bytes: state_bytes.max(self.limit_bytes) };
            self.ceiling_bytes.store(budget.checkpoint_ceiling_bytes(), Relaxed);
            Armed(self)
        })
    }

    pub fn is_armed(&self) -> bool {
        self.ceiling_bytes.load(Relaxed) != NO_CEILING
    }

    /// Whether writes must wait. It asks the operating system only while the guard is armed.
    pub fn is_tripped(&self) -> bool {
        self.is_armed() && (self.resident_bytes)() > self.ceiling_bytes.load(Relaxed)
    }
}

impl Drop for Armed<'_> {
    fn drop(&mut self) {
        self.0.ceiling_bytes.store(NO_CEILING, Relaxed);
    }
}
