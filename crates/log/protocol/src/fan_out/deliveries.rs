//! Finds the peers to which the log does not get through, by the [marks](crate::marks) that follow it.
//!
//! A [`Pool`](crate::peers::Pool) cannot serve here. It pings all its peers, where a sender uses one
//! member of each group, and its pings would pass a link that loses only large messages.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::adaptive_timeout::AdaptiveTimeout;
use crate::strikes::Strikes;
use crate::{Context, Mark, Membership, NodeId, Time, timeouts};

const MOST_LAPSES: u32 = 4;

#[derive(Default)]
pub(super) struct Deliveries {
    peers: BTreeMap<NodeId, Peer>,
    /// All peers share it, so a mark is late only by comparison with the others.
    timeout: AdaptiveTimeout,
}

#[derive(Default)]
struct Peer {
    /// The mark that has no receipt yet.
    awaited: Option<Mark>,
    /// When the last mark was sent.
    marked: Option<Time>,
    /// It lasts until a mark has passed.
    failure: Option<Failure>,
    /// A link that loses large messages passes marks again as soon as it is not used. So a peer that
    /// keeps falling silent is avoided for ever longer.
    avoided_until: Time,
    lapses: Strikes,
}

#[derive(PartialEq)]
enum Failure {
    /// One lost packet could explain it.
    Late,
    Silent,
    LinkDown,
}

impl Deliveries {
    /// Whether messages reach `node` within the timeout, which is the `least` one or more. While this is
    /// asked, a mark goes to the node about once in each timeout.
    pub fn get_through(&mut self, node: NodeId, least: Duration, cx: &mut Context) -> bool {
        let peer = self.peers.entry(node).or_default();
        if peer.awaited.take_if(|mark| cx.has_passed(node, *mark)).is_some() {
            peer.failure = None;
            let took = cx.last_receipt_from(node).since(peer.marked.unwrap_or(cx.now));
            self.timeout.observe(took, least);
            cx.observe_queueing(node, took);
        }
        let timeout = self.timeout.get(least);
        let waited = peer.marked.map_or(Duration::MAX, |at| cx.now.since(at));
        match peer.failure {
            _ if waited < timeout => {}
            _ if peer.awaited.is_none() => {
                let mark = cx.mark();
                peer.awaited = (!cx.has_passed(node, mark)).then_some(mark);
                peer.marked = Some(cx.now);
            }
            None => peer.failure = Some(Failure::Late),
            Some(Failure::Late) if waited > timeout + timeouts::retransmission(cx) => {
                peer.failure = Some(Failure::Silent);
                peer.avoided_until = cx.now + timeouts::relay_avoidance(peer.lapses.count(cx), cx);
                peer.lapses = peer.lapses.and_another(MOST_LAPSES, cx);
            }
            Some(_) => {}
        }
        peer.failure.is_none() && cx.now >= peer.avoided_until
    }

    pub fn is_link_down(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.failure == Some(Failure::LinkDown))
    }

    pub fn on_link_down(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node)
            && peer.failure.replace(Failure::LinkDown) != Some(Failure::LinkDown)
        {
            // The last mark may have passed before the link went down.
            (peer.awaited, peer.marked) = (None, None);
        }
    }

    pub fn keep_members_of(&mut self, membership: &Membership) {
        self.peers.retain(|node, _| membership.nodes.contains_key(node));
    }
}
