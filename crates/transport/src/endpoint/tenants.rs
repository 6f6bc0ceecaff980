//! Client connections, grouped by the tenant that they belong to.
//!
//! A tenant is the principal of a certificate. Whatever an endpoint shares out (turns at being
//! read, buffers and file descriptors) it shares between tenants first, and only then between one
//! tenant's connections. So opening more connections gains a tenant nothing.

use std::collections::{BTreeSet, VecDeque};
use std::time::Instant;

use foldhash::{HashMap, HashSet};
use gridlog_protocol::{ConnId, Principal};

use super::connection::Key;

/// A tenant holds much memory once it has this fraction of its limit.
const MUCH_DIVISOR: usize = 32;

/// Invariant: a tenant is in `ready` or `held_back` exactly once if it has a `queue`, and in
/// neither otherwise. It is forgotten once it has neither a queue nor a connection.
#[derive(Default)]
pub struct Tenants {
    tenants: HashMap<Principal, Tenant>,
    /// Those that have requests to be served, in the order of their turns.
    ready: VecDeque<Principal>,
    /// Those that have requests but are in debt, by when they will have paid it off.
    held_back: BTreeSet<(Instant, Principal)>,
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
    queue: Option<Queue>,
}

impl Tenant {
    fn is_over_limit(&self) -> bool {
        self.limit_bytes.is_some_and(|limit| self.held_bytes > limit)
    }
}

/// A tenant's connections that have requests to be served. Some may have closed since.
pub struct Queue {
    pub waiting: VecDeque<Waiting>,
    /// When the tenant last had nothing waiting.
    pub since: Instant,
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

    /// Whether the tenant has a limit on its buffers, and holds more than usual of it.
    pub fn holds_much(&self, tenant: Principal) -> bool {
        let Tenant { limit_bytes, held_bytes, .. } = self.tenants[&tenant];
        limit_bytes.is_some_and(|limit| held_bytes > limit / MUCH_DIVISOR)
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

    /// Puts a connection at the end of its tenant's queue.
    pub fn enqueue(&mut self, tenant: Principal, waiting: Waiting) {
        let entry = self.tenants.get_mut(&tenant).expect("a connection's tenant is known");
        let queue = entry.queue.get_or_insert_with(|| {
            self.ready.push_back(tenant);
            Queue { waiting: VecDeque::new(), since: waiting.since }
        });
        queue.waiting.push_back(waiting);
    }

    /// How many tenants could be served now.
    pub fn ready_count(&self) -> usize {
        self.ready.len()
    }

    /// When the next tenant that is held back may be served again.
    pub fn next_release(&self) -> Option<Instant> {
        self.held_back.first().map(|&(until, _)| until)
    }

    pub fn release_due(&mut self, now: Instant) {
        while self.next_release().is_some_and(|until| until <= now) {
            self.ready.extend(self.held_back.pop_first().map(|(_, tenant)| tenant));
        }
    }

    /// Whose turn it is. The turn must be ended by [`end_turn`](Self::end_turn) or
    /// [`hold_back`](Self::hold_back).
    pub fn begin_turn(&mut self) -> Option<Principal> {
        self.ready.pop_front()
    }

    pub fn queue(&mut self, tenant: Principal) -> &mut Queue {
        self.get(tenant).queue.as_mut().expect("only a tenant with a queue has a turn")
    }

    pub fn end_turn(&mut self, tenant: Principal) {
        if self.queue(tenant).waiting.is_empty() {
            self.get(tenant).queue = None;
            self.forget_if_gone(tenant);
        } else {
            self.ready.push_back(tenant);
        }
    }

    pub fn hold_back(&mut self, tenant: Principal, until: Instant) {
        self.held_back.insert((until, tenant));
    }

    fn get(&mut self, tenant: Principal) -> &mut Tenant {
        self.tenants.get_mut(&tenant).expect("a tenant with a connection or a queue is known")
    }

    fn forget_if_gone(&mut self, principal: Principal) {
        let tenant = self.get(principal);
        if tenant.connections.is_empty() && tenant.queue.is_none() {
            assert_eq!(tenant.held_bytes, 0, "only connections hold buffers");
            self.tenants.remove(&principal);
        }
    }
}
