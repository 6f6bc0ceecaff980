//! Runs ahead of many operations abreast, so that their cache misses overlap.
//!
//! A lookup is a chain of loads that each wait for the last. Here each errand in turn takes one
//! link of its chain and asks for the memory that the next will read, which has arrived by the time
//! its turn comes again. Nothing is checked or changed, and a wrong turn only wastes a fetch.

use super::hints::PathHash;
use super::{Directory, DirectoryId, Store};
use crate::tree::{Branch, Page, Tree};

const LINE_BYTES: usize = 64;
/// The tags and ends of a full page.
const PAGE_HEAD_BYTES: usize = 3 * LINE_BYTES;
const MOST_FETCHED_BYTES: usize = 48 * LINE_BYTES;
/// A stale guess may lead anywhere, so the climb needs a bound.
const MOST_ROUNDS: usize = 24;

/// How much of a leaf an operation reads.
#[derive(Clone, Copy)]
pub enum Reach {
    Entry,
    Page,
}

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
    pub fn new(store: &'a Store, path: &str, name: &'a str, reach: Reach) -> Self {
        let path = PathHash::of(path);
        store.hints.prefetch(path);
        Errand { store, name: name.as_bytes(), reach, down: Some(Link::Hint(path)), up: None }
    }

    #[inline]
    fn descend(&mut self, link: Link<'a>) -> Option<Link<'a>> {
        match link {
            Link::Hint(path) => {
                self.up = self.fetch_directory(self.store.hints.guess(path)?);
                self.up.map(|directory| Link::Node(&directory.entries))
            }
            Link::Node(Tree::Branch(branch)) => Some(Link::Branch(fetch(branch))),
            Link::Branch(branch) => {
                fetch_bytes(branch.separators().as_bytes(), MOST_FETCHED_BYTES);
                Some(Link::Separators(branch))
            }
            Link::Separators(branch) => Some(Link::Node(fetch(branch.child(self.name)))),
            Link::Node(Tree::Leaf(page)) => match self.reach {
                Reach::Entry => {
                    fetch_bytes(page.as_bytes(), PAGE_HEAD_BYTES);
                    Some(Link::Leaf(page))
                }
                Reach::Page => {
                    fetch_bytes(page.as_bytes(), MOST_FETCHED_BYTES);
                    None
                }
            },
            Link::Leaf(page) => {
                fetch(page.likely_cell(self.name)?);
                None
            }
        }
    }

    #[inline]
    fn fetch_directory(&self, id: DirectoryId) -> Option<&'a Directory> {
        (id != DirectoryId::ROOT).then(|| fetch(self.store.directory(id)))
    }
}

pub fn prefetch(errands: &mut [Errand<'_>]) {
    for _ in 0..MOST_ROUNDS {
        let mut is_done = true;
        for errand in errands.iter_mut() {
            errand.up = errand.up.and_then(|below| errand.fetch_directory(below.parent));
            errand.down = errand.down.and_then(|link| errand.descend(link));
            is_done &= errand.up.is_none() && errand.down.is_none();
        }
        if is_done {
            return;
        }
    }
}

/// Asks for something of up to two lines' length, which may lie across three.
#[inline]
pub fn fetch<T: ?Sized>(value: &T) -> &T {
    let (start, length) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    for offset in [0, length / 2, length.saturating_sub(1)] {
        fetch_line(start.wrapping_add(offset));
    }
    value
}

#[inline]
fn fetch_bytes(bytes: &[u8], most: usize) {
    for offset in (0..bytes.len().min(most) + LINE_BYTES - 1).step_by(LINE_BYTES) {
        fetch_line(bytes.as_ptr().wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
#[allow(unsafe_code)]
fn fetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: SSE is part of x86-64, and a prefetch of any address has no effect on the program.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn fetch_line(_address: *const u8) {}
