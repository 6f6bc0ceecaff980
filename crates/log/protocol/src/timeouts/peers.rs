//! The timeouts that several roles share: resends, pings, gossip and the pauses between batches.

use std::time::Duration;

use crate::Context;

/// How often a request to another node is sent again while it has no answer.
pub(crate) fn request_resend(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// A pool of peers counts as being in use for this long after it was last given work.
pub(crate) fn pool_use_memory(cx: &Context) -> Duration {
    cx.patience() * 5
}

/// How often a pool that is in use pings its peers, if they have few links.
pub(crate) fn ping_period(cx: &Context) -> Duration {
    cx.patience() / 4
}

/// How often a batcher pings a resource at which a window is filling up, if the two have few links.
pub(crate) fn hurried_ping_period(cx: &Context) -> Duration {
    cx.patience() / 50
}

/// A peer that has not answered is pinged again after at most this long.
pub(crate) fn ping_repeat(cx: &Context) -> Duration {
    cx.patience()
}

/// A peer is fit while its delay is within three times the best, plus this.
pub(crate) fn fitness_margin(cx: &Context) -> Duration {
    cx.patience() / 4
}

/// A peer that has answered no ping for this long is down.
pub(crate) fn peer_silence(cx: &Context) -> Duration {
    cx.patience() * 3
}

/// A peer at a greater distance than this is behind a link that is slow or cut. It is well above the
/// usual round trip, or in a cluster that is slow all over chance would decide which peers are near.
pub(crate) fn near(cx: &Context) -> Duration {
    cx.settings.patience / 4 + cx.round_trip * 2
}

/// A link lags once pings have overtaken a mark by this much. A connection that has been idle needs
/// several round trips for a large message.
pub(crate) fn longest_mark_delay(round_trip: Duration, cx: &Context) -> Duration {
    cx.patience() + round_trip * 8
}

/// How much further away a peer counts while its link lags.
pub(crate) fn lag_penalty(cx: &Context) -> Duration {
    cx.patience() * 10
}

/// How long a node waits for a trial of a link after a late mark, or after a trial that failed. It
/// grows with the cluster, or the trials of many nodes could keep one node's thin link full.
pub(crate) fn link_trial_pause(cx: &Context) -> Duration {
    cx.patience() * 10 * (1 + cx.membership.nodes.len() as u32 / 32)
}

/// How long it takes for one of a count of [strikes](crate::strikes) to be forgiven.
pub(crate) fn strike_memory(cx: &Context) -> Duration {
    cx.settings.patience * 300
}

/// About how late a replica gets a slot that it must fetch, because its proxy leader cannot reach it.
pub fn repair_delay(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// A peer keeps up while its delay is within twice the best, plus this.
pub(crate) fn keeping_up_margin(cx: &Context) -> Duration {
    cx.patience() / 20
}

/// A longer delay counts as this much in an average, so that one outage is soon forgiven.
pub(crate) fn longest_counted_delay(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// A proxy leader that has stalled twice within this time is avoided.
pub(crate) fn stall_memory(cx: &Context) -> Duration {
    cx.patience() * 20
}

/// How often a node shows its epoch to two servers, in case it has missed a change of membership.
pub(crate) fn hello_period(cx: &Context) -> Duration {
    cx.settings.patience * 10
}

/// The shortest time between two questions about a later epoch, or two answers to one peer.
pub(crate) fn gossip_gap(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// How long a peer may stay unheard before it is sent the membership, and between repeats.
pub(crate) fn membership_push_period(cx: &Context) -> Duration {
    cx.patience() * 5
}

/// A draining node stays for at least this long, so that its peers can turn to others.
pub(crate) fn least_drain(cx: &Context) -> Duration {
    cx.patience()
}

/// The longest pause between batches on a node that is short of processor time.
pub(crate) fn longest_pause_for_cpu(cx: &Context) -> Duration {
    cx.settings.patience / 32
}

/// The same in a large cluster, where each batch causes more messages.
pub(crate) fn longest_pause_for_late_timers(cx: &Context) -> Duration {
    cx.settings.patience / 8
}

/// The longest pause between batches on account of a heavy load.
pub(crate) fn longest_pause_for_load(cx: &Context) -> Duration {
    (cx.settings.patience / 50).min(Duration::from_millis(2))
}

/// The longest pause between batches on account of a long round trip.
pub(crate) fn longest_pause_for_round_trip(cx: &Context) -> Duration {
    cx.patience() / 50
}

/// The longest pause between batches on account of the messages that cross the network.
pub(crate) fn longest_pause_for_network(cx: &Context) -> Duration {
    cx.settings.patience / 20
}

/// Each so much of queueing delay adds one to a node's [stretch](crate::congestion).
pub(crate) fn queueing_per_stretch(cx: &Context) -> Duration {
    cx.settings.patience / 100
}

/// How long the queueing at the peers of one role counts, once none of them answers.
pub(crate) fn congestion_memory(cx: &Context) -> Duration {
    cx.settings.patience * 30
}
