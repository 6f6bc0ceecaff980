//! One run: a storm of faults, and then a calm in which everything must come right.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use gridlog_protocol::grid::Standing;
use gridlog_protocol::{NodeId, Note, Slot, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::agenda::Event;
use crate::client::Client;
use crate::driver::Actor;
use crate::env::{Env, PATIENCE};
use crate::faults::{Nemesis, Nodes};
use crate::network::Weather;
use crate::node::{Node, node_at_old_address};
use crate::oracle::{Verdict, Violation, kind_of_repair, require};
use crate::scenario::{Draw, Scenario};
use crate::scripts::check_restore;
use crate::upkeep::Upkeep;
use crate::{beginning_again, machine};

/// How long the cluster has to come right.
const CALM_PATIENCES: u32 = 300;

/// Far more than a sound run has, so that a storm of messages fails a seed instead of hanging it.
const MAX_EVENTS: u64 = 5_000_000;

/// One seed in this many strands votes.
const STRANDING_PERIOD: u64 = 4;

/// One seed in this many also runs a second world, whose log begins again.
const BEGINNING_AGAIN_PERIOD: u64 = 4;

/// A run that kept every promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// How often each fault, outcome and [`Note`](gridlog_protocol::Note) came up.
    pub counts: BTreeMap<&'static str, u64>,
    /// A hash of every byte that was sent, and of when.
    pub fingerprint: u64,
}

/// Runs the world that `seed` stands for. With `trace`, it prints every event.
pub fn simulate(seed: u64, trace: bool) -> Result<Run, Violation> {
    simulate_drawn(Scenario::draw, seed, trace)
}

pub fn simulate_drawn(draw: Draw, seed: u64, trace: bool) -> Result<Run, Violation> {
    // A run that panicked on this thread may have left some.
    machine::take_witnessed();
    let mut rng = SmallRng::seed_from_u64(seed);
    let strands_votes = seed % STRANDING_PERIOD == STRANDING_PERIOD - 1;
    let scenario = Scenario { strands_votes, ..draw(&mut rng) };
    let mut run = World::with_upkeep(Env::new(scenario, rng, trace)).run_to_end()?;
    if seed.is_multiple_of(BEGINNING_AGAIN_PERIOD) {
        let second = beginning_again::simulate(draw, seed, trace)?;
        run.fingerprint ^= second.fingerprint;
        second.counts.into_iter().for_each(|(what, n)| *run.counts.entry(what).or_default() += n);
    }
    Ok(run)
}

/// Runs a small cluster for `length` with no fault but that every message takes about `delay`.
pub fn simulate_slow(delay: Duration, length: Duration, seed: u64) -> Result<Run, Violation> {
    let weather = Weather { delay, ..Weather::FAIR };
    let scenario = Scenario { weather, think: PATIENCE * 10, ..Scenario::large(14, true) };
    let env = Env::new(scenario, SmallRng::seed_from_u64(seed), false);
    let env = run_until(env, Time::default() + length)?;
    Ok(Run { counts: env.counts, fingerprint: env.fingerprint })
}

/// The same cluster, with clients that have the library's default options. It is given a minute to
/// start, and the counts are of the minute after that.
pub fn simulate_distant(delay: Duration, seed: u64) -> Result<Run, Violation> {
    let (weather, minute) = (Weather { delay, ..Weather::FAIR }, Duration::from_secs(60));
    let usual = Scenario::large(14, true);
    let scenario = Scenario { weather, think: PATIENCE * 10, has_default_clients: true, ..usual };
    let mut world = World::new(Env::new(scenario, SmallRng::seed_from_u64(seed), false));
    world.run_until(Time::default() + minute)?;
    world.env.counts.clear();
    world.run_until(world.env.now + minute)?;
    Ok(Run { counts: world.env.counts, fingerprint: world.env.fingerprint })
}

/// Runs a small cluster with no faults, whose nodes all have this patience, through its upkeep.
pub fn simulate_upkeep(patience: Duration, seed: u64) -> Result<Run, Violation> {
    let mut scenario = Scenario { calm_at: Time::default(), ..Scenario::large(14, false) };
    scenario.settings.patience = patience;
    World::with_upkeep(Env::new(scenario, SmallRng::seed_from_u64(seed), false)).run_to_end()
}

/// Runs a world, with every check, up to a time rather than to its end.
pub fn run_until(env: Env, end: Time) -> Result<Env, Violation> {
    let mut world = World::new(env);
    world.run_until(end)?;
    Ok(world.finish())
}

pub struct World {
    pub env: Env,
    pub nodes: Nodes,
    pub actors: Vec<Box<dyn Actor>>,
    nemesis: Nemesis,
    /// The end of the log when the last client finished. Every replica must get there.
    final_slot: Option<Slot>,
    upkeep: Upkeep,
    is_over: bool,
    /// How long after the calm begins everything must have come right.
    pub time_to_settle: Duration,
    /// Whether that includes a grid with all its rows, and shards with no replica left to replace.
    pub must_heal: bool,
}

impl World {
    pub fn new(mut env: Env) -> World {
        env.trace(format_args!("{:?}", env.scenario));
        env.agenda.add(env.now, Event::Inspect);
        env.agenda.add(env.now + PATIENCE * env.rng.random_range(0..6), Event::Fault);
        if env.scenario.steers_towards_revival {
            env.agenda.add(env.now + PATIENCE * 3, Event::SteerTowardsRevival);
        }
        let mut actors = Vec::<Box<dyn Actor>>::new();
        for index in 0..env.scenario.actors() {
            actors.push(match index.checked_sub(env.scenario.clients) {
                None => Box::new(Client::new(index, &mut env)),
                Some(nth) => env.scenario.scripts[nth].start(index, &mut env),
            });
        }
        let (nodes, nemesis) = Default::default();
        World {
            env,
            nodes,
            actors,
            nemesis,
            final_slot: None,
            upkeep: Upkeep::Done,
            is_over: false,
            time_to_settle: PATIENCE * CALM_PATIENCES,
            must_heal: false,
        }
    }

    /// A world that is over only once it has been through its [`Upkeep`].
    pub fn with_upkeep(env: Env) -> World {
        World { upkeep: Upkeep::Trimming, ..World::new(env) }
    }

    pub fn run_until(&mut self, end: Time) -> Verdict {
        while let Some((at, event)) = self.env.agenda.pop_before(end) {
            self.env.now = at;
            self.step(event)?;
        }
        self.env.now = end;
        Ok(())
    }

    /// As [`run_until`](Self::run_until), but like [`settle`](Self::settle) it ends where the guarantees stop.
    pub fn run_within_guarantees(&mut self, end: Time) -> Verdict {
        while !self.env.oracle.revivals.is_beyond_the_guarantees
            && let Some((at, event)) = self.env.agenda.pop_before(end)
        {
            self.env.now = at;
            self.step(event)?;
        }
        self.env.now = end;
        Ok(())
    }

    /// Runs through the calm, until everything has come right or the guarantees have stopped.
    pub fn settle(mut self) -> Result<Env, Violation> {
        let mut events = 0;
        while !self.is_over && !self.env.oracle.revivals.is_beyond_the_guarantees {
            let (at, event) = self.env.agenda.pop().expect("there is always an inspection to come");
            self.env.now = at;
            events += 1;
            require!(Progress, events < MAX_EVENTS, "something is spinning, at {at:?}: {event:?}");
            self.step(event)?;
        }
        let (settled, mut env) = (self.final_slot.filter(|_| self.is_over), self.finish());
        if let (Some(slot), Some(tree)) = (settled, &mut env.oracle.tree) {
            let reached = tree.judge(env.oracle.log.last_position_at(slot).0)?;
            reached.into_iter().for_each(|(what, times)| env.count(what, times));
        }
        Ok(env)
    }

    /// Settles, and then makes the checks that need the whole run.
    pub fn run_to_end(self) -> Result<Run, Violation> {
        let mut env = self.settle()?;
        if env.oracle.revivals.is_beyond_the_guarantees {
            env.count("revivals_beyond_guarantees", 1);
            return Ok(Run { counts: env.counts, fingerprint: env.fingerprint });
        }
        env.oracle.history.check_participants()?;
        env.oracle.transactions.check_messages(&env.oracle.history)?;
        env.oracle.changes.check(&env.oracle.log)?;
        env.oracle.check_watches()?;
        for backup in std::mem::take(&mut env.backups) {
            check_restore(&backup, &mut env)?;
        }
        let finished = env.oracle.log.memberships().windows(2);
        let finished = finished.filter(|pair| pair[0].placement.map != pair[1].placement.map);
        let moves = finished.count() as u64;
        env.count("epochs", env.oracle.log.membership().epoch.0.into());
        let changed = env.oracle.log.memberships().windows(2);
        let changed = changed.filter(|pair| pair[0].settings != pair[1].settings).count();
        env.count("settings_changed", changed as u64);
        for pair in env.oracle.log.memberships().to_vec().windows(2) {
            kind_of_repair(&pair[0], &pair[1]).into_iter().for_each(|kind| env.count(kind, 1));
        }
        env.count("moves_finished", moves);
        Ok(Run { counts: env.counts, fingerprint: env.fingerprint })
    }

    /// How often the nodes that are up have noted something.
    pub fn total(&self, note: Note) -> u64 {
        self.nodes.values().map(|node| node.count(note)).sum()
    }

    /// Adds the nodes' notes to the counts.
    pub fn finish(mut self) -> Env {
        self.nodes.values().for_each(|node| node.count_notes(&mut self.env));
        self.env
    }

    fn step(&mut self, event: Event) -> Verdict {
        let World { env, nodes, actors, .. } = self;
        match event {
            Event::Arrival(id, packet) => {
                let machine = match node_at_old_address(id) {
                    Some(id) => nodes.get_mut(&id).and_then(|node| node.old.as_deref_mut()),
                    None => nodes.get_mut(&id),
                };
                return machine.map_or(Ok(()), |node| node.on_packet(packet, env));
            }
            Event::Task(id, run, task) => return node(nodes, id).on_task(run, task, env),
            Event::Start(address) => {
                return match node_at_old_address(address) {
                    Some(id) => node(nodes, id).start_old_process(env),
                    None => node(nodes, address).start(env),
                };
            }
            Event::Stop(id, run, ending) if nodes[&id].run == run => {
                node(nodes, id).stop(ending, env)
            }
            Event::Stop(..) => {}
            Event::StopSiblings(id, ending) => {
                for sibling in Vec::from_iter(env.scenario.siblings_of(id)) {
                    if let Some(node) = nodes.get_mut(&sibling).filter(|it| it.is_up()) {
                        node.stop_alone(ending, env);
                        env.count("stopped_with_a_sibling", 1);
                    }
                }
            }
            Event::FreeSpace(id) => nodes[&id].disk.fs.set_capacity(None),
            Event::ToClient(conn, bytes) => {
                let Some(it) = env.connections.get(&conn) else { return Ok(()) };
                return actors[it.client].on_bytes(it.link, bytes, env);
            }
            Event::WakeClient(index) => return actors[index].on_wake(env),
            Event::Submit(index) => return actors[index].on_submit(env),
            Event::Fault if env.is_calm() => self.calm_down(),
            Event::Fault => {
                self.nemesis.strike(None, nodes, env);
                // Faults come in clusters, so that one often lands in the recovery from another.
                let gap = env.scenario.fault_gap * 2;
                let next = env.now + gap.mul_f64(env.rng.random());
                let next = if env.rng.random_bool(0.3) { env.soon(PATIENCE) } else { next };
                env.agenda.add(next.min(env.scenario.calm_at), Event::Fault);
            }
            Event::Ambush(_) | Event::Reshard | Event::SteerTowardsRevival if env.is_calm() => {}
            Event::Ambush(victim) => self.nemesis.strike(Some(victim), nodes, env),
            Event::Reshard => drop(self.nemesis.reshard(env)),
            Event::SteerTowardsRevival => self.nemesis.steer_towards_revival(nodes, env),
            Event::OldProcessesStir => self.nemesis.stir_old_processes(nodes, env),
            Event::Inspect => return self.inspect(),
        }
        Ok(())
    }

    fn calm_down(&mut self) {
        self.env.trace(format_args!("CALM"));
        self.env.network.weather = Weather::FAIR;
        self.nodes.values_mut().for_each(Node::lift_doom);
    }

    fn inspect(&mut self) -> Verdict {
        self.provision();
        self.env.agenda.add(self.env.now + PATIENCE / 2, Event::Inspect);
        if !self.env.is_calm() {
            return Ok(());
        }
        let at_seeds = self.nodes.values().filter_map(Node::membership_as_seed);
        let of_this_log = at_seeds.filter(|it| self.env.oracle.log.memberships().contains(it));
        if let Some(present) = of_this_log.max_by_key(|it| it.epoch).cloned() {
            self.nodes.values_mut().for_each(|node| node.follow_seeds(&present, &mut self.env));
        }
        if self.actors.iter().all(|actor| actor.is_finished())
            && self.env.oracle.unfinished().is_none()
        {
            let slot = *self.final_slot.get_or_insert(self.env.oracle.log.end());
            let now = self.env.oracle.log.membership();
            let is_healing = self.must_heal && (now.is_shrunk() || now.replacements().count() > 0);
            if !is_healing && now.nodes.keys().all(|&node| self.is_mended(node, slot)) {
                self.upkeep.advance(slot, &self.nodes, &mut self.env)?;
                self.is_over = matches!(self.upkeep, Upkeep::Done);
            }
        }
        let in_time = self.env.now < self.env.scenario.calm_at + self.time_to_settle;
        require!(Progress, in_time, "{}", self.describe());
        Ok(())
    }

    /// Gives each new member a machine.
    pub fn provision(&mut self) {
        let membership = self.env.oracle.log.membership().clone();
        for &id in membership.nodes.keys() {
            self.nodes
                .entry(id)
                .or_insert_with(|| Node::new(id, membership.clone(), &mut self.env));
        }
    }

    pub fn is_mended(&self, node: NodeId, slot: Slot) -> bool {
        let membership = self.env.oracle.log.membership();
        let Some(status) = self.nodes[&node].status() else { return false };
        let is_spare = membership.grid.column_of(node).is_none();
        status.epoch == membership.epoch
            && status.format >= self.env.formats.oldest
            && status.acceptor.is_none_or(|it| is_spare || it.standing == Standing::Voter)
            && status.replica.is_none_or(|it| it.serving && it.durable >= slot)
    }

    fn describe(&self) -> String {
        let log = &self.env.oracle.log;
        let stuck = match self.actors.iter().position(|actor| !actor.is_finished()) {
            Some(index) => format!("actor {index} waits"),
            None => self.env.oracle.unfinished().unwrap_or_else(|| {
                format!("a node has not mended, or upkeep is at {:?}", self.upkeep)
            }),
        };
        let mut text =
            format!("{stuck}; the log ends at {}; {:?}", log.end(), log.membership().grid);
        for (id, member) in &log.membership().nodes {
            let status = self.nodes[id].status().map(|mut it| {
                it.replica.iter_mut().for_each(|replica| replica.state_hashes.clear());
                (it.epoch, it.waiting, it.leader, it.acceptor, it.replica)
            });
            write!(text, "\n  {id} {:?} {:?}: {status:?}", member.roles, member.shard)
                .expect("room");
        }
        text
    }
}

fn node(nodes: &mut Nodes, id: NodeId) -> &mut Node {
    nodes.get_mut(&id).expect("machines are never taken away")
}
