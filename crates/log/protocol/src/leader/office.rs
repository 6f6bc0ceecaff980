//! Taking office and leaving it: when a leader stands for election, and when it gives way.

use std::time::Duration;

use super::Leader;
use super::election::{Campaign, Outlook, Probe};
use super::term::Term;
use super::watch::{Delays, Handover};
use crate::grid::Standing;
use crate::peers::Delay;
use crate::roster::Roster;
use crate::wire::message::{Found, LeaderReach, Message, Reach, Report, ToLeader, ToProxy};
use crate::{Ballot, Context, Incarnation, LogId, NodeId, Note, Role, Slot, Ticket, timeouts};

/// After this many fruitless ballots in a row, the fault may be this node's: let another try.
const STRIKES_PER_TURN: u32 = 3;
const MAX_PROBE_DOUBLINGS: u32 = 3;

pub(super) enum Election {
    Probing(Motive, Probe),
    Campaigning(Box<Campaign>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Motive {
    /// No leader answers.
    Silence,
    /// The last leader asked for it.
    Invited,
    /// This node led the last epoch that it knew. If it was cut off, another may lead the new one.
    NewEpoch,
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
        if !self.has_resigned && !campaigning {
            self.election = Some(Election::Probing(motive, Probe::new(cx)));
            cx.wake_soon();
        }
    }

    pub(super) fn on_rejoin(&mut self, acceptor: NodeId, cx: &mut Context) {
        let settled =
            self.term.as_ref().is_some_and(|term| term.age(cx) > timeouts::term_settling(cx));
        if settled && self.election.is_none() {
            self.stand(Motive::Rejoin(acceptor), cx);
        }
    }

    /// Both an election and a change of membership begin by probing the acceptors.
    pub(super) fn on_report(
        &mut self,
        from: NodeId,
        ticket: Ticket,
        report: Report,
        roster: &Roster,
        cx: &mut Context,
    ) {
        let for_election = match &mut self.election {
            Some(Election::Probing(_, probe)) => Some(probe),
            Some(Election::Campaigning(campaign)) => campaign.inquiry.as_mut(),
            None => None,
        };
        let for_change = self.change.as_mut().map(|change| &mut change.probe);
        for probe in for_election.into_iter().chain(for_change) {
            probe.on_report(from, ticket, report.clone(), roster, cx);
            probe.distrust_second_formats(&self.disk_history, cx);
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
            self.step_down(timeouts::hold_off_after_losing(cx), cx);
        }
    }

    /// A proxy has not recovered `slot`, because it is committed. That says nothing of its value.
    pub(super) fn on_already_committed(&mut self, ballot: Ballot, slot: Slot, cx: &mut Context) {
        let Some(term) = self.term.as_mut().filter(|term| term.ballot() == ballot) else { return };
        if term.ends_epoch_at(slot) {
            // An epoch never commits its own last slot, so a higher ballot chose another value.
            cx.note(Note::LeadersDeposed);
            tracing::info!(%slot, "deposed, as the change of membership has lost its slot");
            return self.step_down(timeouts::hold_off_after_losing(cx), cx);
        }

        self.on_chosen(ballot, slot, cx);
    }

    pub(super) fn on_ping(&mut self, standby: NodeId, delays: Delays, cx: &mut Context) {
        let (own, stalls) = (self.delays(cx), self.proxies.own_stalls());
        let handover = self.watch.on_ping(standby, delays, own, (self.disks, stalls), cx);
        let may_hand_over = |&why: &Handover| {
            self.term.is_some()
                && !self.awaits_transit(cx)
                && (why != Handover::Calm || self.change.is_none())
        };
        if let Some(why) = handover.filter(may_hand_over) {
            if why != Handover::Reach {
                cx.note(Note::HandoversForSpeed);
                self.watch.remember_as_leader(own, stalls, cx);
            }
            self.invite(standby, cx);
        } else if self.is_in_office() && self.is_effective(cx) {
            cx.send(standby, Message::Leader(ToLeader::Pong));
        }
    }

    /// In plain MultiPaxos a new leader means moving every client, which a calmer host is not worth.
    pub(super) fn delays(&self, cx: &Context) -> Delays {
        let usual = self.proxies.usual_best(cx).filter(|_| !cx.membership.plain);
        let Reach { has_batcher, shards, replicas } = self.reaches.best(&self.proxies, cx);
        let reporting_shards = self.checkpoints.reporting_shards(cx);
        let proxies = self.proxies.near(cx).count();
        let reach = LeaderReach { has_batcher, shards, reporting_shards, replicas, proxies };
        Delays { now: self.proxies.best(cx).1.max(self.distance_to_quorum(cx)), usual, reach }
    }

    /// A leader needs an election quorum to fill a hole or to admit an acceptor, and its assignments
    /// go to the acceptors. So one that is far from them gives way before that is needed.
    fn distance_to_quorum(&self, cx: &Context) -> Delay {
        self.acceptors.to_read_quorum(cx)
    }

    /// Whether the log is moving, or waits for something that another leader would wait for too.
    pub(super) fn is_effective(&self, cx: &Context) -> bool {
        let oldest = self.term.as_ref().and_then(Term::oldest);
        let confirmed = oldest.filter(|(_, given)| given.confirmed > given.at);
        let active_at =
            confirmed.map_or(self.active_at, |(_, given)| given.confirmed.max(self.active_at));
        cx.now.since(active_at)
            < self.timeout(cx) * 3 + self.silence_grace(cx) + self.stall_grace(cx)
            || self.has_paused_log()
    }

    /// Whether the log stands still only because a change of membership waits for other nodes'
    /// disks. That wait is bounded, but may be longer than a standby's timeout.
    fn has_paused_log(&self) -> bool {
        self.change.as_ref().is_some_and(|change| change.pauses_log())
            && self.term.as_ref().is_some_and(|term| term.committed() == term.last())
    }

    pub(super) fn on_pong(&mut self, leader: NodeId, cx: &Context) {
        self.watch.on_pong(leader, cx);
        if !self.is_in_office() {
            self.election.take_if(|e| matches!(e, Election::Probing(Motive::Silence, _)));
            (self.obstacle, self.strikes) = (None, 0);
        }
    }

    /// Leaves office for good.
    pub(super) fn resign(&mut self, heir: Option<NodeId>, cx: &mut Context) {
        match heir {
            Some(heir) => self.hand_over(heir, cx),
            None => self.step_down(timeouts::hold_off_after_losing(cx), cx),
        }
        self.has_resigned = true;
    }

    /// Asks a standby to take over, and leads on until it has. It may be unable to reach the acceptors.
    fn invite(&mut self, heir: NodeId, cx: &mut Context) {
        tracing::info!(to = cx.membership.name_of(heir), "handing over");
        self.watch.invite(heir, cx);
    }

    /// Standbys are invited in turn, since some of them may be cut off too.
    fn invite_next_standby(&mut self, cx: &mut Context) {
        let standbys = self.watch.standbys(cx).into_iter();
        if let Some(next) = standbys.min_by_key(|&node| (node <= self.last_invited, node)) {
            self.last_invited = next;
            self.invite(next, cx);
        }
    }

    fn hand_over(&mut self, heir: NodeId, cx: &mut Context) {
        self.invite(heir, cx);
        self.step_down(timeouts::hold_off_after_handover(cx), cx);
    }

    fn step_down(&mut self, pause: Duration, cx: &mut Context) {
        (self.term, self.election) = (None, None);
        self.watch.hold_off(pause, cx);
        if let Some(change) = self.change.take() {
            change.abandon(cx);
        }
    }

    pub(super) fn poll_office(&mut self, cx: &mut Context) {
        if !self.is_in_office() && !self.has_resigned {
            if self.watch.is_time_to_ping(cx) {
                self.watch.ping(self.delays(cx), cx);
            }
            if self.election.is_none() && self.watch.should_stand(cx) {
                self.stand(Motive::Silence, cx);
            }
        }
        if let Some(Election::Probing(motive, probe)) =
            self.election.take_if(|e| matches!(e, Election::Probing(..)))
        {
            self.poll_probe(motive, probe, cx);
        }
        self.poll_campaign(cx);
    }

    /// A campaign that hears nothing for one timeout asks the acceptors why, for another. It goes on
    /// if it waits only for their disks or listings, since a new ballot would have to wait for those again.
    fn poll_campaign(&mut self, cx: &mut Context) {
        let (timeout, grace) = (self.timeout(cx), self.stall_grace(cx));
        let Some(Election::Campaigning(campaign)) = &mut self.election else { return };
        if campaign.poll(&self.disk_history, cx) {
            return self.take_office(cx);
        }
        self.active_at = self.active_at.max(campaign.survey.heard);
        if !cx.due(campaign.survey.heard + timeout) {
            return campaign.inquiry = None;
        }
        let mut inquiry = campaign.inquiry.take().unwrap_or_else(|| Probe::new(cx));
        let could_campaign = inquiry.poll(cx);
        if !cx.due(inquiry.began + timeout)
            || campaign.outlook(&inquiry, cx) == Outlook::Hopeless
                && !cx.due(inquiry.began + timeout + grace)
        {
            return campaign.inquiry = Some(inquiry);
        }
        let is_overdue = cx.now.since(campaign.survey.heard) >= timeouts::stalled_work(cx);
        let pause = timeouts::hold_off_after_silent_campaign(cx);
        match campaign.outlook(&inquiry, cx) {
            outlook
                if campaign.is_passing_over()
                    && (is_overdue
                        || matches!(outlook, Outlook::Hopeless | Outlook::SlowListings)) =>
            {
                campaign.relent(cx);
                cx.wake_soon();
            }
            Outlook::Hopeless => self.step_down(pause, cx),
            // A new probe might again not wait for the acceptors that this campaign left out.
            // But the quicker quorum may be one with the acceptors that it passes over.
            Outlook::QuickerQuorum if could_campaign && !campaign.is_passing_over() => {
                self.step_down(pause, cx);
                self.poll_probe(Motive::Silence, inquiry, cx);
            }
            // A disk may hang, and a standby may reach acceptors that this node does not.
            _ if is_overdue => {
                self.invite_next_standby(cx);
                self.step_down(timeouts::hold_off_after_handover(cx), cx);
            }
            // Listings may be the only messages that are too large for this node's link.
            Outlook::SlowListings => {
                if std::mem::take(&mut campaign.may_invite) {
                    self.invite_next_standby(cx);
                }
                self.active_at = cx.now;
                self.obstacle = Some("waiting for acceptors to list their votes".into());
                cx.wake_soon();
            }
            _ => {
                self.active_at = cx.now;
                self.obstacle = Some("waiting for acceptors' disks to sync their promises".into());
                cx.wake_soon();
            }
        }
    }

    fn poll_probe(&mut self, motive: Motive, mut probe: Probe, cx: &mut Context) {
        let (usual_wait, holders) = (timeouts::probe_wait(cx), self.dispensable_holders(cx));
        // The acceptors that must stand in for those holders may be the last to answer.
        let lacks_others = holders.as_ref().is_some_and(|it| !probe.has_quorum_without(it, cx));
        let ready = probe.poll(cx)
            && !cx.has_heard_of_later_epoch()
            && !matches!(motive, Motive::Rejoin(acceptor) if !probe.has_heard(acceptor))
            && (!lacks_others || cx.due(probe.began + usual_wait));
        if !ready {
            if cx.due(probe.began + usual_wait * (1 << self.probe_doublings)) {
                // Acceptors that are always slower than the wait would otherwise never be heard.
                let doublings = self.probe_doublings + u32::from(probe.has_heard_late);
                self.probe_doublings = doublings.min(MAX_PROBE_DOUBLINGS);
                self.obstacle = probe.obstacle(cx);
                if self.term.is_some() && !probe.has_quorum(cx) {
                    self.invite_next_standby(cx);
                }
                cx.wake_soon();
            } else {
                self.election = Some(Election::Probing(motive, probe));
            }
            return;
        }
        if let Some(repeat) = probe.repeat_if_needed(&self.disk_history, cx) {
            self.election = Some(Election::Probing(motive, repeat));
            return cx.wake_soon();
        }
        self.obstacle = None;
        if cx.now.since(probe.began) < usual_wait / 2 {
            self.probe_doublings = 0;
        }
        let is_turn_over = self.strikes % STRIKES_PER_TURN == STRIKES_PER_TURN - 1;
        match motive {
            Motive::Rejoin(acceptor) if probe.standing(acceptor) == Some(Standing::Voter) => {}
            Motive::Invited => self.campaign(motive, probe, cx),
            _ if probe.rival(self.stall_grace(cx), cx).is_some() => {
                self.step_down(timeouts::hold_off_for_rival(cx), cx);
                self.ping_rival(&probe, cx);
            }
            // Another node would not know whom to pass over. Its turn is put off, and not skipped.
            Motive::Hole if is_turn_over && holders.is_some() => {
                self.strikes -= 1;
                self.campaign(motive, probe, cx);
            }
            Motive::Hole if is_turn_over => {
                self.strikes += 1;
                self.step_down(timeouts::hold_off_after_holes(cx) + self.stall_grace(cx), cx);
            }
            _ => self.campaign(motive, probe, cx),
        }
    }

    fn campaign(&mut self, motive: Motive, probe: Probe, cx: &mut Context) {
        probe.record_disks(&mut self.disk_history);

        let mut campaign = Campaign::new(probe, self.ballot, &mut self.progress, cx);
        campaign.passed_over = self.dispensable_holders(cx).unwrap_or_default();
        campaign.may_invite = motive != Motive::Invited;
        (self.ballot, self.active_at) = (campaign.roll.ballot, cx.now);
        self.strikes += 1;
        self.term = None;
        self.election = Some(Election::Campaigning(Box::new(campaign)));
    }

    /// Whether its term is the one that `log` is named after.
    pub fn is_beginning(&self, log: LogId) -> bool {
        self.term.as_ref().is_some_and(|term| LogId::begun_by(term.ballot()) == log)
    }

    /// Starts afresh in the node's new log, unless it is this term that has begun it. It keeps its
    /// ballot, so as never to use one twice, and what it knows of disks, which stays true.
    pub fn on_log_changed(&mut self, cx: &mut Context) {
        if cx.log.is_some_and(|log| self.is_beginning(log)) {
            return;
        }
        self.change.take().into_iter().for_each(|change| change.abandon(cx));
        let Leader { ballot, stopping, has_resigned, .. } = *self;
        let disk_history = std::mem::take(&mut self.disk_history);
        *self = Leader { ballot, stopping, has_resigned, disk_history, ..Leader::new(cx) };
    }

    fn take_office(&mut self, cx: &mut Context) {
        let Some(Election::Campaigning(mut won)) = self.election.take() else { return };
        won.survey.add_needed_disks(&cx.membership.grid);
        // A vote above this ballot means that a rival has already overtaken it.
        if won.survey.highest.values().any(|seen| seen.vote.ballot > self.ballot) {
            return self.step_down(timeouts::hold_off_after_losing(cx), cx);
        }
        self.obstacle = None;
        cx.note(Note::ElectionsWon);
        cx.note_many(Note::ElectionsWonFromDisks, u64::from(won.roll.needed_disks(cx)));
        self.progress.committed = self.progress.committed.max(won.known_committed(cx));
        tracing::info!(ballot = %self.ballot, committed = %self.progress.committed, "leading");
        self.chosen = self.chosen.split_off(&self.progress.committed.next());
        // The last leader may have answered these, and a proxy takes only one slot for an ask.
        self.asks.values_mut().for_each(|(_, open)| *open = false);
        self.deposits.abandon(|_| true);
        self.term = Some(Term::new(*won, self.progress.committed, &self.chosen, cx));

        for proxy in cx.membership.clone().with_role(Role::Proxy) {
            cx.send(proxy, Message::Proxy(ToProxy::Ballot(self.ballot)));
        }
    }
}
