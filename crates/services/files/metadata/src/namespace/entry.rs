//! The writes that concern one entry: making, changing, deleting and leasing it.
//!
//! The rules are pure functions, which a transaction uses too. They run in the order that decides
//! between errors: [`next_record`], then the quotas for its [`growth`], then [`check_space`].
//!
//! **Invariant: no two entries are given the same version.** A new entry's version is its ID, which is
//! a position that its command owns. A changed entry's is the position at which the change takes
//! effect. No other write takes effect there, and no earlier change to the entry has a later one.

use gridlog_machine::{Growth, Moment};

use super::collection::overwrites;
use super::command::{Parsed, Refusal};
use super::ownership::Found;
use super::{Namespace, format_3};
use crate::api::{
    Answer, DEFAULT_DIRECTORY_MODE, DEFAULT_FILE_MODE, DEFAULT_SYMLINK_MODE, Error, Fields, Guard,
    HeldLease, Kind, LeaseAction, MAX_NUMBER, Op, Redirect, Reply,
};
use crate::store::{DirectoryId, Grant, Place, Record, StoredDetails, Usage};

impl Namespace {
    /// Carries out a write that needs no other partition.
    #[inline(never)]
    pub(super) fn write_entry(
        &mut self,
        at: Moment,
        &Parsed { op, general, path, .. }: &Parsed<'_, '_>,
    ) -> Result<Reply, Refusal> {
        if path.is_root() {
            return Err(refusal_at_root(*op).into());
        }
        let (parent, directory, name) = self.owned_parent(path)?;
        let place = &self.store.place_in(parent, directory, name);
        if place.parent == DirectoryId::ROOT && op.is_copied_to_catalogue() {
            return Err(Redirect::Misrouted.into());
        }
        // The record stays where it was made, as the operation does.
        let shown = self.shown_if_old(place);
        let old = shown.as_deref().or(place.record());
        let proposed = self.propose(at, general, place, old);
        let record = proposed.as_ref().map_err(|&refusal| refusal)?.as_ref();
        self.check_fits(at, general, place.parent, old, record)?;
        self.last_write.was_own(at, place.record());
        self.store.set(place, record);
        self.collect(at, path, place.record(), record);
        Ok(Reply::Ok(answer(*op, record)))
    }

    /// Applies all the rules, and changes nothing. Returns what [`next_record`] does.
    pub(super) fn decide(
        &self,
        at: Moment,
        op: Op<'_>,
        place: &Place<'_>,
    ) -> Result<Option<Record>, Refusal> {
        let (general, shown) = (&op.general(), self.shown_if_old(place));
        let old = shown.as_deref().or(place.record());
        let new = self.propose(at, general, place, old)?;
        self.check_fits(at, general, place.parent, old, new.as_ref()).map(|()| new)
    }

    /// Only a record of format 3 can be [shown](Self::shown) otherwise than it is stored.
    #[inline(always)]
    fn shown_if_old(&self, place: &Place<'_>) -> Option<Box<Record>> {
        let stored = place.record().filter(|it| it.is_format_3)?;
        Some(Box::new(self.shown(place.parent, stored)))
    }

    /// The [`next_record`] at a place that shows the record `old`.
    #[inline(never)]
    fn propose(
        &self,
        at: Moment,
        general: &Op<'_>,
        place: &Place<'_>,
        old: Option<&Record>,
    ) -> Result<Option<Record>, Refusal> {
        let has_entries = || self.weight_at(place).map(|weight| weight.names > 1);
        record_after(at, general, place.parent == DirectoryId::ROOT, old, has_entries)
    }

    /// The rules for quotas and for memory.
    #[inline(always)]
    fn check_fits(
        &self,
        at: Moment,
        op: &Op<'_>,
        parent: DirectoryId,
        old: Option<&Record>,
        new: Option<&Record>,
    ) -> Result<(), Refusal> {
        self.check_room(at, parent, DirectoryId::ROOT, growth(old, new))?;
        check_space(at.growth, old, new)?;
        if at.growth != Growth::Allowed && overwrites(old, new) && self.keeps_overwrites(op.path())
        {
            return Err(Error::NoSpace.into());
        }
        Ok(())
    }
}

/// The record that the entry should have after `op`, or `None` if it should be deleted.
#[inline]
pub fn next_record(
    at: Moment,
    op: Op<'_>,
    is_top_level: bool,
    found: Option<&Found>,
) -> Result<Option<Record>, Refusal> {
    let has_entries = || found.map_or(Ok(false), Found::has_entries);
    record_after(at, &op.general(), is_top_level, found.map(|found| &found.record), has_entries)
}

/// The same, for a caller that has only borrowed the record.
#[inline(always)]
fn record_after(
    at: Moment,
    general: &Op<'_>,
    is_top_level: bool,
    old: Option<&Record>,
    has_entries: impl FnOnce() -> Result<bool, Refusal>,
) -> Result<Option<Record>, Refusal> {
    match (general, old) {
        (Op::Make { .. }, Some(_)) => Err(Error::Exists.into()),
        (Op::Make { kind: Kind::File | Kind::Symlink, .. }, None) if is_top_level => {
            Err(Error::Invalid.into())
        }
        (Op::Make { kind, fields, .. }, None) => Ok(Some(new_record(at, *kind, fields))),
        (_, None) => Err(Error::NotFound.into()),
        (Op::Update { fields, guard, .. }, Some(record)) => updated(at, record, fields, *guard),
        (&Op::SetDirectory { mode, owner, mtime_ms, if_version, .. }, Some(record)) => {
            if !record.is_directory() {
                return Err(Error::NotADirectory.into());
            }
            let (mode, owner, mtime_ms) = (Some(mode), Some(owner), Some(mtime_ms));
            let guard = Guard { if_version: Some(if_version), ..Guard::default() };
            updated(at, record, &Fields { mode, owner, mtime_ms, ..Fields::default() }, guard)
        }
        (&Op::Remove { guard, .. }, Some(record)) => {
            if has_entries()? {
                return Err(Error::NotEmpty.into());
            }
            check_guard(record, guard, at.log_ms)?;
            Ok(None)
        }
        (&Op::Lease { if_id, action, .. }, Some(record)) => {
            let grant = next_grant(at, if_id, action, record)?;
            Ok(Some(Record { grant, details: record.details.clone(), ..*record }))
        }
        (_, Some(_)) => Err(Error::Invalid.into()),
    }
}

/// Redirects a write that follows a lease, unless what its path has led to is the leased file.
pub fn check_is_held(
    lease: HeldLease,
    found: Result<Option<Found>, Refusal>,
) -> Result<(), Refusal> {
    let is_held = |it: &Record| {
        it.grant.is_some_and(|grant| grant.token == lease.token)
            && lease.id.is_none_or(|id| id == it.id)
    };
    match found {
        _ if lease.token == HeldLease::LOST_TOKEN => Err(Error::LeaseLost.into()),
        Ok(Some(found)) if is_held(&found.record) => Ok(()),
        Err(redirect @ Refusal::Redirect(_)) => Err(redirect),
        _ => Err(Redirect::Moved.into()),
    }
}

/// The record for a new entry. The caller has checked that the fields [suit](Fields::can_make) it.
#[inline(always)]
pub fn new_record(at: Moment, kind: Kind, fields: &Fields<'_>) -> Record {
    let (size, default_mode) = match kind {
        Kind::File => (fields.size.unwrap_or(0), DEFAULT_FILE_MODE),
        Kind::Directory => (0, DEFAULT_DIRECTORY_MODE),
        Kind::Symlink => {
            (fields.data.map_or(0, |target| target.len() as u64), DEFAULT_SYMLINK_MODE)
        }
    };
    let now_ms = at.wall_ms.min(MAX_NUMBER);
    let record = Record {
        size,
        mode: fields.mode.unwrap_or(default_mode),
        owner: fields.owner.unwrap_or(0),
        group: fields.group.unwrap_or(0),
        mtime_ms: fields.mtime_ms.unwrap_or(now_ms),
        ctime_ms: now_ms,
        details: StoredDetails::default().with(fields.data, fields.xattrs).expect("they fit"),
        ..Record::blank(kind, at.position.0)
    };
    if format_3::governs(at) { format_3::made(record) } else { record }
}

#[inline(always)]
fn updated(
    at: Moment,
    old: &Record,
    fields: &Fields<'_>,
    guard: Guard,
) -> Result<Option<Record>, Refusal> {
    match old.kind {
        Kind::Directory if fields.size.is_some() => return Err(Error::IsADirectory.into()),
        Kind::Symlink if fields.size.is_some() || fields.data.is_some() => {
            return Err(Error::Invalid.into());
        }
        _ => {}
    }
    let details = old.details.with(fields.data, fields.xattrs)?;
    check_guard(old, guard, at.log_ms)?;
    let now_ms = at.wall_ms.min(MAX_NUMBER);
    let new = Record {
        size: fields.size.unwrap_or(old.size),
        mode: fields.mode.unwrap_or(old.mode),
        owner: fields.owner.unwrap_or(old.owner),
        group: fields.group.unwrap_or(old.group),
        mtime_ms: fields.mtime_ms.unwrap_or(now_ms),
        ctime_ms: now_ms,
        version: at.commit.0,
        moved_at: old.moved_at,
        grant: old.live_grant(at.log_ms),
        details,
        ..Record::blank(old.kind, old.id)
    };
    Ok(Some(if format_3::governs(at) { format_3::changed(old, new) } else { new }))
}

/// By how much a change of record raises the usage of the directories above.
#[inline]
pub fn growth(old: Option<&Record>, new: Option<&Record>) -> Usage {
    new.map_or(Usage::ZERO, Record::weight) - old.map_or(Usage::ZERO, Record::weight)
}

/// Refuses a change that takes more memory in a partition that has none left.
#[inline]
pub fn check_space(
    growth: Growth,
    old: Option<&Record>,
    new: Option<&Record>,
) -> Result<(), Error> {
    match (old, new) {
        _ if growth == Growth::Allowed => Ok(()),
        (None, Some(_)) => Err(Error::NoSpace),
        // A record of format 3 may be lengthened by a new time, version and layout. Those are left
        // aside, because a client must be able to lower a size even when memory has run out.
        (Some(old), Some(new @ &Record { mtime_ms, version, is_format_3, .. }))
            if old.is_format_3 =>
        {
            let old = Record { mtime_ms, ctime_ms: mtime_ms, version, is_format_3, ..old.clone() };
            check_growth(growth, &old, new)
        }
        (Some(old), Some(new)) => check_growth(growth, old, new),
        (_, None) => Ok(()),
    }
}

/// Refuses to replace a record by a larger one in a partition that is out of memory.
fn check_growth(growth: Growth, old: &Record, new: &Record) -> Result<(), Error> {
    let is_refused = growth == Growth::Stopped && new.charged_bytes() > old.charged_bytes();
    if is_refused { Err(Error::NoSpace) } else { Ok(()) }
}

/// The lease that `file` has after a lease operation. A new lease's token is the position at which
/// it takes effect, so tokens rise in the order in which leases are given.
#[inline(always)]
fn next_grant(
    at: Moment,
    if_id: Option<u64>,
    action: LeaseAction,
    file: &Record,
) -> Result<Option<Grant>, Error> {
    if file.kind == Kind::Directory {
        return Err(Error::IsADirectory);
    }
    check_id(if_id, file.id)?;
    let grant =
        |token, term_ms| Grant { token, ends_ms: at.log_ms.saturating_add(term_ms), term_ms };
    let live = file.live_grant(at.log_ms);
    let held_with = |token| live.filter(|grant| grant.token == token).ok_or(Error::LeaseLost);
    match action {
        LeaseAction::Acquire { .. } if live.is_some() => Err(Error::LeaseHeld),
        LeaseAction::Acquire { ttl_ms } => Ok(Some(grant(at.commit.0, ttl_ms))),
        LeaseAction::Renew { token, ttl_ms } => {
            held_with(token).map(|old| Some(grant(token, ttl_ms.unwrap_or(old.term_ms))))
        }
        LeaseAction::Release { token } => held_with(token).map(|_| None),
    }
}

#[inline]
pub fn check_guard(record: &Record, guard: Guard, log_ms: u64) -> Result<(), Error> {
    check_is_expected(Some(record), guard)?;
    check_token(record.live_grant(log_ms), guard.token)
}

/// Judges an [`Op::Check`].
pub fn check_entry(
    record: Option<&Record>,
    guard: Guard,
    is_absent: bool,
    log_ms: u64,
) -> Result<(), Error> {
    match (record, is_absent) {
        (None, true) => Ok(()),
        (Some(_), true) => Err(Error::Exists),
        (None, false) => Err(Error::NotFound),
        (Some(record), false) if guard.token.is_some() => check_guard(record, guard, log_ms),
        (Some(_), false) => check_is_expected(record, guard),
    }
}

/// Checks a guard's ID and version. Neither matches a name that is free.
#[inline]
pub fn check_is_expected(record: Option<&Record>, guard: Guard) -> Result<(), Error> {
    let differs = |expected: Option<u64>, found| expected.is_some() && expected != found;
    let is_other = differs(guard.if_id, record.map(|it| it.id))
        || differs(guard.if_version, record.map(|it| it.version));
    if is_other { Err(Error::VersionMismatch) } else { Ok(()) }
}

pub fn check_id(if_id: Option<u64>, id: u64) -> Result<(), Error> {
    if if_id.is_some_and(|expected| expected != id) { Err(Error::VersionMismatch) } else { Ok(()) }
}

/// Checks a write's fencing token against the live lease. A token fails even when there is no live
/// lease, because its sender is relying on a lease that has ended.
pub fn check_token(live: Option<Grant>, token: Option<u64>) -> Result<(), Error> {
    match token {
        _ if token == live.map(|grant| grant.token) => Ok(()),
        None => Err(Error::LeaseHeld),
        Some(_) => Err(Error::LeaseLost),
    }
}

/// The answer to a successful `op`, given the record that it produced.
#[inline(always)]
pub fn answer(op: Op<'_>, record: Option<&Record>) -> Answer {
    match (op, record) {
        (Op::Make { .. }, Some(&Record { id, .. })) => Answer::Made { id },
        (Op::Mkdir { .. } | Op::Create { .. }, Some(&Record { id, .. })) => Answer::Created { id },
        (
            Op::SetAttr { .. }
            | Op::Update { .. }
            | Op::UpdateHeld { .. }
            | Op::SetDirectory { .. },
            Some(&Record { version, .. }),
        ) => Answer::Changed { version },
        (_, Some(&Record { grant: Some(Grant { token, .. }), .. })) => Answer::Leased { token },
        _ => Answer::Done,
    }
}

pub fn refusal_at_root(op: Op<'_>) -> Error {
    match op.general() {
        Op::Make { .. } => Error::Exists,
        Op::Lease { .. } => Error::IsADirectory,
        _ => Error::Invalid,
    }
}
