//! The acceptor promises and votes, and remembers both on disk before it says so.
//!
//! It cannot tell from inside whether its disk is the one that it last wrote to. So it starts as a
//! witness, which takes part in elections but gives no vote and no watermark, and becomes a voter
//! when an election has admitted it and it has caught up. That election may take its machine's word for
//! the disk: see [`resuming`]. Nor can it tell whether another process has taken its seat since. So it
//! speaks only for a ballot that lists it: see [`enrolment`].

mod catch_up;
mod cross_check;
mod enrolment;
mod fetches;
mod formatting;
mod late_proposals;
mod leader_signs;
mod ledger;
mod log_identity;
mod recent_votes;
mod resuming;
mod short_path;
mod space;
mod stopping;
mod vouching;

use std::collections::VecDeque;
use std::time::Duration;

use self::catch_up::{CatchUp, Goal, Outcome};
use self::enrolment::Enrolment;
use self::fetches::{Fetches, Requester, SYNC_DELAY_PER_LOAD};
use self::late_proposals::LateProposals;
use self::leader_signs::LeaderSigns;
use self::ledger::Ledger;
use self::resuming::Resuming;
use self::space::Space;
use self::stopping::Stopping;
pub(crate) use self::vouching::Word;
use self::vouching::remember;
use crate::disk::{DiskEvent, Record, Recovered};
use crate::disk_history::DiskHistory;
use crate::grid::Standing;
use crate::pace::Pace;
use crate::peers::Delay;
use crate::rendezvous::Rendezvous;
use crate::roster::Roster;
use crate::timeouts::{self, DISK_FULL_REPORT};
use crate::wire::assignment::{Assignment, PayloadId};
use crate::wire::message::{
    Found, Listing, Message, Progress, Report, ToAcceptor, ToBatcher, ToLeader, ToProxy, Vouch,
};
use crate::wire::status::{AcceptorStatus, Status};
use crate::wire::vote::Vote;
use crate::{
    Ballot, Context, Epoch, FormatId, Incarnation, Membership, NodeId, Note, Role, ShardId, Slot,
    Ticket, Time,
};

const HEADERS_PER_PAGE: usize = 4096;

pub(crate) struct Acceptor {
    standing: Standing,
    enrolment: Option<Enrolment>,
    /// The rosters of all the ballots that this disk has promised, merged.
    roster: Roster,
    /// The name under which a process last became a voter on this disk.
    voter_name: Option<Ballot>,
    /// The ballots that candidates have lately found promised.
    probed: Vec<Ballot>,
    vouch: Option<Vouch>,
    /// The highest ballot in which it has been asked to vote.
    offered: Ballot,
    /// The committed slot in the latest proposal that it has had as a voter. A reverted leader commits
    /// none of its second values, whereas the ledger's committed slot may come from the leader's successor.
    committed_by_leader: Option<Slot>,
    ledger: Ledger,
    resuming: Resuming,
    stopping: Stopping,
    /// Set from when the disk is formatted until it has durably caught up.
    format: Option<FormatId>,
    history: DiskHistory,
    pub(crate) leader_signs: LeaderSigns,
    space: Space,
    next_full_report: Time,
    fetches: Fetches,
    catch_up: Option<CatchUp>,
    /// The last attempt to catch up, if it failed and no other has begun.
    failed_catch_up: Option<CatchUp>,
    /// How far it has copied for the change of grid with this ticket.
    inherited: (Ticket, Slot),
    /// The earlier run in whose name votes were last copied onto this disk for a seat.
    heir: Option<Incarnation>,
    /// The write that says that the disk is whole, if taking a seat has made it so.
    made_whole: Option<Ticket>,
    /// The write that its answer to the last `Prepare` waits for.
    promise_write: Option<Ticket>,
    next_plea: Time,
    /// Payloads and assignments of this log and epoch that wait for each other.
    early: Rendezvous,
    late: LateProposals,
    announcements: Pace,
    /// How long payloads have lately waited here for their assignments.
    assignment_wait: Duration,
    /// The votes that it has announced and the leader may not know of, with the time of each announcement.
    uncommitted: VecDeque<(Time, Assignment)>,
}

impl Acceptor {
    pub fn new(disk: Recovered, cx: &mut Context) -> Acceptor {
        let word = resuming::word_of_machine(&disk, cx).filter(|_| !cx.settings.trusts_own_disk());
        let mut acceptor = Acceptor {
            standing: if disk.whole { standing_of_whole_disk(cx) } else { Standing::Lost },
            enrolment: None,
            roster: disk.roster.clone(),
            voter_name: disk.voter_name,
            probed: Vec::new(),
            vouch: None,
            offered: Ballot::default(),
            committed_by_leader: None,
            format: disk.format,
            history: disk.history.clone(),
            heir: disk.heir,
            made_whole: None,
            promise_write: None,
            resuming: Resuming::new(&disk, cx),
            ledger: Ledger::new(disk),
            leader_signs: LeaderSigns::default(),
            space: Space::default(),
            next_full_report: Time::default(),
            fetches: Fetches::default(),
            catch_up: None,
            failed_catch_up: None,
            inherited: Default::default(),
            next_plea: Time::default(),
            early: Rendezvous::default(),
            late: LateProposals::default(),
            stopping: Stopping::default(),
            announcements: Pace::default(),
            assignment_wait: Duration::ZERO,
            uncommitted: VecDeque::new(),
        };
        match word {
            Some(word) => acceptor.resume(word, cx),
            None => acceptor.distrust_second_format(cx),
        }
        acceptor.take_word_of_settings(cx);
        acceptor.update_resume_record(cx);
        acceptor
    }

    pub fn on_message(&mut self, from: NodeId, message: ToAcceptor, cx: &mut Context) {
        self.leader_signs.on_message(from);
        match message {
            ToAcceptor::Accept { vote, progress, age } => {
                self.on_proposal(vote.ballot, progress, cx);
                match self.is_late(&vote, progress.committed) {
                    true => self.hold_late(from, vote, cx.now.before(age), cx),
                    false => self.on_accept(from, vote, cx.now.before(age), cx),
                }
            }
            ToAcceptor::Verified { ballot, ticket } => self.on_verified(ballot, ticket, cx),
            ToAcceptor::Payload { ticket, batches } => {
                self.on_payload(PayloadId { proxy: from, ticket }, batches, cx);
            }
            ToAcceptor::Deposit { ticket, batches } => {
                self.on_deposit(PayloadId { proxy: from, ticket }, batches, cx);
            }
            ToAcceptor::Assign { assignment, progress } => {
                self.on_proposal(assignment.ballot(), progress, cx);
                self.on_assignment(assignment, cx);
            }
            ToAcceptor::Watermark { ticket } => self.on_watermark(from, ticket, cx),
            ToAcceptor::Progress(progress) => {
                // A leader sends this in place of its ticks while the disks are full.
                if from == self.ledger.promised().leader {
                    self.leader_signs.on_sign(cx.now);
                }
                self.on_progress(progress, cx);
            }
            ToAcceptor::Ping { sent } => self.on_ping(from, sent, cx),
            ToAcceptor::Probe { .. } | ToAcceptor::Prepare { .. }
                if cx.has_heard_of_later_epoch() => {}
            ToAcceptor::Probe { ticket, promises } => {
                promises.into_iter().for_each(|ballot| remember(&mut self.probed, ballot));
                self.on_probe(from, ticket, cx);
            }
            ToAcceptor::Prepare { ballot, incarnation, promised, history, roster } => {
                self.learn_history(&history, cx);
                self.on_prepare(from, ballot, (incarnation, promised), &roster, cx);
            }
            ToAcceptor::Enrol { ballot, roster, committed, voters } => {
                self.uncommitted.retain(|(_, vote)| vote.slot > committed);
                self.on_enrol(from, ballot, &roster, committed, voters, cx);
            }
            ToAcceptor::Believe { ballot, incarnation } if incarnation == cx.incarnation => {
                self.vouch.iter_mut().for_each(|vouch| remember(&mut vouch.ballots, ballot));
                self.update_resume_record(cx);
                cx.send(from, Message::Leader(ToLeader::Believed { ballot }));
            }
            ToAcceptor::Believe { .. } => {}
            ToAcceptor::Reformatted(history) => self.learn_history(&history, cx),
            ToAcceptor::Admit { ballot, incarnation, sources } => {
                self.on_admit(ballot, incarnation, sources, cx);
            }
            ToAcceptor::Inherit { ticket, columns, through } => {
                self.on_inherit(from, ticket, columns, through, cx);
            }
            ToAcceptor::List { asker, ticket, from: first, through } => {
                let listing = self.list(ticket, first, through, cx);
                cx.send(from, Message::Found(asker, Found::Listing(listing)));
            }
            ToAcceptor::Fetch { asker, ticket, mut slots, shard } => {
                // Only a replica asks for one shard, and it goes by the listings of voters alone.
                slots.retain(|&slot| shard.is_none() || !self.ledger.is_unchecked(slot));
                self.on_fetch(Requester { node: from, role: asker, ticket }, slots, shard, cx);
            }
            ToAcceptor::FetchChecked { asker, ticket, mut slots } => {
                slots.retain(|&slot| !self.ledger.is_unchecked(slot));
                self.on_fetch(Requester { node: from, role: asker, ticket }, slots, None, cx);
            }
        }
    }

    fn on_proposal(&mut self, ballot: Ballot, progress: Progress, cx: &mut Context) {
        if self.voter_in() == Some(ballot) {
            self.committed_by_leader = Some(progress.committed);
        }
        self.on_progress(progress, cx);
    }

    pub fn on_link_down(&mut self, peer: NodeId) {
        if peer == self.ledger.promised().leader {
            self.leader_signs.on_link_to_leader_down(peer);
        }
    }

    fn on_fetch(
        &mut self,
        requester: Requester,
        slots: Vec<Slot>,
        shard: Option<ShardId>,
        cx: &mut Context,
    ) {
        // Even if the disk hangs, the asker learns that it needs a new survey.
        if slots.iter().all(|&slot| slot <= self.ledger.progress().trimmed) {
            return requester.answer(Vec::new(), cx);
        }
        let recent = self.ledger.recent_votes();
        if (shard.is_some() || requester.role == Role::Proxy)
            && self.ledger.sync_delay(cx) >= SYNC_DELAY_PER_LOAD
            && recent.of(&slots).next().is_some()
        {
            return requester.answer_from_memory(recent.of(&slots), shard, cx);
        }
        // The disk takes jobs in order, so the load sees every vote that has been listed.
        self.ledger.flush(cx);
        self.fetches.on_fetch(requester, slots, shard, cx);
    }

    /// The reply leaves once the vote is on disk.
    fn on_accept(&mut self, from: NodeId, vote: Vote, given: Time, cx: &mut Context) {
        let Vote { ballot, slot, .. } = vote;
        if self.try_to_vote(from, vote, given, cx) {
            self.ledger.reply_once_synced(from, Message::Proxy(ToProxy::Accepted { ballot, slot }));
        }
    }

    /// Votes if it can, and says whether it did. If a higher ballot is promised, it tells `proxy`.
    /// `given` is when the leader gave out the slot.
    fn try_to_vote(&mut self, proxy: NodeId, vote: Vote, given: Time, cx: &mut Context) -> bool {
        let ballot = vote.ballot;
        if ballot < self.ledger.promised() {
            cx.note(Note::MessagesFenced);
            cx.send(proxy, Message::Proxy(ToProxy::Ballot(self.ledger.promised())));
            return false;
        }
        self.offered = self.offered.max(ballot);
        if self.voter_in() != Some(ballot) || self.ledger.is_congested() {
            return false;
        }
        if self.ledger.contradicts(&vote) {
            tracing::error!(slot = %vote.slot, %ballot, "refusing a second value in one ballot");
            return false;
        }
        if self.ledger.lacks(vote.slot, ballot) && !self.space.admits(&vote) {
            cx.note(Note::VotesRefusedForSpace);
            return false;
        }
        cx.note(Note::VotesCast);
        self.leader_signs.on_sign(given);
        self.ledger.vote(vote);
        true
    }

    /// Whether it has taken a seat, and the write that makes its disk whole is not yet synced.
    fn is_becoming_whole(&self) -> bool {
        self.made_whole.is_some_and(|write| !self.ledger.is_synced(write))
    }

    fn is_syncing_promise(&self) -> bool {
        self.promise_write.is_some_and(|write| !self.ledger.is_synced(write))
    }

    fn on_watermark(&self, from: NodeId, ticket: Ticket, cx: &mut Context) {
        if let Some(ballot) = self.voter_in().filter(|_| !self.is_becoming_whole()) {
            let slot = self.ledger.watermark();
            cx.send(from, Message::Batcher(ToBatcher::Watermark { ticket, ballot, slot }));
        }
    }

    /// A voter that the leader has not enrolled is silent, so that proxies use another column.
    fn on_ping(&self, from: NodeId, sent: Time, cx: &mut Context) {
        if self.voter_in().is_some_and(|ballot| ballot >= self.offered) {
            let backlog = if self.space.is_full {
                Delay::Full
            } else {
                Delay::Up(self.ledger.sync_delay(cx))
            };
            cx.send(from, Message::Proxy(ToProxy::Pong { sent, backlog }));
        }
    }

    /// A report that gives up the format ID waits until the disk has given it up too. Otherwise a
    /// power cut would bring the ID back, and the other acceptors would take it for a second format.
    fn on_probe(&mut self, from: NodeId, ticket: Ticket, cx: &mut Context) {
        let report = Box::new(Report {
            incarnation: cx.incarnation,
            name: self.name(),
            standing: self.standing,
            vouch: self.vouch.clone(),
            format: self.format,
            holds_log: self.log().is_some(),
            changes: self.undecided_changes(cx).map(Membership::fingerprint).collect(),
            is_epoch_disputed: cx.is_epoch_disputed(),
            claimed_change: cx.claimed_change,
            promised: self.ledger.promised(),
            progress: self.ledger.progress(),
            last_heard: self.leader_signs.silence_of(self.ledger.promised().leader, cx.now),
            is_syncing_promise: self.is_syncing_promise(),
        });
        let (history, roster) = (self.history.clone(), self.roster.clone());
        let reply = Message::Leader(ToLeader::Report { ticket, report, history, roster });
        match self.is_becoming_whole() {
            true => self.ledger.reply_once_synced(from, reply),
            false => cx.send(from, reply),
        }
    }

    /// Promises only if nothing has changed since the probe. That makes a leader's quorum a
    /// snapshot: it cannot mix the promise of a run that has since died and forgotten with the
    /// promises of those who have already let that run's successor in.
    fn on_prepare(
        &mut self,
        from: NodeId,
        ballot: Ballot,
        reported: (Incarnation, Ballot),
        roster: &Roster,
        cx: &mut Context,
    ) {
        let promised = self.ledger.promised();
        let unchanged = reported == (cx.incarnation, promised) && ballot > promised;
        let repeated = reported.0 == cx.incarnation && ballot == promised;
        if !unchanged && !repeated {
            cx.note(Note::MessagesFenced);
            return cx.send(from, Message::Leader(ToLeader::Fenced { promised }));
        }
        self.leader_signs.on_sign(cx.now);
        self.join_election(ballot, roster, cx);
        let promise = ToLeader::Promise { ballot, incarnation: cx.incarnation };
        self.ledger.reply_once_synced(from, Message::Leader(promise));
        self.promise_write = self.ledger.flush(cx);
    }

    fn on_admit(
        &mut self,
        ballot: Ballot,
        incarnation: Incarnation,
        sources: Vec<(NodeId, Incarnation)>,
        cx: &mut Context,
    ) {
        let meant_for_me = incarnation == cx.incarnation && ballot <= self.ledger.promised();
        // A ballot below its name knew nothing of the run that this one was named to replace.
        let Some(name) = self.name().filter(|&name| name <= ballot) else { return };
        if meant_for_me && self.standing != Standing::Voter && self.catch_up.is_none() {
            let from = self.ledger.progress().trimmed.next();
            self.begin_catch_up(Goal::Rejoin { sources, name }, from, cx);
        }
    }

    fn begin_catch_up(&mut self, goal: Goal, from: Slot, cx: &mut Context) {
        self.catch_up = Some(CatchUp::new(goal, from, self.failed_catch_up.take(), cx));
    }

    /// Says how far it has copied, and sets about the rest. The leader keeps asking.
    fn on_inherit(
        &mut self,
        leader: NodeId,
        ticket: Ticket,
        columns: Vec<usize>,
        through: Slot,
        cx: &mut Context,
    ) {
        if self.must_rejoin(cx) || self.is_unfit_spare(ticket, cx) {
            return;
        }
        if self.inherited.0 != ticket {
            (self.inherited, self.catch_up) = ((ticket, Slot::default()), None);
            self.failed_catch_up.iter_mut().for_each(|it| it.advanced = cx.now);
        }
        cx.send(leader, self.report_inherited(cx));
        if self.inherited.1 < through && self.catch_up.is_none() {
            let goal = Goal::Inherit { leader, columns, through, copier: self.copier(cx) };
            self.begin_catch_up(goal, self.inherited.1.next(), cx);
        }
    }

    /// A spare does not begin to copy onto a full disk, and falls silent if the copy stands still for
    /// as long as an absence. The leader then gives up, and can try another spare.
    fn is_unfit_spare(&self, ticket: Ticket, cx: &Context) -> bool {
        let copy = self.catch_up.as_ref().or(self.failed_catch_up.as_ref());
        let is_stalled = copy.zip(cx.membership.healing.delays).is_some_and(|(copy, delays)| {
            cx.now.since(copy.advanced).as_millis() > delays.absence_ms.into()
        });
        let is_unfit = match self.inherited.0 == ticket {
            true => is_stalled,
            false => self.space.is_full,
        };
        is_unfit && cx.membership.grid.column_of(cx.me).is_none()
    }

    /// The run in whose name this one copies. Only that name shows that a lost or formatted disk has
    /// its seat's votes. An entry with an earlier run's name may already be chosen, so such a disk keeps
    /// the name that it has.
    fn copier(&self, cx: &Context) -> Incarnation {
        let needs_proof = self.standing == Standing::Lost || self.format.is_some();
        self.heir.filter(|_| needs_proof).unwrap_or(cx.incarnation)
    }

    fn report_inherited(&self, cx: &Context) -> Message {
        let ((ticket, through), copier) = (self.inherited, self.copier(cx));
        Message::Leader(ToLeader::Inherited {
            ticket,
            incarnation: cx.incarnation,
            copier,
            through,
        })
    }

    fn list(&self, ticket: Ticket, from: Slot, through: Slot, cx: &Context) -> Listing {
        let mut in_range = self.ledger.votes_from(from).take_while(|vote| vote.slot <= through);
        let votes = in_range.by_ref().take(HEADERS_PER_PAGE).cloned().collect();
        Listing {
            ticket,
            incarnation: cx.incarnation,
            ballot: self.voter_in().filter(|_| !self.may_have_retired(cx)),
            trimmed: self.ledger.progress().trimmed,
            from,
            through: in_range.next().map_or(through, |left_out| left_out.slot.previous()),
            votes,
        }
    }

    /// Whether it holds a vote for a change of membership that is not known to have lost its slot.
    /// If that change was made, this grid may have lost any votes since, and the highest that is
    /// left for a slot need not be the chosen one. An epoch never commits its own last slot.
    fn may_have_retired(&self, cx: &Context) -> bool {
        self.undecided_changes(cx).next().is_some()
    }

    fn undecided_changes(&self, cx: &Context) -> impl Iterator<Item = &Membership> {
        let undecided = self.ledger.votes_from(self.ledger.progress().committed.next());
        let changes = undecided.filter(|vote| vote.would_end(cx.membership.epoch));
        changes.filter_map(|vote| vote.membership.as_deref())
    }

    pub fn on_found(&mut self, from: NodeId, found: Found, cx: &mut Context) {
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.on_found(from, found, &mut self.ledger, &mut self.space, cx);
        }
    }

    pub fn on_disk(&mut self, event: DiskEvent, cx: &mut Context) {
        match event {
            DiskEvent::Synced(ticket) => {
                if self.is_syncing_promise() {
                    // The ballot that it has promised will admit it, unless a message is lost.
                    self.next_plea = cx.now + timeouts::rejoin_request_period(cx);
                }
                self.resuming.last_synced = Some(ticket);
                self.update_resume_record(cx);
                self.ledger.on_synced(ticket, cx);
                self.fetches.sync_delay = self.ledger.sync_delay(cx);
            }
            DiskEvent::Loaded(ticket, votes) => {
                if let Some(catch_up) = &mut self.catch_up {
                    catch_up.on_loaded(ticket, &votes, &mut self.ledger, &mut self.space, cx);
                }
                self.fetches.on_loaded(ticket, votes, cx);
            }
            DiskEvent::Full(is_full) => self.space.is_full = is_full,
            DiskEvent::HalfFull(is_half_full) => self.space.is_half_full = is_half_full,
            DiskEvent::Exhausted(is_exhausted) => self.space.on_exhausted(is_exhausted),
        }
    }

    /// Having caught up in an earlier epoch says nothing of this one, in which an earlier run may
    /// have voted before the disk was rolled back. So only a run that the entry lists may vote.
    pub fn on_membership(&mut self, before: Epoch, cx: &mut Context) {
        self.catch_up = None;
        self.early = Rendezvous::default();
        self.stopping.voters.clear();
        // Partners are of one epoch. In the next, a copy of this disk may be believed without them.
        if self.word_with_partners().is_some() {
            (self.standing, self.vouch) = (Standing::Restarted, None);
        }
        let grid = &cx.membership.grid;
        let new_seat = grid.seated.get(&cx.me).copied().filter(|&(since, _)| since > before);
        let was_lost = self.standing == Standing::Lost;
        let is_heir = grid.known_runs.get(&cx.me) == Some(&cx.incarnation);
        let is_own_copy = |copier| copier == cx.incarnation || copier == self.copier(cx);
        let inherited = new_seat.filter(|&(_, copier)| is_heir && is_own_copy(copier));
        let has_copied = inherited.is_some();
        if let Some((since, _)) = inherited {
            let name = Ballot::opening(since);
            self.enrolment = Some(Enrolment { name, ballot: name });
            (self.standing, self.vouch) = (Standing::Voter, None);
            self.ledger.hold_log(cx);
            // Any that are left lie beyond the end of their epoch.
            self.ledger.keep_unchecked(Slot::MAX);
            self.voter_name = Some(name);
        } else if was_lost && new_seat.is_some_and(|(_, copier)| Some(copier) == self.heir) {
            self.standing = standing_of_whole_disk(cx);
        }
        self.enrol_if_listed(Ballot::opening(cx.membership.epoch), &grid.roster, cx);
        // A formatted disk that has copied its seat's votes has caught up too. If it kept its format
        // ID, its next restart could take it for a second format, and discount the votes on it.
        if (was_lost && self.standing != Standing::Lost) || (has_copied && self.format.is_some()) {
            self.format = None;
            self.ledger.record(Record::Whole);
            self.made_whole = self.ledger.flush(cx);
        }
        self.distrust_second_format(cx);
        self.ledger.record(Record::Membership(cx.membership.clone()));
        // The name goes last. A torn write must not leave it on a disk that is still in the old epoch,
        // where a word for that name would cover every other.
        if let Some(name) = self.voter_name.filter(|_| has_copied) {
            self.ledger.record(Record::VoterName(name));
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.poll_catch_up(cx);
        self.poll_late_proposals(cx);
        self.update_resume_record(cx);
        // Another ballot would need another sync.
        let asking = self.must_rejoin(cx) && self.catch_up.is_none() && !self.is_syncing_promise();
        if asking && cx.every(&mut self.next_plea, timeouts::rejoin_request_period(cx)) {
            cx.tell_leaders(ToLeader::Rejoin);
        }
        let period = DISK_FULL_REPORT.period(cx.patience());
        if self.space.is_full && cx.every(&mut self.next_full_report, period) {
            cx.tell_leaders(ToLeader::DiskFull);
        }
        self.space.warn_replicas(self.ledger.progress().trimmed, cx);
        if self.space.is_full {
            self.ledger.record_commits_of_own_votes();
        }
        self.ledger.flush(cx);
        self.announce_votes(cx);
        self.report_uncommitted_votes(cx);
        self.early.poll(cx);
        self.poll_stop(cx);
    }

    fn poll_catch_up(&mut self, cx: &mut Context) {
        let (voter_in, space) = (self.voter_in(), &self.space);
        let Some(catch_up) = &mut self.catch_up else { return };
        let Some(outcome) = catch_up.poll(&mut self.ledger, voter_in, space, cx) else { return };
        let ended = self.catch_up.take();
        match outcome {
            Outcome::Failed => self.failed_catch_up = ended,
            Outcome::Rejoined => {
                cx.note(Note::Rejoins);
                tracing::info!(was = %self.standing, "caught up, and voting again");
                (self.format, self.voter_name) = (None, self.name());
                self.resuming.is_copied = false;
                (self.standing, self.vouch) = (Standing::Voter, None);
            }
            Outcome::Inherited { leader, through } => {
                self.inherited.1 = through;
                cx.send(leader, self.report_inherited(cx));
            }
        }
    }

    fn must_rejoin(&self, cx: &Context) -> bool {
        self.standing != Standing::Voter && cx.membership.grid.column_of(cx.me).is_some()
    }

    pub fn status(&self, status: &mut Status, cx: &Context) {
        let Progress { trimmed, .. } = self.ledger.progress();
        let is_resumed = self.standing == Standing::Vouched && self.resuming.is_machines_word;
        let standing = if is_resumed { Standing::Restarted } else { self.standing };
        status.waiting.extend(self.describe_partners(cx));
        status.acceptor = Some(AcceptorStatus {
            standing,
            log: self.log(),
            promised: self.ledger.promised(),
            watermark: self.ledger.watermark(),
            trimmed,
            votes: self.ledger.vote_count() as u64,
            is_disk_full: self.space.is_full,
            acceptors_seen: self.history.acceptors().collect(),
            disk_delay: self.ledger.sync_delay(cx),
            has_partners: self.resuming.may_have_partners(cx),
        });
        if self.space.is_full {
            status.waiting.push("its disk is full, so it is not voting until there is room".into());
        }
        if self.must_rejoin(cx) {
            status.waiting.push(match self.catch_up {
                Some(_) => "copying its column's votes before it votes".into(),
                None => format!("not voting ({}) until an election admits it", standing),
            });
        }
    }
}

fn standing_of_whole_disk(cx: &Context) -> Standing {
    if cx.settings.trust_disks { Standing::Vouched } else { Standing::Restarted }
}
