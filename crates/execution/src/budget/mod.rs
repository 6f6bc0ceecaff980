//! The read budget: how much each tenant's reads may cost a lane in one round.
//!
//! A tenant is a [`Principal`]. A batcher sees only the size of a query, but thirty bytes can ask
//! for a page of 300 KiB, so the replica does the charging. A round is one delivery of slots and
//! reads to the lanes, and the replica role gives each a [`Budget`]. The lanes charge every answer
//! to its tenant, defer the reads that go over, and report their [`Charges`]. Deferred reads go on
//! in the next round, which begins at once if the lanes are idle. So the budget limits how long
//! others wait for a tenant, and not how much a tenant can get.
//!
//! Answers are also limited for each [`Channel`], which is one tenant's traffic to one unbatcher. A
//! channel has a flow-control window, and is congested when that fills.
//!
//! None of this is replicated state: it affects only when a read is answered, or whether it is
//! refused as overloaded.
//!
//! `accounts` counts what has been spent in a round, `deferred` queues the reads that went over,
//! and `shares` divides the memory of such queues between tenants.

pub(crate) mod accounts;
pub(crate) mod deferred;
pub(crate) mod shares;

use std::time::Duration;

use gridlog_protocol::wire::receipt::Channel;
use gridlog_protocol::{Principal, Time};

/// The unit of cost is about a nanosecond of one core. It is counted and not timed, so that lanes
/// need no clock.
pub type Cost = u64;

/// The budget of a tenant that has the replica to itself. Long rounds are the most efficient.
pub const COST_ALONE: Cost = 2_000_000;

/// What the role allows the lanes in one round.
#[derive(Clone, Debug)]
pub struct Budget {
    /// What one tenant's reads may cost on one thread.
    pub per_tenant: Cost,
    /// How much of a channel's window one thread may take. The role hears of it only when the round
    /// ends, so this bounds how far the rounds under way overshoot the window.
    pub per_channel_bytes: u64,
    /// The congested channels. Invariant: sorted by channel, for binary search.
    pub congestion: Vec<(Channel, Congestion)>,
    /// A channel's answers in one round are reported only from this size up. Smaller ones are
    /// limited by the rate of rounds, and leaving them out spares the role a report of each.
    pub least_reported_bytes: u64,
    pub now: Time,
    /// A read that has been deferred for longer than this is refused as overloaded.
    pub longest_wait: Duration,
}

/// What the lanes report of one round.
#[derive(Clone, Debug, Default)]
pub struct Charges {
    pub tenants: Tenants,
    /// The round's answers on each channel that had enough of them to report.
    pub sent: Vec<Sent>,
    pub deferred: Deferred,
    /// Since when the oldest deferred read has waited, and whose it is.
    pub oldest_deferred: Option<(Time, Principal)>,
    pub reads_refused: u64,
}

/// The answers that one thread made for one channel in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sent {
    pub channel: Channel,
    /// How much of the channel's window they take.
    pub window_bytes: u64,
}

/// Whether a round saw requests from no tenant, one or several. A lone tenant gets a larger budget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Tenants {
    #[default]
    None,
    One(Principal),
    Many,
}

/// What the reads that the lanes have deferred are waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deferred {
    /// There are no such reads.
    #[default]
    None,
    /// All of them wait for a congested channel.
    ForChannel,
    /// Some need only another round.
    ForRound,
}

impl Default for Budget {
    fn default() -> Budget {
        Budget {
            per_tenant: COST_ALONE,
            per_channel_bytes: u64::MAX,
            congestion: Vec::new(),
            least_reported_bytes: 0,
            now: Time::default(),
            longest_wait: Duration::MAX,
        }
    }
}

impl Budget {
    pub fn congestion_of(&self, channel: Channel) -> Option<Congestion> {
        let index = self.congestion.binary_search_by_key(&channel, |&(channel, _)| channel);
        index.ok().map(|index| self.congestion[index].1)
    }
}

impl Charges {
    /// Adds another thread's part of the same round.
    pub fn add(&mut self, other: Charges) {
        self.tenants.add(other.tenants);
        self.sent.extend(other.sent);
        self.deferred = self.deferred.max(other.deferred);
        self.oldest_deferred = self.oldest_deferred.into_iter().chain(other.oldest_deferred).min();
        self.reads_refused += other.reads_refused;
    }
}

impl Tenants {
    #[inline]
    pub fn add(&mut self, other: Tenants) {
        if *self != other && other != Tenants::None {
            *self = if *self == Tenants::None { other } else { Tenants::Many };
        }
    }
}

/// The state of a channel whose flow-control window is limiting its reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Congestion {
    /// The window is full, so no read is answered.
    Full,
    /// The window was full recently. Only deferred reads are answered, because several threads that
    /// each spent a whole budget on new reads would overshoot the window by far.
    Recent,
}

/// The most rounds that may be in progress at once. It is high enough that a lane which finishes
/// early has more work, and low enough that work accumulates into larger rounds under load.
pub const MAX_ROUNDS: usize = 3;
