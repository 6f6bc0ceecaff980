//! Reads that were over their tenant's budget, and wait in a lane for a later round.
//!
//! They queue by flow, and the flows take turns. A flow is one tenant's reads of one partition for
//! one unbatcher. So a tenant's quiet volume does not wait behind its noisy one, which matters most
//! without TLS, when all clients are one tenant. Nor does any read wait for another unbatcher's link.

use std::collections::VecDeque;

use foldhash::HashMap;
use gridlog_protocol::wire::receipt::Channel;

use gridlog_protocol::wire::value::Query;
use gridlog_protocol::{PartitionId, Principal, Slot, Time, codec};

use super::shares::Shares;
use crate::budget::{Budget, Congestion, Deferred};

/// A flow's queries are stored, and given back to the lane, in chunks of about this size.
const CHUNK_BYTES: usize = 4 << 10;
/// What a chunk counts as beyond its queries. It also bounds the flows that each round must visit.
const CHUNK_OVERHEAD_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct FlowId {
    pub channel: Channel,
    partition: PartitionId,
}

/// A lane's deferred reads, in one queue for each flow.
///
/// Invariant: between rounds, `turns` names each of `flows` exactly once, and no flow is empty.
pub(crate) struct DeferredReads {
    flows: HashMap<FlowId, Flow>,
    turns: Vec<FlowId>,
    shares: Shares,
}

/// One flow's queue. Invariant: `bytes` is the total size of `chunks`.
#[derive(Default)]
struct Flow {
    /// Oldest first.
    chunks: VecDeque<Chunk>,
    bytes: usize,
}

/// Consecutive queries of one flow that were deferred at the same time, with the same watermark.
pub(crate) struct Chunk {
    pub deferred_at: Time,
    pub watermark: Slot,
    /// Encoded.
    pub queries: Vec<u8>,
}

impl DeferredReads {
    pub fn new(limit_bytes: usize) -> DeferredReads {
        let (flows, turns) = Default::default();
        DeferredReads { flows, turns, shares: Shares::new(limit_bytes) }
    }

    /// Returns false if the query's tenant or flow has used up its share of the memory.
    pub fn push(&mut self, query: &Query<'_>, watermark: Slot, now: Time) -> bool {
        let id = FlowId { channel: query.channel(), partition: query.partition };
        if !self.shares.has_room(query.principal, self.flows.get(&id).map_or(0, |it| it.bytes)) {
            return false;
        }
        let flow = self.flows.entry(id).or_insert_with(|| {
            self.turns.push(id);
            Flow::default()
        });
        let before = flow.bytes;
        flow.push(query, watermark, now);
        self.shares.add(query.principal, flow.bytes - before);
        true
    }

    /// Whether the query's tenant has deferred reads, but none in the query's own flow.
    pub fn is_only_behind_other_flows(&self, query: &Query<'_>) -> bool {
        let id = FlowId { channel: query.channel(), partition: query.partition };
        !self.flows.contains_key(&id) && self.shares.is_used_by(query.principal)
    }

    /// The flows in the order of their turns. Give them all back to [`set_turns`](Self::set_turns).
    pub fn take_turns(&mut self) -> Vec<FlowId> {
        std::mem::take(&mut self.turns)
    }

    /// Sets the order for the next round, and forgets the flows that are now empty.
    pub fn set_turns(&mut self, mut turns: Vec<FlowId>) {
        self.flows.retain(|_, flow| !flow.chunks.is_empty());
        turns.retain(|id| self.flows.contains_key(id));
        assert_eq!(turns.len(), self.flows.len(), "every flow has a turn");
        self.turns = turns;
    }

    /// Takes the flow's oldest chunk, if it meets the condition.
    pub fn pop_if(&mut self, id: FlowId, condition: impl Fn(&Chunk) -> bool) -> Option<Chunk> {
        let flow = self.flows.get_mut(&id)?;
        let chunk = flow.chunks.pop_front_if(|chunk| condition(chunk))?;
        flow.bytes -= chunk.size_bytes();
        self.shares.remove(id.channel.principal, chunk.size_bytes());
        Some(chunk)
    }

    /// Puts the unanswered part of the chunk that was last taken back at the front of its flow.
    pub fn put_back(&mut self, id: FlowId, chunk: Chunk) {
        let flow = self.flows.get_mut(&id).expect("a flow lasts until the end of the round");
        flow.bytes += chunk.size_bytes();
        self.shares.add(id.channel.principal, chunk.size_bytes());
        flow.chunks.push_front(chunk);
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn has_any_for(&self, partition: PartitionId) -> bool {
        self.turns.iter().any(|id| id.partition == partition)
    }

    /// Since when the oldest read has waited, and whose it is.
    pub fn oldest(&self) -> Option<(Time, Principal)> {
        let heads = self.flows.iter().filter_map(|(id, flow)| Some((id, flow.chunks.front()?)));
        heads.map(|(id, chunk)| (chunk.deferred_at, id.channel.principal)).min()
    }

    /// What these reads wait for, at the end of a round that had this budget.
    pub fn state(&self, budget: &Budget) -> Deferred {
        let is_full = |id: &FlowId| budget.congestion_of(id.channel) == Some(Congestion::Full);
        match &self.turns[..] {
            [] => Deferred::None,
            turns if turns.iter().all(is_full) => Deferred::ForChannel,
            _ => Deferred::ForRound,
        }
    }
}

impl Flow {
    fn push(&mut self, query: &Query<'_>, watermark: Slot, now: Time) {
        let fits = |last: &mut Chunk| {
            (last.deferred_at, last.watermark) == (now, watermark)
                && last.queries.len() < CHUNK_BYTES
        };
        let last = self.chunks.pop_back_if(fits).inspect(|last| self.bytes -= last.size_bytes());
        let mut chunk = last.unwrap_or(Chunk { deferred_at: now, watermark, queries: Vec::new() });
        codec::append(query, &mut chunk.queries);
        self.bytes += chunk.size_bytes();
        self.chunks.push_back(chunk);
    }
}

impl Chunk {
    fn size_bytes(&self) -> usize {
        CHUNK_OVERHEAD_BYTES + self.queries.capacity()
    }
}
