//! Makes requests and judges their answers. It has no sockets and no clock.

mod files;
mod judge;
mod keys;
mod own;
mod page;
mod register;
#[cfg(test)]
mod tests;

use gridlog_protocol::Route;
use serde::{Deserialize, Serialize};

pub use files::{FileTraffic, Shared};
pub use keys::{KeyTraffic, MIN_VALUE_BYTES};

/// Time since some moment that stays the same for the life of a [`Traffic`].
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

pub struct Request<Ticket> {
    pub verb: Verb,
    pub route: Route,
    /// What is needed to judge the answer.
    pub ticket: Ticket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// A write that changed something, or a read with a right answer.
    Succeeded,
    /// As `Succeeded`, and it was also checked against the order of all operations on its file.
    Linearized,
    /// A right page, with this many entries.
    Listed(u32),
    /// An error that it had reason to give, such as for a lease that another client holds.
    Declined,
    /// The service had no room for it, which counts as a refusal.
    NoSpace,
}

/// An answer that a correct service could not have given.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Wrong(pub String);

/// The requests of one generator thread.
///
/// A ticket that is dropped unjudged stands for a request with an unknown outcome. It may take
/// effect at any later time, and no later answer is called wrong because of it.
pub trait Traffic {
    type Ticket;

    /// Appends the next request's bytes to `command`. It must not be sent before `now`.
    fn next(&mut self, now: Nanos, command: &mut Vec<u8>) -> Request<Self::Ticket>;

    fn judge(&mut self, ticket: Self::Ticket, now: Nanos, result: &[u8]) -> Result<Verdict, Wrong>;

    /// Passes over a request that was never sent, and says whether it would have been a read.
    fn skip(&mut self) -> bool;
}
