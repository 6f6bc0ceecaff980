//! Bounds the change feed while a replica loads, as its serving lanes will afterwards.

use gridlog_protocol::StateMachine;
use gridlog_protocol::memory::ShardMemory;

use super::FeedLimit;
use crate::partition::Partition;
use crate::{Lane, Snapshot, lane_of};

/// The one budget that all the threads of a load share. If each had a part, a busy volume would lose
/// changes that the replica kept before its restart.
pub struct LoadingFeed {
    /// One for each serving lane.
    limits: Vec<FeedLimit>,
    untrimmed_bytes: u64,
}

impl LoadingFeed {
    pub fn new(feed_bytes: u64, serving_lanes: usize) -> LoadingFeed {
        let limits = vec![FeedLimit::new(feed_bytes, serving_lanes); serving_lanes];
        LoadingFeed { limits, untrimmed_bytes: 0 }
    }

    /// Counts a snapshot that has been read, and says whether all so far should be trimmed. Files were
    /// written at different times, so together they may hold many feeds' worth.
    pub fn is_due_after<S: StateMachine>(&mut self, snapshot: &Snapshot<S>) -> bool {
        self.untrimmed_bytes += snapshot.feed_bytes();
        self.limits[0].is_due(self.untrimmed_bytes / self.limits.len() as u64, None)
    }

    pub fn trim_snapshots<'a, S: StateMachine>(
        &mut self,
        snapshots: impl Iterator<Item = &'a mut Snapshot<S>>,
    ) {
        self.trim(snapshots.map(Snapshot::partition_mut), None);
    }

    /// The lanes must all have applied the same slots.
    pub fn trim_lanes<S: StateMachine>(&mut self, mut lanes: Vec<&mut Lane<S>>) {
        let memory = lanes[0].global.memory(lanes[0].config.shard).cloned();
        let partitions = lanes.iter_mut().flat_map(|lane| lane.partitions.values_mut());
        self.trim(partitions.map(|it| &mut **it), memory.as_ref());
    }

    fn trim<'a, S: 'a>(
        &mut self,
        partitions: impl Iterator<Item = &'a mut Partition<S>>,
        memory: Option<&ShardMemory>,
    ) {
        self.untrimmed_bytes = 0;
        let mut by_lane = Vec::from_iter(self.limits.iter().map(|_| Vec::new()));
        partitions.for_each(|it| by_lane[lane_of(it.id, self.limits.len())].push(it));
        for (limit, partitions) in self.limits.iter_mut().zip(by_lane) {
            limit.trim(partitions.into_iter(), memory);
        }
    }
}
