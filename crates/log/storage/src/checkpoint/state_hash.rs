//! The file in which a replica records a recent hash of its state, to check its next replay against.
//!
//! Replicas compare hashes with each other, but that finds nothing if all of them replay the log
//! in the same wrong way. The record is only a check, so it is written in place and never synced.
//! One that is torn, missing, out of date or another replica's costs that check and nothing else.

use std::io;

use gridlog_protocol::wire::status::StateHash;

use super::Origin;
use super::note::Note;
use crate::Fs;
use crate::frame::Format;

pub const NAME: &str = "state-hash";
const NOTE: Note = Note { name: NAME, format: Format { kind: *b"statehsh", version: 3 } };

/// Replaces the record. On a full disk it may be lost.
pub fn record(folder: &impl Fs, origin: Origin, hash: StateHash) -> io::Result<()> {
    NOTE.write(folder, &(origin, hash))
}

/// The record, if there is one of `origin` that can be read.
pub fn recorded(folder: &impl Fs, origin: Origin) -> io::Result<Option<StateHash>> {
    let record: Option<(Origin, StateHash)> = NOTE.read(folder)?;
    Ok(record.filter(|&(found, _)| found == origin).map(|(_, hash)| hash))
}

/// Deletes the record, if there is one.
pub fn forget(folder: &impl Fs) -> io::Result<()> {
    if folder.list()?.iter().any(|name| name == NAME) {
        folder.remove(NAME)?;
        folder.sync_dir().map_err(super::fatal)?;
    }
    Ok(())
}
