//! How the healer's attempts share the leader with the log and with an operator.

use std::sync::Arc;

use gridlog_protocol::membership::HealingDelays;
use gridlog_protocol::wire::frontend::Admin;
use gridlog_protocol::wire::message::{Message, ToAcceptor};
use gridlog_protocol::{Membership, Ticket};

use crate::harness::{Cluster, MAJORITY, Shape};

/// The healer is about to pass the seat of `a3` to `a4`.
fn losing_an_acceptor() -> Cluster {
    let mut c = Cluster::new(Shape { spares: 1, ..MAJORITY });
    c.reconfigure(|next| next.healing.delays = Some(HealingDelays::DEFAULT)).unwrap();
    c.run_ms(3000);
    c.crash("a3");
    c.run_ms(9000);
    c
}

/// The attempt cannot get on with copying the votes.
fn copying_slowly() -> Cluster {
    let mut c = losing_an_acceptor();
    c.lose("a4 > a List");
    c.run_ms(4000);
    assert!(!c.sent("l > a4 Inherit").is_empty());
    c
}

fn is_seated(c: &mut Cluster, acceptor: &str) -> bool {
    let acceptor = c.id(acceptor);
    c.host("l1").cx.membership.grid.column_of(acceptor).is_some()
}

#[test]
fn a_repair_pauses_the_log_once_and_for_longer_only_after_a_wait() {
    let mut c = losing_an_acceptor();
    c.delay("a4 > l Inherited", 300);
    c.run_ms(9000);
    assert!(!is_seated(&mut c, "a4"));
    c.run_ms(40_000);
    assert!(is_seated(&mut c, "a4"));
}

#[test]
fn a_removal_that_needs_the_copy_of_a_hung_disk_does_not_pause_the_log() {
    let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
    let (old, successor) = (c.id("r1"), c.id("r3"));
    c.commit("x");
    // `r2` saves no more, and the log is trimmed no further than it has saved.
    c.checkpoint("r2");
    c.save_at_once("r3");
    c.crash("r1");
    c.reconfigure(|next| {
        next.healing.delays = Some(HealingDelays::DEFAULT);
        next.healing.successors.insert(old, successor);
    })
    .unwrap();
    for turn in 0..400 {
        let tag = c.write("y");
        c.run_ms(100);
        assert!(turn < 50 || c.reply(tag).is_some(), "write {turn} had to wait");
    }
    assert!(c.host("l1").cx.membership.nodes.contains_key(&old));

    c.save_at_once("r2");
    c.run_ms(10_000);
    assert!(!c.host("l1").cx.membership.nodes.contains_key(&old));
}

#[test]
fn a_repair_does_not_spend_its_pause_while_copying_is_slow_for_a_moment() {
    let mut c = losing_an_acceptor();
    c.hold("a4 > l Inherited");
    while c.sent("l > a4 Inherit").is_empty() {
        c.run_ms(10);
    }
    for _ in 0..4 {
        c.write("x");
        c.run_ms(300);
        c.release("a4 > l Inherited");
    }
    c.heal();
    c.run_ms(1000);
    assert!(is_seated(&mut c, "a4"));
}

#[test]
fn an_operators_change_cancels_a_repair_that_is_still_copying() {
    assert_eq!(copying_slowly().reconfigure(|next| next.healing.delays = None), Ok(()));
}

#[test]
fn a_repair_that_is_still_copying_ends_if_its_acceptor_returns() {
    let mut c = copying_slowly();
    c.start("a3");
    c.run_ms(4000);
    c.heal();
    c.run_ms(20_000);
    assert!(is_seated(&mut c, "a3"));
}

#[test]
fn a_leader_that_returns_after_a_change_does_not_depose_its_successor() {
    let mut c = Cluster::new(MAJORITY);
    c.isolate("l1");
    c.run_ms(1000);
    let mut next = Membership::clone(&c.host("l2").cx.membership);
    next.epoch.0 += 1;
    c.order("l2", Admin::Reconfigure(Arc::new(next))).unwrap();
    c.run_ms(1000);
    let ballot = c.ballot("l2");
    c.heal();
    c.run_ms(2000);
    assert!(c.leads("l2") && c.ballot("l2") == ballot);
}

#[test]
fn an_heir_has_several_fetches_open_once_it_knows_how_large_the_votes_are() {
    let mut c = Cluster::new(Shape { spares: 1, ..MAJORITY });
    // A fetch is for 512 slots at most.
    (0..3000).for_each(|_| c.commit("x"));
    c.delay("a > a4 Votes", 20);
    let inherit =
        ToAcceptor::Inherit { ticket: Ticket(1), columns: vec![0], through: c.applied("r1") };
    c.inject("l1", "a4", Message::Acceptor(inherit));
    c.run_ms(30);
    assert_eq!(c.sent("a4 > a Fetch").len(), 1 + 4);
}

#[test]
fn a_spare_that_answers_but_copies_nothing_makes_way_for_the_next() {
    for lost in ["a4 > a List", "a > a4 Votes"] {
        let mut c = Cluster::new(Shape { spares: 2, ..MAJORITY });
        c.reconfigure(|next| next.healing.delays = Some(HealingDelays::DEFAULT)).unwrap();
        c.lose(lost);
        c.run_ms(3000);
        c.crash("a3");
        c.run_ms(30_000);
        assert!(is_seated(&mut c, "a5"), "without {lost}");
    }
}

#[test]
fn a_spare_that_keeps_crashing_as_it_copies_makes_way_for_the_next() {
    let mut c = Cluster::new(Shape { spares: 2, ..MAJORITY });
    c.reconfigure(|next| next.healing.delays = Some(HealingDelays::DEFAULT)).unwrap();
    c.crash("a3");
    for _ in 0..8 {
        c.start("a4");
        c.node("a4").disk_stalled = true;
        c.run_ms(3000);
    }
    assert!(is_seated(&mut c, "a5"));
}
