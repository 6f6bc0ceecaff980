//! One file of the journal, which holds consecutive slots.
//!
//! ```text
//! segment:  preamble | header | save | save | ...
//! save:     a frame for each slot | an empty closing frame | zeros to the end of the page
//! ```
//!
//! A *save* is what one sync makes durable. The next begins on a new page, so no page that holds a
//! synced slot is written again, and neither a power cut nor a failed sync can harm it.

use std::fmt;
use std::io::{self, BufReader, Read, Take};
use std::ops::Range;

use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{LogId, Slot, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::File;
use crate::checkpoint::Owner;
use crate::frame::{self, BadFrame, Format, HEADER_BYTES, PREAMBLE_BYTES, Salt};
use crate::fs::RetryingReader;

/// The version must also rise when the encoding of the log's values changes.
const FORMAT: Format = Format { kind: *b"gljournl", version: 3 };
pub const PREFIX: &str = "journal-";
/// The index of a segment has about this many entries.
const LANDMARKS: u64 = 256;
const READ_BUFFER_BYTES: usize = 256 << 10;
/// Small enough to stay in the processor's cache.
const WRITE_BUFFER_BYTES: usize = 192 << 10;

/// A segment's file name. Names sort by their first slots, and then by age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    pub first: Slot,
    /// Above that of every other segment in the folder, so that a copy replaces nothing.
    pub serial: u64,
    /// It is in the name so that no damage can hide which log the folder holds.
    pub log: Option<LogId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    pub owner: Owner,
    /// The name that it was written under. A reused file has a new name before it has a new header.
    pub name: Name,
    /// Whether it begins with slots that an older segment has too.
    pub is_copy: bool,
}

/// What is known of a segment in memory.
pub struct Segment {
    pub header: Header,
    salt: Salt,
    pub last: Slot,
    /// The first slot that could not be read back, if there is one.
    pub damaged_at: Option<Slot>,
    /// The end of the last save, which is that of a page.
    pub bytes: u64,
    /// The first slot and the offset of the last save that a load read.
    pub last_loaded_save: Option<(Slot, u64)>,
    /// It was taken over at a load without being read, so it may end before `last`.
    pub is_unread: bool,
    /// The size of the slots' frames alone, without padding.
    pub slot_bytes: u64,
    /// How much more the slots would take if none were packed.
    pub packed_away_bytes: u64,
    /// The end of the last slot's frame.
    frames_end: u64,
    /// A sparse index from slots to the offsets from which to read them. It always includes the
    /// first slot.
    landmarks: Vec<Landmark>,
}

#[derive(Clone, Copy)]
pub struct Landmark {
    slot: Slot,
    pub offset: u64,
    /// The segment's counts before this slot.
    pub slot_bytes: u64,
    pub packed_away_bytes: u64,
}

impl Name {
    pub fn parse(name: &str) -> Option<Name> {
        let mut fields = name.strip_prefix(PREFIX)?.splitn(3, '-');
        let (first, serial) = (Slot(fields.next()?.parse().ok()?), fields.next()?.parse().ok()?);
        let log = fields.next().map(str::parse).transpose().ok()?;
        Some(Name { first, serial, log }).filter(|it| first.0 > 0 && it.to_string() == name)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{:020}-{:06}", self.first.0, self.serial)?;
        self.log.iter().try_for_each(|log| write!(f, "-{log}"))
    }
}

impl Header {
    /// Reads the start of a segment. Also gives the salt of its frames, and the offset of the first.
    pub fn read(from: &mut impl Read) -> io::Result<(Header, Salt, u64)> {
        let (salt, mut payload) = (FORMAT.read(from)?, Vec::new());
        if !frame::read(salt, from, &mut payload)? {
            return Err(BadFrame::Truncated.into());
        }
        let header = codec::decode(&payload).map_err(|_| BadFrame::Damaged)?;
        Ok((header, salt, (PREAMBLE_BYTES + HEADER_BYTES + payload.len()) as u64))
    }

    fn encode(&self, salt: Salt) -> Vec<u8> {
        let mut bytes = FORMAT.preamble(salt);
        frame::append_value(salt, &mut bytes, self);
        bytes
    }
}

impl Segment {
    /// A segment that is about to be written, beginning with `first`. Its salt differs from that of
    /// the file's earlier use. It includes the leader's clock, so that a client's command in those
    /// old contents cannot imitate a frame.
    pub fn new(header: Header, first: &Value) -> Segment {
        let salt = Salt(xxh3_64(&codec::encode(&(header, first.stamp))));
        Segment { bytes: 0, ..Segment::empty(header, salt, header.encode(salt).len() as u64) }
    }

    /// Reads the header of the file `name`. No slot is known until [`extend`](Self::extend).
    pub fn open(file: &impl File, owner: Owner, name: Name) -> io::Result<Segment> {
        let (header, salt, offset) = Header::read(&mut RetryingReader { file, offset: 0 })?;
        owner.check(header.owner, &name.to_string())?;
        if header.name != name {
            return Err(BadFrame::Damaged.into());
        }
        Ok(Segment::empty(header, salt, offset))
    }

    fn empty(header: Header, salt: Salt, offset: u64) -> Segment {
        let first = header.name.first;
        Segment {
            header,
            salt,
            last: first.previous(),
            damaged_at: None,
            bytes: offset,
            last_loaded_save: None,
            is_unread: false,
            slot_bytes: 0,
            packed_away_bytes: 0,
            frames_end: offset,
            landmarks: vec![Landmark { slot: first, offset, slot_bytes: 0, packed_away_bytes: 0 }],
        }
    }

    pub fn first(&self) -> Slot {
        self.header.name.first
    }

    pub fn name(&self) -> String {
        self.header.name.to_string()
    }

    /// The last slot that can be read from it.
    pub fn last_sound(&self) -> Slot {
        self.damaged_at.map_or(self.last, |slot| self.last.min(slot.previous()))
    }

    /// Takes note of one more slot, and of where its frame lies.
    pub fn extend(&mut self, value: &Value, frame: Range<u64>, segment_bytes: u64) {
        self.last = self.last.next();
        let Segment { last: slot, frames_end: offset, slot_bytes, packed_away_bytes, .. } = *self;
        if offset - self.landmark(slot).offset > segment_bytes / LANDMARKS {
            self.landmarks.push(Landmark { slot, offset, slot_bytes, packed_away_bytes });
        }
        let packed_away = value.batches().iter().map(|it| it.size_bytes() - it.wire_bytes());
        self.packed_away_bytes += packed_away.sum::<usize>() as u64;
        (self.frames_end, self.slot_bytes) = (frame.end, slot_bytes + frame.end - frame.start);
    }

    /// The last indexed slot at or before `slot`.
    pub fn landmark(&self, slot: Slot) -> Landmark {
        self.landmarks[self.landmarks.partition_point(|it| it.slot <= slot).saturating_sub(1)]
    }

    /// Writes a save of `slots`, until they have a gap or the segment has `limit` bytes of slots.
    /// Returns where the frame of each slot lies, and where the save ends. It does not sync.
    pub fn write(
        &self,
        file: &impl File,
        limit: u64,
        slots: &[(Slot, Value)],
    ) -> io::Result<(Vec<Range<u64>>, u64)> {
        let (mut offset, mut next) = (self.bytes, self.last.next());
        let mut frames: Vec<Range<u64>> = Vec::new();
        let mut bytes = if offset == 0 { self.header.encode(self.salt) } else { Vec::new() };
        for (slot, value) in slots {
            let ends = frames.first().zip(frames.last());
            let is_full = ends.is_some_and(|(a, z)| self.slot_bytes + z.end - a.start >= limit);
            if *slot != next || is_full {
                break;
            }
            if bytes.len() >= WRITE_BUFFER_BYTES {
                // Whole pages only, or the system would read the old contents of a reused file.
                let whole = bytes.len() - bytes.len() % file.page_bytes() as usize;
                file.write_at(offset, &bytes[..whole])?;
                offset += whole as u64;
                bytes.drain(..whole);
            }
            let start = offset + bytes.len() as u64;
            frame::append_value(salt_of(self.salt, next, start), &mut bytes, value);
            frames.push(start..offset + bytes.len() as u64);
            next = next.next();
        }
        frame::append(salt_of(self.salt, next, offset + bytes.len() as u64), &mut bytes, |_| {});
        bytes.resize(bytes.len().next_multiple_of(file.page_bytes() as usize), 0);
        file.write_at(offset, &bytes)?;
        Ok((frames, offset + bytes.len() as u64))
    }

    /// Reads from the last landmark at or before `slot`, and not beyond the offset `end`.
    pub fn records<'a, D: File>(&self, file: &'a D, slot: Slot, end: u64) -> Records<'a, D> {
        let Landmark { slot, offset, .. } = self.landmark(slot);
        let from = RetryingReader { file, offset }.take(end - offset);
        Records {
            reader: BufReader::with_capacity(READ_BUFFER_BYTES, from),
            salt: self.salt,
            page_bytes: file.page_bytes(),
            slot,
            offset,
            save_began: slot,
            payload: Vec::new(),
        }
    }
}

/// A frame verifies only as the one that was written for its slot, at its offset.
fn salt_of(segment: Salt, slot: Slot, offset: u64) -> Salt {
    Salt(segment.0 ^ slot.0).at(offset)
}

/// Reads a segment's slots.
pub struct Records<'a, D> {
    reader: BufReader<Take<RetryingReader<'a, D>>>,
    salt: Salt,
    page_bytes: u64,
    /// The next slot, and the offset of the next frame.
    pub slot: Slot,
    pub offset: u64,
    /// The slot after the last closing frame that was read.
    pub save_began: Slot,
    payload: Vec<u8>,
}

/// Where the readable frames of a segment end.
#[derive(Clone, Copy)]
pub struct End {
    salt: Salt,
    /// The first slot that could not be read, and the offset of its frame.
    slot: Slot,
    offset: u64,
}

impl End {
    /// A reused file has old frames beyond its end, and each must be tried with many slots. These
    /// bound that work, at the price of missing a save that is very far from the damage.
    const MOST_CANDIDATES: usize = 256;
    const MOST_SLOTS: u64 = 1 << 14;

    /// The last slot that could be read.
    pub fn last(self) -> Slot {
        self.slot.previous()
    }

    /// Whether a later page begins a save of this segment. A save is begun only once the one before
    /// it has been synced, so the bad frame is then damage, and not a torn tail.
    pub fn has_later_save(self, file: &impl File) -> io::Result<bool> {
        let (page, size) = (file.page_bytes(), file.size()?);
        let mut candidates = 0;
        for offset in ((self.offset + 1).next_multiple_of(page)..size).step_by(page as usize) {
            let mut header = [0; HEADER_BYTES];
            if file.read_at(offset, &mut header).is_err() || !frame::may_be_header(&header) {
                continue;
            }
            let most_slots = ((offset - self.offset) / HEADER_BYTES as u64).min(End::MOST_SLOTS);
            let salts =
                (0..=most_slots).map(|later| salt_of(self.salt, self.slot.plus(later), offset));
            // The header alone is a truncated frame if the salt is right.
            let mut likely =
                salts.filter(|&it| frame::split(it, &header) == Err(BadFrame::Truncated));
            let read =
                |salt| frame::read(salt, &mut RetryingReader { file, offset }, &mut Vec::new());
            if likely.any(|salt| read(salt).is_ok()) {
                return Ok(true);
            }
            candidates += 1;
            if candidates == End::MOST_CANDIDATES {
                break;
            }
        }
        Ok(false)
    }
}

impl<D: File> Records<'_, D> {
    /// Call it once [`next`](Self::next) has failed.
    pub fn end(&self) -> End {
        End { salt: self.salt, slot: self.slot, offset: self.offset }
    }

    /// Where the frame of the slot that was just read lies.
    pub fn frame(&self) -> Range<u64> {
        self.offset - (HEADER_BYTES + self.payload.len()) as u64..self.offset
    }

    /// The next slot. The end of the file is a bad frame like any other.
    pub fn next(&mut self) -> io::Result<(Slot, Value)> {
        let slot = self.slot;
        loop {
            let salt = salt_of(self.salt, slot, self.offset);
            if !frame::read(salt, &mut self.reader, &mut self.payload)? {
                return Err(BadFrame::Truncated.into());
            }
            self.offset += (HEADER_BYTES + self.payload.len()) as u64;
            if !self.payload.is_empty() {
                break;
            }
            let padding = self.offset.next_multiple_of(self.page_bytes) - self.offset;
            io::copy(&mut self.reader.by_ref().take(padding), &mut io::sink())?;
            (self.offset, self.save_began) = (self.offset + padding, slot);
        }
        let value = codec::decode(&self.payload).map_err(|_| BadFrame::Damaged)?;
        self.slot = slot.next();
        Ok((slot, value))
    }
}
