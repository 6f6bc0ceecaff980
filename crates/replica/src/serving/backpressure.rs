//! Backpressure from cross-partition transactions: tells for which partitions they come faster than
//! the log can carry their votes.
//!
//! The lanes are idle then, so their delay does not show this overload. While one tenant has the
//! replica to itself, a long lock queue counts as the shard's backlog, and batchers shed that
//! tenant's heaviest clients. That would let one of several tenants slow the others at little cost,
//! so the replica then names the partitions instead, and batchers refuse only their transactions.
//!
//! Only queues that keep moving count. One that waits for a dead shard is not overloaded.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_protocol::{Context, PartitionId, Time};

/// Bounds the size of a pong.
const MAX_NAMED_PARTITIONS: usize = 1024;

#[derive(Default)]
pub(crate) struct LockQueues {
    /// Follows whichever queue was the longest in each round.
    longest: Backpressure,
    /// The queues that were long when they last moved.
    long: BTreeMap<PartitionId, Backpressure>,
}

impl LockQueues {
    pub fn on_moved(&mut self, queues: &[(PartitionId, Duration)], cx: &Context) {
        let longest = queues.iter().map(|&(_, length)| length).max();
        self.longest.on_lock_queue_moved(longest.unwrap_or_default(), cx);
        for &(partition, length) in queues {
            if is_long(length, cx) {
                self.long.entry(partition).or_default().on_lock_queue_moved(length, cx);
            } else {
                self.long.remove(&partition);
            }
        }
    }

    /// The queueing delay to report as the shard's.
    pub fn backlog(&self, is_contended: bool, cx: &Context) -> Duration {
        if is_contended { Duration::ZERO } else { self.longest.backlog(cx) }
    }

    /// The partitions for which batchers should admit no more transactions.
    pub fn long(&mut self, is_contended: bool, cx: &Context) -> Vec<PartitionId> {
        let longest_lull = cx.patience() * LONGEST_LULL_IN_TIMEOUTS;
        self.long.retain(|_, queue| cx.now.since(queue.latest) <= longest_lull);
        let long = self.long.iter().filter(|(_, it)| is_contended && !it.backlog(cx).is_zero());
        long.map(|(&partition, _)| partition).take(MAX_NAMED_PARTITIONS).collect()
    }
}

fn is_long(length: Duration, cx: &Context) -> bool {
    length > cx.patience() / 2
}

/// The recent history of one lock queue.
#[derive(Default)]
struct Backpressure {
    /// When the current overload was first and last observed. A lull ends an overload.
    began: Time,
    latest: Time,
    length: Duration,
    /// The longest recent gap between observations, or zero if it exceeded the longest lull. A queue
    /// advances at most once a slot, so on a slow log a long spacing is normal and is not a lull.
    /// It fades as time passes, and not at once, because a slow log may deliver slots in bursts.
    spacing: Duration,
}

/// A gap is a lull if it is this many times the usual spacing.
const LULL_IN_SPACINGS: u32 = 3;
/// A queue that has stood still for this many timeouts has stopped, however slow the log is.
const LONGEST_LULL_IN_TIMEOUTS: u32 = 4;

impl Backpressure {
    /// Records that a lock queue advanced. `length` is the log time between its first and last
    /// commands.
    fn on_lock_queue_moved(&mut self, length: Duration, cx: &Context) {
        if is_long(length, cx) {
            if self.is_lull(cx) {
                self.began = cx.now;
            }
            let gap = cx.now.since(self.latest);
            let longest_lull = cx.patience() * LONGEST_LULL_IN_TIMEOUTS;
            // More than this would not lengthen a lull, and would only take longer to fade.
            let faded = self.spacing.min(longest_lull / LULL_IN_SPACINGS).saturating_sub(gap);
            self.spacing = if gap < longest_lull { gap.max(faded) } else { Duration::ZERO };
            (self.latest, self.length) = (cx.now, length);
        }
    }

    /// The queueing delay to report to batchers. It is zero until the overload has lasted a
    /// timeout, since a failover causes a brief spike. It is capped, so that batchers shed only
    /// their heaviest clients.
    fn backlog(&self, cx: &Context) -> Duration {
        let is_lasting = self.latest.since(self.began) > cx.patience() && !self.is_lull(cx);
        if is_lasting { self.length.min(cx.patience() * 2) } else { Duration::ZERO }
    }

    fn is_lull(&self, cx: &Context) -> bool {
        let (shortest, longest) = (cx.patience() / 2, cx.patience() * LONGEST_LULL_IN_TIMEOUTS);
        cx.now.since(self.latest) > (self.spacing * LULL_IN_SPACINGS).clamp(shortest, longest)
    }
}

#[cfg(test)]
mod tests;
