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
            self.add(wait);
        }
    }

    /// A deposit that is not `light` has also waited for its own bytes. A window that allowed for that would
    /// grow with its own queue, so such a wait can only lower the mean.
    pub fn on_deposit_granted(&mut self, wait: Duration, is_light: bool, cx: &Context) {
        if wait <= if is_light { cx.patience() } else { self.mean } {
            self.add(wait);
        }
    }

    fn add(&mut self, wait: Duration) {
        self.mean = (self.mean * (MEMORY - 1) + wait) / MEMORY;
    }

    pub fn mean(&self) -> Duration {
        self.mean
    }
}
