//! The timeouts of replicas.

use std::time::Duration;

use crate::Context;

/// A replica that lags by more than this stops serving, and leaves reads to its peers.
pub fn longest_serving_lag(cx: &Context) -> Duration {
    cx.patience() * 20
}

/// How often a replica looks for waiting reads that it should give up.
pub fn read_sweep_period(cx: &Context) -> Duration {
    cx.patience()
}

/// A read that has waited this long for its watermark or for the lanes is given up.
pub fn longest_read_wait(cx: &Context) -> Duration {
    cx.patience() * 10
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

/// The source of a partition is presumed dead after this long without an answer.
pub fn migration_source_silence(cx: &Context) -> Duration {
    cx.patience() * 15
}
