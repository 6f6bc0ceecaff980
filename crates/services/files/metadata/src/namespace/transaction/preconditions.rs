//! Checks that an effect, which was decided from votes, fits what this partition has.
//!
//! Genuine votes always pass, since the locks keep their facts true. Only replicas can log a vote, so
//! this is a second line of defence: a panic at a commit point would stop every replica of the
//! shard, at every restart. Each replica of a partition decides alike, from that partition alone.
//! The checks of changes to the layout are [beside these](super::layout_preconditions).

use super::rename::RenameEffect;
use crate::api::{Error, Kind, ROOT_PARTITION};
use crate::layout::SplitDirectory;
use crate::namespace::Namespace;
use crate::namespace::rename::Rename;
use crate::path::Path;
use crate::store::{DirectoryId, EntryId, Record, Usage};

pub fn require(holds: bool) -> Result<(), Error> {
    holds.then_some(()).ok_or(Error::Invalid)
}

impl Namespace {
    /// Checks that the entry at `path` can be given this record, or be deleted.
    pub(super) fn check_can_set(&self, path: Path<'_>, new: Option<&Record>) -> Result<(), Error> {
        let place = self.store.locate(path).map_err(|_| Error::Invalid)?;
        let (is_volume, is_copy) = (path.depth() == 1, self.partition == ROOT_PARTITION);
        require(if is_copy { is_volume } else { self.locate(path).is_ok() })?;
        require(new.is_none_or(|new| {
            new.is_sound() && !new.is_placeholder() && (new.kind == Kind::Directory || !is_volume)
        }))?;
        if let Some(old) = place.contents() {
            let old = self.store.directory(old);
            let stays = new.is_some_and(|new| new.kind == Kind::Directory && new.id == old.id().0);
            let may_go = old.entries.is_empty() && (new.is_none() || is_copy);
            require(stays || may_go)?;
        }
        let freed = place.record().map_or(Usage::ZERO, Record::weight);
        self.check_can_count(path, new.map_or(Usage::ZERO, Record::weight) - freed)
    }

    pub(super) fn check_can_remove(&self, split: &SplitDirectory) -> Result<(), Error> {
        require(self.store.directory(self.directory_of(split.row.id)).entries.is_empty())
    }

    /// Checks that there is a directory at `path`, and returns its ID.
    pub(super) fn check_has_directory(&self, path: Path<'_>) -> Result<EntryId, Error> {
        let directory = self.store.resolve(path).map_err(|_| Error::Invalid)?;
        Ok(self.store.directory(directory).id())
    }

    /// Checks that the directories above both ends of a rename between partitions are split.
    pub(super) fn check_can_shift_shares(&self, rename: &Rename<'_>) -> Result<(), Error> {
        let depth = rename.common_depth();
        require(self.layout.along(rename.to).take(depth).count() == depth)
    }

    /// Checks that the source is as the votes say.
    pub(super) fn check_can_send(&self, effect: &RenameEffect<'_>) -> Result<(), Error> {
        let place = self.locate(effect.rename.from).map_err(|_| Error::Invalid)?;
        let source = &effect.moved.source;
        let found = self.found(&place).ok_or(Error::Invalid)?;
        require(source.is(&found.record) && found.weight == source.weight)
    }

    /// Checks that the target is as the votes say, and that `arriving` can be counted above it.
    pub(super) fn check_can_receive(
        &self,
        RenameEffect { rename, moved, .. }: &RenameEffect<'_>,
        arriving: Usage,
    ) -> Result<(), Error> {
        let place = self.locate(rename.to).map_err(|_| Error::Invalid)?;
        let (old, record) = (place.occupant.as_ref(), &moved.source.record);
        let shown = place.record().map(|stored| self.shown(place.parent, stored));
        require(match (&moved.replaced, &shown) {
            (Some(voted), Some(shown)) => voted.is(shown),
            (voted, shown) => voted.is_none() && shown.is_none(),
        })?;
        require(old.is_none_or(|old| !old.has_entries()))?;
        require(old.is_none_or(|old| old.record.is_directory() == record.is_directory()))?;
        // A record that was voted in outline has been checked as its payload was parsed.
        require(moved.source.omitted_bytes > 0 || record.is_sound() && !record.is_placeholder())?;
        self.check_can_count(rename.to, arriving - old.map_or(Usage::ZERO, |old| old.weight))
    }

    /// Whether this is the home partition of a split directory with that ID.
    pub(in crate::namespace) fn has_ledger(&self, directory: EntryId) -> bool {
        self.layout.get(directory).is_some_and(|split| split.row.ledger.is_some())
    }

    /// No volume may hold more than [`Usage::MOST`].
    pub(super) fn check_can_count(&self, path: Path<'_>, growth: Usage) -> Result<(), Error> {
        let volume = path.volume().and_then(|it| self.store.get(DirectoryId::ROOT, it)?.contents());
        let used = volume.map_or(Usage::ZERO, |volume| self.store.directory(volume).used);
        require(growth.fits(Usage::MOST - used))
    }
}
