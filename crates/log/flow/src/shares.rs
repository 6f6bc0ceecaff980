//! Shares a bounded buffer between tenants, none of which can fill it.

use std::collections::BTreeMap;

/// How many bytes of one buffer each tenant is using.
///
/// A tenant may add to the buffer only while it has less in it than is still free. This is the
/// dynamic threshold of Choudhury and Hahne: one tenant can take half, two a third each, and there
/// is room left for a newcomer.
#[derive(Debug)]
pub struct Shares<K> {
    /// Invariant: it is the sum of `by_tenant`, which has no entry of zero.
    bytes: usize,
    by_tenant: BTreeMap<K, usize>,
}

impl<K> Default for Shares<K> {
    fn default() -> Self {
        Shares { bytes: 0, by_tenant: BTreeMap::new() }
    }
}

impl<K: Ord + Copy> Shares<K> {
    /// Whether `tenant` may add to a buffer of `limit_bytes`.
    pub fn has_room(&self, tenant: K, limit_bytes: usize) -> bool {
        self.by_tenant.get(&tenant).unwrap_or(&0) + self.bytes < limit_bytes
    }

    pub fn contains(&self, tenant: K) -> bool {
        self.by_tenant.contains_key(&tenant)
    }

    pub fn total_bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, tenant: K, bytes: usize) {
        self.bytes += bytes;
        *self.by_tenant.entry(tenant).or_default() += bytes;
    }

    pub fn remove(&mut self, tenant: K, bytes: usize) {
        let own = self.by_tenant.get_mut(&tenant).expect("only what was added is removed");
        (*own, self.bytes) = (*own - bytes, self.bytes - bytes);
        if *own == 0 {
            self.by_tenant.remove(&tenant);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_tenant_gets_half_of_what_is_left() {
        let mut shares = Shares::default();
        let mut fill = |tenant| {
            let add = || shares.has_room(tenant, 80).then(|| shares.add(tenant, 1));
            std::iter::from_fn(add).count()
        };
        assert_eq!([fill('a'), fill('b'), fill('c')], [40, 20, 10]);
    }
}
