//! One run: a storm of faults, and then a calm in which everything must come right.

use std::collections::BTreeMap;
use std::fmt::Write;

use gridlog_protocol::grid::Standing;
use gridlog_protocol::{NodeId, Slot};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::agenda::Event;
use crate::client::Client;
use crate::env::{Env, PATIENCE};
use crate::faults::{Nemesis, Nodes};
use crate::machine;
use crate::network::Weather;
use crate::node::Node;
use crate::oracle::{Verdict, Violation, require};
use crate::scenario::Scenario;

/// How long the cluster has to come right.
const CALM_PATIENCES: u32 = 300;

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
    // A run that panicked on this thread may have left some.
    machine::take_witnessed();
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut world = World::new(Env::new(Scenario::draw(&mut rng), rng, trace));
    while !world.is_over {
        let (at, event) = world.env.agenda.pop().expect("there is always an inspection to come");
        world.env.now = at;
        world.step(event)?;
    }
    let World { mut env, nodes, .. } = world;
    env.oracle.history.check_pairs()?;
    nodes.values().for_each(|node| node.count_notes(&mut env));
    Ok(Run { counts: env.counts, fingerprint: env.fingerprint })
}

struct World {
    env: Env,
    nodes: Nodes,
    clients: Vec<Client>,
    nemesis: Nemesis,
    /// The end of the log when the last client finished. Every replica must get there.
    final_slot: Option<Slot>,
    is_over: bool,
}

impl World {
    fn new(mut env: Env) -> World {
        env.trace(format_args!("{:?}", env.scenario));
        env.agenda.add(env.now, Event::Inspect);
        env.agenda.add(env.now + PATIENCE * env.rng.random_range(0..6), Event::Fault);
        let clients = (0..env.scenario.clients).map(|index| Client::new(index, &mut env)).collect();
        let (nodes, nemesis) = Default::default();
        World { env, nodes, clients, nemesis, final_slot: None, is_over: false }
    }

    fn step(&mut self, event: Event) -> Verdict {
        let World { env, nodes, clients, .. } = self;
        match event {
            Event::Arrival(id, packet) => {
                return nodes.get_mut(&id).map_or(Ok(()), |node| node.on_packet(packet, env));
            }
            Event::Task(id, run, task) => return node(nodes, id).on_task(run, task, env),
            Event::Start(id) => return node(nodes, id).start(env),
            Event::Stop(id, run, ending) if nodes[&id].run == run => {
                node(nodes, id).stop(ending, env)
            }
            Event::Stop(..) => {}
            Event::FreeSpace(id) => nodes[&id].disk.fs.set_capacity(None),
            Event::ToClient(conn, bytes) => {
                let Some(it) = env.connections.get(&conn) else { return Ok(()) };
                return clients[it.client].on_bytes(it.link, bytes, env);
            }
            Event::WakeClient(index) => return clients[index].on_wake(env),
            Event::Submit(index) => return clients[index].submit_burst(env),
            Event::Fault if env.is_calm() => self.calm_down(),
            Event::Fault => {
                self.nemesis.strike(None, nodes, env);
                // Faults come in clusters, so that one often lands in the recovery from another.
                let gap = env.scenario.fault_gap * 2;
                let next = env.now + gap.mul_f64(env.rng.random());
                let next = if env.rng.random_bool(0.3) { env.soon(PATIENCE) } else { next };
                env.agenda.add(next.min(env.scenario.calm_at), Event::Fault);
            }
            Event::Ambush(_) if env.is_calm() => {}
            Event::Ambush(victim) => self.nemesis.strike(Some(victim), nodes, env),
            Event::Inspect => return self.inspect(),
        }
        Ok(())
    }

    fn calm_down(&mut self) {
        self.env.trace(format_args!("CALM"));
        self.env.network.weather = Weather::FAIR;
        for node in self.nodes.values_mut() {
            node.disk.fs.fail_after(None);
            node.doom = None;
        }
    }

    fn inspect(&mut self) -> Verdict {
        self.provision();
        self.env.agenda.add(self.env.now + PATIENCE / 2, Event::Inspect);
        if !self.env.is_calm() {
            return Ok(());
        }
        if self.clients.iter().all(Client::is_finished) {
            let slot = *self.final_slot.get_or_insert(self.env.oracle.log.end());
            let members = self.env.oracle.log.membership().nodes.keys();
            self.is_over = members.into_iter().all(|&node| self.is_mended(node, slot));
        }
        let in_time = self.env.now < self.env.scenario.calm_at + PATIENCE * CALM_PATIENCES;
        require!(Progress, in_time, "{}", self.describe());
        Ok(())
    }

    /// Gives each new member a machine.
    fn provision(&mut self) {
        let membership = self.env.oracle.log.membership().clone();
        for &id in membership.nodes.keys() {
            self.nodes
                .entry(id)
                .or_insert_with(|| Node::new(id, membership.clone(), &mut self.env));
        }
    }

    fn is_mended(&self, node: NodeId, slot: Slot) -> bool {
        let membership = self.env.oracle.log.membership();
        let Some(status) = self.nodes[&node].status() else { return false };
        let is_spare = membership.grid.column_of(node).is_none();
        status.epoch == membership.epoch
            && status.acceptor.is_none_or(|it| is_spare || it.standing == Standing::Voter)
            && status.replica.is_none_or(|it| it.serving && it.durable >= slot)
    }

    fn describe(&self) -> String {
        let log = &self.env.oracle.log;
        let stuck =
            if self.final_slot.is_some() { "a node has not mended" } else { "clients wait" };
        let mut text =
            format!("{stuck}; the log ends at {}; {:?}", log.end(), log.membership().grid);
        for (id, member) in &log.membership().nodes {
            let status = self.nodes[id].status().map(|mut it| {
                it.replica.iter_mut().for_each(|replica| replica.marks.clear());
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
