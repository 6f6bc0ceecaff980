//! What frees space on a replica's disk must not wait for space, or for a peer that has none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gridlog_kv::{Op, partition_of};
use gridlog_protocol::wire::catch_up::Question;
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::wire::packed::pack;
use gridlog_protocol::wire::value::Body;
use gridlog_protocol::*;
use gridlog_replica::Tuning;
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::{packed_away, room_to_checkpoint};

use crate::log::Log;
use crate::shard::Shard;

/// Writes a value that is large enough to make a checkpoint due, and waits for that checkpoint.
fn put_and_checkpoint(shard: &mut Shard, key: &[u8], bytes: usize) {
    let before = shard.count(0, Note::Checkpoints);
    shard.log.write(Op::Put { key, value: &vec![1; bytes] });
    shard.run_until(|shard| shard.count(0, Note::Checkpoints) > before);
}

#[test]
fn a_snapshot_that_has_shrunk_makes_room_for_one_that_did_not_fit() {
    let mut shard = Shard::new(1);
    put_and_checkpoint(&mut shard, b"resident", 8000);
    put_and_checkpoint(&mut shard, b"visitor", 24_000);
    // The replica first lets go of its spare files.
    let fs = shard.nodes[0].fs.clone();
    fs.set_capacity(Some(0));
    shard.run_for(Duration::from_secs(1));
    fs.set_capacity(Some(fs.used_bytes() + 4000));

    shard.log.write(Op::Put { key: b"resident", value: &[2; 8000] });
    shard.run_for(Duration::from_secs(1));
    assert!(shard.replica(0).durable < shard.log.end(), "a second copy must not fit");

    shard.log.write(Op::Delete { key: b"visitor" });
    shard.run_until(|shard| shard.nodes[0].reported == shard.log.end());
    shard.trimmed = shard.log.end();
    shard.restart(0);
    shard.assert_catches_up(0);
}

#[test]
fn a_peer_that_copies_for_ever_does_not_hold_up_the_checkpoint_after_a_move() {
    let mut shard = Shard::new(2);
    for index in 0..2 {
        shard.crash(index);
        shard.nodes[index].fs.wipe();
    }
    let first = Arc::make_mut(&mut shard.first);
    let other =
        Member { name: "other".into(), shard: Some(ShardId(1)), ..first.nodes[&NodeId(0)].clone() };
    first.nodes.insert(NodeId(50), other);
    first.next_shard = ShardId(2);
    let mut next = Membership { epoch: Epoch(1), ..first.clone() };
    next.placement.map.put(partition_of(b"leaving"), ShardId(1));
    shard.log = Log::new(&shard.first);
    shard.start(0);
    put_and_checkpoint(&mut shard, b"leaving", 8000);

    let ask_for_checkpoint = |shard: &mut Shard| {
        let question = ToReplica::Question { ticket: Ticket(1), question: Question::Checkpoint };
        shard.network.push_back((NodeId(1), NodeId(0), Message::Replica(question)));
        shard.tick();
    };
    (0..10).for_each(|_| ask_for_checkpoint(&mut shard));
    let before = shard.count(0, Note::Checkpoints);
    next.since = shard.log.end().next();
    shard.log.push(Body::Reconfigure(Arc::new(next)));
    (0..200).for_each(|_| ask_for_checkpoint(&mut shard));
    assert!(shard.count(0, Note::Checkpoints) > before);
}

/// Leaves the first replica's disk this much room, once it has let go of its spare files.
fn leave_free(shard: &mut Shard, bytes: u64) {
    let fs = shard.nodes[0].fs.clone();
    fs.set_capacity(Some(0));
    shard.run_for(Duration::from_secs(1));
    fs.set_capacity(Some(fs.used_bytes() + bytes));
}

/// Keys that each have a partition to themselves, which is not that of `resident`.
fn small_keys() -> Vec<[u8; 1]> {
    let keys = (0..=u8::MAX).map(|byte| (partition_of(&[byte]), [byte]));
    let mut by_partition = BTreeMap::from_iter(keys);
    by_partition.remove(&partition_of(b"resident"));
    by_partition.into_values().take(40).collect()
}

#[test]
fn a_bundle_that_has_shrunk_makes_room_for_a_snapshot_that_did_not_fit() {
    let mut shard = Shard::new(1);
    small_keys().iter().for_each(|key| shard.log.write(Op::Put { key, value: &[1; 300] }));
    put_and_checkpoint(&mut shard, b"resident", 8000);
    leave_free(&mut shard, 4000);
    assert!(shard.nodes[0].fs.read_file("pack-000").unwrap().unwrap().len() > 12_000);

    shard.log.write(Op::Put { key: b"resident", value: &[2; 8000] });
    small_keys().iter().for_each(|key| shard.log.write(Op::Delete { key }));
    shard.run_until(|shard| shard.nodes[0].reported == shard.log.end());
    shard.trimmed = shard.log.end();
    shard.restart(0);
    shard.assert_catches_up(0);
}

#[test]
fn a_snapshot_that_has_shrunk_by_less_than_half_makes_room_too() {
    let mut shard = Shard::new(1);
    put_and_checkpoint(&mut shard, b"resident", 10_000);
    put_and_checkpoint(&mut shard, b"visitor", 9000);
    leave_free(&mut shard, 8000);
    shard.log.write(Op::Put { key: b"resident", value: &[2; 10_000] });
    shard.log.write(Op::Put { key: b"visitor", value: &[2; 5000] });
    shard.run_until(|shard| shard.nodes[0].reported == shard.log.end());
}

#[test]
fn a_bundle_is_not_written_ahead_of_a_partition_whose_newest_snapshot_it_holds() {
    let mut shard = Shard::new(2);
    // The first replica's own file is then older than the copy in the bundle that it is sent.
    shard.nodes[1].tuning.large_partition_bytes = u64::MAX;
    shard.restart(1);
    put_and_checkpoint(&mut shard, b"resident", 8000);
    shard.crash(0);
    for _ in 0..20 {
        shard.log.write(Op::Put { key: b"resident", value: &[2; 8000] });
        shard.run_for(Duration::from_millis(200));
    }
    shard.trimmed = shard.replica(1).durable;
    shard.nodes[0].checkpoints = false;
    shard.start(0);
    shard.assert_catches_up(0);
    assert_eq!(shard.count(0, Note::Rebuilds), 1);
    shard.crash(1);

    leave_free(&mut shard, 4000);
    shard.nodes[0].checkpoints = true;
    shard.log.write(Op::Put { key: &small_keys()[0], value: &[] });
    shard.run_for(Duration::from_secs(2));
    assert!(shard.nodes[0].reported < shard.log.end(), "the partition's own file must not fit");
    shard.nodes[0].fs.set_capacity(None);
    shard.restart(0);
    shard.assert_catches_up(0);
    assert_eq!(shard.count(0, Note::CheckpointsDamaged), 0);
}

#[test]
fn a_snapshot_that_cannot_fit_is_not_begun() {
    let mut shard = Shard::new(1);
    put_and_checkpoint(&mut shard, b"resident", 8000);
    leave_free(&mut shard, 4000);
    shard.log.write(Op::Put { key: b"resident", value: &[2; 8000] });
    shard.run_for(Duration::from_secs(1));
    // Any change to the disk would now end the process.
    shard.nodes[0].fs.fail_after(Some(0));
    shard.run_for(Duration::from_secs(5));
    assert!(shard.is_up(0) && shard.nodes[0].reported < shard.log.end());
}

#[test]
fn a_journal_is_freed_on_a_full_disk_though_the_log_has_stopped() {
    let mut shard = Shard::new(1);
    (shard.nodes[0].tuning, shard.nodes[0].tuning.reserve_bytes) = (Tuning::default(), 50_000);
    shard.restart(0);
    (0..50).for_each(|_| shard.log.write(Op::Put { key: b"resident", value: &[2; 8000] }));
    shard.run_until(|shard| shard.nodes[0].reported == shard.log.end());
    let fs = shard.nodes[0].fs.clone();
    fs.set_capacity(Some(fs.used_bytes() + 40_000));
    shard.run_until(|_| fs.free_bytes().unwrap() > 400_000);
}

#[test]
fn a_checkpoint_that_cannot_fit_is_not_copied_and_its_source_goes_on_checkpointing() {
    let mut shard = Shard::new(2);
    shard.churn(300);
    shard.trimmed = shard.replica(1).durable;
    shard.crash(0);
    let fs = shard.nodes[0].fs.clone();
    fs.wipe();
    fs.set_capacity(Some(5000));
    shard.start(0);
    shard.churn(1000);
    let before = shard.count(1, Note::Checkpoints);
    for _ in 0..1000 {
        shard.churn(1);
        assert!(fs.used_bytes() < 1000);
    }
    assert!(shard.count(1, Note::Checkpoints) > before);
    fs.set_capacity(None);
    shard.assert_catches_up(0);
}

#[test]
fn the_journal_leaves_room_for_the_snapshots_to_grow_by_what_it_holds() {
    let mut shard = Shard::new(1);
    put_and_checkpoint(&mut shard, b"resident", 8000);
    leave_free(&mut shard, 30_000);
    // The checkpointer falls behind, as it does during an import.
    shard.nodes[0].checkpoints = false;
    shard.log.write(Op::Put { key: b"resident", value: &[2; 8000] });
    for key in small_keys()[..2].iter().cycle().take(30) {
        shard.log.write(Op::Put { key, value: &[1; 1100] });
        shard.run_for(Duration::from_millis(100));
    }
    shard.nodes[0].checkpoints = true;
    let before = shard.count(0, Note::Checkpoints);
    shard.run_until(|shard| shard.count(0, Note::Checkpoints) > before);
    shard.run_until(|shard| shard.nodes[0].reported == shard.log.end());
}

#[test]
fn a_checkpoint_fits_after_a_crash_between_a_grown_snapshot_and_its_manifest() {
    let mut shard = Shard::new(1);
    put_and_checkpoint(&mut shard, b"resident", 8000);
    leave_free(&mut shard, 300_000);
    shard.nodes[0].checkpoints = false;
    let partition = partition_of(b"resident");
    let mut keys = (0..).map(u64::to_le_bytes).filter(|it| partition_of(it) == partition);
    while shard.replica(0).durable == shard.log.end() {
        shard.log.write(Op::Put { key: &keys.next().unwrap(), value: &[1; 8000] });
        shard.run_for(Duration::from_secs(1));
    }
    // An acceptor leaves room for the slot that the journal did not take.
    let fs = shard.nodes[0].fs.clone();
    let before = fs.used_bytes();
    fs.set_capacity(Some(before + fs.free_bytes().unwrap() + 16_000));
    shard.nodes[0].checkpoints = true;
    shard.run_until(|_| fs.used_bytes() > before + 50_000);
    shard.restart(0);
    shard.run_until(|shard| shard.nodes[0].reported == shard.log.end());
}

/// A replica with 400,000 bytes of new values in a journal of packed slots.
fn with_a_packed_journal() -> Shard {
    let mut shard = Shard::new(1);
    (shard.nodes[0].tuning, shard.nodes[0].tuning.segment_bytes) = (Tuning::default(), 8000);
    shard.restart(0);
    for key in (0..50).map(u32::to_le_bytes) {
        shard.log.write(Op::Put { key: &key, value: &[1; 8000] });
        let value = shard.log.values.last_mut().unwrap();
        value.body = Body::Batches(pack(value.batches().to_vec(), LogFormat::V6));
    }
    shard.run_until(|shard| shard.nodes[0].reported == shard.log.end());
    shard
}

#[test]
fn the_folder_of_a_replica_shows_the_room_that_its_packed_journal_needs() {
    let fs = with_a_packed_journal().nodes[0].fs.clone();
    assert!(fs.used_bytes() < 150_000);
    let room = room_to_checkpoint(&fs).unwrap();
    assert!((800_000..900_000).contains(&room), "{room}");
    fs.damage(packed_away::NAME, 0).unwrap();
    assert!(room_to_checkpoint(&fs).unwrap() >= room, "a record that is lost must not lower it");
}

#[test]
fn a_checkpoint_ends_the_need_for_that_room() {
    let mut shard = with_a_packed_journal();
    shard.nodes[0].tuning = Tuning::tiny();
    shard.restart(0);
    put_and_checkpoint(&mut shard, b"resident", 8000);
    shard.run_until(|shard| shard.nodes[0].fs.open(packed_away::NAME).is_err());
}
