//! A replica that the log has left behind, and its peers.

use std::time::Duration;

use gridlog_kv::{Op, partition_of};
use gridlog_protocol::wire::catch_up::Question;
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::{Note, Slot};
use gridlog_replica::Tuning;
use gridlog_storage::Fs;

use crate::shard::Shard;

/// The first replica has been down for longer than the others keep their journals for it, and the
/// log is trimmed.
pub fn left_behind(replicas: u32) -> Shard {
    let mut shard = Shard::new(replicas);
    shard.churn(60);
    shard.crash(0);
    shard.churn(250);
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
    shard.nodes[1].checkpoints = false;
    shard.crash(0);
    shard.churn(100);
    shard.trimmed = shard.replica(1).durable;
    shard.start(0);
    shard.assert_catches_up(0);
    assert!(shard.count(0, Note::SlotsFromPeers) > 50);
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
fn a_source_that_comes_back_with_another_chunk_size_is_not_told_that_its_files_are_damaged() {
    let mut shard = left_behind(2);
    shard.run_for(Duration::from_secs(2));
    shard.nodes[1].tuning.chunk_bytes = 16;
    shard.restart(1);
    shard.nodes[0].fs.wipe();
    shard.start(0);
    shard.run_until(is_copying);
    // The transfer waits for its own disk meanwhile, and so does not notice the restart.
    shard.nodes[0].stalled = true;
    shard.run_for(Duration::from_millis(100));
    shard.nodes[1].tuning.chunk_bytes = 64;
    shard.restart(1);
    shard.run_until(|shard| shard.replica(1).serving);
    shard.nodes[0].stalled = false;
    shard.assert_catches_up(0);
    assert_eq!(shard.count(1, Note::DamagedFilesFound), 0);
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
fn a_stale_file_of_its_own_does_not_outlive_the_bundle_that_supersedes_it() {
    let mut shard = Shard::new(2);
    shard.nodes[0].tuning.large_partition_bytes = 1;
    shard.restart(0);
    shard.churn(100);
    shard.crash(0);
    shard.churn(100);
    let checkpoint_twice = |shard: &mut Shard, index, op: Op| {
        let goal = shard.count(index, Note::Checkpoints) + 2;
        while shard.count(index, Note::Checkpoints) < goal {
            shard.log.write(op);
            shard.tick();
        }
        shard.trimmed = shard.replica(index).durable;
    };
    // The peer's pack is now older than its base, so nothing in it looks changed.
    checkpoint_twice(&mut shard, 1, Op::Put { key: b"large", value: &[0; 2000] });
    checkpoint_twice(&mut shard, 1, Op::Put { key: b"large", value: &[0; 2000] });
    shard.nodes[0].tuning = shard.nodes[1].tuning;
    shard.start(0);
    shard.run_until(|shard| shard.replica(0).applied == shard.log.end());

    let names = shard.nodes[0].fs.list().unwrap();
    let is_bundled = |key: &[u8; 1]| !names.contains(&format!("image-{:05}", partition_of(key).0));
    let key = (0..=u8::MAX).map(|byte| [byte]).find(is_bundled).unwrap();
    checkpoint_twice(&mut shard, 0, Op::Put { key: &key, value: &[0; 200] });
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
fn a_rebuild_survives_a_peer_that_has_to_checkpoint() {
    let mut shard = left_behind(2);
    shard.start(0);
    shard.run_until(is_copying);
    shard.nodes[0].stalled = true;
    let before = shard.count(1, Note::Checkpoints);
    while shard.count(1, Note::Checkpoints) < before + 2 {
        shard.churn(1);
    }
    shard.nodes[0].stalled = false;
    shard.assert_catches_up(0);
    assert!(shard.count(0, Note::CopiesRestarted) > 0);
}

#[test]
fn a_rebuild_stays_with_a_peer_that_writes_one_urgent_checkpoint() {
    let mut shard = left_behind(3);
    shard.trimmed = shard.trimmed.min(shard.replica(2).durable);
    shard.start(0);
    shard.run_until(is_copying);
    // A gap in the peer's journal makes a checkpoint urgent.
    (shard.nodes[0].stalled, shard.nodes[1].checkpoints) = (true, false);
    let before = shard.count(1, Note::Checkpoints);
    shard.nodes[1].fs.set_capacity(Some(shard.nodes[1].fs.used_bytes()));
    shard.churn(50);
    shard.nodes[1].fs.set_capacity(None);
    shard.nodes[1].checkpoints = true;
    (0..5).for_each(|_| shard.tick());
    (shard.nodes[0].stalled, shard.nodes[1].checkpoints) = (false, false);
    assert_eq!(shard.count(1, Note::Checkpoints), before, "it is in the middle of one");
    shard.run_until(|shard| shard.count(0, Note::CopiesRestarted) == 1);
    let copied = shard.count(0, Note::ChunksCopied);
    shard.run_until(|shard| shard.count(0, Note::ChunksCopied) > copied);
    (shard.nodes[0].stalled, shard.nodes[1].checkpoints) = (true, true);
    shard.run_until(|shard| shard.count(1, Note::Checkpoints) > before);
    shard.nodes[0].stalled = false;
    shard.run_until(|shard| {
        let waiting = shard.status(0).waiting;
        assert!(waiting.iter().all(|it| !it.contains("node-2")), "{waiting:?}");
        shard.count(0, Note::Rebuilds) == 1
    });
    shard.assert_catches_up(0);
    assert_eq!((shard.count(0, Note::Rebuilds), shard.count(0, Note::CopiesRestarted)), (1, 1));
}

#[test]
fn a_peer_sets_aside_a_checkpoint_under_way_so_that_one_copy_is_enough() {
    let mut shard = left_behind(2);
    shard.run_for(Duration::from_secs(1));
    shard.nodes[1].checkpoints = false;
    shard.churn(100);
    shard.nodes[1].checkpoints = true;
    shard.tick();
    shard.nodes[1].checkpoints = false;
    shard.trimmed = shard.replica(1).durable;
    shard.start(0);
    shard.run_until(is_copying);
    shard.nodes[1].checkpoints = true;
    shard.assert_catches_up(0);
    assert_eq!((shard.count(0, Note::Rebuilds), shard.count(0, Note::CopiesRestarted)), (1, 0));
}

#[test]
fn a_peer_goes_on_checkpointing_while_its_journal_is_read_and_keeps_what_is_still_wanted() {
    let mut shard = Shard::new(2);
    shard.churn(20);
    shard.nodes[1].checkpoints = false;
    shard.crash(0);
    shard.churn(600);
    shard.trimmed = shard.replica(1).durable;
    shard.start(0);
    shard.run_until(|shard| shard.count(0, Note::SlotsFromPeers) > 0);

    shard.nodes[0].stalled = true;
    shard.nodes[1].checkpoints = true;
    let (before, kept) = (shard.count(1, Note::Checkpoints), shard.nodes[1].fs.list().unwrap());
    shard.churn(150);
    assert!(shard.count(1, Note::Checkpoints) > before);
    assert!(shard.count(0, Note::SlotsFromPeers) < 500);

    shard.nodes[0].stalled = false;
    shard.assert_catches_up(0);
    assert_eq!(shard.count(0, Note::ChunksCopied), 0);
    shard.churn(600);
    let left = shard.nodes[1].fs.list().unwrap();
    assert!(!kept.iter().any(|name| name.starts_with("journal") && left.contains(name)));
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
fn a_damaged_replica_does_not_give_up_its_files_for_those_of_a_peer_that_is_behind() {
    let mut shard = left_behind(2);
    shard.crash(1);
    let files = shard.nodes[1].fs.snapshot();
    shard.nodes[1].fs.remove("pack-000").unwrap();
    let damaged = shard.nodes[1].fs.snapshot().0;
    (0..2).for_each(|index| shard.start(index));
    shard.run_for(Duration::from_secs(10));
    assert!(shard.nodes[1].fs.snapshot().0 == damaged, "the only copy of some slots is gone");

    shard.crash(1);
    shard.nodes[1].fs.restore(files);
    shard.start(1);
    shard.assert_catches_up(0);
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

/// The first replica has missed `slots` writes of `bytes` each, which its peer's journal has.
fn far_behind(slots: u32, bytes: usize) -> Shard {
    let mut shard = Shard::new(2);
    shard.nodes.iter_mut().for_each(|node| node.tuning = Tuning::default());
    shard.restart(1);
    shard.churn(20);
    shard.crash(0);
    for number in 0..slots {
        shard.log.write(Op::Put { key: &[number as u8], value: &vec![1; bytes] });
    }
    shard.run_until(|shard| shard.replica(1).durable == shard.log.end());
    shard
}

#[test]
fn several_pages_of_a_journal_come_in_one_round_trip() {
    let mut shard = far_behind(1000, 20_000);
    shard.trimmed = shard.log.end();
    shard.start(0);
    shard.run_until(|shard| shard.count(0, Note::SlotsFromPeers) > 0);
    // A round trip is two ticks, and there are 20 pages.
    (0..20).for_each(|_| shard.tick());
    assert_eq!(shard.replica(0).applied, shard.log.end());
    shard.assert_catches_up(0);
}

#[test]
fn a_long_absence_is_made_up_from_a_peer_though_the_acceptors_have_it_all() {
    for seed in 0..5 {
        let mut shard = far_behind(10_000, 10);
        shard.reseed(seed);
        shard.loss = if seed == 0 { 0.0 } else { 0.3 };
        shard.start(0);
        shard.churn(50);
        shard.assert_catches_up(0);
        assert!(seed > 0 || shard.count(0, Note::SlotsFromPeers) > 9000);
    }
}

#[test]
fn a_shortcut_that_fails_leaves_the_acceptors_to_supply_the_rest() {
    let mut shard = far_behind(30_000, 10);
    shard.start(0);
    shard.run_until(|shard| shard.count(0, Note::SlotsFromPeers) > 0);
    shard.crash(1);
    shard.assert_catches_up(0);
    assert!(shard.count(0, Note::SlotsFetched) > 0);
}

#[test]
fn no_checkpoint_is_copied_while_the_acceptors_have_the_log() {
    let mut shard = far_behind(10_000, 10);
    shard.nodes[1].tuning.journal_floor_bytes = 0;
    shard.restart(1);
    shard.churn(1);
    shard.run_until(|shard| shard.count(1, Note::Checkpoints) > 0);
    shard.start(0);
    shard.assert_catches_up(0);
    assert_eq!(shard.count(0, Note::ChunksCopied), 0);
}

/// The first replica has lost a file. Only journals have the latest slots, and the log is trimmed.
fn damaged_with_a_journal() -> Shard {
    let mut shard = Shard::new(2);
    shard.nodes[0].checkpoints = false;
    shard.churn(30);
    shard.nodes.iter_mut().for_each(|node| node.checkpoints = true);
    shard.run_for(Duration::from_secs(1));
    shard.nodes[0].checkpoints = false;
    shard.churn(100);
    shard.run_for(Duration::from_secs(1));
    shard.nodes[1].checkpoints = false;
    shard.churn(30);
    shard.run_until(|shard| (0..2).all(|index| shard.replica(index).durable == shard.log.end()));
    shard.trimmed = shard.log.end();
    shard.crash(0);
    shard.nodes[0].fs.remove("pack-000").unwrap();
    shard
}

#[test]
fn a_damaged_replica_keeps_its_journal_and_so_needs_only_the_snapshots_of_its_peer() {
    let mut shard = damaged_with_a_journal();
    shard.start(0);
    shard.run_until(|shard| shard.count(0, Note::Rebuilds) == 1);
    shard.crash(1);
    shard.assert_catches_up(0);
    assert_eq!(shard.count(0, Note::SlotsFromPeers), 0);
}

#[test]
fn a_damaged_replica_keeps_its_journal_through_a_restart_during_the_copy() {
    let mut shard = damaged_with_a_journal();
    shard.start(0);
    shard.run_until(is_copying);
    shard.restart(0);
    shard.run_until(|shard| {
        shard.count(0, Note::Rebuilds) + shard.count(0, Note::SlotsFromPeers) > 0
    });
    shard.crash(1);
    shard.assert_catches_up(0);
}

#[test]
fn power_may_fail_at_any_step_of_mending_a_damaged_replica() {
    for steps in 0.. {
        let mut shard = damaged_with_a_journal();
        shard.reseed(steps);
        shard.nodes[0].fs.fail_after(Some(steps));
        shard.start(0);
        shard.run_until(|shard| !shard.is_up(0) || shard.replica(0).serving);
        if shard.is_up(0) {
            return assert!(steps > 30 && shard.count(0, Note::Rebuilds) == 1);
        }
        shard.start(0);
        shard.assert_catches_up(0);
    }
}

/// The first replica has lost power with some of a peer's snapshots, and no manifest or journal.
fn half_copied() -> Shard {
    let mut shard = Shard::new(2);
    shard.begin_log(1);
    shard.nodes.iter().for_each(|node| node.fs.wipe());
    shard.start(1);
    shard.churn(200);
    shard.trimmed = shard.replica(1).durable;
    shard.start(0);
    shard.run_until(|shard| snapshot_files(shard) > 2);
    shard.crash(0);
    assert!(!shard.nodes[0].fs.list().unwrap().contains(&"base".into()));
    shard
}

fn snapshot_files(shard: &Shard) -> usize {
    shard.nodes[0].fs.list().unwrap().iter().filter(|name| name.starts_with("image-")).count()
}

#[test]
fn snapshots_that_were_copied_in_an_earlier_log_are_discarded() {
    for is_trimmed in [false, true] {
        let mut shard = half_copied();
        shard.begin_log(2);
        shard.nodes[1].fs.wipe();
        shard.start(1);
        // Other contents than the earlier log had, and fewer slots.
        shard.log.write(Op::Put { key: b"new", value: b"log" });
        shard.churn(100);
        shard.trimmed = if is_trimmed { shard.replica(1).durable } else { Slot(0) };
        shard.start(0);
        shard.assert_catches_up(0);
    }
}

#[test]
fn snapshots_that_were_copied_in_the_same_log_outlive_a_restart() {
    let mut shard = half_copied();
    let copied = snapshot_files(&shard);
    shard.start(0);
    while shard.count(0, Note::Rebuilds) == 0 {
        shard.tick();
        assert!(snapshot_files(&shard) >= copied);
    }
    shard.assert_catches_up(0);
}

#[test]
fn a_snapshot_of_another_log_beside_a_manifest_is_damage() {
    let mut shard = half_copied();
    let names = shard.nodes[0].fs.list().unwrap();
    let name = names.iter().find(|name| name.starts_with("image-")).unwrap();
    let stray = shard.nodes[0].fs.read_file(name).unwrap().unwrap();
    shard.begin_log(2);
    for index in 0..2 {
        shard.nodes[index].fs.wipe();
        shard.start(index);
    }
    shard.churn(100);
    shard.crash(0);
    shard.nodes[0].fs.replace_file(name, &stray).unwrap();
    shard.start(0);
    shard.assert_catches_up(0);
    assert_eq!(shard.count(0, Note::CheckpointsDamaged), 1);
}

#[test]
fn a_copy_has_more_chunks_in_flight_only_if_round_trips_and_not_the_link_hold_it_back() {
    for (link_rate, expected) in [(None, 64..=128), (Some(5000), 1..=16)] {
        let mut shard = left_behind(2);
        shard.nodes[1].tuning.chunk_bytes = 8;
        shard.restart(1);
        shard.link_rate = link_rate;
        shard.start(0);
        let (mut asked, mut most_asked) = (0, 0);
        while shard.count(0, Note::Rebuilds) == 0 && shard.count(0, Note::ChunksCopied) < 1000 {
            shard.tick();
            asked += shard.network.iter().filter(|it| is_for_chunk(&it.2)).count() as u64;
            most_asked = most_asked.max(asked - shard.count(0, Note::ChunksCopied));
        }
        assert!(expected.contains(&most_asked), "{most_asked} at {link_rate:?}");
    }
}

fn is_for_chunk(message: &Message) -> bool {
    matches!(
        message,
        Message::Replica(ToReplica::Question { question: Question::Chunk { .. }, .. })
    )
}
