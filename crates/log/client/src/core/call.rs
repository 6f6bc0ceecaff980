//! What a caller asks for, and how that can fail.

use std::time::Duration;

use gridlog_protocol::codec::{self, Malformed};
use gridlog_protocol::wire::frontend::{MAX_COMMAND_BYTES, REMEMBERED_WRITES};
use gridlog_protocol::{ClientId, Participants, PartitionId, Route, Seq, Time};

/// Chosen by the caller, and handed back with the outcome.
pub type Token = u64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call<'a> {
    Read {
        partition: PartitionId,
        query: &'a [u8],
    },
    /// A logged read: every partition answers as of one position in the log. It takes as long as a
    /// write. The result is for [`decode_parts`](super::decode_parts), and may take at most
    /// [8 MiB](gridlog_protocol::wire::frontend::MAX_LOGGED_READ_BYTES).
    ReadMany {
        partitions: Participants,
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
        /// The session's writes below this may be forgotten. With
        /// [`NO_FLOOR`](gridlog_protocol::wire::frontend::NO_FLOOR), its newest are kept.
        floor: Seq,
        route: Route,
        width: u32,
        command: &'a [u8],
    },
    /// Opens a session for [`Call::WriteAs`]. The result is an encoded [`OpenedSession`].
    OpenSession,
    /// Ends a session from [`Call::OpenSession`], and frees what the cluster keeps for it. None of
    /// its writes runs afterwards, and a repeat of one fails with [`Failure::SessionExpired`].
    CloseSession(ClientId),
    /// The same for the session under which [`Call::Write`]s are numbered, if one is open. Writes
    /// that are in flight may fail with [`Failure::SessionExpired`]. Later ones open a new session.
    CloseOwnSession,
    /// Once this has succeeded, no [`Call::Write`] that had ended before it can still run. It closes
    /// the sessions of those that are in doubt, after their other writes have ended.
    Settle,
}

impl Call<'_> {
    /// Whether it is within the limits that can be checked without sending it.
    #[inline]
    pub(super) fn is_valid(&self) -> bool {
        let fits = |bytes: &[u8]| bytes.len() <= MAX_COMMAND_BYTES;
        match self {
            Call::Read { query, .. } => fits(query),
            Call::ReadMany { partitions, query } => fits(query) && partitions.is_valid(),
            Call::Write { route, command, .. } => fits(command) && route.is_valid(),
            Call::WriteAs { identity, route, command, .. } => {
                fits(command) && route.is_valid() && identity.seq.0 != 0
            }
            Call::OpenSession | Call::CloseSession(_) | Call::CloseOwnSession | Call::Settle => {
                true
            }
        }
    }
}

/// A session that the cluster has just opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenedSession {
    pub client: ClientId,
    /// It may be idle for this long. A later change of the cluster's setting never shortens that.
    pub ttl: Duration,
}

impl OpenedSession {
    pub(super) fn encode(self) -> Vec<u8> {
        codec::encode(&(self.client, self.ttl))
    }

    /// Reads the result of a [`Call::OpenSession`].
    pub fn decode(result: &[u8]) -> Result<OpenedSession, Malformed> {
        codec::decode(result).map(|(client, ttl)| OpenedSession { client, ttl })
    }
}

/// Names one write for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Identity {
    pub client: ClientId,
    /// From 1.
    pub seq: Seq,
}

impl Identity {
    /// A repeat gets the first answer for at least this many of a session's newest writes.
    pub const REMEMBERED: u64 = REMEMBERED_WRITES as u64;
    /// The clients put this many random bits after the count of each write that they number. So a process
    /// that is reverted or cloned with its virtual machine does not give two writes one identity.
    pub const SALT_BITS: u32 = 24;

    /// The floor that keeps that many, if the session's writes are numbered 1, 2, 3.
    pub fn floor_if_consecutive(self) -> Seq {
        self.seq_before(Identity::REMEMBERED)
    }
}

/// Why a request got no answer from the state machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::IntoStaticStr, thiserror::Error)]
#[strum(serialize_all = "snake_case")]
pub enum Failure {
    #[error("the cluster is overloaded, and nothing was done: try again later")]
    Overloaded,
    /// Scripts and gateways see it as `overloaded`.
    #[error(
        "clients with these credentials have too many uncollected results, and nothing was done: \
         try again later, or close sessions that are no longer needed"
    )]
    #[strum(serialize = "overloaded")]
    TooManyResults,
    /// Scripts and gateways see it as `overloaded`.
    #[error(
        "clients with these credentials have too many open sessions, and nothing was done: \
         close some, or wait for idle ones to expire"
    )]
    #[strum(serialize = "overloaded")]
    TooManySessions,
    #[error("the cluster is unavailable, and nothing was done: see `gridlog status`")]
    Unavailable,
    /// No node of this client's cluster answers, and one of another does. Scripts and gateways see
    /// it as `unavailable`.
    #[error(
        "the cluster is unavailable, and nothing was done: another cluster answers at its \
         addresses, and if that is a restore, or was formatted again, it needs a new client"
    )]
    #[strum(serialize = "unavailable")]
    OtherCluster,
    #[error("the request is too large or malformed, and nothing was done")]
    Invalid,
    #[error(
        "these credentials do not permit that request, and nothing was done: \
         see 'Who may do what' in docs/security.md"
    )]
    Denied,
    #[error(
        "no answer came in time, so the write may have happened, once, or may yet: \
         `settle`, and then read to find out"
    )]
    Unknown,
    #[error(
        "the session has forgotten this write, which may have happened, once: read to find out"
    )]
    SessionExpired,
    /// No transaction can hold an import, as its volume is now spread. If it has an identity, no call
    /// with that has run or will, and each fails so. Scripts and gateways see it as `overloaded`.
    #[error(
        "the import is too large for the number of partitions that it needs, and nothing was done: \
         send fewer entries at a time, as new writes"
    )]
    #[strum(serialize = "overloaded")]
    ImportTooWide,
}

impl Failure {
    /// Whether it is certain that the request had no effect and never will.
    ///
    /// For a [`Call::WriteAs`], this speaks only for this call, not for others of its identity.
    pub fn is_definite(self) -> bool {
        !matches!(self, Failure::Unknown | Failure::SessionExpired)
    }
}

/// Chooses the outcomes that a session [diverts](super::Session::divert).
pub type ShouldDivert = fn(Token, Result<&[u8], Failure>) -> bool;

/// A finished read or write, with all that is needed to send it somewhere else.
#[derive(Debug)]
pub struct Diverted {
    pub token: Token,
    pub route: Route,
    /// The command or query.
    pub bytes: Vec<u8>,
    pub deadline: Time,
    pub outcome: Result<Vec<u8>, Failure>,
}

/// The request was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the window is full: wait for an answer first")]
pub struct Full;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// How many requests may be unfinished at once. Memory follows use, not this limit. Writes
    /// that a dead shard may have got do not count, up to as many again.
    pub window: usize,
    /// How long a request is retried before it fails.
    pub timeout: Duration,
    /// Whether to back off and retry when the cluster says that it is overloaded or unavailable.
    /// If not, the request fails at once, provided that it certainly had no effect. So does one for
    /// a dead shard, while other shards may be up and the window is over half full.
    pub retry_refusals: bool,
    /// Which batcher to use while it is well: a fraction of the way through them, in units of
    /// 2^-32. Give the sessions of one machine nearby homes, and the machines even shares of the
    /// range: each machine then talks to few batchers. Unset, a session picks at random.
    pub home: Option<u32>,
}

impl Default for Options {
    fn default() -> Options {
        Options { window: 1024, timeout: Duration::from_secs(10), retry_refusals: true, home: None }
    }
}
