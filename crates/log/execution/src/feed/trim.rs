//! Keeps the memory that recorded changes take within bounds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use gridlog_protocol::memory::Restriction;
use gridlog_protocol::{PartitionId, StateMachine};

use crate::lane::Lane;

/// The feed is trimmed each time that this fraction of its limit has been recorded. Trimming visits
/// every partition, so there is a least step too.
const TRIMS_PER_LIMIT: u64 = 4;
const LEAST_TRIM_STEP_BYTES: u64 = 256 << 10;
/// On a full shard, the feed grows only up to this fraction of the memory limit. That is about a
/// quarter of what a lone volume leaves to the others.
const FULL_SHARD_DIVISOR: u64 = 64;
/// With less, a watcher that keeps up could be told that its changes are gone.
const LEAST_FULL_SHARD_BYTES: u64 = 256 << 10;

impl<S: StateMachine> Lane<S> {
    /// Sets how much memory the whole replica gives to recorded changes.
    pub fn with_feed_limit(self, feed_bytes: u64) -> Self {
        Lane { feed_bytes, ..self }
    }

    /// Trims early after a burst of changes, which could otherwise pass the limit many times over.
    pub(crate) fn bound_feed(&mut self, recorded_bytes: u64) {
        self.untrimmed_bytes += recorded_bytes;
        let step = || self.feed_limit_bytes() / TRIMS_PER_LIMIT;
        if self.untrimmed_bytes >= LEAST_TRIM_STEP_BYTES && self.untrimmed_bytes >= step() {
            self.trim_feed();
        }
    }

    /// Drops the changes that nobody watches any more, and then the oldest until the rest fit.
    ///
    /// Half of the limit is reserved, in equal parts, for the topics that have changes. One that is
    /// within its part loses nothing, so a busy volume cannot evict a quiet one's changes, however
    /// many partitions it is spread over.
    pub(crate) fn trim_feed(&mut self) {
        self.untrimmed_bytes = 0;
        self.drop_unwatched_changes();
        let (mut oldest, mut by_topic) = (BinaryHeap::new(), BTreeMap::<PartitionId, u64>::new());
        for (index, partition) in self.partitions.values().enumerate() {
            for (&topic, changes) in &partition.ledger.changes {
                let Some(position) = changes.oldest() else { continue };
                *by_topic.entry(topic).or_default() += changes.size_bytes();
                oldest.push(Reverse((position, index, topic)));
            }
        }
        let limit = self.feed_limit_bytes();
        let reserved = limit / 2 / by_topic.len().max(1) as u64;
        let mut bytes: u64 = by_topic.values().sum();
        let has_overflowed = bytes > limit;
        while bytes > limit
            && let Some(Reverse((_, index, topic))) = oldest.pop()
            && let Some(topic_bytes) = by_topic.get_mut(&topic)
            && let Some(changes) = self.partitions[index].ledger.changes.get_mut(&topic)
        {
            if *topic_bytes <= reserved {
                continue;
            }
            let before = changes.size_bytes();
            changes.drop_oldest();
            let freed = before - changes.size_bytes();
            (bytes, *topic_bytes) = (bytes - freed, *topic_bytes - freed);
            oldest.extend(changes.oldest().map(|position| Reverse((position, index, topic))));
        }
        self.kept_feed_bytes = if has_overflowed { limit } else { bytes };
    }

    /// This lane's part of the feed. A stopped volume can still be overwritten, so while the shard
    /// stops any account, the feed keeps its size and does not take the memory that is left.
    fn feed_limit_bytes(&self) -> u64 {
        let lanes = self.config.count as u64;
        let memory = self.global.memory(self.config.shard);
        let full = memory.filter(|it| *it.in_force() != Restriction::None);
        let most = match full.and_then(|it| it.smallest_limit_bytes()) {
            Some(limit_bytes) => {
                let share = LEAST_FULL_SHARD_BYTES.max(limit_bytes / FULL_SHARD_DIVISOR);
                self.kept_feed_bytes.max(share / lanes)
            }
            None => u64::MAX,
        };
        most.min(self.feed_bytes / lanes)
    }

    fn drop_unwatched_changes(&mut self) {
        // A snapshot that is ahead of the lane may have topics that were watched at its slot.
        let current =
            self.partitions.values_mut().filter(|it| it.restored.slot <= self.global.slot());
        for partition in current {
            partition.ledger.changes.retain(|&topic, _| self.global.watches.covers(topic));
        }
    }
}
