//! Acceptors whose disks are slow, old or empty.

use gridlog_protocol::wire::frontend::Admin;
use gridlog_protocol::wire::message::{Message, ToLeader};
use gridlog_protocol::wire::vote::Vote;

use crate::harness::{Cluster, Disk, MAJORITY, Reply};

#[test]
fn a_vote_is_acknowledged_only_once_it_is_synced() {
    let mut c = Cluster::new(MAJORITY);
    c.node("a2").disk_stalled = true;
    c.node("a3").disk_stalled = true;
    let write = c.write("x");
    // Long enough for the proxy to ask again, which must not be answered from memory either.
    c.run_ms(200);
    assert!(c.sent("p > a2 Accept").len() > 1 && c.sent("a2,a3 > p Accepted").is_empty());
    assert_eq!(c.reply(write), None);
    c.node("a2").disk_stalled = false;
    assert_eq!(c.result(write), "x");
}

#[test]
fn a_promise_is_given_only_once_it_is_synced() {
    let mut c = Cluster::new(MAJORITY);
    c.node("a1").disk_stalled = true;
    c.crash("l1");
    assert_eq!(c.leader(), "l2");
    assert!(!c.sent("l2 > a1 Prepare").is_empty() && c.sent("a1 > l2 Promise").is_empty());
    c.node("a1").disk_stalled = false;
    c.next("a1 > l2 Promise");
}

/// Gets a write acknowledged on the votes of `a1` and `a3`. Then `a1` comes back on `disk`, and all
/// who knew of the write but `a3` are gone.
fn forget_a_write(c: &mut Cluster, disk: Disk) -> Vote {
    c.lose("p > a2 Accept");
    c.lose("p > r2 Chosen");
    let (proxy, vote) = c.propose("x");
    assert_eq!(c.writes("r1"), ["x"]);
    [&proxy, "l1", "b1", "r1"].into_iter().for_each(|node| c.crash(node));
    c.start_on("a1", disk);
    c.heal();
    vote
}

fn assert_waits_for_a3(mut c: Cluster, disk: Disk) {
    let vote = forget_a_write(&mut c, disk);
    c.isolate("a3");
    c.run_ms(2000);
    assert!(!c.leads("l2") && !c.is_voter("a1"));
    assert!(c.host("l2").status().waiting[0].starts_with("waiting for a3"));

    c.heal();
    assert_eq!(c.value_at("r2", vote.slot), vote.value);
}

#[test]
fn an_empty_disk_makes_no_majority_with_an_acceptor_that_missed_a_write() {
    assert_waits_for_a3(Cluster::new(MAJORITY), Disk::default());
}

#[test]
fn an_old_disk_makes_no_majority_with_an_acceptor_that_missed_a_write() {
    let mut c = Cluster::new(MAJORITY);
    let image = c.node("a1").disk.clone();
    assert_waits_for_a3(c, image);
}

#[test]
fn a_restarted_acceptor_copies_its_columns_votes_before_it_casts_any() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("p > a2 Accept");
    let (_, vote) = c.propose("x");
    c.heal();
    c.run_ms(200);
    c.lose("a > a1 Votes");
    c.start_on("a1", Disk::default());
    c.forget_sent();
    c.next("a1 > a Fetch");
    c.run_ms(200);
    assert!(!c.sent("p > a1 Accept").is_empty() && c.sent("a1 > p Accepted").is_empty());

    c.heal();
    c.next("a1 > p Accepted");
    assert_eq!(c.node("a1").disk.votes[&vote.slot], vote);
}

#[test]
fn the_vote_of_a_run_that_has_since_lost_its_disk_completes_no_quorum() {
    let mut c = Cluster::new(MAJORITY);
    c.hold("p > a2,a3 Accept");
    let (proxy, vote) = c.propose("x");
    c.heal();
    c.isolate(&format!("{proxy},b1"));
    c.start_on("a1", Disk::default());
    c.run_until("a1 votes again", |c| c.is_voter("a1"));

    // The proxy still counts a1's vote, which is on no disk now.
    c.heal();
    c.forget_sent();
    c.release("p > a2 Accept");
    let claim = Message::Leader(ToLeader::Chosen { ballot: vote.ballot, slot: vote.slot });
    assert!(c.sent("p > l Chosen").iter().all(|sent| *sent.message() != claim));
    assert!(c.value_at("r1", vote.slot).batches().is_empty());
}

fn cut_the_power(c: &mut Cluster) {
    c.commit("x");
    ["a1", "a2", "l1", "l2", "p1", "p2", "r1", "r2"].into_iter().for_each(|node| c.start(node));
    c.crash("a3");
    c.run_ms(2000);
    assert!(!c.leads("l1") && !c.leads("l2"));
}

#[test]
fn after_a_power_cut_a_column_waits_for_all_its_disks_says_so_and_then_needs_no_help() {
    let mut c = Cluster::new(MAJORITY);
    cut_the_power(&mut c);
    assert!(c.host("l1").status().waiting[0].starts_with("waiting for a3, because a1, a2"));
    c.start("a3");
    assert_eq!(c.contents(), "x");
}

#[test]
fn an_operator_can_vouch_for_a_restarted_disk_but_not_for_an_empty_one() {
    let mut c = Cluster::new(MAJORITY);
    cut_the_power(&mut c);
    c.order("a1", Admin::Vouch).unwrap();
    c.order("a2", Admin::Vouch).unwrap();
    assert_eq!(c.contents(), "x");

    c.start_on("a3", Disk::default());
    assert!(c.order("a3", Admin::Vouch).is_err());
}

#[test]
fn restarts_that_outrun_catching_up_stop_the_log_only_until_the_disks_are_back() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    for name in ["a1", "a2", "a3"] {
        c.start(name);
        c.node(name).disk_stalled = true;
        c.run_ms(2700);
    }
    assert!(["a1", "a2", "a3"].iter().all(|name| !c.is_voter(name)));
    ["a1", "a2", "a3"].iter().for_each(|name| c.node(name).disk_stalled = false);
    // Eight seconds of fruitless elections must not have made anybody slow to try again.
    c.run_ms(1000);
    let write = c.write("y");
    c.run_ms(10);
    assert_eq!(c.reply(write), Some(Reply::Result("y".into())));
    assert_eq!(c.writes("r1"), ["x", "y"]);
}

#[test]
fn an_acceptor_whose_disk_has_stalled_holds_a_small_part_of_its_memory_in_votes() {
    const WRITE_BYTES: usize = 250_000;
    let mut c = Cluster::new(MAJORITY);
    let before = c.node("a1").disk.votes.len();
    c.node("a1").disk_stalled = true;
    for _ in 0..200 {
        c.commit(&"x".repeat(WRITE_BYTES));
        c.forget_sent();
    }
    c.isolate("a1");
    c.node("a1").disk_stalled = false;
    c.run_ms(1);
    let votes = c.node("a1").disk.votes.values().skip(before);
    let held_bytes: usize = votes.map(|vote| vote.value.size_bytes()).sum();
    assert!((WRITE_BYTES..32 << 20).contains(&held_bytes), "it held {held_bytes} bytes");
}
