//! Tells a standing queue from a path's usual latency, and from a hiccup.
//!
//! As in CoDel, the evidence is the *shortest* latency in a window: if even that is well above the
//! shortest of the last few seconds, everything in the window waited behind something.

use std::time::Duration;

use crate::Time;

/// The baseline is the shortest latency in between one and two of these.
const BASELINE_PERIOD: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct QueueDetector {
    shortest_in_window: Option<Duration>,
    /// In this period, and in the one before.
    shortest_lately: [Option<Duration>; 2],
    period_ends: Time,
}

impl QueueDetector {
    pub fn observe(&mut self, latency: Duration, now: Time) {
        if now >= self.period_ends {
            self.shortest_lately = [None, self.shortest_lately[0]];
            self.period_ends = now + BASELINE_PERIOD;
        }
        for shortest in [&mut self.shortest_in_window, &mut self.shortest_lately[0]] {
            *shortest = Some(shortest.map_or(latency, |before| before.min(latency)));
        }
    }

    /// Ends a window, and returns the queueing delay that stood throughout it. Under any steady load
    /// roles [pause](crate::pace) for a round trip between batches, so twice the baseline is no queue.
    pub fn take_standing_delay(&mut self) -> Duration {
        let baseline = self.shortest_lately.into_iter().flatten().min().unwrap_or_default();
        self.shortest_in_window.take().unwrap_or_default().saturating_sub(baseline * 2)
    }
}
