//! Divides the replicas into the groups that relays serve.
//!
//! A group has at most one replica of a shard, so a relay that stalls delays no shard as a whole.
//! It lies in one zone, so the loss of a zone takes no other zone's relays.

use std::collections::BTreeMap;

use crate::{Membership, NodeId, ShardId};

/// Replicas with their shards, in the order in which they are tried as the relay.
pub(crate) type Group = Vec<(NodeId, ShardId)>;

/// Up to `fan_out` replicas are each a group of their own. More form about as many groups as each
/// has members, so that senders and relays have equally many messages to send.
pub(crate) fn divide(membership: &Membership, fan_out: usize) -> Vec<Group> {
    let mut all = Group::new();
    for (shard, replicas) in membership.replicas_by_shard() {
        all.extend(replicas.into_iter().map(|replica| (replica, shard)));
    }
    if all.len() <= fan_out {
        return all.into_iter().map(|member| vec![member]).collect();
    }
    let largest = (all.len() - 1).isqrt() + 1;
    // A layer has the n-th replica of each shard within one zone.
    let (mut copies, mut layers) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, Group>::new());
    for (replica, shard) in all {
        let zone = &membership.nodes[&replica].zone;
        let copy = copies.entry((zone, shard)).or_default();
        layers.entry((zone, *copy)).or_default().push((replica, shard));
        *copy += 1;
    }
    let mut groups = Vec::new();
    for (number, layer) in layers.into_values().enumerate() {
        for members in layer.chunks(layer.len().div_ceil(layer.len().div_ceil(largest))) {
            // Otherwise all the replicas of some shards would be relays.
            groups.push_mut(members.to_vec()).rotate_left(number % members.len());
        }
    }
    groups
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::testing::proxies;

    /// Three replicas of each shard, in two zones.
    fn replicas(count: u32) -> Membership {
        let mut membership = Membership::clone(&proxies(count).membership);
        for (index, member) in membership.nodes.values_mut().enumerate() {
            (member.shard, member.zone) =
                (Some(ShardId(index as u16 / 3)), (index % 2).to_string());
        }
        membership
    }

    #[test]
    fn a_small_cluster_has_no_relays() {
        assert_eq!(divide(&replicas(30), 32).len(), 30);
    }

    #[test]
    fn each_replica_is_in_one_small_group_of_one_zone_with_none_of_its_peers() {
        let membership = replicas(450);
        let groups = divide(&membership, 32);
        let mut members = Vec::from_iter(groups.iter().flatten().map(|it| it.0));
        members.sort();
        assert!(members.iter().eq(membership.nodes.keys()) && groups.len() <= 24);
        for group in groups {
            let zones = BTreeSet::from_iter(group.iter().map(|it| &membership.nodes[&it.0].zone));
            let shards = BTreeSet::from_iter(group.iter().map(|it| it.1));
            assert!(group.len() <= 22 && zones.len() == 1 && shards.len() == group.len());
        }
    }
}
