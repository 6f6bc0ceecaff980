//! A role's whole view of the world: what it may know, and what it may ask for.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use strum::{EnumCount, VariantArray};

use crate::disk::DiskJob;
use crate::frontend::Response;
use crate::message::{Envelope, Message};
use crate::{ConnId, Incarnation, Membership, NodeId, Settings, Ticket, Time, codec};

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
    pub rng: SmallRng,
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
            rng,
            wake: Time::NEVER,
            counts: [0; Note::COUNT],
        }
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        self.note(Note::MessagesSent);
        self.effects.push(Effect::Send(to, Envelope { epoch: self.membership.epoch, message }));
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
