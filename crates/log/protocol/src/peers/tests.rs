use std::time::Duration;

use super::{Delay, Pool};
use crate::testing::two_proxies;
use crate::wire::message::Message;
use crate::{Context, Effect, NodeId};

#[test]
fn one_slow_answer_moves_no_work_unless_it_is_the_first_of_a_peer_that_was_down() {
    let (mut cx, peers) = (two_proxies(), [NodeId(1), NodeId(2)]);
    for was_down in [false, true] {
        let mut pool = Pool::new(peers, 1, &cx);
        peers.into_iter().for_each(|peer| pool.on_pong(peer, cx.now, Delay::ZERO, &mut cx));
        if was_down {
            pool.on_link_down(peers[0]);
        }
        pool.on_pong(peers[0], cx.now, Delay::Up(Duration::from_secs(1)), &mut cx);
        assert_eq!(pool.keeps_up(peers[0], &cx), !was_down);
    }
}

#[test]
fn a_peer_whose_answers_cannot_leave_is_stuck_beside_one_whose_can() {
    let (mut cx, peers) = (two_proxies(), [NodeId(1), NodeId(2)]);
    let mut pool = Pool::new(peers, 1, &cx);
    for peer in peers {
        pool.on_pong(peer, cx.now, Delay::ZERO, &mut cx);
        pool.on_finished(peer, cx.now);
    }
    pool.set_onward(peers[0], Delay::Up(Duration::from_secs(1)));
    assert_eq!(Vec::from_iter(pool.stuck(&cx)), [peers[0]]);
    pool.set_onward(peers[1], Delay::Up(Duration::from_secs(1)));
    assert_eq!(pool.stuck(&cx).count(), 0);
}

const THREE: [NodeId; 3] = [NodeId(11), NodeId(12), NodeId(13)];

/// A node of a large cluster, with a pool whose peers each have many links.
fn one_of_many() -> (Pool, Context) {
    let mut cx = two_proxies();
    cx.settings.fan_out = 0;
    (Pool::new(THREE, 500, &cx), cx)
}

#[test]
fn an_overload_is_shared_by_backlog_and_does_not_all_go_to_an_idle_peer() {
    let (mut pool, mut cx) = one_of_many();
    for (peer, backlog_ms) in THREE.into_iter().zip([0, 75, 900]).cycle().take(6) {
        pool.on_pong(peer, cx.now, Delay::Up(Duration::from_millis(backlog_ms)), &mut cx);
    }
    let picks = Vec::from_iter((0..100).filter_map(|_| pool.pick_in_overload(&cx)));
    assert_eq!(THREE.map(|peer| picks.iter().filter(|&&it| it == peer).count()), [80, 20, 0]);
}

#[test]
fn a_slow_peer_in_a_large_cluster_costs_one_more_ping_and_none_to_the_others() {
    let (mut pool, mut cx) = one_of_many();
    let (mut pings, mut pongs) = ([0; 3], Vec::new());
    for _ in 0..100 {
        pool.poll(&mut cx, |_| Message::Hello);
        for effect in cx.effects.drain(..) {
            let Effect::Send(to, _) = effect else { continue };
            let index = THREE.iter().position(|&it| it == to).unwrap();
            pings[index] += 1;
            pongs.push((cx.now + Duration::from_millis([1, 1, 150][index]), to, cx.now));
        }
        let now = cx.now + Duration::from_millis(10);
        cx.now = now;
        for (_, from, sent) in pongs.extract_if(.., |pong| pong.0 <= now) {
            pool.on_pong(from, sent, Delay::ZERO, &mut cx);
        }
    }
    assert_eq!(pings, [1, 1, 2]);
}

#[test]
fn a_change_of_pool_does_not_repeat_a_ping_again() {
    let (mut earlier, mut cx) = one_of_many();
    earlier.take_ping(&mut cx).expect("the first ping is due");
    cx.now = cx.now + cx.patience();
    earlier.take_ping(&mut cx).expect("it is repeated");
    let mut pool = Pool::new(THREE, 500, &cx);
    pool.inherit(earlier);
    assert_eq!(pool.take_ping(&mut cx), None);
}

#[test]
fn pings_that_queue_behind_each_other_are_no_sign_of_congestion() {
    for (peers, is_stretched) in [(3, true), (70, false)] {
        let mut cx = crate::testing::proxies(160);
        let mut pool = Pool::new((1..=peers).map(NodeId), 1, &cx);
        for millis in [1, 10, 10, 10] {
            let sent = pool.on_pinged(&cx);
            cx.now = cx.now + Duration::from_millis(millis);
            (1..=peers).for_each(|id| pool.on_pong(NodeId(id), sent, Delay::ZERO, &mut cx));
        }
        assert_eq!(cx.stretch() > 1.0, is_stretched);
    }
}

#[test]
fn a_peer_in_the_own_zone_is_preferred_only_while_it_is_about_as_steady_as_the_others() {
    for (stall_ms, expected_picks) in [(2, 99..100), (50, 0..2)] {
        let mut cx = two_proxies();
        let mut pool = Pool::new([NodeId(1), NodeId(2)], 1, &cx);
        pool.in_own_zone.push(NodeId(1));
        // The last two answers are prompt.
        for late_ms in [stall_ms, 0, 0].repeat(20) {
            pool.on_pong(NodeId(1), cx.now, Delay::Up(Duration::from_millis(late_ms)), &mut cx);
            pool.on_pong(NodeId(2), cx.now, Delay::ZERO, &mut cx);
        }
        let picks = (0..99).filter(|_| pool.pick_in_own_zone(&cx) == NodeId(1)).count();
        assert!(expected_picks.contains(&picks), "{picks} picks with stalls of {stall_ms} ms");
    }
}

/// The stall time of a pool that is pinged for 2 s. Each peer's round trips repeat the given ones.
fn stall_time_ms(round_trips_ms: [&[u64]; 3]) -> u128 {
    let mut cx = two_proxies();
    let mut pool = Pool::new(THREE, 1, &cx);
    for turn in 0..20 {
        cx.now = cx.now + Duration::from_millis(100);
        for (peer, all) in THREE.into_iter().zip(round_trips_ms) {
            let sent = cx.now.before(Duration::from_millis(all[turn % all.len()]));
            pool.on_pong(peer, sent, Delay::Up(Duration::from_secs(1)), &mut cx);
        }
    }
    pool.stall_time(&cx).as_millis()
}

#[test]
fn the_stall_time_follows_the_median_peer_up_to_a_limit_and_disregards_distance_and_queues() {
    let (calm, distant, stalling, frozen) = (&[1][..], &[90][..], &[1, 41][..], &[1, 900][..]);
    assert_eq!(stall_time_ms([distant; 3]), 0);
    assert_eq!(stall_time_ms([calm, calm, frozen]), 0);
    assert!((140..160).contains(&stall_time_ms([calm, stalling, frozen])));
    assert_eq!(stall_time_ms([frozen; 3]), 300);
}

/// Takes each proxy's successive round trips, and returns those that are then unsteady.
fn unsteady_after(round_trips_ms: &[[u64; 5]]) -> Vec<u32> {
    let mut cx = crate::testing::proxies(3);
    let mut pool = Pool::new((1..=3).map(NodeId), 1, &cx);
    for turn in 0..5 {
        cx.now = cx.now + Duration::from_millis(300);
        for (proxy, all) in (1..).map(NodeId).zip(round_trips_ms) {
            let sent = cx.now.before(Duration::from_millis(all[turn]));
            pool.on_pong(proxy, sent, Delay::ZERO, &mut cx);
        }
    }
    (1..=3).filter(|&proxy| pool.is_unsteady(NodeId(proxy), &cx)).collect()
}

const STALLING: [u64; 5] = [1, 130, 1, 130, 1];

#[test]
fn a_proxy_is_unsteady_only_if_it_keeps_stalling_and_enough_others_do_not() {
    assert_eq!(unsteady_after(&[[1; 5], STALLING]), [2]);
    assert!(unsteady_after(&[[1; 5], STALLING, STALLING]).is_empty());
    let [once, slow, queueing] = [[1, 130, 1, 1, 1], [1, 90, 95, 90, 99], [1, 40, 80, 120, 160]];
    assert!([once, slow, queueing].iter().all(|&it| unsteady_after(&[[1; 5], it]).is_empty()));
}
