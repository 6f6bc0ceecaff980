use std::time::Duration;

use gridlog_protocol::testing::two_proxies;
use gridlog_protocol::{Context, PartitionId};

use super::{Backpressure, LockQueues};

/// Moves a line of that length every 10 ms, and gives the backlog after the last time.
fn move_lock_queue(
    backpressure: &mut Backpressure,
    length_ms: u64,
    times: usize,
    cx: &mut Context,
) -> u128 {
    for _ in 0..times {
        cx.now = cx.now + Duration::from_millis(10);
        backpressure.on_lock_queue_moved(Duration::from_millis(length_ms), cx);
    }
    backpressure.backlog(cx).as_millis()
}

#[test]
fn a_lock_queue_is_a_backlog_while_it_stays_long_and_keeps_moving() {
    let (mut backpressure, mut cx) = (Backpressure::default(), two_proxies());
    assert_eq!(move_lock_queue(&mut backpressure, 20, 50, &mut cx), 0);
    assert_eq!(move_lock_queue(&mut backpressure, 80, 20, &mut cx), 80);
    assert_eq!(move_lock_queue(&mut backpressure, 5000, 1, &mut cx), 200);
    cx.now = cx.now + cx.patience();
    assert_eq!(backpressure.backlog(&cx), Duration::ZERO);
}

#[test]
fn the_lock_queue_that_a_failover_leaves_is_no_backlog() {
    let (mut backpressure, mut cx) = (Backpressure::default(), two_proxies());
    cx.now = cx.now + Duration::from_secs(1);
    assert_eq!(move_lock_queue(&mut backpressure, 500, 5, &mut cx), 0);
}

#[test]
fn a_queue_is_a_backlog_even_if_a_slow_log_moves_it_only_now_and_then() {
    for spacing_ms in [52, 104, 300] {
        let (mut backpressure, mut cx) = (Backpressure::default(), two_proxies());
        for _ in 0..10 {
            backpressure.on_lock_queue_moved(Duration::from_secs(5), &cx);
            cx.now = cx.now + Duration::from_millis(spacing_ms);
        }
        assert_eq!(backpressure.backlog(&cx).as_millis(), 200, "every {spacing_ms} ms");
        cx.now = cx.now + cx.patience() * 4;
        assert_eq!(backpressure.backlog(&cx), Duration::ZERO);
    }
}

#[test]
fn a_partition_is_named_only_while_its_own_queue_stays_long() {
    let (mut queues, mut cx) = (LockQueues::default(), two_proxies());
    let moved = |partition, length_ms| (PartitionId(partition), Duration::from_millis(length_ms));
    for _ in 0..20 {
        cx.now = cx.now + Duration::from_millis(10);
        queues.on_moved(&[moved(1, 80), moved(2, 20), moved(3, 80)], &cx);
    }
    assert_eq!(queues.long(true, &cx), [PartitionId(1), PartitionId(3)]);
    queues.on_moved(&[moved(1, 20)], &cx);
    assert_eq!(queues.long(true, &cx), [PartitionId(3)]);
    cx.now = cx.now + cx.patience() * 5;
    assert_eq!((queues.long(true, &cx), queues.long.len()), (Vec::new(), 0));
}

#[test]
fn a_long_queue_is_the_shards_backlog_only_while_a_tenant_is_alone() {
    let (mut queues, mut cx) = (LockQueues::default(), two_proxies());
    let length = Duration::from_millis(80);
    for _ in 0..20 {
        cx.now = cx.now + Duration::from_millis(10);
        queues.on_moved(&[(PartitionId(1), length)], &cx);
    }
    assert_eq!((queues.backlog(false, &cx), queues.long(false, &cx)), (length, Vec::new()));
    assert_eq!((queues.backlog(true, &cx), queues.long(true, &cx).len()), (Duration::ZERO, 1));
}

#[test]
fn a_queue_is_a_backlog_even_if_a_slow_log_moves_it_in_bursts() {
    let (mut backpressure, mut cx) = (Backpressure::default(), two_proxies());
    for _ in 0..10 {
        cx.now = cx.now + Duration::from_millis(60);
        move_lock_queue(&mut backpressure, 5000, 2, &mut cx);
    }
    assert_eq!(backpressure.backlog(&cx).as_millis(), 200);

    // Once the log is fast again, a short lull ends the overload.
    move_lock_queue(&mut backpressure, 5000, 10, &mut cx);
    cx.now = cx.now + cx.patience();
    assert_eq!(backpressure.backlog(&cx), Duration::ZERO);
}

#[test]
fn a_queue_that_outgrows_the_largest_backlog_is_named_even_for_a_tenant_that_is_alone() {
    let (mut queues, mut cx) = (LockQueues::default(), two_proxies());
    let moved = |partition, length_ms| (PartitionId(partition), Duration::from_millis(length_ms));
    for _ in 0..20 {
        cx.now = cx.now + Duration::from_millis(10);
        queues.on_moved(&[moved(1, 201), moved(2, 200)], &cx);
    }
    assert_eq!(queues.long(false, &cx), [PartitionId(1)]);
    queues.on_moved(&[moved(1, 200)], &cx);
    assert_eq!(queues.long(false, &cx), []);
}

#[test]
fn a_very_long_queue_stays_named_while_it_waits_behind_another() {
    for (length_s, named_s) in [(5, 5), (600, 10)] {
        let (mut queues, mut cx) = (LockQueues::default(), two_proxies());
        let moved = [(PartitionId(1), Duration::from_secs(length_s))];
        for _ in 0..20 {
            cx.now = cx.now + Duration::from_millis(10);
            queues.on_moved(&moved, &cx);
        }
        cx.now = cx.now + Duration::from_secs(2);
        assert_eq!(queues.long(true, &cx), [PartitionId(1)]);
        queues.on_moved(&moved, &cx);
        cx.now = cx.now + Duration::from_secs(named_s - 1);
        assert_eq!(queues.long(true, &cx), [PartitionId(1)]);

        // The partition may have moved to another shard, so it is not named for ever.
        cx.now = cx.now + Duration::from_secs(1);
        assert_eq!((queues.long(true, &cx), queues.long.len()), (Vec::new(), 0));
    }
}

#[test]
fn a_queue_that_grows_without_moving_is_named_but_is_no_backlog() {
    let (mut queues, cx) = (LockQueues::default(), two_proxies());
    let queue = |partition, length_ms| (PartitionId(partition), Duration::from_millis(length_ms));
    queues.on_joined(&[queue(1, 201), queue(2, 200)], &cx);
    assert_eq!(queues.long(false, &cx), [PartitionId(1)]);
    assert_eq!(queues.backlog(false, &cx), Duration::ZERO);
    queues.on_moved(&[queue(1, 0)], &cx);
    assert_eq!(queues.long(false, &cx), []);
}
