//! Phase 1, in three steps: probe, prepare, survey.

use std::collections::BTreeMap;

use crate::grid::Standing;
use crate::message::{Listing, Message, Progress, Report, ToAcceptor};
use crate::survey::{Expect, Survey};
use crate::{Ballot, Context, Incarnation, NodeId, Role, Slot, Ticket, Time};

/// Asks the acceptors how they stand. It changes nothing, so a node that cannot reach a quorum, or
/// that is alone in missing the leader, disturbs nobody.
pub(super) struct Probe {
    ticket: Ticket,
    pub began: Time,
    resend: Time,
    reports: BTreeMap<NodeId, Report>,
    /// When to stop waiting for stragglers, once there is a quorum.
    settles: Option<Time>,
}

impl Probe {
    pub fn new(cx: &mut Context) -> Probe {
        let reports = BTreeMap::new();
        Probe { ticket: cx.ticket(), began: cx.now, resend: cx.now, reports, settles: None }
    }

    pub fn on_report(&mut self, from: NodeId, ticket: Ticket, report: Report) {
        if ticket == self.ticket {
            self.reports.insert(from, report);
        }
    }

    /// Says whether enough have answered for an election.
    pub fn poll(&mut self, cx: &mut Context) -> bool {
        let membership = cx.membership.clone();
        let grid = &membership.grid;
        if cx.every(&mut self.resend, cx.patience() / 2) {
            let probe = Message::Acceptor(ToAcceptor::Probe { ticket: self.ticket });
            grid.acceptors().for_each(|node| cx.send(node, probe.clone()));
        }
        if !grid.is_election_quorum(|node| self.standing(node)) {
            return false;
        }
        let settles = *self.settles.get_or_insert(cx.now + cx.patience() / 20);
        grid.acceptors().all(|node| self.has_heard(node)) || cx.due(settles)
    }

    pub fn has_heard(&self, acceptor: NodeId) -> bool {
        self.reports.contains_key(&acceptor)
    }

    pub fn standing(&self, acceptor: NodeId) -> Option<Standing> {
        self.reports.get(&acceptor).map(|report| report.standing)
    }

    /// Whether some acceptor has lately heard from another node's ballot.
    pub fn sees_a_rival(&self, cx: &Context) -> bool {
        self.reports.values().any(|Report { promised, last_heard, .. }| {
            promised.leader != cx.me
                && promised.epoch == cx.membership.epoch
                && last_heard.is_some_and(|ago| ago < cx.patience() * 3 / 2)
        })
    }

    /// Why there is no quorum, in words for an operator.
    pub fn obstacle(&self, cx: &Context) -> Option<String> {
        let grid = &cx.membership.grid;
        if grid.is_election_quorum(|node| self.standing(node)) {
            return None;
        }
        let names = |standing: Option<Standing>| {
            let nodes = grid.acceptors().filter(|&node| self.standing(node) == standing);
            nodes.map(|node| cx.membership.name_of(node)).collect::<Vec<_>>().join(", ")
        };
        let (absent, lost) = (names(None), names(Some(Standing::Lost)));
        let restarted = names(Some(Standing::Restarted));
        Some(match (absent.is_empty(), restarted.is_empty()) {
            (true, _) => format!("too many acceptors have empty or damaged disks: {lost}"),
            (false, true) => format!("waiting for {absent}"),
            (false, false) => format!(
                "waiting for {absent}, because {restarted} restarted and may have an old disk; \
                 if no disk was restored, `gridlog vouch` says so"
            ),
        })
    }
}

/// The acceptors that were asked to promise a ballot, and those that have.
pub(super) struct Roll {
    pub ballot: Ballot,
    /// Fixed before the first prepare is sent. A report that came later might be from a run of an
    /// acceptor that never overlapped with one that has already promised.
    reports: BTreeMap<NodeId, Report>,
    promised: BTreeMap<NodeId, Incarnation>,
}

impl Roll {
    /// Says whether the promise is new and counts.
    pub fn on_promise(
        &mut self,
        from: NodeId,
        ballot: Ballot,
        run: Incarnation,
        cx: &mut Context,
    ) -> bool {
        let expected = self.reports.get(&from).is_some_and(|report| report.incarnation == run);
        let had_quorum = self.is_quorum(|_| true, cx);
        if ballot != self.ballot || !expected || self.promised.insert(from, run).is_some() {
            return false;
        }
        if self.is_quorum(|_| true, cx) {
            let newcomers = self.promised.keys().filter(|&&node| !had_quorum || node == from);
            newcomers.for_each(|&node| self.admit(node, cx));
        }
        true
    }

    /// This ballot outranks all that earlier runs of the acceptor took part in, and those can no
    /// longer choose anything that the others in its column do not already hold.
    fn admit(&self, acceptor: NodeId, cx: &mut Context) {
        let Report { incarnation, standing, .. } = self.reports[&acceptor];
        if standing == Standing::Voter {
            return;
        }
        let grid = &cx.membership.grid;
        let is_source = |node| node != acceptor && grid.column_of(node) == grid.column_of(acceptor);
        let promisers = self.promised.iter().map(|(&node, &run)| (node, run));
        let sources = promisers.filter(|&(node, _)| is_source(node)).collect();
        let admit = ToAcceptor::Admit { ballot: self.ballot, incarnation, sources };
        cx.send(acceptor, Message::Acceptor(admit));
    }

    /// Whether the promisers for which `counts` holds make an election quorum.
    fn is_quorum(&self, counts: impl Fn(NodeId) -> bool, cx: &Context) -> bool {
        cx.membership.grid.is_election_quorum(|node| {
            (self.promised.contains_key(&node) && counts(node))
                .then(|| self.reports[&node].standing)
        })
    }

    /// The run of each acceptor that answered the probe.
    pub fn runs(&self) -> BTreeMap<NodeId, Incarnation> {
        self.reports.iter().map(|(&node, report)| (node, report.incarnation)).collect()
    }

    /// Whether there were too few voters, so that restarted disks had to stand in.
    pub fn needed_disks(&self, cx: &Context) -> bool {
        !self.is_quorum(|node| self.reports[&node].standing == Standing::Voter, cx)
    }
}

/// Gathers promises for a ballot, and the votes of those that promise.
pub(super) struct Campaign {
    pub roll: Roll,
    pub survey: Survey,
    resend: Time,
}

impl Campaign {
    /// Also brings `progress` up to what the acceptors know, so that the survey is short.
    pub fn new(probe: Probe, above: Ballot, progress: &mut Progress, cx: &mut Context) -> Campaign {
        let reports = probe.reports;
        reports.values().for_each(|report| progress.advance(report.progress));
        progress.committed = progress.committed.max(cx.membership.since.previous());
        let highest =
            reports.values().map(|report| report.promised.round).fold(above.round, u64::max);
        let ballot = Ballot {
            epoch: cx.membership.epoch,
            round: highest + 1,
            leader: cx.me,
            incarnation: cx.incarnation,
        };
        Campaign {
            roll: Roll { ballot, reports, promised: BTreeMap::new() },
            survey: Survey::new(Role::Leader, progress.committed.next(), Slot::MAX, cx),
            resend: cx.now,
        }
    }

    pub fn on_promise(&mut self, from: NodeId, ballot: Ballot, run: Incarnation, cx: &mut Context) {
        if self.roll.on_promise(from, ballot, run, cx) {
            self.survey.include(from, Expect::Run(run));
            self.survey.heard = cx.now;
        }
    }

    pub fn on_listing(&mut self, from: NodeId, page: Listing, cx: &Context) {
        self.survey.on_listing(from, page, cx);
    }

    /// Says whether Phase 1 is complete.
    pub fn poll(&mut self, cx: &mut Context) -> bool {
        if cx.every(&mut self.resend, cx.patience() / 2) {
            let Roll { ballot, reports, promised } = &self.roll;
            for (&node, report) in reports.iter().filter(|(node, _)| !promised.contains_key(node)) {
                let Report { incarnation, promised, .. } = *report;
                let prepare = ToAcceptor::Prepare { ballot: *ballot, incarnation, promised };
                cx.send(node, Message::Acceptor(prepare));
            }
        }
        self.survey.poll(cx);
        self.roll.is_quorum(|node| self.survey.has_finished(node), cx)
    }
}
