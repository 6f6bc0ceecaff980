//! Taking office and leaving it: when a leader stands for election, and when it gives way.

use std::time::Duration;

use super::Leader;
use super::election::{Campaign, Probe};
use super::term::Term;
use crate::grid::Standing;
use crate::message::{Found, Message, Report, ToLeader, ToProxy};
use crate::{Ballot, Context, Incarnation, NodeId, Note, Role, Ticket};

/// After this many fruitless ballots in a row, the fault may be this node's: let another try.
const STRIKES_PER_TURN: u32 = 3;

pub(super) enum Election {
    Probing(Motive, Probe),
    Campaigning(Box<Campaign>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Motive {
    /// No leader answers.
    Silence,
    /// The last leader asked for it, or the epoch has changed.
    Invited,
    Hole,
    /// This acceptor wants to vote again.
    Rejoin(NodeId),
}

impl Leader {
    /// Whether it has a ballot, or is about to have one.
    pub fn is_in_office(&self) -> bool {
        self.term.is_some() || matches!(self.election, Some(Election::Campaigning(_)))
    }

    pub(super) fn stand(&mut self, motive: Motive, cx: &mut Context) {
        let campaigning = matches!(self.election, Some(Election::Campaigning(_)));
        if !self.draining && !campaigning {
            self.election = Some(Election::Probing(motive, Probe::new(cx)));
            cx.wake_soon();
        }
    }

    pub(super) fn on_rejoin(&mut self, acceptor: NodeId, cx: &mut Context) {
        let settled = self.term.as_ref().is_some_and(|term| term.age(cx) > cx.patience() * 2);
        if settled && self.election.is_none() {
            self.stand(Motive::Rejoin(acceptor), cx);
        }
    }

    pub(super) fn on_report(&mut self, from: NodeId, ticket: Ticket, report: Report) {
        if let Some(Election::Probing(_, probe)) = &mut self.election {
            probe.on_report(from, ticket, report);
        }
    }

    pub(super) fn on_promise(
        &mut self,
        from: NodeId,
        ballot: Ballot,
        run: Incarnation,
        cx: &mut Context,
    ) {
        if let Some(Election::Campaigning(campaign)) = &mut self.election {
            campaign.on_promise(from, ballot, run, cx);
        } else if let Some(term) = &mut self.term {
            term.roll.on_promise(from, ballot, run, cx);
        }
    }

    pub fn on_found(&mut self, from: NodeId, found: Found, cx: &mut Context) {
        if let (Some(Election::Campaigning(campaign)), Found::Listing(page)) =
            (&mut self.election, found)
        {
            campaign.on_listing(from, page, cx);
        }
    }

    pub(super) fn on_fenced(&mut self, promised: Ballot, cx: &mut Context) {
        if self.is_in_office() && promised > self.ballot {
            cx.note(Note::LeadersDeposed);
            tracing::info!(by = %promised, "deposed");
            self.step_down(cx.patience(), cx);
        }
    }

    pub(super) fn on_ping(&mut self, standby: NodeId, delay: Duration, cx: &mut Context) {
        self.watch.on_ping(standby, delay, self.proxies.best(cx).1, cx);
        if self.term.is_some() && self.watch.is_outdone_by(standby, cx) {
            self.hand_over(standby, cx);
        } else if self.is_in_office() && self.is_effective(cx) {
            cx.send(standby, Message::Leader(ToLeader::Pong));
        }
    }

    /// Whether the log is moving, or waits for something that another leader would wait for too.
    fn is_effective(&self, cx: &Context) -> bool {
        let oldest = self.term.as_ref().and_then(Term::oldest);
        let confirmed = oldest.filter(|(_, given)| given.confirmed > given.at);
        let active_at =
            confirmed.map_or(self.active_at, |(_, given)| given.confirmed.max(self.active_at));
        cx.now.since(active_at) < self.timeout(cx) * 3
    }

    pub(super) fn on_pong(&mut self, leader: NodeId, cx: &Context) {
        self.watch.on_pong(leader, cx);
        if !self.is_in_office() {
            self.election.take_if(|e| matches!(e, Election::Probing(Motive::Silence, _)));
            (self.obstacle, self.strikes) = (None, 0);
        }
    }

    /// Leaves office for good, to a standby if there is one.
    pub fn drain(&mut self, hand_over: bool, cx: &mut Context) {
        let mut standbys = self.watch.standbys(cx).into_iter();
        let heir = standbys.find(|&node| cx.membership.has_role(node, Role::Leader));
        match heir.filter(|_| hand_over) {
            Some(heir) => self.hand_over(heir, cx),
            None => self.step_down(cx.patience(), cx),
        }
        self.draining = true;
    }

    fn hand_over(&mut self, heir: NodeId, cx: &mut Context) {
        tracing::info!(to = cx.membership.name_of(heir), "handing over");
        cx.send(heir, Message::Leader(ToLeader::TakeOver));
        self.step_down(cx.patience() * 5, cx);
    }

    fn step_down(&mut self, pause: Duration, cx: &mut Context) {
        (self.term, self.election) = (None, None);
        self.watch.hold_off(pause, cx);
        if let Some(change) = self.change.take() {
            let why = "the leader changed, so this may or may not take effect; look, and retry";
            change.finish(Err(why.into()), cx);
        }
    }

    pub(super) fn poll_office(&mut self, cx: &mut Context) {
        if !self.is_in_office() && !self.draining {
            self.watch.ping(self.proxies.best(cx).1, cx);
            if self.election.is_none() && self.watch.should_stand(cx) {
                self.stand(Motive::Silence, cx);
            }
        }
        if let Some(Election::Probing(motive, probe)) =
            self.election.take_if(|e| matches!(e, Election::Probing(..)))
        {
            self.poll_probe(motive, probe, cx);
        }
        let limit = self.timeout(cx) * 2;
        if let Some(Election::Campaigning(campaign)) = &mut self.election {
            if campaign.poll(cx) {
                self.take_office(cx);
            } else if cx.due(campaign.survey.heard + limit) {
                self.step_down(cx.patience() / 4, cx);
            }
        }
    }

    fn poll_probe(&mut self, motive: Motive, mut probe: Probe, cx: &mut Context) {
        let ready = probe.poll(cx)
            && !matches!(motive, Motive::Rejoin(acceptor) if !probe.has_heard(acceptor));
        if !ready {
            if cx.due(probe.began + cx.patience() * 3) {
                self.obstacle = probe.obstacle(cx);
                cx.wake_soon();
            } else {
                self.election = Some(Election::Probing(motive, probe));
            }
            return;
        }
        self.obstacle = None;
        match motive {
            Motive::Rejoin(acceptor) if probe.standing(acceptor) == Some(Standing::Voter) => {}
            Motive::Invited => self.campaign(probe, cx),
            _ if probe.sees_a_rival(cx) => self.step_down(cx.patience() / 5, cx),
            Motive::Hole if self.strikes % STRIKES_PER_TURN == STRIKES_PER_TURN - 1 => {
                self.strikes += 1;
                self.step_down(cx.patience() * 3, cx);
            }
            _ => self.campaign(probe, cx),
        }
    }

    fn campaign(&mut self, probe: Probe, cx: &mut Context) {
        let campaign = Campaign::new(probe, self.ballot, &mut self.progress, cx);
        (self.ballot, self.active_at) = (campaign.roll.ballot, cx.now);
        self.strikes += 1;
        self.term = None;
        self.election = Some(Election::Campaigning(Box::new(campaign)));
    }

    fn take_office(&mut self, cx: &mut Context) {
        let Some(Election::Campaigning(won)) = self.election.take() else { return };
        // A vote above this ballot means that a rival has already overtaken it.
        if won.survey.highest.values().any(|seen| seen.vote.ballot > self.ballot) {
            return self.step_down(cx.patience(), cx);
        }
        cx.note(Note::ElectionsWon);
        cx.note_many(Note::ElectionsWonFromDisks, u64::from(won.roll.needed_disks(cx)));
        self.progress.committed = self.progress.committed.max(won.survey.trimmed);
        tracing::info!(ballot = %self.ballot, committed = %self.progress.committed, "leading");
        self.chosen = self.chosen.split_off(&self.progress.committed.next());
        self.term = Some(Term::new(*won, self.progress.committed, &self.chosen, cx));
        for proxy in cx.membership.clone().with_role(Role::Proxy) {
            cx.send(proxy, Message::Proxy(ToProxy::Ballot(self.ballot)));
        }
    }
}
