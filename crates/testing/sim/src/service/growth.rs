//! Measures how a cluster's messages, links, CPU and latency grow with its size.
//!
//! Every node has a machine of its own with the [usual costs](Costs::usual), and every sidecar has
//! one frontend. Requests fall evenly on the shards, which is the worst case for batching.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::wire::frontend::Admin;
use gridlog_protocol::{Epoch, Membership, NodeId, Note, Role, Settings, ShardId, Time};

use super::costs::Costs;
use super::frontends::{Frontend, Pace};
use super::meter::Summary;
use super::processors::Processors;
use super::rough_network::RoughNetwork;
use super::traffic::{Mix, files_on_shards};
use super::{Starvation, rng_for, start, world_of};
use crate::agenda::{Event, Packet};
use crate::census::{Census, Traffic};
use crate::env::Env;
use crate::network::Weather;
use crate::node::Ending;
use crate::oracle::{Violation, require};
use crate::scenario::{enrol, unstaffed};
use crate::world::World;

/// Replicas of each shard, acceptors in each column, and leaders.
const COPIES: usize = 3;
/// With [`Conditions::Failures`], one node in this many loses power.
const NODES_PER_FAILURE: usize = 50;
/// In a large cluster that is idle, pings come in bursts that are seconds apart.
const COUNTING_IDLE: Duration = Duration::from_secs(10);
/// The load goes on for this long after the count. A request that is then unanswered has failed.
const LAST_ANSWERS: Duration = Duration::from_millis(500);
const STARVED: Starvation =
    Starvation { period: Duration::from_millis(50), percent: 5, stagger: Duration::ZERO };

/// A cluster, and its load.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Size {
    /// Each has its own frontends
    #[arg(long, default_value_t = 27, value_parser = clap::value_parser!(u16).range(1..=4000))]
    pub sidecars: u16,
    /// Each has three replicas
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub shards: u16,
    /// Proxy leaders
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=500))]
    pub proxies: u16,
    /// Of three acceptors each
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=100))]
    pub columns: u16,
    /// Requests a second, from all frontends together
    #[arg(long, default_value_t = 39_000)]
    pub rate: u32,
    /// Every node's setting of that name
    #[arg(long, default_value_t = Settings::default().fan_out)]
    pub fan_out: usize,
    /// Likewise
    #[arg(long, default_value_t = Settings::default().messages_per_second)]
    pub messages_per_second: u32,
    /// Beside each sidecar, each with a session and a connection of its own
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub frontends: u16,
    /// Crossing from one to another takes 0.5 ms more
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=3))]
    pub zones: u16,
    /// Make all nodes share this many processors [default: each thread has its own]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub cores: Option<u16>,
    /// What a message costs at each end
    #[arg(long, default_value_t = 10)]
    pub message_micros: u16,
    /// What it costs a leader, a proxy leader or an acceptor, if those have larger machines
    #[arg(long)]
    pub log_message_micros: Option<u16>,
    /// How long the load runs before the count, for sessions to open and windows to grow
    #[arg(long, default_value_t = 1000)]
    pub warm_up_ms: u64,
    /// How long the count under load lasts
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u64).range(1..))]
    pub count_ms: u64,
}

/// What a cluster is measured under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Conditions {
    /// No requests
    Idle,
    /// A message takes 0.25 to 0.5 ms
    Fair,
    /// A message takes 1 to 2 ms
    Delay,
    /// One message in a hundred is lost
    Loss,
    /// Both of those
    DelayAndLoss,
    /// A sidecar is added on the fair network
    Join,
    /// With that delay, TCP loses one packet in a hundred, and a first contact takes up to 3 s
    Rough,
    /// On the rough network, the leader and 2% of the servers lose power as the count begins
    Failures,
    /// With that delay, the leader runs for only 2.5 ms in every 50 of the count
    SlowLeader,
    /// The same for every sixth proxy leader
    SlowProxies,
}

/// The figures of one cluster under one of the [`Conditions`].
pub struct Growth {
    pub census: Census,
    pub writes: Summary,
    pub reads: Summary,
    /// The share of all requests that flow control has held back, since the load began at its full rate.
    pub held: f64,
    /// How many were won during the count.
    pub elections: u64,
}

/// Starts a cluster and its load, which goes to only so many shards. Also returns how many requests
/// were held back during the start.
pub(super) fn under_load(
    size: Size,
    conditions: Conditions,
    used_shards: u16,
) -> Result<(World, u64), Violation> {
    let mut scenario = world_of(size.layout());
    scenario.settings.fan_out = size.fan_out;
    scenario.settings.messages_per_second = size.messages_per_second;
    let mut env = Env::new(scenario, rng_for(0, 4), false);
    env.traffic = Some(Traffic::default());
    env.service().spread_files =
        files_on_shards(&env.scenario.first.placement, used_shards.into()).into();
    let is_rough = matches!(conditions, Conditions::Rough | Conditions::Failures);
    // Until it begins, that network only keeps each connection in order. A change of membership is quick
    // only if it is not overtaken.
    env.service().rough_network =
        (is_rough || conditions == Conditions::Join).then(RoughNetwork::default);
    env.network.separate_zones(&env.scenario.first);
    let mut world = World::new(env);
    start(&mut world)?;
    let held_before = world.total(Note::RequestsHeld);

    let World { env, actors, .. } = &mut world;
    let sidecars: Vec<NodeId> = env.scenario.first.with_role(Role::Sidecar).collect();
    for &sidecar in &sidecars {
        let all = Frontend::beside(sidecar, 0, actors.len(), size.frontends.into(), env);
        actors.extend(all.into_iter().map(|it| Box::new(it) as _));
    }
    env.network.weather = conditions.weather();
    let at_log = size.log_message_micros.unwrap_or(size.message_micros);
    env.service().costs = Costs::usual().with_messages(size.message_micros.into(), at_log.into());
    env.service().processors = size.cores.map(|cores| Processors::new(cores.into()));
    env.service().rough_network.iter_mut().for_each(|it| it.has_begun = is_rough);
    if conditions != Conditions::Idle {
        let rates = vec![f64::from(size.rate) / sidecars.len() as f64 / f64::from(size.frontends)];
        let offer = &mut env.service().offers[0];
        (offer.mix, offer.pace) = (Mix::EveryShard, Pace::Open(rates));
    }
    Ok((world, held_before))
}

/// The same size and conditions always give the same figures.
pub fn measure_growth(size: Size, conditions: Conditions) -> Result<Growth, Violation> {
    let (mut world, held_before) = under_load(size, conditions, size.shards)?;
    world.run_until(world.env.now + Duration::from_millis(size.warm_up_ms))?;
    match conditions {
        Conditions::Failures => cut_power(&mut world),
        Conditions::SlowLeader => {
            world.env.service().starved = [(world.env.oracle.log.ballot.leader, STARVED)].into()
        }
        Conditions::SlowProxies => {
            let proxies = world
                .env
                .scenario
                .first
                .with_role(Role::Proxy)
                .step_by(6)
                .map(|it| (it, STARVED))
                .collect();
            world.env.service().starved = proxies;
        }
        _ => {}
    }

    let joining = (conditions == Conditions::Join).then(|| add_sidecar(&mut world.env));
    let counting = match conditions {
        Conditions::Idle => COUNTING_IDLE,
        _ => Duration::from_millis(size.count_ms),
    };
    let span = world.env.now..world.env.now + counting;
    let elections_before = world.total(Note::ElectionsWon);
    let census = Census::take(&mut world, counting)?;
    let elections = world.total(Note::ElectionsWon) - elections_before;
    let members = &world.env.oracle.log.membership().nodes;
    require!(Progress, joining.is_none_or(|it| members.contains_key(&it)), "no sidecar joined");
    while world.env.now < span.end + LAST_ANSWERS && !world.env.service().meter.have_ended(&span) {
        world.run_until(world.env.now + LAST_ANSWERS / 20)?;
    }
    let admitted = world.total(Note::ReadsAdmitted) + world.total(Note::WritesAdmitted);
    let held = (world.total(Note::RequestsHeld) - held_before) as f64 / admitted as f64;
    let meter = &world.env.service().meter;
    let [writes, reads] = [false, true].map(|is_read| meter.summary_of(is_read, span.clone()));
    Ok(Growth { census, writes, reads, held, elections })
}

/// The victims include an acceptor, a proxy and a relay. Sidecars are spared, since their frontends
/// would go with them.
fn cut_power(World { env, nodes, .. }: &mut World) {
    let first = env.scenario.first.clone();
    let roles = [Role::Acceptor, Role::Proxy, Role::Replica].into_iter();
    let servers = roles.flat_map(|role| first.with_role(role).step_by(NODES_PER_FAILURE));
    for victim in servers.chain([env.oracle.log.ballot.leader]) {
        let node = nodes.get_mut(&victim).expect("a member has a machine");
        node.stop(Ending::PowerCut, env);
        node.off_until = Time::NEVER;
    }
}

fn add_sidecar(env: &mut Env) -> NodeId {
    let (present, leader) = (env.oracle.log.membership(), env.oracle.log.ballot.leader);
    let mut next = Membership { epoch: Epoch(present.epoch.0 + 1), ..Membership::clone(present) };
    let sidecar = enrol(&mut next, &Role::OF_SIDECAR, None);
    let order = Packet::Order(Admin::Reconfigure(Arc::new(next)));
    env.agenda.add(env.now, Event::Arrival(leader, order));
    sidecar
}

impl Size {
    fn layout(self) -> Membership {
        let mut first = unstaffed(self.shards, COPIES / 2 + 1, false);
        let mut hire = |count: usize, roles: &[Role], shard| -> Vec<_> {
            (0..count).map(|_| enrol(&mut first, roles, shard)).collect()
        };
        let columns = (0..self.columns).map(|_| hire(COPIES, &[Role::Acceptor], None)).collect();
        hire(COPIES, &[Role::Leader], None);
        hire(self.proxies.into(), &[Role::Proxy], None);
        for shard in (0..self.shards).map(ShardId) {
            hire(COPIES, &[Role::Replica], Some(shard));
        }
        // For clients that have no sidecar, such as the operator.
        hire(1, &[Role::Batcher, Role::Unbatcher], None);
        hire(self.sidecars.into(), &Role::OF_SIDECAR, None);
        first.grid.columns = columns;
        for (index, member) in first.nodes.values_mut().enumerate().filter(|_| self.zones > 1) {
            member.zone = (index % usize::from(self.zones)).to_string();
        }
        first
    }
}

impl Conditions {
    fn weather(self) -> Weather {
        use Conditions::*;
        let mut weather = Weather::FAIR;
        if matches!(self, Delay | DelayAndLoss | Rough | Failures | SlowLeader | SlowProxies) {
            weather.delay = Duration::from_millis(2);
        }
        if matches!(self, Loss | DelayAndLoss) {
            weather.loss = 0.01;
        }
        weather
    }
}

impl fmt::Display for Growth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.census)?;
        for (kind, summary) in [("writes", self.writes), ("reads", self.reads)] {
            let Summary { due, failed, p50, p99, longest } = summary;
            if due > 0 {
                let latency = format!("p50 {p50:.1?}, p99 {p99:.1?}, longest {longest:.1?}");
                writeln!(f, "{kind}: {latency}; {failed} of {due} failed")?;
            }
        }
        if self.reads.due > 0 {
            writeln!(f, "held back: {:.3}% of requests", self.held * 100.0)?;
        }
        writeln!(f, "elections: {}", self.elections)
    }
}
