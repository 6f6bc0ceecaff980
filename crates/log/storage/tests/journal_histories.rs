//! The journal on a disk that is as unkind as Linux's, and the files that lie beyond its end.

use std::ops::RangeInclusive;

use gridlog_protocol::wire::packed::pack;
use gridlog_protocol::wire::value::{Batch, Body, ShardRecords, Stamp, Value};
use gridlog_protocol::{ClusterId, LogFormat, LogId, NodeId, ShardId, Slot};
use gridlog_storage::checkpoint::{Files, Journal, Owner, is_damage};
use gridlog_storage::fs::PageFault;
use gridlog_storage::{File, Fs, MemFs};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const SEGMENT_BYTES: u64 = 400;
const OWNER: Owner = Owner { cluster: ClusterId(1), shard: ShardId(0) };
const LOG: Option<LogId> = Some(LogId(7));

fn slots(range: RangeInclusive<u64>) -> Vec<(Slot, Value)> {
    range.map(|n| (Slot(n), Value::no_op(Stamp { wall_ms: n, ..Stamp::default() }))).collect()
}

/// Also returns the last slot that was replayed.
fn open(fs: &MemFs, manifest: u64) -> std::io::Result<(Journal<MemFs>, u64)> {
    let mut through = manifest;
    let journal =
        Journal::open(fs.clone(), OWNER, Slot(manifest), SEGMENT_BYTES, |slot, value| {
            through += 1;
            assert_eq!(vec![(slot, value)], slots(through..=through));
        })?;
    Ok((journal, through))
}

/// One process after another on one disk, which loses nothing whose sync has succeeded.
struct History {
    seed: u64,
    fs: MemFs,
    rng: SmallRng,
    manifest: u64,
    /// The highest slot that has ever been called durable.
    promised: u64,
}

impl History {
    fn run_process(&mut self) -> std::io::Result<()> {
        let (mut journal, mut applied) = open(&self.fs, self.manifest)?;
        let History { seed, promised, .. } = *self;
        assert!(applied >= promised, "seed {seed}: {promised} was durable, and {applied} is left");
        journal.set_recycling(self.rng.random());
        for _ in 0..self.rng.random_range(0..12) {
            self.promised = self.promised.max(journal.durable().0);
            match self.rng.random_range(0..20) {
                0 | 1 => {
                    self.manifest = self.rng.random_range(self.manifest..=applied);
                    journal.advance_manifest_slot(Slot(self.manifest))(&mut |_| Ok(()))?;
                }
                2 => journal.free_spent(self.rng.random_range(0..500))?,
                3 => applied += 2,
                4 => self.change_capacity(),
                5 => {
                    self.fs.drop_cache();
                    let durable = journal.durable().0;
                    let mut after = Some(Slot(0));
                    while let Some(slot) = after {
                        after = journal.verify_after(slot, 100)?;
                    }
                    assert!(journal.durable().0 >= durable, "seed {seed}: a false alarm");
                }
                _ => {
                    let new = slots(applied + 1..=applied + self.rng.random_range(1..8));
                    applied += new.len() as u64;
                    journal.append(LOG, &new)?;
                }
            }
        }
        self.promised = self.promised.max(journal.durable().0);
        Ok(())
    }

    /// A load that finds one page bad for a while, and whose replica gets no slot from elsewhere.
    fn run_process_that_misreads(&mut self) {
        let names = self.fs.list().unwrap();
        let Some(name) = names.choose(&mut self.rng) else { return };
        let file = self.fs.open(name).unwrap();
        let offset = self.rng.random_range(0..=file.size().unwrap());
        let offset = offset - offset % file.page_bytes();
        self.fs.damage(name, offset).unwrap();
        let opened = open(&self.fs, self.manifest);
        _ = self.fs.damage(name, offset);
        if let Ok((journal, _)) = opened {
            self.promised = self.promised.max(journal.durable().0);
        }
    }

    fn change_capacity(&mut self) {
        let tight = self.fs.used_bytes() + self.rng.random_range(0..300);
        self.fs.set_capacity(self.rng.random_bool(0.4).then_some(tight));
    }
}

#[test]
fn no_durable_slot_is_lost_to_failed_syncs_full_disks_or_power_cuts() {
    run_histories(false);
}

#[test]
fn no_durable_slot_is_lost_if_some_loads_also_meet_a_read_error_that_passes() {
    run_histories(true);
}

fn run_histories(misreads: bool) {
    let mut failed_syncs = 0;
    for seed in 0..5000 {
        let (fs, rng) = (MemFs::new(), SmallRng::seed_from_u64(seed));
        fs.make_harsh(seed);
        let mut history = History { seed, fs: fs.clone(), rng, manifest: 0, promised: 0 };
        for _ in 0..12 {
            let (fault, steps) = (history.rng.random_range(0..4), history.rng.random_range(0..12));
            fs.fail_sync_after((fault < 2).then_some(steps / 3));
            fs.fail_after((fault == 2).then_some(steps));
            while misreads && history.rng.random_bool(0.4) {
                history.run_process_that_misreads();
            }
            let outcome = history.run_process();
            assert!(!outcome.as_ref().is_err_and(is_damage), "seed {seed}: {outcome:?}");
            failed_syncs += u32::from(fault < 2 && outcome.is_err());
            match history.rng.random_range(0..6) {
                0 | 1 => fs.crash(&mut history.rng),
                2 => fs.drop_cache(),
                3 => history.change_capacity(),
                _ => {}
            }
        }
    }
    assert!(failed_syncs > 10_000, "only {failed_syncs} syncs failed");
}

#[test]
fn a_save_whose_sync_failed_is_written_again_before_it_counts_as_durable() {
    for seed in 0..50 {
        let fs = MemFs::new();
        fs.make_harsh(seed);
        let (mut journal, _) = open(&fs, 0).unwrap();
        journal.append(LOG, &slots(1..=3)).unwrap();
        fs.fail_sync_after(Some(0));
        journal.append(LOG, &slots(4..=8)).unwrap_err();

        let (mut journal, replayed) = open(&fs, 0).unwrap();
        assert_eq!(replayed, 8, "the cache has the slots");
        journal.append(LOG, &slots(9..=40)).unwrap();
        fs.crash(&mut SmallRng::seed_from_u64(seed));
        assert_eq!(open(&fs, 0).unwrap().1, 40);
    }
}

#[test]
fn the_last_save_is_not_durable_until_there_is_room_for_its_copy() {
    let fs = MemFs::new();
    let (mut journal, _) = open(&fs, 0).unwrap();
    [1..=3, 4..=8].into_iter().for_each(|save| journal.append(LOG, &slots(save)).unwrap());
    fs.set_capacity(Some(fs.used_bytes()));
    let (mut journal, replayed) = open(&fs, 0).unwrap();
    assert_eq!((replayed, journal.durable()), (8, Slot(3)));
    fs.set_capacity(None);
    journal.append(LOG, &slots(9..=10)).unwrap();
    assert_eq!(journal.durable(), Slot(10));
}

#[test]
fn a_save_whose_sync_failed_is_not_taken_for_damage_while_it_waits_for_room() {
    for seed in 0..50 {
        let fs = MemFs::new();
        fs.make_harsh(seed);
        let (mut journal, _) = open(&fs, 0).unwrap();
        journal.append(LOG, &slots(1..=3)).unwrap();
        fs.fail_sync_after(Some(0));
        journal.append(LOG, &slots(4..=8)).unwrap_err();

        fs.set_capacity(Some(fs.used_bytes()));
        let (mut journal, replayed) = open(&fs, 0).unwrap();
        assert_eq!((replayed, journal.durable()), (8, Slot(3)));
        fs.drop_cache();
        assert_eq!(journal.verify_after(Slot(0), u64::MAX).unwrap(), None);
        assert!(!journal.is_damaged());

        fs.set_capacity(None);
        journal.append(LOG, &slots(9..=10)).unwrap();
        assert_eq!(journal.verify_after(Slot(0), 1).unwrap(), Some(Slot(1)));
        assert_eq!(journal.durable(), Slot(10));
    }
}

/// The sync of slots 4 to 8 has failed, the disk is full at the restart, and the cache has then dropped them.
fn with_a_lost_save(seed: u64) -> (MemFs, Journal<MemFs>) {
    let fs = MemFs::new();
    fs.make_harsh(seed);
    let (mut journal, _) = open(&fs, 0).unwrap();
    journal.append(LOG, &slots(1..=3)).unwrap();
    fs.fail_sync_after(Some(0));
    journal.append(LOG, &slots(4..=8)).unwrap_err();
    fs.set_capacity(Some(fs.used_bytes()));
    let (journal, _) = open(&fs, 0).unwrap();
    fs.drop_cache();
    (fs, journal)
}

#[test]
fn a_peer_is_given_a_save_whose_sync_failed_while_it_waits_for_room() {
    for (seed, after) in (0..50).zip((0..8).cycle()) {
        let (_, mut journal) = with_a_lost_save(seed);
        let page = journal.read_after(Slot(after), u64::MAX).unwrap().unwrap();
        assert!(page.values.into_iter().eq(slots(after + 1..=8).into_iter().map(|it| it.1)));
        assert_eq!((journal.take_damage_count(), journal.is_damaged()), (0, false));
    }
}

#[test]
fn slots_whose_sync_failed_are_not_taken_for_damage_once_a_checkpoint_has_made_their_copy_needless()
{
    for (seed, manifest) in (0..50).zip([6, 8].into_iter().cycle()) {
        let (fs, mut journal) = with_a_lost_save(seed);
        journal.keep_past([(Slot(0), u64::MAX)]);
        journal.advance_manifest_slot(Slot(manifest))(&mut |_| Ok(())).unwrap();
        journal.append(LOG, &slots(9..=10)).unwrap();
        journal.read_after(Slot(3), u64::MAX).unwrap();
        assert!(!journal.is_damaged());
        fs.set_capacity(None);
        journal.append(LOG, &slots(9..=10)).unwrap();
        assert!(journal.read_after(Slot(0), u64::MAX).unwrap().unwrap().values.len() >= 3);
        assert_eq!((journal.take_damage_count(), journal.durable()), (0, Slot(10)));
    }
}

#[test]
fn restarts_do_not_pile_up_copies() {
    let fs = MemFs::new();
    open(&fs, 0).unwrap().0.append(LOG, &slots(1..=3)).unwrap();
    (0..5).for_each(|_| assert_eq!(open(&fs, 0).unwrap().1, 3));
    assert_eq!(fs.list().unwrap().len(), 1);
}

fn journal_of_60_slots() -> (MemFs, Journal<MemFs>) {
    let fs = MemFs::new();
    let (mut journal, _) = open(&fs, 0).unwrap();
    (0..20).for_each(|n| journal.append(LOG, &slots(3 * n + 1..=3 * n + 3)).unwrap());
    (fs, journal)
}

#[test]
fn what_lies_beyond_damage_is_kept_until_a_new_slot_is_appended() {
    let (fs, _) = journal_of_60_slots();
    let names = fs.list().unwrap();
    fs.damage(&names[1], 0).unwrap();
    let (mut journal, through) = open(&fs, 0).unwrap();
    assert!(through < 30 && names.iter().all(|name| fs.open(name).is_ok()));
    let kept = fs.snapshot();

    journal.append(LOG, &slots(through + 1..=through + 1)).unwrap();
    assert!(names[1..].iter().all(|name| fs.open(name).is_err()));

    fs.restore(kept);
    fs.damage(&names[1], 0).unwrap();
    assert_eq!(open(&fs, 0).unwrap().1, 60);
}

/// A read error may pass. Here a damaged byte stands in for one, and is put right afterwards.
#[test]
fn neither_a_load_nor_a_checkpoint_frees_a_segment_that_was_read_only_in_part() {
    let (fs, _) = journal_of_60_slots();
    let (sound, name) = (fs.snapshot(), fs.list().unwrap().remove(1));
    for offset in 0..fs.open(&name).unwrap().size().unwrap() {
        for checkpoints in [false, true] {
            fs.restore(sound.clone());
            fs.damage(&name, offset).unwrap();
            open(&fs, 0).unwrap();
            let (mut journal, through) = open(&fs, 0).unwrap();
            let manifest = if checkpoints && through < 60 { through } else { 0 };
            journal.advance_manifest_slot(Slot(manifest))(&mut |_| Ok(())).unwrap();
            fs.damage(&name, offset).unwrap_or_else(|_| panic!("offset {offset}: it is gone"));
            assert_eq!(open(&fs, manifest).unwrap().1, 60, "offset {offset}");
        }
    }
}

#[test]
fn damage_that_would_stop_a_restart_is_found_by_reading_back_and_lowers_the_durable_slot() {
    let (sound, _) = journal_of_60_slots();
    let name = &sound.list().unwrap()[1];
    for offset in (0..sound.open(name).unwrap().size().unwrap()).step_by(64) {
        for fault in [PageFault::Garbled, PageFault::Zeroed, PageFault::Unreadable] {
            let (fs, mut journal) = journal_of_60_slots();
            fs.damage_page(name, offset, fault).unwrap();
            let mut after = Some(Slot(0));
            while let Some(slot) = after {
                after = journal.verify_after(slot, 50).unwrap();
            }
            let left = open(&fs, 0).unwrap().1;
            assert_eq!((journal.durable().0, journal.is_damaged()), (left, left < 60));
        }
    }
}

#[test]
fn no_save_is_written_after_a_closing_frame_that_was_found_bad() {
    let fs = MemFs::new();
    let (mut journal, _) = open(&fs, 0).unwrap();
    journal.append(LOG, &slots(1..=3)).unwrap();
    let name = fs.list().unwrap().remove(0);
    let end = fs.read_file(&name).unwrap().unwrap().iter().rposition(|&byte| byte != 0).unwrap();
    fs.damage(&name, end as u64).unwrap();
    assert_eq!(journal.verify_after(Slot(0), u64::MAX).unwrap(), None);
    journal.append(LOG, &slots(4..=5)).unwrap();
    assert_eq!((journal.durable(), open(&fs, 0).unwrap().1), (Slot(5), 5));
}

#[test]
fn a_segment_of_another_shard_or_cluster_is_refused_and_left_alone() {
    let (fs, _) = journal_of_60_slots();
    let before = fs.snapshot();
    let others = [Owner { shard: ShardId(1), ..OWNER }, Owner { cluster: ClusterId(2), ..OWNER }];
    for owner in others {
        let error = Files::new(fs.clone(), owner).check_headers().unwrap_err();
        assert!(!is_damage(&error) && error.to_string().contains("journal-"), "{error}");
        let opened = Journal::open(fs.clone(), owner, Slot(0), SEGMENT_BYTES, |_, _| panic!());
        assert!(opened.is_err() && fs.snapshot() == before);
    }
}

#[test]
fn the_log_of_a_journal_is_known_even_if_none_of_it_can_be_read() {
    let (fs, _) = journal_of_60_slots();
    fs.fail_reads(u64::MAX);
    assert_eq!(Files::new(fs, OWNER).check_headers().unwrap(), [LOG.unwrap()]);
}

#[test]
fn padding_counts_as_disk_space_but_not_as_slots() {
    let sizes = |slots_per_save: u64| {
        let (mut journal, _) = open(&MemFs::new(), 0).unwrap();
        slots(1..=60)
            .chunks(slots_per_save as usize)
            .for_each(|it| journal.append(LOG, it).unwrap());
        (journal.bytes(), journal.slot_bytes())
    };
    let (many_saves, one_save) = (sizes(1), sizes(60));
    assert!(many_saves.0 > one_save.0 && many_saves.1 == one_save.1);
}

#[test]
fn what_packing_has_saved_is_counted_again_after_a_restart() {
    let (shard, responder, commands) = (OWNER.shard, NodeId(0), vec![7; 4000].into());
    let batch =
        Batch { by_shard: vec![ShardRecords { shard, responder, commands }], ..Batch::default() };
    let body = Body::Batches(pack(vec![batch], LogFormat::V6));
    let (fs, value) = (MemFs::new(), Value { stamp: Stamp::default(), body });
    let owner_opens =
        |fs: &MemFs| Journal::open(fs.clone(), OWNER, Slot(0), 1 << 20, |_, _| {}).unwrap();
    let mut journal = owner_opens(&fs);
    journal.append(LOG, &slots(1..=2)).unwrap();
    assert_eq!(journal.packed_away_bytes(), 0);
    journal.append(LOG, &[(Slot(3), value.clone()), (Slot(4), value)]).unwrap();
    // A load writes the last save again, and counts it twice.
    journal.append(LOG, &slots(5..=5)).unwrap();
    assert!(journal.slot_bytes() < 3000 && (5900..6100).contains(&journal.packed_away_bytes()));
    assert_eq!(owner_opens(&fs).packed_away_bytes(), journal.packed_away_bytes());
}
