//! The results that a partition stores, so that a repeated command is answered and not run again.
//!
//! Each session has a [`Window`] of results in each partition that it has written to. The memory of
//! every window is charged to the tenant that owns the session. Those charges depend on when this
//! replica last swept, so they never decide a result. They only tell the batchers whom to refuse.

use std::collections::HashMap;
use std::ops::{Deref, DerefMut};

use gridlog_protocol::{ClientId, Principal, Seq};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::window::Window;
use crate::Hasher;

type Windows = HashMap<ClientId, Window, Hasher>;

/// A window's share of the hash table. It is doubled because a table that has just grown is about
/// half empty.
const TABLE_BYTES_PER_WINDOW: u64 = 2 * size_of::<(ClientId, Window)>() as u64;

/// One partition's stored results, for all sessions.
///
/// Invariant: each tenant's entry in `holdings` is the sum of [`charge_for`] over its windows.
#[derive(Debug, Default)]
pub(crate) struct Results {
    windows: Windows,
    holdings: ByTenant,
}

/// Bytes by tenant, sorted by tenant. Most partitions have only one.
#[derive(Debug, Default)]
struct ByTenant(SmallVec<[(Principal, u64); 1]>);

/// A window that is in use. When this is dropped, its tenant is charged for any change in size.
pub(crate) struct WindowMut<'a> {
    window: &'a mut Window,
    holdings: &'a mut ByTenant,
    charged_bytes: u64,
}

impl Results {
    /// The window of a session that `tenant` owns, made if need be.
    #[inline]
    pub fn window(&mut self, client: ClientId, tenant: Principal) -> WindowMut<'_> {
        let window = self.windows.entry(client).or_insert_with(|| {
            let window = Window::new(tenant);
            *self.holdings.of(tenant) += charge_for(&window);
            window
        });
        WindowMut { charged_bytes: charge_for(window), window, holdings: &mut self.holdings }
    }

    /// Prefetches the memory that the client's next command will touch.
    #[inline]
    pub fn prefetch(&self, client: ClientId) {
        if let Some(window) = self.windows.get(&client) {
            window.prefetch();
        }
    }

    /// Drops the results that no command can ask for any more. `lowest_floor` gives a floor that
    /// all of a client's commands that are yet to run will have, or `None` if none will run.
    ///
    /// Those commands would drop the same results themselves before looking at the window. So
    /// replicas may sweep at different times and still answer alike.
    pub fn sweep(&mut self, lowest_floor: impl Fn(ClientId) -> Option<Seq>) {
        self.holdings = ByTenant::default();
        self.windows.retain(|&client, window| {
            let is_needed = lowest_floor(client).is_some_and(|floor| window.sweep(floor));
            if is_needed {
                *self.holdings.of(window.tenant()) += charge_for(window);
            }
            is_needed
        });
        self.windows.shrink_to(self.windows.len() * 2);
    }

    /// A digest of the results at or above their session's `floor`, which is `None` once the session
    /// has ended. No sweep drops any of those.
    pub fn digest(&self, floor: impl Fn(ClientId) -> Option<Seq>) -> u64 {
        let digests = self.windows.iter().filter_map(|(&client, window)| {
            let digest = window.digest_from(floor(client)?);
            (digest != 0).then(|| xxh3_64_with_seed(&digest.to_le_bytes(), client.0))
        });
        digests.fold(0, u64::wrapping_add)
    }

    /// Whether the results still match their checksums, and can be found by their sessions.
    pub fn are_intact(&self) -> bool {
        self.windows.iter().all(|(client, it)| it.is_intact() && self.windows.contains_key(client))
    }

    pub fn is_empty(&self) -> bool {
        self.windows.is_empty()
    }

    /// The memory that each tenant's results take.
    pub fn holdings(&self) -> impl Iterator<Item = (Principal, u64)> {
        self.holdings.0.iter().copied()
    }
}

#[inline]
fn charge_for(window: &Window) -> u64 {
    TABLE_BYTES_PER_WINDOW + window.heap_bytes()
}

impl ByTenant {
    #[inline]
    fn of(&mut self, tenant: Principal) -> &mut u64 {
        let index = self.0.binary_search_by_key(&tenant, |it| it.0).unwrap_or_else(|index| {
            self.0.insert(index, (tenant, 0));
            index
        });
        &mut self.0[index].1
    }
}

impl Drop for WindowMut<'_> {
    #[inline]
    fn drop(&mut self) {
        let bytes = charge_for(self.window);
        if bytes != self.charged_bytes {
            let total = self.holdings.of(self.window.tenant());
            let others = total.checked_sub(self.charged_bytes).expect("the window was charged");
            *total = others + bytes;
        }
    }
}

impl Deref for WindowMut<'_> {
    type Target = Window;

    fn deref(&self) -> &Window {
        self.window
    }
}

impl DerefMut for WindowMut<'_> {
    fn deref_mut(&mut self) -> &mut Window {
        self.window
    }
}

/// A copy of a window need not have the capacity of its original, so copies are counted afresh.
impl From<Windows> for Results {
    fn from(windows: Windows) -> Results {
        let mut holdings = ByTenant::default();
        windows.values().for_each(|window| *holdings.of(window.tenant()) += charge_for(window));
        Results { windows, holdings }
    }
}

impl Clone for Results {
    fn clone(&self) -> Results {
        self.windows.clone().into()
    }
}

impl Serialize for Results {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.windows.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Results {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Results, D::Error> {
        let mut windows = Windows::deserialize(deserializer)?;
        windows.values_mut().for_each(Window::recount);
        Ok(windows.into())
    }
}
