//! Finds entries in the store, and refuses to speak for those that another partition owns.
//!
//! The store has the entries that this partition owns, and a [placeholder](super::placeholders) for
//! each split directory above them. So an entry that is found, and is no placeholder, is the true
//! one. Only a miss needs a look at the layout, to tell "there is none" from "it is not here".

use serde::{Deserialize, Serialize};

use super::Namespace;
use super::command::Refusal;
use crate::api::{Error, ROOT_PARTITION, Redirect, partition_of};
use crate::hidden::ASIDE;
use crate::layout::SplitDirectory;
use crate::path::Path;
use crate::store::{Directory, DirectoryId, Place, Record, Usage};

/// An entry, as the rules for writes need to know it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    pub record: Record,
    /// What it counts for in the directories above, with all that is below it. For a split
    /// directory that is unknown, except in a transaction that includes all its holders.
    pub weight: Option<Usage>,
    /// How much more memory the entry takes than `record` shows, if a vote has left out its details.
    #[serde(skip)]
    pub omitted_bytes: usize,
}

impl Found {
    pub fn weight(&self) -> Result<Usage, Refusal> {
        self.weight.ok_or(Redirect::NeedsHolders.into())
    }

    pub fn charged_bytes(&self) -> usize {
        self.record.charged_bytes() + self.omitted_bytes
    }

    /// Whether `record` is this entry's, apart from any details that were left out.
    pub fn is(&self, record: &Record) -> bool {
        match self.omitted_bytes {
            0 => self.record == *record,
            _ => self.record == Record { details: Default::default(), ..record.clone() },
        }
    }

    pub fn has_entries(&self) -> Result<bool, Refusal> {
        Ok(self.weight()?.names > 1)
    }
}

impl Namespace {
    /// The directory at `path`. If it is split, this partition may own none of it.
    #[inline]
    pub(super) fn resolve(&self, path: Path<'_>) -> Result<DirectoryId, Refusal> {
        self.resolve_start(path, path)
    }

    /// The same, for a path with which `whole` begins.
    #[inline(always)]
    fn resolve_start(&self, whole: Path<'_>, path: Path<'_>) -> Result<DirectoryId, Refusal> {
        // The catalogue's volumes are copies, with nothing in them.
        if self.partition == ROOT_PARTITION && !path.is_root() {
            return Err(Redirect::Misrouted.into());
        }
        let found = self.store.resolve_start(whole, path.as_str().len());
        found.map_err(|error| self.if_owner(path, error))
    }

    /// As [`resolve`](Self::resolve), for operations that make no sense on `/`.
    pub(super) fn resolve_below_root(&self, path: Path<'_>) -> Result<DirectoryId, Refusal> {
        if path.is_root() { Err(Error::Invalid.into()) } else { self.resolve(path) }
    }

    /// The refusal for a path that leads nowhere in the store: `error` if that is the truth.
    pub(super) fn if_owner(&self, path: Path<'_>, error: Error) -> Refusal {
        let is_owner = self.layout.owner(path) == Some(self.partition);
        if is_owner { error.into() } else { Redirect::Misrouted.into() }
    }

    /// The place that `path` names, if this partition owns it. `/` has none, and is `Invalid`.
    #[inline(always)]
    pub(super) fn locate<'a>(&self, path: Path<'a>) -> Result<Place<'a>, Refusal> {
        let (parent, directory, name) = self.owned_parent(path)?;
        Ok(self.store.place_in(parent, directory, name))
    }

    /// All of [`locate`](Self::locate) but the place, which is too large to be handed on.
    pub(super) fn owned_parent<'a>(
        &self,
        path: Path<'a>,
    ) -> Result<(DirectoryId, &Directory, &'a str), Refusal> {
        let (above, name) = path.split_last().ok_or(Error::Invalid)?;
        let parent = self.resolve_start(path, above)?;
        let directory = self.store.resolved_directory(parent);
        self.check_owns(parent, directory, name).map(|()| (parent, directory, name))
    }

    /// The place of `name` in `parent`, if this partition owns it.
    #[inline]
    pub(super) fn place<'a>(
        &self,
        parent: DirectoryId,
        name: &'a str,
    ) -> Result<Place<'a>, Refusal> {
        let directory = self.store.directory(parent);
        self.check_owns(parent, directory, name)?;
        Ok(self.store.place_in(parent, directory, name))
    }

    #[inline(always)]
    pub(super) fn check_owns(
        &self,
        id: DirectoryId,
        parent: &Directory,
        name: &str,
    ) -> Result<(), Refusal> {
        let is_owned = self.owns_name_in(id, parent, name) || name == ASIDE;
        if is_owned { Ok(()) } else { Err(Redirect::Misrouted.into()) }
    }

    #[inline]
    pub(super) fn owns_name(&self, parent: DirectoryId, name: &str) -> bool {
        self.owns_name_in(parent, self.store.directory(parent), name)
    }

    #[inline(always)]
    fn owns_name_in(&self, id: DirectoryId, parent: &Directory, name: &str) -> bool {
        match self.layout.of(parent) {
            Some(split) => split.row.ranges.containing(name).owner == Some(self.partition),
            None => id != DirectoryId::ROOT || partition_of(name) == self.partition,
        }
    }

    /// What is known about a directory of the store, if it is split.
    #[inline]
    pub(super) fn split(&self, directory: DirectoryId) -> Option<&SplitDirectory> {
        if self.layout.is_empty() { None } else { self.layout.of(self.store.directory(directory)) }
    }

    #[inline(always)]
    pub(super) fn found(&self, place: &Place<'_>) -> Option<Found> {
        let record = self.shown(place.parent, place.record()?);
        Some(Found { record, weight: self.weight_at(place).ok(), omitted_bytes: 0 })
    }

    /// See [`Found::weight`].
    #[inline(always)]
    pub(super) fn weight_at(&self, place: &Place<'_>) -> Result<Usage, Refusal> {
        let Some(occupant) = &place.occupant else { return Ok(Usage::ZERO) };
        let is_split = occupant.contents.is_some_and(|contents| self.split(contents).is_some());
        (!is_split).then_some(occupant.weight).ok_or(Redirect::NeedsHolders.into())
    }
}
