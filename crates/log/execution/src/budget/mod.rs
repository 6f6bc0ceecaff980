//! The read budget: how much each tenant's reads may cost a lane in one round.
//!
//! A batcher sees only the size of a query, but thirty bytes can ask for a page of 300 KiB. So the
//! lanes charge every answer to its tenant, and each tenant gets one quantum of work in a round.
//! Reads beyond it are deferred to the next round, which begins at once if the lanes are idle. The
//! budget therefore limits how long others wait for a tenant, and not how much a tenant can get.
//!
//! Answers are also limited for each [`Channel`], which is one tenant's traffic to one unbatcher.
//!
//! None of this is replicated state: it affects only when a read is answered, or whether it is
//! refused as overloaded.

pub(crate) mod accounts;
pub(crate) mod deferred;

use gridlog_protocol::wire::receipt::Channel;
use gridlog_protocol::{Principal, Settings, Time};

/// The lanes count [costs](gridlog_protocol::Cost) as plain nanoseconds. A byte of answer costs one.
pub type Cost = u64;

/// The most rounds that may be in progress at once. It is high enough that a lane which finishes
/// early has more work, and low enough that work accumulates into larger rounds under load.
pub const MAX_ROUNDS: usize = 3;

/// What the role allows the lanes in one round.
#[derive(Clone, Debug)]
pub struct Budget {
    /// What one tenant's reads may cost on one thread.
    pub per_tenant: Cost,
    /// How much of a channel's window one thread may take. The role hears of it only when the round
    /// ends, so this bounds how far the rounds under way overshoot the window.
    pub per_channel_bytes: u64,
    /// The channels whose windows are full. Invariant: it is sorted.
    pub full: Vec<Channel>,
    pub now: Time,
}

/// What the lanes report of one round. A tenant or a channel may be named once by each thread.
#[derive(Clone, Debug, Default)]
pub struct Charges {
    pub spent: Vec<(Principal, Cost)>,
    /// The size of the answers on each channel.
    pub sent: Vec<(Channel, u64)>,
    /// The channels that have deferred reads, and since when the oldest of those has waited.
    pub deferred: Vec<(Channel, Time)>,
    pub reads_refused: u64,
}

impl Default for Budget {
    fn default() -> Budget {
        let per_tenant = Settings::default().quantum.as_nanos();
        Budget { per_tenant, per_channel_bytes: u64::MAX, full: Vec::new(), now: Time::default() }
    }
}

impl Charges {
    /// Adds another thread's part of the same round.
    pub fn add(&mut self, other: Charges) {
        self.spent.extend(other.spent);
        self.sent.extend(other.sent);
        self.deferred.extend(other.deferred);

        self.reads_refused += other.reads_refused;
    }
}
