//! Whether the leader of the promised ballot seems to be alive. A standby asks that before it campaigns.
//!
//! No promise or vote depends on the answer. A wrong one costs an election, or delays one.

use std::time::Duration;

use crate::{NodeId, Time};

#[derive(Default)]
pub(crate) struct LeaderSigns {
    /// When a leader last did something that led to a promise or a vote here.
    last: Option<Time>,
    /// A leader whose link has broken, and that has not been heard since. Its process has probably ended.
    lost: Option<NodeId>,
}

impl LeaderSigns {
    pub fn on_sign(&mut self, at: Time) {
        self.last = self.last.max(Some(at));
    }

    pub fn on_link_to_leader_down(&mut self, leader: NodeId) {
        self.lost = Some(leader);
    }

    pub fn on_message(&mut self, from: NodeId) {
        self.lost.take_if(|leader| *leader == from);
    }

    pub fn silence_of(&self, leader: NodeId, now: Time) -> Option<Duration> {
        self.last.filter(|_| self.lost != Some(leader)).map(|at| now.since(at))
    }
}
