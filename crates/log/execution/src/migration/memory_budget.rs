//! A limit on the memory of migration backlogs, which a replica's lanes share first come, first
//! served.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// One lane's claim on the shared limit, which is released when this is dropped. The limit is not
/// split equally, because one large partition, and so one lane, often needs all of it.
///
/// Invariant: `total_bytes` is the sum of `own_bytes` over all claims, and is at most
/// `limit_bytes`.
pub struct MemoryBudget {
    limit_bytes: usize,
    total_bytes: Arc<AtomicUsize>,
    own_bytes: usize,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> MemoryBudget {
        MemoryBudget { limit_bytes, total_bytes: Arc::default(), own_bytes: 0 }
    }

    /// Makes another claim on the same limit, initially for no bytes.
    pub fn share(&self) -> MemoryBudget {
        MemoryBudget { total_bytes: self.total_bytes.clone(), own_bytes: 0, ..*self }
    }

    /// Resizes the claim to `bytes`. If that does not fit, it releases the whole claim and returns
    /// false.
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
