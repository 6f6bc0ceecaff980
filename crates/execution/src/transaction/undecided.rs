//! Bounds the number of transactions whose votes are not yet in the log.
//!
//! A participant must keep resending its vote until it is logged, so the only way to bound the
//! memory of votes is to refuse new transactions. Both participants must refuse the same ones, so
//! the count is part of the global state.
//!
//! It also keeps one tenant from blocking the state machine's shared partition. That
//! partition waits for each transaction's other participant, and so for whatever is queued ahead
//! there, and in turn for whatever *that* waits for. Call a transaction *backlogged* if both of its
//! partitions already had [`SHORT_QUEUE`] of its tenant's, or if it queued behind another tenant
//! that had any backlogged. A tenant with none backlogged has at most that many transactions for
//! each of its partitions, and waits only for others like it, which bounds any chain of waits. So a
//! transaction for the shared partition is admitted only if that holds of every tenant that is ahead
//! of it in its other partition. Often none is, so a tenant can create any number of volumes at once.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use gridlog_protocol::log_format::{MAX_BACKLOGGED_PER_TENANT, MAX_UNDECIDED, SHORT_QUEUE};
use gridlog_protocol::{Participant, PartitionId, Position, Principal};
use serde::{Deserialize, Serialize};

use super::vote::Vote;
use crate::Hasher;

/// The undecided transactions of the whole cluster, by position.
///
/// Invariant: there are at most [`MAX_UNDECIDED`], and `queued` and `backlogged` count their claims.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Undecided {
    transactions: HashMap<Position, Transaction, Hasher>,
    queued: Counts<(Principal, PartitionId)>,
    backlogged: Counts<Principal>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Transaction {
    /// The participant whose vote is in the log, if any.
    voted: Option<Participant>,
    /// Is absent for a transaction of release 0.1, which had no limits for tenants.
    claim: Option<Claim>,
}

/// What a transaction counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    tenant: Principal,
    partitions: [PartitionId; 2],
    is_backlogged: bool,
}

impl Undecided {
    pub fn of_release_0_1(
        votes: impl IntoIterator<Item = (Position, Option<Participant>)>,
    ) -> Undecided {
        let entry = |(position, voted)| (position, Transaction { voted, claim: None });
        Undecided { transactions: votes.into_iter().map(entry).collect(), ..Undecided::default() }
    }

    /// Returns `None` if the tenant's limits leave no room for this transaction.
    pub fn claim(
        &self,
        tenant: Principal,
        partitions: [PartitionId; 2],
        shared: Option<PartitionId>,
    ) -> Option<Claim> {
        let is_long = |partition| self.queued.get((tenant, partition)) >= SHORT_QUEUE;
        if let ([true, _], [_, other]) | ([_, true], [other, _]) =
            (partitions.map(|it| Some(it) == shared), partitions)
        {
            let has_room = !is_long(other) && self.backlogged_in(other).next().is_none();
            return has_room.then_some(Claim { tenant, partitions, is_backlogged: false });
        }
        // Its own tenant is left out, or a backlog would last until the tenant paused.
        let is_behind_others = |partition| self.backlogged_in(partition).any(|it| it != tenant);
        let is_backlogged =
            partitions.into_iter().all(is_long) || partitions.into_iter().any(is_behind_others);
        let has_room = !is_backlogged || self.backlogged.get(tenant) < MAX_BACKLOGGED_PER_TENANT;
        has_room.then_some(Claim { tenant, partitions, is_backlogged })
    }

    /// The tenants that have a transaction in this partition and a backlog anywhere, in any order.
    /// There may be several, since tenants can share a volume and volumes can share a partition.
    fn backlogged_in(&self, partition: PartitionId) -> impl Iterator<Item = Principal> {
        self.backlogged.keys().copied().filter(move |&it| self.queued.get((it, partition)) > 0)
    }

    /// Returns false if the whole table is full.
    pub fn begin(&mut self, position: Position, claim: Option<Claim>) -> bool {
        if self.transactions.len() >= MAX_UNDECIDED {
            return false;
        }
        if let Some(Claim { tenant, partitions, is_backlogged }) = claim {
            partitions.into_iter().for_each(|partition| self.queued.add((tenant, partition)));
            if is_backlogged {
                self.backlogged.add(tenant);
            }
        }
        self.transactions.insert(position, Transaction { voted: None, claim });
        true
    }

    /// Nobody waits once both participants have voted, or either has aborted.
    pub fn on_vote(&mut self, position: Position, participant: Participant, vote: &[u8]) {
        let Entry::Occupied(mut entry) = self.transactions.entry(position) else { return };
        let is_second =
            entry.get_mut().voted.replace(participant).is_some_and(|first| first != participant);
        if (is_second || Vote::is_abort(vote))
            && let Some(Claim { tenant, partitions, is_backlogged }) = entry.remove().claim
        {
            partitions.into_iter().for_each(|partition| self.queued.remove((tenant, partition)));
            if is_backlogged {
                self.backlogged.remove(tenant);
            }
        }
    }
}

/// A multiset. It stores no zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Counts<K: Eq + Hash>(HashMap<K, u32, Hasher>);

impl<K: Eq + Hash> Counts<K> {
    fn get(&self, key: K) -> u32 {
        self.0.get(&key).copied().unwrap_or(0)
    }

    fn keys(&self) -> impl Iterator<Item = &K> {
        self.0.keys()
    }

    fn add(&mut self, key: K) {
        *self.0.entry(key).or_default() += 1;
    }

    fn remove(&mut self, key: K) {
        match self.0.entry(key) {
            Entry::Occupied(mut count) if *count.get() > 1 => *count.get_mut() -= 1,
            Entry::Occupied(last) => _ = last.remove(),
            // Only a damaged checkpoint can lack it.
            Entry::Vacant(_) => {}
        }
    }
}
