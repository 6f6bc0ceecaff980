//! The price list: an estimate of the processor time that each kind of work takes.
//!
//! Prices decide only how a busy node is divided between tenants. Its capacity is measured, so they
//! need only be right relative to each other, and within a small factor.

use gridlog_flow::Cost;

// At the node that a client is connected to.

/// One read of a socket, and the write that answers it.
pub const SOCKET_READ: Cost = Cost::from_micros(5);
/// Closing a socket.
pub const CLOSE: Cost = Cost::from_micros(50);
/// A byte that is copied, encrypted or decrypted, and checksummed.
pub const WIRE_BYTE: Cost = Cost::from_nanos(4);
/// In addition, a byte of a TLS record's header, tag or padding.
pub const FRAMING_BYTE: Cost = Cost::from_nanos(32);
/// Reading once from a caller that is in the middle of a TLS handshake.
pub const HANDSHAKE_STEP: Cost = Cost::from_micros(250);
/// Decoding a frame or a request, even one that is empty or is refused.
pub const REQUEST: Cost = Cost::from_nanos(200);
/// Decoding and locating one of the partitions that a request names.
pub const NAMED_PARTITION: Cost = Cost::from_nanos(50);
/// An operator's order.
pub const ORDER: Cost = Cost::from_micros(20);

// Behind the batcher.

/// A byte that goes through the log, or that a shard executes.
pub const RECORD_BYTE: Cost = Cost::from_nanos(12);
/// A query, without its answer. The replica measures that, and adds it as a surcharge.
pub const READ: Cost = Cost::from_nanos(500);
/// Each log position that a command takes. An import takes one for each entry.
pub const POSITION: Cost = Cost::from_micros(2);
/// A record that every lane of every shard executes, such as the renewal of a session.
pub const BROADCAST: Cost = Cost::from_micros(10);
/// Each participant in a transaction takes locks, logs a vote and commits.
pub const PARTICIPANT: Cost = Cost::from_micros(10);
/// Giving one vote to one participant.
pub const VOTE_DELIVERY: Cost = Cost::from_nanos(500);
/// A byte of a large vote, such as a renamed directory. The replica adds it as a surcharge.
pub const VOTE_BYTE: Cost = Cost::from_nanos(25);

/// About what a record takes in the log, apart from its command.
const RECORD_OVERHEAD_BYTES: usize = 40;

/// The most memory that a write takes at a replica until it is swept, beside three times its own
/// bytes. That is for a partition in which it is alone, with its result or its place in a lock queue.
pub const MOST_BYTES_PER_WRITE: u64 = 2 << 10;

/// The cost to the log of writes that take at most this much memory. The shortest take the most.
pub fn logged_within(memory_bytes: u64) -> Cost {
    Cost::from_nanos((memory_bytes / MOST_BYTES_PER_WRITE).saturating_mul(logged(0).as_nanos()))
}

/// What it costs the log to carry a record with this many bytes of command.
#[inline]
pub fn logged(bytes: usize) -> Cost {
    RECORD_BYTE * (RECORD_OVERHEAD_BYTES + bytes)
}
