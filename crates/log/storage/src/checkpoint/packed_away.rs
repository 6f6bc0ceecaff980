//! The file in which a replica records how much larger its journal is once unpacked.
//!
//! The snapshots may grow by that much too, and the sizes of the files do not show it. So an acceptor on the same
//! disk reads it here, also while the replica is down. The file is absent while no slot of the journal is packed.
//! It is not synced, so after a power cut it may be out of date or unreadable.

use std::io;

use gridlog_protocol::Slot;
use serde::{Deserialize, Serialize};

use super::note::Note;
use crate::Fs;
use crate::frame::Format;

pub const NAME: &str = "packed-away";
const NOTE: Note = Note { name: NAME, format: Format { kind: *b"packaway", version: 1 } };

/// The journal's slots up to `through` would take `bytes` more if none were packed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedAway {
    pub through: Slot,
    pub bytes: u64,
}

/// Replaces the record, or removes it. On a full disk it may be lost.
pub fn record(folder: &impl Fs, record: Option<PackedAway>) -> io::Result<()> {
    match record {
        Some(record) => NOTE.write(folder, &record),
        None if folder.list()?.iter().any(|name| name == NAME) => folder.remove(NAME),
        None => Ok(()),
    }
}

/// A record that cannot be read covers no slot.
pub(super) fn recorded(folder: &impl Fs) -> PackedAway {
    NOTE.read(folder).ok().flatten().unwrap_or_default()
}
