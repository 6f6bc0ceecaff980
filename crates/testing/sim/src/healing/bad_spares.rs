//! Worlds in which a zone loses an acceptor and a replica, and its first spares are bad.
//!
//! The zone has sound spares too, so the layout must be whole again while the faults last.

use std::time::Duration;

use gridlog_protocol::membership::HealingDelays;
use gridlog_protocol::{NodeId, Role, Settings};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use strum::VariantArray;

use super::outages::{require_service, run_for, timed_world};
use super::{Loss, ZONES, in_zone, layout};
use crate::agenda::Event;
use crate::env::PATIENCE;
use crate::lasting::DiskFault;
use crate::node::Ending;
use crate::oracle::{Verdict, Violation, require};
use crate::scenario::pick;
use crate::world::{Run, World};

const DELAYS: HealingDelays = HealingDelays { absence_ms: 1_000, rebuild_ms: 2_000 };
const WARM_UP: Duration = Duration::from_secs(2);
const TIME_TO_HEAL: Duration = Duration::from_secs(35);
const JUDGED: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, VariantArray)]
enum Fault {
    FullDisk,
    HungDisk,
    /// It runs for a hundredth of the time.
    Starved,
    /// Its syncs fail after a while, which ends the process each time.
    Crashing,
}

/// Consecutive seeds go through the faults in turn.
pub fn simulate_bad_spare(seed: u64, trace: bool) -> Result<Run, Violation> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let fault = Fault::VARIANTS[seed as usize % Fault::VARIANTS.len()];
    let mut first = layout(3, pick(&mut rng, [1, 2]), 2, &mut rng);
    first.healing.delays = Some(DELAYS);
    let zone = in_zone(pick(&mut rng, ZONES), &first);
    let find = |test: &dyn Fn(NodeId) -> bool| {
        zone.iter().copied().find(|&it| test(it)).expect("each zone has each job")
    };
    let is_seated = |it| first.grid.column_of(it).is_some();
    let lost = [find(&is_seated), find(&|it| first.has_role(it, Role::Replica))];
    let bad = [
        find(&|it| first.has_role(it, Role::Acceptor) && !is_seated(it)),
        find(&|it| first.nodes[&it].is_blank()),
    ];

    let length = WARM_UP + TIME_TO_HEAL + JUDGED;
    let mut world = timed_world(first, length, Settings::default().fan_out, rng, trace);
    run_for(WARM_UP, &mut world)?;
    Loss::draw(&mut world.env.rng).begin(&lost, world.env.scenario.calm_at, &mut world);
    fault.run(bad, &mut world)?;
    let now = world.env.oracle.log.membership();
    let is_whole = now.grid.rows() == 3
        && now.grid.column_of(lost[0]).is_none()
        && !now.nodes.contains_key(&lost[1]);
    let healers = Vec::from_iter(world.nodes.values().filter_map(|it| it.status()?.healer));
    require!(Liveness, is_whole, "{fault:?} at {bad:?} leaves {:?} {healers:?}", now.healing);
    require_service(&mut world)?;
    world.run_to_end()
}

impl Fault {
    fn run(self, bad: [NodeId; 2], world: &mut World) -> Verdict {
        let World { env, nodes, .. } = world;
        let end = env.now + TIME_TO_HEAL;
        for id in bad {
            match self {
                Fault::FullDisk => {
                    let fs = &nodes[&id].disk.fs;
                    fs.set_capacity(Some(fs.used_bytes()));
                    env.agenda.add(env.scenario.calm_at, Event::FreeSpace(id));
                }
                Fault::HungDisk | Fault::Crashing => {
                    env.lasting().hardware.disks.insert(id, DiskFault::Stalled);
                }
                Fault::Starved => {}
            }
        }
        while world.env.now < end {
            let World { env, nodes, .. } = world;
            let period = PATIENCE.mul_f64(env.rng.random_range(2.0..8.0));
            for node in nodes.values_mut().filter(|it| bad.contains(&it.id)) {
                match self {
                    Fault::Starved => node.pause(env.now + period * 99 / 100),
                    Fault::Crashing => {
                        node.stop(Ending::Killed, env);
                        node.start(env)?;
                    }
                    Fault::FullDisk | Fault::HungDisk => {}
                }
            }
            run_for(period, world)?;
        }
        Ok(())
    }
}
