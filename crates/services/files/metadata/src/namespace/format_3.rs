//! The rules of log format 3 and earlier, where they differ from today's.
//!
//! An entry's version counted its changes, from 1. So entries shared versions, and a guard could match
//! another entry than the one that had been read.

use gridlog_machine::{LogFormat, Moment, codec};

use super::command::is_compound;
use crate::ImportItem;
use crate::api::{Error, MAX_NUMBER, Op, Options};
use crate::store::Record;

#[inline]
pub fn governs(at: Moment) -> bool {
    at.format < LogFormat::V4
}

/// Refuses an operation that did not decode then.
pub fn check_is_known(op: Op<'_>, options: Options) -> Result<(), Error> {
    let is_known = match op {
        Op::Make { .. }
        | Op::Update { .. }
        | Op::Remove { .. }
        | Op::Move { .. }
        | Op::Lease { .. }
        | Op::Limit { .. }
        | Op::Check { .. }
        | Op::UpdateHeld { .. }
        | Op::LeaseHeld { .. }
        | Op::CollectForget { .. }
        | Op::Reap => false,
        _ if is_compound(&op) || options.may_trash => false,
        Op::Import { .. } if options.is_atomic => false,
        Op::Import { items, .. } => !codec::decode_each(items)
            .any(|item| matches!(item, Ok(ImportItem::Entry(entry)) if !entry.is_plain())),
        _ => true,
    };
    if is_known { Ok(()) } else { Err(Error::Invalid) }
}

/// A new record, as it was made then.
#[inline(always)]
pub fn made(record: Record) -> Record {
    Record { version: 1, ctime_ms: record.mtime_ms, is_format_3: true, ..record }
}

/// The record `new`, as it was when it replaced `old` then.
#[inline(always)]
pub fn changed(old: &Record, new: Record) -> Record {
    // Only a forged vote can make this wrap, and no partition stores version 0.
    Record { version: old.version.wrapping_add(1).min(MAX_NUMBER), ..made(new) }
}
