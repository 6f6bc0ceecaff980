//! Walks many paths abreast, so that their cache misses overlap.
//!
//! One walk is a chain of loads that each wait for the last. Here each walk takes one link of its
//! chain and names the memory that the next will read; that memory is then touched for all of them
//! in one tight loop, which the processor runs ahead through.

use std::hint::black_box;

use super::{Directory, DirectoryId, Packed, Store};
use crate::tree::{Page, Tree};

/// About as many misses as a core can have outstanding.
const ABREAST: usize = 32;
const LINE_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub struct Walk<'a> {
    store: &'a Store,
    name: &'a [u8],
    /// The path after `name` and its slash.
    rest: &'a [u8],
    next: Link<'a>,
}

#[derive(Clone, Copy)]
enum Link<'a> {
    Directory(&'a Directory),
    Node(&'a Tree),
    Leaf(&'a Page),
    Cell(&'a [u8]),
}

impl<'a> Walk<'a> {
    /// `path` need not be valid.
    pub fn new(store: &'a Store, path: &'a [u8]) -> Self {
        let root = Link::Directory(store.directory(DirectoryId::ROOT));
        Walk { store, name: &[], rest: path.get(1..).unwrap_or_default(), next: root }
    }

    /// Takes one link, or returns false at the end.
    #[inline]
    fn step(&mut self) -> bool {
        self.advance().map(|next| self.next = next).is_some()
    }

    #[inline]
    fn advance(&mut self) -> Option<Link<'a>> {
        let enter = |node: &'a Tree| match node {
            Tree::Leaf(page) => Link::Leaf(page),
            branch => Link::Node(branch),
        };
        Some(match self.next {
            Link::Directory(directory) => {
                let length = memchr::memchr(b'/', self.rest).unwrap_or(self.rest.len());
                self.name = &self.rest[..length];
                self.rest = self.rest.get(length + 1..).unwrap_or_default();
                enter(&directory.entries)
            }
            Link::Node(Tree::Branch(branch)) => enter(branch.child(self.name)),
            Link::Node(Tree::Leaf(page)) | Link::Leaf(page) => {
                Link::Cell(page.likely_cell(self.name)?)
            }
            Link::Cell(_) if self.rest.is_empty() => return None,
            Link::Cell(cell) => {
                let contents = Packed(&cell[1 + usize::from(cell[0])..]).contents()?;
                Link::Directory(self.store.directory(contents))
            }
        })
    }

    #[inline]
    fn touch(&self) -> u64 {
        let ends = |bytes: &[u8]| u64::from(bytes[0] ^ bytes[LINE_BYTES.min(bytes.len() - 1)]);
        match self.next {
            Link::Directory(directory) => directory.id,
            Link::Node(Tree::Branch(branch)) => ends(branch.separators().as_bytes()),
            Link::Node(Tree::Leaf(page)) | Link::Leaf(page) => ends(page.as_bytes()),
            Link::Cell(cell) => ends(cell),
        }
    }
}

pub fn prefetch<'a>(walks: impl Iterator<Item = Walk<'a>>) {
    let mut walks = walks.fuse();
    let mut abreast = Vec::with_capacity(ABREAST);
    loop {
        abreast.extend(walks.by_ref().take(ABREAST - abreast.len()));
        if abreast.is_empty() {
            return;
        }
        abreast.retain_mut(Walk::step);
        black_box(abreast.iter().fold(0, |sum, walk| sum ^ walk.touch()));
    }
}
