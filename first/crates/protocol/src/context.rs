//! A role's whole view of the world: what it may know, and what it may ask for.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use strum::{EnumCount, VariantArray};

use crate::disk::DiskJob;
use crate::frontend::Response;
use crate::message::{Envelope, Message, ToLeader};
use crate::status::ProcessStatus;
use crate::{ConnId, Incarnation, Membership, NodeId, Role, Settings, Ticket, Time, codec};

/// Something for the driver to do.
#[derive(Debug)]
pub enum Effect {
    /// Best effort: drop it if the link is down or full.
    Send(NodeId, Envelope),
    /// Send a frame to a client, if it is still there.
    Answer(ConnId, Bytes),
    /// Work for the acceptor's disk.
    Disk(DiskJob),
    /// Work for the replica's lanes or disk.
    Replica(crate::replica::Job),
    /// The membership has changed: update the address book, and keep a copy for the next start.
    Membership(Arc<Membership>),
}

/// Things worth counting, for metrics and to show that tests reach each recovery path.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount, strum::IntoStaticStr, strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Note {
    MessagesSent,
    MessagesReceived,
    MembershipsLearned,
    // Batcher
    WritesAdmitted,
    ReadsAdmitted,
    RequestsRefused,
    BatchesResent,
    WatermarksHedged,
    ReadsReturned,
    // Leader
    SlotsGranted,
    ElectionsWon,
    ElectionsWonFromDisks,
    LeadersDeposed,
    SlotsOverdue,
    HolesFilled,
    VotesRecovered,
    WatermarksFilled,
    Reconfigurations,
    // Proxy
    SlotsChosen,
    ColumnsSkipped,
    PayloadsRequeued,
    // Acceptor
    VotesCast,
    MessagesFenced,
    VotesRefusedForSpace,
    VotesCopied,
    Rejoins,
    Trims,
    // Replica
    SlotsApplied,
    SlotsFetched,
    SlotsRecited,
    ReadsRefused,
    HalvesRepeated,
    RoomReported,
    Compactions,
    JournalLapses,
    CheckpointsDamaged,
    ChunksCopied,
    CopiesRestarted,
    Rebuilds,
    Divergences,
    // Unbatcher
    RepliesSent,
}

pub struct Context {
    pub me: NodeId,
    pub incarnation: Incarnation,
    /// The driver sets both clocks before each round of events.
    pub now: Time,
    pub wall_ms: u64,
    /// The latest that this node knows of.
    pub membership: Arc<Membership>,
    pub settings: Settings,
    /// The driver drains these, in order.
    pub effects: Vec<Effect>,
    /// The driver keeps this fresh, for the node's status.
    pub process: ProcessStatus,
    pub(crate) rng: SmallRng,
    pub(crate) to_self: VecDeque<Envelope>,
    /// A membership that a role has just seen chosen.
    pub(crate) announced: Option<Arc<Membership>>,
    wake: Time,
    tickets: u64,
    counts: [u64; Note::COUNT],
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
            membership,
            settings,
            effects: Vec::new(),
            tickets: rng.random::<u64>() >> 1,
            process: ProcessStatus::default(),
            rng,
            to_self: VecDeque::new(),
            announced: None,
            wake: Time::NEVER,
            counts: [0; Note::COUNT],
        }
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        self.note(Note::MessagesSent);
        let envelope = Envelope { epoch: self.membership.epoch, message };
        match to == self.me {
            true => self.to_self.push_back(envelope),
            false => self.effects.push(Effect::Send(to, envelope)),
        }
    }

    /// For when the sender does not know which of them leads.
    pub(crate) fn tell_leaders(&mut self, message: ToLeader) {
        for leader in self.membership.clone().with_role(Role::Leader) {
            self.send(leader, Message::Leader(message.clone()));
        }
    }

    /// Tells every node of the epoch that is ending about the next one, this node first.
    pub(crate) fn announce(&mut self, next: Arc<Membership>) {
        for &node in self.membership.clone().nodes.keys() {
            self.send(node, Message::Membership(next.clone()));
        }
        self.announced = Some(next);
    }

    /// Asks for another poll straight away.
    pub(crate) fn wake_soon(&mut self) {
        self.wake = self.now;
    }

    pub fn answer(&mut self, conn: ConnId, response: &Response) {
        self.effects.push(Effect::Answer(conn, codec::encode(response).into()));
    }

    /// Each is higher than the one before.
    pub fn ticket(&mut self) -> Ticket {
        self.tickets += 1;
        Ticket(self.tickets)
    }

    pub fn patience(&self) -> Duration {
        self.settings.patience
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

    pub fn counts(&self) -> impl Iterator<Item = (Note, u64)> + '_ {
        Note::VARIANTS.iter().copied().zip(self.counts)
    }
}
