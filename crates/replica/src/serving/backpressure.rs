//! Backpressure from cross-partition transactions: tells for which partitions they come faster than
//! the log can carry their votes.
//!
//! The lanes are idle then, so their delay does not show this overload. While one tenant has the
//! replica to itself, a long lock queue counts as the shard's backlog, and batchers shed that
//! tenant's heaviest clients. That would let one of several tenants slow the others at little cost,
//! so the replica then names the partitions instead, and batchers refuse only their transactions.
//!
//! Only queues that keep moving count as a backlog. One that waits for a dead shard must not make
//! batchers shed requests for other partitions.
//!
//! Shedding always admits a little from every client, and on a slow log that can be too much. So a
//! queue that has outgrown the largest backlog is named in any case: even if its tenant is alone,
//! and even while it stands still.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_protocol::{Context, PartitionId, Time};

/// Bounds the size of a pong.
const MAX_NAMED_PARTITIONS: usize = 1024;
/// The longest that an overgrown queue stays named without moving. Its partition may have left.
const LONGEST_STANDSTILL_IN_TIMEOUTS: u32 = 100;

#[derive(Default)]
pub(crate) struct LockQueues {
    /// Follows whichever queue was the longest in each round.
    longest: Backpressure,
    /// The queues that were long when they were last seen.
    long: BTreeMap<PartitionId, LongQueue>,
}

impl LockQueues {
    /// Must come before [`Self::on_moved`] for the same round, since a queue may have drained after
    /// it was joined. One that was joined after it moved is reported again when it next moves.
    pub fn on_joined(&mut self, queues: &[(PartitionId, Duration)], cx: &Context) {
        for &(partition, length) in queues.iter().filter(|it| it.1 > largest_backlog(cx)) {
            self.long.entry(partition).or_default().mark_overgrown(length, cx);
        }
    }

    pub fn on_moved(&mut self, queues: &[(PartitionId, Duration)], cx: &Context) {
        let longest = queues.iter().map(|&(_, length)| length).max();
        self.longest.on_lock_queue_moved(longest.unwrap_or_default(), cx);
        for &(partition, length) in queues {
            if is_long(length, cx) {
                self.long.entry(partition).or_default().on_moved(length, cx);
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
        self.long.retain(|_, queue| !queue.has_stopped(cx));
        let long = self.long.iter().filter(|(_, queue)| {
            queue.is_overgrown(cx) || (is_contended && !queue.history.backlog(cx).is_zero())
        });
        long.map(|(&partition, _)| partition).take(MAX_NAMED_PARTITIONS).collect()
    }
}

#[derive(Default)]
struct LongQueue {
    history: Backpressure,
    /// A queue is overgrown if it is longer than the largest backlog, and either a transaction has
    /// joined it or its overload has lasted. It may then stand still behind another partition's
    /// queue for about its own length, so it stays overgrown that long, unless it is seen to shrink.
    overgrown_until: Time,
}

impl LongQueue {
    fn on_moved(&mut self, length: Duration, cx: &Context) {
        self.history.on_lock_queue_moved(length, cx);
        let has_lasted = self.is_overgrown(cx) || !self.history.backlog(cx).is_zero();
        self.overgrown_until = Time::default();
        if has_lasted && length > largest_backlog(cx) {
            self.mark_overgrown(length, cx);
        }
    }

    fn mark_overgrown(&mut self, length: Duration, cx: &Context) {
        self.overgrown_until = cx.now + length.min(cx.patience() * LONGEST_STANDSTILL_IN_TIMEOUTS);
    }

    fn is_overgrown(&self, cx: &Context) -> bool {
        cx.now < self.overgrown_until
    }

    fn has_stopped(&self, cx: &Context) -> bool {
        let longest_lull = cx.patience() * LONGEST_LULL_IN_TIMEOUTS;
        cx.now.since(self.history.latest) > longest_lull && !self.is_overgrown(cx)
    }
}

fn is_long(length: Duration, cx: &Context) -> bool {
    length > cx.patience() / 2
}

/// The longest delay for which batchers still admit their quiet clients.
fn largest_backlog(cx: &Context) -> Duration {
    cx.patience() * 2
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
        if is_lasting { self.length.min(largest_backlog(cx)) } else { Duration::ZERO }
    }

    fn is_lull(&self, cx: &Context) -> bool {
        let (shortest, longest) = (cx.patience() / 2, cx.patience() * LONGEST_LULL_IN_TIMEOUTS);
        cx.now.since(self.latest) > (self.spacing * LULL_IN_SPACINGS).clamp(shortest, longest)
    }
}

#[cfg(test)]
mod tests;
