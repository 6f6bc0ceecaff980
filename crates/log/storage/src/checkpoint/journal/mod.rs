//! The journal: the slots that have been applied since the manifest's slot, in segment files.
//!
//! Unlike an acceptor's vote, a slot here can be fetched again from the acceptors or from a peer.
//! So a torn tail, damage and slots that were never written are all treated alike: the journal ends
//! there. What lies beyond may be the only copy of its slots, so it stays on the disk until the
//! replica has been given the next slot from elsewhere.
//!
//! A segment is *spent* once the manifest covers all its slots. Freeing a large file can stall a
//! disk for all its users, so while there is room, new segments overwrite spent ones. Until then
//! spent segments keep their names. A restart takes them over unread, since a peer may need them.
//!
//! `segment` has the layout of a file, and `recovery` opens a journal.

mod recovery;
mod segment;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{LogId, Slot};

use self::segment::Segment;
pub(super) use self::segment::{Header, Name, PREFIX};
use super::{Owner, Pace, fatal, is_damage};
use crate::fs::is_out_of_space;
use crate::{File, Fs};

/// A segment is full once its slots reach the limit, or it does with its padding. The latter needs
/// at least this many pages, or a small limit would start a file every few saves.
const LEAST_PADDED_PAGES: u64 = 1024;
/// An archiver that is far away may be a few segments behind at the peak.
const SEGMENTS_CACHED_FOR_A_READER: u8 = 4;
/// While there is room, a checkpoint frees at most this many spent segments. An archiver's outage may
/// leave thousands, and the next checkpoint must not wait for them all.
const MOST_SEGMENTS_FREED_AT_ONCE: usize = 128;

/// An open journal. It may have gaps, and only the slots before the first gap after the manifest
/// count as [`durable`](Self::durable).
pub struct Journal<F: Fs> {
    fs: F,
    owner: Owner,
    segment_bytes: u64,
    manifest_slot: Slot,
    next_serial: u64,
    /// In order, and all synced but for `uncopied`. There may be gaps between them.
    segments: VecDeque<Segment>,
    /// The last segment, if it may still grow.
    open: Option<F::File>,
    /// The last save that was replayed, until it has been copied. Nothing is appended meanwhile.
    uncopied: Vec<(Slot, Value)>,
    /// The slots of that save that were never copied, since the manifest covered them. The disk may lack them.
    unproven: Range<Slot>,
    /// Segments whose slots are all in later ones. They are removed once `uncopied` is durable.
    replaced: Vec<Name>,
    /// Segments that could not be replayed. They are removed before a new slot is appended.
    set_aside: Vec<Name>,
    /// Segments that were replayed only in part. The rest may be the only copy of later slots, so
    /// they are set aside instead of being freed, and are cut short before a new slot is appended.
    partly_read: Vec<Name>,
    /// Segments that the manifest covers, waiting to be reused or freed.
    spent: Vec<Segment>,
    recycles: bool,
    /// Once somebody has read to the end, this many segments stay in the page cache until they have been read,
    /// beginning with the last. Otherwise an archiver would fetch each save from the disk, and hold up the next.
    segments_to_cache: u8,
    /// The slots after this one stay in `segments`, where peers can read them, even once the
    /// manifest covers them.
    kept_after: Slot,
    met_unreadable: bool,
    is_cut_short: bool,
    damage_count: u64,
}

/// Consecutive slots.
#[derive(Debug, PartialEq)]
pub struct Page {
    pub values: Vec<Value>,
    /// The journal also has the slot that follows.
    pub more: bool,
}

impl<F: Fs> Journal<F> {
    /// The last slot that a restart would recover, even after a power cut.
    pub fn durable(&self) -> Slot {
        let readable = self.segments.iter().fold(self.manifest_slot, |through, segment| {
            if segment.first() <= through.next() {
                through.max(segment.last_sound())
            } else {
                through
            }
        });
        self.in_doubt().first().map_or(readable, |(slot, _)| readable.min(slot.previous()))
    }

    /// The slots that have been replayed, and are not known to be durable. Any segment that has
    /// them may be the one that really holds them, so none of those may go meanwhile.
    fn in_doubt(&self) -> &[(Slot, Value)] {
        &self.uncopied[self.uncopied.partition_point(|(slot, _)| *slot <= self.manifest_slot)..]
    }

    /// Where the save that awaits its copy begins. Only the cache may have it, so it is not read from its file.
    fn first_uncopied(&self) -> Slot {
        self.uncopied.first().map_or(Slot::MAX, |&(slot, _)| slot)
    }

    /// Whether a read gave `EIO` while the journal was opened. It may reach further another time.
    pub fn met_unreadable(&self) -> bool {
        self.met_unreadable
    }

    /// Whether the files showed, when the journal was opened, that it had gone on beyond the last slot
    /// that could be replayed. Damage to the very last save looks like a torn tail, and shows only in
    /// [`high_water`](crate::checkpoint::high_water).
    pub fn was_cut_short(&self) -> bool {
        self.is_cut_short || self.met_unreadable
    }

    /// Whether a read has found damage in a segment that a restart would need.
    pub fn is_damaged(&self) -> bool {
        self.segments.iter().any(|it| it.damaged_at.is_some() && it.last > self.manifest_slot)
    }

    /// How often reads have found damage since the last call.
    pub fn take_damage_count(&mut self) -> u64 {
        std::mem::take(&mut self.damage_count)
    }

    pub fn manifest_slot(&self) -> Slot {
        self.manifest_slot
    }

    /// About how many bytes hold slots after the manifest's.
    pub fn bytes(&self) -> u64 {
        self.bytes_after(self.manifest_slot)
    }

    /// As [`bytes`](Self::bytes), but without padding.
    pub fn slot_bytes(&self) -> u64 {
        let after =
            |it: &Segment| it.slot_bytes - it.landmark(self.manifest_slot.next()).slot_bytes;
        self.segments.iter().filter(|it| it.last > self.manifest_slot).map(after).sum()
    }

    /// How much more those slots would take if none were packed. The snapshots may grow by that too.
    pub fn packed_away_bytes(&self) -> u64 {
        let after = |it: &Segment| {
            it.packed_away_bytes - it.landmark(self.manifest_slot.next()).packed_away_bytes
        };
        self.segments.iter().filter(|it| it.last > self.manifest_slot).map(after).sum()
    }

    /// About how many bytes hold slots after `slot`, including any that the manifest covers.
    pub fn bytes_after(&self, slot: Slot) -> u64 {
        let after = |segment: &Segment| segment.bytes - segment.landmark(slot.next()).offset;
        self.segments.iter().filter(|segment| segment.last > slot).map(after).sum()
    }

    /// Whether a reader that has the log up to `slot` could continue here, now or once more has
    /// been written.
    pub fn reaches_back_to(&self, slot: Slot) -> bool {
        slot >= self.manifest_slot || self.index_of(slot.next()).is_some()
    }

    /// Writes and syncs slots of `log`, which must be in increasing order but may have gaps. Slots
    /// for which the disk has no room are left out, without an error.
    pub fn append(&mut self, log: Option<LogId>, slots: &[(Slot, Value)]) -> io::Result<()> {
        let mut rest = &slots[slots.partition_point(|(slot, _)| *slot <= self.manifest_slot)..];
        if rest.is_empty() || !self.finish_copy()? {
            return Ok(());
        }
        self.remove_set_aside()?;
        while !rest.is_empty() {
            match self.save(log, rest, false) {
                Ok(taken) => rest = &rest[taken..],
                Err(error) if is_out_of_space(&error) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Removes all that could not be replayed. Call it only when the slot after the last that was
    /// replayed has come from elsewhere. The removal is durable before any new slot is, since a
    /// save that was not replayed may be in doubt, and must never come to seem proven.
    pub fn remove_set_aside(&mut self) -> io::Result<()> {
        let needed_through = self.in_doubt().last().map_or(Slot::default(), |&(slot, _)| slot);
        let needless: Vec<_> =
            self.set_aside.extract_if(.., |name| name.first > needed_through).collect();
        if !needless.is_empty() {
            needless.into_iter().try_for_each(|name| remove(&self.fs, name))?;
            self.fs.sync_dir().map_err(fatal)?;
        }
        // Not before the removal, or a copy that is in doubt could come to end where a segment does.
        if self.in_doubt().is_empty() { self.cut_tails() } else { Ok(()) }
    }

    /// Cuts from the loaded segments what was not replayed, and the saves that copies have replaced.
    fn cut_tails(&mut self) -> io::Result<()> {
        let partly_read = std::mem::take(&mut self.partly_read);
        for segment in &mut self.segments {
            match segment.last_loaded_save.take() {
                Some((first, offset)) if first > segment.last => segment.bytes = offset,
                _ if partly_read.contains(&segment.header.name) => {}
                _ => continue,
            }
            match self.fs.open(&segment.name()) {
                Ok(file) if file.size()? > segment.bytes => {
                    file.truncate(segment.bytes)?;
                    file.sync().map_err(fatal)?;
                }
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// Makes the last save that was replayed durable. Returns false if the disk has no room.
    fn finish_copy(&mut self) -> io::Result<bool> {
        let all = std::mem::take(&mut self.uncopied);
        let (covered, slots) = all.split_at(all.partition_point(|it| it.0 <= self.manifest_slot));
        if let Some(original) = self.segments.back().filter(|_| !slots.is_empty()) {
            match self.save(original.header.name.log, slots, true) {
                Err(error) if is_out_of_space(&error) => {
                    self.uncopied = all;
                    return Ok(false);
                }
                saved => _ = saved?,
            }
        }
        if let Some((first, last)) = covered.first().zip(covered.last()) {
            self.unproven = first.0..last.0.next();
        }
        self.set_aside.extend(self.replaced.extract_if(.., |it| self.partly_read.contains(it)));
        self.replaced.drain(..).try_for_each(|name| remove(&self.fs, name))?;
        Ok(true)
    }

    /// Writes and syncs as many of the slots as belong in one segment, and says how many that was.
    fn save(
        &mut self,
        log: Option<LogId>,
        slots: &[(Slot, Value)],
        is_copy: bool,
    ) -> io::Result<usize> {
        let (first, limit) = (slots[0].0, if is_copy { u64::MAX } else { self.segment_bytes });
        let padded_limit = limit.max(LEAST_PADDED_PAGES * self.fs.page_bytes());
        let follows = |it: &Segment| {
            let is_next = it.last.next() == first && it.header.name.log == log;
            is_next && it.slot_bytes < limit && it.bytes < padded_limit && it.damaged_at.is_none()
        };
        let ended = self.open.take_if(|_| !self.segments.back().is_some_and(follows));
        if let Some(file) = ended {
            self.segments_to_cache = self.segments_to_cache.saturating_sub(1);
            if self.segments_to_cache == 0 {
                file.evict();
            }
        }
        let (file, new) = match self.open.take() {
            Some(file) => (file, None),
            None => {
                let name = Name { first, serial: self.next_serial, log };
                self.next_serial += 1;
                let header = Header { owner: self.owner, name, is_copy };
                (self.begin_segment(name)?, Some(Segment::new(header, &slots[0].1)))
            }
        };
        let segment = new.as_ref().or(self.segments.back()).expect("it is new, or it was open");
        let (frames, bytes) = segment.write(&file, limit, slots).or_else(|error| {
            let undone = match new {
                Some(_) => self.fs.remove(&segment.name()),
                None => file.truncate(segment.bytes),
            };
            undone.and(Err(error))
        })?;
        file.sync().map_err(fatal)?;
        if self.segments_to_cache == 0 {
            file.evict();
        }
        if let Some(segment) = new {
            self.fs.sync_dir().map_err(fatal)?;
            self.push(segment);
        }
        let segment = self.segments.back_mut().expect("it was open, or has just been added");
        for (frame, (_, value)) in frames.iter().zip(slots) {
            segment.extend(value, frame.clone(), self.segment_bytes);
        }
        (segment.bytes, self.open) = (bytes, Some(file));
        Ok(frames.len())
    }

    /// Adds a segment, which takes over from the others at its first slot.
    fn push(&mut self, segment: Segment) {
        while let Some(old) = self.segments.pop_back_if(|old| old.first() >= segment.first()) {
            self.replaced.push(old.header.name);
        }
        if let Some(old) = self.segments.back_mut() {
            old.last = old.last.min(segment.first().previous());
        }
        self.segments.push_back(segment);
    }

    /// Creates a segment file, or reuses a spent one that is not known to be damaged.
    fn begin_segment(&mut self, name: Name) -> io::Result<F::File> {
        let name = &name.to_string();
        while let Some(damaged) = self.spent.pop_if(|spent| spent.damaged_at.is_some()) {
            remove(&self.fs, damaged.header.name)?;
        }
        let Some(spent) = self.spent.pop() else { return self.fs.create(name) };
        match self.fs.rename(&spent.name(), name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.fs.create(name),
            renamed => renamed.and_then(|()| self.fs.open(name)),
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

    /// Keeps slots readable even once the manifest covers them. For each reader, it is given the slot after
    /// which to keep them, and the most that the whole journal may take for that reader's sake.
    pub fn keep_past(&mut self, readers: impl IntoIterator<Item = (Slot, u64)>) {
        let kept_after = |(after, most_bytes): (Slot, u64)| {
            let mut bytes = 0;
            let first_left_out = self.segments.iter().rev().find(|segment| {
                bytes += segment.bytes;
                bytes > most_bytes
            });
            first_left_out.map_or(after, |segment| segment.last.max(after))
        };
        self.kept_after = readers.into_iter().map(kept_after).min().unwrap_or(Slot::MAX);
        self.spend_past();
    }

    fn spend_past(&mut self) {
        if !self.in_doubt().is_empty() {
            return;
        }
        let through = self.manifest_slot.min(self.kept_after);
        let is_spent = |segment: &mut Segment| segment.last <= through;
        while let Some(segment) = self.segments.pop_front_if(is_spent) {
            match self.partly_read.contains(&segment.header.name) {
                true => self.set_aside.push(segment.header.name),
                false => self.spent.push(segment),
            }
        }
        if self.segments.is_empty() {
            self.open = None;
        }
    }

    /// Frees about `bytes` of the spent segments, or all of them if they are smaller.
    pub fn free_spent(&mut self, mut bytes: u64) -> io::Result<()> {
        while let Some(whole) = self.spent.pop_if(|it| it.bytes <= bytes || it.damaged_at.is_some())
        {
            bytes = bytes.saturating_sub(whole.bytes);
            remove(&self.fs, whole.header.name)?;
        }
        let Some(last) = self.spent.last_mut() else { return Ok(()) };
        last.bytes -= bytes;
        let file = self.fs.open(&last.name())?;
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
        let reused = self.spent.len().min(needless + needless / 4);
        let postponed = self.spent.len().saturating_sub(MOST_SEGMENTS_FREED_AT_ONCE);
        let kept = if self.recycles { reused.max(postponed) } else { 0 };
        let surplus: Vec<_> = self.spent.drain(kept..).collect();
        let fs = self.fs.clone();
        move |pace| {
            surplus.iter().try_for_each(|old| {
                remove(&fs, old.header.name)?;
                // Blocks are freed by the next sync, which would otherwise free them all at once.
                fs.sync_dir().map_err(fatal)?;
                pace(old.bytes / 2)
            })
        }
    }

    /// About `max_bytes` of the slots that follow `after`, or `None` if the next is not here.
    ///
    /// If a read finds damage, the rest of that segment is absent from then on, and no longer
    /// counts as durable.
    pub fn read_after(&mut self, after: Slot, max_bytes: u64) -> io::Result<Option<Page>> {
        self.read_between(after, Slot::MAX, max_bytes)
    }

    /// Like [`read_after`](Self::read_after), but stops at `through`.
    pub fn read_between(
        &mut self,
        after: Slot,
        through: Slot,
        max_bytes: u64,
    ) -> io::Result<Option<Page>> {
        let (mut values, mut bytes, mut next) = (Vec::new(), 0, after.next());
        let wants_more = |next, bytes| next <= through && (bytes == 0 || bytes < max_bytes);
        let first_uncopied = self.first_uncopied();
        // A page that ended with its segment would cost the reader a round trip for the rest.
        while let Some(index) = self.index_of(next).filter(|_| wants_more(next, bytes)) {
            if self.segments[index].is_unread {
                self.build_index(index)?;
                continue;
            }
            let from = next;
            let mut take = |value: Value| {
                bytes += value.size_bytes() as u64;
                values.push(value);
                next = next.next();
                wants_more(next, bytes) && next < first_uncopied
            };
            match self.uncopied.binary_search_by_key(&from, |&(slot, _)| slot) {
                Ok(at) => _ = take(self.uncopied[at].1.clone()),
                Err(_) => self.read_segment(index, from, false, |value, _| take(value))?,
            }
        }
        let more = self.index_of(next).is_some();
        if !more && !values.is_empty() {
            self.segments_to_cache = SEGMENTS_CACHED_FOR_A_READER;
        }
        Ok((more || !values.is_empty()).then_some(Page { values, more }))
    }

    /// Reads about `max_bytes` from the disk itself, of what a restart would read after the slot
    /// `after`. Damage counts as in [`read_after`](Self::read_after). Returns the slot after which
    /// to go on, or `None` if nothing is left.
    pub fn verify_after(
        &mut self,
        mut after: Slot,
        mut max_bytes: u64,
    ) -> io::Result<Option<Slot>> {
        // A check would evict that save from the cache.
        let in_doubt = self.first_uncopied();
        while max_bytes > 0 {
            let is_left = |it: &Segment| {
                (self.manifest_slot.next()..in_doubt).contains(&it.last)
                    && it.last_sound() > after.max(it.first().previous())
            };
            let Some(index) = self.segments.iter().position(is_left) else { return Ok(None) };
            after = after.max(self.segments[index].first().previous());
            let budget = max_bytes;
            self.read_segment(index, after.next(), true, |_, bytes| {
                (after, max_bytes) = (after.next(), budget.saturating_sub(bytes));
                max_bytes > 0
            })?;
        }
        Ok(Some(after))
    }

    /// Finds out what an unread segment holds. An early end is no damage: the journal may have had a gap
    /// there, or have begun to free the file.
    fn build_index(&mut self, index: usize) -> io::Result<()> {
        let segment = &mut self.segments[index];
        let most = std::mem::replace(&mut segment.last, segment.header.name.first.previous());
        segment.is_unread = false;
        let read = self.fs.open(&segment.name()).and_then(|file| {
            let mut records = segment.records(&file, segment.first(), segment.bytes);
            while records.slot <= most {
                let (_, value) = records.next()?;
                segment.extend(&value, records.frame(), self.segment_bytes);
            }
            Ok(())
        });
        match read {
            Err(error) if is_damage(&error) || error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        }
    }

    /// Gives `each` a segment's slots from `from` on, with how many bytes have been read, for as
    /// long as it returns true. With `is_check` it bypasses the cache, and reads the header too.
    fn read_segment(
        &mut self,
        index: usize,
        from: Slot,
        is_check: bool,
        mut each: impl FnMut(Value, u64) -> bool,
    ) -> io::Result<()> {
        let is_last = index + 1 == self.segments.len();
        let segment = &mut self.segments[index];
        let mut at = segment.first();
        let read = self.fs.open(&segment.name()).and_then(|file| {
            file.read_sparingly();
            if is_check {
                file.evict();
                Segment::open(&file, self.owner, segment.header.name)?;
            }
            let mut records = segment.records(&file, from, segment.bytes);
            let start = records.offset;
            while records.slot <= segment.last_sound() {
                at = records.slot;
                let (slot, value) = records.next()?;
                if slot >= from && !each(value, records.offset - start) {
                    break;
                }
            }
            if self.segments_to_cache > 0 && !is_last && records.slot > segment.last {
                file.evict();
            }
            // A restart would not reach a save that followed a bad closing frame.
            if is_check && is_last && records.slot > segment.last {
                _ = records.next();
                self.open.take_if(|_| records.offset != segment.bytes);
            }
            Ok(())
        });
        match read {
            Err(error) if is_damage(&error) || error.kind() == io::ErrorKind::NotFound => {
                segment.damaged_at = Some(at);
                if !self.unproven.contains(&at) {
                    tracing::error!("the file {} is damaged at slot {at}: {error}", segment.name());
                    self.damage_count += 1;
                }
                Ok(())
            }
            other => other,
        }
    }

    fn index_of(&self, slot: Slot) -> Option<usize> {
        self.segments.iter().position(|it| (it.first()..=it.last_sound()).contains(&slot))
    }
}

/// Removes a segment. That it has gone missing does no harm by now.
fn remove(fs: &impl Fs, name: Name) -> io::Result<()> {
    match fs.remove(&name.to_string()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}
