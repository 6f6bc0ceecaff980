//! The versions of entries that have not changed since format 3.
//!
//! Such an entry stores a count of its changes, which other entries share. Renaming a directory
//! touches nothing below it, so it could bring an entry to a path where another had the same count.
//! An old entry therefore shows the position at which a directory above it was last renamed, if
//! there has been such a rename in format 4. That position exceeds every version shown before it.
//!
//! **Invariant: a partition that owns a range of a split directory knows the latest rename of that
//! directory and of those above it.** Every holder takes part in a rename, and notes it in its
//! placeholder. A range transfer brings the position along, and the placeholder of the range's
//! directory notes it for all above.

use std::cell::OnceCell;

use gridlog_machine::codec;

use super::Namespace;
use crate::api::Attributes;
use crate::path::Path;
use crate::store::{DirectoryId, Packed, Record, Store};

/// Shows the entries of one directory as clients see them.
pub struct View<'a> {
    store: &'a Store,
    directory: DirectoryId,
    log_ms: u64,
    /// It is looked up for the first old entry, so that others do not pay for it.
    moved_at: OnceCell<u64>,
}

impl View<'_> {
    /// The least version that the entry shows.
    #[inline]
    fn floor(&self, packed: Packed<'_>) -> u64 {
        let look_up = || self.store.moved_at(self.directory);
        if packed.is_format_3() { *self.moved_at.get_or_init(look_up) } else { 0 }
    }

    /// Whether the stored bytes are the encoded [`Attributes`].
    #[inline]
    pub fn can_copy(&self, packed: Packed<'_>) -> bool {
        packed.is_just_attributes() && self.floor(packed) == 0
    }

    pub fn attributes(&self, packed: Packed<'_>) -> Attributes {
        let stored = packed.unpack().attributes(self.log_ms);
        Attributes { version: stored.version.max(self.floor(packed)), ..stored }
    }

    #[inline]
    pub fn append_attributes(&self, packed: Packed<'_>, to: &mut Vec<u8>) {
        match self.floor(packed) {
            0 => packed.append_attributes(self.log_ms, to),
            _ => codec::append(&self.attributes(packed), to),
        }
    }
}

impl Namespace {
    #[inline]
    pub(super) fn view(&self, directory: DirectoryId, log_ms: u64) -> View<'_> {
        View { store: &self.store, directory, log_ms, moved_at: OnceCell::new() }
    }

    /// A record of `directory`, with the version that clients see.
    #[inline]
    pub(super) fn shown(&self, directory: DirectoryId, stored: &Record) -> Record {
        let floor = if stored.is_format_3 { self.store.moved_at(directory) } else { 0 };
        Record { version: stored.version.max(floor), ..stored.clone() }
    }

    /// Notes a rename of the directory at `path`, or of one above it, if a placeholder stands for it.
    pub(super) fn note_move(&mut self, path: Path<'_>, moved_at: u64) {
        let entry = self.store.locate(path).ok().and_then(|place| place.occupant);
        let is_behind = |record: &Record| record.is_placeholder() && record.moved_at < moved_at;
        if let Some(placeholder) = entry.map(|entry| entry.record).filter(is_behind) {
            self.set_entry(path, Some(&Record { moved_at, ..placeholder }));
        }
    }
}
