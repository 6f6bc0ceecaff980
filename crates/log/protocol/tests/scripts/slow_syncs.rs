//! Disks whose syncs are slow, but take any amount at once.

use std::collections::BTreeSet;
use std::time::Duration;

use gridlog_protocol::Note;
use gridlog_protocol::wire::message::{Message, ToLeader};

use crate::harness::{Cluster, MAJORITY, Reply, Shape};

const ACCEPTORS: [&str; 3] = ["a1", "a2", "a3"];

/// Makes a write of `bytes` every 5 ms, while every acceptor's syncs take `sync_ms`.
/// Returns the percentage that was answered, of those from the middle third of the time.
fn answered_percent(c: &mut Cluster, sync_ms: u64, bytes: usize, ms: u64) -> usize {
    let (client, text) = (c.connect("b1", 0), "x".repeat(bytes));
    let mut writes = Vec::new();
    ACCEPTORS.into_iter().for_each(|name| c.node(name).sync_ms = sync_ms);
    for now in 0..ms {
        if now.is_multiple_of(5) {
            writes.push(c.write_as(client, &text));
        }
        c.forget_sent();
        c.run_ms(1);
    }
    let judged = &writes[writes.len() / 3..writes.len() * 2 / 3];
    let answered = judged.iter().filter(|&&it| matches!(c.reply(it), Some(Reply::Result(_))));
    answered.count() * 100 / judged.len()
}

#[test]
fn a_heavy_load_of_writes_is_served_though_syncs_take_200_ms() {
    let mut c = Cluster::new(Shape { short_path: true, proxies_share_a_host: false, ..MAJORITY });
    assert_eq!(answered_percent(&mut c, 200, 6000, 12_000), 100);
}

#[test]
fn syncs_of_seconds_on_every_acceptor_cost_no_writes_and_no_elections() {
    for short_path in [false, true] {
        let mut c = Cluster::new(Shape { short_path, proxies_share_a_host: false, ..MAJORITY });
        assert_eq!(answered_percent(&mut c, 2500, 10, 36_000), 100);
        assert_eq!(c.count("l1", Note::ElectionsWon) + c.count("l2", Note::ElectionsWon), 1);
        assert!(c.welcome("b1").log_delay > Duration::from_secs(1));
        ACCEPTORS.into_iter().for_each(|name| c.node(name).sync_ms = 0);
        // One second after the sync that is under way.
        c.run_ms(3500);
        let write = c.write("y");
        c.run_ms(10);
        assert_eq!(c.reply(write), Some(Reply::Result("y".into())));
    }
}

#[test]
fn a_new_leader_recovers_all_that_slow_disks_left_in_flight_within_a_few_syncs() {
    for sync_ms in [1000, 2500] {
        let mut c = Cluster::new(Shape { proxies_share_a_host: false, ..MAJORITY });
        answered_percent(&mut c, sync_ms, 10, 6 * sync_ms);
        c.crash("l1");
        let has_opened = |_: &u32| {
            c.forget_sent();
            c.run_ms(sync_ms);
            c.leads("l2")
        };
        let syncs = (1..100).find(has_opened).expect("it never leads");
        let recovered = c.count("l2", Note::VotesRecovered);
        assert!(recovered > 24 && syncs <= 8, "{recovered} votes took {syncs} syncs");
    }
}

#[test]
fn a_proxy_holds_only_some_of_the_large_values_that_it_recovers_on_slow_disks() {
    let mut c = Cluster::new(Shape { proxies_share_a_host: false, ..MAJORITY });
    (0..150).for_each(|_| c.commit(&"x".repeat(250 << 10)));
    // After a power cut, the disks do not say that those are committed.
    let nodes = ["a1", "a2", "a3", "l1", "l2", "p1", "p2", "b1", "r1", "r2"];
    nodes.into_iter().for_each(|name| c.crash(name));
    ACCEPTORS.into_iter().for_each(|name| c.node(name).sync_ms = 1000);
    nodes[..8].iter().for_each(|name| c.start(name));
    let (mut held, mut most_held) = (BTreeSet::new(), 0);
    for tenths in 0.. {
        assert!(tenths < 600, "nobody leads");
        if c.leads("l1") || c.leads("l2") {
            break;
        }
        c.forget_sent();
        c.run_ms(100);
        for sent in c.sent("p > a,l Accept,Chosen") {
            if let Message::Leader(ToLeader::Chosen { slot, .. }) = sent.message() {
                held.remove(slot);
            }
            let large = sent.proposal().filter(|vote| vote.value.size_bytes() > 1000);
            held.extend(large.map(|vote| vote.slot));
            most_held = most_held.max(held.len());
        }
    }
    assert!(c.count("l1", Note::VotesRecovered) + c.count("l2", Note::VotesRecovered) >= 150);
    assert!((1..=40).contains(&most_held), "a proxy leader held {most_held} large values");
}

#[test]
fn an_election_on_slow_disks_ends_though_leaders_or_proxies_keep_stalling() {
    for stalling in [["l1", "l2"], ["p1", "p2"]] {
        let mut c = Cluster::new(Shape { proxies_share_a_host: false, ..MAJORITY });
        answered_percent(&mut c, 2500, 10, 9000);
        let before = c.acceptor("a1").promised.round;
        c.start("l1");
        for name in stalling.repeat(10) {
            c.run_ms(600);
            c.forget_sent();
            let (paused, inbox) = (std::mem::take(c.node(name)), format!("* > {name}"));
            c.hold(&inbox);
            c.run_ms(400);
            *c.node(name) = paused;
            c.heal();
            if !c.sent(&inbox).is_empty() {
                c.release(&inbox);
            }
        }
        assert_eq!(c.acceptor("a1").promised.round, before + 1, "{stalling:?}");
        assert!(c.leads("l1") || c.leads("l2"), "{stalling:?}");
    }
}

#[test]
fn a_new_leader_gets_the_votes_in_flight_without_waiting_for_a_slow_disk() {
    let mut c = Cluster::new(MAJORITY);
    answered_percent(&mut c, 700, 10, 3000);
    c.hold("p > a Fetch");
    c.crash("l1");
    c.next("p > a Fetch");
    ACCEPTORS.into_iter().for_each(|name| c.node(name).disk_stalled = true);
    c.release("p > a Fetch");
    assert!(!c.sent("a > p Votes").is_empty());
}
