//! Worlds whose nodes share hosts, in one to three zones or none, where some nodes lack their zone's label.
//!
//! Whole hosts are lost and come back. The oracle judges each repair by where the nodes really are, and
//! afterwards the layout must be whole again.

use std::sync::Arc;

use gridlog_protocol::membership::HealingDelays;
use gridlog_protocol::{Membership, Role, ShardId, Time};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::{Loss, ZONES};
use crate::env::{Env, PATIENCE};
use crate::faults::Fault;
use crate::machine;
use crate::oracle::Violation;
use crate::scenario::{Scenario, enrol, pick, unstaffed};
use crate::world::{Run, World};

pub fn simulate_shared_hosts(seed: u64, trace: bool) -> Result<Run, Violation> {
    // A run that panicked on this thread may have left some.
    machine::take_witnessed();
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut scenario = Scenario::draw(&mut rng);
    let by_hand = [Fault::Reconfigure, Fault::Reshard, Fault::Reformat];
    scenario.faults.retain(|(fault, _)| !by_hand.contains(fault));
    (scenario.first, scenario.steers_towards_revival) = (Arc::new(layout(&mut rng)), false);
    scenario.calm_at = Time::default() + PATIENCE * pick(&mut rng, [30, 50, 80]);

    let mut world = World::with_upkeep(Env::new(scenario, rng, trace));
    world.must_heal = true;
    world.provision();
    while !world.env.is_calm() {
        let from = world.env.fault_end();
        world.run_within_guarantees(from)?;
        let env = &mut world.env;
        let (until, loss) = (env.fault_end().max(env.fault_end()), Loss::draw(&mut env.rng));
        let nodes = &env.scenario.first.nodes;
        let host = nodes.values().choose(&mut env.rng).expect("there are nodes").host();
        let lost = Vec::from_iter(nodes.keys().copied().filter(|id| nodes[id].host() == host));
        loss.begin(&lost, until, &mut world);
    }
    world.run_to_end()
}

/// Three working hosts have a node of each job. A fourth replica and the spares are on any of five.
fn layout(rng: &mut SmallRng) -> Membership {
    let (zones, columns) = (&ZONES[..pick(rng, [0, 1, 2, 3, 3])], pick(rng, [1, 2]));
    let others: [usize; 5] = std::array::from_fn(|_| rng.random_range(0..5));
    let mut first = unstaffed(1, 2, false);
    let mut place = |host: usize, roles: &[Role]| {
        let name = format!("host-{host}");
        let is_labelled = first.nodes.values().all(|it| it.host() != name) || rng.random();
        let id = enrol(&mut first, roles, roles.contains(&Role::Replica).then_some(ShardId(0)));
        let member = first.nodes.get_mut(&id).expect("it was just added");
        member.address = format!("{name}:{id}");
        member.zone =
            zones.iter().cycle().nth(host).filter(|_| is_labelled).unwrap_or(&"").to_string();
        id
    };
    let mut column = || (0..3).map(|host| place(host, &[Role::Acceptor])).collect();
    let columns = (0..columns).map(|_| column()).collect();
    let jobs: [&[Role]; 4] =
        [&[Role::Leader], &[Role::Proxy], &[Role::Batcher, Role::Unbatcher], &[Role::Replica]];
    (0..3).for_each(|host| jobs.iter().for_each(|roles| _ = place(host, roles)));
    let extra: [&[Role]; 5] = [&[Role::Replica], &[Role::Acceptor], &[Role::Acceptor], &[], &[]];
    others.into_iter().zip(extra).for_each(|(host, roles)| _ = place(host, roles));
    first.grid.columns = columns;
    first.healing.delays =
        Some(HealingDelays { absence_ms: 200, rebuild_ms: pick(rng, [200, 600]) });
    first
}
