//! Queries. `stat` and `list` copy names and attributes from the pages straight into the answer,
//! in the encoding of an [`Outcome`].

use std::ops::ControlFlow;

use gridlog_machine::{Reading, StateMachine, codec};

use super::{Namespace, OperationHeader};
use crate::api::{
    Answer, Attributes, DEFAULT_DIRECTORY_MODE, Error, Kind, MAX_PAGE_ENTRIES, MAX_PATH_BYTES, Op,
    Outcome, Quota, ROOT_PARTITION,
};
use crate::path::Path;
use crate::store::{self, Packed};
use crate::tree::{Tree, split_cell};

/// The encoded prefixes of `Ok(Answer::Stat(..))` and `Ok(Answer::Page { .. })`. Every test that
/// decodes one of these answers checks them.
const OK_STAT: [u8; 2] = [0, 4];
const OK_PAGE: [u8; 2] = [0, 5];

const USUAL_PAGE_BYTES: usize = 8 << 10;

const ROOT: Attributes = Attributes {
    kind: Kind::Directory,
    id: 0,
    size: 0,
    mode: DEFAULT_DIRECTORY_MODE,
    owner: 0,
    mtime_ms: 0,
    version: 1,
    lease: None,
};

/// Answers a group of queries, with their cache misses overlapped.
///
/// Prefetching for a `stat` already finds its entry, so most are answered from that without
/// validating the path. This is safe because a path that leads to an entry consists of names that
/// were validated when they were stored. It is also in a volume of this partition, unless this is
/// the catalogue. So only its length remains to be checked.
pub(super) fn read_all(
    readings: &[Reading<'_, Namespace>],
    mut answer: impl FnMut(usize, &[u8]) -> ControlFlow<()>,
) {
    let mut requests = Vec::with_capacity(readings.len());
    let mut start = |&Reading { machine, query, .. }| {
        let (Namespace { store, partition }, before): (&Namespace, _) = (machine, requests.len());
        let (header, rest) = OperationHeader::of(query)?;
        header.add_prefetch_requests(store, &mut requests);
        let is_stat = matches!((header, rest), (OperationHeader::Stat(path), []) if path.len() <= MAX_PATH_BYTES);
        (is_stat && *partition != ROOT_PARTITION && requests.len() > before).then_some(before)
    };
    let stats: Vec<Option<usize>> = readings.iter().map(&mut start).collect();
    store::prefetch(&mut requests);

    let mut result = Vec::with_capacity(USUAL_PAGE_BYTES);
    for (index, (reading, stat)) in readings.iter().zip(stats).enumerate() {
        result.clear();
        match stat.and_then(|request| requests[request].found()) {
            Some(found) => append_stat(found, reading.log_ms, &mut result),
            None => reading.machine.read(reading.log_ms, reading.query, &mut result),
        }
        if answer(index, &result).is_break() {
            return;
        }
    }
}

impl Namespace {
    /// Appends the answer to a query to `result`, or appends nothing and returns an error.
    pub(super) fn query(
        &self,
        log_ms: u64,
        op: Op<'_>,
        path: Path<'_>,
        result: &mut Vec<u8>,
    ) -> Result<(), Error> {
        match op {
            Op::Stat { .. } => match path.split_last() {
                None => codec::append::<Outcome>(&Ok(Answer::Stat(ROOT)), result),
                Some((parent, name)) => {
                    let found = self.store.get(self.store.resolve(parent)?, name);
                    append_stat(found.ok_or(Error::NotFound)?, log_ms, result);
                }
            },
            Op::List { after, limit, .. } => {
                let entries = &self.store.directory(self.store.resolve(path)?).entries;
                let limit = limit.map_or(MAX_PAGE_ENTRIES, |limit| limit.min(MAX_PAGE_ENTRIES));
                append_page(entries, after.unwrap_or(""), limit, log_ms, result);
            }
            Op::QuotaGet { .. } => {
                let directory = self.store.directory(self.quota_holder(path)?);
                let ((names, bytes), used) = (directory.limits().limits(), directory.used);
                let quota = Quota { names, bytes, used_names: used.names, used_bytes: used.bytes };
                codec::append::<Outcome>(&Ok(Answer::Quota(quota)), result);
            }
            _ => return Err(Error::Invalid),
        }
        Ok(())
    }
}

#[inline]
fn append_stat(found: Packed<'_>, log_ms: u64, result: &mut Vec<u8>) {
    result.extend_from_slice(&OK_STAT);
    found.append_attributes(log_ms, result);
}

fn append_page(entries: &Tree, after: &str, limit: u32, log_ms: u64, result: &mut Vec<u8>) {
    result.extend_from_slice(&OK_PAGE);
    let count_at = result.len();
    result.push(0);
    let (mut count, limit) = (0, limit as usize);
    let scanned = entries.scan_leaves(after.as_bytes(), &mut |page, first| {
        let end = page.len().min(first + limit - count);
        count += end - first;
        append_entries(page.cells(first..end), log_ms, result);
        if end < page.len() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    codec::append(&scanned.is_break(), result);

    // The count precedes the entries but is known only now. One byte was reserved for it, which is
    // usually enough.
    let mut buffer = [0; 5];
    match postcard::to_slice(&count, &mut buffer).expect("a count fits in five bytes") {
        &mut [byte] => result[count_at] = byte,
        bytes => drop(result.splice(count_at..=count_at, bytes.iter().copied())),
    }
}

/// Appends entries from one page of the tree. A stored cell is usually byte for byte the encoding
/// of its entry in the answer, so consecutive cells are copied at once.
fn append_entries(
    (cells, ends): (&[u8], impl Iterator<Item = usize>),
    log_ms: u64,
    result: &mut Vec<u8>,
) {
    const LONGEST_WITH_ONE_BYTE_OF_LENGTH: usize = 127;
    let (mut copied, mut start) = (0, 0);
    for end in ends {
        let (name, value) = split_cell(&cells[start..end]);
        if name.len() > LONGEST_WITH_ONE_BYTE_OF_LENGTH || !Packed(value).is_just_attributes() {
            result.extend_from_slice(&cells[copied..start]);
            codec::append(serde_bytes::Bytes::new(name), result);
            Packed(value).append_attributes(log_ms, result);
            copied = end;
        }
        start = end;
    }
    result.extend_from_slice(&cells[copied..]);
}
