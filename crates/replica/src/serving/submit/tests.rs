use std::collections::BTreeSet;

use gridlog_protocol::memory::{MemoryReport, Restriction};
use gridlog_protocol::testing::{proxies, two_proxies};
use gridlog_protocol::wire::message::{Message, ToProxy};
use gridlog_protocol::wire::value::Batch;
use gridlog_protocol::{Context, Effect, NodeId, ShardId, Slot};

use super::Submitter;

#[test]
fn a_repeated_vote_reaches_the_live_one_of_two_proxies() {
    for dead in [NodeId(1), NodeId(2)] {
        let mut cx = two_proxies();
        let mut submitter = Submitter::new(&cx);
        submitter.on_link_down(dead, &cx);
        for _ in 0..2 {
            submitter.repeat(vec![Batch::default()], &mut cx);
            submitter.on_link_down(dead, &cx);
        }
        assert!(cx.effects.iter().any(|it| matches!(it, Effect::Send(to, _) if *to != dead)));
    }
}

#[test]
fn a_repeated_vote_reaches_the_live_proxy_though_fresh_ones_go_there_between_the_repeats() {
    for dead in [NodeId(1), NodeId(2)] {
        let mut cx = two_proxies();
        let mut submitter = Submitter::new(&cx);
        let mut repeat_reaches_it = || {
            submitter.on_link_down(dead, &cx);
            submitter.send(vec![Batch::default()], &mut cx);
            submitter.repeat(vec![Batch::default()], &mut cx);
            matches!(cx.effects.pop(), Some(Effect::Send(to, _)) if to != dead)
        };
        assert!(repeat_reaches_it() || repeat_reaches_it());
    }
}

#[test]
fn a_repeat_does_not_stay_with_a_dead_proxy_that_a_memory_report_has_turned_to() {
    let mut cx = two_proxies();
    let mut submitter = Submitter::new(&cx);
    let dead = submitter.fresh.proxy(&cx);
    submitter.on_link_down(dead, &cx);
    submitter.send(vec![Batch::default()], &mut cx);
    REPORT(&mut submitter, &mut cx);
    submitter.repeat(vec![Batch::default()], &mut cx);
    assert!(matches!(cx.effects.pop(), Some(Effect::Send(to, _)) if to != dead));
}

#[test]
fn a_replica_looks_through_its_own_backlog_before_it_calls_a_vote_late() {
    let mut cx = two_proxies();
    let mut submitter = Submitter::new(&cx);
    submitter.on_round(Slot(5), true, false, &cx);
    assert_eq!(submitter.take_due_repeat(Slot(6), Slot(6), &mut cx), None);
    cx.now = cx.now + cx.patience();
    assert_eq!(submitter.take_due_repeat(Slot(7), Slot(20), &mut cx), None);
    assert_eq!(submitter.take_due_repeat(Slot(20), Slot(30), &mut cx), Some(Slot(5)));
    assert_eq!(submitter.take_due_repeat(Slot(30), Slot(30), &mut cx), None);
}

#[test]
fn repeats_come_less_often_while_votes_are_late_and_then_as_before() {
    let mut cx = two_proxies();
    let mut submitter = Submitter::new(&cx);
    submitter.on_round(Slot(1), true, false, &cx);
    let mut repeats_in_a_second = |are_votes_late: bool| {
        let is_repeat = |_: &u32| {
            cx.now = cx.now + cx.patience() / 100;
            let is_due = submitter.take_due_repeat(Slot(1), Slot(1), &mut cx).is_some();
            if is_due && are_votes_late {
                submitter.lateness.on_late(&cx);
            }
            is_due
        };
        (0..1000).filter(is_repeat).count()
    };
    let counts = [false, true, true, false, false, false].map(&mut repeats_in_a_second);
    assert_eq!([counts[0], counts[2], counts[5]], [20, 5, 20], "{counts:?}");
}

#[test]
fn a_vote_is_not_repeated_sooner_than_the_log_has_lately_been_taking() {
    let mut cx = two_proxies();
    let mut submitter = Submitter::new(&cx);
    let (usual, latency) = (submitter.lateness.period(&cx), cx.patience() * 3);
    submitter.send(vec![Batch::default()], &mut cx);
    let Some(Effect::Send(_, sent)) = cx.effects.pop() else { panic!("nothing was sent") };
    let Message::Proxy(ToProxy::Submit { ticket, .. }) = sent.message else { panic!("{sent:?}") };
    cx.now = cx.now + latency;
    submitter.on_logged(ticket, &cx);
    assert!(usual < latency && submitter.lateness.period(&cx) > latency);
    cx.now = cx.now + cx.patience() * 20;
    assert_eq!(submitter.lateness.period(&cx), usual);
}

type Event = fn(&mut Submitter, &mut Context);

const FRESH: Event = |it, cx| it.send(vec![Batch::default()], cx);
const REPEAT: Event = |it, cx| it.repeat(vec![Batch::default()], cx);
const REPORT: Event = |it, cx| {
    let (shard, replica, restriction) = (ShardId(0), cx.me, Restriction::All);
    let report = MemoryReport { shard, replica, measured_ms: 0, limit_bytes: 0, restriction };
    it.report_memory(&report, cx);
};
const LINKS_FAIL: Event = |it, cx| (2..=5).for_each(|dead| it.on_link_down(NodeId(dead), cx));

#[test]
fn repeats_and_reports_each_come_to_every_proxy_whatever_happens_between_them() {
    for (sent, rival) in [(REPEAT, REPORT), (REPORT, REPEAT)] {
        let others = [FRESH, LINKS_FAIL, rival, |_, _| {}];
        let pairs = others.iter().flat_map(|first| others.map(|second| [*first, second]));
        for (between, count) in pairs.flat_map(|pair| (2..=5).map(move |count| (pair, count))) {
            let mut cx = proxies(count);
            let mut submitter = Submitter::new(&cx);
            let reached = (0..count).map(|_| {
                between.iter().chain([&sent]).for_each(|event| event(&mut submitter, &mut cx));
                let Some(Effect::Send(to, _)) = cx.effects.pop() else {
                    panic!("nothing was sent")
                };
                to
            });
            assert_eq!(reached.collect::<BTreeSet<_>>().len(), count as usize);
        }
    }
}

#[test]
fn fresh_votes_go_to_an_active_proxy_unless_some_have_just_had_to_be_repeated() {
    for active in [1, 2, 3].map(NodeId) {
        let mut cx = proxies(3);
        let mut submitter = Submitter::new(&cx);
        submitter.on_active_proxies(&[active], &cx);
        assert_eq!(submitter.fresh.proxy(&cx), active);

        while submitter.fresh.proxy(&cx) == active {
            submitter.repeat(vec![Batch::default()], &mut cx);
        }
        submitter.on_active_proxies(&[active], &cx);
        assert_ne!(submitter.fresh.proxy(&cx), active);
        cx.now = cx.now + cx.patience() * 10;
        submitter.on_active_proxies(&[active], &cx);
        assert_eq!(submitter.fresh.proxy(&cx), active);
    }
}
