//! The directories that prefetching has confirmed for the writes which this thread is about to carry out.
//!
//! Prefetching climbs from each directory anyway, and mostly waits. If it compares the names on its way, the
//! write need not hash its path and climb again.
//!
//! **Invariant: a plan says only what is true.** It has a copy of the path, and the [edition](super::Table::edition)
//! of the table in which that led to its directory. So it does not matter which command, partition or thread
//! comes next, and plans are no part of the state.

use std::cell::RefCell;
use std::ops::Range;

use super::{DirectoryId, Store};

struct Plan {
    edition: u64,
    directory: DirectoryId,
    path: Range<usize>,
}

struct Plans {
    plans: Vec<Plan>,
    /// Each is used once, and in order. Those before this one have been used or passed over.
    next: usize,
    paths: Vec<u8>,
}

thread_local! {
    static PLANS: RefCell<Plans> =
        const { RefCell::new(Plans { plans: Vec::new(), next: 0, paths: Vec::new() }) };
}

/// Replaces this thread's plans. Each path must lead to its directory now.
#[inline(always)]
pub(super) fn replace<'a>(confirmed: impl Iterator<Item = (&'a Store, &'a [u8], DirectoryId)>) {
    PLANS.with_borrow_mut(|Plans { plans, next, paths }| {
        plans.clear();
        paths.clear();
        *next = 0;
        for (store, path, directory) in confirmed {
            let (edition, start) = (store.directories.edition(), paths.len());
            paths.extend_from_slice(path);
            plans.push(Plan { edition, directory, path: start..paths.len() });
        }
    });
}

impl Store {
    #[inline(always)]
    pub(super) fn take_plan(&self, path: &[u8]) -> Option<DirectoryId> {
        PLANS.with_borrow_mut(|Plans { plans, next, paths }| {
            let is_for_it = |plan: &Plan| {
                self.directories.is_edition(plan.edition) && paths[plan.path.clone()] == *path
            };
            *next += 1 + plans[*next..].iter().position(is_for_it)?;
            Some(plans[*next - 1].directory)
        })
    }
}
