//! Measures the queueing delay on a path, as the excess of its latency over a recent baseline.
//!
//! An overload shows in the *shortest* latency of a window, as in CoDel: if even that is well above
//! the baseline, everything in the window waited, and not only a hiccup's few requests. But a quiet
//! tenant's tail latency is ruined long before a queue stands, so a flood is judged by the *longest*.

use std::time::Duration;

use crate::Time;

/// The baseline is the shortest latency in between one and two of these.
const BASELINE_PERIOD: Duration = Duration::from_secs(3);
/// Under any steady load roles [pause](crate::pace) for a round trip between batches, so a latency
/// of this many baselines is no queue.
const BASELINES_WITHOUT_QUEUE: u32 = 2;

#[derive(Default)]
pub(super) struct QueueDetector {
    shortest_in_window: Option<Duration>,
    longest_in_window: Duration,
    /// In this period, and in the one before.
    shortest_lately: [Option<Duration>; 2],
    period_ends: Time,
}

/// How long requests queued during one window.
pub(super) struct QueueDelay {
    /// Every request waited at least this long.
    pub standing: Duration,
    /// Some request waited this long.
    pub peak: Duration,
}

impl QueueDetector {
    pub fn observe(&mut self, latency: Duration, now: Time) {
        if now >= self.period_ends {
            self.shortest_lately = [None, self.shortest_lately[0]];
            self.period_ends = now + BASELINE_PERIOD;
        }
        self.longest_in_window = self.longest_in_window.max(latency);
        for shortest in [&mut self.shortest_in_window, &mut self.shortest_lately[0]] {
            *shortest = Some(shortest.map_or(latency, |before| before.min(latency)));
        }
    }

    pub fn end_window(&mut self) -> QueueDelay {
        let baseline = self.shortest_lately.into_iter().flatten().min().unwrap_or_default();
        let excess = |latency: Duration| latency.saturating_sub(baseline * BASELINES_WITHOUT_QUEUE);
        QueueDelay {
            standing: excess(self.shortest_in_window.take().unwrap_or_default()),
            peak: excess(std::mem::take(&mut self.longest_in_window)),
        }
    }
}
