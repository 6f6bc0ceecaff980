//! A state transfer from a peer whose disk is too full or too slow for its journal.

use std::time::Duration;

use gridlog_kv::{Op, partition_of};
use gridlog_protocol::Note;
use gridlog_protocol::wire::catch_up::Question;
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_storage::Fs;

use crate::rebuilding::left_behind;
use crate::shard::Shard;

/// The first replica has started. Its disk is so slow that a copy takes over 2 s.
fn copying_slowly() -> Shard {
    let mut shard = left_behind(2);
    shard.nodes[1].tuning.chunk_bytes = 32;
    shard.restart(1);
    shard.nodes[0].sync_time = Duration::from_millis(100);
    shard.start(0);
    shard
}

/// The same from a source that retains no file, so that the copy mixes many checkpoints.
fn copying_without_retention() -> Shard {
    let mut shard = copying_slowly();
    shard.tamper = |message| {
        if let Message::Replica(ToReplica::Question { question, .. }) = message
            && matches!(question, Question::RetainedCheckpoint { .. })
        {
            *question = Question::Checkpoint;
        }
    };
    shard
}

/// A second in which the source's journal lapses, and a checkpoint replaces all its files.
fn lapse(shard: &mut Shard) {
    shard.nodes[1].fs.set_capacity(Some(shard.nodes[1].fs.used_bytes()));
    shard.churn(50);
    shard.nodes[1].fs.set_capacity(None);
    shard.run_for(Duration::from_millis(500));
    shard.trimmed = shard.replica(1).durable;
}

#[test]
fn a_copy_goes_on_through_many_urgent_checkpoints_and_needs_no_slot_from_its_source() {
    let mut shard = copying_without_retention();
    for _ in 0..20 {
        lapse(&mut shard);
    }
    assert_eq!((shard.count(0, Note::Rebuilds), shard.count(0, Note::SlotsFromPeers)), (1, 0));
    assert!(shard.count(0, Note::CopiesContinued) > 1 && shard.replica(0).serving);
    shard.assert_catches_up(0);
    shard.restart(0);
    shard.assert_catches_up(0);
    assert_eq!(shard.count(0, Note::CheckpointsDamaged), 0);
}

#[test]
fn power_may_fail_during_a_copy_that_mixes_checkpoints() {
    cut_the_power_throughout(copying_without_retention);
}

#[test]
fn power_may_fail_during_a_copy_of_retained_files() {
    cut_the_power_throughout(copying_slowly);
}

/// Cuts the first replica's power a little later in each run, until its copy ends first.
fn cut_the_power_throughout(copying: fn() -> Shard) {
    for steps in (0..).step_by(17) {
        let mut shard = copying();
        shard.reseed(steps);
        shard.nodes[0].fs.fail_after(Some(steps));
        let has_ended = (0..60).any(|_| {
            lapse(&mut shard);
            !shard.is_up(0) || shard.replica(0).serving
        });
        if shard.is_up(0) {
            return assert!(has_ended && steps > 300, "after {steps} steps");
        }
        shard.start(0);
        shard.assert_catches_up(0);
        assert_eq!(shard.count(0, Note::CheckpointsDamaged), 0, "after {steps} steps");
    }
}

#[test]
fn power_may_fail_after_such_a_copy_while_the_slots_that_follow_it_are_only_in_memory() {
    let mut shard = copying_without_retention();
    (shard.nodes[0].saves, shard.nodes[0].checkpoints) = (false, false);
    for _ in 0..20 {
        lapse(&mut shard);
    }
    assert!(shard.replica(0).serving && shard.nodes[0].reported < shard.trimmed);
    (shard.nodes[0].saves, shard.nodes[0].checkpoints) = (true, true);
    shard.restart(0);
    shard.assert_catches_up(0);
    assert_eq!(shard.count(0, Note::CheckpointsDamaged), 0);
}

/// Whether the first replica is rebuilt in 20 s, over a link on which a copy takes a few seconds.
fn is_rebuilt_over_a_thin_link(does_source_fill: bool) -> bool {
    let mut shard = left_behind(2);
    shard.link_rate = Some(12_000);
    shard.start(0);
    for _ in 0..20 {
        let full = does_source_fill.then(|| shard.nodes[1].fs.used_bytes());
        shard.nodes[1].fs.set_capacity(full);
        shard.churn(50);
        shard.nodes[1].fs.set_capacity(None);
        shard.run_for(Duration::from_millis(500));
        shard.trimmed = shard.replica(1).durable;
    }
    shard.count(0, Note::Rebuilds) > 0
}

/// The replicas' state hashes fill this link, so each file is replaced before it can be asked for.
#[test]
fn a_rebuild_ends_although_its_source_keeps_running_out_of_room() {
    assert!(is_rebuilt_over_a_thin_link(false), "the link is too thin for any copy");
    assert!(is_rebuilt_over_a_thin_link(true), "urgent-checkpoint-restarts-a-copy");
}

/// As [`copying_slowly`], but one file alone takes 4 s. The replica can buffer 8 MiB of slots.
fn copying_a_large_file() -> Shard {
    let mut shard = copying_slowly();
    shard.settings.state_limit_bytes = 64 << 20;
    shard.crash(0);
    write_past_the_journal(&mut shard, 40_000, 50);
    shard.start(0);
    shard
}

/// The source's disk has room, but takes less than `bytes` in a tick. The large file changes all the time.
fn write_past_the_journal(shard: &mut Shard, bytes: usize, ticks: u32) {
    for _ in 0..ticks {
        shard.log.write(Op::Put { key: b"large", value: &vec![0; bytes] });
        shard.log.write(Op::Put { key: b"large", value: &[shard.log.end().0 as u8; 20_000] });
        shard.churn(1);
        shard.trimmed = shard.replica(1).durable;
    }
}

#[track_caller]
fn write_until(shard: &mut Shard, condition: impl Fn(&Shard) -> bool) {
    let is_met = (0..3000).any(|_| {
        write_past_the_journal(shard, 40_000, 1);
        condition(shard)
    });
    assert!(is_met, "{:?}", shard.status(0).waiting);
}

fn files_named(shard: &Shard, index: usize, prefix: &str) -> Vec<String> {
    shard.nodes[index].fs.list().unwrap().into_iter().filter(|it| it.starts_with(prefix)).collect()
}

#[track_caller]
fn assert_ends_cleanly(shard: &mut Shard) {
    (0..2).for_each(|index| shard.assert_catches_up(index));
    shard.run_until(|shard| files_named(shard, 1, "retained-").is_empty());
    assert_eq!(files_named(shard, 0, "spool-"), [""; 0]);
    assert_eq!([0, 1].map(|index| shard.count(index, Note::CheckpointsDamaged)), [0, 0]);
}

#[test]
fn one_copy_is_enough_although_it_outlasts_many_versions_of_a_file_and_the_buffer_for_slots() {
    let mut shard = copying_a_large_file();
    write_until(&mut shard, |shard| shard.replica(0).serving);
    assert_eq!(shard.count(0, Note::Rebuilds), 1);
    assert_ends_cleanly(&mut shard);
}

#[test]
fn power_may_fail_at_either_end_while_files_are_retained_and_slots_are_spooled() {
    for (index, pages) in [(0, 1), (0, 12), (1, 1), (1, 12)] {
        let mut shard = copying_a_large_file();
        write_until(&mut shard, |shard| {
            files_named(shard, 0, "spool-").len() >= pages
                && !files_named(shard, 1, "retained-").is_empty()
        });
        shard.nodes[index].fs.sync_dir().unwrap();
        shard.restart(index);
        shard.run_until(|shard| shard.replica(1).serving);
        write_until(&mut shard, |shard| shard.replica(0).serving);
        assert_ends_cleanly(&mut shard);
    }
}

#[test]
fn a_damaged_page_of_the_spool_costs_one_more_copy() {
    let mut shard = copying_a_large_file();
    write_until(&mut shard, |shard| files_named(shard, 0, "spool-").len() >= 12);
    shard.nodes[0].fs.damage(&files_named(&shard, 0, "spool-")[6], 1000).unwrap();
    write_until(&mut shard, |shard| shard.replica(0).serving);
    assert_eq!(shard.count(0, Note::Rebuilds), 2);
    assert_ends_cleanly(&mut shard);
}

#[test]
fn the_spool_leaves_room_for_the_copy() {
    let mut shard = copying_a_large_file();
    shard.nodes[0].fs.set_capacity(Some(8 << 20));
    write_until(&mut shard, |shard| {
        assert!(shard.nodes[0].fs.used_bytes() < 5 << 20);
        shard.count(0, Note::Rebuilds) == 1
    });
    assert!(!files_named(&shard, 0, "spool-").is_empty());
    assert_ends_cleanly(&mut shard);
}

#[test]
fn retained_files_give_way_to_a_checkpoint_that_does_not_fit() {
    let mut shard = copying_a_large_file();
    let large = format!("retained-image-{:05}", partition_of(b"large").0);
    write_until(&mut shard, |shard| !files_named(shard, 1, &large).is_empty());
    shard.nodes[1].fs.set_capacity(Some(shard.nodes[1].fs.used_bytes() + 100_000));
    shard.run_for(Duration::from_millis(500));
    assert!(!files_named(&shard, 1, &large).is_empty());
    for key in (0..u32::MAX).map(u32::to_le_bytes).filter(|it| partition_of(it).0 == 1).take(30) {
        shard.log.write(Op::Put { key: &key, value: &[0; 100_000] });
    }
    shard.run_for(Duration::from_millis(500));
    assert_eq!((files_named(&shard, 1, &large).len(), shard.count(0, Note::Rebuilds)), (0, 0));
}

/// The source has room for one more version of the large file, which is too large for its memory. To
/// retain it would stop the checkpoints, and so the trimming of the log.
#[test]
#[should_panic(expected = "urgent-checkpoint-restarts-a-copy")]
fn a_rebuild_ends_although_its_source_has_no_room_to_retain_a_file() {
    let mut shard = copying_a_large_file();
    shard.crash(0);
    shard.run_for(Duration::from_secs(1));
    let names = ["image-", "pack-"].into_iter().flat_map(|it| files_named(&shard, 1, it));
    let sizes = names.map(|name| shard.nodes[1].fs.read_file(&name).unwrap().unwrap().len() as u64);
    shard.nodes[1].fs.set_capacity(Some(sizes.sum::<u64>() + 35_000));
    shard.start(0);
    for _ in 0..20 {
        let before = shard.trimmed;
        write_past_the_journal(&mut shard, 40_000, 100);
        assert!(shard.trimmed > before, "the copy held up the trimming of the log");
    }
    assert!(shard.count(0, Note::Rebuilds) > 0, "urgent-checkpoint-restarts-a-copy");
}
