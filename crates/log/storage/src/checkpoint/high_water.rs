//! The file in which a replica records the highest slot that has been durable on its disk.
//!
//! A journal that has lost its last save or its last files looks like one that never had them. This
//! record tells the two apart. It is written after the journal's sync, so it is never too high. It
//! is not synced itself, so after a power cut it may be too low.

use std::io;

use gridlog_protocol::Slot;

use super::Origin;
use super::note::Note;
use crate::Fs;
use crate::frame::Format;

pub const NAME: &str = "high-water";
const NOTE: Note = Note { name: NAME, format: Format { kind: *b"hiwaterm", version: 1 } };

/// Replaces the record. On a full disk it may be lost.
pub fn record(folder: &impl Fs, origin: Origin, durable: Slot) -> io::Result<()> {
    NOTE.write(folder, &(origin, durable))
}

/// The recorded slot of `origin`, or zero. If the other files name no log, those that did may be the
/// ones that are missing, so a record of any log counts.
pub fn recorded(folder: &impl Fs, origin: Origin) -> io::Result<Slot> {
    let record: Option<(Origin, Slot)> = NOTE.read(folder)?;
    let is_ours = |found: Origin| found == Origin { log: origin.log.or(found.log), ..origin };
    Ok(record.filter(|&(found, _)| is_ours(found)).map(|(_, slot)| slot).unwrap_or_default())
}
