//! Reads that were over their tenant's budget, and wait in a lane for a later round.
//!
//! There is one line for each tenant, partition and unbatcher. So a tenant's quiet volume does not
//! wait behind its noisy one, which matters most without TLS, when all clients are one tenant. Nor
//! does any read wait for another unbatcher's link.

use gridlog_flow::{FairQueue, Overload, Shares};
use gridlog_protocol::wire::receipt::Channel;
use gridlog_protocol::wire::value::Query;
use gridlog_protocol::{Cost, PartitionId, Principal, Slot, Time};

/// A line's queries are stored, and given back to the lane, in chunks of about this size.
const CHUNK_BYTES: usize = 4 << 10;
/// What a chunk counts as beyond its queries. It also bounds the lines that each round must visit.
const CHUNK_OVERHEAD_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Line {
    pub channel: Channel,
    partition: PartitionId,
}

/// A lane's deferred reads. Invariant: `shares` has the size of every chunk in `queue`.
pub(crate) struct DeferredReads {
    queue: FairQueue<Line, Chunk>,
    shares: Shares<Principal>,
    limit_bytes: usize,
}

/// Consecutive queries of one line that were deferred at the same time, with the same watermark.
pub(crate) struct Chunk {
    pub deferred_at: Time,
    pub watermark: Slot,
    /// Encoded.
    pub queries: Vec<u8>,
}

impl DeferredReads {
    pub fn new(limit_bytes: usize) -> DeferredReads {
        let (queue, shares) = Default::default();
        DeferredReads { queue, shares, limit_bytes }
    }

    /// Returns false if the query's tenant has used up its share of the memory. What is in the query's
    /// own line counts twice, so a tenant's long lines are closed before its short ones.
    pub fn push(&mut self, query: &Query<'_>, watermark: Slot, now: Time) -> bool {
        let (tenant, line) =
            (query.principal, Line { channel: query.channel(), partition: query.partition });
        let in_line_bytes = self.queue.len_of(line) * CHUNK_BYTES;
        if !self.shares.has_room(tenant, self.limit_bytes.saturating_sub(in_line_bytes)) {
            return false;
        }
        let is_open = |last: &mut Chunk| {
            (last.deferred_at, last.watermark) == (now, watermark)
                && last.queries.len() < CHUNK_BYTES
        };
        if !self.queue.back_mut(line).is_some_and(is_open) {
            self.queue.push(line, Chunk { deferred_at: now, watermark, queries: Vec::new() });
            self.shares.add(tenant, CHUNK_OVERHEAD_BYTES);
        }
        let last = self.queue.back_mut(line).expect("the line has an open chunk");
        let before = last.size_bytes();
        query.append(&mut last.queries);
        self.shares.add(tenant, last.size_bytes() - before);
        true
    }

    /// The lines, in the order of their turns.
    pub fn lines(&self) -> Vec<Line> {
        self.queue.keys().collect()
    }

    pub fn pop(&mut self, line: Line) -> Option<Chunk> {
        let chunk = self.queue.pop_from(line)?;
        self.forget(line, &chunk);
        Some(chunk)
    }

    /// Charges for the chunk that was last taken, and puts back the part that was not answered.
    pub fn finish(&mut self, line: Line, cost: Cost, rest: Chunk) {
        self.queue.charge(line, cost);
        if !rest.queries.is_empty() {
            self.shares.add(line.channel.principal, rest.size_bytes());
            self.queue.push_front(line, rest);
        }
    }

    /// Removes the reads that have waited for [`Overload::ONSET`]. Grants keep this queue
    /// short, so those are waiting for an unbatcher that has stopped taking answers.
    pub fn shed(&mut self, now: Time) -> Vec<Chunk> {
        let mut shed = Vec::new();
        for line in self.lines() {
            let is_late = |chunk: &Chunk| now.since(chunk.deferred_at) >= Overload::ONSET;
            while let Some(chunk) = self.queue.remove_front_if(line, is_late) {
                self.forget(line, &chunk);
                shed.push(chunk);
            }
        }
        shed
    }

    fn forget(&mut self, line: Line, chunk: &Chunk) {
        self.shares.remove(line.channel.principal, chunk.size_bytes());
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn has_any_for(&self, partition: PartitionId) -> bool {
        self.queue.keys().any(|line| line.partition == partition)
    }

    /// Each channel that has reads here, and since when the oldest of them has waited.
    pub fn oldest(&self) -> Vec<(Channel, Time)> {
        let head = |line: Line| Some((line.channel, self.queue.front(line)?.deferred_at));
        let mut heads: Vec<_> = self.queue.keys().filter_map(head).collect();
        heads.sort_unstable();
        heads.dedup_by_key(|&mut (channel, _)| channel);
        heads
    }
}

impl Chunk {
    fn size_bytes(&self) -> usize {
        CHUNK_OVERHEAD_BYTES + self.queries.capacity()
    }
}
