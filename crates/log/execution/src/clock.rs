//! Log time: a clock that all replicas share, and that never runs faster than real time.

use gridlog_protocol::wire::value::Stamp;
use gridlog_protocol::{Ballot, Time};
use serde::{Deserialize, Serialize};

/// Computes log time from the stamps that leaders put on slots.
///
/// Different leaders' clocks cannot be compared, so time advances only by the difference between
/// two readings from the same ballot. Invariant: `now` never decreases, and `highest` is the
/// highest ballot observed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogClock {
    /// In microseconds, although it is shown in milliseconds, so that rounding errors do not add
    /// up.
    now: Time,
    highest: Ballot,
    pace: Pace,
}

/// Whether the next clock reading can advance log time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Pace {
    /// There is no earlier reading from the highest ballot to measure from.
    #[default]
    Unanchored,
    /// The next reading is measured from this one, which is the highest ballot's latest.
    Anchored(Time),
    /// A value from an older ballot followed one from the highest. It may have been stamped later
    /// than the readings that follow it, so those cannot be trusted to measure time since it. Time
    /// stands still until a higher ballot or a stamp without a reading.
    Frozen,
}

impl LogClock {
    /// Rounded down, so a difference of `n` proves only that more than `n - 1` ms have passed.
    /// Whatever must last `n` ms ends when the clock is *past* its start plus `n`.
    pub fn now_ms(&self) -> u64 {
        self.now.0 / 1000
    }

    /// Keeps the time and forgets the ballots, for a restored cluster whose ballots start again.
    pub fn reborn(self) -> LogClock {
        LogClock { now: self.now, ..LogClock::default() }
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
