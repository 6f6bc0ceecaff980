//! The fetching of one chunk, from whichever source has it first.
//!
//! A source that is slow to build the chunk is not given up. The next is asked too, under the same
//! order, and the first to have it is read. A piece is asked for again only once it is known to be lost.

use std::time::Duration;

use bytes::Bytes;
use gridlog_protocol::timeouts::MIGRATION_REQUEST;
use gridlog_protocol::wire::migration::{Label, Migration, Wanted};
use gridlog_protocol::{Context, Epoch, Mark, NodeId, Note, Ticket, Time};

use super::send;

pub(super) struct Fetch {
    pub order: Ticket,
    pub wanted: Wanted,
    /// The replicas that may have what is wanted, as of `epoch`. There is at least one.
    pub sources: Vec<NodeId>,
    pub epoch: Epoch,
    /// The one that is being asked.
    pub source: NodeId,
    /// When a new byte last came, or else when the source was first asked.
    advanced: Time,
    next_order: Time,
    reading: Option<Reading>,
}

/// A chunk that a source has built. The piece that follows `bytes` has been asked for.
struct Reading {
    label: Label,
    bytes: Vec<u8>,
    /// It is behind the request for that piece, and is taken once the piece is late.
    mark: Option<Mark>,
}

impl Fetch {
    pub fn new(order: Ticket, wanted: Wanted, sources: Vec<NodeId>, cx: &Context) -> Fetch {
        let (epoch, source) = (cx.membership.epoch, sources[0]);
        let (advanced, next_order) = (cx.now, cx.now);
        Fetch { order, wanted, sources, epoch, source, advanced, next_order, reading: None }
    }

    /// Turns to the source whose turn it is. What has come from another is of no use then.
    pub fn turn_to(&mut self, turn: usize, cx: &mut Context) {
        let next = self.sources[turn % self.sources.len()];
        self.reading.take_if(|_| next != self.source);
        (self.source, self.advanced) = (next, cx.now);
        self.repeat_order(cx);
    }

    pub fn has_begun(&self) -> bool {
        self.reading.as_ref().is_some_and(|reading| !reading.bytes.is_empty())
    }

    /// Takes a piece of this order. Returns the chunk once it is whole.
    pub fn on_piece(
        &mut self,
        from: NodeId,
        (label, offset, bytes): (Label, u64, Bytes),
        cx: &mut Context,
    ) -> Option<(Label, Vec<u8>)> {
        if self.reading.is_some() && from != self.source {
            // This lets the slower source drop its chunk.
            send(from, Migration::Pull { order: self.order, offset: label.bytes }, cx);
            return None;
        }
        // A source that has dropped its chunk builds another when the order is repeated.
        let is_new = self.reading.as_ref().is_none_or(|reading| reading.label != label);
        if is_new && offset == 0 {
            self.source = from;
            self.reading = Some(Reading { label, bytes: Vec::new(), mark: None });
        }
        let reading = self.reading.as_mut().filter(|it| it.label == label)?;
        if offset != reading.bytes.len() as u64 || bytes.is_empty() && !is_new {
            return None;
        }
        reading.bytes.reserve_exact((label.bytes - offset) as usize);
        reading.bytes.extend_from_slice(&bytes);
        cx.note_many(Note::MigrationBytesFetched, bytes.len() as u64);
        self.advanced = cx.now;
        self.pull(cx);
        self.reading.take_if(|it| it.bytes.len() as u64 >= label.bytes).map(|it| (label, it.bytes))
    }

    /// Repeats what needs it. Returns false once nothing new has come for as long as `limit`.
    pub fn poll(&mut self, limit: Duration, cx: &mut Context) -> bool {
        if cx.due(self.next_order) {
            self.repeat_order(cx);
            if let Some(reading) = &mut self.reading {
                reading.mark.get_or_insert_with(|| cx.mark());
            }
        }
        let mark = self.reading.as_ref().and_then(|reading| reading.mark);
        if mark.is_some_and(|mark| cx.has_passed(self.source, mark)) {
            self.pull(cx);
        }
        !cx.due(self.advanced + limit)
    }

    fn repeat_order(&mut self, cx: &mut Context) {
        send(self.source, Migration::Order { order: self.order, wanted: self.wanted.clone() }, cx);
        self.put_off_order(cx);
    }

    fn pull(&mut self, cx: &mut Context) {
        let Some(reading) = &mut self.reading else { return };
        reading.mark = None;
        let (order, offset) = (self.order, reading.bytes.len() as u64);
        send(self.source, Migration::Pull { order, offset }, cx);
        self.put_off_order(cx);
    }

    fn put_off_order(&mut self, cx: &mut Context) {
        self.next_order = cx.now + MIGRATION_REQUEST.period(cx.patience());
        cx.due(self.next_order);
    }
}
