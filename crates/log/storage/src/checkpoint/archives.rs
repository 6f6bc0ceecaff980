//! The file in which a replica records the archives that follow it.
//!
//! After a restart it keeps its journal for them, although their archivers have yet to say how far they have come.
//! The file is not synced, but it changes only when an archive comes or goes.

use std::collections::BTreeSet;
use std::io;

use super::note::Note;
use crate::Fs;
use crate::frame::Format;

const NOTE: Note = Note { name: "archives", format: Format { kind: *b"archives", version: 1 } };

/// Replaces the record. On a full disk it may be lost.
pub fn record(folder: &impl Fs, ids: &BTreeSet<u64>) -> io::Result<()> {
    NOTE.write(folder, ids)
}

/// A record that cannot be read names no archive.
pub fn recorded(folder: &impl Fs) -> BTreeSet<u64> {
    NOTE.read(folder).ok().flatten().unwrap_or_default()
}
