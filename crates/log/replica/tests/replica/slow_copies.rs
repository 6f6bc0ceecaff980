//! Moves and rebuilds over thin links, and from or to slow disks. They go on for as long as they
//! advance, send nothing twice, and change their source when it stalls.

use std::sync::Arc;
use std::time::Duration;

use gridlog_kv::Op;
use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::wire::value::Body;
use gridlog_protocol::*;
use gridlog_replica::Tuning;

use crate::log::Log;
use crate::shard::Shard;

const MEGABYTE: usize = 1_000_000;
const STATE_BYTES: usize = 10 * MEGABYTE;
const SECOND: Duration = Duration::from_secs(1);
const HUNG: Time = Time(u64::MAX / 2);

/// Writes the whole state, which is in two partitions.
fn write_state(shard: &mut Shard) {
    let keys = (0_u32..).map(u32::to_le_bytes).filter(|key| gridlog_kv::partition_of(key).0 < 2);
    for key in keys.take(100) {
        shard.log.write(Op::Put { key: &key, value: &vec![1; STATE_BYTES / 100] });
    }
}

/// Restarts the replicas with the default sizes, and gives the first `sources` the state.
fn fill(shard: &mut Shard, sources: usize, edit: fn(&mut Tuning)) {
    for index in 0..shard.nodes.len() {
        shard.crash(index);
        shard.nodes[index].fs.wipe();
        shard.nodes[index].tuning = Tuning { scrub_bytes: 1, ..Tuning::default() };
        edit(&mut shard.nodes[index].tuning);
    }
    shard.log = Log::new(&shard.first);
    write_state(shard);
    (0..sources).for_each(|index| shard.start(index));
    shard.run_until(|shard| (0..sources).all(|it| shard.replica(it).durable == shard.log.end()));
}

/// The last replica has an empty disk and is about to start. Its peers have only their journals.
fn with_journals(replicas: usize) -> Shard {
    let mut shard = Shard::new(replicas as u32);
    fill(&mut shard, replicas - 1, |_| {});
    shard.trimmed = shard.log.end();
    shard
}

/// The same, but the peers have checkpoints with two large files, and none of the first slots.
fn with_checkpoints(replicas: usize) -> Shard {
    let mut shard = Shard::new(replicas as u32);
    fill(&mut shard, replicas, |it| (it.journal_floor_bytes, it.segment_bytes) = (1024, 1024));
    shard.run_for(5 * SECOND);
    assert!((0..replicas).all(|index| shard.count(index, Note::Checkpoints) > 0));
    shard.crash(replicas - 1);
    shard.nodes[replicas - 1].fs.wipe();
    shard.trimmed = shard.log.end();
    shard
}

/// Shard 0 has `sources` replicas, and all its partitions begin to move to the last replica's shard.
fn moving(sources: usize) -> Shard {
    moving_to_several(sources, 1)
}

/// Only the first of the `destinations` has been started.
fn moving_to_several(sources: usize, destinations: usize) -> Shard {
    let mut shard = Shard::new((sources + destinations) as u32);
    let first = Arc::make_mut(&mut shard.first);
    for index in sources..sources + destinations {
        first.nodes.get_mut(&NodeId(index as u32)).unwrap().shard = Some(ShardId(1));
    }
    first.next_shard = ShardId(2);
    fill(&mut shard, sources, |_| {});
    shard.start(sources);
    shard.run_until(|shard| shard.replica(sources).applied == shard.log.end());
    let since = shard.log.end().plus(2);
    let mut next = Membership { epoch: Epoch(1), since, ..Membership::clone(&shard.first) };
    let mut target = next.placement.map.clone();
    (0..2).for_each(|partition| target.put(PartitionId(partition), ShardId(1)));
    next.placement.target = Some(target);
    shard.log.push(Body::Reconfigure(Arc::new(next)));
    shard
}

#[track_caller]
fn assert_within(shard: &mut Shard, seconds: u32, is_done: impl Fn(&Shard) -> bool) {
    let limit = shard.now() + seconds * SECOND;
    shard.run_until(|shard| is_done(shard) || shard.now() > limit);
    assert!(is_done(shard), "{:?}", shard.status(shard.nodes.len() - 1).waiting);
}

fn serves(shard: &Shard) -> bool {
    shard.replica(shard.nodes.len() - 1).serving
}

fn has_imported(shard: &Shard) -> bool {
    shard.count(shard.nodes.len() - 1, Note::MigrationChunksImported) > 0
}

#[track_caller]
fn assert_nothing_was_sent_twice(shard: &Shard) {
    assert!(
        (STATE_BYTES..STATE_BYTES * 21 / 20).contains(&shard.carried_bytes),
        "{}",
        shard.carried_bytes
    );
}

#[test]
fn a_rebuild_over_a_thin_link_takes_as_long_as_its_bytes_need() {
    for mut shard in [with_checkpoints(2), with_journals(2)] {
        shard.link_rate = Some(MEGABYTE);
        shard.start(1);
        assert_within(&mut shard, 12, serves);
        assert_nothing_was_sent_twice(&shard);
        shard.assert_catches_up(1);
    }
}

#[test]
fn a_rebuild_waits_for_a_source_whose_disk_is_slow() {
    for mut shard in [with_checkpoints(2), with_journals(2)] {
        // Beginning a segment takes three syncs.
        (shard.link_rate, shard.nodes[0].sync_time) = (Some(MEGABYTE), 3 * SECOND * 5 / 2);
        shard.start(1);
        assert_within(&mut shard, 60, serves);
        shard.assert_catches_up(1);
    }
}

#[test]
fn a_rebuild_turns_to_another_peer_when_the_disk_of_its_source_hangs() {
    for hung in 0..2 {
        for delay in [Duration::ZERO, 2 * SECOND] {
            let mut shard = with_checkpoints(3);
            shard.link_rate = Some(MEGABYTE);
            shard.start(2);
            shard.run_for(delay);
            shard.nodes[hung].disk_free_at = HUNG;
            assert_within(&mut shard, 26, serves);
        }
    }
}

#[test]
fn a_rebuild_whose_link_keeps_breaking_goes_on_from_the_middle_of_a_file() {
    let mut shard = with_checkpoints(3);
    shard.link_rate = Some(MEGABYTE);
    shard.start(2);
    for _ in 0..15 {
        shard.run_for(SECOND * 3 / 2);
        shard.break_links(2);
    }
    assert!(serves(&shard), "{:?}", shard.status(2).waiting);
    shard.assert_catches_up(2);
    assert_eq!(shard.count(2, Note::CheckpointsDamaged), 0);
}

/// The source has a checkpoint due all the time.
#[test]
fn a_replica_that_waits_for_its_own_disk_keeps_its_hold_but_not_for_ever() {
    let mut shard = with_checkpoints(2);
    shard.nodes[1].disk_free_at = HUNG;
    shard.start(1);
    shard.run_until(|shard| shard.count(1, Note::ChunksCopied) > 0);
    write_state(&mut shard);
    let before = shard.count(0, Note::Checkpoints);
    shard.run_for(30 * SECOND);
    assert_eq!(shard.count(0, Note::Checkpoints), before);
    assert_within(&mut shard, 40, |shard| shard.count(0, Note::Checkpoints) > before);
}

#[test]
fn a_question_that_is_lost_is_asked_again_at_once_and_alone() {
    let mut shard = with_checkpoints(2);
    shard.link_rate = Some(100 * MEGABYTE);
    shard.tamper = |message| {
        if let Message::Replica(ToReplica::Question { question, .. }) = message
            && matches!(question, Question::Chunk { offset: 0, .. })
        {
            *message =
                Message::Replica(ToReplica::Answer { ticket: Ticket(0), answer: Answer::Held });
        }
    };
    shard.start(1);
    shard.run_for(2 * SECOND);
    assert_eq!(shard.count(1, Note::ChunksCopied), 0);
    shard.tamper = |_| {};
    assert_within(&mut shard, 1, serves);
    assert_nothing_was_sent_twice(&shard);
}

#[test]
fn a_move_over_a_thin_link_takes_as_long_as_its_bytes_need() {
    for (rate, seconds) in [(MEGABYTE, 12), (MEGABYTE / 10, 110)] {
        let mut shard = moving(1);
        shard.link_rate = Some(rate);
        assert_within(&mut shard, seconds, has_imported);
        assert!((STATE_BYTES..STATE_BYTES * 3 / 2).contains(&shard.carried_bytes));
    }
}

#[test]
fn a_move_whose_link_keeps_breaking_goes_on_from_the_middle_of_its_chunk() {
    let mut shard = moving(2);
    shard.link_rate = Some(MEGABYTE);
    for _ in 0..10 {
        shard.run_for(3 * SECOND);
        shard.break_links(2);
    }
    assert!(has_imported(&shard));
    assert_eq!((0..2).map(|it| shard.count(it, Note::MigrationChunksExported)).sum::<u64>(), 1);
}

#[test]
fn a_move_turns_to_another_source_when_the_disk_of_the_first_hangs() {
    for hung in 0..2 {
        let mut shard = moving(2);
        shard.nodes[hung].disk_free_at = HUNG;
        assert_within(&mut shard, 6, has_imported);
    }
}

#[test]
fn a_chunk_that_is_slow_to_build_is_used_though_another_source_has_been_asked_meanwhile() {
    for slow in 0..2 {
        let mut shard = moving(2);
        shard.nodes[slow].disk_free_at = shard.now() + 50 * SECOND;
        shard.nodes[1 - slow].disk_free_at = HUNG;
        assert_within(&mut shard, 51, has_imported);
        assert_eq!(shard.count(slow, Note::MigrationChunksExported), 1);
    }
}

#[test]
fn a_source_holds_only_a_few_answers_at_a_time_and_gives_all_in_order() {
    let (mut shard, mut answered) = (with_journals(2), Vec::new());
    (shard.nodes[0].disk_free_at, shard.nodes[0].sync_time) = (shard.now() + SECOND, SECOND);
    for ticket in (0..60).map(Ticket) {
        let question = ToReplica::Question { ticket, question: Question::After(Slot(0)) };
        shard.network.push_back((NodeId(1), NodeId(0), Message::Replica(question)));
    }
    let end = shard.now() + 6 * SECOND;
    while shard.now() < end {
        shard.tick();
        let before = answered.len();
        for (.., message) in &shard.network {
            if let Message::Replica(ToReplica::Answer { ticket, answer }) = message {
                assert!(matches!(answer, Answer::Slots { .. }));
                answered.push(ticket.0);
            }
        }
        assert!(answered.len() - before <= 16, "{} were read at once", answered.len() - before);
    }
    assert_eq!(answered, Vec::from_iter(0..60));
}

#[test]
fn a_replica_whose_only_source_dies_in_a_chunk_turns_to_its_peer_once_the_move_has_ended() {
    let mut shard = moving_to_several(1, 2);
    let moving = shard.log.value(shard.log.end()).membership().unwrap().clone();
    shard.run_until(|shard| shard.count(1, Note::MigrationChunksImported) > 0);
    shard.link_rate = Some(MEGABYTE);
    shard.start(2);
    shard.run_until(|shard| shard.carried_bytes > 3 * MEGABYTE);
    shard.crash(0);
    let (since, placement) = (shard.log.end().plus(2), moving.placement.finished());
    let ended = Membership { epoch: Epoch(2), since, placement, ..Membership::clone(&moving) };
    shard.log.push(Body::Reconfigure(Arc::new(ended)));
    let (epoch, slot) = (Epoch(1), shard.log.end());
    for index in 1..3 {
        let value = shard.log.value(slot);
        shard.tell(index, ToReplica::Chosen { epoch, slot, value, committed: slot });
    }
    assert_within(&mut shard, 20, has_imported);
}

/// A backup goes by these counts while it waits for a move.
#[test]
fn a_slow_move_shows_its_progress_within_a_chunk_and_within_a_checkpoint() {
    let mut shard = moving(1);
    shard.link_rate = Some(MEGABYTE);
    let mut fetched = 0;
    while !has_imported(&shard) {
        shard.run_for(2 * SECOND);
        let before = std::mem::replace(&mut fetched, shard.count(1, Note::MigrationBytesFetched));
        assert!(fetched > before || has_imported(&shard));
        shard.nodes[1].checkpoints = false;
    }
    shard.run_until(|shard| shard.count(1, Note::MigrationBytesFetched) >= STATE_BYTES as u64);
    shard.run_for(SECOND);
    shard.nodes[1].checkpoints = true;
    shard.tick();
    shard.nodes[1].checkpoints = false;
    shard.run_for(SECOND);
    assert!(shard.count(1, Note::MigrationBytesSaved) > 0);
    assert_eq!(shard.count(1, Note::Checkpoints), 0);
}
