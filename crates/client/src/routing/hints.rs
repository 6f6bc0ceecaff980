//! What earlier operations have found out about a split directory, which saves later ones a step.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Mutex, MutexGuard, PoisonError};

use gridlog_protocol::Participants;

/// After a `quota_get` needed a count, this many ask for one at once. Then one is sent as a plain
/// read again, in case the directory has been merged.
const COUNTS_BEFORE_A_READ: u32 = 256;

#[derive(Debug, Default)]
pub struct Hints {
    counts_left: AtomicU32,
    /// Its holders, as the home partition last gave them.
    holders: Mutex<Participants>,
    /// How many owners the last page that spanned ranges needed.
    owners_per_page: AtomicUsize,
}

impl Hints {
    pub fn note_count_needed(&self) {
        self.counts_left.store(COUNTS_BEFORE_A_READ, Relaxed);
    }

    /// Whether the next `quota_get` should ask for a count at once.
    pub fn take_count(&self) -> bool {
        self.counts_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
    }

    pub fn holders(&self) -> MutexGuard<'_, Participants> {
        self.holders.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn note_owners_per_page(&self, owners: usize) {
        self.owners_per_page.store(owners, Relaxed);
    }

    pub fn owners_per_page(&self) -> usize {
        self.owners_per_page.load(Relaxed)
    }
}
