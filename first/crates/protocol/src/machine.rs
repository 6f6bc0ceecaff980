//! What the log asks of the service that it replicates.

use std::io;

use serde::{Deserialize, Serialize};

use crate::{PartitionId, Position};

/// The partitions that a command touches. Clients work it out, so that batchers need not parse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Route {
    One(PartitionId),
    /// Two different partitions. The first keeps the result and answers.
    Two(PartitionId, PartitionId),
}

impl PartitionId {
    /// Spreads keys over every partition but 0, which a service may keep for a catalogue.
    pub fn of(key: &[u8]) -> PartitionId {
        PartitionId(1 + (xxhash_rust::xxh3::xxh3_64(key) % u64::from(u16::MAX)) as u16)
    }
}

/// Which of the partitions in a [`Route::Two`] this one is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Side {
    First,
    Second,
}

/// All that a command may know of its surroundings. Every replica sees the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// Unique, rising in log order, and below 2^53: good for identifiers and fencing tokens.
    pub position: Position,
    /// The command owns this many positions, from `position` up. At least 1.
    pub width: u32,
    /// Log time. It never runs backwards or faster than real time, so it can end a lease.
    pub log_ms: u64,
    /// The leader's wall clock since 1970. For showing to people; it may jump.
    pub wall_ms: u64,
    /// False when the shard is short of memory, and commands that add state should be refused.
    pub may_grow: bool,
}

/// One partition of a replicated service.
///
/// Every method must be deterministic, and must answer any bytes at all without panicking: a
/// command comes from a client, and one that crashes a replica crashes them all. A client may also
/// lie about the route, so check that a command belongs here.
///
/// A checkpoint is a clone that another thread saves while commands go on, so `clone` should take
/// constant time and share its memory.
pub trait StateMachine: Clone + Send + 'static {
    /// An empty partition. There may be tens of thousands, so it should be small.
    fn new(partition: PartitionId) -> Self;

    /// Executes a [`Route::One`] command, and appends its result to `result`.
    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>);

    /// States what the other side of a [`Route::Two`] command needs to know. Nothing else touches
    /// this partition until [`conclude`](Self::conclude).
    fn facts(&self, _at: Moment, _side: Side, _command: &[u8]) -> Vec<u8> {
        Vec::new()
    }

    /// Executes this side's part of a [`Route::Two`] command. Both sides get the same `facts`,
    /// the first's and then the second's, and must reach the same verdict from them alone.
    fn conclude(
        &mut self,
        _at: Moment,
        _side: Side,
        _command: &[u8],
        _facts: [&[u8]; 2],
        _result: &mut Vec<u8>,
    ) {
    }

    /// Answers a query at log time `log_ms`, and appends the answer to `result`.
    fn read(&self, log_ms: u64, query: &[u8], result: &mut Vec<u8>);

    /// Announces commands or queries that are about to run, each with its partition, so that
    /// their cache misses can overlap. Only a hint.
    fn prefetch(_upcoming: &[(&Self, &[u8])]) {}

    /// A hash of the contents, in constant time. Zero for an empty partition.
    fn digest(&self) -> u64;

    /// Roughly how much memory the contents take.
    fn size_bytes(&self) -> u64;

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()>;

    /// Reads back exactly the bytes that [`checkpoint`](Self::checkpoint) wrote.
    fn restore(partition: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Self>;
}
