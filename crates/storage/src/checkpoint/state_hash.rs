//! The file in which a replica records a recent hash of its state, to check its next replay against.
//!
//! Replicas compare hashes with each other, but that finds nothing if all of them replay the log
//! in the same wrong way. The record is only a check, so it is written in place and never synced.
//! One that is torn, missing, out of date or another replica's costs that check and nothing else.

use std::io;

use gridlog_protocol::wire::status::StateHash;

use super::Origin;
use crate::frame::{self, Format, Salt};
use crate::fs::{is_out_of_space, is_unreadable};
use crate::{File, Fs};

pub const NAME: &str = "state-hash";
const FORMAT: Format = Format { kind: *b"statehsh", version: 2 };

/// Replaces the record. On a full disk it may be lost.
pub fn record(folder: &impl Fs, origin: Origin, hash: StateHash) -> io::Result<()> {
    let file = match folder.open(NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => folder.create(NAME),
        opened => opened,
    };
    match file.and_then(|file| file.write_at(0, &FORMAT.encode(&(origin, hash)))) {
        Err(error) if is_out_of_space(&error) => Ok(()),
        // A part of an unreadable page cannot be written. The next record gets a new file.
        Err(error) if is_unreadable(&error) => folder.remove(NAME),
        outcome => outcome,
    }
}

/// The record, if there is one of `origin` that can be read.
pub fn recorded(folder: &impl Fs, origin: Origin) -> io::Result<Option<StateHash>> {
    // The end of a longer record that was written over may follow this one.
    let decode = |file: Vec<u8>| {
        let (salt, rest): (Salt, _) = FORMAT.split(&file).ok()?;
        let (found, hash): (Origin, _) =
            gridlog_protocol::codec::decode(frame::split(salt, rest).ok()?.0).ok()?;
        (found == origin).then_some(hash)
    };
    match folder.read_file(NAME) {
        Err(error) if is_unreadable(&error) => Ok(None),
        file => Ok(file?.and_then(decode)),
    }
}
