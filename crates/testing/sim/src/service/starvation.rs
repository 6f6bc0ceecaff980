//! A few hosts lose most of their processor time, and the clients on the others must not suffer.

use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::{Membership, NodeId, Note, Role, Settings, ShardId};
use rand::rngs::SmallRng;

use super::costs::{Costs, settings};
use super::frontends::Frontend;
use super::meter::Resource;
use super::traffic::{Mix, files_on_shards};
use super::trial::{SECOND, Trial};
use super::{rng_for, start, world_of};
use crate::env::Env;
use crate::oracle::{Violation, require};
use crate::scenario::{Scenario, enrol, pick, unstaffed};
use crate::world::{Run, World};

const SLOWDOWN: f64 = 400.0;
pub(super) const SIDECARS: usize = 8;
const STARVED_SIDECARS: usize = 2;
pub(super) const FRONTENDS_EACH: usize = 2;
/// The share of the capacity that is offered. Two replicas of three can carry it.
const LOAD: f64 = 0.6;
const OVERLOAD: f64 = 1.3;
const LONGEST_P99: Duration = Duration::from_millis(300);

/// A node runs only for the last `percent` of each `period`.
#[derive(Clone, Copy, Debug)]
pub struct Starvation {
    pub period: Duration,
    pub percent: u32,
    /// A node's periods begin this much earlier for each step of its id.
    pub stagger: Duration,
}

/// Two sidecars, a replica, an acceptor and the busiest proxy leader are starved for good. From 2 s
/// later, no request from the other sidecars' hosts may fail.
pub fn simulate_starvation(seed: u64, trace: bool) -> Result<Run, Violation> {
    let choose = |trial: &mut Trial| {
        let mut victims = Vec::from([Role::Replica, Role::Acceptor].map(|role| trial.any(role)));
        victims.extend(trial.membership().with_role(Role::Sidecar).take(STARVED_SIDECARS));
        victims.extend(busiest_proxy(trial));
        victims
    };
    judge(choose, SECOND * 2, with_sidecars(seed, trace)?)
}

/// The same for the leader alone. It is given time to hand over.
pub fn simulate_starved_leader(seed: u64, trace: bool) -> Result<Run, Violation> {
    let choose = |trial: &mut Trial| vec![trial.world.env.oracle.log.ballot.leader];
    judge(choose, SECOND * 8, with_sidecars(seed, trace)?)
}

/// The leader is starved while the cluster is overloaded, and must hand over all the same.
pub fn simulate_starved_leader_in_overload(seed: u64, trace: bool) -> Result<Run, Violation> {
    let mut trial = with_sidecars(seed, trace)?;
    let choose = |trial: &mut Trial| vec![trial.world.env.oracle.log.ballot.leader];
    let starvation = starve(choose, OVERLOAD, &mut trial)?;
    trial.run(SECOND * 10)?;
    let leader = trial.world.env.oracle.log.ballot.leader;
    let has_handed_over = !trial.service().starved.contains_key(&leader);
    require!(Liveness, has_handed_over, "the leader stays, with {starvation:?}");
    Ok(trial.finish("starvation_judged"))
}

pub(super) fn busiest_proxy(trial: &mut Trial) -> Option<NodeId> {
    let busy = trial.service().meter.busy.clone();
    let proxies = trial.membership().with_role(Role::Proxy);
    proxies.max_by_key(|&it| busy.get(&Resource::EventLoop(it)))
}

fn starve(
    choose: fn(&mut Trial) -> Vec<NodeId>,
    load: f64,
    trial: &mut Trial,
) -> Result<Starvation, Violation> {
    trial.measure_capacity()?;
    let each = trial.capacity.iter().sum::<f64>() / (SIDECARS * FRONTENDS_EACH) as f64;
    trial.capacity.fill(each);
    trial.offer(0, load);
    trial.run(SECOND)?;

    let victims = choose(trial);
    let percent = pick(&mut trial.rng, [10, 20, 36]);
    let period = Duration::from_millis(pick(&mut trial.rng, [20, 50, 100, 200, 400]));
    let starvation = Starvation { period, percent, stagger: Duration::from_micros(61_803) };
    trial.trace(format!("{victims:?} get {starvation:?}"));
    trial.service().starved = victims.into_iter().map(|node| (node, starvation)).collect();
    Ok(starvation)
}

fn judge(
    choose: fn(&mut Trial) -> Vec<NodeId>,
    grace: Duration,
    mut trial: Trial,
) -> Result<Run, Violation> {
    let starvation = starve(choose, LOAD, &mut trial)?;
    trial.run(grace)?;
    let span = trial.now()..trial.now() + SECOND * 6;
    let before = trial.world.total(Note::ElectionsWon);
    trial.service().meter.busy.clear();
    trial.run(SECOND * 7)?;
    let mut busy = trial.service().meter.busy.clone();
    busy.retain(|_, span| *span > SECOND);
    trial.trace(format!("busy for {busy:.1?}"));
    let elections = trial.world.total(Note::ElectionsWon) - before;
    let calm = trial.service().meter.summary_at(STARVED_SIDECARS..SIDECARS, span);
    let narrowest = trial.service().costs.narrowest;
    require!(
        Liveness,
        calm.failed == 0 && calm.p99 < LONGEST_P99,
        "the calm hosts had {calm}, with {elections} elections, {narrowest:?} narrowest and {starvation:?}"
    );
    Ok(trial.finish("starvation_judged"))
}

fn with_sidecars(seed: u64, is_tracing: bool) -> Result<Trial, Violation> {
    set_up(seed, is_tracing, |_| {})
}

/// The same cluster in three zones, between which a message takes longer.
pub(super) fn with_sidecars_in_zones(seed: u64, is_tracing: bool) -> Result<Trial, Violation> {
    set_up(seed, is_tracing, |first| {
        for (index, member) in first.nodes.values_mut().enumerate() {
            member.zone = (index % 3).to_string();
        }
    })
}

/// The frontends beside one sidecar have one rank.
fn set_up(seed: u64, is_tracing: bool, place: fn(&mut Membership)) -> Result<Trial, Violation> {
    let mut rng = rng_for(seed, 5);
    let mut scenario = draw(&mut rng);
    place(Arc::make_mut(&mut scenario.first));
    let mut env = Env::new(scenario, rng_for(seed, 6), false);
    let first = env.scenario.first.clone();
    env.network.separate_zones(&first);
    env.service().spread_files = files_on_shards(&first.placement, first.shards().len()).into();
    let mut world = World::new(env);
    start(&mut world)?;
    let World { env, actors, .. } = &mut world;
    env.service().costs = Costs::draw(SLOWDOWN, &mut rng);
    for (rank, sidecar) in first.with_role(Role::Sidecar).enumerate() {
        let all = Frontend::beside(sidecar, rank, actors.len(), FRONTENDS_EACH, env);
        actors.extend(all.into_iter().map(|it| Box::new(it) as _));
    }
    Ok(Trial { world, rng, mix: Mix::EveryShard, capacity: vec![0.0; SIDECARS], is_tracing })
}

fn draw(rng: &mut SmallRng) -> Scenario {
    let (shards, columns, fan_out) = (2, pick(rng, [1, 2]), pick(rng, [0, 64]));
    let mut first = unstaffed(shards, 2, false);
    let mut hire = |count, roles: &[Role], shard| -> Vec<NodeId> {
        (0..count).map(|_| enrol(&mut first, roles, shard)).collect()
    };
    let columns = (0..columns).map(|_| hire(3, &[Role::Acceptor], None)).collect();
    hire(2, &[Role::Leader], None);
    hire(6, &[Role::Proxy], None);
    (0..shards).for_each(|shard| _ = hire(3, &[Role::Replica], Some(ShardId(shard))));
    hire(1, &[Role::Batcher, Role::Unbatcher], None);
    hire(SIDECARS, &Role::OF_SIDECAR, None);
    first.grid.columns = columns;
    Scenario { settings: Settings { fan_out, ..settings(SLOWDOWN) }, ..world_of(first) }
}
