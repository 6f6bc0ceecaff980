//! A restored replica cannot be told from one that never stopped.

use std::collections::BTreeMap;

use gridlog_execution::{GlobalState, Lane, Output, Snapshot, lane_of};
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::{PartitionId, Route, ShardId, Slot, StateMachine, codec};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, Write, lanes, late, one, replies, two};
use crate::probe::Probe;
use crate::workload::{SLOTS, Service, play};

/// What a replica of one shard has on disk.
#[derive(Default)]
struct Disk {
    global: Vec<u8>,
    snapshots: BTreeMap<PartitionId, Vec<u8>>,
}

impl Disk {
    fn save_snapshots<S: StateMachine>(
        &mut self,
        lanes: &[Lane<S>],
        mut pick: impl FnMut() -> bool,
    ) {
        let since =
            codec::decode(&self.global).map_or(Slot(0), |global: GlobalState| global.slot());
        for lane in lanes {
            for id in lane.changed_since(since).into_iter().filter(|_| pick()) {
                let mut bytes = Vec::new();
                lane.snapshot(id).unwrap().write_to(&mut bytes).unwrap();
                self.snapshots.insert(id, bytes);
            }
        }
    }

    fn save<S: StateMachine>(&mut self, lanes: &[Lane<S>]) {
        self.save_snapshots(lanes, || true);
        self.global = codec::encode(lanes[0].global());
    }

    fn load<S: StateMachine>(&self, count: usize) -> Vec<Lane<S>> {
        let mut lanes = lanes(ShardId(0), count, &codec::decode(&self.global).unwrap());
        for (&id, bytes) in &self.snapshots {
            let mut rest = bytes.as_slice();
            lanes[lane_of(id, count)].install(Snapshot::read_from(&mut rest).unwrap());
            assert!(rest.is_empty());
        }
        lanes
    }
}

fn staggered_snapshots_restore_exactly<S: Service>() {
    for seed in 0..24 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut cluster, mut disk) = (Cluster::<S>::new(1, 2), Disk::default());
        let last_whole = rng.random_range(20..SLOTS / 2);
        let mut turn = 0;
        play(&mut cluster, seed, |cluster| {
            turn += 1;
            if turn == last_whole / 2 || turn == last_whole {
                disk.save(&cluster.lanes);
            } else if (last_whole..last_whole + 100).contains(&turn) {
                disk.save_snapshots(&cluster.lanes, || rng.random_bool(0.01));
            }
        });

        let (mut restored, mut out) = (disk.load::<S>(3), Output::default());
        for slot in restored[0].global().slot().0 + 1..=cluster.slot().0 {
            let value = &cluster.log[slot as usize - 1];
            restored
                .iter_mut()
                .for_each(|lane| lane.apply(&[(Slot(slot), value.clone())], &mut out));
            let parts = out.take_state_hashes();
            if parts.len() == restored.len() {
                let sum =
                    |of: fn(&StateHash) -> u64| parts.iter().map(of).fold(0, u64::wrapping_add);
                assert_eq!(sum(|it| it.state), cluster.state_hashes[&Slot(slot)], "seed {seed}");
                assert_eq!(sum(|it| it.log), cluster.log_hashes[&Slot(slot)], "seed {seed}");
            }
        }

        let answers = replies(&mut out);
        assert!(answers.len() > 500);
        for (tag, reply) in answers {
            assert_eq!(reply, cluster.replies[&tag], "seed {seed}");
        }
        let digests: BTreeMap<_, _> = restored.iter().flat_map(Lane::digests).collect();
        assert_eq!(digests, cluster.digests(), "seed {seed}");
        assert_eq!(restored[0].global(), cluster.lanes[1].global());
        assert!(late(&restored).is_empty());
    }
}

#[test]
fn keys_restored_from_staggered_snapshots_match_an_uninterrupted_run() {
    staggered_snapshots_restore_exactly::<gridlog_kv::Store>();
}

#[test]
fn volumes_restored_from_staggered_snapshots_match_an_uninterrupted_run() {
    staggered_snapshots_restore_exactly::<gridlog_metadata::Namespace>();
}

#[test]
fn votes_that_were_never_logged_are_offered_again_after_a_restore() {
    let (mut cluster, mut disk) = (Cluster::<Probe>::new(1, 1), Disk::default());
    let client = cluster.open();
    let tag = cluster.write(&Write::new(client, 1, two(1, 2)));
    cluster.votes.clear();
    disk.save(&cluster.lanes);

    cluster.lanes = disk.load(2);
    cluster.votes = cluster.late();
    cluster.settle();
    assert_eq!((cluster.seen(tag).runs, cluster.runs(2)), (1, 1));
}

#[test]
fn a_read_of_a_snapshot_that_is_ahead_has_the_snapshots_time() {
    let (mut cluster, mut disk) = (Cluster::<Probe>::new(1, 1), Disk::default());
    let client = cluster.open();
    disk.save(&cluster.lanes);
    cluster.add(&Write::new(client, 1, one(1)));
    cluster.tick(700);
    disk.save_snapshots(&cluster.lanes, || true);

    cluster.lanes = disk.load(1);
    let tag = cluster.read_at(Slot(1), PartitionId(1), &[]);
    assert_eq!((cluster.seen(tag).runs, cluster.seen(tag).log_ms), (1, 700));
}

#[test]
fn a_replay_answers_nobody_but_keeps_its_votes() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    let mut lane = lanes::<Probe>(ShardId(0), 1, cluster.lanes[0].global()).remove(0);
    let client = cluster.open();
    cluster.write(&Write::new(client, 1, one(1)));
    cluster.write(&Write::new(client, 2, two(1, 2)));

    let mut out = Output::default();
    lane.replay(&(1..).map(Slot).zip(cluster.log.clone()).collect::<Vec<_>>(), &mut out);
    assert!(out.take_replies().is_empty() && out.take_submissions().is_empty());
    assert_eq!(late(&[lane]), cluster.votes);
}

#[test]
fn a_truncated_snapshot_is_an_error() {
    let (mut cluster, mut disk) = (Cluster::<gridlog_kv::Store>::new(1, 1), Disk::default());
    play(&mut cluster, 0, |_| {});
    disk.save(&cluster.lanes);
    for snapshot in disk.snapshots.values() {
        for length in 0..snapshot.len() {
            assert!(Snapshot::<gridlog_kv::Store>::read_from(&mut &snapshot[..length]).is_err());
        }
    }
}

/// The hashes of a replica that has run one write, and then takes its partition from a replica that
/// was given `other` writes in that slot.
fn hashes_after_taking_from(other: &[(u64, Route)]) -> (u64, u64) {
    let run = |writes: &[(u64, Route)]| {
        let mut cluster = Cluster::<Probe>::new(1, 1);
        let client = cluster.open();
        for (seq, route) in writes {
            cluster.add(&Write::new(client, *seq, route.clone()));
        }
        cluster.tick(0);
        cluster
    };
    let mut cluster = run(&[(1, one(1))]);
    cluster.lanes[0].install(run(other).lanes[0].snapshot(PartitionId(1)).unwrap());
    cluster.tick(1000);
    (cluster.state_hashes[&cluster.slot()], cluster.log_hashes[&cluster.slot()])
}

#[test]
fn replicas_that_differ_only_in_a_stored_result_or_a_lock_queue_have_different_hashes() {
    let right = hashes_after_taking_from(&[(1, one(1))]);
    let other_result = hashes_after_taking_from(&[(2, one(1))]);
    let other_queue = hashes_after_taking_from(&[(1, one(1)), (2, two(1, 2))]);
    assert_eq!([other_result.0, other_queue.0], [right.0; 2], "their state machines are equal");
    assert_eq!([other_result, other_queue].map(|it| it == right), [false; 2]);
}
