//! Relays, gathered watermarks and home replicas. Whichever of them fails costs only time.

use std::collections::BTreeSet;
use std::time::Duration;

use gridlog_protocol::peers::Distance;
use gridlog_protocol::wire::fan_out::FanOut;
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::message::{Message, ToBatcher, ToLeader, ToProxy};
use gridlog_protocol::{Epoch, LogId, Note, Slot};

use crate::harness::{Cluster, MAJORITY, Reply, Sent, Shape};

/// Shard 0 has `r1` and `r2`, and shard 1 has `r3` and `r4`. `r1` is the relay of `r3`, and `r4` that of
/// `r2`. In shard 0, `r1` is the home of `b1`, and `r2` that of `b2`.
const LARGE: Shape = Shape { shards: 2, short_path: true, plays_large: true, ..MAJORITY };

/// Keeps every proxy and acceptor sending.
fn write_for_ms(c: &mut Cluster, ms: u64, text: &str) {
    for _ in 0..ms / 10 {
        c.write(text);
        c.run_ms(10);
    }
}

/// The replica keeps up with `r4`, and fetches nothing.
#[track_caller]
fn assert_is_fed(c: &mut Cluster, replica: &str, text: &str) {
    let fetched = c.count(replica, Note::SlotsFetched);
    write_for_ms(c, 300, text);
    let last = c.applied("r4");
    c.run_ms(12);
    assert!(c.applied(replica) >= last);
    assert_eq!(c.count(replica, Note::SlotsFetched), fetched);
}

#[track_caller]
fn read_within_ms(c: &mut Cluster, ms: u64) -> String {
    let read = c.read();
    c.run_ms(ms);
    assert!(c.reply(read).is_some(), "the read took over {ms} ms");
    c.result(read)
}

#[test]
fn proxies_and_acceptors_send_the_log_only_to_relays() {
    let mut c = Cluster::new(LARGE);
    assert_is_fed(&mut c, "r3", "x");
    assert!(c.sent("p,a > r Payload,Voted,Chosen").is_empty());
    assert!(c.sent("p,a > r2,r3 Forward").is_empty());
}

#[test]
fn a_replica_counts_forwarded_votes_by_their_origin() {
    let mut c = Cluster::new(LARGE);
    c.lose("* > a2,a3 Assign,Accept");
    let before = c.applied("r4").max(c.applied("r2")).next();
    c.write("x");
    c.run_ms(15);
    c.sent("a1 > r4 Forward").into_iter().for_each(|vote| c.deliver(vote));
    c.run_ms(15);
    assert!(c.applied("r2") <= before && c.writes("r2").is_empty());
}

#[test]
fn forwarded_votes_of_another_log_or_epoch_do_not_count() {
    for is_other_log in [true, false] {
        let mut c = Cluster::new(LARGE);
        // A proxy's first slot is relayed, and a chosen value names its own epoch.
        write_for_ms(&mut c, 40, "earlier");
        c.run_ms(15);
        c.hold("r4 > r2 Forwarded");
        c.commit("x");
        c.run_ms(2);
        for mut sent in c.sent("r4 > r2 Forwarded") {
            let Message::FanOut(FanOut::Forwarded(all)) = &mut sent.envelope.message else {
                panic!()
            };
            match is_other_log {
                true => all.iter_mut().for_each(|it| it.log = Some(LogId(7))),
                false => all.iter_mut().for_each(|it| it.epoch = Epoch(7)),
            }
            c.deliver(sent);
        }
        assert_eq!(c.writes("r2").last().unwrap(), "earlier");
        c.release("r4 > r2 Forwarded");
        assert_eq!(c.writes("r2").last().unwrap(), "x");
    }
}

#[test]
fn a_relay_that_is_silent_is_replaced_until_it_is_back() {
    let mut c = Cluster::new(Shape { shards: 3, ..LARGE });
    c.isolate("r1");
    write_for_ms(&mut c, 400, "x");
    assert_is_fed(&mut c, "r5", "x");
    assert!(!c.sent("r3 > r5 Forwarded").is_empty());

    c.heal();
    write_for_ms(&mut c, 1500, "x");
    c.forget_sent();
    assert_is_fed(&mut c, "r5", "x");
    assert!(c.sent("p,a > r3 Forward").is_empty() && c.sent("p,a > r Payload,Voted").is_empty());
}

#[test]
fn a_relay_whose_connections_fail_is_replaced_at_once() {
    let mut c = Cluster::new(LARGE);
    write_for_ms(&mut c, 100, "x");
    c.run_ms(12);
    c.crash("r1");
    let relay = c.id("r1");
    ["p1", "p2", "a1", "a2", "a3"].into_iter().for_each(|it| c.host(it).on_link_down(relay));
    assert_is_fed(&mut c, "r3", "x");
}

#[test]
fn a_replica_that_its_relay_cannot_reach_is_sent_the_log_directly() {
    let mut c = Cluster::new(LARGE);
    c.lose("r4 > r2");
    write_for_ms(&mut c, 900, "x");
    (0..5).for_each(|_| assert_is_fed(&mut c, "r2", "x"));
}

#[test]
fn a_relays_link_that_loses_only_large_messages_is_avoided_for_ever_longer() {
    for (from, to) in [(&["p1", "p2"][..], "r4"), (&["r4"], "r2")] {
        let (mut c, large) = (Cluster::new(LARGE), "x".repeat(2000));
        c.drop_large_packets(from, &[to]);
        write_for_ms(&mut c, 3000, &large);
        let before = (c.count("r2", Note::SlotsFetched), c.applied("r2"));
        write_for_ms(&mut c, 5000, &large);
        let fetched = c.count("r2", Note::SlotsFetched) - before.0;
        let applied = c.applied("r2").since(before.1);
        assert!(applied > 450 && fetched < applied / 3, "{fetched} of {applied}");
    }
}

#[test]
fn a_relay_holds_slots_that_no_request_waits_for_until_a_read_does() {
    let mut c = Cluster::new(LARGE);
    let elsewhere = c.connect("b1", 1);
    for _ in 0..50 {
        c.write_as(elsewhere, "x");
        c.run_ms(2);
    }
    assert!(c.sent("r4 > r2 Forwarded").len() <= 11 && c.sent("r1 > r3 Forwarded").len() >= 50);

    c.next("r4 > r2 Forwarded");
    let write = c.write_as(elsewhere, "x");
    c.result(write);
    assert!(c.applied("r2") < c.applied("r4"));
    read_within_ms(&mut c, 3);
}

#[test]
fn replicas_and_sidecars_learn_of_a_change_without_the_leaders() {
    let mut c = Cluster::new(Shape { has_sidecar: true, ..LARGE });
    c.reconfigure(|_| {}).unwrap();
    c.commit("x");
    assert_eq!(read_within_ms(&mut c, 3), "x");
    c.run_ms(2000);
    for node in ["r1", "r2", "r3", "r4", "b2"] {
        assert_eq!(c.host(node).cx.membership.epoch, Epoch(1));
    }
    assert!(c.sent("l > r,b2 Membership").is_empty() && c.sent("r > l,a Membership").is_empty());
}

#[test]
fn batchers_that_ask_together_share_one_round_of_questions() {
    let mut c = Cluster::new(Shape { proxies: 1, ..LARGE });
    let reads = ["b1", "b2"].map(|batcher| {
        let client = c.connect(batcher, 0);
        c.read_as(client)
    });
    reads.into_iter().for_each(|read| assert_eq!(c.result(read), ""));
    assert_eq!((c.sent("b > a Watermark").len(), c.sent("p > a1 Watermark").len()), (0, 1));
}

#[test]
fn a_batcher_never_joins_a_proxys_round_that_is_under_way() {
    let mut c = Cluster::new(Shape { proxies: 1, ..LARGE });
    c.commit("old");
    c.run_ms(2);
    c.lose("p,a,r > r2");
    c.hold("a > p1 Watermark");
    let early = c.connect("b1", 0);
    c.read_as(early);
    c.run_ms(1);
    let old_watermarks = c.sent("a > p1 Watermark");
    c.commit("new");

    // The question and the old answers reach the proxy in one round of its events.
    c.hold("b2 > p1 Gather");
    let late = c.read();
    let question = c.next("b2 > p1 Gather");
    for sent in [question].into_iter().chain(old_watermarks) {
        let from = c.id(&sent.from);
        c.host("p1").on_message(from, sent.envelope);
    }
    c.run_ms(1);
    c.heal();
    assert_eq!(c.result(late), "new");
}

#[test]
fn a_watermark_that_was_gathered_in_a_past_epoch_is_not_used() {
    let mut c = Cluster::new(LARGE);
    c.reconfigure(|_| {}).unwrap();
    c.commit("x");
    c.hold("b2 > p Gather");
    c.read();
    let mut envelope = c.next("b2 > p Gather").envelope;
    let Message::Proxy(ToProxy::Gather { ticket }) = envelope.message else { panic!() };
    envelope.message = Message::Batcher(ToBatcher::Gathered { ticket, watermark: Slot(1) });
    for (epoch, reads_sent) in [(0, 0), (1, 1)] {
        envelope.epoch = Epoch(epoch);
        c.deliver(Sent::new("p1", "b2", envelope.clone()));
        assert_eq!(c.sent("b2 > r Read").len(), reads_sent);
    }
}

#[test]
fn a_proxy_that_cannot_gather_delays_only_one_read() {
    let mut c = Cluster::new(LARGE);
    c.contents();
    let proxy = c.sent("p > b2 Gathered").remove(0).from;
    c.lose(&format!("a > {proxy} Watermark"));
    read_within_ms(&mut c, 15);
    read_within_ms(&mut c, 3);
}

#[test]
fn reads_need_no_proxy_and_go_back_to_one_that_returns() {
    let mut c = Cluster::new(LARGE);
    c.commit("x");
    c.crash("p1");
    c.crash("p2");
    assert_eq!(read_within_ms(&mut c, 110), "x");
    assert_eq!(read_within_ms(&mut c, 3), "x");

    c.start("p1");
    c.run_ms(1000);
    read_within_ms(&mut c, 3);
    c.forget_sent();
    read_within_ms(&mut c, 3);
    assert!(c.sent("b2 > a Watermark").is_empty());
}

#[test]
fn a_batcher_talks_only_to_the_homes_of_the_shards_that_it_uses() {
    let mut c = Cluster::new(LARGE);
    c.run_ms(3000);
    assert!(c.sent("b > r").is_empty());
    (0..100).for_each(|_| _ = read_within_ms(&mut c, 5));
    assert!(c.sent("b > r").iter().all(|it| it.matches("b2 > r2 Read,Report")));
    assert!(c.sent("r > b").iter().all(|it| it.message().is_bulky()));
}

#[test]
fn a_home_that_is_silent_is_passed_over_until_it_is_well_again() {
    let mut c = Cluster::new(LARGE);
    c.lose("b2 > r2");
    (0..10).for_each(|_| _ = read_within_ms(&mut c, 10));
    c.forget_sent();
    (0..100).for_each(|_| _ = read_within_ms(&mut c, 3));
    assert!(c.sent("b2 > r2 Read").is_empty());

    c.heal();
    (0..300).for_each(|_| _ = read_within_ms(&mut c, 10));
    c.forget_sent();
    (0..20).for_each(|_| _ = read_within_ms(&mut c, 10));
    assert!(c.sent("b2 > r1").is_empty());
}

#[test]
fn a_dead_shard_is_refused_about_a_second_after_it_is_first_used() {
    let mut c = Cluster::new(LARGE);
    c.isolate("r1,r2");
    c.run_ms(2000);
    c.read();
    c.run_ms(1100);
    let read = c.read();
    c.run_ms(1);
    assert_eq!(c.reply(read), Some(Reply::Refused(Refusal::Unavailable)));
    c.heal();
    assert_eq!(c.contents(), "");
}

/// Each pong names the active proxies, so a ping for each change of those would multiply.
#[test]
fn proxies_that_disagree_cause_no_storm_of_pings_while_a_pong_is_overdue() {
    let mut c = Cluster::new(LARGE);
    c.lose("b1 > p2 Ping");
    c.next("b1 > p2 Ping");
    c.next("b1 > p2 Ping");
    c.forget_sent();
    for proxy in ["p1", "p2"].repeat(10) {
        let active = ToBatcher::ActiveProxies(vec![c.id(proxy)]);
        c.inject(proxy, "b1", Message::Batcher(active));
    }
    assert_eq!(c.sent("b1 > p Ping").len(), 0);
}

#[test]
fn a_batcher_keeps_its_other_proxies_when_one_ceases_to_be_active() {
    let mut c = Cluster::new(Shape { proxies: 8, ..LARGE });
    let all = Vec::from_iter((1..=8).map(|number| format!("p{number}")));
    let mut pinged_without = |spare: &str| {
        let active = all.iter().filter(|&it| it != spare).map(|it| c.id(it)).collect();
        c.inject("p1", "b2", Message::Batcher(ToBatcher::ActiveProxies(active)));
        c.forget_sent();
        c.run_ms(300);
        BTreeSet::from_iter(c.sent("b2 > p Ping").into_iter().map(|it| it.to))
    };
    let before = pinged_without("");
    assert_eq!(before.len(), 3);
    for spare in &all {
        assert!(before.difference(&pinged_without(spare)).all(|it| it == spare), "{spare}");
    }
}

#[test]
fn a_proxy_counts_as_reaching_every_replica_whose_group_it_reaches() {
    for (silent, replicas) in [("r3", 4), ("r1,r3", 2)] {
        let mut c = Cluster::new(LARGE);
        c.lose(&format!("{silent} > p1"));
        c.run_ms(1000);
        let pong = c.next("p1 > l1 ProxyPong");
        let Message::Leader(ToLeader::ProxyPong { reach, .. }) = pong.message() else { panic!() };
        assert_eq!(reach.replicas, replicas);
    }
}

#[test]
fn a_replica_whose_reads_keep_waiting_seldom_asks_its_relay_to_hurry() {
    let mut c = Cluster::new(LARGE);
    let elsewhere = c.connect("b1", 1);
    for _ in 0..200 {
        let write = c.write_as(elsewhere, "x");
        c.result(write);
        read_within_ms(&mut c, 3);
    }
    assert!((1..15).contains(&c.sent("r2 > r4 Hurry").len()));
}

/// Reads through `b2`, whether or not the answers arrive.
fn read_for_ms(c: &mut Cluster, ms: u64) {
    for _ in 0..ms / 10 {
        c.read();
        c.run_ms(10);
    }
}

/// `r2` and `r3` are both homes of `b2`, as if they shared a host.
#[test]
fn reads_go_round_homes_that_are_cut_from_any_one_role() {
    for others in ["u", "b", "p", "a", "l", "r1,r4", "p,a,r1,r4"] {
        let (out, back) = (format!("r2,r3 > {others}"), format!("{others} > r2,r3"));
        for lost in [&[&out][..], &[&back], &[&out, &back]] {
            let mut c = Cluster::new(LARGE);
            read_for_ms(&mut c, 500);
            lost.iter().for_each(|it| c.lose(it));
            read_for_ms(&mut c, 2000);
            for _ in 0..100 {
                let read = c.read();
                c.run_ms(50);
                assert_eq!(c.reply(read), Some(Reply::Result("".into())), "with {lost:?} lost");
            }
        }
    }
}

#[test]
fn an_unbatcher_that_no_replica_reaches_moves_no_reads_until_one_does() {
    let mut c = Cluster::new(LARGE);
    c.lose("r > u1");
    read_for_ms(&mut c, 2000);
    c.forget_sent();
    read_for_ms(&mut c, 5000);
    assert!(c.sent("b2 > r1 Read").is_empty());

    c.heal();
    c.lose("r2 > u1");
    read_for_ms(&mut c, 1000);
    (0..100).for_each(|_| _ = read_within_ms(&mut c, 10));
}

#[test]
fn a_relay_behind_a_slow_link_is_passed_over_for_as_long_as_that_lasts() {
    for delay_ms in [140, 250, 600] {
        let mut c = Cluster::new(LARGE);
        write_for_ms(&mut c, 500, "x");
        c.delay("p,a > r1", delay_ms);
        write_for_ms(&mut c, 2000, "x");
        for _ in 0..500 {
            let last = c.applied("r4");
            write_for_ms(&mut c, 20, "x");
            assert!(c.applied("r3") >= last, "with a delay of {delay_ms} ms");
        }
    }
}

/// `b2` is a sidecar, whose clients use only shard 0. `b1` is idle.
fn with_a_sidecar(shards: u16) -> Cluster {
    let mut c = Cluster::new(Shape { has_sidecar: true, shards, ..LARGE });
    c.run_ms(1000);
    c
}

/// Whether the sidecar's clients would move to `b1`.
fn is_sidecar_left(c: &mut Cluster) -> bool {
    let [other, own] = ["b1", "b2"].map(|it| Distance::from(c.welcome(it).distance));
    own.is_much_further_than(other, Duration::from_millis(25))
}

#[test]
fn a_shard_that_is_down_for_all_batchers_never_sends_a_sidecars_clients_away() {
    for lost in ["* > r1,r2", "* > r1,r2,r3,r4"] {
        let mut c = with_a_sidecar(5);
        c.lose(lost);
        for _ in 0..100 {
            read_for_ms(&mut c, 100);
            assert!(!is_sidecar_left(&mut c), "with {lost} lost");
        }
    }
}

#[test]
fn clients_leave_a_sidecar_that_is_cut_from_their_shard_although_another_is_down_for_all() {
    for plays_large in [true, false] {
        let mut c = Cluster::new(Shape { has_sidecar: true, shards: 5, plays_large, ..LARGE });
        c.lose("* > r3,r4");
        read_for_ms(&mut c, 5000);
        assert!(!is_sidecar_left(&mut c));
        c.lose("b2 > r1,r2");
        read_for_ms(&mut c, 4500);
        assert!(is_sidecar_left(&mut c), "{plays_large}");
    }
}

#[test]
fn clients_leave_a_sidecar_that_is_far_from_the_log_although_a_shard_is_down_for_all() {
    // A slow link stretches all the sidecar's timeouts.
    for (is_cut, within_ms) in [(true, 2500), (false, 30_000)] {
        let mut c = with_a_sidecar(3);
        c.lose("* > r3,r4");
        read_for_ms(&mut c, 5000);
        if is_cut {
            c.lose("b2 > p")
        } else {
            c.delay("b2 > p", 200)
        }
        read_for_ms(&mut c, within_ms);
        assert!(is_sidecar_left(&mut c), "{is_cut}: {:?}", c.welcome("b2").distance);
    }
}
