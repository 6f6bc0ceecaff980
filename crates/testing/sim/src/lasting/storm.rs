//! An ordinary storm on slow disks and bad links. It need not leave a working path, so service is
//! required only in the calm. Its purpose is safety: late reports and long waits meet every other fault.

use std::time::Duration;

use gridlog_protocol::Time;
use rand::Rng;
use rand::rngs::SmallRng;

use super::Lasting;
use super::hardware::{DiskFault, LinkFault};
use crate::env::Env;
use crate::node::TINY_SEGMENTS;
use crate::oracle::Violation;
use crate::scenario::{Scenario, pick};
use crate::world::{Run, World};

/// Everything takes longer, so the storm lasts this many times as long, with as many faults.
const STRETCH: u32 = 3;

pub fn simulate(fan_out: usize, mut rng: SmallRng, trace: bool) -> Result<Run, Violation> {
    let mut scenario = Scenario::draw(&mut rng);
    scenario.settings.fan_out = fan_out;
    scenario.calm_at = Time::default() + scenario.calm_at.since(Time::default()) * STRETCH;
    scenario.fault_gap *= STRETCH;
    let mut lasting = Lasting::new(scenario.calm_at, TINY_SEGMENTS, 0);
    let (disk_share, link_share) =
        (pick(&mut rng, [0.2, 0.5, 1.0]), pick(&mut rng, [0.0, 0.1, 0.5]));
    for &node in scenario.first.nodes.keys() {
        if rng.random_bool(disk_share) {
            let slow =
                DiskFault::Slow(Duration::from_millis(pick(&mut rng, [5, 20, 40, 150, 400])));
            let fault = if rng.random_bool(0.05) { DiskFault::Stalled } else { slow };
            lasting.hardware.disks.insert(node, fault);
        }
        for &to in scenario.first.nodes.keys().filter(|&&to| to != node) {
            if rng.random_bool(link_share) {
                let thin = LinkFault::Thin(pick(&mut rng, [3_000, 30_000]));
                let fault = pick(&mut rng, [thin, thin, LinkFault::LosesLarge]);
                lasting.hardware.links.insert((node, to), fault);
            }
        }
    }
    let mut env = Env::new(scenario, rng, trace);
    env.trace(format_args!("{:?} {:?}", lasting.hardware.disks, lasting.hardware.links));
    env.count("lasting_storm", 1);
    env.lasting = Some(lasting);
    World::with_upkeep(env).run_to_end()
}
