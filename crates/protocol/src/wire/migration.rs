//! What replicas of different shards say to each other while partitions migrate.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{PartitionSet, ShardId, Slot, Ticket};

/// What one replica wants of another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wanted {
    /// Some or all of these, as of `since` or later.
    Partitions { partitions: PartitionSet, since: Slot },
    /// The common state, as this shard would have it while it is vacant.
    GlobalState(ShardId),
}

/// Between the replica that orders, which chose `order`, and the one that supplies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Migration {
    /// Repeated until the first piece comes.
    Order {
        order: Ticket,
        wanted: Wanted,
    },
    /// Asks for the next piece. At the end of the parcel, it lets the supplier drop it.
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
    /// Ask somebody else.
    Unable {
        order: Ticket,
    },
}

/// Tells parcels apart, since a repeated order may be packed twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub id: Ticket,
    pub through: Slot,
    pub bytes: u64,
}
