//! The writes that concern one entry: making, changing, deleting and leasing it.
//!
//! The rules are pure functions, which a transaction uses too. They run in the order that decides
//! between errors: [`next_record`], then the quotas for its [`growth`], then [`check_space`].

use gridlog_machine::{Growth, Moment};

use super::Namespace;
use super::command::Refusal;
use super::ownership::Found;
use crate::NewEntry;
use crate::api::{
    Answer, DEFAULT_DIRECTORY_MODE, DEFAULT_FILE_MODE, Error, Kind, MAX_NUMBER, Op, Redirect,
};
use crate::path::Path;
use crate::store::{DirectoryId, Grant, Place, Record, Usage};

impl Namespace {
    /// Carries out a write that needs no other partition.
    #[inline]
    pub(super) fn write_entry(
        &mut self,
        at: Moment,
        op: Op<'_>,
        path: Path<'_>,
    ) -> Result<Answer, Refusal> {
        if path.is_root() {
            return Err(refusal_at_root(op).into());
        }
        let place = self.locate(path)?;
        if place.parent == DirectoryId::ROOT && is_copied_to_catalogue(op) {
            return Err(Redirect::Misrouted.into());
        }
        let record = self.decide(at, op, &place)?;
        self.store.set(&place, record.as_ref());
        Ok(answer(op, record))
    }

    /// Applies all the rules, and changes nothing. Returns what [`next_record`] does.
    #[inline]
    pub(super) fn decide(
        &self,
        at: Moment,
        op: Op<'_>,
        place: &Place<'_>,
    ) -> Result<Option<Record>, Refusal> {
        let found = self.found(place);
        let new = next_record(at, op, place.parent == DirectoryId::ROOT, found.as_ref())?;
        let old = found.as_ref().map(|found| &found.record);
        self.check_room(place.parent, DirectoryId::ROOT, growth(old, new.as_ref()))?;
        check_space(at.growth, old, new.as_ref())?;
        Ok(new)
    }
}

/// Whether the catalogue must take part in this operation when its path is a volume's.
pub fn is_copied_to_catalogue(op: Op<'_>) -> bool {
    matches!(
        op,
        Op::Mkdir { .. } | Op::SetAttr { .. } | Op::SetDirectory { .. } | Op::Delete { .. }
    )
}

/// The record that the entry should have after `op`, or `None` if it should be deleted.
#[inline]
pub fn next_record(
    at: Moment,
    op: Op<'_>,
    is_top_level: bool,
    found: Option<&Found>,
) -> Result<Option<Record>, Refusal> {
    match (op, found) {
        (Op::Mkdir { .. } | Op::Create { .. }, Some(_)) => Err(Error::Exists.into()),
        (Op::Create { .. }, None) if is_top_level => Err(Error::Invalid.into()),
        (Op::Mkdir { mode, owner, .. }, None) => {
            Ok(Some(new_record(at, NewEntry { mode, owner, ..NewEntry::directory("") })))
        }
        (Op::Create { size, mode, owner, .. }, None) => {
            let file = NewEntry::file("", size.unwrap_or(0));
            Ok(Some(new_record(at, NewEntry { mode, owner, ..file })))
        }
        (_, None) => Err(Error::NotFound.into()),
        (Op::SetAttr { size, mode, owner, if_version, token, .. }, Some(Found { record, .. })) => {
            if size.is_some() && record.kind == Kind::Directory {
                return Err(Error::IsADirectory.into());
            }
            check_guards(record, if_version, token, at.log_ms)?;
            Ok(Some(Record {
                size: size.unwrap_or(record.size),
                mode: mode.unwrap_or(record.mode),
                owner: owner.unwrap_or(record.owner),
                mtime_ms: at.wall_ms.min(MAX_NUMBER),
                // Only a forged vote can make this wrap, and no partition stores version 0.
                version: record.version.wrapping_add(1).min(MAX_NUMBER),
                grant: record.live_grant(at.log_ms),
                ..*record
            }))
        }
        (
            Op::SetDirectory { mode, owner, mtime_ms, if_version, .. },
            Some(Found { record, .. }),
        ) => {
            if record.kind != Kind::Directory {
                return Err(Error::NotADirectory.into());
            }
            check_guards(record, Some(if_version), None, at.log_ms)?;
            let version = (record.version + 1).min(MAX_NUMBER);
            Ok(Some(Record { mode, owner, mtime_ms, version, ..*record }))
        }
        (Op::Delete { if_version, token, .. }, Some(found)) => {
            if found.has_entries()? {
                return Err(Error::NotEmpty.into());
            }
            check_guards(&found.record, if_version, token, at.log_ms)?;
            Ok(None)
        }
        (_, Some(Found { record, .. })) => {
            Ok(Some(Record { grant: next_grant(at, op, record)?, ..*record }))
        }
    }
}

/// The record for a new entry. Its name is not part of it.
pub fn new_record(at: Moment, entry: NewEntry<'_>) -> Record {
    let NewEntry { name: _, kind, size, mode, owner, mtime_ms } = entry;
    let mode = mode.unwrap_or(match kind {
        Kind::File => DEFAULT_FILE_MODE,
        Kind::Directory => DEFAULT_DIRECTORY_MODE,
    });
    let mtime_ms = mtime_ms.unwrap_or(at.wall_ms.min(MAX_NUMBER));
    let owner = owner.unwrap_or(0);
    Record { kind, id: at.position.0, size, mode, owner, mtime_ms, version: 1, grant: None }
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
        (None, Some(_)) if growth != Growth::Allowed => Err(Error::NoSpace),
        // A new time and version may lengthen the record, but are left aside, because a client must
        // be able to lower a size even when memory has run out.
        (Some(old @ &Record { mtime_ms, version, .. }), Some(&new)) => {
            check_growth(growth, old, &Record { mtime_ms, version, ..new })
        }
        _ => Ok(()),
    }
}

/// Refuses to replace a record by a larger one in a partition that is out of memory.
pub fn check_growth(growth: Growth, old: &Record, new: &Record) -> Result<(), Error> {
    let is_refused = growth == Growth::Stopped && new.charged_bytes() > old.charged_bytes();
    if is_refused { Err(Error::NoSpace) } else { Ok(()) }
}

/// The lease that `file` has after a lease operation. A new lease's token is the position at which
/// it takes effect, so tokens rise in the order in which leases are given.
fn next_grant(at: Moment, op: Op<'_>, file: &Record) -> Result<Option<Grant>, Error> {
    if file.kind == Kind::Directory {
        return Err(Error::IsADirectory);
    }
    let grant =
        |token, term_ms| Grant { token, ends_ms: at.log_ms.saturating_add(term_ms), term_ms };
    let live = file.live_grant(at.log_ms);
    let held_with = |token| live.filter(|grant| grant.token == token).ok_or(Error::LeaseLost);
    match op {
        Op::LeaseAcquire { .. } if live.is_some() => Err(Error::LeaseHeld),
        Op::LeaseAcquire { ttl_ms, .. } => Ok(Some(grant(at.commit.0, ttl_ms))),
        Op::LeaseRenew { token, ttl_ms, .. } => {
            held_with(token).map(|old| Some(grant(token, ttl_ms.unwrap_or(old.term_ms))))
        }
        Op::LeaseRelease { token, .. } => held_with(token).map(|_| None),
        _ => Err(Error::Invalid),
    }
}

fn check_guards(
    record: &Record,
    if_version: Option<u64>,
    token: Option<u64>,
    log_ms: u64,
) -> Result<(), Error> {
    if if_version.is_some_and(|version| version != record.version) {
        return Err(Error::VersionMismatch);
    }
    check_token(record.live_grant(log_ms), token)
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
pub fn answer(op: Op<'_>, record: Option<Record>) -> Answer {
    match (op, record) {
        (Op::Mkdir { .. } | Op::Create { .. }, Some(Record { id, .. })) => Answer::Created { id },
        (Op::SetAttr { .. } | Op::SetDirectory { .. }, Some(Record { version, .. })) => {
            Answer::Changed { version }
        }
        (_, Some(Record { grant: Some(Grant { token, .. }), .. })) => Answer::Leased { token },
        _ => Answer::Done,
    }
}

pub fn refusal_at_root(op: Op<'_>) -> Error {
    match op {
        Op::Mkdir { .. } | Op::Create { .. } => Error::Exists,
        Op::LeaseAcquire { .. } | Op::LeaseRenew { .. } | Op::LeaseRelease { .. } => {
            Error::IsADirectory
        }
        _ => Error::Invalid,
    }
}
