use std::collections::BTreeSet;
use std::time::Duration;

use gridlog_protocol::memory::{MemoryReport, Restriction};
use gridlog_protocol::peers::Delay;
use gridlog_protocol::testing::{proxies, two_proxies};
use gridlog_protocol::wire::message::{Envelope, Message, ToProxy};
use gridlog_protocol::wire::value::Batch;
use gridlog_protocol::{Context, Effect, NodeId, ShardId, Slot, Ticket};

use super::{Links, Submitter};

struct Fixture {
    submitter: Submitter,
    links: Links,
    cx: Context,
}

impl Fixture {
    fn new(proxy_count: u32) -> Fixture {
        let cx = proxies(proxy_count);
        Fixture { submitter: Submitter::new(&cx), links: Links::new(&cx), cx }
    }

    /// The proxy that the event sent a batch to.
    fn target_of(&mut self, event: Event) -> Option<NodeId> {
        self.submitted_by(event).map(|(proxy, _)| proxy)
    }

    fn submitted_by(&mut self, event: Event) -> Option<(NodeId, Ticket)> {
        self.cx.effects.clear();
        event(self);
        self.cx.effects.pop().map(|effect| match effect {
            Effect::Send(
                to,
                Envelope { message: Message::Proxy(ToProxy::Submit { ticket, .. }), .. },
            ) => (to, ticket),
            other => panic!("{other:?}"),
        })
    }
}

type Event = fn(&mut Fixture);

const FRESH: Event =
    |it| it.submitter.send(vec![Batch::default()], it.links.pick_proxy(&it.cx), &mut it.cx);
const REPEAT: Event =
    |it| it.submitter.repeat(vec![Batch::default()], &it.links.proxies, &mut it.cx);
const REPORT: Event = |it| {
    let (shard, replica, restriction) = (ShardId(0), it.cx.me, Restriction::All);
    let report = MemoryReport { shard, replica, measured_ms: 0, limit_bytes: 0, restriction };
    it.submitter.report_memory(&report, &mut it.cx);
};
const WAIT: Event = |it| {
    it.cx.now = it.cx.now + it.cx.patience();
    it.submitter.poll(&mut it.links, &mut it.cx);
};

#[test]
fn no_vote_goes_to_a_proxy_that_is_dead_or_cannot_get_it_chosen() {
    for (bad, good) in [(NodeId(1), NodeId(2)), (NodeId(2), NodeId(1))] {
        for is_dead in [true, false] {
            let mut it = Fixture::new(2);
            it.links.active = vec![bad];
            match is_dead {
                true => it.links.on_link_down(bad),
                false => it.links.proxies.set_onward(bad, Delay::Up(Duration::from_millis(60))),
            }
            for event in [FRESH, REPEAT, REPEAT, FRESH, FRESH, REPEAT] {
                assert_eq!(it.target_of(event), Some(good));
                REPORT(&mut it);
            }
        }
    }
}

#[test]
fn an_unlogged_batch_moves_once_if_its_proxy_fails_and_not_if_the_log_is_only_slow() {
    let mut it = Fixture::new(2);
    let first = it.target_of(FRESH).expect("it was sent");
    assert_eq!(it.target_of(WAIT), None);
    it.links.on_link_down(first);
    assert!(it.target_of(WAIT).is_some_and(|second| second != first));
    assert_eq!(it.target_of(WAIT), None);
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
    submitter.send(vec![Batch::default()], NodeId(1), &mut cx);
    let Some(Effect::Send(_, sent)) = cx.effects.pop() else { panic!("nothing was sent") };
    let Message::Proxy(ToProxy::Submit { ticket, .. }) = sent.message else { panic!("{sent:?}") };
    cx.now = cx.now + latency;
    submitter.on_logged(ticket, &cx);
    assert!(usual < latency && submitter.lateness.period(&cx) > latency);
    cx.now = cx.now + cx.patience() * 20;
    assert_eq!(submitter.lateness.period(&cx), usual);
}

#[test]
fn repeats_and_reports_each_come_to_every_proxy_whatever_happens_between_them() {
    for (sent, rival) in [(REPEAT, REPORT), (REPORT, REPEAT)] {
        let others = [FRESH, rival, |_| {}];
        let pairs = others.iter().flat_map(|first| others.map(|second| [*first, second]));
        for (between, count) in pairs.flat_map(|pair| (2..=5).map(move |count| (pair, count))) {
            let mut it = Fixture::new(count);
            let reached = (0..count).map(|_| {
                between.iter().for_each(|event| event(&mut it));
                it.target_of(sent).expect("it was sent")
            });
            assert_eq!(reached.collect::<BTreeSet<_>>().len(), count as usize);
        }
    }
}

#[test]
fn fresh_votes_go_to_an_active_proxy() {
    for active in [1, 2, 3].map(NodeId) {
        let mut it = Fixture::new(3);
        it.links.active = vec![active];
        (0..3).for_each(|_| assert_eq!(it.target_of(FRESH), Some(active)));
    }
}

#[test]
fn only_one_repeat_is_in_flight_until_it_is_logged_or_its_proxy_or_epoch_has_gone() {
    let ends: [fn(&mut Fixture, NodeId, Ticket); 3] = [
        |it, _, ticket| it.submitter.on_logged(ticket, &it.cx),
        |it, proxy, _| it.links.on_link_down(proxy),
        |it, _, _| it.submitter.on_membership(),
    ];
    let late: Event = |it| it.submitter.submit_late(Vec::new(), &it.links.proxies, &mut it.cx);
    for end in ends {
        let mut it = Fixture::new(2);
        FRESH(&mut it);
        assert_eq!(it.submitted_by(late), None, "a first copy holds nothing up");
        let (proxy, ticket) = it.submitted_by(REPEAT).expect("it was sent");
        WAIT(&mut it);
        assert_eq!(it.submitted_by(late), Some((proxy, ticket)));
        end(&mut it, proxy, ticket);
        assert_eq!(it.submitted_by(late), None);
    }
}

#[test]
fn large_votes_are_not_repeated_while_a_copy_may_be_on_the_link_or_in_a_long_queue() {
    let mut it = Fixture::new(1);
    let large = Batch { broadcast: vec![0; 100_000].into(), ..Batch::default() };
    it.submitter.repeat(vec![large], &it.links.proxies, &mut it.cx);
    it.cx.effects.clear();
    for _ in 0..50 {
        let (now, backlog) = (it.cx.now, it.cx.now.since(Default::default()));
        it.links.proxies.on_pong(NodeId(1), now, Delay::Up(backlog), &mut it.cx);
        WAIT(&mut it);
        it.submitter.submit_late(Vec::new(), &it.links.proxies, &mut it.cx);
    }
    let is_submit = |effect: &Effect| {
        matches!(effect, Effect::Send(_, Envelope { message: Message::Proxy(_), .. }))
    };
    assert!(!it.cx.effects.iter().any(is_submit) && it.submitter.unlogged.len() == 1);
}
