//! How much room a replica's next checkpoint needs, as another process can tell from its folder.

use std::io::{self, BufRead};

use gridlog_protocol::wire::catch_up::FileId;
use gridlog_protocol::wire::packed::MOST_GAIN;
use gridlog_protocol::{Slot, codec};

use super::packed_away::{self, PackedAway};
use super::{FileReader, files, journal, retained};
use crate::{File, Fs};

/// The room for the snapshots to grow by all that a journal of this size holds.
///
/// The growth counts twice. Only a manifest frees the journal, and a snapshot can be replaced without one:
/// when a busy partition is saved, or a crash interrupts a checkpoint. The next checkpoint must then write
/// the grown file again, beside itself and the whole journal.
pub fn room_to_grow(journal_bytes: u64) -> u64 {
    2 * journal_bytes
}

/// The room to write the largest file in `folder` again, and [for the snapshots to grow](room_to_grow).
/// The replica may be running meanwhile, or be down. Writes nothing.
pub fn room_to_checkpoint(folder: &impl Fs) -> io::Result<u64> {
    let (mut largest, mut taken, mut segments) = (0, 0, Vec::new());
    let mut is_packed = false;
    for name in folder.list()? {
        let bytes = || folder.open(&name).and_then(|file| file.size()).unwrap_or(0);
        match name.as_str() {
            packed_away::NAME => is_packed = true,
            files::DRAFT | files::INCOMING => taken += bytes(),
            name if name.starts_with(files::SPARE) => taken += bytes(),
            name if name.starts_with(retained::PREFIX) => taken += bytes(),
            name if files::parse(name).is_some() => largest = bytes().max(largest),
            name => segments.extend(journal::Name::parse(name).map(|it| (it.first, bytes()))),
        }
    }
    // Segments that the manifest covers are kept for peers or for reuse, and add nothing.
    let covered = manifest_slot(folder).unwrap_or_default();
    let spent = segments.partition_point(|&(first, _)| first <= covered.next()).saturating_sub(1);
    let journal = match is_packed {
        true => unpacked_bytes(&segments[spent..], packed_away::recorded(folder)),
        false => total_bytes(&segments[spent..]),
    };
    Ok((largest + room_to_grow(journal)).saturating_sub(taken))
}

/// `segments` are first slots and sizes. Those that the record does not cover count as packed to the utmost.
fn unpacked_bytes(segments: &[(Slot, u64)], record: PackedAway) -> u64 {
    let recorded = segments.partition_point(|&(first, _)| first <= record.through);
    // The record may be older than the last segment that it reaches.
    let recorded = if recorded < segments.len() { recorded.saturating_sub(1) } else { recorded };
    let (known, unknown) = (total_bytes(&segments[..recorded]), total_bytes(&segments[recorded..]));
    // It may also be older than the manifest.
    (known + record.bytes).min(known * MOST_GAIN as u64) + unknown * MOST_GAIN as u64
}

fn total_bytes(segments: &[(Slot, u64)]) -> u64 {
    segments.iter().map(|&(_, bytes)| bytes).sum()
}

/// The slot is the manifest's first field, so only one block is read.
fn manifest_slot(folder: &impl Fs) -> Option<Slot> {
    let file = folder.open(&files::name(FileId::Manifest)).ok()?;
    let (mut reader, _) = FileReader::new(file, false).ok()?;
    codec::take(&mut reader.fill_buf().ok()?).ok()
}
