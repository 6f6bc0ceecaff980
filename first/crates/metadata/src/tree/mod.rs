//! A copy-on-write B+tree from short names to short values.
//!
//! A clone shares every node, and a change copies only the nodes on its way that are shared. Every
//! directory has a tree of its own, and most are a single [`Page`]. Functions here recurse on the
//! height, which is logarithmic.

mod page;
#[cfg(test)]
mod tests;

use std::ops::ControlFlow;

use triomphe::Arc;

pub use page::{ENTRY_OVERHEAD_BYTES, Page, PageBuilder};

/// The most entries in a leaf, or children in a branch.
const MAX_FANOUT: usize = 64;
/// A node that shrinks below this joins a neighbour, so no scan ever crosses empty leaves.
const MIN_FANOUT: usize = MAX_FANOUT / 4;

#[derive(Clone)]
pub enum Tree {
    Leaf(Page),
    Branch(Arc<Branch>),
}

#[derive(Clone)]
pub struct Branch {
    /// Separator `i` is above every name in child `i`, and at or below every name in child `i + 1`.
    separators: Page,
    children: Vec<Tree>,
}

/// The right half of a node that grew too large.
struct Split {
    separator: Vec<u8>,
    right: Tree,
}

impl Default for Tree {
    fn default() -> Self {
        Tree::Leaf(Page::default())
    }
}

impl Tree {
    pub fn is_empty(&self) -> bool {
        self.fanout() == 0
    }

    #[inline]
    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        let mut node = self;
        loop {
            match node {
                Tree::Leaf(page) => return page.find(name).map(|(_, value)| value),
                Tree::Branch(branch) => node = branch.child(name),
            }
        }
    }

    /// Adds `name`, or replaces its value.
    pub fn put(&mut self, name: &[u8], value: &[u8]) {
        self.edit(name, |page| match page.find(name) {
            Some((index, _)) => page.replace(index, value),
            None => page.insert(page.rank(name), name, value),
        });
    }

    pub fn remove(&mut self, name: &[u8]) {
        self.edit(name, |page| {
            if let Some((index, _)) = page.find(name) {
                page.remove(index);
            }
        });
    }

    /// Visits, in order, the entries whose names are greater than `after`.
    pub fn scan<B>(
        &self,
        after: &[u8],
        visit: &mut impl FnMut(&[u8], &[u8]) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        // No name is empty, so an empty `after` needs no search.
        let first = |page: &Page| if after.is_empty() { 0 } else { page.rank(after) };
        match self {
            Tree::Leaf(page) => page
                .entries(first(page)..page.len())
                .try_for_each(|(name, value)| visit(name, value)),
            Tree::Branch(branch) => {
                let children = &branch.children[first(&branch.separators)..];
                children[0].scan(after, visit)?;
                children[1..].iter().try_for_each(|child| child.scan(&[], visit))
            }
        }
    }

    fn edit(&mut self, name: &[u8], change: impl FnOnce(&mut Page)) {
        self.edit_below(name, change);
        self.mend_root();
    }

    /// May leave this node too large or too small, for its parent to mend.
    fn edit_below(&mut self, name: &[u8], change: impl FnOnce(&mut Page)) {
        match self {
            Tree::Leaf(page) => change(page),
            Tree::Branch(branch) => {
                let branch = Arc::make_mut(branch);
                let index = branch.separators.rank(name);
                branch.children[index].edit_below(name, change);
                branch.mend_child(index);
            }
        }
    }

    fn mend_root(&mut self) {
        if let Some(Split { separator, right }) = self.split_if_full() {
            *self = Tree::above(std::mem::take(self), &separator, right);
        } else if let Tree::Branch(branch) = self
            && let [only] = &branch.children[..]
        {
            *self = only.clone();
        }
    }

    fn above(left: Tree, separator: &[u8], right: Tree) -> Tree {
        let separators = Page::from_iter([(separator, &[][..])]);
        Tree::Branch(Arc::new(Branch { separators, children: vec![left, right] }))
    }

    fn fanout(&self) -> usize {
        match self {
            Tree::Leaf(page) => page.len(),
            Tree::Branch(branch) => branch.children.len(),
        }
    }

    fn split_if_full(&mut self) -> Option<Split> {
        let count = self.fanout();
        if count <= MAX_FANOUT {
            return None;
        }
        let half = count / 2;
        Some(match self {
            Tree::Leaf(page) => {
                let separator =
                    separator_between(page.entry(half - 1).0, page.entry(half).0).into();
                let right = Tree::Leaf(page.entries(half..count).collect());
                *page = page.entries(0..half).collect();
                Split { separator, right }
            }
            Tree::Branch(branch) => {
                let Branch { separators, children } = Arc::make_mut(branch);
                let separator = separators.entry(half - 1).0.into();
                let right = Branch {
                    separators: separators.entries(half..count - 1).collect(),
                    children: children.split_off(half),
                };
                *separators = separators.entries(0..half - 1).collect();
                children.shrink_to_fit();
                Split { separator, right: Tree::Branch(Arc::new(right)) }
            }
        })
    }

    fn join(&mut self, separator: &[u8], right: &Tree) {
        match (self, right) {
            (Tree::Leaf(left), Tree::Leaf(right)) => {
                *left = left.all().chain(right.all()).collect()
            }
            (Tree::Branch(left), Tree::Branch(right)) => {
                let Branch { separators, children } = Arc::make_mut(left);
                let between = [(separator, &[][..])];
                *separators =
                    separators.all().chain(between).chain(right.separators.all()).collect();
                children.extend_from_slice(&right.children);
            }
            _ => unreachable!("all leaves are at one depth"),
        }
    }

    /// Adds a leaf beyond the last, below this branch.
    fn append_below(&mut self, separator: &[u8], leaf: Page) {
        let Tree::Branch(branch) = self else { unreachable!("a leaf has no children") };
        let branch = Arc::make_mut(branch);
        let last = branch.children.len() - 1;
        match &mut branch.children[last] {
            Tree::Leaf(_) => branch.adopt(last, separator, Tree::Leaf(leaf)),
            child => {
                child.append_below(separator, leaf);
                branch.mend_child(last);
            }
        }
    }
}

impl Branch {
    #[inline]
    pub fn child(&self, name: &[u8]) -> &Tree {
        &self.children[self.separators.rank(name)]
    }

    pub fn separators(&self) -> &Page {
        &self.separators
    }

    fn mend_child(&mut self, mut index: usize) {
        if self.children[index].fanout() < MIN_FANOUT {
            index = index.saturating_sub(1);
            let right = self.children.remove(index + 1);
            self.children[index].join(self.separators.entry(index).0, &right);
            self.separators.remove(index);
        }
        if let Some(Split { separator, right }) = self.children[index].split_if_full() {
            self.adopt(index, &separator, right);
        }
    }

    fn adopt(&mut self, after: usize, separator: &[u8], child: Tree) {
        self.separators.insert(after, separator, &[]);
        self.children.insert(after + 1, child);
    }
}

/// The shortest name above `left` and at or below `right`.
fn separator_between<'a>(left: &[u8], right: &'a [u8]) -> &'a [u8] {
    let shared = left.iter().zip(right).take_while(|(left, right)| left == right).count();
    &right[..=shared]
}

/// Builds a tree from entries in rising order, a leaf at a time. It can be used again.
#[derive(Default)]
pub struct TreeBuilder {
    tree: Option<Tree>,
    leaf: PageBuilder,
    /// What goes before `leaf`.
    separator: Vec<u8>,
    last_name: Vec<u8>,
}

/// A name was empty, or not above the one before.
#[derive(Debug, PartialEq, Eq)]
pub struct OutOfOrder;

impl TreeBuilder {
    /// Leaves room, so that the first inserts do not split every leaf.
    const FILL: usize = MAX_FANOUT * 3 / 4;

    pub fn push(&mut self, name: &[u8], value: &[u8]) -> Result<(), OutOfOrder> {
        if name <= &self.last_name[..] {
            return Err(OutOfOrder);
        }
        if self.leaf.len() == Self::FILL {
            self.tree = Some(self.with_leaf());
            separator_between(&self.last_name, name).clone_into(&mut self.separator);
        }
        self.leaf.push(name, value);
        name.clone_into(&mut self.last_name);
        Ok(())
    }

    pub fn finish(&mut self) -> Tree {
        self.last_name.clear();
        self.with_leaf()
    }

    fn with_leaf(&mut self) -> Tree {
        let leaf = self.leaf.finish();
        match self.tree.take() {
            None => Tree::Leaf(leaf),
            Some(first @ Tree::Leaf(_)) => Tree::above(first, &self.separator, Tree::Leaf(leaf)),
            Some(mut tree) => {
                tree.append_below(&self.separator, leaf);
                tree.mend_root();
                tree
            }
        }
    }
}
