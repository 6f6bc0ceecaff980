//! The places to which a cluster has been backed up.
//!
//! Restores record their [generations](crate::Generation) beside the backup, and all that two
//! backups in different places have in common is the cluster. So its acceptors and replicas remember
//! each place, and tell the next backup. The list is not in the log, because a backup from replicas
//! must add to it when no log runs. It only grows, so it needs no agreement on an order.

use serde::{Deserialize, Serialize};

use crate::{Membership, NodeId, Role};

/// Each place is a text that only the backup program interprets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPlaces(Vec<String>);

impl BackupPlaces {
    /// Later places are not remembered. They find each other through the earlier ones.
    const MOST: usize = 64;
    const LONGEST_BYTES: usize = 16 << 10;

    /// The nodes that remember the places, which are those whose disks hold the cluster's data.
    pub fn keepers(membership: &Membership) -> impl Iterator<Item = NodeId> {
        let has_data = |&node: &NodeId| {
            membership.has_role(node, Role::Acceptor) || membership.has_role(node, Role::Replica)
        };
        membership.nodes.keys().copied().filter(has_data)
    }

    /// Whether adding `place` would change nothing, because it is there or the list is full.
    pub fn covers(&self, place: &str) -> bool {
        self.0.len() >= Self::MOST || self.0.iter().any(|known| known == place)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Extend<String> for BackupPlaces {
    fn extend<I: IntoIterator<Item = String>>(&mut self, places: I) {
        for place in places {
            if place.len() <= Self::LONGEST_BYTES && !self.covers(&place) {
                self.0.push(place);
            }
        }
    }
}

impl FromIterator<String> for BackupPlaces {
    fn from_iter<I: IntoIterator<Item = String>>(places: I) -> BackupPlaces {
        let mut all = BackupPlaces::default();
        all.extend(places);
        all
    }
}

impl IntoIterator for BackupPlaces {
    type Item = String;
    type IntoIter = std::vec::IntoIter<String>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_list_keeps_its_earliest_places() {
        let places: BackupPlaces = (0..1000).map(|number| (number / 2).to_string()).collect();
        assert!(places.covers("any other"));
        assert!(places.into_iter().eq((0..BackupPlaces::MOST).map(|number| number.to_string())));
    }
}
