//! The global state as release 0.1 encoded it, and its conversion to the current form.

use std::collections::{BTreeMap, VecDeque};

use gridlog_protocol::memory::ShardMemory;
use gridlog_protocol::{
    ClientId, ClusterSettings, Epoch, Membership, Placement, Position, Principal, Seq, ShardId,
    Slot,
};
use serde::Deserialize;

use super::transactions::Undecided;
use super::{Replay, SessionRules};
use crate::clock::LogClock;
use crate::feed::Watches;
use crate::global::Era;
use crate::session::{Sessions, Term};

/// The [`crate::GlobalState`] of release 0.1, which had no settings in the log.
#[derive(Deserialize)]
pub struct GlobalState {
    slot: Slot,
    epoch: Epoch,
    placement: Placement,
    placed_at: Slot,
    gained_at: Slot,
    lost_at: Slot,
    has_free_memory: BTreeMap<ShardId, bool>,
    next_position: Position,
    clock: LogClock,
    wall_ms: u64,
    log_digest: u64,
    sessions: BTreeMap<ClientId, OldSession>,
    session_reviews: VecDeque<(u64, ClientId)>,
    watches: Watches,
    undecided: Undecided,
}

#[derive(Deserialize)]
struct OldSession {
    principal: Principal,
    floor: Seq,
    until_ms: u64,
}

impl GlobalState {
    /// `settings` are those that the old cluster's configuration gave to its replicas.
    pub fn upgrade(self, settings: ClusterSettings) -> crate::GlobalState {
        let (mut sessions, ttl_ms) = (Sessions::default(), settings.session_ttl_ms);
        for (client, OldSession { principal, floor, until_ms }) in self.sessions {
            sessions.adopt(client, principal, floor, Term { until_ms, ttl_ms });
        }
        let memory = |has_free_memory| {
            let mut memory = ShardMemory::default();
            memory.set_as_in_release_0_1(has_free_memory);
            memory
        };
        crate::GlobalState {
            log: None,
            slot: self.slot,
            epoch: self.epoch,
            settings,
            placement: self.placement,
            placed_at: self.placed_at,
            gained_at: self.gained_at,
            lost_at: self.lost_at,
            memory: self
                .has_free_memory
                .into_iter()
                .map(|(shard, it)| (shard, memory(it)))
                .collect::<BTreeMap<_, _>>()
                .into(),
            bulk: Default::default(),
            moving_bulk: Default::default(),
            next_position: self.next_position,
            clock: self.clock,
            wall_ms: self.wall_ms,
            log_digest: self.log_digest,
            sessions,
            watches: self.watches,
            submitter: None,
            era: Era::Release01(Box::new(Replay {
                sessions: SessionRules::new(self.session_reviews),
                undecided: self.undecided,
            })),
        }
    }
}

/// The state from which to replay a journal of that release that reaches back to the first slot.
pub fn genesis(first: &Membership) -> crate::GlobalState {
    crate::GlobalState { era: Era::Release01(Box::default()), ..crate::GlobalState::genesis(first) }
}

/// How many commands the replay has refused, and might have run under a longer session TTL.
pub fn late_commands(replayed: &crate::GlobalState) -> u64 {
    if let Era::Release01(replay) = &replayed.era { replay.sessions.late_commands } else { 0 }
}
