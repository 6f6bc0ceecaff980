//! Many sessions of one process dial a few at a time, and all get through.

use std::sync::Arc;

use gridlog_cluster::Layout;
use gridlog_log_client::Options;
use gridlog_protocol::Role;

use crate::world::{Fate, Health, READ, World, directory};

/// Sessions that have yet to dial, each with a request.
fn crowd(sessions: u64) -> Vec<World> {
    let membership = Arc::new(Layout::default().membership().unwrap());
    let shared = directory(&membership);
    let session = |seed| {
        let mut world =
            World::sharing(shared.clone(), membership.clone(), Options::default(), seed);
        world.submit(READ);
        world
    };
    (0..sessions).map(session).collect()
}

/// Returns how long it took until every request was answered, and the most that dialled at once.
fn serve(crowd: &mut [World]) -> (u64, usize) {
    let (began, mut most) = (crowd[0].now_ms, 0);
    while crowd.iter().any(|world| world.session.in_flight() > 0) {
        crowd.iter_mut().for_each(|world| world.run_for(1));
        let dialling = crowd.iter_mut().filter(|world| world.session.attachment().is_none());
        let is_dialling = |world: &mut World| world.session.links().any(|it| it.node().is_some());
        most = most.max(dialling.map(is_dialling).filter(|&it| it).count());
    }
    assert!(crowd.iter().all(|world| world.outcomes.values().all(Result::is_ok)));
    (crowd[0].now_ms - began, most)
}

#[test]
fn sessions_that_lose_their_nodes_together_dial_a_few_at_a_time() {
    let mut crowd = crowd(1000);
    serve(&mut crowd);
    crowd.iter_mut().for_each(|world| world.set_all(Health::Dead));
    (0..1000).for_each(|_| crowd.iter_mut().for_each(|world| world.run_for(1)));
    for world in &mut crowd {
        world.restart_all(Health::Slow(20));
        world.submit(READ);
    }
    let (took_ms, most) = serve(&mut crowd);
    assert!(most <= 128 && took_ms < 2000, "{most} at once, in {took_ms} ms");
}

#[test]
fn a_crowd_whose_answers_are_all_late_does_not_multiply_its_pings() {
    let mut crowd = crowd(1000);
    serve(&mut crowd);
    let pings = |crowd: &[World]| crowd.iter().map(|world| world.pings).sum::<usize>();
    let before = pings(&crowd);
    for world in &mut crowd {
        world.otherwise = Fate::Answered(450);
        world.submit(READ);
    }
    serve(&mut crowd);
    // Each session has two links, which would otherwise be pinged every 100 ms.
    assert!(pings(&crowd) - before < 2000, "{}", pings(&crowd) - before);
}

#[test]
fn dials_to_a_frozen_node_do_not_keep_a_crowd_from_the_others() {
    let mut crowd = crowd(3000);
    let frozen = crowd[0].membership.with_role(Role::Batcher).next().unwrap();
    crowd.iter_mut().for_each(|world| _ = world.health.insert(frozen, Health::Frozen));
    let (took_ms, _) = serve(&mut crowd);
    assert!(took_ms < 2000, "{took_ms} ms");
}

#[test]
fn sessions_that_are_left_in_the_middle_of_a_dial_do_not_keep_others_from_dialling() {
    let mut crowd = crowd(201);
    let (undriven, last) = crowd.split_at_mut(200);
    // The first fetches the membership, without which no session would keep a permit.
    serve(&mut undriven[..1]);
    undriven[1..].iter_mut().for_each(|world| world.run_for(1));
    assert_eq!(undriven[1..].iter().filter(|world| world.dials > 0).count(), 128);
    let (took_ms, _) = serve(last);
    assert!(took_ms < 1000, "{took_ms} ms");
}
