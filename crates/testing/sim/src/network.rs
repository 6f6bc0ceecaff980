//! When packets arrive, if they do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gridlog_protocol::wire::fan_out::FanOut;
use gridlog_protocol::wire::message::{Message, ToAcceptor, ToLeader, ToProxy, ToReplica};
use gridlog_protocol::{Membership, NodeId, Time};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::env::PATIENCE;

const ZONE_CROSSING: Duration = Duration::from_micros(500);

#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// Each packet takes between half of this and all of it, so packets overtake each other.
    pub delay: Duration,
    pub loss: f64,
    pub duplication: f64,
    /// The share of packets that linger for long enough to outlive an election or a restart.
    pub lingering: f64,
}

/// Stops or slows what `from` sends to `to`, but not the other way.
#[derive(Debug)]
pub struct Cut {
    pub from: Vec<NodeId>,
    pub to: Vec<NodeId>,
    /// `None` for everything.
    pub topic: Option<Topic>,
    pub until: Time,
    pub effect: CutEffect,
}

#[derive(Clone, Copy, Debug)]
pub enum CutEffect {
    Drop,
    /// Everything comes through at once when the cut ends, as it does with TCP.
    Hold,
    Slow(Duration),
}

/// Losing only one kind of message keeps a node busy but ignorant, which chance seldom does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Topic {
    Membership,
    /// Whatever would tell a leader that it has a rival.
    Rivalry,
    Prepare,
    Promise,
    Admit,
    Enrol,
    Accept,
    Accepted,
    Chosen,
    Found,
    Checkpointed,
    Payload,
    Assign,
    /// Votes that go straight to replicas, or to the leader, and reports of deposits.
    Announcement,
}

impl Topic {
    pub fn of(message: &Message) -> Option<Topic> {
        Some(match message {
            Message::Membership(_) => Topic::Membership,
            Message::Leader(ToLeader::Fenced { .. } | ToLeader::Pong)
            | Message::Proxy(ToProxy::Ballot(_)) => Topic::Rivalry,
            Message::Acceptor(ToAcceptor::Prepare { .. } | ToAcceptor::Believe { .. }) => {
                Topic::Prepare
            }
            Message::Leader(ToLeader::Promise { .. }) => Topic::Promise,
            Message::Acceptor(ToAcceptor::Admit { .. }) => Topic::Admit,
            Message::Acceptor(ToAcceptor::Enrol { .. }) => Topic::Enrol,
            Message::Acceptor(ToAcceptor::Accept { .. }) => Topic::Accept,
            Message::Proxy(ToProxy::Accepted { .. } | ToProxy::Voted(_)) => Topic::Accepted,
            Message::Leader(ToLeader::Chosen { .. } | ToLeader::AlreadyCommitted { .. })
            | Message::Replica(ToReplica::Chosen { .. }) => Topic::Chosen,
            Message::Found(..) => Topic::Found,
            Message::Leader(ToLeader::Checkpointed { .. }) => Topic::Checkpointed,
            Message::Acceptor(ToAcceptor::Payload { .. } | ToAcceptor::Deposit { .. })
            | Message::Replica(ToReplica::Payload { .. }) => Topic::Payload,
            Message::Acceptor(ToAcceptor::Assign { .. }) => Topic::Assign,
            Message::Replica(ToReplica::Voted { .. })
            | Message::Leader(ToLeader::Voted(_) | ToLeader::Deposited(_)) => Topic::Announcement,
            Message::FanOut(FanOut::Forward { news, .. }) => {
                return Topic::of(&Message::Replica(news.for_shards(|_| false)));
            }
            _ => return None,
        })
    }
}

pub struct Network {
    pub weather: Weather,
    cuts: Vec<Cut>,
    /// The pairs that share a host, in both orders. Their streams are neither delayed nor lost.
    local: BTreeSet<(NodeId, NodeId)>,
    /// Each node's zone, if the zones are apart.
    zones: BTreeMap<NodeId, String>,
}

impl Weather {
    pub const FAIR: Weather =
        Weather { delay: Duration::from_micros(500), loss: 0.0, duplication: 0.0, lingering: 0.0 };

    pub fn draw(rng: &mut SmallRng) -> Weather {
        let delay = Duration::from_micros([200, 1_000, 4_000, 15_000][rng.random_range(0..4)]);
        let mut share = |most: f64| most * [0.0, 0.0, 0.02, 0.1, 0.3, 1.0][rng.random_range(0..6)];
        Weather { delay, loss: share(0.3), duplication: share(0.2), lingering: share(0.1) }
    }
}

impl Network {
    pub fn new(weather: Weather) -> Network {
        Network { weather, cuts: Vec::new(), local: BTreeSet::new(), zones: BTreeMap::new() }
    }

    /// Makes messages between the zones of these members take longer.
    pub fn separate_zones(&mut self, membership: &Membership) {
        let zoned = membership.nodes.iter().filter(|(_, member)| !member.zone.is_empty());
        self.zones = zoned.map(|(&id, member)| (id, member.zone.clone())).collect();
    }

    pub fn put_on_one_host(&mut self, client: NodeId, node: NodeId) {
        self.local.extend([(client, node), (node, client)]);
    }

    pub fn cut(&mut self, cut: Cut, now: Time) {
        self.cuts.retain(|cut| cut.until > now);
        self.cuts.push(cut);
    }

    /// Ends every cut. What one has held back still arrives only when it would have ended.
    pub fn heal(&mut self) {
        self.cuts.clear();
    }

    /// When a message and its duplicate arrive.
    pub fn arrivals(
        &self,
        from: NodeId,
        to: NodeId,
        topic: Option<Topic>,
        now: Time,
        rng: &mut SmallRng,
    ) -> [Option<Time>; 2] {
        let (leaves, is_dropped) = self.departure(from, to, topic, now);
        if is_dropped || rng.random_bool(self.weather.loss) {
            return [None, None];
        }
        let leaves = leaves + ZONE_CROSSING * (self.zones.get(&from) != self.zones.get(&to)).into();
        let is_duplicated = rng.random_bool(self.weather.duplication);
        [Some(leaves + self.transit(rng)), is_duplicated.then(|| leaves + self.transit(rng))]
    }

    /// When bytes of a stream arrive. Whatever is lost is sent again.
    pub fn stream_arrival(&self, from: NodeId, to: NodeId, now: Time, rng: &mut SmallRng) -> Time {
        if self.local.contains(&(from, to)) {
            return now;
        }
        let resent = if rng.random_bool(self.weather.loss) { PATIENCE / 2 } else { Duration::ZERO };
        self.departure(from, to, None, now).0 + resent + self.weather.delay.mul_f64(rng.random())
    }

    /// Whether a cut drops every message from one node to the other.
    pub fn drops_all(&self, from: NodeId, to: NodeId, now: Time) -> bool {
        self.departure(from, to, None, now).1
    }

    /// When the way is clear, and whether a message would be dropped until then.
    fn departure(&self, from: NodeId, to: NodeId, topic: Option<Topic>, now: Time) -> (Time, bool) {
        let applies = |cut: &&Cut| {
            cut.until > now
                && (cut.topic.is_none() || cut.topic == topic)
                && cut.from.contains(&from)
                && cut.to.contains(&to)
        };
        self.cuts.iter().filter(applies).fold((now, false), |(at, dropped), cut| match cut.effect {
            CutEffect::Drop => (at.max(cut.until), true),
            CutEffect::Hold => (at.max(cut.until), dropped),
            CutEffect::Slow(by) => (at + by, dropped),
        })
    }

    fn transit(&self, rng: &mut SmallRng) -> Duration {
        if rng.random_bool(self.weather.lingering) {
            return (PATIENCE * (1 << rng.random_range(0..5))).mul_f64(rng.random());
        }
        let most = self.weather.delay.as_micros() as u64;
        Duration::from_micros(rng.random_range(most / 2..=most))
    }
}
