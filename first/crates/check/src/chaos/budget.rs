//! How many disks may be spoiled: the promises hold for `Q - 1` in a column or a shard at a time.

use std::collections::BTreeMap;

use gridlog_client::admin::Survey;
use gridlog_protocol::grid::Standing;
use gridlog_protocol::status::Status;
use gridlog_protocol::{Epoch, Membership, NodeId, Slot};

#[derive(Default)]
pub struct Budget {
    /// The nodes that have not yet made up for a spoiled disk. For a replica, that takes a
    /// checkpoint at the slot that the log had reached when a survey first showed every node back.
    spoiled: BTreeMap<NodeId, Option<Slot>>,
    /// A change of membership that may yet be made, and may regroup the disks.
    proposed: Option<Epoch>,
}

impl Budget {
    pub fn may_spoil(&self, node: NodeId, membership: &Membership) -> bool {
        let (grid, member) = (&membership.grid, &membership.nodes[&node]);
        let is_changing = self.proposed > Some(membership.epoch);
        let spoiled_with_it = |peers: &[NodeId]| {
            peers.iter().filter(|&&peer| peer == node || self.spoiled.contains_key(&peer)).count()
        };
        let column_allows = grid.column_of(node).is_none_or(|column| {
            let everyone: Vec<_> = grid.acceptors().collect();
            spoiled_with_it(if is_changing { &everyone } else { &grid.columns[column] })
                < grid.write_quorum
        });
        let shard_allows = member.shard.is_none_or(|shard| {
            let copies: Vec<_> = membership.replicas_of(shard).collect();
            !is_changing && spoiled_with_it(&copies) < grid.write_quorum.min(copies.len())
        });
        let has_data = grid.column_of(node).is_some() || member.shard.is_some();
        has_data && column_allows && shard_allows
    }

    pub fn spoil(&mut self, node: NodeId) {
        self.spoiled.insert(node, None);
    }

    pub fn may_change_membership(&self) -> bool {
        self.spoiled.is_empty()
    }

    pub fn propose(&mut self, epoch: Epoch) {
        self.proposed = Some(epoch);
    }

    /// Forgets the disks that have been made up for.
    pub fn review(&mut self, survey: &Survey) {
        self.spoiled.retain(|node, _| survey.nodes.contains_key(node));
        if survey.up().count() < survey.nodes.len() {
            return;
        }
        let applied = |status: &Status| status.replica.as_ref().map(|replica| replica.applied);
        let frontier = survey.up().filter_map(|(.., status)| applied(status)).max();
        for (node, _, status) in survey.up() {
            let Some(goal) = self.spoiled.get_mut(&node) else { continue };
            let goal = *goal.get_or_insert(frontier.unwrap_or_default());
            let is_seated = survey.membership.grid.column_of(node).is_some();
            let votes = status.acceptor.as_ref().is_some_and(|it| it.standing == Standing::Voter);
            let has_copy =
                status.replica.as_ref().is_none_or(|it| it.serving && it.durable >= goal);
            if (votes || !is_seated) && has_copy {
                self.spoiled.remove(&node);
            }
        }
    }
}
