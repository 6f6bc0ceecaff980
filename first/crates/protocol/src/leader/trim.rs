//! Deciding how much of the log the acceptors may forget.

use std::collections::{BTreeMap, VecDeque};

use crate::{Context, Membership, NodeId, ShardId, Slot, Time};

#[derive(Default)]
pub(super) struct Checkpoints {
    /// What each replica last said was durable, and when.
    reports: BTreeMap<NodeId, (Slot, Time)>,
    /// What was safe to trim at recent times, oldest first.
    history: VecDeque<(Time, Slot)>,
    disk_full_at: Option<Time>,
}

impl Checkpoints {
    /// The latest word counts, not the highest: a disk may have been lost since.
    pub fn on_report(&mut self, replica: NodeId, durable: Slot, cx: &Context) {
        self.reports.insert(replica, (durable, cx.now));
    }

    pub fn on_disk_full(&mut self, cx: &Context) {
        self.disk_full_at = Some(cx.now);
    }

    /// What the replica has on its disk, if it has said so lately.
    pub fn durable(&self, replica: NodeId, cx: &Context) -> Option<Slot> {
        let &(slot, at) = self.reports.get(&replica)?;
        (cx.now.since(at) < cx.patience() * 20).then_some(slot)
    }

    /// How far the log may be trimmed now.
    ///
    /// It trails what is safe while any replica still needs the slots, for a limited time, since
    /// catching up from the log is far cheaper than being rebuilt.
    pub fn trim_point(&mut self, cx: &Context) -> Slot {
        let membership = &cx.membership;
        let shards = membership.placement.shards();
        let safe = shards.into_iter().map(|shard| self.safe(membership, shard, cx)).min();
        let safe = safe.unwrap_or_default();
        self.history.push_back((cx.now, safe));
        let mut overdue = Slot::default();
        let expired = |(at, _): &mut (Time, Slot)| cx.now.since(*at) >= cx.settings.trim_slack;
        while let Some((_, slot)) = self.history.pop_front_if(expired) {
            overdue = slot;
        }
        if self.disk_full_at.is_some_and(|at| cx.now.since(at) < cx.patience() * 5) {
            return safe;
        }
        let last_word = |node| self.reports.get(&node).map_or(Slot::default(), |report| report.0);
        let slowest = membership.with_role(crate::Role::Replica).map(last_word).min();
        slowest.unwrap_or_default().max(overdue).min(safe)
    }

    /// The slot that is on as many of the shard's disks as a vote is on acceptors'.
    fn safe(&self, membership: &Membership, shard: ShardId, cx: &Context) -> Slot {
        let durable = |node| self.durable(node, cx).unwrap_or_default();
        let mut slots: Vec<_> = membership.replicas_of(shard).map(durable).collect();
        slots.sort_unstable();
        slots[slots.len().saturating_sub(membership.grid.write_quorum)]
    }
}
