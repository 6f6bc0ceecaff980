//! Decodes and validates operations, and says why one was not carried out.

use gridlog_machine::codec::Malformed;
use serde::{Deserialize, Serialize};

use crate::api::{
    Answer, Error, Guard, Kind, LeaseAction, MAX_KEEP_S, MAX_NAME_BYTES, MAX_NUMBER, Op, Options,
    ROOT_PARTITION, Redirect, Reply, decode_command, decode_query,
};
use crate::path::Path;

/// An operation whose first path and whose numbers are valid.
#[derive(Clone, Copy)]
pub struct Command<'a> {
    pub op: Op<'a>,
    pub path: Path<'a>,
    pub options: Options,
}

/// Why an operation has no effect. An error is for the user, and a redirect for the client library.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    Error(Error),
    Redirect(Redirect),
}

impl<'a> Command<'a> {
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Error> {
        Self::checked(decode_command(bytes))
    }

    #[inline(always)]
    pub fn parse_query(bytes: &'a [u8]) -> Result<Self, Error> {
        Self::checked(decode_query(bytes))
    }

    #[inline(always)]
    fn checked(decoded: Result<(Op<'a>, Options), Malformed>) -> Result<Self, Error> {
        let (op, options) = decoded.map_err(|_| Error::Invalid)?;
        Self::check_numbers(&op)?;
        Ok(Command { op, path: Self::path_of(&op)?, options })
    }

    #[inline(always)]
    pub fn path_of(op: &Op<'a>) -> Result<Path<'a>, Error> {
        match *op {
            Op::UpdateHeld { path, .. } | Op::LeaseHeld { path, .. } | Op::Routes { path, .. } => {
                Path::parse_followed(path)
            }
            _ => Path::parse(op.path()),
        }
    }

    #[inline(always)]
    pub fn check_numbers(op: &Op<'a>) -> Result<(), Error> {
        if is_in_range(op) { Ok(()) } else { Err(Error::Invalid) }
    }
}

/// Whether an operation is always a compound write. One with [`Options::may_trash`] is too.
#[inline(always)]
pub fn is_compound(op: &Op<'_>) -> bool {
    matches!(
        op,
        Op::Txn { .. }
            | Op::Exchange { .. }
            | Op::RemoveAll { .. }
            | Op::RemoveLeased { .. }
            | Op::MakeAll { .. }
            | Op::TrashSet { .. }
            | Op::CollectSet { .. }
            | Op::CollectAbandon { .. }
            | Op::Undelete { .. }
            | Op::Revive { .. }
    )
}

#[inline(always)]
fn is_in_range(op: &Op<'_>) -> bool {
    let fit = |numbers: &[Option<u64>]| numbers.iter().all(|&number| number <= Some(MAX_NUMBER));
    let is_short = |after: Option<&str>| after.is_none_or(|after| after.len() <= MAX_NAME_BYTES);
    let is_volume = |path| Path::parse(path).is_ok_and(|path| path.depth() == 1);
    match op.general() {
        Op::Make { kind, fields, .. } => fields.can_make(kind),
        Op::Update { fields, guard, .. } => fields.are_in_range() && guard.is_in_range(),
        Op::SetDirectory { mtime_ms, if_version, .. } => fit(&[Some(mtime_ms), Some(if_version)]),
        Op::MakeAll { fields, .. } => fields.can_make(Kind::Directory),
        Op::Check { guard, is_absent: true, .. } => guard == Guard::default(),
        Op::Remove { guard, .. } | Op::Check { guard, .. } => guard.is_in_range(),
        Op::RemoveAll { guard, .. } => guard.is_in_range() && op.ended_leases().are_valid(),
        Op::TrashSet { path, keep_s } => is_volume(path) && keep_s <= MAX_KEEP_S,
        Op::TrashList { path, after, limit } => {
            is_volume(path) && limit != Some(0) && fit(&[after])
        }
        Op::CollectSet { path, .. } => is_volume(path),
        Op::CollectList { path, after, limit, .. } => {
            is_volume(path) && limit != Some(0) && after.is_none_or(|it| it.is_in_range())
        }
        Op::CollectForget { path, receipt } => is_volume(path) && receipt.is_in_range(),
        Op::Undelete { id, .. } => id <= MAX_NUMBER,
        Op::Revive { row, fields, if_version, .. } => {
            fields.are_in_range() && fit(&[Some(row.position), Some(row.id), if_version])
        }
        Op::Remains { path, from, .. } => {
            is_volume(path) && fit(&[Some(from.position), Some(from.id)])
        }
        Op::Move { guard, to_guard, .. } | Op::Exchange { guard, to_guard, .. } => {
            guard.is_in_range() && to_guard.is_in_range()
        }
        Op::Lease { if_id, action, .. } => {
            let (token, ttl_ms) = match action {
                LeaseAction::Acquire { ttl_ms } => (None, Some(ttl_ms)),
                LeaseAction::Renew { token, ttl_ms } => (Some(token), ttl_ms),
                LeaseAction::Release { token } => (Some(token), None),
            };
            ttl_ms != Some(0) && fit(&[if_id, token, ttl_ms])
        }
        Op::Limit { if_id, names, bytes, .. } => fit(&[if_id, names, bytes]),
        Op::List { after, limit, .. }
        | Op::ListPart { after, limit, .. }
        | Op::ListFull { after, limit, .. }
        | Op::ListFullPart { after, limit, .. } => limit != Some(0) && is_short(after),
        Op::Scan { scan, .. } => scan.fault().is_none(),
        Op::Routes { after, .. } => is_short(after),
        Op::Transfer { start, end, to, .. } => is_range(start, end) && to != ROOT_PARTITION,
        Op::Survey { start, end, .. } | Op::Sizes { start, end, .. } => is_range(start, end),
        Op::Table { after, .. } | Op::Holdings { after } => {
            after.is_none_or(|path| path.starts_with('/'))
        }
        // The others have only a path, but for an import, whose entries are checked as it is parsed.
        _ => true,
    }
}

/// A boundary need not be a name, but it has no NUL. That byte separates the names in a lock's key,
/// so such a boundary would fall between an entry and what is below it.
fn is_range(start: &str, end: Option<&str>) -> bool {
    let is_boundary = |name: &str| name.len() <= MAX_NAME_BYTES && !name.contains('\0');
    is_boundary(start) && end.is_none_or(|end| is_boundary(end) && start < end)
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Refusal {
        Refusal::Error(error)
    }
}

impl From<Redirect> for Refusal {
    fn from(redirect: Redirect) -> Refusal {
        Refusal::Redirect(redirect)
    }
}

impl From<Refusal> for Reply {
    fn from(refusal: Refusal) -> Reply {
        match refusal {
            Refusal::Error(error) => Reply::Err(error),
            Refusal::Redirect(redirect) => Reply::Redirect(redirect),
        }
    }
}

#[inline]
pub fn reply(result: Result<Answer, Refusal>) -> Reply {
    result.map_or_else(Reply::from, Reply::Ok)
}
