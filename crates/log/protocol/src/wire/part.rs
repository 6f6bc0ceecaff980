//! The parts of a read of several partitions, as ordinary reads. Since format 6.
//!
//! Such a read is usually logged, which gives all its parts one position. While the log takes no records, a
//! batcher sends each part as a query of its own. A lane names its answer after the last slot that it has applied,
//! and the client joins only parts of one name. The lanes all come to rest at one slot, since the log has stopped.

use serde::{Deserialize, Serialize};

use super::feed;
use crate::{Position, Slot, codec};

/// It follows [`feed::PREFIX`], with which no state machine's query begins. No [`feed::Question`] has this variant.
const VARIANT: u8 = 0x7f;

/// Only a batcher may make one, since it has authorized `query`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartQuery<'a> {
    /// The place of its partition among those of the read.
    pub index: u16,
    #[serde(with = "serde_bytes")]
    pub query: &'a [u8],
}

impl<'a> PartQuery<'a> {
    pub fn encode(&self) -> Vec<u8> {
        let mut query = feed::PREFIX.to_vec();
        codec::append(&(VARIANT, self), &mut query);
        query
    }

    /// `None` for any other query.
    #[inline]
    pub fn decode(query: &'a [u8]) -> Option<PartQuery<'a>> {
        codec::decode(query.strip_prefix(feed::PREFIX)?.strip_prefix(&[VARIANT])?).ok()
    }

    /// The name of the parts that were read after `slot`. It is far above every position of a logged read.
    pub fn position_after(slot: Slot) -> Position {
        Position(u64::MAX - slot.0)
    }
}
