//! A role's whole view of the world: what it may know, and what it may ask for.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use strum::{EnumCount, VariantArray};

use crate::access::{Gate, NO_VOLUMES};
use crate::confinement::Introduced;
use crate::congestion::Congestion;
use crate::disk::{DiskJob, ResumeRecord};
use crate::fan_out::{OwnRelay, Routes};
use crate::latency::{Histogram, STALL, Stage, Stalls};
use crate::marks::Marks;
use crate::wire::frontend::Response;
use crate::wire::message::{Envelope, Message, Relay, ToBatcher, ToLeader};
use crate::wire::planner::PlannerStatus;
use crate::wire::status::ProcessStatus;
use crate::wire::value::Stamp;
use crate::{
    ConnId, Epoch, Fingerprint, Formats, Incarnation, LogFormat, LogId, Member, Membership, NodeId,
    Note, Readdressing, Role, Settings, Ticket, Time, codec, timeouts,
};

const PATIENCE_IN_ROUND_TRIPS: u32 = 3;
const PATIENCE_IN_LATENESSES: u32 = 32;
const STRETCH_PER_PATIENCE: u32 = 8;
const MOST_STRETCH: u32 = 20;

/// Something for the driver to do.
#[derive(Debug)]
pub enum Effect {
    /// Best effort: drop it if the link is down or full.
    Send(NodeId, Envelope),
    /// Send a frame to a client, if it is still there.
    Answer(ConnId, Bytes),
    /// Work for the acceptor's disk.
    Disk(DiskJob),
    /// Replaces the record that the acceptor's next process on this machine will be given.
    Resume(Option<ResumeRecord>),
    /// Work for the replica's lanes or disk, which [`Host::take_job`](crate::Host::take_job) gives.
    Replica,
    /// The membership has changed: update the address book, and keep a copy for the next start.
    Membership(Arc<Membership>),
}

pub struct Context {
    pub me: NodeId,
    pub incarnation: Incarnation,
    /// The driver sets both clocks before each round of events.
    pub now: Time,
    pub wall_ms: u64,
    /// The monotonic clock after this round's events, for stamps. See [`Host`](crate::Host).
    pub(crate) stamp_time: Time,
    /// The latest that this node knows of.
    pub membership: Arc<Membership>,
    /// Applied to every membership that the node takes. The driver has applied it to the first.
    pub readdressing: Readdressing,
    /// The log that this node is in. Every message that a role sends or sees is of this log.
    pub log: Option<LogId>,
    /// The log that the acceptors were last found to be in.
    pub acceptors_log: Option<LogId>,
    pub settings: Settings,
    /// Those in which this node serves. A test lowers them to play an earlier release.
    pub formats: Formats,
    /// The driver drains these, in order.
    pub effects: Vec<Effect>,
    /// The driver keeps this fresh, for the node's status.
    pub process: ProcessStatus,
    /// Kept up to date by the driver, if it runs a planner.
    pub planner: Option<PlannerStatus>,
    pub audit_trail: crate::audit_trail::AuditTrail,
    pub requests: crate::RequestCounters,
    /// The driver keeps it, if it uses TLS.
    pub introduced: Option<Introduced>,
    /// The driver replaces it whenever `ca.pem` changes.
    pub withdrawn: crate::access::Withdrawn,
    pub beat: crate::Beat,
    /// Whether a command only keeps a lease or the like alive. A [lagging shard](crate::lagging_shard) never refuses one.
    pub is_renewal: fn(&[u8]) -> bool,
    pub(crate) gate: Gate,
    pub(crate) later_gate: Option<(LogFormat, Gate)>,
    pub(crate) rng: SmallRng,
    pub(crate) to_self: VecDeque<Envelope>,
    /// A membership that a role has just seen chosen.
    pub(crate) announced: Option<Arc<Membership>>,
    /// A log whose first slot a role has just seen chosen.
    pub(crate) begun: Option<LogId>,
    /// The highest epoch that a peer has shown to exist, and when one was last ahead of this node.
    later_epoch: (Epoch, Time),
    /// The epoch that a node which is not believed last claimed to have ended, and when.
    disputed_epoch: Option<(Epoch, Time)>,
    /// The later membership that such a node last claimed to have, in this epoch.
    pub(crate) claimed_change: Option<Fingerprint>,
    /// The size of all answers so far. Whoever asked for them is charged the increase.
    pub(crate) answered_bytes: usize,
    /// A moving average.
    pub(crate) round_trip: Duration,
    /// The [time to allow for stalls](crate::peers::Pool::stall_time) at the same peers.
    pub(crate) stall_time: Duration,
    /// In a large cluster, a moving average of how late this node's timers fire.
    pub(crate) lateness: Duration,
    pub(crate) congestion: Congestion,
    pub(crate) marks: Marks,
    pub(crate) routes: Routes,
    pub(crate) own_relay: OwnRelay,
    wake: Time,
    tickets: u64,
    counts: [u64; Note::COUNT],
    latencies: [Histogram; Stage::COUNT],
    pub(crate) stalls: Stalls,
}

impl Context {
    /// `seed` must be fresh for each start: the incarnation and every ticket come from it.
    pub fn new(me: NodeId, membership: Arc<Membership>, settings: Settings, seed: u64) -> Context {
        let mut rng = SmallRng::seed_from_u64(seed);
        Context {
            me,
            incarnation: Incarnation(rng.random()),
            now: Time::default(),
            wall_ms: 0,
            stamp_time: Time::default(),
            membership,
            readdressing: Readdressing::default(),
            log: None,
            acceptors_log: None,
            settings,
            formats: Formats::SERVED,
            effects: Vec::new(),
            tickets: rng.random::<u64>() >> 1,
            process: ProcessStatus::default(),
            planner: None,
            audit_trail: Default::default(),
            requests: Default::default(),
            introduced: None,
            withdrawn: Default::default(),
            beat: Default::default(),
            is_renewal: |_| false,
            gate: NO_VOLUMES,
            later_gate: None,
            rng,
            to_self: VecDeque::new(),
            announced: None,
            begun: None,
            later_epoch: Default::default(),
            disputed_epoch: None,
            claimed_change: None,
            answered_bytes: 0,
            round_trip: Duration::ZERO,
            stall_time: Duration::ZERO,
            lateness: Duration::ZERO,
            congestion: Congestion::default(),
            marks: Marks::default(),
            routes: Routes::default(),
            own_relay: OwnRelay::default(),
            wake: Time::NEVER,
            counts: [0; Note::COUNT],
            latencies: Default::default(),
            stalls: Stalls::default(),
        }
    }

    #[inline]
    pub(crate) fn gate(&self) -> Gate {
        let later = self.later_gate.filter(|&(format, _)| self.membership.format >= format);
        later.map_or(self.gate, |(_, gate)| gate)
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        debug_assert!(
            to == self.me || self.is_trusted() || message.may_come_from_sidecar(),
            "no node would take this from a sidecar: {message:?}"
        );
        self.note(Note::MessagesSent);
        if message.is_bulky() && !matches!(message, Message::MarkReceipt { .. }) {
            self.marks.on_work_sent(to);
        }
        // A replica may speak in another log than its node's, where the node's epoch means nothing.
        let is_foreign = self.membership.log.is_some_and(|log| Some(log) != self.log);
        let epoch = if is_foreign { Epoch::default() } else { self.membership.epoch };
        let envelope = Envelope { log: self.log, epoch, message };
        match to == self.me {
            true => self.to_self.push_back(envelope),
            false => self.effects.push(Effect::Send(to, envelope)),
        }
    }

    /// Tells a batcher that its reads have been answered. In a large cluster most batches have one read, so
    /// that is said in the same message as the answers, if those have just been sent to the same node.
    pub fn confirm_reads(&mut self, batcher: NodeId, ticket: Ticket) {
        if self.has_many_members() {
            let last = self.effects.iter_mut().rev().find_map(|effect| match effect {
                Effect::Send(to, envelope) if *to == batcher => Some(&mut envelope.message),
                _ => None,
            });
            if let Some(message) = last
                && let Message::Unbatcher(replies) = message
            {
                *message = Message::Answers(std::mem::take(replies), ticket);
                return;
            }
        }
        self.send(batcher, Message::Batcher(ToBatcher::Answered { ticket }));
    }

    /// Makes a later membership this node's own. Corrections that would give two nodes one address are
    /// left out, since no peer would take such a membership.
    pub(crate) fn take_membership(&mut self, logged: Arc<Membership>) {
        let corrected = self.readdressing.apply(logged.clone());
        let is_sound = Arc::ptr_eq(&corrected, &logged) || corrected.check().is_ok();
        self.membership = if is_sound { corrected } else { logged };
        self.claimed_change = None;
        self.effects.push(Effect::Membership(self.membership.clone()));
    }

    /// Sends `relay` to the next node on its path.
    pub(crate) fn relay(&mut self, mut relay: Relay) {
        if let Some(next) = relay.ahead.pop().filter(|it| self.membership.nodes.contains_key(it)) {
            relay.behind.push(self.me);
            self.send(next, Message::Relay(relay));
        }
    }

    /// Whether its peers [trust](Member::is_trusted) this node. Those that have not yet heard of a
    /// server's removal still do.
    pub(crate) fn is_trusted(&self) -> bool {
        self.membership.nodes.get(&self.me).is_none_or(Member::is_trusted)
    }

    /// Whether the batchers and the replicas are both so many that each batcher uses one replica of
    /// each shard, and leaves the links that it does not use silent.
    pub fn has_home_replicas(&self) -> bool {
        let are_many = |role| self.membership.with_role(role).count() > self.settings.fan_out;
        are_many(Role::Batcher) && are_many(Role::Replica) && !self.membership.plain
    }

    /// Sends the membership to a node that lacks it. A sidecar would not be believed, so it only
    /// shows its epoch, and the other node then asks the servers.
    pub(crate) fn send_membership(&mut self, to: NodeId) {
        let news = Message::Membership(self.membership.clone());
        self.send(to, if self.is_trusted() { news } else { Message::Hello });
    }

    /// For when the sender does not know which of them leads.
    pub fn tell_leaders(&mut self, message: ToLeader) {
        for leader in self.membership.clone().with_role(Role::Leader) {
            self.send(leader, Message::Leader(message.clone()));
        }
    }

    /// Whether this is a *large cluster*. Its members are so many that they could swamp one node by all
    /// repeating a question, and that no node should send the membership to each, or be sent it by each.
    pub fn has_many_members(&self) -> bool {
        self.membership.nodes.len() / 2 > self.settings.fan_out
    }

    /// Tells every node of the epoch that is ending about the next one, this node first. Among many
    /// members, the replicas that stay learn it from the log, and the sidecars from their proxies.
    pub(crate) fn announce(&mut self, next: Arc<Membership>) {
        let next = self.readdressing.carry_over(&self.membership, next);
        for (&node, member) in &self.membership.clone().nodes {
            let is_only_replica = member.roles.len() == 1 && next.has_role(node, Role::Replica);
            if !self.has_many_members() || member.is_trusted() && !is_only_replica {
                self.send(node, Message::Membership(next.clone()));
            }
        }
        self.announced = Some(next);
    }

    /// The first slot has been chosen with this stamp. What is sent from now on names the new log,
    /// and the host then moves the other roles to it.
    pub(crate) fn begin_log(&mut self, first: Stamp) {
        self.log = LogId::beginning_with(first);
        self.begun = self.log;
    }

    /// A message has come from a node that is in this epoch.
    pub(crate) fn hear_of(&mut self, epoch: Epoch) {
        if epoch > self.membership.epoch {
            // An epoch that somebody made up must not outlast its own lapse.
            let standing = self.has_heard_of_later_epoch().then_some(self.later_epoch.0);
            self.later_epoch = (epoch.max(standing.unwrap_or_default()), self.now);
        }
    }

    /// Whether this node has lately had proof that its epoch has ended. If so it must neither ask
    /// for promises nor give them: the acceptors that voted for the change may have forgotten it,
    /// and an election would then revive the old grid. The proof lapses, because all who knew the
    /// new membership may have died, and then only an election can find it.
    pub(crate) fn has_heard_of_later_epoch(&self) -> bool {
        let (epoch, heard) = self.later_epoch;
        epoch > self.membership.epoch && self.now.since(heard) < timeouts::abstention(self)
    }

    /// A sidecar, or a node outside the membership, claims that this node's epoch has ended.
    pub(crate) fn dispute_epoch(&mut self) {
        self.disputed_epoch = Some((self.membership.epoch, self.now));
    }

    /// Whether such a claim has come lately. A stolen key could keep making it, so it stops only
    /// the elections that could revive a past grid.
    pub(crate) fn is_epoch_disputed(&self) -> bool {
        self.disputed_epoch.is_some_and(|(epoch, heard)| {
            epoch == self.membership.epoch && self.now.since(heard) < timeouts::abstention(self)
        })
    }

    /// Asks for another poll straight away.
    pub fn wake_soon(&mut self) {
        self.wake = self.now;
    }

    pub fn answer(&mut self, conn: ConnId, response: &Response) {
        self.audit_answer(conn, response);
        let mut encoded = Vec::new();
        self.append_answer(response, &mut encoded);
        self.effects.push(Effect::Answer(conn, encoded.into()));
    }

    /// Adds to `answers`, which the caller will send.
    #[inline]
    pub(crate) fn append_answer(&mut self, response: &Response, answers: &mut Vec<u8>) {
        let before = answers.len();
        codec::append(response, answers);
        self.answered_bytes += answers.len() - before;
    }

    /// Whether the log is still in an earlier release's format. No request is served until the leader
    /// has raised it, so this release never logs a command that the old rules would run.
    #[inline]
    pub(crate) fn awaits_upgrade(&self) -> bool {
        self.membership.format < self.formats.oldest
    }

    /// Each is higher than the one before.
    pub fn ticket(&mut self) -> Ticket {
        self.tickets += 1;
        Ticket(self.tickets)
    }

    /// The configured patience, or more while even the quickest peers are slow or most keep stalling.
    /// Timeouts that are shorter than that find faults everywhere, and the remedies add load.
    /// Housekeeping uses the configured value, or a slow moment would put it off for minutes.
    pub fn patience(&self) -> Duration {
        let configured = self.settings.patience;
        (self.round_trip * PATIENCE_IN_ROUND_TRIPS)
            .max(self.stall_time)
            .max(self.lateness * PATIENCE_IN_LATENESSES)
            .max(configured / STRETCH_PER_PATIENCE * self.stretch() as u32)
            .clamp(configured, configured * MOST_STRETCH)
    }

    /// Takes the round trip to the quickest of some peers. One long one, as after a pause of this
    /// process, has little weight.
    pub(crate) fn observe_round_trip(&mut self, quickest: Duration) {
        self.round_trip = (self.round_trip * 7 + quickest.min(self.patience())) / 8;
    }

    /// The driver says how long a timer has had to wait for a processor. Most nodes of a large cluster ping
    /// too rarely to notice soon that their machine is overloaded, and their timers then add to its load.
    pub fn observe_lateness(&mut self, late: Duration) {
        let most = self.patience() / 8 * self.has_many_members().into();
        self.lateness = (self.lateness * 7 + late.min(most)) / 8;
    }

    /// Whether `deadline` has come. If it has not, the role is polled again when it does.
    pub fn due(&mut self, deadline: Time) -> bool {
        if deadline > self.now {
            self.wake = self.wake.min(deadline);
        }
        deadline <= self.now
    }

    /// Whether `next` has come. If it has, it moves on by `period`.
    pub fn every(&mut self, next: &mut Time, period: Duration) -> bool {
        let due = self.due(*next);
        if due {
            *next = self.now + period;
            self.due(*next);
        }
        due
    }

    /// The earliest deadline that a role has named since the last call.
    pub fn take_wake(&mut self) -> Time {
        std::mem::replace(&mut self.wake, Time::NEVER)
    }

    pub fn note(&mut self, note: Note) {
        self.note_many(note, 1);
    }

    pub fn note_many(&mut self, note: Note, times: u64) {
        self.counts[note as usize] += times;
    }

    pub fn count(&self, note: Note) -> u64 {
        self.counts[note as usize]
    }

    pub fn counts(&self) -> impl Iterator<Item = (Note, u64)> + '_ {
        Note::VARIANTS.iter().copied().zip(self.counts)
    }

    pub fn time(&mut self, stage: Stage, took: Duration) {
        self.latencies[stage as usize].record(took);
        if took >= STALL {
            self.stalls.record(stage, took, self.wall_ms);
        }
    }

    pub fn latencies(&self) -> impl Iterator<Item = (Stage, &Histogram)> {
        Stage::VARIANTS.iter().copied().zip(&self.latencies)
    }
}
