//! Slow and hung disks: a timer asks again or asks another, and never throws progress away.

use std::collections::VecDeque;

use gridlog_protocol::wire::frontend::{Admin, Request};
use gridlog_protocol::wire::message::{Message, Progress, ToAcceptor};
use gridlog_protocol::{Epoch, Membership, Note, Tag};

use crate::harness::{Cluster, Disk, GRID, MAJORITY, Reply, Shape};

const ACCEPTORS: [&str; 3] = ["a1", "a2", "a3"];
const SYNCS_MS: [u64; 4] = [120, 450, 1000, 2500];
const WITH_SPARE: Shape = Shape { spares: 1, ..MAJORITY };

fn slow_down(c: &mut Cluster, nodes: &[&str], sync_ms: u64) {
    nodes.iter().for_each(|node| c.node(node).sync_ms = sync_ms);
    c.limit_ms = c.limit_ms.max(sync_ms * 24);
}

fn elections(c: &mut Cluster) -> u64 {
    c.acceptor("a3").promised.round
}

fn seat_a4(next: &mut Membership) {
    next.grid.columns[0][0] = next.id_of("a4").unwrap();
}

/// Asks `l1` for a change, and does not wait for it.
fn ask_for(c: &mut Cluster, edit: impl FnOnce(&mut Membership)) -> Tag {
    let mut next = Membership { epoch: Epoch(1), ..Membership::clone(&c.host("l1").cx.membership) };
    edit(&mut next);
    let (operator, order) = (c.connect("l1", 0), Admin::Reconfigure(next.into()));
    c.request(operator, |tag| Request::Admin { tag, order: order.clone() })
}

/// `r1` is down, and lacks a write. Its peer never saves, so nothing is trimmed.
fn with_a_replica_behind() -> Cluster {
    let mut c = Cluster::new(MAJORITY);
    c.crash("r1");
    c.run_ms(500);
    c.commit("missed");
    c
}

#[test]
fn a_replica_catches_up_from_acceptors_whose_syncs_are_slow() {
    for sync_ms in SYNCS_MS {
        let mut c = with_a_replica_behind();
        slow_down(&mut c, &ACCEPTORS, sync_ms);
        c.run_ms(200);
        c.limit_ms = 500 + sync_ms * 3;
        c.start("r1");
        c.run_until("it has the write", |c| c.writes("r1") == ["missed"]);
    }
}

#[test]
fn a_replica_fetches_from_another_acceptor_if_the_nearest_ones_disk_hangs() {
    let mut c = with_a_replica_behind();
    c.node("a1").disk_stalled = true;
    c.start("r1");
    c.run_ms(300);
    assert!(!c.sent("r1 > a1 Fetch").is_empty());
    assert_eq!(c.writes("r1"), ["missed"]);
}

#[test]
fn a_replica_learns_that_the_log_is_trimmed_though_the_holders_disk_hangs() {
    let mut c = with_a_replica_behind();
    c.node("a1").disk_stalled = true;
    c.hold("r1 > a Fetch");
    c.start("r1");
    c.next("r1 > a1 Fetch");
    let committed = c.applied("r2");
    let progress = Progress { committed, trimmed: committed };
    let trim = ToAcceptor::Progress(progress);
    c.inject("l1", "a1", Message::Acceptor(trim));
    c.forget_sent();
    c.release("r1 > a1 Fetch");
    c.run_ms(100);
    assert!(!c.sent("r1 > a List").is_empty());
}

#[test]
fn an_acceptor_whose_disk_hangs_can_be_replaced() {
    let mut c = Cluster::new(WITH_SPARE);
    c.commit("x");
    c.node("a1").disk_stalled = true;
    c.commit("y");
    c.limit_ms = 1000;
    assert_eq!(c.reconfigure(seat_a4), Ok(()));
    assert!(!c.sent("a4 > a1 Fetch").is_empty());
    c.run_ms(500);
    c.crash("a2");
    c.commit("z");
}

#[test]
fn an_acceptor_with_a_slow_disk_rejoins_in_one_election() {
    for (sync_ms, is_empty) in SYNCS_MS.into_iter().flat_map(|ms| [(ms, false), (ms, true)]) {
        let mut c = Cluster::new(MAJORITY);
        c.commit("x");
        slow_down(&mut c, &["a1"], sync_ms);
        let (before, disk) = (elections(&mut c), c.node("a1").disk.clone());
        c.start_on("a1", if is_empty { Disk::default() } else { disk });
        c.run_until("it votes", |c| c.is_voter("a1"));
        assert_eq!(elections(&mut c), before + 1, "with syncs of {sync_ms} ms");
    }
}

#[test]
fn an_acceptor_whose_disk_hangs_after_a_restart_causes_one_election() {
    let mut c = Cluster::new(MAJORITY);
    let before = elections(&mut c);
    c.start("a1");
    c.node("a1").disk_stalled = true;
    c.run_ms(5000);
    assert_eq!(elections(&mut c), before + 1);
}

#[test]
fn an_acceptor_rejoins_beside_one_whose_disk_is_slow() {
    for sync_ms in SYNCS_MS {
        let mut c = Cluster::new(MAJORITY);
        slow_down(&mut c, &["a1"], sync_ms);
        c.commit("x");
        c.limit_ms = 1000 + sync_ms * 2;
        c.start("a2");
        c.run_until("it votes", |c| c.is_voter("a2"));
        c.commit("y");
    }
}

#[test]
fn slow_disks_recover_from_a_power_cut() {
    for (shape, sync_ms) in SYNCS_MS.into_iter().flat_map(|ms| [(MAJORITY, ms), (GRID, ms)]) {
        let mut c = Cluster::new(shape);
        let acceptors = &["a1", "a2", "a3", "a4"][..shape.rows * shape.columns];
        c.commit("x");
        slow_down(&mut c, acceptors, sync_ms);
        acceptors.iter().chain(&["l1", "l2", "p1", "p2"]).for_each(|node| c.start(node));
        c.run_until("all vote", |c| acceptors.iter().all(|node| c.is_voter(node)));
        c.leader();
    }
}

/// `l2` campaigns, and needs the promise of `a1`, whose disk hangs.
fn campaign_beside_a_hung_disk(shape: Shape, unheard: &str) -> Cluster {
    let mut c = Cluster::new(shape);
    c.node("a1").disk_stalled = true;
    c.lose(unheard);
    c.crash("l1");
    c.next("l2 > a1 Prepare");
    c
}

#[test]
fn a_campaign_waits_for_no_hung_disk_once_another_acceptor_answers() {
    let mut c = campaign_beside_a_hung_disk(MAJORITY, "a3 > l2");
    c.run_ms(3000);
    c.heal();
    c.limit_ms = 600;
    assert_eq!(c.leader(), "l2");
}

#[test]
fn a_campaign_turns_from_a_hung_disk_to_an_acceptor_that_always_answers_late() {
    let mut c = campaign_beside_a_hung_disk(MAJORITY, "a3 > l2 Report");
    for _ in 0..50 {
        c.forget_sent();
        c.run_ms(1);
        let reports = c.sent("a3 > l2 Report");
        c.run_ms(19);
        let later = c.sent("a3 > l2 Report").split_off(reports.len());
        reports.into_iter().for_each(|report| c.deliver(report));
        c.run_ms(19);
        later.into_iter().for_each(|report| c.deliver(report));
    }
    assert!(c.leads("l2"));
}

#[test]
fn a_campaign_that_waits_for_a_hung_disk_says_so_and_at_last_lets_a_standby_try() {
    let mut c = campaign_beside_a_hung_disk(Shape { leaders: 3, ..MAJORITY }, "a3 > l2");
    c.run_ms(1000);
    let waiting = c.host("l2").status().waiting;
    assert!(c.leads("l3") || waiting.iter().any(|why| why.contains("disks")), "{waiting:?}");
    assert_eq!(c.leader(), "l3");
}

#[test]
fn an_acceptor_with_a_slow_disk_takes_its_seat() {
    let cases = [&["a4"][..], &["a2", "a3", "a4"]];
    for (sync_ms, slow) in SYNCS_MS.into_iter().flat_map(|ms| cases.map(|slow| (ms, slow))) {
        let mut c = Cluster::new(WITH_SPARE);
        c.commit("x");
        c.crash("a1");
        slow_down(&mut c, slow, sync_ms);
        c.run_ms(sync_ms * 4);
        assert_eq!(c.reconfigure(seat_a4), Ok(()), "{slow:?} with syncs of {sync_ms} ms");
        assert!(c.is_voter("a4"));
        c.leader();
    }
}

#[test]
fn an_heir_takes_its_seat_though_the_log_grows_far_during_each_round_of_copying() {
    let mut c = Cluster::new(WITH_SPARE);
    slow_down(&mut c, &["a4"], 450);
    let (change, client) = (ask_for(&mut c, seat_a4), c.connect("b1", 0));
    for _ in 0..5000 {
        if c.reply(change).is_none() {
            c.write_as(client, "");
            c.run_ms(1);
        }
    }
    assert_eq!(c.reply(change), Some(Reply::Done(Ok(()))));
}

#[test]
fn a_change_outlasts_an_election_that_waits_for_a_slow_disk() {
    let mut c = Cluster::new(WITH_SPARE);
    c.node("a3").disk_stalled = true;
    c.start("a2");
    c.next("l1 > a3 Prepare");
    let change = ask_for(&mut c, seat_a4);
    c.run_ms(4000);
    c.node("a3").disk_stalled = false;
    assert_eq!(c.wait_for(change), Reply::Done(Ok(())));
}

#[test]
fn an_heir_whose_disk_hangs_costs_one_short_pause_and_the_change_then_fails() {
    let mut c = Cluster::new(WITH_SPARE);
    c.node("a4").disk_stalled = true;
    let change = ask_for(&mut c, seat_a4);
    c.run_ms(300);
    c.forget_sent();
    c.run_ms(25_000);
    assert_eq!(c.sent("l1 > p Propose").len(), 500, "the leader ticks every 50 ms");
    let Reply::Done(Err(why)) = c.wait_for(change) else { panic!("it was not refused") };
    assert!(why.contains("a4 copies votes too slowly"), "{why}");
    assert_eq!(c.count("l1", Note::Reconfigurations), 0);
}

#[test]
fn a_replica_can_be_removed_though_the_others_save_slowly() {
    for sync_ms in SYNCS_MS {
        let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
        slow_down(&mut c, &["r2", "r3"], sync_ms);
        c.crash("r1");
        c.commit("x");
        let r1 = c.id("r1");
        assert_eq!(c.reconfigure(|next| _ = next.nodes.remove(&r1)), Ok(()), "{sync_ms} ms");
        c.commit("y");
    }
}

#[test]
fn a_change_fails_soon_if_a_replica_that_it_waits_for_dies() {
    let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
    let r1 = c.id("r1");
    let change = ask_for(&mut c, |next| _ = next.nodes.remove(&r1));
    c.crash("r2");
    c.run_ms(2100);
    assert!(matches!(c.reply(change), Some(Reply::Done(Err(_)))));
}

/// The link carries one page in 300 ms, and the receipts of marks wait in line with the pages.
#[test]
fn an_acceptor_rejoins_over_a_link_on_which_a_page_of_votes_outlasts_the_timeouts() {
    let mut c = Cluster::new(MAJORITY);
    let client = c.connect("b1", 0);
    while c.acceptor("a1").votes < 10_000 {
        c.write_as(client, "");
        c.run_ms(1);
        c.forget_sent();
    }
    let (thin, mut link) = ("a > a1 Listing,MarkReceipt", VecDeque::new());
    c.lose(thin);
    c.start("a1");
    for _ in 0..40 {
        c.forget_sent();
        c.run_ms(300);
        link.extend(c.sent(thin));
        c.forget_sent();
        link.pop_front_if(|it| it.kind == "Listing").into_iter().for_each(|it| c.deliver(it));
        while let Some(receipt) = link.pop_front_if(|it| it.kind == "MarkReceipt") {
            c.deliver(receipt);
        }
        link.extend(c.sent(thin));
    }
    assert!(c.is_voter("a1"));
}
