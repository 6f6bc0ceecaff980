//! When the log must stop growing.
//!
//! The log is trimmed only once replicas have saved it, and one of them may share this disk. So the
//! log leaves twice its own unpacked size free: once for a journal, and once for a checkpoint. A
//! checkpoint may also have to rewrite a file that is far larger than the log, and gets room for that.

use std::io;

use gridlog_protocol::Slot;
use gridlog_protocol::disk::DiskEvent;

use super::VoteLog;
use super::segment::Segment;
use crate::Fs;

/// About how much of an acceptor's memory an untrimmed slot takes, however small its value is.
const SLOT_MEMORY_BYTES: u64 = 200;
/// The limit unless the log is [given more memory](VoteLog::allow_memory).
pub(super) const MAX_UNTRIMMED_SLOTS: usize = 300_000;
/// A full log stays so until about one part in this many has been trimmed.
const RELIEF_PARTS: u8 = 16;
/// A log is short while it would fill no more than this fraction of the largest segment.
const SHORT_LOG_DIVISOR: u64 = 4;

impl<F: Fs> VoteLog<F> {
    /// Says how much room a replica on this disk needs to checkpoint what it has journaled. See
    /// [`room_to_checkpoint`](crate::checkpoint::room_to_checkpoint).
    pub fn leave_room_for_file(&mut self, bytes: u64) {
        self.neighbours_file_bytes = bytes;
    }

    /// How much must stay free for that file, and for what the log adds to it. A short log leaves
    /// nothing, so that a file which can never fit, and may never change, does not stop all writes.
    fn bytes_for_file(&self, untrimmed_bytes: u64) -> u64 {
        let is_short = untrimmed_bytes <= self.options.max_segment_bytes / SHORT_LOG_DIVISOR;
        match self.neighbours_file_bytes {
            bytes if bytes <= untrimmed_bytes || is_short => 0,
            bytes => bytes + untrimmed_bytes + self.ledger.packed_away_bytes(),
        }
    }

    pub(super) fn report_space(&mut self, events: &mut Vec<DiskEvent>) -> io::Result<()> {
        let free_bytes = self.fs.free_bytes()?;
        let (is_full, is_exhausted) = self.fullness(free_bytes);
        let is_half_full = is_full || self.is_half_full(free_bytes);
        if std::mem::replace(&mut self.reported_half_full, is_half_full) != is_half_full {
            events.push(DiskEvent::HalfFull(is_half_full));
        }
        if std::mem::replace(&mut self.reported_full, is_full) != is_full {
            events.push(DiskEvent::Full(is_full));
        }
        if std::mem::replace(&mut self.reported_exhausted, is_exhausted) != is_exhausted {
            events.push(DiskEvent::Exhausted(is_exhausted));
        }
        Ok(())
    }

    /// Raises the limit on untrimmed slots to as many as fit in this much memory.
    pub fn allow_memory(&mut self, bytes: u64) {
        self.most_slots = MAX_UNTRIMMED_SLOTS.max((bytes / SLOT_MEMORY_BYTES) as usize);
    }

    pub(super) fn is_full(&self) -> io::Result<bool> {
        Ok(self.fullness(self.fs.free_bytes()?).0)
    }

    /// The room that is left for a replica to journal and checkpoint the untrimmed log. A packed log counts
    /// as unpacked in all three places. It would otherwise hold more work for a returning replica.
    fn bytes_for_replica(&self) -> u64 {
        2 * self.untrimmed_bytes() + 3 * self.ledger.packed_away_bytes()
    }

    fn usable_bytes(&self, free_bytes: u64) -> u64 {
        // Without the rest of the newest segment, the room would drop by a whole segment at once.
        let unused_bytes = self.segments.get(&self.newest).map_or(0, Segment::unused_bytes);
        free_bytes + self.spares.surplus_bytes() + unused_bytes
    }

    /// Whether a log of twice the length would be full: it would take as much again, and leave twice the room for a replica.
    fn is_half_full(&self, free_bytes: u64) -> bool {
        self.usable_bytes(free_bytes)
            < self.options.low_space_bytes + self.untrimmed_bytes() + 2 * self.bytes_for_replica()
            || self.ledger.vote_count() > self.most_slots / 2
    }

    /// Whether the disk is full, and whether it is exhausted too.
    fn fullness(&self, free_bytes: u64) -> (bool, bool) {
        let untrimmed_bytes = self.untrimmed_bytes();
        let (usable_bytes, for_replica) = (self.usable_bytes(free_bytes), self.bytes_for_replica());
        let is_exhausted =
            usable_bytes <= for_replica || !self.spares.has_reserve() || !self.backlog.is_empty();

        let (mut wanted_bytes, mut most_slots) = (self.options.low_space_bytes, self.most_slots);
        if self.reported_full {
            // Trimming a byte frees it, and the room that was left for it.
            wanted_bytes += (untrimmed_bytes + for_replica) / u64::from(RELIEF_PARTS);
            most_slots -= most_slots / usize::from(RELIEF_PARTS);
        }
        // The replica cannot use the log's own spare space.
        let file_bytes = self.bytes_for_file(untrimmed_bytes);
        let is_full = usable_bytes < wanted_bytes + for_replica
            || file_bytes > 0 && free_bytes < wanted_bytes + file_bytes
            || self.ledger.vote_count() > most_slots;
        (is_full || is_exhausted, is_exhausted)
    }

    /// Whether the spare segments hold space that a replica on this disk may need.
    pub(super) fn is_short_of_space(&self) -> io::Result<bool> {
        let untrimmed_bytes = self.untrimmed_bytes();
        let for_replica = untrimmed_bytes + untrimmed_bytes.max(self.neighbours_file_bytes);
        let wanted_bytes =
            self.options.low_space_bytes + for_replica + self.ledger.packed_away_bytes();
        Ok(self.spares.has_idle_files() && self.fs.free_bytes()? < wanted_bytes)
    }

    /// A full log has no use for a large next segment, whose space a replica's file may lack.
    pub(super) fn yield_next_segment(&mut self) -> io::Result<()> {
        let wanted_bytes = self.bytes_for_file(self.untrimmed_bytes());
        if self.reported_full && wanted_bytes > 0 && self.fs.free_bytes()? < wanted_bytes {
            self.spares
                .cut_next(self.next_segment_due_bytes().max(self.options.min_segment_bytes))?;
        }
        Ok(())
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
