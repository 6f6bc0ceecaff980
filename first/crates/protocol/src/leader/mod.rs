//! The leader gives each payload a slot. It never sees the payload, and keeps nothing on disk.
//!
//! Whatever goes wrong, the remedy is the same: take a higher ballot. That replaces a dead leader,
//! fills the hole that a dead proxy left, and lets a restarted acceptor back in.

mod change;
mod election;
mod office;
mod term;
mod trim;
mod vet;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use self::change::{Change, Step};
use self::office::{Election, Motive};
use self::term::Term;
use self::trim::Checkpoints;
use self::watch::Watch;
use crate::frontend::Response;
use crate::message::{Message, Progress, ToLeader, ToProxy, ToReplica};
use crate::peers::{DOWN, Pool};
use crate::status::{LeaderStatus, Status};
use crate::{Ballot, ConnId, Context, Membership, NodeId, Note, Role, Slot, Tag, Ticket, Time};

pub(crate) struct Leader {
    /// A term goes on while this node probes for its next ballot, so both of these may be set.
    term: Option<Term>,
    election: Option<Election>,
    /// The highest that this node has used.
    ballot: Ballot,
    /// Ballots taken since the log last moved. Each makes the next one more patient.
    strikes: u32,
    /// When the log last moved, or a ballot was taken to move it.
    active_at: Time,
    /// Why the last probe found no quorum.
    obstacle: Option<String>,
    progress: Progress,
    /// Slots above the committed one that are known to be chosen.
    chosen: BTreeSet<Slot>,
    /// The latest ask from each proxy, and whether it is still to be granted.
    asks: BTreeMap<NodeId, (Ticket, bool)>,
    /// A read is waiting for this slot.
    wanted: Slot,
    proxies: Pool,
    watch: Watch,
    checkpoints: Checkpoints,
    next_trim: Time,
    change: Option<Change>,
    draining: bool,
}

impl Leader {
    pub fn new(cx: &Context) -> Leader {
        Leader {
            term: None,
            election: None,
            ballot: Ballot::default(),
            strikes: 0,
            active_at: cx.now,
            obstacle: None,
            progress: Progress::default(),
            chosen: BTreeSet::new(),
            asks: BTreeMap::new(),
            wanted: Slot::default(),
            proxies: all_proxies(cx),
            watch: Watch::new(cx),
            checkpoints: Checkpoints::default(),
            next_trim: cx.now,
            change: None,
            draining: false,
        }
    }

    pub fn on_message(&mut self, from: NodeId, message: ToLeader, cx: &mut Context) {
        match message {
            ToLeader::Ask { ticket } => self.on_ask(from, ticket),
            ToLeader::Chosen { ballot, slot } => self.on_chosen(ballot, slot, cx),
            ToLeader::Need { slot } => self.on_need(from, slot, cx),
            ToLeader::Checkpointed { durable } => self.checkpoints.on_report(from, durable, cx),
            ToLeader::DiskFull => self.checkpoints.on_disk_full(cx),
            ToLeader::ProxyPong { sent, backlog, working_on } => {
                self.proxies.on_pong(from, sent, backlog, cx);
                if let (Some(term), Some(slot)) = (&mut self.term, working_on) {
                    term.confirm(from, slot, sent);
                }
            }
            ToLeader::Inherited { ticket, incarnation, through } => {
                if let Some(change) = &mut self.change {
                    change.on_inherited(from, ticket, (incarnation, through), cx);
                }
            }
            ToLeader::Report { ticket, report } => self.on_report(from, ticket, report),
            ToLeader::Promise { ballot, incarnation } => {
                self.on_promise(from, ballot, incarnation, cx)
            }
            ToLeader::Fenced { promised } => self.on_fenced(promised, cx),
            ToLeader::Rejoin => self.on_rejoin(from, cx),
            ToLeader::Ping { delay } => self.on_ping(from, delay, cx),
            ToLeader::Pong => self.on_pong(from, cx),
            ToLeader::TakeOver => self.stand(Motive::Invited, cx),
        }
    }

    fn on_ask(&mut self, proxy: NodeId, ticket: Ticket) {
        // A second slot for the same ticket would be refused, and so become a hole.
        if self.asks.get(&proxy).is_none_or(|&(last, _)| last != ticket) {
            self.asks.insert(proxy, (ticket, true));
        }
    }

    fn on_chosen(&mut self, ballot: Ballot, slot: Slot, cx: &mut Context) {
        let Some(term) = self.term.as_mut().filter(|term| term.ballot() == ballot) else { return };
        if let Some(next) = term.on_chosen(slot) {
            cx.note(Note::Reconfigurations);
            return cx.announce(next);
        }
        self.chosen.insert(slot);
        if term.committed() > self.progress.committed {
            self.progress.committed = term.committed();
            (self.active_at, self.strikes) = (cx.now, 0);
        }
        while self.chosen.first().is_some_and(|&first| first <= self.progress.committed) {
            self.chosen.pop_first();
        }
    }

    /// A watermark may name a slot that only a dead leader ever gave out.
    fn on_need(&mut self, replica: NodeId, slot: Slot, cx: &mut Context) {
        if self.term.is_some() {
            self.wanted = self.wanted.max(slot);
            cx.send(replica, Message::Replica(ToReplica::Committed(self.progress.committed)));
        }
    }

    pub fn reconfigure(
        &mut self,
        next: Arc<Membership>,
        operator: (ConnId, Tag),
        cx: &mut Context,
    ) {
        match self.vet(&next, cx) {
            Ok(copies) => self.change = Some(Change::new(next, copies, operator, cx)),
            Err(why) => {
                cx.answer(operator.0, &Response::Done { tag: operator.1, outcome: Err(why) })
            }
        }
    }

    fn vet(&self, next: &Membership, cx: &Context) -> Result<vet::Copies, String> {
        if !self.is_in_office() {
            return Err("this node is not leading".into());
        }
        if self.change.is_some() {
            return Err("another change is under way; wait for it, and retry".into());
        }
        let is_up = |node, role| match role {
            Role::Leader => node == cx.me || self.watch.standbys(cx).contains(&node),
            _ => self.proxies.delay(node, cx) < DOWN,
        };
        let holds_shard =
            |node| self.checkpoints.durable(node, cx).is_some_and(|at| at >= self.progress.trimmed);
        vet::vet(&cx.membership, next, &vet::Health { is_up: &is_up, holds_shard: &holds_shard })
    }

    pub fn on_link_down(&mut self, peer: NodeId, cx: &Context) {
        self.proxies.on_link_down(peer);
        self.watch.on_link_down(peer, cx);
    }

    pub fn on_membership(&mut self, cx: &mut Context) {
        if let Some(change) = self.change.take() {
            let outcome = change.became(&cx.membership).then_some(());
            change.finish(outcome.ok_or_else(|| "another change came first; retry".into()), cx);
        }
        let was_in_office = self.is_in_office();
        (self.term, self.election, self.proxies) = (None, None, all_proxies(cx));
        self.chosen.clear();
        self.asks.clear();
        if !cx.membership.has_role(cx.me, Role::Leader) {
            self.drain(was_in_office, cx);
        } else if was_in_office {
            self.stand(Motive::Invited, cx);
        } else {
            self.watch.hold_off(cx.patience() * 2, cx);
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.proxies.touch(cx);
        self.proxies.poll(cx, |sent| Message::Proxy(ToProxy::Ping { asker: Role::Leader, sent }));
        self.poll_office(cx);
        if self.term.is_some() && cx.every(&mut self.next_trim, cx.patience() * 2) {
            let point = self.checkpoints.trim_point(cx).min(self.progress.committed);
            self.progress.trimmed = self.progress.trimmed.max(point);
        }
        self.poll_change(cx);
        self.give_out_slots(cx);
        self.look_for_holes(cx);
    }

    fn poll_change(&mut self, cx: &mut Context) {
        let Some(term) = self.term.as_mut().filter(|term| term.has_room()) else { return };
        let Some(change) = &mut self.change else { return };
        match change.poll(term, &self.checkpoints, cx) {
            Step::Wait => {}
            Step::Propose(next) => term.end(*next, self.proxies.best(cx).0, self.progress, cx),
            Step::Fail(why) => self.change.take().expect("just polled").finish(Err(why), cx),
        }
    }

    fn give_out_slots(&mut self, cx: &mut Context) {
        let Some(term) = &mut self.term else { return };
        let (quickest, _) = self.proxies.best(cx);
        term.recover(quickest, self.progress, cx);
        if self.change.as_ref().is_some_and(Change::pauses_log) {
            return;
        }
        // Every slot holds up all that follow, so a proxy that lags the others gets none.
        for (&proxy, (ticket, open)) in &mut self.asks {
            if *open && term.has_room() && self.proxies.is_fit(proxy, cx) {
                term.grant(proxy, *ticket, self.progress, cx);
                *open = false;
            }
        }
        while term.has_room() && term.last() < self.wanted {
            cx.note(Note::WatermarksFilled);
            term.tick(quickest, self.progress, cx);
        }
        // Ticks keep log time moving, and show replicas the slots that they have missed.
        if term.has_room() && cx.due(term.last_given_at() + cx.patience() / 2) {
            term.tick(quickest, self.progress, cx);
        }
    }

    /// A slot that is overdue cannot be filled in this ballot, for its value may yet be chosen.
    fn look_for_holes(&mut self, cx: &mut Context) {
        let Some((_, given)) = self.term.as_ref().and_then(Term::oldest) else { return };
        let timeout = self.timeout(cx);
        // A slot that is only slow is left alone: voting on it again would make it slower. But if
        // later ones are being chosen, the acceptors are not what it is waiting for.
        let allowance = timeout * if self.chosen.is_empty() { 20 } else { 4 };
        let deadline = match self.proxies.delay(given.proxy, cx) {
            DOWN if !self.proxies.is_down(cx) => given.at,
            _ if !self.proxies.is_fit(given.proxy, cx) => given.at + timeout,
            DOWN => given.at + timeout * 2,
            _ => (given.confirmed + timeout).min(given.at + allowance),
        };
        if cx.due(deadline) && self.election.is_none() {
            cx.note(Note::SlotsOverdue);
            self.stand(Motive::Hole, cx);
        }
    }

    fn timeout(&self, cx: &Context) -> Duration {
        cx.patience() * (1 + self.strikes.min(10))
    }

    /// The node that leads, as far as this one knows.
    pub fn leader(&self, cx: &Context) -> Option<NodeId> {
        if self.is_in_office() { Some(cx.me) } else { self.watch.leader(cx) }
    }

    pub fn status(&self, status: &mut Status) {
        let leading = self.term.as_ref().is_some_and(Term::is_open);
        status.leader =
            Some(LeaderStatus { leading, ballot: self.ballot, progress: self.progress });
        status.waiting.extend(self.obstacle.clone());
    }
}

fn all_proxies(cx: &Context) -> Pool {
    Pool::new(cx.membership.with_role(Role::Proxy), 1, cx)
}
