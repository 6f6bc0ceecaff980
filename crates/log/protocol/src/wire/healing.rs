//! What the healer hears from the nodes, and what it says to an operator.

use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::membership::Repair;

/// A node's answer to [`Message::RollCall`](super::message::Message::RollCall).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Presence {
    pub is_voter: bool,
    /// Its replica answers reads.
    pub is_serving: bool,
    /// Its replica's state differs from a peer's.
    pub has_diverged: bool,
    /// How much state it can hold. Zero for a replica that is stuck in copying its shard.
    pub state_limit_bytes: u64,
    /// From a leader node: those that have lately answered its own roll call.
    pub hears: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HealerStatus {
    pub attempt: Option<Repair>,
    /// What keeps it from the repairs that are needed.
    pub obstacles: Vec<String>,
}
