//! A restored replica cannot be told from one that never stopped.

use std::collections::BTreeMap;

use gridlog_execution::{CommonState, Image, Lane, Output, lane_of};
use gridlog_protocol::{PartitionId, ShardId, Slot, StateMachine, codec};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, Write, lanes, one, records, replies, two};
use crate::probe::Probe;
use crate::workload::{SLOTS, Service, play};

/// What a replica of one shard has on disk.
#[derive(Default)]
struct Disk {
    common: Vec<u8>,
    images: BTreeMap<PartitionId, Vec<u8>>,
}

impl Disk {
    fn save_images<S: StateMachine>(&mut self, lanes: &[Lane<S>], mut pick: impl FnMut() -> bool) {
        let since =
            codec::decode(&self.common).map_or(Slot(0), |common: CommonState| common.slot());
        for lane in lanes {
            for id in lane.changed_since(since).into_iter().filter(|_| pick()) {
                let mut bytes = Vec::new();
                lane.image(id).unwrap().write_to(&mut bytes).unwrap();
                self.images.insert(id, bytes);
            }
        }
    }

    fn save<S: StateMachine>(&mut self, lanes: &[Lane<S>]) {
        self.save_images(lanes, || true);
        self.common = codec::encode(lanes[0].common());
    }

    fn load<S: StateMachine>(&self, count: usize) -> Vec<Lane<S>> {
        let mut lanes = lanes(ShardId(0), count, &codec::decode(&self.common).unwrap());
        for (&id, bytes) in &self.images {
            let mut rest = bytes.as_slice();
            lanes[lane_of(id, count)].install(Image::read_from(&mut rest).unwrap());
            assert!(rest.is_empty());
        }
        lanes
    }
}

fn staggered_images_restore_exactly<S: Service>() {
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
                disk.save_images(&cluster.lanes, || rng.random_bool(0.01));
            }
        });

        let (mut restored, mut out) = (disk.load::<S>(3), Output::default());
        for slot in restored[0].common().slot().0 + 1..=cluster.slot().0 {
            let value = &cluster.log[slot as usize - 1];
            restored.iter_mut().for_each(|lane| lane.apply(Slot(slot), value, &mut out));
            let parts: Vec<u64> = out.take_marks().iter().map(|mark| mark.state).collect();
            if parts.len() == restored.len() {
                let sum = parts.into_iter().fold(0, u64::wrapping_add);
                assert_eq!(sum, cluster.marks[&Slot(slot)], "seed {seed}");
            }
        }

        let answers = replies(&mut out);
        assert!(answers.len() > 500);
        for (tag, reply) in answers {
            assert_eq!(reply, cluster.replies[&tag], "seed {seed}");
        }
        let digests: BTreeMap<_, _> = restored.iter().flat_map(Lane::digests).collect();
        assert_eq!(digests, cluster.digests(), "seed {seed}");
        assert_eq!(restored[0].common(), cluster.lanes[1].common());
        assert!(restored.iter().all(|lane| lane.unconfirmed_halves().is_empty()));
    }
}

#[test]
fn keys_restored_from_staggered_images_match_an_uninterrupted_run() {
    staggered_images_restore_exactly::<gridlog_kv::Store>();
}

#[test]
fn volumes_restored_from_staggered_images_match_an_uninterrupted_run() {
    staggered_images_restore_exactly::<gridlog_metadata::Namespace>();
}

#[test]
fn halves_that_were_never_logged_are_offered_again_after_a_restore() {
    let (mut cluster, mut disk) = (Cluster::<Probe>::new(1, 1), Disk::default());
    let client = cluster.open();
    let tag = cluster.write(&Write::new(client, 1, two(1, 2)));
    cluster.halves.clear();
    disk.save(&cluster.lanes);

    cluster.lanes = disk.load(2);
    cluster.halves = cluster.lanes.iter().flat_map(|l| records(l.unconfirmed_halves())).collect();
    cluster.settle();
    assert_eq!((cluster.seen(tag).runs, cluster.runs(2)), (1, 1));
}

#[test]
fn a_read_of_an_image_that_is_ahead_has_the_images_time() {
    let (mut cluster, mut disk) = (Cluster::<Probe>::new(1, 1), Disk::default());
    let client = cluster.open();
    disk.save(&cluster.lanes);
    cluster.add(&Write::new(client, 1, one(1)));
    cluster.tick(700);
    disk.save_images(&cluster.lanes, || true);

    cluster.lanes = disk.load(1);
    let tag = cluster.read_at(Slot(1), PartitionId(1), &[]);
    assert_eq!((cluster.seen(tag).runs, cluster.seen(tag).log_ms), (1, 700));
}

#[test]
fn a_replay_answers_nobody_but_keeps_its_halves() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    let mut lane = lanes::<Probe>(ShardId(0), 1, cluster.lanes[0].common()).remove(0);
    let client = cluster.open();
    cluster.write(&Write::new(client, 1, one(1)));
    cluster.write(&Write::new(client, 2, two(1, 2)));

    let mut out = Output::default();
    (1..).zip(&cluster.log).for_each(|(slot, value)| lane.replay(Slot(slot), value, &mut out));
    assert!(out.take_replies().is_empty() && out.take_halves().is_empty());
    assert_eq!(records(lane.unconfirmed_halves()), cluster.halves);
}

#[test]
fn a_truncated_image_is_an_error() {
    let (mut cluster, mut disk) = (Cluster::<gridlog_kv::Store>::new(1, 1), Disk::default());
    play(&mut cluster, 0, |_| {});
    disk.save(&cluster.lanes);
    for image in disk.images.values() {
        for length in 0..image.len() {
            assert!(Image::<gridlog_kv::Store>::read_from(&mut &image[..length]).is_err());
        }
    }
}
