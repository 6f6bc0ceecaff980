//! Placement, positions and records that make no sense.

use std::sync::Arc;

use gridlog_execution::{CommonState, Lane, Output, lane_of};
use gridlog_kv::Store;
use gridlog_protocol::frontend::Refusal;
use gridlog_protocol::value::{Body, Common, Value};
use gridlog_protocol::{Epoch, Membership, NodeId, PartitionId, ShardId, Slot};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, Write, lanes, membership, one, stamp, two};
use crate::probe::Probe;
use crate::workload::play;

#[test]
fn common_records_take_their_positions_before_the_slices() {
    let mut cluster = Cluster::<Probe>::new(3, 1);
    let client = cluster.open();
    let tags = [(1, one(1)), (2, two(4, 5)), (3, one(2))]
        .map(|(seq, route)| cluster.add(&Write::new(client, seq, route)));
    cluster.tick(0);
    cluster.settle();
    assert_eq!(client.0, 1);
    assert_eq!(tags.map(|tag| cluster.seen(tag).at.unwrap().position.0), [3, 2, 4]);
}

#[test]
fn a_request_routed_by_an_old_placement_leaves_no_trace() {
    let mut cluster = Cluster::<Probe>::new(2, 2);
    let client = cluster.open();
    let mut next = Membership { epoch: Epoch(1), ..membership(2) };
    next.placement.pinned.insert(PartitionId(1), ShardId(0));
    let body = Body::Reconfigure(Arc::new(next.clone()));
    cluster.apply(Value { stamp: stamp(1, None), body });

    let stale = [cluster.write(&Write::new(client, 1, one(1))), cluster.read(1)];
    assert_eq!(stale.map(|tag| cluster.refusal(tag)), [Some(Refusal::Again); 2]);
    assert!(cluster.lanes.iter().all(|lane| lane.changed_since(Slot(0)).is_empty()));

    cluster.membership = next;
    let retry = cluster.write(&Write::new(client, 1, one(1)));
    assert_eq!((cluster.seen(retry).runs, cluster.lanes[0].common().epoch()), (1, Epoch(1)));
}

#[test]
fn only_the_named_replica_answers() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    let mut other = lanes::<Probe>(ShardId(0), 1, cluster.lanes[0].common()).remove(0);
    let client = cluster.open();
    cluster.write(&Write::new(client, 1, one(1)));
    let Body::Batches(batches) = &mut cluster.log[1].body else { unreachable!() };
    batches[0].slices[0].responder = NodeId(50);

    let mut out = Output::default();
    other.replay(Slot(1), &cluster.log[0], &mut out);
    other.apply(Slot(2), &cluster.log[1], &mut out);
    assert!(out.take_replies().is_empty());
    assert_eq!(other.digest(), cluster.lanes[0].digest());
}

#[test]
fn a_shard_that_is_short_of_memory_tells_only_its_own_commands() {
    let mut cluster = Cluster::<Probe>::new(2, 1);
    let client = cluster.open();
    cluster.add_common(Common::Room { shard: ShardId(1), may_grow: false });
    let tags = [1, 2].map(|seq| cluster.write(&Write::new(client, seq, one(seq as u16))));
    assert_eq!(tags.map(|tag| cluster.seen(tag).at.unwrap().may_grow), [false, true]);
}

#[test]
fn reading_a_partition_does_not_create_it() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    assert_eq!(cluster.runs(9), 0);
    assert!(cluster.lanes[0].image(PartitionId(9)).is_none());
}

#[test]
fn the_log_digest_covers_a_shards_own_slices_and_no_others() {
    let mut cluster = Cluster::<Store>::new(2, 1);
    play(&mut cluster, 0, |_| {});
    let digest_with = |slices_of| {
        let genesis = CommonState::genesis(&cluster.membership);
        let mut lane = lanes::<Store>(ShardId(0), 1, &genesis).remove(0);
        for (slot, value) in (1..).zip(&cluster.log) {
            lane.replay(Slot(slot), &value.for_shard(slices_of), &mut Output::default());
        }
        lane.common().log_digest()
    };
    assert_eq!(digest_with(ShardId(0)), cluster.lanes[0].common().log_digest());
    assert_ne!(digest_with(ShardId(1)), cluster.lanes[0].common().log_digest());
}

#[test]
fn a_shards_partitions_reach_all_of_its_lanes() {
    for (shards, count) in [(1, 8), (2, 2), (4, 4), (8, 4), (16, 8), (3, 3)] {
        let mut loads = vec![0; count];
        (0..400).for_each(|n| loads[lane_of(PartitionId(n * shards), count)] += 1);
        assert!(loads.iter().all(|&load| load < 440 / count), "{shards} shards: {loads:?}");
    }
}

#[test]
fn garbled_records_are_passed_over_alike_by_any_number_of_lanes() {
    let mut source = Cluster::<Store>::new(1, 1);
    play(&mut source, 0, |_| {});
    for seed in 0..50 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let genesis = CommonState::genesis(&source.membership);
        let mut replicas = [1, 3].map(|count| lanes::<Store>(ShardId(0), count, &genesis));
        for (slot, value) in (1..).zip(&source.log) {
            let value = if slot > 4 { garble(value, rng) } else { value.clone() };
            for lane in replicas.iter_mut().flatten() {
                lane.apply(Slot(slot), &value, &mut Output::default());
                lane.read(Slot(slot), &value.batches()[0].common, &mut Output::default());
            }
        }
        let digests =
            replicas.map(|lanes| lanes.iter().map(Lane::digest).fold(0, u64::wrapping_add));
        assert!(digests[0] == digests[1] && digests[0] != 0, "seed {seed}");
    }
}

fn garble(value: &Value, rng: &mut StdRng) -> Value {
    let mut batch = value.batches()[0].clone();
    if rng.random_bool(0.05) {
        (batch.width, batch.common_width) = (rng.random_range(0..9), rng.random_range(0..9));
    }
    let slices = batch.slices.iter_mut().map(|slice| &mut slice.commands);
    for records in slices.chain([&mut batch.common]) {
        let maybe_flip = |&byte: &u8| if rng.random_bool(0.005) { rng.random() } else { byte };
        *records = records.iter().map(maybe_flip).collect();
    }
    Value { stamp: value.stamp, body: Body::Batches(vec![batch]) }
}
