//! Checks what `init`, `health` and `health --may-stop` say against really stopping a host or zone.
//!
//! ```text
//! a layout of `init` ─▶ some nodes may fail ─▶ the verdict ─▶ the stop ─▶ judged ─▶ the start ─▶ judged
//! ```
//!
//! A host is named `ZONE-NUMBER`, and the nodes to stop are found by that name, not by the fault sets.
//! No link is cut here, since only the real driver reports silent peers.

use std::time::{Duration, UNIX_EPOCH};

use gridlog_client::admin::health::{Health, Severity, StopVerdict};
use gridlog_client::admin::{Error, NodeReport, Survey};
use gridlog_cluster::{Layout, Tolerance, hosts};
use gridlog_protocol::membership::HealingDelays;
use gridlog_protocol::{Membership, NodeId, Settings, Slot};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::outages::{PROMPT, run_for, timed_world};
use super::{Loss, ZONES};
use crate::env::PATIENCE;
use crate::lasting::DiskFault;
use crate::oracle::{Verdict, Violation, require};
use crate::scenario::pick;
use crate::world::{Run, World};

const DELAYS: HealingDelays = HealingDelays { absence_ms: 1_000, rebuild_ms: 300_000 };
/// How long the cluster has to adapt to a change, and a stalled disk to show.
const GRACE: Duration = Duration::from_secs(8);
const JUDGED: Duration = Duration::from_secs(4);

pub fn simulate_stop(seed: u64, trace: bool) -> Result<Run, Violation> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let first = std::iter::repeat_with(|| init(&mut rng)).flatten().next().expect("some are sound");
    let host = first.nodes.values().choose(&mut rng).expect("there are nodes").host();
    let said = Tolerance::of(&first);
    let (place, promised) = match said.zone.filter(|_| rng.random()) {
        Some((loss, _)) => (host[..1].to_owned(), loss),
        None => (format!("{host}:"), said.host.0),
    };
    let length = (GRACE + JUDGED) * 3;
    let mut world = timed_world(first, length, Settings::default().fan_out, rng, trace);
    run_for(JUDGED / 2, &mut world)?;
    let failed = fail_some_nodes(&mut world);
    run_for(GRACE, &mut world)?;

    let before = survey(&world);
    let here = before.membership.nodes.iter().filter(|(_, it)| it.address.starts_with(&place));
    let stopped = Vec::from_iter(here.map(|(&id, _)| id));
    let verdict = StopVerdict::of(&before, &stopped.iter().copied().collect());
    let is_promised = failed.is_empty() && promised == gridlog_cluster::Loss::Nothing;
    require!(Liveness, !is_promised || verdict.severity == Severity::Ok, "{place} {verdict:?}");
    stop(&stopped, &mut world)?;
    run_for(GRACE, &mut world)?;
    let outcome = observe(&mut world)?;
    let context = format!("{place} was stopped beside {failed:?}, after {verdict:?}");
    // The verdict does not count on the healer.
    let is_healed = outcome < verdict.severity && before.membership.healing.delays.is_some();
    require!(Liveness, outcome == verdict.severity || is_healed, "{context}, and it was {outcome}");
    world
        .env
        .count(["stops_harmless", "stops_of_trimming", "stops_of_service"][outcome as usize], 1);

    if verdict.severity < Severity::Critical {
        run_for(GRACE, &mut world)?;
        let now = world.env.oracle.log.membership();
        for &node in stopped.iter().filter(|it| !failed.contains(it) && now.nodes.contains_key(it))
        {
            let is_back = world.is_mended(node, Slot::default());
            require!(Liveness, is_back, "{context}, and node {node} is not back");
        }
        let afterwards = observe(&mut world)?;
        require!(Liveness, afterwards <= verdict.severity, "{context}, and it stays {afterwards}");
    }
    world.run_to_end()
}

fn init(rng: &mut SmallRng) -> Option<Membership> {
    let (zones, names_zones) = (&ZONES[..pick(rng, [1, 2, 3, 3])], rng.random_bool(0.7));
    let mut lines = String::new();
    for zone in zones {
        for number in 0..rng.random_range(1..=4) {
            lines += &format!("{zone}-{number} {}\n", if names_zones { zone } else { "" });
        }
    }
    let layout = Layout {
        grid: pick(rng, ["", "", "3x1", "3x2", "2x2", "5x1"]).parse().ok(),
        shards: Some(pick(rng, [1, 1, 2])),
        replicas: pick(rng, [None, None, Some(2), Some(3), Some(4)]),
        copies: pick(rng, [None, None, None, Some(3)]),
        unbatchers: pick(rng, [None, Some(0)]),
        spares: Some(pick(rng, [0, 0, 1])),
        ..Layout::default()
    };
    let config = layout.config_on(&hosts::parse(&lines).expect("it is well formed"), 7400).ok()?;
    let mut first = Membership::clone(&config.first);
    first.nodes.iter_mut().for_each(|(id, it)| it.address = format!("{}:{id}", it.host()));
    first.healing.delays = first.healing.delays.and(Some(DELAYS));
    Some(first)
}

/// Each stays dead, or keeps a hung disk, until the calm.
fn fail_some_nodes(world: &mut World) -> Vec<NodeId> {
    let count = pick(&mut world.env.rng, [0, 1, 1, 2]);
    let failed = world.nodes.keys().copied().choose_multiple(&mut world.env.rng, count);
    for &node in &failed {
        if world.env.rng.random_bool(0.7) {
            Loss::Power.begin(&[node], world.env.scenario.calm_at, world);
        } else {
            world.env.trace(format_args!("FAULT the disk of {node} hangs"));
            world.env.lasting().hardware.disks.insert(node, DiskFault::Stalled);
        }
    }
    failed
}

/// Shuts the machines down, in order or not. They start again once the outcome has been observed.
fn stop(nodes: &[NodeId], world: &mut World) -> Verdict {
    if world.env.rng.random() {
        let machines = world.nodes.values_mut().filter(|it| nodes.contains(&it.id));
        machines.for_each(|it| it.drain(&mut world.env));
        run_for(PATIENCE * 2, world)?;
    }
    Loss::Power.begin(nodes, world.env.now + GRACE + JUDGED + PATIENCE, world);
    let machines = world.nodes.values_mut().filter(|it| nodes.contains(&it.id));
    machines.for_each(|it| it.disk.resume_record = None);
    Ok(())
}

/// How the cluster really does, on the scale of a [`StopVerdict`]. `health` must agree.
fn observe(world: &mut World) -> Result<Severity, Violation> {
    let (slot, from) = (world.env.oracle.log.end(), world.env.now);
    run_for(JUDGED, world)?;
    let clients = world.env.scenario.clients;
    let service =
        world.env.lasting().requests.judge(clients, &(from..from + (JUDGED - PROMPT)), PROMPT);
    let survey = survey(world);
    let mut acceptors = survey.up().filter_map(|(.., status)| status.acceptor.as_ref());
    let outcome = match service {
        Err(_) => Severity::Critical,
        Ok(()) if acceptors.any(|it| it.trimmed >= slot) => Severity::Ok,
        Ok(()) => Severity::Warning,
    };
    let health = Health::of(&survey, UNIX_EPOCH);
    let troubles = Vec::from_iter(health.troubles.iter().map(|it| (&it.subjects, &it.detail)));
    let said = match health.severity {
        Severity::Critical => Severity::Critical,
        _ if troubles.iter().any(|it| it.1.contains("the log is not trimmed")) => Severity::Warning,
        _ => Severity::Ok,
    };
    require!(Liveness, said == outcome, "it is {outcome} ({service:?}), with {troubles:?}");
    Ok(outcome)
}

fn survey(world: &World) -> Survey {
    let membership = world.env.oracle.log.membership().clone();
    let nodes = membership.nodes.iter().map(|(&id, member)| {
        let status = world.nodes[&id].status().ok_or(Error::TimedOut);
        (id, NodeReport { member: member.clone(), status })
    });
    let (nodes, (revoked, stray_seeds, first)) = (nodes.collect(), Default::default());
    Survey { membership, nodes, revoked, unrevoked: Vec::new(), stray_seeds, first }
}
