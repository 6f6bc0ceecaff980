//! The main job's 36 servers and 30 frontends' hosts, as virtual machines on crowded hosts.
//!
//! One simulated request stands for a hundred, and its bytes cost as much as theirs. Messages, round
//! trips and stalls are as in a real run, so the roles send as many messages as they do there.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use gridlog_protocol::{Cost, Membership, NodeId, Note, Role, ShardId, Time};
use rand::rngs::SmallRng;

use super::costs::Costs;
use super::frontends::{Frontend, Pace};
use super::meter::Summary;
use super::stalls::Climate;
use super::traffic::{Mix, files_on_shards};
use super::trial::SECOND;
use super::uplinks::{Uplink, Uplinks};
use super::{rng_for, start, world_of};
use crate::census::{Census, Traffic};
use crate::env::Env;
use crate::oracle::{Verdict, Violation};
use crate::scenario::{enrol, pick, unstaffed};
use crate::world::World;

const LOG_MACHINES: usize = 6;
const SHARDS: u16 = 10;
const SIDECARS: usize = 30;
const REQUESTS_EACH: f64 = 100.0;
/// About what a simulated write takes in the log.
const RECORD_BYTES: f64 = 64.0;
const WARM_UP: Duration = Duration::from_secs(2);
/// The shares of their time that hosts withheld in a real run: 10% at the median, and 35% or more for a tenth.
const WITHHELD: [f64; 12] = [0.02, 0.05, 0.05, 0.08, 0.1, 0.1, 0.1, 0.12, 0.15, 0.2, 0.3, 0.55];
const NOTES: [Note; 9] = [
    Note::SlotsGranted,
    Note::PayloadsDeposited,
    Note::DepositsLapsed,
    Note::SlotsRelayed,
    Note::SlotsFetched,
    Note::BatchesResent,
    Note::ActiveProxiesChanged,
    Note::ElectionsWon,
    Note::HandoversForSpeed,
];

/// A layout, its machines and its load.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Fleet {
    /// Requests a second, from all frontends together
    #[arg(long, default_value_t = 3_900_000)]
    pub rate: u32,
    /// What a write takes in the log
    #[arg(long, default_value_t = 280)]
    pub write_bytes: u32,
    /// What a machine can send and receive, together
    #[arg(long, default_value_t = 800)]
    pub megabytes_per_second: u32,
    /// Put the proxy leaders on so many of the replicas' machines [default: beside the six acceptors]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=30))]
    pub proxies: Option<u16>,
    /// No host withholds any time
    #[arg(long)]
    pub calm: bool,
    /// How long the count lasts
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    pub seconds: u32,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// What the frontends got.
pub struct FleetFigures {
    pub writes: Summary,
    pub reads: Summary,
    /// All the requests from the calmer half of the frontends' hosts.
    pub calm: Summary,
    pub census: Census,
    /// How often some things happened during the count.
    pub counts: [(Note, u64); NOTES.len()],
    /// The share of the time in which each machine was sending, the busiest first.
    pub uplinks: Vec<f64>,
}

/// The same fleet always gives the same figures.
pub fn measure_fleet(fleet: Fleet) -> Result<FleetFigures, Violation> {
    let (first, machine_of) = fleet.layout();
    let scale = f64::from(fleet.write_bytes) * REQUESTS_EACH / RECORD_BYTES;
    let mut scenario = world_of(first);
    let quantum = &mut scenario.settings.quantum;
    *quantum = Cost::from_nanos((quantum.as_nanos() as f64 / scale) as u64);
    let mut env = Env::new(scenario, rng_for(fleet.seed, 7), false);
    env.traffic = Some(Traffic::default());
    let first = env.scenario.first.clone();
    env.service().spread_files = files_on_shards(&first.placement, SHARDS.into()).into();
    env.network.weather.delay = Duration::from_micros(1500);
    let mut world = World::new(env);
    start(&mut world)?;

    let World { env, actors, .. } = &mut world;
    for (rank, sidecar) in first.with_role(Role::Sidecar).enumerate() {
        let all = Frontend::beside(sidecar, rank, actors.len(), 2, env);
        actors.extend(all.into_iter().map(|it| Box::new(it) as _));
    }
    let span = env.now + WARM_UP..env.now + WARM_UP + SECOND * fleet.seconds;
    let (rng, end) = (&mut rng_for(fleet.seed, 8), span.end + SECOND);
    let count = machine_of.values().max().map_or(0, |last| last + 1);
    let mut withheld = Vec::from_iter((0..count).map(|_| pick(rng, WITHHELD)));
    withheld[count - SIDECARS..].sort_by(f64::total_cmp);
    let machines = withheld.iter().map(|&share| fleet.machine(share, env.now..end, rng)).collect();
    let record_byte = Duration::from_secs_f64(scale / f64::from(fleet.megabytes_per_second) / 1e6);
    let service = env.service();
    service.costs = Costs::usual();
    service.uplinks = Some(Uplinks { machine_of, machines, record_byte });
    let each = f64::from(fleet.rate) / REQUESTS_EACH / SIDECARS as f64 / 2.0;
    (service.offers[0].mix, service.offers[0].pace) =
        (Mix::EveryShard, Pace::Open(vec![each; SIDECARS]));

    run_until(span.start, &mut world)?;
    let before = NOTES.map(|note| (note, world.total(note)));
    uplinks(&mut world).machines.iter_mut().for_each(|it| it.busy = Duration::ZERO);
    Census::begin(&mut world);
    run_until(span.end, &mut world)?;
    let census = Census::end(&world, SECOND * fleet.seconds);
    let counts = before.map(|(note, before)| (note, world.total(note) - before));
    let share = |it: &Uplink| it.busy.div_duration_f64(SECOND * fleet.seconds);
    let mut shares = Vec::from_iter(uplinks(&mut world).machines.iter().map(share));
    shares.sort_by(|a, b| b.total_cmp(a));
    run_until(end, &mut world)?;
    let meter = &world.env.service().meter;
    let [writes, reads] = [false, true].map(|is_read| meter.summary_of(is_read, span.clone()));
    let calm = meter.summary_at(0..SIDECARS / 2, span);
    Ok(FleetFigures { writes, reads, calm, census, counts, uplinks: shares })
}

fn uplinks(world: &mut World) -> &mut Uplinks {
    world.env.service().uplinks.as_mut().expect("a fleet has uplinks")
}

/// Runs the world, and pauses each machine's nodes for its stalls.
fn run_until(end: Time, world: &mut World) -> Verdict {
    let span = world.env.now..end;
    let Uplinks { machine_of, machines, .. } = uplinks(world);
    let mut stalls = Vec::new();
    for (&node, &machine) in machine_of.iter() {
        let due = machines[machine].stalls.iter().filter(|it| span.contains(&it.start));
        stalls.extend(due.map(|it| (it.start, node, it.end)));
    }
    stalls.sort_unstable();
    for (at, node, thaw) in stalls {
        world.run_until(at)?;
        world.nodes.get_mut(&node).expect("it has a machine").pause(thaw);
        world.env.service().thaws.insert(node, thaw);
    }
    world.run_until(end)
}

impl Fleet {
    /// The members, and the number of each one's machine.
    fn layout(self) -> (Membership, BTreeMap<NodeId, usize>) {
        let (mut first, mut machine_of) = (unstaffed(SHARDS, 2, false), BTreeMap::new());
        let mut hire = |machine: usize, roles: &[Role], shard| {
            let id = enrol(&mut first, roles, shard);
            machine_of.insert(id, machine);
            id
        };
        let acceptors =
            Vec::from_iter((0..LOG_MACHINES).map(|it| hire(it, &[Role::Acceptor], None)));
        (0..3).for_each(|machine| _ = hire(machine, &[Role::Leader], None));
        let on_replicas = self.proxies.map(|it| LOG_MACHINES..LOG_MACHINES + usize::from(it));
        on_replicas.unwrap_or(0..LOG_MACHINES).for_each(|it| _ = hire(it, &[Role::Proxy], None));
        let mut machines = LOG_MACHINES..;
        for (shard, machine) in (0..SHARDS).flat_map(|it| [it; 3]).zip(&mut machines) {
            hire(machine, &[Role::Replica], Some(ShardId(shard)));
        }
        // For the operator, who has no sidecar.
        hire(0, &[Role::Batcher, Role::Unbatcher], None);
        machines.take(SIDECARS).for_each(|machine| _ = hire(machine, &Role::OF_SIDECAR, None));
        first.grid.columns = acceptors.chunks(3).map(Vec::from).collect();
        for (id, member) in &mut first.nodes {
            member.zone = (machine_of[id] % 3).to_string();
        }
        (first, machine_of)
    }

    fn machine(self, share: f64, span: Range<Time>, rng: &mut SmallRng) -> Uplink {
        let Range { start: mut at, end } = span;
        let climate = Climate { share, stalls_ms: [1.0, 20.0 + 150.0 * share] };
        let mut machine = Uplink::default();
        while at < end && !self.calm {
            let start = at + climate.gap(rng);
            at = start + climate.stall(rng);
            machine.stalls.push(start..at);
        }
        machine
    }
}

impl fmt::Display for FleetFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.census)?;
        for (kind, Summary { due, failed, p50, p99, .. }) in
            [("writes", self.writes), ("reads", self.reads), ("on calm hosts", self.calm)]
        {
            let percent = 100.0 * failed as f64 / due as f64;
            writeln!(f, "{kind}: p50 {p50:.1?}, p99 {p99:.1?}, {percent:.2}% failed")?;
        }
        let counts = self.counts.map(|(note, count)| format!("{note:?} {count}"));
        writeln!(f, "{}", counts.join(", "))?;
        write!(f, "the busiest uplinks: {:.2?}", &self.uplinks[..LOG_MACHINES])
    }
}
