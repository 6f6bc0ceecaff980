//! The simulator as a test, on machines of finite capacity.

use std::thread;

use gridlog_sim::{
    Failed, Promise, run_seeds, simulate_absent_replica, simulate_catching_up, simulate_collapse,
    simulate_drill, simulate_service, simulate_starvation, simulate_starved_leader_in_overload,
};

/// The oracles and the triggers that the seeds must reach between them.
const REQUIRED: &[&str] = &[
    "recovery_judged",
    "liveness_judged",
    "fairness_judged",
    "overload_judged",
    "leaders_cut_off",
    "trigger_pause",
    "trigger_freeze_node",
    "trigger_freeze_role",
    "trigger_burst",
    "trigger_flood",
    "trigger_cut_link",
    "trigger_restart",
    "trigger_move",
];

/// About 8 of 200 seeds miss the promise, and which ones changes with every change to the code.
const MOST_MISSES: usize = 14;

#[test]
fn nearly_every_cluster_keeps_the_promise_of_flow_control_and_none_collapses() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulate_service, 0..200, threads, |_| {});
    assert!(campaign.failed.len() <= MOST_MISSES, "{campaign}");
    for &Failed { seed, .. } in &campaign.failed {
        simulate_collapse(seed, false)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
    let is_missed = |what: &&&str| campaign.reach.get(**what).is_none_or(|it| it.seeds == 0);
    let missed: Vec<_> = REQUIRED.iter().filter(is_missed).collect();
    assert!(missed.is_empty(), "no seed reached {missed:?}");
}

/// None of these seeds may miss it. On real processes the drill's test must allow for a busy machine.
#[test]
fn service_is_normal_2_s_after_each_trigger_of_the_drill() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulate_drill, 0..22, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
}

/// In this seed the leader is cut from one of a shard's two replicas.
#[test]
fn a_leader_that_cannot_trim_may_give_way_after_the_grace_period() {
    simulate_collapse(676, false).unwrap();
}

#[test]
fn a_seed_with_finite_capacity_replays_exactly() {
    for seed in 0..3 {
        let elsewhere = thread::spawn(move || simulate_collapse(seed, false));
        assert_eq!(simulate_collapse(seed, false), elsewhere.join().unwrap());
    }
}

/// About one seed in 25 misses the promise, so this does not depend on what any one seed does.
#[test]
#[should_panic(expected = "flow-promise-is-not-kept")]
fn every_cluster_keeps_the_whole_promise_of_flow_control() {
    use Promise::*;
    for seed in 0..400 {
        let Err(violation) = simulate_service(seed, false) else { continue };
        let of_service = [Liveness, Recovery, Amplification, Overload, Fairness, WorkConservation];
        assert!(of_service.contains(&violation.promise), "seed {seed}: {violation}");
        panic!("flow-promise-is-not-kept: seed {seed}: {violation}");
    }
}

#[test]
fn a_replica_catches_up_without_harm_to_peers_that_are_nearly_full() {
    for seed in 0..4 {
        if let Err(violation) = simulate_catching_up(seed, false) {
            panic!("seed {seed}: {violation}");
        }
    }
}

/// Most seeds whose replicas are the narrowest resource show this.
#[test]
#[should_panic(expected = "catching-up-delays-recovery")]
fn service_is_normal_2_s_after_a_replica_is_back_from_a_long_absence() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulate_absent_replica, 0..20, threads, |_| {});
    let is_this_bug = |it: &Failed| it.violation.promise == Promise::Recovery;
    assert!(campaign.failed.iter().all(is_this_bug), "{campaign}");
    assert!(campaign.failed.is_empty(), "catching-up-delays-recovery: {campaign}");
}

#[test]
fn a_replica_catches_up_under_renames_beside_peers_that_are_nearly_full() {
    for seed in [53029003, 53044006, 53059010, 53074002, 53074003, 23] {
        if let Err(violation) = simulate_catching_up(seed, false) {
            panic!("seed {seed}: {violation}");
        }
    }
}

/// Where the log is narrowest, it may have too little capacity left.
#[test]
fn in_nearly_every_cluster_a_few_starved_hosts_do_not_harm_the_clients_on_the_others() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulate_starvation, 0..12, threads, |_| {});
    assert!(campaign.failed.len() <= 1, "{campaign}");
    assert!(
        campaign.failed.iter().all(|it| it.violation.promise == Promise::Liveness),
        "{campaign}"
    );
}

#[test]
fn a_starved_leader_hands_over_though_the_log_has_a_long_queue() {
    simulate_starved_leader_in_overload(4, false).expect("no promise is broken");
}

#[test]
fn every_starved_leader_hands_over_in_an_overloaded_cluster() {
    for seed in [13, 11] {
        simulate_starved_leader_in_overload(seed, false).expect("no promise is broken");
    }
}
