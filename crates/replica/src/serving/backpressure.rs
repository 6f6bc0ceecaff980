//! Tells when commands that span partitions come faster than the log can carry their halves.
//!
//! The lanes are idle then, so nothing else would tell the batchers to let in less. Only lines that
//! keep moving count: one that waits for a dead shard must not shut out requests for other partitions.

use std::time::Duration;

use gridlog_protocol::{Context, Time};

#[derive(Default)]
pub(crate) struct Backpressure {
    /// The first and the last of a series of long lines, with no lull between them.
    began: Time,
    latest: Time,
    length: Duration,
    /// The time between the last two of those, unless it was a pause by any measure. A queue moves
    /// at most once a slot, so on a slow log this is long, and must not be taken for a lull.
    spacing: Duration,
}

/// A queue that has stood still for this many timeouts has stopped, however slow the log is.
const LONGEST_LULL_IN_TIMEOUTS: u32 = 4;

impl Backpressure {
    /// A line has moved, whose last command came `length` after its first.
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

    /// Never so long that quiet clients are refused. The line that a failover leaves is gone
    /// before it counts.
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
