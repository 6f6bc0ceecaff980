//! The simulator as a test.

use std::thread;

use gridlog_sim::{run_seeds, simulate};

/// Replicas that disagree fail a seed before they could note it.
const UNREACHABLE: [&str; 1] = ["divergences"];

#[test]
fn thousands_of_seeds_keep_every_promise_and_reach_every_recovery_path() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(0..2000, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    for (what, reach) in &campaign.reach {
        assert!(reach.seeds > 0 || UNREACHABLE.contains(what), "{what} was never reached");
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..40 {
        let elsewhere = thread::spawn(move || simulate(seed, false));
        assert_eq!(simulate(seed, false), elsewhere.join().unwrap());
    }
    assert_ne!(simulate(0, false), simulate(1, false));
}
