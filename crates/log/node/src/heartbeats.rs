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

/// What a node does about its link to a peer.
#[derive(Clone, Copy, PartialEq)]
pub enum Duty {
    /// It sends heartbeats, and reports silence.
    Watch,
    /// It sends one only to a peer that it has heard and has not answered.
    Answer,
    None,
}

/// In a large cluster the links between sidecars and replicas are too many to watch, and a sidecar finds
/// out about one when it uses it. Nodes may differ on what is large, so the sidecar alone decides.
pub fn duties(cx: &Context) -> impl Fn(NodeId) -> Duty {
    let (membership, me, is_large) = (&cx.membership, cx.me, cx.has_home_replicas());
    let joins = |sidecar, replica| {
        membership.has_role(sidecar, Role::Sidecar) && membership.has_role(replica, Role::Replica)
    };
    move |peer| match membership.nodes.contains_key(&peer) {
        true if joins(peer, me) => Duty::Answer,
        true if !(is_large && joins(me, peer)) => Duty::Watch,
        _ => Duty::None,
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
    pub fn tick(&mut self, period: u32, duty: impl Fn(NodeId) -> Duty) -> Vec<NodeId> {
        let unwatched = self.peers.extract_if(.., |&id, _| duty(id) != Duty::Watch);
        let unanswered = unwatched.filter(|(_, peer)| peer.unsent_ticks.is_none());
        let mut due: Vec<_> =
            unanswered.map(|(id, _)| id).filter(|&id| duty(id) == Duty::Answer).collect();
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
        assert_eq!(heartbeats.tick(2, |_| Duty::Watch), [QUIET]);
        assert_eq!(
            heartbeats.tick(2, |id| if id == QUIET { Duty::None } else { Duty::Watch }),
            [BUSY]
        );
    }

    #[test]
    fn a_peer_that_is_only_answered_is_never_silent_and_gets_nothing_unasked() {
        let mut heartbeats = Heartbeats::default();
        heartbeats.on_received(QUIET, Time::default());
        assert_eq!(heartbeats.tick(2, |_| Duty::Answer), [QUIET]);
        heartbeats.on_sent(QUIET);
        for _ in 0..=SILENT_SECONDS {
            assert_eq!(heartbeats.tick(2, |_| Duty::Answer), []);
        }
        assert_eq!(heartbeats.silent_peers(), []);
    }

    #[test]
    fn a_peer_is_silent_until_it_is_heard_again() {
        let mut heartbeats = Heartbeats::default();
        heartbeats.on_sent(QUIET);
        for _ in 0..=SILENT_SECONDS {
            assert_eq!(heartbeats.silent_peers(), []);
            heartbeats.on_received(BUSY, Time::default());
            heartbeats.tick(2, |_| Duty::Watch);
        }
        assert_eq!(heartbeats.silent_peers(), [QUIET]);
        heartbeats.on_received(QUIET, Time::default());
        assert_eq!(heartbeats.silent_peers(), []);
    }
}
