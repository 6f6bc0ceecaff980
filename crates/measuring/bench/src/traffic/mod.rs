//! Makes requests and checks their answers. It has no sockets and no clock.
//!
//! [`FileTraffic`] is a workload's mix of independent requests, [`ScenarioTraffic`] adds requests
//! that depend on earlier answers, and [`KeyTraffic`] is for the key-value machine.

mod entry;
mod expectation;
mod files;
mod hot_set;
mod judge;
mod keys;
mod own;
mod page;
mod popular;
mod register;
mod scenario;
mod shared;
#[cfg(test)]
mod tests;

use gridlog_protocol::Route;
use serde::{Deserialize, Serialize};

pub use files::FileTraffic;
pub use keys::{KeyTraffic, MIN_VALUE_BYTES};
pub use scenario::{ScenarioTraffic, ThreadInfo};
pub use shared::Shared;

/// Nanoseconds since an origin that is fixed for the life of a [`Traffic`].
pub type Nanos = u64;
pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1000 * MILLISECOND;

/// The least time that a lease with this term lives, by the generator's clock. Log time counts whole
/// milliseconds, on a clock that may run a little faster.
fn shortest_term(ttl_ms: u64) -> Nanos {
    (ttl_ms - ttl_ms / 100).saturating_sub(2) * MILLISECOND
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::VariantArray,
    strum::EnumCount,
)]
#[serde(rename_all = "snake_case")]
pub enum Verb {
    Create,
    Delete,
    Rename,
    SetAttr,
    LeaseAcquire,
    LeaseRenew,
    LeaseRelease,
    Mkdir,
    QuotaSet,
    Put,
    Stat,
    List,
    QuotaGet,
    Get,
    Txn,
    CollectSet,
    CollectList,
    CollectForget,
}

impl Verb {
    pub fn is_read(self) -> bool {
        matches!(self, Verb::Stat | Verb::List | Verb::QuotaGet | Verb::Get | Verb::CollectList)
    }
}

pub struct Request<Expectation> {
    pub verb: Verb,
    /// Where it goes unless its volumes are split. The client library knows if they are.
    pub route: Route,
    /// What must be remembered of the request in order to check its answer.
    pub expectation: Expectation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// A write that changed something, or a read with a right answer.
    Succeeded,
    /// As `Succeeded`, and it was also checked against the order of all operations on its file.
    Linearized,
    /// A right page, with this many entries.
    Listed(u32),
    /// A correct error, such as `lease_held` for a file that another client has leased.
    Declined,
    /// The service was out of memory. This counts as a refusal.
    NoSpace,
}

/// An answer that a correct service could not have given.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Wrong(pub String);

/// What is known of a request that got no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It had no effect and never will.
    Refused,
    /// It may take effect at any later time, and no later answer is called wrong because of it.
    Unknown,
}

/// Something that a script asks its generator thread to do.
pub enum Action<Expectation> {
    /// Send this request, and count its latency from `due`.
    Send { due: Nanos, via: Via, request: Request<Expectation>, command: Vec<u8> },
    /// Close the session and the connection of this [`Via::NewClient`].
    CloseClient(u64),
    /// Add a duration to the report. Without an end, the script gave up.
    Record { name: String, began: Nanos, ended: Option<Nanos> },
    /// Count a wrong answer.
    Report(Wrong),
}

/// The connection that a script's request goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Via {
    Any,
    /// This one of the thread's connections, modulo their number, unless it is full.
    Numbered(u32),
    /// A connection and a session that are opened for the first request with this number.
    NewClient(u64),
}

/// The requests of one generator thread.
///
/// Each arrival of the thread's schedule either starts a script or is a single request. Traffic
/// without scripts keeps the defaults of the last four methods, which compile to nothing.
pub trait Traffic {
    type Expectation;

    /// Appends the next request's bytes to `command`. It must not be sent before `now`.
    fn next(&mut self, now: Nanos, command: &mut Vec<u8>) -> Request<Self::Expectation>;

    /// Checks the answer to a request, which arrived at `now` or earlier.
    fn judge(
        &mut self,
        expectation: Self::Expectation,
        now: Nanos,
        result: &[u8],
    ) -> Result<Verdict, Wrong>;

    /// Reports that a request will get no answer.
    fn withdraw(&mut self, _expectation: Self::Expectation, _now: Nanos, _fate: Fate) {}

    /// Passes over a request that was never sent, and says whether it would have been a read.
    fn skip(&mut self) -> bool;

    /// How many arrivals the schedule needs for each request of the offered rate.
    fn arrivals_per_request(&self) -> f64 {
        1.0
    }

    /// Is called for every arrival. If it returns false, the arrival is a request: call `next`.
    fn start_script(&mut self, _due: Nanos) -> bool {
        false
    }

    /// Whether any script is running, or has left an action.
    fn has_scripts(&self) -> bool {
        false
    }

    fn next_action(&mut self, _now: Nanos) -> Option<Action<Self::Expectation>> {
        None
    }
}
