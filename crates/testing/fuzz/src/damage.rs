//! Turns a fuzzer's input into damage to a genuine disk.
//!
//! Random bytes would never get past the first checksum. So some of the damage is done inside a
//! frame whose checksum is then put right, which is worse than any disk does.

use std::ops::Range;

use gridlog_storage::frame::{self, HEADER_BYTES, PREAMBLE_BYTES, Salt};
use gridlog_storage::fs::Snapshot;
use gridlog_storage::{Fs, MemFs};

pub struct Pristine {
    files: Snapshot,
    frames: Vec<Frame>,
}

struct Frame {
    file: String,
    salt: Salt,
    place: Range<usize>,
}

impl Pristine {
    pub fn of(disk: &MemFs) -> Pristine {
        let files = disk.snapshot();
        let page_bytes = disk.page_bytes() as usize;
        let frames =
            files.0.iter().flat_map(|(name, bytes)| frames(name, bytes, page_bytes)).collect();
        Pristine { files, frames }
    }

    /// Each five bytes of `input` are one blow: its kind, a frame, an offset and a byte.
    pub fn damaged(&self, input: &[u8]) -> MemFs {
        let mut files = self.files.0.clone();
        for &[kind, which, low, high, byte] in input.as_chunks().0 {
            let Frame { file, salt, place } = &self.frames[usize::from(which) % self.frames.len()];
            let offset = usize::from(u16::from_le_bytes([low, high]));
            let Some(bytes) = files.get_mut(file) else { continue };
            let Some(framed) = bytes.get_mut(place.clone()) else { continue };
            match kind % 16 {
                0 => drop(files.remove(file)),
                1 => bytes.truncate(offset),
                2 => framed[offset % framed.len()] = byte,
                _ => forge(framed, *salt, offset, byte),
            }
        }
        let disk = MemFs::new();
        disk.restore(Snapshot(files));
        disk
    }
}

fn forge(framed: &mut [u8], salt: Salt, offset: usize, byte: u8) {
    let mut payload = framed[HEADER_BYTES..].to_vec();
    if let Some(index) = offset.checked_rem(payload.len()) {
        payload[index] = byte;
    }
    let mut forged = Vec::new();
    frame::append(salt, &mut forged, |bytes| bytes.extend(payload));
    framed.copy_from_slice(&forged);
}

/// Finds each frame's salt by trying what the files make them from: an offset, or a slot. Where
/// there is no frame, the rest of the page is padding.
fn frames(file: &str, bytes: &[u8], page_bytes: usize) -> Vec<Frame> {
    let Some(&own) = bytes.get(..PREAMBLE_BYTES).and_then(<[u8]>::last_chunk) else {
        return vec![];
    };
    let (own, mut found, mut start) = (Salt(u64::from_le_bytes(own)), Vec::new(), 0);
    while start < bytes.len() {
        let by_slot = (0..1000).flat_map(|slot| [Salt(slot), own.at(slot)]);
        let mut salts = [own.at(start as u64)].into_iter().chain(by_slot);
        let opens = |salt| Some((salt, frame::split(salt, &bytes[start..]).ok()?.1.len()));
        let Some((salt, rest)) = salts.find_map(opens) else {
            start = (start + 1).next_multiple_of(page_bytes);
            continue;
        };
        found.push(Frame { file: file.into(), salt, place: start..bytes.len() - rest });
        start = bytes.len() - rest;
    }
    assert!(found.len() != 1, "{file} is salted in a way that is not tried here");
    found
}
