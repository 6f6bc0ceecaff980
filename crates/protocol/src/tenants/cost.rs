//! The one unit in which senders are charged, and the price of each thing that they can cause.

use std::ops::{Add, AddAssign, Div, Mul};
use std::time::Duration;

/// An estimate of processor time, on this node and on those behind it.
///
/// Costs come from a price list and not from a clock. A thread that is descheduled in the middle of
/// a quiet tenant's turn would otherwise put that tenant in debt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cost {
    nanos: u64,
}

/// What a tenant's turn has cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Charge {
    pub cost: Cost,
    /// The part of that which was for connections that had more waiting than one read takes.
    pub backlogged: Cost,
}

impl AddAssign for Charge {
    fn add_assign(&mut self, other: Charge) {
        self.cost += other.cost;
        self.backlogged += other.backlogged;
    }
}

/// Prices need only be right within a small factor, because a tenant's rate adapts to the queues
/// that it really causes.
pub mod price {
    use super::Cost;

    /// One read of a socket, and the write that answers it.
    pub const SOCKET_READ: Cost = Cost::from_micros(5);
    /// Any byte read from a client: copying, decrypting, checksumming and decoding it.
    pub const WIRE_BYTE: Cost = Cost::from_nanos(4);
    /// In addition, a byte of a TLS record's header, tag or padding.
    pub const FRAMING_BYTE: Cost = Cost::from_nanos(32);
    /// Any frame, even an empty one.
    pub const FRAME: Cost = Cost::from_nanos(50);
    /// Reading once from a caller that is in the middle of a TLS handshake.
    pub const HANDSHAKE_STEP: Cost = Cost::from_micros(250);
    /// A whole handshake, and opening and closing its socket.
    pub const CONNECTION: Cost = Cost::from_micros(1000);

    /// Any request, even one that is refused or has no effect.
    pub const REQUEST: Cost = Cost::from_nanos(200);
    /// Each partition that a transaction or a logged read names: decoding, checking and locating it.
    pub const NAMED_PARTITION: Cost = Cost::from_nanos(50);
    /// A byte of an answer that the node gives by itself. Replicas charge for their own answers.
    pub const ANSWER_BYTE: Cost = Cost::from_nanos(16);
    /// An operator's order.
    pub const ORDER: Cost = Cost::from_micros(20);

    /// A query that goes on to a replica.
    pub const READ: Cost = Cost::from_micros(1);
    /// Each log position that a command takes, which for an import is each entry.
    pub const POSITION: Cost = Cost::from_micros(2);
    /// A byte of a command or query that is admitted, and so is sent on, and perhaps stored.
    pub const ADMITTED_BYTE: Cost = Cost::from_nanos(12);
    /// In addition, each byte of a command beyond the first [`SMALL_COMMAND_BYTES`]. A large command
    /// is sent to and synced by several nodes in one piece, and every later slot waits for that.
    pub const LARGE_COMMAND_BYTE: Cost = Cost::from_nanos(24);
    pub const SMALL_COMMAND_BYTES: usize = 1 << 10;
    /// A record that every lane of every shard must execute.
    pub const BROADCAST: Cost = Cost::from_micros(10);
    /// Each shard's copy of a record that is for several partitions.
    pub const ADDRESSED_COPY: Cost = Cost::from_micros(1);
    /// Each participant in a transaction: it takes locks, logs a vote and commits.
    pub const PARTICIPANT: Cost = Cost::from_micros(10);
    /// Giving one vote to one participant. Votes are usually combined, but a tenant can make its
    /// participants vote one at a time.
    pub const VOTE_DELIVERY: Cost = Cost::from_nanos(500);
    /// Each partition's part of a logged read. Unlike queries, parts are not answered in groups.
    pub const LOGGED_PART: Cost = Cost::from_micros(4);
}

impl Cost {
    pub const ZERO: Cost = Cost { nanos: 0 };
    pub const MAX: Cost = Cost { nanos: u64::MAX };

    pub const fn from_nanos(nanos: u64) -> Cost {
        Cost { nanos }
    }

    pub const fn from_micros(micros: u64) -> Cost {
        Cost { nanos: micros * 1000 }
    }

    pub fn saturating_sub(self, other: Cost) -> Cost {
        Cost { nanos: self.nanos.saturating_sub(other.nanos) }
    }

    pub(super) fn part(self, of: usize) -> Cost {
        Cost { nanos: self.nanos / of as u64 }
    }

    /// What so many cores do in `span`.
    pub(super) fn of(cores: f64, span: Duration) -> Cost {
        Cost { nanos: (span.as_nanos() as f64 * cores) as u64 }
    }

    /// How long so many cores take over it.
    pub(super) fn time_at(self, cores: f64) -> Duration {
        Duration::from_nanos((self.nanos as f64 / cores) as u64)
    }

    /// How many cores it takes to do it in `span`.
    pub fn cores_over(self, span: Duration) -> f64 {
        self.nanos as f64 / span.as_nanos().max(1) as f64
    }
}

impl Add for Cost {
    type Output = Cost;

    #[inline]
    fn add(self, other: Cost) -> Cost {
        Cost { nanos: self.nanos + other.nanos }
    }
}

impl AddAssign for Cost {
    #[inline]
    fn add_assign(&mut self, other: Cost) {
        self.nanos += other.nanos;
    }
}

impl Mul<usize> for Cost {
    type Output = Cost;

    #[inline]
    fn mul(self, times: usize) -> Cost {
        Cost { nanos: self.nanos * times as u64 }
    }
}

/// How many whole times one cost goes into another.
impl Div for Cost {
    type Output = usize;

    fn div(self, each: Cost) -> usize {
        (self.nanos / each.nanos) as usize
    }
}
