//! The checkpoint's files and its journal, each by itself.

use std::io::{self, Read};
use std::ops::RangeInclusive;

use gridlog_protocol::Slot;
use gridlog_protocol::replica::FileId;
use gridlog_protocol::value::{Stamp, Value};
use gridlog_storage::checkpoint::{Files, Journal, is_damage};
use gridlog_storage::frame::{Format, Salt};
use gridlog_storage::{File, Fs, MemFs};

const SEGMENT_BYTES: u64 = 300;
const PACK: FileId = FileId::Pack(0);

fn slots(range: RangeInclusive<u64>) -> Vec<(Slot, Value)> {
    range.map(|n| (Slot(n), Value::no_op(Stamp { wall_ms: n, ..Stamp::default() }))).collect()
}

fn open(fs: &MemFs, base: u64) -> (Journal<MemFs>, Vec<(Slot, Value)>) {
    let mut replayed = Vec::new();
    let replay = |slot, value| replayed.push((slot, value));
    (Journal::open(fs.clone(), Slot(base), SEGMENT_BYTES, replay).unwrap(), replayed)
}

fn write(files: &Files<MemFs>, contents: &[u8]) -> io::Result<()> {
    files.write(PACK, &mut |_| Ok(()), |to| to.write_all(contents).map(|()| Slot(7)))
}

fn read(fs: &MemFs) -> io::Result<Vec<u8>> {
    Files::new(fs.clone()).read(PACK, |reader| {
        let mut contents = Vec::new();
        reader.read_to_end(&mut contents).map(|_| (Slot(7), contents))
    })
}

#[test]
fn the_journal_replays_what_follows_the_base() {
    let fs = MemFs::new();
    open(&fs, 0).0.append(&slots(1..=50)).unwrap();
    assert_eq!(open(&fs, 0).1, slots(1..=50));
    assert_eq!(open(&fs, 23).1, slots(24..=50));
}

#[test]
fn nothing_after_a_gap_is_durable_until_the_base_has_passed_it() {
    let (mut journal, _) = open(&MemFs::new(), 0);
    journal.append(&[slots(1..=10), slots(20..=30)].concat()).unwrap();
    assert_eq!(journal.durable(), Slot(10));
    journal.advance_base(Slot(18))().unwrap();
    assert_eq!(journal.durable(), Slot(18));
    journal.advance_base(Slot(19))().unwrap();
    assert_eq!(journal.durable(), Slot(30));
}

#[test]
fn the_journal_ends_at_any_damaged_byte_and_carries_on_from_there() {
    let fs = MemFs::new();
    open(&fs, 0).0.append(&slots(1..=30)).unwrap();
    let (sound, name) = (fs.snapshot(), fs.list().unwrap().remove(1));
    for offset in 0..fs.open(&name).unwrap().size().unwrap() {
        fs.restore(sound.clone());
        fs.damage(&name, offset).unwrap();
        let (mut journal, replayed) = open(&fs, 0);
        let end = journal.durable().0;
        assert!(end < 30 && replayed == slots(1..=end));
        journal.append(&slots(end + 1..=40)).unwrap();
        assert_eq!(open(&fs, 0).1, slots(1..=40));
    }
}

#[test]
fn the_journal_can_be_read_in_pages_from_any_slot() {
    let (mut journal, _) = open(&MemFs::new(), 0);
    journal.append(&slots(1..=50)).unwrap();
    for start in 0..50 {
        let (mut read, mut more) = (Vec::new(), true);
        while more {
            let page = journal.read_after(Slot(start + read.len() as u64), 200).unwrap().unwrap();
            read.extend(page.values);
            more = page.more;
        }
        assert!(read.iter().eq(slots(start + 1..=50).iter().map(|(_, value)| value)));
    }
    assert_eq!(journal.read_after(Slot(50), 200).unwrap(), None);
}

#[test]
fn files_of_any_number_of_blocks_read_back() {
    let fs = MemFs::new();
    for length in [0, 1, 256 << 10, (256 << 10) + 1, 3 << 20] {
        let contents: Vec<u8> = (0..length).map(|n: u32| (n % 251) as u8).collect();
        write(&Files::new(fs.clone()), &contents).unwrap();
        assert!(read(&fs).unwrap() == contents);
    }
}

#[test]
fn any_damaged_byte_and_any_cut_in_a_file_is_noticed() {
    let fs = MemFs::new();
    write(&Files::new(fs.clone()), &[5; 100]).unwrap();
    let sound = fs.snapshot();
    for offset in 0..fs.used_bytes() {
        fs.restore(sound.clone());
        fs.damage("pack-000", offset).unwrap();
        assert!(is_damage(&read(&fs).unwrap_err()));
        fs.open("pack-000").unwrap().truncate(offset).unwrap();
        assert!(is_damage(&read(&fs).unwrap_err()));
    }
}

#[test]
fn a_file_of_a_later_version_is_refused_and_not_taken_for_damage() {
    let fs = MemFs::new();
    let later = Format { kind: *b"glimages", version: 2 };
    fs.replace_file("pack-000", &later.preamble(Salt::default())).unwrap();
    let error = read(&fs).unwrap_err();
    assert!(!is_damage(&error) && error.to_string().contains("run the release that wrote it"));
}

#[test]
fn a_file_that_does_not_fit_leaves_the_old_one_and_nothing_else() {
    let fs = MemFs::new();
    let files = Files::new(fs.clone());
    write(&files, b"old").unwrap();
    fs.set_capacity(Some(1000));
    assert_eq!(write(&files, &[0; 2000]).unwrap_err().kind(), io::ErrorKind::StorageFull);
    assert_eq!((read(&fs).unwrap(), fs.list().unwrap().len()), (b"old".to_vec(), 1));
}
