//! Finds out when the machines cannot handle `messages_per_second`, by how long small messages queue.
//!
//! A [pause](crate::pace) of one round trip is enough for a few senders. Hundreds that share a peer must
//! each send far less, and a node's own lateness says nothing of a peer that is full. So every node
//! *stretches* its pauses and the time between its pings while its round trips are longer than they can be.
//!
//! The queueing delay of a round trip is its excess over the shortest to the same peer, so distance does
//! not count. The median over the peers of one role counts, so one slow machine or a lost packet does not.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;

use crate::{Context, NodeId, Role, Time, timeouts};

/// A smaller cluster has no stretch.
const FEWEST_MEMBERS: u32 = 24;
/// A smaller cluster tolerates more queueing in proportion, since fewer senders share each peer.
const MEMBERS_FOR_LEAST_QUEUEING: u32 = 512;
const MOST_STRETCH: u32 = 24;
const CROWDED_STRETCH: f32 = 2.0;
/// The estimate of a median moves towards each sample by at most this fraction of itself.
const MEDIAN_STEP: u32 = 8;
/// The shortest round trip rises by this fraction of the time that passes, since a route may grow longer.
const FORGETTING: u32 = 10_000;

#[derive(Default)]
pub(crate) struct Congestion {
    /// Each peer's shortest round trip, and when the peer last answered.
    shortest: HashMap<NodeId, (Duration, Time)>,
    /// By the peers' first role.
    medians: BTreeMap<Role, Median>,
    /// By how much the stretch exceeds one, and until when that holds if no peer answers.
    excess: f32,
    until: Time,
}

struct Median {
    queueing: Duration,
    updated: Time,
    /// One peer never raises it twice in a row.
    raised_by: NodeId,
}

impl Context {
    /// Takes the round trip of a small message that `peer` has answered at once.
    pub(crate) fn observe_queueing(&mut self, peer: NodeId, round_trip: Duration) {
        let members = (self.membership.nodes.len() as u32).min(MEMBERS_FOR_LEAST_QUEUEING);
        let role = self.membership.nodes.get(&peer).and_then(|it| it.roles.first());
        let Some(&role) = role.filter(|_| members >= FEWEST_MEMBERS) else { return };
        let (now, memory) = (self.now, timeouts::congestion_memory(self));
        let unit = timeouts::queueing_per_stretch(self);
        let tolerated = unit * MEMBERS_FOR_LEAST_QUEUEING / members;
        let Congestion { shortest, medians, excess, until } = &mut self.congestion;

        let (shortest, heard) = shortest.entry(peer).or_insert((round_trip, now));
        let forgotten = now.since(std::mem::replace(heard, now)) / FORGETTING;
        *shortest = round_trip.min(*shortest + forgotten);
        let most = tolerated + unit * (MOST_STRETCH - 1);
        let sample = (round_trip - *shortest).clamp(tolerated / 2, most);
        let first = Median { queueing: tolerated, updated: now, raised_by: peer };
        medians.entry(role).or_insert(first).add(peer, sample, now);

        medians.retain(|_, it| now.since(it.updated) < memory);
        let longest = medians.values().map(|it| it.queueing).fold(tolerated, Duration::max);
        (*excess, *until) = ((longest - tolerated).div_duration_f32(unit), now + memory);
    }

    /// How many times longer than usual this node waits between messages. It is at least one.
    pub fn stretch(&self) -> f32 {
        if self.now < self.congestion.until { 1.0 + self.congestion.excess } else { 1.0 }
    }

    /// Whether the remedies for a late answer could overload the cluster, if many nodes applied them at once.
    pub(crate) fn is_crowded(&self) -> bool {
        self.has_many_members() || self.stretch() > CROWDED_STRETCH
    }

    /// How long a role waits in return for sending so many messages.
    pub fn cost_of(&self, messages: usize) -> Duration {
        let rate = self.settings.messages_per_second as f32 / self.stretch();
        Duration::from_secs(messages as u64) / (rate as u32).max(1)
    }
}

impl Median {
    fn add(&mut self, peer: NodeId, sample: Duration, now: Time) {
        let step = self.queueing / MEDIAN_STEP;
        if sample <= self.queueing || std::mem::replace(&mut self.raised_by, peer) != peer {
            self.queueing = sample.clamp(self.queueing - step, self.queueing + step);
            self.updated = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::proxies;

    /// Pings three peers for a second, and returns the stretch.
    fn after_round_trips(cx: &mut Context, millis: [u64; 3]) -> u32 {
        for _ in 0..40 {
            cx.now = cx.now + Duration::from_millis(25);
            for (peer, millis) in (1..).map(NodeId).zip(millis) {
                cx.observe_queueing(peer, Duration::from_millis(millis));
            }
        }
        cx.stretch().round() as u32
    }

    #[test]
    fn the_stretch_follows_the_queueing_up_to_a_limit_and_back() {
        let cx = &mut proxies(500);
        assert_eq!([2, 10, 900, 2].map(|it| after_round_trips(cx, [it; 3])), [1, 8, 24, 1]);
    }

    #[test]
    fn neither_distance_nor_one_slow_peer_counts() {
        let cx = &mut proxies(500);
        assert_eq!([[1, 30, 30], [900, 30, 30]].map(|it| after_round_trips(cx, it)), [1, 1]);
    }

    #[test]
    fn the_answers_that_one_paused_peer_has_held_back_do_not_count() {
        let cx = &mut proxies(500);
        after_round_trips(cx, [1; 3]);
        (0..99).for_each(|_| cx.observe_queueing(NodeId(2), Duration::from_millis(900)));
        assert_eq!(cx.stretch(), 1.0);
    }

    #[test]
    fn the_stretch_ends_if_no_peer_answers() {
        let cx = &mut proxies(500);
        assert_eq!([2, 10].map(|it| after_round_trips(cx, [it; 3])), [1, 8]);
        cx.now = cx.now + Duration::from_secs(3);
        assert_eq!(cx.stretch(), 1.0);
    }

    #[test]
    fn a_route_that_has_grown_longer_ceases_to_count() {
        let cx = &mut proxies(500);
        after_round_trips(cx, [1; 3]);
        let stretches = Vec::from_iter((0..40).map(|_| after_round_trips(cx, [5; 3])));
        assert_eq!((stretches[0], stretches[39]), (4, 1));
    }

    #[test]
    fn fewer_members_stretch_less() {
        let stretches = [16, 64, 128].map(|members| {
            let cx = &mut proxies(members);
            after_round_trips(cx, [2; 3]);
            after_round_trips(cx, [10; 3])
        });
        assert_eq!(stretches, [1, 1, 5]);
    }
}
