//! What a caller asks for, and how that can fail.

use std::time::Duration;

use gridlog_protocol::{ClientId, PartitionId, Route, Seq};

/// Chosen by the caller, and handed back with the outcome.
pub type Token = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call<'a> {
    Read {
        partition: PartitionId,
        query: &'a [u8],
    },
    /// Writes in flight together may take effect in any order. `width` is 1 but for bulk commands.
    Write {
        route: Route,
        width: u32,
        command: &'a [u8],
    },
    /// A write that any process may repeat, and that runs at most once however many do.
    WriteAs {
        identity: Identity,
        route: Route,
        width: u32,
        command: &'a [u8],
    },
    /// Opens a session for [`Call::WriteAs`]. The result is an encoded [`ClientId`].
    OpenSession,
}

/// Names one write for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Identity {
    pub client: ClientId,
    /// From 1.
    pub seq: Seq,
}

impl Identity {
    /// A repeat gets the first answer if it is among this many of its session's newest writes.
    pub const REMEMBERED: u64 = 1024;
}

/// Why a request got no answer from the state machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Failure {
    #[error("the cluster is overloaded, and nothing was done: try again later")]
    Overloaded,
    #[error("the cluster is unavailable, and nothing was done: see `gridlog status`")]
    Unavailable,
    #[error("the request is too large or malformed, and nothing was done")]
    Invalid,
    #[error("these credentials do not cover that volume or session, and nothing was done")]
    Denied,
    #[error("no answer came in time, so the write may have happened, once: read to find out")]
    Unknown,
    #[error(
        "the session has forgotten this write, which may have happened, once: read to find out"
    )]
    SessionExpired,
}

impl Failure {
    /// Whether it is certain that the request had no effect and never will.
    ///
    /// For a [`Call::WriteAs`], this speaks only for this call, not for others of its identity.
    pub fn is_definite(self) -> bool {
        !matches!(self, Failure::Unknown | Failure::SessionExpired)
    }
}

/// The request was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the window is full: wait for an answer first")]
pub struct Full;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// How many requests may be unfinished at once. Memory follows use, not this limit.
    pub window: usize,
    /// How long a request is retried before it fails.
    pub timeout: Duration,
    /// Whether to back off and retry when the cluster says that it is overloaded or unavailable.
    /// If not, the request fails at once, provided that it certainly had no effect.
    pub retry_refusals: bool,
}

impl Default for Options {
    fn default() -> Options {
        Options { window: 1024, timeout: Duration::from_secs(10), retry_refusals: true }
    }
}
