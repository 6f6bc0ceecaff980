//! A replica that must gain on a log which keeps growing.

use std::time::Duration;

use gridlog_kv::Op;
use gridlog_protocol::wire::catch_up::{Answer, FileInfo};
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::{LogId, Note, Slot};
use gridlog_replica::Tuning;
use gridlog_storage::{Fs, MemFs};

use crate::shard::Shard;

/// The first replica has stopped with the whole log on its disk, and its peer knows that.
fn first_is_down(replicas: u32) -> Shard {
    let mut shard = Shard::new(replicas);
    shard.begin_log(1);
    for index in 0..shard.nodes.len() {
        shard.nodes[index].fs.wipe();
        shard.start(index);
    }
    shard.churn(60);
    shard.run_for(Duration::from_secs(1));
    shard.crash(0);
    shard
}

#[track_caller]
fn churn_until(shard: &mut Shard, condition: impl Fn(&Shard) -> bool) {
    for _ in 0..3000 {
        if condition(shard) {
            return;
        }
        shard.churn(1);
    }
    panic!("stuck: {:?}", shard.status(0).waiting);
}

fn journal_files(shard: &Shard, index: usize) -> usize {
    shard.nodes[index].fs.list().unwrap().iter().filter(|it| it.starts_with("journal")).count()
}

#[test]
fn a_peer_keeps_its_journal_through_checkpoints_for_a_replica_that_is_away() {
    let mut shard = first_is_down(2);
    let before = shard.count(1, Note::Checkpoints);
    churn_until(&mut shard, |shard| shard.count(1, Note::Checkpoints) == before + 2);
    shard.trimmed = shard.replica(1).durable;
    shard.start(0);
    shard.assert_catches_up(0);
    assert_eq!(shard.count(0, Note::ChunksCopied), 0);
}

#[test]
fn a_peer_still_has_that_journal_after_it_has_restarted() {
    for seed in 0..10 {
        let mut shard = first_is_down(2);
        shard.reseed(seed);
        for _ in 0..2 {
            let before = shard.count(1, Note::Checkpoints);
            // A checkpoint that overtook the journal would leave a gap in it.
            let save_more = |shard: &mut Shard, slots| {
                shard.nodes[1].checkpoints = false;
                shard.churn(slots);
                shard.run_until(|shard| shard.replica(1).durable == shard.log.end());
            };
            save_more(&mut shard, 30);
            shard.nodes[1].checkpoints = true;
            shard.run_until(|shard| shard.count(1, Note::Checkpoints) > before);
            save_more(&mut shard, 3);
            shard.restart(1);
            shard.assert_catches_up(1);
        }
        shard.trimmed = shard.replica(1).durable;
        shard.start(0);
        shard.assert_catches_up(0);
        assert_eq!(shard.count(0, Note::ChunksCopied), 0);
        assert_eq!(shard.count(1, Note::DamagedFilesFound), 0);
    }
}

#[test]
fn the_journal_for_a_replica_that_is_never_heard_from_is_given_up_too() {
    let mut shard = first_is_down(2);
    shard.restart(1);
    let counts = Vec::from_iter((0..1500).map(|_| {
        shard.churn(1);
        journal_files(&shard, 1)
    }));
    assert!(counts[1000..].iter().max() < counts[..500].iter().max());
}

#[test]
fn the_journal_for_a_replica_that_stays_away_is_limited_and_then_given_up() {
    let mut shard = first_is_down(2);
    let counts = Vec::from_iter((0..1500).map(|_| {
        shard.churn(1);
        journal_files(&shard, 1)
    }));
    let most = |counts: &[usize]| counts.iter().copied().max().unwrap();
    let (early, late) = (most(&counts[..500]), most(&counts[1000..]));
    assert!(late < early, "{early} files at first, and {late} at the end");
}

#[test]
fn the_journal_for_an_absent_replica_does_not_fill_a_small_disk() {
    let mut shard = first_is_down(2);
    shard.nodes[1].tuning.journal_floor_bytes = 1 << 30;
    shard.restart(1);
    shard.start(0);
    shard.run_for(Duration::from_secs(1));
    shard.crash(0);
    let fs = &shard.nodes[1].fs;
    fs.set_capacity(Some(fs.used_bytes() + (64 << 10)));
    shard.churn(1500);
    assert_eq!(shard.count(1, Note::JournalLapses), 0);
}

#[test]
fn a_peer_keeps_its_journal_for_as_long_as_a_replica_loads() {
    let mut shard = first_is_down(2);
    shard.nodes[0].stalled = true;
    shard.start(0);
    // This is far more than is kept for a replica that is away.
    shard.churn(600);
    shard.trimmed = shard.replica(1).durable;
    shard.crash(0);
    shard.nodes[0].stalled = false;
    shard.start(0);
    shard.run_until(|shard| shard.count(0, Note::SlotsFromPeers) > 0);
    assert_eq!(shard.count(0, Note::ChunksCopied), 0);
    shard.assert_catches_up(0);
}

#[test]
fn the_slots_that_arrive_during_a_load_need_not_be_fetched() {
    let mut shard = first_is_down(1);
    shard.nodes[0].stalled = true;
    shard.start(0);
    shard.churn(50);
    shard.nodes[0].stalled = false;
    shard.assert_catches_up(0);
    assert_eq!(shard.count(0, Note::SlotsFetched), 0);
}

#[test]
fn the_slots_that_arrive_during_a_load_are_not_applied_to_the_state_of_another_log() {
    let mut shard = first_is_down(1);
    let (log, end) = (shard.first.log, shard.log.end());
    shard.answers_fetches = false;
    shard.nodes[0].stalled = true;
    shard.start(0);
    shard.move_to_log(0, Some(LogId(2)));
    shard.churn(10);
    shard.nodes[0].stalled = false;
    shard.churn(10);
    shard.move_to_log(0, log);
    shard.churn(10);
    assert_eq!((shard.replica(0).log, shard.replica(0).applied), (log, end));
}

#[test]
fn the_slots_that_arrive_while_a_journal_is_read_need_not_be_fetched() {
    let mut shard = first_is_down(2);
    shard.nodes[1].checkpoints = false;
    shard.churn(200);
    shard.run_for(Duration::from_secs(1));
    (shard.trimmed, shard.nodes[1].saves) = (shard.log.end(), false);
    shard.start(0);
    shard.churn(20);
    shard.assert_catches_up(0);
    assert_eq!(
        (shard.count(0, Note::SlotsFromPeers), shard.count(0, Note::SlotsFetched)),
        (200, 0)
    );
}

#[test]
fn the_acceptors_are_read_many_answers_at_a_time_but_not_far_ahead_of_the_lanes() {
    const SLOT_BYTES: u64 = 20_000;
    let mut shard = first_is_down(1);
    for _ in 0..2000 {
        shard.log.write(Op::Put { key: b"large", value: &[1; SLOT_BYTES as usize] });
    }
    shard.tick();
    shard.nodes[0].tuning = Tuning::default();
    shard.start(0);
    shard.run_until(|shard| shard.count(0, Note::SlotsFetched) > 0);
    shard.nodes[0].stalled = true;
    let fetched_mib = |shard: &Shard| (shard.count(0, Note::SlotsFetched) * SLOT_BYTES) >> 20;
    // A round trip is two ticks, and an answer has 2 MiB at most.
    (0..2).for_each(|_| shard.tick());
    assert!(fetched_mib(&shard) >= 12, "{} MiB", fetched_mib(&shard));
    shard.run_for(Duration::from_secs(1));
    assert!(fetched_mib(&shard) <= 24, "{} MiB", fetched_mib(&shard));
    shard.nodes[0].stalled = false;
    shard.assert_catches_up(0);
    assert_eq!(shard.count(0, Note::SlotsFetched), 2000, "some slots were fetched twice");
}

#[test]
fn the_next_slots_are_listed_while_the_last_are_fetched() {
    let mut shard = first_is_down(1);
    shard.log.churn(12_000);
    shard.tick();
    shard.nodes[0].tuning = Tuning::default();
    shard.start(0);
    shard.run_until(|shard| shard.count(0, Note::SlotsFetched) > 0);
    shard.nodes[0].stalled = true;
    shard.run_for(Duration::from_secs(1));
    assert!(shard.count(0, Note::SlotsFetched) > 8000);
    shard.nodes[0].stalled = false;
    shard.assert_catches_up(0);
}

/// The first replica is about to start. Its peer's journal no longer has what it missed. The
/// acceptors do, but it gets nothing from them.
fn not_gaining() -> Shard {
    let mut shard = first_is_down(2);
    shard.churn(500);
    shard.answers_fetches = false;
    shard
}

#[test]
fn a_replica_that_does_not_gain_from_the_acceptors_takes_a_state_transfer() {
    let mut shard = not_gaining();
    shard.start(0);
    churn_until(&mut shard, |shard| shard.replica(0).serving);
    assert_eq!(shard.count(0, Note::Rebuilds), 1);
    shard.assert_catches_up(0);
}

#[test]
fn such_a_transfer_goes_on_at_once_if_the_peer_replaces_a_file() {
    let mut shard = not_gaining();
    shard.tamper = |message| {
        if let Message::Replica(ToReplica::Answer { answer: it @ Answer::Chunk(_), .. }) = message {
            *it = Answer::Replaced;
        }
    };
    shard.start(0);
    churn_until(&mut shard, |shard| shard.count(0, Note::CopiesRestarted) > 0);
    shard.tamper = |_| {};
    shard.churn(100);
    assert_eq!(shard.count(0, Note::Rebuilds), 1);
    shard.assert_catches_up(0);
}

/// The first replica is reading a journal that comes a slot at a time, slower than `churn` writes.
fn reading_slowly() -> Shard {
    let mut shard = first_is_down(2);
    shard.nodes[1].tuning.page_bytes = 1;
    shard.nodes[1].checkpoints = false;
    shard.restart(1);
    shard.churn(1000);
    shard.trimmed = shard.replica(1).durable;
    shard.start(0);
    shard.run_until(|shard| shard.count(0, Note::SlotsFromPeers) > 0);
    shard
}

#[test]
fn a_replica_that_does_not_gain_from_a_journal_takes_a_state_transfer() {
    let mut shard = reading_slowly();
    shard.nodes[1].checkpoints = true;
    churn_until(&mut shard, |shard| shard.replica(0).serving);
    assert_eq!(shard.count(0, Note::Rebuilds), 1);
    shard.assert_catches_up(0);
}

#[test]
fn a_peer_whose_checkpoint_is_not_due_writes_one_for_a_replica_that_does_not_gain() {
    let mut shard = first_is_down(2);
    shard.nodes[1].tuning.page_bytes = 1;
    shard.nodes[1].tuning.journal_floor_bytes = 1 << 30;
    shard.restart(1);
    shard.churn(1000);
    shard.trimmed = shard.replica(1).durable;
    assert_eq!(shard.count(1, Note::Checkpoints), 0);
    shard.start(0);
    churn_until(&mut shard, |shard| shard.replica(0).serving);
    assert_eq!(shard.count(0, Note::Rebuilds), shard.count(1, Note::Checkpoints));
    shard.assert_catches_up(0);
}

#[test]
fn status_says_how_far_a_replica_has_come_and_how_long_the_rest_will_take() {
    let mut shard = reading_slowly();
    shard.churn(150);
    assert!(shard.status(0).waiting[0].ends_with("and not gaining"));
    assert_eq!(shard.replica(0).time_left, None);

    let mut shard = reading_slowly();
    shard.run_for(Duration::from_secs(3));
    let (replica, said) = (shard.replica(0), shard.status(0).waiting.remove(0));
    assert!(said.contains(&format!("at slot {} of {}, about", replica.applied, shard.log.end())));
    let left = replica.time_left.expect("it is gaining");
    shard.run_for(left.mul_f64(0.8));
    assert!(!shard.replica(0).serving);
    shard.run_for(left.mul_f64(0.4));
    assert!(shard.replica(0).serving && shard.replica(0).time_left.is_none());
}

#[test]
fn status_says_how_much_of_a_checkpoint_has_been_copied() {
    let mut shard = first_is_down(2);
    for key in 0..40 {
        shard.log.write(Op::Put { key: &[key], value: &[1; 20_000] });
        shard.tick();
    }
    shard.run_for(Duration::from_secs(1));
    shard.restart(1);
    shard.trimmed = shard.log.end();
    shard.start(0);
    shard.run_until(|shard| shard.replica(0).time_left.is_some());
    assert!(shard.status(0).waiting[0].contains("node-1: 0 of 1 MiB, about"));
}

/// Runs the first replica for a while, and checks that its disk always has what it had. Returns how
/// many chunks it copied.
#[track_caller]
fn assert_keeps_its_disk(mut shard: Shard, capacity: fn(&MemFs) -> Option<u64>) -> u64 {
    let promised = shard.nodes[0].reported;
    shard.start(0);
    shard.run_for(Duration::from_millis(100));
    shard.nodes[0].fs.set_capacity(capacity(&shard.nodes[0].fs));
    for _ in 0..400 {
        shard.churn(1);
        assert!(shard.replica(0).durable >= promised);
    }
    let chunks = shard.count(0, Note::ChunksCopied);
    shard.crash(1);
    shard.nodes[0].fs.set_capacity(None);
    shard.restart(0);
    shard.run_for(Duration::from_millis(100));
    assert!(promised > Slot(0) && shard.replica(0).durable >= promised);
    chunks
}

#[test]
fn a_disk_that_the_log_counts_on_is_not_emptied_to_make_room_for_a_transfer() {
    // A transfer begins by rewriting the manifest, and may find the disk full then or later.
    assert_keeps_its_disk(not_gaining(), |_| Some(0));
    let room_for_a_manifest =
        |fs: &MemFs| Some(fs.used_bytes() + fs.read_file("base").unwrap().unwrap().len() as u64);
    assert!(assert_keeps_its_disk(not_gaining(), room_for_a_manifest) > 0);
}

fn offer(message: &mut Message) -> Option<(&mut Vec<FileInfo>, &mut Slot)> {
    match message {
        Message::Replica(ToReplica::Answer {
            answer: Answer::Files { files, placed_at, .. },
            ..
        }) => Some((files, placed_at)),
        _ => None,
    }
}

#[test]
fn a_disk_that_the_log_counts_on_is_not_emptied_for_files_of_a_later_placement() {
    let mut shard = not_gaining();
    shard.tamper = |message| offer(message).into_iter().for_each(|(_, at)| *at = Slot(100));
    assert_eq!(assert_keeps_its_disk(shard, |_| None), 0);
}

#[test]
fn a_checkpoint_that_the_replica_has_passed_is_not_copied() {
    let mut shard = not_gaining();
    shard.tamper = |message| {
        let files = offer(message).into_iter().flat_map(|(files, _)| files);
        files.for_each(|file| file.slot = Slot(10));
    };
    shard.nodes[0].checkpoints = false;
    shard.start(0);
    // The load adds a segment to the journal.
    shard.tick();
    let files = shard.nodes[0].fs.list().unwrap();
    for _ in 0..400 {
        shard.churn(1);
        assert!(!shard.status(0).waiting.concat().contains("copying"));
    }
    assert!(shard.nodes[0].fs.list().unwrap().iter().all(|name| files.contains(name)));
}

#[test]
fn a_busy_partition_is_saved_between_checkpoints_so_that_its_writes_need_not_be_replayed() {
    let mut shard = Shard::new(2);
    for index in 0..2 {
        shard.nodes[index].tuning = Tuning {
            journal_floor_bytes: 1 << 20,
            busy_partition_bytes: 128 << 10,
            ..Tuning::tiny()
        };
        shard.restart(index);
    }
    for turn in 0..40 {
        shard.log.write(Op::Put { key: b"busy", value: &[turn; 4000] });
        shard.run_for(Duration::from_millis(100));
    }
    let files = shard.nodes[0].fs.list().unwrap();
    assert!(files.iter().any(|it| it.starts_with("image")), "{files:?}");
    assert_eq!(shard.count(0, Note::Checkpoints), 0);
    shard.restart(0);
    shard.churn(100);
    shard.assert_catches_up(0);
}

/// The first replica's lanes finish their rounds only four times a second, so it lags by up to half a second.
fn lag_for(shard: &mut Shard, seconds: u32) {
    for _ in 0..4 * seconds {
        shard.nodes[0].stalled = false;
        shard.churn(1);
        shard.nodes[0].stalled = true;
        shard.churn(24);
    }
}

/// The first replica has restarted, and lags by less than would stop it from serving.
fn nearly_back() -> Shard {
    let mut shard = Shard::new(2);
    lag_for(&mut shard, 2);
    assert!(shard.replica(0).serving, "one that has been level may lag a little");
    shard.restart(0);
    lag_for(&mut shard, 3);
    let replica = shard.replica(0);
    assert!(!replica.serving && replica.backlog < Duration::from_secs(2), "{replica:?}");
    shard
}

#[test]
fn a_returning_replica_serves_once_it_is_level() {
    let mut shard = nearly_back();
    shard.nodes[0].stalled = false;
    shard.churn(5);
    assert!(shard.replica(0).serving);
}

#[test]
fn a_returning_replica_serves_though_it_lags_if_its_peer_is_gone_or_no_further() {
    let faults: [fn(&mut Shard); 2] = [|it| it.crash(1), |it| it.nodes[1].stalled = true];
    for fault in faults {
        let mut shard = nearly_back();
        fault(&mut shard);
        lag_for(&mut shard, 2);
        assert!(shard.replica(0).serving);
    }
}

#[test]
fn a_returning_replica_whose_lag_stays_the_same_serves_in_the_end() {
    let mut shard = nearly_back();
    lag_for(&mut shard, 9);
    assert!(shard.replica(0).serving);
}
