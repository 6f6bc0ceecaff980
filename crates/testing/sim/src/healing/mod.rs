//! Worlds in three zones, with spares, in which the real healer runs.
//!
//! The storm here judges safety. Its delays are so short that the healer often takes a paused or
//! slow node for dead. [`outages`] judges whether the healer helps.

mod bad_spares;
mod outages;
mod shared_hosts;
mod stops;

use std::sync::Arc;

use gridlog_protocol::membership::HealingDelays;
use gridlog_protocol::{Membership, NodeId, Role, Settings, ShardId, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use self::bad_spares::simulate_bad_spare;
pub use self::outages::{simulate_dwindling_shard, simulate_large_outage, simulate_outage};
pub use self::shared_hosts::simulate_shared_hosts;
pub use self::stops::simulate_stop;
use crate::agenda::Event;
use crate::connections::endpoint;
use crate::env::{Env, PATIENCE};
use crate::faults::Fault;
use crate::machine;
use crate::network::{Cut, CutEffect};
use crate::node::Ending;
use crate::oracle::Violation;
use crate::scenario::{Scenario, enrol, pick, unstaffed};
use crate::world::{Run, World};

const ZONES: [&str; 3] = ["a", "b", "c"];

/// How some nodes are lost for a while.
#[derive(Clone, Copy, Debug)]
enum Loss {
    Power,
    Freeze,
    Cut,
    /// What they send still arrives.
    CutInwards,
}

pub fn simulate_healing(seed: u64, trace: bool) -> Result<Run, Violation> {
    storm(Settings::default().fan_out, seed, trace)
}

/// The same, with nodes that behave as those of a [large](crate::large) cluster do.
pub fn simulate_large_healing(seed: u64, trace: bool) -> Result<Run, Violation> {
    storm(0, seed, trace)
}

fn storm(fan_out: usize, seed: u64, trace: bool) -> Result<Run, Violation> {
    // A run that panicked on this thread may have left some.
    machine::take_witnessed();
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut scenario = Scenario::draw(&mut rng);
    scenario.settings.fan_out = fan_out;
    let (rows, columns) = pick(&mut rng, [(3, 1), (3, 2), (3, 2), (3, 2), (5, 1)]);
    let mut first = layout(rows, columns, pick(&mut rng, [0, 1, 1]), &mut rng);
    let absence_ms = pick(&mut rng, [200, 200, 500]);
    let rebuild_ms = absence_ms * pick(&mut rng, [1, 3]);
    first.healing.delays = Some(HealingDelays { absence_ms, rebuild_ms });
    let has_operator = rng.random_bool(0.3);
    // A second format is promised to be caught only while the grid keeps its seats.
    scenario.faults.retain(|&(fault, _)| match fault {
        Fault::Reconfigure | Fault::Reshard => has_operator,
        _ => fault != Fault::Reformat,
    });
    (scenario.first, scenario.steers_towards_revival) = (Arc::new(first), false);
    scenario.calm_at = Time::default() + PATIENCE * pick(&mut rng, [30, 50, 80]);

    let mut world = World::with_upkeep(Env::new(scenario, rng, trace));
    world.must_heal = !has_operator;
    world.provision();
    while !world.env.is_calm() {
        let from = world.env.fault_end().max(world.env.fault_end());
        world.run_within_guarantees(from)?;
        let env = &mut world.env;
        let (until, loss) = (env.fault_end().max(env.fault_end()), Loss::draw(&mut env.rng));
        let zone = in_zone(pick(&mut env.rng, ZONES), &env.scenario.first);
        let share = pick(&mut env.rng, [0.3, 1.0]);
        let lost = Vec::from_iter(zone.into_iter().filter(|_| env.rng.random_bool(share)));
        loss.begin(&lost, until, &mut world);
    }
    world.run_to_end()
}

/// Each zone has a node of each stateless role, a replica of each shard, and so many `spares`.
fn layout(rows: usize, columns: usize, spares: usize, rng: &mut SmallRng) -> Membership {
    let shards = pick(rng, [1, 1, 2, 3]);
    let mut first = Membership { copies: Some(2), ..unstaffed(shards, rows / 2 + 1, false) };
    let mut place = |zone: &str, roles: &[Role], shard| {
        let id = enrol(&mut first, roles, shard);
        first.nodes.get_mut(&id).expect("it was just added").zone = zone.into();
        id
    };
    let mut column =
        || (0..rows).map(|row| place(ZONES[row % 3], &[Role::Acceptor], None)).collect();
    let columns = (0..columns).map(|_| column()).collect();
    for zone in ZONES {
        place(zone, &[Role::Leader], None);
        place(zone, &[Role::Proxy], None);
        place(zone, &[Role::Batcher, Role::Unbatcher], None);
        (0..shards).for_each(|shard| _ = place(zone, &[Role::Replica], Some(ShardId(shard))));
        for _ in 0..spares {
            place(zone, &[Role::Acceptor], None);
            place(zone, &[], None);
        }
    }
    first.grid.columns = columns;
    first
}

fn in_zone(zone: &str, membership: &Membership) -> Vec<NodeId> {
    membership.nodes.iter().filter(|(_, it)| it.zone == zone).map(|(&id, _)| id).collect()
}

impl Loss {
    fn draw(rng: &mut SmallRng) -> Loss {
        pick(rng, [Loss::Power, Loss::Freeze, Loss::Cut, Loss::CutInwards])
    }

    fn begin(self, lost: &[NodeId], until: Time, World { env, nodes, .. }: &mut World) {
        env.trace(format_args!("FAULT {self:?} at {lost:?} until {until:?}"));
        let everyone = nodes.keys().copied().chain((0..env.scenario.actors()).map(endpoint));
        let others = Vec::from_iter(everyone.filter(|it| !lost.contains(it)));
        let mut cut = |from: &[NodeId], to: &[NodeId]| {
            let (from, to) = (from.into(), to.into());
            env.network.cut(Cut { from, to, topic: None, until, effect: CutEffect::Drop }, env.now);
        };
        let machines = nodes.values_mut().filter(|node| lost.contains(&node.id));
        match self {
            Loss::Power => machines.for_each(|node| {
                node.stop(Ending::PowerCut, env);
                node.off_until = node.off_until.max(until);
                env.agenda.add(until, Event::Start(node.id));
            }),
            Loss::Freeze => machines.for_each(|node| node.pause(until)),
            Loss::CutInwards => cut(&others, lost),
            Loss::Cut => {
                cut(&others, lost);
                cut(lost, &others);
            }
        }
    }
}
