//! Compares the proxy leaders by whether a batcher reaches each, by how many replicas it reaches, and by
//! whether it [keeps stalling](Pool::is_unsteady).
//!
//! A proxy cannot tell a cut link from a dead replica, but the leader can: another proxy reaches that
//! replica. The result is only advice, and a proxy that reaches fewer still gets a slot when it asks.

use std::collections::BTreeMap;

use crate::peers::{Delay, Pool};
use crate::wire::message::{ProxyDistances, Reach};
use crate::{Ballot, Context, NodeId, Time, timeouts};

#[derive(Default)]
pub(super) struct Reaches {
    /// What each proxy last reported, and when no usable proxy last reached more.
    proxies: BTreeMap<NodeId, (Reach, Time)>,
}

impl Reaches {
    pub fn on_pong(&mut self, proxy: NodeId, reach: Reach, pool: &Pool, cx: &Context) {
        self.proxies.entry(proxy).or_insert((reach, cx.now)).0 = reach;
        if reach >= self.best(pool, cx) {
            self.proxies.insert(proxy, (reach, cx.now));
        }
    }

    /// The greatest reach among the proxies that can get a value chosen promptly.
    pub fn best(&self, pool: &Pool, cx: &Context) -> Reach {
        let usable = pool.fit(cx).filter_map(|proxy| self.proxies.get(&proxy));
        usable.map(|&(reach, _)| reach).max().unwrap_or_default()
    }

    /// Whether `proxy` has for some time reached fewer replicas than another.
    pub fn falls_short(&self, proxy: NodeId, cx: &Context) -> bool {
        let was_best = self.proxies.get(&proxy).map(|&(_, at)| at);
        was_best.is_some_and(|at| cx.now.since(at) > timeouts::reach_settling(cx))
    }

    /// The proxy for the leader's own slots.
    pub fn quickest(&self, pool: &Pool, cx: &Context) -> NodeId {
        let rank = |&proxy: &NodeId| {
            (self.falls_short(proxy, cx), pool.is_unsteady(proxy, cx), pool.delay(proxy, cx))
        };
        pool.fit(cx).min_by_key(rank).expect("the best is fit")
    }

    pub fn distances(&self, ballot: Ballot, pool: &Pool, cx: &Context) -> ProxyDistances {
        let mut distant = pool.distant(cx);
        let short = pool.near(cx).filter(|&proxy| self.falls_short(proxy, cx));
        // However slow the disks are, it must not pass for fit, which is within three times the best.
        let voting = pool.best(cx).1.if_up();
        let charge = timeouts::repair_delay(cx).max(voting.unwrap_or_default() * 4);
        distant.extend(short.map(|proxy| (proxy, Delay::Up(charge))));
        for (proxy, link) in pool.links(cx).filter(|&(it, _)| pool.is_unsteady(it, cx)) {
            distant.retain(|&(other, _)| other != proxy);
            distant.push((proxy, link.max(Delay::Up(charge.max(timeouts::lag_penalty(cx))))));
        }
        ProxyDistances { ballot, distant, lifetime: timeouts::peer_silence(cx) }
    }
}
