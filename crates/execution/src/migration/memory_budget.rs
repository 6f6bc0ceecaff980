//! Memory that the lanes of a replica share, first come, first served.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// One lane's claim on it, which ends when this is dropped. An equal part for each would not do:
/// one volume, and so one lane, often needs it all.
pub struct MemoryBudget {
    limit_bytes: usize,
    total_bytes: Arc<AtomicUsize>,
    own_bytes: usize,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> MemoryBudget {
        MemoryBudget { limit_bytes, total_bytes: Arc::default(), own_bytes: 0 }
    }

    /// Another claim on the same memory, as yet for none of it.
    pub fn share(&self) -> MemoryBudget {
        MemoryBudget { total_bytes: self.total_bytes.clone(), own_bytes: 0, ..*self }
    }

    /// Makes the claim one for `bytes`. If it grows and there is no room for that, it is given up
    /// altogether, and this returns false.
    pub(crate) fn claim(&mut self, bytes: usize) -> bool {
        if bytes == self.own_bytes {
            return true;
        }
        let own = std::mem::take(&mut self.own_bytes);
        let mut fits = true;
        let _ = self.total_bytes.fetch_update(Relaxed, Relaxed, |total| {
            fits = total - own + bytes <= self.limit_bytes;
            self.own_bytes = if fits { bytes } else { 0 };
            Some(total - own + self.own_bytes)
        });
        fits
    }
}

impl Drop for MemoryBudget {
    fn drop(&mut self) {
        self.claim(0);
    }
}
