//! Finds what the partitions of an uneven backup disagree about, and repairs them.
//!
//! The partitions of such a backup are as of different positions. Each is first shown to a
//! [`Comparison`]. If anything is disputed, each is shown to the [`Settlement`] too. Last, each is given
//! to the [`Repairs`] that follow from those.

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

/// For each ID that stands for several things, and the hash of one of them, that thing's new ID.
pub type NewIds = BTreeMap<(u64, u64), Position>;

/// One partition's share of the positions that no command has had or will have. All later commands' are greater.
///
/// The shares are interleaved, so hosts that repair the partitions in different orders give out the same.
pub struct Unused(Position);

impl Unused {
    const PARTITIONS: u64 = 1 << u16::BITS;

    fn of(partition: PartitionId, last_unused: Position) -> Unused {
        Unused(Position(last_unused.0 - u64::from(partition.0)))
    }

    pub fn take(&mut self) -> Position {
        let next = Position(self.0.0 - Unused::PARTITIONS);
        std::mem::replace(&mut self.0, next)
    }
}

/// What the partitions disagree about, and all that is needed to settle it.
struct Verdict {
    /// See [`add_shared_state`](crate::parts::UnevenRepair::add_shared_state).
    disputed: BTreeSet<String>,
    /// See [`add_unique_ids`](crate::parts::UnevenRepair::add_unique_ids).
    ambiguous: Vec<(u64, u64)>,
    /// See [`claims`](crate::parts::UnevenRepair::claims).
    claims: Vec<Vec<u8>>,
}

/// Lists the items of disputed things anew, as they are once the claims are settled. Settling may drop an
/// item's copy or leave it out of reach, and such a copy must not displace one that can be used.
pub struct Settlement {
    verdict: Verdict,
    inventory: Inventory,
}

pub struct Repairs {
    verdict: Verdict,
    new_ids: NewIds,
    /// The highest position that neither a duplicate nor a new ID has taken.
    last_unused: Position,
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

    pub fn finish(self) -> Settlement {
        let Comparison { mut totals, mut ids, claims, mut inventory } = self;
        totals.retain(|_, total| *total != 0);
        ids.sort_unstable();
        ids.dedup();
        let repeated = ids.chunk_by(|a, b| a.0 == b.0).filter(|meanings| meanings.len() > 1);
        let ambiguous = repeated.flatten().copied().collect();
        let disputed = BTreeSet::from_iter(totals.into_keys());
        inventory.remove(&disputed);
        Settlement { verdict: Verdict { disputed, ambiguous, claims }, inventory }
    }
}

impl Verdict {
    fn settle<S: StateMachine>(&self, partition: &mut S, mut unused: Unused) {
        (S::PARTS.uneven_repair.reconcile)(partition, &self.disputed);
        (S::PARTS.uneven_repair.settle_claims)(partition, &self.claims, &mut unused);
    }
}

impl Settlement {
    /// If not, no partition need be [added](Self::add).
    pub fn has_disputes(&self) -> bool {
        !self.verdict.disputed.is_empty()
    }

    /// Takes a copy of what the [`Comparison`] was shown, and changes it. It must then be thrown away.
    pub fn add<S: StateMachine>(&mut self, id: PartitionId, as_of: Position, copy: &mut S) {
        // The copy is thrown away, so its new IDs need only differ from all true ones.
        self.verdict.settle(copy, Unused::of(id, Position(u64::MAX >> 1)));
        for items in (S::PARTS.uneven_repair.items)(copy) {
            if self.verdict.disputed.contains(&*items.group) {
                self.inventory.add(id, as_of, items);
            }
        }
    }

    /// `last_unused` lies far beyond the end of the backup's log, and before the start of the restored one.
    pub fn finish(self, last_unused: Position) -> Repairs {
        let Settlement { verdict, inventory } = self;
        let duplicates = inventory.duplicates(&verdict.disputed, last_unused);
        let report = Disputed { names: verdict.disputed.clone(), repairs: Vec::new() };
        let taken: usize = duplicates.values().map(Vec::len).sum();
        let mut unused = (0..=last_unused.0 - taken as u64).rev().map(Position);
        let new_ids = verdict.ambiguous.iter().copied().zip(&mut unused).collect();
        let last_unused =
            unused.next().expect("a generation has more positions than memory has items");
        Repairs { verdict, new_ids, last_unused, duplicates, report }
    }
}

impl Repairs {
    pub fn apply<S: StateMachine>(&mut self, id: PartitionId, partition: &mut S) {
        self.verdict.settle(partition, Unused::of(id, self.last_unused));
        let duplicates = self.duplicates.remove(&id).unwrap_or_default();
        (S::PARTS.uneven_repair.resolve_duplicates)(partition, &duplicates, &mut self.report);
        if !self.new_ids.is_empty() {
            (S::PARTS.uneven_repair.replace_ids)(partition, &self.new_ids);
        }
    }

    pub fn into_report(self) -> Disputed {
        self.report
    }
}
