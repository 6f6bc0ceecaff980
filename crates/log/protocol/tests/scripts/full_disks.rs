//! Making room must never need room.

use gridlog_protocol::disk::{DiskEvent, RESERVE_BYTES};
use gridlog_protocol::wire::frontend::{Admin, Request};
use gridlog_protocol::wire::message::{Message, Progress, ToAcceptor, ToLeader};
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{Epoch, Membership, Note, Slot};

use crate::harness::{Cluster, MAJORITY, Reply, Shape};

const ACCEPTORS: [&str; 3] = ["a1", "a2", "a3"];

fn fill(c: &mut Cluster, acceptors: &[&str]) {
    acceptors.iter().for_each(|node| c.host(node).on_disk(DiskEvent::Full(true)));
}

fn exhaust(c: &mut Cluster, acceptors: &[&str]) {
    fill(c, acceptors);
    acceptors.iter().for_each(|node| c.host(node).on_disk(DiskEvent::Exhausted(true)));
}

/// Every promise raises the ballot, and every vote is counted.
fn assert_nothing_is_written_for_a_minute(c: &mut Cluster) {
    let written =
        |c: &mut Cluster| ACCEPTORS.map(|node| (c.acceptor(node).promised, c.acceptor(node).votes));
    c.run_ms(3000);
    let before = written(c);
    c.run_ms(60_000);
    assert_eq!(written(c), before);
}

fn held_bytes(c: &mut Cluster, acceptor: &str) -> usize {
    c.node(acceptor).disk.votes.values().map(|vote| vote.value.size_bytes()).sum()
}

#[test]
fn full_disks_take_no_ticks_and_cause_no_elections() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    fill(&mut c, &ACCEPTORS);
    assert_nothing_is_written_for_a_minute(&mut c);
    assert_eq!(c.contents(), "x");
}

#[test]
fn one_full_disk_takes_no_ticks_while_the_others_go_on() {
    let mut c = Cluster::new(MAJORITY);
    fill(&mut c, &["a1"]);
    let before = c.acceptor("a1").watermark;
    c.run_ms(2000);
    c.commit("x");
    assert_eq!(c.acceptor("a1").watermark, before);
}

#[test]
fn a_standby_that_is_cut_off_from_the_leader_of_a_full_log_leaves_it_in_office() {
    let mut c = Cluster::new(MAJORITY);
    fill(&mut c, &ACCEPTORS);
    c.lose("l > l");
    assert_nothing_is_written_for_a_minute(&mut c);
}

#[test]
fn the_leader_of_a_full_log_is_replaced_when_it_dies_and_the_log_is_trimmed() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    exhaust(&mut c, &ACCEPTORS);
    c.run_ms(2000);
    let leader = c.leader();
    c.crash(&leader);
    c.run_ms(2000);
    assert_eq!(c.contents(), "x");
    let durable = c.checkpoint("r1").min(c.checkpoint("r2"));
    c.run_until("a1 has trimmed", |c| c.acceptor("a1").trimmed == durable);
}

#[test]
fn a_replica_that_returns_to_a_full_log_catches_up_without_ticks() {
    let mut c = Cluster::new(MAJORITY);
    c.crash("r2");
    c.commit("x");
    fill(&mut c, &ACCEPTORS);
    c.run_ms(3000);
    c.start("r2");
    c.run_until("r2 has caught up", |c| c.applied("r2") == c.applied("r1"));
}

#[test]
fn full_acceptors_vote_again_after_a_power_cut() {
    let mut c = Cluster::new(MAJORITY);
    for (missing, text) in [("a1", "x"), ("a2", "y"), ("a3", "z")] {
        c.isolate(missing);
        c.commit(text);
        c.heal();
        c.run_ms(500);
    }
    ACCEPTORS.into_iter().for_each(|node| c.crash(node));
    ACCEPTORS.into_iter().for_each(|node| c.start(node));
    exhaust(&mut c, &ACCEPTORS);
    c.run_until("all vote", |c| ACCEPTORS.into_iter().all(|node| c.is_voter(node)));
    assert_eq!(c.contents(), "z");
    assert_eq!(c.writes("r1"), ["x", "y", "z"]);
}

#[test]
fn an_exhausted_acceptor_copies_no_more_than_leaves_room_for_promises() {
    let mut c = Cluster::new(MAJORITY);
    c.crash("a1");
    (0..30).for_each(|_| c.commit(&"x".repeat(200 << 10)));
    c.start("a1");
    exhaust(&mut c, &["a1"]);
    c.run_ms(5000);
    assert!(!c.is_voter("a1") && held_bytes(&mut c, "a1") < RESERVE_BYTES / 4 * 3);

    c.checkpoint("r1");
    c.checkpoint("r2");
    c.run_until("trimming has let a1 rejoin", |c| c.is_voter("a1"));
}

#[test]
fn a_full_disk_finishes_more_than_its_reserve_would_hold() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("p > a Accept");
    let (proxy, mut vote) = c.propose(&"x".repeat(200 << 10));
    fill(&mut c, &ACCEPTORS);
    vote.ballot.round += 1;
    let (ballot, roster) = (vote.ballot, c.node("a1").disk.recover().roster);
    let enrol =
        ToAcceptor::Enrol { ballot, roster, committed: Slot::default(), voters: Vec::new() };
    c.inject("l1", "a1", Message::Acceptor(enrol));
    for slot in 0..60 {
        let vote = Vote { slot: vote.slot.plus(slot), ..vote.clone() };
        let accept =
            ToAcceptor::Accept { vote, progress: Progress::default(), age: Default::default() };
        c.inject(&proxy, "a1", Message::Acceptor(accept));
    }
    assert!(held_bytes(&mut c, "a1") > 60 * (200 << 10));
}

#[test]
fn a_value_that_fits_on_no_disk_causes_no_endless_elections() {
    let mut c = Cluster::new(MAJORITY);
    let leader = c.leader();
    exhaust(&mut c, &["a2", "a3"]);
    c.lose("p > l Chosen");
    c.propose(&"x".repeat(200 << 10));
    // Each election has the value voted on again, until the reserves have no room for that.
    for _ in 0..30 {
        c.inject(&leader, &leader, Message::Leader(ToLeader::TakeOver));
        c.run_ms(50);
    }
    c.heal();
    c.run_ms(5000);
    let refused = c.count("a2", Note::VotesRefusedForSpace);
    assert_nothing_is_written_for_a_minute(&mut c);
    assert!(c.count("a2", Note::VotesRefusedForSpace) > refused, "the value is still offered");
}

#[test]
fn a_full_disk_records_that_its_votes_are_committed() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    let applied = c.applied("r1");
    fill(&mut c, &ACCEPTORS);
    c.run_ms(2000);
    assert!(c.node("a1").disk.recover().progress.committed >= applied);
}

#[test]
fn a_lost_batch_is_sent_again_though_the_log_keeps_filling() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    c.commit("x");
    c.lose("b > p Submit");
    let lost = c.write("y");
    c.run_ms(10);
    c.heal();
    // Other writes soon use up the room that each trim leaves.
    for is_full in [true, false].into_iter().cycle().take(40) {
        ACCEPTORS.into_iter().for_each(|node| c.host(node).on_disk(DiskEvent::Full(is_full)));
        for _ in 0..10 {
            c.write("z");
            c.run_ms(25);
        }
    }
    assert_eq!(c.reply(lost), Some(Reply::Result("y".into())));
}

#[test]
fn a_change_does_not_wait_for_a_tick_that_a_full_log_has_dropped() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("p > a Accept");
    c.run_ms(300);
    let mut next = Membership { epoch: Epoch(1), ..Membership::clone(&c.host("l1").cx.membership) };
    next.settings.session_ttl_ms += 1;
    let (operator, order) = (c.connect("l1", 0), Admin::Reconfigure(next.into()));
    let change = c.request(operator, |tag| Request::Admin { tag, order: order.clone() });
    c.run_ms(300);
    fill(&mut c, &ACCEPTORS);
    c.heal();
    assert_eq!(c.wait_for(change), Reply::Done(Ok(())));
}
