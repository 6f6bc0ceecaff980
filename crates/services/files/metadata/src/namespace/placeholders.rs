//! Keeps the store and the layout in step as a partition gains and loses split directories.
//!
//! Each split directory that the layout knows is a directory in the store, with the part of its
//! contents that this partition owns. Its entry there is the true one if this partition owns that
//! too. Otherwise it is a *placeholder*, which has only the ID and weighs nothing.
//!
//! Invariant: a placeholder exists only at the home partition, which has one for every split
//! directory whose entry it does not own, or above a range that this partition owns.

use foldhash::HashMap;
use gridlog_machine::Actions;

use super::Namespace;
use crate::layout::{Ranges, Row};
use crate::path::Path;
use crate::store::{DirectoryId, EntryId, Place, Record, Usage};

impl Namespace {
    /// Where a split directory that this partition knows is in the store.
    pub(super) fn directory_of(&self, id: EntryId) -> DirectoryId {
        self.known_directory(Path::of_stored(&self.layout.path_of(id)))
    }

    /// The same for several, and for those above them. It visits each of those once.
    pub(super) fn directories_of(
        &self,
        ids: impl IntoIterator<Item = EntryId>,
    ) -> HashMap<EntryId, DirectoryId> {
        let mut found = HashMap::from_iter([(EntryId::ROOT, DirectoryId::ROOT)]);
        for id in self.layout.with_ancestors(ids) {
            let Row { parent, name, .. } = &self.layout[id].row;
            let contents = self.store.get(found[parent], name).and_then(|entry| entry.contents());
            found.insert(id, contents.expect("the directory is in the store"));
        }
        found
    }

    /// The directory at a path that a lock, or the layout, guarantees to be in the store.
    pub(super) fn known_directory(&self, path: Path<'_>) -> DirectoryId {
        self.store.resolve(path).expect("the directory is in the store")
    }

    /// The place of a path whose parent is known to be in the store, whoever owns it.
    pub(super) fn known_place<'a>(&self, path: Path<'a>) -> Place<'a> {
        self.store.locate(path).expect("the parent is in the store")
    }

    /// Makes, changes or deletes the entry at a [known place](Self::known_place).
    pub(super) fn set_entry(&mut self, path: Path<'_>, record: Option<&Record>) {
        self.store.set(&self.known_place(path), record);
    }

    /// Makes the split directories along `path`, which have these IDs, known here. Returns the last.
    pub(super) fn add_placeholders(&mut self, path: Path<'_>, ids: &[EntryId]) -> DirectoryId {
        self.layout.begin_batch();
        let add = |parent, (name, &id)| self.add_placeholder(parent, name, id);
        let last = path.names().zip(ids).fold(DirectoryId::ROOT, add);
        self.layout.end_batch();
        last
    }

    /// Makes a split directory known here, unless it is already.
    pub(super) fn add_placeholder(
        &mut self,
        parent: DirectoryId,
        name: &str,
        id: EntryId,
    ) -> DirectoryId {
        if self.layout.get(id).is_some() {
            return self.contents_of(parent, name);
        }
        let directory = self.store_placeholder(parent, name, id);
        let (parent, ranges) = (self.store.directory(parent).id(), Ranges::whole(None));
        self.layout.insert(Row { id, parent, name: name.into(), ranges, ledger: None });
        directory
    }

    /// Puts a placeholder in the store. The caller must add its row to the layout.
    pub(super) fn store_placeholder(
        &mut self,
        parent: DirectoryId,
        name: &str,
        id: EntryId,
    ) -> DirectoryId {
        let place = self.store.place(parent, name);
        assert!(place.occupant.is_none(), "no other entry has a split directory's name");
        self.store.set_uncharged(&place, Some(&Record::placeholder(id)));
        let directory = self.contents_of(parent, name);
        self.store.set_limits(directory, Usage::ZERO);
        directory
    }

    fn contents_of(&self, parent: DirectoryId, name: &str) -> DirectoryId {
        let contents = self.store.get(parent, name).and_then(|entry| entry.contents());
        contents.expect("a split directory that is known is in the store")
    }

    /// Gives a split directory its true entry, or with `None` leaves a placeholder in its place.
    pub(super) fn set_split_entry(&mut self, id: EntryId, record: Option<&Record>) {
        let path = self.layout.path_of(id);
        let place = self.known_place(Path::of_stored(&path));
        let moved_at = place.record().map_or(0, |old| old.moved_at);
        let placeholder = Record { moved_at, ..Record::placeholder(id) };
        self.store.set(&place, Some(record.unwrap_or(&placeholder)));
    }

    /// Removes a split directory that has nothing in it here, with its entry or its placeholder.
    pub(super) fn remove_split(&mut self, id: EntryId, actions: &mut Actions) {
        let parent = self.layout[id].row.parent;
        self.forget_counts(id, actions);
        self.erase(id);
        self.prune([parent]);
    }

    /// Prunes these directories and all above them, after ranges or children have left them.
    ///
    /// If this partition is no longer a holder of a directory, it gives up its escrow there, which no
    /// count would find. It removes the placeholder too, if nothing needs it.
    pub(super) fn prune(&mut self, ids: impl IntoIterator<Item = EntryId>) {
        let mut unheld = self.layout.with_ancestors(ids);
        unheld.retain(|&id| !self.layout[id].totals.is_held_by(self.partition));
        if unheld.is_empty() {
            return;
        }
        let directories = self.directories_of(unheld.iter().copied());
        self.layout.begin_batch();
        for id in unheld.into_iter().rev() {
            let split = &self.layout[id];
            let is_needed = split.row.ledger.is_some() || !split.children.is_empty();
            self.store.set_limits(directories[&id], Usage::ZERO);
            let place = self.store.place(directories[&split.row.parent], &split.row.name);
            if !is_needed && place.record().expect("it is known").is_placeholder() {
                self.store.set_uncharged(&place, None);
                self.remove_row(id);
            }
        }
        self.layout.end_batch();
        self.store.free_unused_memory();
    }

    fn erase(&mut self, id: EntryId) {
        self.set_entry(Path::of_stored(&self.layout.path_of(id)), None);
        self.remove_row(id);
    }

    /// Makes a directory unknown to the layout.
    pub(super) fn remove_row(&mut self, id: EntryId) {
        self.layout.remove(id);
        if self.layout.is_empty() {
            self.counts = Default::default();
        }
    }
}
