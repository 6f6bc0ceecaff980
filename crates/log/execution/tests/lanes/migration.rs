//! Partition 1 on its way from shard 1 to shard 0. Each shard has one lane, unless a test says so.

use std::sync::Arc;

use gridlog_execution::{MemoryBudget, Snapshot, lane_of};
use gridlog_protocol::memory::{MemoryReport, Restriction};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::value::{Body, Broadcast, Value};
use gridlog_protocol::{ClientId, Growth, PartitionId, Placement, ShardId, codec};

use crate::harness::{Cluster, Reply, Write, one, replica_of, stamp, two};
use crate::probe::Probe;

const MOVING: PartitionId = PartitionId(1);

fn place(cluster: &mut Cluster<Probe>, placement: Placement) {
    cluster.membership.epoch.0 += 1;
    cluster.membership.placement = placement;
    let body = Body::Reconfigure(Arc::new(cluster.membership.clone()));
    cluster.apply(Value { stamp: stamp(1, None), body });
}

/// The partition has run one write, and the move has begun.
fn begun() -> (Cluster<Probe>, ClientId) {
    let mut cluster = Cluster::new(2, 1);
    let client = cluster.open();
    cluster.write(&Write::new(client, 1, one(1)));
    let mut placement = cluster.membership.placement.clone();
    placement.target.insert(placement.map.clone()).put(MOVING, ShardId(0));
    place(&mut cluster, placement);
    (cluster, client)
}

fn finish(cluster: &mut Cluster<Probe>) {
    let placement = cluster.membership.placement.finished();
    place(cluster, placement);
}

fn snapshot(cluster: &Cluster<Probe>) -> Snapshot<Probe> {
    cluster.lanes[1].snapshot(MOVING).unwrap()
}

fn admit(cluster: &mut Cluster<Probe>, snapshot: Snapshot<Probe>) {
    let lane = &mut cluster.lanes[0];
    assert!(lane.can_admit(snapshot.slot(), snapshot.slot()));
    let pending = lane.pending().unwrap().0.clone();
    lane.admit(snapshot);
    lane.admit_rest(&pending);
}

#[test]
fn writes_before_during_and_after_the_copy_run_once_however_they_are_retried() {
    let (mut cluster, client) = begun();
    cluster.write(&Write::new(client, 2, one(1)));
    let snapshot = snapshot(&cluster);
    cluster.write(&Write::new(client, 3, one(1)));
    admit(&mut cluster, snapshot);
    cluster.write(&Write::new(client, 4, one(1)));
    let digests = cluster.digests();
    assert_eq!(cluster.lanes[0].digest(), 0, "a follower's mark leaves the partition out");
    finish(&mut cluster);

    assert_eq!((cluster.digests(), cluster.lanes[1].digest()), (digests, 0));
    let retries = [1, 2, 3, 4, 5].map(|seq| cluster.write(&Write::new(client, seq, one(1))));
    assert_eq!(retries.map(|tag| cluster.seen(tag).runs), [1, 2, 3, 4, 5]);
    assert_eq!((cluster.runs(1), cluster.lanes[1].take_departed().len()), (5, 1));
}

#[test]
fn bulk_writes_to_a_moving_partition_are_held_back_alike_on_both_shards() {
    for shard in [ShardId(0), ShardId(1)] {
        let (mut cluster, client) = begun();
        let (replica, limit_bytes, restriction) = (replica_of(shard), 16 << 20, Restriction::None);
        let report = MemoryReport { shard, replica, measured_ms: 0, limit_bytes, restriction };
        cluster.add_broadcast(Broadcast::Memory(&codec::encode(&report)));
        let copy = snapshot(&cluster);
        let bulk = |seq| Write { bytes: vec![0; 128 << 10], ..Write::new(client, seq, one(1)) };
        let tags: Vec<_> = (2..102).map(|seq| cluster.write(&bulk(seq))).collect();
        let held_back = tags.iter().filter(|&&tag| cluster.refusal(tag) == Some(Refusal::Again));
        assert_eq!(held_back.count(), 68, "4 MiB may run");

        let small = cluster.write(&Write::new(client, 102, one(1)));
        cluster.tick(0);
        cluster.tick(200);
        let again = cluster.write(&bulk(101));
        assert_eq!([small, again].map(|tag| cluster.seen(tag).runs), [34, 35]);

        admit(&mut cluster, copy);
        let digests = cluster.digests();
        finish(&mut cluster);
        assert_eq!((cluster.digests(), cluster.runs(1)), (digests, 35));
    }
}

#[test]
fn the_new_shard_can_stop_a_moving_partition_alike_on_both_shards() {
    let (mut cluster, client) = begun();
    let copy = snapshot(&cluster);
    admit(&mut cluster, copy);
    let (shard, usage) = (ShardId(0), cluster.lanes[0].measure().usage);
    // The partition is too large for a shard that has this little left of its limit and grace.
    let limit_bytes = usage.state_bytes / 3 + 8;
    let restriction = usage.restriction(limit_bytes, &Restriction::None);
    assert!(restriction.stops(MOVING) && restriction != Restriction::All, "{usage:?}");
    let replica = replica_of(shard);
    let report = MemoryReport { shard, replica, measured_ms: 0, limit_bytes, restriction };
    cluster.add_broadcast(Broadcast::Memory(&codec::encode(&report)));

    let tag = cluster.write(&Write::new(client, 2, one(1)));
    assert_eq!(cluster.seen(tag).at.unwrap().growth, Growth::Stopped);
    let digests = cluster.digests();
    finish(&mut cluster);
    assert_eq!(cluster.digests(), digests);
}

#[test]
fn a_write_that_only_the_old_shard_was_sent_does_not_run() {
    let (mut cluster, client) = begun();
    cluster.membership.placement.target = None;
    let stale = cluster.write(&Write::new(client, 2, one(1)));
    assert_eq!((cluster.refusal(stale), cluster.runs(1)), (Some(Refusal::Again), 1));
}

#[test]
fn a_command_that_is_queued_as_the_move_ends_commits_on_the_new_shard() {
    let (mut cluster, client) = begun();
    let snapshot = snapshot(&cluster);
    let transaction = Write::new(client, 2, two(1, 3));
    let first = cluster.write(&transaction);
    admit(&mut cluster, snapshot);
    cluster.votes.clear();
    finish(&mut cluster);
    assert_eq!(cluster.replies.remove(&first), Some(Reply::Refused(Refusal::Again)));

    cluster.votes = cluster.late();
    cluster.settle();
    let retry = cluster.write(&transaction);
    cluster.settle();
    assert_eq!((cluster.seen(retry).runs, cluster.runs(1), cluster.runs(3)), (2, 2, 1));
}

#[test]
fn a_replica_that_the_move_left_behind_neither_answers_nor_hashes_until_it_has_the_partition() {
    let (mut cluster, client) = begun();
    let snapshot = snapshot(&cluster);
    finish(&mut cluster);
    let requests = [cluster.write(&Write::new(client, 2, one(1))), cluster.read(1)];
    assert_eq!(requests.map(|tag| cluster.refusal(tag)), [Some(Refusal::Again); 2]);
    cluster.write(&Write::new(client, 3, one(2)));
    cluster.tick(1000);
    assert_eq!(cluster.state_hashes[&cluster.slot()], 0, "only the empty shard may take a mark");

    admit(&mut cluster, snapshot);
    assert_eq!(cluster.runs(1), 2);
}

#[test]
fn a_backlog_that_outgrows_its_limit_calls_for_a_later_snapshot() {
    let (mut cluster, client) = begun();
    let follower = cluster.lanes.remove(0).with_backlog_limit(MemoryBudget::new(0));
    cluster.lanes.insert(0, follower);
    let early = snapshot(&cluster).slot();
    cluster.write(&Write::new(client, 2, one(1)));
    assert!(!cluster.lanes[0].can_admit(early, early));

    let later = snapshot(&cluster);
    admit(&mut cluster, later);
    finish(&mut cluster);
    assert_eq!(cluster.runs(1), 2);
}

#[test]
fn the_backlogs_of_all_lanes_share_one_limit_and_any_one_may_take_most_of_it() {
    const LIMIT_BYTES: u64 = 1000;
    let mut cluster = Cluster::<Probe>::new(2, 2);
    let budget = MemoryBudget::new(LIMIT_BYTES as usize);
    let lanes = std::mem::take(&mut cluster.lanes).into_iter();
    cluster.lanes = lanes.map(|lane| lane.with_backlog_limit(budget.share())).collect();
    let client = cluster.open();
    let of_lane = |lane| (1..).step_by(2).find(|&id| lane_of(PartitionId(id), 2) == lane).unwrap();
    let (moving, mut placement) = ([0, 1].map(of_lane), cluster.membership.placement.clone());
    let target = placement.target.insert(placement.map.clone());
    moving.iter().for_each(|&id| target.put(PartitionId(id), ShardId(0)));
    place(&mut cluster, placement);

    let (mut most, sessions_bytes) = (0, cluster.lanes[0].size_bytes());
    for seq in 1..300 {
        let lane = usize::from(seq > 100 && seq % 2 == 0);
        cluster.write(&Write::new(client, seq, one(moving[lane])));
        let sizes = [0, 1].map(|lane| cluster.lanes[lane].size_bytes() - sessions_bytes);
        assert!(sizes.iter().sum::<u64>() <= LIMIT_BYTES, "{sizes:?}");
        most = most.max(sizes[0]);
    }
    assert!(most > LIMIT_BYTES * 9 / 10, "{most}");
}
