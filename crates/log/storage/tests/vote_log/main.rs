//! The vote log against a plain model, on a disk that crashes, rots and fills.

mod faults;
mod marks;
mod sizes;
mod slow;
mod space;

use std::collections::BTreeMap;

use gridlog_protocol::disk::{
    DiskEvent, DiskJob, LOAD_LIMIT_BYTES, Partners, Record, Recovered, WriteId,
};
use gridlog_protocol::disk_history::DiskHistory;
use gridlog_protocol::roster::Roster;
use gridlog_protocol::wire::message::Progress;
use gridlog_protocol::wire::value::{Batch, Body, Stamp, Value};
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{
    Ballot, ClusterId, FormatId, Grid, LogFormat, Membership, NodeId, Placement, ShardId, Slot,
    Ticket,
};
use gridlog_storage::frame::{Format, Salt};
use gridlog_storage::{
    File, Fs, MemFs, RealFs, VoteLog, VoteLogError, VoteLogOptions, VoteLogOwner,
};
use proptest::prelude::{any, proptest};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const OWNER: VoteLogOwner = VoteLogOwner { cluster: ClusterId(0), node: NodeId(0) };
const TINY: VoteLogOptions = VoteLogOptions {
    min_segment_bytes: 600,
    max_segment_bytes: 1500,
    reserve_bytes: 1000,
    low_space_bytes: 2000,
};

fn ballot(round: u64) -> Ballot {
    Ballot { round, ..Ballot::default() }
}

fn vote(slot: u64, round: u64, payload_bytes: usize) -> Record {
    let batch = Batch { broadcast: vec![slot as u8; payload_bytes].into(), ..Batch::default() };
    let value = Value { stamp: Stamp::default(), body: Body::Batches(vec![batch]) };
    Record::Vote(Vote { slot: Slot(slot), ballot: ballot(round), value })
}

fn trim(slot: u64) -> Record {
    Record::Progress(Progress { committed: Slot(slot), trimmed: Slot(slot) })
}

fn membership(since: u64) -> Record {
    let membership = Membership {
        format: LogFormat::LATEST,
        log: None,
        epoch: Default::default(),
        since: Slot(since),
        nodes: BTreeMap::new(),
        next_id: Default::default(),
        grid: Grid::new(Vec::new(), 1),
        next_shard: ShardId(1),
        placement: Placement::even(1),
        plain: false,
        settings: Default::default(),
        former_names: Default::default(),
        aliases: Default::default(),
        flags: Default::default(),
        moved: Default::default(),
        copies: None,
        healing: Default::default(),
    };
    Record::Membership(membership.into())
}

/// What a formatted log should hold after these records.
fn model(records: &[Record]) -> (Recovered, Vec<Vote>) {
    let mut state =
        Recovered { whole: true, format: Some(FormatId::default()), ..Recovered::default() };
    let mut votes = BTreeMap::new();
    for record in records.iter().cloned() {
        match record {
            Record::Promise(ballot) => state.promised = state.promised.max(ballot),
            Record::Vote(vote) => {
                state.promised = state.promised.max(vote.ballot);
                votes.insert(vote.slot, vote);
            }
            Record::Retract(slot) => _ = votes.remove(&slot),
            Record::Progress(progress) => state.progress.advance(progress),
            Record::Membership(membership) => state.membership = Some(membership),
            Record::Inherited(run) => state.heir = Some(run),
            Record::Whole => state.format = None,
            Record::Formatted(id) => state.format = Some(id),
            Record::History(history) => state.history = history,
            Record::EndOfWrite(write) => state.last_write = Some(write),
            Record::Partners(partners) => state.partners = partners,
            Record::Roster(roster) => state.roster = roster,
            Record::VoterName(name) => state.voter_name = Some(name),
            Record::Log(log) => state.log = Some(log),
        }
    }
    votes.retain(|&slot, _| slot > state.progress.trimmed);
    state.votes = votes.values().map(Vote::header).collect();
    (state, votes.into_values().collect())
}

fn random_records(rng: &mut SmallRng, from: u64, count: u64) -> Vec<Record> {
    let record = |i: u64| match rng.random_range(0..12) {
        0 => Record::Promise(ballot(i)),
        1 => trim(i.saturating_sub(rng.random_range(10..30))),
        2 => membership(i),
        3 => vote(1 + rng.random_range(0..=i), i / 2, 900),
        _ => vote(1 + i + rng.random_range(0..4), i, rng.random_range(0..100)),
    };
    (from..from + count).map(record).collect()
}

fn formatted() -> MemFs {
    let fs = MemFs::new();
    fs.make_harsh(0);
    VoteLog::format(&fs, TINY).unwrap();
    fs
}

fn open<F: Fs>(fs: &F) -> (VoteLog<F>, Recovered) {
    VoteLog::open(fs, OWNER, TINY, rand::random()).unwrap()
}

fn write<F: Fs>(log: &mut VoteLog<F>, records: &[Record]) -> Vec<DiskEvent> {
    let mut events = log.run([DiskJob::Write(Ticket(1), records.to_vec())]).unwrap();
    events.extend(log.tend().unwrap());
    events
}

fn synced(events: &[DiskEvent]) -> bool {
    events.iter().any(|event| matches!(event, DiskEvent::Synced(_)))
}

fn says_full(events: &[DiskEvent], full: bool) -> bool {
    events.iter().any(|event| matches!(event, DiskEvent::Full(said) if *said == full))
}

fn load<F: Fs>(log: &mut VoteLog<F>) -> Result<Vec<Vote>, VoteLogError> {
    match log.run([DiskJob::Load(Ticket(2), (0..300).map(Slot).collect())])?.pop() {
        Some(DiskEvent::Loaded(Ticket(2), votes)) => Ok(votes),
        other => panic!("a load was answered with {other:?}"),
    }
}

fn contents<F: Fs>(fs: &F) -> (Recovered, Vec<Vote>) {
    let (mut log, recovered) = open(fs);
    (recovered, load(&mut log).unwrap())
}

/// A log of several segments, some recycled, whose process was killed after its last sync.
fn used_disk() -> (MemFs, Vec<Record>) {
    let fs = formatted();
    let mut records = random_records(&mut SmallRng::seed_from_u64(1), 0, 60);
    records.push(vote(70, 70, 10));
    let (mut log, _) = open(&fs);
    records.chunks(3).for_each(|chunk| assert!(synced(&write(&mut log, chunk))));
    (fs, records)
}

fn segments(fs: &MemFs) -> Vec<String> {
    fs.snapshot().0.into_keys().filter(|path| path.contains("segment")).collect()
}

/// Runs until the disk fails, and says how many of the records were acknowledged.
fn run_until_failure(fs: &MemFs, records: &[Record], seed: u64) -> usize {
    let Ok((mut log, _)) = VoteLog::open(fs, OWNER, TINY, seed) else { return 0 };
    let mut acknowledged = 0;
    for chunk in records.chunks(4) {
        let Ok(events) = log.run([DiskJob::Write(Ticket(1), chunk.to_vec())]) else { break };
        assert!(synced(&events));
        acknowledged += chunk.len();
        if log.tend().is_err() {
            break;
        }
    }
    acknowledged
}

#[test]
fn crashes_at_any_point_keep_all_that_was_acknowledged_and_the_log_whole() {
    for (seed, point) in (0..6).flat_map(|seed| (0..260).map(move |point| (seed, point))) {
        let (fs, rng) = (formatted(), &mut SmallRng::seed_from_u64(seed << 16 | point));
        let mut history = Vec::new();
        for changes in [point, rng.random_range(0..8), rng.random_range(0..100)] {
            let records = random_records(rng, history.len() as u64, 60);
            fs.fail_after(Some(changes));
            let acknowledged = history.len() + run_until_failure(&fs, &records, rng.random());
            history.extend(records);
            if rng.random_bool(0.75) {
                fs.crash(rng);
                // The recovery is cut short too.
                fs.fail_after(Some(rng.random_range(0..6)));
                run_until_failure(&fs, &[], rng.random());
                fs.crash(rng);
            }
            fs.fail_after(None);
            let found = contents(&fs);
            let kept = (acknowledged..=history.len()).find(|&n| model(&history[..n]) == found);
            history.truncate(kept.unwrap_or_else(|| panic!("seed {seed}, point {point}")));
            fs.crash(rng);
            assert_eq!(contents(&fs), found, "what a recovery reports must be durable");
        }
    }
}

#[test]
fn no_damaged_byte_is_ever_read_as_not_having_voted() {
    let (fs, records) = used_disk();
    let (sound, expected) = (fs.snapshot(), model(&records));
    let mut noticed = 0;
    for (path, bytes) in &sound.0 {
        for offset in 0..bytes.len() as u64 {
            fs.restore(sound.clone());
            fs.damage(path, offset).unwrap();
            let found = contents(&fs);
            assert!(!found.0.whole || found == expected, "{path} at {offset}");
            noticed += usize::from(!found.0.whole);
        }
    }
    assert!(noticed > 1000);
}

#[test]
fn a_missing_or_shortened_segment_is_damage() {
    let (fs, records) = used_disk();
    let sound = fs.snapshot();
    assert!(segments(&fs).len() > 2);
    for path in segments(&fs) {
        for size in (0..sound.0[&path].len() as u64).step_by(7).map(Some).chain([None]) {
            fs.restore(sound.clone());
            match size {
                Some(size) => fs.open(&path).unwrap().truncate(size).unwrap(),
                None => fs.remove(&path).unwrap(),
            }
            let found = contents(&fs);
            assert!(!found.0.whole || found == model(&records), "{path} cut to {size:?}");
        }
    }
}

fn damage_vote(fs: &MemFs, slot: u8) {
    let find = |(path, bytes): (String, Vec<u8>)| {
        Some((path, bytes.windows(40).position(|window| window == [slot; 40])?))
    };
    let (path, offset) = fs.snapshot().0.into_iter().find_map(find).unwrap();
    fs.damage(&path, offset as u64).unwrap();
}

#[test]
fn damage_to_the_last_write_is_noticed_after_a_power_cut_once_the_log_has_been_idle() {
    for seed in 0..20 {
        let fs = formatted();
        let (mut log, _) = open(&fs);
        write(&mut log, &[vote(1, 1, 40)]);
        log.tend().unwrap();
        fs.crash(&mut SmallRng::seed_from_u64(seed));
        damage_vote(&fs, 1);
        assert!(!open(&fs).1.whole);
    }
}

#[test]
fn earlier_damage_does_not_hide_a_later_write_even_if_that_one_loses_its_mark() {
    let before = formatted();
    write(&mut open(&before).0, &[vote(1, 1, 40)]);
    let name = segments(&before).pop().unwrap();
    for (offset, seed) in (0..400).zip(0..) {
        let fs = MemFs::default();
        fs.restore(before.snapshot());
        let (mut log, _) = open(&fs);
        fs.damage(&name, offset).unwrap();
        assert!(synced(&write(&mut log, &[vote(2, 1, 40)])));
        fs.crash(&mut SmallRng::seed_from_u64(seed));
        let Ok((_, found)) = VoteLog::open(&fs, OWNER, TINY, 0) else { continue };
        assert!(
            !found.whole || found.votes.len() == 2,
            "a vote vanished, after damage at {offset}"
        );
    }
}

#[test]
fn damage_is_remembered_until_it_is_made_good_and_new_damage_is_noticed_again() {
    let fs = formatted();
    let (mut log, _) = open(&fs);
    write(&mut log, &[vote(1, 1, 40), vote(2, 1, 40), vote(3, 1, 40)]);
    damage_vote(&fs, 2);
    assert!(matches!(load(&mut log), Err(VoteLogError::Damaged(Slot(2)))));
    for _ in 0..2 {
        let (recovered, votes) = contents(&fs);
        assert!(!recovered.whole);
        assert_eq!(votes, model(&[vote(1, 1, 40), vote(3, 1, 40)]).1);
    }
    write(&mut open(&fs).0, &[vote(2, 1, 40), Record::Whole]);
    assert_eq!(
        contents(&fs),
        model(&[vote(1, 1, 40), vote(2, 1, 40), vote(3, 1, 40), Record::Whole])
    );
    damage_vote(&fs, 3);
    assert!(!open(&fs).1.whole);
}

#[test]
fn the_run_that_inherited_is_remembered_until_the_log_is_damaged() {
    let (fs, run) = (formatted(), gridlog_protocol::Incarnation(7));
    let (mut log, _) = open(&fs);
    write(&mut log, &[vote(1, 1, 40), Record::Inherited(run)]);
    (2..50).for_each(|slot| _ = write(&mut log, &[vote(slot, 1, 400)]));
    assert_eq!(open(&fs).1.heir, Some(run));
    damage_vote(&fs, 1);
    for _ in 0..2 {
        assert_eq!(open(&fs).1.heir, None);
    }
}

#[test]
fn only_a_first_format_makes_a_log_whole() {
    assert!(open(&formatted()).1.whole);
    assert!(matches!(VoteLog::format(&formatted(), TINY), Err(VoteLogError::AlreadyFormatted)));
    let empty = MemFs::new();
    assert_eq!(open(&empty).1, Recovered::default());
    assert!(matches!(VoteLog::format(&empty, TINY), Err(VoteLogError::AlreadyFormatted)));
    assert!(!open(&empty).1.whole);
}

#[test]
fn a_log_from_another_release_is_refused() {
    let fs = formatted();
    let preamble = Format { kind: *b"votes   ", version: 99 }.preamble(Salt(0));
    fs.open(&segments(&fs)[0]).unwrap().write_at(0, &preamble).unwrap();
    let before = fs.snapshot();
    assert!(matches!(VoteLog::open(&fs, OWNER, TINY, 1), Err(VoteLogError::Unreadable { .. })));
    assert_eq!(fs.snapshot(), before);
}

#[test]
fn many_writes_share_one_commit_and_a_failed_one_acknowledges_none() {
    let fs = formatted();
    let (mut log, _) = open(&fs);
    let jobs = || (1..=4).map(|n| DiskJob::Write(Ticket(n), vec![vote(n, 1, 1)]));
    let before = fs.syncs();
    assert!(matches!(log.run(jobs()).unwrap()[..], [DiskEvent::Synced(Ticket(4))]));
    assert_eq!(fs.syncs(), before + 2, "one for the commit, and one for its mark");
    fs.fail_after(Some(1));
    assert!(matches!(log.run(jobs().take(1)), Err(VoteLogError::Io(_))));
}

#[test]
fn a_load_stops_after_the_vote_that_passes_its_limit() {
    let (mut log, _) = open(&formatted());
    write(&mut log, &[1, 2, 3, 4].map(|slot| vote(slot, 1, LOAD_LIMIT_BYTES * 2 / 5)));
    assert_eq!(load(&mut log).unwrap().len(), 3);
}

#[test]
fn a_trimmed_log_stays_small_and_forgets_nothing_else() {
    let fs = formatted();
    let (mut log, _) = open(&fs);
    let mut records = vec![Record::Promise(ballot(9)), membership(5)];
    write(&mut log, &records);
    for slot in 5..2000 {
        records.extend([vote(slot, 1, 100), trim(slot - 5)]);
        write(&mut log, &records[records.len() - 2..]);
        assert!(fs.used_bytes() < 10_000);
    }
    assert_eq!(open(&fs).1, model(&records).0);
}

#[test]
fn a_long_log_that_is_trimmed_at_once_is_freed_little_by_little() {
    let fs = formatted();
    let (mut log, _) = open(&fs);
    for slot in 1..=1000 {
        write(&mut log, &[vote(slot, 1, 100)]);
    }
    let full = fs.used_bytes();
    write(&mut log, &[trim(1000)]);
    assert!(fs.used_bytes() > full * 9 / 10);
    for slot in 1001..=5000 {
        write(&mut log, &[vote(slot, 1, 100), trim(slot - 5)]);
    }
    assert!(fs.used_bytes() < full / 4, "{} of {full}", fs.used_bytes());
}

#[test]
fn a_trimmed_log_is_freed_soon_in_a_quiet_cluster_though_its_leader_keeps_ticking() {
    let fs = formatted();
    let (mut log, _) = open(&fs);
    (1..=1000).for_each(|slot| _ = write(&mut log, &[vote(slot, 1, 10_000)]));
    let full = fs.used_bytes();
    for slot in (1001..=1020).map(Slot) {
        let tick = Vote { slot, ballot: ballot(1), value: Value::no_op(Stamp::default()) };
        write(&mut log, &[Record::Vote(tick), trim(1000)]);
    }
    assert!(fs.used_bytes() < full / 4, "{} of {full}", fs.used_bytes());
}

#[test]
fn a_filling_disk_is_reported_early_and_trimming_relieves_it() {
    let fs = formatted();
    fs.set_capacity(Some(20_000));
    let (mut log, _) = open(&fs);
    let last = (1..).find(|&slot| says_full(&write(&mut log, &[vote(slot, 1, 100)]), true));
    assert!(fs.free_bytes().unwrap() > 0);
    fs.set_capacity(Some(21_000));
    assert!(!says_full(&log.tend().unwrap(), false), "a little more room is not enough");
    assert!(says_full(&write(&mut log, &[trim(last.unwrap())]), false));
}

#[test]
fn small_records_go_on_when_another_program_takes_the_whole_disk() {
    let fs = formatted();
    let (mut log, _) = open(&fs);
    fs.set_capacity(Some(0));
    assert!(says_full(&log.tend().unwrap(), true));
    for slot in 1..500 {
        let records = [Record::Promise(ballot(slot)), vote(slot, slot, 0), trim(slot - 1)];
        assert!(synced(&write(&mut log, &records)));
    }
    assert_eq!(open(&fs).1.promised, ballot(499));
}

#[test]
fn a_write_that_fits_nowhere_waits_for_room() {
    let fs = formatted();
    let (mut log, _) = open(&fs);
    fs.set_capacity(Some(0));
    let records = [vote(1, 1, 10), vote(2, 1, 5000)];
    assert!(!synced(&write(&mut log, &records)));
    fs.set_capacity(None);
    let events = log.tend().unwrap();
    assert!(synced(&events) && says_full(&events, false));
    assert_eq!(contents(&fs), model(&records));
}

#[test]
fn real_files_behave_the_same() {
    let folder = tempfile::tempdir().unwrap();
    let fs = RealFs::new(folder.path()).unwrap();
    VoteLog::format(&fs, TINY).unwrap();
    let records = random_records(&mut SmallRng::seed_from_u64(2), 0, 200);
    for chunk in records.chunks(50) {
        let (mut log, _) = open(&fs);
        chunk.chunks(5).for_each(|records| assert!(synced(&write(&mut log, records))));
    }
    assert_eq!(contents(&fs), model(&records));
}

proptest! {
    #[test]
    fn arbitrary_bytes_anywhere_never_invent_a_vote(
        file in any::<proptest::sample::Index>(),
        offset in 0..1500u64,
        garbage in any::<Vec<u8>>(),
    ) {
        let (fs, records) = used_disk();
        let path = file.get(&segments(&fs)).clone();
        fs.open(&path).unwrap().write_at(offset, &garbage).unwrap();
        for vote in contents(&fs).1 {
            assert!(records.contains(&Record::Vote(vote)));
        }
    }
}

#[test]
fn the_format_and_the_history_of_disks_outlive_the_segment_that_they_were_written_in() {
    let (fs, mut history) = (formatted(), DiskHistory::default());
    history.observe(Default::default(), Some(FormatId(7)));
    let (mut log, _) = open(&fs);
    let mut roster = Roster::default();
    roster.enter(Default::default(), Ballot { round: 3, ..Ballot::default() });
    write(&mut log, &[Record::History(history.clone()), Record::Roster(roster.clone())]);
    let last_write = WriteId { incarnation: gridlog_protocol::Incarnation(5), ticket: Ticket(6) };
    let partners = Some(Partners::new(vec![Default::default()], Default::default()));
    write(&mut log, &[Record::Partners(partners.clone()), Record::EndOfWrite(last_write)]);
    write(&mut log, &[Record::VoterName(ballot(3))]);
    for slot in (1..=200).map(Slot) {
        let trim = Record::Progress(Progress { committed: slot, trimmed: slot });
        write(&mut log, &[vote(slot.0, 1, 100), trim]);
        log.tend().unwrap();
    }
    assert!(!fs.folder("votes").unwrap().list().unwrap().contains(&"segment-0000000001".into()));
    let (mut log, found) = open(&fs);
    assert_eq!((found.format, found.history), (Some(FormatId::default()), history));
    assert_eq!((found.roster, found.last_write), (roster, Some(last_write)));
    assert_eq!((found.partners, found.voter_name), (partners, Some(ballot(3))));

    write(&mut log, &[Record::Whole]);
    assert_eq!(open(&fs).1.format, None);
}
