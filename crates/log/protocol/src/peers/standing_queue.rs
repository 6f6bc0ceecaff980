//! The part of a peer's backlog that never clears.
//!
//! A stall leaves a backlog that is soon worked off. Only an overload keeps the least backlog above zero.

use std::time::Duration;

use crate::{Context, Time};

/// The least is taken over one or two periods of this many times the configured patience.
const PERIOD_IN_PATIENCES: u32 = 2;

#[derive(Clone, Copy, Default)]
pub(super) struct StandingQueue {
    /// The least backlog of the present period, and of the one before.
    least: [Duration; 2],
    began: Time,
}

impl StandingQueue {
    pub fn add(&mut self, backlog: Duration, cx: &Context) {
        if cx.now.since(self.began) >= cx.settings.patience * PERIOD_IN_PATIENCES {
            (self.least, self.began) = ([backlog, self.least[0]], cx.now);
        }
        self.least[0] = self.least[0].min(backlog);
    }

    pub fn get(self) -> Duration {
        self.least[0].min(self.least[1])
    }
}
