//! The short path, on which a payload and its slot travel apart and replicas count the votes.
//!
//! The other scripts use the relayed path, which retries, recovery and large payloads always take.

use std::sync::Arc;

use gridlog_protocol::access::{Credentials, Rights};
use gridlog_protocol::wire::assignment::Assignment;
use gridlog_protocol::wire::frontend::MAX_COMMAND_BYTES;
use gridlog_protocol::wire::message::{Message, ToAcceptor, ToLeader, ToProxy, ToReplica};
use gridlog_protocol::wire::value::Stamp;
use gridlog_protocol::{Ballot, Epoch, LogFormat, Note, Principal, Slot};

use crate::harness::{Cluster, Disk, GRID, MAJORITY, Shape, writes};

const SHORT: Shape = Shape { short_path: true, ..MAJORITY };
const ONE_PROXY: Shape = Shape { proxies: 1, ..SHORT };

/// A proxy relays its first payload unless it knows who leads, so this tells them all.
fn start(shape: Shape) -> Cluster {
    let mut c = Cluster::new(shape);
    let ballot = c.ballot("l1");
    for proxy in 1..=shape.proxies {
        c.inject("l1", &format!("p{proxy}"), Message::Proxy(ToProxy::Ballot(ballot)));
    }
    c
}

/// Writes, and runs until the leader has assigned the payload a slot.
fn assign(c: &mut Cluster, text: &str) -> Assignment {
    c.write(text);
    match *c.next("l > a Assign").message() {
        Message::Acceptor(ToAcceptor::Assign { assignment, .. }) => assignment,
        _ => unreachable!(),
    }
}

fn proxy_of(c: &mut Cluster, assignment: Assignment) -> String {
    c.host("r1").cx.membership.name_of(assignment.payload.proxy).into()
}

/// Tells `r1` of a vote that the script has made up.
fn announce(c: &mut Cluster, acceptor: &str, vote: Assignment) {
    let voted = ToReplica::Voted { votes: vec![vote], committed: Slot::default() };
    c.inject(acceptor, "r1", Message::Replica(voted));
}

#[test]
fn a_write_is_answered_though_its_proxy_dies_as_soon_as_it_has_asked() {
    let mut c = start(SHORT);
    c.hold("p > l Ask");
    let write = c.write("x");
    let proxy = c.next("p > l Ask").from;
    c.crash(&proxy);
    c.release("p > l Ask");
    assert!(c.reply(write).is_some(), "no time has passed");

    // The leader never hears that the slot is chosen, so a higher ballot finds it again.
    c.heal();
    c.lose("a > l Voted");
    c.run_until("the slot is recovered", |c| c.count("l1", Note::ElectionsWon) == 2);
    c.commit("y");
    assert_eq!(c.writes("r2")[0], "x");
}

#[test]
fn a_slot_whose_payload_died_with_its_proxy_is_filled_only_in_a_higher_ballot() {
    let mut c = start(SHORT);
    c.hold("p > a Payload");
    let lost = assign(&mut c, "x");
    let proxy = proxy_of(&mut c, lost);
    c.crash(&proxy);
    c.heal();

    let filler = c.value_at("r1", lost.slot);
    assert!(filler.batches().is_empty() && filler.stamp.ballot > lost.ballot());
    c.run_until("the batcher has used the other proxy", |c| c.writes("r1") == ["x"]);
}

#[test]
fn an_assignment_that_waited_through_an_election_gets_no_vote() {
    let mut c = start(SHORT);
    c.hold("p > a Payload");
    let late = assign(&mut c, "x");
    let proxy = proxy_of(&mut c, late);
    [&proxy, "b1"].into_iter().for_each(|node| c.crash(node));
    c.heal();
    c.isolate("r2");
    assert!(c.value_at("r1", late.slot).batches().is_empty());

    // `r2` has the payload and lacks the slot, so two votes would mislead it.
    c.heal();
    c.release("p > a Payload");
    assert!(c.sent("a > * Voted").is_empty());
    assert!(c.value_at("r2", late.slot).batches().is_empty());
}

#[test]
fn a_payload_and_its_slot_may_arrive_in_either_order() {
    for late in ["p > a Payload", "p > r Payload", "l > a Assign", "l > p Grant"] {
        let mut c = start(SHORT);
        c.hold(late);
        let slot = assign(&mut c, "x").slot;
        c.release(late);
        assert_eq!((c.applied("r1"), c.applied("r2")), (slot, slot), "{late}");
        assert_eq!(c.sent("p > b1 Logged").len(), 1, "{late}");
        assert!(c.sent("p > a,r Accept,Chosen").is_empty(), "{late}");
    }
}

#[test]
fn the_loss_of_any_one_kind_of_message_costs_no_election() {
    let kinds = [
        "p > a Payload",
        "p > r Payload",
        "l > a Assign",
        "l > p Grant",
        "a > p Voted",
        "a > r Voted",
    ];
    for lost in kinds {
        let mut c = start(SHORT);
        c.lose(lost);
        c.commit("x");
        c.run_ms(500);
        assert!(c.writes("r1") == ["x"] && c.writes("r2") == ["x"], "{lost}");
        assert_eq!(c.count("l1", Note::ElectionsWon), 1, "{lost}");
    }
}

#[test]
fn a_proxy_that_had_to_try_again_tells_the_replicas_itself() {
    let mut c = start(SHORT);
    c.lose("l > a2,a3 Assign");
    c.commit("x");
    assert_eq!(c.count("r1", Note::SlotsFetched) + c.count("r2", Note::SlotsFetched), 0);
}

#[test]
fn a_payload_still_goes_ahead_after_a_late_slot() {
    let mut c = start(ONE_PROXY);
    c.lose("l > a Assign");
    c.commit("late");
    c.heal();
    c.lose("p > a Accept");
    c.forget_sent();
    c.commit("next");
    assert_eq!([c.sent("p1 > a1 Payload").len(), c.sent("a1 > r1 Voted").len()], [1, 1]);
    assert_eq!(c.count("l1", Note::ElectionsWon), 1);
}

#[test]
fn a_leader_that_was_stalled_assigns_the_payload_that_went_ahead_and_only_once() {
    let mut c = start(ONE_PROXY);
    c.after_tick();
    c.hold("p > l Ask");
    c.lose("l > p LeaderPing");
    c.write("x");
    c.run_ms(80);
    assert_eq!(c.sent("p1 > l1 Ask").len(), 2);
    c.heal();
    c.release("p > l Ask");
    assert_eq!((c.sent("l1 > p1 Grant").len(), c.sent("a1 > r1 Voted").len()), (1, 1));
    assert_eq!(c.writes("r1"), ["x"]);
}

#[test]
fn a_vote_is_announced_only_once_it_is_synced_and_under_the_watermark() {
    let mut c = start(SHORT);
    ["a2", "a3"].into_iter().for_each(|name| c.node(name).disk_stalled = true);
    let slot = assign(&mut c, "x").slot;
    c.run_ms(10);
    assert!(c.sent("a2,a3 > * Voted").is_empty() && c.applied("r1") < slot);

    c.node("a2").disk_stalled = false;
    c.next("a2 > r1 Voted");
    assert_eq!((c.acceptor("a2").watermark, c.applied("r1")), (slot, slot));
}

#[test]
fn a_payload_is_invisible_until_it_is_chosen() {
    let mut c = start(SHORT);
    c.commit("old");
    c.after_tick();
    c.hold("l > a Assign");
    assign(&mut c, "new");
    assert_eq!(c.sent("p > r1 Payload").len(), 2);
    assert_eq!(c.contents(), "old");
}

#[test]
fn a_chosen_write_is_not_answered_before_the_slots_ahead_of_it_are_applied() {
    let mut c = start(ONE_PROXY);
    c.hold("l > a Assign");
    assign(&mut c, "first");
    c.heal();
    let second = c.write("second");
    c.next("p1 > b1 Logged");
    assert!(c.sent("a > r1 Voted").len() == 3 && c.reply(second).is_none());
    c.release("l > a Assign");
    assert_eq!(c.result(second), "second");
    assert_eq!(c.writes("r1"), ["first", "second"]);
}

#[test]
fn a_replica_counts_each_acceptor_once_in_one_column_ballot_and_epoch_and_for_one_payload() {
    let mut c = start(Shape { short_path: true, ..GRID });
    c.lose("l > a Assign");
    let vote = assign(&mut c, "x");
    let in_ballot = |ballot| Assignment { stamp: Stamp { ballot, ..vote.stamp }, ..vote };
    let mut for_another_payload = vote;
    for_another_payload.payload.ticket.0 += 1;

    announce(&mut c, "a2", for_another_payload);
    announce(&mut c, "a2", in_ballot(Ballot { round: vote.ballot().round + 1, ..vote.ballot() }));
    ["a1", "a1", "a3"].into_iter().for_each(|acceptor| announce(&mut c, acceptor, vote));
    let of_another_epoch = in_ballot(Ballot { epoch: Epoch(1), ..vote.ballot() });
    ["a1", "a2"].into_iter().for_each(|acceptor| announce(&mut c, acceptor, of_another_epoch));
    assert!(c.applied("r1") < vote.slot);

    announce(&mut c, "a2", vote);
    assert_eq!(c.writes("r1"), ["x"]);
}

#[test]
fn the_announced_vote_of_a_run_that_has_since_lost_its_disk_completes_no_quorum() {
    let mut c = start(SHORT);
    c.hold("l > a2,a3 Assign");
    let vote = assign(&mut c, "x");
    let proxy = proxy_of(&mut c, vote);
    c.heal();
    c.isolate(&format!("{proxy},b1,r2"));
    c.start_on("a1", Disk::default());
    c.run_until("a1 votes again", |c| c.is_voter("a1"));

    // `r2` still counts a1's vote, which is on no disk now.
    c.heal();
    c.release("l > a2 Assign");
    assert!(c.value_at("r2", vote.slot).batches().is_empty());
}

#[test]
fn a_restarted_proxy_never_names_a_payload_as_its_last_run_did() {
    let mut c = start(ONE_PROXY);
    let names = ["x", "y"].map(|text| {
        c.start("p1");
        c.run_ms(300);
        c.after_tick();
        assign(&mut c, text).payload
    });
    assert_ne!(names[0], names[1]);
}

#[test]
fn a_late_grant_gets_the_payload_that_went_ahead_even_if_that_is_logged_already() {
    let mut c = start(ONE_PROXY);
    c.hold("l > p Grant");
    c.hold("l > a2,a3 Assign");
    c.lose("a > p Voted");
    let first = assign(&mut c, "x");
    c.heal();
    // The proxy asks again, and relays the same batch in the next slot.
    c.next("p1 > b1 Logged");
    c.release("l > p Grant");
    assert_eq!(writes(&c.value_at("r1", first.slot)), ["x"]);
}

#[test]
fn a_batch_that_comes_after_its_proxy_has_asked_waits_for_a_later_stamp() {
    let mut c = start(ONE_PROXY);
    c.hold("l > p,a Grant,Assign");
    let early = assign(&mut c, "early");
    c.run_ms(20);
    let sent_at = c.host("b1").cx.now;
    let late = c.write("late");
    c.next("b1 > p1 Submit");
    c.heal();
    c.release("l > p,a Grant,Assign");
    c.result(late);

    assert_eq!(writes(&c.value_at("r1", early.slot)), ["early"]);
    let value = c.value_at("r1", early.slot.next());
    assert!(writes(&value) == ["late"] && value.stamp.clock >= Some(sent_at));
}

#[test]
fn payloads_that_never_get_a_slot_are_collected() {
    let mut c = start(SHORT);
    c.lose("p > l Ask");
    c.write("x");
    let proxy = c.next("p > l Ask").from;
    [&proxy, "b1"].into_iter().for_each(|node| c.crash(node));
    c.run_ms(2000);
    for node in ["a1", "a2", "a3", "r1", "r2"] {
        assert_eq!(c.count(node, Note::PayloadsExpired), 1, "at {node}");
    }
}

#[test]
fn a_payload_goes_ahead_only_once_however_long_no_leader_answers() {
    let mut c = start(ONE_PROXY);
    c.lose("p > l Ask");
    c.write("x");
    c.run_ms(300);
    assert!(c.sent("p1 > l1 Ask").len() > 3 && c.sent("p1 > a1 Payload").len() == 1);
}

#[test]
fn a_large_payload_is_relayed() {
    let mut c = start(SHORT);
    c.commit(&"x".repeat(MAX_COMMAND_BYTES));
    assert!(c.sent("p > * Payload").is_empty());
}

#[test]
fn a_payload_that_is_large_only_by_the_sum_of_its_commands_is_relayed() {
    for (commands, is_relayed) in [(1, false), (3, true)] {
        let mut c = start(ONE_PROXY);
        // The short path takes one quantum at first.
        let command = "x".repeat(c.host("p1").cx.settings.quantum_bytes() / 2);
        let tenants = (1..=commands).map(Principal);
        let tags = Vec::from_iter(tenants.map(|principal| {
            let rights = Rights::Volumes(Arc::default());
            let client = c.connect_with(Credentials { principal, rights }, "b1", 0);
            c.write_as(client, &command)
        }));
        tags.into_iter().for_each(|tag| _ = c.result(tag));
        assert_eq!(c.sent("b1 > p1 Submit").len(), 1, "the commands share a batch");
        assert_eq!(c.sent("p > * Payload").is_empty(), is_relayed);
    }
}

#[test]
fn an_ask_that_names_a_column_of_another_grid_is_only_granted() {
    let mut c = start(ONE_PROXY);
    let ticket = c.host("p1").cx.ticket();
    c.inject("p1", "l1", Message::Leader(ToLeader::Ask { ticket, column: Some(1) }));
    assert!(c.sent("l1 > p1 Grant").len() == 1 && c.sent("l1 > a Assign").is_empty());
}

#[test]
fn an_acceptors_announcements_keep_to_its_budget_of_messages() {
    let mut c = start(Shape { proxies: 4, shards: 20, ..SHORT });
    let clients = [c.connect("b1", 0), c.connect("b2", 0)];
    for _ in 0..100 {
        clients.iter().for_each(|&client| _ = c.write_as(client, "x"));
        c.run_ms(1);
    }
    // In 100 ms, its budget of 20,000 messages a second reaches each of 40 replicas 50 times.
    let (votes, announcements) = (c.sent("a1 > p Voted").len(), c.sent("a1 > r1 Voted").len());
    assert!(votes > 100 && announcements <= 51, "{announcements} messages for {votes} votes");
}

/// Has a slot assigned, of whose choice no proxy will tell the leader.
fn assign_with_silent_proxies(c: &mut Cluster) -> Assignment {
    c.after_tick();
    c.lose("p > l Chosen");
    assign(c, "x")
}

fn committed(c: &mut Cluster) -> Slot {
    c.host("l1").status().leader.expect("it is a leader").progress.committed
}

#[test]
fn a_proxy_that_stalls_once_it_has_asked_costs_no_ballot() {
    let mut c = start(SHORT);
    c.after_tick();
    c.hold("p > l Ask");
    c.write("x");
    let ask = c.next("p > l Ask");
    c.heal();
    c.isolate(&ask.from);
    c.inject(&ask.from, "l1", ask.message().clone());
    c.run_ms(250);
    assert_eq!(c.count("l1", Note::ElectionsWon), 1);
}

#[test]
fn the_leader_counts_each_acceptor_once_in_one_column_and_only_for_its_own_assignment() {
    let mut c = start(Shape { short_path: true, ..GRID });
    c.lose("l > a Assign");
    let vote = assign_with_silent_proxies(&mut c);
    let report = |c: &mut Cluster, acceptor: &str, vote| {
        c.inject(acceptor, "l1", Message::Leader(ToLeader::Voted(vec![vote])));
    };
    let (mut of_another_ballot, mut for_another_payload) = (vote, vote);
    of_another_ballot.stamp.ballot.round += 1;
    for_another_payload.payload.ticket.0 += 1;
    for acceptor in ["a1", "a2"] {
        report(&mut c, acceptor, of_another_ballot);
        report(&mut c, acceptor, for_another_payload);
    }
    ["a1", "a1", "a3"].into_iter().for_each(|acceptor| report(&mut c, acceptor, vote));
    assert!(committed(&mut c) < vote.slot);

    report(&mut c, "a2", vote);
    assert_eq!(committed(&mut c), vote.slot);
}

#[test]
fn acceptors_report_no_votes_to_a_leader_before_format_6() {
    for (format, reports) in [(LogFormat::V5, 0), (LogFormat::V6, 3)] {
        let mut c = Cluster::formatted(ONE_PROXY);
        c.formats.oldest = format;
        c.restart_all_with(|first| first.format = format);
        c.run_ms(1500);
        c.commit("first");
        c.run_ms(200);
        assign_with_silent_proxies(&mut c);
        c.run_ms(90);
        assert_eq!(c.sent("a > l1 Voted").len(), reports, "in format {format}");
    }
}

#[test]
fn a_proxy_finishes_a_slot_that_was_committed_and_trimmed_without_it() {
    let mut c = start(SHORT);
    c.after_tick();
    c.hold("p > l Ask");
    c.write("x");
    let ask = c.next("p > l Ask");
    c.heal();
    c.lose(&format!("a > {}", ask.from));
    c.release("p > l Ask");
    let slot = c.applied("r1");
    c.run_until("the leader has counted the votes", |c| committed(c) >= slot);
    c.run_ms(300);
    ["r1", "r2"].into_iter().for_each(|replica| _ = c.checkpoint(replica));
    c.run_until("the slot is trimmed", |c| c.acceptor("a1").trimmed >= slot);
    c.forget_sent();

    c.heal();
    c.run_until("the proxy has finished", |c| {
        !c.sent(&format!("{} > b1 Logged", ask.from)).is_empty()
    });
    c.commit("y");
    assert_eq!(c.count("l1", Note::ElectionsWon), 1);
    assert_eq!(c.log("r1")[..slot.0 as usize], c.log("r2")[..slot.0 as usize]);
}

#[test]
fn replicas_fetch_a_slot_that_the_leader_counted_after_its_proxy_died() {
    let mut c = start(SHORT);
    c.after_tick();
    c.hold("p > l Ask");
    c.lose("p > r Payload");
    c.write("x");
    let proxy = c.next("p > l Ask").from;
    [&proxy, "b1"].into_iter().for_each(|node| c.crash(node));
    c.release("p > l Ask");
    c.heal();
    c.run_ms(300);
    assert!(c.writes("r1") == ["x"] && c.writes("r2") == ["x"]);
    assert_eq!(c.count("l1", Note::ElectionsWon), 1);
}

#[test]
fn replicas_agree_though_two_leaders_answer_one_repeated_ask() {
    for first_voters in ["a1", "a1,a2"] {
        let mut c = start(ONE_PROXY);
        c.after_tick();
        c.hold("p > l Ask");
        c.write("x");
        c.run_ms(60);
        c.hold("l > a Assign");
        c.lose("l1,a > p Grant,Voted");
        c.release("p > l1 Ask");
        c.release(&format!("l1 > {first_voters} Assign"));
        c.crash("l1");
        c.run_until("l2 leads", |c| c.leads("l2"));
        c.heal();
        c.release("p > l2 Ask");
        c.release("l > a Assign");
        c.commit("y");
        c.run_ms(1000);
        let both = c.log("r1").len().min(c.log("r2").len());
        assert_eq!(c.log("r1")[..both], c.log("r2")[..both]);
        assert!(c.writes("r2").contains(&"x".into()) && c.writes("r2").contains(&"y".into()));
    }
}

#[test]
fn a_proxy_that_missed_its_grant_and_the_votes_soon_gets_another_slot() {
    let mut c = start(ONE_PROXY);
    c.after_tick();
    c.lose("l,a > p Grant,Voted");
    assign(&mut c, "x");
    c.heal();
    let next = c.write("y");
    let waited = (0..2000).take_while(|_| {
        c.run_ms(1);
        c.reply(next).is_none()
    });
    let waited = waited.count();
    assert!(waited <= 200, "the next write waited for {waited} ms");
}

#[test]
fn a_proxy_that_missed_the_news_of_an_election_soon_gets_a_slot() {
    let mut c = start(ONE_PROXY);
    c.crash("l1");
    c.lose("l > p Ballot");
    let write = c.write("x");
    c.run_until("l2 leads", |c| c.leads("l2"));
    let waited = (0..2000).take_while(|_| {
        c.run_ms(1);
        c.reply(write).is_none()
    });
    let waited = waited.count();
    assert!(waited <= 100, "the write waited for {waited} ms");
}
