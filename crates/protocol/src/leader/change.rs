//! Carrying out a change of membership.
//!
//! Acceptors that gain a seat copy the chosen votes while the log runs on. Then the log pauses for
//! the few slots that they still lack, and the new membership takes the next slot. Until that slot
//! is chosen, nothing has changed.
//!
//! If a replica is leaving, the pause also lasts until the others of its shard have every slot on
//! disk. Any leader of this epoch, even one that is deposed and does not know it, may still trim
//! the log on the strength of the one that leaves. The same goes for a shard that is about to be
//! given its first partitions, which such a leader does not wait for at all, and for every shard if
//! the write quorum rises, since such a leader waits for fewer copies than the new grid promises.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::election::Probe;
use super::term::Term;
use super::trim::Checkpoints;
use super::vet::Copies;
use crate::grid::Standing;
use crate::wire::frontend::Response;
use crate::wire::message::{Message, ToAcceptor, ToReplica};
use crate::{
    Ballot, ConnId, Context, Grid, Incarnation, Membership, NodeId, Slot, Tag, Ticket, Time,
    timeouts,
};

/// The log pauses only once the copies are within this many slots of it.
const CLOSE_ENOUGH_SLOTS: u64 = 128;

pub(super) struct Change {
    pub next: Arc<Membership>,
    /// The next epoch begins with an election, so the change waits until one could be won.
    pub probe: Probe,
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
    copied: Option<Copied>,
    heard: Time,
}

/// An heir's report. See [`ToLeader::Inherited`](crate::wire::message::ToLeader::Inherited).
#[derive(Clone, Copy)]
pub(super) struct Copied {
    pub run: Incarnation,
    pub copier: Incarnation,
    pub through: Slot,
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
            probe: Probe::new(cx),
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

    pub fn on_inherited(&mut self, from: NodeId, ticket: Ticket, copied: Copied, cx: &Context) {
        if let Some(heir) = self.heirs.get_mut(&from).filter(|_| ticket == self.ticket) {
            (heir.copied, heir.heard) = (Some(copied), cx.now);
        }
    }

    pub fn poll(&mut self, term: &Term, checkpoints: &Checkpoints, cx: &mut Context) -> Step {
        if let Some(reason) = self.obstacle(cx) {
            return Step::Fail(reason);
        }
        if !(self.probe.poll(cx) && self.could_elect(cx)) {
            return self.wait_for_quorum(cx);
        }
        let committed = term.committed();
        let reached = |heir: &Heir| heir.copied.is_some_and(|it| it.through >= self.target);
        if self.heirs.values().all(reached) {
            self.advanced = cx.now;
            let close = self.heirs.is_empty() || committed.since(self.target) < CLOSE_ENOUGH_SLOTS;
            if close {
                self.paused_at.get_or_insert(cx.now);
            }
            let quiet = self.pauses_log() && committed == term.last();
            if quiet && (self.heirs.is_empty() || committed == self.target) {
                return self.commit(term, checkpoints, cx);
            }
            if quiet || !close {
                (self.target, self.resend) = (committed, cx.now);
            }
        }
        if self.paused_at.is_some_and(|at| cx.due(at + timeouts::change_pause(cx))) {
            (self.paused_at, self.target) = (None, committed);
        }
        if cx.every(&mut self.resend, timeouts::request_resend(cx)) {
            for (&node, Heir { columns, .. }) in &self.heirs {
                let (ticket, columns, through) = (self.ticket, columns.clone(), self.target);
                cx.send(node, Message::Acceptor(ToAcceptor::Inherit { ticket, columns, through }));
            }
        }
        Step::Wait
    }

    /// Whether the next grid has an election quorum, once the heirs are seated. An acceptor whose
    /// address changes does not count, since it must restart there.
    fn could_elect(&self, cx: &Context) -> bool {
        let stays = |node| cx.membership.nodes[&node].address == self.next.nodes[&node].address;
        let seated = |node| self.heirs.contains_key(&node).then_some(Standing::Voter);
        let standing = |node| seated(node).or(self.probe.standing(node)).filter(|_| stays(node));
        self.next.grid.is_election_quorum(standing)
    }

    fn wait_for_quorum(&mut self, cx: &mut Context) -> Step {
        self.paused_at = None;
        if !cx.due(self.probe.began + timeouts::change_quorum_wait(cx)) {
            return Step::Wait;
        }
        let why = self.probe.obstacle(cx).unwrap_or("too few of its acceptors are voting".into());
        Step::Fail(format!("the new membership could elect no leader: {why}"))
    }

    /// Proposes the entry, once the replicas that stay hold every slot before it.
    fn commit(&mut self, term: &Term, checkpoints: &Checkpoints, cx: &mut Context) -> Step {
        let holds = |node: &NodeId| {
            checkpoints.durable_under(*node, &self.next, cx) >= Some(term.committed())
        };
        let is_short =
            |&(shard, needed): &_| self.next.replicas_of(shard).filter(holds).count() < needed;
        let Some((shard, _)) = self.copies.iter().copied().find(is_short) else {
            return Step::Propose(Box::new(self.entry(term, cx)));
        };
        let (ask, deadline) =
            self.roll_call.get_or_insert((cx.now, cx.now + timeouts::change_save_wait(cx)));
        if cx.due(*deadline) {
            return Step::Fail(format!("the replicas of shard {shard} lag too far; retry"));
        }
        if cx.every(ask, timeouts::change_save_poll(cx)) {
            for replica in self.copies.iter().flat_map(|&(shard, _)| self.next.replicas_of(shard)) {
                let slot = term.committed();
                cx.send(replica, Message::Replica(ToReplica::Committed { slot }));
            }
        }
        Step::Wait
    }

    fn obstacle(&self, cx: &Context) -> Option<String> {
        let silent = self
            .heirs
            .iter()
            .find(|(_, h)| cx.now.since(h.heard) > timeouts::vote_transfer_silence(cx));
        if let Some((&node, _)) = silent {
            let name = self.next.name_of(node);
            return Some(format!("{name} must be running and caught up to take its new seat"));
        }
        (cx.now.since(self.advanced) > timeouts::vote_transfer_limit(cx))
            .then(|| "the votes could not be copied: check that every column has a quorum".into())
    }

    fn entry(&self, term: &Term, cx: &Context) -> Membership {
        let mut next = Membership {
            log: cx.log,
            since: term.committed().next(),
            former_names: cx.membership.names_missing_from(&self.next),
            ..Membership::clone(&self.next)
        };
        let (mut seated, mut known_runs) =
            (cx.membership.grid.seated.clone(), cx.membership.grid.known_runs.clone());
        seated.retain(|&node, _| next.grid.column_of(node).is_some());
        known_runs.retain(|node, _| seated.contains_key(node));
        // A run that merely answered the probe may be one that has been replaced.
        let mut roster = term.roll.roster.clone();
        roster.keep_seats_of(&next.grid);
        for (&node, heir) in &self.heirs {
            let Copied { run, copier, .. } =
                heir.copied.expect("every heir has reached the target");
            seated.insert(node, (next.epoch, copier));
            known_runs.insert(node, run);
            roster.enter(node, Ballot::opening(next.epoch));
        }
        next.grid = Grid { seated, known_runs, roster, ..next.grid };
        next
    }

    /// The epoch has changed, so this tells the operator what became of the change. Only the
    /// membership of the change's own epoch shows that: a later one may have undone it.
    pub fn on_membership(self, cx: &mut Context) {
        if cx.membership.epoch != self.next.epoch {
            self.abandon(cx);
        } else if self.became(&cx.membership) {
            self.finish(Ok(()), cx);
        } else {
            self.finish(Err("another change came first; retry".into()), cx);
        }
    }

    /// Whether `membership` is what the operator asked for.
    fn became(&self, membership: &Membership) -> bool {
        let &Membership { log, since, .. } = membership;
        let mut asked = Membership { log, since, ..Membership::clone(&self.next) };
        asked.grid.seated = membership.grid.seated.clone();
        asked.grid.known_runs = membership.grid.known_runs.clone();
        asked.grid.roster = membership.grid.roster.clone();
        asked.former_names = membership.former_names.clone();
        asked == *membership
    }

    /// The leader cannot know the outcome. Another leader may find the entry and have it chosen.
    pub fn abandon(self, cx: &mut Context) {
        let (conn, tag) = self.operator;
        cx.answer(conn, &Response::InDoubt { tag });
    }

    /// An error promises that the change has not been made and never will be.
    pub fn finish(self, outcome: Result<(), String>, cx: &mut Context) {
        let (conn, tag) = self.operator;
        cx.answer(conn, &Response::Done { tag, outcome });
    }
}
