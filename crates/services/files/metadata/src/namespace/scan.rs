//! Pages of a recursive list. A page is an ordinary read of one partition, so it ends where the
//! next name in walk order could belong to another.
//!
//! Invariant: the walk passes only names that this partition owns, and has given every entry from
//! its first cursor up to the present one.

use std::ops::ControlFlow::{Break, Continue};

use gridlog_machine::{codec, work};
use serde_bytes::Bytes;

use super::Namespace;
use super::command::Refusal;
use super::list::charge_for_details;
use crate::api::{
    Answer, MAX_SCAN_ENTRIES, Outcome, PAST_SUBTREE, Redirect, SCAN_PAGE_BYTES, Scan, ScanPage,
    is_in_reach,
};
use crate::path::Path;
use crate::store::{DirectoryId, Packed};

/// About what the cache misses of going into a directory, and the search on coming out, take.
const DIRECTORY_NS: u64 = 200;

/// Where a walk is. It has a stack of its own, since a path may have 2,048 names.
struct Walk<'a> {
    namespace: &'a Namespace,
    cursor: String,
    /// The directory that holds the cursor's last part, and where in the cursor that part begins.
    here: (DirectoryId, usize),
    /// The same for each directory above, up to the scanned one.
    above: Vec<(DirectoryId, usize)>,
}

/// The entries so far, encoded.
struct Output<'a> {
    bytes: &'a mut Vec<u8>,
    most_bytes: usize,
    count: u32,
    limit: u32,
    is_full: bool,
    log_ms: u64,
}

/// Why the walk has stopped going through one directory's names.
enum Stop {
    Directory(DirectoryId),
    EndOfRange,
    /// The cursor is at an entry that does not belong in this page.
    EndOfPage,
}

impl Namespace {
    /// Appends a page to `result`, or appends nothing and returns a refusal.
    pub(super) fn scan(
        &self,
        log_ms: u64,
        (path, scan): (Path<'_>, Scan<'_>),
        is_full: bool,
        result: &mut Vec<u8>,
    ) -> Result<(), Refusal> {
        let mut walk = Walk::begin(self, self.resolve(path)?, scan.first_cursor())?;
        append_variants(is_full, result);
        let (count_at, limit) =
            (result.len(), scan.limit.unwrap_or(u32::MAX).min(MAX_SCAN_ENTRIES));
        let most_bytes = count_at + SCAN_PAGE_BYTES;
        let mut output = Output { bytes: result, most_bytes, count: 0, limit, is_full, log_ms };
        let next = walk.fill(scan, &mut output);
        let count = codec::encode(&output.count);
        result.splice(count_at..count_at, count);
        codec::append(&next, result);
        Ok(())
    }
}

/// Appends what precedes the [`ScanPage`] in an encoded outcome.
fn append_variants(is_full: bool, result: &mut Vec<u8>) {
    let empty = match is_full {
        true => Answer::FullScanned(ScanPage { entries: Vec::new(), next: None }),
        false => Answer::Scanned(ScanPage { entries: Vec::new(), next: None }),
    };
    codec::append::<Outcome>(&Ok(empty), result);
    result.truncate(result.len() - 2);
}

impl<'a> Walk<'a> {
    /// Goes down as far as the cursor names directories.
    fn begin(namespace: &'a Namespace, top: DirectoryId, cursor: &str) -> Result<Self, Redirect> {
        let mut walk = Walk { namespace, cursor: String::new(), here: (top, 0), above: Vec::new() };
        let mut parts = cursor.split('/').peekable();
        while let Some(name) = parts.next() {
            walk.cursor.push_str(name);
            let goes_on = parts.peek().is_some();
            let entry = goes_on.then(|| namespace.store.get(walk.here.0, name)).flatten();
            match entry.and_then(Packed::contents) {
                Some(directory) => walk.enter(directory),
                None if !namespace.owns_name(walk.here.0, name) => return Err(Redirect::Misrouted),
                None => {
                    walk.cursor.extend(goes_on.then_some(PAST_SUBTREE));
                    break;
                }
            }
        }
        Ok(walk)
    }

    /// Returns where the next page begins.
    fn fill(&mut self, scan: Scan<'_>, output: &mut Output<'_>) -> Option<&str> {
        let (namespace, mut from) = (self.namespace, String::new());
        // The paths that have the prefix are consecutive, and the walk began no earlier than they do.
        while self.cursor.starts_with(scan.prefix) {
            let (directory, name_at) = self.here;
            self.cursor[name_at..].clone_into(&mut from);
            let range = namespace.split(directory).map(|split| split.row.ranges.containing(&from));
            if range.is_some_and(|range| range.owner != Some(namespace.partition))
                || name_at > 0 && !is_in_reach(scan.path, name_at - 1)
            {
                return Some(&self.cursor);
            }
            let end = range.and_then(|range| range.end);
            match (self.list(&from, end, scan.prefix, output), end) {
                (Stop::Directory(directory), _) => self.enter(directory),
                (Stop::EndOfRange, Some(end)) => self.skip_to(end),
                (Stop::EndOfRange, None) => self.leave()?,
                (Stop::EndOfPage, _) => {
                    return Some(&*self.cursor).filter(|it| it.starts_with(scan.prefix));
                }
            }
        }
        None
    }

    /// Gives the entries `from..end` of the present directory, up to and including the first directory.
    fn list(
        &mut self,
        from: &str,
        end: Option<&str>,
        prefix: &str,
        output: &mut Output<'_>,
    ) -> Stop {
        let Walk { namespace, cursor, here: (directory, name_at), .. } = self;
        let view = namespace.view(*directory, output.log_ms);
        let entries = &namespace.store.directory(*directory).entries;
        let stop = entries.scan_from(from.as_bytes(), |name, value| {
            if end.is_some_and(|end| name >= end.as_bytes()) {
                return Break(Stop::EndOfRange);
            }
            cursor.truncate(*name_at);
            cursor.push_str(str::from_utf8(name).expect("names are checked before they are kept"));
            let has_room = output.count < output.limit && output.bytes.len() < output.most_bytes;
            if !has_room || !cursor.starts_with(prefix) {
                return Break(Stop::EndOfPage);
            }
            let packed = Packed(value);
            output.count += 1;
            codec::append(Bytes::new(cursor.as_bytes()), output.bytes);
            view.append_attributes(packed, output.bytes);
            match output.is_full {
                true => output.bytes.extend_from_slice(packed.details()),
                false => charge_for_details(packed),
            }
            packed.contents().map_or(Continue(()), |it| Break(Stop::Directory(it)))
        });
        stop.break_value().unwrap_or(Stop::EndOfRange)
    }

    /// Goes into the directory that the cursor names.
    fn enter(&mut self, directory: DirectoryId) {
        work::report(DIRECTORY_NS);
        self.cursor.push('/');
        self.above.push(std::mem::replace(&mut self.here, (directory, self.cursor.len())));
    }

    /// Goes past the present directory, unless that is the scanned one.
    fn leave(&mut self) -> Option<()> {
        let (_, name_at) = std::mem::replace(&mut self.here, self.above.pop()?);
        self.cursor.truncate(name_at - 1);
        self.cursor.push(PAST_SUBTREE);
        Some(())
    }

    /// Goes to the start of the next range. A boundary may hold a slash, which a part of a cursor
    /// cannot. The character after `/` then takes its place, and no name lies between the two.
    fn skip_to(&mut self, boundary: &str) {
        self.cursor.truncate(self.here.1);
        match boundary.split_once('/') {
            Some((stem, _)) => self.cursor.extend([stem, "0"]),
            None => self.cursor.push_str(boundary),
        }
    }
}
