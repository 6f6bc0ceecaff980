//! A world whose log begins again.
//!
//! After a while every acceptor is wiped and formatted. Other nodes stay up, restart or are wiped
//! too, and messages of the earlier log are still on their way. A storm follows, in which the
//! earlier log's clients and new ones use the new log. From then on there are two oracles, and
//! whatever a node says or runs is judged by the one for the log that it claims to be in. So
//! anything that passes from one log to the other is a slot, a trim point, a membership or an
//! answer that the oracle has never seen.
//!
//! When the calm comes, the earlier log's replicas must still have all that they had. Some were
//! damaged, or have only their journals left, and those must not have given way to the new log. The
//! operator then empties them, and the new log must come right with every write that it acknowledged.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_protocol::grid::Standing;
use gridlog_protocol::wire::status::ReplicaStatus;
use gridlog_protocol::{NodeId, Role, ShardId, Slot, Time};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::client::Client;
use crate::env::{Env, PATIENCE};
use crate::faults::{Fault, damage_in_place};
use crate::network::{Cut, CutEffect, Topic};
use crate::node::{Ending, Node, REPLICA, folder_of};
use crate::oracle::{Oracle, Verdict, Violation, require};
use crate::scenario::{Draw, Scenario, pick};
use crate::world::{Run, World};

/// Long enough for the earlier log to be trimmed, and to be far ahead of a new one.
const EARLIER_LOG: Duration = PATIENCE.saturating_mul(25);
const STORM: Duration = PATIENCE.saturating_mul(40);
/// Long enough for every node to start, and to find out which log the acceptors are in, once that
/// log has begun.
const TAKING_STOCK: Duration = PATIENCE.saturating_mul(30);
/// For how long a late message of the earlier log may keep the most patient node out of elections.
const LONGEST_ABSTENTION: Duration = PATIENCE.saturating_mul(50);
/// The longest that a survivor is cut off, or that a message of the earlier log is delayed.
const LONGEST_ABSENCE: Duration = PATIENCE.saturating_mul(25);
/// The share of the worlds in which the earlier log has a later membership to pass on.
const RECONFIGURED_SHARE: f64 = 0.3;
/// The share of the surviving replicas whose disks are harmed.
const SPOILED_SHARE: f64 = 0.3;

pub fn simulate(draw: Draw, seed: u64, trace: bool) -> Result<Run, Violation> {
    simulate_with(draw, seed, trace, |_| {})
}

/// The new log's first election is held back until long after the calm, and the replicas hear of
/// it later still.
pub fn simulate_late_new_log(seed: u64) -> Result<Run, Violation> {
    simulate_with(Scenario::draw, seed, false, |World { env, nodes, .. }| {
        let (everyone, late) =
            (Vec::from_iter(nodes.keys().copied()), env.scenario.calm_at + TAKING_STOCK);
        let replicas = env.scenario.first.with_role(Role::Replica);
        let replicas =
            replicas.filter(|&it| !env.scenario.first.has_role(it, Role::Acceptor)).collect();
        let cuts = [
            (everyone.clone(), Some(Topic::Prepare), late.0 - (PATIENCE * 10).as_micros() as u64),
            (replicas, None, (late + PATIENCE).0),
        ];
        for (to, topic, until) in cuts {
            let (from, until) = (everyone.clone(), Time(until));
            env.network.cut(Cut { from, to, topic, until, effect: CutEffect::Drop }, env.now);
        }
    })
}

/// `interfere` is called when the log has just begun again.
fn simulate_with(
    draw: Draw,
    seed: u64,
    trace: bool,
    interfere: fn(&mut World),
) -> Result<Run, Violation> {
    let mut rng = SmallRng::seed_from_u64(!seed);
    let mut world = World::new(Env::new(scenario(draw, &mut rng), rng, trace));
    world.run_until(Time::default() + EARLIER_LOG)?;
    if world.env.oracle.log.id().is_none() {
        return Ok(end_early(world, "earlier_logs_not_begun"));
    }
    delay_messages(&mut world)?;
    let saved = begin_again(&mut world);
    interfere(&mut world);
    wait_for_news_of_the_log(&mut world)?;
    check_nothing_is_lost(&saved, &world)?;
    if !has_new_log_survived(&world) {
        return Ok(end_early(world, "new_logs_prevented"));
    }
    empty_what_is_left(&mut world)?;
    world.env.count("logs_begun_again", 1);
    world.run_to_end()
}

fn wait_for_news_of_the_log(world: &mut World) -> Verdict {
    let calm_at = world.env.scenario.calm_at;
    world.run_until(calm_at)?;
    while world.env.oracle.log.id().is_none() {
        if world.env.now >= calm_at + LONGEST_ABSTENTION + TAKING_STOCK {
            return Ok(());
        }
        world.run_until(world.env.now + PATIENCE)?;
    }
    world.run_until(world.env.now + TAKING_STOCK)
}

/// Any layout and weather. No fault of the storm harms a disk, and no change of membership moves a node.
fn scenario(draw: Draw, rng: &mut SmallRng) -> Scenario {
    use Fault::*;
    let mut faults = vec![(Kill, 1), (Pause, 1), (Partition, 1), (Censor, 3), (Weather, 1)];
    faults.extend(rng.random_bool(RECONFIGURED_SHARE).then_some((ChangeSetting, 4)));
    let mut scenario = Scenario {
        faults,
        fault_gap: PATIENCE * 6,
        ambush_chance: 0.0,
        steers_towards_revival: false,
        calm_at: Time::default() + EARLIER_LOG + STORM,
        clients: 2,
        scripts: Vec::new(),
        ..draw(rng)
    };
    scenario.settings.trim_slack = Duration::ZERO;
    scenario
}

/// Holds back the last messages of some nodes, until a moment in the life of the new log.
fn delay_messages(world: &mut World) -> Verdict {
    let (env, everyone) = (&mut world.env, Vec::from_iter(world.nodes.keys().copied()));
    env.scenario.faults.retain(|&(fault, _)| fault != Fault::ChangeSetting);
    for &node in &everyone {
        if env.rng.random() {
            let (from, to, until) = (vec![node], everyone.clone(), end_of_absence(env));
            env.network.cut(Cut { from, to, topic: None, until, effect: CutEffect::Hold }, env.now);
        }
    }
    world.run_until(world.env.now + PATIENCE)?;
    world.env.network.heal();
    Ok(())
}

fn end_of_absence(env: &mut Env) -> Time {
    env.now + LONGEST_ABSENCE.mul_f64(env.rng.random())
}

/// Wipes the acceptors, and returns how far each shard's surviving disks have the earlier log.
fn begin_again(world: &mut World) -> BTreeMap<ShardId, Slot> {
    let World { env, nodes, .. } = world;
    env.trace(format_args!("THE LOG BEGINS AGAIN"));
    let (first, everyone) = (env.scenario.first.clone(), Vec::from_iter(nodes.keys().copied()));
    let mut saved = BTreeMap::new();
    for (id, member) in &first.nodes {
        let node = nodes.get_mut(id).expect("a member has a machine");
        let keeps_replica = env.rng.random_bool(0.4);
        let on_disk = replica(node).filter(|_| keeps_replica).map(|it| it.on_disk);
        let is_spoiled = on_disk > Some(Slot::default()) && env.rng.random_bool(SPOILED_SHARE);
        if let (false, Some(shard), Some(on_disk)) = (is_spoiled, member.shard, on_disk) {
            let slot = saved.entry(shard).or_default();
            *slot = on_disk.max(*slot);
        }
        let is_acceptor = member.roles.contains(&Role::Acceptor);
        if is_acceptor || !keeps_replica {
            node.wipe_except(|path| keeps_replica && is_replicas(path), env);
        } else {
            survive(node, &everyone, env);
        }
        if is_spoiled {
            spoil(node, env);
        }
        if is_acceptor {
            node.format_for_new_log(env);
        }
    }
    let mut earlier = std::mem::replace(&mut env.oracle, Oracle::new(first, Slot::default()));
    // A leader that survives may yet answer what the operator asked of it.
    env.oracle.changes = std::mem::take(&mut earlier.changes);
    env.oracle.history = earlier.history.for_next_log();
    env.earlier = Some(earlier);
    add_clients(world);
    saved
}

/// Damages one of a replica's files, or leaves it only its journal. A journal's name shows its log.
fn spoil(node: &mut Node, env: &mut Env) {
    node.stop(Ending::Killed, env);
    let files = node.disk.fs.snapshot().0;
    let in_use = files
        .iter()
        .filter(|(path, bytes)| is_replicas(path) && !bytes.is_empty() && !path.contains("spare"));
    let is_journal = |path: &str| path.contains("/journal-");
    node.disk.is_harmed = true;
    node.disk.replica_audit.must_keep_earlier_log = files.keys().any(|path| is_journal(path));
    env.count("earlier_logs_damaged", 1);
    if env.rng.random_bool(0.3) {
        in_use
            .filter(|(path, _)| !is_journal(path))
            .for_each(|(path, _)| node.disk.fs.put_file(path, None));
    } else if let Some((path, bytes)) = in_use.choose(&mut env.rng) {
        env.trace(format_args!("{} is damaged in {path}", node.id));
        damage_in_place(&node.disk.fs, path, env.rng.random_range(0..bytes.len() as u64), env);
    }
}

/// A survivor that is heard at once mostly prevents the new log, so most are cut off for a while.
fn survive(node: &mut Node, everyone: &[NodeId], env: &mut Env) {
    let (until, effect) =
        (end_of_absence(env), pick(&mut env.rng, [CutEffect::Drop, CutEffect::Hold]));
    let way = env.rng.random_range(0..8);
    let mut cut = |from: &[NodeId], to: &[NodeId]| {
        let (from, to) = (from.to_vec(), to.to_vec());
        env.network.cut(Cut { from, to, topic: None, until, effect }, env.now);
    };
    match way {
        0 => {}
        1 => cut(everyone, &[node.id]),
        2..5 => cut(&[node.id], everyone),
        5 => node.stop(Ending::Killed, env),
        _ => node.pause(until),
    }
}

/// The earlier clients stay up, and go on using their sessions while the new ones open theirs.
fn add_clients(World { env, actors, .. }: &mut World) {
    env.scenario.clients *= 2;
    for index in actors.len()..env.scenario.clients {
        actors.push(Box::new(Client::new(index, env)));
    }
}

fn check_nothing_is_lost(saved: &BTreeMap<ShardId, Slot>, world: &World) -> Verdict {
    for (&shard, &slot) in saved {
        let replicas = world.env.scenario.first.replicas_of(shard);
        let replicas = replicas.filter_map(|id| replica(&world.nodes[&id]));
        let left = replicas.filter(|it| world.env.is_earlier(it.log)).map(|it| it.on_disk).max();
        let is_kept = left.unwrap_or_default() >= slot;
        require!(Durability, is_kept, "shard {shard} had the earlier log to {slot}, not {left:?}");
    }
    for node in world.nodes.values().filter(|it| it.disk.replica_audit.must_keep_earlier_log) {
        let log = replica(node).and_then(|it| it.log);
        require!(
            Durability,
            world.env.is_earlier(log),
            "node {} has left the earlier log",
            node.id
        );
    }
    Ok(())
}

/// A survivor may show that the acceptors had run before, or draw them into its own log. The new
/// log has then never begun, or has lost disks, and no promise says that it must serve.
fn has_new_log_survived(World { env, nodes, .. }: &World) -> bool {
    let is_sound = |node: NodeId| {
        nodes[&node].status().is_some_and(|status| {
            !env.is_earlier(status.log)
                && status.acceptor.is_some_and(|it| it.standing != Standing::Lost)
        })
    };
    env.oracle.log.id().is_some() && env.scenario.first.with_role(Role::Acceptor).all(is_sound)
}

/// Does as the operator is told to, in order to keep the new log.
fn empty_what_is_left(World { env, nodes, .. }: &mut World) -> Verdict {
    for node in nodes.values_mut() {
        let earlier = replica(node).filter(|it| env.is_earlier(it.log));
        if let Some(ReplicaStatus { serving, of_another_log, .. }) = earlier {
            require!(CatchUp, of_another_log && !serving, "replica {} has not stopped", node.id);
            env.count("replicas_of_an_earlier_log", 1);
        }
        if earlier.is_some() || env.is_earlier(node.disk.membership.log) {
            node.wipe_except(|path| earlier.is_none() || !is_replicas(path), env);
        }
    }
    Ok(())
}

fn end_early(world: World, why: &'static str) -> Run {
    let mut env = world.finish();
    env.count(why, 1);
    Run { counts: env.counts, fingerprint: env.fingerprint }
}

fn replica(node: &Node) -> Option<ReplicaStatus> {
    node.status()?.replica
}

fn is_replicas(path: &str) -> bool {
    folder_of(path) == REPLICA
}
