//! A session finds its cluster through seeds, and stays with the one that answers first.

use std::sync::Arc;
use std::time::Duration;

use gridlog_cluster::Layout;
use gridlog_log_client::core::Directory;
use gridlog_log_client::{Cluster, Failure, Options, admin};
use gridlog_protocol::{ClusterId, Epoch, LogId, MachineId, Membership, NodeId, Settings};
use tokio::net::TcpListener;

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
fn nothing_is_sent_to_a_past_grid_that_has_come_back() {
    let past = Membership { log: Some(LogId(1)), ..Layout::default().membership().unwrap() };
    let present = Arc::new(Membership { epoch: Epoch(1), ..past.clone() });
    let directory = directory(&past);
    directory.learn(present.clone());
    let mut world = World::sharing(directory, present.clone(), Options::default(), 0);
    world.call(WRITE).0.unwrap();

    world.membership = past.into();
    world.restart_all(Health::Well);
    let attempts = world.attempts.len();
    assert_eq!(world.call(READ).0, Err(Failure::Unavailable));
    assert_eq!(world.call(WRITE).0, Err(Failure::Unavailable));
    assert_eq!(world.attempts.len(), attempts);

    world.membership = present;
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
fn a_revocation_takes_a_client_back_only_past_what_revoked_keys_alone_have_shown() {
    let first = Layout::default().membership().unwrap();
    let present = Arc::new(Membership { epoch: Epoch(9), ..first.clone() });
    let directory = directory(&first);
    directory.note_revoked(0);
    first.nodes.values().for_each(|it| directory.note_callee(&it.address, &it.name));
    directory.learn(present.clone());
    World::sharing(directory.clone(), present, Options::default(), 0).call(READ).0.unwrap();

    for (count, are_nodes_revoked, epoch) in [(1, false, Epoch(9)), (2, true, first.epoch)] {
        directory.note_revoked(count);
        directory.forget_callees(|_| are_nodes_revoked);
        directory.learn(first.clone().into());
        assert_eq!(directory.membership().unwrap().epoch, epoch);
    }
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

#[test]
fn a_second_revocation_does_not_make_a_client_forget_the_membership_that_the_first_put_in_doubt() {
    let first = Layout::default().membership().unwrap();
    let moved = |epoch, prefix| {
        let mut later = Membership { epoch: Epoch(epoch), ..first.clone() };
        later.nodes.values_mut().for_each(|member| member.address.insert_str(0, prefix));
        Arc::new(later)
    };
    let (directory, present) = (directory(&first), moved(9, "new."));
    directory.note_revoked(0);
    directory.learn(present.clone());
    for (revoked, stale) in [(1, moved(5, "old.")), (2, moved(3, "older."))] {
        directory.note_revoked(revoked);
        directory.learn(stale);
    }

    let mut world = World::sharing(directory, present, Options::default(), 0);
    assert!((0..30).any(|_| world.call(READ).0.is_ok()), "it has forgotten every live node");
}

/// A gateway's health rests on that question, and its callers send nothing while it is unhealthy.
#[tokio::test]
async fn a_question_for_the_membership_goes_also_to_the_servers_that_a_revocation_put_in_doubt() {
    let mut stale = Layout::default().membership().unwrap();
    for (id, member) in &mut stale.nodes {
        member.address = format!("127.77.0.{id}:1");
    }
    let live = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut present = Membership { epoch: Epoch(9), ..stale.clone() };
    present.nodes.values_mut().next().unwrap().address = live.local_addr().unwrap().to_string();
    let cluster = Cluster::from_seeds(MachineId::constant("test", 1), ["127.0.0.1:1"]);
    cluster.directory().note_revoked(0);
    cluster.directory().learn(present.into());
    cluster.directory().note_revoked(1);
    cluster.directory().learn(stale.into());

    _ = admin::membership(&cluster).await;
    let dialled = tokio::time::timeout(Duration::from_secs(10), live.accept()).await;
    assert!(dialled.is_ok(), "the only live server was never asked");
}

/// The file's membership is the first, and all its servers have since been moved or replaced.
#[test]
fn a_cluster_that_has_left_all_its_first_addresses_is_soon_found_through_one_listed_seed() {
    let first = Layout { shards: Some(8), ..Layout::default() }.membership().unwrap();
    let mut present = Membership { epoch: Epoch(first.epoch.0 + 1), ..first.clone() };
    present.nodes.values_mut().for_each(|it| it.address = format!("new-{}", it.address));
    let listed = ["retired:7400".into(), present.nodes.values().next().unwrap().address.clone()];
    for seed in 0..20 {
        let seeds = listed.iter().chain(first.nodes.values().map(|it| &it.address)).cloned();
        let directory = Directory::new(None, seeds.collect(), Settings::default());
        let directory = Arc::new(directory.preferring(listed.to_vec()));
        directory.learn(first.clone().into());
        let mut world = World::sharing(directory, present.clone().into(), Options::default(), seed);
        // The world takes an address that it does not know for this node's.
        world.health.insert(NodeId(0), Health::Dead);
        let (outcome, took_ms) = world.call(WRITE);
        assert!(outcome.is_ok() && took_ms < 2000, "seed {seed}: {outcome:?} after {took_ms} ms");
    }
}

/// A thief could send them without pause, so that one has just been read when its key is revoked.
#[test]
fn a_membership_that_nobody_asked_for_does_not_pass_for_the_first_since_a_revocation() {
    let membership = Arc::new(Layout::default().membership().unwrap());
    let forged = Membership { epoch: Epoch(u32::MAX), ..Membership::clone(&membership) };
    let directory = directory(&membership);
    directory.note_revoked(0);
    let mut world = World::sharing(directory.clone(), membership.clone(), Options::default(), 0);
    world.call(READ).0.unwrap();

    directory.note_revoked(1);
    world.push_membership(forged.into());
    world.run_for(10);
    directory.learn(membership.clone());
    assert_eq!(directory.membership().unwrap().epoch, membership.epoch);
}
