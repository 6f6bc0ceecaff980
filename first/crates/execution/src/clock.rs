//! Log time: a clock that all replicas share, and that never runs faster than real time.

use gridlog_protocol::value::Stamp;
use gridlog_protocol::{Ballot, Time};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogClock {
    /// Kept finer than it is shown, so that rounding does not add up.
    now: Time,
    highest: Ballot,
    pace: Pace,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Pace {
    /// The highest ballot has opened, and has given no reading yet.
    #[default]
    Unanchored,
    /// The highest ballot's last reading.
    Anchored(Time),
    /// An older ballot's value came after the highest ballot's. It may have been stamped later than
    /// the readings that follow it, so those cannot be trusted to measure time since it.
    Frozen,
}

impl LogClock {
    /// Rounded down, so a difference of `n` proves only that more than `n - 1` ms have passed.
    /// Whatever must last `n` ms ends when the clock is *past* its start plus `n`.
    pub fn now_ms(&self) -> u64 {
        self.now.0 / 1000
    }

    pub fn observe(&mut self, stamp: Stamp) {
        if stamp.ballot < self.highest {
            self.pace = Pace::Frozen;
            return;
        }
        if stamp.ballot > self.highest {
            (self.highest, self.pace) = (stamp.ballot, Pace::Unanchored);
        }
        self.pace = match (stamp.clock, self.pace) {
            (None, _) => Pace::Unanchored,
            (Some(_), Pace::Frozen) => Pace::Frozen,
            (Some(reading), Pace::Unanchored) => Pace::Anchored(reading),
            (Some(reading), Pace::Anchored(anchor)) => {
                self.now = self.now + reading.since(anchor);
                Pace::Anchored(reading.max(anchor))
            }
        };
    }
}
