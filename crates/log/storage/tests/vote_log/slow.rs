//! The vote log on a slow disk, where its other syncs are done together with commits.

use std::time::Duration;

use gridlog_storage::fs::PageFault;

use super::faults::{doom, interlude};
use super::*;

/// Segments of the largest size hold enough commits to overlap.
const OPTIONS: VoteLogOptions = VoteLogOptions { max_segment_bytes: 10 << 10, ..TINY };

fn open_slow(fs: &MemFs, seed: u64) -> Result<(VoteLog<MemFs>, Recovered), VoteLogError> {
    let (mut log, recovered) = VoteLog::open(fs, OWNER, OPTIONS, seed)?;
    log.observe_commit_time(Duration::from_secs(1));
    Ok((log, recovered))
}

/// Mostly small, so that the few large ones do not fit in the segment that is ending.
fn records(rng: &mut SmallRng, from: u64, count: u64) -> Vec<Record> {
    let record = |i: u64| match rng.random_range(0..40) {
        0..3 => Record::Promise(ballot(i)),
        3..7 => trim(i.saturating_sub(rng.random_range(1..30))),
        7 => vote(1 + i, i, 700),
        8..12 => vote(1 + rng.random_range(0..=i), i, 10),
        _ => vote(1 + i, i, rng.random_range(0..20)),
    };
    (from..from + count).map(record).collect()
}

/// Commits one record at a time until the disk fails, and says how many were acknowledged.
fn run_slowly(fs: &MemFs, records: &[Record], rng: &mut SmallRng) -> usize {
    let Ok((mut log, _)) = open_slow(fs, rng.random()) else { return 0 };
    for (index, record) in records.iter().enumerate() {
        let Ok(events) = log.run([DiskJob::Write(Ticket(1), vec![record.clone()])]) else {
            return index;
        };
        assert!(synced(&events));
        // The second finds the log idle.
        if log.tend().is_err() || rng.random_bool(0.1) && log.tend().is_err() {
            return index + 1;
        }
    }
    records.len()
}

#[test]
fn on_a_slow_disk_each_commit_waits_for_one_sync_and_nothing_else_does() {
    let fs = formatted();
    let (mut log, _) = open_slow(&fs, 0).unwrap();
    let mut history = Vec::new();
    for slot in 1..290 {
        let before = fs.syncs() + fs.folder_syncs();
        history.extend([vote(slot, 1, 100), trim(slot.saturating_sub(5))]);
        assert!(synced(&write(&mut log, &history[history.len() - 2..])));
        // The first segment was made for a quick disk, and ends too soon.
        let waits = fs.syncs() + fs.folder_syncs() - before;
        assert!(slot < 10 || waits == 1, "slot {slot} waited for {waits} syncs");
    }
    assert!(segments(&fs)[0].as_str() > "votes/segment-0000000008" && fs.used_bytes() < 50_000);
    assert_eq!(contents(&fs), model(&history));
}

#[test]
fn failed_syncs_and_power_cuts_lose_nothing_while_segments_overlap() {
    for seed in 0..2000 {
        let (fs, rng) = (formatted(), &mut SmallRng::seed_from_u64(seed));
        let mut history = Vec::new();
        fs.make_harsh(seed);
        for _ in 0..3 {
            let records = records(rng, history.len() as u64, 80);
            let changes = if rng.random() { 40 } else { 300 };
            doom(&fs, changes, rng);
            let acknowledged = history.len() + run_slowly(&fs, &records, rng);
            history.extend(records);
            match rng.random() {
                true => fs.crash(rng),
                false => interlude(&fs, rng),
            }
            let found = contents(&fs);
            assert!(found.0.whole, "seed {seed}: a sound disk was taken for a damaged one");
            let kept = (acknowledged..=history.len()).find(|&n| model(&history[..n]) == found);
            history.truncate(kept.unwrap_or_else(|| panic!("seed {seed}: a record was lost")));
        }
        fs.crash(rng);
        assert_eq!(contents(&fs), model(&history), "seed {seed}");
    }
}

#[test]
fn no_lost_file_or_ruined_page_is_read_as_not_having_voted_while_segments_overlap() {
    let history = Vec::from_iter((1..=70).map(|slot| vote(slot, 1, 20)));
    for (count, seed) in (1..=history.len()).flat_map(|it| (0..12).map(move |seed| (it, seed))) {
        let (fs, rng) = (formatted(), &mut SmallRng::seed_from_u64(seed));
        assert_eq!(run_slowly(&fs, &history[..count], rng), count);
        if seed % 2 == 0 {
            fs.crash(rng);
            fs.put_file(&segments(&fs).pop().unwrap(), None);
        } else {
            let paths = segments(&fs);
            let path = &paths[paths.len().saturating_sub(rng.random_range(1..=2))];
            let file = fs.open(path).unwrap();
            file.sync().unwrap();
            let offset = rng.random_range(0..file.size().unwrap());
            fs.damage_page(path, offset, PageFault::random(rng)).unwrap();
        }
        let found = contents(&fs);
        assert!(!found.0.whole || found == model(&history[..count]), "{count} votes, seed {seed}");
    }
}

/// Runs one process, while the disk's speed and room change, until the disk fails or has had all the
/// `records`. Says how many were acknowledged. Every load must give the votes so far.
fn run_unevenly(fs: &MemFs, before: &[Record], records: &[Record], rng: &mut SmallRng) -> usize {
    let Ok((mut log, _)) = open_slow(fs, rng.random()) else { return 0 };
    let (mut given, mut acknowledged) = (0, 0);
    while given < records.len() {
        match rng.random_range(0..40) {
            0 => log.observe_commit_time(Duration::ZERO),
            1 => fs.set_capacity(Some(fs.used_bytes() + rng.random_range(0..3000))),
            2..8 => log.observe_commit_time(Duration::from_secs(1)),
            8..12 => fs.set_capacity(None),
            _ => {}
        }
        let mut jobs = Vec::new();
        for _ in 0..[0, 1, 1, 1, 1, 2][rng.random_range(0..6)] {
            let from = given;
            given = records.len().min(from + rng.random_range(1..=2));
            jobs.push(DiskJob::Write(Ticket(given as u64), records[from..given].to_vec()));
            if rng.random_bool(0.1) {
                jobs.push(DiskJob::Load(Ticket(given as u64), (0..300).map(Slot).collect()));
            }
        }
        for is_tending in [false, true] {
            let events = if is_tending { log.tend() } else { log.run(jobs.drain(..)) };
            assert!(!matches!(events, Err(VoteLogError::Damaged(_))));
            let Ok(events) = events else { return acknowledged };
            for event in events {
                match event {
                    DiskEvent::Synced(Ticket(count)) => acknowledged = count as usize,
                    DiskEvent::Loaded(Ticket(count), votes) => {
                        assert_eq!(votes, model(&[before, &records[..count as usize]].concat()).1);
                    }
                    _ => {}
                }
            }
        }
    }
    acknowledged
}

#[test]
fn overlaps_lose_nothing_amid_full_disks_loads_failed_starts_and_lost_files() {
    for seed in 0..1000 {
        let (fs, rng) = (formatted(), &mut SmallRng::seed_from_u64(seed));
        let mut history = Vec::new();
        fs.make_harsh(seed);
        for _ in 0..3 {
            let mut records = records(rng, history.len() as u64, 95);
            for (index, record) in (history.len() as u64..).zip(&mut records) {
                let (incarnation, epoch) = Default::default();
                let partners = Partners::new(vec![NodeId(index as _)], epoch);
                match rng.random_range(0..12) {
                    0 => *record = Record::Partners(Some(partners)),
                    1 => {
                        *record = Record::EndOfWrite(WriteId { incarnation, ticket: Ticket(index) })
                    }
                    _ => {}
                }
            }
            doom(&fs, 300, rng);
            let acknowledged = history.len() + run_unevenly(&fs, &history, &records, rng);
            history.extend(records);
            interlude(&fs, rng);
            while rng.random_bool(0.3) {
                doom(&fs, 9, rng);
                run_unevenly(&fs, &[], &[], rng);
                interlude(&fs, rng);
            }
            fs.set_capacity(None);
            let kept = |found: &_| {
                (acknowledged..=history.len()).find(|&n| model(&history[..n]) == *found)
            };

            let without_newest = MemFs::new();
            without_newest.restore(fs.snapshot());
            without_newest.put_file(&segments(&fs).pop().unwrap(), None);
            let found = contents(&without_newest);
            assert!(!found.0.whole || kept(&found).is_some(), "seed {seed}: a loss was not seen");

            let found = contents(&fs);
            assert!(found.0.whole, "seed {seed}: a sound disk was taken for a damaged one");
            let kept = kept(&found).unwrap_or_else(|| panic!("seed {seed}: a record was lost"));
            history.truncate(kept);
        }
        fs.crash(rng);
        assert_eq!(contents(&fs), model(&history), "seed {seed}");
    }
}
