//! Makes requests and checks their answers. It has no sockets and no clock.

mod entry;
mod expectation;
mod files;
mod judge;
mod keys;
mod own;
mod page;
mod popular;
mod register;
mod shared;
#[cfg(test)]
mod tests;

use gridlog_protocol::Route;
use serde::{Deserialize, Serialize};

pub use files::FileTraffic;
pub use keys::{KeyTraffic, MIN_VALUE_BYTES};
pub use shared::Shared;

/// Nanoseconds since an origin that is fixed for the life of a [`Traffic`].
pub type Nanos = u64;
pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1000 * MILLISECOND;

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
}

impl Verb {
    pub fn is_read(self) -> bool {
        matches!(self, Verb::Stat | Verb::List | Verb::QuotaGet | Verb::Get)
    }
}

pub struct Request<Expectation> {
    pub verb: Verb,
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

/// The requests of one generator thread.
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
    fn withdraw(&mut self, _ticket: Self::Expectation, _fate: Fate) {}

    /// Passes over a request that was never sent, and says whether it would have been a read.
    fn skip(&mut self) -> bool;
}
