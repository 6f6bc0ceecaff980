//! Shares a bounded buffer between tenants, none of which can fill it.
//!
//! A tenant may add to the buffer only while it has less in it than is still free. This is the
//! dynamic threshold of Choudhury and Hahne: one tenant can take half, two a third each, and there
//! is room left for a newcomer.

use foldhash::HashMap;
use gridlog_protocol::Principal;

/// How many bytes of one buffer each tenant is using.
pub(crate) struct Shares {
    limit_bytes: usize,
    /// The sum of `by_tenant`, which has no entry of zero.
    bytes: usize,
    by_tenant: HashMap<Principal, usize>,
}

impl Shares {
    pub fn new(limit_bytes: usize) -> Shares {
        Shares { limit_bytes, bytes: 0, by_tenant: HashMap::default() }
    }

    /// Whether `tenant` may add to a queue of its own that already holds `queue_bytes`. Those count
    /// twice, so that a tenant's long queue is closed before its short ones are.
    pub fn has_room(&self, tenant: Principal, queue_bytes: usize) -> bool {
        let own = self.by_tenant.get(&tenant).unwrap_or(&0);
        queue_bytes + own + self.bytes < self.limit_bytes
    }

    pub fn is_used_by(&self, tenant: Principal) -> bool {
        self.by_tenant.contains_key(&tenant)
    }

    pub fn add(&mut self, tenant: Principal, bytes: usize) {
        self.bytes += bytes;
        *self.by_tenant.entry(tenant).or_default() += bytes;
    }

    pub fn remove(&mut self, tenant: Principal, bytes: usize) {
        let own = self.by_tenant.get_mut(&tenant).expect("only what was added is removed");
        (*own, self.bytes) = (*own - bytes, self.bytes - bytes);
        if *own == 0 {
            self.by_tenant.remove(&tenant);
        }
    }
}
