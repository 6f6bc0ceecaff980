//! Nested quotas, which stay exact when a directory is spread over partitions.
//!
//! Every directory in the store has a usage and limits, and a write checks each directory above it.
//! For an unsplit directory those are the true usage and the user's limits.
//!
//! For a split directory they are this partition's part of the usage, and its *share* of the
//! limits. The share that is not used is *escrow*: room that the home partition has granted in
//! advance. So a write spends escrow and a delete refills it, both without asking anybody, by the
//! same code that serves an unsplit directory. The home partition keeps the user's limits in the
//! directory's [`Ledger`], with the *granted total*.
//!
//! Invariants, for names and for bytes, where a holder's *claim* is the larger of its share and its
//! usage:
//!
//! 1. The granted total is at least the sum of the claims. It is only an upper bound, so room may
//!    be lost, as when a holder leaves. A count finds it again.
//! 2. A share is zero, or it covers the holder's usage and reservations.
//! 3. If the granted total is over the limit then every share is zero. So the room that a delete
//!    frees in a directory that is over its limit is not used again.
//!
//! [`reservations`] holds room for undecided transactions, [`escrow`] asks for it and grants it,
//! and [`counts`] adds up the holders' usage. [`pauses`] lets a count find a quota full while deletes go on.

mod counts;
mod escrow;
mod pauses;
mod reservations;

use gridlog_machine::{Growth, Moment, Participants};

pub use self::counts::{Counts, Measurement};
pub use self::escrow::{Amounts, Room, Shortfall, first_share};
pub use self::pauses::Pauses;
pub use self::reservations::Pending;
use super::command::Refusal;
use super::entry::check_id;
use super::{Namespace, format_3};
use crate::api::{Answer, Error, Quota, Redirect, Reply};
use crate::layout::Ledger;
use crate::path::Path;
use crate::store::{Directory, DirectoryId, Usage};

impl Namespace {
    /// The room in a directory that no transaction has reserved. If it is split, that is escrow.
    #[inline(always)]
    pub(super) fn free_room_in(&self, directory: &Directory) -> Usage {
        directory.room() - self.pending.reserved.total(directory.id())
    }

    /// How much more fits in each directory from `parent` up to, but not including, `stop`.
    #[inline]
    pub(super) fn free_room(&self, parent: DirectoryId, stop: DirectoryId) -> Usage {
        self.store.least_room(
            parent,
            stop,
            #[inline(always)]
            |directory| self.free_room_in(directory),
        )
    }

    /// Checks that `growth` fits in the [`free_room`](Self::free_room).
    #[inline]
    pub(super) fn check_room(
        &self,
        at: Moment,
        parent: DirectoryId,
        stop: DirectoryId,
        growth: Usage,
    ) -> Result<(), Refusal> {
        let fits = growth == Usage::ZERO || growth.fits(self.free_room(parent, stop));
        if fits {
            return Ok(());
        }
        Err(match self.lack_of_room(parent, stop, growth) {
            Refusal::Redirect(Redirect::Busy)
                if !format_3::governs(at) && self.lacks_escrow(parent, stop, growth) =>
            {
                Redirect::NeedsHome.into()
            }
            refusal => refusal,
        })
    }

    fn lacks_escrow(&self, parent: DirectoryId, stop: DirectoryId, growth: Usage) -> bool {
        let mut split = self.store.upwards(parent, stop).filter(|it| self.layout.of(it).is_some());
        split.any(|directory| !growth.fits(self.free_room_in(directory)))
    }

    /// Says why `growth` does not fit. Only the limit of an unsplit directory is reason for an
    /// error: a reservation may be given up, and the home partition may have more room.
    #[cold]
    pub(super) fn lack_of_room(
        &self,
        parent: DirectoryId,
        stop: DirectoryId,
        growth: Usage,
    ) -> Refusal {
        let unsplit = || self.store.upwards(parent, stop).filter(|it| self.layout.of(it).is_none());
        if unsplit().any(|directory| !growth.fits(directory.room())) {
            Error::QuotaExceeded.into()
        } else if unsplit().any(|directory| !growth.fits(self.free_room_in(directory))) {
            Redirect::Busy.into()
        } else {
            Redirect::NeedsHome.into()
        }
    }

    /// Answers `quota_get`, unless that takes a count.
    pub(super) fn quota(&self, path: Path<'_>) -> Result<Answer, Refusal> {
        let id = self.resolve_below_root(path)?;
        let directory = self.store.directory(id);
        let Some(split) = self.split(id) else {
            return Ok(quota_answer(directory.limits(), directory.used));
        };
        let ledger = split.row.ledger.filter(|_| split.totals.holders().eq([self.partition]));
        Ok(quota_answer(ledger.ok_or(Redirect::NeedsHome)?.limits, directory.used))
    }

    /// This partition's part of a logged `quota_get`, if it knows the directory to be split.
    pub(super) fn quota_part(&self, path: Path<'_>) -> Option<Reply> {
        let id = self.resolve_below_root(path).ok()?;
        let split = self.split(id).filter(|_| !self.is_disputed(path))?;
        let (limits, holders) = match split.row.ledger {
            Some(ledger) => (ledger.limits, split.totals.holders().collect()),
            None => (Usage::UNLIMITED, Participants::default()),
        };
        Some(Reply::QuotaPart { quota: quota_of(limits, self.store.directory(id).used), holders })
    }

    /// Carries out a `quota_set` that needs no other partition.
    pub(super) fn set_quota(
        &mut self,
        at: Moment,
        path: Path<'_>,
        if_id: Option<u64>,
        limits: Usage,
    ) -> Result<Answer, Refusal> {
        let id = self.resolve_below_root(path)?;
        let directory = self.store.directory(id);
        if let Some(split) = self.split(id) {
            let ledger = split.row.ledger.ok_or(Redirect::NeedsHome)?;
            check_id(if_id, directory.id().0)?;
            check_space_for_limits(at.growth, path, ledger.limits, limits)?;
            let granted = ledger.granted + self.pending.promised.total(directory.id());
            if !(Ledger { granted, ..ledger }).allows(limits) {
                return Err(Redirect::NeedsHolders.into());
            }
            self.layout.set_ledger(directory.id(), Some(Ledger { limits, ..ledger }));
        } else {
            check_id(if_id, directory.id().0)?;
            check_space_for_limits(at.growth, path, directory.limits(), limits)?;
            // As a transaction it will lock the subtree, and so wait for the reservations to end.
            // A compound write that has voted has only a wish here, since it does not know its need yet.
            if !self.pending.reserved.total(directory.id()).fits(limits - directory.used)
                || self.pending.wished.total(directory.id()) != Usage::ZERO
            {
                return Err(Redirect::NeedsHome.into());
            }
            self.store.set_limits(id, limits);
        }
        Ok(Answer::Done)
    }
}

impl Ledger {
    /// Whether the limits can become `limits` while the holders keep their escrow.
    pub(in crate::namespace) fn allows(&self, limits: Usage) -> bool {
        self.granted.min(self.limits).fits(limits)
    }
}

/// A directory's first quota takes memory, and so is refused when memory has run out. A volume is
/// exempt, since that is just when an operator wants to limit it.
pub fn check_space_for_limits(
    growth: Growth,
    path: Path<'_>,
    old: Usage,
    new: Usage,
) -> Result<(), Error> {
    let is_first = old == Usage::UNLIMITED && new != Usage::UNLIMITED;
    let is_refused = growth == Growth::Stopped && is_first && path.depth() > 1;
    if is_refused { Err(Error::NoSpace) } else { Ok(()) }
}

fn quota_answer(limits: Usage, used: Usage) -> Answer {
    Answer::Quota(quota_of(limits, used))
}

fn quota_of(limits: Usage, used: Usage) -> Quota {
    let (names, bytes) = limits.limits();
    Quota { names, bytes, used_names: used.names, used_bytes: used.bytes }
}
