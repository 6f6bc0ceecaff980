//! How long a round of voting takes when there is no queue.

use std::time::Duration;

use crate::{Context, Time, timeouts};

/// The least that a [light](super::Round::is_light) round has lately taken. A mean would include
/// waits behind other proxies' rounds, and windows would then grow with the queue that they cause.
#[derive(Default)]
pub(super) struct LightRounds {
    least: Option<Duration>,
    /// The least since this time. It replaces the other once it covers a whole period.
    recent: Option<(Time, Duration)>,
}

impl LightRounds {
    pub fn least(&self) -> Duration {
        self.least.unwrap_or_default()
    }

    /// A round that is not light shows only that the least is no longer than it `took`.
    pub fn on_chosen(&mut self, took: Duration, is_light: bool, cx: &Context) {
        let took = took.min(timeouts::longest_light_round(cx));
        self.least = Some(self.least.map_or(took, |least| least.min(took)));
        if is_light {
            self.recent.get_or_insert((cx.now, took));
        }
        let Some((since, least)) = &mut self.recent else { return };
        *least = took.min(*least);
        if is_light && cx.now.since(*since) >= timeouts::light_round_memory(cx) {
            (self.least, self.recent) = (Some(*least), Some((cx.now, took)));
        }
    }
}
