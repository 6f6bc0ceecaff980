//! The simulator as a test, with a tree that splits and merges all the time.

use std::thread;

use gridlog_sim::{Simulation, run_seeds, simulate_revived_files, simulate_tree};

/// The slow paths that the seeds must reach between them, or they prove little.
const REQUIRED: &[&str] = &[
    // Changes of layout.
    "transaction split Ok",
    "transaction split TableFull",
    "transaction transfer Ok",
    "transaction transfer Misrouted",
    "transaction transfer NoSpace",
    "transaction merge Ok",
    "planner_splits",
    "planner_transfers",
    "planner_merges",
    // Routing.
    "redirect misrouted",
    "redirect needs_home",
    "redirect needs_holders",
    "redirect needs_split",
    "redirect spans_ranges",
    "redirect busy",
    "redirect table_full",
    "page_parts",
    "page_parts_counted",
    "page_parts_limited_by_counts",
    "pipelined_calls_answered",
    "a numbered write repeated",
    "a write fails as Unknown",
    "local import needs participants",
    "transaction import needs participants",
    "transaction import Ok",
    "a write fails as ImportTooWide",
    "an import withdrawn",
    // Renames, which are directory-wide if they have four participants.
    "a full directory renamed within volumes by 2",
    "a full directory renamed within volumes by 4",
    "a full directory renamed between volumes by 2",
    "a full directory renamed between volumes by 4",
    "commits_at_a_payload",
    "commits_without_the_private_part",
    "transaction rename LeaseLost",
    "transaction delete NeedsHolders",
    // Escrow and counts.
    "local create NeedsHome",
    "local quota_set NeedsHolders",
    "transaction create QuotaExceeded",
    "transaction rename QuotaExceeded",
    "transaction quota_set Ok",
    "later_votes",
    "votes_that_waited_for_a_count",
    "answers_from_a_count",
    "a refusal for quota that was right earlier",
    // Compound writes.
    "transaction txn Ok",
    "transaction exchange Ok",
    "transaction delete_all Ok",
    "transaction mkdir_all Ok",
    "transaction undelete Ok",
    "a dead file reported",
    // What goes on around them.
    "aborts",
    "writes_after_waiting",
    "moves_finished",
    "backups_restored",
    "restores_with_aborts",
    "feed_changes_seen",
    "feed_turned_to_all_lanes",
    "feed_back_at_home",
    "feed_pages_during_moves",
];

fn pass_and_reach(simulation: Simulation, seeds: u64, required: &[&str]) {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulation, 0..seeds, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    let is_missed = |what: &&&str| campaign.reach.get(**what).is_none_or(|it| it.seeds == 0);
    let missed: Vec<_> = required.iter().filter(is_missed).collect();
    assert!(missed.is_empty(), "no seed reached {missed:?}");
}

#[test]
fn a_splitting_tree_gives_the_answers_of_an_unsplit_one_and_takes_every_slow_path() {
    pass_and_reach(simulate_tree, 600, REQUIRED);
}

#[test]
fn nothing_is_both_revived_and_reported_to_a_collector() {
    let required = [
        "local revive Ok",
        "transaction revive Ok",
        "transaction revive NotFound",
        "local revive_data Ok",
        "transaction revive_data Ok",
        "a dead file reported",
    ];
    pass_and_reach(simulate_revived_files, 100, &required);
}

#[test]
fn a_seed_with_a_tree_replays_exactly() {
    for seed in 0..20 {
        let elsewhere = thread::spawn(move || simulate_tree(seed, false));
        assert_eq!(simulate_tree(seed, false), elsewhere.join().unwrap());
    }
}

#[test]
fn every_queue_of_dead_files_is_known_to_its_home() {
    if let Err(violation) = simulate_tree(91_300_618, false) {
        panic!("{violation}");
    }
}
