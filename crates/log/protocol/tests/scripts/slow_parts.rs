//! Telling what is slow from what is lost, and what is cut off from what is waiting.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_protocol::wire::frontend::Request;
use gridlog_protocol::wire::message::{Message, ToProxy, ToReplica};
use gridlog_protocol::wire::value::Batch;
use gridlog_protocol::{Note, Tag, Ticket};

use crate::harness::{Cluster, MAJORITY, Sent, Shape};

const ACCEPTORS: [&str; 3] = ["a1", "a2", "a3"];

fn say_hello(c: &mut Cluster) {
    c.send_once("u1", Request::Hello { tag: Tag(0), unbatcher: None });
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
    c.lose("l2 > p LeaderPing");
    c.run_ms(2000);
    c.heal();
    c.release("p > l2 ProxyPong");
    c.next("l1 > l2 Pong");
    c.crash("l1");
    c.run_ms(400);
    assert!(c.leads("l2"), "its patience is {:?}", c.host("l2").cx.patience());
}

/// Runs for `ms`, while messages like `pattern` take `delay_ms` to arrive. Some are left on the way.
fn run_with_delay(c: &mut Cluster, pattern: &str, delay_ms: impl Fn(u64) -> u64, ms: u64) {
    c.lose(pattern);
    let mut on_the_way = VecDeque::new();
    for now in 0..ms {
        c.forget_sent();
        c.run_ms(1);
        while let Some((_, sent)) = on_the_way.pop_front_if(|(due, _)| *due <= now) {
            c.deliver(sent);
        }
        on_the_way.extend(c.sent(pattern).into_iter().map(|sent| (now + delay_ms(now), sent)));
    }
}

#[test]
fn a_leader_whose_links_to_the_acceptors_are_slow_gives_way_for_good() {
    let mut c = Cluster::new(MAJORITY);
    run_with_delay(&mut c, "a > l1", |_| 60, 4000);
    assert!(c.leads("l2"));
    assert_eq!(c.count("l2", Note::ElectionsWon), 1);
}

/// Writes until `p1` has a slot whose votes are held, and returns those.
fn held_votes_of_p1(c: &mut Cluster) -> Vec<Sent> {
    c.hold("a > p1 Accepted");
    c.forget_sent();
    while c.sent("a > p1 Accepted").is_empty() {
        c.write("x");
        c.run_ms(1);
    }
    c.sent("a > p1 Accepted")
}

#[test]
fn a_proxy_whose_link_fills_up_costs_no_election_while_it_is_heard_from() {
    let mut c = Cluster::new(MAJORITY);
    let ballot = c.ballot("l1");
    held_votes_of_p1(&mut c);
    run_with_delay(&mut c, "p1 > l1 ProxyPong", |now| now.min(150), 300);
    c.heal();
    c.release("a > p1 Accepted");
    c.commit("y");
    assert_eq!(c.ballot("l1"), ballot);
}

#[test]
fn slots_that_wait_in_line_at_one_proxy_cost_no_election_while_the_line_moves() {
    let mut c = Cluster::new(MAJORITY);
    let ballot = c.ballot("l1");
    let line: Vec<_> = (0..6).map(|_| held_votes_of_p1(&mut c)).collect();
    for votes in line {
        c.run_ms(150);
        votes.into_iter().for_each(|vote| c.deliver(vote));
    }
    assert!(c.count("p2", Note::SlotsChosen) > 0);
    assert_eq!(c.ballot("l1"), ballot);
}

#[test]
fn a_slot_that_just_misses_a_sync_of_slow_disks_costs_no_election() {
    let mut c = Cluster::new(MAJORITY);
    let ballot = c.ballot("l1");
    let stall = |c: &mut Cluster, is_on| ACCEPTORS.map(|name| c.node(name).disk_stalled = is_on);
    stall(&mut c, true);
    c.hold("p1 > a Accept");
    for _ in 0..4 {
        c.write("x");
        c.run_ms(1);
    }
    c.run_ms(600);
    stall(&mut c, false);
    c.run_ms(1);
    stall(&mut c, true);
    c.heal();
    c.release("p1 > a Accept");
    c.run_ms(600);
    stall(&mut c, false);
    c.commit("y");
    assert_eq!(c.ballot("l1"), ballot);
}

#[test]
fn an_election_is_called_off_if_the_overdue_slot_is_chosen_before_the_acceptors_report() {
    let mut c = Cluster::new(MAJORITY);
    let ballot = c.ballot("l1");
    held_votes_of_p1(&mut c);
    c.hold("p1 > l1");
    c.hold("a > l1 Report");
    c.next("l1 > a Probe");
    c.heal();
    ["p1 > l1", "a > p1 Accepted", "a > l1 Report"].into_iter().for_each(|held| c.release(held));
    c.commit("y");
    assert_eq!(c.ballot("l1"), ballot);
}

#[test]
fn a_slot_is_given_up_soon_if_its_proxy_is_silent_or_cannot_get_it_voted() {
    let faults = [("p1 > *", 110), ("p1 > a", 410), ("p1 > a Accept", 410)];
    for (lost, limit_ms) in faults {
        let mut c = Cluster::new(MAJORITY);
        let ballot = c.ballot("l1");
        held_votes_of_p1(&mut c);
        c.lose(lost);
        c.write("y");
        c.run_ms(limit_ms);
        assert!(c.ballot("l1") > ballot, "with {lost} lost");
    }
}

#[test]
fn a_slot_is_given_up_soon_if_its_proxy_answers_but_never_had_the_grant() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    let ballot = c.ballot("l1");
    c.lose("l1 > p1 Grant");
    c.write("x");
    c.next("l1 > p1 Grant");
    c.run_ms(110);
    assert!(c.ballot("l1") > ballot);
}

#[test]
fn votes_that_come_as_fast_as_slots_are_chosen_do_not_keep_a_batch_out_of_the_log() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    // With no quantum to speak of, a slot takes one submission.
    c.host("p1").cx.settings.quantum = Default::default();
    c.hold("l1 > p1 Grant");
    let mut tickets = (1..).map(Ticket);
    let mut vote = |c: &mut Cluster| {
        let submit = ToProxy::Submit { ticket: tickets.next().unwrap(), batch: Batch::default() };
        c.inject("r1", "p1", Message::Proxy(submit));
    };
    (0..10).for_each(|_| vote(&mut c));
    c.write("x");
    for _ in 0..40 {
        (0..2).for_each(|_| vote(&mut c));
        c.run_ms(5);
        c.release("l1 > p1 Grant");
    }
    assert_eq!(c.writes("r1"), ["x"]);
}

#[test]
fn a_proxy_tells_replicas_how_long_their_votes_have_been_waiting() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    c.hold("l > p1 Grant");
    // A vote takes a position in the log, as a write does.
    let batch = Batch { width: 1, ..Batch::default() };
    c.inject("r1", "p1", Message::Proxy(ToProxy::Submit { ticket: Ticket(1), batch }));
    c.run_ms(300);
    let pong = c.next("p1 > r1 Pong").envelope.message;
    let Message::Replica(ToReplica::Pong { backlog, .. }) = pong else { panic!("{pong:?}") };
    assert!(backlog >= Duration::from_millis(300), "{backlog:?}");
}
