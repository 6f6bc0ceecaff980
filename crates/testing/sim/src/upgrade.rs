//! A world that begins in format 3, 4 or 5, and is raised to format 6 in the middle of its storm.
//!
//! Until then the nodes play the earlier release, which serves in that format. Then every process ends,
//! wherever it was, and starts again as this release. The storm goes on, so faults strike at each step of
//! the change, and replicas with old, damaged or empty disks replay or copy their way across the seam.

use std::sync::Arc;

use gridlog_protocol::{Formats, LogFormat, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::env::Env;
use crate::machine;
use crate::node::Ending;
use crate::oracle::Violation;
use crate::scenario::{Scenario, pick};
use crate::world::{Run, World};

pub fn simulate_upgrade(seed: u64, trace: bool) -> Result<Run, Violation> {
    // A run that panicked on this thread may have left some.
    machine::take_witnessed();
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut scenario = Scenario::draw(&mut rng);
    let format = [LogFormat::V3, LogFormat::V4, LogFormat::V5][seed as usize % 3];
    Arc::make_mut(&mut scenario.first).format = format;
    scenario.pair_share = pick(&mut rng, [0.1, 0.5]);
    let upgrade_at = Time(rng.random_range(0..scenario.calm_at.0));

    let mut env = Env::new(scenario, rng, trace);
    env.formats = Formats::only(format);
    let mut world = World::with_upkeep(env);
    world.run_within_guarantees(upgrade_at)?;

    let World { env, nodes, .. } = &mut world;
    env.trace(format_args!("THE UPGRADE BEGINS"));
    env.formats = Formats::SERVED;
    env.count("upgrades_of_a_begun_log", u64::from(env.oracle.log.id().is_some()));
    let ending = pick(&mut env.rng, [Ending::Killed, Ending::PowerCut]);
    nodes.values_mut().for_each(|node| node.stop(ending, env));
    world.run_to_end()
}
