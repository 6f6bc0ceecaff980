//! What a proxy leader knows of its links to the leader and to the replicas.
//!
//! A proxy with a bad link to either would otherwise look quick to batchers, for as long as it has no
//! work. So it tells the leader how many replicas it reaches, the leader compares the proxies, and each
//! proxy adds the leader's answer to its pongs.

use std::collections::BTreeSet;

use crate::fan_out::groups::{Group, divide};
use crate::peers::{Delay, Pool, idle_ping_period};
use crate::wire::message::{Message, ProxyDistances, Reach};
use crate::{Ballot, Context, NodeId, Role, Time, timeouts};

pub(super) struct Links {
    pub replicas: Pool,
    groups: Vec<Group>,
    /// The distance that the leader of `ballot` last gave this proxy, and until when that holds.
    distance: Delay,
    ballot: Ballot,
    until: Time,
    /// When a batcher last said that it was in touch with this proxy, or the proxy started.
    batcher_heard: Time,
    /// How many shards and replicas were near at the last count, and until when that count is used.
    near: (usize, usize),
    next_count: Time,
}

impl Links {
    pub fn new(cx: &Context) -> Links {
        let (distance, ballot) = Default::default();
        Links {
            replicas: replicas(cx),
            groups: divide(&cx.membership, cx.settings.fan_out),
            distance,
            ballot,
            until: cx.now + timeouts::peer_silence(cx),
            batcher_heard: cx.now,
            near: (0, 0),
            next_count: cx.now,
        }
    }

    pub fn on_membership(&mut self, cx: &Context) {
        let earlier = std::mem::replace(&mut self.replicas, replicas(cx));
        self.replicas.inherit(earlier);
        self.groups = divide(&cx.membership, cx.settings.fan_out);
    }

    pub fn on_leaders_ping(&mut self, distances: &ProxyDistances, cx: &Context) {
        if distances.ballot >= self.ballot || cx.now >= self.until {
            let own = distances.distant.iter().find(|&&(node, _)| node == cx.me);
            self.distance = own.map_or(Delay::ZERO, |&(_, distance)| distance);
            (self.ballot, self.until) = (distances.ballot, cx.now + distances.lifetime);
        }
    }

    /// A batcher that pings this proxy but is not in touch with it gets no batches logged here.
    pub fn on_batchers_ping(&mut self, is_in_touch: bool, cx: &Context) {
        if is_in_touch {
            self.batcher_heard = cx.now;
        }
    }

    /// Whether another leader than `node` is known to be in office.
    pub fn is_replaced(&self, node: NodeId, cx: &Context) -> bool {
        cx.now < self.until && self.ballot != Ballot::default() && self.ballot.leader != node
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.replicas.poll(cx, |sent| Message::AskEcho { asker: Role::Proxy, sent });
    }

    /// A whole group counts if any member could be its relay. Among hundreds of replicas a few are always
    /// slow to answer, and chance would otherwise decide which proxies are avoided and which node leads.
    pub fn reach(&mut self, cx: &Context) -> Reach {
        if cx.now >= self.next_count || !cx.has_many_members() {
            let near = BTreeSet::from_iter(self.replicas.near(cx));
            let fed =
                self.groups.iter().filter(|group| group.iter().any(|it| near.contains(&it.0)));
            let shards = BTreeSet::from_iter(fed.clone().flatten().map(|&(_, shard)| shard));
            self.near = (shards.len(), fed.flatten().count());
            self.next_count = cx.now + timeouts::ping_repeat(cx);
        }
        let pause = idle_ping_period(cx.membership.nodes.len(), cx);
        let has_batcher = cx.now.since(self.batcher_heard) < pause + timeouts::peer_silence(cx);
        Reach { has_batcher, shards: self.near.0, replicas: self.near.1 }
    }

    pub fn distance(&self, cx: &Context) -> Delay {
        if cx.now < self.until { self.distance } else { Delay::CutOff }
    }
}

fn replicas(cx: &Context) -> Pool {
    let count = |role| cx.membership.with_role(role).count();
    let links = count(Role::Replica).max(count(Role::Proxy));
    Pool::new(cx.membership.with_role(Role::Replica), links, cx)
}
