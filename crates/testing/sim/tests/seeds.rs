//! The simulator as a test.

use std::thread;
use std::time::Duration;

use gridlog_protocol::Epoch;
use gridlog_sim::{
    Run, Violation, run_seeds, simulate, simulate_full_session_table, simulate_lapsed_sessions,
    simulate_late_new_log, simulate_overtaken_backup, simulate_overtaken_copy,
    simulate_overtaken_half_copy, simulate_replacements, simulate_revival,
    simulate_rolling_upgrade, simulate_runaway_changes, simulate_twice_overtaken_copy,
    simulate_upgrade, simulate_upkeep,
};

/// Replicas that disagree fail a seed before they could note it. Simulated lanes have no clock of their
/// own. Only servers beat, and their test requires that.
const UNREACHABLE: [&str; 3] = ["divergences", "busiest_lane_microseconds", "rounds_on_the_beat"];
/// Paths that 2,000 seeds often miss by chance, each with a script that leads there.
const RARE: [(&str, Script); 6] = [
    ("backup_files_replaced", simulate_overtaken_backup),
    ("client_without_session", simulate_full_session_table),
    ("client_session_expired", simulate_lapsed_sessions),
    ("copies_restarted", simulate_overtaken_copy),
    ("copies_restarted", simulate_overtaken_half_copy),
    ("copies_continued", simulate_twice_overtaken_copy),
];

/// These are counted only when they happen, so a campaign that missed them would not list them.
const REQUIRED: [&str; 26] = [
    "backups_in_storm",
    "backups_met_a_move",
    "backups_restored",
    "earlier_logs_damaged",
    "feed_back_at_home",
    "feed_pages_cut",
    "feed_replica_lacked",
    "feed_resumed",
    "feed_trimmed",
    "feed_turned_to_all_lanes",
    "files_misplaced",
    "files_put_back",
    "logs_begun_again",
    "misplaced_files_refused",
    "new_logs_prevented",
    "pages_ruined",
    "promises_in_ended_epochs",
    "recoveries_held",
    "recoveries_overtaken",
    "replicas_of_an_earlier_log",
    "replicas_removed_after_faults",
    "revivals_beyond_guarantees",
    "tenant_borrowed_session",
    "tenant_denied",
    "tenant_eavesdropped",
    "tenant_order_denied",
];

/// A run that revives a past grid ends early and skips the final checks, so few may do so.
const MOST_SEEDS_ENDED_EARLY: u64 = 40;

type Script = fn(u64) -> Result<Run, Violation>;

#[test]
fn thousands_of_seeds_keep_every_promise_and_reach_every_recovery_path() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulate, 0..2000, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    for what in REQUIRED {
        assert!(campaign.reach.contains_key(what), "{what} was never reached");
    }
    let ended_early = campaign.reach["revivals_beyond_guarantees"].seeds;
    assert!(ended_early <= MOST_SEEDS_ENDED_EARLY, "{ended_early} seeds ended early");
    for (what, reach) in &campaign.reach {
        let is_excused = UNREACHABLE.contains(what) || RARE.iter().any(|(rare, _)| rare == what);
        assert!(reach.seeds > 0 || is_excused, "{what} was never reached");
    }
}

#[test]
fn the_ways_of_a_large_cluster_keep_every_promise() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(gridlog_sim::simulate_large, 0..200, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    for what in [
        "news_forwarded",
        "relays_bypassed",
        "relays_hurried",
        "watermarks_gathered",
        "reports_to_homes",
    ] {
        assert!(campaign.reach[what].seeds > 100, "{what}: {campaign}");
    }
}

#[test]
fn servers_whose_members_share_a_process_and_beat_keep_every_promise() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(gridlog_sim::simulate_servers, 0..200, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    for what in [
        "stopped_with_a_sibling",
        "paused_with_a_sibling",
        "dropped_between_siblings",
        "news_slept_through",
        "rounds_on_the_beat",
    ] {
        assert!(campaign.reach[what].seeds > 30, "{what}: {campaign}");
    }
    let campaign = run_seeds(gridlog_sim::simulate_server_revert, 0..40, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    assert!(campaign.reach["reverts_found_out"].seeds > 10, "{campaign}");
}

#[test]
fn any_slot_of_an_archive_restores_to_the_state_that_the_cluster_had() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(gridlog_sim::simulate_archive, 0..100, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    for what in [
        "archive_gaps",
        "archive_lag_reported",
        "archive_lags_checked",
        "archive_losses_noticed",
        "archive_objects_pruned",
        "archive_slow_pages",
        "archive_store_failures",
        "archive_times_found",
        "archive_times_refused",
        "archive_writes_lost",
        "archivers_killed",
        "archives_restored_across_a_move",
        "archives_restored_in_a_move",
        "archives_with_gaps",
        "pruners_killed",
    ] {
        assert!(campaign.reach[what].seeds > 0, "{what}: {campaign}");
    }
}

#[test]
fn an_upgrade_in_the_middle_of_a_storm_keeps_every_promise() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulate_upgrade, 0..300, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    assert!(campaign.reach["upgrades_of_a_begun_log"].seeds > 100, "{campaign}");
}

#[test]
fn a_rolling_upgrade_in_a_storm_keeps_every_promise_whichever_nodes_are_old() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulate_rolling_upgrade, 0..100, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    for what in ["nodes_rolled_back", "old_nodes_left_behind", "messages_of_a_later_format"] {
        assert!(campaign.reach[what].seeds > 0, "{what}: {campaign}");
    }
}

#[test]
fn the_rarest_recovery_paths_are_reached_and_keep_every_promise() {
    for (what, script) in RARE {
        for seed in 0..5 {
            let counts = script(seed).expect("no promise is broken").counts;
            assert!(counts.get(what) > Some(&0), "seed {seed} did not reach {what}: {counts:?}");
        }
    }
}

#[test]
fn a_past_grid_is_revived_only_if_nobody_in_it_hears_from_the_present() {
    let outcomes: Vec<_> = (0..150).map(simulate_revival).collect();
    let broken: Vec<_> = outcomes.iter().filter_map(|it| it.as_ref().err()).collect();
    assert!(broken.is_empty(), "{} runs broke a promise: {broken:?}", broken.len());
    let runs_with =
        |what| outcomes.iter().flatten().filter(|it| it.counts.contains_key(what)).count();
    let (attempted, revived) =
        (runs_with("revivals_attempted"), runs_with("revivals_beyond_guarantees"));
    assert!(0 < revived && revived < attempted, "{revived} of {attempted} grids were revived");
}

#[test]
fn replicas_of_an_earlier_log_stop_though_the_new_log_begins_late() {
    let runs = (0..40).map(|seed| simulate_late_new_log(seed).expect("no promise is broken"));
    let reached = runs.filter(|run| run.counts.contains_key("replicas_of_an_earlier_log"));
    assert!(reached.count() > 0, "no replica of an earlier log met a new one");
}

#[test]
fn old_processes_that_wake_beside_their_replacements_break_no_promise() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(simulate_replacements, 0..90, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    assert!(campaign.reach["old_processes_split_off"].seeds > 60, "{campaign}");
    assert!(campaign.reach["old_processes_restarted"].seeds > 10, "{campaign}");
}

#[test]
fn a_machine_that_is_restored_with_its_memory_after_a_word_breaks_no_promise() {
    for seed in 0..10 {
        let run = gridlog_sim::simulate_restore_after_a_word(seed).expect("no promise is broken");
        assert_eq!(run.counts["machines_restored_with_memory"], 1);
    }
}

#[test]
fn a_running_machine_that_is_reverted_breaks_no_promise_if_its_peers_can_tell() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(gridlog_sim::simulate_revert, 0..120, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    for what in [
        "reverts_found_out",
        "reverts_ended_by_a_reboot",
        "reverts_ended_by_a_blackout",
        "second_values_stored",
    ] {
        assert!(campaign.reach[what].seeds > 10, "{what}: {campaign}");
    }
}

#[test]
fn a_machine_that_is_reverted_to_before_its_restart_finds_out_too() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(gridlog_sim::simulate_revert_past_a_restart, 0..40, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    assert!(campaign.reach["reverts_found_out"].seeds > 10, "{campaign}");
}

#[test]
fn peers_that_have_restarted_still_tell_a_machine_of_its_revert() {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let campaign = run_seeds(gridlog_sim::simulate_revert_beside_restarts, 0..40, threads, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    assert!(campaign.reach["reverts_found_out"].seeds > 10, "{campaign}");
}

#[test]
fn a_word_for_a_machine_that_has_been_replaced_breaks_no_promise() {
    for seed in 0..10 {
        gridlog_sim::simulate_word_for_a_replaced_machine(seed).expect("no promise is broken");
    }
}

#[test]
fn a_replica_can_be_removed_when_the_timeouts_are_far_shorter_than_a_save() {
    for seed in 0..10 {
        simulate_upkeep(Duration::from_millis(5), seed).expect("no promise is broken");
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

#[test]
fn changes_of_membership_that_set_off_ever_more_come_to_an_end() {
    for limit in [20, 40] {
        let run = simulate_runaway_changes(Epoch(limit), 0).expect("no promise is broken");
        assert_eq!(run.counts["epochs"], u64::from(limit), "the limit is not what stopped them");
    }
}

/// The seed that found `restored-segment-is-forgotten`. The vote log's own tests script that history.
#[test]
fn an_acceptor_remembers_a_promise_that_it_has_read_from_a_restored_segment() {
    simulate(44_094_261, false).expect("no promise is broken");
}
