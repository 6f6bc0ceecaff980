//! The change feed's questions and answers.
//!
//! A question travels as a read, so it has a read's failover, admission and watermark. It begins
//! with [`PREFIX`], and a lane answers it in place of the state machine.

use serde::{Deserialize, Serialize};

pub use crate::log_format::LINGER;
use crate::{NodeId, PartitionId, Position, Slot, codec};

/// No state machine's query may begin with this.
pub const PREFIX: &[u8] = b"\xff\0feed";
/// The limit on a question with its filter. Several nodes decode each, so it bounds their work.
pub const MAX_QUESTION_BYTES: usize = 5 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scope {
    One(PartitionId),
    All,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question<'a> {
    /// The answer is a [`Slot`] that covers every write acknowledged before the question.
    Now,
    /// The answer is a [`Page`] or a [`Miss`]. Asking is what has changes recorded.
    Changes {
        /// For [`Scope::All`], the lane that is asked answers for all of its own partitions.
        scope: Scope,
        /// See [`StateMachine::show_change`](crate::StateMachine::show_change).
        #[serde(borrow, with = "serde_bytes")]
        filter: &'a [u8],
        /// With `None`, the page is empty and ends at the present.
        after: Option<Position>,
        until: Position,
        /// Replicas that have said that they no longer keep these changes. One of them is asked
        /// again only if the batcher can reach no other.
        lacking: Vec<NodeId>,
    },
}

/// Every change after the position asked for, up to `through`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<'a> {
    pub through: Position,
    /// It was cut short, and the next page is ready.
    pub more: bool,
    /// [`Entry`] records, in log order.
    #[serde(borrow, with = "serde_bytes")]
    pub entries: &'a [u8],
    /// For [`Scope::All`], a bit for each partition that the page speaks for.
    #[serde(borrow, with = "serde_bytes")]
    pub partitions: &'a [u8],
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
}

/// How many bytes [`Page::partitions`] has.
pub const PARTITION_MAP_BYTES: usize = (1 << u16::BITS) / 8;

impl<'a> Question<'a> {
    pub fn encode(&self) -> Vec<u8> {
        let mut query = PREFIX.to_vec();
        codec::append(self, &mut query);
        query
    }

    /// `None` for any other query, and for one that is longer than [`MAX_QUESTION_BYTES`].
    #[inline]
    pub fn decode(query: &'a [u8]) -> Option<Question<'a>> {
        codec::decode(query.strip_prefix(PREFIX).filter(|it| it.len() <= MAX_QUESTION_BYTES)?).ok()
    }
}

pub fn decode_now(answer: &[u8]) -> Result<Slot, codec::Malformed> {
    codec::decode(answer)
}

pub fn decode_page(answer: &[u8]) -> Result<Result<Page<'_>, Miss>, codec::Malformed> {
    codec::decode(answer)
}
