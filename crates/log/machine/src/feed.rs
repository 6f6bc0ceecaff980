//! The queries that clients send to the change feed. They are defined here because a service
//! decodes them to authorize them.
//!
//! A question travels as an ordinary read, so it gets the same failover, admission control and
//! watermark. It begins with [`PREFIX`], and the replica answers it without calling the state
//! machine's `read`.
//!
//! Changes are recorded and watched by **topic**. A topic is named by a partition, its **home**. In
//! most state machines, a change's topic is simply the partition in which it happens. One that
//! *spreads* a home's data over other partitions says so with
//! [`topics`](crate::parts::ChangeFeed::topics) and [`spread_until`](crate::parts::ChangeFeed::spread_until).

use serde::{Deserialize, Serialize};

use crate::{NodeId, PartitionId, Position, codec};

/// No state machine's query may begin with this.
pub const PREFIX: &[u8] = b"\xff\0feed";

/// The limit on a question with its filter. Several nodes decode each, so it bounds their work.
pub const MAX_QUESTION_BYTES: usize = 5 << 10;

/// What [`spread_until`](crate::parts::ChangeFeed::spread_until) gives for data that is spread now.
pub const STILL_SPREAD: Position = Position(u64::MAX);

/// Which changes a question is about, and where it looks for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scope {
    /// One topic, in its home alone. The home declines if there may be changes elsewhere.
    One(PartitionId),
    /// Every topic, in all the partitions of the lane that is asked.
    All,
    /// One topic, in all the partitions of the lane that is asked.
    Spread(PartitionId),
}

impl Scope {
    /// `None` stands for every topic.
    pub fn topic(self) -> Option<PartitionId> {
        match self {
            Scope::One(topic) | Scope::Spread(topic) => Some(topic),
            Scope::All => None,
        }
    }

    /// Whether a watcher must ask every lane, and merge their answers.
    pub fn spans_lanes(self) -> bool {
        !matches!(self, Scope::One(_))
    }

    /// The scope of the watch that keeps these changes recorded, wherever they happen.
    pub fn watched(self) -> Scope {
        self.topic().map_or(Scope::All, Scope::One)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question<'a> {
    /// Asks for a slot at or after that of every write that was acknowledged before the question.
    Now,
    /// Asks for a page of changes. The answer is the page, or the reason that there is none.
    /// Changes are recorded only while somebody keeps asking for them.
    Changes {
        scope: Scope,
        /// See [`show_change`](crate::parts::ChangeFeed::show_change).
        #[serde(borrow, with = "serde_bytes")]
        filter: &'a [u8],
        /// The page begins after this position. With `None`, it is empty and ends at the latest
        /// position.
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
