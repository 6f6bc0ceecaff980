//! One replica and its own disk.

use std::time::Duration;

use gridlog_kv::Op;
use gridlog_protocol::{Note, Slot};
use gridlog_storage::Fs;

use crate::shard::Shard;

fn wait_until_durable(shard: &mut Shard) {
    shard.run_until(|shard| shard.nodes[0].reported == shard.log.end());
}

#[test]
fn a_restart_needs_nothing_that_was_reported_durable() {
    let mut shard = Shard::new(1);
    shard.churn(300);
    wait_until_durable(&mut shard);
    assert!(shard.count(0, Note::Compactions) > 1);
    shard.trimmed = shard.log.end();
    shard.restart(0);
    shard.assert_catches_up(0);
}

#[test]
fn power_may_fail_at_any_step_of_the_journal_or_of_a_compaction() {
    let mut compactions = 0;
    for steps in 0..400 {
        let mut shard = Shard::new(1);
        shard.reseed(steps);
        shard.churn(20);
        shard.nodes[0].fs.fail_after(Some(steps));
        while shard.is_up(0) {
            compactions = compactions.max(shard.count(0, Note::Compactions));
            shard.trimmed = shard.replica(0).durable;
            shard.churn(1);
        }
        shard.start(0);
        shard.assert_catches_up(0);
        assert_eq!(shard.count(0, Note::CheckpointsDamaged), 0, "after {steps} steps");
    }
    assert!(compactions >= 3, "the steps must span whole compactions");
}

#[test]
fn images_ahead_of_the_journal_are_not_served_until_the_log_reaches_them() {
    let mut shard = Shard::new(1);
    shard.nodes[0].compacts = false;
    shard.churn(40);
    wait_until_durable(&mut shard);
    let durable = shard.log.end();
    shard.nodes[0].saves = false;
    shard.churn(40);
    shard.nodes[0].compacts = true;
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
fn a_compaction_leaves_unchanged_partitions_alone() {
    let mut shard = Shard::new(1);
    shard.log.write(Op::Put { key: b"cold", value: &[1; 4000] });
    let name = format!("image-{:05}", gridlog_kv::partition_of(b"cold").0);
    let mut versions = Vec::new();
    for compactions in [1, 4] {
        while shard.count(0, Note::Compactions) < compactions {
            shard.log.write(Op::Put { key: b"hot", value: &[2; 300] });
            shard.tick();
        }
        versions.push(shard.nodes[0].fs.read_file(&name).unwrap().unwrap());
    }
    assert_eq!(versions[0], versions[1]);
}

#[test]
fn a_full_disk_stops_the_checkpoint_but_not_the_replica() {
    let mut shard = Shard::new(1);
    shard.churn(100);
    wait_until_durable(&mut shard);
    shard.nodes[0].fs.set_capacity(Some(shard.nodes[0].fs.used_bytes()));
    shard.nodes[0].compacts = false;
    let stuck_at = shard.log.end();
    shard.churn(100);
    shard.assert_catches_up(0);
    assert_eq!(shard.replica(0).durable, stuck_at);
    assert!(shard.status(0).waiting[0].contains("too full"));

    shard.nodes[0].fs.set_capacity(None);
    shard.nodes[0].compacts = true;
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
fn slots_that_a_slow_disk_missed_are_covered_by_a_compaction() {
    let mut shard = Shard::new(1);
    shard.nodes[0].saves = false;
    shard.churn(400);
    shard.nodes[0].saves = true;
    shard.nodes[0].compacts = false;
    shard.churn(20);
    assert_eq!(shard.count(0, Note::JournalLapses), 1);
    assert!(shard.replica(0).durable < Slot(400));

    shard.nodes[0].compacts = true;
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
