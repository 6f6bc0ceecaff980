//! Which of a shard's replicas must have saved a slot before the acceptors may forget it.
//!
//! Agreement does not depend on this rule. It decides only which losses a shard survives, and how
//! many replicas may be down while the log is trimmed.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{FaultSet, FaultSets};
use crate::{Membership, NodeId, ShardId};

/// What trimming asks of one shard: so many copies, which are not all in one fault set.
#[derive(Clone, Debug)]
pub struct CopyRule {
    /// Never empty.
    pub replicas: Vec<NodeId>,
    /// From 1 to the number of replicas.
    pub copies: usize,
    /// Each fault set that could hold all those copies and must not, with the replicas outside it.
    crowded: Vec<(String, Vec<NodeId>)>,
}

impl CopyRule {
    /// The most that enough of the replicas have `saved`.
    pub fn saved_by_enough<T: Copy + Ord>(&self, saved: impl Fn(NodeId) -> T) -> T {
        let mut all = Vec::from_iter(self.replicas.iter().map(|&node| saved(node)));
        all.sort_unstable_by_key(|&saved| Reverse(saved));
        let best_of = |(_, outside): &(_, Vec<_>)| outside.iter().map(|&node| saved(node)).max();
        self.crowded.iter().filter_map(best_of).fold(all[self.copies - 1], T::min)
    }

    /// A fault set, such as `zone east`, outside which a replica must `hold` something and none does.
    pub fn lacks_copy_outside(&self, hold: impl Fn(NodeId) -> bool) -> Option<&str> {
        let lacking = self.crowded.iter().find(|(_, outside)| !outside.iter().any(|&it| hold(it)));
        lacking.map(|(name, _)| name.as_str())
    }
}

impl Membership {
    /// How many copies trimming waits for, in a shard that has at least so many replicas.
    pub fn most_copies_to_trim(&self) -> usize {
        self.copies.unwrap_or(self.grid.write_quorum)
    }

    pub fn copies_to_trim(&self, shard: ShardId) -> usize {
        self.replicas_of(shard).count().min(self.most_copies_to_trim())
    }

    /// The rule of each shard that has a replica.
    pub fn copy_rules(&self) -> BTreeMap<ShardId, CopyRule> {
        let sets = self.fault_sets();
        let shards = self.replicas_by_shard().into_iter();
        shards.map(|(shard, replicas)| (shard, self.copy_rule(replicas, &sets))).collect()
    }

    fn copy_rule(&self, replicas: Vec<NodeId>, sets: &FaultSets) -> CopyRule {
        let copies = replicas.len().min(self.most_copies_to_trim()).max(1);
        let mut crowded = Vec::new();
        for &replica in &replicas {
            for set in sets.with(replica) {
                let (inside, outside): (Vec<_>, Vec<_>) =
                    replicas.iter().partition(|&&it| set.has(it));
                if inside[0] == replica
                    && inside.len() >= copies
                    && !self.may_hold_every_copy(set, &outside, sets)
                {
                    crowded.push((format!("{} {}", set.domain, set.name), outside));
                }
            }
        }
        CopyRule { replicas, copies, crowded }
    }

    /// It may if no replica is `outside` it, or if one copy is enough. It also may if it is one of the
    /// shard's two places and has a write quorum: its loss can lose writes in any case, and the
    /// other's loss should not stop the trimming. A shard that has a successor gets no such exception.
    fn may_hold_every_copy(&self, set: &FaultSet, outside: &[NodeId], sets: &FaultSets) -> bool {
        let Some(&first) = outside.first() else { return true };
        let has_the_rest = |other: &FaultSet| {
            other.domain == set.domain && outside.iter().all(|&it| other.has(it))
        };
        let is_of_shard = |node| self.nodes[&node].shard == self.nodes[&first].shard;
        self.most_copies_to_trim() == 1
            || self.grid.is_write_quorum(|node| sets.is_surely_in(set, node))
                && sets.with(first).any(has_the_rest)
                && !self.replacements().any(|(old, _)| is_of_shard(old))
    }
}
