//! Phase 1, in three steps: probe, prepare, survey.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::disk_history::DiskHistory;
use crate::grid::Standing;
use crate::roster::Roster;
use crate::survey::{Expect, Survey};
use crate::timeouts::{self, leader_silence};
use crate::wire::message::{Listing, Message, Progress, Report, ToAcceptor, Vouch};
use crate::{Ballot, Context, Incarnation, NodeId, Role, Slot, Ticket, Time};

/// Asks the acceptors how they stand. It changes nothing, so a node that cannot reach a quorum, or
/// that is alone in missing the leader, disturbs nobody.
pub(super) struct Probe {
    ticket: Ticket,
    pub began: Time,
    resend: Time,
    /// No run counts as a voter here unless `roster` lists it.
    reports: BTreeMap<NodeId, Report>,
    /// The membership's roster, merged with all the names of this epoch that have been reported.
    roster: Roster,
    /// The last report of each acceptor had this promise, and these names of this epoch.
    known: BTreeMap<NodeId, (Ballot, Roster)>,
    /// When to stop waiting for stragglers, once there is a quorum.
    settles: Option<Time>,
    /// Whether an answer to an earlier probe has come meanwhile.
    pub has_heard_late: bool,
    /// Whether it began when another probe had just found a quorum.
    is_repeat: bool,
}

impl Probe {
    pub fn new(cx: &mut Context) -> Probe {
        Probe {
            ticket: cx.ticket(),
            began: cx.now,
            resend: cx.now,
            reports: BTreeMap::new(),
            roster: cx.membership.grid.roster.clone(),
            known: BTreeMap::new(),
            settles: None,
            has_heard_late: false,
            is_repeat: false,
        }
    }

    /// A fresh probe to take this one's place, if an election would now add an acceptor with an empty
    /// disk to `history`. That acceptor could then never be formatted. Its answer may be old, and an
    /// operator may have stopped it since in order to format it, so it must answer once more.
    pub fn repeat_if_needed(&self, history: &DiskHistory, cx: &mut Context) -> Option<Probe> {
        let adds_empty_disk = self.reports.iter().any(|(&acceptor, report)| {
            report.standing == Standing::Lost && !history.acceptors().any(|seen| seen == acceptor)
        });
        (adds_empty_disk && !self.is_repeat).then(|| Probe { is_repeat: true, ..Probe::new(cx) })
    }

    pub fn on_report(
        &mut self,
        from: NodeId,
        ticket: Ticket,
        report: Report,
        roster: &Roster,
        cx: &Context,
    ) {
        if ticket != self.ticket {
            self.has_heard_late = true;
            return;
        }
        // The membership alone says who entered this epoch. A higher name from the last one was given
        // after the change was proposed, and its run lacks what the listed run has voted for since.
        let mut names = Roster::default();
        names.merge_from_epoch(roster, cx.membership.epoch);
        self.roster.merge(&names);
        self.known.insert(from, (report.promised, names));
        self.reports.insert(from, report);
        // A run that has been replaced lacks its successor's votes, just as an old disk does.
        for (&acceptor, report) in &mut self.reports {
            let is_replaced = match (report.standing, &report.vouch) {
                (Standing::Voter, _) => !self.roster.lists(acceptor, report.name),
                (Standing::Vouched, Some(Vouch { through, ballots, .. })) => {
                    let is_later = |names: &Roster| names.name_of(acceptor) > Some(*through);
                    let mut unknown = self.known.values().filter(|it| !ballots.contains(&it.0));
                    let listed = cx.membership.grid.roster.name_of(acceptor).unwrap_or_default();
                    // Of the earlier epochs' runs, only the listed one has entered this epoch.
                    let was_left_behind = through.epoch < cx.membership.epoch && listed < *through;
                    listed > *through || was_left_behind || unknown.any(|it| is_later(&it.1))
                }
                _ => false,
            };
            if is_replaced {
                report.standing = Standing::Restarted;
            }
        }
    }

    /// Counts as lost each formatted disk whose acceptor is known to have run before, and tells
    /// the acceptor, which then says so itself to candidates that do not know.
    pub fn distrust_second_formats(&mut self, history: &DiskHistory, cx: &mut Context) {
        for (&acceptor, report) in &mut self.reports {
            if report.standing.relies_on_disk() && history.contradicts(acceptor, report.format) {
                report.standing = Standing::Lost;
                cx.send(acceptor, Message::Acceptor(ToAcceptor::Reformatted(history.clone())));
            }
        }
    }

    /// Adds the acceptors that have answered to `history`.
    pub fn record_disks(&self, history: &mut DiskHistory) {
        self.reports
            .iter()
            .for_each(|(&acceptor, report)| history.observe(acceptor, report.format));
    }

    /// Says whether enough have answered for an election.
    pub fn poll(&mut self, cx: &mut Context) -> bool {
        let membership = cx.membership.clone();
        let grid = &membership.grid;
        if cx.every(&mut self.resend, timeouts::request_resend(cx)) {
            let promises: BTreeSet<_> = self.reports.values().map(|it| it.promised).collect();
            let probe =
                ToAcceptor::Probe { ticket: self.ticket, promises: Vec::from_iter(promises) };
            grid.acceptors().for_each(|node| cx.send(node, Message::Acceptor(probe.clone())));
        }
        if !self.has_quorum(cx) || self.finds_log_gone(cx) || self.may_revive_grid(cx) {
            return false;
        }
        let settles = *self.settles.get_or_insert(cx.now + timeouts::probe_settling(cx));
        grid.acceptors().all(|node| self.has_heard(node)) || cx.due(settles)
    }

    pub fn has_quorum(&self, cx: &Context) -> bool {
        cx.membership.grid.is_election_quorum(|node| self.standing(node))
    }

    pub fn has_quorum_without(&self, absent: &BTreeSet<NodeId>, cx: &Context) -> bool {
        let standing = |node| standing_among(&self.reports, node, |it| !absent.contains(&it));
        cx.membership.grid.is_election_quorum(standing)
    }

    /// Whether the node is in a log that none of these acceptors holds. Every true quorum has a
    /// voter for the first slot, or its heir. Blank disks would give out the log's slots again.
    fn finds_log_gone(&self, cx: &Context) -> bool {
        let holds = |report: &Report| report.holds_log && report.standing != Standing::Lost;
        cx.log.is_some() && !self.reports.values().any(holds)
    }

    /// Whether somebody says that this epoch has ended, and only restarted disks say otherwise. An
    /// election among voters finds any change, and so does one that has a vote for it in hand. A vote for
    /// some other change will not do: that one may have lost its slot.
    fn may_revive_grid(&self, cx: &Context) -> bool {
        let is_trusted = |node| self.standing(node).is_some_and(Standing::is_trusted);
        let claims = self.reports.values().map(|it| it.claimed_change).chain([cx.claimed_change]);
        let is_held = |claim| self.reports.values().any(|it| it.changes.contains(&claim));
        (cx.is_epoch_disputed() || self.reports.values().any(|it| it.is_epoch_disputed))
            && !cx.membership.grid.meets_every_write_quorum(is_trusted)
            && !claims.flatten().any(is_held)
    }

    pub fn has_heard(&self, acceptor: NodeId) -> bool {
        self.reports.contains_key(&acceptor)
    }

    pub fn standing(&self, acceptor: NodeId) -> Option<Standing> {
        standing_among(&self.reports, acceptor, |_| true)
    }

    /// How `acceptor` would count in the next epoch. A word for its disk ends with this one: it either has
    /// partners, or is for an earlier name than the change will list. Only `trust_disks` lasts.
    pub fn standing_after_change(&self, acceptor: NodeId) -> Option<Standing> {
        let Report { standing, vouch, .. } = self.reports.get(&acceptor)?;
        let has_word = *standing == Standing::Vouched && vouch.is_some();
        Some(if has_word { Standing::Restarted } else { *standing })
    }

    /// An acceptor that has lately heard from another node's ballot, and that node. `grace` adds to "lately".
    pub fn rival(&self, grace: Duration, cx: &Context) -> Option<(NodeId, NodeId)> {
        let heard = self.reports.iter().filter(|(_, Report { promised, last_heard, .. })| {
            promised.leader != cx.me
                && promised.epoch == cx.membership.epoch
                && last_heard.is_some_and(|ago| ago < leader_silence(promised.leader, cx) + grace)
        });
        let latest = heard.min_by_key(|(_, report)| report.last_heard);
        latest.map(|(&acceptor, report)| (acceptor, report.promised.leader))
    }

    /// All the acceptors that have lately heard from `leader`.
    pub fn hearers_of(&self, leader: NodeId, grace: Duration, cx: &Context) -> Vec<NodeId> {
        let hears = |Report { promised, last_heard, .. }: &Report| {
            promised.leader == leader
                && last_heard.is_some_and(|ago| ago < leader_silence(leader, cx) + grace)
        };
        self.reports.iter().filter(|(_, report)| hears(report)).map(|(&node, _)| node).collect()
    }

    /// Why there is no quorum, in words for an operator.
    pub fn obstacle(&self, cx: &Context) -> Option<String> {
        if cx.has_heard_of_later_epoch() {
            return Some("waiting to be told the membership of a later epoch".into());
        }
        let grid = &cx.membership.grid;
        if self.has_quorum(cx) && self.may_revive_grid(cx) {
            let word = match self.describe_ended_words(cx) {
                Some(advice) => format!(". A plain word is not enough, because {advice}"),
                None => ", or say so with `gridlog vouch`".into(),
            };
            return Some(format!(
                "a node that is not one of its servers says that there is a later membership, and the \
                 acceptors have restarted. If no disk was restored or replaced, revoke that node's \
                 key{word}"
            ));
        }
        if self.has_quorum(cx) {
            let why = "the acceptors that answer have none of this log; were they formatted again?";
            return self.finds_log_gone(cx).then(|| why.into());
        }
        let names = |standing: Option<Standing>| {
            let nodes = grid.acceptors().filter(|&node| self.standing(node) == standing);
            nodes.map(|node| cx.membership.name_of(node)).collect::<Vec<_>>().join(", ")
        };
        let (absent, lost) = (names(None), names(Some(Standing::Lost)));
        let restarted = names(Some(Standing::Restarted));
        // These have a word, which lacks only their partners.
        let lacks_partners = |&(&node, report): &(&NodeId, &Report)| {
            report.standing == Standing::Vouched && self.standing(node) != Some(Standing::Vouched)
        };
        let partnered = self.reports.iter().filter(lacks_partners);
        let partnered: Vec<_> = partnered.map(|(&node, _)| cx.membership.name_of(node)).collect();
        if let Some(advice) = self.describe_ended_words(cx).filter(|_| !absent.is_empty()) {
            return Some(format!("waiting for {absent}, because {advice}"));
        }
        Some(match (absent.is_empty(), restarted.is_empty()) {
            (true, _) if cx.log.is_none() => format!(
                "too many acceptors have empty or damaged disks: {lost}. If the cluster has never \
                 served, they were not formatted: stop each, delete its folder and format it. \
                 Otherwise do not format them, but bring back their disks or restore a backup"
            ),
            (true, _) => format!("too many acceptors have empty or damaged disks: {lost}"),
            (false, true) => format!("waiting for {absent}"),
            (false, false) if !partnered.is_empty() => format!(
                "waiting for {absent}, because {restarted} restarted, and the word for the disk of {} \
                 counts only with the acceptors that it last served with. If those are gone for good, \
                 no disk was restored, and no copy of the folder or saved image of the machine will \
                 ever be started, `gridlog vouch --only-copy` says so",
                partnered.join(", ")
            ),
            (false, false) => format!(
                "waiting for {absent}, because {restarted} restarted and may have an old disk; \
                 if no disk was restored, and none has been replaced by another folder or machine \
                 since it last ran, `gridlog vouch` says so"
            ),
        })
    }

    /// Tells an operator of the words that a later name for their seats has ended, if there are any.
    fn describe_ended_words(&self, cx: &Context) -> Option<String> {
        let has_ended = |(_, report): &(_, &Report)| {
            report.standing == Standing::Restarted && report.vouch.is_some()
        };
        let ended = self.reports.iter().filter(has_ended);
        let ended: Vec<_> = ended.map(|(&node, _)| cx.membership.name_of(node)).collect();
        (!ended.is_empty()).then(|| {
            format!(
                "another process has taken the seat of {} since its disk last caught up, or it last \
                 caught up under an earlier release. If it has run on any other folder or machine \
                 since then, this disk may lack acknowledged writes, and must not be vouched for. \
                 Only if it has not, and no disk was restored, `gridlog vouch --never-replaced` says so",
                ended.join(", ")
            )
        })
    }
}

/// How `acceptor` counts in a quorum of those that have reported and are present.
fn standing_among(
    reports: &BTreeMap<NodeId, Report>,
    acceptor: NodeId,
    is_present: impl Fn(NodeId) -> bool,
) -> Option<Standing> {
    let report = reports.get(&acceptor).filter(|_| is_present(acceptor))?;
    let mut partners = report.vouch.iter().flat_map(|vouch| &vouch.partners);
    let has_partners = partners.all(|&node| reports.contains_key(&node) && is_present(node));
    Some(match report.standing {
        Standing::Vouched if !has_partners => Standing::Restarted,
        reported => reported,
    })
}

/// The acceptors that were asked to promise a ballot, and those that have.
pub(super) struct Roll {
    pub ballot: Ballot,
    /// The only runs that may vote or answer reads in this ballot.
    pub roster: Roster,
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
        let is_present = |node| self.promised.contains_key(&node) && counts(node);
        cx.membership
            .grid
            .is_election_quorum(|node| standing_among(&self.reports, node, is_present))
    }

    /// Whether another election would probably find a quorum without the `absent`. It would have the
    /// promisers, and the voters that answered too late for this one. This only decides whether to try.
    pub fn expects_quorum_without(
        &self,
        absent: &BTreeSet<NodeId>,
        is_voter: impl Fn(NodeId) -> bool,
        cx: &Context,
    ) -> bool {
        let is_present = |node| self.promised.contains_key(&node) && !absent.contains(&node);
        cx.membership.grid.is_election_quorum(|node| match is_voter(node) {
            true if !absent.contains(&node) => Some(Standing::Voter),
            _ => standing_among(&self.reports, node, is_present),
        })
    }

    /// The acceptors that were voters when they reported.
    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.reports.iter().filter(|(_, it)| it.standing == Standing::Voter).map(|(&node, _)| node)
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
    /// Those whose word this ballot takes, and that may not know it yet. If there is no quorum without
    /// them, nobody is asked to promise until they do. Otherwise a new name that only a peer had stored
    /// would pass for another process's, and end a word that the cluster needs.
    unaware: BTreeSet<NodeId>,
    /// Asks the acceptors why the campaign has stalled.
    pub inquiry: Option<Probe>,
    /// Their listings are dropped, because earlier ballots could not fetch votes that only they had shown.
    /// That is as safe as losing them: the others must then make a quorum, which shows any chosen value.
    pub passed_over: BTreeSet<NodeId>,
    /// Whether it takes those listings after all, because the others have not been enough.
    has_relented: bool,
    /// Whether to invite a standby if the listings do not come. A node that was itself invited does not,
    /// or listings that are slow for every node would keep them all inviting each other.
    pub may_invite: bool,
}

/// What an inquiry shows of a campaign that has stalled.
#[derive(PartialEq)]
pub(super) enum Outlook {
    /// It needs promises that have been made, and that are waiting for their disks.
    SlowDisks,
    /// It does, but another campaign would not, since more acceptors answer by now.
    QuickerQuorum,
    /// It needs the listings of acceptors that have promised, and still keep that promise.
    SlowListings,
    /// Too many acceptors are silent, or have refused.
    Hopeless,
}

impl Campaign {
    /// Also brings `progress` up to what the acceptors know, so that the survey is short.
    pub fn new(probe: Probe, above: Ballot, progress: &mut Progress, cx: &mut Context) -> Campaign {
        let Probe { reports, mut roster, .. } = probe;
        reports.values().for_each(|report| progress.advance(report.progress));
        progress.committed = progress.committed.max(cx.membership.since.previous());
        let used = reports.values().map(|report| report.promised).chain(roster.names());
        let highest = used.map(|ballot| ballot.round).fold(above.round, u64::max);
        let ballot = Ballot {
            epoch: cx.membership.epoch,
            round: highest + 1,
            leader: cx.me,
            incarnation: cx.incarnation,
        };
        for (&acceptor, report) in &reports {
            if !roster.lists(acceptor, report.name) {
                roster.enter(acceptor, ballot);
            }
        }
        roster.keep_seats_of(&cx.membership.grid);
        let survey = Survey::new(Role::Leader, progress.committed.next(), Slot::MAX, cx);
        let is_believed = |&node: &NodeId| {
            standing_among(&reports, node, |_| true) == Some(Standing::Vouched)
                && reports[&node].vouch.is_some()
        };
        Campaign {
            unaware: reports.keys().copied().filter(is_believed).collect(),
            roll: Roll { ballot, roster, reports, promised: BTreeMap::new() },
            survey,
            resend: cx.now,
            inquiry: None,
            passed_over: BTreeSet::new(),
            has_relented: false,
            may_invite: true,
        }
    }

    /// This only decides how long to wait. An election is won by promises alone.
    pub fn outlook(&self, inquiry: &Probe, cx: &Context) -> Outlook {
        let (Roll { ballot, reports, promised, .. }, grid) = (&self.roll, &cx.membership.grid);
        let keeps_promise = |node| {
            reports.get(&node).zip(inquiry.reports.get(&node)).is_some_and(|(first, now)| {
                (now.incarnation, now.promised) == (first.incarnation, *ballot)
            })
        };
        let is_syncing = |node| {
            keeps_promise(node)
                && inquiry.reports[&node].is_syncing_promise
                && !promised.contains_key(&node)
        };
        let will_count =
            |node| self.survey.has_finished(node) || is_syncing(node) && !self.ignores(node);
        let has_promised = |node| keeps_promise(node) && promised.contains_key(&node);
        if grid.is_election_quorum(|node| {
            standing_among(reports, node, |it| has_promised(it) && !self.ignores(it))
        }) {
            Outlook::SlowListings
        } else if !grid.is_election_quorum(|node| standing_among(reports, node, will_count)) {
            Outlook::Hopeless
        } else if grid.is_election_quorum(|it| inquiry.standing(it).filter(|_| !is_syncing(it))) {
            Outlook::QuickerQuorum
        } else {
            Outlook::SlowDisks
        }
    }

    pub fn on_promise(&mut self, from: NodeId, ballot: Ballot, run: Incarnation, cx: &mut Context) {
        if self.roll.on_promise(from, ballot, run, cx) {
            self.survey.include(from, Expect::Run(run));
            self.survey.heard = cx.now;
        }
    }

    pub fn on_believed(&mut self, from: NodeId, ballot: Ballot, cx: &Context) {
        if ballot == self.roll.ballot && self.unaware.remove(&from) {
            (self.survey.heard, self.resend) = (cx.now, cx.now);
        }
    }

    pub fn on_listing(&mut self, from: NodeId, page: Listing, cx: &Context) {
        if !self.ignores(from) {
            self.survey.on_listing(from, page, cx);
        }
    }

    fn ignores(&self, acceptor: NodeId) -> bool {
        self.is_passing_over() && self.passed_over.contains(&acceptor)
    }

    pub fn is_passing_over(&self) -> bool {
        !self.has_relented && !self.passed_over.is_empty()
    }

    /// Takes everybody's listings from now on, and gives them time to come.
    pub fn relent(&mut self, cx: &Context) {
        (self.has_relented, self.survey.heard) = (true, cx.now);
    }

    /// How far the listings show the log to be chosen.
    ///
    /// A change of membership is proposed only once all earlier slots are chosen. Those must not be
    /// proposed again, for if the change was made, this grid may have lost their votes since.
    pub fn known_committed(&self, cx: &Context) -> Slot {
        let mut votes = self.survey.highest.values().map(|seen| &seen.vote);
        let last_change = votes.rfind(|vote| vote.would_end(cx.membership.epoch));
        last_change.map_or(Slot::default(), |vote| vote.slot.previous()).max(self.survey.trimmed)
    }

    /// Says whether Phase 1 is complete. Acceptors store `history` with their promises.
    pub fn poll(&mut self, history: &DiskHistory, cx: &mut Context) -> bool {
        if cx.every(&mut self.resend, timeouts::request_resend(cx)) {
            let Roll { ballot, roster, reports, promised } = &self.roll;
            for &node in &self.unaware {
                let (ballot, incarnation) = (*ballot, reports[&node].incarnation);
                cx.send(node, Message::Acceptor(ToAcceptor::Believe { ballot, incarnation }));
            }
            let aware = |node| standing_among(reports, node, |it| !self.unaware.contains(&it));
            let may_prepare = cx.membership.grid.is_election_quorum(aware);
            let is_due = |node| may_prepare && !promised.contains_key(node);
            for (&node, report) in reports.iter().filter(|(node, _)| is_due(node)) {
                let Report { incarnation, promised, .. } = *report;
                let (ballot, history, roster) = (*ballot, history.clone(), roster.clone());
                let prepare =
                    ToAcceptor::Prepare { ballot, incarnation, promised, history, roster };
                cx.send(node, Message::Acceptor(prepare));
            }
        }
        self.survey.poll(cx);
        self.roll.is_quorum(|node| self.survey.has_finished(node), cx)
    }
}
