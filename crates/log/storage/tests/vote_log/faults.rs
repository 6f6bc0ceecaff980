//! The vote log under failed syncs, ruined pages, read errors and other nodes' files.

use gridlog_storage::fs::PageFault;
use rand::seq::IndexedRandom;

use super::*;

const HISTORIES: u64 = 3000;
const FAULTS: [PageFault; 3] = [PageFault::Garbled, PageFault::Zeroed, PageFault::Unreadable];

/// Has the disk fail soon: for good, or only in one sync.
pub(super) fn doom(fs: &MemFs, changes: u64, rng: &mut SmallRng) {
    match rng.random() {
        true => fs.fail_after(Some(rng.random_range(0..changes))),
        false => fs.fail_sync_after(Some(rng.random_range(0..changes / 3))),
    }
}

/// What may befall a disk between two processes. Mostly the cache stays as it is.
pub(super) fn interlude(fs: &MemFs, rng: &mut SmallRng) {
    match rng.random_range(0..5) {
        0 => fs.crash(rng),
        1 => fs.drop_cache(),
        _ => {}
    }
    fs.fail_after(None);
    fs.fail_sync_after(None);
}

fn reopened(fs: &MemFs, rng: &mut SmallRng) -> (Recovered, Vec<Vote>) {
    let (mut log, recovered) = VoteLog::open(fs, OWNER, TINY, rng.random()).unwrap();
    (recovered, load(&mut log).unwrap())
}

/// Runs several processes, each of which ends badly, as do some of the recoveries between them.
/// All that any of them acknowledged or recovered must stay. Gives the records that the log holds.
fn stormy_history(fs: &MemFs, seed: u64, rng: &mut SmallRng) -> Vec<Record> {
    let mut history = Vec::new();
    continue_stormy_history(fs, &mut history, seed, rng);
    history
}

fn continue_stormy_history(fs: &MemFs, history: &mut Vec<Record>, seed: u64, rng: &mut SmallRng) {
    fs.make_harsh(seed);
    for _ in 0..rng.random_range(1..6) {
        let records = random_records(rng, history.len() as u64, 24);
        doom(fs, 50, rng);
        let acknowledged = history.len() + run_until_failure(fs, &records, rng.random());
        history.extend(records);
        interlude(fs, rng);
        while rng.random_bool(0.4) {
            doom(fs, 9, rng);
            run_until_failure(fs, &[], rng.random());
            interlude(fs, rng);
        }
        let found = reopened(fs, rng);
        assert!(found.0.whole, "seed {seed}: a sound disk was taken for a damaged one");
        let kept = (acknowledged..=history.len()).find(|&n| model(&history[..n]) == found);
        history.truncate(kept.unwrap_or_else(|| panic!("seed {seed}: a record was lost")));
    }
}

#[test]
fn failed_syncs_and_power_cuts_that_ruin_pages_lose_nothing_and_leave_the_log_whole() {
    for seed in 0..HISTORIES {
        let (fs, rng) = (formatted(), &mut SmallRng::seed_from_u64(seed));
        let history = stormy_history(&fs, seed, rng);
        fs.crash(rng);
        assert_eq!(reopened(&fs, rng), model(&history), "seed {seed}");
    }
}

#[test]
fn no_stretch_of_ruined_pages_is_ever_read_as_not_having_voted() {
    let mut noticed = 0;
    for seed in 0..HISTORIES {
        let (fs, rng) = (formatted(), &mut SmallRng::seed_from_u64(seed));
        let mut history = stormy_history(&fs, seed, rng);
        let records = random_records(rng, history.len() as u64, seed % 6);
        assert_eq!(run_until_failure(&fs, &records, seed), records.len());
        history.extend(records);
        let paths = segments(&fs);
        let path = if rng.random() { paths.last() } else { paths.choose(rng) }.unwrap();
        // The process is killed, and the kernel writes what it left.
        let file = fs.open(path).unwrap();
        file.sync().unwrap();
        let (pages, fault) = (file.size().unwrap() / fs.page_bytes(), PageFault::random(rng));
        let length = *[1, 2, 5, pages].choose(rng).unwrap();
        for page in (rng.random_range(0..pages)..pages).take(length as usize) {
            fs.damage_page(path, page * fs.page_bytes(), fault).unwrap();
        }
        let found = reopened(&fs, rng);
        assert!(!found.0.whole || found == model(&history), "seed {seed}");
        assert!(found.1.iter().all(|vote| history.contains(&Record::Vote(vote.clone()))));
        noticed += u64::from(!found.0.whole);
        fs.crash(rng);
        assert_eq!(reopened(&fs, rng), found, "seed {seed}: the next start found something else");
    }
    assert!(noticed > HISTORIES / 4, "only {noticed} were noticed");
}

fn place_of_vote(fs: &MemFs, slot: u8) -> (String, u64) {
    let find = |(path, bytes): (String, Vec<u8>)| {
        Some((path, bytes.windows(8).position(|window| window == [slot; 8])? as u64))
    };
    fs.snapshot().0.into_iter().find_map(find).unwrap()
}

#[test]
fn a_ruined_last_page_is_damage_and_not_a_torn_write() {
    for fault in FAULTS {
        let fs = formatted();
        let (mut log, _) = open(&fs);
        (1..=2).for_each(|slot| _ = write(&mut log, &[vote(slot, 1, 8)]));
        let (path, offset) = place_of_vote(&fs, 2);
        for offset in offset..fs.open(&path).unwrap().size().unwrap() {
            fs.damage_page(&path, offset, fault).unwrap();
        }
        assert!(!open(&fs).1.whole, "{fault:?}");
    }
}

#[test]
fn closing_the_log_makes_its_last_mark_durable() {
    for seed in 0..20 {
        let fs = formatted();
        let (mut log, _) = open(&fs);
        write(&mut log, &[vote(1, 1, 40)]);
        log.close().unwrap();
        fs.crash(&mut SmallRng::seed_from_u64(seed));
        damage_vote(&fs, 1);
        assert!(!open(&fs).1.whole);
    }
}

#[test]
fn a_vote_whose_sync_failed_is_durable_once_a_restart_has_reported_it() {
    for seed in 0..50 {
        let fs = formatted();
        fs.make_harsh(seed);
        let (mut log, _) = open(&fs);
        let records = [vote(1, 1, 100), vote(2, 1, 10)];
        fs.fail_sync_after(Some(0));
        log.run([DiskJob::Write(Ticket(1), records[..1].to_vec())]).unwrap_err();
        let (mut log, found) = open(&fs);
        assert_eq!(found, model(&records[..1]).0);
        assert!(synced(&write(&mut log, &records[1..])));
        fs.crash(&mut SmallRng::seed_from_u64(seed));
        assert_eq!(contents(&fs), model(&records), "seed {seed}");
    }
}

#[test]
fn records_that_cannot_be_copied_are_not_reported_until_there_is_room() {
    let fs = formatted();
    // The first vote moves the log to this spare. The second fits there too, but in no other.
    fs.put_file("votes/spare-0000000099", Some(vec![0; 8192]));
    let (mut log, _) = open(&fs);
    let records = [vote(1, 1, 2000), vote(2, 1, 4000)];
    assert!(synced(&log.run([DiskJob::Write(Ticket(1), records[..1].to_vec())]).unwrap()));
    fs.set_capacity(Some(0));
    fs.fail_sync_after(Some(0));
    log.run([DiskJob::Write(Ticket(2), records[1..].to_vec())]).unwrap_err();
    assert!(matches!(VoteLog::open(&fs, OWNER, TINY, 1), Err(VoteLogError::NoRoom)));
    fs.set_capacity(None);
    assert_eq!(contents(&fs), model(&records));
}

/// A log whose disk is full, and whose reserve has become its newest segment.
fn running_on_its_reserve(history: &mut Vec<Record>) -> MemFs {
    let fs = MemFs::new();
    VoteLog::format(&fs, TINY).unwrap();
    fs.put_file("votes/spare-0000000099", Some(vec![0; 128 << 10]));
    let (mut log, _) = open(&fs);
    history.push(vote(1, 1, 2000));
    assert!(synced(&log.run([DiskJob::Write(Ticket(1), history.clone())]).unwrap()));
    log.close().unwrap();
    let spares = fs.snapshot().0.into_keys().filter(|path| path.contains("spare"));
    spares.for_each(|path| fs.put_file(&path, None));
    fs.set_capacity(Some(0));
    fs
}

/// Only a running acceptor can be told to trim, so one that waited for room would wait for good.
#[test]
fn a_start_with_no_room_for_a_new_segment_goes_on_in_the_old_one_and_loses_nothing() {
    for seed in 0..HISTORIES / 6 {
        let (mut history, rng) = (Vec::new(), &mut SmallRng::seed_from_u64(seed));
        let fs = running_on_its_reserve(&mut history);
        let before = segments(&fs);
        continue_stormy_history(&fs, &mut history, seed, rng);
        fs.crash(rng);
        assert_eq!(reopened(&fs, rng), model(&history), "seed {seed}");
        assert!(segments(&fs).last() == before.last(), "seed {seed}: there was room after all");

        // The segment is read alike once it is no longer the newest.
        fs.set_capacity(None);
        let records = [vote(290, 999, 128 << 10)];
        assert_eq!(run_until_failure(&fs, &records, seed), 1);
        history.extend(records);
        fs.crash(rng);
        assert_eq!(reopened(&fs, rng), model(&history), "seed {seed}");
    }
}

#[test]
fn starts_that_fail_on_a_full_disk_never_write_over_the_only_sound_mark() {
    for seed in 0..200 {
        let (mut history, rng) = (Vec::new(), &mut SmallRng::seed_from_u64(seed));
        let fs = running_on_its_reserve(&mut history);
        let records = Vec::from_iter((0..rng.random_range(0..2)).map(|_| vote(2, 1, 10)));
        assert_eq!(run_until_failure(&fs, &records, seed), records.len());
        history.extend(records);
        reopened(&fs, rng);
        let (path, mark) = (segments(&fs).pop().unwrap(), rng.random_range(1..=2));
        fs.damage_page(&path, mark * fs.page_bytes(), PageFault::Garbled).unwrap();
        fs.make_harsh(seed);
        for _ in 0..3 {
            fs.fail_sync_after(Some(rng.random_range(0..2)));
            run_until_failure(&fs, &[], rng.random());
        }
        fs.crash(rng);
        assert!(reopened(&fs, rng) == model(&history), "seed {seed}");
    }
}

#[test]
fn no_ruined_page_in_or_around_a_copy_is_read_as_not_having_voted() {
    let mut history = Vec::new();
    let fs = running_on_its_reserve(&mut history);
    fs.make_harsh(1);
    let records = [vote(2, 1, 100), vote(2, 2, 100), Record::Promise(ballot(7))];
    let (mut log, _) = open(&fs);
    fs.fail_sync_after(Some(0));
    log.run([DiskJob::Write(Ticket(1), records.to_vec())]).unwrap_err();
    history.extend(records);
    assert_eq!(contents(&fs), model(&history));

    let (sound, path, mut noticed) = (fs.snapshot(), segments(&fs).pop().unwrap(), 0);
    fs.set_capacity(None);
    for offset in (0..4096).step_by(fs.page_bytes() as usize) {
        fs.restore(sound.clone());
        fs.damage_page(&path, offset, PageFault::Garbled).unwrap();
        let found = contents(&fs);
        assert!(!found.0.whole || found == model(&history), "offset {offset}");
        noticed += usize::from(!found.0.whole);
    }
    assert!(noticed > 30, "only {noticed} were noticed");
}

#[test]
fn an_unreadable_page_that_holds_no_vote_costs_nothing_and_its_file_is_not_used_again() {
    let fs = formatted();
    let records = [vote(1, 1, 8)];
    write(&mut open(&fs).0, &records);
    let path = segments(&fs).pop().unwrap();
    let file = fs.open(&path).unwrap();
    fs.damage_page(&path, file.size().unwrap() - 1, PageFault::Unreadable).unwrap();
    let (mut log, found) = open(&fs);
    assert_eq!((found, load(&mut log).unwrap()), model(&records));
    write(&mut log, &[trim(1)]);
    assert!(fs.snapshot().0.keys().all(|path| fs.open(path).unwrap().read_all().is_ok()));
}

#[test]
fn an_outage_of_the_disk_that_outlasts_the_retries_but_ends_during_the_start_costs_nothing() {
    let (fs, records) = used_disk();
    let sound = fs.snapshot();
    // The preamble of each segment is read six times before it is given up.
    for reads in 0..=6 * segments(&fs).len() as u64 {
        fs.restore(sound.clone());
        fs.fail_reads(reads);
        assert_eq!(contents(&fs), model(&records), "after {reads} failed reads");
    }
}

#[test]
fn a_read_error_that_passes_costs_nothing() {
    let (fs, records) = used_disk();
    fs.fail_reads(4);
    let (mut log, found) = open(&fs);
    fs.fail_reads(4);
    assert_eq!((found, load(&mut log).unwrap()), model(&records));
}

#[test]
fn a_segment_that_cannot_be_read_is_kept_until_the_log_is_whole_again() {
    for is_preamble in [true, false] {
        let fs = formatted();
        write(&mut open(&fs).0, &[vote(1, 1, 8)]);
        let (path, offset) = place_of_vote(&fs, 1);
        fs.damage_page(&path, if is_preamble { 0 } else { offset }, PageFault::Unreadable).unwrap();
        for _ in 0..2 {
            let (mut log, found) = open(&fs);
            write(&mut log, &[Record::Promise(ballot(2))]);
            assert!(!found.whole && segments(&fs).contains(&path));
        }
        write(&mut open(&fs).0, &[vote(1, 1, 8), Record::Whole]);
        assert!(!segments(&fs).contains(&path) && open(&fs).1.whole);
    }
}

/// The head that was written during the damage sums the segment up without what it lost.
#[test]
fn what_a_start_reports_from_a_segment_that_was_put_back_is_durable() {
    for lost in [Record::Promise(ballot(7)), vote(2, 7, 0), trim(3)] {
        for has_room in [true, false] {
            let fs = formatted();
            fs.put_file("votes/spare-0000000099", Some(vec![0; 8192]));
            let (mut log, _) = open(&fs);
            let records = [vote(1, 1, 2000), lost.clone()];
            records.chunks(1).for_each(|record| assert!(synced(&write(&mut log, record))));
            log.close().unwrap();
            let (path, offset) = place_of_vote(&fs, 1);
            let copy = fs.read_file(&path).unwrap();
            for offset in offset..fs.open(&path).unwrap().size().unwrap() {
                fs.damage_page(&path, offset, PageFault::Garbled).unwrap();
            }
            fs.put_file("votes/spare-0000000199", Some(vec![0; 8192]));
            let (log, damaged) = open(&fs);
            assert!(!damaged.whole && damaged.promised < ballot(7));
            log.close().unwrap();

            fs.put_file(&path, copy);
            if !has_room {
                let spares = fs.snapshot().0.into_keys().filter(|path| path.contains("spare"));
                spares.for_each(|path| fs.put_file(&path, None));
                fs.set_capacity(Some(0));
            }
            let (mut log, found) = open(&fs);
            let all = model(&records).0;
            assert_eq!((found.promised, found.progress), (all.promised, all.progress));
            // Once its votes are trimmed, the segment is recycled.
            assert!(synced(&write(&mut log, &[trim(2)])));
            log.close().unwrap();
            assert!(!segments(&fs).contains(&path));
            fs.crash(&mut SmallRng::seed_from_u64(0));
            let again = open(&fs).1;
            assert_eq!(again.promised, found.promised, "{lost:?}");
            assert!(again.progress.trimmed >= found.progress.trimmed, "{lost:?}");
        }
    }
}

/// Only a later head shows whose votes a segment holds once its own head is damaged.
#[test]
fn a_damaged_log_with_no_room_keeps_its_last_sound_head() {
    for fault in FAULTS {
        let fs = formatted();
        let (mut log, _) = open(&fs);
        // None of the votes fits beside another, so each begins a segment.
        let records = [vote(9, 1, 2000), vote(1, 7, 2000), trim(1), vote(8, 7, 2000)];
        assert!(synced(&write(&mut log, &records[..1])));
        assert!(synced(&log.run([DiskJob::Write(Ticket(1), records[1..].to_vec())]).unwrap()));
        log.close().unwrap();
        for slot in [9, 8] {
            fs.damage_page(&place_of_vote(&fs, slot).0, 3 * fs.page_bytes(), fault).unwrap();
        }
        let spares = fs.snapshot().0.into_keys().filter(|path| path.contains("spare"));
        spares.for_each(|path| fs.put_file(&path, None));
        fs.set_capacity(Some(0));

        let (mut log, recovered) = open(&fs);
        let found = (recovered, load(&mut log).unwrap());
        assert!(!found.0.whole && found.0.promised == ballot(7), "{fault:?}");
        assert_eq!(found.1, model(&records[..3]).1, "{fault:?}");
        log.tend().unwrap();
        log.close().unwrap();
        assert!(contents(&fs) == found, "{fault:?}: the next start found something else");

        // Once there is room for a later head, that one takes its place.
        let path = place_of_vote(&fs, 1).0;
        fs.set_capacity(None);
        assert!(synced(&write(&mut open(&fs).0, &[Record::Promise(ballot(7))])));
        assert!(!segments(&fs).contains(&path) && contents(&fs) == found, "{fault:?}");
    }
}

#[test]
fn another_acceptors_votes_are_refused_and_left_alone() {
    let others = [
        VoteLogOwner { node: NodeId(1), ..OWNER },
        VoteLogOwner { cluster: ClusterId(1), ..OWNER },
    ];
    for other in others {
        let theirs = MemFs::new();
        VoteLog::format_after(Slot(0), FormatId(1), &theirs, other, TINY).unwrap();
        let (mixed, path) = (used_disk().0, segments(&theirs).remove(0));
        mixed.put_file(&path, theirs.read_file(&path).unwrap());
        for fs in [theirs, mixed] {
            let before = fs.snapshot();
            let said = VoteLog::open(&fs, OWNER, TINY, 1).err().unwrap().to_string();
            assert!(said.contains(&format!("{path} belongs to {other}")), "{said}");
            assert_eq!(fs.snapshot(), before);
        }
    }
}

#[test]
fn a_segment_from_an_earlier_use_of_the_same_disk_is_not_believed() {
    let [earlier, fs] = [1, 2].map(|round| {
        let fs = formatted();
        let (mut log, _) = open(&fs);
        (1..=20).for_each(|slot| _ = write(&mut log, &[vote(slot, round, 100)]));
        fs
    });
    let path = &segments(&fs)[2];
    fs.put_file(path, earlier.read_file(path).unwrap());
    let found = open(&fs).1;
    assert!(!found.whole && found.votes.iter().all(|vote| vote.ballot == ballot(2)));
}

#[test]
fn segments_grow_with_what_is_untrimmed_though_most_of_that_is_padding() {
    let folder = tempfile::tempdir().unwrap();
    let fs = RealFs::new(folder.path()).unwrap();
    let options =
        VoteLogOptions { min_segment_bytes: 32 << 10, max_segment_bytes: 1 << 20, ..TINY };
    VoteLog::format(&fs, options.clone()).unwrap();
    let (mut log, _) = VoteLog::open(&fs, OWNER, options, 1).unwrap();
    (1..=100).for_each(|slot| _ = write(&mut log, &[vote(slot, 1, 1)]));
    let files = fs.folder("votes").unwrap().list().unwrap();
    assert!(files.len() < 14, "{files:?}");
}

#[test]
fn a_retracted_vote_stays_away_while_segments_are_begun_and_recycled() {
    let fs = formatted();
    let (mut log, _) = open(&fs);
    let mut records = vec![vote(100, 1, 900), vote(1, 1, 900), Record::Retract(Slot(100))];
    records.extend((2..8).flat_map(|slot| [vote(slot, 1, 900), trim(slot)]));
    records.chunks(1).for_each(|record| _ = write(&mut log, record));
    assert_eq!(contents(&fs), model(&records));
}

#[test]
#[should_panic(expected = "full-disk-can-keep-a-node-out")]
fn a_log_whose_newest_head_is_damaged_takes_a_promise_with_no_room_and_no_reserve() {
    let fs = formatted();
    let (mut log, _) = open(&fs);
    assert!(synced(&write(&mut log, &[vote(1, 1, 2000)])));
    log.tend().unwrap();
    log.close().unwrap();
    fs.damage_page(&place_of_vote(&fs, 1).0, 3 * fs.page_bytes(), FAULTS[0]).unwrap();
    let spares = fs.snapshot().0.into_keys().filter(|path| path.contains("spare"));
    spares.for_each(|path| fs.put_file(&path, None));
    fs.set_capacity(Some(0));
    let events = write(&mut open(&fs).0, &[Record::Promise(ballot(7))]);
    assert!(synced(&events), "full-disk-can-keep-a-node-out");
}
