//! Outages that the healer must get a cluster through without an operator.
//!
//! The nodes have the default settings, and the healer's delays are a tenth of their defaults. Each
//! outage may cause only so many changes of membership, and afterwards the layout must be whole again.

use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::membership::HealingDelays;
use gridlog_protocol::{Membership, NodeId, Role, Settings, ShardId, Time};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::{Loss, ZONES, in_zone, layout};
use crate::env::{Env, PATIENCE};
use crate::lasting::Lasting;
use crate::machine;
use crate::oracle::{Verdict, Violation, require};
use crate::scenario::{Scenario, pick};
use crate::world::{Run, World};

const ABSENCE: Duration = Duration::from_secs(1);
const DELAYS: HealingDelays = HealingDelays { absence_ms: 1_000, rebuild_ms: 30_000 };
const LENGTH: Duration = Duration::from_secs(16);
/// How long a request may take.
pub(super) const PROMPT: Duration = Duration::from_millis(500);

/// Consecutive seeds go through the kinds of outage in turn.
pub fn simulate_outage(seed: u64, trace: bool) -> Result<Run, Violation> {
    in_turn(Settings::default().fan_out, seed, trace)
}

/// The same, with nodes that behave as those of a [large](crate::large) cluster do.
pub fn simulate_large_outage(seed: u64, trace: bool) -> Result<Run, Violation> {
    in_turn(0, seed, trace)
}

fn in_turn(fan_out: usize, seed: u64, trace: bool) -> Result<Run, Violation> {
    let outage = match seed % 8 {
        0 => flap,
        1 => lose_two_zones,
        _ => lose_a_zone_and_a_node,
    };
    judge(outage, fan_out, seed, trace)
}

/// A shard loses its replicas one after the other, each as soon as it has a copy elsewhere.
pub fn simulate_dwindling_shard(seed: u64, trace: bool) -> Result<Run, Violation> {
    judge(lose_all_but_a_successor, Settings::default().fan_out, seed, trace)
}

/// `outage` returns how many changes it may cause.
fn judge(
    outage: fn(&mut World) -> Result<u32, Violation>,
    fan_out: usize,
    seed: u64,
    trace: bool,
) -> Result<Run, Violation> {
    let mut world = world(fan_out, SmallRng::seed_from_u64(seed), trace);
    run_for(ABSENCE * 2, &mut world)?;
    let most_changes = outage(&mut world)?;
    world.run_until(world.env.scenario.calm_at + ABSENCE * 2)?;
    let changes = world.env.oracle.log.membership().epoch.0;
    require!(Liveness, changes <= most_changes, "the healer made {changes} changes");
    world.run_to_end()
}

/// The grid shrinks and grows, and the node takes up to two changes to replace.
fn lose_a_zone_and_a_node(world: &mut World) -> Result<u32, Violation> {
    let (end, first) = (world.env.scenario.calm_at, world.env.scenario.first.clone());
    let zone = in_zone(pick(&mut world.env.rng, ZONES), &first);
    Loss::draw(&mut world.env.rng).begin(&zone, end, world);
    run_for(ABSENCE * 3, world)?;

    let rng = &mut world.env.rng;
    let role = pick(rng, [Role::Acceptor, Role::Acceptor, Role::Replica, Role::Leader]);
    let is_spare = |it| role == Role::Acceptor && first.grid.column_of(it).is_none();
    let victims = first.with_role(role).filter(|it| !zone.contains(it) && !is_spare(*it));
    let victim = victims.choose(rng).expect("each zone has each role");
    let (is_wiped, until) = (pick(rng, [false, true]), pick(rng, [world.env.now + PATIENCE, end]));
    Loss::Power.begin(&[victim], until, world);
    if is_wiped {
        let node = world.nodes.get_mut(&victim).expect("a member has a machine");
        node.wipe_except(|_| false, &mut world.env);
        node.disk.is_harmed = true;
    }
    run_for(ABSENCE * 5, world)?;
    require_service(world)?;
    Ok(4)
}

/// The last of the first replicas is lost before the replaced one can be removed. The grid shrinks and
/// grows, and two replicas take two changes each to replace.
fn lose_all_but_a_successor(world: &mut World) -> Result<u32, Violation> {
    let (end, first) = (world.env.scenario.calm_at, world.env.scenario.first.clone());
    let [_, second, last] = Vec::from_iter(first.replicas_of(ShardId(0)))[..] else {
        unreachable!("each zone has one replica")
    };
    Loss::draw(&mut world.env.rng).begin(&in_zone(ZONES[0], &first), end, world);
    Loss::draw(&mut world.env.rng).begin(&[second], end, world);
    let has_successor = |world: &World| {
        let pairs = world.env.oracle.log.membership().replacements();
        pairs.filter_map(|(_, new)| world.nodes[&new].status()?.replica).any(|it| it.serving)
    };
    while !has_successor(world) {
        require!(Liveness, world.env.now < end, "the shard got no successor");
        run_for(PATIENCE / 10, world)?;
    }
    Loss::draw(&mut world.env.rng).begin(&[last], end, world);
    run_for(ABSENCE * 5, world)?;
    require_service(world)?;
    Ok(6)
}

/// An acceptor keeps being lost for a little longer than an absence, and so does each that takes its
/// seat. Only the first loses it.
fn flap(world: &mut World) -> Result<u32, Violation> {
    let loss = Loss::draw(&mut world.env.rng);
    while world.env.now + ABSENCE * 3 < world.env.scenario.calm_at {
        let seated = world.env.oracle.log.membership().grid.columns[0][0];
        loss.begin(&[seated], world.env.now + ABSENCE * 3 / 2, world);
        run_for(ABSENCE * 3, world)?;
    }
    Ok(1)
}

/// They return one after the other. No time without a quorum may count against the second.
fn lose_two_zones(world: &mut World) -> Result<u32, Violation> {
    let (loss, back) = (Loss::draw(&mut world.env.rng), world.env.now + ABSENCE * 5);
    for (zone, until) in ZONES.into_iter().zip([back, back + ABSENCE * 3 / 4]) {
        loss.begin(&in_zone(zone, &world.env.scenario.first), until, world);
    }
    Ok(0)
}

/// Requests are answered promptly, and the log is trimmed.
pub(super) fn require_service(world: &mut World) -> Verdict {
    let (slot, from) = (world.env.oracle.log.end(), world.env.now);
    run_for(ABSENCE * 4, world)?;
    let clients = world.env.scenario.clients;
    world.env.lasting().requests.judge(clients, &(from..from + ABSENCE * 3), PROMPT)?;
    let trimmed = |node: NodeId| Some(world.nodes[&node].status()?.acceptor?.trimmed);
    let least = world.env.oracle.log.membership().grid.acceptors().map(trimmed).min().flatten();
    require!(Liveness, least >= Some(slot), "the log is trimmed to {least:?}, and not to {slot}");
    Ok(())
}

pub(super) fn run_for(length: Duration, world: &mut World) -> Verdict {
    world.run_until(world.env.now + length)
}

fn world(fan_out: usize, mut rng: SmallRng, trace: bool) -> World {
    let mut first = layout(3, 2, 1, &mut rng);
    first.healing.delays = Some(DELAYS);
    timed_world(first, LENGTH, fan_out, rng, trace)
}

/// A world with no faults of its own, in which clients time their requests for `length`.
pub(super) fn timed_world(
    first: Membership,
    length: Duration,
    fan_out: usize,
    rng: SmallRng,
    trace: bool,
) -> World {
    // A run that panicked on this thread may have left some.
    machine::take_witnessed();
    let mut scenario = Scenario {
        first: Arc::new(first),
        calm_at: Time::default() + length,
        tiny_share: 0.0,
        clients: 3,
        think: PATIENCE,
        read_share: 0.5,
        partitions: 16,
        ..Scenario::large(1, false)
    };
    scenario.settings.trim_slack /= 10;
    scenario.settings.fan_out = fan_out;
    let mut env = Env::new(scenario, rng, trace);
    env.lasting = Some(Lasting::timing_requests(env.scenario.calm_at));
    let mut world = World::new(env);
    world.must_heal = true;
    world
}
