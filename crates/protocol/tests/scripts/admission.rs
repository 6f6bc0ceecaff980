//! Under too much load the batcher refuses early, and refuses those who cause it.

use std::time::Duration;

use gridlog_protocol::wire::frontend::{MAX_COMMAND_BYTES, Refusal, Request};
use gridlog_protocol::wire::message::{Message, ToBatcher};
use gridlog_protocol::{ClientId, Role, Seq, Tag};

use crate::harness::{Client, Cluster, MAJORITY, Reply, Shape};

/// For 50 ms, which is one window of admission, each client sends its number of writes while the
/// only replica reports this backlog. Returns how many of each client's were refused.
fn offer(c: &mut Cluster, load: &[(Client, usize)], backlog_ms: u64) -> Vec<usize> {
    let (sent, backlog) = (c.host("b1").cx.now, Duration::from_millis(backlog_ms));
    let pong = ToBatcher::Pong {
        role: Role::Replica,
        sent,
        backlog,
        over_budget: Vec::new(),
        deferred: None,
    };
    c.inject("r1", "b1", Message::Batcher(pong));
    let write = |&(client, count)| (0..count).map(|_| c.write_as(client, "x")).collect();
    let tags: Vec<Vec<Tag>> = load.iter().map(write).collect();
    c.run_ms(50);
    tags.iter().map(|tags| refusals(c, tags)).collect()
}

fn refusals(c: &Cluster, tags: &[Tag]) -> usize {
    tags.iter().filter(|&&tag| c.reply(tag) == Some(Reply::Refused(Refusal::Overloaded))).count()
}

fn one_replica() -> Cluster {
    let mut c = Cluster::new(Shape { replicas: 1, ..MAJORITY });
    c.lose("r1 > b1 Pong");
    c
}

#[test]
fn under_pressure_a_noisy_client_is_refused_and_a_quiet_one_is_not() {
    let mut c = one_replica();
    let load = [(c.connect("b1", 1), 1000), (c.connect("b1", 1), 5)];
    assert_eq!(offer(&mut c, &load, 0), [0, 0]);
    let refused = offer(&mut c, &load, 150);
    assert!(refused[0] > 500 && refused[1] == 0, "{refused:?}");
    assert_eq!(offer(&mut c, &load, 0), [0, 0]);
}

#[test]
fn a_noisy_volume_is_refused_first_though_each_of_its_clients_is_as_quiet_as_the_rest() {
    let mut c = one_replica();
    let mut load: Vec<_> = (0..100).map(|_| (c.connect("b1", 1), 10)).collect();
    load.push((c.connect("b1", 2), 10));
    offer(&mut c, &load, 0);
    let refused = offer(&mut c, &load, 75);
    assert!(refused[..100].iter().sum::<usize>() > 400 && refused[100] == 0, "{refused:?}");
}

#[test]
fn a_client_of_huge_writes_cannot_take_all_the_room_for_writes() {
    let mut c = Cluster::new(MAJORITY);
    let (noisy, huge) = (c.connect("b1", 1), "x".repeat(MAX_COMMAND_BYTES));
    let flood: Vec<_> = (0..200).map(|_| c.write_as(noisy, &huge)).collect();
    let quiet = c.write("y");
    assert_eq!(c.result(quiet), "y");
    assert!(refusals(&c, &flood) > 0);
}

#[test]
fn a_client_of_huge_reads_cannot_take_all_the_room_for_reads() {
    let mut c = Cluster::new(MAJORITY);
    let (noisy, query) = (c.connect("b2", 1), &vec![0; MAX_COMMAND_BYTES]);
    let read = |tag| Request::Read { tag, partition: noisy.partition, query };
    let flood: Vec<_> = (0..200).map(|_| c.request(noisy, read)).collect();
    let quiet = c.read();
    assert_eq!(c.result(quiet), "");
    assert!(refusals(&c, &flood) > 0);
}

#[test]
fn a_flood_of_renewals_makes_no_batch_too_large_to_send_and_starves_nobody() {
    let mut c = Cluster::new(MAJORITY);
    let noisy = c.connect("b1", 1);
    for n in 0..2_000_000 {
        c.request(noisy, |_| Request::Renew { client: ClientId(!n), floor: Seq(!n) });
    }
    c.commit("x");
}

#[test]
fn one_connection_cannot_fill_the_table_of_sessions() {
    let mut c = Cluster::new(MAJORITY);
    let (noisy, quiet) = (c.connect("b1", 1), c.connect("b1", 1));
    let open = |tag| Request::OpenSession { tag };
    let flood: Vec<_> = (0..10_000).map(|_| c.request(noisy, open)).collect();
    let single = c.request(quiet, open);
    c.run_ms(1000);
    let later = c.request(noisy, open);
    c.run_ms(1);
    assert!((9_000..10_000).contains(&refusals(&c, &flood)));
    assert_eq!(refusals(&c, &[single, later]), 0);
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

#[test]
fn a_lasting_overload_is_not_let_in_whole_when_the_pressure_first_eases() {
    let mut c = one_replica();
    let load = [(c.connect("b1", 1), 1000), (c.connect("b1", 2), 1)];
    offer(&mut c, &load, 0);
    (0..4).for_each(|_| _ = offer(&mut c, &load, 75));
    let refused = offer(&mut c, &load, 0);
    assert!(refused[0] > 500 && refused[1] == 0, "{refused:?}");
    (0..12).for_each(|_| _ = offer(&mut c, &load, 0));
    assert_eq!(offer(&mut c, &load, 0), [0, 0]);
}

#[test]
fn requests_that_queue_in_their_socket_are_refused_and_those_of_other_sockets_are_not() {
    let mut c = Cluster::new(MAJORITY);
    let tags = [1000, 0].map(|wait_ms| {
        c.host("b1").on_client_backlog(Duration::from_millis(wait_ms));
        c.host("b2").on_client_backlog(Duration::from_millis(wait_ms));
        [c.write("x"), c.read()]
    });
    c.run_ms(50);
    assert_eq!(tags.map(|tags| refusals(&c, &tags)), [2, 0]);
}
