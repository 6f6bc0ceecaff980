//! Scratch files for the chosen slots that a replica cannot apply yet, and has no memory for.
//!
//! They count as no copy of anything. So they are never synced, and the next process removes them.

use std::io;

use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{Epoch, Slot, Ticket};

use crate::frame::Format;
use crate::fs::{is_out_of_space, is_unreadable};
use crate::{File, Fs};

pub(super) const PREFIX: &str = "spool-";
const FORMAT: Format = Format { kind: *b"spooling", version: 1 };

/// Chosen slots in increasing order, each with the epoch that chose it. There may be gaps.
pub type Slots = Vec<(Slot, Epoch, Value)>;

/// Writes a page. Returns false if the disk has no room.
pub fn write(folder: &impl Fs, page: Ticket, slots: &Slots) -> io::Result<bool> {
    match folder.create(&name(page)).and_then(|file| file.write_at(0, &FORMAT.encode(slots))) {
        Err(error) if is_out_of_space(&error) => remove(folder, page).map(|()| false),
        written => written.map(|()| true),
    }
}

/// Reads a page and removes it. One that is damaged has no slots.
pub fn take(folder: &impl Fs, page: Ticket) -> io::Result<Slots> {
    let file = match folder.read_file(&name(page)) {
        Err(error) if is_unreadable(&error) => None,
        file => file?,
    };
    remove(folder, page)?;
    Ok(file.and_then(|file| FORMAT.decode(&file).ok()).unwrap_or_default())
}

pub fn remove(folder: &impl Fs, page: Ticket) -> io::Result<()> {
    match folder.remove(&name(page)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}

/// Removes what an earlier process has left.
pub fn clear(folder: &impl Fs) -> io::Result<()> {
    folder.list()?.iter().filter(|it| it.starts_with(PREFIX)).try_for_each(|it| folder.remove(it))
}

fn name(page: Ticket) -> String {
    format!("{PREFIX}{}", page.0)
}
