//! How much of the disk and of memory the untrimmed log may take.

use super::*;

const CAPACITY_BYTES: u64 = 90_000;
const LOW_SPACE_BYTES: u64 = 10_000;

fn says_exhausted(events: &[DiskEvent], exhausted: bool) -> bool {
    events.iter().any(|event| matches!(event, DiskEvent::Exhausted(said) if *said == exhausted))
}

/// A log that has just reported itself full, and its last slot.
fn full_log(payload_bytes: usize) -> (MemFs, VoteLog<MemFs>, u64) {
    let fs = formatted();
    fs.set_capacity(Some(CAPACITY_BYTES));
    let options = VoteLogOptions { low_space_bytes: LOW_SPACE_BYTES, ..TINY };
    let (mut log, _) = VoteLog::open(&fs, OWNER, options, 0).unwrap();
    let last =
        (1..).find(|&slot| says_full(&write(&mut log, &[vote(slot, 1, payload_bytes)]), true));
    (fs, log, last.unwrap())
}

#[test]
fn the_log_leaves_room_for_a_replica_to_save_it_whether_it_is_commands_or_padding() {
    for payload_bytes in [0, 500] {
        let (fs, ..) = full_log(payload_bytes);
        let used = fs.used_bytes();
        assert!((CAPACITY_BYTES / 4..CAPACITY_BYTES * 2 / 5).contains(&used), "it used {used}");
    }
}

#[test]
fn a_late_vote_for_an_early_slot_does_not_hide_the_rest_of_the_log() {
    let (_, mut log, _) = full_log(500);
    assert!(!says_full(&write(&mut log, &[vote(1, 2, 0)]), false));
}

#[test]
fn a_full_log_is_exhausted_before_it_takes_the_room_of_a_replica() {
    let (fs, mut log, last) = full_log(100);
    let is_last = |&slot: &u64| says_exhausted(&write(&mut log, &[vote(slot, 1, 100)]), true);
    let end = (last + 1..last + 100).find(is_last).unwrap();
    assert!(end > last + 1 && fs.used_bytes() < CAPACITY_BYTES / 2);
    let events = write(&mut log, &[trim(end)]);
    assert!(says_exhausted(&events, false) && says_full(&events, false));
}

#[test]
fn spare_segments_are_freed_when_the_disk_is_short_of_space() {
    let (fs, mut log, last) = full_log(500);
    write(&mut log, &[trim(last)]);
    log.tend().unwrap();
    let with_spares = fs.used_bytes();
    fs.set_capacity(Some(with_spares + LOW_SPACE_BYTES / 2));
    log.tend().unwrap();
    assert!(fs.free_bytes().unwrap() >= LOW_SPACE_BYTES, "of {with_spares} bytes");
}

#[test]
fn a_full_log_recycles_its_newest_segment_once_that_is_trimmed() {
    let fs = formatted();
    let (mut log, _) = open(&fs);
    write(&mut log, &[vote(1, 1, 10)]);
    fs.set_capacity(Some(fs.used_bytes() + 1000));
    assert!(says_full(&log.tend().unwrap(), true));
    let newest = segments(&fs).pop().unwrap();
    write(&mut log, &[trim(1)]);
    assert!(!segments(&fs).contains(&newest));
    assert_eq!(contents(&fs), model(&[vote(1, 1, 10), trim(1)]));
}

#[test]
fn the_log_is_full_at_300_000_slots_however_large_the_disk_is() {
    let fs = MemFs::new();
    VoteLog::format(&fs, VoteLogOptions::default()).unwrap();
    let (mut log, _) = VoteLog::open(&fs, OWNER, VoteLogOptions::default(), 0).unwrap();
    let votes: Vec<_> = (1..=300_000).map(|slot| vote(slot, 1, 0)).collect();
    assert!(!says_full(&write(&mut log, &votes), true));
    assert!(says_full(&write(&mut log, &[vote(300_001, 1, 0)]), true));
    assert!(!says_full(&write(&mut log, &[trim(1000)]), false));
    assert!(says_full(&write(&mut log, &[trim(20_000)]), false));
}

#[test]
fn a_log_that_is_allowed_more_memory_holds_more_slots() {
    let fs = MemFs::new();
    VoteLog::format(&fs, VoteLogOptions::default()).unwrap();
    let (mut log, _) = VoteLog::open(&fs, OWNER, VoteLogOptions::default(), 0).unwrap();
    log.allow_memory(200 * 301_000);
    let votes: Vec<_> = (1..=301_000).map(|slot| vote(slot, 1, 0)).collect();
    assert!(!says_full(&write(&mut log, &votes), true));
    assert!(says_full(&write(&mut log, &[vote(301_001, 1, 0)]), true));
}

#[test]
fn the_log_leaves_room_for_a_replicas_file_that_is_larger_than_itself() {
    let fill = |file_bytes| {
        let fs = formatted();
        fs.set_capacity(Some(10 * CAPACITY_BYTES));
        let options = VoteLogOptions { low_space_bytes: LOW_SPACE_BYTES, ..TINY };
        let (mut log, _) = VoteLog::open(&fs, OWNER, options, 0).unwrap();
        log.leave_room_for_file(file_bytes);
        let last = (1..).find(|&slot| says_full(&write(&mut log, &[vote(slot, 1, 500)]), true));
        let free_bytes = fs.free_bytes().unwrap();
        assert!(says_full(&write(&mut log, &[trim(last.unwrap())]), false));
        free_bytes
    };
    assert!(fill(8 * CAPACITY_BYTES) > 8 * CAPACITY_BYTES);
    // One that can never fit does not keep the log full.
    fill(20 * CAPACITY_BYTES);
}

#[test]
fn a_write_waits_for_room_on_a_full_disk_that_copies_on_write() {
    let fs = formatted();
    let (mut log, _) = open(&fs);
    fs.refuse_overwrites(3);
    assert!(synced(&write(&mut log, &[vote(1, 1, 10)])));
    assert_eq!(contents(&fs), model(&[vote(1, 1, 10)]));
}

#[test]
fn the_log_says_that_it_is_half_full_about_half_way() {
    let (.., last) = full_log(100);
    let fs = formatted();
    fs.set_capacity(Some(CAPACITY_BYTES));
    let options = VoteLogOptions { low_space_bytes: LOW_SPACE_BYTES, ..TINY };
    let (mut log, _) = VoteLog::open(&fs, OWNER, options, 0).unwrap();
    let says_half_full = |event: &DiskEvent| matches!(event, DiskEvent::HalfFull(true));
    let half =
        (1..).find(|&slot| write(&mut log, &[vote(slot, 1, 100)]).iter().any(says_half_full));
    assert!((last * 2 / 5..=last * 3 / 5).contains(&half.unwrap()), "at {half:?} of {last}");
}
