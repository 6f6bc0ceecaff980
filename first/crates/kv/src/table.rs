//! A hash map that clones in constant time.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::FixedState;
use smallvec::SmallVec;

/// Short keys and values live in the map itself, so that writing them allocates nothing.
pub(crate) type Blob = SmallVec<[u8; 24]>;

type Page = HashMap<Blob, Blob, FixedState>;

const PAGES: usize = 64;

/// Clones share pages. A write copies its page if it is shared, so the cost of a checkpoint is
/// spread over many commands, as is the cost of growing.
#[derive(Clone)]
pub(crate) struct Table {
    pages: [Arc<Page>; PAGES],
}

impl Table {
    pub fn new() -> Table {
        let empty = Arc::new(Page::default());
        Table { pages: std::array::from_fn(|_| empty.clone()) }
    }

    pub fn get(&self, key: &[u8]) -> Option<&Blob> {
        self.pages[page_of(key)].get(key)
    }

    /// Stores or removes a value, and returns the old one.
    pub fn replace(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<Blob> {
        let page = Arc::make_mut(&mut self.pages[page_of(key)]);
        match value {
            Some(value) => page.insert(Blob::from_slice(key), Blob::from_slice(value)),
            None => page.remove(key),
        }
    }

    pub fn len(&self) -> usize {
        self.pages.iter().map(|page| page.len()).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Blob, &Blob)> {
        self.pages.iter().flat_map(|page| page.iter())
    }
}

fn page_of(key: &[u8]) -> usize {
    FixedState::with_seed(1).hash_one(key) as usize % PAGES
}
