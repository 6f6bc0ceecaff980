//! Reads that wait for their watermark, or for room in the lanes.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::frontend::{Refusal, Response};
use crate::message::{Message, Replies, ToBatcher};
use crate::value::Query;
use crate::{Context, Epoch, NodeId, Note, Slot, Time, codec};

const MAX_WAITING_BYTES: usize = 32 << 20;
/// What a waiting batch takes beyond its queries.
const OVERHEAD_BYTES: usize = 128;

pub(super) struct Read {
    pub batcher: NodeId,
    pub epoch: Epoch,
    pub watermark: Slot,
    pub queries: Bytes,
    pub arrived: Time,
}

#[derive(Default)]
pub(super) struct Reads {
    /// By watermark, then by arrival.
    waiting: BTreeMap<(Slot, u64), Read>,
    arrivals: u64,
    bytes: usize,
}

impl Reads {
    pub fn admit(&mut self, read: Read, cx: &mut Context) {
        if self.bytes >= MAX_WAITING_BYTES {
            return read.refuse(Refusal::Overloaded, cx);
        }
        self.bytes += read.size_bytes();
        self.arrivals += 1;
        self.waiting.insert((read.watermark, self.arrivals), read);
    }

    /// The next read whose watermark is no later than `slot`.
    pub fn pop_through(&mut self, slot: Slot) -> Option<Read> {
        let read = self.waiting.first_entry().filter(|first| first.key().0 <= slot)?.remove();
        self.bytes -= read.size_bytes();
        Some(read)
    }

    /// How long the next read in line has been here, if only the lanes keep it waiting.
    pub fn delay(&self, dispatched: Slot, now: Time) -> Duration {
        let ready = self.waiting.values().next().filter(|read| read.watermark <= dispatched);
        ready.map_or(Duration::ZERO, |read| now.since(read.arrived))
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn take_if(&mut self, condition: impl Fn(&Read) -> bool) -> Vec<Read> {
        let (taken, kept): (BTreeMap<_, _>, _) =
            std::mem::take(&mut self.waiting).into_iter().partition(|(_, read)| condition(read));
        self.waiting = kept;
        self.bytes -= taken.values().map(Read::size_bytes).sum::<usize>();
        taken.into_values().collect()
    }
}

impl Read {
    fn size_bytes(&self) -> usize {
        OVERHEAD_BYTES + self.queries.len()
    }

    /// Acceptors of a past epoch may go on giving old watermarks, so the batcher must ask again.
    pub fn send_back(self, cx: &mut Context) {
        cx.send(self.batcher, Message::Batcher(ToBatcher::Returned { queries: self.queries }));
    }

    pub fn refuse(self, why: Refusal, cx: &mut Context) {
        let mut refusals = BTreeMap::<NodeId, (Vec<_>, Vec<u8>)>::new();
        for Query { reply_to, .. } in codec::decode_each(&self.queries).flatten() {
            let (runs, bytes) = refusals.entry(reply_to.unbatcher).or_default();
            let start = bytes.len();
            codec::append(&Response::Refused { tag: reply_to.tag, why }, bytes);
            runs.push((reply_to.conn, (bytes.len() - start) as u32));
            cx.note(Note::ReadsRefused);
        }
        for (unbatcher, (runs, bytes)) in refusals {
            cx.send(unbatcher, Message::Unbatcher(Replies { runs, bytes: bytes.into() }));
        }
    }
}
