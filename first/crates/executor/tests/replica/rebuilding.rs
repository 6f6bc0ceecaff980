//! A replica that the log has left behind, and its peers.

use std::time::Duration;

use gridlog_kv::{Op, partition_of};
use gridlog_protocol::{Note, Slot};
use gridlog_storage::Fs;

use crate::shard::Shard;

/// The first replica has been down while the others compacted, and the log is trimmed.
fn left_behind(replicas: u32) -> Shard {
    let mut shard = Shard::new(replicas);
    shard.churn(60);
    shard.crash(0);
    shard.churn(150);
    shard.trimmed = shard.replica(1).durable;
    shard
}

fn is_copying(shard: &Shard) -> bool {
    shard.count(0, Note::ChunksCopied) > 3
}

#[test]
fn a_short_absence_is_made_up_from_the_journal_of_a_peer() {
    let mut shard = Shard::new(2);
    shard.churn(20);
    shard.nodes[1].compacts = false;
    shard.crash(0);
    shard.churn(100);
    shard.trimmed = shard.replica(1).durable;
    shard.start(0);
    shard.assert_catches_up(0);
    assert!(shard.count(0, Note::SlotsRecited) > 50);
    assert_eq!(shard.count(0, Note::ChunksCopied), 0);
}

#[test]
fn an_empty_replica_is_rebuilt_while_the_log_moves_on_and_messages_are_lost() {
    for seed in 0..20 {
        let mut shard = left_behind(2);
        shard.reseed(seed);
        shard.loss = 0.3;
        shard.nodes[0].fs.wipe();
        shard.start(0);
        for _ in 0..300 {
            shard.churn(1);
            shard.trimmed = shard.replica(1).durable;
        }
        shard.assert_catches_up(0);
        assert!(shard.count(0, Note::Rebuilds) > 0);
    }
}

#[test]
fn power_may_fail_at_any_step_of_a_rebuild() {
    for steps in 0.. {
        let mut shard = left_behind(2);
        shard.reseed(steps);
        // So that the two disagree on which partitions have files of their own.
        shard.nodes[0].tuning.large_partition_bytes = 1;
        shard.nodes[0].fs.fail_after(Some(steps));
        shard.start(0);
        shard.run_until(|shard| !shard.is_up(0) || shard.replica(0).durable == shard.log.end());
        if shard.is_up(0) {
            return assert!(steps > 50 && shard.count(0, Note::Rebuilds) == 1);
        }
        shard.start(0);
        shard.assert_catches_up(0);
        assert_eq!(shard.count(0, Note::CheckpointsDamaged), 0, "after {steps} steps");
    }
}

#[test]
fn a_stale_file_of_its_own_does_not_outlive_the_pack_that_supersedes_it() {
    let mut shard = Shard::new(2);
    shard.nodes[0].tuning.large_partition_bytes = 1;
    shard.restart(0);
    shard.churn(100);
    shard.crash(0);
    shard.churn(100);
    let compact_twice = |shard: &mut Shard, index, op: Op| {
        let goal = shard.count(index, Note::Compactions) + 2;
        while shard.count(index, Note::Compactions) < goal {
            shard.log.write(op);
            shard.tick();
        }
        shard.trimmed = shard.replica(index).durable;
    };
    // The peer's pack is now older than its base, so nothing in it looks changed.
    compact_twice(&mut shard, 1, Op::Put { key: b"large", value: &[0; 2000] });
    compact_twice(&mut shard, 1, Op::Put { key: b"large", value: &[0; 2000] });
    shard.nodes[0].tuning = shard.nodes[1].tuning;
    shard.start(0);
    shard.run_until(|shard| shard.replica(0).applied == shard.log.end());

    let names = shard.nodes[0].fs.list().unwrap();
    let is_packed = |key: &[u8; 1]| !names.contains(&format!("image-{:05}", partition_of(key).0));
    let key = (0..=u8::MAX).map(|byte| [byte]).find(is_packed).unwrap();
    compact_twice(&mut shard, 0, Op::Put { key: &key, value: &[0; 200] });
    shard.crash(1);
    shard.restart(0);
    shard.assert_catches_up(0);
}

#[test]
fn a_rebuild_turns_to_another_peer_when_the_first_dies() {
    let mut shard = left_behind(3);
    shard.trimmed = shard.trimmed.min(shard.replica(2).durable);
    shard.start(0);
    shard.run_until(is_copying);
    assert!(shard.status(0).waiting[0].contains("copying the checkpoint of node-1"));
    shard.crash(1);
    shard.assert_catches_up(0);
}

#[test]
fn a_rebuild_survives_a_peer_that_has_to_compact() {
    let mut shard = left_behind(2);
    shard.start(0);
    shard.run_until(is_copying);
    shard.nodes[0].stalled = true;
    let before = shard.count(1, Note::Compactions);
    while shard.count(1, Note::Compactions) < before + 2 {
        shard.churn(1);
    }
    shard.nodes[0].stalled = false;
    shard.assert_catches_up(0);
    assert!(shard.count(0, Note::CopiesRestarted) > 0);
}

#[test]
fn a_peer_sets_aside_a_compaction_under_way_so_that_one_copy_is_enough() {
    let mut shard = left_behind(2);
    shard.run_for(Duration::from_secs(1));
    shard.nodes[1].compacts = false;
    shard.churn(100);
    shard.nodes[1].compacts = true;
    shard.tick();
    shard.nodes[1].compacts = false;
    shard.trimmed = shard.replica(1).durable;
    shard.start(0);
    shard.run_until(is_copying);
    shard.nodes[1].compacts = true;
    shard.assert_catches_up(0);
    assert_eq!((shard.count(0, Note::Rebuilds), shard.count(0, Note::CopiesRestarted)), (1, 0));
}

#[test]
fn a_peer_whose_file_has_rotted_writes_it_again() {
    let mut shard = left_behind(2);
    shard.run_for(Duration::from_secs(1));
    shard.nodes[1].fs.damage("pack-000", 100).unwrap();
    shard.start(0);
    shard.assert_catches_up(0);
    shard.restart(1);
    shard.assert_catches_up(1);
    assert_eq!(shard.count(1, Note::CheckpointsDamaged), 0);
}

#[test]
fn a_missing_file_is_damage_and_is_mended_from_a_peer() {
    let mut shard = Shard::new(2);
    shard.churn(200);
    shard.trimmed = Slot(100);
    shard.crash(0);
    shard.nodes[0].fs.remove("pack-000").unwrap();
    shard.start(0);
    shard.assert_catches_up(0);
    assert_eq!(shard.count(0, Note::CheckpointsDamaged), 1);
}

#[test]
fn a_rebuild_fits_a_disk_that_cannot_hold_two_checkpoints() {
    let mut shard = left_behind(2);
    shard.run_for(Duration::from_secs(1));
    shard.nodes[0].fs.set_capacity(Some(shard.nodes[1].fs.used_bytes() + 1500));
    shard.start(0);
    shard.assert_catches_up(0);
}

#[test]
fn a_replica_keeps_its_checkpoint_and_says_why_it_waits_while_no_peer_is_up() {
    let mut shard = left_behind(2);
    shard.crash(1);
    shard.start(0);
    shard.run_for(Duration::from_secs(10));
    assert!(shard.status(0).waiting[0].contains("trimmed past"));
    assert!(shard.nodes[0].reported > Slot(0) && !shard.replica(0).serving);
    shard.start(1);
    shard.assert_catches_up(0);
}
