//! How a proxy leader or an acceptor tells every replica of a payload, a vote or a chosen value.
//!
//! Up to [`Settings::fan_out`](crate::Settings::fan_out) replicas are each sent their own message. More
//! are divided into [`groups`], and one member of each, its [`relay`], passes the messages on.
//!
//! A relay keeps each message's origin, log and epoch, and a replica takes the message as if it had come
//! directly. So a relay can only lose, delay or repeat messages, as any link may. Two relays of one group
//! are harmless, and each sender chooses by itself: it uses the first member to which its
//! [`deliveries`] get through. It sends directly to any member that the relay says it cannot reach.

mod deliveries;
pub(crate) mod groups;
mod relay;

use std::collections::BTreeMap;

use gridlog_flow::Backoff;

use self::deliveries::Deliveries;
use self::groups::Group;
pub(crate) use self::relay::Relay;
use crate::timeouts::{self, UNREACHABLE_REPORT};
use crate::wire::fan_out::FanOut;
use crate::wire::message::{Message, ToReplica};
use crate::{Context, Epoch, NodeId, Time};

/// A send to or from relays [pauses](crate::pace) as for at least this many messages. Small groups would
/// otherwise have such short pauses that their relays, which are also replicas, were twice as busy as the rest.
const LEAST_COUNTED_MESSAGES: usize = 20;
const MOST_HOLDS: u8 = 16;

/// A node's routes to the replicas, which its proxy leader and its acceptor share.
#[derive(Default)]
pub(crate) struct Routes {
    groups: Vec<Group>,
    /// The epoch that `groups` are for.
    epoch: Option<Epoch>,
    deliveries: Deliveries,
    /// Until when each replica that its relay cannot reach is sent its own messages.
    bypassed: BTreeMap<NodeId, Time>,
}

/// What a replica knows of the relay that serves it.
#[derive(Default)]
pub(crate) struct OwnRelay {
    /// The last that has forwarded anything since the replica last asked one to hurry.
    heard: Option<NodeId>,
    next_hurry: Time,
    /// For how many holds it last asked. That grows while each request is soon followed by another.
    holds: u8,
}

impl Routes {
    pub fn on_link_down(&mut self, peer: NodeId) {
        self.deliveries.on_link_down(peer);
    }

    fn send(&mut self, news: &ToReplica, cx: &mut Context) -> usize {
        if self.epoch.replace(cx.membership.epoch) != Some(cx.membership.epoch) {
            self.groups = groups::divide(&cx.membership, cx.settings.fan_out);
            self.deliveries.keep_members_of(&cx.membership);
        }
        self.bypassed.retain(|_, until| cx.now < *until);
        let (mut messages, mut least) = (0, 0);
        for group in &self.groups {
            let relay = choose_relay(group, &mut self.deliveries, cx);
            let (mut to, mut shards) = (Vec::new(), Vec::new());
            for &(replica, shard) in group {
                // A replica that is down is worth no message of its own.
                let is_direct = self.bypassed.contains_key(&replica)
                    && self.deliveries.get_through(replica, timeouts::peer_silence(cx), cx);
                if relay.is_some() && !is_direct {
                    to.push(replica);
                    shards.push(shard);
                } else {
                    cx.send(replica, Message::Replica(news.for_shards(|it| it == shard)));
                    messages += usize::from(!self.deliveries.is_link_down(replica));
                }
            }
            if let Some(relay) = relay.filter(|_| !to.is_empty()) {
                let news = news.for_shards(|it| shards.contains(&it));
                cx.send(relay, Message::FanOut(FanOut::Forward { to, news }));
                (messages, least) = (messages + 1, LEAST_COUNTED_MESSAGES);
            }
        }
        messages.max(least.min(cx.settings.fan_out))
    }
}

/// The first member to which messages get through. Each that is merely late doubles the time that the
/// next is given, since the cause is ever less likely to lie with them.
fn choose_relay(group: &Group, deliveries: &mut Deliveries, cx: &mut Context) -> Option<NodeId> {
    let (first, mut late) = (timeouts::relay_silence(cx), 0);
    let timeout = Backoff { first, longest: first * 16 };
    group.iter().map(|&(node, _)| node).filter(|_| group.len() > 1).find(|&node| {
        let is_fit = deliveries.get_through(node, timeout.after(late), cx);
        late += u32::from(!deliveries.is_link_down(node));
        is_fit
    })
}

impl Context {
    /// Sends each replica its shard's part of the `news`. Returns how many messages to pause for. Those
    /// for a group whose connections are all down do not count.
    pub(crate) fn tell_replicas(&mut self, news: &ToReplica) -> usize {
        let mut routes = std::mem::take(&mut self.routes);
        let messages = routes.send(news, self);
        self.routes = routes;
        messages
    }

    pub(crate) fn bypass_relay_for(&mut self, replicas: Vec<NodeId>) {
        let until = self.now + UNREACHABLE_REPORT.lifetime(self.settings.patience);
        self.routes.bypassed.extend(replicas.into_iter().map(|replica| (replica, until)));
    }

    pub(crate) fn on_forwarded_by(&mut self, relay: NodeId) {
        self.own_relay.heard = Some(relay);
    }

    /// Asks this replica's relay, if it has one, to hold nothing back for a while.
    pub(crate) fn hurry_relay(&mut self) {
        if self.own_relay.heard.is_some()
            && self.due(self.own_relay.next_hurry)
            && let Some(relay) = self.own_relay.heard.take()
        {
            let (hold, own) = (timeouts::relay_hold(self), &mut self.own_relay);
            let is_busy = self.now.since(own.next_hurry) < hold / 2;
            own.holds = if is_busy { own.holds * 2 } else { own.holds / 2 }.clamp(1, MOST_HOLDS);
            let holds = own.holds;
            own.next_hurry = self.now + hold * holds.into();
            self.send(relay, Message::FanOut(FanOut::Hurry { holds }));
        }
    }
}
