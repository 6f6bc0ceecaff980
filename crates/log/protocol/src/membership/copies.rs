//! How many of a shard's replicas must have saved a slot before the acceptors may forget it.
//!
//! Agreement does not depend on this number. It decides only how many bad disks a shard survives,
//! and how many replicas may be down while the log is trimmed.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::{Membership, NodeId, ShardId};

impl Membership {
    /// The number for a shard that has at least so many replicas.
    pub fn most_copies_to_trim(&self) -> usize {
        self.grid.write_quorum.min(self.copies.unwrap_or(usize::MAX))
    }

    pub fn copies_to_trim(&self, shard: ShardId) -> usize {
        self.copies_among(&Vec::from_iter(self.replicas_of(shard)))
    }

    pub(crate) fn copies_among(&self, replicas: &[NodeId]) -> usize {
        replicas.len().min(self.most_copies_to_trim())
    }

    /// Whether the replicas that `hold` something are as many, and in as many zones, as trimming needs.
    pub fn is_held_by_enough(&self, shard: ShardId, hold: impl Fn(NodeId) -> bool) -> bool {
        self.saved_by_enough(&Vec::from_iter(self.replicas_of(shard)), hold)
    }

    /// The most that enough of one shard's `replicas` have `saved`. If they are in three zones or
    /// more, the copies must also be in two, so that losing a zone loses no trimmed slot. The same goes
    /// for two zones while a replica is being replaced, or it and its successor could be all the copies.
    pub fn saved_by_enough<T>(&self, replicas: &[NodeId], saved: impl Fn(NodeId) -> T) -> T
    where
        T: Copy + Ord,
    {
        let mut all = Vec::from_iter(replicas.iter().map(|id| (saved(*id), &self.nodes[id].zone)));
        all.sort_unstable_by_key(|&(saved, _)| Reverse(saved));
        let zones = BTreeSet::from_iter(all.iter().map(|&(_, zone)| zone));
        let mut needed = self.copies_among(replicas);
        let has_successor = || self.replacements().any(|(old, _)| replicas.contains(&old));
        if needed > 1 && (zones.len() > 2 || zones.len() == 2 && has_successor()) {
            let of_one_zone = all.iter().take_while(|&&(_, zone)| zone == all[0].1).count();
            needed = needed.max(of_one_zone + 1);
        }
        all[needed - 1].0
    }
}
