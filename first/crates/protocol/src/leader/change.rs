//! Carrying out a change of membership.
//!
//! Acceptors that gain a seat copy the chosen votes while the log runs on. Then the log pauses for
//! the few slots that they still lack, and the new membership takes the next slot. Until that slot
//! is chosen, nothing has changed.
//!
//! If a replica is leaving, the pause also lasts until the others of its shard have every slot on
//! disk. Any leader of this epoch, even one that is deposed and does not know it, may still trim
//! the log on the strength of the one that leaves.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::term::Term;
use super::trim::Checkpoints;
use super::vet::Copies;
use crate::frontend::Response;
use crate::message::{Message, ToAcceptor, ToReplica};
use crate::{ConnId, Context, Incarnation, Membership, NodeId, Slot, Tag, Ticket, Time};

/// The log pauses only once the copies are within this many slots of it.
const CLOSE_ENOUGH_SLOTS: u64 = 128;

pub(super) struct Change {
    pub next: Arc<Membership>,
    operator: (ConnId, Tag),
    ticket: Ticket,
    heirs: BTreeMap<NodeId, Heir>,
    copies: Copies,
    /// When to ask the replicas that stay how far they are, and when to stop asking.
    roll_call: Option<(Time, Time)>,
    /// How far the heirs have been asked to copy.
    target: Slot,
    paused_at: Option<Time>,
    resend: Time,
    /// When the heirs last reached a target.
    advanced: Time,
}

struct Heir {
    columns: Vec<usize>,
    copied: Option<(Incarnation, Slot)>,
    heard: Time,
}

pub(super) enum Step {
    Wait,
    Propose(Box<Membership>),
    Fail(String),
}

impl Change {
    pub fn new(
        next: Arc<Membership>,
        copies: Copies,
        operator: (ConnId, Tag),
        cx: &mut Context,
    ) -> Change {
        let (old, new) = (&cx.membership.grid, &next.grid);
        let heirs = new.acceptors().filter_map(|node| {
            let columns = old.inheritance(new, node);
            let moves = old.column_of(node) != new.column_of(node) || !columns.is_empty();
            moves.then_some((node, Heir { columns, copied: None, heard: cx.now }))
        });
        let heirs = heirs.collect();
        let (ticket, target, now) = (cx.ticket(), Slot::default(), cx.now);
        Change {
            next,
            operator,
            ticket,
            heirs,
            copies,
            roll_call: None,
            target,
            paused_at: None,
            resend: now,
            advanced: now,
        }
    }

    pub fn pauses_log(&self) -> bool {
        self.paused_at.is_some()
    }

    pub fn on_inherited(
        &mut self,
        from: NodeId,
        ticket: Ticket,
        copied: (Incarnation, Slot),
        cx: &Context,
    ) {
        if let Some(heir) = self.heirs.get_mut(&from).filter(|_| ticket == self.ticket) {
            (heir.copied, heir.heard) = (Some(copied), cx.now);
        }
    }

    pub fn poll(&mut self, term: &Term, checkpoints: &Checkpoints, cx: &mut Context) -> Step {
        if let Some(reason) = self.obstacle(cx) {
            return Step::Fail(reason);
        }
        let committed = term.committed();
        let reached = |heir: &Heir| heir.copied.is_some_and(|(_, slot)| slot >= self.target);
        if self.heirs.values().all(reached) {
            self.advanced = cx.now;
            let close = self.heirs.is_empty() || committed.since(self.target) < CLOSE_ENOUGH_SLOTS;
            if close {
                self.paused_at.get_or_insert(cx.now);
            }
            let quiet = self.pauses_log() && committed == term.last();
            if quiet && (self.heirs.is_empty() || committed == self.target) {
                return self.conclude(term, checkpoints, cx);
            }
            if quiet || !close {
                (self.target, self.resend) = (committed, cx.now);
            }
        }
        if self.paused_at.is_some_and(|at| cx.due(at + cx.patience() * 2)) {
            (self.paused_at, self.target) = (None, committed);
        }
        if cx.every(&mut self.resend, cx.patience() / 2) {
            for (&node, Heir { columns, .. }) in &self.heirs {
                let (ticket, columns, through) = (self.ticket, columns.clone(), self.target);
                cx.send(node, Message::Acceptor(ToAcceptor::Inherit { ticket, columns, through }));
            }
        }
        Step::Wait
    }

    /// Proposes the entry, once the replicas that stay hold every slot before it.
    fn conclude(&mut self, term: &Term, checkpoints: &Checkpoints, cx: &mut Context) -> Step {
        let holds = |node: &NodeId| checkpoints.durable(*node, cx) >= Some(term.committed());
        let is_short =
            |&(shard, needed): &_| self.next.replicas_of(shard).filter(holds).count() < needed;
        let Some((shard, _)) = self.copies.iter().copied().find(is_short) else {
            return Step::Propose(Box::new(self.entry(term, cx)));
        };
        let (ask, deadline) = self.roll_call.get_or_insert((cx.now, cx.now + cx.patience() * 4));
        if cx.due(*deadline) {
            return Step::Fail(format!("the other replicas of shard {shard} lag too far; retry"));
        }
        if cx.every(ask, cx.patience() / 10) {
            for replica in self.copies.iter().flat_map(|&(shard, _)| self.next.replicas_of(shard)) {
                cx.send(replica, Message::Replica(ToReplica::Committed(term.committed())));
            }
        }
        Step::Wait
    }

    fn obstacle(&self, cx: &Context) -> Option<String> {
        let silent = self.heirs.iter().find(|(_, h)| cx.now.since(h.heard) > cx.patience() * 20);
        if let Some((&node, _)) = silent {
            let name = self.next.name_of(node);
            return Some(format!("{name} must be running and caught up to take its new seat"));
        }
        (cx.now.since(self.advanced) > cx.patience() * 3000)
            .then(|| "the votes could not be copied: check that every column has a quorum".into())
    }

    fn entry(&self, term: &Term, cx: &Context) -> Membership {
        let mut next =
            Membership { since: term.committed().next(), ..Membership::clone(&self.next) };
        let mut seated = cx.membership.grid.seated.clone();
        seated.retain(|&node, _| next.grid.column_of(node).is_some());
        for (&node, heir) in &self.heirs {
            let (incarnation, _) = heir.copied.expect("every heir has reached the target");
            seated.insert(node, (next.epoch, incarnation));
        }
        next.grid.seated = seated;
        next.grid.known_runs = term.roll.runs();
        next
    }

    /// Whether `membership` is what the operator asked for.
    pub fn became(&self, membership: &Membership) -> bool {
        let mut asked = Membership { since: membership.since, ..Membership::clone(&self.next) };
        asked.grid.seated = membership.grid.seated.clone();
        asked.grid.known_runs = membership.grid.known_runs.clone();
        asked == *membership
    }

    pub fn finish(self, outcome: Result<(), String>, cx: &mut Context) {
        let (conn, tag) = self.operator;
        cx.answer(conn, &Response::Done { tag, outcome });
    }
}
