//! A leader whose machine is reverted gives out slots for a second time in one ballot.
//!
//! The harness fails a script in which the second value is copied or proposed, or reaches a replica.

use std::time::Duration;

use gridlog_protocol::disk::{DiskEvent, Record};
use gridlog_protocol::wire::message::{Message, Progress, ToAcceptor, ToProxy};
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{Note, Slot};

use crate::harness::{Cluster, Disk, GRID, MAJORITY, Sent, Shape};

fn second_value(first: &Vote) -> Vote {
    Vote { value: Value::no_op(first.value.stamp), ..*first }
}

/// Has `x` chosen without `r2`. Returns its vote, and the disk of `a1` as it would be after a revert.
fn poisoned(c: &mut Cluster) -> (Vote, Disk) {
    c.crash("r2");
    let mut disk = c.node("a1").disk.clone();
    let (_, vote) = c.propose("x");
    c.value_at("r1", vote.slot);
    disk.write(Record::Vote(second_value(&vote)));
    (vote, disk)
}

fn rejoin(c: &mut Cluster, disk: Disk) {
    c.start_on("a1", disk);
    c.run_until("a1 votes", |c| c.is_voter("a1"));
}

#[test]
fn a_rebooted_acceptor_takes_the_voters_value_in_place_of_its_own() {
    let mut c = Cluster::new(MAJORITY);
    let (vote, disk) = poisoned(&mut c);
    rejoin(&mut c, disk);
    c.start("r2");
    assert_eq!(c.value_at("r2", vote.slot), vote.value);
    assert_eq!(c.node("a1").disk.votes[&vote.slot], vote);
}

#[test]
fn a_rebooted_acceptor_retracts_its_vote_for_a_slot_that_another_column_chose() {
    let mut c = Cluster::new(GRID);
    c.lose("p > a1,a2 Accept");
    let (vote, disk) = poisoned(&mut c);
    c.heal();
    rejoin(&mut c, disk);
    c.start("r2");
    assert_eq!(c.value_at("r2", vote.slot), vote.value);
    assert!(!c.node("a1").disk.votes.contains_key(&vote.slot));
}

/// Restarts every acceptor, so that no column has a voter, and loses the only replica that has the slot.
/// `a1` is on the leader's machine, and has a second value. Returns the true vote.
fn cut_the_power_after_a_revert(c: &mut Cluster, acceptors: &[&str]) -> Vote {
    assert_eq!(c.leader(), "l1");
    let (vote, disk) = poisoned(c);
    c.run_ms(500);
    c.heal();
    c.crash("r1");
    acceptors.iter().for_each(|node| c.start(node));
    c.start_on("a1", disk);
    vote
}

fn assert_only_the_true_value_is_left(c: &mut Cluster, vote: &Vote) {
    c.run_until("the first column votes", |c| c.is_voter("a1") && c.is_voter("a2"));
    for node in ["a1", "a2"] {
        assert_eq!(c.node(node).disk.votes[&vote.slot].value, vote.value, "at {node}");
    }
    c.start("r2");
    assert_eq!(c.value_at("r2", vote.slot), vote.value);
}

#[test]
fn after_a_power_cut_the_disks_on_other_machines_than_the_leaders_have_the_true_value() {
    for lacking in ["nobody", "a2", "a3"] {
        let mut c = Cluster::new(Shape { leader_has_an_acceptor: true, ..MAJORITY });
        c.lose(&format!("p > {lacking} Accept"));
        let vote = cut_the_power_after_a_revert(&mut c, &["a2", "a3"]);
        assert_only_the_true_value_is_left(&mut c, &vote);
    }
}

#[test]
fn after_a_power_cut_a_second_value_gives_way_to_the_one_that_another_column_chose() {
    let mut c = Cluster::new(Shape { leader_has_an_acceptor: true, ..GRID });
    c.lose("p > a1,a2 Accept");
    let vote = cut_the_power_after_a_revert(&mut c, &["a2", "a3", "a4"]);
    assert_only_the_true_value_is_left(&mut c, &vote);
}

#[test]
fn a_column_rejoins_after_a_power_cut_though_the_other_gives_it_nothing_about_a_lone_vote() {
    for lost in ["a1,a2 > a3,a4", "a3,a4 > a1,a2 Votes"] {
        let mut c = Cluster::new(Shape { leader_has_an_acceptor: true, ..GRID });
        c.lose("p > a1,a2 Accept");
        let (_, vote) = c.propose("x");
        c.value_at("r1", vote.slot);
        c.node("a1").disk.write(Record::Vote(vote));
        c.heal();
        c.lose(lost);
        // A download fails only after 10 s of silence.
        c.limit_ms = 30_000;
        ["a1", "a2", "a3", "a4"].into_iter().for_each(|node| c.start(node));
        c.run_until("the first column votes", |c| c.is_voter("a1") && c.is_voter("a2"));
        assert!(!c.sent("a1 > a3 List").is_empty());
        assert_eq!(c.contents(), "x");
    }
}

/// `a3` is cut off, and `a1` gets a snapshot. `a1` then stays paused, or else chooses a write with `a2`
/// and is reverted. All but `a1` and `a3` are lost, and `a3` returns. Returns what is read then.
fn resume_a_snapshot(is_reverted: bool) -> String {
    // Scripts are deterministic, so the second cluster is a snapshot of the first.
    let [mut c, mut snapshot] = [(); 2].map(|()| {
        let mut c = Cluster::new(MAJORITY);
        c.commit("old");
        c.isolate("a3");
        c
    });
    if is_reverted {
        c.commit("new");
    }
    "a2,b1,b2,l1,l2,p1,p2,r1,r2,u1".split(',').for_each(|node| *c.node(node) = Default::default());
    std::mem::swap(c.node("a1"), snapshot.node("a1"));
    c.heal();
    "b2,l2,p2,r2,u1".split(',').for_each(|node| c.start(node));
    // A script's client sends a read only once.
    c.run_until("r2 has caught up", |c| c.leads("l2") && !c.writes("r2").is_empty());
    c.contents()
}

#[test]
fn a_paused_acceptor_serves_with_one_that_was_cut_off() {
    assert_eq!(resume_a_snapshot(false), "old");
}

/// To the nodes that are left, this is the run above. Only the hypervisor could tell `a1`.
#[test]
#[should_panic(expected = "hypervisor-is-not-asked")]
fn a_revert_that_no_survivor_saw_loses_no_write() {
    assert_ne!(resume_a_snapshot(true), "old", "hypervisor-is-not-asked");
}

/// Scripts have no pulses, so only the loss of its seat tells `a1` that anything is wrong.
#[test]
fn a_reverted_acceptor_that_finds_its_seat_taken_checks_its_latest_votes() {
    for (shape, misses_the_slot) in [(MAJORITY, "nobody"), (GRID, "nobody"), (GRID, "a1,a2")] {
        let [mut c, mut snapshot] = [(); 2].map(|()| {
            let mut c = Cluster::new(shape);
            c.commit("old");
            c.crash("r2");
            c
        });
        c.lose(&format!("p > {misses_the_slot} Accept"));
        let (_, vote) = c.propose("x");
        c.value_at("r1", vote.slot);
        c.heal();
        c.start("a1");
        c.run_until("its next process votes", |c| c.is_voter("a1"));

        let progress = Progress { committed: vote.slot.previous(), ..Progress::default() };
        let accept =
            ToAcceptor::Accept { vote: second_value(&vote), progress, age: Duration::ZERO };
        snapshot.inject("p1", "a1", Message::Acceptor(accept));
        assert_eq!(snapshot.node("a1").disk.votes[&vote.slot], second_value(&vote));
        std::mem::swap(c.node("a1"), snapshot.node("a1"));
        let progress = Progress { committed: c.applied("r1"), ..Progress::default() };
        c.inject("p1", "a1", Message::Acceptor(ToAcceptor::Progress(progress)));

        c.run_until("a1 gives up its seat", |c| !c.is_voter("a1"));
        c.run_until("a1 votes again", |c| c.is_voter("a1"));
        assert!(c.node("a1").disk.votes.get(&vote.slot).is_none_or(|it| *it == vote));
        c.start("r2");
        assert_eq!(c.value_at("r2", vote.slot), vote.value);
    }
}

#[test]
fn a_vote_stays_unchecked_through_a_second_restart_however_far_the_log_has_come() {
    let mut c = Cluster::new(MAJORITY);
    let (vote, disk) = poisoned(&mut c);
    c.lose("a1 > l");
    c.start_on("a1", disk);
    c.run_ms(15_000);
    c.heal();
    let disk = c.node("a1").disk.clone();
    rejoin(&mut c, disk);
    assert_eq!(c.node("a1").disk.votes[&vote.slot], vote);
}

#[test]
fn an_acceptor_that_lost_its_seat_checks_its_votes_when_it_takes_one_again() {
    let mut c = Cluster::new(Shape { spares: 1, ..MAJORITY });
    let (vote, disk) = poisoned(&mut c);
    c.crash("a1");
    let [a1, a4] = ["a1", "a4"].map(|name| c.id(name));
    c.reconfigure(|next| next.grid.columns[0][0] = a4).unwrap();
    c.start_on("a1", disk);
    c.run_ms(1000);
    c.reconfigure(|next| next.grid.columns[0][0] = a1).unwrap();
    assert_eq!(c.node("a1").disk.votes[&vote.slot], vote);
}

#[test]
fn a_new_leader_recovers_the_voters_value_though_a_rebooted_acceptor_lists_first() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("p > l Chosen");
    let (vote, disk) = poisoned(&mut c);
    c.crash("l1");
    c.heal();
    c.start_on("a1", disk);
    assert_eq!(c.leader(), "l2");
    assert_eq!(c.node("a2").disk.votes[&vote.slot].value, vote.value);
}

#[test]
fn a_rebooted_acceptor_does_not_answer_in_place_of_a_holder_that_is_late() {
    for asker in ["r2", "a4"] {
        let mut c = Cluster::new(Shape { rows: 5, write_quorum: 3, ..MAJORITY });
        let (vote, disk) = poisoned(&mut c);
        c.run_ms(200);
        c.lose("a1 > l");
        c.start_on("a1", disk);
        c.lose("a2,a3,a4,a5 > * Votes");
        c.start_on(asker, Disk::default());
        c.next(&format!("a1 > {asker} Votes"));
        c.heal();
        c.start("r2");
        c.run_until("a4 votes", |c| c.is_voter("a4"));
        assert_eq!(c.value_at("r2", vote.slot), c.node("a4").disk.votes[&vote.slot].value);
    }
}

#[test]
fn sound_acceptors_take_nothing_from_a_reverted_leader_through_a_restarted_proxy() {
    for shape in [MAJORITY, GRID] {
        // Scripts are deterministic, so the second cluster is a snapshot of the first.
        let [mut c, mut snapshot] = [(); 2].map(|()| Cluster::new(Shape { leaders: 1, ..shape }));
        (0..10).for_each(|number| c.commit(&number.to_string()));
        c.crash("l1");
        c.run_ms(200);
        std::mem::swap(c.node("l1"), snapshot.node("l1"));
        c.forget_proposals();
        c.lose("l1 > a Enrol,Probe");
        c.start("p1");
        c.start("p2");
        c.forget_sent();
        c.run_ms(3000);
        assert!(!c.sent("p > a Accept").is_empty());
        assert!(c.sent("a > p Accepted").is_empty());
    }
}

#[test]
fn a_proposal_that_is_only_slow_is_voted_on_once_the_leader_has_answered_for_it() {
    let mut c = Cluster::new(MAJORITY);
    c.hold("p > a1 Accept");
    let (_, vote) = c.propose("x");
    c.heal();
    c.run_ms(500);
    c.hold("l1 > a1 Verified");
    c.release("p > a1 Accept");
    assert!(!c.node("a1").disk.votes.contains_key(&vote.slot));
    c.release("l1 > a1 Verified");
    assert_eq!(c.node("a1").disk.votes[&vote.slot], vote);
}

#[test]
fn an_acceptor_does_not_acknowledge_a_second_value_in_one_ballot() {
    let mut c = Cluster::new(MAJORITY);
    let (proxy, first) = c.propose("x");
    let progress = Progress { committed: first.slot.previous(), ..Progress::default() };
    for (vote, answers) in [(second_value(&first), 0), (first, 1)] {
        c.forget_sent();
        let accept = ToAcceptor::Accept { vote, progress, age: Duration::ZERO };
        c.inject(&proxy, "a1", Message::Acceptor(accept));
        assert_eq!(c.sent("a1 > p Accepted").len(), answers);
    }
}

/// The election has only one voter's listing, but `a1` then catches up from two.
#[test]
fn a_slot_does_not_stall_if_the_vote_that_a_leader_sighted_is_retracted_before_it_is_fetched() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("a3 > l Enrolled");
    c.run_ms(400);
    c.lose("p > a2,a3 Accept");
    let (_, lone) = c.propose("never chosen");
    ["b1", "l1", "p1", "p2"].into_iter().for_each(|name| c.crash(name));
    c.heal();
    c.lose("a3 > l Listing");
    c.lose("p > a1 Fetch");
    c.hold("a1 > l Promise");
    c.restart_process("a1");
    ["b1", "p1", "p2"].into_iter().for_each(|name| c.start(name));
    c.next("a3 > l Promise");
    c.release("a1 > l Promise");
    c.run_until("a1 votes", |c| c.is_voter("a1"));
    let recovers_it = |sent: &Sent| matches!(sent.message(), Message::Proxy(ToProxy::Recover { slot, .. }) if *slot == lone.slot);
    assert!(c.sent("l2 > p Recover").iter().any(recovers_it));
    assert!(!c.node("a1").disk.votes.contains_key(&lone.slot));
    c.heal();
    c.limit_ms = 1500;
    assert!(c.value_at("r1", lone.slot).batches().is_empty());
    c.commit("x");
}

/// Has more chosen than an exhausted disk would take, while `a1` is down. Returns the last slot.
fn long_log_without_a1(c: &mut Cluster) -> Slot {
    c.crash("a1");
    (0..24).for_each(|_| c.commit(&"x".repeat(250_000)));
    c.applied("r1")
}

#[test]
fn unchecked_votes_that_are_right_are_not_stored_again_and_need_no_room() {
    let mut c = Cluster::new(MAJORITY);
    long_log_without_a1(&mut c);
    // As after a copy that was cut short.
    let mut disk = c.node("a1").disk.clone();
    c.node("a2").disk.votes.values().for_each(|vote| disk.write(Record::Vote(vote.clone())));
    c.start_on("a1", disk);
    c.host("a1").on_disk(DiskEvent::Full(true));
    c.host("a1").on_disk(DiskEvent::Exhausted(true));
    c.run_until("a1 votes", |c| c.is_voter("a1"));
    assert!(c.count("a1", Note::VotesCopied) < 10);
}

#[test]
fn an_acceptor_that_has_caught_up_does_not_fetch_the_same_votes_after_its_next_restart() {
    let mut c = Cluster::new(MAJORITY);
    let last = long_log_without_a1(&mut c);
    for _ in 0..2 {
        c.forget_sent();
        c.start("a1");
        c.run_until("a1 votes", |c| c.is_voter("a1"));
    }
    for sent in c.sent("a1 > a Fetch") {
        let Message::Acceptor(ToAcceptor::Fetch { slots, .. }) = sent.message() else { continue };
        assert!(slots[0] > last, "it fetched {slots:?} again");
    }
}
