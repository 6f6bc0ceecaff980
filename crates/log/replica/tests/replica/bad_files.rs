//! Files that have gone back in time, come from elsewhere, or cannot be read.

use std::io;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use gridlog_execution::{GlobalState, Summing};
use gridlog_kv::{Op, Store};
use gridlog_protocol::wire::value::Body;
use gridlog_protocol::{
    ClusterId, Epoch, Member, Membership, NodeId, Note, ShardId, Slot, Ticket, codec,
};
use gridlog_replica::{Event, Inline, Job, Report, Round, Setup, Task, Tuning};
use gridlog_storage::fs::{PageFault, Snapshot};
use gridlog_storage::{File, Fs, MemFs};

use crate::log::{Log, setup};
use crate::shard::Shard;

/// Has every replica that is up save and checkpoint all that is due, and trims the log.
fn settle(shard: &mut Shard) {
    shard.run_for(Duration::from_secs(1));
    let mut up = (0..shard.nodes.len()).filter(|&index| shard.is_up(index));
    assert!(up.all(|index| shard.replica(index).durable == shard.log.end()));
    shard.trimmed = shard.log.end();
}

fn names(fs: &MemFs, prefix: &str) -> Vec<String> {
    fs.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
}

fn says(shard: &Shard, index: usize, words: &str) -> bool {
    shard.status(index).waiting.concat().contains(words)
}

/// Two replicas of a log that names itself, each with a checkpoint and a journal after it.
fn with_checkpoint_and_journal() -> Shard {
    let mut shard = Shard::new(2);
    shard.begin_log(1);
    shard.nodes.iter().for_each(|node| node.fs.wipe());
    (0..2).for_each(|index| shard.start(index));
    shard.churn(60);
    shard.run_for(Duration::from_secs(1));
    shard.nodes[0].checkpoints = false;
    shard.churn(100);
    settle(&mut shard);
    shard
}

#[test]
fn a_snapshot_or_bundle_that_has_gone_back_is_not_served_and_is_replaced_from_a_peer() {
    for (prefix, is_hash_current) in [("pack-", false), ("pack-", true), ("image-", false)] {
        let mut shard = Shard::new(2);
        shard.churn(100);
        settle(&mut shard);
        let old = shard.nodes[0].fs.snapshot().0;
        shard.churn(300);
        settle(&mut shard);
        (0..2).for_each(|index| shard.crash(index));
        let (name, contents) = old.iter().find(|(name, _)| name.starts_with(prefix)).unwrap();
        shard.nodes[0].fs.put_file(name, Some(contents.clone()));
        if !is_hash_current {
            shard.nodes[0].fs.put_file("state-hash", old.get("state-hash").cloned());
        }

        shard.start(0);
        shard.run_for(Duration::from_secs(2));
        assert!(!shard.replica(0).serving && says(&shard, 0, "gone back"), "{name}");
        shard.start(1);
        shard.assert_catches_up(0);
    }
}

/// The two replicas' snapshots of a partition that never changes are of different slots.
#[test]
fn a_transfer_that_is_cut_short_does_not_make_a_peers_older_snapshot_seem_stale() {
    for steps in 0.. {
        let mut shard = Shard::new(2);
        shard.reseed(steps);
        (0..20).for_each(|key| shard.log.write(Op::Put { key: &[key], value: &[1; 8] }));
        settle(&mut shard);
        let write_hot = |shard: &mut Shard, count| {
            for _ in 0..count {
                shard.log.write(Op::Put { key: b"hot", value: &[2; 2000] });
                shard.tick();
            }
        };
        // A repair rewrites every file of the first replica, and a restart raises its floors.
        write_hot(&mut shard, 10);
        settle(&mut shard);
        write_hot(&mut shard, 10);
        settle(&mut shard);
        shard.nodes[0].fs.damage("base", 0).unwrap();
        shard.run_until(|shard| shard.count(0, Note::DamagedFilesFound) > 0);
        settle(&mut shard);
        shard.restart(0);
        write_hot(&mut shard, 20);
        settle(&mut shard);
        shard.crash(0);
        write_hot(&mut shard, 100);
        settle(&mut shard);

        shard.nodes[0].fs.fail_after(Some(steps));
        shard.start(0);
        shard.run_until(|shard| !shard.is_up(0) || shard.replica(0).serving);
        if shard.is_up(0) {
            return assert!(steps > 15 && shard.count(0, Note::Rebuilds) == 1);
        }
        shard.start(0);
        shard.assert_catches_up(0);
        assert_eq!(shard.count(0, Note::CheckpointsDamaged), 0, "after {steps} steps");
    }
}

#[test]
fn a_bundle_that_goes_back_is_noticed_also_after_a_transfer_that_was_cut_short() {
    for steps in 0.. {
        let mut shard = Shard::new(2);
        shard.reseed(steps);
        shard.churn(100);
        settle(&mut shard);
        let (fs, name) = (shard.nodes[0].fs.clone(), &names(&shard.nodes[0].fs, "pack-")[0]);
        let old = fs.read_file(name).unwrap();
        shard.churn(300);
        settle(&mut shard);
        shard.crash(0);
        shard.churn(1000);
        settle(&mut shard);

        fs.fail_after(Some(steps));
        shard.start(0);
        shard.run_until(|shard| !shard.is_up(0) || shard.replica(0).serving);
        if shard.is_up(0) {
            return assert!(steps > 15 && shard.count(0, Note::Rebuilds) == 1);
        }
        fs.put_file(name, old);
        let loaded = load(&fs, setup(NodeId(0), &shard.first, Tuning::tiny()));
        let is_noticed = matches!(&loaded, Ok(Event::Damaged(it)) if it.why.contains("gone back"));
        assert!(is_noticed, "after {steps} steps: {loaded:?}");
    }
}

fn load(fs: &MemFs, setup: Setup) -> io::Result<Event> {
    Ok(Inline::<Store, _>::new(fs.clone(), setup).run(Job::Load)?.remove(0))
}

#[test]
fn each_file_of_another_shard_or_cluster_is_refused_by_name_and_nothing_is_changed() {
    let shard = with_checkpoint_and_journal();
    let own = setup(NodeId(0), &shard.first, Tuning::tiny());
    let others = [
        Setup { shard: ShardId(1), ..own.clone() },
        Setup { cluster: ClusterId(2), ..own.clone() },
    ];
    for prefix in ["base", "pack-", "image-", "journal-"] {
        let name = names(&shard.nodes[0].fs, prefix).remove(0);
        let fs = MemFs::new();
        fs.put_file(&name, shard.nodes[0].fs.read_file(&name).unwrap());
        fs.put_file("draft", Some(vec![1]));
        let before = fs.snapshot();
        for other in &others {
            let error = load(&fs, other.clone()).unwrap_err().to_string();
            assert!(error.contains(&name) && error.contains("belongs to"), "{error}");
            assert!(fs.snapshot() == before);
        }
    }
}

/// Begins a new log on the second replica alone.
fn begin_again(shard: &mut Shard, is_trimmed: bool) {
    shard.begin_log(2);
    shard.nodes[1].fs.wipe();
    shard.start(1);
    shard.log.write(Op::Put { key: b"new", value: b"log" });
    shard.churn(100);
    settle(shard);
    shard.trimmed = if is_trimmed { shard.log.end() } else { Slot(0) };
}

#[track_caller]
fn assert_stops_and_keeps_its_files(mut shard: Shard) {
    let before = shard.nodes[0].fs.snapshot();
    shard.start(0);
    shard.churn(300);
    let replica = shard.replica(0);
    assert!(replica.of_another_log && !replica.serving && says(&shard, 0, "ANOTHER LOG"));
    assert_eq!(replica.applied, Slot(0));
    assert!(shard.nodes[0].fs.snapshot() == before, "the only copy of the earlier log changed");
}

#[test]
fn a_damaged_replica_of_an_earlier_log_is_neither_wiped_nor_copied_over() {
    let harms: [fn(&MemFs); 5] = [
        |fs| fs.damage("pack-000", 100).unwrap(),
        |fs| fs.remove("pack-000").unwrap(),
        |fs| fs.remove("base").unwrap(),
        |fs| fs.damage_page("base", 0, PageFault::Unreadable).unwrap(),
        // Only the snapshots are left to say which log this was.
        |fs| {
            names(fs, "journal-").iter().for_each(|name| fs.remove(name).unwrap());
            fs.damage("base", 0).unwrap();
        },
    ];
    for harm in harms {
        for is_trimmed in [false, true] {
            let mut shard = with_checkpoint_and_journal();
            begin_again(&mut shard, is_trimmed);
            // Without a manifest, a journal that began at the first slot would be replayed.
            let fs = &shard.nodes[0].fs;
            fs.put_file(&names(fs, "journal-")[0], None);
            harm(fs);
            assert_stops_and_keeps_its_files(shard);
        }
    }
}

#[test]
fn the_journal_of_an_earlier_log_is_not_replayed_on_a_checkpoint_of_the_new_one() {
    let mut shard = with_checkpoint_and_journal();
    begin_again(&mut shard, true);
    let (mut files, newer) = (shard.nodes[0].fs.snapshot().0, shard.nodes[1].fs.snapshot().0);
    files.retain(|name, _| name.starts_with("journal-"));
    files.extend(newer.into_iter().filter(|(name, _)| !name.starts_with("journal-")));
    shard.nodes[0].fs.restore(Snapshot(files));
    assert_stops_and_keeps_its_files(shard);
}

#[test]
fn a_replica_with_an_unreadable_page_is_rebuilt_from_a_peer() {
    for prefix in ["base", "pack-", "image-", "journal-", "state-hash", "high-water"] {
        let mut shard = with_checkpoint_and_journal();
        shard.crash(0);
        let name = names(&shard.nodes[0].fs, prefix).pop().unwrap();
        shard.nodes[0].fs.damage_page(&name, 0, PageFault::Unreadable).unwrap();
        shard.start(0);
        shard.assert_catches_up(0);
    }
}

#[test]
fn a_read_error_that_passes_costs_nothing_even_if_it_strikes_every_replica() {
    let mut shard = with_checkpoint_and_journal();
    for index in 0..2 {
        shard.restart(index);
        shard.nodes[index].fs.fail_reads(u64::MAX);
    }
    shard.run_for(Duration::from_secs(20));
    assert!((0..2).all(|index| says(&shard, index, "damaged")));
    shard.nodes.iter().for_each(|node| node.fs.fail_reads(0));
    (0..2).for_each(|index| shard.assert_catches_up(index));
}

#[test]
fn a_disk_that_gave_a_read_error_is_loaded_once_more_before_it_is_wiped() {
    for is_trimmed in [false, true] {
        let mut shard = with_checkpoint_and_journal();
        shard.trimmed = if is_trimmed { shard.trimmed } else { Slot(0) };
        let manifest = shard.nodes[0].fs.read_file("base").unwrap();
        shard.restart(0);
        shard.nodes[0].fs.fail_reads(u64::MAX);
        shard.run_until(|shard| shard.count(0, Note::CheckpointsDamaged) > 0);
        shard.nodes[0].fs.fail_reads(0);
        shard.assert_catches_up(0);
        assert!(shard.nodes[0].fs.read_file("base").unwrap() == manifest);
    }
}

#[test]
fn a_source_with_an_unreadable_snapshot_stays_up_and_writes_it_to_a_new_file() {
    let mut shard = with_checkpoint_and_journal();
    shard.crash(0);
    shard.nodes[0].fs.wipe();
    shard.nodes[1].checkpoints = false;
    let old = shard.nodes[1].fs.open("pack-000").unwrap();
    shard.nodes[1].fs.damage_page("pack-000", 0, PageFault::Unreadable).unwrap();
    shard.start(0);
    shard.run_until(|shard| says(shard, 1, "damaged"));
    assert!(shard.replica(1).serving && shard.replica(1).durable == Slot(0));

    shard.nodes[1].checkpoints = true;
    shard.assert_catches_up(0);
    shard.churn(300);
    assert!(old.read_all().is_err(), "the bad file was used again");
    assert_eq!(shard.count(1, Note::DamagedFilesFound), 1);
}

#[test]
fn a_peer_whose_journal_is_damaged_repairs_it_once_and_then_offers_its_checkpoint() {
    let mut shard = Shard::new(2);
    (0..50).for_each(|key| shard.log.write(Op::Put { key: &[key], value: &[1; 2000] }));
    settle(&mut shard);
    shard.crash(0);
    shard.nodes[1].checkpoints = false;
    shard.churn(40);
    settle(&mut shard);
    let segments = names(&shard.nodes[1].fs, "journal-");
    shard.nodes[1].fs.damage(&segments[segments.len() - 2], 100).unwrap();
    shard.start(0);
    shard.run_until(|shard| says(shard, 1, "damaged"));
    assert!(shard.replica(1).durable < shard.log.end());

    let before = shard.count(1, Note::Checkpoints);
    shard.nodes[1].checkpoints = true;
    shard.assert_catches_up(0);
    assert_eq!(shard.count(1, Note::Checkpoints), before + 1);
}

#[test]
fn damage_to_any_file_of_a_running_replica_is_found_and_repaired_without_a_peer() {
    let harms: [fn(&MemFs, &str); 3] = [
        |fs, name| fs.damage(name, 70).unwrap(),
        |fs, name| fs.damage_page(name, 0, PageFault::Unreadable).unwrap(),
        |fs, name| fs.remove(name).unwrap(),
    ];
    for prefix in ["base", "pack-", "image-", "journal-"] {
        for harm in harms {
            let mut shard = Shard::new(1);
            shard.churn(200);
            settle(&mut shard);
            shard.log.write(Op::Put { key: b"only in the", value: b"journal" });
            settle(&mut shard);
            let fs = &shard.nodes[0].fs;
            harm(fs, &names(fs, prefix).pop().unwrap());
            let passes = shard.count(0, Note::CheckpointsVerified);
            shard.run_until(|shard| shard.count(0, Note::CheckpointsVerified) >= passes + 2);
            shard.restart(0);
            shard.assert_catches_up(0);
        }
    }
}

/// Two stopped replicas of a shard to which every partition has moved, with a log that has never
/// been trimmed. Only the first has the partitions, unless `both_import`.
fn after_a_move(both_import: bool) -> Shard {
    let (mut shard, source) = (Shard::new(2), NodeId(50));
    (0..2).for_each(|index| shard.crash(index));
    let first = Arc::make_mut(&mut shard.first);
    let [name, address, http] = ["source", "source:1", "source:2"].map(String::from);
    first.nodes.insert(source, Member { name, address, http, ..first.nodes[&NodeId(0)].clone() });
    (0..2).for_each(|id| first.nodes.get_mut(&NodeId(id)).unwrap().shard = Some(ShardId(1)));
    first.next_shard = ShardId(2);
    let mut next = first.clone();
    shard.log = Log::new(&shard.first);
    (0..20).for_each(|key| shard.log.write(Op::Put { key: &[key], value: &[1; 8] }));
    let mut target = next.placement.map.clone();
    (target.spread, next.epoch) = (vec![ShardId(1)], Epoch(1));
    (next.placement.target, next.since) = (Some(target), shard.log.end().next());
    shard.log.push(Body::Reconfigure(Arc::new(next.clone())));
    let round = |slots| Job::Run(Arc::new(Round { slots, ..Round::default() }));
    let begin = round((1..).map(Slot).zip(shard.log.values.clone()).collect());
    (next.placement, next.epoch) = (next.placement.finished(), Epoch(2));
    next.since = shard.log.end().next();
    shard.log.push(Body::Reconfigure(Arc::new(next)));
    let finish = round(vec![(shard.log.end(), shard.log.value(shard.log.end()))]);

    let begun = |id, fs| {
        let mut executor = Inline::<Store, _>::new(fs, setup(id, &shard.first, Tuning::tiny()));
        [Job::Load, begin.clone()].into_iter().for_each(|job| drop(executor.run(job).unwrap()));
        executor
    };
    let ask = |executor: &mut Inline<Store, MemFs>, task| {
        let events = executor.run(Job::Migration(task)).unwrap();
        let Some(Event::Migration(report)) = events.into_iter().last() else { unreachable!() };
        report
    };
    let mut source = begun(source, MemFs::new());
    for (id, node) in (0..).zip(&shard.nodes) {
        node.fs.wipe();
        let mut executor = begun(NodeId(id), node.fs.clone());
        while (id == 0 || both_import)
            && let Report::Needs(Some((_, wanted))) = ask(&mut executor, Task::Review)
            && let Report::Exported { chunk, .. } =
                ask(&mut source, Task::Export { id: Ticket::default(), wanted })
        {
            ask(&mut executor, Task::Import(chunk.unwrap().bytes));
        }
        executor.run(finish.clone()).unwrap();
        for _ in 0..100 {
            executor.save().unwrap();
            executor.checkpoint().unwrap();
        }
    }
    shard
}

#[test]
fn a_damaged_replica_keeps_partitions_that_were_moved_to_it_until_a_peer_has_them() {
    for (prefix, has_peer_imported) in [("pack-", false), ("pack-", true), ("base", true)] {
        let mut shard = after_a_move(has_peer_imported);
        let fs = shard.nodes[0].fs.clone();
        fs.damage(&names(&fs, prefix)[0], 100).unwrap();
        let bundles = names(&fs, "pack-");
        shard.start(0);
        let last = shard.log.value(shard.log.end()).membership().unwrap().clone();
        shard.change_membership(0, |it| it.clone_from(&last));
        shard.run_for(Duration::from_secs(2));
        assert_eq!(names(&fs, "pack-"), bundles, "the log cannot bring them back");
        assert!(says(&shard, 0, "moved to its shard"));

        shard.start(1);
        shard.run_for(Duration::from_secs(5));
        assert_eq!(shard.replica(0).is_damaged, !has_peer_imported, "{prefix}");
    }
}

#[test]
fn a_damaged_replica_of_a_shard_that_has_been_emptied_again_is_mended_beside_a_sound_peer() {
    let mut shard = after_a_move(true);
    let mut next = Membership::clone(shard.log.value(shard.log.end()).membership().unwrap());
    next.placement.target = Some(shard.first.placement.map.clone());
    for placement in [next.placement.clone(), next.placement.finished()] {
        (next.placement, next.since) = (placement, shard.log.end().next());
        next.epoch.0 += 1;
        shard.log.push(Body::Reconfigure(Arc::new(next.clone())));
    }
    assert!(next.placement.is_vacant(ShardId(1)));
    let setup = setup(NodeId(1), &shard.first, Tuning::tiny());
    let mut peer = Inline::<Store, _>::new(shard.nodes[1].fs.clone(), setup);
    let slots = (1..).map(Slot).zip(shard.log.values.clone()).skip(shard.log.values.len() - 2);
    peer.run(Job::Load).unwrap();
    peer.run(Job::Run(Arc::new(Round { slots: slots.collect(), ..Round::default() }))).unwrap();
    for _ in 0..100 {
        peer.save().unwrap();
        peer.checkpoint().unwrap();
    }
    let files = damage_a_bundle(&shard);
    start_after_the_move(&mut shard, 0);
    assert_keeps(&mut shard, &files);

    start_after_the_move(&mut shard, 1);
    shard.run_until(|shard| shard.replica(0).applied > Slot(0));
}

/// Starts a replica of [`after_a_move`], and tells it of the last membership.
fn start_after_the_move(shard: &mut Shard, index: usize) {
    shard.start(index);
    let last = shard.log.value(shard.log.end()).membership().unwrap().clone();
    shard.change_membership(index, |it| it.clone_from(&last));
}

/// Damages a bundle of the first replica, which is down, and returns all its files.
fn damage_a_bundle(shard: &Shard) -> Snapshot {
    let fs = &shard.nodes[0].fs;
    fs.damage(&names(fs, "pack-")[0], 100).unwrap();
    fs.snapshot()
}

#[track_caller]
fn assert_keeps(shard: &mut Shard, files: &Snapshot) {
    shard.run_for(Duration::from_secs(10));
    let now = shard.nodes[0].fs.snapshot();
    assert!(now.0 == files.0, "it has {:?}, and had {:?}", now.0.keys(), files.0.keys());
}

/// As [`after_a_move`], but the second replica is up, and was cut off before the last slots. The last
/// two begin and end the move.
fn with_a_peer_that_has_missed(slots: usize) -> Shard {
    let mut shard = after_a_move(false);
    let missed = shard.log.values.split_off(shard.log.values.len() - slots);
    shard.nodes[1].fs.wipe();
    shard.start(1);
    shard.run_until(|shard| shard.replica(1).serving);
    shard.nodes[1].is_cut_off = true;
    shard.log.values.extend(missed);
    shard
}

#[test]
fn a_peer_that_has_not_applied_a_move_is_no_copy_of_what_was_moved() {
    for slots_missed in [1, 2] {
        let mut shard = with_a_peer_that_has_missed(slots_missed);
        let files = damage_a_bundle(&shard);
        start_after_the_move(&mut shard, 0);
        assert_keeps(&mut shard, &files);
    }
}

#[test]
fn snapshots_that_have_lost_their_manifest_wait_for_a_peer_that_has_what_was_moved() {
    let mut shard = with_a_peer_that_has_missed(2);
    shard.trimmed = Slot(1);
    let fs = shard.nodes[0].fs.clone();
    names(&fs, "journal-").iter().for_each(|name| fs.put_file(name, None));
    fs.put_file("base", None);
    let files = fs.snapshot();
    start_after_the_move(&mut shard, 0);
    assert_keeps(&mut shard, &files);
}

#[test]
fn a_peer_is_a_copy_of_what_was_moved_only_once_it_has_saved_that() {
    let mut shard = after_a_move(false);
    shard.nodes[1].checkpoints = false;
    (0..2).for_each(|index| start_after_the_move(&mut shard, index));
    shard.run_until(|shard| shard.replica(1).serving);
    shard.crash(0);

    let files = damage_a_bundle(&shard);
    start_after_the_move(&mut shard, 0);
    assert_keeps(&mut shard, &files);
    shard.nodes[1].checkpoints = true;
    shard.run_until(|shard| !shard.replica(0).is_damaged);
}

#[test]
fn a_peer_that_does_not_know_that_it_is_behind_the_trimmed_log_is_no_copy() {
    // With few slots the peer would offer its journal, and with many its checkpoint.
    for slots_in_common in [3, 300] {
        let mut shard = Shard::new(2);
        shard.churn(slots_in_common);
        shard.run_for(Duration::from_secs(1));
        shard.nodes[1].is_cut_off = true;
        shard.churn(300);
        shard.run_until(|shard| shard.replica(0).durable == shard.log.end());
        shard.trimmed = shard.log.end();
        shard.crash(0);

        let files = damage_a_bundle(&shard);
        shard.start(0);
        assert_keeps(&mut shard, &files);
    }
}

#[test]
fn a_peer_that_is_behind_is_no_copy_though_the_log_passes_it_only_later() {
    let mut shard = Shard::new(2);
    shard.churn(300);
    settle(&mut shard);
    shard.nodes[1].is_cut_off = true;
    shard.churn(300);
    shard.run_until(|shard| shard.replica(0).durable == shard.log.end());
    shard.crash(0);

    let files = damage_a_bundle(&shard);
    shard.nodes[1].stalled = true;
    shard.start(0);
    shard.run_until(|shard| says(shard, 0, "trimmed past"));
    (shard.trimmed, shard.nodes[1].stalled) = (shard.log.end(), false);
    assert_keeps(&mut shard, &files);
}

#[test]
fn the_rest_of_a_damaged_journal_is_not_given_up_for_a_peer_that_is_behind_the_trimmed_log() {
    let mut shard = Shard::new(2);
    shard.nodes.iter_mut().for_each(|node| node.checkpoints = false);
    shard.churn(100);
    shard.run_for(Duration::from_secs(1));
    shard.nodes[1].is_cut_off = true;
    shard.churn(100);
    shard.run_until(|shard| shard.replica(0).durable == shard.log.end());
    shard.trimmed = shard.log.end();
    shard.crash(0);

    let fs = shard.nodes[0].fs.clone();
    let segments = names(&fs, "journal-");
    fs.put_file(&segments[2], None);
    shard.start(0);
    shard.run_for(Duration::from_secs(10));
    assert!(shard.replica(0).is_cut_short);
    let left = names(&fs, "journal-");
    assert!(segments[3..].iter().all(|name| left.contains(name)), "{left:?} of {segments:?}");
}

#[test]
fn a_manifest_from_before_a_move_does_not_let_the_log_replace_the_moved_partitions() {
    let mut shard = after_a_move(false);
    let early = MemFs::new();
    let setup = setup(NodeId(0), &shard.first, Tuning::tiny());
    let mut executor = Inline::<Store, _>::new(early.clone(), setup);
    let mut genesis = Summing::new(Vec::new());
    genesis.write_all(&codec::encode(&GlobalState::genesis(&shard.first))).unwrap();
    executor.run(Job::Migration(Task::StartFrom(genesis.seal().into()))).unwrap();
    let fs = shard.nodes[0].fs.clone();
    fs.put_file("base", Some(early.snapshot().0["base"].clone()));
    fs.damage(&names(&fs, "pack-")[0], 100).unwrap();
    let bundles = names(&fs, "pack-");

    shard.start(0);
    let last = shard.log.value(shard.log.end()).membership().unwrap().clone();
    shard.change_membership(0, |it| it.clone_from(&last));
    shard.run_for(Duration::from_secs(2));
    assert_eq!(names(&fs, "pack-"), bundles, "the log cannot bring them back");
    assert!(says(&shard, 0, "moved to its shard"));
}

#[test]
fn the_log_rebuilds_the_only_replica_of_a_shard_to_which_nothing_has_moved() {
    for is_trimmed_meanwhile in [false, true] {
        let mut shard = Shard::new(1);
        shard.churn(100);
        let (epoch, since, next_shard) = (Epoch(1), shard.log.end().next(), ShardId(2));
        let next = Membership { epoch, since, next_shard, ..Membership::clone(&shard.first) };
        shard.log.push(Body::Reconfigure(Arc::new(next.clone())));
        shard.run_for(Duration::from_secs(1));
        shard.crash(0);
        let fs = shard.nodes[0].fs.clone();
        fs.damage("base", 100).unwrap();

        shard.start(0);
        shard.change_membership(0, |it| it.clone_from(&next));
        if is_trimmed_meanwhile {
            shard.run_until(|shard| shard.count(0, Note::SlotsFetched) > 0);
            shard.trimmed = Slot(1);
        }
        shard.run_for(Duration::from_secs(2));
        let replica = shard.replica(0);
        assert_eq!(replica.is_damaged, is_trimmed_meanwhile);
        assert_eq!(replica.applied == since, !is_trimmed_meanwhile);
    }
}
