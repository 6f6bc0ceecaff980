//! A log that begins again, because every acceptor lost its disk, beside a replica of the old one.

use gridlog_protocol::access::Credentials;
use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::wire::frontend::Request;
use gridlog_protocol::wire::message::{
    Envelope, Hedging, Message, Progress, ToAcceptor, ToReplica,
};
use gridlog_protocol::wire::status::ReplicaStatus;
use gridlog_protocol::wire::value::{Query, ReplyTo};
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{Ballot, ConnId, Epoch, FormatId, LogId, Slot, Tag, Ticket, codec};

use crate::harness::{Cluster, Disk, MAJORITY, Reply, Sent, Shape};

const ALL_BUT_R2: [&str; 11] = ["a1", "a2", "a3", "b1", "b2", "l1", "l2", "p1", "p2", "r1", "u1"];

/// `r2` has applied `old`, and is far ahead of where a new log starts.
fn with_an_old_log() -> Cluster {
    let mut c = Cluster::new(MAJORITY);
    c.commit("old");
    c.run_ms(10_000);
    c.keep_disk("r2");
    c.checkpoint("r2");
    c
}

/// Two acceptors are formatted and the third is left empty, which makes an election quorum.
fn begin_again(c: &mut Cluster) {
    c.of_an_earlier_log.push("r2".into());
    c.node("a1").disk = Disk::formatted_as(FormatId(2));
    c.node("a2").disk = Disk::formatted_as(FormatId(2));
    c.node("a3").disk = Disk::default();
    ALL_BUT_R2.into_iter().for_each(|name| c.start(name));
    c.run_ms(1500);
}

fn replica(c: &mut Cluster, name: &str) -> ReplicaStatus {
    c.host(name).status().replica.expect("a replica")
}

#[test]
fn a_replica_of_an_earlier_log_stops_keeps_its_disk_and_says_why() {
    for restarts in [true, false] {
        let mut c = with_an_old_log();
        let applied = c.applied("r2");
        if restarts {
            c.start("r2");
        }
        begin_again(&mut c);
        c.commit("new");
        (0..20).for_each(|_| assert_eq!(c.contents(), "new"));
        assert!(c.applied("r1") < applied, "the new log was filled up to the old one's end");

        c.run_ms(20_000);
        assert!(c.applied("r1") > applied && c.applied("r2") == applied);
        let status = replica(&mut c, "r2");
        assert!(status.of_another_log && !status.serving && status.durable == Slot(0));
        assert!(c.host("r2").status().waiting[0].starts_with("ANOTHER LOG"));
        assert!(!replica(&mut c, "r1").of_another_log);
    }
}

#[test]
fn a_node_tells_its_clients_when_it_joins_a_log() {
    let (mut c, conn, tag) = (Cluster::new(MAJORITY), ConnId(1000), Tag(1000));
    c.start("u1");
    c.host("u1").on_client_open(conn, Credentials::UNAUTHENTICATED);
    c.host("u1").on_request(conn, Request::Hello { tag, unbatcher: None });
    c.commit("x");
    let logs = [tag, Tag::UNASKED].map(|tag| match c.reply(tag) {
        Some(Reply::Welcome(welcome)) => welcome.log,
        other => panic!("{other:?} is no welcome"),
    });
    assert_eq!(logs, [None, Some(c.host("a1").cx.log.unwrap())]);
}

#[test]
fn a_replica_that_has_not_heard_of_the_new_log_answers_none_of_its_reads() {
    let mut c = with_an_old_log();
    c.lose("l,p,a > r2");
    begin_again(&mut c);
    c.write("new");
    c.run_until("r1 applies the write", |c| c.writes("r1") == ["new"]);
    c.crash("r1");
    assert!(replica(&mut c, "r2").serving);
    c.forget_sent();
    c.run_ms(2000);
    let read = c.read();
    c.run_ms(1000);
    assert!(matches!(c.reply(read), Some(Reply::Refused(_))), "{:?}", c.reply(read));

    // The batcher sends it none, so this one is made up.
    let (partition, principal) = Default::default();
    let reply_to = ReplyTo { unbatcher: c.id("u1"), conn: ConnId(1), tag: Tag(0) };
    let queries = codec::encode(&Query { partition, principal, reply_to, bytes: &[] }).into();
    let read =
        ToReplica::Read { epoch: Epoch(0), watermark: Slot(1), queries, hedging: Hedging::None };
    for log in [c.log_id("a1"), None, c.log_id("r2")] {
        assert!(c.sent("r2 > u Replies").is_empty());
        let message = Message::Replica(read.clone());
        c.deliver(Sent::new("b1", "r2", Envelope { log, epoch: Epoch(0), message }));
    }
    assert_eq!(c.sent("r2 > u Replies").len(), 1, "it answers a read of its own log");
}

#[test]
fn a_checkpoint_of_an_earlier_log_does_not_let_the_new_one_be_trimmed() {
    let mut c = with_an_old_log();
    c.lose("* > r2");
    begin_again(&mut c);
    c.commit("new");
    c.checkpoint("r1");
    c.run_ms(5000);
    assert!(replica(&mut c, "r2").durable > c.applied("r1"));
    assert_eq!(c.acceptor("a1").trimmed, Slot(0));
}

/// Has `r1` ask `r2` for slots, in the name of `log`, and returns the answer.
fn ask_r2_for_slots(log: Option<LogId>, c: &mut Cluster) -> Option<Answer> {
    let question = ToReplica::Question { ticket: Ticket(1), question: Question::After(Slot(0)) };
    let (epoch, message) = (c.host("r2").cx.membership.epoch, Message::Replica(question));
    c.forget_sent();
    c.deliver(Sent::new("r1", "r2", Envelope { log, epoch, message }));
    c.run_ms(100);
    match c.sent("r2 > r1 Answer").pop()?.message() {
        Message::Replica(ToReplica::Answer { answer, .. }) => Some(answer.clone()),
        other => panic!("{other:?} is no answer"),
    }
}

#[test]
fn a_replica_of_an_earlier_log_lends_nothing() {
    let mut c = with_an_old_log();
    let old_log = c.log_id("r2");
    assert!(matches!(ask_r2_for_slots(old_log, &mut c), Some(Answer::Slots { .. })));
    begin_again(&mut c);
    assert_eq!(c.log_id("r2"), c.log_id("r1"), "its node has followed the acceptors");
    for log in [c.log_id("r1"), old_log, None] {
        assert_eq!(ask_r2_for_slots(log, &mut c), None);
    }
}

#[test]
fn a_replica_whose_node_stays_in_an_earlier_log_is_no_source_for_either_log() {
    let mut c = with_an_old_log();
    c.reconfigure(|next| next.settings.session_ttl_ms = 60_000).unwrap();
    c.run_until("r2 is in the next epoch", |c| c.host("r2").cx.membership.epoch == Epoch(1));
    c.isolate("r2");
    begin_again(&mut c);
    c.heal();
    c.run_until("r2 stops", |c| replica(c, "r2").of_another_log);
    assert_eq!(ask_r2_for_slots(c.log_id("r1"), &mut c), None);
    assert_eq!(ask_r2_for_slots(c.log_id("r2"), &mut c), Some(Answer::Unable));
}

#[test]
fn the_id_survives_a_power_cut_that_comes_before_any_acceptor_is_told_it() {
    let mut c = Cluster::formatted(MAJORITY);
    let start_all = |c: &mut Cluster| ALL_BUT_R2.iter().chain(&["r2"]).for_each(|it| c.start(it));
    c.lose("p > l Chosen");
    start_all(&mut c);
    c.run_until("r2 applies the first slot", |c| c.applied("r2") == Slot(1));
    c.keep_disk("r2");
    start_all(&mut c);
    c.heal();
    c.run_until("r2 serves", |c| replica(c, "r2").serving);
}

#[test]
fn a_deposed_leader_does_not_name_the_log_after_a_first_value_that_was_never_chosen() {
    let mut c = with_a_delayed_order_to_recover_the_first_slot();
    c.lose("p > a Fetch");
    release_the_order(&mut c);
    assert!(c.sent("p > l2 AlreadyCommitted").is_empty(), "a proxy in a log has taken the order");
    assert_eq!(c.log_id("l2"), None, "only an acceptor can tell it, and it hears none");
    assert_log_goes_on(&mut c);
    c.run_until("l2 joins a log", |c| c.log_id("l2").is_some());
    assert_eq!(c.log_id("l2"), c.log_id("l1"));
}

#[test]
fn a_deposed_leader_whose_order_runs_unhindered_names_no_other_log() {
    let mut c = with_a_delayed_order_to_recover_the_first_slot();
    release_the_order(&mut c);
    let true_id = c.log_id("l1");
    assert!(c.log_id("l2").is_none_or(|id| Some(id) == true_id));
    assert_log_goes_on(&mut c);
}

/// `l2` has been deposed without knowing it, and `l1` has had another first value chosen.
fn with_a_delayed_order_to_recover_the_first_slot() -> Cluster {
    let mut c = Cluster::formatted(MAJORITY);
    c.lose("p > a2,a3 Accept");
    ALL_BUT_R2.iter().chain(&["r2"]).for_each(|name| c.start(name));
    c.next("a1 > p Accepted");
    ["l1", "p1", "p2"].into_iter().for_each(|name| c.crash(name));
    c.heal();

    // `l2` finds the only vote for the first slot, and its order to recover it is delayed.
    c.hold("l2 > p Recover");
    c.lose("a3 > l2 Listing");
    ["p1", "p2"].into_iter().for_each(|name| c.start(name));
    c.next("l2 > p Recover");

    // `l1` never sees that vote, and has a value of its own chosen.
    c.isolate("a1,l2");
    c.start("l1");
    c.run_until("the log has begun", |c| c.applied("r1") > Slot(10));

    // The order reaches the proxy before any acceptor tells `l2` that it is deposed.
    c.heal();
    c.lose("a > l2");
    c.lose("l2 > p");
    c
}

fn release_the_order(c: &mut Cluster) {
    c.release("l2 > p Recover");
    c.run_ms(1000);
    assert!(!replica(c, "r1").of_another_log && !replica(c, "r2").of_another_log);
}

fn assert_log_goes_on(c: &mut Cluster) {
    c.heal();
    c.commit("x");
    assert_eq!(c.contents(), "x");
}

#[test]
fn a_proxy_of_an_earlier_log_does_not_make_acceptors_trim_the_new_one() {
    let mut c = with_a_trimmed_log();
    ["l1", "l2"].into_iter().for_each(|name| c.crash(name));
    c.run_ms(500);
    begin_again_beside(&mut c, &["p1", "p2"]);
    c.run_ms(1500);
    assert_eq!(c.acceptor("a1").trimmed, Slot(0));
    c.commit("new");
    assert_eq!(c.contents(), "new");
}

/// Wipes the acceptors and restarts all but `r2` and `survivors`.
fn begin_again_beside(c: &mut Cluster, survivors: &[&str]) {
    c.of_an_earlier_log.push("r2".into());
    c.node("a1").disk = Disk::formatted_as(FormatId(2));
    c.node("a2").disk = Disk::formatted_as(FormatId(2));
    c.node("a3").disk = Disk::default();
    ALL_BUT_R2.into_iter().filter(|name| !survivors.contains(name)).for_each(|name| c.start(name));
}

fn with_a_trimmed_log() -> Cluster {
    let mut c = with_an_old_log();
    c.checkpoint("r1");
    c.run_ms(5000);
    assert!(c.acceptor("a1").trimmed > Slot(100));
    c
}

/// Makes the proxies hold votes of the old log, which they go on sending.
fn leave_votes_open(c: &mut Cluster) {
    ["a1", "a2", "a3"].into_iter().for_each(|name| c.crash(name));
    c.run_ms(200);
    ["l1", "l2"].into_iter().for_each(|name| c.crash(name));
    c.run_ms(200);
}

#[test]
fn votes_left_open_in_an_earlier_log_do_not_make_acceptors_trim_the_new_one() {
    for proxies_follow in [false, true] {
        let mut c = with_a_trimmed_log();
        leave_votes_open(&mut c);
        c.lose("l > p");
        if !proxies_follow {
            c.lose("a > p Log");
        }
        begin_again_beside(&mut c, &["p1", "p2"]);
        c.forget_sent();
        c.run_ms(3000);
        assert_eq!(c.log_id("p1").is_none(), proxies_follow);
        assert!(proxies_follow || !c.sent("p > a1 Accept").is_empty());
        assert_eq!(c.acceptor("a1").trimmed, Slot(0));
        c.heal();
        c.run_ms(3000);
        c.commit("new");
        assert_eq!(c.contents(), "new");
    }
}

#[test]
fn a_leader_of_an_earlier_log_brings_none_of_its_slots_to_the_new_one() {
    let mut c = with_a_trimmed_log();
    c.isolate("l1");
    begin_again_beside(&mut c, &["l1"]);
    c.run_ms(3000);
    c.commit("new");
    c.heal();
    c.run_ms(1000);
    c.crash("l2");
    c.run_ms(2000);
    assert_eq!(c.acceptor("a1").trimmed, Slot(0));
    c.commit("er");
    assert_eq!(c.writes("r1"), ["new", "er"]);
}

#[test]
fn an_acceptor_takes_neither_progress_nor_a_vote_from_another_log() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    c.run_ms(500);
    let accept = c.sent("p > a1 Accept").pop().expect("a vote").message().clone();
    let Message::Acceptor(ToAcceptor::Accept { vote, .. }) = accept else { panic!() };
    let (slot, log) = (Slot(1000), Some(LogId(u64::MAX)));
    let progress = Progress { committed: slot, trimmed: slot };
    let vote = Vote { slot: slot.next(), ..vote };
    for order in [
        ToAcceptor::Progress(progress),
        ToAcceptor::Accept { vote: vote.clone(), progress, age: Default::default() },
    ] {
        for log in [log, None] {
            let message = Message::Acceptor(order.clone());
            c.deliver(Sent::new("p1", "a1", Envelope { log, epoch: Epoch(0), message }));
        }
    }
    c.run_ms(100);
    let status = c.acceptor("a1");
    assert!(status.watermark < slot && status.trimmed < slot);

    // It is only the log's name that has stopped them.
    let accept = ToAcceptor::Accept { vote, progress, age: Default::default() };
    c.inject("p1", "a1", Message::Acceptor(accept));
    assert_eq!(c.acceptor("a1").watermark, slot.next());
}

#[test]
fn a_leader_that_stays_in_office_gives_no_trim_point_to_the_first_voters_of_a_new_log() {
    let mut c = with_a_trimmed_log();
    c.hold("l1 > p Propose");
    let proxy = c.next("l1 > p Propose").to;
    c.heal();
    c.isolate(&format!("l1,{proxy}"));
    c.lose("p > a Accept");
    begin_again_beside(&mut c, &["l1", &proxy]);
    c.run_until("the new acceptors vote", |c| ["a1", "a2", "a3"].iter().all(|it| c.is_voter(it)));

    // The old leader's order reaches them before the new log's first slot does.
    c.heal();
    c.lose("l2 > *");
    c.release("l1 > p Propose");
    assert!(!c.sent(&format!("{proxy} > a Accept")).is_empty());
    c.heal();
    c.run_ms(3000);
    assert_eq!(c.acceptor("a1").trimmed, Slot(0));
    c.commit("new");
    let slot = c.applied("r1");
    let holders = ["a1", "a2", "a3"].map(|it| c.node(it).disk.votes.contains_key(&slot));
    assert!(holders.iter().filter(|&&holds| holds).count() >= 2, "the write is on no quorum");
}

#[test]
fn a_replica_of_an_earlier_log_does_not_change_the_membership_of_the_new_one() {
    let mut c = with_an_old_log();
    c.reconfigure(|next| next.settings.session_ttl_ms = 60_000).unwrap();
    c.run_until("r2 is in the next epoch", |c| c.host("r2").cx.membership.epoch == Epoch(1));
    c.isolate("r2");
    begin_again(&mut c);
    c.heal();
    c.run_ms(3000);
    assert!(ALL_BUT_R2.iter().all(|name| c.host(name).cx.membership.epoch == Epoch(0)));
    assert!(replica(&mut c, "r2").of_another_log);
    c.commit("new");
    assert_eq!(c.contents(), "new");
}

#[test]
fn formatted_acceptors_that_are_drawn_into_an_earlier_log_do_not_give_out_its_slots_again() {
    let mut c = with_an_old_log();
    c.reconfigure(|next| next.settings.session_ttl_ms = 60_000).unwrap();
    c.run_ms(1000);
    c.hold("l > a");
    begin_again(&mut c);
    c.heal();
    c.forget_sent();
    c.run_ms(3000);
    assert_eq!(c.log_id("a1"), c.log_id("r2"), "`r2` has sent it a membership");
    assert!(c.sent("l > a Prepare").is_empty());
    assert!(c.host("l1").status().waiting[0].contains("formatted again"));
}

#[test]
fn a_late_proposal_for_the_first_slot_of_an_earlier_log_gets_no_vote() {
    let mut c = Cluster::formatted(MAJORITY);
    ALL_BUT_R2.into_iter().for_each(|name| c.start(name));
    let late = c.next("p > a1 Accept");
    c.lose("p > a Accept");
    begin_again(&mut c);
    let vote = late.proposal().expect("an accept").clone();
    let vote = Vote { ballot: Ballot { round: 1000, ..vote.ballot }, ..vote };
    let accept =
        ToAcceptor::Accept { vote, progress: Progress::default(), age: Default::default() };
    assert!(c.is_voter("a1") && c.log_id("a1").is_none());
    c.inject("p1", "a1", Message::Acceptor(accept));
    assert!(c.node("a1").disk.votes.is_empty());
}

#[test]
fn a_batcher_does_not_take_the_writes_of_an_earlier_log_to_the_new_one() {
    let mut c = with_an_old_log();
    c.lose("b1 > p Submit");
    c.write("stale");
    c.next("b1 > p Submit");
    begin_again_beside(&mut c, &["b1"]);
    c.heal();
    c.run_ms(5000);
    c.commit("new");
    assert_eq!(c.writes("r1"), ["new"]);
}

/// Where every acceptor must vote, each is a read quorum by itself.
const UNANIMOUS: Shape = Shape { write_quorum: 3, ..MAJORITY };

/// Restarts `a1` on `disk`, and keeps the other acceptors from telling it which log runs.
fn assert_nobody_follows_a1(disk: Disk, c: &mut Cluster) {
    let (log, ballot) = (c.log_id("l1"), c.ballot("l1"));
    c.lose("a > a1 Log");
    c.start_on("a1", disk);
    for _ in 0..300 {
        c.run_ms(1);
        assert!(["l1", "l2", "p1", "b1"].iter().all(|name| c.log_id(name) == log));
        assert!(!replica(c, "r1").of_another_log);
    }
    assert!(c.log_id("a1") != log && !c.sent("a1 > p1 Log").is_empty());
    assert!(c.leads("l1") && c.ballot("l1") == ballot);
}

#[test]
fn one_disk_from_before_the_log_began_makes_no_node_leave_the_log() {
    for disk in [Disk::formatted(), Disk::formatted_as(FormatId(2))] {
        let mut c = Cluster::new(UNANIMOUS);
        assert_nobody_follows_a1(disk, &mut c);
        c.heal();
        c.run_until("a1 votes again", |c| c.is_voter("a1"));
        assert_log_goes_on(&mut c);
    }
}

#[test]
fn one_disk_of_an_earlier_log_makes_no_node_leave_the_log() {
    assert_nobody_follows_a1(Disk::holding(LogId(u64::MAX)), &mut Cluster::new(UNANIMOUS));
}

fn assert_stays_in_its_log(name: &str, c: &mut Cluster) {
    let log = c.log_id(name).expect("it is in a log");
    c.forget_sent();
    for _ in 0..300 {
        c.run_ms(1);
        assert_eq!(c.log_id(name), Some(log));
    }
    assert!(!c.sent(&format!("a > {name} Log")).is_empty());
}

/// `a1` would tell any candidate that `a2` has run before, so the two could elect nobody.
#[test]
fn a_second_format_and_an_acceptor_that_missed_the_first_slot_make_no_node_leave_the_log() {
    let mut c = Cluster::formatted(MAJORITY);
    c.settings.trust_disks = true;
    ["a1", "a2", "a3", "l1"].into_iter().for_each(|name| c.start(name));
    c.run_until("a1 is admitted", |c| c.is_voter("a1"));
    c.isolate("a1");
    ["l1", "p1"].into_iter().for_each(|name| c.start(name));
    c.run_until("the log begins", |c| c.log_id("p1").is_some());
    c.crash("l1");
    c.heal();
    c.isolate("a3");
    c.start_on("a2", Disk::formatted_as(FormatId(2)));
    assert_eq!([c.log_id("a1"), c.log_id("a2")], [None, None]);
    assert_stays_in_its_log("p1", &mut c);
}

#[test]
fn acceptors_that_were_in_no_log_at_different_times_make_no_node_leave_the_log() {
    let mut c = Cluster::new(MAJORITY);
    c.settings.trust_disks = true;
    c.lose("a3 > p2 Log");
    c.lose("a > a1 Log");
    c.start_on("a1", Disk::formatted_as(FormatId(2)));
    c.lose("a2 > p2 Log");
    c.next("a1 > p2 Log");
    c.heal();
    c.lose("a > p2 Log");
    c.run_until("a1 votes again", |c| c.is_voter("a1"));
    c.run_ms(100);
    c.heal();
    c.lose("a1,a3 > p2 Log");
    c.lose("a > a2 Log");
    c.start_on("a2", Disk::formatted_as(FormatId(3)));
    assert_stays_in_its_log("p2", &mut c);
}
