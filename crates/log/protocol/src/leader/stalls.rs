//! Finds the proxy leaders whose machines keep stalling.
//!
//! Between its stalls such a proxy has no work, so it looks quicker than any that has a queue. Its mean
//! delay may be shorter than that queue too. But each time that it stalls with a slot, the whole log stops.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Context, NodeId, Time, timeouts};

#[derive(Default)]
pub(super) struct Stalls(BTreeMap<NodeId, History>);

struct History {
    round_trip: Duration,
    heard: Time,
    /// When its last two stalls ended, the latest first.
    stalls: [Option<Time>; 2],
}

impl Stalls {
    /// A stall shows as a jump from one round trip to the next. A queue grows gradually, and a slow link
    /// makes only one jump.
    pub fn on_pong(&mut self, proxy: NodeId, sent: Time, cx: &Context) {
        let (round_trip, heard) = (cx.now.since(sent), cx.now);
        let known = self.0.entry(proxy).or_insert(History { round_trip, heard, stalls: [None; 2] });
        if round_trip > known.round_trip + timeouts::longest_counted_delay(cx) {
            known.stalls = [Some(heard), known.stalls[0]];
        }
        (known.round_trip, known.heard) = (round_trip, heard);
    }

    /// Whether `proxy` keeps stalling. If most of those that answer seem to, it is this node that stalls,
    /// or there is nothing better to be had.
    pub fn is_unsteady(&self, proxy: NodeId, cx: &Context) -> bool {
        let is_recent = |at| cx.now.since(at) < timeouts::stall_memory(cx);
        let recurs = |it: &History| it.stalls[1].is_some_and(is_recent);
        let heard = self.0.values().filter(|it| is_recent(it.heard));
        self.0.get(&proxy).is_some_and(recurs)
            && heard.clone().filter(|it| recurs(it)).count() * 2 <= heard.count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::proxies;

    /// Takes each proxy's successive round trips, and returns those that are then unsteady.
    fn unsteady_after(round_trips_ms: &[[u64; 5]]) -> Vec<u32> {
        let (mut stalls, mut cx) = (Stalls::default(), proxies(3));
        for turn in 0..5 {
            cx.now = cx.now + Duration::from_millis(300);
            for (proxy, all) in (1..).map(NodeId).zip(round_trips_ms) {
                stalls.on_pong(proxy, cx.now.before(Duration::from_millis(all[turn])), &cx);
            }
        }
        (1..=3).filter(|&proxy| stalls.is_unsteady(NodeId(proxy), &cx)).collect()
    }

    const STALLING: [u64; 5] = [1, 130, 1, 130, 1];

    #[test]
    fn a_proxy_is_unsteady_only_if_it_keeps_stalling_and_enough_others_do_not() {
        assert_eq!(unsteady_after(&[[1; 5], STALLING]), [2]);
        assert!(unsteady_after(&[[1; 5], STALLING, STALLING]).is_empty());
        let [once, slow, queueing] =
            [[1, 130, 1, 1, 1], [1, 90, 95, 90, 99], [1, 40, 80, 120, 160]];
        assert!([once, slow, queueing].iter().all(|&it| unsteady_after(&[[1; 5], it]).is_empty()));
    }
}
