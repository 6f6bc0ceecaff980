//! Makes split volumes safe after the restore of an uneven backup.
//!
//! The partitions of such a backup are as of different positions, so they need not hold one tree.
//!
//! - They may disagree about a volume's layout. A range then has two owners or none, and a
//!   transaction would break an invariant and stop every replica. Such a volume is *disputed*, and
//!   refuses all transactions. What it has can still be read and deleted, once its
//!   [claims](super::claims) are settled. Its trash stays, so a delete away from its home must be permanent.
//! - In any split volume, a holder may have escrow that the home partition does not know of, and a
//!   count may wait for a report that was lost. So all escrow is dropped, and counted afresh.
//! - A directory whose rename was half done may be at two paths, with all that is below it. The layout
//!   is keyed by ID, so each copy gets a new one.
//! - A file may be at two paths, or be dead in one partition and alive in another. A store could then be
//!   told to erase contents that are in use, so every volume stops [collecting](super::collection).

use std::collections::{BTreeMap, BTreeSet};

use gridlog_machine::{Actions, PartitionId, codec};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Namespace;
use super::collection::QUEUE_ID;
use crate::api::{MAX_NUMBER, volume_of};
use crate::hidden::trash_of;
use crate::layout::{Ledger, Row, SplitDirectory};
use crate::path::Path;
use crate::store::{DirectoryId, EntryId, Usage};

/// An ID is otherwise a position in the log. New ones are drawn from the upper half of all numbers,
/// which a log does not reach.
const LEAST_NEW_ID: u64 = MAX_NUMBER / 2 + 1;

impl Namespace {
    /// A home partition adds a hash of each row that it expects another to have, and the other
    /// subtracts a hash of each row that it has.
    pub(super) fn add_layout_hashes(&self, totals: &mut BTreeMap<String, u64>) {
        for SplitDirectory { row, totals: below, .. } in self.layout.below(EntryId::ROOT) {
            let path = self.layout.path_of(row.id);
            let total = totals.entry(volume_of(&path).into()).or_default();
            if row.ledger.is_none() {
                *total = total.wrapping_sub(hash_as_known_to(self.partition, row));
                continue;
            }
            let entry_owner = self.layout.owner(Path::of_stored(&path));
            let mut others = BTreeSet::from_iter(below.holders().chain(entry_owner));
            others.remove(&self.partition);
            for other in others {
                *total = total.wrapping_add(hash_as_known_to(other, row));
            }
        }
    }

    pub(super) fn recover_from_uneven_backup(&mut self, disputed: &BTreeSet<String>) {
        self.disposal.edit().next_step = None;
        for volume in self.disposal.collecting.clone().keys() {
            self.close_queue(volume, &mut Actions::default());
        }
        let is_here = |volume: &&String| self.store.get(DirectoryId::ROOT, volume).is_some();
        self.disputed.edit().extend(disputed.iter().filter(is_here).cloned());
        self.counts = Default::default();
        let all = self.layout.below(EntryId::ROOT).map(|split| (split.row.id, split.row.ledger));
        for (id, ledger) in Vec::from_iter(all) {
            self.store.set_limits(self.directory_of(id), Usage::ZERO);
            // With no room left to grant, the first write that needs some starts a count.
            self.layout.set_ledger(id, ledger.map(|it| Ledger { granted: Usage::MOST, ..it }));
        }
    }

    /// Each directory's ID, with a hash of its path.
    pub(super) fn directory_ids(&self) -> impl Iterator<Item = (u64, u64)> {
        let all = self.store.all_directories();
        all.map(|it| (self.store.directory(it).id().0, self.store.hash_of_path(it)))
            .filter(|&(id, _)| id != QUEUE_ID)
    }

    /// A new ID follows from the old one and the path, so the holders of a split directory agree on it.
    pub(super) fn renumber_directories(&mut self, ambiguous: &BTreeSet<u64>) {
        let mut new_ids = BTreeMap::new();
        for directory in Vec::from_iter(self.store.all_directories()) {
            let old = self.store.directory(directory).id();
            if ambiguous.contains(&old.0) {
                let path = self.store.hash_of_path(directory);
                let hash = xxh3_64_with_seed(&old.0.to_le_bytes(), path);
                let new = EntryId(LEAST_NEW_ID + hash % (MAX_NUMBER - LEAST_NEW_ID));
                self.store.renumber(directory, new);
                new_ids.insert(old, new);
            }
        }
        let new = |id| new_ids.get(&id).copied().unwrap_or(id);
        let renumbered =
            |row: &Row| Row { id: new(row.id), parent: new(row.parent), ..row.clone() };
        self.layout = self.layout.below(EntryId::ROOT).map(|it| renumbered(&it.row)).collect();
    }

    pub(super) fn is_disputed(&self, path: Path<'_>) -> bool {
        let volume = volume_of(path.as_str());
        let has = |name: &str| self.disputed.checked().contains(name);
        !self.disputed.is_empty() && (has(volume) || has(&trash_of(volume)[1..]))
    }
}

fn hash_as_known_to(partition: PartitionId, row: &Row) -> u64 {
    let Row { id, parent, name, ranges, ledger: _ } = row;
    xxh3_64(&codec::encode(&(partition, id, parent, name, ranges.known_to(partition))))
}
