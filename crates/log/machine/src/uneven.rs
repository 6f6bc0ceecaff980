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
    /// See [`StateMachine::add_shared_state`].
    pub disputed: BTreeSet<String>,
    /// See [`StateMachine::add_unique_ids`].
    ambiguous: BTreeSet<u64>,
    /// See [`StateMachine::claims`].
    claims: Vec<Vec<u8>>,
}

impl Comparison {
    pub fn add(&mut self, partition: &impl StateMachine) {
        partition.add_shared_state(&mut self.totals);
        partition.add_unique_ids(&mut self.ids);
        self.claims.extend(partition.claims());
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
    pub fn apply(&self, partition: &mut impl StateMachine) {
        partition.reconcile(&self.disputed);
        partition.settle_claims(&self.claims);
        if !self.ambiguous.is_empty() {
            partition.replace_ids(&self.ambiguous);
        }
    }
}
