//! The simulated disk really does what the other tests rely on it to do.

use std::collections::BTreeSet;

use gridlog_storage::checkpoint::is_damage;
use gridlog_storage::fs::{MemFile, PageFault, read_around_errors, read_with_retries};
use gridlog_storage::{File, Fs, MemFs};
use rand::SeedableRng;
use rand::rngs::SmallRng;

/// A harsh disk with one synced file of three pages of ones.
fn disk(seed: u64) -> (MemFs, MemFile) {
    let fs = MemFs::new();
    fs.make_harsh(seed);
    fs.replace_file("file", &[1; 192]).unwrap();
    let file = fs.open("file").unwrap();
    (fs, file)
}

fn byte(fs: &MemFs, offset: u64) -> Option<u8> {
    let mut byte = [0];
    fs.open("file").unwrap().read_at(offset, &mut byte).ok().map(|_| byte[0])
}

#[test]
fn a_power_cut_may_harm_all_of_a_dirty_page_and_no_other() {
    let mut seen = BTreeSet::new();
    for seed in 0..200 {
        let (fs, file) = disk(seed);
        file.write_at(100, &[2]).unwrap();
        fs.crash(&mut SmallRng::seed_from_u64(seed));
        assert_eq!([byte(&fs, 63), byte(&fs, 128)], [Some(1); 2]);
        seen.insert(byte(&fs, 64));
    }
    assert!([None, Some(0), Some(1)].iter().all(|byte| seen.contains(byte)) && seen.len() > 3);
}

#[test]
fn a_failed_sync_leaves_a_write_that_can_be_read_and_that_no_later_sync_saves() {
    let mut seen = BTreeSet::new();
    for seed in 0..200 {
        let (fs, file) = disk(seed);
        file.write_at(100, &[2]).unwrap();
        fs.fail_sync_after(Some(0));
        file.sync().unwrap_err();
        file.sync().unwrap();
        assert_eq!(byte(&fs, 100), Some(2));
        fs.drop_cache();
        seen.insert(byte(&fs, 100));
    }
    assert!([None, Some(1), Some(2)].iter().all(|byte| seen.contains(byte)));
}

#[test]
fn writing_to_a_page_again_after_a_failed_sync_saves_all_of_it() {
    for seed in 0..50 {
        let (fs, file) = disk(seed);
        file.write_at(100, &[2]).unwrap();
        fs.fail_sync_after(Some(0));
        file.sync().unwrap_err();
        file.write_at(101, &[3]).unwrap();
        file.sync().unwrap();
        fs.crash(&mut SmallRng::seed_from_u64(seed));
        assert_eq!([byte(&fs, 99), byte(&fs, 100), byte(&fs, 101)], [1, 2, 3].map(Some));
    }
}

#[test]
fn an_unreadable_page_costs_only_itself_until_it_is_written_whole() {
    let (fs, file) = disk(0);
    fs.damage_page("file", 100, PageFault::Unreadable).unwrap();
    assert!(is_damage(&file.read_all().unwrap_err()));
    let mut buffer = [9; 300];
    let (read, bad) = read_around_errors(&file, 10, &mut buffer).unwrap();
    assert_eq!((read, bad.len(), bad.first()), (182, 1, Some(&(64..128))));
    assert_eq!(buffer[..read], [&[1; 54][..], &[0; 64], &[1; 64]].concat());
    assert_eq!(read_with_retries(&file, 10, &mut buffer).unwrap(), 54);
    assert!(is_damage(&read_with_retries(&file, 64, &mut buffer).unwrap_err()));
    file.write_at(64, &[1; 63]).unwrap_err();
    file.write_at(64, &[1; 64]).unwrap();
    file.sync().unwrap();
    assert_eq!(file.read_all().unwrap(), [1; 192]);
}

#[test]
fn a_passing_read_error_costs_nothing() {
    let (fs, file) = disk(0);
    fs.fail_reads(8);
    let mut buffer = [0; 192];
    assert_eq!(read_with_retries(&file, 0, &mut buffer).unwrap(), 192);
    assert_eq!(buffer, [1; 192]);
}

#[test]
fn a_failed_sync_may_forget_a_size_until_the_last_page_is_written_again() {
    for (is_written_again, sizes) in [(false, vec![192, 256]), (true, vec![256])] {
        let mut seen = BTreeSet::new();
        for seed in 0..50 {
            let (fs, file) = disk(seed);
            file.append(&[2; 64]).unwrap();
            fs.fail_sync_after(Some(0));
            file.sync().unwrap_err();
            file.write_at(if is_written_again { 192 } else { 0 }, &[3; 64]).unwrap();
            file.sync().unwrap();
            assert_eq!(file.size().unwrap(), 256);
            fs.crash(&mut SmallRng::seed_from_u64(seed));
            seen.insert(fs.open("file").unwrap().size().unwrap());
        }
        assert_eq!(Vec::from_iter(seen), sizes);
    }
}
