//! The checkpoint's files and its journal, each by itself.

use std::io::{self, Read};
use std::ops::RangeInclusive;

use gridlog_protocol::wire::catch_up::FileId;
use gridlog_protocol::wire::value::{Stamp, Value};
use gridlog_protocol::{ClusterId, ShardId, Slot};
use gridlog_storage::checkpoint::packed_away::{self, PackedAway};
use gridlog_storage::checkpoint::{
    Files, Floors, Journal, Manifest, Owner, SNAPSHOT_FORMAT, is_damage, room_to_checkpoint,
};
use gridlog_storage::frame::{Format, PREAMBLE_BYTES, Salt};
use gridlog_storage::fs::PageFault;
use gridlog_storage::{File, Fs, MemFs};
use rand::SeedableRng;
use rand::rngs::SmallRng;

const SEGMENT_BYTES: u64 = 300;
const OWNER: Owner = Owner { cluster: ClusterId(1), shard: ShardId(0) };
const BUNDLE: FileId = FileId::Bundle(0);

fn slots(range: RangeInclusive<u64>) -> Vec<(Slot, Value)> {
    range.map(|n| (Slot(n), Value::no_op(Stamp { wall_ms: n, ..Stamp::default() }))).collect()
}

fn open(fs: &MemFs, manifest_slot: u64) -> (Journal<MemFs>, Vec<(Slot, Value)>) {
    let mut replayed = Vec::new();
    let replay = |slot, value| replayed.push((slot, value));
    (
        Journal::open(fs.clone(), OWNER, Slot(manifest_slot), SEGMENT_BYTES, replay).unwrap(),
        replayed,
    )
}

fn write(files: &Files<MemFs>, contents: &[u8]) -> io::Result<()> {
    files.write(BUNDLE, None, &mut |_| Ok(()), |to| to.write_all(contents).map(|()| Slot(7)))
}

fn read(fs: &MemFs) -> io::Result<Vec<u8>> {
    Files::new(fs.clone(), OWNER).read(BUNDLE, |reader| {
        let mut contents = Vec::new();
        reader.read_to_end(&mut contents).map(|_| (Slot(7), contents))
    })
}

#[test]
fn the_journal_replays_what_follows_the_manifest() {
    let fs = MemFs::new();
    open(&fs, 0).0.append(None, &slots(1..=50)).unwrap();
    assert_eq!(open(&fs, 0).1, slots(1..=50));
    assert_eq!(open(&fs, 23).1, slots(24..=50));
}

#[test]
fn nothing_after_a_gap_is_durable_until_the_manifest_has_passed_it() {
    let (mut journal, _) = open(&MemFs::new(), 0);
    journal.append(None, &[slots(1..=10), slots(20..=30)].concat()).unwrap();
    assert_eq!(journal.durable(), Slot(10));
    journal.advance_manifest_slot(Slot(18))(&mut |_| Ok(())).unwrap();
    assert_eq!(journal.durable(), Slot(18));
    journal.advance_manifest_slot(Slot(19))(&mut |_| Ok(())).unwrap();
    assert_eq!(journal.durable(), Slot(30));
}

#[test]
fn spent_segments_are_written_over_while_there_is_room() {
    let fs = MemFs::new();
    let (mut journal, _) = open(&fs, 0);
    journal.set_recycling(true);
    journal.append(None, &slots(1..=60)).unwrap();
    let files = fs.list().unwrap().len();
    journal.advance_manifest_slot(Slot(60))(&mut |_| Ok(())).unwrap();
    (61..=75).for_each(|slot| journal.append(None, &slots(slot..=slot)).unwrap());
    assert_eq!(fs.list().unwrap().len(), files);

    let with_spent = fs.snapshot();
    journal.free_spent(u64::MAX).unwrap();
    assert!(fs.list().unwrap().len() < files);
    fs.restore(with_spent);
    assert_eq!(open(&fs, 60).1, slots(61..=75));
}

#[test]
fn spent_segments_are_freed_no_faster_than_asked_and_may_be_used_meanwhile() {
    let fs = MemFs::new();
    let (mut journal, _) = open(&fs, 0);
    journal.set_recycling(true);
    journal.append(None, &slots(1..=200)).unwrap();
    journal.advance_manifest_slot(Slot(200))(&mut |_| Ok(())).unwrap();
    let mut last = 200;
    while journal.spent_bytes() > 0 {
        let (used, step) = (fs.used_bytes(), journal.spent_bytes().min(70));
        journal.free_spent(70).unwrap();
        assert_eq!(used - fs.used_bytes(), step);
        last += 1;
        journal.append(None, &slots(last..=last)).unwrap();

        let restarted = MemFs::new();
        restarted.restore(fs.snapshot());
        assert_eq!(open(&restarted, 200).1, slots(201..=last));
    }
    assert!(last > 210, "it must take several steps");
}

#[test]
fn a_large_file_that_is_replaced_is_freed_a_piece_at_a_time() {
    let fs = MemFs::new();
    let (files, mut pauses) = (Files::new(fs.clone(), OWNER), 0);
    write(&files, &vec![1; 5 << 20]).unwrap();
    let mut pace = |_| {
        pauses += 1;
        Ok(())
    };
    files.write(BUNDLE, None, &mut pace, |to| to.write_all(b"new").map(|()| Slot(7))).unwrap();
    assert!(pauses > 5);
    assert_eq!(read(&fs).unwrap(), b"new");
}

#[test]
fn the_journal_ends_at_any_damaged_byte_and_carries_on_from_there() {
    let fs = MemFs::new();
    open(&fs, 0).0.append(None, &slots(1..=30)).unwrap();
    let (sound, name) = (fs.snapshot(), fs.list().unwrap().remove(1));
    // The segment has one save, which ends with an empty frame and zeros. Those hold no slot.
    let bytes = fs.read_file(&name).unwrap().unwrap();
    let ends_save =
        |&at: &usize| bytes[at..][..4] == [0; 4] && bytes[at + 16..].iter().all(|&it| it == 0);
    let closing_frame = (0..bytes.len()).find(ends_save).unwrap() as u64;
    for offset in 0..bytes.len() as u64 {
        fs.restore(sound.clone());
        fs.damage(&name, offset).unwrap();
        let (mut journal, replayed) = open(&fs, 0);
        let end = journal.durable().0;
        assert!((end < 30) == (offset < closing_frame) && replayed == slots(1..=end));
        journal.append(None, &slots(end + 1..=40)).unwrap();
        assert_eq!(open(&fs, 0).1, slots(1..=40));
    }
}

#[test]
fn the_journal_can_be_read_in_pages_from_any_slot() {
    let (mut journal, _) = open(&MemFs::new(), 0);
    journal.append(None, &slots(1..=50)).unwrap();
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
fn a_page_does_not_end_with_its_segment() {
    let (mut journal, _) = open(&MemFs::new(), 0);
    journal.append(None, &slots(1..=50)).unwrap();
    let page = journal.read_between(Slot(2), Slot(48), u64::MAX).unwrap().unwrap();
    assert_eq!((page.values.len(), page.more), (46, true));
}

#[test]
fn slots_that_the_manifest_covers_are_kept_on_request_and_the_oldest_go_first() {
    let (mut journal, _) = open(&MemFs::new(), 0);
    journal.append(None, &slots(1..=100)).unwrap();
    journal.keep_past([(Slot(30), u64::MAX)]);
    journal.advance_manifest_slot(Slot(90))(&mut |_| Ok(())).unwrap();
    assert!(journal.reaches_back_to(Slot(30)) && !journal.reaches_back_to(Slot(5)));
    journal.keep_past([(Slot(30), journal.bytes_after(Slot(50)))]);
    assert!(journal.reaches_back_to(Slot(75)) && !journal.reaches_back_to(Slot(30)));
    journal.keep_past([(Slot(30), 0)]);
    assert_eq!(journal.read_after(Slot(90), u64::MAX).unwrap().unwrap().values.len(), 10);
}

#[test]
fn files_of_any_number_of_blocks_read_back() {
    let fs = MemFs::new();
    for length in [0, 1, 256 << 10, (256 << 10) + 1, 3 << 20] {
        let contents: Vec<u8> = (0..length).map(|n: u32| (n % 251) as u8).collect();
        write(&Files::new(fs.clone(), OWNER), &contents).unwrap();
        assert!(read(&fs).unwrap() == contents);
    }
}

#[test]
fn reading_ahead_gives_the_same_bytes_and_the_same_complaints() {
    let (fs, contents) =
        (MemFs::new(), (0..5 << 20).map(|n: u32| (n % 251) as u8).collect::<Vec<_>>());
    write(&Files::new(fs.clone(), OWNER), &contents).unwrap();
    let read = || {
        Files::new(fs.clone(), OWNER).read(BUNDLE, |reader| {
            let mut bytes = vec![0; 10];
            reader.read_exact(&mut bytes)?;
            reader.read_ahead(|from| from.read_to_end(&mut bytes)).map(|_| (Slot(7), bytes))
        })
    };
    assert!(read().unwrap() == contents);
    fs.damage("pack-000", 4 << 20).unwrap();
    assert!(is_damage(&read().unwrap_err()));
}

#[test]
fn any_damaged_byte_and_any_cut_in_a_file_is_noticed() {
    let fs = MemFs::new();
    write(&Files::new(fs.clone(), OWNER), &[5; 100]).unwrap();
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
    let later = Format { version: SNAPSHOT_FORMAT.version + 1, ..SNAPSHOT_FORMAT };
    fs.replace_file("pack-000", &later.preamble(Salt::default())).unwrap();
    let error = read(&fs).unwrap_err();
    assert!(!is_damage(&error) && error.to_string().contains("run the release that wrote it"));
}

#[test]
fn the_room_that_a_write_takes_is_known_until_it_is_given_back() {
    let fs = MemFs::new();
    let files = Files::new(fs.clone(), OWNER);
    write(&files, &[1; 3 << 20]).unwrap();
    let mut seen = Vec::new();
    let pace = &mut |_| {
        seen.push(files.surplus_bytes() >> 20);
        Ok(())
    };
    files.write(BUNDLE, None, pace, |to| to.write_all(&[2; 3 << 20]).map(|()| Slot(1))).unwrap();
    seen.dedup();
    assert_eq!((seen, files.surplus_bytes()), (vec![0, 1, 2, 3, 2, 1, 0], 0));
}

fn recycling(fs: &MemFs) -> Files<MemFs> {
    let files = Files::new(fs.clone(), OWNER);
    files.scan().unwrap();
    _ = files.read(BUNDLE, |reader| io::copy(reader, &mut io::sink()).map(|_| (Slot(7), ())));
    files.set_recycling(true, &mut |_| Ok(())).unwrap();
    files
}

#[test]
fn power_may_fail_at_any_step_of_writing_over_spares() {
    let versions = [600_000, 300_000, 700_000, 10, 400_000].map(|n| vec![(n % 251) as u8; n]);
    let mut latest = 0;
    for steps in 0..120 {
        let fs = MemFs::new();
        let files = recycling(&fs);
        write(&files, &versions[0]).unwrap();
        fs.fail_after(Some(steps / 4));
        latest = versions[1..].iter().take_while(|it| write(&files, it).is_ok()).count();
        fs.crash(&mut SmallRng::seed_from_u64(steps));
        let found = read(&fs).unwrap();
        assert!(versions[latest..].iter().take(2).any(|it| *it == found), "after {steps} steps");

        let files = recycling(&fs);
        write(&files, b"again").unwrap();
        assert_eq!((read(&fs).unwrap(), files.spare_bytes() > 0), (b"again".to_vec(), true));
        files.set_recycling(false, &mut |_| Ok(())).unwrap();
        assert_eq!(fs.list().unwrap(), ["pack-000"]);
    }
    assert_eq!(latest, 4, "the steps must span all the writes");
}

#[test]
fn a_block_left_from_a_spare_does_not_pass_for_a_new_one() {
    let fs = MemFs::new();
    let files = recycling(&fs);
    write(&files, &[1; 1000]).unwrap();
    let first = fs.read_file("pack-000").unwrap().unwrap();
    [2, 3].into_iter().for_each(|byte| write(&files, &[byte; 1000]).unwrap());
    let file = fs.open("pack-000").unwrap();
    file.write_at(PREAMBLE_BYTES as u64, &first[PREAMBLE_BYTES..]).unwrap();
    assert!(is_damage(&read(&fs).unwrap_err()));
}

#[test]
fn a_file_that_does_not_fit_leaves_the_old_one_and_nothing_else() {
    let fs = MemFs::new();
    let files = Files::new(fs.clone(), OWNER);
    write(&files, b"old").unwrap();
    fs.set_capacity(Some(1000));
    assert_eq!(write(&files, &[0; 2000]).unwrap_err().kind(), io::ErrorKind::StorageFull);
    assert_eq!((read(&fs).unwrap(), fs.list().unwrap().len()), (b"old".to_vec(), 1));
}

#[test]
fn no_file_is_taken_from_a_peer_whose_checkpoint_is_earlier() {
    let checkpoint_at = |slot: u64| {
        let files = Files::new(MemFs::new(), OWNER);
        let pace = &mut |_| Ok(());
        files
            .write(BUNDLE, None, pace, |to| to.write_all(&[slot as u8]).map(|()| Slot(slot)))
            .unwrap();
        let manifest = Manifest { slot: Slot(slot), log: None, floors: Floors::new(), global: () };
        files.write_manifest(manifest, &mut |_| Ok(())).unwrap();
        files
    };
    let ours = checkpoint_at(20);
    assert_eq!(ours.expect(checkpoint_at(10).list()).files(), []);
    assert_eq!(ours.expect(checkpoint_at(30).list()).files().len(), 2);
}

#[test]
fn a_spare_that_has_become_unreadable_can_still_be_written_over() {
    let fs = MemFs::new();
    let files = recycling(&fs);
    [1, 2].into_iter().for_each(|byte| write(&files, &[byte; 300_000]).unwrap());
    for offset in (0..300_000).step_by(64) {
        fs.damage_page("spare-pack-000", offset, PageFault::Unreadable).unwrap();
    }
    write(&files, &[3; 280_000]).unwrap();
    assert!(read(&fs).unwrap() == [3; 280_000]);
}

#[test]
fn the_room_for_a_checkpoint_counts_the_journal_that_the_manifest_does_not_cover() {
    let fs = MemFs::new();
    let files = Files::new(fs.clone(), OWNER);
    write(&files, &[0; 5000]).unwrap();
    let largest = room_to_checkpoint(&fs).unwrap();
    let (mut journal, _) = open(&fs, 0);
    journal.append(None, &slots(1..=200)).unwrap();
    assert!(room_to_checkpoint(&fs).unwrap() >= largest + 2 * journal.bytes());

    let manifest = Manifest { slot: Slot(150), log: None, floors: Floors::new(), global: () };
    files.write_manifest(manifest, &mut |_| Ok(())).unwrap();
    let live = largest + 2 * journal.bytes_after(Slot(150));
    assert!((live..live + 2 * SEGMENT_BYTES).contains(&room_to_checkpoint(&fs).unwrap()));
}

#[test]
fn segments_that_are_newer_than_the_record_of_packing_count_as_packed_to_the_utmost() {
    let fs = MemFs::new();
    let (mut journal, _) = open(&fs, 0);
    journal.append(None, &slots(1..=200)).unwrap();
    let plain = room_to_checkpoint(&fs).unwrap();
    let room = |through, bytes| {
        packed_away::record(&fs, Some(PackedAway { through: Slot(through), bytes })).unwrap();
        room_to_checkpoint(&fs).unwrap()
    };
    assert_eq!(
        [room(200, 50), room(0, 50), room(200, 1 << 40)],
        [plain + 100, 4 * plain, 4 * plain]
    );
    assert!((plain * 5 / 2..plain * 3).contains(&room(100, 50)));
}
