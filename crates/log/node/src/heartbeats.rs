//! Finds cut links, for the node's status. No decision of the protocol depends on it.
//!
//! The roles ping only the peers that they choose between, and many links carry messages one way or
//! only under load. So once two nodes have exchanged a message, each makes sure that it sends the
//! other something every few seconds. Silence then means that the peer is down or the link is cut.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_protocol::wire::status::SILENT_SECONDS;
use gridlog_protocol::{Context, Member, Membership, NodeId, Role, Time};

use crate::gauges::uptime_ms;

/// How often [`Heartbeats::tick`] must be called.
pub const TICK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Heartbeats {
    peers: BTreeMap<NodeId, Peer>,
}

#[derive(Default)]
struct Peer {
    /// How many ticks have passed since it was last sent anything.
    unsent_ticks: Option<u32>,
    /// Silence is counted in ticks, so a node that was paused does not blame its peers.
    silent_ticks: u32,
    heard_at: Option<Time>,
}

/// Whether the link to a peer is watched. In a large cluster, those between sidecars and replicas are
/// too many. A sidecar finds out about one when it uses it.
pub fn watched_peers(cx: &Context) -> impl Fn(NodeId) -> bool {
    let (membership, me, is_large) = (&cx.membership, cx.me, cx.has_home_replicas());
    let joins = |sidecar, replica| {
        membership.has_role(sidecar, Role::Sidecar) && membership.has_role(replica, Role::Replica)
    };
    move |peer| {
        membership.nodes.contains_key(&peer) && !(is_large && (joins(me, peer) || joins(peer, me)))
    }
}

/// In ticks. The idle roles of a large cluster ping about every two seconds, which is then enough.
pub fn heartbeat_period(cx: &Context) -> u32 {
    if cx.has_many_members() { 4 } else { 2 }
}

impl Heartbeats {
    pub fn on_sent(&mut self, to: NodeId) {
        self.peers.entry(to).or_default().unsent_ticks = Some(0);
    }

    pub fn on_received(&mut self, from: NodeId, now: Time) {
        let peer = self.peers.entry(from).or_default();
        (peer.silent_ticks, peer.heard_at) = (0, Some(now));
    }

    /// Returns the peers that must be sent a heartbeat, if each is to be sent something every `period` ticks.
    pub fn tick(&mut self, period: u32, is_watched: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        self.peers.retain(|&id, _| is_watched(id));
        let mut due = Vec::new();
        for (&id, peer) in &mut self.peers {
            peer.silent_ticks = peer.silent_ticks.saturating_add(1);
            peer.unsent_ticks = peer.unsent_ticks.map(|ticks| ticks + 1).filter(|&it| it < period);
            if peer.unsent_ticks.is_none() {
                due.push(id);
            }
        }
        due
    }

    pub fn silent_peers(&self) -> Vec<NodeId> {
        let silent = self.peers.iter().filter(|(_, peer)| peer.silent_ticks > SILENT_SECONDS);
        silent.map(|(&id, _)| id).collect()
    }

    /// When each server was last heard from. No change of membership counts on a sidecar.
    pub fn heard_at_ms(&self, membership: &Membership) -> BTreeMap<NodeId, u64> {
        let is_server = |id| membership.nodes.get(id).is_some_and(Member::is_trusted);
        let servers = self.peers.iter().filter(|&(id, _)| is_server(id));
        servers.filter_map(|(&id, peer)| Some((id, uptime_ms(peer.heard_at?)))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: NodeId = NodeId(1);
    const QUIET: NodeId = NodeId(2);

    #[test]
    fn only_a_link_that_has_carried_nothing_to_the_peer_gets_a_heartbeat() {
        let mut heartbeats = Heartbeats::default();
        heartbeats.on_sent(BUSY);
        heartbeats.on_received(QUIET, Time::default());
        assert_eq!(heartbeats.tick(2, |_| true), [QUIET]);
        assert_eq!(heartbeats.tick(2, |id| id != QUIET), [BUSY]);
    }

    #[test]
    fn a_peer_is_silent_until_it_is_heard_again() {
        let mut heartbeats = Heartbeats::default();
        heartbeats.on_sent(QUIET);
        for _ in 0..=SILENT_SECONDS {
            assert_eq!(heartbeats.silent_peers(), []);
            heartbeats.on_received(BUSY, Time::default());
            heartbeats.tick(2, |_| true);
        }
        assert_eq!(heartbeats.silent_peers(), [QUIET]);
        heartbeats.on_received(QUIET, Time::default());
        assert_eq!(heartbeats.silent_peers(), []);
    }
}
