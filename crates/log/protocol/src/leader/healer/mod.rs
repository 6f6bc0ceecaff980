//! The healer: the part of the leader that replaces absent acceptors and replicas unasked.
//!
//! It changes no rule of voting. It proposes ordinary changes of membership, and its clock decides
//! only when. Two healers are harmless, since each epoch has one successor.
//!
//! [`roll_call`] observes the nodes, and [`plan`] says what to do. This module paces the attempts.

mod plan;
mod roll_call;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use self::plan::{Plan, Proposal};
use self::roll_call::{CALLS_PER_ABSENCE, RollCall};
use super::Leader;
use super::change::Change;
use crate::membership::{HealingDelays, Repair};
use crate::wire::healing::HealerStatus;
use crate::wire::message::Message;
use crate::{Context, Membership, NodeId, Time};

/// An acceptor's loss of its seat is remembered for this many roll calls, which is an hour by default.
const UNSEATING_MEMORY_CALLS: u64 = 360 * CALLS_PER_ABSENCE;
/// Each one that is remembered doubles the absence that the next needs, up to this.
const MOST_CALLS_TO_UNSEAT: u64 = 60 * CALLS_PER_ABSENCE;
/// Each failure of a repair doubles the wait before its next attempt, and the pause of the log that
/// the attempt may take, at most this often.
const MOST_DOUBLINGS: u32 = 3;

#[derive(Default)]
pub(super) struct Healer {
    pub roll: RollCall,
    /// The delays by which the roll has been called. Its counts mean nothing under others.
    delays: Option<HealingDelays>,
    next_call: Time,
    /// How many roll calls this node has made. It is the healer's only clock.
    calls: u64,
    seated: Vec<NodeId>,
    /// The calls at which silent acceptors lost their seats, under any leader.
    unseatings: VecDeque<u64>,
    /// The repairs that have failed in this epoch.
    failures: Vec<Failure>,
    obstacles: Vec<String>,
}

struct Failure {
    repair: Repair,
    why: String,
    attempts: u32,
    retry_at_call: u64,
}

impl Healer {
    pub fn on_membership(&mut self, now: &Membership) {
        let before = std::mem::replace(&mut self.seated, now.grid.acceptors().collect());
        if before.iter().any(|node| !self.seated.contains(node) && self.roll.missed(*node) > 0) {
            self.unseatings.push_back(self.calls);
        }
        self.roll.doubt_blanks_beside_successors(now);
        self.failures.clear();
        self.obstacles.clear();
    }

    pub fn on_failure(&mut self, repair: Repair, why: String) {
        let doublings = self.doublings(&repair);
        let retry_at_call = self.calls + (CALLS_PER_ABSENCE << doublings);
        let attempts = self.failure_of(&repair).map_or(1, |it| it.attempts.saturating_add(1));
        self.failures.retain(|it| it.repair != repair);
        self.failures.push(Failure { repair, why, attempts, retry_at_call });
    }

    fn failure_of(&self, repair: &Repair) -> Option<&Failure> {
        self.failures.iter().find(|it| it.repair == *repair)
    }

    fn doublings(&self, repair: &Repair) -> u32 {
        self.failure_of(repair).map_or(0, |it| MOST_DOUBLINGS.min(it.attempts))
    }

    fn failures_to_seat(&self, node: NodeId) -> u32 {
        let seats_it = |failure: &&Failure| match &failure.repair {
            Repair::PassSeat { spare, .. } => *spare == node,
            Repair::Grow(spares) => spares.contains(&node),
            _ => false,
        };
        self.failures.iter().filter(seats_it).map(|it| it.attempts).sum()
    }

    /// Begins the roll call afresh if its period has changed.
    fn set_delays(&mut self, delays: Option<HealingDelays>) {
        let before = std::mem::replace(&mut self.delays, delays);
        if before.map(|it| it.absence_ms) != delays.map(|it| it.absence_ms) {
            (self.roll, self.next_call) = Default::default();
        }
    }

    /// Returns the nodes to ask.
    fn next_call(&mut self, now: &Membership) -> Vec<NodeId> {
        self.calls += 1;
        self.seated = now.grid.acceptors().collect();
        self.unseatings.retain(|&call| self.calls - call < UNSEATING_MEMORY_CALLS);
        self.roll.next_call(now)
    }

    /// The plan, in which a repair that has lately failed is an obstacle.
    fn proposals(&self, now: &Membership, delays: HealingDelays) -> Vec<Proposal> {
        let doubled = CALLS_PER_ABSENCE << self.unseatings.len().min(u32::BITS as usize);
        let rebuild_ms = delays.rebuild_ms.max(delays.absence_ms);
        let plan = Plan {
            now,
            sets: now.fault_sets(),
            roll: &self.roll,
            failures: &|spare| self.failures_to_seat(spare),
            calls_to_unseat: doubled.min(MOST_CALLS_TO_UNSEAT),
            calls_to_rebuild: CALLS_PER_ABSENCE * rebuild_ms / delays.absence_ms,
        };
        let unless_waiting = |repair: Repair| match self.failure_of(&repair) {
            Some(Failure { why, retry_at_call, .. }) if self.calls < *retry_at_call => {
                Err(format!("{} failed, and will be tried again: {why}", repair.describe(now)))
            }
            _ => Ok(repair),
        };
        plan.proposals().into_iter().map(|it| it.and_then(unless_waiting)).collect()
    }
}

impl Leader {
    pub(super) fn heal(&mut self, cx: &mut Context) {
        self.healer.set_delays(cx.membership.healing.delays);
        let Some(delays) = cx.membership.healing.delays else { return };
        let period = Duration::from_millis(delays.absence_ms / CALLS_PER_ABSENCE);
        if !cx.every(&mut self.healer.next_call, period) {
            return;
        }
        self.healer.roll.note_saving(|node| self.checkpoints.is_saving(node, cx));
        for node in self.healer.next_call(&cx.membership) {
            cx.send(node, Message::RollCall);
        }
        let is_free = self.change.as_ref().is_none_or(Change::gives_way);
        if is_free && self.term.as_ref().is_some_and(|term| !term.is_ending()) {
            self.attempt_first_repair(delays, cx);
        }
    }

    /// An attempt that is still copying votes gives way to a more urgent repair, and ends if it is
    /// no longer needed.
    fn attempt_first_repair(&mut self, delays: HealingDelays, cx: &mut Context) {
        let now = cx.membership.clone();
        let (mut first, mut obstacles) = (None, Vec::new());
        // A replica that saves nothing holds back trimming, and so seems to keep up. A change that needs its
        // copy would pause the log in vain, at every attempt.
        let is_lagging = |replica| self.healer.roll.is_lagging(replica);
        for proposal in self.healer.proposals(&now, delays) {
            match proposal {
                Err(obstacle) => obstacles.push(obstacle),
                Ok(_) if first.is_some() => {}
                // The roll call may be from before the dispute, which only an operator can decide.
                Ok(Repair::Remove(node)) if self.is_of_diverged_shard(node, cx) => {
                    let name = now.name_of(node);
                    obstacles.push(format!("{name} is not removed: the shard's replicas differ"));
                }
                Ok(Repair::Remove(old)) if !self.has_settled_successor(old, cx) => {}
                Ok(repair) => match self.vet(&repair.after(&now), is_lagging, cx) {
                    Ok(copies) => first = Some((repair, copies)),
                    Err(why) => {
                        obstacles.push(format!("{} must wait: {why}", repair.describe(&now)))
                    }
                },
            }
        }
        self.healer.obstacles = obstacles;
        if self.change.as_ref().and_then(Change::repair) != first.as_ref().map(|it| &it.0) {
            self.change = first.map(|(repair, copies)| {
                tracing::warn!("healing: {}", repair.describe(&now));
                let doublings = self.healer.doublings(&repair);
                Change::of_healer(Arc::new(repair.after(&now)), copies, repair, doublings, cx)
            });
        }
    }

    fn is_of_diverged_shard(&self, replica: NodeId, cx: &Context) -> bool {
        let shard_of = |node| cx.membership.nodes[&node].shard;
        self.checkpoints.diverged(cx).into_iter().any(|it| shard_of(it) == shard_of(replica))
    }

    /// Whether the successor of `old`, if it has one, has the shard on disk as of this epoch.
    fn has_settled_successor(&self, old: NodeId, cx: &Context) -> bool {
        let successor = cx.membership.healing.successors.get(&old);
        successor.is_none_or(|&new| self.checkpoints.is_settled(new, cx))
    }

    /// The roll call is up to two periods old. An acceptor that votes again meanwhile keeps its seat,
    /// since `health` already counts on it.
    pub(super) fn on_voter_heard(&mut self, acceptor: NodeId) {
        let was_absent = self.healer.roll.is_absent(acceptor);
        self.healer.roll.on_sign_of_life(acceptor);
        let is_leaving = match self.change.as_ref().and_then(Change::repair) {
            Some(Repair::PassSeat { old, .. }) => *old == acceptor,
            Some(Repair::Shrink(leaving)) => leaving.contains(&acceptor),
            _ => false,
        };
        if was_absent && is_leaving && self.term.as_ref().is_some_and(|term| !term.is_ending()) {
            self.change = None;
        }
    }

    /// The nodes that have answered this node's last roll call.
    pub fn heard(&self) -> Vec<NodeId> {
        self.healer.roll.heard()
    }

    pub(super) fn healer_status(&self) -> HealerStatus {
        let attempt = self.change.as_ref().and_then(Change::repair).cloned();
        HealerStatus { attempt, obstacles: self.healer.obstacles.clone() }
    }
}
