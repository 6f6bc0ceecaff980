//! Which shards are down, as far as one session can tell from its own requests.
//!
//! A request for a dead shard lasts until its deadline, and most others for a millisecond. So even a
//! few such requests a second would fill the window, and use up the budget for retries.

use std::time::Duration;

use gridlog_protocol::{PartitionId, Placement, ShardId, Time};

/// The shards that have had a request refused as unavailable, and have given no result since.
#[derive(Default)]
pub struct Outages(Vec<(ShardId, Time)>);

impl Outages {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A refusal does not say which of a request's shards is down. If none is known to be, all are
    /// suspected until they give results.
    pub fn on_refusal(&mut self, partitions: &[PartitionId], placement: &Placement, now: Time) {
        let mut shards: Vec<_> = partitions.iter().map(|&it| placement.shard_of(it)).collect();
        if !shards.iter().any(|&shard| self.has(shard)) {
            shards.sort_unstable();
            shards.dedup();
            self.0.extend(shards.into_iter().map(|shard| (shard, now)));
        }
    }

    pub fn on_result(&mut self, partitions: &[PartitionId], placement: &Placement, now: Time) {
        // When the whole cluster comes back, its other shards get time to show that too.
        if self.is_total(placement) {
            self.0.iter_mut().for_each(|(_, since)| *since = now);
        }
        self.0.retain(|&(shard, _)| partitions.iter().all(|&it| placement.shard_of(it) != shard));
    }

    /// The shards that have been down for `long`. There are none while every shard is down, because
    /// no request would then gain by overtaking another.
    pub fn dead(&self, placement: &Placement, long: Duration, now: Time) -> Vec<ShardId> {
        if self.is_empty() || self.is_total(placement) {
            return Vec::new();
        }
        self.0.iter().filter(|&&(_, since)| now.since(since) >= long).map(|it| it.0).collect()
    }

    fn is_total(&self, placement: &Placement) -> bool {
        placement.shards().into_iter().all(|shard| self.has(shard))
    }

    fn has(&self, shard: ShardId) -> bool {
        self.0.iter().any(|&(down, _)| down == shard)
    }
}
