//! A session that knows only seeds stays with the cluster that answers first.

use std::sync::Arc;

use gridlog_client::core::Directory;
use gridlog_client::{Failure, Options};
use gridlog_cluster::Layout;
use gridlog_protocol::{ClusterId, Epoch, LogId, Membership, Settings};

use crate::world::*;

/// Two sessions of one process. At the same addresses, the second finds another cluster, whose
/// membership has a later epoch.
fn own_and_other() -> (Arc<Directory>, World, World) {
    let membership = Layout::default().membership().unwrap();
    let seeds = membership.nodes.values().map(|node| node.address.clone()).collect();
    let directory = Arc::new(Directory::new(None, seeds, Settings::default()));
    let later = Membership { epoch: Epoch(membership.epoch.0 + 1), ..membership.clone() };
    let own = World::sharing(directory.clone(), membership.into(), Options::default(), 0);
    let mut other = World::sharing(directory.clone(), later.into(), Options::default(), 1);
    other.cluster = ClusterId(8);
    (directory, own, other)
}

#[test]
fn nothing_is_sent_to_another_cluster_at_the_same_addresses() {
    let (_, mut own, mut other) = own_and_other();
    own.call(WRITE).0.unwrap();
    assert_eq!(other.call(WRITE).0, Err(Failure::OtherCluster));
    assert_eq!(other.call(READ).0, Err(Failure::OtherCluster));
    assert!(other.attempts.is_empty() && other.sessions == 0);
}

#[test]
fn a_seed_of_another_cluster_is_ignored_though_it_was_greeted_before_any_had_answered() {
    let (directory, mut own, mut other) = own_and_other();
    other.run_until(|world| world.dials == 1);
    own.call(WRITE).0.unwrap();
    other.run_for(10);
    assert_eq!(directory.membership().unwrap().epoch, own.membership.epoch);
}

#[test]
fn an_outage_is_not_blamed_on_another_cluster_once_a_node_of_its_own_has_answered() {
    let (_, mut own, mut other) = own_and_other();
    own.call(WRITE).0.unwrap();
    assert_eq!(other.call(READ).0, Err(Failure::OtherCluster));
    other.cluster = own.cluster;
    other.call(READ).0.unwrap();
    other.set_all(Health::Dead);
    assert_eq!(other.call(READ).0, Err(Failure::Unavailable));
}

#[test]
fn no_answer_is_taken_from_a_log_that_has_begun_again() {
    let mut world = World::new();
    world.call(READ).0.unwrap();
    world.move_to_log(None);
    world.run_for(10);
    // This read is sent before the session has heard of the new log.
    world.move_to_log(Some(LogId(2)));
    world.otherwise = Fate::Answered(5);
    let early = world.submit(READ);
    world.run_until(|world| world.outcomes.contains_key(&early));
    assert_eq!(world.outcomes[&early], Err(Failure::OtherCluster));

    let attempts = world.attempts.len();
    assert_eq!(world.call(WRITE).0, Err(Failure::OtherCluster));
    assert!(world.attempts.len() == attempts && world.sessions == 0);
    world.move_to_log(Some(LogId(1)));
    world.call(WRITE).0.unwrap();
}

#[test]
fn a_log_that_has_given_no_result_does_not_become_the_sessions_own() {
    let mut world = World::new();
    world.move_to_log(Some(LogId(2)));
    world.call(READ).0.unwrap();
}

#[test]
fn a_membership_that_a_thief_made_up_is_dropped_once_its_key_is_revoked() {
    let membership = Layout::default().membership().unwrap();
    let mut forged = Membership { epoch: Epoch(u32::MAX), ..membership.clone() };
    forged.nodes.values_mut().for_each(|member| member.address.insert_str(0, "thief."));
    let directory = directory(&membership);
    directory.note_revoked(0);
    directory.learn(forged.clone().into());
    let mut world = World::sharing(directory.clone(), forged.into(), Options::default(), 0);
    world.call(READ).0.unwrap();

    world.membership = membership.into();
    world.restart_all(Health::Well);
    assert_eq!(world.call(READ).0, Err(Failure::Unavailable));
    directory.note_revoked(1);
    world.run_for(30_000);
    world.call(READ).0.unwrap();
    let dials = world.dials;
    world.read_for(30_000);
    // It may try one other pair, as after any outage.
    assert!(world.dials <= dials + 2, "it still looks for the forged epoch");
}

#[test]
fn a_node_that_is_far_behind_cannot_strand_a_client_after_a_revocation() {
    let first = Layout::default().membership().unwrap();
    let mut present = Membership { epoch: Epoch(9), ..first.clone() };
    present.nodes.values_mut().for_each(|member| member.address.insert_str(0, "new."));
    let directory = directory(&first);
    directory.note_revoked(0);
    directory.learn(present.clone().into());
    directory.note_revoked(1);
    directory.learn(first.into());

    let mut world = World::sharing(directory, present.into(), Options::default(), 0);
    assert!((0..10).any(|_| world.call(READ).0.is_ok()), "it has forgotten every live node");
}
