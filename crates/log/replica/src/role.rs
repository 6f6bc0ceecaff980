//! The replica role, which applies slots in order, answers reads and keeps a checkpoint.
//!
//! The role decides what is applied and answered, and when. The state and the disk belong to an
//! executor, which does the [`Job`]s and reports [`Event`]s. This file holds the role's fields and
//! dispatches its inputs to the feature modules.

use std::collections::VecDeque;
use std::time::Duration;

use crate::catch_up::presence::PeerPresence;
use gridlog_protocol::lagging_shard::WriteLimit;
use gridlog_protocol::membership::Flag;
use gridlog_protocol::timeouts::DURABILITY_REPORT;
use gridlog_protocol::wire::assignment::PayloadId;
use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::wire::load::Sample;
use gridlog_protocol::wire::message::{Dispute, Found, Message, ToLeader, ToReplica};
use gridlog_protocol::wire::status::{ReplicaStatus, Status};
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{
    ConnId, Context, Epoch, Learner, LogId, NodeId, Note, PartitionId, ReplicaRole, ShardId, Slot,
    Tag, Ticket, Time,
};

use crate::catch_up::CatchUp;
use crate::catch_up::pace::Pace;
use crate::catch_up::source::CatchUpSource;
use crate::catch_up::spool::Spool;
use crate::checkpoint::doubts::Doubts;
use crate::job::{Event, Hold, Job, Loaded, Saved};
use crate::migration::statistics::PartitionStatistics;
use crate::migration::{Exporter, Importer, PendingImports};
use crate::serving::audits::Audits;
use crate::serving::budget::Budgets;
use crate::serving::client_memory::TenantMemory;
use crate::serving::links::Links;
use crate::serving::load::LoadMeter;
use crate::serving::log_check::LogCheck;
use crate::serving::memory::MemoryReporter;
use crate::serving::progress::Progress;
use crate::serving::reads::{Read, Reads};
use crate::serving::returning::Returning;
use crate::serving::second_answers::SecondAnswers;
use crate::serving::state_hashes::StateHashes;
use crate::serving::submit::Submitter;

/// A load shows no progress until it ends, so it is stuck only after this many times a copy's limit.
const STUCK_LOAD_FACTOR: u64 = 10;

/// The roles of one node, with this replica among them.
pub type Host = gridlog_protocol::Host<Replica>;

pub(crate) type JobContext<'a> = gridlog_protocol::ReplicaContext<'a, Job>;

/// One replica of one shard.
///
/// Slots reach the lanes in order and without gaps, whether they come from the learner or from a
/// peer's journal. A read reaches them only after the slot of its watermark has.
pub struct Replica {
    pub(crate) shard: ShardId,
    pub(crate) state: State,
    pub(crate) log: LogCheck,
    pub(crate) learner: Learner,
    pub(crate) spool: Spool,
    /// The log of the slots that `learner` has been given during a load. The disk may turn out to
    /// be of another.
    tail_log: Option<LogId>,
    /// Slots from a peer's journal. They come before any that `learner` delivers.
    pub(crate) from_peer: VecDeque<(Slot, Value)>,
    /// The epoch after the last slot that was taken from the learner or from a peer's journal.
    pub(crate) epoch: Epoch,
    pub(crate) progress: Progress,
    /// See [`Loaded::whole_at`].
    pub(crate) whole_at: Slot,
    /// See [`Loaded::once_reached`].
    pub(crate) once_reached: Slot,
    pub(crate) saved: Saved,
    /// When the last save ended, and when the last slot was applied. A load counts as both.
    saved_at: Time,
    pub(crate) applied_at: Time,
    /// When it last stored a chunk of a peer's checkpoint.
    pub(crate) copied_at: Time,
    pub(crate) doubts: Doubts,
    pub(crate) audits: Audits,
    pub(crate) state_bytes: u64,
    /// See [`ReplicaStatus::positions_left`].
    pub(crate) positions_left: Option<u64>,
    /// See [`ReplicaStatus::state_limit_bytes`].
    pub(crate) shard_limit_bytes: u64,
    pub(crate) is_shard_full: bool,
    pub(crate) memory: MemoryReporter,
    pub(crate) reads: Reads,
    pub(crate) returning: Returning,
    pub(crate) write_limit: WriteLimit,
    pub(crate) budgets: Budgets,
    pub(crate) state_hashes: StateHashes,
    pub(crate) submitter: Submitter,
    pub(crate) links: Links,
    pub(crate) second_answers: SecondAnswers,
    pub(crate) tenants: TenantMemory,
    pub(crate) catch_up_source: CatchUpSource,
    pub(crate) pending_imports: PendingImports,
    pub(crate) importer: Importer,
    pub(crate) exporter: Exporter,
    pub(crate) statistics: PartitionStatistics,
    pub(crate) load: LoadMeter,
    pub(crate) catch_up: Option<CatchUp>,
    /// How fast the replica gains on the log, while it is behind.
    pub(crate) pace: Pace,
    /// How many state transfers it has begun since it was last current.
    pub(crate) transfers: u32,
    /// How many of those did not fit on its disk.
    pub(crate) full_disk_transfers: u32,
    /// How often a source has stalled since then.
    pub(crate) source_stalls: u32,
    pub(crate) sources_tried: usize,
    pub(crate) presence: PeerPresence,
    /// It has diverged, and the only help that a peer could offer was to replace its files.
    pub(crate) has_declined_transfer: bool,
    pub(crate) next_catch_up: Time,
    /// The earliest time to ask a peer for slots that the acceptors could also supply.
    pub(crate) next_shortcut: Time,
    pub(crate) next_peer_report: Time,
    pub(crate) next_report: Time,
    pub(crate) next_sweep: Time,
}

/// Whether the state in memory corresponds to the files on disk.
pub(crate) enum State {
    /// A load is running. The learner buffers the slots that arrive meanwhile.
    Loading,
    Loaded,
    /// The disk cannot be loaded. It is left untouched until the log or a peer can replace it.
    Damaged(String),
    /// A state transfer has begun to replace the files on disk. The replica must load them before
    /// it applies another slot.
    Overtaken,
}

impl ReplicaRole for Replica {
    type Job = Job;
    type Event = Event;

    fn new(cx: &mut JobContext) -> Replica {
        let shard = cx.membership.nodes[&cx.me].shard.expect("a replica has a shard");
        cx.assign(Job::ReadVerdict);
        let catch_up_source = CatchUpSource::new(peers(shard, cx), cx);
        cx.assign(Job::Load);
        Replica {
            shard,
            state: State::Loading,
            log: LogCheck::default(),
            learner: Learner::new(shard, Slot::default(), Epoch::default()),
            spool: Spool::default(),
            tail_log: None,
            from_peer: VecDeque::new(),
            epoch: Epoch::default(),
            progress: Progress::default(),
            whole_at: Slot::default(),
            once_reached: Slot::default(),
            saved: Saved::default(),
            saved_at: cx.now,
            applied_at: cx.now,
            copied_at: cx.now,
            doubts: Doubts::default(),
            audits: Audits::default(),
            state_bytes: 0,
            positions_left: None,
            shard_limit_bytes: cx.settings.state_limit_bytes,
            is_shard_full: false,
            memory: MemoryReporter::default(),
            reads: Reads::default(),
            returning: Returning::default(),
            write_limit: WriteLimit::default(),
            budgets: Budgets::default(),
            state_hashes: StateHashes::default(),
            submitter: Submitter::new(cx),
            links: Links::new(cx),
            second_answers: SecondAnswers::default(),
            tenants: TenantMemory::default(),
            catch_up_source,
            pending_imports: PendingImports::default(),
            importer: Importer::default(),
            exporter: Exporter::default(),
            statistics: PartitionStatistics::new(cx),
            load: LoadMeter::new(cx.now),
            catch_up: None,
            pace: Pace::default(),
            transfers: 0,
            full_disk_transfers: 0,
            source_stalls: 0,
            sources_tried: 0,
            presence: PeerPresence::new(cx.now),
            has_declined_transfer: false,
            next_catch_up: cx.now,
            next_shortcut: cx.now,
            next_peer_report: cx.now,
            next_report: cx.now,
            next_sweep: cx.now,
        }
    }

    fn log(&self) -> Option<LogId> {
        self.log.own()
    }

    fn is_stuck(&self, cx: &Context) -> bool {
        let idle_ms = cx.now.since(self.applied_at.max(self.copied_at)).as_millis();
        let factor = if self.is_loading() { STUCK_LOAD_FACTOR } else { 1 };
        let limit_ms =
            cx.membership.healing.delays.map(|it| it.rebuild_ms.max(it.absence_ms) * factor);
        self.full_disk_transfers > 0 || limit_ms.is_some_and(|it| idle_ms > it.into())
    }

    fn on_message(&mut self, from: NodeId, message: ToReplica, cx: &mut JobContext) {
        if !self.is_loading() {
            self.log.adopt(cx.log);
        } else if self.tail_log != cx.log {
            self.forget_tail(cx);
            self.tail_log = cx.log;
        }
        let is_peer = cx.membership.nodes.get(&from).is_some_and(|n| n.shard == Some(self.shard));
        // A peer may overwrite its own files with ours, and those may be the only copy of slots
        // that we lack. So only a replica that has caught up may act as a source.
        let may_be_source = is_peer && self.is_sound() && self.has_caught_up();
        match message {
            ToReplica::Confirmed(_) if self.is_loading() => {}
            ToReplica::Payload { ticket, batches } => {
                self.learner.on_payload(PayloadId { proxy: from, ticket }, batches, cx);
            }
            ToReplica::Voted { votes, committed } => {
                self.learner.on_voted(from, &votes, committed, cx);
            }
            ToReplica::Confirmed(chosen) => self.learner.on_confirmed(from, &chosen, cx),
            ToReplica::Chosen { epoch, slot, value, committed } => {
                self.learner.on_chosen(epoch, slot, value, committed, cx);
            }
            ToReplica::Committed { slot } => {
                self.learner.on_committed(slot);
                self.next_report = cx.now;
            }
            ToReplica::Read { epoch, watermark, queries, hedging } => {
                let arrived = cx.now;
                let read = Read { batcher: from, epoch, watermark, queries, hedging, arrived };
                self.on_read(read, cx);
            }
            ToReplica::Pong { sent, backlog, onward, active } => {
                self.links.proxies.set_onward(from, onward);
                self.links.proxies.on_pong(from, sent, backlog, cx);
                active.into_iter().for_each(|active| self.links.active = active);
            }
            ToReplica::Echo { sent } => self.links.on_echo(from, sent, cx),
            ToReplica::Ping { sent, usage } => {
                self.on_ping(from, sent, &usage, Message::Batcher, cx)
            }
            ToReplica::Report { sent, usage } => {
                self.on_ping(from, sent, &usage, Message::BulkyPong, cx)
            }
            ToReplica::StateHashes(state_hashes) if is_peer => {
                self.state_hashes.on_theirs(from, state_hashes, self.shard, cx)
            }
            ToReplica::Question { ticket, question }
                if may_be_source && self.has_enough_for(&question) =>
            {
                self.catch_up_source.on_question(from, ticket, question, cx);
            }
            ToReplica::Question { ticket, .. } => {
                let answer = Answer::Unable;
                cx.send(from, Message::Replica(ToReplica::Answer { ticket, answer }));
            }
            ToReplica::Durable(Some(slot)) if is_peer => {
                self.presence.on_heard(from, cx);
                self.returning.on_report(from, slot > self.progress.applied, cx);
                self.write_limit.on_peer_saved(from, slot);
                self.catch_up_source.on_peer_durable(from, slot, cx)
            }
            ToReplica::Durable(None) if may_be_source => {
                self.catch_up_source.hold(Hold::Journal, cx)
            }
            ToReplica::Answer { ticket, answer } => {
                self.presence.on_heard(from, cx);
                self.on_answer(ticket, answer, cx)
            }
            ToReplica::LogHalfFull { trimmed } => self.write_limit.on_log_half_full(trimmed, cx),
            ToReplica::Migration(migration) => self.on_migration(from, migration, cx),
            ToReplica::Receipt(receipt) => self.budgets.windows.on_receipt(from, receipt),
            ToReplica::StateHashes(_) | ToReplica::Durable(_) => {}
        }
    }

    fn on_operator_question(
        &mut self,
        operator: (ConnId, Tag),
        question: Question,
        cx: &mut JobContext,
    ) {
        let is_loaded = matches!(self.state, State::Loaded);
        if is_loaded && question == Question::DespiteDivergence {
            return self.catch_up_source.admit_salvager(operator, self.recoverable(), cx);
        }
        // A replica of an earlier log answers too. The backup says which log it wants.
        let is_wanted =
            self.state_hashes.is_sound() || self.catch_up_source.is_salvager(operator.0);
        let question = (is_loaded && is_wanted).then_some(question);
        self.catch_up_source.on_order(operator, question, cx);
    }

    fn on_audit_order(&mut self, operator: (ConnId, Tag), cx: &mut JobContext) {
        self.order_audit(operator, cx);
    }

    fn on_logged(&mut self, ticket: Ticket, cx: &Context) {
        self.submitter.on_logged(ticket, cx);
    }

    fn samples_of(&self, partition: PartitionId) -> Vec<Sample> {
        self.load.samples_of(partition)
    }

    fn on_found(&mut self, from: NodeId, found: Found, cx: &mut JobContext) {
        if !self.is_loading() {
            self.log.adopt(cx.log);
            self.learner.on_found(from, found, cx);
        }
    }

    fn on_event(&mut self, event: Event, cx: &mut JobContext) {
        match event {
            Event::Unloaded => cx.assign(Job::Load),
            Event::Loaded(loaded) => self.on_loaded(State::Loaded, loaded, cx),
            Event::Damaged(damage) => self.on_damaged(damage, cx),
            Event::Verdict(verdict) => self.state_hashes.on_recalled(verdict, self.shard, cx),
            Event::Audited(fault) => self.on_audited(fault, cx),
            Event::Altered(fault) => self.doubts.on_altered(&fault),
            Event::Replied(replies) => self.send_replies(replies, cx),
            Event::Voted(submissions) => self.submit(submissions, cx),
            Event::Ran(outcome) => self.on_ran(outcome, cx),
            Event::Saved(saved) => self.on_saved(saved, cx),
            Event::Planned { attempt, files, offset } => self.on_planned(attempt, files, offset),
            Event::Stored { attempt, result } => self.on_stored(attempt, result, cx),
            Event::Spooled { page, is_written } => self.spool.on_written(page, is_written),
            Event::Unspooled { page, slots } => {
                self.spool.on_read(page, slots, &mut self.learner, cx)
            }
            Event::Migration(report) => self.on_report(report, cx),
            Event::Answered { to, ticket, answer } => {
                self.catch_up_source.on_answered(to, ticket, answer, cx);
            }
        }
    }

    fn on_membership(&mut self, cx: &mut JobContext) {
        self.learner.on_membership();
        self.submitter.on_membership();
        self.catch_up_source.on_membership(cx);
        self.state_hashes.on_membership(self.shard, cx);
        for read in self.reads.take_if(|read| read.epoch < cx.membership.epoch) {
            read.send_back(cx);
        }
    }

    fn on_link_down(&mut self, peer: NodeId, cx: &mut JobContext) {
        self.links.on_link_down(peer);
        self.returning.on_link_down(peer);
        self.importer.on_link_down(peer, cx);
        self.on_link_to_source_down(peer, cx);
    }

    fn poll(&mut self, cx: &mut JobContext) {
        self.log.poll(cx);
        self.catch_up_source.poll(cx);
        if cx.log.is_none() || self.log.is_mismatch() {
            return;
        }
        self.follow_log(cx);
        self.review_return(cx);
        self.sweep_reads(cx);
        self.links.poll(cx);
        self.submitter.poll(&mut self.links, cx);
        self.budgets.windows.poll(cx);
        self.state_hashes.poll(self.shard, cx);
        self.exporter.poll(cx);
        self.report_to_peers(self.durable(), cx);
        self.write_limit.poll(self.shard, self.progress.dispatched, self.durable(), cx);
        let period = DURABILITY_REPORT.period(cx.settings.patience);
        let is_due = cx.every(&mut self.next_report, period) | self.state_hashes.take_news();
        // The leader would take an empty report for news that disputed files have been moved aside.
        let may_be_disputed =
            !self.state_hashes.is_recalled || cx.membership.has_flag(cx.me, Flag::Diverged);
        if is_due && !(self.is_loading() && may_be_disputed) {
            let (durable, dispute) = (self.durable(), self.dispute(cx));
            cx.tell_leaders(ToLeader::Checkpointed { durable, dispute });
        }
    }

    fn status(&self, cx: &Context, status: &mut Status) {
        let serving = self.is_serving(cx);
        status.waiting.extend(self.state_hashes.complaint(cx));
        status.waiting.extend(self.log.complaint().or_else(|| self.hindrance(cx)));
        if let State::Damaged(why) = &self.state {
            status.waiting.push(format!("the checkpoint is damaged: {why}"));
        }
        if self.pending_imports.has_pending {
            status.waiting.push("copying the partitions that are moving to this shard".into());
        }
        // From here on, a batch may be too wide for what is left.
        if let Some(left) = self.positions_left.filter(|&left| left < u32::MAX.into()) {
            status.waiting.push(format!(
                "the cluster's generation has {left} positions left, and writes stop at its end; \
                 back the cluster up and restore it (see \"Generations\" in docs/backup.md)"
            ));
        }
        status.waiting.extend(self.doubts.complaint());
        if self.saved.is_damaged {
            status
                .waiting
                .push("a file on disk is damaged; writing a checkpoint to replace it".into());
        } else if self.saved.lapsed {
            status.waiting.push(format!(
                "the disk is too slow or too full, so the checkpoint is stuck at slot {}",
                self.saved.durable
            ));
        }
        status.replica = Some(ReplicaStatus {
            serving,
            diverged: !self.state_hashes.is_sound(),
            log: self.log.own(),
            of_another_log: self.log.is_mismatch(),
            is_loading: matches!(self.state, State::Loading | State::Overtaken),
            is_damaged: matches!(self.state, State::Damaged(_)),
            is_cut_short: self.progress.applied < self.once_reached,
            known: self.learner.known(),
            applied: self.progress.applied,
            time_left: self.time_left(),
            durable: self.durable(),
            on_disk: self.on_disk(),
            backlog: self.backlog(cx),
            state_bytes: self.state_bytes,
            positions_left: self.positions_left,
            state_limit_bytes: self.shard_limit_bytes,
            is_shard_full: self.is_shard_full,
            state_hashes: self.state_hashes.own.iter().copied().collect(),
            weights: self.statistics.weights.clone(),
            loads: self.load.loads.clone(),
            tenants: self.tenants.usage.clone(),
            disk_delay: match self.state {
                State::Loaded if self.catch_up.is_none() => cx.now.since(self.saved_at),
                _ => Duration::ZERO,
            },
            starved_for: cx.now.since(self.applied_at).saturating_sub(cx.settings.patience),
        });
    }
}

impl Replica {
    /// Whether the state is loaded and not known to be wrong. Only then may it be read.
    pub(crate) fn is_sound(&self) -> bool {
        matches!(self.state, State::Loaded) && self.is_trusted()
    }

    /// A peer gives up the files that it could not load for any answer. Having caught up once is no
    /// proof that this replica has what is in them, since it may have been cut off from the log since.
    fn has_enough_for(&self, question: &Question) -> bool {
        match *question {
            Question::Rebuild { saved, .. } => self.durable() >= saved,
            _ => true,
        }
    }

    /// Whether nothing has shown its state to be wrong.
    pub(crate) fn is_trusted(&self) -> bool {
        self.state_hashes.is_sound() && !self.log.is_mismatch() && !self.doubts.is_altered
    }

    /// Advances everything that can change the state or the disk: rounds, catch-up and imports.
    fn follow_log(&mut self, cx: &mut JobContext) {
        if self.reload_if_in_doubt(cx) {
            return;
        }
        let is_helped =
            |replica: &Self| replica.catch_up.as_ref().is_some_and(CatchUp::is_under_way);
        // Files that have a verdict against them stay as they are, even if they cannot be used.
        let is_usable = matches!(self.state, State::Loading | State::Overtaken)
            || matches!(self.state, State::Loaded) && !self.log.has_foreign_snapshots(cx);
        if !is_usable && !self.state_hashes.is_sound() {
            return self.learner.expire(cx);
        }
        match self.state {
            State::Loaded if self.log.has_foreign_snapshots(cx) => {
                return self.discard_foreign_snapshots(cx);
            }
            State::Loaded => self.dispatch(cx),
            State::Damaged(_) if self.has_imports(cx).is_none() => self.search_log_for_moves(cx),
            State::Damaged(_) if self.awaits_proof_of_copy(cx) => {}
            // If the acceptors have the next slot after all, the log can rebuild the state.
            State::Damaged(_) | State::Overtaken if self.learner.has_next() && !is_helped(self) => {
                self.load(cx);
            }
            State::Loading | State::Damaged(_) | State::Overtaken => {}
        }
        self.learner.want(self.reads.last_watermark());
        self.poll_spool(cx);
        match self.is_loading() || is_helped(self) || self.spool.is_reading() {
            true => self.learner.expire(cx),
            false => self.learner.poll(cx),
        }
        if self.is_searching_log() {
            return;
        }
        if !self.is_loading() {
            self.poll_catch_up(cx);
            self.statistics.poll(cx);
            self.load.poll(cx);
        }
        if !self.is_loading() {
            self.poll_imports(cx);
        }
    }

    fn discard_foreign_snapshots(&mut self, cx: &mut JobContext) {
        // The disk may change only while the lanes are idle.
        if self.progress.is_idle() {
            tracing::warn!("discarding snapshots that were copied in another log");
            self.wipe(cx);
            self.load(cx);
        }
    }

    /// Explains to an operator why the replica is not up to date, or returns `None` if it is.
    fn hindrance(&self, cx: &Context) -> Option<String> {
        let applied = self.progress.applied;
        Some(match (&self.state, &self.catch_up) {
            (State::Loading, _) => "loading the checkpoint".to_owned(),
            _ if self.awaits_proof_of_copy(cx) => format!(
                "its files may be the only copy of what was moved to its shard; waiting for a sound \
                 replica of shard {}",
                self.shard
            ),
            (_, Some(catch_up)) => self.describe_catch_up(catch_up, cx),
            _ if self.learner.is_trimmed_past() => format!(
                "the log is trimmed past slot {applied}; waiting for a sound replica of shard {} \
                 to copy from",
                self.shard
            ),
            (State::Loaded, _) if self.is_current(cx) && !self.returning.holds_back(cx) => {
                return None;
            }
            _ if self.goal() > applied => {
                format!("catching up with the log: {}", self.describe_gap())
            }
            _ if self.pending_imports.is_lacking => {
                "waiting for what was moved to its shard".to_owned()
            }
            _ => format!("at slot {applied}, and waiting for news of the log"),
        })
    }

    /// The slot that is reported to the leader as durable, which lets it trim the log.
    fn durable(&self) -> Slot {
        if self.log.is_mismatch() { Slot::default() } else { self.on_disk() }
    }

    /// As [`recoverable`](Self::recoverable), but a state that may be wrong counts for nothing.
    fn on_disk(&self) -> Slot {
        if self.state_hashes.is_sound() { self.recoverable() } else { Slot::default() }
    }

    /// The slot up to which the files on disk can recreate the state.
    ///
    /// After a migration to this shard, only the last checkpoint counts until a new one includes
    /// the imported partitions, because replaying the journal cannot recreate them.
    fn recoverable(&self) -> Slot {
        match self.saved.manifest_slot < self.pending_imports.began {
            true => self.saved.durable.min(self.saved.manifest_slot),
            // A round that has not been reported yet may contain the start of a migration.
            false => self.saved.durable.min(self.progress.applied),
        }
    }

    /// An outvoted replica names itself, since the removal of no peer would decide in its favour.
    fn dispute(&self, cx: &Context) -> Option<Dispute> {
        let opponent = self.state_hashes.opponent().unwrap_or(cx.me);
        (!self.state_hashes.is_sound()).then(|| Dispute { opponent, durable: self.recoverable() })
    }

    pub(crate) fn is_loading(&self) -> bool {
        matches!(self.state, State::Loading)
    }

    pub(crate) fn load(&mut self, cx: &mut JobContext) {
        if matches!(self.state, State::Damaged(_)) && !self.doubts.take_last_try() {
            self.wipe(cx);
        }
        self.reload(cx);
    }

    /// Loads a peer's checkpoint, and keeps the slots that came during the copy. Neither the peer nor
    /// the acceptors need have those any more.
    pub(crate) fn load_copy(&mut self, cx: &mut JobContext) {
        let (tail, spool) = (self.learner.take_tail(), std::mem::take(&mut self.spool));
        self.load(cx);
        (self.learner, self.spool, self.tail_log) = (tail, spool, self.log.own());
    }

    /// Loads the disk as it is, even if it is damaged.
    pub(crate) fn reload(&mut self, cx: &mut JobContext) {
        self.state = State::Loading;
        (self.catch_up, self.pace) = (None, Pace::default());
        self.forget_tail(cx);
        // The peers must keep their journals from now on, however long the load takes.
        self.next_peer_report = cx.now;
        cx.assign(Job::Unload);
    }

    /// Empties the disk, unless the replica has diverged and so may have the only right copy.
    pub(crate) fn wipe(&mut self, cx: &mut JobContext) {
        if self.state_hashes.is_sound() {
            self.saved.durable = Slot::default();
            cx.assign(Job::Wipe);
        }
    }

    pub(crate) fn on_loaded(&mut self, state: State, loaded: Loaded, cx: &mut JobContext) {
        self.state = state;
        self.log.on_loaded(&loaded);
        self.doubts.on_load_ended(loaded.met_unreadable, cx);
        self.epoch = loaded.epoch;
        self.whole_at = loaded.whole_at;
        self.once_reached = loaded.once_reached;
        self.progress = Progress::at(loaded.slot);
        (self.saved_at, self.applied_at) = (cx.now, cx.now);
        self.saved = Saved {
            durable: loaded.durable,
            manifest_slot: loaded.manifest_slot,
            lapsed: false,
            is_damaged: false,
            ..self.saved
        };
        self.pending_imports = loaded.pending_imports;
        self.next_report = cx.now;
        self.submitter.on_loaded();
        if self.tail_log != self.log.own() {
            self.forget_tail(cx);
        }
        self.learner.skip_to(loaded.slot, loaded.epoch);
    }

    /// Empties the learner. It then takes any slot, since a load may end at any.
    pub(crate) fn forget_tail(&mut self, cx: &mut JobContext) {
        std::mem::take(&mut self.spool).forget_through(Slot::MAX, cx);
        self.learner = Learner::new(self.shard, Slot::default(), Epoch::default());
    }

    fn on_saved(&mut self, saved: Saved, cx: &mut Context) {
        // In any other state, the report describes a checkpoint that is being replaced.
        if matches!(self.state, State::Loaded) {
            if saved.lapsed && !self.saved.lapsed && !saved.is_damaged {
                tracing::warn!("the disk is too slow or too full to journal every slot");
                cx.note(Note::JournalLapses);
            }
            cx.note_many(Note::Checkpoints, saved.checkpoints - self.saved.checkpoints);
            cx.note_many(Note::CheckpointsVerified, saved.scrubs - self.saved.scrubs);
            cx.note_many(Note::DamagedFilesFound, saved.damaged_files - self.saved.damaged_files);
            let migration_bytes = saved.migration_bytes - self.saved.migration_bytes;
            cx.note_many(Note::MigrationBytesSaved, migration_bytes);
            if self.saved.manifest_slot < self.pending_imports.began
                && self.pending_imports.began <= saved.manifest_slot
                || saved.durable < self.saved.durable
            {
                self.next_report = cx.now;
            }
            (self.saved, self.saved_at) = (saved, cx.now);
        }
    }
}

/// The other replicas of the shard.
pub(crate) fn peers(shard: ShardId, cx: &Context) -> Vec<NodeId> {
    cx.membership.replicas_of(shard).filter(|&node| node != cx.me).collect()
}
