//! Keeps the memory that recorded changes take within bounds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use gridlog_protocol::StateMachine;
use gridlog_protocol::memory::{Restriction, ShardMemory, grace_bytes};

use super::Key;
use crate::lane::Lane;
use crate::partition::Partition;

/// The feed is trimmed each time that this fraction of its limit has been recorded. Trimming visits
/// every partition, so there is a least step too.
const TRIMS_PER_LIMIT: u64 = 4;
const LEAST_TRIM_STEP_BYTES: u64 = 256 << 10;
/// On a full shard, the feed grows only up to this fraction of the memory limit. That is about a
/// quarter of what a lone volume leaves to the others.
const FULL_SHARD_DIVISOR: u64 = 64;
/// Several full volumes leave less, so it also takes only this fraction of the free memory, or of the grace.
const FREE_MEMORY_DIVISOR: u64 = 4;
/// With less, a watcher that keeps up could be told that its changes are gone.
const LEAST_FULL_SHARD_BYTES: u64 = 256 << 10;

/// How much of the change feed one of a replica's serving lanes may keep.
#[derive(Clone, Copy)]
pub(crate) struct FeedLimit {
    /// For the whole replica.
    feed_bytes: u64,
    lanes: u64,
    /// How much the last trim left. Before the first, a load may have brought any amount.
    kept_bytes: u64,
    /// The replica's state at its last measurement, or zero.
    state_bytes: u64,
}

impl FeedLimit {
    pub fn new(feed_bytes: u64, lanes: usize) -> FeedLimit {
        FeedLimit { feed_bytes, lanes: lanes as u64, kept_bytes: u64::MAX, state_bytes: 0 }
    }

    /// A stopped volume can still be overwritten, so while the shard stops any account, the feed keeps
    /// its size and does not take the memory that is left.
    fn bytes(&self, memory: Option<&ShardMemory>) -> u64 {
        let full = memory.filter(|it| *it.in_force() != Restriction::None);
        let most = match full.and_then(|it| it.smallest_limit_bytes()) {
            Some(limit_bytes) => {
                let own_bytes = self.kept_bytes.saturating_mul(self.lanes);
                let free = limit_bytes.saturating_sub(self.state_bytes.saturating_sub(own_bytes));
                let share = free.max(grace_bytes(limit_bytes)) / FREE_MEMORY_DIVISOR;
                let share = share.min(limit_bytes / FULL_SHARD_DIVISOR).max(LEAST_FULL_SHARD_BYTES);
                self.kept_bytes.max(share / self.lanes)
            }
            None => u64::MAX,
        };
        most.min(self.feed_bytes / self.lanes)
    }

    /// Whether a burst of changes calls for a trim, lest it pass the limit many times over.
    pub fn is_due(&self, untrimmed_bytes: u64, memory: Option<&ShardMemory>) -> bool {
        untrimmed_bytes >= LEAST_TRIM_STEP_BYTES
            && untrimmed_bytes >= self.bytes(memory) / TRIMS_PER_LIMIT
    }

    /// Drops the oldest changes of these partitions until the rest fit.
    ///
    /// Half of the limit is reserved, in equal parts, for the subtopics that have changes. One that is
    /// within its part loses nothing, so a busy volume cannot evict a quiet one's changes, however
    /// many partitions it is spread over.
    pub fn trim<'a, S: 'a>(
        &mut self,
        partitions: impl Iterator<Item = &'a mut Partition<S>>,
        memory: Option<&ShardMemory>,
    ) {
        let mut partitions = Vec::from_iter(partitions.filter(|it| !it.ledger.changes.is_empty()));
        let (mut oldest, mut by_topic) = (BinaryHeap::new(), BTreeMap::<Key, u64>::new());
        for (index, partition) in partitions.iter().enumerate() {
            for (&topic, changes) in partition.ledger.changes.iter() {
                let Some(position) = changes.oldest() else { continue };
                *by_topic.entry(topic).or_default() += changes.size_bytes();
                oldest.push(Reverse((position, index, topic)));
            }
        }
        let limit = self.bytes(memory);
        let reserved = limit / 2 / by_topic.len().max(1) as u64;
        let mut bytes: u64 = by_topic.values().sum();
        let has_overflowed = bytes > limit;
        while bytes > limit
            && let Some(Reverse((_, index, topic))) = oldest.pop()
            && let Some(topic_bytes) = by_topic.get_mut(&topic)
        {
            if *topic_bytes <= reserved {
                continue;
            }
            let Partition { ledger, dropped_bytes, .. } = &mut *partitions[index];
            let changes = ledger.changes.list_mut(topic);
            let before = changes.size_bytes();
            changes.drop_oldest();
            let freed = before - changes.size_bytes();
            (bytes, *topic_bytes) = (bytes - freed, *topic_bytes - freed);
            *dropped_bytes += freed;
            oldest.extend(changes.oldest().map(|position| Reverse((position, index, topic))));
        }
        self.kept_bytes = if has_overflowed { limit } else { bytes };
    }
}

impl<S: StateMachine> Lane<S> {
    /// Sets how much memory the whole replica gives to recorded changes.
    pub fn with_feed_limit(self, feed_bytes: u64) -> Self {
        let lanes = self.config.count;
        self.with_part_of_feed(feed_bytes, lanes)
    }

    /// The same for a replica that serves on `lanes`, which may be fewer than it loads on.
    pub fn with_part_of_feed(self, feed_bytes: u64, lanes: usize) -> Self {
        Lane { feed_limit: FeedLimit::new(feed_bytes, lanes), ..self }
    }

    /// Takes the size of the whole replica's state, which shows how much the feed may add.
    pub fn on_replica_measured(&mut self, state_bytes: u64) {
        self.feed_limit.state_bytes = state_bytes;
    }

    /// Trims early after a burst of changes.
    pub(crate) fn bound_feed(&mut self, recorded_bytes: u64) {
        self.untrimmed_bytes += recorded_bytes;
        if recorded_bytes > 0
            && self.feed_limit.is_due(self.untrimmed_bytes, self.global.memory(self.config.shard))
        {
            self.trim_feed();
        }
    }

    /// Drops the changes that nobody watches any more, and then the oldest until the rest fit.
    pub(crate) fn trim_feed(&mut self) {
        self.untrimmed_bytes = 0;
        // A snapshot that is ahead of the lane may have topics that were watched at its slot.
        let current =
            self.partitions.values_mut().filter(|it| it.restored.slot <= self.global.slot());
        for partition in current {
            let before = partition.feed_bytes();
            partition.ledger.changes.prune(|topic| self.global.watches.covers(topic));
            partition.dropped_bytes += before - partition.feed_bytes();
        }
        let partitions = self.partitions.values_mut().map(|it| &mut **it);
        self.feed_limit.trim(partitions, self.global.memory(self.config.shard));
    }
}
