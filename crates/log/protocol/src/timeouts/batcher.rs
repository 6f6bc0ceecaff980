//! The timeouts of batchers and unbatchers.

use std::time::Duration;

use gridlog_flow::Backoff;

use crate::{Context, Role};

/// How long after a client's hello an unbatcher that hears no replica begins to ping them.
pub(crate) fn unbatcher_first_ping(cx: &Context) -> Duration {
    cx.patience() / 4
}

/// How often an unbatcher pings replicas while it hears none.
pub(crate) fn unbatcher_ping_period(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// An unbatcher that has heard no replica for this long sends its clients away.
pub(crate) fn unbatcher_cut_off(cx: &Context) -> Duration {
    cx.patience() * 3 / 2
}

/// How soon a batcher asks a second node while it has no measurement. It never asks more acceptors
/// sooner than this.
pub(crate) fn early_hedge(cx: &Context) -> Duration {
    cx.patience() / 25
}

/// The limit on how long a batcher expects a read to take, when it decides to ask a second node.
pub(crate) fn late_hedge(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// The longest time between two questions about a watermark that is late. Hundreds of batchers ask less
/// often, since their proxies keep asking for them.
pub(crate) fn longest_hedge_gap(cx: &Context) -> Duration {
    let is_one_of_many = cx.has_many_members() && !cx.membership.has_role(cx.me, Role::Proxy);
    late_hedge(cx) * if is_one_of_many { 4 } else { 1 }
}

/// How often a batcher looks at which shards are up, and whether their replicas are due a ping.
pub(crate) fn shard_review_period(cx: &Context) -> Duration {
    cx.patience() / 4
}

/// A batcher uses only its home replica again once that has been well for this long. A link that loses
/// large messages is found to lag within that time.
pub(crate) fn home_doubt(cx: &Context) -> Duration {
    cx.patience() * 20
}

/// A proxy leader counts as being in use if it logged a batch this shortly before the batcher's last.
pub(crate) fn proxy_use_memory(cx: &Context) -> Duration {
    cx.patience()
}

/// How often a batcher looks for batches that must be sent again. In a large cluster that is so rarely
/// that a batcher seldom wakes for it.
pub(crate) fn batch_review_period(cx: &Context) -> Duration {
    cx.patience() / if cx.has_many_members() { 3 } else { 10 }
}

/// The shortest time between two moves of a batcher to other proxy leaders.
pub(crate) fn proxy_move_gap(cx: &Context) -> Duration {
    cx.patience()
}

/// How long a batcher stays with a few proxy leaders that all have a cut or lagging link, by how often
/// it has tried them all in vain. It takes the longest while no batch is late.
pub(crate) fn unfit_proxies_trial(cx: &Context) -> Backoff {
    Backoff { first: cx.patience() * 3, longest: cx.patience() * 10 }
}
