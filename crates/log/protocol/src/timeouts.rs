//! Every timeout has a name, and is defined here.
//!
//! Most are multiples of [`Context::patience`], and wait for the answer to a request that the same
//! node sent. The submodules list those by role. Others wait for something that another node does at
//! its own pace. Each node has its own `patience_ms`, so those must work for any two values of it.

mod batcher;
mod leader;
mod peers;
mod proxy;
mod replica;

use std::time::Duration;

use gridlog_flow::Backoff;

pub(crate) use self::batcher::*;
pub(crate) use self::leader::*;
pub use self::peers::*;
pub(crate) use self::proxy::*;
pub use self::replica::*;
use crate::{Context, NodeId};

/// Something that one node keeps repeating, and that another forgets unless it is repeated.
///
/// Invariant: whatever the two nodes' settings, it is sent [`RENEWALS_PER_LIFETIME`] times before
/// it is forgotten. The receiver keeps it for at least `least_lifetime`, and the sender's period is
/// capped at a fraction of that.
#[derive(Clone, Copy, Debug)]
pub struct Renewal {
    period_in_patiences: f64,
    lifetime_in_patiences: u32,
    least_lifetime: Duration,
}

const RENEWALS_PER_LIFETIME: u32 = 3;

/// A replica tells the leaders which slot it has on disk. The log is trimmed only by fresh reports.
pub const DURABILITY_REPORT: Renewal = Renewal::new(5.0, 20, Duration::from_secs(2));
/// An acceptor tells the leaders that its disk is full, and they trim the log as far as is safe. It tells
/// the replicas in the same way that the log is half full.
pub const DISK_FULL_REPORT: Renewal = Renewal::new(1.0, 5, Duration::from_secs(1));
/// A standby pings the leader, which hands over only to a standby that it knows to be up.
pub const STANDBY_PING: Renewal = Renewal::new(1.0 / 8.0, 2, Duration::from_millis(400));
/// The leader tells the proxies which of them are active, and they tell the batchers.
pub const ACTIVE_PROXIES: Renewal = Renewal::new(2.5, 10, Duration::from_secs(1));
/// A replica that reads a peer's files, or is loading its own, asks the peer to keep its journal.
pub const STATE_TRANSFER_HOLD: Renewal = Renewal::new(3.0, 30, Duration::from_secs(3));
/// A replica that gains a partition asks again for a chunk, and the source keeps the chunk for it.
pub const MIGRATION_REQUEST: Renewal = Renewal::new(2.0, 20, Duration::from_secs(6));

/// A replica that cannot hear enough acceptors asks proxies to confirm what they have chosen.
pub const CONFIRMATION_REQUEST: Renewal = Renewal::new(1.0, 10, Duration::from_secs(1));

/// A relay tells the senders which replicas it cannot reach, and they send to those directly.
pub const UNREACHABLE_REPORT: Renewal = Renewal::new(1.0, 10, Duration::from_secs(1));

impl Renewal {
    const fn new(period: f64, lifetime: u32, least_lifetime: Duration) -> Renewal {
        Renewal { period_in_patiences: period, lifetime_in_patiences: lifetime, least_lifetime }
    }

    /// How often a sender with this patience repeats it.
    pub fn period(self, patience: Duration) -> Duration {
        patience.mul_f64(self.period_in_patiences).min(self.least_lifetime / RENEWALS_PER_LIFETIME)
    }

    /// How long a receiver with this patience keeps it.
    pub fn lifetime(self, patience: Duration) -> Duration {
        (patience * self.lifetime_in_patiences).max(self.least_lifetime)
    }
}

/// A standby takes over only if no acceptor has heard from `leader` for this long. Even an idle leader
/// fills two slots in each patience. One on the standby's own host is given longer, since it is more
/// likely to be waiting for a core than to have failed.
pub(crate) fn leader_silence(leader: NodeId, cx: &Context) -> Duration {
    match cx.membership.spans_hosts([leader, cx.me]) {
        true => cx.patience() * 9 / 10,
        false => cx.patience() * 3 / 2,
    }
}

/// How long after a pong from `leader` a standby asks the acceptors. By then [`leader_silence`] has
/// passed, even if the leader stopped just before the next ping. Standbys go in order of `rank`.
pub(crate) fn standby_wait(leader: NodeId, rank: u32, cx: &Context) -> Duration {
    match cx.membership.spans_hosts([leader, cx.me]) {
        true => cx.patience() * 21 / 20 + cx.patience() / 8 * rank,
        false => cx.patience() * 2 + cx.patience() / 4 * rank,
    }
}

/// A replica saves its journal at least this often, whatever its settings.
pub const LONGEST_SAVE_INTERVAL: Duration = Duration::from_millis(100);

/// How long a change of membership at first pauses the log for the last votes to be chosen and copied.
pub(crate) fn change_pause(cx: &Context) -> Duration {
    patience_with_disks(cx) * 2
}

/// How long it then waits for the replicas that stay to save the last slot.
pub(crate) fn change_save_wait(cx: &Context) -> Duration {
    patience_with_disks(cx) * 4
}

/// The longest that it waits for the slots of one pause to reach slow disks, paused or not.
pub(crate) fn longest_change_pause(cx: &Context) -> Duration {
    patience_with_disks(cx) * 300
}

/// How often it asks the replicas how much they have saved.
pub(crate) fn change_save_poll(cx: &Context) -> Duration {
    patience_with_disks(cx) / 10
}

/// How long a change waits for enough acceptors to vote that the new grid could elect a leader.
pub(crate) fn change_quorum_wait(cx: &Context) -> Duration {
    patience_with_disks(cx) * 10
}

/// How long an acceptor that is copying votes for its new seat may be silent.
pub(crate) fn vote_transfer_silence(cx: &Context) -> Duration {
    patience_with_disks(cx) * 20
}

/// How long the acceptors may take to copy the votes up to one target.
pub(crate) fn vote_transfer_limit(cx: &Context) -> Duration {
    patience_with_disks(cx) * 3000
}

/// The unit for waiting on other nodes' disks, which a low patience here does not make faster.
fn patience_with_disks(cx: &Context) -> Duration {
    cx.patience().max(LONGEST_SAVE_INTERVAL)
}

/// How often a node asks the acceptors which log they are in, while it is in doubt. It also tells
/// each node of another log about its own this often, at most.
pub(crate) fn log_inquiry_period(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// How long a payload waits for its assignment, or an assignment for its payload. By then the proxy
/// leader has long since relayed the whole value.
pub(crate) fn rendezvous_lifetime(cx: &Context) -> Duration {
    cx.patience() * 10
}

/// An acceptor tells the leader of a vote that it has not seen committed for this long. The leader's next
/// enrolment has then had time to say so, and the leader has not yet taken the slot for a hole.
pub(crate) fn late_commit(cx: &Context) -> Duration {
    request_resend(cx) + cx.patience() / 10
}

/// How long a replica waits for a missing slot before it fetches it. Slots come from several proxies,
/// so a short gap is no sign of trouble.
pub(crate) fn gap_grace(cx: &Context) -> Duration {
    cx.patience() / 5
}

/// How long it then waits after each attempt, by how many came before. A hole in the log stops all replicas
/// at once, and hundreds must not keep asking the leader that is filling it.
pub(crate) fn gap_retry(earlier: u32, cx: &Context) -> Duration {
    gap_grace(cx) * if cx.is_crowded() { 1 << earlier.min(3) } else { 1 }
}

/// How long a relay may hold news that no request waits for. It is well within [`gap_grace`], so that
/// no replica fetches what its relay holds. A request makes the relay hurry for as long.
pub(crate) fn relay_hold(cx: &Context) -> Duration {
    cx.settings.patience / 10
}

/// A sender turns to another relay if a mark has had no receipt for this long.
pub(crate) fn relay_silence(cx: &Context) -> Duration {
    cx.patience()
}

/// About the longest that TCP takes to send a lost packet again.
pub(crate) fn retransmission(cx: &Context) -> Duration {
    cx.patience() * 2
}

/// How often the first few members of a group use their links to the rest, in case they become its relay.
/// Networks forget the route to a peer after about half a minute, and may take seconds to find it again.
pub(crate) fn standby_relay_period(cx: &Context) -> Duration {
    cx.settings.patience * 100
}

/// How long a link to or from a relay is not used after it fell silent, by how often it has before.
pub(crate) fn relay_avoidance(earlier: u32, cx: &Context) -> Duration {
    cx.settings.patience * 10 * ((1 << earlier) - 1)
}

/// How often a replica asks the leaders what is committed, until it has heard.
pub(crate) fn commit_inquiry_period(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// How long a node waits for a page of an acceptor's vote headers before it asks again.
pub(crate) fn listing_retry(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// How long an acceptor that is catching up waits for any such page before it gives up. It doubles
/// with each failure, since the link may be too thin for a page in that time.
pub(crate) fn listing_silence(failures: u32, cx: &Context) -> Duration {
    cx.patience() * (5 << failures.min(3))
}

/// How long a node waits for votes from an acceptor that has already missed this many timeouts.
pub(crate) fn fetch_retry(timeouts: u32, cx: &Context) -> Duration {
    cx.patience() / 2 * (timeouts + 1).min(4)
}

/// An acceptor answers a fetch that is this old with what it has loaded so far.
pub(crate) fn partial_answer(cx: &Context) -> Duration {
    cx.settings.patience * 5
}

/// How long work that waits for other nodes' disks may make no progress at all before it is begun anew.
pub(crate) fn stalled_work(cx: &Context) -> Duration {
    patience_with_disks(cx) * 100
}

/// How long a replica waits to ask the next peer, after one has failed to help it.
pub fn next_source_pause(cx: &Context) -> Duration {
    cx.patience()
}

/// How long a replica that no peer can help waits to load its disk again, after a read error.
pub fn unreadable_disk_pause(cx: &Context) -> Duration {
    cx.settings.patience * 50
}

/// How long a replica waits to copy a checkpoint again, after so many earlier ones did not fit on its
/// disk either. The longest pause outlasts a hold, so that the peer can make its own checkpoints.
pub fn full_disk_transfer_pause(earlier: u32, cx: &Context) -> Duration {
    STATE_TRANSFER_HOLD.lifetime(cx.settings.patience) / 3 * (1 << earlier.min(3))
}

/// A replica measures its pace of catching up over at least this long, and at most twice as long.
pub fn catch_up_pace_period(cx: &Context) -> Duration {
    cx.settings.patience * 10
}

/// A replica that will need longer than this to catch up asks a peer for a quicker way, and it waits
/// this long to ask again. It doubles with each state transfer that did not close the gap, so that
/// transfers cannot keep a replica from finishing by the log.
pub fn slow_catch_up(transfers: u32, cx: &Context) -> Duration {
    cx.settings.patience * (50 << transfers.min(16))
}

/// The queue that a resource aims for while it is overloaded and tenants share it.
pub(crate) fn queue_target(cx: &Context) -> Duration {
    cx.patience() / 20
}

/// How often a replica reviews its [limit on writes](crate::lagging_shard), and how long a batcher keeps one.
/// Each of its peers reports at least once in this time, whatever its settings.
pub(crate) fn write_limit_period(cx: &Context) -> Duration {
    STATE_TRANSFER_HOLD.lifetime(cx.settings.patience) / RENEWALS_PER_LIFETIME
}

/// How often a batcher looks for held requests that have waited too long.
pub(crate) fn shedding_period(cx: &Context) -> Duration {
    cx.settings.patience / 10
}

/// Once a batch has waited this long while nothing is logged, there is an outage and not a failover.
pub(crate) fn log_outage(cx: &Context) -> Duration {
    cx.patience() * 10
}

/// The same for reads that wait for their watermark.
pub(crate) fn read_quorum_outage(cx: &Context) -> Duration {
    cx.patience() * 10
}

/// The same for a shard whose replicas are all down.
pub(crate) fn shard_outage(cx: &Context) -> Duration {
    cx.patience() * 10
}

/// In a large cluster, a batcher's clients look for another once a shard has been down for this long.
pub(crate) fn lasting_shard_outage(cx: &Context) -> Duration {
    shard_outage(cx) * 4
}

/// A proxy leader that has logged nothing for this long has stalled, if a batch takes `latency`.
pub fn proxy_stall(latency: Duration, cx: &Context) -> Duration {
    cx.patience() / 2 + latency.min(cx.patience() * 5)
}

/// When a batcher sends a batch again to a proxy leader that seems well, and so can tell a repeat.
pub(crate) fn batch_resend(cx: &Context) -> Backoff {
    Backoff { first: cx.patience() * 4, longest: cx.patience() * 20 }
}

/// How often a replica looks for transactions' votes that have not reached the log. The longest
/// period still allows two repeats before a transaction times out.
pub fn vote_repeat(cx: &Context) -> Backoff {
    Backoff { first: cx.patience() / 2, longest: cx.patience() * 2 }
}

/// How often lanes look at the reads that wait for a full window, to refuse those that are overdue.
pub fn deferred_read_check(cx: &Context) -> Duration {
    cx.patience() / 4
}

/// How often a replica asks again for the receipt of a full window.
pub fn receipt_repeat(cx: &Context) -> Duration {
    cx.patience() / 2
}

/// How long it remembers a window that carries nothing.
pub fn idle_channel_lifetime(cx: &Context) -> Duration {
    cx.settings.patience * 50
}

/// For how long after a late vote a replica keeps its longer period, and the proxy that it turned to.
pub fn vote_lateness_memory(cx: &Context) -> Duration {
    cx.patience() * 10
}
