//! How a replica's memory is shared among tenants. A tenant is all the clients of one [`Principal`].
//!
//! Clients make replicas hold two things on their behalf: sessions, and the results of their writes.
//! Each has a pool, and both pools are shared by the *dynamic threshold* of network switches
//! (Choudhury and Hahne, 1998): a tenant may take more only while it holds less than is left free.
//! One tenant can then have half of a pool, two can have a third each, and there is always some
//! left for a newcomer.
//!
//! The pools are larger than what a full volume leaves free. So on a nearly full shard, tenants keep what
//! they already hold, which is their [`Baseline`], and share much smaller pools for what they add.

use crate::Principal;
use crate::log_format::{MAX_SESSIONS, MIN_SESSIONS, NEWCOMERS_DIVISOR};
use crate::memory::{grace_bytes, is_nearly_full, nearly_full_bytes};

/// Stored results and queued commands may take this fraction of a replica's memory limit.
const RESULTS_POOL_DIVISOR: u64 = 4;
/// On a nearly full shard, sessions may add this fraction of the limit beside the grace, and so may results
/// however little is free. Clients need both in order to delete.
const FULL_SHARD_DIVISOR: u64 = 64;
const LEAST_ADDED_RESULTS_BYTES: u64 = 4 << 20;
/// The copies of the session table may take this fraction of it.
const SESSIONS_POOL_DIVISOR: u64 = 8;
/// What one lane's copy of a session takes, when its hash table has just grown.
pub const BYTES_PER_SESSION: u64 = 192;

/// The bytes that each tenant holds in stored results and queued commands, sorted by tenant.
pub type Holdings = Vec<(Principal, u64)>;

/// Adds up the holdings of each tenant.
pub fn add_up(holdings: impl IntoIterator<Item = (Principal, u64)>) -> Holdings {
    let mut all: Vec<_> = holdings.into_iter().collect();
    all.sort_unstable_by_key(|&(tenant, _)| tenant);
    let total = |same: &[(Principal, u64)]| (same[0].0, same.iter().map(|it| it.1).sum());
    all.chunk_by(|a, b| a.0 == b.0).map(total).collect()
}

/// What tenants held when the shard became nearly full. One tenant that fills its volume must not put
/// the others over their budgets, so only what they have added since counts against the small pools.
#[derive(Clone, Debug)]
pub struct Baseline {
    holdings: Holdings,
    sessions: u32,
    /// A ceiling on the session table, so that a restart does not raise it.
    most_sessions: u32,
}

/// One measurement of a replica, with the limit that its shard goes by.
#[derive(Clone, Copy, Debug)]
pub struct Held<'a> {
    pub limit_bytes: u64,
    pub state_bytes: u64,
    pub holdings: &'a [(Principal, u64)],
    pub sessions: u32,
    pub lanes: usize,
}

impl Baseline {
    fn of(held: Held<'_>) -> Baseline {
        Baseline {
            holdings: held.holdings.to_vec(),
            sessions: held.sessions,
            most_sessions: MAX_SESSIONS,
        }
    }

    /// The baseline of a replica that has just loaded its state, and so did not see the shard fill.
    ///
    /// Sessions count as added if they can have taken the shard beyond nearly full, up to as many as the
    /// grace pays for. So they stop no volume that they did not stop before, and no tenant loses its share.
    /// `most_sessions` is the capacity that the log records for this replica.
    pub fn after_load(held: Held<'_>, most_sessions: u32) -> Baseline {
        let beyond_bytes = held.state_bytes.saturating_sub(nearly_full_bytes(held.limit_bytes));
        let added_bytes = beyond_bytes.min(grace_bytes(held.limit_bytes) / 2);
        let added = (added_bytes / BYTES_PER_SESSION / held.lanes as u64) as u32;
        Baseline {
            sessions: held.sessions.saturating_sub(added),
            most_sessions,
            ..Baseline::of(held)
        }
    }

    /// Follows a measurement. Results that a tenant has freed become free memory, which anybody may take.
    pub fn update(&mut self, held: Held<'_>) {
        if is_nearly_full(held.state_bytes, held.limit_bytes) {
            let lower = |&(tenant, bytes): &_| (tenant, self.bytes_of(tenant).min(bytes));
            self.holdings = held.holdings.iter().map(lower).collect();
        } else {
            *self = Baseline::of(held);
        }
    }

    /// The tenants whose writes must be refused, sorted. A stopped volume's refusals are results too, so
    /// the results that are added may take only half of the free memory.
    pub fn over_budget(&self, held: Held<'_>) -> Vec<Principal> {
        let Held { limit_bytes, state_bytes, holdings, .. } = held;
        let beyond =
            |&(tenant, bytes): &(_, u64)| (tenant, bytes.saturating_sub(self.bytes_of(tenant)));
        let added: Holdings = holdings.iter().map(beyond).collect();
        let added_bytes: u64 = added.iter().map(|&(_, bytes)| bytes).sum();
        let free_bytes = limit_bytes.saturating_sub(state_bytes.saturating_sub(added_bytes));
        let least_bytes = (limit_bytes / FULL_SHARD_DIVISOR).min(grace_bytes(limit_bytes));
        let pool_bytes = (free_bytes / 2).max(least_bytes).max(LEAST_ADDED_RESULTS_BYTES);
        let mut tenants = over_budget(holdings, limit_bytes / RESULTS_POOL_DIVISOR);
        tenants.extend(over_budget(&added, pool_bytes));
        tenants.sort_unstable();
        tenants.dedup();
        tenants
    }

    /// How large the session table may be, as far as the free memory decides that.
    pub fn most_sessions(&self, held: Held<'_>) -> u32 {
        if !is_nearly_full(held.state_bytes, held.limit_bytes) {
            return MAX_SESSIONS;
        }
        let pool_bytes = grace_bytes(held.limit_bytes) + held.limit_bytes / FULL_SHARD_DIVISOR;
        // One tenant may have opened them all, and it gets half of what is not kept for newcomers.
        let (twice, parts) = (2 * u64::from(self.sessions), u64::from(NEWCOMERS_DIVISOR));
        let sessions =
            twice * parts / (parts - 1) + pool_bytes / BYTES_PER_SESSION / held.lanes as u64;
        sessions.max(MIN_SESSIONS.into()).min(self.most_sessions.into()) as u32
    }

    /// How much of the added sessions is charged to the grace, and so leaves the free memory to the volumes.
    /// Every shard holds the table, so refusing those sessions would let one full shard turn away the
    /// clients of all.
    pub fn bytes_in_grace(&self, held: Held<'_>) -> u64 {
        let added = u64::from(held.sessions.saturating_sub(self.sessions));
        (added * BYTES_PER_SESSION * held.lanes as u64).min(grace_bytes(held.limit_bytes) / 2)
    }

    fn bytes_of(&self, tenant: Principal) -> u64 {
        let found = self.holdings.binary_search_by_key(&tenant, |&(it, _)| it);
        found.map_or(0, |index| self.holdings[index].1)
    }
}

/// The tenants that hold more than their share of the pool for results, sorted.
///
/// What a tenant holds beyond its share is not counted against the others. Otherwise one that
/// overshot before it was stopped would leave no share for anybody.
pub fn over_budget(holdings: &[(Principal, u64)], pool_bytes: u64) -> Vec<Principal> {
    let mut by_size = holdings.to_vec();
    by_size.sort_unstable_by_key(|&(_, bytes)| bytes);
    let (mut left_bytes, mut larger) = (pool_bytes, &by_size[..]);
    // If those that remain all had an equal share, one more such share would be free.
    while let [(_, bytes), rest @ ..] = larger
        && *bytes <= left_bytes / (larger.len() as u64 + 1)
    {
        (left_bytes, larger) = (left_bytes - bytes, rest);
    }
    let mut tenants: Vec<_> = larger.iter().map(|&(tenant, _)| tenant).collect();
    tenants.sort_unstable();
    tenants
}

/// How many sessions a replica has room for, if each of its lanes keeps a copy of the table.
pub fn session_capacity(state_limit_bytes: u64, lanes: usize) -> u32 {
    let sessions = state_limit_bytes / SESSIONS_POOL_DIVISOR / BYTES_PER_SESSION / lanes as u64;
    sessions.clamp(MIN_SESSIONS.into(), MAX_SESSIONS.into()) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The indexes of the tenants that are over budget in a pool of 1,200 bytes.
    fn over(sizes: &[u64]) -> Vec<u64> {
        let holdings = add_up((0..).map(Principal).zip(sizes.iter().copied()));
        over_budget(&holdings, 1200).iter().map(|it| it.0).collect()
    }

    #[test]
    fn one_tenant_may_have_half_of_the_pool_and_two_a_third_each() {
        assert_eq!([over(&[600]), over(&[400, 400])], [[]; 2]);
        assert_eq!(over(&[601]), [0]);
        assert_eq!(over(&[401, 401]), [0, 1]);
        assert_eq!(over(&[551, 100]), [0]);
    }

    #[test]
    fn tenants_that_overshoot_the_whole_pool_leave_the_others_an_equal_share() {
        assert_eq!(over(&[1 << 30, 240, 1 << 30, 1 << 30]), [0, 2, 3]);
    }

    const LIMITS: [u64; 5] = [64 << 20, 128 << 20, 256 << 20, 768 << 20, 20 << 30];
    const TENANT: Principal = Principal(1);

    fn held(limit_bytes: u64, state_bytes: u64) -> Held<'static> {
        Held { limit_bytes, state_bytes, holdings: &[], sessions: 0, lanes: 1 }
    }

    #[test]
    fn the_results_sessions_and_feed_of_a_full_volume_leave_room_for_a_small_one() {
        use crate::PartitionId;
        use crate::memory::{Restriction, Usage};

        for limit in LIMITS {
            let small = limit * 3 / 100;
            let full = (limit - small) / 17 * 16;
            let baseline = Baseline::of(held(limit, full + small));
            let is_refused = |&bytes: &u64| {
                let now =
                    Held { holdings: &[(TENANT, bytes)], ..held(limit, full + small + bytes) };
                baseline.over_budget(now) == [TENANT]
            };
            let results = (0..).step_by(4096).find(is_refused).unwrap();
            let before = held(limit, full + small);
            let sessions = baseline.most_sessions(before).min(session_capacity(limit, 1)) / 2;
            let added_bytes = results + u64::from(sessions) * BYTES_PER_SESSION + limit / 64;
            let accounts = vec![(PartitionId(1), full), (PartitionId(2), small)];
            let usage = Usage { state_bytes: full + small + added_bytes, accounts };
            let now = Held { sessions, ..held(limit, usage.state_bytes) };
            let loaded = Baseline::after_load(now, baseline.most_sessions(now));
            assert!(loaded.most_sessions(now) <= baseline.most_sessions(now));
            for baseline in [baseline, loaded] {
                let in_grace = baseline.bytes_in_grace(now);
                let restriction = usage.restriction_beside(in_grace, limit, &Restriction::None);
                assert!(!restriction.stops(PartitionId(2)), "under {limit}, from {baseline:?}");
            }
        }
    }

    #[test]
    fn a_tenant_keeps_its_results_and_may_add_sessions_when_another_fills_the_shard() {
        for limit in LIMITS {
            let (holdings, sessions) = (&[(TENANT, limit / 9)], 10_000);
            let mut baseline = Baseline::of(held(limit, 0));
            baseline.update(Held { holdings, sessions, ..held(limit, limit / 2) });
            let full = Held { holdings, sessions, ..held(limit, limit / 100 * 97) };
            baseline.update(full);
            for baseline in [baseline, Baseline::after_load(full, MAX_SESSIONS)] {
                assert_eq!(baseline.over_budget(full), []);
                let capacity = baseline.most_sessions(full);
                assert!((capacity - capacity / NEWCOMERS_DIVISOR) / 2 > sessions + 1000);
            }
        }
    }

    #[test]
    fn the_pool_for_results_is_a_quarter_of_the_limit_on_a_half_full_shard() {
        for limit in LIMITS {
            let baseline = Baseline::of(held(limit, limit / 2));
            let is_refused = |bytes| {
                let now = Held { holdings: &[(TENANT, bytes)], ..held(limit, limit / 2 + bytes) };
                baseline.over_budget(now) == [TENANT]
            };
            assert_eq!([limit / 8, limit / 8 + 1].map(is_refused), [false, true]);
        }
    }

    #[test]
    fn holdings_in_many_partitions_add_up_by_tenant() {
        let holdings = [(2, 10), (1, 5), (2, 20)].map(|(tenant, bytes)| (Principal(tenant), bytes));
        assert_eq!(add_up(holdings), [(Principal(1), 5), (Principal(2), 30)]);
    }
}
