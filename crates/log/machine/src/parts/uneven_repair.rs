//! The part that repairs an [uneven](crate::uneven) backup.

use std::collections::{BTreeMap, BTreeSet};

use super::Parts;
use crate::StateMachine;
use crate::uneven::{Disputed, Duplicate, Items, NewIds, Unused};

/// Makes partitions agree again when they are restored as of different positions. A machine needs
/// this part only if it has an invariant that spans partitions.
pub trait UnevenRepair: StateMachine {
    /// Adds a number to the total of each named thing that this partition shares with others. Over all
    /// partitions, the wrapping sum must be zero exactly if they agree about that thing.
    ///
    /// It is called only to restore an *uneven* backup, whose partitions are as of different
    /// positions. A transaction may then have committed in some of its participants and not in others.
    fn add_shared_state(&self, _totals: &mut BTreeMap<String, u64>) {}

    /// Makes a partition of an uneven backup safe to run beside the others. `disputed` names the
    /// things whose totals were not zero. Messages that had been delivered to only some are lost.
    fn reconcile(&mut self, _disputed: &BTreeSet<String>) {}

    /// Describes this partition's share of what it holds together with others, if it has any. The
    /// totals show only that partitions disagree, and this is for deciding which is right.
    fn claims(&self) -> Option<Vec<u8>> {
        None
    }

    /// Is given the [`claims`](Self::claims) of all partitions of an uneven backup, after
    /// [`reconcile`](Self::reconcile). Whatever it has to make up takes its ID or version from `unused`.
    fn settle_claims(&mut self, _claims: &[Vec<u8>], _unused: &mut Unused) {}

    /// Lists the IDs that must be unique across partitions, each with a hash of what it stands for.
    /// In an uneven backup, something that was being moved may be in two places under one ID.
    fn add_unique_ids(&self, _ids: &mut Vec<(u64, u64)>) {}

    /// Replaces the IDs that stand for more than one thing in an uneven backup.
    fn replace_ids(&mut self, _new_ids: &NewIds) {}

    /// Lists the items that only one partition may have. It is for those that are too many for
    /// [`add_unique_ids`](Self::add_unique_ids), or of which one copy must keep its ID.
    ///
    /// If anything is disputed, it is called again after [`settle_claims`](Self::settle_claims). It should
    /// then leave out the items that no request can reach.
    fn items(&self) -> Vec<Items> {
        Vec::new()
    }

    /// Is given those of this partition's [`items`](Self::items) of which another copy is the original,
    /// and may change what the operator is told. It is called for every partition, after
    /// [`settle_claims`](Self::settle_claims) and before [`replace_ids`](Self::replace_ids).
    fn resolve_duplicates(&mut self, _duplicates: &[Duplicate], _report: &mut Disputed) {}
}

/// The methods of [`UnevenRepair`], as the log calls them.
#[allow(clippy::type_complexity, reason = "each field has the signature of its method")]
pub struct RepairCalls<S> {
    pub add_shared_state: fn(&S, &mut BTreeMap<String, u64>),
    pub reconcile: fn(&mut S, &BTreeSet<String>),
    pub claims: fn(&S) -> Option<Vec<u8>>,
    pub settle_claims: fn(&mut S, &[Vec<u8>], &mut Unused),
    pub add_unique_ids: fn(&S, &mut Vec<(u64, u64)>),
    pub replace_ids: fn(&mut S, &NewIds),
    pub items: fn(&S) -> Vec<Items>,
    pub resolve_duplicates: fn(&mut S, &[Duplicate], &mut Disputed),
}

impl<S: StateMachine> RepairCalls<S> {
    pub(super) const ABSENT: Self = RepairCalls {
        add_shared_state: |_, _| {},
        reconcile: |_, _| {},
        claims: |_| None,
        settle_claims: |_, _, _| {},
        add_unique_ids: |_, _| {},
        replace_ids: |_, _| {},
        items: |_| Vec::new(),
        resolve_duplicates: |_, _, _| {},
    };
}

impl<S: UnevenRepair> Parts<S> {
    /// Adds the machine's [`UnevenRepair`].
    pub const fn with_uneven_repair(mut self) -> Self {
        self.uneven_repair = RepairCalls {
            add_shared_state: S::add_shared_state,
            reconcile: S::reconcile,
            claims: S::claims,
            settle_claims: S::settle_claims,
            add_unique_ids: S::add_unique_ids,
            replace_ids: S::replace_ids,
            items: S::items,
            resolve_duplicates: S::resolve_duplicates,
        };
        self
    }
}
