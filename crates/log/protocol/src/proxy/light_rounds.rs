//! How long a round of voting takes when there is no queue.

use std::time::Duration;

use crate::{Context, Time, timeouts};

/// The least that a [light](super::Round::is_light) round has lately taken. A mean would include
/// waits behind other proxies' rounds, and windows would then grow with the queue that they cause.
#[derive(Default)]
pub(super) struct LightRounds {
    /// The least of the last period that had a light round, and of the one before if it adjoins.
    least: Duration,
    /// When that last period began, and its own least.
    period: Option<(Time, Duration)>,
}

impl LightRounds {
    pub fn least(&self) -> Duration {
        self.least
    }

    /// A round that is not light shows only that the least is no longer than it `took`.
    pub fn on_chosen(&mut self, took: Duration, is_light: bool, cx: &Context) {
        let took = took.min(timeouts::longest_light_round(cx));
        let length = timeouts::light_round_period(cx);
        let has_ended = |&(began, _): &(Time, _)| cx.now.since(began) >= length;
        if is_light && self.period.as_ref().is_none_or(has_ended) {
            let before = self.period.replace((cx.now, took));
            let adjoining = before.filter(|&(began, _)| cx.now.since(began) < length * 2);
            self.least = adjoining.map_or(took, |(_, least)| least);
        }
        self.least = self.least.min(took);
        self.period.iter_mut().for_each(|(_, least)| *least = took.min(*least));
    }
}
