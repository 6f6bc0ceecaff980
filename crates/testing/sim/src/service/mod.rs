//! Worlds that judge service, and not only safety.
//!
//! The other worlds have infinitely fast machines, and ask for progress only once every fault has
//! ended. Here each event loop, lane, link and disk has a [capacity](costs), and open-loop
//! [frontends] keep up their load through the production client. Each seed first measures what its
//! cluster can carry, and then holds it to one of the [`oracles`].
//!
//! The machines are 100 to 200 times slower than real ones, so that a seed takes a second or two.
//! Only [`growth`], which measures and does not judge, has machines of real speed.

mod costs;
mod faults;
mod fleet;
mod frontends;
mod growth;
mod heaps;
mod meter;
mod oracles;
mod processors;
mod rough_network;
mod stalls;
mod starvation;
mod traffic;
mod trial;
mod uplinks;

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_protocol::wire::message::{Message, ToBatcher};
use gridlog_protocol::{Cost, Membership, NodeId, Role, Settings, ShardId, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use self::costs::{Costs, Links};
pub use self::fleet::{Fleet, FleetFigures, measure_fleet};
use self::frontends::Offer;
pub use self::growth::{Conditions, Growth, Size, measure_growth};
pub use self::heaps::measure_heaps;
use self::meter::Meter;
pub use self::meter::{Resource, Summary};
use self::oracles::Standard;
use self::processors::Processors;
use self::rough_network::RoughNetwork;
pub use self::stalls::{
    simulate_severe_hosts, simulate_severe_leader, simulate_stalls_in_overload, simulate_storm,
};
pub use self::starvation::{
    Starvation, simulate_starvation, simulate_starved_leader, simulate_starved_leader_in_overload,
};
pub use self::traffic::operate;
use self::trial::{SECOND, Trial};
use self::uplinks::Uplinks;
use crate::oracle::{Verdict, Violation, require};
use crate::scenario::{Scenario, enrol, pick, unstaffed};
use crate::scripts::ScriptKind;
use crate::world::{Run, World};

/// The tenant that usually has the cluster to itself, and one other.
const TENANTS: usize = 2;

/// What the parts of such a world share.
#[derive(Default)]
pub struct Service {
    /// Work is free until the files have been created.
    pub costs: Costs,
    pub links: Links,
    pub meter: Meter,
    /// Without these, each thread has a core of its own.
    pub processors: Option<Processors>,
    pub rough_network: Option<RoughNetwork>,
    /// With these, the nodes of one machine share its way out, and links have no limits of their own.
    pub uplinks: Option<Uplinks>,
    pub starved: BTreeMap<NodeId, Starvation>,
    /// The frontends beside each of these sidecars are stalled until then, as their host is.
    thaws: BTreeMap<NodeId, Time>,
    offers: [Offer; TENANTS],
    /// The files of [`traffic::Mix::EveryShard`]. If there are any, the operator creates no others.
    spread_files: Arc<[String]>,
    /// The operator has created the files.
    is_ready: bool,
    /// The operator should move a range.
    wants_move: bool,
    /// Every grant is made boundless on its way, to show what the cluster does without flow control.
    has_no_windows: bool,
}

impl Service {
    pub fn tamper_with(&self, message: &mut Message) {
        if let Message::Batcher(ToBatcher::Pong { grant, .. })
        | Message::BulkyPong(ToBatcher::Pong { grant, .. }) = message
            && self.has_no_windows
        {
            (grant.windows, grant.others) = (Vec::new(), Cost::from_secs(1000.0));
        }
    }
}

/// Runs the world of finite capacity that `seed` stands for. With `trace`, it prints each phase.
pub fn simulate_service(seed: u64, trace: bool) -> Result<Run, Violation> {
    judge(seed, Standard::Promise, trace)
}

/// Runs the same world, and fails only if it collapses.
pub fn simulate_collapse(seed: u64, trace: bool) -> Result<Run, Violation> {
    judge(seed, Standard::NoCollapse, trace)
}

/// Runs the world of `seed`, and judges its recovery after a replica has been down for 8 s.
pub fn simulate_absent_replica(seed: u64, trace: bool) -> Result<Run, Violation> {
    let absence = |trial: &mut Trial, _| trial.keep_replica_down(SECOND * 8);
    oracles::recovery_from(absence, seed, Standard::Promise, trace)
}

/// Runs the world of `seed`, and judges the service of the others while a replica catches up.
pub fn simulate_catching_up(seed: u64, trace: bool) -> Result<Run, Violation> {
    oracles::catching_up(seed, trace)
}

/// Runs the world of `seed` at the 60% load of `gridlog drill triggers`, and judges its recovery from
/// one of that drill's triggers. Any 22 seeds in a row have them all.
pub fn simulate_drill(seed: u64, trace: bool) -> Result<Run, Violation> {
    let all = faults::drilled();
    let (trigger, role) = all[seed as usize % all.len()];
    let disturb = |trial: &mut Trial, load| trial.disturb(trigger, role, SECOND, load);
    let mut trial = Trial::new(seed, trace)?;
    trial.measure_capacity()?;
    oracles::recovery_at(0.6, disturb, trial, Standard::Promise)
}

fn judge(seed: u64, standard: Standard, trace: bool) -> Result<Run, Violation> {
    let oracles = [
        oracles::recovery,
        oracles::liveness,
        oracles::fairness,
        oracles::recovery,
        oracles::overload,
    ];
    oracles[seed as usize % oracles.len()](seed, standard, trace)
}

/// Every role has a node to spare, so that any one node may fail.
fn draw(slowdown: f64, rng: &mut SmallRng) -> Scenario {
    let (shards, columns) = (pick(rng, [1, 1, 2]), pick(rng, [1, 1, 2]));
    let mut first: Membership = unstaffed(shards, 2, false);
    let mut hire = |count, roles: &[Role], shard| -> Vec<_> {
        (0..count).map(|_| enrol(&mut first, roles, shard)).collect()
    };
    let columns = (0..columns).map(|_| hire(3, &[Role::Acceptor], None)).collect();
    hire(2, &[Role::Leader], None);
    hire(2, &[Role::Proxy], None);
    let copies = pick(rng, [2, 3]);
    (0..shards).for_each(|shard| _ = hire(copies, &[Role::Replica], Some(ShardId(shard))));
    if rng.random() {
        hire(2, &[Role::Batcher, Role::Unbatcher], None);
    } else {
        hire(2, &[Role::Batcher], None);
        hire(2, &[Role::Unbatcher], None);
    }
    hire(rng.random_range(0..=1), &Role::OF_SIDECAR, None);
    first.grid.columns = columns;
    let settings = Settings { short_path: rng.random_bool(0.8), ..costs::settings(slowdown) };
    Scenario { settings, ..world_of(first) }
}

/// A world of finite capacity, with the default settings and no faults.
fn world_of(first: Membership) -> Scenario {
    let usual = Scenario::large(1, false);
    let scripts = vec![ScriptKind::Operator];
    Scenario { first: Arc::new(first), tiny_share: 0.0, scripts, judges_service: true, ..usual }
}

/// Runs until the operator has created the files.
fn start(world: &mut World) -> Verdict {
    while !world.env.service().is_ready {
        require!(Progress, world.env.now < Time(0) + SECOND * 20, "the cluster did not start");
        world.run_until(world.env.now + SECOND / 10)?;
    }
    Ok(())
}

/// The streams of random numbers that one seed gives.
fn rng_for(seed: u64, purpose: u64) -> SmallRng {
    SmallRng::seed_from_u64(seed ^ purpose.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}
