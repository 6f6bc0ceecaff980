//! Removes subtrees from a store.

use std::convert::Infallible;
use std::mem;
use std::ops::ControlFlow::Continue;

use super::{Names, to_name};
use crate::store::breadth_first::BreadthFirst;
use crate::store::{Directory, DirectoryId, Packed, Store, Summary, Usage};
use crate::tree::{Removal, Tree};

impl Store {
    /// Removes the children of `directory` that have these names, with everything below them, and
    /// credits every directory above. Split children stay, and their names are returned.
    ///
    /// After this, every [`DirectoryId`] from before it is stale.
    pub fn remove_subtrees(
        &mut self,
        directory: DirectoryId,
        names: Names<'_>,
        is_split: impl Fn(&Directory) -> bool,
    ) -> Vec<String> {
        let (parent_id, mut entries) = (
            self.directory(directory).id().0,
            mem::take(&mut self.directory_mut(directory).entries),
        );
        let (mut weight, mut unlinked, mut split_children) =
            (Usage::ZERO, BreadthFirst::default(), Vec::new());
        entries.remove_from(names.start.as_bytes(), |name, value| {
            let packed = Packed(value);
            if names.ends_before(name) {
                return Removal::Stop;
            }
            if packed.contents().is_some_and(|child| is_split(self.directory(child))) {
                split_children.push(to_name(name));
                return Removal::Keep;
            }
            weight = weight
                + match packed.contents() {
                    None => packed.weight_of_file().expect("only whole records are stored"),
                    contents => self.weight(&packed.unpack(), contents),
                };
            self.summary.remove(Summary::of_entry(parent_id, name, packed));
            self.leases.remove(directory, name, packed);
            packed.contents().into_iter().for_each(|child| unlinked.push(child));
            Removal::Remove
        });
        self.directory_mut(directory).entries = entries;
        self.release_subtrees(unlinked);
        self.charge(directory, DirectoryId::ROOT, weight, Usage::ZERO);
        self.compact_if_sparse();
        split_children
    }

    /// Frees directories that no entry names any more, and everything below them.
    fn release_subtrees(&mut self, mut unlinked: BreadthFirst) {
        let empty = Tree::default();
        while let Some(id) = unlinked.pop(self) {
            let parent_id = self.directory(id).id().0;
            let entries = mem::replace(&mut self.directory_mut(id).entries, empty.clone());
            let Continue(()) = entries.drain::<Infallible>(&mut |name, value| {
                self.summary.remove(Summary::of_entry(parent_id, name, Packed(value)));
                self.leases.remove(id, name, Packed(value));
                Packed(value).contents().into_iter().for_each(|child| unlinked.push(child));
                Continue(())
            });
            self.release(id);
        }
    }
}
