//! How a replica's memory is shared among tenants. A tenant is all the clients of one [`Principal`].
//!
//! Clients make replicas hold two things on their behalf: sessions, and the results of their writes.
//! Each has a pool, and both pools are shared by the *dynamic threshold* of network switches
//! (Choudhury and Hahne, 1998): a tenant may take more only while it holds less than is left free.
//! One tenant can then have half of a pool, two can have a third each, and there is always some
//! left for a newcomer.

use crate::Principal;
use crate::log_format::{MAX_SESSIONS, MIN_SESSIONS};

/// Stored results and queued commands may take this fraction of a replica's memory limit.
const RESULTS_POOL_DIVISOR: u64 = 4;
/// They keep this fraction of it however full the shard is, or the bytes below if those are more, so
/// that deletes go on.
const LEAST_RESULTS_POOL_DIVISOR: u64 = 64;
const LEAST_RESULTS_POOL_BYTES: u64 = 8 << 20;
/// The copies of the session table may take this fraction of it.
const SESSIONS_POOL_DIVISOR: u64 = 8;
/// What one lane's copy of a session takes, when its hash table has just grown.
const BYTES_PER_SESSION: u64 = 192;

/// The bytes that each tenant holds in stored results and queued commands, sorted by tenant.
pub type Holdings = Vec<(Principal, u64)>;

/// Adds up the holdings of each tenant.
pub fn add_up(holdings: impl IntoIterator<Item = (Principal, u64)>) -> Holdings {
    let mut all: Vec<_> = holdings.into_iter().collect();
    all.sort_unstable_by_key(|&(tenant, _)| tenant);
    let total = |same: &[(Principal, u64)]| (same[0].0, same.iter().map(|it| it.1).sum());
    all.chunk_by(|a, b| a.0 == b.0).map(total).collect()
}

/// The size of the pool for results, when all the state but those takes `other_bytes`.
///
/// A stopped volume's refusals are results too. So the pool is at most half of the memory that the rest
/// leaves, and the other half stays free for smaller volumes.
pub fn results_pool_bytes(state_limit_bytes: u64, other_bytes: u64) -> u64 {
    let least = LEAST_RESULTS_POOL_BYTES.max(state_limit_bytes / LEAST_RESULTS_POOL_DIVISOR);
    let half_of_free = state_limit_bytes.saturating_sub(other_bytes) / 2;
    half_of_free.max(least).min(state_limit_bytes / RESULTS_POOL_DIVISOR)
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

    #[test]
    fn the_results_of_a_full_volume_leave_room_for_a_small_one() {
        use crate::PartitionId;
        use crate::memory::{Restriction, Usage};

        for limit in [64 << 20, 768 << 20, 20 << 30] {
            assert_eq!(results_pool_bytes(limit, limit / 2), limit / 4);
            let (full, small) = (limit / 17 * 16, limit / 100);
            let full = full + results_pool_bytes(limit, full + small) / 2;
            let accounts = vec![(PartitionId(1), full), (PartitionId(2), small)];
            let usage = Usage { state_bytes: full + small, accounts };
            assert!(!usage.restriction(limit, &Restriction::None).stops(PartitionId(2)));
        }
    }

    #[test]
    fn holdings_in_many_partitions_add_up_by_tenant() {
        let holdings = [(2, 10), (1, 5), (2, 20)].map(|(tenant, bytes)| (Principal(tenant), bytes));
        assert_eq!(add_up(holdings), [(Principal(1), 5), (Principal(2), 30)]);
    }
}
