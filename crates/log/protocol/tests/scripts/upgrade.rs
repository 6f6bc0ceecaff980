//! Raising the format of a log that an earlier release has left behind.

use gridlog_protocol::membership::Unserved;
use gridlog_protocol::wire::frontend::{Admin, Refusal, Request};
use gridlog_protocol::wire::message::{Message, ToProxy};
use gridlog_protocol::{Epoch, Formats, LogFormat};

use crate::harness::{Cluster, Disk, GRID, MAJORITY, Reply, Sent, Shape};

/// This release only replays the old format, and raises it unasked.
const OLD: LogFormat = LogFormat::V5;
const NEW: LogFormat = LogFormat::V6;
/// A release that serves both waits for the operator, as this one does between formats 6 and 7.
const BOTH: Formats = Formats { oldest: OLD, newest: NEW };

fn of_earlier_release(shape: Shape) -> Cluster {
    in_format(OLD, shape)
}

/// A cluster of a release that serves only in `format`.
fn in_format(format: LogFormat, shape: Shape) -> Cluster {
    let mut c = Cluster::formatted(shape);
    c.formats = Formats::only(format);
    c.restart_all_with(|first| first.format = format);
    c.run_ms(1500);
    c.commit("old");
    c
}

fn start_this_release(c: &mut Cluster) {
    c.formats = Formats::SERVED;
    c.restart_all_with(|_| {});
}

fn wait_until_raised(c: &mut Cluster) {
    let knows = |c: &mut Cluster, node| c.host(node).cx.membership.format == NEW;
    c.run_until("the format is raised", |c| knows(c, "b1") && knows(c, "b2"));
    c.run_ms(1500);
}

/// Checks that the replica's log has these writes, and then one seam, and then only the write `new`.
#[track_caller]
fn assert_upgraded_after(c: &mut Cluster, replica: &str, old: &[&str]) {
    c.run_until("it has the last write", |c| c.writes(replica).contains(&"new".into()));
    assert_eq!(c.writes(replica), [old, &["new"]].concat());
    let log = c.log(replica);
    let changes = Vec::from_iter(log.iter().filter_map(|value| value.membership()));
    let [seam] = changes[..] else { panic!("the changes are {changes:?}") };
    assert_eq!((seam.format, seam.epoch), (NEW, Epoch(1)));
    let before = log[..seam.since.0 as usize].iter().flat_map(crate::harness::writes);
    assert_eq!(Vec::from_iter(before), old);
}

#[test]
fn the_earlier_release_leaves_the_format_as_it_is() {
    let mut c = of_earlier_release(MAJORITY);
    assert_eq!(c.host("l1").cx.membership.format, OLD);
    let why = c.reconfigure(|next| next.format = NEW).unwrap_err();
    assert!(why.contains("cannot serve format 6"), "{why}");
}

#[test]
fn a_release_that_serves_both_formats_waits_for_the_operator_and_never_goes_back() {
    let mut c = of_earlier_release(MAJORITY);
    c.formats = BOTH;
    c.restart_all_with(|_| {});
    c.run_ms(3000);
    c.commit("still old");
    c.reconfigure(|next| next.format = NEW).unwrap();
    c.commit("new");
    assert_upgraded_after(&mut c, "r1", &["old", "still old"]);
    let why = c.reconfigure(|next| next.format = OLD).unwrap_err();
    assert!(why.contains("never falls"), "{why}");
}

#[test]
fn this_release_raises_format_6_only_when_it_is_told_to() {
    let mut c = in_format(LogFormat::V6, MAJORITY);
    start_this_release(&mut c);
    c.run_ms(3000);
    c.commit("still old");
    assert_eq!(c.host("r1").cx.membership.format, LogFormat::V6);
    c.reconfigure(|next| next.format = LogFormat::V7).unwrap();
    c.commit("new");
    assert_eq!(c.host("r1").cx.membership.format, LogFormat::V7);
}

#[test]
fn a_write_that_only_the_acceptors_hold_comes_before_the_seam() {
    for (format, shape) in
        [LogFormat::V3, LogFormat::V4, OLD].into_iter().flat_map(|it| [(it, MAJORITY), (it, GRID)])
    {
        let mut c = in_format(format, shape);
        c.lose("a > p Accepted");
        let (_, vote) = c.propose("undecided");
        c.run_ms(5);
        c.heal();
        start_this_release(&mut c);
        wait_until_raised(&mut c);
        c.commit("new");
        assert_eq!(c.value_at("r2", vote.slot), vote.value);
        assert_upgraded_after(&mut c, "r1", &["old", "undecided"]);
    }
}

#[test]
fn nothing_is_served_until_the_format_is_raised() {
    let mut c = of_earlier_release(MAJORITY);
    c.crash("l2");
    c.formats = Formats::SERVED;
    // The earlier release's leader keeps the log running, as a new one does until the seam.
    ["b1", "b2"].into_iter().for_each(|batcher| c.start(batcher));
    c.run_ms(1500);
    for request in [c.write("early"), c.read()] {
        assert_eq!(c.wait_for(request), Reply::Refused(Refusal::Unavailable));
    }
    assert!(c.host("b1").status().waiting.concat().contains("format from 5 to 6"));

    // The batchers that refused must resume without a restart.
    "l1 l2 p1 p2 a1 a2 a3 r1 r2 u1".split(' ').for_each(|node| c.start(node));
    wait_until_raised(&mut c);
    c.commit("new");
    assert_upgraded_after(&mut c, "r1", &["old"]);
    assert!(c.host("b1").status().waiting.is_empty());
}

#[test]
fn a_change_of_membership_that_was_undecided_is_made_first() {
    let mut c = of_earlier_release(MAJORITY);
    let mut next = c.host("l1").cx.membership.as_ref().clone();
    (next.epoch, next.settings.session_ttl_ms) = (Epoch(1), 77_000);
    c.after_tick();
    c.lose("a > p Accepted");
    let (operator, order) = (c.connect("l1", 0), Admin::Reconfigure(next.into()));
    c.request(operator, |tag| Request::Admin { tag, order: order.clone() });
    assert!(c.next("p > a Accept").proposal().unwrap().value.membership().is_some());
    c.run_ms(5);
    c.heal();
    start_this_release(&mut c);
    wait_until_raised(&mut c);
    c.commit("new");
    let last = c.host("r1").cx.membership.clone();
    assert_eq!((last.epoch, last.settings.session_ttl_ms), (Epoch(2), 77_000));
}

/// Runs until the leader proposes the seam, and returns that message undelivered.
fn hold_the_seam(c: &mut Cluster) -> Sent {
    c.lose("l > p Propose");
    c.forget_sent();
    loop {
        c.run_until("the leader proposes", |c| !c.sent("l > p Propose").is_empty());
        let proposals = c.sent("l > p Propose");
        c.forget_sent();
        for sent in proposals {
            let Message::Proxy(ToProxy::Propose { vote, .. }) = sent.message() else { continue };
            if vote.value.membership().is_some() {
                return sent;
            }
            c.deliver(sent);
        }
    }
}

#[test]
fn there_is_one_seam_whoever_is_killed_at_whichever_step() {
    let steps =
        ["l > p Propose", "p > a Accept", "p > a2,a3 Accept", "a > p Accepted", "p > l Chosen"];
    let victims = ["l1 l2", "p1 p2", "a1", "l1 l2 p1 p2 a1 a2 a3 b1 b2 r1 r2 u1"];
    for (step, victims) in steps.into_iter().flat_map(|step| victims.map(|it| (step, it))) {
        let mut c = of_earlier_release(MAJORITY);
        start_this_release(&mut c);
        let proposal = hold_the_seam(&mut c);
        c.heal();
        c.lose(step);
        if !proposal.matches(step) {
            c.deliver(proposal);
        }
        c.run_ms(5);
        assert_eq!(c.host("l1").cx.membership.format, OLD, "{step} was not needed");
        victims.split(' ').for_each(|node| c.start(node));
        c.heal();
        wait_until_raised(&mut c);
        c.commit("new");
        assert_upgraded_after(&mut c, "r2", &["old"]);
    }
}

#[test]
fn an_acceptor_with_an_empty_disk_and_a_node_that_was_down_follow_the_upgrade() {
    let mut c = of_earlier_release(MAJORITY);
    start_this_release(&mut c);
    c.crash("r2");
    wait_until_raised(&mut c);
    c.commit("new");
    c.start_on("a3", Disk::default());
    c.start("r2");
    c.run_until("a3 votes again", |c| c.is_voter("a3"));
    assert_eq!(c.host("a3").cx.membership.format, NEW);
    assert_upgraded_after(&mut c, "r2", &["old"]);
}

#[test]
fn a_finish_that_is_cut_short_at_any_step_can_be_given_again() {
    let steps =
        ["l > p Propose", "p > a Accept", "p > a2,a3 Accept", "a > p Accepted", "p > l Chosen"];
    let victims = ["l1", "p1 p2", "a1", "l1 l2 p1 p2 a1 a2 a3 b1 b2 r1 r2 u1"];
    for (step, victims) in steps.into_iter().flat_map(|step| victims.map(|it| (step, it))) {
        let mut c = of_earlier_release(MAJORITY);
        c.formats = BOTH;
        c.restart_all_with(|_| {});
        c.run_ms(3000);
        let mut next = c.host("l1").cx.membership.as_ref().clone();
        (next.epoch, next.format) = (Epoch(1), NEW);
        let leader = if c.leads("l1") { "l1" } else { "l2" };
        let order = Admin::Reconfigure(next.into());
        let operator = c.connect(leader, 0);
        c.request(operator, |tag| Request::Admin { tag, order: order.clone() });
        let proposal = hold_the_seam(&mut c);
        c.heal();
        c.lose(step);
        if !proposal.matches(step) {
            c.deliver(proposal);
        }
        c.run_ms(5);
        assert_eq!(c.host(leader).cx.membership.format, OLD, "{step} was not needed");
        victims.split(' ').for_each(|node| c.start(node));
        c.heal();
        c.run_ms(3000);
        if c.host("l1").cx.membership.format == OLD {
            c.reconfigure(|next| next.format = NEW).unwrap();
        }
        wait_until_raised(&mut c);
        c.commit("new");
        assert_upgraded_after(&mut c, "r2", &["old"]);
    }
}

#[test]
fn a_node_that_went_back_as_the_upgrade_was_finished_learns_why_it_must_exit() {
    let mut c = of_earlier_release(MAJORITY);
    c.formats = BOTH;
    c.restart_all_with(|_| {});
    c.run_ms(3000);
    c.reconfigure(|next| next.format = NEW).unwrap();
    c.formats = Formats::only(OLD);
    for node in ["b2", "p2", "u1"] {
        c.start(node);
        c.run_until("it hears of the format", |c| {
            c.host(node).unserved_format == Some(Unserved::Format(NEW))
        });
        assert_eq!(c.host(node).cx.membership.format, OLD);
        c.crash(node);
    }
}
