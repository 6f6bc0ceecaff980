//! How long a proxy leader waits for a slot.
//!
//! A proxy has one ask at a time, so a slow leader gives it fewer slots. Each must then carry more.

use std::time::Duration;

use crate::{Context, Time};

/// The mean is over about so many slots.
const MEMORY: u32 = 4;

#[derive(Default)]
pub(super) struct GrantWaits {
    /// When the first ask since the last grant was sent.
    since: Option<Time>,
    mean: Duration,
}

impl GrantWaits {
    pub fn on_ask(&mut self, cx: &Context) {
        self.since.get_or_insert(cx.now);
    }

    /// A wait of more than one patience is an outage, which says nothing of the next wait.
    pub fn on_grant(&mut self, cx: &Context) {
        let wait = self.since.take().map(|since| cx.now.since(since));
        if let Some(wait) = wait.filter(|&wait| wait <= cx.patience()) {
            self.mean = (self.mean * (MEMORY - 1) + wait) / MEMORY;
        }
    }

    pub fn mean(&self) -> Duration {
        self.mean
    }
}
