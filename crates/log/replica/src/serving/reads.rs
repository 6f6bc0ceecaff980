//! Reads that wait for their watermark, or for room in the lanes.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use gridlog_flow::Shares;
use gridlog_protocol::wire::frontend::{Refusal, Response};
use gridlog_protocol::wire::message::{Hedging, Message, Replies, ToBatcher};
use gridlog_protocol::wire::record::Record;
use gridlog_protocol::wire::value::Query;
use gridlog_protocol::{Context, Epoch, NodeId, Note, Principal, Role, Slot, Time, codec};

/// The waiting reads may take this fraction of the replica's buffer limit.
const QUEUES_PER_BUFFER: usize = 2;
/// The memory that a waiting batch takes in addition to its queries.
const OVERHEAD_BYTES: usize = 128;

/// A batch of queries from one batcher, which may be answered once `watermark` has been applied.
pub(crate) struct Read {
    pub batcher: NodeId,
    pub epoch: Epoch,
    pub watermark: Slot,
    pub queries: Bytes,
    pub hedging: Hedging,
    pub arrived: Time,
}

/// The bounded queue of waiting reads. `bytes` is always the total size of `waiting`.
#[derive(Default)]
pub(crate) struct Reads {
    /// Ordered by watermark, and then by arrival.
    waiting: BTreeMap<(Slot, u64), Read>,
    arrivals: u64,
    bytes: usize,
    /// What each tenant has added since the queue was last less than half full.
    added: Shares<Principal>,
}

impl Reads {
    pub fn admit(&mut self, mut read: Read, cx: &mut Context) {
        let limit = cx.settings.buffer_limit_bytes() / QUEUES_PER_BUFFER;
        if self.bytes + read.size_bytes() <= limit / 2 {
            self.added = Shares::default();
        } else if read.hedging == Hedging::Copy {
            return;
        } else {
            let (kept, refused) = self.split_fairly(&read.queries, limit);
            refuse(&refused, Refusal::Overloaded, cx);
            read.queries = Bytes::copy_from_slice(&kept);
        }
        if !read.queries.is_empty() {
            self.bytes += read.size_bytes();
            self.arrivals += 1;
            self.waiting.insert((read.watermark, self.arrivals), read);
        }
    }

    /// Shares out the second half of the queue: a tenant may add to it only while it has added less
    /// than is still free. Returns the queries to keep, and those to refuse.
    #[cold]
    fn split_fairly(&mut self, queries: &[u8], limit: usize) -> (Vec<u8>, Vec<u8>) {
        let (mut kept, mut refused) = (Vec::new(), Vec::new());
        let free_bytes = (limit + self.added.total_bytes()).saturating_sub(self.bytes);
        for query in Record::each(queries).filter_map(Record::query) {
            let before = kept.len();
            if self.added.has_room(query.principal, free_bytes) {
                query.append(&mut kept);
                let overhead = if before == 0 { OVERHEAD_BYTES } else { 0 };
                self.added.add(query.principal, kept.len() - before + overhead);
            } else {
                query.append(&mut refused);
            }
        }
        (kept, refused)
    }

    /// The next read whose watermark is no later than `slot`.
    pub fn pop_through(&mut self, slot: Slot) -> Option<Read> {
        let read = self.waiting.first_entry().filter(|first| first.key().0 <= slot)?.remove();
        self.bytes -= read.size_bytes();
        Some(read)
    }

    /// How long the first read has waited, or zero if its watermark has not been dispatched yet.
    pub fn delay(&self, dispatched: Slot, now: Time) -> Duration {
        let ready = self.waiting.values().next().filter(|read| read.watermark <= dispatched);
        ready.map_or(Duration::ZERO, |read| now.since(read.arrived))
    }

    /// The highest watermark of any waiting read.
    pub fn last_watermark(&self) -> Slot {
        self.waiting.last_key_value().map_or(Slot(0), |(&(watermark, _), _)| watermark)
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

    /// Whether it comes from a sidecar and names an unbatcher that this node has never heard of. An
    /// honest sidecar is then in a later epoch, and sends the read again once it is returned.
    pub fn may_invent_unbatchers(&self, cx: &Context) -> bool {
        let mut queries = Record::each(&self.queries).filter_map(Record::query);
        cx.membership.has_role(self.batcher, Role::Sidecar)
            && queries.any(|query| !query.reply_to.is_known_in(&cx.membership))
    }

    /// Returns the read to its batcher for a new watermark. One from the acceptors of a past epoch
    /// may miss writes that were chosen in a later epoch.
    pub fn send_back(self, cx: &mut Context) {
        if self.hedging != Hedging::Copy {
            cx.send(self.batcher, Message::Batcher(ToBatcher::Returned { queries: self.queries }));
        }
    }

    pub fn refuse(self, why: Refusal, cx: &mut Context) {
        if self.hedging != Hedging::Copy {
            refuse(&self.queries, why, cx);
        }
    }
}

fn refuse(queries: &[u8], why: Refusal, cx: &mut Context) {
    let mut refusals = BTreeMap::<NodeId, (Vec<_>, Vec<u8>)>::new();
    for Query { reply_to, principal, .. } in Record::each(queries).filter_map(Record::query) {
        let (runs, bytes) = refusals.entry(reply_to.unbatcher).or_default();
        let start = bytes.len();
        codec::append(&Response::Refused { tag: reply_to.tag, why }, bytes);
        runs.push((reply_to.conn, (bytes.len() - start) as u32));
        cx.note(Note::ReadsRefused);
        cx.requests.count_refusal(principal, "read", why);
    }
    for (unbatcher, (runs, bytes)) in refusals {
        cx.send(unbatcher, Message::Unbatcher(Replies { runs, bytes: bytes.into() }));
    }
}
