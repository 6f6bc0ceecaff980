//! Runs ahead of many operations abreast, so that their cache misses overlap.
//!
//! A lookup is a chain of loads that each wait for the last. Here each errand in turn takes one
//! link of its chain and asks for the memory that the next will read, which has arrived by the time
//! its turn comes again. Nothing is checked or changed, and a wrong turn only wastes a fetch.

use gridlog_protocol::cache::{LINE_BYTES, fetch, fetch_line, fetch_span};

use super::hints::PathHash;
use super::{Directory, DirectoryId, Store};
use crate::tree::{Branch, Page, Tree};

/// The tags and ends of a full page.
const PAGE_HEAD_BYTES: usize = 3 * LINE_BYTES;
const MOST_FETCHED_BYTES: usize = 48 * LINE_BYTES;
/// A stale guess may lead anywhere, so the climb needs a bound.
const MOST_ROUNDS: usize = 24;

/// How much of a leaf an operation reads or writes.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Entry,
    Page,
    /// To replace an entry's value, which may move the cells that follow.
    Value,
    /// To add or remove an entry.
    Change,
}

#[derive(Clone, Copy)]
pub struct Errand<'a> {
    store: &'a Store,
    name: &'a [u8],
    reach: Reach,
    /// Two chains start from the directory: down its tree, and up through its ancestors.
    down: Option<Link<'a>>,
    up: Option<&'a Directory>,
}

#[derive(Clone, Copy)]
enum Link<'a> {
    Hint(PathHash),
    Node(&'a Tree),
    Branch(&'a Branch),
    Separators(&'a Branch),
    Leaf(&'a Page),
}

impl<'a> Errand<'a> {
    /// For `name` in the directory at `path`. Neither need be valid.
    #[inline]
    pub fn new(store: &'a Store, path: &[u8], name: &'a [u8], reach: Reach) -> Self {
        let path = PathHash::of(path);
        store.hints.prefetch(path);
        Errand { store, name, reach, down: Some(Link::Hint(path)), up: None }
    }

    #[inline]
    fn descend(&mut self, link: Link<'a>) -> Option<Link<'a>> {
        match link {
            Link::Hint(path) => {
                self.up = self.fetch_directory(self.store.hints.guess(path)?);
                self.up.map(|directory| Link::Node(fetch(&directory.entries)))
            }
            Link::Node(Tree::Branch(branch)) => Some(Link::Branch(fetch(branch))),
            Link::Branch(branch) => {
                fetch_page(branch.separators(), MOST_FETCHED_BYTES);
                Some(Link::Separators(branch))
            }
            Link::Separators(branch) => Some(Link::Node(fetch(branch.child(self.name)))),
            Link::Node(Tree::Leaf(page)) => match self.reach {
                Reach::Entry | Reach::Value => {
                    fetch_page(page, PAGE_HEAD_BYTES);
                    Some(Link::Leaf(page))
                }
                Reach::Page | Reach::Change => {
                    fetch_page(page, MOST_FETCHED_BYTES);
                    None
                }
            },
            Link::Leaf(page) => {
                let cell = page.likely_cell(self.name)?;
                let to_end = page.as_bytes().as_ptr_range().end.addr() - cell.as_ptr().addr();
                let length = if self.reach == Reach::Value { to_end } else { cell.len() };
                fetch_span(cell.as_ptr(), length.min(MOST_FETCHED_BYTES));
                None
            }
        }
    }

    #[inline]
    fn fetch_directory(&self, id: DirectoryId) -> Option<&'a Directory> {
        if id == DirectoryId::ROOT {
            return None;
        }
        let directory = self.store.directory(id);
        fetch_line(directory);
        if matches!(self.reach, Reach::Value | Reach::Change) {
            fetch_line(&directory.used);
            self.store.directories.prefetch_for_change(id.0 as usize);
        }
        Some(directory)
    }
}

pub fn prefetch(mut errands: &mut [Errand<'_>]) {
    for _ in 0..MOST_ROUNDS {
        let mut unfinished = 0;
        for index in 0..errands.len() {
            let mut errand = errands[index];
            errand.up = errand.up.and_then(|below| errand.fetch_directory(below.parent));
            errand.down = errand.down.and_then(|link| errand.descend(link));
            errands[unfinished] = errand;
            unfinished += usize::from(errand.up.is_some() | errand.down.is_some());
        }
        errands = &mut errands[..unfinished];
    }
}

/// Starts from the count of references that lies before the page, which a change reads.
#[inline]
fn fetch_page(page: &Page, most: usize) {
    let bytes = page.as_bytes();
    let start = bytes.as_ptr().wrapping_sub(size_of::<usize>());
    fetch_span(start, size_of::<usize>() + bytes.len().min(most));
}
