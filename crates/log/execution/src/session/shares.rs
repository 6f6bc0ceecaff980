//! Who may open another session: the size of the table, and each tenant's share of it.
//!
//! The size follows the replicas' memory, which is a setting of each node and so must not decide a
//! result directly. Each replica therefore logs what it has room for, and the least is the limit.

use std::collections::BTreeMap;

use gridlog_machine::alteration;
use gridlog_protocol::log_format::{FEW_SESSIONS, MAX_SESSIONS, MIN_SESSIONS, NEWCOMERS_DIVISOR};
use gridlog_protocol::{Membership, NodeId, Principal, Role};
use serde::{Deserialize, Serialize};

/// The count of open sessions for each tenant, and the limit on their total.
///
/// Invariant: `open` is the sum of `by_tenant`, which has no zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shares {
    by_tenant: BTreeMap<Principal, u32>,
    open: u32,
    /// Every replica, with how many sessions it has room for.
    capacities: BTreeMap<NodeId, u32>,
    /// The smallest of `capacities`, or `None` if that is empty.
    capacity: Option<u32>,
    refused: u64,
}

impl Shares {
    /// Counts one more session for `tenant`, if it holds fewer than are still free. Part of the
    /// table is reserved for tenants with few sessions. Returns false if the session is refused.
    pub fn try_take(&mut self, tenant: Principal) -> bool {
        let (held, capacity) = (self.by_tenant.get(&tenant).copied().unwrap_or(0), self.capacity());
        let set_aside = if held < FEW_SESSIONS { 0 } else { capacity / NEWCOMERS_DIVISOR };
        let has_room = held < capacity.saturating_sub(self.open + set_aside);
        match has_room {
            true => self.take(tenant),
            false => self.refused += 1,
        }
        has_room
    }

    pub fn take(&mut self, tenant: Principal) {
        *self.by_tenant.entry(tenant).or_default() += 1;
        self.open += 1;
    }

    pub fn give_back(&mut self, tenant: Principal) {
        let Some(held) = self.by_tenant.get_mut(&tenant) else {
            return alteration::report("a session's tenant has no count of sessions");
        };
        (*held, self.open) = (*held - 1, self.open - 1);
        if *held == 0 {
            self.by_tenant.remove(&tenant);
        }
    }

    /// Follows a change of membership. A new replica is assumed to have the largest capacity until
    /// it logs its own.
    pub fn on_membership(&mut self, membership: &Membership) {
        let known = |replica| (replica, self.capacity_of(replica).unwrap_or(MAX_SESSIONS));
        self.capacities = membership.with_role(Role::Replica).map(known).collect();
        self.capacity = self.capacities.values().copied().min();
    }

    /// Records a replica's capacity. A lower one refuses new sessions, and closes no existing ones.
    pub fn set_capacity(&mut self, replica: NodeId, sessions: u32) {
        let sessions = sessions.clamp(MIN_SESSIONS, MAX_SESSIONS);
        self.capacities.entry(replica).and_modify(|capacity| *capacity = sessions);
        self.capacity = self.capacities.values().copied().min();
    }

    /// Whether the counts are those of sessions with these owners.
    pub fn are_of(&self, owners: impl Iterator<Item = Principal>) -> bool {
        let mut counted = Shares::default();
        owners.for_each(|tenant| counted.take(tenant));
        (counted.open, &counted.by_tenant) == (self.open, &self.by_tenant)
    }

    pub fn capacity(&self) -> u32 {
        self.capacity.unwrap_or(MAX_SESSIONS)
    }

    pub fn capacity_of(&self, replica: NodeId) -> Option<u32> {
        self.capacities.get(&replica).copied()
    }

    pub fn refused(&self) -> u64 {
        self.refused
    }

    pub fn tenants(&self) -> usize {
        self.by_tenant.len()
    }
}
