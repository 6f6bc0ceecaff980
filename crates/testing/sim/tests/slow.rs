//! Timeouts follow the network.

use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use gridlog_sim::{
    TransactionOverload, Violation, simulate_distant, simulate_draining_of_transactions,
    simulate_end_of_transaction_overload, simulate_slow, simulate_stutter,
    simulate_transaction_overload,
};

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
fn a_cluster_whose_messages_take_400_ms_answers_every_request_once_it_has_started() {
    for seed in 0..4 {
        let run = simulate_distant(Duration::from_millis(400), seed);
        let counts = run.expect("no promise is broken").counts;
        let failed = ["client_refused", "client_unknown"].map(|it| counts.get(it).copied());
        assert_eq!(failed, [None; 2], "seed {seed}");
        assert!(counts["client_answered"] > 500, "seed {seed}: {counts:?}");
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

/// Simulates each load with its seed, on all the cores.
fn assert_all_pass<T>(
    simulate: fn(TransactionOverload, u64) -> Result<T, Violation>,
    runs: impl Iterator<Item = (TransactionOverload, u64)> + Send,
) {
    let (runs, failures) = (Mutex::new(runs), Mutex::new(Vec::new()));
    let next_run = || runs.lock().unwrap().next();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some((load, seed)) = next_run() {
                    if let Err(violation) = simulate(load, seed) {
                        let failure = format!("{load:?}, seed {seed}: {violation}");
                        failures.lock().unwrap().push(failure);
                    }
                }
            });
        }
    });
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "{} failed: {failures:#?}", failures.len());
}

fn assert_all_drain(runs: impl Iterator<Item = (TransactionOverload, u64)> + Send) {
    assert_all_pass(simulate_transaction_overload, runs);
}

fn with_one_tenant_or_many(
    (messages_per_second, clients, partitions): (u32, usize, u16),
    seeds: impl Iterator<Item = u64>,
) -> impl Iterator<Item = (TransactionOverload, u64)> {
    let load = move |has_one_tenant| TransactionOverload {
        messages_per_second,
        clients,
        partitions,
        has_one_tenant,
    };
    seeds.flat_map(move |seed| [false, true].map(|it| (load(it), seed)))
}

#[test]
fn a_lock_queue_drains_though_no_client_is_busy_enough_to_be_shed() {
    // In seed 99, queues grow while they stand still behind other queues.
    assert_all_drain(with_one_tenant_or_many((200, 24, 6), (0..5).chain([99])));
}

#[test]
fn a_lock_queue_drains_though_some_clients_wait_for_only_three_trips_through_the_log() {
    assert_all_drain(with_one_tenant_or_many((100, 24, 4), 1..2));
}

#[test]
fn a_lock_queue_drains_in_every_cluster_of_a_sweep() {
    let pairs = [100, 150, 200].into_iter().flat_map(|rate| [(rate, 12), (rate, 24)]);
    let shapes = pairs.flat_map(|(rate, clients)| [2, 4, 6].map(|it| (rate, clients, it)));
    assert_all_drain(shapes.flat_map(|shape| with_one_tenant_or_many(shape, 0..5)));
}

/// The slowest shape has further seeds.
#[test]
fn a_lock_queue_drains_at_one_write_for_each_trip_in_every_cluster_of_a_sweep() {
    let pairs = [100, 150, 200].into_iter().flat_map(|rate| [(rate, 12), (rate, 24)]);
    let shapes = pairs.flat_map(|(rate, clients)| [2, 4, 6].map(|it| (rate, clients, it)));
    let sweep = shapes.flat_map(|shape| with_one_tenant_or_many(shape, 0..5));
    let runs = sweep.chain(with_one_tenant_or_many((100, 24, 4), 5..20));
    assert_all_pass(simulate_draining_of_transactions, runs);
}

#[test]
fn no_transaction_is_left_two_seconds_after_an_overload_in_any_cluster_of_a_sweep() {
    let pairs = [100, 150, 200].into_iter().flat_map(|rate| [(rate, 12), (rate, 24)]);
    let shapes = pairs.flat_map(|(rate, clients)| [2, 4, 6].map(|it| (rate, clients, it)));
    let runs = shapes.flat_map(|shape| with_one_tenant_or_many(shape, 0..5));
    assert_all_pass(simulate_end_of_transaction_overload, runs);
}
