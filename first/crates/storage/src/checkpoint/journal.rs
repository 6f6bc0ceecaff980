//! The slots that have been applied since the base.
//!
//! Unlike a vote, a slot here can be had again from the acceptors or from a peer. So a torn tail,
//! damage and slots that were never written are all one thing: the place where the journal ends.

use std::collections::VecDeque;
use std::io::{self, BufReader};

use gridlog_protocol::value::Value;
use gridlog_protocol::{Slot, codec};

use super::{fatal, is_damage};
use crate::frame::{self, BadFrame, Format, HEADER_BYTES, PREAMBLE_BYTES, Salt};
use crate::fs::{Reader, is_out_of_space};
use crate::{File, Fs};

const FORMAT: Format = Format { kind: *b"gljournl", version: 1 };
const PREFIX: &str = "journal-";
/// A segment is indexed at about this many places.
const LANDMARKS: u64 = 256;
const READ_BUFFER_BYTES: usize = 256 << 10;

pub struct Journal<F: Fs> {
    fs: F,
    segment_bytes: u64,
    base: Slot,
    /// In order, and all synced. There may be gaps between them.
    segments: VecDeque<Segment>,
    /// The last segment, if it may still grow.
    open: Option<F::File>,
}

/// A file of consecutive slots.
struct Segment {
    first: Slot,
    last: Slot,
    bytes: u64,
    /// The offsets of some of its slots, the first among them.
    landmarks: Vec<(Slot, u64)>,
}

/// Consecutive slots.
#[derive(Debug, PartialEq)]
pub struct Page {
    pub values: Vec<Value>,
    /// The journal also has the slot that follows.
    pub more: bool,
}

impl<F: Fs> Journal<F> {
    /// Hands `replay` each slot after `base`, in order, as far as there is no gap.
    pub fn open(
        fs: F,
        base: Slot,
        segment_bytes: u64,
        mut replay: impl FnMut(Slot, Value),
    ) -> io::Result<Self> {
        let first_of = |name: &String| name.strip_prefix(PREFIX)?.parse().ok().map(Slot);
        let firsts: Vec<Slot> = fs.list()?.iter().filter_map(first_of).collect();
        let mut journal =
            Journal { fs, segment_bytes, base, segments: VecDeque::new(), open: None };
        let mut through = base;
        for (index, &first) in firsts.iter().enumerate() {
            let superseded = firsts.get(index + 1).is_some_and(|&next| next <= base.next());
            let mut segment = Segment::new(first);
            if first <= through.next() && !superseded {
                journal.recover(&mut segment, |slot, value| {
                    if slot > through {
                        through = slot;
                        replay(slot, value);
                    }
                })?;
            }
            if segment.last >= first && segment.last > base {
                journal.segments.push_back(segment);
            } else {
                journal.fs.remove(&name(first))?;
            }
        }
        journal.fs.sync_dir().map_err(fatal)?;
        Ok(journal)
    }

    /// Reads as much of a segment as is sound.
    fn recover(&self, segment: &mut Segment, mut each: impl FnMut(Slot, Value)) -> io::Result<()> {
        let file = self.fs.open(&name(segment.first))?;
        // If only the process died, some of what is about to be read may not be durable yet.
        file.sync().map_err(fatal)?;
        let read = FORMAT.read(&mut Reader { file: &file, offset: 0 }).and_then(|_| {
            let mut records = Records::new(&file, segment.first, segment.bytes);
            while let Some((slot, value)) = records.next()? {
                segment.extend(records.offset, self.segment_bytes);
                each(slot, value);
            }
            Ok(())
        });
        read.or_else(|error| {
            if !is_damage(&error) {
                return Err(error);
            }
            tracing::info!("{} ends after slot {}: {error}", name(segment.first), segment.last);
            Ok(())
        })
    }

    /// A restart would get this far.
    pub fn durable(&self) -> Slot {
        self.segments.iter().fold(self.base, |through, segment| {
            if segment.first <= through.next() { through.max(segment.last) } else { through }
        })
    }

    pub fn base(&self) -> Slot {
        self.base
    }

    /// About how much has been written since the base.
    pub fn bytes(&self) -> u64 {
        let after_base = |segment: &Segment| segment.bytes - segment.landmark(self.base.next()).1;
        self.segments.iter().map(after_base).sum()
    }

    /// Writes and syncs slots, which must rise but may skip. What the disk has no room for is
    /// skipped too.
    pub fn append(&mut self, slots: &[(Slot, Value)]) -> io::Result<()> {
        let mut rest = &slots[slots.partition_point(|(slot, _)| *slot <= self.base)..];
        while !rest.is_empty() {
            match self.append_run(rest) {
                Ok(taken) => rest = &rest[taken..],
                Err(error) if is_out_of_space(&error) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Writes as many of the slots as belong in one segment, and says how many that was.
    fn append_run(&mut self, slots: &[(Slot, Value)]) -> io::Result<usize> {
        let (first, limit) = (slots[0].0, self.segment_bytes);
        let follows = |last: &Segment| last.last.next() == first && last.bytes < limit;
        let open = self.open.take().filter(|_| self.segments.back().is_some_and(follows));
        let is_new = open.is_none();
        let (file, offset, mut bytes) = match open.zip(self.segments.back()) {
            Some((file, segment)) => (file, segment.bytes, Vec::new()),
            None => (self.fs.create(&name(first))?, 0, FORMAT.preamble(Salt::default())),
        };
        let mut ends = Vec::new();
        for (slot, value) in slots {
            if *slot != first.plus(ends.len() as u64) || ends.last() >= Some(&limit) {
                break;
            }
            frame::append_value(Salt(slot.0), &mut bytes, value);
            ends.push(offset + bytes.len() as u64);
        }
        if let Err(error) = file.write_at(offset, &bytes) {
            let undone = if is_new { self.fs.remove(&name(first)) } else { file.truncate(offset) };
            return undone.and(Err(error));
        }
        file.sync().map_err(fatal)?;
        if is_new {
            self.fs.sync_dir().map_err(fatal)?;
            self.segments.push_back(Segment::new(first));
        }
        let segment = self.segments.back_mut().expect("it was open, or has just been added");
        ends.iter().for_each(|&end| segment.extend(end, limit));
        self.open = Some(file);
        Ok(ends.len())
    }

    /// Forgets the segments that a new, durable base has made needless. Removing files is slow, so
    /// that is left to the returned closure.
    pub fn advance_base(&mut self, base: Slot) -> impl FnOnce() -> io::Result<()> + use<F> {
        self.base = base;
        let needless = self.segments.iter().take_while(|segment| segment.last <= base).count();
        let names: Vec<_> = self.segments.drain(..needless).map(|old| name(old.first)).collect();
        if self.segments.is_empty() {
            self.open = None;
        }
        let fs = self.fs.clone();
        move || names.iter().try_for_each(|name| fs.remove(name))
    }

    /// About `max_bytes` of the slots that follow `after`, or `None` if the next is not here.
    pub fn read_after(&self, after: Slot, max_bytes: u64) -> io::Result<Option<Page>> {
        let Some(segment) = self.segment_of(after.next()) else { return Ok(None) };
        let file = self.fs.open(&name(segment.first))?;
        let (landmark, offset) = segment.landmark(after.next());
        let mut records = Records::new(&file, landmark, offset);
        let (mut values, mut bytes) = (Vec::new(), 0);
        while records.slot <= segment.last && (values.is_empty() || bytes < max_bytes) {
            let (slot, value) = records.next()?.ok_or(BadFrame::Truncated)?;
            if slot > after {
                bytes += value.size_bytes() as u64;
                values.push(value);
            }
        }
        Ok(Some(Page { values, more: self.segment_of(records.slot).is_some() }))
    }

    fn segment_of(&self, slot: Slot) -> Option<&Segment> {
        self.segments.iter().find(|segment| (segment.first..=segment.last).contains(&slot))
    }
}

impl Segment {
    fn new(first: Slot) -> Segment {
        let bytes = PREAMBLE_BYTES as u64;
        Segment { first, last: first.previous(), bytes, landmarks: vec![(first, bytes)] }
    }

    /// Takes note of one more slot, which ends at `end`.
    fn extend(&mut self, end: u64, segment_bytes: u64) {
        self.last = self.last.next();
        if self.bytes - self.landmark(self.last).1 > segment_bytes / LANDMARKS {
            self.landmarks.push((self.last, self.bytes));
        }
        self.bytes = end;
    }

    /// The best place from which to read on to `slot`.
    fn landmark(&self, slot: Slot) -> (Slot, u64) {
        self.landmarks[self.landmarks.partition_point(|&(at, _)| at <= slot).saturating_sub(1)]
    }
}

/// Reads a segment's records. Each is salted with its slot, so none can pass for another.
struct Records<'a, D> {
    reader: BufReader<Reader<'a, D>>,
    /// Of the next record.
    slot: Slot,
    offset: u64,
    payload: Vec<u8>,
}

impl<'a, D: File> Records<'a, D> {
    fn new(file: &'a D, slot: Slot, offset: u64) -> Self {
        let reader = BufReader::with_capacity(READ_BUFFER_BYTES, Reader { file, offset });
        Records { reader, slot, offset, payload: Vec::new() }
    }

    fn next(&mut self) -> io::Result<Option<(Slot, Value)>> {
        let slot = self.slot;
        if !frame::read(Salt(slot.0), &mut self.reader, &mut self.payload)? {
            return Ok(None);
        }
        let value = codec::decode(&self.payload).map_err(|_| BadFrame::Damaged)?;
        self.slot = slot.next();
        self.offset += (HEADER_BYTES + self.payload.len()) as u64;
        Ok(Some((slot, value)))
    }
}

fn name(first: Slot) -> String {
    format!("{PREFIX}{:020}", first.0)
}
