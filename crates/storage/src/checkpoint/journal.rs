//! The journal: the slots that have been applied since the manifest's slot, in segment files.
//!
//! Unlike an acceptor's vote, a slot here can be fetched again from the acceptors or from a peer.
//! So a torn tail, damage and slots that were never written are all treated alike: the journal ends
//! there.
//!
//! A segment is *spent* once the manifest covers all its slots. Freeing a large file can stall a
//! disk for all its users, so while there is room, new segments overwrite spent ones. Until then
//! spent segments keep their names, and a restart removes them.

use std::collections::VecDeque;
use std::io::{self, BufReader};

use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{Slot, codec, log_format};

use super::{Pace, fatal, is_damage};
use crate::frame::{self, BadFrame, Format, HEADER_BYTES, PREAMBLE_BYTES, Salt};
use crate::fs::{Reader, is_out_of_space};
use crate::{File, Fs};

const FORMAT: Format = Format { kind: *b"gljournl", version: log_format::VERSION };
pub(super) const PREFIX: &str = "journal-";
/// The index of a segment has about this many entries.
const LANDMARKS: u64 = 256;
const READ_BUFFER_BYTES: usize = 256 << 10;
/// Small enough to stay in the processor's cache.
const WRITE_BUFFER_BYTES: usize = 192 << 10;

/// An open journal. It may have gaps, and only the slots before the first gap after the manifest
/// count as [`durable`](Self::durable).
pub struct Journal<F: Fs> {
    fs: F,
    segment_bytes: u64,
    manifest_slot: Slot,
    /// In order, and all synced. There may be gaps between them.
    segments: VecDeque<Segment>,
    /// The last segment, if it may still grow.
    open: Option<F::File>,
    /// Segments that the manifest covers, waiting to be reused or freed.
    spent: Vec<Segment>,
    recycles: bool,
    /// The slots after this one stay in `segments`, where peers can read them, even once the
    /// manifest covers them.
    kept_after: Slot,
}

/// A file of consecutive slots.
struct Segment {
    first: Slot,
    last: Slot,
    bytes: u64,
    /// A sparse index from slots to file offsets. It always includes the first slot.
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
    /// Opens the journal, and passes `replay` each slot after `manifest_slot`, in order, up to the
    /// first gap. Segments beyond the gap are removed.
    pub fn open(
        fs: F,
        manifest_slot: Slot,
        segment_bytes: u64,
        mut replay: impl FnMut(Slot, Value),
    ) -> io::Result<Self> {
        let first_of = |name: &String| name.strip_prefix(PREFIX)?.parse().ok().map(Slot);
        let firsts: Vec<Slot> = fs.list()?.iter().filter_map(first_of).collect();
        let (segments, spent) = (VecDeque::new(), Vec::new());
        let (recycles, kept_after) = (false, Slot::MAX);
        let mut journal = Journal {
            fs,
            segment_bytes,
            manifest_slot,
            segments,
            open: None,
            spent,
            recycles,
            kept_after,
        };
        let mut through = manifest_slot;
        for (index, &first) in firsts.iter().enumerate() {
            let superseded =
                firsts.get(index + 1).is_some_and(|&next| next <= manifest_slot.next());
            let mut segment = Segment::new(first);
            if first <= through.next() && !superseded {
                journal.recover(&mut segment, |slot, value| {
                    if slot > through {
                        through = slot;
                        replay(slot, value);
                    }
                })?;
            }
            if segment.last >= first && segment.last > manifest_slot {
                journal.segments.push_back(segment);
            } else {
                journal.fs.remove(&name(first))?;
            }
        }
        journal.fs.sync_dir().map_err(fatal)?;
        Ok(journal)
    }

    /// Reads a segment up to its end or its first damaged record.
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
            // This is normal for a segment that overwrote a longer one.
            tracing::debug!("{} ends after slot {}: {error}", name(segment.first), segment.last);
            Ok(())
        })
    }

    /// The last slot that a restart would recover.
    pub fn durable(&self) -> Slot {
        self.segments.iter().fold(self.manifest_slot, |through, segment| {
            if segment.first <= through.next() { through.max(segment.last) } else { through }
        })
    }

    pub fn manifest_slot(&self) -> Slot {
        self.manifest_slot
    }

    /// About how many bytes hold slots after the manifest's.
    pub fn bytes(&self) -> u64 {
        self.bytes_after(self.manifest_slot)
    }

    /// About how many bytes hold slots after `slot`, including any that the manifest covers.
    pub fn bytes_after(&self, slot: Slot) -> u64 {
        let after = |segment: &Segment| segment.bytes - segment.landmark(slot.next()).1;
        self.segments.iter().filter(|segment| segment.last > slot).map(after).sum()
    }

    /// Whether a reader that has the log up to `slot` could continue here, now or once more has
    /// been written.
    pub fn reaches_back_to(&self, slot: Slot) -> bool {
        slot >= self.manifest_slot || self.segment_of(slot.next()).is_some()
    }

    /// Writes and syncs slots, which must be in increasing order but may have gaps. Slots for which
    /// the disk has no room are left out, without an error.
    pub fn append(&mut self, slots: &[(Slot, Value)]) -> io::Result<()> {
        let mut rest = &slots[slots.partition_point(|(slot, _)| *slot <= self.manifest_slot)..];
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
        let (file, offset) = match open.zip(self.segments.back()) {
            Some((file, segment)) => (file, segment.bytes),
            None => (self.begin_segment(first)?, 0),
        };
        let mut ends = Vec::new();
        if let Err(error) = write_run(&file, offset, limit, slots, &mut ends) {
            let undone = if is_new { self.fs.remove(&name(first)) } else { file.truncate(offset) };
            return undone.and(Err(error));
        }
        file.sync().map_err(fatal)?;
        file.evict();
        if is_new {
            self.fs.sync_dir().map_err(fatal)?;
            self.segments.push_back(Segment::new(first));
        }
        let segment = self.segments.back_mut().expect("it was open, or has just been added");
        ends.iter().for_each(|&end| segment.extend(end, limit));
        self.open = Some(file);
        Ok(ends.len())
    }

    /// Creates a segment file, or reuses a spent one. Checksums are salted with the slot, so a
    /// record from the file's earlier use cannot be mistaken for a new one.
    fn begin_segment(&mut self, first: Slot) -> io::Result<F::File> {
        let Some(spent) = self.spent.pop() else { return self.fs.create(&name(first)) };
        match self.fs.rename(&name(spent.first), &name(first)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.fs.create(&name(first)),
            renamed => renamed.and_then(|()| self.fs.open(&name(first))),
        }
    }

    /// The disk space that spent segments take.
    pub fn spent_bytes(&self) -> u64 {
        self.spent.iter().map(|segment| segment.bytes).sum()
    }

    /// Sets whether the disk has room to keep spent segments for reuse.
    pub fn set_recycling(&mut self, has_room: bool) {
        self.recycles = has_room;
    }

    /// Keeps the slots after `after` readable even once the manifest covers them. If the whole
    /// journal would then take more than `most_bytes`, the oldest of those go. A restart drops them
    /// all.
    pub fn keep_past(&mut self, after: Slot, most_bytes: u64) {
        let mut bytes = 0;
        let mut newest_first = self.segments.iter().rev();
        let first_left_out = newest_first.find(|segment| {
            bytes += segment.bytes;
            bytes > most_bytes
        });
        self.kept_after = first_left_out.map_or(after, |segment| segment.last.max(after));
        self.spend_past();
    }

    fn spend_past(&mut self) {
        let through = self.manifest_slot.min(self.kept_after);
        let is_spent = |segment: &mut Segment| segment.last <= through;
        self.spent.extend(std::iter::from_fn(|| self.segments.pop_front_if(is_spent)));
        if self.segments.is_empty() {
            self.open = None;
        }
    }

    /// Frees about `bytes` of the spent segments, or all of them if they are smaller.
    pub fn free_spent(&mut self, mut bytes: u64) -> io::Result<()> {
        while let Some(whole) = self.spent.pop_if(|last| last.bytes <= bytes) {
            bytes -= whole.bytes;
            self.fs.remove(&name(whole.first))?;
        }
        let Some(last) = self.spent.last_mut() else { return Ok(()) };
        last.bytes -= bytes;
        let file = self.fs.open(&name(last.first))?;
        file.truncate(last.bytes)?;
        file.sync().map_err(fatal)
    }

    /// Records that a new manifest is durable, and drops the segments that it covers. Removing
    /// files is slow, so that is left to the returned closure, which does not borrow the journal.
    pub fn advance_manifest_slot(
        &mut self,
        manifest_slot: Slot,
    ) -> impl FnOnce(Pace) -> io::Result<()> + use<F> {
        let passed = self.manifest_slot.next()..=manifest_slot;
        let needless = self.segments.iter().filter(|it| passed.contains(&it.last)).count();
        self.manifest_slot = manifest_slot;
        self.spend_past();
        // Keep about as many segments for reuse as were filled since the last checkpoint.
        let kept = if self.recycles { self.spent.len().min(needless + needless / 4) } else { 0 };
        let surplus: Vec<_> = self.spent.drain(kept..).collect();
        let fs = self.fs.clone();
        move |pace| {
            surplus.iter().try_for_each(|old| {
                fs.remove(&name(old.first))?;
                // Blocks are freed by the next sync, which would otherwise free them all at once.
                fs.sync_dir().map_err(fatal)?;
                pace(old.bytes / 2)
            })
        }
    }

    /// About `max_bytes` of the slots that follow `after`, or `None` if the next is not here.
    pub fn read_after(&self, after: Slot, max_bytes: u64) -> io::Result<Option<Page>> {
        self.read_between(after, Slot(u64::MAX), max_bytes)
    }

    /// Like [`read_after`](Self::read_after), but stops at `through`.
    pub fn read_between(
        &self,
        after: Slot,
        through: Slot,
        max_bytes: u64,
    ) -> io::Result<Option<Page>> {
        let (mut values, mut bytes, mut next) = (Vec::new(), 0, after.next());
        let wants_more = |next, bytes| next <= through && (bytes == 0 || bytes < max_bytes);
        // A page that ended with its segment would cost the reader a round trip for the rest.
        while let Some(segment) = self.segment_of(next).filter(|_| wants_more(next, bytes)) {
            let file = self.fs.open(&name(segment.first))?;
            file.read_sparingly();
            let (landmark, offset) = segment.landmark(next);
            let mut records = Records::new(&file, landmark, offset);
            while next <= segment.last && wants_more(next, bytes) {
                let (slot, value) = records.next()?.ok_or(BadFrame::Truncated)?;
                if slot == next {
                    bytes += value.size_bytes() as u64;
                    values.push(value);
                    next = slot.next();
                }
            }
        }
        let more = self.segment_of(next).is_some();
        Ok((more || !values.is_empty()).then_some(Page { values, more }))
    }

    fn segment_of(&self, slot: Slot) -> Option<&Segment> {
        self.segments.iter().find(|segment| (segment.first..=segment.last).contains(&slot))
    }
}

/// Writes slots from `offset` until they have a gap or the file has `limit` bytes, and appends the
/// end offset of each to `ends`.
fn write_run(
    file: &impl File,
    mut offset: u64,
    limit: u64,
    slots: &[(Slot, Value)],
    ends: &mut Vec<u64>,
) -> io::Result<()> {
    let mut bytes = if offset == 0 { FORMAT.preamble(Salt::default()) } else { Vec::new() };
    for (slot, value) in slots {
        if *slot != slots[0].0.plus(ends.len() as u64) || ends.last() >= Some(&limit) {
            break;
        }
        if bytes.len() >= WRITE_BUFFER_BYTES {
            file.write_at(offset, &bytes)?;
            offset += bytes.len() as u64;
            bytes.clear();
        }
        frame::append_value(Salt(slot.0), &mut bytes, value);
        ends.push(offset + bytes.len() as u64);
    }
    // Mark the end, so that recovery does not read on into the file's old contents, where a
    // client's command could imitate a record.
    if file.size()? > offset + bytes.len() as u64 {
        bytes.extend_from_slice(&[0; HEADER_BYTES]);
    }
    file.write_at(offset, &bytes)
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

    /// The last indexed slot at or before `slot`, and its offset.
    fn landmark(&self, slot: Slot) -> (Slot, u64) {
        self.landmarks[self.landmarks.partition_point(|&(at, _)| at <= slot).saturating_sub(1)]
    }
}

/// Reads a segment's records. Each checksum is salted with its slot, so a misplaced record fails
/// it.
struct Records<'a, D> {
    reader: BufReader<Reader<'a, D>>,
    /// The slot and the offset of the next record.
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
