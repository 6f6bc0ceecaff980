//! The change feed's answers to a [`Question`].

pub use gridlog_machine::feed::{MAX_QUESTION_BYTES, PREFIX, Question, STILL_SPREAD, Scope};
use serde::{Deserialize, Serialize};

pub use crate::log_format::LINGER;
use crate::{NodeId, Position, Slot, codec};

/// Every change after the position asked for, up to `through`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<'a> {
    pub through: Position,
    /// It was cut short, and the next page is ready.
    pub more: bool,
    /// [`Entry`] records, in log order.
    #[serde(borrow, with = "serde_bytes")]
    pub entries: &'a [u8],
    /// If the scope [spans lanes](Scope::spans_lanes), a bit for each partition that the page speaks for.
    #[serde(borrow, with = "serde_bytes")]
    pub partitions: &'a [u8],
    /// If the page speaks for the topic's home, the position after which that has all the changes
    /// that the filter shows. Otherwise zero.
    pub spread_until: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry<'a> {
    pub position: Position,
    #[serde(borrow, with = "serde_bytes")]
    pub change: &'a [u8],
}

/// Why there is no page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Miss {
    /// Nobody has asked lately. Recording begins in a moment.
    NotRecording,
    /// Only what came after this position is kept by this replica. Its peers may keep more.
    KeptAfter(Position, NodeId),
    /// The log has come only this far.
    EndsAt(Position),
    /// Some of the changes may be in other partitions. Ask again with [`Scope::Spread`].
    Spread,
}

/// How many bytes [`Page::partitions`] has.
pub const PARTITION_MAP_BYTES: usize = (1 << u16::BITS) / 8;

pub fn decode_now(answer: &[u8]) -> Result<Slot, codec::Malformed> {
    codec::decode(answer)
}

pub fn decode_page(answer: &[u8]) -> Result<Result<Page<'_>, Miss>, codec::Malformed> {
    codec::decode(answer)
}
