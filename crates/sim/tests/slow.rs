//! Timeouts follow the network.

use std::time::Duration;

use gridlog_sim::{simulate_slow, simulate_stutter};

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
