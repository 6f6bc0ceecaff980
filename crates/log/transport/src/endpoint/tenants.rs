//! Client connections, grouped by the tenant that they belong to.
//!
//! A tenant is the principal of a certificate. Whatever an endpoint shares out (turns at being
//! read, buffers and file descriptors) it shares between tenants first, and only then between one
//! tenant's connections. So opening more connections gains a tenant nothing.

use std::collections::BTreeSet;
use std::time::Instant;

use foldhash::{HashMap, HashSet};
use gridlog_flow::FairQueue;
use gridlog_protocol::{ConnId, Principal};

use super::connection::Key;

/// A tenant is forgotten once it has no connection.
#[derive(Default)]
pub struct Tenants {
    tenants: HashMap<Principal, Tenant>,
    /// The connections that have requests to be served. Some may have closed since.
    pub waiting: FairQueue<Principal, Waiting>,
    held_bytes: usize,
    /// Those that have gone over their own limits since they were last looked at.
    over_limit: BTreeSet<Principal>,
}

#[derive(Default)]
struct Tenant {
    /// On its buffers. Without one, only the limit on all clients together applies.
    limit_bytes: Option<usize>,
    connections: HashSet<Key>,
    held_bytes: usize,
}

impl Tenant {
    fn is_over_limit(&self) -> bool {
        self.limit_bytes.is_some_and(|limit| self.held_bytes > limit)
    }
}

#[derive(Clone, Copy)]
pub struct Waiting {
    pub key: Key,
    /// Keys are reused, so this tells whether it is still the same connection.
    pub conn: ConnId,
    pub since: Instant,
}

impl Tenants {
    pub fn add(&mut self, tenant: Principal, key: Key) {
        self.tenants.entry(tenant).or_default().connections.insert(key);
    }

    pub fn set_limit(&mut self, tenant: Principal, limit_bytes: Option<usize>) {
        self.get(tenant).limit_bytes = limit_bytes;
    }

    /// The connection was last counted as holding `held_bytes`.
    pub fn remove(&mut self, tenant: Principal, key: Key, held_bytes: usize) {
        self.recount(tenant, held_bytes, 0);
        self.get(tenant).connections.remove(&key);
        self.forget_if_gone(tenant);
    }

    /// One of the tenant's connections held `before` bytes, and now holds `after`.
    pub fn recount(&mut self, tenant: Principal, before: usize, after: usize) {
        if before != after {
            self.held_bytes = self.held_bytes + after - before;
            let entry = self.get(tenant);
            entry.held_bytes = entry.held_bytes + after - before;
            if entry.is_over_limit() && after > before {
                self.over_limit.insert(tenant);
            }
        }
    }

    /// A tenant that holds more than it may, and its limit.
    pub fn take_over_limit(&mut self) -> Option<(Principal, usize)> {
        loop {
            let principal = self.over_limit.pop_first()?;
            if let Some(tenant) = self.tenants.get(&principal).filter(|it| it.is_over_limit()) {
                return Some((principal, tenant.limit_bytes?));
            }
        }
    }

    /// The buffers of all clients together.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Each tenant, the size of its buffers, and its connections.
    pub fn holdings(&self) -> impl Iterator<Item = (Principal, usize, &HashSet<Key>)> {
        self.tenants.iter().map(|(&id, tenant)| (id, tenant.held_bytes, &tenant.connections))
    }

    pub fn connection_count(&self, tenant: Principal) -> usize {
        self.tenants.get(&tenant).map_or(0, |tenant| tenant.connections.len())
    }

    fn get(&mut self, tenant: Principal) -> &mut Tenant {
        self.tenants.get_mut(&tenant).expect("a tenant with a connection is known")
    }

    fn forget_if_gone(&mut self, principal: Principal) {
        let tenant = self.get(principal);
        if tenant.connections.is_empty() {
            assert_eq!(tenant.held_bytes, 0, "only connections hold buffers");
            self.tenants.remove(&principal);
        }
    }
}
