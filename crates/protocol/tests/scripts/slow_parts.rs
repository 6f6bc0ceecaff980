//! Telling what is slow from what is lost, and what is cut off from what is waiting.

use std::collections::VecDeque;

use gridlog_protocol::frontend::Request;
use gridlog_protocol::{ConnId, Tag};

use crate::harness::{Cluster, MAJORITY, Shape};

fn say_hello(c: &mut Cluster) {
    c.host("u1").on_request(ConnId(0), Request::Hello { tag: Tag(0) });
    c.run_ms(200);
}

#[test]
fn an_unbatcher_that_no_replica_can_reach_sends_its_clients_away_until_one_can() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("r > u1");
    say_hello(&mut c);
    assert!(c.host("u1").is_cut_off());
    c.heal();
    c.run_ms(100);
    assert!(!c.host("u1").is_cut_off());
}

#[test]
fn an_unbatcher_keeps_its_clients_while_there_is_no_leader_or_one_replica_is_down() {
    let mut c = Cluster::new(MAJORITY);
    ["l1", "l2", "r1"].into_iter().for_each(|name| c.crash(name));
    say_hello(&mut c);
    assert!(!c.host("u1").is_cut_off());
}

#[test]
fn a_payload_is_not_sent_again_while_those_ahead_of_it_are_getting_through() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    c.hold("a > p1 Accepted");
    let mut slots = Vec::new();
    for text in ["w", "x", "y", "z"] {
        c.write(text);
        slots.push(c.next("p1 > a1 Accept").proposal().expect("an accept").slot);
    }
    let votes = c.sent("a > p1 Accepted");
    for quorum in votes.chunks(3) {
        c.run_ms(30);
        quorum.iter().for_each(|vote| c.deliver(vote.clone()));
    }
    let sent = c.sent("p1 > a1 Accept");
    let copies = |slot| sent.iter().filter(|it| it.proposal().unwrap().slot == slot).count();
    assert_eq!(slots.into_iter().map(copies).collect::<Vec<_>>(), [1; 4]);
}

#[test]
fn a_leader_is_elected_though_every_report_takes_longer_than_a_probe_first_waits() {
    const DELAY_MS: usize = 400;
    let mut c = Cluster::new(MAJORITY);
    c.lose("a > l2 Report");
    c.crash("l1");
    let mut on_the_way = VecDeque::from(vec![Vec::new(); DELAY_MS]);
    for _ in 0..3000 {
        c.forget_sent();
        c.run_ms(1);
        on_the_way.push_back(c.sent("a > l2 Report"));
        on_the_way.pop_front().into_iter().flatten().for_each(|report| c.deliver(report));
    }
    assert!(c.leads("l2"), "{:?}", c.host("l2").status().waiting);
    c.commit("x");
}

#[test]
fn a_burst_of_late_pongs_does_not_slow_the_next_failover() {
    let mut c = Cluster::new(MAJORITY);
    c.hold("p > l2 ProxyPong");
    c.run_ms(1000);
    c.heal();
    c.lose("l2 > p Ping");
    c.run_ms(2000);
    c.heal();
    c.release("p > l2 ProxyPong");
    c.next("l1 > l2 Pong");
    c.crash("l1");
    c.run_ms(400);
    assert!(c.leads("l2"), "its patience is {:?}", c.host("l2").cx.patience());
}
