//! Extends the learner's buffer on to the disk, for a replica whose source cannot keep its journal.
//!
//! A copied checkpoint is of use only with the slots that follow it. If the source's disk is too full
//! or too slow, nobody has those by the end of the copy, unless the copier has kept them itself. So it
//! moves the furthest slots of its buffer to the disk, and gives them back shortly before they are
//! due. To the learner that is only a late delivery, and a page that is lost is a lost message.

use std::collections::BTreeMap;
use std::io;

use gridlog_protocol::{Context, Learner, Slot, Ticket};
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::spool::{self, Slots};

use crate::checkpoint::journal_writer::JournalWriter;
use crate::job::{Event, Job};
use crate::role::JobContext;

/// The learner's buffer has room for this many pages.
const PAGES_PER_BUFFER: u64 = 8;
/// The slots that stay in memory, in pages. A page is read back while less than [`PAGES_AHEAD`] come
/// before it, so it is not written again.
const PAGES_IN_MEMORY: usize = 3;
const PAGES_AHEAD: usize = 1;

/// The disk has at most one write and one read at a time, which bounds their memory.
#[derive(Default)]
pub(crate) struct Spool {
    /// Whether it takes slots. Usually the source's journal has them, and the disk is spared.
    pub is_needed: bool,
    /// By their first slots.
    pages: BTreeMap<(Slot, Ticket), Page>,
    writing: Option<(Slot, Ticket)>,
    reading: Option<Ticket>,
    /// The highest slot for which the disk had no room.
    highest_dropped: Slot,
}

struct Page {
    /// The first and last of each run of consecutive slots.
    runs: Vec<(Slot, Slot)>,
    last: Slot,
    bytes: u64,
}

/// The disk's part of the work.
#[derive(Clone, Debug)]
pub enum SpoolJob {
    /// Writes a page, if that leaves `reserved_bytes` free. Reports [`Event::Spooled`].
    Write {
        page: Ticket,
        slots: Slots,
        reserved_bytes: u64,
    },
    /// Reads a page and removes it. Reports [`Event::Unspooled`].
    Take(Ticket),
    Remove(Ticket),
}

impl SpoolJob {
    pub(crate) fn run<F: Fs>(self, disk: &JournalWriter<F>) -> io::Result<Option<Event>> {
        Ok(Some(match self {
            SpoolJob::Write { page, slots, reserved_bytes } => {
                let fits = disk.room_bytes()? >= reserved_bytes + size_bytes(&slots);
                Event::Spooled { page, is_written: fits && spool::write(&disk.fs, page, &slots)? }
            }
            SpoolJob::Take(page) => Event::Unspooled { page, slots: spool::take(&disk.fs, page)? },
            SpoolJob::Remove(page) => return spool::remove(&disk.fs, page).map(|()| None),
        }))
    }
}

impl Spool {
    /// Moves slots to the disk if the buffer is half full. A copy has yet to write `coming_bytes` there.
    pub fn spill(&mut self, learner: &mut Learner, coming_bytes: u64, cx: &mut JobContext) {
        if !self.is_needed || self.writing.is_some() {
            return;
        }
        let slots = learner.take_excess(PAGES_IN_MEMORY * page_bytes(cx), page_bytes(cx));
        let Some((&(first, ..), &(last, ..))) = slots.first().zip(slots.last()) else { return };
        let runs = slots.chunk_by(|one, next| one.0.next() == next.0);
        let runs = runs.map(|run| (run[0].0, run[run.len() - 1].0)).collect();
        // Like a journal that is kept for a peer, it takes at most half of the free space.
        let reserved_bytes = coming_bytes + self.pages.values().map(|it| it.bytes).sum::<u64>();
        let page = cx.ticket();
        self.pages.insert((first, page), Page { runs, last, bytes: size_bytes(&slots) });
        self.writing = Some((first, page));
        cx.assign(Job::Spool(SpoolJob::Write { page, slots, reserved_bytes }));
    }

    pub fn on_written(&mut self, page: Ticket, is_written: bool) {
        if let Some(key) = self.writing.take_if(|(_, it)| *it == page)
            && !is_written
            && let Some(dropped) = self.pages.remove(&key)
        {
            self.highest_dropped = self.highest_dropped.max(dropped.last);
        }
    }

    /// Has the first page read, if the learner is about to reach it.
    pub fn refill(&mut self, learner: &Learner, cx: &mut JobContext) {
        self.forget_through(learner.delivered(), cx);
        if self.reading.is_none()
            && let Some(first) = self.pages.first_entry()
            && learner.reaches_within(first.key().0, PAGES_AHEAD * page_bytes(cx))
        {
            let ((_, page), _) = first.remove_entry();
            self.reading = Some(page);
            cx.assign(Job::Spool(SpoolJob::Take(page)));
        }
    }

    pub fn is_reading(&self) -> bool {
        self.reading.is_some()
    }

    pub fn on_read(&mut self, page: Ticket, slots: Slots, learner: &mut Learner, cx: &Context) {
        if self.reading.take_if(|it| *it == page).is_some() {
            slots.into_iter().for_each(|(slot, epoch, it)| learner.insert(epoch, slot, it, cx));
        }
    }

    /// Removes the leading pages that have no slot after `slot`.
    pub fn forget_through(&mut self, slot: Slot, cx: &mut JobContext) {
        while let Some(first) = self.pages.first_entry().filter(|it| it.get().last <= slot) {
            let ((_, page), _) = first.remove_entry();
            cx.assign(Job::Spool(SpoolJob::Remove(page)));
        }
    }

    /// The slot after which all that has arrived is either in the learner's buffer or here.
    pub fn kept_after(&self, learner: &Learner) -> Slot {
        let spooled = self.pages.first_key_value().map(|(&(first, _), _)| first);
        let first = spooled.into_iter().chain(learner.buffered_slots().next()).min();
        let dropped = self.highest_dropped.max(learner.highest_dropped());
        first.map_or(learner.known(), Slot::previous).max(dropped)
    }

    /// Whether every slot after `after`, up to `through`, is either in the learner's buffer or here.
    pub fn holds(&self, after: Slot, through: Slot, learner: &Learner) -> bool {
        let spooled = self.pages.values().flat_map(|page| page.runs.iter().copied());
        let mut runs = Vec::from_iter(spooled.chain(learner.buffered_slots().map(|it| (it, it))));
        runs.sort();
        let extend =
            |end: Slot, (first, last)| if first <= end.next() { end.max(last) } else { end };
        runs.into_iter().fold(after, extend) >= through
    }
}

fn page_bytes(cx: &Context) -> usize {
    (cx.settings.memory_budget().slot_buffer_bytes() / PAGES_PER_BUFFER) as usize
}

fn size_bytes(slots: &Slots) -> u64 {
    slots.iter().map(|(.., value)| value.size_bytes() as u64).sum()
}
