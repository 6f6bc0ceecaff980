//! Slots that were given out and never finished, and replicas that never heard.

use gridlog_protocol::disk::Record;
use gridlog_protocol::wire::message::{
    Found, Message, Progress, ToAcceptor, ToLeader, ToProxy, ToReplica,
};
use gridlog_protocol::wire::value::{Stamp, Value};
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{Ballot, Note, Role, Slot, Ticket};

use crate::harness::{Cluster, Disk, MAJORITY, Shape, writes};

#[test]
fn the_slot_of_a_proxy_that_dies_before_the_vote_gets_a_no_op_in_a_higher_ballot() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("p > a Accept");
    let (proxy, lost) = c.propose("x");
    c.crash(&proxy);
    c.heal();

    let filler = c.value_at("r1", lost.slot);
    assert!(filler.batches().is_empty() && filler.stamp.ballot > lost.ballot);
    c.run_until("the batcher has used the other proxy", |c| c.writes("r1") == ["x"]);
}

#[test]
fn a_value_whose_proxy_dies_after_the_vote_is_proposed_again_byte_for_byte() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("a > p Accepted");
    c.lose("p > a1 Accept");
    let (proxy, chosen) = c.propose("x");
    // Nobody is left who knows that it was chosen, or who has the payload, but one acceptor.
    for node in [&proxy, "b1", "l1", "a2"] {
        c.crash(node);
    }
    c.heal();

    assert_eq!(c.value_at("r1", chosen.slot), chosen.value);
    assert!(c.node("a1").disk.votes[&chosen.slot].ballot > chosen.ballot);
}

#[test]
fn a_proxy_that_cannot_hear_the_holder_of_a_vote_recovers_it_from_another_acceptor() {
    for unheard in ["a1", "a2", "a3"] {
        let mut c = Cluster::new(MAJORITY);
        c.lose(&format!("{unheard} > p"));
        c.run_ms(1000);
        c.lose("p > l1 Chosen");
        let (_, vote) = c.propose("x");
        c.crash("l1");
        c.run_ms(1000);
        assert!(c.node("a1").disk.votes[&vote.slot].ballot > vote.ballot);
        assert_eq!(c.count("l2", Note::ElectionsWon), 1, "without {unheard}");
    }
}

#[test]
fn a_replica_that_the_proxy_never_told_finds_the_slot_though_no_write_follows() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("p > r2 Chosen");
    let (proxy, chosen) = c.propose("x");
    c.crash(&proxy);
    c.crash("r1");
    c.heal();

    assert_eq!(c.value_at("r2", chosen.slot), chosen.value);
    assert!(c.count("r2", Note::SlotsFetched) > 0);
}

#[test]
fn a_replica_with_a_gap_takes_the_highest_vote_of_a_read_quorum_and_not_the_first_it_sees() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("p > a2,a3 Accept");
    let (proxy, stray) = c.propose("x");
    c.crash(&proxy);
    c.crash("b1");
    c.heal();
    c.isolate("a1,r2");
    assert!(c.value_at("r1", stray.slot).batches().is_empty());
    c.run_ms(100);

    c.heal();
    c.lose("a2,a3 > r2");
    c.run_ms(500);
    assert!(!c.sent("a1 > r2 Listing").is_empty() && c.applied("r2") < stray.slot);
    c.heal();
    assert!(c.value_at("r2", stray.slot).batches().is_empty());
}

#[test]
fn a_replica_does_not_fetch_a_slot_that_is_not_known_to_be_chosen() {
    let mut c = Cluster::new(Shape { leaders: 1, ..MAJORITY });
    c.lose("p > a2,a3 Accept");
    let (_, stray) = c.propose("x");
    c.crash("l1");
    // The read makes a replica want the slot, and every read quorum that it can reach has a vote.
    c.lose("a3 > *");
    c.read();
    c.run_ms(500);
    assert!(!c.sent("r > l Need").is_empty());
    assert!(c.applied("r1") < stray.slot && c.applied("r2") < stray.slot);
}

#[test]
fn a_repeated_grant_does_not_put_a_second_batch_in_the_slot() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    c.commit("x");
    let grant = c.sent("l1 > p1 Grant").remove(0);
    let Message::Proxy(ToProxy::Grant { slot, .. }) = *grant.message() else { unreachable!() };
    for restart in [false, true] {
        if restart {
            c.start("p1");
        }
        c.hold("p1 > l Ask");
        c.write("y");
        c.next("p1 > l Ask");
        c.forget_sent();
        c.deliver(grant.clone());
        assert!(c.sent("p1 > a Accept").is_empty());
    }
    assert_eq!(writes(&c.value_at("r1", slot)), ["x"]);
}

#[test]
fn a_restarted_batchers_batch_is_not_taken_for_a_repeat_of_its_last_runs() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    c.lose("p1 > l Ask");
    for text in ["x", "y"] {
        c.start("b1");
        c.write(text);
        c.next("b1 > p1 Submit");
    }
    c.heal();
    c.run_until("both are logged", |c| c.writes("r1") == ["x", "y"]);
}

#[test]
fn phase_one_lists_what_is_in_flight_and_not_the_log() {
    let mut c = Cluster::new(MAJORITY);
    (0..500).for_each(|_| c.commit("x"));
    c.crash("l1");
    assert_eq!(c.leader(), "l2");

    assert!(c.acceptor("a1").votes > 500);
    for listing in c.sent("a > l2 Listing") {
        let Message::Found(_, Found::Listing(page)) = listing.message() else { unreachable!() };
        assert!(page.votes.len() <= 2, "{} votes were listed", page.votes.len());
    }
}

#[test]
fn a_long_listing_comes_in_pages_that_leave_nothing_out() {
    let (mut c, mut disk) = (Cluster::new(MAJORITY), Disk::formatted());
    for slot in (1..=10_000).map(Slot) {
        let value = Value::no_op(Stamp::default());
        disk.write(Record::Vote(Vote { slot, ballot: Ballot::default(), value }));
    }
    c.isolate("a1");
    c.start_on("a1", disk);

    let (mut from, mut sizes) = (Slot(1), Vec::new());
    while from < Slot::MAX {
        let (asker, ticket, through) = (Role::Leader, Ticket(1), Slot::MAX);
        c.inject("l2", "a1", Message::Acceptor(ToAcceptor::List { asker, ticket, from, through }));
        let listing = c.sent("a1 > l2 Listing").pop().unwrap();
        let Message::Found(_, Found::Listing(page)) = listing.message() else { unreachable!() };
        sizes.push(page.votes.len());
        from = page.through.next();
    }
    assert!(sizes.len() > 1 && sizes.iter().sum::<usize>() == 10_000, "pages of {sizes:?}");
}

#[test]
fn a_new_leader_makes_no_hole_by_granting_an_ask_that_the_old_one_answered() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    // An ask that goes unanswered is repeated to every leader.
    c.lose("p1 > l Ask");
    let write = c.write("x");
    c.next("p1 > l1 Ask");
    c.heal();
    c.result(write);
    assert!(!c.sent("p1 > l2 Ask").is_empty());

    c.crash("l1");
    c.run_ms(2000);
    assert_eq!((c.count("l2", Note::ElectionsWon), c.count("l2", Note::SlotsOverdue)), (1, 0));
}

#[test]
fn a_proxy_tells_a_leader_that_knows_less_that_the_slot_to_recover_is_chosen() {
    let mut c = Cluster::new(Shape { proxies: 1, ..MAJORITY });
    c.commit("x");
    c.after_tick();
    c.forget_sent();
    let (ballot, holder, slot) = (c.ballot("l1"), c.id("a1"), Slot(1));
    c.lose("p > a Fetch");
    let progress = Progress::default();
    let recover = ToProxy::Recover { ballot, slot, voted: ballot, holder, progress };
    c.inject("l1", "p1", Message::Proxy(recover));
    let answer = c.sent("p1 > l1 AlreadyCommitted").pop().expect("an answer");
    let committed = ToLeader::AlreadyCommitted { ballot, slot };
    assert_eq!(answer.message(), &Message::Leader(committed));
}

#[test]
fn a_replica_that_is_far_behind_does_not_spin_over_a_slot_that_no_acceptor_has() {
    let mut c = Cluster::new(MAJORITY);
    c.isolate("l,p");
    let committed = ToReplica::Committed { slot: Slot(100_000) };
    c.inject("l1", "r2", Message::Replica(committed));
    c.run_ms(100);
    assert!((1..10).contains(&c.sent("r2 > a1 List").len()));
}

/// While the acceptors seem to be down, a proxy waits many seconds between its attempts.
#[test]
fn a_proxy_retries_soon_once_the_acceptors_are_back_even_if_their_first_answers_are_lost() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("a > l,p");
    let (proxy, vote) = c.propose("x");
    c.run_ms(2000);
    c.heal();
    c.lose("a > l");
    c.lose("a > p Accepted");
    c.next("a > p Accepted");
    c.run_ms(300);
    c.forget_sent();
    c.run_ms(1000);
    let repeats = c.sent(&format!("{proxy} > a Accept"));
    assert!(repeats.iter().any(|sent| sent.proposal() == Some(&vote)));
}

/// Until its first slots are chosen, a leader gives out no others that would show them up as holes.
#[test]
fn a_round_does_not_wait_for_seconds_because_the_acceptors_were_briefly_silent() {
    let mut c = Cluster::formatted(MAJORITY);
    c.lose("p > a Accept");
    ["a1", "a2", "a3", "l1", "p1"].into_iter().for_each(|name| c.start(name));
    for _ in 0..5 {
        c.next("p1 > a1 Accept");
    }
    // The next attempt is made in a silence that is too short for the acceptors to count as down.
    c.run_ms(140);
    c.lose("a > p Pong");
    c.next("p1 > a1 Accept");
    c.heal();
    c.run_ms(600);
    assert!(c.leads("l1"), "the first slot is not chosen");
}

/// The vote's holder dies with the leader, and the next leader has the slot voted again.
#[test]
fn a_replica_does_not_wait_for_a_vote_that_the_living_have_cast_again() {
    let mut c = Cluster::new(Shape { replicas: 1, ..MAJORITY });
    c.lose("p > r Chosen");
    c.lose("r > a Fetch");
    c.propose("x");
    c.lose("l1 > p,a");
    c.read();
    let holder = c.next("r > a Fetch").to;
    [&holder, "l1"].into_iter().for_each(|node| c.crash(node));
    c.run_until("the standby leads", |c| c.leads("l2"));
    c.heal();
    c.run_ms(2000);
    assert_eq!(c.writes("r1"), ["x"]);
}
