//! The leader gives each payload a slot. It never sees the payload, and keeps nothing on disk.
//!
//! Whatever goes wrong, the remedy is the same: take a higher ballot. That replaces a dead leader,
//! fills the hole that a dead proxy left, and lets a restarted acceptor back in.

mod active_proxies;
mod change;
mod deposits;
mod election;
mod flags;
mod full_log;
mod healer;
mod holes;
mod office;
mod places;
mod reach;
mod relay;
mod stopping;
mod term;
mod trim;
mod vet;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use self::active_proxies::ActiveProxies;
pub(crate) use self::active_proxies::BATCHERS_PER_PROXY;
use self::change::{Asker, Change, Copied, Step};
use self::deposits::Deposits;
use self::healer::Healer;
use self::holes::SlowBallots;
use self::office::{Election, Motive};
use self::places::Places;
use self::reach::Reaches;
pub(crate) use self::term::WINDOW_SLOTS;
use self::term::{Ask, Term};
use self::trim::Checkpoints;
use self::watch::{Delays, Watch};
use crate::disk_history::DiskHistory;
use crate::grid::Standing;
use crate::peers::{Delay, Pool};
use crate::wire::assignment::Assignment;
use crate::wire::frontend::Response;
use crate::wire::message::{Message, Progress, ToAcceptor, ToLeader, ToProxy, ToReplica};
use crate::wire::status::{LeaderStatus, Status};
use crate::{
    Ballot, ConnId, Context, Mark, Membership, NodeId, Note, Role, Slot, Tag, Time, timeouts,
};

pub(crate) struct Leader {
    /// A term goes on while this node probes for its next ballot, so both of these may be set.
    term: Option<Term>,
    election: Option<Election>,
    /// The highest that this node has used.
    ballot: Ballot,
    /// Ballots taken since the log last moved. Each makes the next one more patient.
    strikes: u32,
    slow_ballots: SlowBallots,
    /// Since when only proxies that lag the others have asked for slots.
    passed_over_since: Option<Time>,
    /// How often the wait for a probe has been doubled, because answers came after it.
    probe_doublings: u32,
    /// When the log last moved, or a ballot was taken to move it.
    active_at: Time,
    /// Why the last probe found no quorum.
    obstacle: Option<String>,
    /// The standby that was last asked to take over because this node could not.
    last_invited: NodeId,
    /// The acceptor through which it last pinged a leader that does not answer.
    last_relay: NodeId,
    /// All that acceptors have reported to this process, and all that it has sent them.
    disk_history: DiskHistory,
    progress: Progress,
    /// Slots above the committed one that are known to be chosen.
    chosen: BTreeSet<Slot>,
    /// The latest ask from each proxy, and whether it is still to be granted.
    asks: BTreeMap<NodeId, (Ask, bool)>,
    deposits: Deposits,
    /// A read is waiting for this slot.
    wanted: Slot,
    proxies: Pool,
    /// How long a vote waits for a write quorum's disks, by the last proxy that had one.
    disks: Duration,
    reaches: Reaches,
    /// They are pinged only to know their distance.
    acceptors: Pool,
    active_proxies: ActiveProxies,
    watch: Watch,
    checkpoints: Checkpoints,
    next_trim: Time,
    /// When to tell the acceptors of the progress, while the log is full.
    next_heartbeat: Time,
    change: Option<Change>,
    healer: Healer,
    places: Places,
    /// When to log that a new replica has started, if one has.
    log_starts_at: Option<Time>,
    /// When a planned stop began.
    stopping: Option<Mark>,
    /// It has given up leading for good.
    has_resigned: bool,
}

impl Leader {
    pub fn new(cx: &Context) -> Leader {
        Leader {
            term: None,
            election: None,
            ballot: Ballot::default(),
            strikes: 0,
            slow_ballots: SlowBallots::default(),
            passed_over_since: None,
            probe_doublings: 0,
            active_at: cx.now,
            obstacle: None,
            last_invited: cx.me,
            last_relay: cx.me,
            disk_history: DiskHistory::default(),
            progress: Progress::default(),
            chosen: BTreeSet::new(),
            asks: BTreeMap::new(),
            deposits: Deposits::default(),
            wanted: Slot::default(),
            proxies: all_proxies(cx),
            disks: Duration::ZERO,
            reaches: Reaches::default(),
            acceptors: all_acceptors(cx),
            active_proxies: ActiveProxies::default(),
            watch: Watch::new(cx),
            checkpoints: Checkpoints::new(&cx.membership),
            next_trim: cx.now,
            next_heartbeat: cx.now,
            change: None,
            healer: Healer::default(),
            places: Places::default(),
            log_starts_at: None,
            stopping: None,
            has_resigned: false,
        }
    }

    pub fn on_message(&mut self, from: NodeId, message: ToLeader, cx: &mut Context) {
        match message {
            ToLeader::Ask { ticket, column } => {
                self.on_ask(from, Ask { ticket, column, is_deposited: false })
            }
            ToLeader::Deposited(payload) if self.term.is_some() => {
                self.deposits.on_deposited(from, payload, cx)
            }
            ToLeader::Deposited(_) => {}
            ToLeader::Chosen { ballot, slot } => self.on_chosen(ballot, slot, cx),
            ToLeader::Voted(votes) => votes.iter().for_each(|vote| self.on_voted(from, vote, cx)),
            ToLeader::AlreadyCommitted { ballot, slot } => {
                self.on_already_committed(ballot, slot, cx)
            }
            ToLeader::Need { slot } => self.on_need(from, slot, cx),
            ToLeader::Checkpointed { durable, dispute } => {
                self.on_checkpointed(from, durable, dispute, cx)
            }
            // A spare hears of no trimming, so the votes from its time in a seat would stay for good.
            ToLeader::DiskFull if cx.membership.grid.column_of(from).is_none() => {
                if self.term.is_some() {
                    cx.send(from, Message::Acceptor(ToAcceptor::Progress(self.progress)));
                }
            }
            ToLeader::DiskFull => self.checkpoints.on_disk_full(cx),
            ToLeader::ProxyPong { sent, backlog, working_on, reach, is_in_transit, disks } => {
                self.proxies.on_pong(from, sent, backlog, cx);
                self.reaches.on_pong(from, reach, &self.proxies, cx);
                if backlog.is_up() {
                    self.disks = disks;
                }
                if let Some((ballot, _)) = working_on.filter(|_| is_in_transit) {
                    self.slow_ballots.on_transit(ballot, cx);
                }
                if let Some(term) = &mut self.term {
                    term.on_pong(from, sent, working_on, is_in_transit, cx.now);
                    term.widen_recovery(disks, cx);
                }
            }
            ToLeader::Echo { sent } => self.acceptors.on_echo(from, sent, cx),
            ToLeader::ProxyLoad { bytes_per_second } => {
                self.active_proxies.on_load(from, bytes_per_second)
            }
            ToLeader::Inherited { ticket, incarnation, copier, through } => {
                if let Some(change) = &mut self.change {
                    change.on_inherited(from, ticket, Copied { run: incarnation, copier, through });
                }
            }
            ToLeader::Report { ticket, report, history, roster } => {
                self.disk_history.merge(&history);
                if report.standing == Standing::Voter {
                    self.on_voter_heard(from);
                }
                self.on_report(from, ticket, *report, &roster, cx);
            }
            ToLeader::Promise { ballot, incarnation } => {
                self.on_promise(from, ballot, incarnation, cx)
            }
            ToLeader::Fenced { promised } => self.on_fenced(promised, cx),
            ToLeader::Rejoin => self.on_rejoin(from, cx),
            ToLeader::Ping { delay, usual, reach } => {
                self.on_ping(from, Delays { now: delay, usual, reach }, cx)
            }
            ToLeader::Pong => self.on_pong(from, cx),
            ToLeader::TakeOver => self.stand(Motive::Invited, cx),
            ToLeader::Believed { ballot } => {
                if let Some(Election::Campaigning(campaign)) = &mut self.election {
                    campaign.on_believed(from, ballot, cx);
                }
            }
            ToLeader::Verify { ballot, ticket, committed } => {
                if self
                    .term
                    .as_ref()
                    .is_some_and(|it| it.ballot() == ballot && it.covers(committed))
                {
                    cx.send(from, Message::Acceptor(ToAcceptor::Verified { ballot, ticket }));
                }
            }
            ToLeader::RunsOn(machine) => self.on_runs_on(from, machine, cx),
            ToLeader::Present(word) => self.healer.roll.on_answer(from, word),
            ToLeader::PresentAs(incarnation) => self.healer.roll.on_incarnation(from, incarnation),
            ToLeader::Enrolled { ballot } => {
                self.on_voter_heard(from);
                self.term.iter_mut().for_each(|term| term.on_enrolled(from, ballot, cx));
            }
        }
    }

    fn on_ask(&mut self, proxy: NodeId, ask: Ask) {
        // A second slot for the same ticket would be refused, and so become a hole.
        if self.asks.get(&proxy).is_none_or(|&(last, _)| last.ticket != ask.ticket) {
            self.asks.insert(proxy, (ask, true));
            self.deposits.abandon(|it| it == proxy);
        }
    }

    /// Counts the vote as the slot's proxy does, in case that has stalled.
    fn on_voted(&mut self, acceptor: NodeId, vote: &Assignment, cx: &mut Context) {
        if self.term.as_mut().is_some_and(|term| term.count(acceptor, vote, cx)) {
            self.on_chosen(vote.ballot(), vote.slot, cx);
        }
    }

    fn on_chosen(&mut self, ballot: Ballot, slot: Slot, cx: &mut Context) {
        let Some(term) = self.term.as_mut().filter(|term| term.ballot() == ballot) else { return };
        let was_in_transit = term.oldest().is_some_and(|(_, given)| given.in_transit.is_some());
        if let Some(next) = term.on_chosen(slot) {
            cx.note(Note::Reconfigurations);
            return cx.announce(next);
        }
        self.chosen.insert(slot);
        if term.committed() > self.progress.committed {
            self.progress.committed = term.committed();
            (self.active_at, self.strikes) = (cx.now, 0);
            self.slow_ballots.on_commit(was_in_transit, cx);
            if matches!(self.election, Some(Election::Probing(Motive::Hole, _))) {
                // The slot was late, and not lost.
                (self.election, self.obstacle) = (None, None);
            }
        }
        while self.chosen.first().is_some_and(|&first| first <= self.progress.committed) {
            self.chosen.pop_first();
        }
    }

    /// A watermark may name a slot that only a dead leader ever gave out.
    fn on_need(&mut self, replica: NodeId, slot: Slot, cx: &mut Context) {
        if self.term.is_some() {
            self.wanted = self.wanted.max(slot);
            let committed = ToReplica::Committed { slot: self.progress.committed };
            cx.send(replica, Message::Replica(committed));
        }
    }

    pub fn reconfigure(
        &mut self,
        next: Arc<Membership>,
        operator: (ConnId, Tag),
        cx: &mut Context,
    ) {
        match self.vet(&next, cx) {
            Ok(copies) => {
                self.change = Some(Change::new(next, copies, Asker::Operator(operator), cx))
            }
            Err(why) => {
                cx.answer(operator.0, &Response::Done { tag: operator.1, outcome: Err(why) })
            }
        }
    }

    fn vet(&self, next: &Membership, cx: &Context) -> Result<vet::Copies, String> {
        if !self.is_in_office() {
            return Err("this node is not leading".into());
        }
        let is_busy = self.change.as_ref().is_some_and(|it| !it.gives_way());
        if is_busy || cx.awaits_upgrade() {
            return Err("another change is under way; wait for it, and retry".into());
        }
        if next.format > cx.formats.newest {
            return Err(format!(
                "the leader cannot serve format {}; upgrade it first",
                next.format
            ));
        }
        let is_up = |node, role| match role {
            Role::Leader => node == cx.me || self.watch.standbys(cx).contains(&node),
            _ => self.proxies.delay(node, cx) != Delay::Down,
        };
        let holds_shard = |node| self.checkpoints.keeps_up(node, next, cx);
        let wins_dispute = |node| self.checkpoints.wins_dispute(node, next, cx);
        let is_settled = |node| self.checkpoints.is_settled(node, cx);
        let health = vet::Health {
            is_up: &is_up,
            holds_shard: &holds_shard,
            wins_dispute: &wins_dispute,
            is_settled: &is_settled,
            diverged: self.checkpoints.diverged(cx),
        };
        vet::vet(&cx.membership, next, &health)
    }

    pub fn on_link_down(&mut self, peer: NodeId, cx: &Context) {
        self.proxies.on_link_down(peer);
        self.watch.on_link_down(peer, cx);
        self.term.iter_mut().for_each(|term| term.on_link_down(peer, cx));
    }

    pub fn on_membership(&mut self, cx: &mut Context) {
        if let Some(change) = self.change.take() {
            change.on_membership(cx);
        }
        self.healer.on_membership(&cx.membership);
        self.checkpoints.on_membership(&cx.membership);
        self.places = Places::default();
        let was_in_office = self.is_in_office();
        (self.term, self.election, self.proxies) = (None, None, all_proxies(cx));
        self.chosen.clear();
        self.asks.clear();
        self.deposits = Deposits::default();
        (self.reaches, self.acceptors) = (Reaches::default(), all_acceptors(cx));
        if !cx.membership.has_role(cx.me, Role::Leader) {
            let mut standbys = self.watch.standbys(cx).into_iter();
            let heir = standbys.find(|&node| cx.membership.has_role(node, Role::Leader));
            self.resign(heir.filter(|_| was_in_office), cx);
        } else if was_in_office {
            self.stand(Motive::NewEpoch, cx);
        } else {
            self.watch.hold_off(timeouts::hold_off_after_change(cx), cx);
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.proxies.touch(cx);
        if let Some(sent) = self.proxies.take_ping(cx) {
            let distances =
                self.is_in_office().then(|| self.reaches.distances(self.ballot, &self.proxies, cx));
            self.proxies.send(Message::Proxy(ToProxy::LeaderPing { sent, distances }), cx);
        }
        self.acceptors.poll(cx, |sent| Message::AskEcho { asker: Role::Leader, sent });
        self.poll_stop(cx);
        self.poll_office(cx);

        if self.term.is_some() && cx.every(&mut self.next_trim, timeouts::trim_period(cx)) {
            let point =
                self.checkpoints.trim_point(self.progress.trimmed, cx).min(self.progress.committed);
            let has_moved = point > self.progress.trimmed;
            self.progress.trimmed = self.progress.trimmed.max(point);
            self.announce_trim_without_slots(has_moved, cx);
        }
        if self.term.is_some() {
            self.lead_full_log(cx);
            self.active_proxies.poll(&self.proxies, &self.reaches, cx);
        }
        self.correct_places(cx);
        self.poll_flags(cx);
        self.heal(cx);
        self.poll_change(cx);
        self.give_out_slots(cx);
        self.show_life_without_ticks(cx);
        self.look_for_holes(cx);
    }

    fn poll_change(&mut self, cx: &mut Context) {
        let Some(term) = self.term.as_mut().filter(|term| term.has_room()) else { return };
        if self.change.is_none() && cx.awaits_upgrade() {
            self.change = Some(Change::upgrade(cx));
        }
        let Some(change) = &mut self.change else { return };
        match change.poll(term, &self.checkpoints, cx) {
            Step::Wait => {}
            Step::Propose(next) => term.end(*next, self.proxies.best(cx).0, self.progress, cx),
            Step::Fail(why) => {
                if let Some(repair) = change.repair() {
                    self.healer.on_failure(repair.clone(), why.clone());
                }
                self.change.take().expect("just polled").finish(Err(why), cx);
            }
        }
    }

    fn give_out_slots(&mut self, cx: &mut Context) {
        let is_full = self.is_log_full(cx);
        let Some(term) = &mut self.term else { return };
        term.enrol_voters(self.progress.committed, cx);
        let quickest = self.reaches.quickest(&self.proxies, cx);
        term.recover(quickest, self.progress, cx);
        if self.change.as_ref().is_some_and(Change::pauses_log) {
            return;
        }
        while term.has_room()
            && let Some((proxy, ask)) = self.deposits.pop(cx)
        {
            self.passed_over_since = None;
            term.grant(proxy, ask, self.progress, cx);
        }
        // Any other slot holds up all that follow for its proxy, so one that lags the others gets none. But
        // if no other asks, it may be the only one that the batchers reach.
        for (&proxy, (ask, open)) in self.asks.iter_mut().filter(|(_, (_, open))| *open) {
            let is_fit = self.proxies.is_fit(proxy, cx);
            self.passed_over_since = self.passed_over_since.or(Some(cx.now)).filter(|_| !is_fit);
            let is_last_resort = self.passed_over_since.is_some_and(|since| {
                cx.now.since(since) > timeouts::last_resort_wait(self.proxies.best(cx).1, cx)
                    && self.proxies.delay(proxy, cx).is_up()
            });
            if term.has_room() && (is_fit || is_last_resort) {
                term.grant(proxy, *ask, self.progress, cx);
                *open = false;
            }
        }
        while term.has_room() && term.last() < self.wanted {
            cx.note(Note::WatermarksFilled);
            match is_full {
                true => term.fill(quickest, self.progress, cx),
                false => term.tick(quickest, self.progress, cx),
            }
        }
        // Ticks keep log time moving, and show replicas the slots that they have missed.
        // But the ticks of a leader that hears no proxy would only make the acceptors tell its
        // standbys that it is well.
        let may_tick = !is_full && !self.proxies.is_down(cx);
        if term.has_room() && may_tick && cx.due(term.last_given_at() + timeouts::tick_period(cx)) {
            // If a second proxy gets its slot chosen, the fault is with the one that the log waits for.
            let awaited = term.oldest().map(|(_, given)| given.proxy);
            let other = awaited.and_then(|proxy| self.proxies.best_but(&[proxy], cx));
            let other =
                other.filter(|&it| self.active_proxies.is_spare(it) && self.proxies.is_fit(it, cx));
            // On slow disks the log always waits, and replicas would have to fetch every such tick.
            let other = other.filter(|&it| !self.reaches.falls_short(it, cx));
            term.tick(other.unwrap_or(quickest), self.progress, cx);
        }
    }

    fn timeout(&self, cx: &Context) -> Duration {
        timeouts::leader_step(self.strikes, cx)
    }

    /// The node that leads, as far as this one knows.
    pub fn leader(&self, cx: &Context) -> Option<NodeId> {
        if self.is_in_office() { Some(cx.me) } else { self.watch.leader(cx) }
    }

    pub fn status(&self, status: &mut Status, cx: &Context) {
        status.lateness.extend(self.proxies.lateness(cx));
        let leading = self.term.as_ref().is_some_and(Term::is_open);
        let is_change_undecided = self.term.as_ref().is_some_and(Term::is_ending);
        let (ballot, progress) = (self.ballot, self.progress);
        status.leader = Some(LeaderStatus { leading, is_change_undecided, ballot, progress });
        status.healer =
            (leading && cx.membership.healing.delays.is_some()).then(|| self.healer_status());
        status.waiting.extend(self.obstacle.clone());
    }
}

fn all_proxies(cx: &Context) -> Pool {
    Pool::new(cx.membership.with_role(Role::Proxy), 1, cx).setting_patience().for_small_messages()
}

/// In plain MultiPaxos the leader's own proxy and replica do all the work. So a link that loses or
/// delays large messages counts towards its distance from the acceptors, and it gives way.
fn all_acceptors(cx: &Context) -> Pool {
    let acceptors = cx.membership.grid.acceptors();
    match cx.membership.plain {
        true => Pool::new(acceptors, cx.membership.with_role(Role::Leader).count(), cx),
        false => Pool::of_acceptors(Role::Leader, cx),
    }
}
