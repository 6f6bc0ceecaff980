//! The simulator as a test.

use std::collections::BTreeMap;
use std::thread;

use gridlog_sim::{run_seeds, simulate};

/// Replicas that disagree fail a seed before they could note it.
const UNREACHABLE: [&str; 1] = ["divergences"];
/// The two rarest paths take about 1,300 seeds each, so one block in three misses one by chance.
const BLOCK: u64 = 2000;
const MAX_BLOCKS: u64 = 6;

#[test]
fn thousands_of_seeds_keep_every_promise_and_reach_every_recovery_path() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let mut seeds_by_path = BTreeMap::new();
    for block in 0..MAX_BLOCKS {
        let campaign = run_seeds(block * BLOCK..(block + 1) * BLOCK, threads, |_| {});
        assert!(campaign.failed.is_empty(), "{campaign}");
        for (&path, reach) in &campaign.reach {
            *seeds_by_path.entry(path).or_insert(0) += reach.seeds;
        }
        if seeds_by_path.iter().all(|(path, &seeds)| seeds > 0 || UNREACHABLE.contains(path)) {
            return;
        }
    }
    panic!("some paths were never reached: {seeds_by_path:?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..40 {
        let elsewhere = thread::spawn(move || simulate(seed, false));
        assert_eq!(simulate(seed, false), elsewhere.join().unwrap());
    }
    assert_ne!(simulate(0, false), simulate(1, false));
}

#[test]
fn changes_of_membership_that_set_off_ever_more_come_to_an_end() {
    let counts = simulate(3157230, false).expect("no promise is broken").counts;
    assert!(counts["fault_reshard"] > 0, "the seed now stands for something else: {counts:?}");
}

#[test]
fn a_disk_whose_damage_went_unnoticed_is_bad_until_it_has_all_that_it_reported() {
    simulate(10759805, false).expect("no promise is broken");
}
