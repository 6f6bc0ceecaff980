//! The timeouts of replicas.

use std::time::Duration;

use super::{longest_light_round, patience_with_disks};
use crate::Context;

/// A source that hangs must not be waited for ever longer.
const MOST_DOUBLINGS: u32 = 3;

/// A replica that lags by more than this stops serving, and leaves reads to its peers.
pub fn longest_serving_lag(cx: &Context) -> Duration {
    cx.patience() * 20
}

/// One that has been further behind than that leaves them to its peers until it lags by no more than this.
pub fn level_lag(cx: &Context) -> Duration {
    cx.patience() / 5
}

/// It waits no longer than this for that. It is keeping up, and its lag may be that of a slow link.
pub fn longest_return(cx: &Context) -> Duration {
    longest_serving_lag(cx) * 5
}

/// How often a replica looks for waiting reads that it should give up.
pub fn read_sweep_period(cx: &Context) -> Duration {
    cx.patience()
}

/// A read that has waited this long for its watermark or for the lanes is given up. A watermark may be
/// a quick acceptor's vote, which is chosen two slow syncs later, so the limit follows the `voting` delay.
pub fn longest_read_wait(voting: Duration, cx: &Context) -> Duration {
    (cx.patience() * 10).max(voting.min(longest_light_round(cx)) * 3)
}

/// How often a replica submits a memory report again while the log does not show it.
pub fn memory_report_resend(cx: &Context) -> Duration {
    cx.patience()
}

/// A replica with a longer backlog than this does not answer a peer's writes too.
pub fn second_answer_backlog(cx: &Context) -> Duration {
    cx.patience() / 10
}

/// How often a replica sends its state hashes to its peers.
pub fn state_hash_period(cx: &Context) -> Duration {
    cx.settings.patience * 10
}

/// How often a replica measures its partitions' sizes and loads.
pub fn weighing_period(cx: &Context) -> Duration {
    cx.settings.patience * 20
}

/// How long a replica that gains a partition waits before it tries another source.
pub fn migration_retry_pause(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// A source of a copy may take this long to begin, and the source of a move may pause for this long.
/// Another is then asked. It doubles with each of the `stalls` that came before, up to a limit.
pub fn source_start(stalls: u32, cx: &Context) -> Duration {
    patience_with_disks(cx) * (45 << stalls.min(MOST_DOUBLINGS))
}

/// The same for a source that has begun to send its journal or its checkpoint. It is longer, since
/// no other source has the rest of an unfinished file.
pub fn source_stall(stalls: u32, cx: &Context) -> Duration {
    patience_with_disks(cx) * (100 << stalls.min(MOST_DOUBLINGS))
}

/// A replica that waits for its own disk renews its hold on a peer's files for at most this long, so
/// that a disk which hangs does not stop the peer's checkpoints.
pub fn longest_idle_hold(cx: &Context) -> Duration {
    patience_with_disks(cx) * 600
}

/// How long a replica keeps all the journal that fits for an archiver that is silent. It covers a
/// reboot or a repair by hand, and so does not go by the cluster's patience.
pub const ARCHIVER_OUTAGE: Duration = Duration::from_secs(3600);

/// How long an answer of this size may take to reach a backup, which can renew no hold meanwhile. The
/// copiers of all shards may share one thin link.
pub fn backup_answer_transit(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / f64::from(32 << 10))
}
