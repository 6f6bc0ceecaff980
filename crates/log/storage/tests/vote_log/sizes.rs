//! The vote log on a disk that forgets the size of a file whose sync has failed.

use super::*;

#[test]
fn a_spare_that_grew_while_a_sync_failed_keeps_its_size_once_it_is_a_segment() {
    for seed in 0..500 {
        let (fs, rng) = (formatted(), &mut SmallRng::seed_from_u64(seed));
        let records = Vec::from_iter((1..=60).map(|slot| vote(slot, 1, 10)));
        fs.make_harsh(seed);
        fs.fail_sync_after(Some(rng.random_range(0..20)));
        let first = run_until_failure(&fs, &records, rng.random());
        let records = &records[..first + 4 * rng.random_range(1..4)];
        assert_eq!(run_until_failure(&fs, &records[first..], rng.random()), records.len() - first);
        let newest = segments(&fs).pop().unwrap();
        let size = || fs.open(&newest).unwrap().size().unwrap();
        let before = size();
        fs.crash(rng);
        assert_eq!(size(), before, "seed {seed}");
        assert_eq!(contents(&fs), model(records), "seed {seed}");
    }
}

/// A log of two segments with votes. The newest has been cut off just after its last commit.
fn short_log() -> (MemFs, String, Vec<Record>) {
    let fs = formatted();
    let mut records = vec![vote(1, 1, 40)];
    write(&mut open(&fs).0, &records);
    fs.put_file("votes/spare-0000000099", Some(vec![0; 8192]));
    let (mut log, _) = open(&fs);
    records.extend([vote(2, 1, 2000), Record::Whole, vote(3, 1, 40), Record::Promise(ballot(5))]);
    records[1..].chunks(1).for_each(|record| assert!(synced(&write(&mut log, record))));
    let path = segments(&fs).pop().unwrap();
    let mut bytes = fs.read_file(&path).unwrap().unwrap();
    let used = bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1;
    bytes.truncate(used.next_multiple_of(fs.page_bytes() as usize));
    fs.put_file(&path, Some(bytes));
    (fs, path, records)
}

/// Has a start record the log as damaged, as release 0.2.0 did for any short file.
fn raise_false_alarm(fs: &MemFs, path: &str) {
    fs.damage(path, fs.page_bytes()).unwrap();
    assert!(!open(fs).1.whole);
    fs.damage(path, fs.page_bytes()).unwrap();
}

#[test]
fn a_short_segment_is_sound_only_if_it_reaches_both_of_its_marks() {
    let (fs, path, records) = short_log();
    let short = fs.snapshot();
    assert_eq!(contents(&fs), model(&records));
    assert_ne!(segments(&fs).pop().unwrap(), path, "it must take no more records");

    let pages = short.0[&path].len() as u64 / fs.page_bytes();
    for (pages, bad_mark) in (0..pages).flat_map(|it| [(it, None), (it, Some(1)), (it, Some(2))]) {
        fs.restore(short.clone());
        fs.open(&path).unwrap().truncate(pages * fs.page_bytes()).unwrap();
        bad_mark.into_iter().for_each(|page| fs.damage(&path, page * fs.page_bytes()).unwrap());
        for _ in 0..2 {
            assert!(!open(&fs).1.whole, "{pages} pages, bad mark {bad_mark:?}");
        }
    }
}

#[test]
fn a_log_that_was_called_damaged_only_for_a_short_segment_is_whole_again() {
    let (fs, path, records) = short_log();
    raise_false_alarm(&fs, &path);
    for seed in 0..2 {
        assert_eq!(contents(&fs), model(&records));
        fs.crash(&mut SmallRng::seed_from_u64(seed));
    }
}

#[test]
fn a_short_segment_excuses_no_other_damage() {
    for (slot, is_before) in (1..=3).flat_map(|slot| [(slot, true), (slot, false)]) {
        let (fs, path, _) = short_log();
        if is_before {
            damage_vote(&fs, slot);
        }
        raise_false_alarm(&fs, &path);
        if !is_before {
            damage_vote(&fs, slot);
        }
        for _ in 0..2 {
            assert!(!open(&fs).1.whole, "slot {slot}, damaged before the alarm: {is_before}");
        }
    }
}
