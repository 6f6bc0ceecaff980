//! An acceptor's vote for one slot.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::value::Value;
use crate::{Ballot, Epoch, LogId, Membership, Slot};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub slot: Slot,
    pub ballot: Ballot,
    pub value: Value,
}

/// A vote without its payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteHeader {
    pub slot: Slot,
    pub ballot: Ballot,
    /// A leader must know of a change of membership, so that one payload is always shown.
    pub membership: Option<Arc<Membership>>,
    /// The ID that the log has if this value is chosen for its first slot.
    pub log_if_first: Option<LogId>,
    /// Of the value, so that a new leader can bound how much it recovers at once.
    pub size_bytes: u32,
}

impl Vote {
    pub fn header(&self) -> VoteHeader {
        let membership = self.value.membership().cloned();
        let log_if_first = LogId::beginning_with(self.value.stamp);
        let size_bytes = self.value.size_bytes() as u32;
        VoteHeader { slot: self.slot, ballot: self.ballot, membership, log_if_first, size_bytes }
    }
}

impl VoteHeader {
    /// Whether it is for a change of membership that ends `epoch` if it is chosen.
    pub fn would_end(&self, epoch: Epoch) -> bool {
        self.membership.as_ref().is_some_and(|next| next.epoch > epoch)
    }
}
