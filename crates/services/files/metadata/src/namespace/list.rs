//! Pages of a directory. Names and attributes are copied from the store straight into the answer.
//!
//! A page of a split directory is an ordinary read if it ends within the range in which it starts.
//! Otherwise the client sends a logged read to several owners. Each gives its part as of the same
//! position, and the client joins them. A client that must ask many owners first has them count
//! their entries, and then asks only for the ranges that the page needs.

use std::ops::ControlFlow::{Break, Continue};

use gridlog_machine::codec;

use super::Namespace;
use super::command::{Command, Refusal};
use crate::api::{
    COUNTED_PAGES, Entry, ListedRange, MAX_PAGE_ENTRIES, Op, ROOT_PARTITION, Redirect, Reply,
    Wanted,
};
use crate::layout::NameRange;
use crate::path::Path;
use crate::store::Packed;
use crate::tree::{Page, Tree, split_cell};

/// The encoded prefix of `Ok(Answer::Page { .. })`. Every test that decodes that answer checks it.
const OK_PAGE: [u8; 2] = [0, 5];

fn page_limit(limit: Option<u32>) -> usize {
    limit.map_or(MAX_PAGE_ENTRIES, |limit| limit.min(MAX_PAGE_ENTRIES)) as usize
}

impl Namespace {
    /// Appends a page to `result`, or appends nothing and returns a refusal.
    pub(super) fn list(
        &self,
        log_ms: u64,
        path: Path<'_>,
        after: Option<&str>,
        limit: Option<u32>,
        result: &mut Vec<u8>,
    ) -> Result<(), Refusal> {
        let (directory, after) = (self.resolve(path)?, after.unwrap_or(""));
        let range = self.split(directory).map(|split| split.row.ranges.containing(after));
        let owner = if path.is_root() { Some(ROOT_PARTITION) } else { Some(self.partition) };
        if range.map_or(owner, |range| range.owner) != Some(self.partition) {
            return Err(Redirect::Misrouted.into());
        }
        let (entries, start) = (&self.store.directory(directory).entries, result.len());
        let end = range.and_then(|range| range.end);
        let has_more = append_page(entries, (after, end), page_limit(limit), log_ms, result);
        // Even if the page is full, only the later ranges can say whether more follows.
        if end.is_some() && !has_more {
            result.truncate(start);
            return Err(Redirect::SpansRanges.into());
        }
        Ok(())
    }

    /// This partition's part of a page, if the query is for one and it knows the directory to be split.
    pub(super) fn page_part(&self, log_ms: u64, query: Command<'_>) -> Option<Reply> {
        let (after, limit, wanted) = match query.op {
            Op::List { after, limit, .. } => (after.unwrap_or(""), limit, None),
            Op::ListPart { after, limit, wanted, .. } => (after.unwrap_or(""), limit, Some(wanted)),
            _ => return None,
        };
        let directory = self.resolve(query.path).ok()?;
        let (tree, most) = (&self.store.directory(directory).entries, page_limit(limit) + 1);
        let is_wanted = |range: &NameRange<'_>| {
            range.owner == Some(self.partition)
                && range.end.is_none_or(|end| after < end)
                && !matches!(wanted, Some(Wanted::RangesBefore(name)) if range.start >= name)
        };
        let ranges = self.split(directory)?.row.ranges.iter().filter(is_wanted);
        Some(if wanted == Some(Wanted::Counts) {
            let count = |count: &mut usize, _: &[u8], _: Packed<'_>| *count += 1;
            Reply::PageCounts(gather(tree, ranges, after, COUNTED_PAGES * most, count))
        } else {
            let list = |entries: &mut Vec<Entry>, name: &[u8], packed: Packed<'_>| {
                let name = str::from_utf8(name).expect("names are checked before they are kept");
                let attributes = packed.unpack().attributes(log_ms);
                entries.push(Entry { name: name.into(), attributes });
            };
            Reply::PagePart(gather(tree, ranges, after, most, list))
        })
    }
}

/// Adds each entry beyond `after` to the listing of its range, until `most` have been added.
fn gather<'a, Entries: Default>(
    tree: &Tree,
    ranges: impl Iterator<Item = NameRange<'a>>,
    after: &str,
    mut most: usize,
    add: impl Fn(&mut Entries, &[u8], Packed<'_>),
) -> Vec<ListedRange<Entries>> {
    let mut part = Vec::new();
    for NameRange { start, end, .. } in ranges {
        let mut entries = Entries::default();
        _ = tree.scan_from(start.max(after).as_bytes(), |name, value| {
            if most == 0 || end.is_some_and(|end| name >= end.as_bytes()) {
                return Break(());
            }
            if name != after.as_bytes() {
                add(&mut entries, name, Packed(value));
                most -= 1;
            }
            Continue(())
        });
        part.push(ListedRange { start: start.into(), end: end.map(Into::into), entries });
        if most == 0 {
            break;
        }
    }
    part
}

/// Appends a page of the entries between two names, both excluded. Returns whether more follow.
fn append_page(
    entries: &Tree,
    (after, end): (&str, Option<&str>),
    limit: usize,
    log_ms: u64,
    result: &mut Vec<u8>,
) -> bool {
    result.extend_from_slice(&OK_PAGE);
    let count_at = result.len();
    result.push(0);
    let mut count = 0;
    let scanned = entries.scan_leaves(after.as_bytes(), &mut |page, first| {
        let in_range = end.map_or(page.len(), |end| count_before(page, end.as_bytes()));
        let last = in_range.min(first + limit - count);
        count += last - first;
        append_entries(page.cells(first..last), log_ms, result);
        if last < page.len() { Break(last < in_range) } else { Continue(()) }
    });
    let has_more = scanned == Break(true);
    codec::append(&has_more, result);

    // The count precedes the entries but is known only now. One byte was reserved for it, which is
    // usually enough.
    let mut buffer = [0; 5];
    match postcard::to_slice(&count, &mut buffer).expect("a count fits in five bytes") {
        &mut [byte] => result[count_at] = byte,
        bytes => drop(result.splice(count_at..=count_at, bytes.iter().copied())),
    }
    has_more
}

/// How many names in `page` are less than `name`.
fn count_before(page: &Page, name: &[u8]) -> usize {
    let rank = page.rank(name);
    rank - usize::from(rank > 0 && page.entry(rank - 1).0 == name)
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
