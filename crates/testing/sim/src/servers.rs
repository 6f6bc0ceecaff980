//! Worlds of a few large servers, whose members share a process and beat.
//!
//! The members of a process crash, stop and pause together, and each starts in its own time. Their links to
//! each other keep order and pass no cut, but drop messages as a full queue does.

use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::{Grid, NodeId, Role, ShardId, Tempo};
use rand::rngs::SmallRng;

use crate::oracle::Violation;
use crate::scenario::{Scenario, enrol, pick, unstaffed};
use crate::world::{Run, simulate_drawn};

/// Has the same faults and checks as [`simulate`](crate::simulate).
pub fn simulate_servers(seed: u64, trace: bool) -> Result<Run, Violation> {
    simulate_drawn(draw, seed, trace)
}

fn draw(rng: &mut SmallRng) -> Scenario {
    let mut scenario = Scenario::draw(rng);
    let (servers, shards) = (pick(rng, [3, 3, 3, 5]), pick(rng, [1, 1, 2]));
    lay_out(&mut scenario, servers, shards, rng);
    scenario
}

/// Gives the scenario the members and processes that `--servers` does.
pub fn lay_out(scenario: &mut Scenario, servers: usize, shards: u16, rng: &mut SmallRng) {
    let mut first = unstaffed(shards, servers / 2 + 1, false);
    first.settings = scenario.first.settings;
    let edges = pick(rng, [1, 2]);
    for server in 0..servers {
        let log = vec![enrol(&mut first, &[Role::Leader, Role::Proxy, Role::Acceptor], None)];
        let mut processes = vec![log];
        processes.extend(
            (0..shards).map(|it| vec![enrol(&mut first, &[Role::Replica], Some(ShardId(it)))]),
        );
        let edge = |_| enrol(&mut first, &[Role::Batcher, Role::Unbatcher], None);
        processes.push((0..edges).map(edge).collect());
        for id in processes.concat() {
            first.nodes.entry(id).and_modify(|it| it.address = format!("host-{server}:{id}"));
        }
        scenario.processes.extend(if shards == 1 { vec![processes.concat()] } else { processes });
    }
    first.grid = Grid::new(vec![first.with_role(Role::Acceptor).collect()], servers / 2 + 1);
    scenario.first = Arc::new(first);
    // A few simulated clients must be enough to start it, and their pauses to stop it.
    let round = Duration::from_micros(pick(rng, [250, 500, 4_000]));
    let least_rate = pick(rng, [0, 50, 200]);
    scenario.settings.tempo = Some(Tempo { least_rate, round, round_at_edge: round * 2 });
}

impl Scenario {
    /// The other members of this node's process.
    pub fn siblings_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let process = self.processes.iter().find(|it| it.contains(&node));
        process.into_iter().flatten().copied().filter(move |&it| it != node)
    }
}
