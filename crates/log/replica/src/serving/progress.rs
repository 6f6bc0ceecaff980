//! How far the lanes have come, and how long work has been waiting for them.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_execution::budget::MAX_ROUNDS;
use gridlog_protocol::{NodeId, Slot, Ticket, Time};

const MAX_SAMPLES: usize = 1024;
const SAMPLE_GAP: Duration = Duration::from_millis(2);

/// The pipeline of rounds. `applied` never exceeds `dispatched`, at most `MAX_ROUNDS` rounds are in
/// flight, and they finish in the order in which they started.
#[derive(Default)]
pub(crate) struct Progress {
    /// The last slot handed to the lanes.
    pub dispatched: Slot,
    /// The last slot that every lane has applied.
    pub applied: Slot,
 pub last_start: Time,
    rounds: VecDeque<Running>,
    /// When the lanes last went from idle to busy.
    busy_since: Time,
    /// A sample of the committed slots that are not yet applied, each with when it was seen
    /// committed.
    samples: VecDeque<(Slot, Time)>,
}

pub(crate) struct Running {
    through: Slot,
    pub since: Time,

    pub repeats_votes: bool,
    /// The batches of reads whose batchers wait to hear that they were answered.
    pub to_confirm: Vec<(NodeId, Ticket)>,
}

impl Progress {
    pub fn at(slot: Slot) -> Progress {
        Progress { dispatched: slot, applied: slot, ..Progress::default() }
    }

    pub fn has_room(&self) -> bool {
        self.rounds.len() < MAX_ROUNDS
    }

    pub fn is_idle(&self) -> bool {
        self.rounds.is_empty()
    }

    pub fn start_round(
        &mut self,
        now: Time,
        repeats_votes: bool,
        to_confirm: Vec<(NodeId, Ticket)>,
    ) {
        if self.is_idle() {
            self.busy_since = now;
        }
        let through = self.dispatched;
self.last_start = now;
        self.rounds.push_back(Running { through, since: now, repeats_votes, to_confirm });
    }

    pub fn finish_round(&mut self) -> Running {
        let round = self.rounds.pop_front().expect("every outcome is that of a round");

        self.applied = round.through;
        while self.samples.pop_front_if(|&mut (slot, _)| slot <= self.applied).is_some() {}
        round
    }

    /// Samples the committed slot, to measure lag. Slots chosen beyond a hole in the log do not
    /// count. No replica can apply them, so they indicate a failover and not overload.
    pub fn observe(&mut self, committed: Slot, now: Time) {
        let new = |&(slot, at): &(Slot, Time)| committed > slot && now.since(at) >= SAMPLE_GAP;
        if committed > self.applied && self.samples.back().is_none_or(new) {
            if self.samples.len() == MAX_SAMPLES {
                // Forgetting a sample makes the lag look shorter, so keep both ends.
                self.samples.remove(MAX_SAMPLES / 2);
            }
            self.samples.push_back((committed, now));
        }
    }

    /// The age of the oldest unfinished round.
    pub fn delay(&self, now: Time) -> Duration {
        self.rounds.front().map_or(Duration::ZERO, |round| now.since(round.since))
    }

    /// How long the lanes have been continuously busy, which bounds how long anything has waited
    /// for them.
    pub fn busy_for(&self, now: Time) -> Duration {
        if self.is_idle() { Duration::ZERO } else { now.since(self.busy_since) }
    }

    /// How long the oldest unapplied slot has been known to be committed.
    pub fn lag(&self, now: Time) -> Duration {
        self.samples.front().map_or(Duration::ZERO, |&(_, at)| now.since(at))
    }
}
