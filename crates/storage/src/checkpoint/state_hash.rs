//! The file in which a replica records a recent hash of its state, to check its next replay against.
//!
//! Replicas compare hashes with each other, but that finds nothing if all of them replay the log
//! in the same wrong way. The record is only a check, so it is written in place and never synced.
//! One that is torn, missing or out of date costs that check and nothing else.

use std::io;

use gridlog_protocol::wire::status::StateHash;

use crate::frame::{self, Format, Salt};
use crate::fs::is_out_of_space;
use crate::{File, Fs};

pub const NAME: &str = "state-hash";
const FORMAT: Format = Format { kind: *b"statehsh", version: 1 };

/// Replaces the record. On a full disk it may be lost.
pub fn record(folder: &impl Fs, hash: StateHash) -> io::Result<()> {
    let file = match folder.open(NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => folder.create(NAME),
        opened => opened,
    };
    match file.and_then(|file| file.write_at(0, &FORMAT.encode(&hash))) {
        Err(error) if is_out_of_space(&error) => Ok(()),
        outcome => outcome,
    }
}

/// The record, if there is one that can be read.
pub fn recorded(folder: &impl Fs) -> io::Result<Option<StateHash>> {
    // The end of a longer record that was written over may follow this one.
    let decode = |file: Vec<u8>| {
        let (salt, rest): (Salt, _) = FORMAT.split(&file).ok()?;
        gridlog_protocol::codec::decode(frame::split(salt, rest).ok()?.0).ok()
    };
    Ok(folder.read_file(NAME)?.and_then(decode))
}
