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
/// A peer is slow if its marks take this many times as long as those of most others.
const SLOW_FACTOR: u32 = 4;

#[derive(Default)]
pub(super) struct Deliveries {
    peers: BTreeMap<NodeId, Peer>,
    /// All peers share it, so a mark is late only by comparison with the others. A [slow](Failure::Slow)
    /// peer has no part in it, or it would raise the timeout until it was on time.
    timeout: AdaptiveTimeout,
}

#[derive(Default)]
struct Peer {
    /// The mark that has no receipt yet.
    awaited: Option<Mark>,
    /// When the last mark was sent.
    marked: Option<Time>,
    /// How long its last two marks took, the latest first.
    delays: Option<[Duration; 2]>,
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
    /// Its marks pass, but keep taking much longer than those of the other peers.
    Slow,
    Silent,
    LinkDown,
}

impl Deliveries {
    /// Whether messages reach `node` within the timeout, which is the `least` one or more. While this is
    /// asked, a mark goes to the node about once in each timeout.
    pub fn get_through(&mut self, node: NodeId, least: Duration, cx: &mut Context) -> bool {
        self.take_receipt(node, least, cx);
        let peer = self.peers.entry(node).or_default();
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

    fn take_receipt(&mut self, node: NodeId, least: Duration, cx: &mut Context) {
        let has_passed = |peer: &Peer| peer.awaited.is_some_and(|mark| cx.has_passed(node, mark));
        if !self.peers.get(&node).is_some_and(has_passed) {
            return;
        }
        let mut peer = self.peers.remove(&node).expect("its mark has passed");
        let took = cx.last_receipt_from(node).since(peer.marked.unwrap_or(cx.now));
        let before = peer.delays.map_or(Duration::ZERO, |[latest, _]| latest);
        let usual = took.min(before);
        let is_slow = usual > least && self.are_most_within(usual / SLOW_FACTOR, cx);
        if !is_slow {
            self.timeout.observe(took, least);
        }
        cx.observe_queueing(node, took);
        (peer.awaited, peer.delays) = (None, Some([took, before]));
        peer.failure = is_slow.then_some(Failure::Slow);
        self.peers.insert(node, peer);
    }

    /// Whether the last marks of most of the peers in use took less than `limit`.
    fn are_most_within(&self, limit: Duration, cx: &Context) -> bool {
        let is_recent = |at| cx.now.since(at) < timeouts::pool_use_memory(cx);
        let in_use = self.peers.values().filter(|peer| peer.marked.is_some_and(is_recent));
        let delays = in_use.filter_map(|peer| Some(peer.delays?[0]));
        delays.clone().filter(|&delay| delay < limit).count() * 2 > delays.count()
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
