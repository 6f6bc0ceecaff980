//! Chooses where a restored cluster's partitions go, so that they fit where the original's did.
//!
//! The placement is part of the configuration, so it must follow from the manifest alone.

use std::collections::BTreeMap;

use gridlog_cluster::volumes::{self, Weight};
use gridlog_protocol::wire::catch_up::FileId;
use gridlog_protocol::{Membership, PartitionId, ShardId, ShardMap};

use crate::Manifest;

impl Manifest {
    /// Gives `first` the original's placement if it has as many shards. Otherwise it spreads the
    /// partitions that are large enough to have checkpoint files of their own, by their sizes.
    pub fn place_partitions(&self, first: &mut Membership) {
        let original = self.membership();
        let (old, new) = (original.shards(), first.shards());
        if old.len() != new.len() {
            return volumes::pin(&mut first.placement, &self.large_partitions());
        }
        let successors: BTreeMap<ShardId, ShardId> = old.into_iter().zip(new).collect();
        let ShardMap { spread, pinned } = original.placement.map;
        first.placement.map = ShardMap {
            spread: spread.iter().map(|shard| successors[shard]).collect(),
            pinned: pinned
                .iter()
                .map(|(&partition, shard)| (partition, successors[shard]))
                .collect(),
        };
    }

    fn large_partitions(&self) -> BTreeMap<PartitionId, Weight> {
        let files = self.shards.iter().flat_map(|shard| &shard.files).map(|file| file.info);
        let weighed = files.filter_map(|file| match file.id {
            FileId::Snapshot(id) => Some((id, Weight { files: file.bytes as f64, traffic: 0.0 })),
            _ => None,
        });
        weighed.collect()
    }
}
