//! A write is acknowledged only once its mark or its mirror is durable.

use std::time::Duration;

use super::*;

#[test]
fn damage_to_a_vote_that_was_acknowledged_just_before_a_power_cut_is_noticed() {
    for seed in 0..200 {
        let fs = formatted();
        assert!(synced(&write(&mut open(&fs).0, &[vote(1, 1, 40)])));
        fs.crash(&mut SmallRng::seed_from_u64(seed));
        damage_vote(&fs, 1);
        assert!(!open(&fs).1.whole, "seed {seed}: it passed for torn");
    }
}

#[test]
fn the_sync_of_the_next_commit_carries_the_mark() {
    let fs = formatted();
    let (mut log, _) = open(&fs);
    let job = |n| [DiskJob::Write(Ticket(n), vec![Record::Promise(ballot(n))])];
    let before = fs.syncs();
    assert!(log.run_pipelined(job(1)).unwrap().is_empty());
    assert!(matches!(log.run_pipelined(job(2)).unwrap()[..], [DiskEvent::Synced(Ticket(1))]));
    assert!(matches!(log.run([]).unwrap()[..], [DiskEvent::Synced(Ticket(2))]));
    assert!(log.run([]).unwrap().is_empty());
    assert_eq!(fs.syncs(), before + 3);
}

#[test]
fn no_acknowledged_vote_passes_for_torn_amid_pipelined_commits_loads_and_new_segments() {
    let options = VoteLogOptions { max_segment_bytes: 10 << 10, ..TINY };
    for seed in 0..2000 {
        let (fs, rng) = (formatted(), &mut SmallRng::seed_from_u64(seed));
        let (mut log, _) = VoteLog::open(&fs, OWNER, options.clone(), seed).unwrap();
        // On a slow disk, segments overlap and commits are mirrored.
        log.observe_commit_time(Duration::from_secs(seed % 2));
        let mut acknowledged = 0;
        for slot in 1..rng.random_range(3..80) {
            let write = DiskJob::Write(Ticket(slot), vec![vote(slot, 1, 40)]);
            let load = rng.random_bool(0.1).then(|| DiskJob::Load(Ticket(0), vec![Slot(slot)]));
            let mut events = log.run_pipelined([write].into_iter().chain(load)).unwrap();
            for _ in 0..[0, 1, 1, 1, 2][rng.random_range(0..5)] {
                events.extend(log.tend().unwrap());
            }
            for event in events {
                if let DiskEvent::Synced(Ticket(slot)) = event {
                    acknowledged = slot;
                }
            }
            assert!(acknowledged + 1 >= slot, "seed {seed}: a write waits for a third sync");
        }
        fs.crash(rng);
        for (path, bytes) in fs.snapshot().0.into_iter().filter(|it| !it.0.contains("mirror")) {
            let at = bytes.windows(40).position(|window| window == [acknowledged as u8; 40]);
            at.into_iter().for_each(|at| fs.damage(&path, at as u64).unwrap());
        }
        for _ in 0..2 {
            let (found, votes) = contents(&fs);
            let is_kept = votes.len() >= acknowledged as usize;
            assert!(!found.whole || is_kept, "seed {seed}: slot {acknowledged} passed for torn");
            fs.crash(rng);
        }
    }
}

#[test]
fn a_mirrored_vote_survives_damage_even_if_the_power_fails_during_the_next_commit() {
    let options =
        VoteLogOptions { max_segment_bytes: 10 << 10, min_segment_bytes: 8 << 10, ..TINY };
    let mut repaired = 0;
    for seed in 0..1000 {
        let (fs, rng) = (MemFs::new(), &mut SmallRng::seed_from_u64(seed));
        fs.make_harsh(seed);
        VoteLog::format(&fs, options.clone()).unwrap();
        let (mut log, _) = VoteLog::open(&fs, OWNER, options.clone(), seed).unwrap();
        log.observe_commit_time(Duration::from_secs(1));
        let job = |slot| [DiskJob::Write(Ticket(slot), vec![vote(slot, 1, 40)])];
        let before = fs.syncs();
        assert!(synced(&log.run(job(1)).unwrap()) && fs.syncs() == before + 1);
        fs.fail_after(Some(rng.random_range(0..6)));
        log.run(job(2)).unwrap_err();
        fs.crash(rng);

        let path = segments(&fs).pop().unwrap();
        let at = fs.snapshot().0[&path].windows(40).position(|window| window == [1; 40]);
        fs.damage(&path, at.unwrap() as u64).unwrap();
        let (found, votes) = contents(&fs);
        assert!(!found.whole || votes[0].slot == Slot(1), "seed {seed}");
        repaired += u32::from(found.whole);
        fs.crash(rng);
        assert_eq!(contents(&fs), (found, votes), "seed {seed}");
    }
    assert!(repaired > 300, "only {repaired} were repaired");
}

/// Release 0.2.0 ignores a mirror, and may put another commit at its offset.
#[test]
fn a_mirror_never_replaces_a_complete_commit() {
    let options = VoteLogOptions { max_segment_bytes: 10 << 10, ..TINY };
    let start = formatted().snapshot();
    let [mirrored, other] = [(1, 1), (0, 2)].map(|(sync_seconds, round)| {
        let fs = MemFs::new();
        fs.restore(start.clone());
        let (mut log, _) = VoteLog::open(&fs, OWNER, options.clone(), 0).unwrap();
        log.observe_commit_time(Duration::from_secs(sync_seconds));
        fs.fail_sync_after(Some(0));
        log.run([DiskJob::Write(Ticket(1), vec![Record::Promise(ballot(round))])]).unwrap_err();
        fs
    });
    let name = "votes/mirror-0000000000";
    other.put_file(name, Some(mirrored.read_file(name).unwrap().unwrap()));
    assert_eq!(open(&other).1.promised, ballot(2));
}
