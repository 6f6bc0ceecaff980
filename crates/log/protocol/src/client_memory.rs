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

/// The tenants that hold more than their share of the pool for results, sorted.
///
/// What a tenant holds beyond its share is not counted against the others. Otherwise one that
/// overshot before it was stopped would leave no share for anybody.
pub fn over_budget(holdings: &[(Principal, u64)], state_limit_bytes: u64) -> Vec<Principal> {
    let mut by_size = holdings.to_vec();
    by_size.sort_unstable_by_key(|&(_, bytes)| bytes);
    let (mut left_bytes, mut larger) = (state_limit_bytes / RESULTS_POOL_DIVISOR, &by_size[..]);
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
        over_budget(&holdings, 1200 * RESULTS_POOL_DIVISOR).iter().map(|it| it.0).collect()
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
    fn holdings_in_many_partitions_add_up_by_tenant() {
        let holdings = [(2, 10), (1, 5), (2, 20)].map(|(tenant, bytes)| (Principal(tenant), bytes));
        assert_eq!(add_up(holdings), [(Principal(1), 5), (Principal(2), 30)]);
    }
}
