//! Counts what each role sends in a large cluster with no faults, to show what grows with its size.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use gridlog_protocol::{NodeId, Role, Time};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::env::Env;
use crate::oracle::Violation;
use crate::scenario::Scenario;
use crate::world::run_until;

/// Long enough for a leader to be elected and sessions to open.
const SETTLING: Duration = Duration::from_secs(1);
const COUNTING: Duration = Duration::from_secs(1);

/// What each node sent and received since `from`, and whom it dealt with.
#[derive(Default)]
pub struct Traffic {
    from: Time,
    nodes: BTreeMap<NodeId, (u64, BTreeSet<NodeId>)>,
}

impl Traffic {
    pub fn on_message(&mut self, from: NodeId, to: NodeId, now: Time) {
        for (node, peer) in [(from, to), (to, from)].into_iter().filter(|_| now >= self.from) {
            let (messages, peers) = self.nodes.entry(node).or_default();
            *messages += 1;
            peers.insert(peer);
        }
    }
}

/// For each role, its busiest node.
pub struct Census(pub BTreeMap<Role, Busiest>);

#[derive(Clone, Copy, Debug, Default)]
pub struct Busiest {
    pub nodes: usize,
    /// Sent and received, not counting clients'.
    pub messages_per_second: u64,
    pub peers: usize,
}

/// Simulates about `nodes` nodes, with a client for each batcher or with none.
pub fn census(nodes: usize, loaded: bool) -> Result<Census, Violation> {
    let scenario = Scenario::large(nodes, loaded);
    let members = scenario.first.clone();
    let mut env = Env::new(scenario, SmallRng::seed_from_u64(0), false);
    env.traffic = Some(Traffic { from: Time::default() + SETTLING, ..Traffic::default() });
    let env = run_until(env, Time::default() + SETTLING + COUNTING)?;
    let mut roles = BTreeMap::<_, Busiest>::new();
    for (node, (messages, peers)) in env.traffic.expect("it was set").nodes {
        let role = *members.nodes[&node].roles.first().expect("a member has a role");
        let busiest = roles.entry(role).or_default();
        busiest.nodes += 1;
        busiest.messages_per_second =
            busiest.messages_per_second.max(messages / COUNTING.as_secs());
        busiest.peers = busiest.peers.max(peers.len());
    }
    Ok(Census(roles))
}

impl fmt::Display for Census {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "role      nodes  messages/s  peers  (at the busiest node)")?;
        self.0.iter().try_for_each(|(role, Busiest { nodes, messages_per_second, peers })| {
            writeln!(f, "{:<9}{nodes:>6}{messages_per_second:>12}{peers:>7}", role.to_string())
        })
    }
}
