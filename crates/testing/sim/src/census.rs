//! Counts what each role sends in a large cluster with no faults, to show what grows with its size.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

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
pub struct Traffic(BTreeMap<NodeId, NodeTraffic>);

#[derive(Default)]
struct NodeTraffic {
    /// Sent and received.
    messages: u64,
    bytes: u64,
    /// Each peer, and whether the link to it is the one for bulky messages.
    links: BTreeSet<(NodeId, bool)>,
}

impl Traffic {
    pub fn on_message(&mut self, from: NodeId, to: NodeId, is_bulky: bool, bytes: usize) {
        for (node, peer) in [(from, to), (to, from)] {
            let node = self.0.entry(node).or_default();
            node.messages += 1;
            node.bytes += bytes as u64;
            node.links.insert((peer, is_bulky));
        }
    }
}

/// What a cluster did in a span of time.
pub struct Census {
    pub roles: BTreeMap<Role, Busiest>,
    pub messages_per_second: u64,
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
        let traffic = world.env.traffic.as_mut().expect("this world keeps its traffic");
        traffic.0.values_mut().for_each(|node| (node.messages, node.bytes) = (0, 0));
        world.env.service.iter_mut().for_each(|service| service.meter.busy.clear());
        world.run_until(world.env.now + span)?;

        let env = &world.env;
        let per_second = |count: u64| (count as f64 / span.as_secs_f64()) as u64;
        let cores_of = |node| {
            let busy = |it| env.service.as_ref()?.meter.busy.get(&it).copied();
            let threads = [Resource::EventLoop(node), Resource::Lane(node)];
            threads.into_iter().filter_map(busy).sum::<Duration>().div_duration_f64(span)
        };
        let nodes = &env.traffic.as_ref().expect("as above").0;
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
        Ok(Census {
            roles,
            messages_per_second: per_second(nodes.values().map(|it| it.messages).sum::<u64>() / 2),
            links: nodes.values().map(|it| it.links.len()).sum::<usize>() / 2,
            cores: nodes.keys().copied().map(cores_of).sum(),
        })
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
        writeln!(f, "in all   {nodes:>6}{messages:>12}{links:>18}{cores:>8}")
    }
}
