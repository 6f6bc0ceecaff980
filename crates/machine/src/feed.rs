//! The change feed's questions. A service reads them to decide who may ask them.
//!
//! A question travels as a read, so it has a read's failover, admission and watermark. It begins
//! with [`PREFIX`], and a lane answers it in place of the state machine.

use serde::{Deserialize, Serialize};

use crate::{NodeId, PartitionId, Position, codec};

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
    /// The answer is a slot that covers every write acknowledged before the question.
    Now,
    /// The answer is a page of changes, or why there is none. Asking is what has changes recorded.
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
