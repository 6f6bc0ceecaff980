//! One replica and its own disk.

use std::time::Duration;

use gridlog_kv::Op;
use gridlog_protocol::{Note, PartitionId, Slot};
use gridlog_replica::Tuning;
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::bundle_of;

use crate::shard::Shard;

fn wait_until_durable(shard: &mut Shard) {
    shard.run_until(|shard| shard.nodes[0].reported == shard.log.end());
}

#[test]
fn a_restart_needs_nothing_that_was_reported_durable() {
    let mut shard = Shard::new(1);
    shard.churn(300);
    wait_until_durable(&mut shard);
    assert!(shard.count(0, Note::Checkpoints) > 1);
    shard.trimmed = shard.log.end();
    shard.restart(0);
    shard.assert_catches_up(0);
}

#[test]
fn power_may_fail_at_any_step_of_the_journal_or_of_a_checkpoint() {
    let mut checkpoints = 0;
    for steps in 0..400 {
        let mut shard = Shard::new(1);
        shard.reseed(steps);
        shard.churn(20);
        shard.nodes[0].fs.fail_after(Some(steps));
        while shard.is_up(0) {
            checkpoints = checkpoints.max(shard.count(0, Note::Checkpoints));
            shard.trimmed = shard.replica(0).durable;
            shard.churn(1);
        }
        shard.start(0);
        shard.assert_catches_up(0);
        assert_eq!(shard.count(0, Note::CheckpointsDamaged), 0, "after {steps} steps");
    }
    assert!(checkpoints >= 3, "the steps must span whole compactions");
}

#[test]
fn snapshots_ahead_of_the_journal_are_not_served_until_the_log_reaches_them() {
    let mut shard = Shard::new(1);
    shard.nodes[0].checkpoints = false;
    shard.churn(40);
    wait_until_durable(&mut shard);
    let durable = shard.log.end();
    shard.nodes[0].saves = false;
    shard.churn(40);
    shard.nodes[0].checkpoints = true;
    shard.tick();

    // Nothing tells the replica that the log goes any further.
    let unsaved = shard.log.values.split_off(durable.0 as usize);
    shard.restart(0);
    shard.run_for(Duration::from_secs(1));
    assert_eq!((shard.replica(0).applied, shard.replica(0).serving), (durable, false));
    shard.log.values.extend(unsaved);
    shard.assert_catches_up(0);
}

#[test]
fn the_disk_stays_bounded_while_the_log_grows() {
    let mut shard = Shard::new(1);
    shard.churn(300);
    let early = shard.nodes[0].fs.used_bytes();
    shard.churn(3000);
    assert!(shard.nodes[0].fs.used_bytes() < early * 3);
}

#[test]
fn a_checkpoint_leaves_unchanged_partitions_alone() {
    let mut shard = Shard::new(1);
    shard.log.write(Op::Put { key: b"cold", value: &[1; 4000] });
    let name = format!("image-{:05}", gridlog_kv::partition_of(b"cold").0);
    let mut versions = Vec::new();
    for checkpoints in [1, 4] {
        while shard.count(0, Note::Checkpoints) < checkpoints {
            shard.log.write(Op::Put { key: b"hot", value: &[2; 300] });
            shard.tick();
        }
        versions.push(shard.nodes[0].fs.read_file(&name).unwrap().unwrap());
    }
    assert_eq!(versions[0], versions[1]);
}

#[test]
fn a_journal_that_one_thread_would_have_to_replay_is_checkpointed_sooner() {
    let slots_between_checkpoints = |keys: u8| {
        let mut shard = Shard::new(1);
        (0..50).for_each(|key| shard.log.write(Op::Put { key: &[key], value: &[1; 4000] }));
        shard.run_until(|shard| shard.count(0, Note::Checkpoints) == 1);
        let start = shard.log.end();
        while shard.count(0, Note::Checkpoints) == 1 {
            (0..8).for_each(|n| {
                shard.log.write(Op::Put { key: &[100 + n % keys], value: &[2; 300] })
            });
            shard.tick();
        }
        shard.log.end().since(start)
    };
    let (hot, spread) = (slots_between_checkpoints(1), slots_between_checkpoints(8));
    assert!(hot * 3 < spread * 2, "{hot} slots on one partition, and {spread} on several");
}

#[test]
fn a_full_disk_stops_the_checkpoint_but_not_the_replica() {
    let mut shard = Shard::new(1);
    shard.churn(100);
    wait_until_durable(&mut shard);
    // Full even once the replica has let go of its spent segments.
    shard.nodes[0].fs.set_capacity(Some(0));
    shard.nodes[0].checkpoints = false;
    let stuck_at = shard.log.end();
    shard.churn(100);
    shard.assert_catches_up(0);
    assert_eq!(shard.replica(0).durable, stuck_at);
    assert!(shard.status(0).waiting[0].contains("too full"));

    shard.nodes[0].fs.set_capacity(None);
    shard.nodes[0].checkpoints = true;
    wait_until_durable(&mut shard);
    shard.trimmed = shard.log.end();
    shard.restart(0);
    shard.assert_catches_up(0);
}

#[test]
fn whatever_the_capacity_of_the_disk_what_is_called_durable_is() {
    for capacity in (0..30_000).step_by(500) {
        let mut shard = Shard::new(1);
        shard.nodes[0].fs.set_capacity(Some(capacity));
        shard.churn(200);
        shard.trimmed = shard.replica(0).durable;
        shard.restart(0);
        shard.assert_catches_up(0);
    }
}

#[test]
fn slots_that_a_slow_disk_missed_are_covered_by_a_checkpoint() {
    let mut shard = Shard::new(1);
    shard.nodes[0].saves = false;
    shard.churn(400);
    shard.nodes[0].saves = true;
    shard.nodes[0].checkpoints = false;
    shard.churn(20);
    assert_eq!(shard.count(0, Note::JournalLapses), 1);
    assert!(shard.replica(0).durable < Slot(400));

    shard.nodes[0].checkpoints = true;
    wait_until_durable(&mut shard);
    shard.trimmed = shard.log.end();
    shard.restart(0);
    shard.assert_catches_up(0);
}

#[test]
fn a_damaged_checkpoint_is_rebuilt_from_an_untrimmed_log() {
    let mut shard = Shard::new(1);
    shard.churn(200);
    shard.crash(0);
    shard.nodes[0].fs.damage("pack-000", 100).unwrap();
    shard.start(0);
    shard.assert_catches_up(0);
    assert_eq!(shard.count(0, Note::CheckpointsDamaged), 1);
}

#[test]
fn a_damaged_checkpoint_is_kept_while_nothing_can_replace_it() {
    let mut shard = Shard::new(1);
    shard.churn(200);
    shard.trimmed = Slot(50);
    shard.crash(0);
    shard.nodes[0].fs.damage("pack-000", 100).unwrap();
    shard.start(0);
    shard.run_for(Duration::from_secs(5));
    assert_eq!((shard.nodes[0].reported, shard.replica(0).serving), (Slot(0), false));
    assert!(shard.status(0).waiting.iter().any(|why| why.contains("pack-000")));

    shard.crash(0);
    shard.nodes[0].fs.damage("pack-000", 100).unwrap();
    shard.start(0);
    shard.assert_catches_up(0);
}

#[test]
fn a_snapshot_that_goes_missing_before_any_manifest_names_it_is_noticed() {
    let name = format!("image-{:05}", gridlog_kv::partition_of(b"key").0);
    let home = gridlog_kv::partition_of(b"key");
    let find = |wanted: &dyn Fn(u16) -> bool| {
        let mut keys = (0..u32::MAX).map(u32::to_le_bytes);
        keys.find(|key| wanted(gridlog_kv::partition_of(key).0)).unwrap()
    };
    // One makes the partition outgrow its pack, and the other has the pack rewritten without it.
    let big = find(&|it| it == home.0);
    let small = find(&|it| it != home.0 && bundle_of(PartitionId(it)) == bundle_of(home));
    let mut lost = 0;
    for steps in 0..200 {
        let mut shard = Shard::new(1);
        shard.reseed(steps);
        shard.log.write(Op::Put { key: b"key", value: b"only an image holds this" });
        while shard.count(0, Note::Checkpoints) == 0 {
            shard.log.write(Op::Put { key: b"other", value: &[1; 300] });
            shard.tick();
        }
        assert_eq!(shard.nodes[0].fs.read_file(&name).unwrap(), None, "it starts in a pack");
        shard.log.write(Op::Put { key: &big, value: &[2; 1500] });
        shard.log.write(Op::Put { key: &small, value: &[2; 10] });
        shard.nodes[0].fs.fail_after(Some(steps));
        while shard.is_up(0) {
            shard.log.write(Op::Put { key: b"other", value: &[3; 300] });
            shard.tick();
        }
        lost += u32::from(shard.nodes[0].fs.remove(&name).is_ok());
        shard.start(0);
        shard.assert_catches_up(0);
    }
    assert!(lost > 0, "the steps must reach the compaction");
}

#[test]
fn checkpoints_that_restarts_keep_cutting_short_still_reach_every_snapshot() {
    let mut shard = Shard::new(1);
    let write_all = |shard: &mut Shard, fill| {
        (0..12).for_each(|key| shard.log.write(Op::Put { key: &[key], value: &[fill; 2000] }));
    };
    let snapshot = |shard: &Shard, key| {
        let name = format!("image-{:05}", gridlog_kv::partition_of(&[key]).0);
        shard.nodes[0].fs.read_file(&name).unwrap().unwrap()
    };
    write_all(&mut shard, 1);
    shard.run_until(|shard| shard.count(0, Note::Checkpoints) == 1);
    let before: Vec<_> = (0..12).map(|key| snapshot(&shard, key)).collect();
    shard.nodes[0].checkpoints = false;
    for fill in 2..8 {
        (0..2).for_each(|_| write_all(&mut shard, fill));
        wait_until_durable(&mut shard);
        shard.nodes[0].checkpoints = true;
        (0..4).for_each(|_| shard.tick());
        shard.nodes[0].checkpoints = false;
        assert!(shard.count(0, Note::Checkpoints) <= u64::from(fill == 2), "it was not cut short");
        shard.trimmed = shard.log.end();
        shard.restart(0);
        shard.assert_catches_up(0);
    }
    assert!((0..12).all(|key| snapshot(&shard, key) != before[usize::from(key)]));
}

/// If the acceptors are lost, another shard may end before this one, and a backup needs a slot that both have.
#[test]
fn a_restart_writes_no_snapshot_or_manifest_until_the_log_goes_on() {
    let for_a_checkpoint = Tuning::tiny();
    let for_a_busy_partition =
        Tuning { journal_floor_bytes: 1 << 20, busy_partition_bytes: 16 << 10, ..Tuning::tiny() };
    let has_files = |shard: &Shard| {
        let snapshot = format!("image-{:05}", gridlog_kv::partition_of(b"key").0);
        ["base", &snapshot].iter().any(|name| shard.nodes[0].fs.read_file(name).unwrap().is_some())
    };
    for tuning in [for_a_checkpoint, for_a_busy_partition] {
        let mut shard = Shard::new(1);
        (shard.nodes[0].tuning, shard.nodes[0].checkpoints) = (tuning, false);
        for fill in 0..10 {
            shard.log.write(Op::Put { key: b"key", value: &[fill; 4000] });
            wait_until_durable(&mut shard);
        }
        shard.restart(0);
        shard.nodes[0].checkpoints = true;
        shard.run_for(Duration::from_secs(5));
        assert_eq!(shard.replica(0).on_disk, shard.log.end());
        assert!(!has_files(&shard));

        shard.churn(1);
        shard.run_until(has_files);
    }
}

#[test]
fn a_journal_that_several_threads_would_replay_may_be_that_much_longer() {
    let mut shard = Shard::new(1);
    shard.nodes[0].tuning = Tuning { quick_replay_bytes: 1 << 20, ..Tuning::default() };
    shard.restart(0);
    let value = vec![1; 16 << 10];
    // Each key takes 16 KiB, so each turn adds 1 MiB for the four threads to share.
    for (turns, checkpoints) in [(3, 0), (2, 1)] {
        for _ in 0..turns {
            (0..64).for_each(|key| shard.log.write(Op::Put { key: &[key], value: &value }));
            shard.run_for(Duration::from_secs(1));
        }
        assert_eq!(shard.count(0, Note::Checkpoints), checkpoints);
    }
}

#[test]
fn a_small_shard_with_the_default_settings_never_has_much_journal_to_replay() {
    let mut shard = Shard::new(1);
    shard.nodes[0].tuning = Tuning { scrub_bytes: 1, ..Tuning::default() };
    shard.restart(0);
    let value = vec![1; 100 << 10];
    for _ in 0..400 {
        shard.log.write(Op::Put { key: b"small", value: &value });
        shard.tick();
    }
    shard.run_for(Duration::from_secs(1));
    assert_eq!(shard.count(0, Note::Checkpoints), 1);
}
