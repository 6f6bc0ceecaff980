//! A running machine is put back to a snapshot of its memory and disks.
//!
//! A process cannot be copied, but a seed repeats it. So the snapshot is the same world, run only up to
//! that moment. The machine then stays within what `docs/internals/fault-model.md` says the pulses can do: each of
//! its nodes meets a peer that can tell it, unless the machine is rebooted first.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::{Grid, NodeId, Role, ShardId, Time};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use strum::VariantArray;

use super::restored_machine::{isolate, run_without};
use crate::agenda::{Event, Packet};
use crate::env::{Env, PATIENCE};
use crate::node::Ending;
use crate::oracle::{Verdict, Violation};
use crate::scenario::{Draw, Scenario, enrol, pick, unstaffed};
use crate::world::{Run, World};

pub fn simulate_revert(seed: u64, trace: bool) -> Result<Run, Violation> {
    revert_one_machine(draw_scenario, Since::Running, seed, trace)
}

/// The same, but the machine's nodes are restarted between the snapshot and the revert.
pub fn simulate_revert_past_a_restart(seed: u64, trace: bool) -> Result<Run, Violation> {
    revert_one_machine(draw_scenario, Since::Restarted, seed, trace)
}

/// The same, but all the other nodes are restarted at the revert.
pub fn simulate_revert_beside_restarts(seed: u64, trace: bool) -> Result<Run, Violation> {
    revert_one_machine(draw_scenario, Since::PeersRestarted, seed, trace)
}

/// What has happened to the nodes since the snapshot.
#[derive(PartialEq)]
enum Since {
    Running,
    Restarted,
    PeersRestarted,
}

/// The same for one of three [servers](crate::servers), of which any one member may be told first.
pub fn simulate_server_revert(seed: u64, trace: bool) -> Result<Run, Violation> {
    let draw: Draw = |rng| {
        let mut scenario = draw_scenario(rng);
        crate::servers::lay_out(&mut scenario, 3, 1, rng);
        scenario
    };
    revert_one_machine(draw, Since::Running, seed, trace)
}

fn revert_one_machine(draw: Draw, since: Since, seed: u64, trace: bool) -> Result<Run, Violation> {
    let past = run_to_snapshot(draw, seed, false)?;
    let mut world = run_to_snapshot(draw, seed, trace)?;
    let machine = draw_machine(&mut world.env);
    let peers = world.env.scenario.first.grid.acceptors().filter(|it| !machine.contains(it));
    let peers = Vec::from_iter(peers);

    let env = &mut world.env;
    let reverts_at = env.now + PATIENCE * pick(&mut env.rng, [6, 10, 30]);
    if env.rng.random() {
        // What is chosen now depends on the machine's acceptor.
        let absent = *peers.choose(&mut env.rng).expect("there are peers");
        isolate(absent, reverts_at, env);
    } else {
        // A proxy that has restarted may pass on the reverted leader's proposals. Only an acceptor that
        // was not cut off can see that they are late.
        let first = &env.scenario.first;
        let is_only = |id: &NodeId, role| first.nodes[id].roles == [role].into();
        let proposers =
            machine.iter().filter(|it| is_only(it, Role::Proxy) || is_only(it, Role::Leader));
        env.reverts.reconnecting = proposers.copied().collect();
    }
    env.reverts.on_snapshot();
    world.run_until(reverts_at)?;

    match since {
        Since::Running => {}
        Since::Restarted => {
            world.env.reverts.on_restart();
            restart(|id| machine.contains(id), &mut world)?;
            world.run_until(world.env.now + PATIENCE * 10)?;
        }
        Since::PeersRestarted => {
            // They need time to save their pulses.
            world.env.reverts.on_restart();
            world.run_until(world.env.now + PATIENCE * 20)?;
            restart(|id| !machine.contains(id), &mut world)?;
        }
    }
    revert(&machine, past, &mut world);
    end_reverted_processes(&machine, &mut world)?;
    // A replica that must fetch everything again, and then elections, would find a wrong vote.
    let World { nodes, env, .. } = &mut world;
    let replicas = env.scenario.first.with_role(Role::Replica).filter(|it| !machine.contains(it));
    let replica = replicas.choose(&mut env.rng).expect("there are replicas");
    if !env.scenario.first.has_role(replica, Role::Acceptor) {
        nodes.get_mut(&replica).expect("a member has a machine").stop(Ending::PowerCut, env);
    }
    let first = env.rng.random_range(0..peers.len());
    peers.iter().cycle().skip(first).take(2).try_for_each(|&it| run_without(it, &mut world))?;
    world.run_to_end()
}

fn run_to_snapshot(draw: Draw, seed: u64, trace: bool) -> Result<World, Violation> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let snapshot_at = Time(rng.random_range(1_000_000..2_000_000));
    let mut world = World::new(Env::new(draw(&mut rng), rng, trace));
    world.run_until(snapshot_at)?;
    Ok(world)
}

/// Busy clients and no other fault, on a grid that survives one bad disk.
fn draw_scenario(rng: &mut SmallRng) -> Scenario {
    let mut scenario = Scenario {
        calm_at: Time::default() + Duration::from_secs(11),
        clients: 6,
        think: PATIENCE / 2,
        read_share: 0.4,
        ..Scenario::large(14, true)
    };
    scenario.settings.short_path = rng.random();
    let first = Arc::make_mut(&mut scenario.first);
    let (rows, columns) = pick(rng, [(3, 1), (3, 1), (3, 2), (2, 2)]);
    if columns == 1 && rng.random() {
        *first = unstaffed(1, 2, false);
        (0..3).for_each(|_| _ = enrol(first, Role::VARIANTS, Some(ShardId(0))));
    }
    (3..rows * columns).for_each(|_| _ = enrol(first, &[Role::Acceptor], None));
    let acceptors = Vec::from_iter(first.with_role(Role::Acceptor));
    first.grid = Grid::new(acceptors.chunks(rows).map(Vec::from).collect(), 2);
    for (leader, acceptor) in Vec::from_iter(first.with_role(Role::Leader).zip(acceptors)) {
        for node in [leader, acceptor] {
            first.nodes.entry(node).and_modify(|it| it.address = format!("host-{leader}:{node}"));
        }
    }
    scenario
}

/// An acceptor, and often the leader and what else it takes to give out slots a second time.
fn draw_machine(env: &mut Env) -> BTreeSet<NodeId> {
    let (first, leader) = (env.scenario.first.clone(), env.oracle.log.ballot.leader);
    let share = pick(&mut env.rng, [0.0, 0.5, 1.0, 1.0]);
    let acceptor = first.grid.acceptors().choose(&mut env.rng).expect("there are acceptors");
    if first.has_role(leader, Role::Acceptor) {
        let node = if env.rng.random_bool(share) { leader } else { acceptor };
        return env.scenario.siblings_of(node).chain([node]).collect();
    }
    let host = first.nodes[&leader].host();
    let beside_leader = first.grid.acceptors().find(|it| first.nodes[it].host() == host);
    let beside_leader = beside_leader.expect("each leader's host has an acceptor");
    let core =
        if env.rng.random_bool(share) { vec![leader, beside_leader] } else { vec![acceptor] };
    let mut others = Vec::from_iter(first.with_role(Role::Proxy));
    for role in [Role::Batcher, Role::Replica] {
        others.extend(first.with_role(role).choose(&mut env.rng));
    }
    others.into_iter().filter(|_| env.rng.random_bool(share)).chain(core).collect()
}

fn restart(is_chosen: impl Fn(&NodeId) -> bool, world: &mut World) -> Verdict {
    let World { nodes, env, .. } = world;
    for node in nodes.values_mut().filter(|it| is_chosen(&it.id)) {
        node.stop(Ending::Killed, env);
        node.start(env)?;
    }
    Ok(())
}

fn revert(machine: &BTreeSet<NodeId>, mut past: World, world: &mut World) {
    let (World { nodes, env, .. }, taken_at) = (world, past.env.now);
    let is_inside = |event: &Event| match event {
        Event::Task(node, ..) => machine.contains(node),
        Event::Arrival(to, Packet::Message(from, ..)) => {
            machine.contains(to) && machine.contains(from)
        }
        _ => false,
    };
    env.agenda.take(is_inside);
    let lost = env.now.since(taken_at);
    for id in machine {
        let then = past.nodes.remove(id).expect("a member has a machine");
        nodes.get_mut(id).expect("as above").revert_to(then, lost, env);
    }
    for (at, event) in past.env.agenda.take(is_inside) {
        let event = match event {
            Event::Task(node, _, task) => Event::Task(node, nodes[&node].run, task),
            other => other,
        };
        env.agenda.add(at + lost, event);
    }
}

/// The nodes find out one by one, and some start again at once. A reboot ends any that are left.
fn end_reverted_processes(machine: &BTreeSet<NodeId>, world: &mut World) -> Verdict {
    let env = &mut world.env;
    let reboots_at = env.now + PATIENCE * pick(&mut env.rng, [1, 3, 20, 20]);
    let mut connections = Vec::from_iter(machine.iter().map(|&it| (env.soon(PATIENCE * 30), it)));
    connections.sort();
    for (at, id) in connections.into_iter().filter(|&(at, _)| at < reboots_at) {
        world.run_until(at)?;
        let World { nodes, env, .. } = &mut *world;
        let can_tell = |peer: &NodeId| !machine.contains(peer) && env.reverts.can_tell(*peer, id);
        let peer = nodes.keys().copied().filter(can_tell).choose(&mut env.rng);
        let Some(peer) = peer.filter(|_| env.reverts.has(id)) else { continue };
        let opening = nodes[&peer].opening_for(id);
        nodes.get_mut(&id).expect("a member has a machine").connect_to(peer, opening, env)?;
        let siblings = Vec::from_iter(env.scenario.siblings_of(id));
        for sibling in &siblings {
            nodes.get_mut(sibling).expect("as above").on_told_of_revert(peer, env)?;
        }
        if env.rng.random() {
            for member in siblings.iter().chain([&id]) {
                nodes.get_mut(member).expect("as above").start(env)?;
            }
        }
    }
    if machine.iter().any(|&id| world.env.reverts.has(id)) {
        world.run_until(reboots_at)?;
        world.env.count("reverts_ended_by_a_reboot", 1);
        // Half the time, the power fails everywhere.
        let is_blackout = world.env.rng.random();
        world.env.count("reverts_ended_by_a_blackout", u64::from(is_blackout));
        for node in world.nodes.values_mut().filter(|it| is_blackout || machine.contains(&it.id)) {
            node.stop(Ending::PowerCut, &mut world.env);
            node.disk.resume_record = None;
        }
    }
    Ok(())
}
