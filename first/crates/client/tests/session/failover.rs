//! Which nodes a session uses, and when it moves. The times are simulated, and so exact.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gridlog_client::Options;
use gridlog_cluster::{Layout, edit};
use gridlog_protocol::{Member, Membership, NodeId, Role};

use crate::world::Fate::{Answered, Lost};
use crate::world::{Health, READ, WRITE, World, directory};

const SEEDS: u64 = 20;

fn worlds(layout: Layout) -> impl Iterator<Item = World> {
    (0..SEEDS).map(move |seed| World::with(layout.clone(), Options::default(), seed))
}

/// The longest that a read takes while the batcher, or the unbatcher, falls ill.
fn worst_stall_ms(health: Health) -> u64 {
    let victims = [World::batcher, World::unbatcher];
    let cases = victims
        .into_iter()
        .flat_map(|victim| worlds(Layout::default()).map(move |world| (victim, world)));
    let stalls = cases.map(|(victim, mut world)| {
        world.read_for(1_500);
        let ill = victim(&world);
        world.health.insert(ill, health);
        let stall = world.read_for(2_000);
        assert_ne!(victim(&world), ill);
        assert_eq!(world.read_for(5_000), 2, "latency is back to normal");
        stall
    });
    stalls.max().unwrap()
}

#[test]
fn it_leaves_a_dead_node_at_once() {
    assert!(worst_stall_ms(Health::Dead) < 10);
}

#[test]
fn it_leaves_a_frozen_node_within_about_300_ms() {
    assert!(worst_stall_ms(Health::Frozen) < 320);
}

#[test]
fn it_leaves_a_node_that_answers_pings_but_brings_no_results_within_a_second() {
    assert!(worst_stall_ms(Health::CutOff) < 850);
}

#[test]
fn it_leaves_a_slow_node() {
    assert!(worst_stall_ms(Health::Slow(40)) < 100);
}

#[test]
fn it_leaves_a_node_that_sends_nonsense() {
    let mut world = World::new();
    let before = world.session.attachment();
    world.garble();
    assert!(world.read_for(100) < 10);
    assert_ne!(world.session.attachment(), before);
}

#[test]
fn it_finds_the_one_live_batcher_and_unbatcher_among_many() {
    for mut world in worlds(Layout { batchers: Some(5), unbatchers: Some(5), ..Layout::default() })
    {
        world.set_all(Health::Dead);
        for name in ["batcher-1", "unbatcher-3"] {
            world.health.insert(world.membership.id_of(name).unwrap(), Health::Well);
        }
        assert!(world.read_for(100) < 1_000);
    }
}

#[test]
fn a_failover_elsewhere_in_the_cluster_moves_nobody() {
    for mut world in worlds(Layout::default()) {
        let dials = world.dials;
        world.script = [Lost, Answered(250)].into();
        assert!(world.read_for(2_000) > 400);
        assert_eq!(world.dials, dials);
    }
}

#[test]
fn it_stays_where_it_is_when_every_node_is_as_bad() {
    for health in [Health::Leaving, Health::Slow(40)] {
        for mut world in worlds(Layout::default()) {
            let (before, dials) = (world.session.attachment(), world.dials);
            world.set_all(health);
            world.read_for(10_000);
            assert_eq!(world.session.attachment(), before);
            assert!(world.dials - dials < 40, "{} connections", world.dials - dials);
        }
    }
}

#[test]
fn a_long_outage_brings_few_connections_and_a_prompt_return() {
    for mut world in worlds(Layout::default()) {
        world.set_all(Health::Dead);
        world.submit(READ);
        world.run_for(9_000);
        assert!(world.dials < 150, "{} connections", world.dials);
        world.set_all(Health::Well);
        assert!(world.read_for(1) < 600);
    }
}

#[test]
fn a_planned_stop_repeats_no_request_and_then_closes_the_old_connections() {
    let mut world = World::new();
    let old = world.batcher();
    world.script = [Answered(80)].into();
    let early = world.submit(WRITE);
    world.run_for(10);
    world.drain(old);
    world.run_for(10);
    world.call(WRITE).0.unwrap();
    assert_eq!(world.session.links().count(), 4);
    world.run_until(|world| world.outcomes.contains_key(&early));
    let batchers: Vec<_> = world.attempts.iter().map(|attempt| attempt.batcher).collect();
    assert!(batchers.len() == 2 && batchers[0] == old && batchers[1] != old, "{batchers:?}");
    assert_eq!(world.session.links().count(), 2);
}

#[test]
fn it_goes_back_to_a_node_that_has_returned() {
    let mut world = World::new();
    let home = world.session.attachment();
    world.health.insert(world.batcher(), Health::Dead);
    world.read_for(1_000);
    world.set_all(Health::Well);
    assert_eq!(world.read_for(60_000), 2);
    assert_eq!(world.session.attachment(), home);
}

#[test]
fn in_the_plain_layout_it_follows_the_leader_on_one_connection() {
    for mut world in worlds(Layout { plain: true, ..Layout::default() }) {
        for leader in [3, 1, 2].map(NodeId) {
            world.redirect = Some(leader);
            world.read_for(1_100);
            assert_eq!(world.session.attachment(), Some((leader, leader)));
            assert_eq!(world.session.links().count(), 1);
        }
    }
}

#[test]
fn sessions_spread_evenly_and_each_batcher_uses_few_unbatchers() {
    let layout = Layout { batchers: Some(4), unbatchers: Some(8), ..Layout::default() };
    let mut sessions: BTreeMap<_, u32> = BTreeMap::new();
    for seed in 0..800 {
        let world = World::with(layout.clone(), Options::default(), seed);
        *sessions.entry(world.session.attachment().unwrap()).or_default() += 1;
    }
    let unbatchers: BTreeSet<_> = sessions.keys().map(|(_, unbatcher)| unbatcher).collect();
    assert_eq!((sessions.len(), unbatchers.len()), (8, 8));
    assert!(sessions.values().all(|count| (65..135).contains(count)), "{sessions:?}");
}

fn with_new_batcher(old: &Membership) -> (Membership, NodeId) {
    let mut next = old.clone();
    next.epoch.0 += 1;
    let like = old.nodes[&old.with_role(Role::Batcher).next().unwrap()].clone();
    let member =
        Member { name: "new".into(), address: "new:1".into(), http: "new:2".into(), ..like };
    let id = edit::add(&mut next, member);
    (next, id)
}

#[test]
fn a_new_batcher_draws_its_share_of_sessions_and_the_rest_stay() {
    let mut moved = 0;
    for mut world in worlds(Layout::default()) {
        let (before, (next, new)) = (world.batcher(), with_new_batcher(&world.membership));
        world.membership = next.into();
        assert_eq!(world.read_for(3_000), 2);
        assert!([before, new].contains(&world.batcher()));
        moved += u64::from(world.batcher() == new);
    }
    assert!((2..=SEEDS * 2 / 3).contains(&moved), "{moved} moved");
}

#[test]
fn it_asks_other_nodes_for_the_membership_when_every_batcher_has_been_replaced() {
    for mut world in worlds(Layout::default()) {
        let (mut next, new) = with_new_batcher(&world.membership);
        next.nodes.retain(|&id, node| id == new || !node.roles.contains(&Role::Batcher));
        world.membership = next.into();
        assert!(world.read_for(1) < 1_000);
        assert_eq!(world.batcher(), new);
    }
}

#[test]
fn the_sessions_of_a_process_fetch_the_membership_once() {
    let membership =
        Arc::new(Layout { unbatchers: Some(0), ..Layout::default() }.membership().unwrap());
    let shared = directory(&membership);
    let new = |seed| World::sharing(shared.clone(), membership.clone(), Options::default(), seed);
    let mut worlds: Vec<_> = (0..100).map(new).collect();
    (0..200).for_each(|_| worlds.iter_mut().for_each(|world| world.run_for(1)));
    assert!(worlds.iter().all(|world| world.session.attachment().is_some()));
    assert_eq!(worlds.iter().map(|world| world.dials).sum::<usize>(), 100 + 1);
}

#[test]
fn a_busy_session_pings_each_node_once_a_second() {
    let mut world = World::new();
    let before = world.pings;
    world.read_for(9_500);
    assert_eq!(world.pings - before, 2 * 9);
}
