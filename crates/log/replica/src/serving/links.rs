//! A replica's links to the proxy leaders, the acceptors and the unbatchers.
//!
//! It submits its votes to a proxy that is prompt, as a batcher does. It also tells batchers its
//! [distance](gridlog_protocol::peers) from the log and from each unbatcher, which they cannot measure.

use std::time::Duration;

use gridlog_protocol::peers::{Delay, Pool};
use gridlog_protocol::wire::message::{Message, ToProxy};
use gridlog_protocol::{Context, Epoch, NodeId, Role, Time, timeouts};

pub(crate) struct Links {
    /// That of the membership which the pools are for.
    epoch: Epoch,
    pub proxies: Pool,
    /// The proxies that the leader would like used. A slot at a spare would make every request wait
    /// for that machine too.
    pub active: Vec<NodeId>,
    acceptors: Pool,
    /// Only those that are not batchers too, since a batcher finds out by its own pings.
    pub unbatchers: Pool,
}

impl Links {
    pub fn new(cx: &Context) -> Links {
        let with_role = |role| cx.membership.with_role(role);
        let pool = |peers: Vec<NodeId>| {
            let links = peers.len().max(with_role(Role::Replica).count());
            Pool::new(peers, links, cx)
        };
        let is_apart = |&node: &NodeId| !cx.membership.has_role(node, Role::Batcher);
        Links {
            epoch: cx.membership.epoch,
            proxies: pool(with_role(Role::Proxy).collect()),
            active: Vec::new(),
            acceptors: Pool::of_acceptors(Role::Replica, cx),
            unbatchers: pool(with_role(Role::Unbatcher).filter(is_apart).collect()),
        }
    }

    fn on_membership(&mut self, cx: &Context) {
        let earlier = std::mem::replace(self, Links::new(cx));
        self.proxies.inherit(earlier.proxies);
        self.acceptors.inherit(earlier.acceptors);
        self.unbatchers.inherit(earlier.unbatchers);
    }

    pub fn on_echo(&mut self, from: NodeId, sent: Time, cx: &mut Context) {
        self.acceptors.on_echo(from, sent, cx);
        self.unbatchers.on_echo(from, sent, cx);
    }

    pub fn on_link_down(&mut self, peer: NodeId) {
        self.proxies.on_link_down(peer);
        self.unbatchers.on_link_down(peer);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if self.epoch != cx.membership.epoch {
            self.on_membership(cx);
        }
        let asker = Role::Replica;
        self.proxies.poll(cx, |sent| {
            Message::Proxy(ToProxy::Ping { asker, sent, usage: Vec::new(), is_in_touch: false })
        });
        self.acceptors.poll(cx, |sent| Message::AskEcho { asker, sent });
        self.unbatchers.poll(cx, |sent| Message::AskEcho { asker, sent });
    }

    /// The proxy for new votes.
    pub fn pick_proxy(&mut self, cx: &Context) -> NodeId {
        self.proxies.pick_proxy(&self.active, cx)
    }

    /// How long the quickest proxy takes to have a value chosen, with a sync of the acceptors' disks.
    /// Zero if those are full or down, since a log that has stopped is not a slow one.
    pub fn log_delay(&self, cx: &Context) -> Duration {
        let (quickest, delay) = self.proxies.best(cx);
        delay.at_most(self.proxies.backlog(quickest))
    }

    /// How late slots get here. If only the proxies or only the acceptors are out of reach, the others
    /// can still supply them. But nothing can stand in for a proxy to take this replica's votes.
    pub fn distance_from_log(&self, cx: &Context) -> Delay {
        let active = self.proxies.links(cx).filter(|(node, _)| self.active.contains(node));
        let sources = active.map(|(_, it)| it).fold(self.acceptors.to_read_quorum(cx), Delay::max);
        sources.min(Delay::Up(timeouts::repair_delay(cx))).max(self.proxies.nearest(cx))
    }
}
