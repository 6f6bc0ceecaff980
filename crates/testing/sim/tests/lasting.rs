//! Service under disks and links that stay bad.

use std::thread;

use gridlog_sim::{run_seeds, simulate_large_lasting, simulate_lasting, simulate_small_disks};

/// Each has as many seeds as the others.
const KINDS: [&str; 11] = [
    "lasting_slow_disks",
    "lasting_stalled_disk",
    "lasting_full_disk",
    "lasting_log_fills_disks",
    "lasting_thin_links",
    "lasting_large_write",
    "lasting_rebuild_over_thin_links",
    "lasting_large_messages_lost",
    "lasting_leader_cut",
    "lasting_leader_stranded",
    "lasting_one_good_proxy",
];

#[test]
fn clients_are_served_while_a_fault_lasts_and_no_promise_is_broken() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulate_lasting, 0..96, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    for what in KINDS.into_iter().chain(["lasting_storm", "links_lagged", "chunks_copied"]) {
        assert!(campaign.reach.get(what).is_some_and(|it| it.seeds > 0), "{what} was not reached");
    }
}

#[test]
fn so_are_they_where_the_nodes_behave_as_those_of_a_large_cluster_do() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulate_large_lasting, 0..48, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    assert!(
        ["reports_to_homes", "watermarks_gathered"]
            .iter()
            .all(|&it| campaign.reach.contains_key(it))
    );
}

#[test]
fn a_seed_with_a_lasting_fault_replays_exactly() {
    for seed in [0, 6, 11] {
        assert_eq!(simulate_lasting(seed, false), simulate_lasting(seed, false));
    }
}

#[test]
fn service_returns_on_disks_with_little_room_for_the_log() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulate_small_disks, 0..30, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
}
