//! The state of which every lane keeps its own copy.

mod release_0_1;

use std::collections::BTreeMap;

use gridlog_protocol::value::{Body, Value};
use gridlog_protocol::{
    ClusterSettings, Epoch, Membership, Moment, PartitionId, PartitionSet, Placement, Position,
    ShardId, Slot, codec,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::release_0_1::CommonStateOfRelease01;
use crate::clock::LogClock;
use crate::feed::Watches;
use crate::sessions::Sessions;
use crate::unsettled::Unsettled;

/// The old cluster went on giving out IDs and fencing tokens after its backup, and none may be given
/// again. This is 50 days' worth at a million a second, and 2,000 such leaps stay below 2^53.
const POSITIONS_SKIPPED_AT_RESTORE: u64 = 1 << 42;

/// At one slot, this is the same on every lane of every replica of a shard. Between shards, only
/// the digest of the log and the slots of their own moves differ.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommonState {
    slot: Slot,
    epoch: Epoch,
    settings: ClusterSettings,
    placement: Placement,
    /// The last slots at which the placement changed, and the shard gained and lost partitions.
    placed_at: Slot,
    gained_at: Slot,
    lost_at: Slot,
    /// Every shard that exists, and whether it has room to grow.
    may_grow: BTreeMap<ShardId, bool>,
    next_position: Position,
    clock: LogClock,
    wall_ms: u64,
    log_digest: u64,
    pub(crate) sessions: Sessions,
    pub(crate) watches: Watches,
    pub(crate) unsettled: Unsettled,
}

/// How a change of placement alters what a shard holds or follows.
pub(crate) struct Reshuffle {
    pub gained: PartitionSet,
    pub lost: PartitionSet,
}

impl CommonState {
    /// The state before the first slot.
    pub fn genesis(first: &Membership) -> CommonState {
        CommonState {
            slot: first.since,
            epoch: first.epoch,
            settings: first.settings,
            placement: first.placement.clone(),
            placed_at: Slot::default(),
            gained_at: Slot::default(),
            lost_at: Slot::default(),
            may_grow: first.shards().into_iter().map(|shard| (shard, true)).collect(),
            next_position: Position(1),
            clock: LogClock::default(),
            wall_ms: 0,
            log_digest: 0,
            sessions: Sessions::default(),
            watches: Watches::default(),
            unsettled: Unsettled::default(),
        }
    }

    /// The state of a new cluster that takes over from this one at this slot. Log time goes on and
    /// positions leap ahead; sessions and watches end.
    pub fn reborn(self, first: &Membership) -> CommonState {
        CommonState {
            slot: self.slot,
            next_position: Position(self.next_position.0 + POSITIONS_SKIPPED_AT_RESTORE),
            clock: self.clock.reborn(),
            wall_ms: self.wall_ms,
            unsettled: self.unsettled,
            ..CommonState::genesis(first)
        }
    }

    /// The same for another shard, if that is vacant and so has no state but this.
    pub fn for_vacant(self, shard: ShardId) -> Option<CommonState> {
        let (gained_at, lost_at, log_digest) = Default::default();
        let is_vacant = self.placement.is_vacant(shard);
        is_vacant.then_some(CommonState { gained_at, lost_at, log_digest, ..self })
    }

    /// The last slot applied.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// The epoch that governs the next slot.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The settings that govern the next slot.
    pub fn settings(&self) -> &ClusterSettings {
        &self.settings
    }

    pub fn placement(&self) -> &Placement {
        &self.placement
    }

    /// The last slot at which the placement changed.
    pub fn placed_at(&self) -> Slot {
        self.placed_at
    }

    /// The last slot at which the shard began to follow partitions.
    pub fn gained_at(&self) -> Slot {
        self.gained_at
    }

    /// The last slot at which partitions came or went.
    pub fn reshuffled_at(&self) -> Slot {
        self.gained_at.max(self.lost_at)
    }

    pub fn log_ms(&self) -> u64 {
        self.clock.now_ms()
    }

    /// The last position given out.
    pub fn last_position(&self) -> Position {
        Position(self.next_position.0 - 1)
    }

    /// A hash of everything that this shard has been sent since it was last vacant.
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
    pub(crate) fn enter(&mut self, slot: Slot, value: &Value, shard: ShardId) -> Option<Reshuffle> {
        assert_eq!(slot, self.slot.next(), "slots are applied in order");
        self.slot = slot;
        self.clock.observe(value.stamp);
        self.wall_ms = value.stamp.wall_ms;
        self.log_digest = digest(self.log_digest, value, shard);
        self.sessions.remove_some_expired(self.log_ms());
        let mut reshuffle = None;
        if let Body::Reconfigure(next) = &value.body {
            (self.epoch, self.settings) = (next.epoch, next.settings);
            reshuffle =
                (next.placement != self.placement).then(|| self.place(&next.placement, shard));
            self.may_grow = next.shards().into_iter().map(|s| (s, self.may_grow(s))).collect();
        }
        if self.placement.is_vacant(shard) {
            self.log_digest = 0;
        }
        reshuffle
    }

    fn place(&mut self, placement: &Placement, shard: ShardId) -> Reshuffle {
        let (before, after) = (self.placement.seen_by(shard), placement.seen_by(shard));
        let (gained, lost) = (after.without(&before), before.without(&after));
        (self.placement, self.placed_at) = (placement.clone(), self.slot);
        self.gained_at = if gained.is_empty() { self.gained_at } else { self.slot };
        self.lost_at = if lost.is_empty() { self.lost_at } else { self.slot };
        Reshuffle { gained, lost }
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
