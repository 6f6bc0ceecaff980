//! The queue of a breadth-first walk over directories. It prefetches those that are next.

use std::collections::VecDeque;

use gridlog_machine::cache::fetch;

use super::{DirectoryId, Store};

/// A directory's entries are prefetched this many turns before its own. The directory itself is
/// prefetched twice as early, since it holds the pointer to them.
const TURNS_AHEAD: usize = 2;

#[derive(Default)]
pub(super) struct BreadthFirst(VecDeque<DirectoryId>);

impl BreadthFirst {
    pub fn from_root() -> Self {
        BreadthFirst(VecDeque::from([DirectoryId::ROOT]))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, id: DirectoryId) {
        self.0.push_back(id);
    }

    pub fn pop(&mut self, store: &Store) -> Option<DirectoryId> {
        let ahead = |turns| Some(store.unchecked_directory(*self.0.get(turns)?));
        ahead(2 * TURNS_AHEAD).into_iter().for_each(fetch);
        ahead(TURNS_AHEAD).into_iter().for_each(|directory| directory.entries.prefetch());
        self.0.pop_front()
    }
}
