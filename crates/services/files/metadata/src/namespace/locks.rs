//! The keys that each operation locks.
//!
//! A path's key is the path with each `/` replaced by the byte 0, which no name contains. In that
//! order an entry is followed at once by everything below it. So a subtree is one range of keys,
//! and so is a range of a directory's names with their subtrees.

use gridlog_machine::{Locks, LogFormat, PartitionId};
use wide::u8x16;

use super::command::{Command, Parsed, is_compound};
use super::format_4;
use super::header::OperationHeader;
use super::import::Import;
use super::transaction::Compound;
use crate::api::{Error, Op};
use crate::path::Path;

/// What follows a path's key to make the first key below the path, and the first after its subtree.
const SEPARATOR: u8 = 0;
const AFTER_SUBTREE: u8 = 1;

/// A command that is invalid, or names `/`, changes nothing and so locks nothing.
pub fn add(command: &[u8], is_transaction: bool, locks: &mut Locks) {
    if locks.is_estimate() && estimate(command, locks) {
        return;
    }
    _ = Command::with_parsed(command, |parsed| {
        add_parsed(parsed, is_transaction, locks);
        Ok::<_, Error>(())
    });
}

fn add_parsed(parsed: &Parsed<'_, '_>, is_transaction: bool, locks: &mut Locks) {
    let Parsed { op, general, path, options } = *parsed;
    let format = locks.format();
    // A tenant may split a directory, but not with this option.
    let changes_layout = matches!(op, Op::Transfer { .. } | Op::Merge { .. })
        || matches!(op, Op::Split { .. }) && options.makes_room;
    if changes_layout && format >= LogFormat::V6 {
        locks.insist();
    }
    match *general {
        _ if op.is_read() || path.is_root() => {}
        _ if format_4::check_is_known(format, op).is_err() => {}
        // This flag did not decode then.
        _ if options.is_atomic && format < LogFormat::V4 => {}
        _ if is_compound(op) => {
            let command = Command { op: *op, path, options };
            Compound::parse(format, command).iter().for_each(|it| add_steps(it, locks))
        }
        Op::CollectForget { receipt, .. } if format >= LogFormat::V6 => {
            add_queue(path, receipt.queue, locks)
        }
        Op::Check { .. } | Op::CollectForget { .. } => {}
        Op::Update { .. } | Op::SetDirectory { .. } | Op::Lease { .. } => add_entry(path, locks),
        // On its own it looks at the reservations below. A transaction waits for them to end.
        Op::Limit { .. } if !is_transaction => add_entry(path, locks),
        Op::Move { to, .. } => {
            if let Some(to) = Path::parse(to).ok().filter(|to| !to.is_root()) {
                add_subtree(path, locks);
                add_subtree(to, locks);
            }
        }
        Op::Import { count, items, .. } if is_transaction && !options.is_atomic => {
            if let Some(first) = Import::parse(path, count, items).ok().and_then(|it| it.first()) {
                add_subtree(first.path(), locks);
            }
        }
        Op::Transfer { start, end, .. } => add_names(path, start, end, locks),
        _ => add_subtree(path, locks),
    }
}

/// Estimates the keys of a usual write for one partition without validating it. Returns false for any other.
fn estimate(command: &[u8], locks: &mut Locks) -> bool {
    use OperationHeader::*;
    let mut add = |path| locks.estimate_subtree(path, b'/');
    match OperationHeader::of(command).map(|(header, _)| header) {
        Some(Mkdir(path) | Create(path) | Delete(path) | SetAttr(path)) => add(path),
        Some(LeaseAcquire(path) | LeaseRenew(path) | LeaseRelease(path)) => add(path),
        Some(Rename(from, to)) => [from, to].into_iter().for_each(add),
        _ => return false,
    }
    true
}

fn add_steps(compound: &Compound<'_>, locks: &mut Locks) {
    for step in &compound.steps {
        match step.op.general() {
            Op::Check { .. } | Op::Lease { .. } | Op::Update { .. } => add_entry(step.path, locks),
            Op::MakeAll { .. } => add_subtree(ancestor(step.path, compound.lock_depth), locks),
            Op::Undelete { id, .. } if compound.lock_depth > 1 => {
                add_subtree(step.to, locks);
                add_trash_entry(ancestor(step.to, 1), id, locks);
            }
            Op::Undelete { .. } => add_subtree(ancestor(step.path, 1), locks),
            // The second key keeps other revivals from the row. A `collect_set` locks the whole volume.
            Op::Revive { row, .. } => {
                add_subtree(step.path, locks);
                add_trash_entry(ancestor(step.path, 1), row.id, locks);
            }
            _ => {
                add_subtree(step.path, locks);
                if step.to != step.path {
                    add_subtree(step.to, locks);
                }
            }
        }
    }
}

/// The path's first `depth` names, or all of it.
fn ancestor(path: Path<'_>, depth: usize) -> Path<'_> {
    (depth..path.depth()).fold(path, |it, _| it.parent())
}

/// The key is below the empty name, which no entry has. So a lock on the volume covers its trash.
fn add_trash_entry(volume: Path<'_>, id: u64, locks: &mut Locks) {
    locks.add_key_with(|key| {
        append_key(volume, key);
        key.extend([SEPARATOR; 2].into_iter().chain(id.to_be_bytes()));
    });
}

/// Keeps other collectors from a page between a vote on it and the commit point. Every path's key
/// begins with the separator, so no lock on a path covers this one.
fn add_queue(volume: Path<'_>, queue: PartitionId, locks: &mut Locks) {
    locks.add_key_with(|key| {
        key.extend([AFTER_SUBTREE].into_iter().chain(queue.0.to_be_bytes()));
        append_key(volume, key);
    });
}

fn add_entry(path: Path<'_>, locks: &mut Locks) {
    locks.add_key_with(|key| append_key(path, key));
}

fn add_subtree(path: Path<'_>, locks: &mut Locks) {
    locks.add_up_to_suffix_with(|key| append_key(path, key), &[AFTER_SUBTREE]);
}

/// Locks a range of a directory's names, whether or not they exist, and all that is below them.
fn add_names(directory: Path<'_>, start: &str, end: Option<&str>, locks: &mut Locks) {
    let boundary = |name: Option<&str>, key: &mut Vec<u8>| {
        append_key(directory, key);
        key.push(if name.is_some() { SEPARATOR } else { AFTER_SUBTREE });
        key.extend_from_slice(name.unwrap_or("").as_bytes());
    };
    locks.add_range_with(|key| boundary(Some(start), key), |key| boundary(end, key));
}

fn append_key(path: Path<'_>, key: &mut Vec<u8>) {
    append_encoded(path.as_str().as_bytes(), key);
}

#[inline]
fn append_encoded(path: &[u8], key: &mut Vec<u8>) {
    let encode = |byte| if byte == b'/' { SEPARATOR } else { byte };
    let Some(last) = path.last_chunk::<16>() else {
        return key.extend(path.iter().copied().map(encode));
    };
    // The last chunk overlaps the one before, which is much quicker than ending a byte at a time.
    let start = key.len();
    key.extend_from_slice(path);
    let (chunks, _) = key[start..].as_chunks_mut::<16>();
    chunks.iter_mut().for_each(|chunk| *chunk = encode_chunk(*chunk));
    *key.last_chunk_mut().expect("the path is in it") = encode_chunk(*last);
}

#[inline]
fn encode_chunk(chunk: [u8; 16]) -> [u8; 16] {
    let chunk = u8x16::from_array(chunk);
    chunk.simd_eq(u8x16::splat(b'/')).select(u8x16::splat(SEPARATOR), chunk).to_array()
}
