use std::time::Duration;

use gridlog_protocol::Context;
use gridlog_protocol::testing::two_proxies;

use super::Holds;

/// Moves a line of that length every 10 ms, and gives the backlog after the last time.
fn move_line(holds: &mut Holds, length_ms: u64, times: usize, cx: &mut Context) -> u128 {
    for _ in 0..times {
        cx.now = cx.now + Duration::from_millis(10);
        holds.on_line_moved(Duration::from_millis(length_ms), cx);
    }
    holds.backlog(cx).as_millis()
}

#[test]
fn a_line_is_a_backlog_while_it_stays_long_and_keeps_moving() {
    let (mut holds, mut cx) = (Holds::default(), two_proxies());
    assert_eq!(move_line(&mut holds, 20, 50, &mut cx), 0);
    assert_eq!(move_line(&mut holds, 80, 20, &mut cx), 80);
    assert_eq!(move_line(&mut holds, 5000, 1, &mut cx), 200);
    cx.now = cx.now + cx.patience();
    assert_eq!(holds.backlog(&cx), Duration::ZERO);
}

#[test]
fn the_line_that_a_failover_leaves_is_no_backlog() {
    let (mut holds, mut cx) = (Holds::default(), two_proxies());
    cx.now = cx.now + Duration::from_secs(1);
    assert_eq!(move_line(&mut holds, 500, 5, &mut cx), 0);
}

#[test]
fn a_queue_is_a_backlog_even_if_a_slow_log_moves_it_only_now_and_then() {
    for spacing_ms in [52, 104, 300] {
        let (mut holds, mut cx) = (Holds::default(), two_proxies());
        for _ in 0..10 {
            holds.on_line_moved(Duration::from_secs(5), &cx);
            cx.now = cx.now + Duration::from_millis(spacing_ms);
        }
        assert_eq!(holds.backlog(&cx).as_millis(), 200, "every {spacing_ms} ms");
        cx.now = cx.now + cx.patience() * 4;
        assert_eq!(holds.backlog(&cx), Duration::ZERO);
    }
}
