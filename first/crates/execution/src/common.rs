//! The state of which every lane keeps its own copy.

use std::collections::BTreeMap;

use gridlog_protocol::value::{Body, Value};
use gridlog_protocol::{
    Epoch, Membership, Moment, PartitionId, Placement, Position, ShardId, Slot, codec,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::clock::LogClock;
use crate::sessions::Sessions;

/// At one slot, this is the same on every lane of every replica of a shard. Between shards, only
/// the digest of the log differs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommonState {
    slot: Slot,
    epoch: Epoch,
    placement: Placement,
    /// Every shard that exists, and whether it has room to grow.
    may_grow: BTreeMap<ShardId, bool>,
    next_position: Position,
    clock: LogClock,
    wall_ms: u64,
    log_digest: u64,
    pub(crate) sessions: Sessions,
}

impl CommonState {
    /// The state before the first slot.
    pub fn genesis(first: &Membership) -> CommonState {
        CommonState {
            slot: first.since,
            epoch: first.epoch,
            placement: first.placement.clone(),
            may_grow: first.shards().into_iter().map(|shard| (shard, true)).collect(),
            next_position: Position(1),
            clock: LogClock::default(),
            wall_ms: 0,
            log_digest: 0,
            sessions: Sessions::default(),
        }
    }

    /// The last slot applied.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// The epoch that governs the next slot.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn placement(&self) -> &Placement {
        &self.placement
    }

    pub fn log_ms(&self) -> u64 {
        self.clock.now_ms()
    }

    /// A hash of everything that this shard has been sent.
    pub fn log_digest(&self) -> u64 {
        self.log_digest
    }

    /// What the log last said of the shard's memory.
    pub fn may_grow(&self, shard: ShardId) -> bool {
        self.may_grow.get(&shard).is_none_or(|&may_grow| may_grow)
    }

    /// How many sessions are open, or have expired and are yet to be removed.
    pub fn session_count(&self) -> usize {
        self.sessions.len()
    }

    /// Does all that a slot means apart from its records.
    pub(crate) fn enter(&mut self, slot: Slot, value: &Value, shard: ShardId) {
        assert_eq!(slot, self.slot.next(), "slots are applied in order");
        self.slot = slot;
        self.clock.observe(value.stamp);
        self.wall_ms = value.stamp.wall_ms;
        self.log_digest = digest(self.log_digest, value, shard);
        self.sessions.remove_some_expired(self.log_ms());
        if let Body::Reconfigure(next) = &value.body {
            self.epoch = next.epoch;
            self.placement = next.placement.clone();
            self.may_grow = next.shards().into_iter().map(|s| (s, self.may_grow(s))).collect();
        }
    }

    /// Gives out `width` positions, and returns the first.
    pub(crate) fn take_positions(&mut self, width: u32) -> Position {
        let next = Position(self.next_position.0 + u64::from(width));
        std::mem::replace(&mut self.next_position, next)
    }

    pub(crate) fn set_room(&mut self, shard: ShardId, may_grow: bool) {
        self.may_grow.entry(shard).and_modify(|room| *room = may_grow);
    }

    #[inline]
    pub(crate) fn holds(&self, shard: ShardId, partition: PartitionId) -> bool {
        self.placement.shard_of(partition) == shard
    }

    #[inline]
    pub(crate) fn moment(&self, shard: ShardId, position: Position, width: u32) -> Moment {
        let (log_ms, wall_ms) = (self.log_ms(), self.wall_ms);
        Moment { position, width, log_ms, wall_ms, may_grow: self.may_grow(shard) }
    }
}

/// Leaves out other shards' slices, which a replica may or may not have been sent.
fn digest(before: u64, value: &Value, shard: ShardId) -> u64 {
    let mut digest = before;
    let mut absorb = |bytes: &[u8]| digest = xxh3_64_with_seed(bytes, digest);
    absorb(&codec::encode(&(value.stamp, value.membership())));
    for batch in value.batches() {
        absorb(&batch.width.to_le_bytes());
        absorb(&batch.common_width.to_le_bytes());
        absorb(&batch.common);
        for slice in batch.slices.iter().filter(|slice| slice.shard == shard) {
            absorb(&slice.commands);
        }
    }
    digest
}
