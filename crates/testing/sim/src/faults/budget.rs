//! How many disks may be bad at once. The promises stop at these limits, so the faults must too.
//!
//! Grids that have ended are not limited here. Whether one may come back to life depends on who
//! hears from whom, so the oracle decides that when an election is held in it.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_protocol::grid::Standing;
use gridlog_protocol::wire::status::Status;
use gridlog_protocol::{Ballot, Membership, NodeId, Note, Role, ShardId, Slot};

use crate::agenda::RunNumber;
use crate::node::Node;
use crate::oracle::Log;

#[derive(Default)]
pub struct Budget {
    /// Until a later run is a voter.
    acceptors: BTreeMap<NodeId, RunNumber>,
    /// Until a later run has on disk all that this one can have reported: this slot, at least.
    replicas: BTreeMap<NodeId, (RunNumber, Slot)>,
    /// Those of `acceptors` that have had an old process, with its last promise. That process may have
    /// taken the seat back, so the new one stays bad until it votes in a later ballot.
    once_replaced: BTreeMap<NodeId, Ballot>,
    /// The same replicas are also good again once the harmed run itself has read all its files
    /// back and found them sound. This is how many such passes it must have counted by then.
    scrubs: BTreeMap<NodeId, u64>,
    /// The one of `acceptors` whose disk was formatted a second time. Until it has caught up, its
    /// peers keep their disks and their seats, so that every election hears one that remembers it.
    reformatted: Option<NodeId>,
    /// What the operator has asked for. Any of those for the next epoch may yet be chosen.
    proposed: Vec<Arc<Membership>>,
}

impl Budget {
    pub fn has_bad_votes(&self, node: NodeId) -> bool {
        self.acceptors.contains_key(&node)
    }

    pub fn with_bad_votes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.acceptors.keys().copied()
    }

    /// Vouching for an old disk voids the promises, but vouching for a second format does not.
    /// The word is also that no other process has had the seat.
    pub fn allows_vouching(&self, node: &Node) -> bool {
        let has_shared_seat = node.old.is_some() || self.once_replaced.contains_key(&node.id);
        !self.has_bad_votes(node.id) || self.reformatted == Some(node.id) && !has_shared_seat
    }

    /// `docs/internals/fault-model.md` promises to catch a second format if the first election with the new disk
    /// hears an acceptor that remembers the old one. That is certain if all of its peers do.
    pub fn allows_second_format(
        &self,
        node: NodeId,
        remembers: impl Fn(NodeId) -> bool,
        log: &Log,
    ) -> bool {
        let grids = log.memberships().iter().chain(self.pending(log)).map(|it| &it.grid);
        let own_grids = grids.filter(|grid| grid.column_of(node).is_some());
        let mut peers = own_grids.flat_map(|grid| grid.acceptors()).filter(|&peer| peer != node);
        log.memberships()[0].has_role(node, Role::Acceptor)
            && log.membership().grid.column_of(node).is_some()
            && self.allows_harm(node, log)
            && peers.all(|peer| remembers(peer) && !self.has_bad_votes(peer))
    }

    pub fn on_second_format(&mut self, node: NodeId) {
        self.reformatted = Some(node);
    }

    fn is_bad(&self, node: NodeId) -> bool {
        self.has_bad_votes(node) || self.replicas.contains_key(&node)
    }

    pub fn allows_harm(&self, node: NodeId, log: &Log) -> bool {
        let all = log.memberships();
        // The old grid alone holds the change until the new one has chosen something.
        let in_force = &all[log.ballot.epoch.0 as usize..];
        let mut relevant = in_force.iter().chain(self.pending(log));
        let shard = all.iter().find_map(|membership| membership.nodes.get(&node)?.shard);
        self.reformatted.is_none()
            && relevant.all(|membership| self.grid_survives(membership, Some(node)))
            && shard.is_none_or(|shard| self.shard_survives(shard, Some(node), None, log))
    }

    /// Takes on a change of membership, unless the disks that are bad now are too many for it.
    pub fn allows_change(&mut self, next: &Arc<Membership>, log: &Log) -> bool {
        let shard_survives = |shard| self.shard_survives(shard, None, Some(next), log);
        let keeps_seats = next.grid.columns == log.membership().grid.columns;
        let allowed = (self.reformatted.is_none() || keeps_seats)
            && self.grid_survives(next, None)
            && next.shards().into_iter().all(shard_survives);
        self.proposed.retain(|earlier| earlier.epoch > log.membership().epoch);
        self.proposed.extend(allowed.then(|| next.clone()));
        allowed
    }

    pub fn on_harm(&mut self, node: &Node, log: &Log) {
        self.acceptors.insert(node.id, node.run);
        self.replicas.insert(node.id, (node.run, log.end()));
        // One pass may have ended without being counted yet, and another may be under way.
        self.scrubs.insert(node.id, node.status().map_or(u64::MAX, |it| scrubs(&it) + 3));
    }

    /// `old` is the machine that a node was moved from. Its replica may have reported any slot so far.
    pub fn on_old_process_ended(&mut self, old: &Node, log: &Log) {
        self.once_replaced.insert(old.id, old.promised().max(log.ballot));
        self.replicas.entry(old.id).and_modify(|(_, slot)| *slot = log.end());
    }

    /// Takes a node off the books once it has caught up. An old process counts as a bad disk.
    pub fn review(&mut self, node: &Node, log: &Log) {
        if node.old.is_some() || !node.disk.misplaced.is_empty() {
            return;
        }
        let Some(status) = self.is_bad(node.id).then(|| node.status()).flatten() else { return };
        let is_scrubbed =
            self.scrubs.get(&node.id).is_some_and(|&needed| scrubs(&status) >= needed);
        let is_enrolled = node.promised() == log.ballot;
        self.once_replaced.retain(|&id, last| id != node.id || !is_enrolled || *last >= log.ballot);
        let is_voter = status.acceptor.is_none_or(|it| it.standing == Standing::Voter)
            && !self.once_replaced.contains_key(&node.id);
        self.acceptors.retain(|&id, run| id != node.id || *run == node.run || !is_voter);
        self.reformatted.take_if(|node| !self.acceptors.contains_key(node));
        // A replica that was made from a spare starts blank again if its disk is old or empty.
        let is_replica = log.membership().has_role(node.id, Role::Replica);
        let durable = status
            .replica
            .map_or(if is_replica { Slot::default() } else { Slot::MAX }, |it| it.durable);
        // Until a process finds its damaged file, it reports further slots as durable.
        let had = |run, slot: Slot| node.log_ends.get(&run).map_or(slot, |&end| end.max(slot));
        self.replicas.retain(|&id, &mut (run, slot)| {
            id != node.id || run == node.run && !is_scrubbed || durable < had(run, slot)
        });
    }

    fn pending(&self, log: &Log) -> impl Iterator<Item = &Arc<Membership>> + Clone {
        let epoch = log.membership().epoch;
        self.proposed.iter().filter(move |next| next.epoch > epoch)
    }

    /// At most `Q - 1` in each column. A healer may put any acceptors in one column.
    fn grid_survives(&self, membership: &Membership, also: Option<NodeId>) -> bool {
        let is_bad = |&&node: &&NodeId| Some(node) == also || self.has_bad_votes(node);
        let grid = &membership.grid;
        let all = [Vec::from_iter(membership.with_role(Role::Acceptor))];
        let columns = if membership.healing.delays.is_some() { &all[..] } else { &grid.columns };
        columns.iter().all(|column| column.iter().filter(is_bad).count() < grid.write_quorum)
    }

    /// Fewer than the copies that any membership has trimmed the log on the strength of.
    fn shard_survives(
        &self,
        shard: ShardId,
        also: Option<NodeId>,
        next: Option<&Arc<Membership>>,
        log: &Log,
    ) -> bool {
        let copies = |it: &Arc<Membership>| it.copies_to_trim(shard);
        let all = log.memberships().iter().chain(self.pending(log)).chain(next);
        let is_bad = |&node: &NodeId| Some(node) == also || self.replicas.contains_key(&node);
        Some(log.membership().replicas_of(shard).filter(is_bad).count())
            < all.map(copies).filter(|&it| it > 0).min()
    }
}

fn scrubs(status: &Status) -> u64 {
    status.counts.get(<&str>::from(Note::CheckpointsVerified)).copied().unwrap_or(0)
}
