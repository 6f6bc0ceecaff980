//! The file that says which state machine a checkpoint belongs to.
//!
//! The data folder's identity says so too, but a checkpoint can be moved between folders.

use std::io;

use gridlog_protocol::MachineId;

use crate::Fs;
use crate::frame::{BadFrame, Format};
use crate::fs::is_unreadable;

pub(super) const NAME: &str = "machine";
const FORMAT: Format = Format { kind: *b"machine ", version: 2 };

/// Labels the checkpoint in `folder` as `machine`'s. If it is another machine's, this fails and
/// changes nothing. A label that is damaged or unreadable is written again.
pub fn claim_for(machine: MachineId, folder: &impl Fs) -> io::Result<()> {
    let file = match folder.read_file(NAME) {
        Err(error) if is_unreadable(&error) => None,
        file => file?,
    };
    match file.map(|file| FORMAT.decode::<MachineId>(&file)) {
        Some(Ok(found)) => found
            .must_be(machine)
            .map_err(|mismatch| io::Error::other(format!("the checkpoint {mismatch}"))),
        Some(Err(other_release @ BadFrame::UnknownVersion { .. })) => Err(other_release.into()),
        Some(Err(_)) | None => folder.replace_file(NAME, &FORMAT.encode(&machine)),
    }
}
