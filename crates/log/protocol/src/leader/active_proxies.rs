//! Chooses the proxy leaders that batchers should use. The rest are spares.
//!
//! Replicas apply slots in order, so a stall at any proxy that holds a slot delays every request.
//! Each proxy in use also sends every replica a stream of slots. So the best set is the fewest that
//! carry the load, on the machines that stall least. The choice is only advice: a spare still gets a
//! slot when it asks, and batchers turn to one as soon as an active proxy falls behind.

use std::collections::BTreeMap;
use std::time::Duration;

use super::reach::Reaches;
use crate::peers::Pool;
use crate::timeouts::{self, ACTIVE_PROXIES};
use crate::wire::message::{Message, ToProxy};
use crate::{Context, NodeId, Note, Role, Time};

/// What one proxy is asked to send, to acceptors and replicas together. By default that is 100 MB a second.
const QUANTA_PER_SECOND_EACH: u64 = 1200;
/// Each batcher pings its proxies and sends them batches, however light its load.
pub(crate) const BATCHERS_PER_PROXY: usize = 32;
/// A spare replaces an active proxy that is usually later by a quarter, and by this much more. Load
/// alone makes a proxy a little later than a spare, which must not make them take turns.
const SWAP_MARGIN: Duration = Duration::from_micros(300);

#[derive(Default)]
pub(super) struct ActiveProxies {
    /// Sorted. While it is empty, batchers use all proxies.
    active: Vec<NodeId>,
    bytes_per_second: BTreeMap<NodeId, u64>,
    next_review: Time,
}

impl ActiveProxies {
    pub fn on_load(&mut self, proxy: NodeId, bytes_per_second: u64) {
        self.bytes_per_second.insert(proxy, bytes_per_second);
    }

    pub fn is_spare(&self, proxy: NodeId) -> bool {
        !self.active.is_empty() && !self.active.contains(&proxy)
    }

    pub fn poll(&mut self, proxies: &Pool, reaches: &Reaches, cx: &mut Context) {
        if !proxies.spans_hosts()
            || !cx.every(&mut self.next_review, ACTIVE_PROXIES.period(cx.settings.patience))
        {
            return;
        }
        let all: Vec<_> = cx.membership.with_role(Role::Proxy).collect();
        // A batcher uses the proxy in its own process, whatever it is told.
        if cx.membership.with_role(Role::Batcher).all(|batcher| all.contains(&batcher)) {
            return;
        }
        let repairs = |id| timeouts::repair_delay(cx) * reaches.falls_short(id, cx).into();
        let steady = all.iter().filter(|&&id| !proxies.is_unsteady(id, cx));
        let judged =
            steady.filter_map(|&id| Some((proxies.usual_delay(id, cx)? + repairs(id), id)));
        let active = self.choose(judged.collect(), cx);
        cx.note_many(Note::ActiveProxiesChanged, u64::from(active != self.active));
        self.active = active;
        for proxy in all {
            cx.send(proxy, Message::Proxy(ToProxy::ActiveProxies(self.active.clone())));
        }
    }

    /// Takes the usual delay of each proxy that is up.
    fn choose(&self, mut candidates: Vec<(Duration, NodeId)>, cx: &Context) -> Vec<NodeId> {
        let load = candidates.iter().filter_map(|(_, id)| self.bytes_per_second.get(id)).sum();
        let for_links = cx.membership.with_role(Role::Batcher).count().div_ceil(BATCHERS_PER_PROXY);
        let each = cx.settings.quantum_bytes() as u64 * QUANTA_PER_SECOND_EACH;
        let needed = |load: u64| for_links.max(load.div_ceil(each) as usize);
        // A proxy is kept until the others would have a fifth of their capacity left without it.
        let count = self.active.len().clamp(needed(load), needed(load + load / 4));
        candidates.sort_by_key(|&(delay, id)| match self.active.contains(&id) {
            true => delay,
            false => delay + delay / 4 + SWAP_MARGIN,
        });
        let mut chosen: Vec<_> = candidates.iter().take(count).map(|&(_, id)| id).collect();
        chosen.sort_unstable();
        chosen
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::proxies;

    /// Takes each proxy's usual delay, and returns those that are chosen.
    fn review(it: &mut ActiveProxies, megabytes_per_second: u64, delays_us: [u64; 3]) -> Vec<u32> {
        it.on_load(NodeId(1), megabytes_per_second * 1_000_000);
        let candidates = delays_us.map(Duration::from_micros).into_iter().zip((1..).map(NodeId));
        it.active = it.choose(candidates.collect(), &proxies(3));
        it.active.iter().map(|id| id.0).collect()
    }

    #[test]
    fn the_number_follows_the_load_and_does_not_flap_at_a_threshold() {
        let mut it = ActiveProxies::default();
        let counts = [10, 99, 101, 99, 85, 75, 500].map(|load| review(&mut it, load, [1; 3]).len());
        assert_eq!(counts, [1, 1, 2, 2, 2, 1, 3]);
    }

    #[test]
    fn a_spare_takes_over_only_when_it_is_clearly_quicker() {
        let mut it = ActiveProxies::default();
        assert_eq!(review(&mut it, 1, [3000, 2000, 2500]), [2]);
        assert_eq!(review(&mut it, 1, [3000, 3200, 2500]), [2]);
        assert_eq!(review(&mut it, 1, [3000, 4000, 2500]), [3]);
    }
}
