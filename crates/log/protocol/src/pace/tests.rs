use std::time::Duration;

use super::Pace;
use crate::Context;
use crate::testing::two_proxies;

const MESSAGES: usize = 10;
const COST: Duration = Duration::from_micros(500);

/// Sends many times, each `late` after the pause has ended, and gives the last pause.
fn keep_busy(pace: &mut Pace, late: Duration, cx: &mut Context) -> Duration {
    for _ in 0..500 {
        pace.is_ready(cx);
        cx.now = pace.next.max(cx.now) + late;
        assert!(pace.is_ready(cx));
        pace.spend(MESSAGES, Duration::ZERO, cx);
    }
    pace.next.since(cx.now)
}

#[test]
fn the_pause_grows_within_a_bound_while_cpu_is_scarce_and_then_shrinks() {
    let (mut pace, mut cx) = (Pace::default(), two_proxies());
    let mut pause_if = |micros| keep_busy(&mut pace, Duration::from_micros(micros), &mut cx);
    let [prompt, tardy, starved, again] = [60, 200, 50_000, 60].map(&mut pause_if);
    assert_eq!((prompt, again), (COST, COST));
    assert!(COST < tardy && tardy < starved, "{tardy:?}, {starved:?}");
    assert_eq!(starved, cx.patience() / 32);
}

#[test]
fn having_had_nothing_to_send_is_not_being_late() {
    let (mut pace, mut cx) = (Pace::default(), two_proxies());
    for _ in 0..500 {
        cx.now = cx.now + Duration::from_millis(10);
        assert!(pace.is_ready(&mut cx));
        pace.spend(MESSAGES, Duration::ZERO, &cx);
    }
    assert_eq!(pace.next.since(cx.now), COST);
}

#[test]
fn an_urgent_send_waits_only_for_the_rate_of_messages() {
    let (mut pace, mut cx) = (Pace::default(), two_proxies());
    keep_busy(&mut pace, Duration::from_millis(1), &mut cx);
    assert!(!pace.is_ready_for_urgent(&mut cx));
    cx.now = cx.now + COST;
    assert!(pace.is_ready_for_urgent(&mut cx) && !pace.is_ready(&mut cx));
}

#[test]
fn fan_out_over_the_network_lengthens_the_pause_within_a_bound_but_not_for_urgent_sends() {
    let pause_us = |messages| {
        let (mut pace, mut cx) = (Pace::default(), two_proxies());
        pace.spend(MESSAGES, Duration::ZERO, &cx);
        pace.spend_on_network(messages, &cx);
        let pause = pace.next.since(cx.now);
        cx.now = cx.now + COST;
        assert!(pace.is_ready_for_urgent(&mut cx));
        pause.as_micros()
    };
    assert_eq!([0, 4, 18, 200].map(pause_us), [500, 1000, 4500, 5000]);
}

#[test]
fn two_busy_senders_with_long_pauses_fall_out_of_step() {
    let mut cx = two_proxies();
    let began = cx.now;
    let [one, other] = [(); 2].map(|()| {
        let mut pace = Pace { next: began, ..Pace::default() };
        for _ in 0..10 {
            cx.now = pace.next;
            pace.spend(MESSAGES * 200, Duration::ZERO, &cx);
            pace.stagger(&mut cx);
            assert!((COST * 200..=COST * 225).contains(&pace.pause()));
        }
        pace.next
    });
    assert_ne!(one, other);
}

#[test]
fn the_pause_grows_with_the_rate_of_bytes_until_batches_are_large_enough() {
    let (mut pace, mut cx) = (Pace::default(), two_proxies());
    let pause_at = |megabytes_per_second: usize| {
        for _ in 0..1000 {
            let waited = pace.pause();
            cx.now = cx.now + waited;
            pace.spend(MESSAGES, Duration::ZERO, &cx);
            pace.spend_bytes(megabytes_per_second * waited.as_micros() as usize, &cx);
        }
        (pace.pause().as_secs_f32() * 1e4).round() / 10.0
    };
    assert_eq!([1, 4, 20, 130, 1].map(pause_at), [0.5, 1.0, 2.0, 1.0, 0.5]);
}
