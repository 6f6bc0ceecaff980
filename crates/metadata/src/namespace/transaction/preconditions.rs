//! Checks that an effect, which was decided from votes, fits what this partition has.
//!
//! Genuine votes always pass, since the locks keep their facts true. Only replicas can log a vote, so
//! this is a second line of defence: a panic at a commit point would stop every replica of the
//! shard, at every restart. It covers writes to entries, limits, splits, and renames of what is not
//! split.

use super::rename::RenameEffect;
use crate::api::{Error, Kind};
use crate::layout::SplitDirectory;
use crate::namespace::Namespace;
use crate::path::Path;
use crate::store::{DirectoryId, EntryId, Record, Usage};

fn require(holds: bool) -> Result<(), Error> {
    holds.then_some(()).ok_or(Error::Invalid)
}

impl Namespace {
    /// Checks that the entry at `path` can be given this record, or be deleted.
    pub(super) fn check_can_set(&self, path: Path<'_>, new: Option<&Record>) -> Result<(), Error> {
        let place = self.store.locate(path).map_err(|_| Error::Invalid)?;
        let is_volume = place.parent == DirectoryId::ROOT;
        require(new.is_none_or(|new| {
            new.is_sound() && !new.is_placeholder() && (new.kind == Kind::Directory || !is_volume)
        }))?;
        if let Some(old) = place.occupant.and_then(|old| old.contents) {
            let old = self.store.directory(old);
            let stays = new.is_some_and(|new| new.kind == Kind::Directory && new.id == old.id().0);
            require(stays || old.entries.is_empty())?;
        }
        let freed = place.occupant.map_or(Usage::ZERO, |old| old.record.weight());
        self.check_can_count(place.parent, new.map_or(Usage::ZERO, Record::weight) - freed)
    }

    pub(super) fn check_can_remove(&self, split: &SplitDirectory) -> Result<(), Error> {
        require(self.store.directory(self.directory_of(split.row.id)).entries.is_empty())
    }

    /// Checks that there is a directory at `path`, and returns its ID.
    pub(super) fn check_has_directory(&self, path: Path<'_>) -> Result<EntryId, Error> {
        let directory = self.store.resolve(path).map_err(|_| Error::Invalid)?;
        Ok(self.store.directory(directory).id())
    }

    /// Checks that the directory at `path` can become the split directory `id` here. Its owner has
    /// its entry, and the home partition gets a placeholder.
    pub(super) fn check_can_split(
        &self,
        path: Path<'_>,
        id: EntryId,
        is_owner: bool,
    ) -> Result<(), Error> {
        let parent = self.check_has_directory(path.parent())?;
        require(path.depth() == 1 || self.layout.get(parent).is_some())?;
        require(self.layout.get(id).is_none())?;
        match is_owner {
            true => require(self.check_has_directory(path)? == id),
            false => require(self.known_place(path).occupant.is_none()),
        }
    }

    /// Checks that the source is as the votes say.
    pub(super) fn check_can_send(&self, effect: &RenameEffect<'_>) -> Result<(), Error> {
        let place = self.locate(effect.rename.from).map_err(|_| Error::Invalid)?;
        let source = effect.moved.source;
        let found = self.found(&place).ok_or(Error::Invalid)?;
        require(found.record == source.record && found.weight == source.weight)
    }

    /// Checks that the target is as the votes say, and that `arriving` can be counted above it.
    pub(super) fn check_can_receive(
        &self,
        RenameEffect { rename, moved, .. }: &RenameEffect<'_>,
        arriving: Usage,
    ) -> Result<(), Error> {
        let place = self.locate(rename.to).map_err(|_| Error::Invalid)?;
        let (old, record) = (place.occupant, moved.source.record);
        require(old.map(|old| old.record) == moved.replaced.map(|old| old.record))?;
        require(old.is_none_or(|old| !old.has_entries()))?;
        require(record.is_sound() && !record.is_placeholder())?;
        self.check_can_count(place.parent, arriving - old.map_or(Usage::ZERO, |old| old.weight))
    }

    /// Whether this is the home partition of a split directory with that ID.
    pub(super) fn has_ledger(&self, directory: EntryId) -> bool {
        self.layout.get(directory).is_some_and(|split| split.row.ledger.is_some())
    }

    /// No volume may hold more than [`Usage::MOST`].
    fn check_can_count(&self, parent: DirectoryId, growth: Usage) -> Result<(), Error> {
        let volume = self.store.upwards(parent, DirectoryId::ROOT).last();
        require(volume.is_none_or(|volume| growth.fits(Usage::MOST - volume.used)))
    }
}
