//! How many disks may be bad at once. The promises stop at these limits, so the faults must too.

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_protocol::grid::Standing;
use gridlog_protocol::{Membership, NodeId, ShardId, Slot};

use crate::agenda::RunNumber;
use crate::node::Node;
use crate::oracle::Log;

#[derive(Default)]
pub struct Budget {
    /// Until a later run is a voter.
    acceptors: BTreeMap<NodeId, RunNumber>,
    /// Until a later run has this slot on disk, which is all that it can have reported before.
    replicas: BTreeMap<NodeId, (RunNumber, Slot)>,
    /// What the operator has asked for. Any of those for the next epoch may yet be chosen.
    proposed: Vec<Arc<Membership>>,
}

impl Budget {
    pub fn has_bad_votes(&self, node: NodeId) -> bool {
        self.acceptors.contains_key(&node)
    }

    fn is_bad(&self, node: NodeId) -> bool {
        self.has_bad_votes(node) || self.replicas.contains_key(&node)
    }

    pub fn allows_harm(&self, node: NodeId, log: &Log) -> bool {
        let all = log.memberships();
        // The old grid alone holds the change until the new one has chosen something.
        let in_force = all[log.ballot.epoch.0 as usize..].iter();
        let mut relevant = in_force.chain(self.pending(log));
        let shard = all.iter().find_map(|membership| membership.nodes.get(&node)?.shard);
        relevant.all(|membership| self.grid_survives(membership, Some(node)))
            && shard.is_none_or(|shard| self.shard_survives(shard, Some(node), None, log))
    }

    /// Takes on a change of membership, unless the disks that are bad now are too many for it.
    pub fn allows_change(&mut self, next: &Arc<Membership>, log: &Log) -> bool {
        let shard_survives = |shard| self.shard_survives(shard, None, Some(next), log);
        let allowed =
            self.grid_survives(next, None) && next.shards().into_iter().all(shard_survives);
        self.proposed.extend(allowed.then(|| next.clone()));
        allowed
    }

    pub fn on_harm(&mut self, node: &Node, log: &Log) {
        self.acceptors.insert(node.id, node.run);
        self.replicas.insert(node.id, (node.run, log.end()));
    }

    /// Takes a node off the books once it has caught up.
    pub fn review(&mut self, node: &Node) {
        let Some(status) = self.is_bad(node.id).then(|| node.status()).flatten() else { return };
        let is_voter = status.acceptor.is_none_or(|it| it.standing == Standing::Voter);
        self.acceptors.retain(|&id, run| id != node.id || *run == node.run || !is_voter);
        let durable = status.replica.map_or(Slot::MAX, |it| it.durable);
        self.replicas
            .retain(|&id, (run, slot)| id != node.id || *run == node.run || durable < *slot);
    }

    fn pending(&self, log: &Log) -> impl Iterator<Item = &Arc<Membership>> + Clone {
        let epoch = log.membership().epoch;
        self.proposed.iter().filter(move |next| next.epoch > epoch)
    }

    /// At most `Q - 1` in each column.
    fn grid_survives(&self, membership: &Membership, also: Option<NodeId>) -> bool {
        let is_bad = |&&node: &&NodeId| Some(node) == also || self.has_bad_votes(node);
        let grid = &membership.grid;
        grid.columns.iter().all(|column| column.iter().filter(is_bad).count() < grid.write_quorum)
    }

    /// Fewer than the copies that any membership has trimmed the log on the strength of.
    fn shard_survives(
        &self,
        shard: ShardId,
        also: Option<NodeId>,
        next: Option<&Arc<Membership>>,
        log: &Log,
    ) -> bool {
        let copies = |it: &Arc<Membership>| it.grid.write_quorum.min(it.replicas_of(shard).count());
        let all = log.memberships().iter().chain(self.pending(log)).chain(next);
        let is_bad = |&node: &NodeId| Some(node) == also || self.replicas.contains_key(&node);
        Some(log.membership().replicas_of(shard).filter(is_bad).count()) < all.map(copies).min()
    }
}
