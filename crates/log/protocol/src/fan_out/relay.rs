//! A relay passes the news of all proxy leaders and acceptors on to its group, several in one message.
//!
//! It is part of the [`Host`](crate::Host), so it works while its own replica is loading.
//!
//! A replica can do nothing with a payload or a vote until the slot is chosen, and under a light load
//! most slots have nothing for its shard. So the relay counts the votes too, and sends at once only when
//! a slot is chosen, and only to the replicas that have requests waiting. The count decides only when a
//! message leaves. Nothing is held for longer than [`Relay::hold`] and one pause.

use std::collections::BTreeMap;
use std::time::Duration;

use super::LEAST_COUNTED_MESSAGES;
use super::deliveries::Deliveries;
use super::groups::{self, Group};
use crate::learner::Tally;
use crate::pace::Pace;
use crate::timeouts::{self, UNREACHABLE_REPORT};
use crate::wire::fan_out::{FanOut, Forwarded};
use crate::wire::message::{Message, ToReplica};
use crate::wire::value::Batch;
use crate::{Context, NodeId, Role, Time};

/// So many members of each group keep links to all the others.
const READY_RELAYS: usize = 3;
/// A queue is sent at once rather than grow beyond this.
const MAX_QUEUED_BYTES: usize = 256 << 10;
const PAUSES_PER_HOLD: u32 = 4;

#[derive(Default)]
pub(crate) struct Relay {
    queues: BTreeMap<NodeId, Queue>,
    tally: Tally,
    pace: Pace,
    deliveries: Deliveries,
    unreachable: Vec<NodeId>,
    /// The senders that have been told of those since they were last reviewed.
    told: Vec<NodeId>,
    next_review: Time,
    next_warm_up: Time,
}

/// What waits for one replica. Invariant: `due` is set exactly if `waiting` is not empty.
#[derive(Default)]
struct Queue {
    waiting: Vec<Forwarded>,
    bytes: usize,
    due: Option<Time>,
    /// Whether some slot has been chosen since the replica's last message.
    has_chosen_slot: bool,
    /// Until then the replica probably has requests that wait for the log.
    hurried_until: Time,
    last_sent: Time,
    hold: Duration,
}

impl Relay {
    pub fn forward(&mut self, whole: &Forwarded, to: &[NodeId], cx: &mut Context) {
        let is_chosen = self.shows_chosen_slot(whole, cx);
        let hold = self.hold(cx);
        for &replica in to {
            let Some(shard) = cx.membership.nodes.get(&replica).and_then(|it| it.shard) else {
                continue;
            };
            let part = Forwarded { news: whole.news.for_shards(|it| it == shard), ..*whole };
            let queue = self.queues.entry(replica).or_default();
            queue.hold = hold;
            queue.push(replica, part, is_chosen, cx);
        }
        self.report_unreachable(whole.origin, cx);
    }

    /// How long news may wait for a replica that is not hurried. It grows on a busy machine.
    fn hold(&self, cx: &Context) -> Duration {
        timeouts::relay_hold(cx).max(self.pace.pause() * PAUSES_PER_HOLD)
    }

    fn shows_chosen_slot(&mut self, message: &Forwarded, cx: &Context) -> bool {
        match &message.news {
            ToReplica::Voted { votes, .. } => {
                votes.iter().filter(|it| self.tally.count(message.origin, it, cx)).count() > 0
            }
            news => matches!(news, ToReplica::Chosen { .. }),
        }
    }

    fn report_unreachable(&mut self, sender: NodeId, cx: &mut Context) {
        if cx.now >= self.next_review {
            self.next_review = cx.now + UNREACHABLE_REPORT.period(cx.settings.patience);
            let (members, timeout) = (self.queues.keys().copied(), timeouts::peer_silence(cx));
            self.unreachable =
                members.filter(|&it| !self.deliveries.get_through(it, timeout, cx)).collect();
            self.told.clear();
        }
        if !self.unreachable.is_empty() && !self.told.contains(&sender) {
            self.told.push(sender);
            cx.send(sender, Message::FanOut(FanOut::Unreachable(self.unreachable.clone())));
        }
    }

    pub fn on_hurry(&mut self, replica: NodeId, holds: u8, cx: &Context) {
        if let Some(queue) = self.queues.get_mut(&replica) {
            let asked = timeouts::relay_hold(cx) * holds.into();
            queue.hurried_until = cx.now + queue.hold.max(asked);
            queue.bring_forward(cx);
        }
    }

    pub fn on_link_down(&mut self, peer: NodeId) {
        self.deliveries.on_link_down(peer);
    }

    /// The groups may have changed, so it forgets the replicas that nothing waits for.
    pub fn on_membership(&mut self, cx: &Context) {
        let is_member = |node: &NodeId| cx.membership.nodes.contains_key(node);
        self.queues.retain(|node, queue| queue.due.is_some() && is_member(node));
        self.deliveries.keep_members_of(&cx.membership);
    }

    /// What waits names its own log, and so may stay.
    pub fn on_log_changed(&mut self) {
        self.tally = Tally::default();
    }

    /// Keeps this node's links to its group ready, if senders would soon turn to it.
    fn warm_up_links(cx: &mut Context) {
        let (me, groups) = (cx.me, groups::divide(&cx.membership, cx.settings.fan_out));
        let is_candidate = |group: &&Group| group.iter().take(READY_RELAYS).any(|it| it.0 == me);
        for &(member, _) in groups.iter().filter(is_candidate).flatten().filter(|it| it.0 != me) {
            cx.send_mark(member, 0);
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if cx.has_many_members()
            && cx.every(&mut self.next_warm_up, timeouts::standby_relay_period(cx))
            && cx.membership.has_role(cx.me, Role::Replica)
        {
            Relay::warm_up_links(cx);
        }
        let Some(first) = self.queues.values().filter_map(|queue| queue.due).min() else { return };
        if !cx.due(first) || !self.pace.is_ready(cx) {
            return;
        }
        let mut messages = 0;
        for (&replica, queue) in &mut self.queues {
            if queue.due.is_some_and(|due| due <= cx.now) {
                queue.send(replica, cx);
                messages += 1;
            }
        }
        let least = LEAST_COUNTED_MESSAGES.min(cx.settings.fan_out);
        self.pace.spend(least.max(messages), Duration::ZERO, cx);
    }
}

impl Queue {
    fn push(&mut self, replica: NodeId, part: Forwarded, is_chosen: bool, cx: &mut Context) {
        let (batches, vote_bytes) = match &part.news {
            ToReplica::Payload { batches, .. } => (&batches[..], 0),
            ToReplica::Chosen { value, .. } => (value.batches(), 0),
            ToReplica::Voted { votes, .. } => (&[][..], size_of_val(&votes[..])),
            _ => return,
        };
        let bytes =
            size_of_val(&part) + vote_bytes + batches.iter().map(Batch::size_bytes).sum::<usize>();
        if self.bytes + bytes > MAX_QUEUED_BYTES && self.due.is_some() {
            self.send(replica, cx);
        }
        let latest = cx.now + self.hold;
        // No vote of the next epoch counts at a replica until it has the change of membership.
        let is_change =
            matches!(&part.news, ToReplica::Chosen { value, .. } if value.membership().is_some());
        if is_change || batches.iter().any(|batch| !batch.by_shard.is_empty()) {
            self.hurried_until = self.hurried_until.max(latest);
        }
        self.waiting.push(part);
        self.bytes += bytes;
        self.due.get_or_insert(latest);
        self.has_chosen_slot |= is_chosen;
        self.bring_forward(cx);
    }

    /// A chosen slot goes at once to a replica that is hurried, or has had no message for a while.
    fn bring_forward(&mut self, cx: &Context) {
        if self.has_chosen_slot {
            let is_hurried = cx.now < self.hurried_until;
            let soon = if is_hurried { cx.now } else { self.last_sent + self.hold };
            self.due = self.due.map(|due| due.min(soon));
        }
    }

    fn send(&mut self, replica: NodeId, cx: &mut Context) {
        let waiting = std::mem::take(&mut self.waiting);
        (self.bytes, self.due, self.has_chosen_slot, self.last_sent) = (0, None, false, cx.now);
        cx.send(replica, Message::FanOut(FanOut::Forwarded(waiting)));
    }
}
