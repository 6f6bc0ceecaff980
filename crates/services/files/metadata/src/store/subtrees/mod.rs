//! Bulk operations on a range of one directory's children, with everything below them. They move
//! entries between partitions, in a range transfer or in the rename of a small directory.
//!
//! ```text
//! subtrees  = directory…
//! directory = entry… │ the empty name
//! entry     = name │ length and record │ contents, for a directory
//! ```
//!
//! The first directory is the range itself. The others follow breadth first, so no bytes can
//! describe a cycle, and nothing here recurses on the depth. The bytes depend only on the logical
//! contents, so every replica exports the same ones.
//!
//! What is below a split directory belongs to the owners of its ranges, so only its entry is
//! exported. Inserting and removing leave that entry to the caller, who exchanges it with a
//! placeholder. Only a child of the range's own directory can be split, since every ancestor of a
//! split directory is split.

mod export;
mod files;
mod insert;
mod parse;
mod remove;
mod sizes;
#[cfg(test)]
mod tests;

use std::ops::Bound;

use serde::{Deserialize, Serialize};

use super::checkpoint::Limits;
pub use export::{ExportSize, Extent};
pub use parse::Subtrees;

/// Some neighbouring names in a directory, whether or not they exist.
#[derive(Clone, Copy, Debug)]
pub struct Names<'a> {
    start: &'a str,
    end: Bound<&'a str>,
}

impl<'a> Names<'a> {
    /// From `start` up to but not including `end`. The empty name is before all others.
    pub fn range(start: &'a str, end: Option<&'a str>) -> Self {
        Names { start, end: end.map_or(Bound::Unbounded, Bound::Excluded) }
    }

    pub fn only(name: &'a str) -> Self {
        Names { start: name, end: Bound::Included(name) }
    }

    pub fn bounds(self) -> (Bound<&'a str>, Bound<&'a str>) {
        (Bound::Included(self.start), self.end)
    }

    #[inline]
    fn ends_before(self, name: &[u8]) -> bool {
        match self.end {
            Bound::Included(last) => name > last.as_bytes(),
            Bound::Excluded(end) => name >= end.as_bytes(),
            Bound::Unbounded => false,
        }
    }
}

/// What follows a directory's record.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Contents {
    /// Its entries come later in the same bytes.
    Follow(Limits),
    /// It is split, so its entries and limits stay where they are.
    Stay,
}

fn to_name(name: &[u8]) -> String {
    String::from_utf8(name.to_vec()).expect("names are checked before they are kept")
}
