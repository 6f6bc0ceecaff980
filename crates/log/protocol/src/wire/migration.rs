//! The messages with which a replica fetches migrating partitions from another.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{PartitionSet, ShardId, Slot, Ticket};

/// The state that a destination requests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wanted {
    /// Some or all of these partitions, as of slot `since` or later.
    Partitions { partitions: PartitionSet, since: Slot },
    /// The global state, as this shard would have it while it has no partitions.
    GlobalState(ShardId),
}

/// A message between a destination and a source. `order` is the destination's ID for its request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Migration {
    /// Asks the source to build a chunk, and is repeated for as long as the source should keep it.
    /// Once the chunk is built, the answer is an empty `Piece`, which gives its label.
    Order {
        order: Ticket,
        wanted: Wanted,
    },
    /// Asks for the piece at `offset`. An offset at the end of the chunk lets the source drop it.
    Pull {
        order: Ticket,
        offset: u64,
    },
    Exporting {
        order: Ticket,
    },
    Piece {
        order: Ticket,
        label: Label,
        offset: u64,
        bytes: Bytes,
    },
    /// The source cannot help, so another should be asked.
    Unable {
        order: Ticket,
    },
    /// Tells a source that its chunk, or the checkpoint that was copied from it, could not be
    /// decoded. The source then tests its own state.
    Undecodable,
}

/// Identifies a chunk. A repeated request may build a second one, whose pieces must not be mixed
/// with those of the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub id: Ticket,
    pub through: Slot,
    pub bytes: u64,
}
