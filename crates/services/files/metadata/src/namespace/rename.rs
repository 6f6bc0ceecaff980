//! The rules for renames, and the rename within one partition.
//!
//! The rules are pure functions of the entries at the two ends, so a
//! [rename between partitions](super::transaction) uses them too. They run in the order that
//! decides between errors: [`Rename::check`], then the quotas, then [`Rename::check_space`].

use std::borrow::Borrow;

use gridlog_machine::{Growth, LogFormat, Moment};

use super::command::{Parsed, Refusal};
use super::entry::{check_is_expected, check_token};
use super::ownership::Found;
use super::{Namespace, format_3, format_4};
use crate::api::{Answer, Error, Guard, Kind, Op, Redirect, partition_of};
use crate::path::Path;
use crate::search::{count_slashes, shared_prefix_len};
use crate::store::{DirectoryId, Place, Record, Usage};

pub struct Rename<'a> {
    pub from: Path<'a>,
    pub to: Path<'a>,
    replace: bool,
    guard: Guard,
    to_guard: Guard,
    /// Whether its answer has the version.
    is_general: bool,
    crosses_volumes: bool,
}

/// A rename that has passed the checks which come before the quotas.
pub struct Move<F = Found> {
    pub source: F,
    pub replaced: Option<F>,
    pub weight: Usage,
    /// By how much usage rises in the directories that are above the target but not the source.
    pub growth: Usage,
}

impl<F: Borrow<Found>> Move<F> {
    /// The record that the entry must be given once it has moved, if that differs. A version from
    /// format 3 may be the same as that of an entry which had the new name before, so it is replaced.
    /// A directory notes the rename, for the [old entries](super::old_versions) below it. An old
    /// directory then shares its version with them, so it stays old, and its next move replaces that too.
    #[inline]
    pub fn renewed(&self, at: Moment) -> Option<Record> {
        let record = &self.source.borrow().record;
        ((record.is_format_3 || record.is_directory()) && !format_3::governs(at)).then(|| Record {
            version: if record.is_format_3 { at.commit.0 } else { record.version },
            moved_at: if record.is_directory() { at.commit.0 } else { 0 },
            is_format_3: record.is_format_3 && record.is_directory(),
            ..record.clone()
        })
    }
}

impl<'a> Rename<'a> {
    pub fn parse(op: Op<'a>, from: Path<'a>) -> Result<Self, Error> {
        Self::of(&Parsed {
            op: &op,
            general: &op.general(),
            path: from,
            options: Default::default(),
        })
    }

    #[inline(always)]
    pub fn of(&Parsed { op, general, path: from, .. }: &Parsed<'_, 'a>) -> Result<Self, Error> {
        let Op::Move { to, replace, guard, to_guard, .. } = *general else {
            return Err(Error::Invalid);
        };
        let to = Path::parse(to)?;
        if from.is_root() || to.is_root() {
            return Err(Error::Invalid);
        }
        let is_general = matches!(op, Op::Move { .. });
        Ok(Rename { replace, to_guard, is_general, ..Rename::to_free_name(from, to, guard) })
    }

    /// A leg of a compound write. Either path may be [hidden](crate::hidden).
    #[inline(always)]
    pub fn to_free_name(from: Path<'a>, to: Path<'a>, guard: Guard) -> Self {
        let (to_guard, crosses_volumes) = (Guard::default(), from.volume() != to.volume());
        Rename { from, to, replace: false, guard, to_guard, is_general: true, crosses_volumes }
    }

    pub fn has_guards(&self) -> bool {
        self.guard != Guard::default() || self.to_guard != Guard::default()
    }

    pub fn crosses_volumes(&self) -> bool {
        self.crosses_volumes
    }

    /// The depth of the lowest directory above both ends. Usage cannot rise there or higher up, so
    /// those quotas are not checked.
    pub fn common_depth(&self) -> usize {
        let (from, to) = (self.from.as_str().as_bytes(), self.to.as_str().as_bytes());
        count_slashes(&from[..shared_prefix_len(from, to)]).saturating_sub(1)
    }

    /// Checks the rename against the entries at its ends. Returns `None` if it succeeds by doing
    /// nothing.
    #[inline]
    pub fn check<F: Borrow<Found>>(
        &self,
        log_ms: u64,
        format: LogFormat,
        given_source: Option<F>,
        given_replaced: Option<F>,
    ) -> Result<Option<Move<F>>, Refusal> {
        let given_source = given_source.ok_or(Error::NotFound)?;
        let (source, replaced) = (given_source.borrow(), given_replaced.as_ref().map(F::borrow));
        if replaced.is_some() && !self.replace {
            return Err(Error::Exists.into());
        }
        let old = replaced.map(|old| &old.record);
        let check_are_expected = || {
            check_is_expected(Some(&source.record), self.guard)?;
            check_is_expected(old, self.to_guard)
        };
        if self.from == self.to {
            check_are_expected()?;
            return Ok(None);
        }
        self.check_shape(source, replaced)?;
        self.check_volumes(source.record.kind, format)?;
        check_are_expected()?;
        check_token(source.record.live_grant(log_ms), self.guard.token)?;
        check_token(old.and_then(|old| old.live_grant(log_ms)), self.to_guard.token)?;
        let weight = source.weight()?;
        let freed = replaced.map_or(Ok(Usage::ZERO), |old| old.weight())?;
        Ok(Some(Move {
            source: given_source,
            replaced: given_replaced,
            weight,
            growth: weight - freed,
        }))
    }

    /// The answer, given the version that the entry has afterwards.
    pub fn answer(&self, version: u64) -> Answer {
        if self.is_general { Answer::Changed { version } } else { Answer::Done }
    }

    /// Refuses what rename(2) refuses, such as moving a directory into itself or replacing one that
    /// is not empty.
    fn check_shape(&self, source: &Found, replaced: Option<&Found>) -> Result<(), Refusal> {
        if self.to.is_below(self.from) {
            return Err(Error::Invalid.into());
        }
        if self.from.is_below(self.to) {
            return Err(Error::NotEmpty.into());
        }
        let Some(replaced) = replaced else { return Ok(()) };
        match (source.record.is_directory(), replaced.record.is_directory()) {
            (true, false) => Err(Error::NotADirectory.into()),
            (false, true) => Err(Error::IsADirectory.into()),
            _ if replaced.has_entries()? => Err(Error::NotEmpty.into()),
            _ => Ok(()),
        }
    }

    /// A rename never makes, moves or replaces a volume, and in release 0.1 no directory could
    /// leave its volume.
    fn check_volumes(&self, kind: Kind, format: LogFormat) -> Result<(), Error> {
        if !self.crosses_volumes() {
            return Ok(());
        }
        let names_a_volume = self.from.depth() == 1 || self.to.depth() == 1;
        match kind {
            Kind::Directory if names_a_volume || format == LogFormat::V1 => Err(Error::CrossVolume),
            Kind::File | Kind::Symlink if names_a_volume => Err(Error::Invalid),
            _ => Ok(()),
        }
    }

    /// Refuses what would take more memory in the target's partition, if it has none left.
    /// `displaced` is what leaves the target's name, by a replacement or an exchange.
    /// `is_arriving` says that the entry comes from another volume or another partition. A
    /// directory that arrives is not measured, and is taken to need memory.
    pub fn check_space(
        &self,
        growth: Growth,
        source: &Found,
        displaced: Option<&Found>,
        is_arriving: bool,
    ) -> Result<(), Error> {
        let is_refused = match (displaced, is_arriving) {
            (Some(old), true) if !old.record.is_directory() && !source.record.is_directory() => {
                growth == Growth::Stopped && source.charged_bytes() > old.charged_bytes()
            }
            (_, true) => growth != Growth::Allowed,
            // The volume loses one name and one record, and gains nothing.
            (Some(_), false) => false,
            (None, false) => {
                growth == Growth::Stopped && self.to.name().len() > self.from.name().len()
            }
        };
        if is_refused { Err(Error::NoSpace) } else { Ok(()) }
    }
}

impl Namespace {
    /// Carries out a rename that needs no other partition.
    pub(super) fn rename(&mut self, at: Moment, rename: &Rename<'_>) -> Result<Answer, Refusal> {
        let (parent, directory, name) = self.owned_parent(rename.from)?;
        let from = self.store.place_in(parent, directory, name);
        let (parent, directory, name) = match rename.to.split_last() {
            Some((above, name)) if above == rename.from.parent() => {
                self.check_owns(parent, directory, name).map(|()| (parent, directory, name))?
            }
            _ => self.owned_parent(rename.to)?,
        };
        let to = self.store.place_in(parent, directory, name);
        let (source, replaced) = (&self.found(&from), &self.found(&to));
        let version = source.as_ref().map_or(0, |found| found.record.version);
        let checked = rename.check(at.log_ms, at.format, source.as_ref(), replaced.as_ref())?;
        self.last_write.was_own(at, to.record());
        let Some(moved) = checked else { return Ok(rename.answer(version)) };
        let common = self.common_ancestor(rename, &from, &to);
        self.check_room(at, to.parent, common, moved.growth)?;
        let is_arriving = rename.crosses_volumes();
        let freed = moved.replaced.filter(|_| !(is_arriving && self.keeps_replaced(at, rename)));
        rename.check_space(at.growth, moved.source, freed, is_arriving)?;
        if self.may_send_lease(at, rename) {
            if partition_of(rename.from.as_str()) != self.partition {
                return Err(Redirect::NeedsHome.into());
            }
            self.note_departure(rename, at.commit);
        }
        self.store.rename(&from, &to, common);
        self.collect(at, rename.to, to.record(), from.record());
        let Some(renewed) = moved.renewed(at) else { return Ok(rename.answer(version)) };
        self.set_entry(rename.to, Some(&renewed));
        Ok(rename.answer(renewed.version))
    }

    /// Whether memory has run out, and a file that the rename replaces here stays as a dead file. It then
    /// makes no room for one that arrives from elsewhere.
    pub(super) fn keeps_replaced(&self, at: Moment, rename: &Rename<'_>) -> bool {
        at.growth != Growth::Allowed
            && !format_4::governs(at)
            && self.collection_of(rename.to.as_str()).is_some()
    }

    pub(super) fn common_ancestor(
        &self,
        rename: &Rename<'_>,
        from: &Place<'_>,
        to: &Place<'_>,
    ) -> DirectoryId {
        if from.parent == to.parent {
            return to.parent;
        }
        self.ancestor_at(rename.common_depth(), rename.to, to)
    }

    /// The directory at `depth` above `place`, which is that of `path`.
    pub(super) fn ancestor_at(&self, depth: usize, path: Path, place: &Place) -> DirectoryId {
        self.store.ancestor(place.parent, path.depth() - 1 - depth)
    }
}
