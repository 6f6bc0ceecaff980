//! What a simulated command locks, and how its participants behave.

use std::ops::Range;

use gridlog_protocol::Position;
use rand::Rng;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Each partition has this many keys for commands to lock.
pub const KEYS: u8 = 6;
/// Padding that is kept. It names no participant, and is encoded in one byte.
const KEPT: usize = 100;

/// Participants are named by their index in the route.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub keys: Range<u8>,
    /// Who must vote again after the first votes, in turn.
    pub later_voters: Vec<usize>,
    pub quirk: Option<(usize, Quirk)>,
}

/// What one participant does besides voting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Quirk {
    /// Before each vote it sends a message to all participants, and waits until that has arrived.
    WaitsForMessage,
    /// It sends a message to all participants as it commits.
    SendsMessage,
    /// In half of the attempts, it votes to abort in its last turn.
    MayAbort,
    /// In half of the attempts, it never casts its last vote, and the transaction times out.
    MayStall,
}

impl Default for Plan {
    /// Conflicts with every other command, and commits after the first votes.
    fn default() -> Plan {
        Plan { keys: 0..KEYS, later_voters: Vec::new(), quirk: None }
    }
}

impl Plan {
    pub fn draw(participants: usize, rng: &mut impl Rng) -> Plan {
        let start = rng.random_range(0..KEYS);
        let end = if rng.random_bool(0.7) { start + 1 } else { rng.random_range(start..=KEYS) };
        let turns = if rng.random_bool(0.7) { 0 } else { rng.random_range(1..=3) };
        let later_voters = (0..turns).map(|_| rng.random_range(0..participants)).collect();
        let quirk = match rng.random_range(0..40) {
            0..5 => Some(Quirk::WaitsForMessage),
            5..10 => Some(Quirk::SendsMessage),
            10..14 => Some(Quirk::MayAbort),
            14 => Some(Quirk::MayStall),
            _ => None,
        };
        let quirk = quirk.map(|quirk| (rng.random_range(0..participants), quirk));
        Plan { keys: start..end, later_voters, quirk }
    }

    /// Makes a command of one partition longer. Such a command takes no votes, so it ignores these.
    pub fn pad(&mut self, bytes: usize) {
        self.later_voters = vec![0; bytes];
    }

    /// As [`pad`](Self::pad), but the partition keeps those bytes in its state.
    pub fn pad_state(&mut self, bytes: usize) {
        self.later_voters = vec![KEPT; bytes];
    }

    pub fn kept_bytes(&self) -> usize {
        if self.later_voters.first() == Some(&KEPT) { self.later_voters.len() } else { 0 }
    }

    pub fn quirk_of(&self, participant: usize) -> Option<Quirk> {
        self.quirk.filter(|&(who, _)| who == participant).map(|(_, quirk)| quirk)
    }

    /// Whether a participant that may fail does so in the attempt at `position`. `turn` is 0 for a
    /// first vote.
    pub fn fails(&self, participant: usize, turn: usize, position: Position) -> bool {
        let is_last_turn = !self.later_voters[turn..].contains(&participant);
        is_last_turn && xxh3_64(&position.0.to_le_bytes()).is_multiple_of(2)
    }
}
