//! Timeouts follow the network.

use std::time::Duration;

use gridlog_sim::{simulate_slow, simulate_stutter, simulate_transaction_overload};

#[test]
fn a_cluster_that_is_slow_all_over_settles_on_one_leader() {
    for (delay_ms, seed) in [(60, 0), (100, 1), (200, 2)] {
        let run = simulate_slow(Duration::from_millis(delay_ms), Duration::from_secs(60), seed);
        let counts = run.expect("no promise is broken").counts;
        assert!(counts["elections_won"] <= 3, "at {delay_ms} ms: {counts:?}");
        assert!(counts["client_answered"] > 500, "at {delay_ms} ms: {counts:?}");
    }
}

#[test]
fn a_rolling_restart_gets_round_every_node_though_all_keep_freezing() {
    for seed in 0..2 {
        let run = simulate_stutter(Duration::from_millis(500), Duration::from_secs(60), seed);
        let run = run.expect("no promise is broken");
        assert!(run.restarts >= 14, "{run:?}");
    }
}

#[test]
fn a_lock_queue_drains_though_no_client_is_busy_enough_to_be_shed() {
    let mut failures = Vec::new();
    for has_one_tenant in [false, true] {
        // In seed 99, queues grow while they stand still behind other queues.
        for seed in (0..5).chain([99]) {
            let violation = simulate_transaction_overload(has_one_tenant, seed).err();
            failures.extend(violation.map(|it| (has_one_tenant, seed, it.promise)));
        }
    }
    assert!(failures.is_empty(), "{failures:?}");
}
