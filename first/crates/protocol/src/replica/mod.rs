//! The replica: applies slots in order, answers reads, and keeps a checkpoint.
//!
//! This role decides what is applied and answered, and when. The state and the disk belong to its
//! driver, which does the [`Job`]s and reports [`Event`]s.

mod download;
mod job;
mod lend;
mod marks;
mod order;
mod peer;
mod progress;
mod reads;
mod rescue;
mod serve;
mod submit;

use std::collections::VecDeque;

pub use job::{Event, Job, Loaded, Outcome, Round, Saved, Unstored};
pub use peer::{Answer, FileId, FileInfo, Question};

use self::lend::Lender;
use self::marks::Marks;
use self::order::Order;
use self::progress::Progress;
use self::reads::{Read, Reads};
use self::rescue::Rescue;
use self::submit::Submitter;
use crate::message::{Found, Message, ToLeader, ToReplica};
use crate::status::{ReplicaStatus, Status};
use crate::value::Value;
use crate::{Context, Effect, Epoch, NodeId, Note, ShardId, Slot, Time};

pub struct Replica {
    shard: ShardId,
    state: State,
    order: Order,
    /// Slots from a peer's journal. They come before any that `order` delivers.
    recited: VecDeque<(Slot, Value)>,
    /// As of the last slot delivered or recited.
    epoch: Epoch,
    progress: Progress,
    /// See [`Loaded::whole_at`].
    whole_at: Slot,
    saved: Saved,
    state_bytes: u64,
    reads: Reads,
    marks: Marks,
    submitter: Submitter,
    lender: Lender,
    rescue: Option<Rescue>,
    helpers_tried: usize,
    next_rescue: Time,
    next_reminder: Time,
    next_report: Time,
    next_sweep: Time,
}

/// How the state in memory stands to the disk.
enum State {
    /// `source` is the peer that the checkpoint was just copied from.
    Loading {
        source: Option<NodeId>,
    },
    Loaded,
    /// The disk cannot be loaded. It is kept as it is until there is a way to replace it.
    Damaged(String),
    /// A peer's files have begun to replace this replica's own, so it must load before it goes on.
    Overtaken,
}

impl Replica {
    pub fn new(cx: &mut Context) -> Replica {
        let shard = cx.membership.nodes[&cx.me].shard.expect("a replica has a shard");
        assign(Job::Load, cx);
        Replica {
            shard,
            state: State::Loading { source: None },
            order: Order::new(shard, Slot::default(), Epoch::default()),
            recited: VecDeque::new(),
            epoch: Epoch::default(),
            progress: Progress::default(),
            whole_at: Slot::default(),
            saved: Saved::default(),
            state_bytes: 0,
            reads: Reads::default(),
            marks: Marks::default(),
            submitter: Submitter::default(),
            lender: Lender::default(),
            rescue: None,
            helpers_tried: 0,
            next_rescue: cx.now,
            next_reminder: cx.now,
            next_report: cx.now,
            next_sweep: cx.now,
        }
    }

    pub fn on_message(&mut self, from: NodeId, message: ToReplica, cx: &mut Context) {
        let is_peer = cx.membership.nodes.get(&from).is_some_and(|n| n.shard == Some(self.shard));
        let may_lend = is_peer && matches!(self.state, State::Loaded) && self.marks.is_sound();
        match message {
            ToReplica::Chosen { .. } | ToReplica::Committed(_) if self.is_loading() => {}
            ToReplica::Chosen { epoch, slot, value, committed } => {
                self.order.on_chosen(epoch, slot, value, committed, cx);
            }
            ToReplica::Committed(slot) => {
                self.order.on_committed(slot);
                self.next_report = cx.now;
            }
            ToReplica::Read { epoch, watermark, queries } => {
                self.on_read(
                    Read { batcher: from, epoch, watermark, queries, arrived: cx.now },
                    cx,
                );
            }
            ToReplica::Ping { sent } => self.on_ping(from, sent, cx),
            ToReplica::Marks(marks) if is_peer => self.marks.on_theirs(from, marks, self.shard, cx),
            ToReplica::Question { ticket, question } if may_lend => {
                self.lender.on_question(from, ticket, question, cx);
            }
            ToReplica::Question { ticket, .. } => {
                let answer = Answer::Unable;
                cx.send(from, Message::Replica(ToReplica::Answer { ticket, answer }));
            }
            ToReplica::StillCopying if may_lend => self.lender.hold(cx),
            ToReplica::Answer { ticket, answer } => self.on_answer(ticket, answer, cx),
            ToReplica::Marks(_) | ToReplica::StillCopying => {}
        }
    }

    pub fn on_found(&mut self, from: NodeId, found: Found, cx: &mut Context) {
        if !self.is_loading() {
            self.order.on_found(from, found, cx);
        }
    }

    pub fn on_event(&mut self, event: Event, cx: &mut Context) {
        match event {
            Event::Loaded(loaded) => self.on_loaded(State::Loaded, loaded, cx),
            Event::Damaged(why) => {
                tracing::error!("the checkpoint is damaged, and will be rebuilt: {why}");
                cx.note(Note::CheckpointsDamaged);
                self.on_loaded(State::Damaged(why), Loaded::default(), cx);
            }
            Event::Ran(outcome) => self.on_ran(outcome, cx),
            Event::Saved(saved) => self.on_saved(saved, cx),
            Event::Planned { attempt, files } => self.on_planned(attempt, files),
            Event::Stored { attempt, result } => self.on_stored(attempt, result, cx),
            Event::Answered { to, ticket, answer } => {
                self.lender.on_answered(to, ticket, answer, cx);
            }
        }
    }

    pub fn on_membership(&mut self, cx: &mut Context) {
        self.order.on_membership(cx);
        self.marks.on_membership(self.shard, cx);
        for read in self.reads.take_if(|read| read.epoch < cx.membership.epoch) {
            read.send_back(cx);
        }
    }

    pub fn on_link_down(&mut self, peer: NodeId, cx: &mut Context) {
        self.submitter.on_link_down(peer, cx);
        if self.rescue.as_ref().is_some_and(|rescue| rescue.peer() == peer) {
            self.give_up_on_helper(cx);
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        match self.state {
            State::Loading { source: Some(source) } => self.keep_source(source, cx),
            State::Loading { source: None } => {}
            State::Loaded => self.dispatch(cx),
            // If the acceptors have the next slot after all, the log can rebuild the state.
            State::Damaged(_) | State::Overtaken if self.order.pop().is_some() => {
                self.load(None, cx);
            }
            State::Damaged(_) | State::Overtaken => {}
        }
        if !self.is_loading() && !self.rescue.as_ref().is_some_and(Rescue::is_under_way) {
            self.order.poll(cx);
        }
        if !self.is_loading() {
            self.poll_rescue(cx);
        }
        self.sweep_reads(cx);
        self.marks.poll(self.shard, cx);
        self.lender.poll(cx);
        if cx.every(&mut self.next_report, cx.patience() * 5) {
            cx.tell_leaders(ToLeader::Checkpointed { durable: self.durable() });
        }
    }

    pub fn status(&self, cx: &Context, status: &mut Status) {
        let serving = self.is_serving(cx);
        status.waiting.extend(self.marks.complaint(cx));
        status.waiting.extend(self.hindrance(cx));
        if let State::Damaged(why) = &self.state {
            status.waiting.push(format!("the checkpoint is damaged: {why}"));
        }
        if self.saved.lapsed {
            status.waiting.push(format!(
                "the disk is too slow or too full, so the checkpoint is stuck at slot {}",
                self.saved.durable
            ));
        }
        status.replica = Some(ReplicaStatus {
            serving,
            diverged: !self.marks.is_sound(),
            applied: self.progress.applied,
            durable: self.durable(),
            state_bytes: self.state_bytes,
            marks: self.marks.own.iter().copied().collect(),
        });
    }

    /// What keeps a sound replica from serving.
    fn hindrance(&self, cx: &Context) -> Option<String> {
        let applied = self.progress.applied;
        Some(match (&self.state, &self.rescue) {
            (State::Loading { .. }, _) => "loading the checkpoint".to_owned(),
            (_, Some(rescue)) => rescue.describe(cx),
            _ if self.order.is_trimmed_past() => format!(
                "the log is trimmed past slot {applied}; waiting for a sound replica of shard {} \
                 to copy from",
                self.shard
            ),
            (State::Loaded, _) if self.is_current(cx) => return None,
            _ => {
                let goal = self.order.known().max(self.whole_at);
                format!("catching up with the log: at slot {applied} of {goal}")
            }
        })
    }

    /// The log must not be trimmed on the strength of a checkpoint that may be wrong.
    fn durable(&self) -> Slot {
        if self.marks.is_sound() { self.saved.durable } else { Slot::default() }
    }

    fn is_loading(&self) -> bool {
        matches!(self.state, State::Loading { .. })
    }

    fn load(&mut self, source: Option<NodeId>, cx: &mut Context) {
        if matches!(self.state, State::Damaged(_)) {
            self.wipe(cx);
        }
        self.state = State::Loading { source };
        self.rescue = None;
        assign(Job::Load, cx);
    }

    fn wipe(&mut self, cx: &mut Context) {
        self.saved.durable = Slot::default();
        assign(Job::Wipe, cx);
    }

    fn on_loaded(&mut self, state: State, loaded: Loaded, cx: &mut Context) {
        self.state = state;
        self.epoch = loaded.epoch;
        self.whole_at = loaded.whole_at;
        self.progress = Progress::at(loaded.slot);
        self.saved = Saved { durable: loaded.slot, lapsed: false, ..self.saved };
        self.next_report = cx.now;
        self.submitter.on_loaded();
        self.restart_order(loaded.slot, cx);
    }

    fn restart_order(&mut self, after: Slot, cx: &mut Context) {
        self.order = Order::new(self.shard, after, self.epoch);
        self.order.on_membership(cx);
    }

    fn on_saved(&mut self, saved: Saved, cx: &mut Context) {
        // In any other state it is news of a checkpoint that is being replaced.
        if matches!(self.state, State::Loaded) {
            if saved.lapsed && !self.saved.lapsed {
                tracing::warn!("the disk is too slow or too full to journal every slot");
                cx.note(Note::JournalLapses);
            }
            cx.note_many(Note::Compactions, saved.compactions - self.saved.compactions);
            self.saved = saved;
        }
    }
}

fn assign(job: Job, cx: &mut Context) {
    cx.effects.push(Effect::Replica(job));
}

/// The other replicas of the shard.
fn peers(shard: ShardId, cx: &Context) -> Vec<NodeId> {
    cx.membership.replicas_of(shard).filter(|&node| node != cx.me).collect()
}
