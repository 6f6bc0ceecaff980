//! When the log must stop growing.
//!
//! The log is trimmed only once replicas have saved it, and one of them may share this disk. So the
//! log leaves twice its own untrimmed size free: once for a journal, and once for a checkpoint.

use std::io;

use gridlog_protocol::Slot;
use gridlog_protocol::disk::DiskEvent;

use super::VoteLog;
use super::segment::Segment;
use crate::Fs;

/// Each untrimmed slot takes about 190 bytes of an acceptor's memory, however small its value is.
const MAX_UNTRIMMED_SLOTS: usize = 300_000;
/// A full log stays so until about one part in this many has been trimmed.
const RELIEF_PARTS: u8 = 16;

impl<F: Fs> VoteLog<F> {
    pub(super) fn report_space(&mut self, events: &mut Vec<DiskEvent>) -> io::Result<()> {
        let (is_full, is_exhausted) = self.fullness(self.fs.free_bytes()?);
        if std::mem::replace(&mut self.reported_full, is_full) != is_full {
            events.push(DiskEvent::Full(is_full));
        }
        if std::mem::replace(&mut self.reported_exhausted, is_exhausted) != is_exhausted {
            events.push(DiskEvent::Exhausted(is_exhausted));
        }
        Ok(())
    }

    pub(super) fn is_full(&self) -> io::Result<bool> {
        Ok(self.fullness(self.fs.free_bytes()?).0)
    }

    /// Whether the disk is full, and whether it is exhausted too.
    fn fullness(&self, free_bytes: u64) -> (bool, bool) {
        let untrimmed_bytes = self.untrimmed_bytes();
        // Without the rest of the newest segment, the room would drop by a whole segment at once.
        let unused_bytes = self.segments.get(&self.newest).map_or(0, Segment::unused_bytes);
        let usable_bytes = free_bytes + self.spares.surplus_bytes() + unused_bytes;
        let room_bytes = usable_bytes.saturating_sub(2 * untrimmed_bytes);
        let is_exhausted =
            room_bytes == 0 || !self.spares.has_reserve() || !self.backlog.is_empty();

        let (mut wanted_bytes, mut most_slots) =
            (self.options.low_space_bytes, MAX_UNTRIMMED_SLOTS);
        if self.reported_full {
            // Trimming a byte frees it, and the two that were left for it.
            wanted_bytes += 3 * untrimmed_bytes / u64::from(RELIEF_PARTS);
            most_slots -= most_slots / usize::from(RELIEF_PARTS);
        }
        let is_full = room_bytes < wanted_bytes || self.ledger.vote_count() > most_slots;
        (is_full || is_exhausted, is_exhausted)
    }

    /// Whether the spare segments hold space that a replica on this disk may need.
    pub(super) fn is_short_of_space(&self) -> io::Result<bool> {
        let wanted_bytes = self.options.low_space_bytes + 2 * self.untrimmed_bytes();
        Ok(self.spares.has_idle_files() && self.fs.free_bytes()? < wanted_bytes)
    }

    /// A full log takes too few writes to reach the end of its newest segment. Once all the votes
    /// in that segment are trimmed, it begins another, so that the space can be recycled.
    pub(super) fn leave_trimmed_segment(&mut self) -> io::Result<()> {
        let has_had_votes = self.active().is_some_and(|it| it.manifest.highest > Slot::default());
        if self.reported_full && has_had_votes && self.ledger.vote_count() == 0 {
            self.begin_segment(&[], 0)?;
        }
        Ok(())
    }
}
