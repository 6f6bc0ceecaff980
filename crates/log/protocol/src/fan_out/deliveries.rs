//! Finds the peers to which the log does not get through, by the [marks](crate::marks) that follow it.
//!
//! A [`Pool`](crate::peers::Pool) cannot serve here. It pings all its peers, where a sender uses one
//! member of each group, and its pings would pass a link that loses only large messages.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::strikes::Strikes;
use crate::{Context, Mark, Membership, NodeId, Time, timeouts};

const MOST_LAPSES: u32 = 4;

#[derive(Default)]
pub(super) struct Deliveries(BTreeMap<NodeId, Peer>);

#[derive(Default)]
struct Peer {
    /// The mark that has no receipt yet.
    awaited: Option<Mark>,
    /// When that mark is late, and the next is due.
    deadline: Time,
    /// It lasts until a mark has passed.
    failure: Option<Failure>,
    /// A link that loses large messages passes marks again as soon as it is not used. So a peer that
    /// keeps being late is avoided for ever longer.
    avoided_until: Time,
    lapses: Strikes,
}

#[derive(PartialEq)]
enum Failure {
    Late,
    LinkDown,
}

impl Deliveries {
    /// Whether messages reach `node` within the `timeout`. While this is asked, a mark goes to the
    /// node about once in each timeout.
    pub fn get_through(&mut self, node: NodeId, timeout: Duration, cx: &mut Context) -> bool {
        let peer = self.0.entry(node).or_default();
        if peer.awaited.take_if(|mark| cx.has_passed(node, *mark)).is_some() {
            peer.failure = None;
        }
        if peer.awaited.is_none() && cx.now >= peer.deadline {
            let mark = cx.mark();
            peer.awaited = (!cx.has_passed(node, mark)).then_some(mark);
            peer.deadline = cx.now + timeout;
        } else if cx.now >= peer.deadline && peer.failure.is_none() {
            peer.failure = Some(Failure::Late);
            peer.avoided_until = cx.now + timeouts::relay_avoidance(peer.lapses.count(cx), cx);
            peer.lapses = peer.lapses.and_another(MOST_LAPSES, cx);
        }
        peer.failure.is_none() && cx.now >= peer.avoided_until
    }

    pub fn is_link_down(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|peer| peer.failure == Some(Failure::LinkDown))
    }

    pub fn on_link_down(&mut self, node: NodeId) {
        if let Some(peer) = self.0.get_mut(&node)
            && peer.failure.replace(Failure::LinkDown) != Some(Failure::LinkDown)
        {
            // The last mark may have passed before the link went down.
            (peer.awaited, peer.deadline) = (None, Time::default());
        }
    }

    pub fn keep_members_of(&mut self, membership: &Membership) {
        self.0.retain(|node, _| membership.nodes.contains_key(node));
    }
}
