//! Bounds the memory of all the transactions that are undecided on a shard.
//!
//! A lock queue's limit is for one partition, and a client may name any partitions. So each shard
//! also keeps a ledger of the *footprints* of transactions, and refuses those that do not fit
//! before any participant has stored them. Tenants share the room as they share a lock queue.
//!
//! Every lane keeps the ledger from the log alone, so all decide alike. Only participants can tell
//! that a transaction has committed, so it stays in the ledger until an abort for it is logged. The
//! first participant submits one after the commit point, where it has no other effect.
//!
//! That record would be a third of the cost of a rename. So small transactions first draw on an
//! *allowance*, and enter the ledger only when that is spent. Nothing gives back what they drew, but
//! the allowance is renewed at most once in a timeout. By then all that drew on the one before have
//! timed out.
//!
//! Two shards run a moving partition, and must decide alike for it. So participants are grouped by
//! the [`Pair`] of shards that run them. Both are sent every record that concerns their group.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_machine::Participants;
use gridlog_machine::checked::CheckedMap;
use gridlog_protocol::log_format::{
    FOOTPRINT_ALLOWANCE_DIVISOR, FOOTPRINT_ALLOWANCE_TRIPS, FOOTPRINT_POOL_DIVISOR,
    LARGE_FOOTPRINT_BYTES, LARGEST_COUNTED_LIMIT_BYTES, LEAST_FOOTPRINT_POOL_BYTES,
    MAX_OVERSIZE_FOOTPRINT_BYTES, PARTICIPANT_PARTITION_BYTES, QUEUED_COMMAND_BYTES,
    QUEUED_PARTICIPANT_BYTES, TRANSACTION_TIMEOUT_MS,
};
use gridlog_protocol::{PartitionId, Placement, Position, Principal, ShardId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::outbox::Submission;
use super::oversize::OversizePlace;
use super::timeout::Timeout;

/// The shard that holds a partition, and the one that will hold it. They differ while it moves.
pub(crate) type Pair = [ShardId; 2];

/// Invariant: the pools hold exactly the `charges` of `undecided`, and all were made under the
/// present placement.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Footprints {
    pools: CheckedMap<Pair, Pool>,
    undecided: CheckedMap<Position, Undecided>,
}

/// A transaction, as it is logged.
pub(crate) struct Claim<'a> {
    pub position: Position,
    pub log_ms: u64,
    pub tenant: Principal,
    pub participants: &'a Participants,
    pub command_bytes: usize,
    /// For each participant. See [`gridlog_machine::StateMachine::extra_footprint`].
    pub extra_bytes: usize,
}

/// A shard's memory limit, as it counts for the size of the pool and of the allowance.
#[derive(Clone, Copy)]
pub(crate) struct CountedLimits {
    pub pool_bytes: u64,
    pub allowance_bytes: u64,
}

/// What the ledger has made of a [`Claim`].
#[derive(Default)]
pub(crate) struct Admission {
    /// The pairs whose participants must not take the transaction.
    pub full: Vec<Pair>,
    /// If it is small and has entered the ledger, the participant that must have its end logged.
    pub releaser: Option<PartitionId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Undecided {
    log_ms: u64,
    tenant: Principal,
    participants: Participants,
    charges: Vec<(Pair, u64)>,
}

/// The room of one pair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Pool {
    /// How many pairs divide one shard's room for moving partitions. It is 1 if nothing moves.
    sharers: u64,
    /// The sum over `tenants`, none of which holds zero.
    total_bytes: u64,
    tenants: BTreeMap<Principal, u64>,
    /// One transaction that does not fit is admitted beside the pool, or it could never run.
    oversize: OversizePlace,
    /// How much small transactions have drawn on the allowance, and when that was last renewed.
    drawn_bytes: u64,
    renewed_ms: u64,
}

/// Whether a transaction always enters the ledger.
#[inline]
pub(crate) fn is_large(participants: usize, command_bytes: usize) -> bool {
    participants * bytes_per_participant(participants, command_bytes) > LARGE_FOOTPRINT_BYTES
}

/// What a participant takes if it shares nothing, as after a restart, and is otherwise empty.
#[inline]
fn bytes_per_participant(participants: usize, command_bytes: usize) -> usize {
    let queued = QUEUED_COMMAND_BYTES + QUEUED_PARTICIPANT_BYTES * participants + command_bytes;
    PARTICIPANT_PARTITION_BYTES + queued
}

pub(crate) fn pair_of(placement: &Placement, partition: PartitionId) -> Pair {
    let holder = placement.shard_of(partition);
    [holder, placement.target.as_ref().map_or(holder, |target| target.shard_of(partition))]
}

impl Footprints {
    /// Counts a transaction on `shard`.
    pub fn admit(
        &mut self,
        claim: &Claim<'_>,
        shard: ShardId,
        placement: &Placement,
        limits_of: impl Fn(ShardId) -> CountedLimits,
    ) -> Admission {
        let &Claim { position, log_ms, tenant, participants, command_bytes, extra_bytes } = claim;
        let each = bytes_per_participant(participants.len(), command_bytes) as u64;
        let mut counts = SmallVec::<[(Pair, u64); 2]>::new();
        let pairs = participants.iter().map(|&it| pair_of(placement, it));
        for pair in pairs.filter(|pair| pair.contains(&shard)) {
            match counts.iter_mut().find(|(it, _)| *it == pair) {
                Some((_, count)) => *count += 1,
                None => counts.push((pair, 1)),
            }
        }
        let (mut admission, mut charges) = (Admission::default(), Vec::new());
        for (pair, count) in counts {
            let mut pool = self.pools.get_or_insert_with(pair, || Pool::new(pair, placement));
            // The extra bytes may make a transaction run alone, but must not keep it from ever running.
            let with_extra = count * (each + extra_bytes as u64);
            let bytes = with_extra.min(pool.most_oversize_bytes()).max(count * each);
            let held = limits_of(pair[0]);
            let followed = if pair[1] == pair[0] { held } else { limits_of(pair[1]) };
            let size = pool.size_bytes(held.allowance_bytes.min(followed.allowance_bytes));
            if !claim.is_large() && pool.draw(bytes, size) {
                continue;
            }
            let size = pool.size_bytes(held.pool_bytes.min(followed.pool_bytes));
            let is_widest = || {
                let own = self.undecided.values().filter(|it| it.tenant == tenant);
                own.flat_map(|it| &it.charges).all(|it| it.0 != pair || it.1 < bytes)
            };
            match pool.take(claim, bytes, size, is_widest) {
                true => charges.push((pair, bytes)),
                false => admission.full.push(pair),
            }
        }
        if let Some(&(first, _)) = charges.first() {
            let is_releaser = |&id: &_| !claim.is_large() && pair_of(placement, id) == first;
            admission.releaser = participants.iter().copied().find(is_releaser);
            let participants = participants.clone();
            self.undecided.insert(position, Undecided { log_ms, tenant, participants, charges });
        }
        admission
    }

    pub fn on_abort(&mut self, transaction: Position, now_ms: u64) {
        let Some(ended) = self.undecided.remove(&transaction) else { return };
        for (pair, bytes) in ended.charges {
            let mut pool = self.pools.get_mut(&pair).expect("it was charged");
            if !pool.oversize.give_back(transaction, now_ms - ended.log_ms) {
                pool.give_back(ended.tenant, bytes);
            }
            pool.renew_allowance(ended.log_ms, now_ms);
        }
    }

    /// The abort that takes a transaction out of the ledger, if it is there.
    pub fn release(&self, transaction: Position) -> Option<Submission> {
        self.undecided.get(&transaction).map(|it| Submission::abort(&it.participants, transaction))
    }

    /// Whether half of the allowance of a shard that has reported no limit is spent.
    pub fn wants_larger_allowance(&self) -> bool {
        let allowance_bytes =
            LARGEST_COUNTED_LIMIT_BYTES / FOOTPRINT_POOL_DIVISOR / FOOTPRINT_ALLOWANCE_DIVISOR;
        self.pools.values().any(|pool| pool.drawn_bytes > allowance_bytes / 2)
    }

    pub fn are_intact(&self) -> bool {
        self.pools.is_intact() && self.undecided.is_intact()
    }

    pub fn clear(&mut self) {
        self.pools.clear();
        self.undecided.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.undecided.is_empty()
    }

    /// An abort for each transaction that has been in the ledger for longer than it may take.
    pub(super) fn late_aborts(&self, timeout: Timeout) -> impl Iterator<Item = Submission> {
        let all = self.undecided.iter();
        all.take_while(move |(_, it)| timeout.has_passed_in_any_turn(it.log_ms))
            .map(|(&position, it)| Submission::abort(&it.participants, position))
    }
}

impl Claim<'_> {
    fn is_large(&self) -> bool {
        is_large(self.participants.len(), self.command_bytes)
    }
}

impl Pool {
    fn new(pair: Pair, placement: &Placement) -> Pool {
        let is_moving = |[holder, destination]: Pair| holder != destination;
        let sharers = if is_moving(pair) {
            let all = (0..=u16::MAX).map(|it| pair_of(placement, PartitionId(it)));
            let moving: BTreeSet<Pair> = all.filter(|&it| is_moving(it)).collect();
            let count = |shard| moving.iter().filter(|it| it.contains(&shard)).count() as u64;
            count(pair[0]).max(count(pair[1]))
        } else {
            1
        };
        let (total_bytes, tenants, oversize, drawn_bytes, renewed_ms) = Default::default();
        Pool { sharers, total_bytes, tenants, oversize, drawn_bytes, renewed_ms }
    }

    fn size_bytes(&self, limit_bytes: u64) -> u64 {
        (limit_bytes / FOOTPRINT_POOL_DIVISOR).max(LEAST_FOOTPRINT_POOL_BYTES) / self.sharers
    }

    fn most_oversize_bytes(&self) -> u64 {
        MAX_OVERSIZE_FOOTPRINT_BYTES / self.sharers
    }

    /// Takes a small transaction's footprint from the allowance, if that has enough left.
    fn draw(&mut self, bytes: u64, size: u64) -> bool {
        let fits = self.drawn_bytes + bytes <= size / FOOTPRINT_ALLOWANCE_DIVISOR;
        self.drawn_bytes += if fits { bytes } else { 0 };
        fits
    }

    /// Time alone renews nothing. A transaction ends only by a record that a replica submits, and on a
    /// slow log that takes longer than a timeout. So one that began after the last renewal must have ended.
    /// That took at least a trip through the log, which shows how long a timeout may now be.
    fn renew_allowance(&mut self, began_ms: u64, now_ms: u64) {
        let period_ms = TRANSACTION_TIMEOUT_MS.max((now_ms - began_ms) * FOOTPRINT_ALLOWANCE_TRIPS);
        if began_ms >= self.renewed_ms && now_ms >= self.renewed_ms + period_ms {
            (self.drawn_bytes, self.renewed_ms) = (0, now_ms);
        }
    }

    /// A tenant may hold as much as is still free, which always leaves some for a newcomer.
    ///
    /// Narrower transactions fit sooner, and could keep a wide one out for ever. So the place beside
    /// the pool is for one that `is_widest`: larger than each that its tenant has undecided here.
    /// A small one takes it only if the pool is too small for it.
    fn take(
        &mut self,
        claim: &Claim<'_>,
        bytes: u64,
        size: u64,
        is_widest: impl FnOnce() -> bool,
    ) -> bool {
        let held = *self.tenants.get(&claim.tenant).unwrap_or(&0);
        if (held + bytes) + (self.total_bytes + bytes) <= size {
            self.tenants.insert(claim.tenant, held + bytes);
            self.total_bytes += bytes;
            return true;
        }
        bytes <= self.most_oversize_bytes()
            && (claim.is_large() || bytes > LARGE_FOOTPRINT_BYTES as u64 || 2 * bytes > size)
            && is_widest()
            && self.oversize.take(claim)
    }

    fn give_back(&mut self, tenant: Principal, bytes: u64) {
        let held = self.tenants.get_mut(&tenant).expect("it was charged");
        (*held, self.total_bytes) = (*held - bytes, self.total_bytes - bytes);
        if *held == 0 {
            self.tenants.remove(&tenant);
        }
    }
}
