//! Pages of a directory. Names and attributes are copied from the store straight into the answer.
//!
//! A page of a split directory is an ordinary read if it ends within the range in which it starts.
//! Otherwise the client sends a logged read to several owners. Each gives its part as of the same
//! position, and the client joins them. A client that must ask many owners first has them count
//! their entries, and then asks only for the ranges that the page needs.

use std::ops::ControlFlow::{Break, Continue};

use gridlog_machine::{codec, work};

use super::Namespace;
use super::command::{Command, Refusal};
use super::old_versions::View;
use crate::api::{
    Answer, COUNTED_PAGES, FullEntry, ListedRange, MAX_PAGE_ENTRIES, Op, ROOT_PARTITION, Redirect,
    Reply, Wanted,
};
use crate::layout::NameRange;
use crate::store::{DirectoryId, Packed, append_number};
use crate::tree::{LONGEST_WITH_ONE_BYTE_OF_LENGTH, Page, Tree, split_cell};

/// The encoded prefix of `Ok(Answer::Page { .. })`. Every test that decodes that answer checks it.
const OK_PAGE: [u8; 2] = [0, 5];

/// Guesses, for the first size of a part of a page.
const USUAL_PART_ENTRIES: usize = 16;
const USUAL_ENTRY_BYTES: usize = 60;

/// A page is checked whole when it is used, at about this many bytes a nanosecond.
const CHECKED_BYTES_PER_NS: usize = 10;

/// Charges for an entry's data and extended attributes, which a plain page passes over.
#[inline]
pub(super) fn charge_for_details(packed: Packed<'_>) {
    if packed.0.len() > 8 * CHECKED_BYTES_PER_NS {
        work::report((packed.0.len() / CHECKED_BYTES_PER_NS) as u64);
    }
}

fn page_limit(limit: Option<u32>) -> usize {
    limit.map_or(MAX_PAGE_ENTRIES, |limit| limit.min(MAX_PAGE_ENTRIES)) as usize
}

impl Namespace {
    /// Appends a page to `result`, or appends nothing and returns a refusal.
    pub(super) fn list(
        &self,
        log_ms: u64,
        directory: DirectoryId,
        after: Option<&str>,
        limit: Option<u32>,
        result: &mut Vec<u8>,
    ) -> Result<(), Refusal> {
        let (after, start) = (after.unwrap_or(""), result.len());
        let end = self.end_of_range(directory, after)?;
        let (entries, view) =
            (&self.store.directory(directory).entries, &self.view(directory, log_ms));
        let has_more = append_page(entries, (after, end), page_limit(limit), view, result);
        // Even if the page is full, only the later ranges can say whether more follows.
        if end.is_some() && !has_more {
            result.truncate(start);
            return Err(Redirect::SpansRanges.into());
        }
        Ok(())
    }

    pub(super) fn list_full(
        &self,
        log_ms: u64,
        directory: DirectoryId,
        after: Option<&str>,
        limit: Option<u32>,
    ) -> Result<Answer, Refusal> {
        let (after, limit) = (after.unwrap_or(""), page_limit(limit));
        let end = self.end_of_range(directory, after)?;
        let (tree, view) =
            (&self.store.directory(directory).entries, &self.view(directory, log_ms));
        let range = NameRange { start: after, end, owner: None };
        let listed = gather(tree, [range].into_iter(), after, limit + 1, list_full(view, limit));
        let mut entries = Vec::from_iter(listed.into_iter().flat_map(|range| range.entries));
        let more = entries.iter().map(|entry| entry.places(limit)).sum::<usize>() > limit;
        if end.is_some() && !more {
            return Err(Redirect::SpansRanges.into());
        }
        entries.truncate(entries.len() - usize::from(more));
        Ok(Answer::FullPage { entries, more })
    }

    /// Where the range ends in which a page after `after` starts.
    #[inline]
    fn end_of_range(&self, directory: DirectoryId, after: &str) -> Result<Option<&str>, Refusal> {
        let range = self.split(directory).map(|split| split.row.ranges.containing(after));
        let owner = if directory == DirectoryId::ROOT { ROOT_PARTITION } else { self.partition };
        if range.map_or(Some(owner), |range| range.owner) != Some(self.partition) {
            return Err(Redirect::Misrouted.into());
        }
        Ok(range.and_then(|range| range.end))
    }

    /// Appends this partition's part of a page, if the query is for one and it knows the directory to be split.
    pub(super) fn append_page_part(
        &self,
        log_ms: u64,
        query: Command<'_>,
        result: &mut Vec<u8>,
    ) -> Option<()> {
        let (after, limit, wanted) = match query.op {
            Op::List { after, limit, .. } | Op::ListFull { after, limit, .. } => {
                (after, limit, None)
            }
            Op::ListPart { after, limit, wanted, .. }
            | Op::ListFullPart { after, limit, wanted, .. } => (after, limit, Some(wanted)),
            _ => return None,
        };
        let is_full = matches!(query.op, Op::ListFull { .. } | Op::ListFullPart { .. });
        let (after, limit) = (after.unwrap_or(""), page_limit(limit));
        let directory = self.resolve(query.path).ok()?;
        let (tree, most) = (&self.store.directory(directory).entries, limit + 1);
        let view = &self.view(directory, log_ms);
        let is_wanted = |range: &NameRange<'_>| {
            range.owner == Some(self.partition)
                && range.end.is_none_or(|end| after < end)
                && !matches!(wanted, Some(Wanted::RangesBefore(name)) if range.start >= name)
        };
        let ranges = self.split(directory)?.row.ranges.iter().filter(is_wanted);
        if wanted == Some(Wanted::Counts) {
            let count = |count: &mut usize, name: &[u8], packed: Packed<'_>| {
                let places = if is_full { full_entry(name, packed, view).places(limit) } else { 1 };
                *count += places;
                places
            };
            codec::append(
                &Reply::PageCounts(gather(tree, ranges, after, COUNTED_PAGES * most, count)),
                result,
            );
        } else if is_full {
            codec::append(
                &Reply::FullPagePart(gather(tree, ranges, after, most, list_full(view, limit))),
                result,
            );
        } else {
            let list = |entries: &mut EncodedEntries, name: &[u8], packed: Packed<'_>| {
                if entries.count == 0 {
                    entries.bytes.reserve(most.min(USUAL_PART_ENTRIES) * USUAL_ENTRY_BYTES);
                }
                append_number(name.len() as u64, &mut entries.bytes);
                entries.bytes.extend_from_slice(name);
                // A part has always had the present layout, which a record of format 3 lacks.
                match packed.is_format_3() {
                    true => codec::append(&view.attributes(packed), &mut entries.bytes),
                    false => view.append_attributes(packed, &mut entries.bytes),
                }
                entries.count += 1;
                1
            };
            append_encoded_part(&gather(tree, ranges, after, most, list), result);
        }
        Some(())
    }
}

/// The encodings of some [entries](crate::api::Entry). Most are copied from the store, which takes a tenth of
/// the time that decoding and encoding them would.
#[derive(Default)]
struct EncodedEntries {
    count: usize,
    bytes: Vec<u8>,
}

/// Appends the [`Reply::PagePart`] that has these ranges.
fn append_encoded_part(ranges: &[ListedRange<EncodedEntries>], result: &mut Vec<u8>) {
    codec::append(&Reply::PagePart(Vec::new()), result);
    result.pop().expect("it ends in its count of ranges");
    codec::append(&ranges.len(), result);
    for ListedRange { start, end, entries } in ranges {
        codec::append(&(start, end, entries.count), result);
        result.extend_from_slice(&entries.bytes);
    }
}

fn full_entry(name: &[u8], packed: Packed<'_>, view: &View<'_>) -> FullEntry {
    let name = str::from_utf8(name).expect("names are checked before they are kept");
    let details = codec::decode(packed.details()).expect("only sound details are stored");
    FullEntry { name: name.into(), attributes: view.attributes(packed), details }
}

/// What [`gather`] needs to list the entries of a full page.
fn list_full(
    view: &View<'_>,
    limit: usize,
) -> impl Fn(&mut Vec<FullEntry>, &[u8], Packed<'_>) -> usize {
    move |entries, name, packed| {
        let entry = full_entry(name, packed, view);
        let places = entry.places(limit);
        entries.push(entry);
        places
    }
}

/// Adds each entry beyond `after` to the listing of its range, until `most` places of the page are
/// taken. `add` says how many an entry takes.
fn gather<'a, Entries: Default>(
    tree: &Tree,
    ranges: impl Iterator<Item = NameRange<'a>>,
    after: &str,
    mut most: usize,
    add: impl Fn(&mut Entries, &[u8], Packed<'_>) -> usize,
) -> Vec<ListedRange<Entries>> {
    let mut part = Vec::new();
    for NameRange { start, end, .. } in ranges {
        let mut entries = Entries::default();
        _ = tree.scan_from(start.max(after).as_bytes(), |name, value| {
            if most == 0 || end.is_some_and(|end| name >= end.as_bytes()) {
                return Break(());
            }
            if name != after.as_bytes() {
                charge_for_details(Packed(value));
                most = most.saturating_sub(add(&mut entries, name, Packed(value)));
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
    view: &View<'_>,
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
        append_entries(page.cells(first..last), view, result);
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
    view: &View<'_>,
    result: &mut Vec<u8>,
) {
    let (mut copied, mut start) = (0, 0);
    for end in ends {
        let name_bytes = usize::from(cells[start]);
        let is_plain = Packed::begins_with_just_attributes(cells[start + 1 + name_bytes]);
        if (name_bytes > LONGEST_WITH_ONE_BYTE_OF_LENGTH || !is_plain)
            && let (name, value) = split_cell(&cells[start..end])
            && (name.len() > LONGEST_WITH_ONE_BYTE_OF_LENGTH || !view.can_copy(Packed(value)))
        {
            if name.len() > LONGEST_WITH_ONE_BYTE_OF_LENGTH {
                result.extend_from_slice(&cells[copied..start]);
                codec::append(serde_bytes::Bytes::new(name), result);
            } else {
                result.extend_from_slice(&cells[copied..end - value.len()]);
            }
            view.append_attributes(Packed(value), result);
            charge_for_details(Packed(value));
            copied = end;
        }
        start = end;
    }
    result.extend_from_slice(&cells[copied..]);
}
