//! Finds the items that an uneven backup has twice, because they moved between the ends of two shards.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;

use crate::{PartitionId, Position, codec};

/// Items of one partition. At any one position, no two partitions have the same item.
pub struct Items {
    /// What they belong to, by the name that it has in [`add_shared_state`](crate::parts::UnevenRepair::add_shared_state).
    pub group: Arc<str>,
    /// False for items that have been deleted, and are only kept for a while.
    pub are_live: bool,
    pub ids: Vec<u64>,
}

/// A copy of an item other than its *original*, which is the newest live copy, or else the newest.
///
/// A copy in a disputed group is the original only if no other group has one, since the operator is told
/// to give such a group up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Duplicate {
    pub id: u64,
    pub group: Arc<str>,
    pub is_live: bool,
    /// Whether its shard ends after the original's.
    pub is_newer: bool,
    /// A position that no command has had or will have, and no other duplicate. All later commands' are greater.
    pub unused: Position,
}

/// A restore holds one shard at a time, but these for all. So the IDs are packed, in a few bytes each.
struct PackedItems {
    partition: PartitionId,
    as_of: Position,
    group: Arc<str>,
    are_live: bool,
    /// The differences between the sorted IDs.
    gaps: Box<[u8]>,
}

#[derive(Default)]
pub(super) struct Inventory(Vec<PackedItems>);

impl Inventory {
    pub fn add(&mut self, partition: PartitionId, as_of: Position, items: Items) {
        let (Items { group, are_live, mut ids }, mut gaps, mut last) = (items, Vec::new(), 0);
        ids.sort_unstable();
        for id in ids {
            codec::append(&(id - std::mem::replace(&mut last, id)), &mut gaps);
        }
        self.0.push(PackedItems { partition, as_of, group, are_live, gaps: gaps.into() });
    }

    pub fn remove(&mut self, groups: &BTreeSet<String>) {
        self.0.retain(|it| !groups.contains(&*it.group));
    }

    /// Gives out unused positions from `last_unused` downwards. The order of the additions does not matter.
    pub fn duplicates(
        mut self,
        disputed: &BTreeSet<String>,
        last_unused: Position,
    ) -> BTreeMap<PartitionId, Vec<Duplicate>> {
        let is_disputed = |it: &PackedItems| disputed.contains(&*it.group);
        self.0.sort_by_cached_key(|it| {
            (is_disputed(it), Reverse((it.are_live, it.as_of)), it.partition, it.group.clone())
        });
        let mut unread = Vec::from_iter(self.0.iter().map(|it| &it.gaps[..]));
        let mut next_of = |list: usize, last: u64| {
            codec::take(&mut unread[list]).ok().map(|gap: u64| Reverse((last + gap, list)))
        };
        let mut heads =
            BinaryHeap::from_iter((0..self.0.len()).filter_map(|list| next_of(list, 0)));
        let (mut found, mut original, mut unused) =
            (BTreeMap::<_, Vec<_>>::new(), None, last_unused);
        while let Some(Reverse((id, list))) = heads.pop() {
            heads.extend(next_of(list, id));
            let Some((_, first)) = original.filter(|&(its_id, _)| its_id == id) else {
                original = Some((id, list));
                continue;
            };
            let PackedItems { partition, as_of, ref group, are_live: is_live, .. } = self.0[list];
            let is_newer = as_of > self.0[first].as_of;
            let duplicate = Duplicate { id, group: group.clone(), is_live, is_newer, unused };
            found.entry(partition).or_default().push(duplicate);
            unused.0 -= 1;
        }
        found
    }
}
