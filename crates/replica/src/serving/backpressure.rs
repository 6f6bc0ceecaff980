//! Backpressure from cross-partition transactions.
//!
//! Commands wait in a partition's lock queue until a transaction's votes come back through the log.
//! The lanes are idle meanwhile, so their own delay does not show this overload. Only queues that
//! keep advancing count: one that waits for a dead shard must not make the batchers refuse requests
//! for other partitions.

use std::time::Duration;

use gridlog_protocol::{Context, Time};

#[derive(Default)]
pub(crate) struct Backpressure {
    /// When the current overload was first and last observed. A lull ends an overload.
    began: Time,
    latest: Time,
    length: Duration,
    /// The time between the last two observations, or zero if it exceeded the longest lull. A queue
    /// advances at most once a slot, so on a slow log a long spacing is normal and is not a lull.
    spacing: Duration,
}

/// A queue that has stood still for this many timeouts has stopped, however slow the log is.
const LONGEST_LULL_IN_TIMEOUTS: u32 = 4;

impl Backpressure {
    /// Records that a lock queue advanced. `length` is the log time between its first and last
    /// commands.
    pub fn on_lock_queue_moved(&mut self, length: Duration, cx: &Context) {
        if length > cx.patience() / 2 {
            if self.is_lull(cx) {
                self.began = cx.now;
            }
            let spacing = cx.now.since(self.latest);
            let is_regular = spacing < cx.patience() * LONGEST_LULL_IN_TIMEOUTS;
            self.spacing = if is_regular { spacing } else { Duration::ZERO };
            (self.latest, self.length) = (cx.now, length);
        }
    }

    /// The queueing delay to report to batchers. It is zero until the overload has lasted a
    /// timeout, since a failover causes a brief spike. It is capped, so that batchers shed only
    /// their heaviest clients.
    pub fn backlog(&self, cx: &Context) -> Duration {
        let is_lasting = self.latest.since(self.began) > cx.patience() && !self.is_lull(cx);
        if is_lasting { self.length.min(cx.patience() * 2) } else { Duration::ZERO }
    }

    fn is_lull(&self, cx: &Context) -> bool {
        let (shortest, longest) = (cx.patience() / 2, cx.patience() * LONGEST_LULL_IN_TIMEOUTS);
        cx.now.since(self.latest) > (self.spacing * 3).clamp(shortest, longest)
    }
}

#[cfg(test)]
mod tests;
