//! What clients ask, and what they are told.

use gridlog_protocol::codec::{self, Malformed};
use gridlog_protocol::{PartitionId, Route};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Enough to keep many lanes and shards busy, and few enough that each gets commands in bunches.
pub const PARTITIONS: u16 = 64;

/// No key or value is longer.
pub const MAX_ENTRY_BYTES: usize = 128 << 10;

pub fn partition_of(key: &[u8]) -> PartitionId {
    PartitionId((xxh3_64(key) % u64::from(PARTITIONS)) as u16)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op<'a> {
    /// The only read. Answers [`Answer::Value`].
    Get {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
    },
    Put {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
    Delete {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
    },
    /// Adds to a counter of eight little-endian bytes, which starts at zero and wraps. Answers
    /// [`Answer::Count`].
    Increment {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        by: u64,
    },
    /// Exchanges the values of two keys, or their absence, atomically.
    Swap {
        #[serde(with = "serde_bytes")]
        first: &'a [u8],
        #[serde(with = "serde_bytes")]
        second: &'a [u8],
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer<'a> {
    Done,
    Value(#[serde(borrow, with = "serde_bytes")] Option<&'a [u8]>),
    Count(u64),
    /// The value to be incremented is not eight bytes long.
    NotACounter,
    /// The shard is short of memory. Delete something, or add shards.
    NoRoom,
    /// The request was garbled, too long, wrongly routed, or a write sent as a read.
    Invalid,
}

impl<'a> Op<'a> {
    pub fn route(&self) -> Route {
        match *self {
            Op::Get { key } | Op::Put { key, .. } | Op::Delete { key } => one(key),
            Op::Increment { key, .. } => one(key),
            Op::Swap { first, second } => match (partition_of(first), partition_of(second)) {
                (first, second) if first == second => Route::One(first),
                (first, second) => Route::Two(first, second),
            },
        }
    }

    pub fn is_read(&self) -> bool {
        matches!(self, Op::Get { .. })
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode(self)
    }

    /// Decodes a request, unless it is garbled or breaks a limit.
    pub(crate) fn parse(bytes: &'a [u8]) -> Option<Op<'a>> {
        let op = codec::decode(bytes).ok()?;
        let longest = match op {
            Op::Get { key } | Op::Delete { key } | Op::Increment { key, .. } => key.len(),
            Op::Put { key, value } => key.len().max(value.len()),
            Op::Swap { first, second } => first.len().max(second.len()),
        };
        (longest <= MAX_ENTRY_BYTES).then_some(op)
    }
}

impl<'a> Answer<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Answer<'a>, Malformed> {
        codec::decode(bytes)
    }
}

fn one(key: &[u8]) -> Route {
    Route::One(partition_of(key))
}
