//! The simulator as a test, with every host stalling at random.

use std::thread;
use std::time::Duration;

use gridlog_sim::{
    Campaign, Failed, Fleet, Promise, Simulation, measure_fleet, run_seeds, simulate_severe_hosts,
    simulate_severe_leader, simulate_stalls_in_overload, simulate_storm,
};

/// A seed may miss its aim for service, and no other promise.
fn run(world: Simulation, seeds: u64) -> Campaign {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(world, 0..seeds, threads, |_| {});
    let is_of_service = |it: &Failed| it.violation.promise == Promise::Liveness;
    assert!(campaign.failed.iter().all(is_of_service), "{campaign}");
    campaign
}

/// Where the sidecars are the narrowest resource, their own hosts' stalls overload them now and then.
#[test]
fn a_storm_seldom_costs_a_request_and_costs_few_ballots() {
    let campaign = run(simulate_storm, 24);
    let is_own_host = |it: &&Failed| it.violation.detail.ends_with("Batchers narrowest");
    assert!(campaign.failed.iter().filter(|it| !is_own_host(it)).count() <= 2, "{campaign}");
    assert!(campaign.reach["ballots_in_storms"].times <= campaign.passed * 2, "{campaign}");
}

#[test]
fn in_most_clusters_a_few_severe_hosts_add_little_to_the_others_p99() {
    let campaign = run(simulate_severe_hosts, 18);
    assert!(campaign.failed.len() <= 6, "{campaign}");
}

#[test]
fn in_most_clusters_a_severe_leader_hands_over_within_a_second() {
    let campaign = run(simulate_severe_leader, 18);
    assert!(campaign.failed.len() <= 6, "{campaign}");
}

#[test]
fn an_overload_of_stalling_hosts_is_refused_and_not_queued() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulate_stalls_in_overload, 0..6, threads, |_| {});
    assert!(
        campaign.failed.iter().all(|it| it.violation.promise == Promise::Overload),
        "{campaign}"
    );
    assert!(campaign.failed.len() <= 2, "{campaign}");
}

/// When slots were given out before their payloads had left, such reads took about 80 ms.
#[test]
fn reads_do_not_wait_for_the_payloads_on_nearly_full_links() {
    let (rate, write_bytes, megabytes_per_second) = (3_900_000, 110, 800);
    let (proxies, calm, seconds, seed) = (None, false, 2, 0);
    let fleet = Fleet { rate, write_bytes, megabytes_per_second, proxies, calm, seconds, seed };
    let figures = measure_fleet(fleet).expect("no promise is broken");
    assert!(figures.uplinks[0] > 0.6, "the links are not nearly full: {figures}");
    assert_eq!(figures.writes.failed + figures.reads.failed, 0, "{figures}");
    assert!(figures.reads.p50 < Duration::from_millis(20), "{figures}");
}
