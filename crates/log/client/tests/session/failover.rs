//! Which nodes a session uses, and when it moves. The times are simulated, and so exact.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gridlog_cluster::{Layout, edit};
use gridlog_log_client::Options;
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
fn it_waits_where_it_is_for_the_results_of_a_log_that_is_known_to_be_slow() {
    let mut world = World::new();
    let dials = world.dials;
    (world.log_delay_ms, world.otherwise) = (2500, Answered(5000));
    world.read_for(20_000);
    assert_eq!(world.dials, dials);
}

#[test]
fn it_stays_when_the_slow_spell_was_its_own() {
    let mut world = World::new();
    let (home, pings) = (world.batcher(), world.pings);
    world.set_all(Health::Slow(40));
    // Three to each of its two nodes, the last of them still on their way.
    world.run_until(|world| world.pings == pings + 6);
    world.set_all(Health::Well);
    world.run_for(1000);
    assert_eq!(world.batcher(), home);
}

#[test]
fn it_soon_returns_to_a_home_that_was_slow_and_seldom_calls_one_that_is_dead() {
    let layout = Layout { unbatchers: Some(0), ..Layout::default() };
    let mut world = World::with(layout, Options { home: Some(0), ..Options::default() }, 0);
    let home = world.batcher();
    world.read_for(10_000);
    world.health.insert(home, Health::Slow(40));
    while world.batcher() == home {
        world.read_for(10);
    }
    world.set_all(Health::Well);
    world.read_for(5000);
    assert_eq!(world.batcher(), home);

    world.health.insert(home, Health::Dead);
    world.read_for(30_000);
    let dials = world.dials;
    world.read_for(60_000);
    assert!(world.dials - dials <= 6, "{} calls", world.dials - dials);
}

#[test]
fn an_idle_session_at_home_wakes_only_for_its_pings() {
    let layout = Layout { unbatchers: Some(0), ..Layout::default() };
    for home in [None, Some(0)] {
        let mut world = World::with(layout.clone(), Options { home, ..Options::default() }, 0);
        world.run_for(5000);
        let (polls, pings) = (world.polls, world.pings);
        world.run_for(100_000);
        // One to send each, and one for its answer.
        assert_eq!(world.polls - polls, 2 * (world.pings - pings));
    }
}

#[test]
fn a_session_that_a_bad_spell_drove_home_is_later_as_quick_as_ever_to_leave() {
    let layout = Layout { batchers: Some(2), unbatchers: Some(0), ..Layout::default() };
    let mut world = World::with(layout, Options { home: Some(0), ..Options::default() }, 0);
    let freeze_batcher = |world: &mut World| {
        world.health = [(world.batcher(), Health::Frozen)].into();
        world.read_for(1)
    };
    let home = world.batcher();
    (0..2).for_each(|_| _ = freeze_batcher(&mut world));
    assert_eq!(world.batcher(), home);
    world.set_all(Health::Well);
    world.read_for(30_000);
    assert!(freeze_batcher(&mut world) < 320);
}

#[test]
fn the_few_sessions_whose_home_has_died_are_dealt_evenly_among_the_other_batchers() {
    const SESSIONS: u64 = 24;
    let layout = Layout { batchers: Some(3), ..Layout::default() };
    for (dead, seeds) in ["batcher-0", "batcher-1", "batcher-2"].into_iter().zip([0, 100, 200]) {
        let mut sessions: BTreeMap<_, u64> = BTreeMap::new();
        for index in 0..SESSIONS {
            let home = Some((((2 * index + 1) << 31) / SESSIONS) as u32);
            let options = Options { home, ..Options::default() };
            let mut world = World::with(layout.clone(), options, seeds + index);
            world.health.insert(world.membership.id_of(dead).unwrap(), Health::Dead);
            world.read_for(100);
            *sessions.entry(world.batcher()).or_default() += 1;
        }
        assert!(sessions.values().all(|&count| count == SESSIONS / 2), "{sessions:?}");
    }
}

#[test]
fn it_leaves_a_slow_node() {
    assert!(worst_stall_ms(Health::Slow(40)) < 100);
}

#[test]
fn it_leaves_a_node_that_is_far_from_the_rest_of_the_cluster() {
    assert!(worst_stall_ms(Health::Distant(40)) < 100);
}

#[test]
fn it_finds_the_one_near_batcher_and_unbatcher_among_many() {
    let layout = Layout { batchers: Some(4), unbatchers: Some(4), ..Layout::default() };
    for (index, mut world) in worlds(layout).enumerate() {
        let nth = |role, n: usize| world.membership.with_role(role).nth(n % 4).unwrap();
        let near = (nth(Role::Batcher, index), nth(Role::Unbatcher, index / 4));
        world.set_all(Health::Distant(40));
        world.health.extend([(near.0, Health::Well), (near.1, Health::Well)]);
        world.read_for(2000);
        assert_eq!(world.session.attachment(), Some(near));
    }
}

/// The longest that a read takes once one batcher is `ill`, and so is the unbatcher that goes with the
/// other batcher, as when those two share a host. The other nodes are `well`.
fn worst_stall_between_two_half_bad_pairs_ms(well: Health, ill: Health) -> u64 {
    let stalls = worlds(Layout::default()).map(|mut world| {
        world.set_all(well);
        world.read_for(1_500);
        for name in ["batcher-1", "unbatcher-0"] {
            world.health.insert(world.membership.id_of(name).unwrap(), ill);
        }
        world.call(READ).1
    });
    stalls.max().unwrap()
}

#[test]
fn it_finds_the_good_halves_of_two_pairs_whose_other_halves_lag() {
    assert!(worst_stall_between_two_half_bad_pairs_ms(Health::Well, Health::Lagging) < 850);
}

#[test]
fn it_finds_the_good_halves_of_two_pairs_in_a_cluster_whose_links_all_take_40_ms() {
    let ms = worst_stall_between_two_half_bad_pairs_ms(Health::Distant(40), Health::Lagging);
    assert!(ms < 2000, "a read took {ms} ms");
}

#[test]
fn it_finds_the_good_halves_of_two_pairs_though_no_batcher_reports_the_fault() {
    let ms = worst_stall_between_two_half_bad_pairs_ms(Health::Well, Health::CutOff);
    assert!(ms < 2000, "a read took {ms} ms");
}

#[test]
fn it_finds_the_only_sound_pair_of_a_larger_cluster() {
    for (batchers, unbatchers) in [(1, 2), (2, 1), (2, 2), (2, 3), (3, 2), (3, 3)] {
        let layout = Layout { batchers: Some(batchers), ..Layout::default() };
        for mut world in worlds(Layout { unbatchers: Some(unbatchers), ..layout }) {
            world.set_all(Health::CutOff);
            let names = ["batcher-0".to_owned(), format!("unbatcher-{}", unbatchers - 1)];
            let sound = names.map(|name| world.membership.id_of(&name).unwrap());
            world.health.extend(sound.map(|node| (node, Health::Well)));
            let is_served = (0..20).any(|_| world.call(READ).0.is_ok());
            assert!(is_served, "with {batchers} batchers and {unbatchers} unbatchers");
        }
    }
}

#[test]
fn it_stays_and_seldom_calls_others_when_every_batcher_is_as_far_away() {
    let mut world = World::new();
    let before = world.session.attachment();
    world.set_all(Health::Distant(40));
    world.read_for(30_000);
    let dials = world.dials;
    world.read_for(60_000);
    assert_eq!(world.session.attachment(), before);
    assert!(world.dials - dials <= 24, "{} calls", world.dials - dials);
}

#[test]
fn it_does_not_leave_on_the_strength_of_a_dismissal_that_is_out_of_date() {
    for mut world in worlds(Layout::default()) {
        let before = world.session.attachment();
        world.set_all(Health::Leaving);
        world.read_for(3000);
        world.set_all(Health::Well);
        world.read_for(3000);
        assert_eq!(world.session.attachment(), before);
    }
}

#[test]
fn it_is_home_again_within_600_ms_of_the_end_of_a_short_outage() {
    let layout = Layout { unbatchers: Some(0), ..Layout::default() };
    for (seed, outage_ms) in (0..SEEDS).zip((50..).step_by(50)) {
        let options = Options { home: Some(0), ..Options::default() };
        let mut world = World::with(layout.clone(), options, seed);
        let home = world.batcher();
        world.health.insert(home, Health::Dead);
        world.read_for(outage_ms);
        world.health.clear();
        world.read_for(600);
        assert_eq!(world.batcher(), home, "after {outage_ms} ms");
    }
}

#[test]
fn it_puts_up_with_a_home_that_is_slow_for_half_a_second() {
    let layout = Layout { unbatchers: Some(0), ..Layout::default() };
    let mut world = World::with(layout, Options { home: Some(0), ..Options::default() }, 0);
    world.read_for(900);
    let dials = world.dials;
    world.health.insert(world.batcher(), Health::Slow(40));
    world.read_for(600);
    world.health.clear();
    world.read_for(1000);
    assert_eq!(world.dials, dials);
}

#[test]
fn it_stays_with_a_silent_batcher_for_as_long_as_results_keep_coming() {
    for mut world in worlds(Layout::default()) {
        world.read_for(1_500);
        let batcher = world.batcher();
        world.script = (1..=30).map(|place| Answered(place * 15)).collect();
        (0..30).for_each(|_| _ = world.submit(READ));
        world.run_for(1);
        world.health.insert(batcher, Health::Frozen);
        world.run_for(450);
        assert_eq!(world.batcher(), batcher);
        world.call(READ).0.unwrap();
        assert_ne!(world.batcher(), batcher);
    }
}

#[test]
fn it_stops_moving_when_every_batcher_stalls_soon_after_its_welcome() {
    for mut world in worlds(Layout::default()) {
        world.otherwise = Answered(600);
        let read = world.submit(READ);
        for _ in 0..500 {
            world.set_all(Health::Well);
            world.health.insert(world.batcher(), Health::Slow(350));
            world.run_for(10);
        }
        assert!(world.outcomes.get(&read).is_some_and(Result::is_ok), "{:?}", world.attempts);
    }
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
