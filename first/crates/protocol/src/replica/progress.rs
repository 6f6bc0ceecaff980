//! How far the lanes have come, and how long work has been waiting for them.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Slot, Time};

/// Enough that a lane which finishes early has something to go on with. Keeping it low is what
/// makes rounds grow with the load.
const MAX_ROUNDS: usize = 3;
const MAX_SAMPLES: usize = 1024;
const SAMPLE_GAP: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Progress {
    /// The last slot handed to the lanes.
    pub dispatched: Slot,
    /// The last slot that all lanes are done with.
    pub applied: Slot,
    rounds: VecDeque<Running>,
    /// When some of the slots that are not yet applied were first known to be chosen.
    samples: VecDeque<(Slot, Time)>,
}

pub(super) struct Running {
    through: Slot,
    since: Time,
    pub repeats_halves: bool,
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

    pub fn start_round(&mut self, now: Time, repeats_halves: bool) {
        self.rounds.push_back(Running { through: self.dispatched, since: now, repeats_halves });
    }

    pub fn finish_round(&mut self) -> Running {
        let round = self.rounds.pop_front().expect("every outcome is that of a round");
        self.applied = round.through;
        while self.samples.pop_front_if(|&mut (slot, _)| slot <= self.applied).is_some() {}
        round
    }

    pub fn observe(&mut self, known: Slot, now: Time) {
        let new = |&(slot, at): &(Slot, Time)| known > slot && now.since(at) >= SAMPLE_GAP;
        if known > self.applied && self.samples.back().is_none_or(new) {
            if self.samples.len() == MAX_SAMPLES {
                // Forgetting a sample makes the lag look shorter, so keep both ends.
                self.samples.remove(MAX_SAMPLES / 2);
            }
            self.samples.push_back((known, now));
        }
    }

    /// The age of the oldest unfinished round.
    pub fn delay(&self, now: Time) -> Duration {
        self.rounds.front().map_or(Duration::ZERO, |round| now.since(round.since))
    }

    /// How long it has been since everything known to be chosen was applied.
    pub fn lag(&self, now: Time) -> Duration {
        self.samples.front().map_or(Duration::ZERO, |&(_, at)| now.since(at))
    }
}
