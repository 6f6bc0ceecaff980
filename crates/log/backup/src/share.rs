//! Chooses the shards of a backup that one host's restore needs.

use std::collections::BTreeSet;

use gridlog_protocol::{PartitionId, ShardId, ShardMap};

use crate::Manifest;
use crate::manifest::ShardCopy;

/// The shards that own any of the wanted partitions.
pub(crate) fn owners_of(
    map: &ShardMap,
    is_wanted: impl Fn(PartitionId) -> bool,
) -> BTreeSet<ShardId> {
    let wanted = (0..=u16::MAX).map(PartitionId).filter(|&id| is_wanted(id));
    wanted.map(|id| map.shard_of(id)).collect()
}

impl Manifest {
    /// The shards to replay in order to restore the wanted partitions. There is always one, since
    /// even a replica without partitions needs the global state, which every shard has.
    pub(crate) fn share(&self, is_wanted: impl Fn(PartitionId) -> bool) -> Vec<&ShardCopy> {
        if !self.has_independent_shards() {
            return self.shards.iter().collect();
        }
        let (_, placement) = self.placement();
        let owners = owners_of(&placement.map, is_wanted);
        let own = Vec::from_iter(self.shards.iter().filter(|copy| owners.contains(&copy.shard)));
        let smallest = self.shards.iter().min_by_key(|copy| copy.size_bytes());
        if own.is_empty() { Vec::from_iter(smallest) } else { own }
    }

    /// An uneven backup is repaired by comparing all its shards, and one of release 0.1 needs votes
    /// from other shards. Any other must record the placement that was in force at its slot.
    fn has_independent_shards(&self) -> bool {
        self.uneven.is_none()
            && !self.is_of_release_0_1()
            && self.membership.is_some()
            && self.unproven_shards().is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use gridlog_cluster::{Config, Layout};
    use gridlog_protocol::{MachineId, Slot};
    use indicatif::ProgressBar;

    use super::*;
    use crate::{Place, Plan, Uneven};

    fn of_three_shards() -> Manifest {
        let mut first = Layout { shards: Some(3), ..Layout::default() }.membership().unwrap();
        let config = &Config::new(first.clone(), MachineId::constant("test", 1));
        let (place, progress) = (&Place::in_memory(), &ProgressBar::hidden());
        let (began, patience) = (SystemTime::UNIX_EPOCH, Duration::ZERO);
        let copy = |shard| ShardCopy { shard, files: vec![], journal: vec![], state_hash: None };
        first.since = Slot(5);
        let plan = Plan { id: 1, began, config, place, patience, progress };
        plan.manifest(Slot(5), first.shards().into_iter().map(copy).collect(), &first)
    }

    fn share(manifest: &Manifest, wanted: &[u16]) -> Vec<u16> {
        manifest.share(|id| wanted.contains(&id.0)).iter().map(|copy| copy.shard.0).collect()
    }

    #[test]
    fn a_share_is_the_owners_of_the_wanted_partitions_or_else_one_shard() {
        let manifest = &of_three_shards();
        assert_eq!(share(manifest, &[1, 4]), [1]);
        assert_eq!(share(manifest, &[2, 3]), [0, 2]);
        assert_eq!(share(manifest, &[]).len(), 1);
    }

    #[test]
    fn every_shard_is_replayed_unless_each_can_be_restored_alone() {
        let whole = of_three_shards();
        let owners = whole.membership().placement.map;
        for manifest in [
            Manifest { uneven: Some(Uneven { ends: Default::default(), owners }), ..whole.clone() },
            Manifest { settings: None, ..whole.clone() },
            Manifest { membership: None, ..whole.clone() },
            Manifest { slot: Slot(4), ..whole },
        ] {
            assert_eq!(share(&manifest, &[1]), [0, 1, 2]);
        }
    }
}
