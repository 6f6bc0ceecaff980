//! The recursive list.
//!
//! Entries come in [walk order](walk_order). A *cursor* is a place in that order: a path relative to the
//! scanned directory, whose parts need not be names. So `a/` is just after the entry `a`, and
//! `a\u{1}` just after all that is below it.
//!
//! **Invariant: no write decodes as a scan.** [`Op`]'s own decoder refuses one, as release 0.3 does,
//! and only [`Scan::decode`] reads it. So no bytes in the log have changed their effect.

use std::cmp::Ordering;

use gridlog_machine::codec;
use serde::{Deserialize, Deserializer, Serialize, de};
use strum::VariantNames;

use super::{MAX_NAME_BYTES, MAX_PATH_BYTES, Op};
use crate::path::Path;

pub const MAX_SCAN_ENTRIES: u32 = 4000;
/// A page of a scan takes no more entries once it has this many bytes.
pub const SCAN_PAGE_BYTES: usize = 256 << 10;
/// Put after a name, it gives the least string that is greater, since no name has a NUL.
pub const PAST_SUBTREE: char = '\u{1}';

/// The first byte of an encoded [`Op::Scan`].
const VARIANT: u8 = {
    let mut number = 0;
    while !matches!(Op::VARIANTS[number].as_bytes(), b"scan") {
        number += 1;
    }
    number as u8
};

/// Asks for one page of all that is below the directory `path`, at any depth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scan<'a> {
    pub path: &'a str,
    /// The cursor at which the page begins. An entry at that very path is included.
    pub start: &'a str,
    /// Only entries whose relative paths begin with these characters.
    pub prefix: &'a str,
    pub limit: Option<u32>,
}

/// Exactly the entries from the scan's `start` up to `next`, as of one log position. Each is named by its
/// path below the scanned directory. It may be short, or empty, where another partition takes over.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScanPage<Entry> {
    pub entries: Vec<Entry>,
    /// The `start` of the next page, unless this is the last.
    pub next: Option<String>,
}

/// Each directory comes before its entries, and those in the order of their names.
pub fn walk_order(one: &str, other: &str) -> Ordering {
    let (one, other) = (one.as_bytes(), other.as_bytes());
    let shared = one.iter().zip(other).take_while(|(mine, theirs)| mine == theirs).count();
    let rank = |path: &[u8]| path.get(shared).map(|&byte| (byte != b'/', byte));
    rank(one).cmp(&rank(other))
}

impl<'a> Scan<'a> {
    /// The cursor at which the page begins, which is no earlier than the prefix.
    pub fn first_cursor(&self) -> &'a str {
        std::cmp::max_by(self.start, self.prefix, |one, other| walk_order(one, other))
    }

    /// Why it is invalid, if it is.
    pub fn fault(&self) -> Option<&'static str> {
        let has_long_part = |cursor: &str| {
            cursor.split('/').any(|part| without_past_subtree(part).len() > MAX_NAME_BYTES)
        };
        let is_too_deep =
            |cursor: &str| cursor.rfind('/').is_some_and(|it| !is_in_reach(self.path, it));
        let any = |test: &dyn Fn(&str) -> bool| test(self.start) || test(self.prefix);
        Some(if self.path == "/" {
            "a scan stays within one volume; list `/`, and scan each"
        } else if self.limit == Some(0) {
            "a limit is at least 1"
        } else if any(&|cursor| cursor.starts_with('/')) {
            "`start` and `prefix` are relative to `path`, and do not begin with `/`"
        } else if any(&|cursor| cursor.contains('\0') || has_long_part(cursor)) {
            "`start` and `prefix` have no NUL, and at most 255 bytes between two slashes"
        } else if any(&is_too_deep) {
            "the scan has reached a directory whose path is over 4,096 bytes long; \
             rename one above it to a shorter path"
        } else {
            return None;
        })
    }

    /// A directory and a name in it, whose owner can answer. The directory need not exist.
    pub fn first_place(&self) -> (String, &'a str) {
        let (mut directory, mut rest) = (self.path.to_owned(), self.first_cursor());
        while let Some((name, below)) = rest.split_once('/') {
            if !Path::parse(&directory).is_ok_and(|it| it.can_hold(name)) {
                return (directory, without_past_subtree(name));
            }
            directory.extend(["/", name]);
            rest = below;
        }
        (directory, without_past_subtree(rest))
    }

    /// The scan that `query` is, if it is one.
    #[inline]
    pub fn decode(query: &'a [u8]) -> Option<Op<'a>> {
        let (scan, is_full) = codec::decode(query.strip_prefix(&[VARIANT])?).ok()?;
        Some(Op::Scan { scan, is_full })
    }
}

/// Whether a client could name a directory whose path below `top` has so many bytes.
pub fn is_in_reach(top: &str, relative_bytes: usize) -> bool {
    top.len() + 1 + relative_bytes <= MAX_PATH_BYTES
}

/// The cursor past the longest name is a byte too long to be a range's boundary, and so is in that name's range.
fn without_past_subtree(part: &str) -> &str {
    part.strip_suffix(PAST_SUBTREE).filter(|it| it.len() == MAX_NAME_BYTES).unwrap_or(part)
}

pub(super) fn refuse<'a, D: Deserializer<'a>>(_: D) -> Result<Scan<'a>, D::Error> {
    Err(de::Error::custom("a scan is not a command"))
}
