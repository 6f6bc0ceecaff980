//! Single links that stay cut, while a quorum and the relayed path still work.

use std::time::Duration;

use gridlog_protocol::peers::{Delay, OUT_OF_REACH};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::message::{Message, ToBatcher, ToLeader, ToProxy};
use gridlog_protocol::{Note, Role, Time};

use crate::harness::{Cluster, MAJORITY, Reply, Shape};

const SHORT: Shape = Shape { short_path: true, proxies_share_a_host: false, ..MAJORITY };

fn cut(c: &mut Cluster, these: &str, those: &str) {
    c.lose(&format!("{these} > {those}"));
    c.lose(&format!("{those} > {these}"));
}

/// Sends a write every 2 ms for so long, and returns how many milliseconds the slowest took.
fn slowest_write_ms(c: &mut Cluster, for_ms: u64) -> u64 {
    let client = c.connect("b1", 0);
    let (mut open, mut slowest) = (Vec::new(), 0);
    for now in 0.. {
        if now < for_ms && now % 2 == 0 {
            open.push((c.write_as(client, "x"), now));
        }
        c.run_ms(1);
        c.forget_sent();
        for (tag, sent) in open.extract_if(.., |&mut (tag, _)| c.reply(tag).is_some()) {
            assert!(matches!(c.reply(tag), Some(Reply::Result(_))), "a write was refused");
            slowest = slowest.max(now + 1 - sent);
        }
        assert!(open.first().is_none_or(|&(_, sent)| now - sent < 1000), "a write is stuck");
        if now >= for_ms && open.is_empty() {
            break;
        }
    }
    slowest
}

/// After half a second to notice the fault, no write may wait for a timeout.
fn assert_serves_promptly(c: &mut Cluster) {
    slowest_write_ms(c, 500);
    let slowest = slowest_write_ms(c, 3000);
    assert!(slowest <= 10, "a write took {slowest} ms");
}

fn warm(shape: Shape) -> Cluster {
    let mut c = Cluster::new(shape);
    (0..5).for_each(|_| c.commit("warm"));
    c
}

#[test]
fn writes_are_relayed_while_no_leader_can_reach_the_acceptors() {
    for (columns, acceptors) in [(1, "a"), (3, "a1,a2,a3"), (3, "a1,a2,a4,a5,a7,a8")] {
        let mut c = warm(Shape { columns, ..SHORT });
        cut(&mut c, "l", acceptors);
        assert_serves_promptly(&mut c);
    }
}

#[test]
fn one_dead_acceptor_and_one_cut_link_slow_no_write() {
    for other_end in ["l", "r"] {
        let mut c = warm(SHORT);
        c.crash("a2");
        cut(&mut c, "a1", other_end);
        assert_serves_promptly(&mut c);
    }
}

#[test]
fn the_short_path_is_used_again_once_the_link_is_back() {
    for other_end in ["l", "r"] {
        let mut c = warm(SHORT);
        cut(&mut c, "a1,a2", other_end);
        slowest_write_ms(&mut c, 1000);
        c.heal();
        slowest_write_ms(&mut c, 1500);
        c.after_tick();
        c.forget_sent();
        c.commit("short again");
        assert!(c.sent("p > a Accept").is_empty() && c.sent("p > r Confirmed").is_empty());
    }
}

#[test]
fn a_leader_that_cannot_reach_a_quorum_gives_way_to_one_that_can() {
    for short_path in [false, true] {
        let mut c = warm(Shape { short_path, leaders: 3, ..SHORT });
        cut(&mut c, "l1,l2", "a");
        slowest_write_ms(&mut c, 4000);
        assert_eq!(c.leader(), "l3");
        assert_serves_promptly(&mut c);
        assert_eq!(c.count("l3", Note::ElectionsWon), 1);
    }
}

#[test]
fn the_slots_in_flight_are_relayed_together_once_the_short_path_has_failed() {
    let mut c = warm(SHORT);
    cut(&mut c, "l", "a");
    let slowest = slowest_write_ms(&mut c, 200);
    assert!(slowest <= 100, "a write took {slowest} ms");
}

/// Runs a light load of writes through `b1` and reads through `b2`, and remembers what was sent.
fn run_load(c: &mut Cluster, for_ms: u64) {
    let (writer, reader) = (c.connect("b1", 0), c.connect("b2", 0));
    c.forget_sent();
    for _ in 0..for_ms / 10 {
        c.write_as(writer, "");
        c.read_as(reader);
        c.run_ms(10);
    }
}

#[test]
fn a_proxy_that_is_cut_off_from_a_replica_or_the_leaders_gets_no_work_until_that_ends() {
    for lost in ["p1 > r", "p1 > r2", "p1 > l", "l > p1"] {
        for proxies_share_a_host in [false, true] {
            let mut c = warm(Shape { proxies_share_a_host, ..SHORT });
            c.lose(lost);
            run_load(&mut c, 1500);
            run_load(&mut c, 1000);
            assert!(c.sent("b > p1 Submit").is_empty(), "with {lost} lost");

            c.heal();
            run_load(&mut c, 1000);
            run_load(&mut c, 200);
            assert_eq!(c.sent("b > p1 Submit").is_empty(), !proxies_share_a_host);
        }
    }
}

#[test]
fn on_slow_disks_a_proxy_that_is_cut_off_from_the_replicas_gets_no_ticks_either() {
    for sick in ["p1", "p2"] {
        let mut c = warm(SHORT);
        ["a1", "a2", "a3"].into_iter().for_each(|name| c.node(name).sync_ms = 1000);
        cut(&mut c, sick, "r");
        c.run_ms(8000);
        c.forget_sent();
        c.run_ms(3000);
        assert!(!c.sent("l > p Propose").is_empty());
        assert!(c.sent(&format!("l > {sick} Propose")).is_empty(), "{sick} got ticks");
    }
}

#[test]
fn a_dead_replica_counts_against_no_proxy_and_no_batcher() {
    let mut c = warm(SHORT);
    let changes = c.count("l1", Note::ActiveProxiesChanged);
    c.crash("r1");
    run_load(&mut c, 2000);
    assert_eq!(c.count("l1", Note::ActiveProxiesChanged), changes);
    assert_eq!(c.welcome("b1").distance, Duration::ZERO);
}

#[test]
fn a_leader_gives_way_to_one_that_reaches_more_proxies() {
    let mut c = warm(SHORT);
    cut(&mut c, "l1", "p2");
    // Only `p2` can take the batchers' writes, though `p1` looks well to the leader.
    cut(&mut c, "b", "p1");
    run_load(&mut c, 1000);
    assert_eq!(c.leader(), "l2");
    assert_serves_promptly(&mut c);
    assert_eq!(c.count("l2", Note::ElectionsWon), 1);
}

/// The leader changes once, and then stays.
fn assert_standby_takes_over(c: &mut Cluster, within_ms: u64) {
    c.run_ms(within_ms);
    assert!(c.leads("l2"), "the standby does not lead");
    let elections = ["l1", "l2"].map(|leader| c.count(leader, Note::ElectionsWon));
    assert_serves_promptly(c);
    c.run_ms(5000);
    assert_eq!(["l1", "l2"].map(|leader| c.count(leader, Note::ElectionsWon)), elections);
}

#[test]
fn a_leader_that_is_stranded_with_one_proxy_gives_way_to_a_standby_that_it_cannot_reach() {
    for (from_leader, from_proxy) in [
        ("l2,p2,b,u,r", "l2,p2,b,u,r"),
        ("l2,p2,b,u,r,a", "l2,p2,b,u,r"),
        // Each leader node has one proxy, and they differ only in the batchers.
        ("l2,p2", "l2,b"),
    ] {
        let mut c = warm(SHORT);
        cut(&mut c, "l1", from_leader);
        cut(&mut c, "p1", from_proxy);
        assert_standby_takes_over(&mut c, 1500);
    }
}

#[test]
fn a_stranded_leader_gives_way_to_a_standby_that_is_further_from_the_acceptors() {
    // In the second case it has every batcher, but cannot trim.
    for (these, those) in [("l1,p1", "l2,p2,b,u,r"), ("l1", "r")] {
        let mut c = warm(SHORT);
        c.delay("a > l2,p2", 20);
        cut(&mut c, these, those);
        c.run_ms(5000);
        assert!(c.leads("l2"), "with {these} cut from {those}");
        c.commit("x");
        c.run_ms(5000);
        assert_eq!(["l1", "l2"].map(|leader| c.count(leader, Note::ElectionsWon)), [1, 1]);
    }
}

/// `l2` reaches more than `l1`, and `l3` more than `l2`, but `l1` is much quicker than `l3`.
#[test]
fn three_leaders_do_not_hand_over_in_a_circle() {
    let mut c = warm(Shape { leaders: 3, proxies: 3, ..SHORT });
    cut(&mut c, "l1", "p2,p3");
    cut(&mut c, "l2", "p3");
    c.delay("a > l2", 8);
    c.delay("a > l3", 20);
    let elections = |c: &mut Cluster| ["l1", "l2", "l3"].map(|it| c.count(it, Note::ElectionsWon));
    c.run_ms(5000);
    let before = elections(&mut c);
    c.run_ms(10_000);
    assert_eq!(elections(&mut c), before);
    c.commit("x");
}

/// Each leader reaches one more proxy than the last, and these nodes' messages take longer to reach it.
fn assert_leaders_settle(senders: &str, delays_ms: &[u64]) {
    let leaders = delays_ms.len();
    let mut c = warm(Shape { leaders, proxies: leaders, ..SHORT });
    for (n, &ms) in (1..).zip(delays_ms) {
        (n + 1..=leaders).for_each(|proxy| cut(&mut c, &format!("l{n}"), &format!("p{proxy}")));
        if ms > 0 {
            c.delay(&format!("{senders} > l{n}"), ms);
        }
    }
    let elections = |c: &mut Cluster| -> u64 {
        (1..=leaders).map(|n| c.count(&format!("l{n}"), Note::ElectionsWon)).sum()
    };
    c.run_ms(5000);
    let before = elections(&mut c);
    c.run_ms(10_000);
    c.commit("x");
    assert_eq!(elections(&mut c), before, "with {senders} delayed by {delays_ms:?}");
}

#[test]
fn three_leaders_do_not_circle_when_the_slow_ones_are_far_from_the_proxies_too() {
    assert_leaders_settle("a,p", &[0, 8, 20]);
}

#[test]
fn four_leaders_do_not_hand_over_in_a_circle() {
    assert_leaders_settle("a", &[0, 8, 20, 45]);
}

#[test]
fn leaders_settle_on_either_side_of_the_limit_between_two_classes_of_speed() {
    for delays_ms in [[0, 10, 11], [3, 11, 40], [9, 30, 41]] {
        assert_leaders_settle("a,p", &delays_ms);
    }
}

/// To the patient `l1`, the other is as quick and reaches more. To `l2`, the first is much quicker.
#[test]
fn leaders_with_different_timeouts_do_not_hand_over_to_each_other_for_ever() {
    let mut c = warm(SHORT);
    c.settings.patience *= 3;
    c.start("l1");
    cut(&mut c, "l1", "p2");
    c.delay("a > l2", 20);
    let elections = |c: &mut Cluster| ["l1", "l2"].map(|it| c.count(it, Note::ElectionsWon));
    c.run_ms(5000);
    let before = elections(&mut c);
    c.run_ms(10_000);
    assert_eq!(elections(&mut c), before);
    c.commit("x");
}

#[test]
fn a_leader_whose_only_proxy_reaches_no_replica_gives_way_even_to_a_slower_standby() {
    let mut c = warm(SHORT);
    c.delay("a > l2", 12);
    cut(&mut c, "l1", "p2");
    cut(&mut c, "p1", "r,l2");
    assert_standby_takes_over(&mut c, 3000);
}

#[test]
fn a_leader_whose_only_proxy_has_no_batcher_gives_way() {
    let mut c = warm(SHORT);
    cut(&mut c, "l1", "p2");
    cut(&mut c, "p1", "l2,b");
    assert_standby_takes_over(&mut c, 1500);
}

#[test]
fn a_leader_that_hears_too_few_replicas_to_trim_gives_way() {
    for others in ["r", "r4", "r,l2"] {
        let mut c = warm(Shape { shards: 2, ..SHORT });
        cut(&mut c, "l1", others);
        assert_standby_takes_over(&mut c, 5000);
        let durable = ["r1", "r2", "r3", "r4"].map(|replica| c.checkpoint(replica))[0];
        c.run_ms(1500);
        assert_eq!(c.acceptor("a1").trimmed, durable, "with l1 cut from {others}");
    }
}

#[test]
fn a_leader_stays_if_its_standby_would_do_no_better() {
    for cuts in [
        &[("l1", "l2")][..],
        &[("l", "r1")],
        &[("l1", "l2,r1"), ("l2", "r2")],
        &[("l1", "l2,p1"), ("l2", "p2")],
    ] {
        let mut c = warm(SHORT);
        cuts.iter().for_each(|(these, those)| cut(&mut c, these, those));
        c.run_ms(10_000);
        assert_eq!(c.count("l2", Note::ElectionsWon), 0, "with {cuts:?} cut");
    }
}

#[test]
fn a_replica_that_returns_and_reports_to_the_standby_first_causes_no_election() {
    let mut c = warm(SHORT);
    c.isolate("r1");
    c.run_ms(3000);
    c.heal();
    c.lose("r1 > l1");
    c.run_ms(1000);
    c.heal();
    c.run_ms(5000);
    assert_eq!(c.count("l2", Note::ElectionsWon), 0);
}

#[test]
fn proxies_ignore_a_leader_that_does_not_know_that_it_was_replaced() {
    let mut c = warm(SHORT);
    c.lose("* > l1");
    run_load(&mut c, 1500);
    assert!(c.leads("l1") && c.leads("l2"));
    c.next("l1 > p1 LeaderPing");
    let stale = c.sent("l1 > p1 LeaderPing").pop().expect("just sent");
    c.deliver(stale);
    let ping =
        ToProxy::Ping { asker: Role::Batcher, sent: Time(0), usage: Vec::new(), is_in_touch: true };
    c.inject("b1", "p1", Message::Proxy(ping));
    let pong = c.sent("p1 > b1 Pong").pop().expect("it answers at once");
    assert!(matches!(
        pong.message(),
        Message::Batcher(ToBatcher::Pong { onward: Delay::ZERO, .. })
    ));
}

#[test]
fn a_replica_that_is_cut_off_from_the_log_or_from_the_unbatcher_gets_no_reads() {
    for lost in ["p > r1", "a > r1", "r1 > u1"] {
        let mut c = warm(SHORT);
        c.lose(lost);
        run_load(&mut c, 1000);
        run_load(&mut c, 1000);
        assert!(c.sent("b2 > r1 Read").is_empty(), "with {lost} lost");
    }
}

#[test]
fn a_replica_that_can_submit_no_votes_is_worse_than_any_backlog_of_its_peers() {
    let mut c = warm(SHORT);
    c.lose("r1 > p");
    c.run_ms(1000);
    let pong = c.next("r1 > b1 Pong");
    assert!(matches!(
        pong.message(),
        Message::Batcher(ToBatcher::Pong { onward: Delay::CutOff, .. })
    ));
}

#[test]
fn even_an_idle_batcher_tells_its_clients_that_it_is_cut_off_from_a_part_that_they_need() {
    for lost in ["b1 > a1,a2", "b1 > p", "r3,r4 > b1"] {
        let mut c = warm(Shape { shards: 2, ..SHORT });
        c.lose(lost);
        c.run_ms(600);
        assert_eq!(["b1", "b2"].map(|it| c.welcome(it).distance), [OUT_OF_REACH, Duration::ZERO]);
        c.heal();
        c.run_ms(600);
        assert_eq!(c.welcome("b1").distance, Duration::ZERO, "after {lost} was lost");
    }
}

#[test]
fn a_batcher_tells_its_clients_when_it_is_their_unbatcher_that_a_shard_cannot_reach() {
    let mut c = warm(Shape { shards: 2, ..SHORT });
    c.lose("r3,r4 > u1");
    c.run_ms(1000);
    let welcome = c.welcome("b1");
    assert_eq!(welcome.distance, Duration::ZERO);
    assert!(welcome.distance_with_unbatcher >= OUT_OF_REACH);
}

#[test]
fn the_time_that_it_takes_to_notice_a_frozen_shard_counts_towards_its_second() {
    let mut c = warm(SHORT);
    c.hold("* > r");
    run_load(&mut c, 1075);
    let late = c.write("x");
    c.run_ms(5);
    assert_eq!(c.reply(late), Some(Reply::Refused(Refusal::Unavailable)));
}

#[test]
fn a_shard_that_is_silent_for_less_than_a_second_has_no_request_refused() {
    let mut c = warm(SHORT);
    c.hold("* > r");
    run_load(&mut c, 900);
    let (write, read) = (c.write("x"), c.read());
    c.run_ms(50);
    assert_eq!([write, read].map(|it| c.reply(it)), [None, None]);

    c.run_ms(500);
    let late = c.read();
    assert_eq!(c.wait_for(late), Reply::Refused(Refusal::Unavailable));
}

#[test]
fn leaders_that_cannot_reach_each_other_do_not_depose_each_other_on_slow_disks() {
    for sync_ms in [100, 300, 1000, 2500] {
        let mut c = warm(SHORT);
        ["a1", "a2", "a3"].into_iter().for_each(|name| c.node(name).sync_ms = sync_ms);
        c.run_ms(sync_ms * 4);
        cut(&mut c, "l1,p1", "l2,p2,b,u,r");
        c.run_ms(2000 + sync_ms * 12);
        let elections = c.count("l1", Note::ElectionsWon) + c.count("l2", Note::ElectionsWon);
        assert!(
            c.leads("l2") && elections <= 3,
            "{elections} elections with syncs of {sync_ms} ms"
        );
    }
}

/// `l2`, `p2`, `a2` and `a3` reach each other and every batcher and replica, but not `l1`.
fn assert_l2_leads_despite(mut c: Cluster, lost: &[&str]) {
    cut(&mut c, "l1", "l2");
    lost.iter().for_each(|link| c.lose(link));
    c.run_ms(10_000);
    assert!(c.leads("l2"));
}

/// The ticks reach `a1` through `p1`, but the standby's pings cannot go back that way.
#[test]
fn a_stranded_leader_gives_way_though_an_acceptor_hears_it_over_a_one_way_link() {
    assert_l2_leads_despite(warm(MAJORITY), &["p2 > l1", "p1 > b,r", "b,r > p1", "a1 > p1"]);
}

/// `l1` can neither open its term nor take another ballot, and only `a1` hears it.
#[test]
fn a_new_leader_that_has_lost_its_quorum_gives_way_to_a_standby_that_it_cannot_reach() {
    let mut c = warm(MAJORITY);
    c.lose("p > a Accept");
    c.inject("l2", "l1", Message::Leader(ToLeader::TakeOver));
    c.run_ms(20);
    c.heal();
    assert_l2_leads_despite(c, &["l1 > a2,a3", "p1 > a1,a3", "a1 > p"]);
}

/// Each leader has one proxy. That of `l1` hears the batchers, but they do not hear it.
#[test]
fn a_leader_gives_way_if_no_batcher_hears_its_only_proxy() {
    let mut c = warm(MAJORITY);
    ["p2 > l1", "l2 > p1", "p1 > b"].into_iter().for_each(|link| c.lose(link));
    c.run_ms(10_000);
    assert!(c.leads("l2"));
}

/// With more than three proxies, a batcher that gets nothing logged keeps turning to others.
#[test]
fn a_batcher_that_has_only_just_turned_to_a_proxy_does_not_say_that_it_hears_it() {
    let mut c = warm(Shape { proxies: 7, ..SHORT });
    cut(&mut c, "l1", "p7");
    cut(&mut c, "l2", "p1,p2,p3,p4,p5,p6");
    c.lose("p1,p2,p3,p4,p5,p6 > b");
    c.write("x");
    c.run_ms(2000);
    assert!(c.leads("l2"));
    c.commit("y");
    assert_standby_takes_over(&mut c, 0);
}

#[test]
fn a_leader_gives_way_if_no_large_batch_reaches_its_only_proxy() {
    let mut c = warm(SHORT);
    cut(&mut c, "l1", "p2");
    cut(&mut c, "l2", "p1");
    c.drop_large_packets(&["b1", "b2"], &["p1"]);
    let writes =
        ["b1", "b2"].map(|it| c.connect(it, 0)).map(|it| c.write_as(it, &"x".repeat(8000)));
    assert_standby_takes_over(&mut c, 2000);
    writes.into_iter().for_each(|write| _ = c.result(write));
}

/// The link that is in use lags, and the other passes its trials for as long as it is idle.
#[test]
fn leaders_do_not_take_turns_because_the_links_to_their_proxies_are_full() {
    let mut c = warm(SHORT);
    cut(&mut c, "l1", "p2");
    cut(&mut c, "l2", "p1");
    ["b > p1", "b > p2"].into_iter().for_each(|link| c.narrow(link, 2500));
    let (clients, text) = (["b1", "b2"].map(|it| c.connect(it, 0)), "x".repeat(60_000));
    for _ in 0..400 {
        clients.into_iter().for_each(|client| _ = c.write_as(client, &text));
        c.forget_sent();
        c.run_ms(20);
    }
    assert!(c.count("b1", Note::LinksLagged) > 0);
    assert_eq!(c.count("l2", Note::ElectionsWon), 0);
}

#[test]
fn on_slow_disks_a_proxy_that_is_cut_off_from_the_replicas_gets_no_batches() {
    for sick in ["p1", "p2"] {
        let mut c = warm(Shape { proxies_share_a_host: true, ..SHORT });
        ["a1", "a2", "a3"].into_iter().for_each(|name| c.node(name).sync_ms = 700);
        run_load(&mut c, 4000);
        cut(&mut c, sick, "r");
        run_load(&mut c, 5000);
        run_load(&mut c, 3000);
        assert!(!c.sent("b > p Submit").is_empty());
        assert!(c.sent(&format!("b > {sick} Submit")).is_empty(), "{sick} got batches");
    }
}

/// How many of 50 reads are answered under load, after `ms` with both links cut.
fn reads_beside_crossed_cuts(sync_ms: u64, ms: u64) -> usize {
    reads_beside_cuts(&[("p1", "r1"), ("p2", "r2")], sync_ms, ms, 6000)
}

/// The same with any `cuts`. The last read has `wait_ms` to be answered.
fn reads_beside_cuts(cuts: &[(&str, &str)], sync_ms: u64, ms: u64, wait_ms: u64) -> usize {
    let mut c = warm(SHORT);
    ["a1", "a2", "a3"].into_iter().for_each(|name| c.node(name).sync_ms = sync_ms);
    run_load(&mut c, 4000);
    cuts.iter().for_each(|(these, those)| cut(&mut c, these, those));
    run_load(&mut c, ms);
    let read = |_| {
        run_load(&mut c, 40);
        c.read()
    };
    let reads: Vec<_> = (0..50).map(read).collect();
    run_load(&mut c, wait_ms);
    reads.into_iter().filter(|&it| matches!(c.reply(it), Some(Reply::Result(_)))).count()
}

#[test]
fn reads_are_served_though_each_proxy_is_cut_from_another_replica() {
    assert_eq!(reads_beside_crossed_cuts(50, 5000), 50);
}

#[test]
fn on_slow_disks_reads_are_served_though_each_proxy_is_cut_from_another_replica() {
    assert_eq!(reads_beside_crossed_cuts(700, 10_000), 50);
}

/// The reads wait for no sync, so flow control does not take the replicas for overloaded either.
#[test]
fn replicas_that_must_fetch_their_slots_serve_reads_however_slow_the_disks_are() {
    for cuts in [&[("p1", "r1"), ("p2", "r2")][..], &[("b", "p2"), ("p1", "r")], &[("p", "r")]] {
        for sync_ms in [300, 400, 1000, 2500] {
            let answered = reads_beside_cuts(cuts, sync_ms, 2000 + sync_ms * 2, 200);
            assert_eq!(answered, 50, "with {cuts:?} cut and syncs of {sync_ms} ms");
        }
    }
}

/// The new leader's promises, the votes that it recovers and the write each wait for the disks in turn.
#[test]
#[should_panic(expected = "failover-takes-several-syncs")]
fn on_slow_disks_a_write_is_held_up_by_a_failover_for_only_two_seconds() {
    let mut c = warm(SHORT);
    ["a1", "a2", "a3"].into_iter().for_each(|name| c.node(name).sync_ms = 700);
    run_load(&mut c, 4000);
    let is_answered_within = |c: &mut Cluster, ms| {
        let write = c.write("x");
        run_load(c, ms);
        matches!(c.reply(write), Some(Reply::Result(_)))
    };
    assert!(is_answered_within(&mut c, 1500));
    c.isolate("l1");
    let is_in_time = is_answered_within(&mut c, 1500 + 2000);
    c.commit("the standby has taken over");
    assert!(is_in_time, "failover-takes-several-syncs");
}
