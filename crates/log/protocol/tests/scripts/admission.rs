//! A batcher's memory is bounded, and it refuses only in an outage or when that memory is full.

use std::sync::Arc;

use gridlog_protocol::access::{Credentials, Rights};
use gridlog_protocol::wire::feed::{Question, Scope};
use gridlog_protocol::wire::frontend::{MAX_COMMAND_BYTES, Refusal, Request};
use gridlog_protocol::wire::value::Broadcast;
use gridlog_protocol::{ClientId, Principal, Seq, Tag, codec};

use crate::harness::{Client, Cluster, MAJORITY, Reply};

/// A client of a tenant that no other client has.
fn other_tenant(c: &mut Cluster, batcher: &'static str) -> Client {
    let credentials =
        Credentials { principal: Principal(1), rights: Rights::Volumes(Arc::default()) };
    c.connect_with(credentials, batcher, 1)
}

fn refusals(c: &Cluster, tags: &[Tag]) -> usize {
    tags.iter().filter(|&&tag| c.reply(tag) == Some(Reply::Refused(Refusal::Overloaded))).count()
}

#[test]
fn a_tenant_of_huge_writes_cannot_take_all_the_room_for_writes() {
    let mut c = Cluster::new(MAJORITY);
    let (noisy, huge) = (other_tenant(&mut c, "b1"), "x".repeat(MAX_COMMAND_BYTES));
    let flood: Vec<_> = (0..200).map(|_| c.write_as(noisy, &huge)).collect();
    let quiet = c.write("y");
    assert_eq!(c.result(quiet), "y");
    assert!(refusals(&c, &flood) > 0);
}

#[test]
fn a_tenant_of_huge_reads_cannot_take_all_the_room_for_reads() {
    let mut c = Cluster::new(MAJORITY);
    let (noisy, query) = (other_tenant(&mut c, "b2"), &vec![0; MAX_COMMAND_BYTES]);
    let read = |tag| Request::Read { tag, partition: noisy.partition, query };
    let flood: Vec<_> = (0..200).map(|_| c.request(noisy, read)).collect();
    let quiet = c.read();
    assert_eq!(c.result(quiet), "");
    assert!(refusals(&c, &flood) > 0);
}

#[test]
fn a_flood_of_renewals_makes_no_batch_too_large_to_send_and_starves_nobody() {
    let mut c = Cluster::new(MAJORITY);
    let noisy = other_tenant(&mut c, "b1");
    for n in 0..2_000_000 {
        c.request(noisy, |_| Request::Renew { client: ClientId(!n), floor: Seq(!n) });
    }
    c.commit("x");
}

#[test]
fn writes_wait_out_a_failover_and_are_refused_in_an_outage() {
    let mut c = Cluster::new(MAJORITY);
    c.crash("l1");
    let mut tags = Vec::new();
    while !c.leads("l2") {
        tags.push(c.write("x"));
        c.run_ms(1);
    }
    tags.into_iter().for_each(|tag| assert_eq!(c.result(tag), "x"));

    c.crash("l2");
    c.write("waits");
    c.run_ms(1500);
    let late = c.write("is refused");
    assert_eq!(c.wait_for(late), Reply::Refused(Refusal::Unavailable));
}

#[test]
fn a_session_is_opened_through_a_batcher_that_has_yet_to_hear_that_the_replicas_are_back() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    let client = c.connect("b1", 0);
    c.isolate("r");
    c.run_ms(600);
    c.heal();
    assert!(c.host("b1").is_cut_off());

    let open = c.request(client, |tag| Request::OpenProvisionalSession { tag });
    c.run_ms(500);
    // These replicas keep no sessions, so the only possible answer is a refusal.
    assert_eq!(c.reply(open), None);
    let batches = c.log("r1").iter().flat_map(|value| value.batches());
    let mut records = batches.flat_map(|batch| codec::decode_each(&batch.broadcast));
    assert!(records.any(|it| matches!(it, Ok(Broadcast::OpenProvisionalSession { .. }))));
}

#[test]
fn the_retired_request_is_refused_and_its_neighbours_keep_their_numbers() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    let client = c.connect("b1", 0);
    let retired = c.request(client, |tag| Request::Retired { tag });
    assert_eq!(c.wait_for(retired), Reply::Refused(Refusal::Denied));
    let tag = gridlog_protocol::Tag(7);
    assert_eq!(codec::encode(&Request::Retired { tag }), [2, 7]);
    assert_eq!(codec::encode(&Request::OpenProvisionalSession { tag }), [9, 7]);
}

#[test]
fn a_watch_is_renewed_while_its_shard_is_down() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    let client = c.connect("b1", 0);
    c.isolate("r");
    c.run_ms(1500);
    let (scope, until) = (Scope::One(client.partition), gridlog_protocol::Position(u64::MAX));
    let query =
        &Question::Changes { scope, filter: &[], after: None, until, lacking: Vec::new() }.encode();
    let asked = c.request(client, |tag| Request::Read { tag, partition: client.partition, query });
    assert_eq!(c.wait_for(asked), Reply::Refused(Refusal::Unavailable));
    c.run_ms(100);
    c.crash("b1");
    c.heal();
    c.run_ms(1000);
    let batches = c.log("r1").iter().flat_map(|value| value.batches());
    let mut records = batches.flat_map(|batch| codec::decode_each(&batch.broadcast));
    assert!(records.any(|it| matches!(it, Ok(Broadcast::Watch(watched)) if watched == scope)));
}

#[test]
fn a_session_is_refused_once_every_shard_has_been_down_for_a_second() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    let client = c.connect("b1", 0);
    c.isolate("r");
    c.run_ms(1500);
    let open = c.request(client, |tag| Request::OpenProvisionalSession { tag });
    assert_eq!(c.wait_for(open), Reply::Refused(Refusal::Unavailable));
}

#[test]
fn a_hole_in_the_log_is_waited_out_and_not_taken_for_overload() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("w");
    c.lose("p > a Accept");
    let (proxy, hole) = c.propose("x");
    c.heal();
    c.isolate(&proxy);
    c.lose("a > l Report");
    let mut tags = Vec::new();
    for _ in 0..400 {
        tags.extend([c.write("y"), c.read()]);
        c.run_ms(1);
    }
    assert!(c.applied("r1") < hole.slot);
    c.heal();
    c.value_at("r1", hole.slot);
    assert_eq!(refusals(&c, &tags), 0);
}

#[test]
fn a_stalled_acceptor_or_a_deaf_replica_delays_no_write() {
    let mut c = Cluster::new(MAJORITY);
    c.node("a1").disk_stalled = true;
    c.lose("* > r2");
    c.run_ms(1000);
    for _ in 0..100 {
        let write = c.write("x");
        c.run_ms(1);
        assert_eq!(c.reply(write), Some(Reply::Result("x".into())));
    }
}

#[test]
fn a_request_beyond_the_limits_is_invalid() {
    let mut c = Cluster::new(MAJORITY);
    let write = c.write(&"x".repeat(MAX_COMMAND_BYTES + 1));
    assert_eq!(c.wait_for(write), Reply::Refused(Refusal::Invalid));
}
