//! Opens a journal, without believing a slot to be durable merely because it can be read.
//!
//! After a failed sync, Linux keeps the pages in its cache and never writes them. The next process
//! can read them, and its own sync succeeds. A save is begun only once the one before it has been
//! synced, so only the last that is replayed can be in doubt. That one is copied to a new segment.
//! It is not written again in place, since that would risk it if it had been synced after all.

use std::collections::VecDeque;
use std::io;

use gridlog_protocol::Slot;
use gridlog_protocol::wire::value::Value;

use super::Journal;
use super::segment::{End, Header, Name, Segment};
use crate::checkpoint::{Owner, is_damage, never_damage};
use crate::fs::{RetryingReader, is_unreadable};
use crate::{File, Fs};

impl<F: Fs> Journal<F> {
    /// Opens the journal, and passes `replay` each slot after `manifest_slot`, in order, up to the
    /// first gap or bad frame. The caller must have checked that all segments are of one log.
    pub fn open(
        fs: F,
        owner: Owner,
        manifest_slot: Slot,
        segment_bytes: u64,
        replay: impl FnMut(Slot, Value),
    ) -> io::Result<Self> {
        let listed = fs.list().map_err(never_damage)?;
        let mut names: Vec<_> = listed.iter().filter_map(|name| Name::parse(name)).collect();
        names.sort();
        let mut journal = Journal {
            fs,
            owner,
            segment_bytes,
            manifest_slot,
            next_serial: names.iter().map(|name| name.serial + 1).max().unwrap_or(0),
            segments: VecDeque::new(),
            open: None,
            uncopied: Vec::new(),
            unproven: Default::default(),
            replaced: Vec::new(),
            set_aside: Vec::new(),
            partly_read: Vec::new(),
            spent: Vec::new(),
            recycles: false,
            segments_to_cache: 0,
            kept_after: Slot::MAX,
            met_unreadable: false,
            is_cut_short: false,
            damage_count: 0,
        };
        journal.recover(&names, replay).map_err(never_damage)?;
        Ok(journal)
    }

    fn recover(&mut self, names: &[Name], mut replay: impl FnMut(Slot, Value)) -> io::Result<()> {
        let (covered, rest) = names.split_at(self.count_covered(names)?);
        let (mut covered, mut through) = (covered.to_vec(), self.manifest_slot);
        let mut proved_covered = Vec::new();
        // The segments that no other goes on from, each with its end unless it has no header.
        let mut last_read = Vec::new();
        for &name in rest {
            let mut end = None;
            let each = |slot, value: &Value| {
                if slot > through {
                    replay(slot, value.clone());
                }
            };
            let read =
                if name.first <= through.next() { self.read(name, each, &mut end)? } else { None };
            match read {
                // Of two segments that end alike, the newer is the one that was proven durable.
                Some((segment, last_save)) if segment.last >= through => {
                    if segment.last > through {
                        last_read.clear();
                    }
                    (through, self.uncopied) = (segment.last, last_save);
                    // Unless it is a copy, it was begun where the segments before it ended.
                    self.partly_read.retain(|&other| segment.header.is_copy || other == name);
                    self.push(segment);
                }
                _ if self.has_proved_covered(name, end) => proved_covered.push(name),
                _ => self.set_aside.push(name),
            }
            last_read.push((name, end));
        }
        for (name, end) in last_read {
            self.is_cut_short |= name.first > through.next() || self.hides_slots(name, end)?;
        }
        // A later segment that begins at the next slot proves the last save, even if it cannot be
        // read now. A copy would seem to be proven by that segment too, once it could be read.
        let newest = self.segments.back().map(|it| it.header.name.serial);
        if self.set_aside.iter().any(|it| it.first == through.next() && Some(it.serial) > newest) {
            self.uncopied.clear();
        }
        // The journal's very last save may be in doubt, and must not outlast the load unless it is copied.
        match self.segments.is_empty() {
            true => self.set_aside.extend(proved_covered),
            false => covered.extend(proved_covered),
        }
        // Nothing can be freed later while the last save is in doubt.
        if !self.finish_copy()? {
            covered.iter().try_for_each(|name| self.fs.remove(&name.to_string()))?;
            return self.finish_copy().map(drop);
        }
        covered.into_iter().rev().try_for_each(|name| self.take_over(name))
    }

    /// Whether a segment has been read to the end of its file, and has only slots that the manifest covers.
    fn has_proved_covered(&self, name: Name, end: Option<End>) -> bool {
        end.is_some_and(|end| (name.first..=self.manifest_slot).contains(&end.last()))
            && !self.partly_read.contains(&name)
    }

    /// Puts a segment that the manifest covers before the others, where peers can read it. It is taken
    /// to reach as far as the next.
    fn take_over(&mut self, name: Name) -> io::Result<()> {
        let next = self.segments.front().map_or(Slot::MAX, Segment::first);
        let (file, last) =
            (self.fs.open(&name.to_string())?, self.manifest_slot.min(next.previous()));
        match Segment::open(&file, self.owner, name) {
            Ok(mut segment) if name.first <= last => {
                (segment.last, segment.bytes, segment.is_unread) = (last, file.size()?, true);
                self.segments.push_front(segment);
                Ok(())
            }
            Err(error) if !is_damage(&error) => Err(error),
            _ => self.fs.remove(&name.to_string()),
        }
    }

    /// Whether a segment that has been read as far as `end` shows signs of having gone further.
    fn hides_slots(&self, name: Name, end: Option<End>) -> io::Result<bool> {
        let file = &self.fs.open(&name.to_string())?;
        match end {
            Some(end) => end.has_later_save(file),
            // A new file may be empty, and a reused one may still have its old header.
            None => {
                Ok(file.size()? > 0
                    && Header::read(&mut RetryingReader { file, offset: 0 }).is_err())
            }
        }
    }

    /// How many of the segments are known to hold no slot after the manifest's, from the header of
    /// a later one. A copy says nothing of that, since it may not have been completed.
    fn count_covered(&mut self, names: &[Name]) -> io::Result<usize> {
        let candidates = names.partition_point(|name| name.first <= self.manifest_slot.next());
        for index in (1..candidates).rev() {
            let file = self.fs.open(&names[index].to_string())?;
            let opened = Segment::open(&file, self.owner, names[index]);
            if self.unless_damaged(opened)?.is_some_and(|segment| !segment.header.is_copy) {
                return Ok(index);
            }
        }
        Ok(0)
    }

    /// Reads a segment up to its first bad frame, and also returns the slots of its last save.
    /// Returns nothing if that gives no slot after the manifest's.
    #[allow(clippy::type_complexity, reason = "it is a pair")]
    fn read(
        &mut self,
        name: Name,
        mut each: impl FnMut(Slot, &Value),
        end: &mut Option<End>,
    ) -> io::Result<Option<(Segment, Vec<(Slot, Value)>)>> {
        let file = self.fs.open(&name.to_string())?;
        let opened = Segment::open(&file, self.owner, name);
        let Some(mut segment) = self.unless_damaged(opened)? else { return Ok(None) };
        let (mut records, mut save) = (segment.records(&file, name.first, u64::MAX), Vec::new());
        while let Some((slot, value)) = self.unless_damaged(records.next())? {
            if slot == records.save_began {
                save.clear();
                segment.last_loaded_save = Some((slot, records.frame().start));
            }
            segment.extend(&value, records.frame(), self.segment_bytes);
            segment.bytes = records.offset.next_multiple_of(file.page_bytes());
            each(slot, &value);
            save.push((slot, value));
        }
        // The last save may be in doubt, and then only the cache has it.
        file.evict_before(segment.last_loaded_save.map_or(0, |(_, offset)| offset));
        if records.offset < file.size()? {
            self.partly_read.push(name);
        }
        *end = Some(records.end());
        let is_needed = !save.is_empty() && segment.last > self.manifest_slot;
        Ok(is_needed.then_some((segment, save)))
    }

    fn unless_damaged<T>(&mut self, read: io::Result<T>) -> io::Result<Option<T>> {
        match read {
            Err(error) if is_damage(&error) => {
                self.met_unreadable |= is_unreadable(&error);
                Ok(None)
            }
            other => other.map(Some),
        }
    }
}
