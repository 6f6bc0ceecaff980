//! Decodes and validates operations, and says why one was not carried out.

use serde::{Deserialize, Serialize};

use crate::api::{
    Answer, Error, Guard, Kind, LeaseAction, MAX_KEEP_S, MAX_NAME_BYTES, MAX_NUMBER, Op, Options,
    ROOT_PARTITION, Redirect, Reply, Scan, decode_options,
};
use crate::path::Path;
use crate::store::append_number;

/// An operation whose first path and whose numbers are valid.
#[derive(Clone, Copy)]
pub struct Command<'a> {
    pub op: Op<'a>,
    pub path: Path<'a>,
    pub options: Options,
}

/// A [`Command`] whose operation is borrowed.
pub struct Parsed<'p, 'a> {
    pub op: &'p Op<'a>,
    /// The [general form](Op::general) of `op`.
    pub general: &'p Op<'a>,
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
        Self::with_parsed(bytes, |&Parsed { op, path, options, .. }| {
            Ok(Command { op: *op, path, options })
        })
    }

    /// Parses a command, and lends it to `run`. An operation is large, and a processor stalls when it copies
    /// what it has only just written in pieces. So the operation stays where it was decoded.
    #[inline(always)]
    pub fn with_parsed<T, E: From<Error>>(
        bytes: &'a [u8],
        run: impl FnOnce(&Parsed<'_, 'a>) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut from = postcard::Deserializer::from_bytes(bytes);
        let decoded = Op::deserialize(&mut from);
        let (Ok(op), Ok(rest)) = (&decoded, from.finalize()) else {
            return Err(Error::Invalid.into());
        };
        let options = decode_options(op, rest).map_err(|_| Error::Invalid)?;
        let general = op.as_general();
        let general = general.as_ref().unwrap_or(op);
        if !is_in_range(op, general) {
            return Err(Error::Invalid.into());
        }
        run(&Parsed { op, general, path: Self::path_of(op)?, options })
    }

    /// The same for a query. Only a [`Scan`] makes that differ from a command.
    #[inline(always)]
    pub fn with_parsed_query<T, E: From<Error>>(
        bytes: &'a [u8],
        run: impl FnOnce(&Parsed<'_, 'a>) -> Result<T, E>,
    ) -> Result<T, E> {
        let Some(op) = Scan::decode(bytes) else { return Self::with_parsed(bytes, run) };
        Self::check_numbers(&op)?;
        Command { op, path: Self::path_of(&op)?, options: Options::default() }.lend(run)
    }

    pub fn lend<T>(&self, run: impl FnOnce(&Parsed<'_, 'a>) -> T) -> T {
        let Command { ref op, path, options } = *self;
        run(&Parsed { op, general: &op.general(), path, options })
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
        if is_in_range(op, &op.general()) { Ok(()) } else { Err(Error::Invalid) }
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
fn is_in_range(op: &Op<'_>, general: &Op<'_>) -> bool {
    let fit = |numbers: &[Option<u64>]| numbers.iter().all(|&number| number <= Some(MAX_NUMBER));
    let is_short = |after: Option<&str>| after.is_none_or(|after| after.len() <= MAX_NAME_BYTES);
    let is_volume = |path| Path::parse(path).is_ok_and(|path| path.depth() == 1);
    match *general {
        Op::Make { kind, ref fields, .. } => fields.can_make(kind),
        Op::Update { ref fields, guard, .. } => fields.are_in_range() && guard.is_in_range(),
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
        Op::Escrow { names, bytes, .. } => fit(&[Some(names), Some(bytes)]),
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

impl From<Error> for Reply {
    fn from(error: Error) -> Reply {
        Reply::Err(error)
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

/// Appends the encoding of `Reply::Ok(answer)`, if the answer is one of those that most writes give.
#[inline(always)]
pub fn append_if_short(answer: &Answer, result: &mut Vec<u8>) -> bool {
    let (variant, number) = match *answer {
        Answer::Done => (0, None),
        Answer::Created { id } => (1, Some(id)),
        Answer::Changed { version } => (2, Some(version)),
        Answer::Leased { token } => (3, Some(token)),
        Answer::Made { id } => (16, Some(id)),
        _ => return false,
    };
    result.extend_from_slice(&[0, variant]);
    number.into_iter().for_each(|number| append_number(number, result));
    true
}

#[cfg(test)]
mod tests {
    use gridlog_machine::codec;

    use super::*;

    #[test]
    fn a_short_answer_has_the_codecs_encoding() {
        let (id, version, token) = (1 << 40, 5, u64::MAX);
        for answer in [
            Answer::Done,
            Answer::Created { id },
            Answer::Changed { version },
            Answer::Leased { token },
            Answer::Made { id },
        ] {
            let mut result = Vec::new();
            assert!(append_if_short(&answer, &mut result));
            assert_eq!(result, codec::encode(&Reply::Ok(answer)));
        }
    }
}
