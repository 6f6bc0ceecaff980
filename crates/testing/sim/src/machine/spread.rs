//! Spreads topics over partitions, as the namespace spreads volumes, for the change feed to follow.
//!
//! Partition `n` may be a *guest* of partition `n / 2`. Its own commands then have that topic too.
//! Each transaction in which both take part makes it a guest, or ends that.

use std::collections::BTreeSet;

use gridlog_protocol::wire::feed::STILL_SPREAD;
use gridlog_protocol::{PartitionId, Position};
use serde::{Deserialize, Serialize};

use super::RequestId;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Spread {
    is_guest: bool,
    guests: BTreeSet<PartitionId>,
    /// Where the last guest left.
    ended: Position,
    /// The topic that the latest command had, besides the partition's own.
    pub second_topic: Option<PartitionId>,
}

fn host_of(partition: PartitionId) -> Option<PartitionId> {
    (partition.0 > 1).then_some(PartitionId(partition.0 / 2))
}

impl Spread {
    pub fn on_write(&mut self, here: PartitionId) {
        self.second_topic = host_of(here).filter(|_| self.is_guest);
    }

    pub fn on_commit(
        &mut self,
        here: PartitionId,
        id: RequestId,
        all: &[PartitionId],
        at: Position,
    ) {
        let spreads = id.is_multiple_of(2);
        self.second_topic = None;
        if host_of(here).is_some_and(|host| all.contains(&host)) {
            self.is_guest = spreads;
        }
        for &guest in all.iter().filter(|&&it| host_of(it) == Some(here)) {
            if spreads {
                self.guests.insert(guest);
            } else if self.guests.remove(&guest) {
                self.ended = at;
            }
        }
    }

    pub fn until(&self) -> Position {
        if self.guests.is_empty() { self.ended } else { STILL_SPREAD }
    }
}
