//! Finds what the partitions of an uneven backup disagree about, and repairs them.
//!
//! The partitions of such a backup are as of different positions. Each is first shown to a
//! [`Comparison`], and then given to the [`Repairs`] that follow from it.

use std::collections::{BTreeMap, BTreeSet};

use crate::StateMachine;

#[derive(Default)]
pub struct Comparison {
    totals: BTreeMap<String, u64>,
    ids: Vec<(u64, u64)>,
    claims: Vec<Vec<u8>>,
}

pub struct Repairs {
    /// See [`add_shared_state`](crate::parts::UnevenRepair::add_shared_state).
    pub disputed: BTreeSet<String>,
    /// See [`add_unique_ids`](crate::parts::UnevenRepair::add_unique_ids).
    ambiguous: BTreeSet<u64>,
    /// See [`claims`](crate::parts::UnevenRepair::claims).
    claims: Vec<Vec<u8>>,
}

impl Comparison {
    pub fn add<S: StateMachine>(&mut self, partition: &S) {
        (S::PARTS.uneven_repair.add_shared_state)(partition, &mut self.totals);
        (S::PARTS.uneven_repair.add_unique_ids)(partition, &mut self.ids);
        self.claims.extend((S::PARTS.uneven_repair.claims)(partition));
    }

    pub fn finish(self) -> Repairs {
        let Comparison { mut totals, mut ids, claims } = self;
        totals.retain(|_, total| *total != 0);
        ids.sort_unstable();
        ids.dedup();
        let repeated = ids.chunk_by(|a, b| a.0 == b.0).filter(|meanings| meanings.len() > 1);
        let ambiguous = repeated.map(|meanings| meanings[0].0).collect();
        Repairs { disputed: totals.into_keys().collect(), ambiguous, claims }
    }
}

impl Repairs {
    pub fn apply<S: StateMachine>(&self, partition: &mut S) {
        (S::PARTS.uneven_repair.reconcile)(partition, &self.disputed);
        (S::PARTS.uneven_repair.settle_claims)(partition, &self.claims);
        if !self.ambiguous.is_empty() {
            (S::PARTS.uneven_repair.replace_ids)(partition, &self.ambiguous);
        }
    }
}
