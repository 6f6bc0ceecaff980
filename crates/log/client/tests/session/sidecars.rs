//! Sessions on a host that has a sidecar. The times are simulated, and so exact.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use gridlog_cluster::Layout;
use gridlog_log_client::Options;
use gridlog_log_client::core::{Directory, FindSidecar};
use gridlog_protocol::{Membership, NodeId, Role};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::world::Fate::Answered;
use crate::world::{Health, READ, WRITE, World, directory};

const SEEDS: u64 = 20;

/// Four batchers and three sidecars, of which `find` says which are on this host.
fn cluster(find: FindSidecar) -> (Arc<Directory>, Arc<Membership>) {
    let layout =
        Layout { batchers: Some(4), unbatchers: Some(0), sidecars: Some(3), ..Layout::default() };
    let membership = Arc::new(layout.membership().unwrap());
    let directory = Arc::into_inner(directory(&membership)).unwrap().with_sidecars(find);
    (directory.into(), membership)
}

fn world((directory, membership): (Arc<Directory>, Arc<Membership>), seed: u64) -> World {
    let options = Options { home: Some(0), ..Options::default() };
    let mut world = World::sharing(directory, membership, options, seed);
    world.run_until(|world| world.session.attachment().is_some());
    world
}

fn is_the_second(address: &str) -> bool {
    address.starts_with("sidecar-1:")
}

fn worlds() -> impl Iterator<Item = (World, NodeId)> {
    (0..SEEDS).map(|seed| {
        let world = world(cluster(is_the_second), seed);
        let sidecar = world.membership.id_of("sidecar-1").unwrap();
        assert_eq!(world.session.attachment(), Some((sidecar, sidecar)));
        (world, sidecar)
    })
}

#[test]
fn it_leaves_a_frozen_sidecar_within_100_ms_and_returns_within_about_a_second_however_long_that_took()
 {
    for (mut world, sidecar) in worlds() {
        world.read_for(1_500);
        world.health.insert(sidecar, Health::Frozen);
        let stall = world.read_for(60_000);
        assert!(stall < 100, "it stalled for {stall} ms");
        world.health.clear();
        world.read_for(1_300);
        assert_eq!(world.batcher(), sidecar);
    }
}

#[test]
fn sessions_that_call_a_frozen_sidecar_do_not_keep_another_from_leaving_it() {
    let cluster = cluster(is_the_second);
    let mut worlds: Vec<_> = (0..300).map(|seed| world(cluster.clone(), seed)).collect();
    let sidecar = worlds[0].batcher();
    worlds.iter_mut().for_each(|world| _ = world.health.insert(sidecar, Health::Frozen));
    let (last, others) = worlds.split_last_mut().unwrap();
    others.iter_mut().for_each(|world| _ = world.submit(READ));
    for _ in 0..2_000 {
        others.iter_mut().for_each(|world| world.run_for(1));
    }
    assert!(others.iter().all(|world| world.batcher() != sidecar));
    assert!(last.read_for(10) < 100);
}

#[test]
fn the_sessions_of_a_dead_sidecar_scatter_over_all_batchers_and_no_other_sidecar() {
    let mut refuges = BTreeSet::new();
    for (mut world, sidecar) in worlds() {
        world.health.insert(sidecar, Health::Dead);
        assert!(world.read_for(100) < 10);
        assert!(!world.membership.has_role(world.batcher(), Role::Sidecar));
        refuges.insert(world.batcher());
    }
    assert_eq!(refuges.len(), 4);
}

#[test]
fn it_stays_with_its_sidecar_while_the_cluster_stalls_for_a_second() {
    for (mut world, sidecar) in worlds() {
        let dials = world.dials;
        world.otherwise = Answered(1_000);
        world.call(READ).0.unwrap();
        assert_eq!((world.batcher(), world.dials), (sidecar, dials));
    }
}

#[test]
fn it_stays_with_a_sidecar_that_is_slow_but_answers() {
    for (mut world, sidecar) in worlds() {
        world.health.insert(sidecar, Health::Slow(30));
        let dials = world.dials;
        world.read_for(10_000);
        assert_eq!((world.batcher(), world.dials), (sidecar, dials));
    }
}

#[test]
fn requests_share_packets_only_while_the_sidecar_is_lost_and_answers_are_slow() {
    let packets_for_200_requests = |health, latency_ms| {
        let (mut world, sidecar) = worlds().next().unwrap();
        world.health.insert(sidecar, health);
        world.otherwise = Answered(latency_ms);
        world.read_for(2_000);
        world.attempts.clear();
        for _ in 0..200 {
            world.submit(READ);
            world.run_for(5);
        }
        world.run_until(|world| world.session.in_flight() == 0);
        world.attempts.iter().map(|attempt| attempt.at_ms).collect::<BTreeSet<_>>().len()
    };
    assert_eq!(packets_for_200_requests(Health::Well, 60), 200);
    assert_eq!(packets_for_200_requests(Health::Dead, 10), 200);
    assert!(packets_for_200_requests(Health::Dead, 60) < 40);
}

#[test]
fn it_finds_a_sidecar_that_starts_after_it() {
    static HAS_STARTED: AtomicBool = AtomicBool::new(false);
    let find = |address: &str| HAS_STARTED.load(Ordering::Relaxed) && address == "sidecar-2:1";
    let mut world = world(cluster(find), 0);
    world.read_for(60_000);
    assert!(!world.membership.has_role(world.batcher(), Role::Sidecar));
    assert_eq!(world.dials, 2, "one for the membership, and one for its batcher");
    HAS_STARTED.store(true, Ordering::Relaxed);
    world.read_for(21_000);
    assert_eq!(world.membership.name_of(world.batcher()), "sidecar-2");
}

/// Something listens on this host under the name of each of 40 sidecars, and never answers.
fn world_with_squatters(seed: u64) -> World {
    let layout = Layout { unbatchers: Some(0), sidecars: Some(40), ..Layout::default() };
    let membership = Arc::new(layout.membership().unwrap());
    let directory = Arc::into_inner(directory(&membership)).unwrap().with_sidecars(|_| true);
    directory.learn(membership.clone());
    let mut world = World::sharing(directory.into(), membership.clone(), Options::default(), seed);
    world.health.extend(membership.with_role(Role::Sidecar).map(|node| (node, Health::Frozen)));
    world
}

#[test]
fn listeners_that_take_every_sidecars_name_delay_a_session_by_half_a_second() {
    for mut world in (0..SEEDS).map(world_with_squatters) {
        let stall = world.read_for(60_000);
        assert!(stall < 500, "it stalled for {stall} ms");
        world.health.insert(world.batcher(), Health::Dead);
        let stall = world.read_for(5_000);
        assert!(stall < 1_000, "it stalled for {stall} ms when its batcher died");
    }
}

#[test]
fn it_finds_its_own_sidecar_among_listeners_that_take_the_others_names() {
    for mut world in (0..SEEDS).map(world_with_squatters) {
        let sidecar = world.membership.id_of("sidecar-7").unwrap();
        world.health.remove(&sidecar);
        world.read_for(60_000);
        assert_eq!(world.batcher(), sidecar);
    }
}

#[test]
fn it_leaves_a_sidecar_at_once_that_has_lost_one_shard_more_than_the_other_batchers() {
    for (mut world, sidecar) in worlds() {
        world.set_all(Health::Lacking(2));
        world.read_for(60_000);
        assert_eq!(world.batcher(), sidecar);
        world.health.insert(sidecar, Health::Lacking(3));
        world.read_for(1_500);
        assert_ne!(world.batcher(), sidecar);
    }
}

/// Freezes the sidecar for so long, and then has it answer all that it was sent, as a real one does.
fn pause(world: &mut World, sidecar: NodeId, ms: u64) {
    world.health.insert(sidecar, Health::PausedUntil(world.now_ms + ms));
    world.read_for(ms);
    world.health.remove(&sidecar);
}

#[test]
fn it_returns_without_a_dial_as_soon_as_a_paused_sidecar_answers() {
    for (mut world, sidecar) in worlds() {
        let dials = world.dials;
        pause(&mut world, sidecar, 150);
        world.read_for(5);
        assert_eq!((world.batcher(), world.dials), (sidecar, dials + 1));
    }
}

#[test]
fn only_the_first_of_a_sidecars_short_pauses_moves_it_and_a_later_freeze_is_noticed_quickly() {
    for (mut world, sidecar) in worlds() {
        let dials = world.dials;
        for _ in 0..20 {
            pause(&mut world, sidecar, 150);
            world.read_for(600);
        }
        assert_eq!((world.batcher(), world.dials), (sidecar, dials + 1));
        world.read_for(21_000);
        world.health.insert(sidecar, Health::Frozen);
        assert!(world.read_for(1_000) < 100);
    }
}

#[test]
fn it_returns_to_a_sidecar_whose_handshake_is_slow() {
    for (mut world, sidecar) in worlds() {
        world.health.insert(sidecar, Health::Dead);
        world.read_for(100);
        world.health.insert(sidecar, Health::Slow(30));
        world.read_for(1_300);
        assert_eq!(world.batcher(), sidecar);
    }
}

#[test]
fn it_calls_nobody_while_its_sidecar_is_only_a_little_further_than_the_others() {
    for (mut world, sidecar) in worlds() {
        let dials = world.dials;
        world.health.insert(sidecar, Health::Distant(60));
        world.read_for(10_000);
        assert_eq!((world.batcher(), world.dials), (sidecar, dials));
    }
}

#[test]
fn it_leaves_a_distant_sidecar_only_while_another_batcher_is_better() {
    for (mut world, sidecar) in worlds() {
        world.health.insert(sidecar, Health::Distant(150));
        world.read_for(2_000);
        assert_ne!(world.batcher(), sidecar);
        world.set_all(Health::Slow(90));
        world.health.insert(sidecar, Health::Distant(150));
        world.read_for(2_000);
        assert_eq!(world.batcher(), sidecar);
        let attempts = world.attempts.len();
        world.read_for(10_000);
        assert!(world.attempts[attempts..].iter().all(|attempt| attempt.batcher == sidecar));
    }
}

#[test]
fn it_does_not_leave_a_sidecar_that_answers_for_a_batcher_that_is_behind() {
    for (mut world, sidecar) in worlds() {
        let dials = world.dials;
        (world.crowd_ms, world.otherwise) = (30, Answered(8_000));
        world.call(READ).0.unwrap();
        assert!(world.dials <= dials + 2, "it dialled {} times", world.dials - dials);
        assert!(world.attempts.iter().all(|attempt| attempt.batcher == sidecar));
    }
}

#[test]
fn it_leaves_a_sidecar_that_gives_no_results_and_lets_go_of_one_that_is_stopping() {
    for (mut world, sidecar) in worlds() {
        world.health.insert(sidecar, Health::CutOff);
        world.call(READ).0.unwrap();
        assert_ne!(world.batcher(), sidecar);
        world.drain(sidecar);
        world.read_for(10);
        assert!(world.session.links().all(|link| link.node() != Some(sidecar)));
    }
}

#[test]
fn a_write_keeps_its_number_and_is_answered_however_its_sidecar_comes_and_goes() {
    let troubles = [Health::Frozen, Health::Dead, Health::CutOff, Health::Distant(150)];
    for (seed, (mut world, sidecar)) in worlds().enumerate() {
        let mut rng = SmallRng::seed_from_u64(seed as u64);
        for _ in 0..40 {
            // The session comes back on its kept connection, which may fail again at once.
            let pause = Health::PausedUntil(world.now_ms + rng.random_range(20..900));
            let trouble = if rng.random() { pause } else { *troubles.choose(&mut rng).unwrap() };
            world.health.insert(sidecar, trouble);
            world.otherwise = Answered(rng.random_range(1..100));
            let attempts = world.attempts.len();
            let (outcome, took) = world.call(WRITE);
            assert!(outcome.is_ok() && took < 6_000, "{outcome:?} after {took} ms");
            world.run_for(rng.random_range(0..300));
            world.health.remove(&sidecar);
            world.run_for(rng.random_range(5..300));
            let identities: BTreeSet<_> =
                world.attempts[attempts..].iter().map(|it| (it.client, it.seq)).collect();
            assert_eq!(identities.len(), 1);
        }
        world.read_for(30_000);
        assert_eq!(world.batcher(), sidecar);
    }
}
