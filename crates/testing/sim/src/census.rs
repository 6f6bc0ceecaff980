//! Counts what each role sends in a large cluster with no faults, to show what grows with its size.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;
use std::time::Duration;

use gridlog_protocol::wire::message::Message;
use gridlog_protocol::{Membership, NodeId, Role, Time};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::env::Env;
use crate::oracle::Violation;
use crate::scenario::Scenario;
use crate::service::Resource;
use crate::world::World;

/// Long enough for a leader to be elected and sessions to open.
const SETTLING: Duration = Duration::from_secs(1);
const COUNTING: Duration = Duration::from_secs(1);

/// The messages between nodes. Clients' requests and answers are not counted.
#[derive(Default)]
pub struct Traffic {
    nodes: BTreeMap<NodeId, NodeTraffic>,
    /// The name and the count of each [kind](kind_of) of message.
    kinds: BTreeMap<u64, (String, u64)>,
}

#[derive(Default)]
struct NodeTraffic {
    /// Sent and received.
    messages: u64,
    bytes: u64,
    /// Each peer, and whether the link to it is the one for bulky messages.
    links: BTreeSet<(NodeId, bool)>,
}

impl Traffic {
    /// Returns whether it is the first on its link.
    pub fn on_message(
        &mut self,
        from: NodeId,
        to: NodeId,
        message: &Message,
        bytes: usize,
    ) -> bool {
        self.kinds.entry(kind_of(message)).or_insert_with(|| (name_of(message), 0)).1 += 1;
        let mut is_first = false;
        for (node, peer) in [(from, to), (to, from)] {
            let node = self.nodes.entry(node).or_default();
            node.messages += 1;
            node.bytes += bytes as u64;
            is_first = node.links.insert((peer, message.is_bulky()));
        }
        is_first
    }
}

/// A number that is the same for all messages of one name, and is much quicker to find.
fn kind_of(message: &Message) -> u64 {
    let hasher = &mut DefaultHasher::new();
    discriminant(message).hash(hasher);
    match message {
        Message::Batcher(inner) | Message::BulkyPong(inner) => discriminant(inner).hash(hasher),
        Message::Leader(inner) => discriminant(inner).hash(hasher),
        Message::Proxy(inner) => discriminant(inner).hash(hasher),
        Message::Acceptor(inner) => discriminant(inner).hash(hasher),
        Message::Replica(inner) => discriminant(inner).hash(hasher),
        Message::FanOut(inner) => discriminant(inner).hash(hasher),
        _ => {}
    }
    hasher.finish()
}

/// Such as `Proxy.Submit`.
fn name_of(message: &Message) -> String {
    let text = format!("{message:?}");
    let variants = text.split([' ', ',', ')']).next().unwrap_or_default();
    Vec::from_iter(variants.split('(').take(2)).join(".")
}

/// What a cluster did in a span of time.
pub struct Census {
    pub roles: BTreeMap<Role, Busiest>,
    pub messages_per_second: u64,
    /// The same for each kind of message, the commonest first.
    pub kinds: Vec<(String, u64)>,
    /// All that have ever been used, since a node keeps its connections open.
    pub links: usize,
    /// The time that all event loops and lanes worked, in each second. Zero where work is free.
    pub cores: f64,
}

/// The highest of each figure among the nodes of one role.
#[derive(Clone, Copy, Debug, Default)]
pub struct Busiest {
    pub nodes: usize,
    /// Sent and received, not counting clients'.
    pub messages_per_second: u64,
    pub bytes_per_second: u64,
    pub links: usize,
    pub cores: f64,
}

/// Simulates about `nodes` nodes, with a client for each batcher or with none.
pub fn census(nodes: usize, loaded: bool) -> Result<Census, Violation> {
    let mut env = Env::new(Scenario::large(nodes, loaded), SmallRng::seed_from_u64(0), false);
    env.traffic = Some(Traffic::default());
    let mut world = World::new(env);
    world.run_until(Time::default() + SETTLING)?;
    Census::take(&mut world, COUNTING)
}

impl Census {
    /// Runs a world that keeps its [`Traffic`] for `span`, and counts what happens meanwhile.
    pub(crate) fn take(world: &mut World, span: Duration) -> Result<Census, Violation> {
        Census::begin(world);
        world.run_until(world.env.now + span)?;
        Ok(Census::end(world, span))
    }

    pub(crate) fn begin(world: &mut World) {
        let traffic = world.env.traffic.as_mut().expect("this world keeps its traffic");
        traffic.kinds.clear();
        traffic.nodes.values_mut().for_each(|node| (node.messages, node.bytes) = (0, 0));
        if let Some(service) = &mut world.env.service {
            service.meter.busy.clear();
            service.processors.iter_mut().for_each(|it| it.busy = Duration::ZERO);
        }
    }

    /// What has happened in the `span` since it began.
    pub(crate) fn end(world: &World, span: Duration) -> Census {
        let env = &world.env;
        let per_second = |count: u64| (count as f64 / span.as_secs_f64()) as u64;
        let cores_of = |node| {
            let busy = |it| env.service.as_ref()?.meter.busy.get(&it).copied();
            let threads = [Resource::EventLoop(node), Resource::Lane(node)];
            threads.into_iter().filter_map(busy).sum::<Duration>().div_duration_f64(span)
        };
        let Traffic { nodes, kinds } = env.traffic.as_ref().expect("as above");
        let mut kinds = Vec::from_iter(kinds.values().map(|it| (it.0.clone(), per_second(it.1))));
        kinds.sort_by_key(|&(_, rate)| Reverse(rate));
        let shared = env.service.as_ref().and_then(|it| it.processors.as_ref());
        let mut roles = BTreeMap::<_, Busiest>::new();
        for (&id, node) in nodes {
            let most = roles.entry(role_of(id, env.oracle.log.membership())).or_default();
            most.nodes += 1;
            most.messages_per_second = most.messages_per_second.max(per_second(node.messages));
            most.bytes_per_second = most.bytes_per_second.max(per_second(node.bytes));
            most.links = most.links.max(node.links.len());
            most.cores = most.cores.max(cores_of(id));
        }
        // Each message and each link was counted at both of its ends.
        Census {
            roles,
            kinds,
            messages_per_second: per_second(nodes.values().map(|it| it.messages).sum::<u64>() / 2),
            links: nodes.values().map(|it| it.links.len()).sum::<usize>() / 2,
            cores: match shared {
                Some(processors) => processors.busy.div_duration_f64(span),
                None => nodes.keys().copied().map(cores_of).sum(),
            },
        }
    }
}

fn role_of(node: NodeId, membership: &Membership) -> Role {
    let first = *membership.nodes[&node].roles.first().expect("a member has a role");
    if membership.has_role(node, Role::Sidecar) { Role::Sidecar } else { first }
}

impl fmt::Display for Census {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cores = |it: f64| if self.cores > 0.0 { format!("{it:.2}") } else { "-".into() };
        writeln!(
            f,
            "role      nodes  messages/s      kB/s   links   cores  (the most at one node)"
        )?;
        for (role, it) in &self.roles {
            let Busiest { nodes, messages_per_second: messages, links, .. } = it;
            let (role, kb, cores) = (role.to_string(), it.bytes_per_second / 1000, cores(it.cores));
            writeln!(f, "{role:<9}{nodes:>6}{messages:>12}{kb:>10}{links:>8}{cores:>8}")?;
        }
        let nodes: usize = self.roles.values().map(|it| it.nodes).sum();
        let (messages, links, cores) = (self.messages_per_second, self.links, cores(self.cores));
        writeln!(f, "in all   {nodes:>6}{messages:>12}{links:>18}{cores:>8}")?;
        let common = self.kinds.iter().take_while(|&&(_, rate)| rate * 200 >= messages);
        let common = Vec::from_iter(common.map(|(name, rate)| format!("{name} {rate}")));
        writeln!(f, "the commonest: {}", common.join(", "))
    }
}
