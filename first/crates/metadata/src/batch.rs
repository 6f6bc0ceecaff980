//! Packs many new entries into one [`Op::Import`].

use gridlog_protocol::codec;
use gridlog_protocol::frontend::MAX_COMMAND_BYTES;
use serde::{Deserialize, Serialize};

use crate::api::{Kind, Op};

/// Room for the operation's tag, its count and its two lengths.
const HEADER_BYTES: usize = 16;

/// A file or directory to import. What is `None` gets its usual default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewEntry<'a> {
    pub name: &'a str,
    pub kind: Kind,
    /// Must be zero for a directory.
    pub size: u64,
    pub mode: Option<u32>,
    pub owner: Option<u32>,
    pub mtime_ms: Option<u64>,
}

impl<'a> NewEntry<'a> {
    pub fn file(name: &'a str, size: u64) -> Self {
        NewEntry { name, kind: Kind::File, size, mode: None, owner: None, mtime_ms: None }
    }

    pub fn directory(name: &'a str) -> Self {
        NewEntry { kind: Kind::Directory, ..NewEntry::file(name, 0) }
    }
}

/// The parts of an import, appended one after another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImportItem<'a> {
    /// The whole path of the directory that the next entries go in. At first it is the volume.
    In(&'a str),
    Entry(NewEntry<'a>),
}

/// Builds an import for one volume. A directory must come before what is in it, in this batch or
/// in one that has been answered. Entries of one directory pack best side by side.
///
/// ```
/// use gridlog_metadata::{ImportBatch, NewEntry};
///
/// let mut batch = ImportBatch::new("/acme");
/// assert!(batch.push("/acme", NewEntry::directory("logs")));
/// assert!(batch.push("/acme/logs", NewEntry::file("monday", 4096)));
/// assert_eq!(batch.op().width(), 2);
/// ```
#[derive(Clone, Debug)]
pub struct ImportBatch {
    volume: String,
    directory: String,
    count: u32,
    items: Vec<u8>,
}

impl ImportBatch {
    /// `volume` is a path, such as `/acme`.
    pub fn new(volume: &str) -> Self {
        ImportBatch { volume: volume.into(), directory: volume.into(), count: 0, items: Vec::new() }
    }

    /// Adds `entry` to the directory at the path `directory`. If the batch is full it adds nothing
    /// and returns false: send it, [`clear`](Self::clear) it and push again.
    #[must_use]
    pub fn push(&mut self, directory: &str, entry: NewEntry<'_>) -> bool {
        let before = self.items.len();
        let moved = directory != self.directory;
        if moved {
            codec::append(&ImportItem::In(directory), &mut self.items);
        }
        codec::append(&ImportItem::Entry(entry), &mut self.items);
        if HEADER_BYTES + self.volume.len() + self.items.len() > MAX_COMMAND_BYTES {
            self.items.truncate(before);
            return false;
        }
        if moved {
            directory.clone_into(&mut self.directory);
        }
        self.count += 1;
        true
    }

    pub fn len(&self) -> usize {
        self.count as usize
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn op(&self) -> Op<'_> {
        Op::Import { path: &self.volume, count: self.count, items: &self.items }
    }

    pub fn clear(&mut self) {
        self.directory.clone_from(&self.volume);
        self.count = 0;
        self.items.clear();
    }
}
