//! Runs ahead of many operations abreast, so that their cache misses overlap.
//!
//! A lookup is a chain of loads that each wait for the last. Here each errand in turn takes one
//! link of its chain and asks for the memory that the next will read, which has arrived by the time
//! its turn comes again. Nothing is changed, and a wrong turn only wastes a fetch.
//!
//! An errand for one [`Reach::Entry`] also checks the names that it passes, and so ends up with
//! the answer.

use gridlog_machine::cache::{fetch, fetch_line, fetch_span};
use smallvec::SmallVec;

use super::hints::PathHash;
use super::{Directory, DirectoryId, Packed, Store};
use crate::tree::{Child, Tree};

/// A stale guess may lead anywhere, so the climb needs a bound.
const MOST_LEVELS: usize = 64;

/// What an operation does with a leaf. All but `Entry` read the whole leaf, to check it.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Entry,
    Page,
    /// To add, replace or remove an entry.
    Change,
}

/// Two chains start from the directory: down its tree, and up through its ancestors.
pub struct PrefetchRequest<'a> {
    store: &'a Store,
    hash: PathHash,
    name: &'a [u8],
    reach: Reach,
    guess: Option<DirectoryId>,
    directory: Option<(DirectoryId, &'a Directory)>,
    down: Option<&'a Tree>,
    /// The next value of `down`, which cannot be checked until it has arrived.
    child: Option<&'a Child>,
    up: Option<&'a Directory>,
    /// What should be the path of `up`, or `None` once it is known not to be.
    path: Option<&'a [u8]>,
}

/// The errands that have more to do in one direction, by index.
type Busy = SmallVec<[usize; 96]>;

pub fn prefetch(requests: &mut [PrefetchRequest<'_>]) {
    requests.iter_mut().for_each(PrefetchRequest::guess_directory);
    requests.iter_mut().for_each(PrefetchRequest::begin_chains);
    let mut climbing: Busy = (0..requests.len()).collect();
    let mut descending = climbing.clone();
    for _ in 0..MOST_LEVELS {
        advance(&mut descending, requests, PrefetchRequest::fetch_node);
        advance(&mut climbing, requests, PrefetchRequest::climb);
        if descending.is_empty() && climbing.is_empty() {
            break;
        }
        descending.iter().for_each(|&index| requests[index].fetch_keys());
        advance(&mut climbing, requests, PrefetchRequest::climb);
        descending.iter().for_each(|&index| requests[index].choose_child());
    }
    requests.iter().for_each(PrefetchRequest::fetch_cell);
}

/// Takes a step of each, and keeps those for which it says that there is more.
#[inline]
fn advance<'a>(
    busy: &mut Busy,
    requests: &mut [PrefetchRequest<'a>],
    step: impl Fn(&mut PrefetchRequest<'a>) -> bool,
) {
    let (indices, mut kept) = (&mut busy[..], 0);
    for turn in 0..indices.len() {
        let index = indices[turn];
        indices[kept] = index;
        kept += usize::from(step(&mut requests[index]));
    }
    busy.truncate(kept);
}

impl Store {
    /// Asks for the store's own fields that a lookup reads.
    #[inline]
    pub fn prefetch_for_lookup(&self) {
        fetch(&self.hints);
        fetch(&self.directories);
    }
}

impl<'a> PrefetchRequest<'a> {
    /// For `name` in the directory at `path`. Neither need be valid.
    #[inline]
    pub fn new(store: &'a Store, path: &'a [u8], name: &'a [u8], reach: Reach) -> Self {
        let hash = PathHash::of(path);
        store.hints.prefetch(hash);
        PrefetchRequest {
            store,
            hash,
            name,
            reach,
            guess: None,
            directory: None,
            down: None,
            child: None,
            up: None,
            path: Some(path),
        }
    }

    /// The entry at exactly that path and its directory, if [`prefetch`] came upon it. `None` says nothing.
    #[inline]
    pub fn found(&self) -> Option<(DirectoryId, Packed<'a>)> {
        let is_at_root = self.up.is_none() && self.path?.is_empty();
        let leaf = self.down.filter(|_| self.reach == Reach::Entry && is_at_root)?;
        let (id, directory) = self.directory?;
        directory.checked();
        Some((id, Packed(leaf.get(self.name)?)))
    }

    #[inline]
    fn guess_directory(&mut self) {
        self.guess = self.store.hints.guess(self.hash, self.store.directories.len());
        self.guess.inspect(|id| self.store.directories.prefetch_pointer(id.0 as usize));
    }

    #[inline]
    fn begin_chains(&mut self) {
        let guess = self.guess;
        self.up = guess.and_then(|id| self.fetch_directory(id));
        self.directory = guess.zip(self.up.inspect(|directory| fetch_line(&directory.used)));
        self.down = self.up.map(|directory| &directory.entries);
    }

    #[inline]
    fn climb(&mut self) -> bool {
        let Some(directory) = self.up else { return false };
        match self.reach {
            Reach::Entry => {
                let path = directory.checked_parent().and(self.path);
                self.path = path.and_then(|path| directory.strip_from(path));
            }
            Reach::Page => {}
            Reach::Change => directory.prefetch_limits(),
        }
        self.up = self.fetch_directory(directory.parent);
        self.up.is_some()
    }

    #[inline]
    fn fetch_directory(&self, id: DirectoryId) -> Option<&'a Directory> {
        // The parent that a climb follows may have been altered.
        if id == DirectoryId::ROOT || id.0 as usize >= self.store.directories.len() {
            return None;
        }
        let directory = self.store.unchecked_directory(id);
        directory.prefetch();
        if self.reach == Reach::Change {
            fetch_line(&directory.used);
            self.store.directories.prefetch_for_change(id.0 as usize);
        }
        Some(directory)
    }

    /// Says whether it is a branch.
    #[inline]
    fn fetch_node(&mut self) -> bool {
        self.down = self.child.take().map(Child::get).or(self.down);
        match self.down {
            None => {}
            Some(Tree::Leaf(page)) if self.reach == Reach::Entry => page.prefetch_slots(),
            Some(node) => node.prefetch(),
        }
        matches!(self.down, Some(Tree::Branch(_)))
    }

    #[inline]
    fn fetch_keys(&self) {
        if let Some(Tree::Branch(branch)) = self.down {
            fetch_span(branch.keys().as_ptr(), size_of_val(branch.keys()));
        }
    }

    #[inline]
    fn choose_child(&mut self) {
        if let Some(Tree::Branch(branch)) = self.down {
            let child = branch.child(self.name);
            fetch_span(child, size_of::<Child>());
            self.child = Some(child);
        }
    }

    #[inline]
    fn fetch_cell(&self) {
        if let (Some(Tree::Leaf(page)), Reach::Entry) = (self.down, self.reach) {
            page.prefetch_cell(self.name);
        }
    }
}
