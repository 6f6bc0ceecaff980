//! Log catch-up: reads a peer's journal with several requests in flight, since one page per round
//! trip is no faster than a busy shard's log grows.
//!
//! A page is limited in bytes, so its last slot is not known until it has been read. Each request
//! therefore names a *stretch* of slots that should fill half a page, judging by the latest page.

use std::collections::VecDeque;

use gridlog_protocol::wire::catch_up::Question;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{Context, Slot, Time};

use super::asker::Asker;

/// How many stretches may have been requested and not yet taken for the lanes.
pub(crate) const PAGES_IN_FLIGHT: usize = 16;
const STRETCH_BYTES: usize = 512 << 10;
/// The longest stretch. An idle log's slots are tiny, and do not predict the size of later ones.
const MOST_SLOTS: usize = 1024;

pub(crate) struct LogCatchUp {
    /// The requested stretches, in slot order. The replica has any slots between them.
    stretches: VecDeque<Stretch>,
    /// Where the next stretch begins, and how long it should be.
    after: Slot,
    slots: u64,
    /// When to ask again for the quickest way. The first such question may have made the peer write a
    /// checkpoint, and each second of its age is a second of the log to replay.
    pub next_inquiry: Time,
}

struct Stretch {
    after: Slot,
    through: Slot,
    page: Option<Page>,
}

/// The slots that follow `after`.
pub(crate) struct Page {
    pub after: Slot,
    pub values: Vec<Value>,
    /// Whether the peer also has the slot that follows these.
    pub more: bool,
}

impl Page {
    pub fn last(&self) -> Slot {
        self.after.plus(self.values.len() as u64)
    }

    /// How many slots like these make a stretch.
    fn slots_per_stretch(&self) -> u64 {
        let bytes: usize = self.values.iter().map(Value::size_bytes).sum();
        (self.values.len() * STRETCH_BYTES / bytes.max(1)).clamp(1, MOST_SLOTS) as u64
    }
}

impl LogCatchUp {
    pub fn following(first: &Page, next_inquiry: Time) -> LogCatchUp {
        let (after, slots) = (first.last(), first.slots_per_stretch());
        LogCatchUp { stretches: VecDeque::new(), after, slots, next_inquiry }
    }

    /// The replica has the log up to `delivered`. That may be past the requested stretches, if it
    /// had the log's tail in its buffer.
    pub fn fill_window(&mut self, delivered: Slot, asker: &mut Asker, cx: &mut Context) {
        self.after = self.after.max(delivered);
        while self.stretches.len() < PAGES_IN_FLIGHT {
            let (after, through) = (self.after, self.after.plus(self.slots));
            asker.ask(Question::Between { after, through }, cx);
            self.stretches.push_back(Stretch { after, through, page: None });
            self.after = through;
        }
    }

    pub fn on_page(&mut self, page: Page) {
        if !page.values.is_empty() {
            self.slots = page.slots_per_stretch();
        }
        if let Some(stretch) = self.stretches.iter_mut().find(|it| it.after == page.after) {
            stretch.page = Some(page);
        }
    }

    /// Takes the next page, if it has arrived. If its stretch did not fit in one page, the rest is
    /// requested only now, so that no stretch ever holds more than a page.
    pub fn pop(&mut self, asker: &mut Asker, cx: &mut Context) -> Option<Page> {
        let first = self.stretches.front_mut()?;
        let page = first.page.take()?;
        if page.more && page.last() < first.through {
            first.after = page.last();
            asker.ask(Question::Between { after: first.after, through: first.through }, cx);
        } else {
            self.stretches.pop_front();
        }
        Some(page)
    }
}
