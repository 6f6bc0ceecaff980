//! The writes that concern one entry: making, changing, deleting and leasing it.

use gridlog_protocol::Moment;

use super::Namespace;
use crate::NewEntry;
use crate::api::{Answer, DEFAULT_DIRECTORY_MODE, DEFAULT_FILE_MODE, Error, Kind, MAX_NUMBER, Op};
use crate::store::{DirectoryId, Grant, Place, Record, Usage};

impl Namespace {
    /// The record that `place` should hold after `op`, or `None` if it should be deleted.
    pub(super) fn decide(
        &self,
        at: Moment,
        op: Op<'_>,
        place: &Place<'_>,
    ) -> Result<Option<Record>, Error> {
        let occupant = || place.occupant.ok_or(Error::NotFound);
        match op {
            Op::Mkdir { mode, owner, .. } => {
                self.make(at, place, NewEntry { mode, owner, ..NewEntry::directory(place.name) })
            }
            Op::Create { size, mode, owner, .. } => {
                let file = NewEntry::file(place.name, size.unwrap_or(0));
                self.make(at, place, NewEntry { mode, owner, ..file })
            }
            Op::SetAttr { size, mode, owner, if_version, token, .. } => {
                let old = occupant()?.record;
                if size.is_some() && old.kind == Kind::Directory {
                    return Err(Error::IsADirectory);
                }
                check_guards(&old, if_version, token, at.log_ms)?;
                let size = size.unwrap_or(old.size);
                if size > old.size {
                    self.check_room(place, Usage { names: 0, bytes: size - old.size })?;
                }
                Ok(Some(Record {
                    size,
                    mode: mode.unwrap_or(old.mode),
                    owner: owner.unwrap_or(old.owner),
                    mtime_ms: at.wall_ms.min(MAX_NUMBER),
                    version: (old.version + 1).min(MAX_NUMBER),
                    grant: old.live_grant(at.log_ms),
                    ..old
                }))
            }
            Op::Delete { if_version, token, .. } => match occupant()? {
                old if old.has_entries() => Err(Error::NotEmpty),
                old => check_guards(&old.record, if_version, token, at.log_ms).map(|()| None),
            },
            _ => {
                let old = occupant()?.record;
                Ok(Some(Record { grant: next_grant(at, op, &old)?, ..old }))
            }
        }
    }

    fn make(
        &self,
        at: Moment,
        place: &Place<'_>,
        entry: NewEntry<'_>,
    ) -> Result<Option<Record>, Error> {
        if place.occupant.is_some() {
            return Err(Error::Exists);
        }
        if entry.kind == Kind::File && place.parent == DirectoryId::ROOT {
            return Err(Error::Invalid);
        }
        new_record(at, entry, self.store.room(place.parent, DirectoryId::ROOT)).map(Some)
    }

    fn check_room(&self, place: &Place<'_>, growth: Usage) -> Result<(), Error> {
        growth.within(self.store.room(place.parent, DirectoryId::ROOT))
    }
}

/// The record for `entry`, if there is `room` for it and memory to hold it.
pub fn new_record(at: Moment, entry: NewEntry<'_>, room: Usage) -> Result<Record, Error> {
    let NewEntry { name: _, kind, size, mode, owner, mtime_ms } = entry;
    Usage { names: 1, bytes: size }.within(room)?;
    if !at.may_grow {
        return Err(Error::NoSpace);
    }
    let mode = mode.unwrap_or(match kind {
        Kind::File => DEFAULT_FILE_MODE,
        Kind::Directory => DEFAULT_DIRECTORY_MODE,
    });
    let mtime_ms = mtime_ms.unwrap_or(at.wall_ms.min(MAX_NUMBER));
    let owner = owner.unwrap_or(0);
    Ok(Record { kind, id: at.position.0, size, mode, owner, mtime_ms, version: 1, grant: None })
}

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
        Op::LeaseAcquire { ttl_ms, .. } => Ok(Some(grant(at.position.0, ttl_ms))),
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

/// A token fails even when no lease lives: its holder believes in a lease that has ended.
pub fn check_token(live: Option<Grant>, token: Option<u64>) -> Result<(), Error> {
    match token {
        _ if token == live.map(|grant| grant.token) => Ok(()),
        None => Err(Error::LeaseHeld),
        Some(_) => Err(Error::LeaseLost),
    }
}

/// What to tell the client, now that `op` has left `record` behind.
pub fn answer(op: Op<'_>, record: Option<Record>) -> Answer {
    match (op, record) {
        (Op::Mkdir { .. } | Op::Create { .. }, Some(Record { id, .. })) => Answer::Created { id },
        (Op::SetAttr { .. }, Some(Record { version, .. })) => Answer::Changed { version },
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
