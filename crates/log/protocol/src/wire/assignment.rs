//! What stands for a value on the short path, where the payload and its slot travel apart.

use serde::{Deserialize, Serialize};

use super::value::{Batch, Body, Stamp, Value};
use super::vote::Vote;
use crate::{Ballot, NodeId, Slot, Ticket};

/// The name of a payload: its proxy leader, and the ticket with which that asked for a slot.
///
/// Invariant: a name has one content for ever. The proxy fixes the content before it uses the name,
/// and each start of a process draws its tickets from a new random point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PayloadId {
    pub proxy: NodeId,
    pub ticket: Ticket,
}

/// A leader's decision to put a payload in a slot. With the payload, it makes a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub payload: PayloadId,
    pub slot: Slot,
    pub stamp: Stamp,
}

impl Assignment {
    /// Only a new value is assigned, so its ballot is the one that stamped it.
    pub fn ballot(&self) -> Ballot {
        self.stamp.ballot
    }

    pub fn with_payload(&self, batches: Vec<Batch>) -> Vote {
        let value = Value { stamp: self.stamp, body: Body::Batches(batches) };
        Vote { slot: self.slot, ballot: self.ballot(), value }
    }
}
