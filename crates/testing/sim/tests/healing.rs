//! The healer, in simulated clusters of three zones.

use std::thread;

use gridlog_sim::{
    Simulation, run_seeds, simulate_bad_spare, simulate_dwindling_shard, simulate_healing,
    simulate_large_healing, simulate_outage, simulate_shared_hosts, simulate_stop,
};

const REPAIRS: [&str; 5] =
    ["healer_passed_a_seat", "healer_shrank", "healer_grew", "healer_rebuilt", "healer_removed"];

fn assert_passes_with_every_repair(simulation: Simulation, seeds: u64) {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulation, 0..seeds, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    assert!(REPAIRS.iter().all(|it| campaign.reach.contains_key(it)), "{campaign}");
}

#[test]
fn a_healer_that_suspects_falsely_in_a_storm_breaks_no_promise() {
    assert_passes_with_every_repair(simulate_healing, 200);
}

#[test]
fn a_healer_breaks_no_promise_among_relays_and_home_replicas() {
    assert_passes_with_every_repair(simulate_large_healing, 100);
}

#[test]
fn a_healer_crowds_no_host_where_nodes_share_them_and_some_lack_a_zone() {
    assert_passes_with_every_repair(simulate_shared_hosts, 100);
}

#[test]
fn a_cluster_gets_through_outages_unaided_and_with_few_changes() {
    assert_passes_with_every_repair(simulate_outage, 64);
}

#[test]
fn a_shard_of_which_only_a_successor_is_left_is_rebuilt_and_trimmed_again() {
    let campaign = run_seeds(simulate_dwindling_shard, 0..6, 2, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
}

#[test]
fn a_layout_becomes_whole_beside_spares_that_are_full_hung_starved_or_crashing() {
    let campaign = run_seeds(simulate_bad_spare, 0..16, 4, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
}

#[test]
fn stopping_a_host_or_zone_does_what_health_has_said() {
    let campaign = run_seeds(simulate_stop, 0..48, 4, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    let outcomes = ["stops_harmless", "stops_of_trimming", "stops_of_service"];
    assert!(outcomes.iter().all(|it| campaign.reach.contains_key(it)), "{campaign}");
}

/// In this seed an acceptor copies a lone vote of a past epoch. The oracle's own tests script that.
#[test]
fn a_copy_of_a_vote_that_lost_is_not_taken_for_a_second_choice() {
    simulate_healing(9_104_968, false).expect("no promise is broken");
}

/// In this seed an operator passes a seat into the zone that a shrunk column has left.
#[test]
fn a_column_does_not_grow_into_a_zone_that_has_got_a_seat_meanwhile() {
    simulate_healing(7_101_342, false).expect("no promise is broken");
}
