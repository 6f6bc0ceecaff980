//! Finds what the partitions of an uneven backup disagree about, and repairs them.
//!
//! The partitions of such a backup are as of different positions. Each is first shown to a
//! [`Comparison`], and then given to the [`Repairs`] that follow from it.

mod copies;

use std::collections::{BTreeMap, BTreeSet};

use self::copies::Inventory;
pub use self::copies::{Duplicate, Items};
use crate::{PartitionId, Position, StateMachine};

#[derive(Default)]
pub struct Comparison {
    totals: BTreeMap<String, u64>,
    ids: Vec<(u64, u64)>,
    claims: Vec<Vec<u8>>,
    inventory: Inventory,
}

/// What the operator is told about the disagreements in an uneven backup.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Disputed {
    /// The things that stay disputed.
    pub names: BTreeSet<String>,
    /// A sentence for each repair that the operator may have to act on.
    pub repairs: Vec<String>,
}

pub struct Repairs {
    /// See [`add_shared_state`](crate::parts::UnevenRepair::add_shared_state).
    disputed: BTreeSet<String>,
    /// See [`add_unique_ids`](crate::parts::UnevenRepair::add_unique_ids).
    ambiguous: BTreeSet<u64>,
    /// See [`claims`](crate::parts::UnevenRepair::claims).
    claims: Vec<Vec<u8>>,
    duplicates: BTreeMap<PartitionId, Vec<Duplicate>>,
    report: Disputed,
}

impl Comparison {
    /// `as_of` is the position at which the partition's shard ends.
    pub fn add<S: StateMachine>(&mut self, id: PartitionId, as_of: Position, partition: &S) {
        for items in (S::PARTS.uneven_repair.items)(partition) {
            self.inventory.add(id, as_of, items);
        }
        (S::PARTS.uneven_repair.add_shared_state)(partition, &mut self.totals);
        (S::PARTS.uneven_repair.add_unique_ids)(partition, &mut self.ids);
        self.claims.extend((S::PARTS.uneven_repair.claims)(partition));
    }

    /// `last_unused` lies far beyond the end of the backup's log, and before the start of the restored one.
    pub fn finish(self, last_unused: Position) -> Repairs {
        let Comparison { mut totals, mut ids, claims, inventory } = self;
        totals.retain(|_, total| *total != 0);
        ids.sort_unstable();
        ids.dedup();
        let repeated = ids.chunk_by(|a, b| a.0 == b.0).filter(|meanings| meanings.len() > 1);
        let ambiguous = repeated.map(|meanings| meanings[0].0).collect();
        let (disputed, duplicates) =
            (BTreeSet::from_iter(totals.into_keys()), inventory.duplicates(last_unused));
        let report = Disputed { names: disputed.clone(), repairs: Vec::new() };
        Repairs { disputed, ambiguous, claims, duplicates, report }
    }
}

impl Repairs {
    pub fn apply<S: StateMachine>(&mut self, id: PartitionId, partition: &mut S) {
        (S::PARTS.uneven_repair.reconcile)(partition, &self.disputed);
        (S::PARTS.uneven_repair.settle_claims)(partition, &self.claims);
        let duplicates = self.duplicates.remove(&id).unwrap_or_default();
        (S::PARTS.uneven_repair.resolve_duplicates)(partition, &duplicates, &mut self.report);
        if !self.ambiguous.is_empty() {
            (S::PARTS.uneven_repair.replace_ids)(partition, &self.ambiguous);
        }
    }

    pub fn into_report(self) -> Disputed {
        self.report
    }
}
