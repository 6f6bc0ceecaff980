//! Makes split volumes safe after the restore of an uneven backup.
//!
//! The partitions of such a backup are as of different positions, so they need not hold one tree.
//!
//! - They may disagree about a volume's layout. A range then has two owners or none, and a
//!   transaction would break an invariant and stop every replica. Such a volume is *disputed*, and
//!   refuses all transactions. What it has can still be read and deleted.
//! - In any split volume, a holder may have escrow that the home partition does not know of, and a
//!   count may wait for a report that was lost. So all escrow is dropped, and counted afresh.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_machine::{PartitionId, codec};
use xxhash_rust::xxh3::xxh3_64;

use super::Namespace;
use crate::api::volume_of;
use crate::layout::{Ledger, Row, SplitDirectory};
use crate::path::Path;
use crate::store::{DirectoryId, EntryId, Usage};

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
        let is_here = |volume: &&String| self.store.get(DirectoryId::ROOT, volume).is_some();
        self.disputed.extend(disputed.iter().filter(is_here).cloned());
        self.counts = Default::default();
        let all = self.layout.below(EntryId::ROOT).map(|split| (split.row.id, split.row.ledger));
        for (id, ledger) in Vec::from_iter(all) {
            self.store.set_limits(self.directory_of(id), Usage::ZERO);
            // With no room left to grant, the first write that needs some starts a count.
            self.layout.set_ledger(id, ledger.map(|it| Ledger { granted: Usage::MOST, ..it }));
        }
    }

    pub(super) fn is_disputed(&self, path: Path<'_>) -> bool {
        !self.disputed.is_empty() && self.disputed.contains(volume_of(path.as_str()))
    }
}

fn hash_as_known_to(partition: PartitionId, row: &Row) -> u64 {
    let Row { id, parent, name, ranges, ledger: _ } = row;
    xxh3_64(&codec::encode(&(partition, id, parent, name, ranges.known_to(partition))))
}
