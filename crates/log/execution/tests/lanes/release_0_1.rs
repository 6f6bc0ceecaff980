//! A journal of release 0.1 means what it meant to that release, whose limits were different.

use gridlog_execution::release_0_1::{self, MAX_SESSIONS, Unfinished};
use gridlog_execution::{MAX_KEPT_RESULT_BYTES, Snapshot};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::value::{Broadcast, Command, ReplyTo};
use gridlog_protocol::{
    ClientId, ConnId, Growth, NodeId, Participant, PartitionId, Position, Seq, ShardId, Slot,
    StateMachine, Tag, codec,
};

use crate::harness::{Cluster, OWNER, Reply, SESSION_TTL_MS, Write, lanes, one};
use crate::memory::Echo;
use crate::probe::Probe;

fn old_cluster() -> Cluster<Echo> {
    let mut cluster = Cluster::new(1, 1);
    cluster.lanes = lanes(ShardId(0), 1, &release_0_1::genesis(&cluster.membership));
    cluster
}

#[test]
fn results_are_not_limited_by_their_bytes() {
    let mut cluster = old_cluster();
    let (client, length) = (cluster.open(), 64 << 10);
    for seq in 2..2 * (MAX_KEPT_RESULT_BYTES / length) as u64 {
        let write = Write { floor: 1, bytes: vec![0; length], ..Write::new(client, seq, one(1)) };
        let tag = cluster.write(&write);
        assert_eq!(cluster.refusal(tag), None, "write {seq}");
    }
}

#[test]
fn the_state_machine_is_told_that_a_stop_is_of_that_release() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    cluster.lanes = lanes(ShardId(0), 1, &release_0_1::genesis(&cluster.membership));
    let client = cluster.open();
    cluster
        .add_broadcast(Broadcast::MemoryInRelease01 { shard: ShardId(0), has_free_memory: false });
    let tag = cluster.write(&Write::new(client, 1, one(1)));
    assert_eq!(cluster.seen(tag).at.unwrap().growth, Growth::StoppedInRelease01);
}

#[test]
fn bulk_commands_are_never_held_back() {
    let mut cluster = old_cluster();
    let client = cluster.open();
    cluster
        .add_broadcast(Broadcast::MemoryInRelease01 { shard: ShardId(0), has_free_memory: true });
    for seq in 1..100 {
        let bytes = vec![0; 256 << 10];
        let tag = cluster.write(&Write { floor: seq, bytes, ..Write::new(client, seq, one(1)) });
        assert_eq!(cluster.refusal(tag), None, "write {seq}");
    }
}

fn add_transaction<S: StateMachine>(
    cluster: &mut Cluster<S>,
    client: ClientId,
    seq: u64,
    both: [u16; 2],
) {
    let reply_to = ReplyTo { unbatcher: NodeId(100), conn: ConnId(0), tag: Tag(0) };
    let (seq, floor, bytes) = (Seq(seq), Seq(0), &[][..]);
    let command = Command { reply_to, principal: OWNER, client, seq, floor, width: 1, bytes };
    let (partitions, responder) = (both.map(PartitionId), NodeId(99));
    cluster.add_broadcast(Broadcast::TransactionInRelease01 { partitions, responder, command });
}

fn old_shards() -> (Cluster<Probe>, ClientId) {
    let mut cluster = Cluster::new(2, 1);
    let genesis = release_0_1::genesis(&cluster.membership);
    cluster.lanes = [0, 1].into_iter().flat_map(|it| lanes(ShardId(it), 1, &genesis)).collect();
    let client = cluster.open();
    (cluster, client)
}

/// Finishes the transactions as a restore does, and takes the partitions through their encoding.
fn finish(cluster: &mut Cluster<Probe>) {
    let (mut unfinished, mut all) = (Unfinished::default(), Vec::new());
    for lane in &cluster.lanes {
        let snapshots = lane.changed_since(Slot(0)).into_iter().filter_map(|id| lane.snapshot(id));
        all.extend(snapshots.filter_map(|snapshot| unfinished.sift(snapshot)));
    }
    for snapshot in all.into_iter().chain(unfinished.finish().unwrap()) {
        let (shard, mut bytes) =
            (cluster.membership.placement.shard_of(snapshot.partition()), Vec::new());
        snapshot.write_to(&mut bytes).unwrap();
        cluster.lanes[usize::from(shard.0)].install(Snapshot::read_from(&mut &bytes[..]).unwrap());
    }
}

#[test]
fn a_tenants_transactions_have_no_limit_of_their_own() {
    let (mut cluster, client) = old_shards();
    (1..=9000).for_each(|seq| add_transaction(&mut cluster, client, seq, [1, 2]));
    cluster.tick(0);
    finish(&mut cluster);
    assert_eq!([cluster.runs(1), cluster.runs(2)], [8192; 2], "only a full queue refused any");
}

#[test]
fn a_transaction_that_one_participant_has_committed_is_finished_with_all_that_waited_for_it() {
    let (mut cluster, client) = old_shards();
    add_transaction(&mut cluster, client, 1, [1, 2]);
    add_transaction(&mut cluster, client, 2, [3, 2]);
    cluster.write(&Write::new(client, 3, one(2)));
    let (partitions, participant) = ([1, 2].map(PartitionId), Participant::Second);
    let (position, vote) = (Position(client.0 + 1), &codec::encode(&(0u8, &[0u8; 0][..])));
    cluster.add_broadcast(Broadcast::VoteInRelease01 { partitions, position, participant, vote });
    cluster.tick(0);
    assert_eq!([1, 2, 3].map(|partition| cluster.runs(partition)), [1, 0, 0]);

    finish(&mut cluster);
    assert_eq!([1, 2, 3].map(|partition| cluster.runs(partition)), [1, 3, 1]);
    assert!(cluster.votes.is_empty() && cluster.late().is_empty());
}

#[test]
fn a_session_that_the_full_table_refused_takes_no_later_ones_place() {
    let mut cluster = old_cluster();
    let mut open_many = |count: usize, after_ms| {
        let tags: Vec<_> = (0..count).map(|_| cluster.add_open()).collect();
        cluster.tick(after_ms);
        tags.iter().filter(|tag| matches!(cluster.replies[tag], Reply::Opened(_))).count()
    };
    assert_eq!(open_many(MAX_SESSIONS, 0), MAX_SESSIONS);
    assert_eq!(open_many(1000, SESSION_TTL_MS), 0);
    // Each slot frees the places of 256 sessions that have expired.
    assert_eq!([open_many(1000, 1), open_many(1000, 1)], [256; 2]);
}

#[test]
fn commands_that_the_ttl_refuses_are_counted_and_others_are_not() {
    let mut cluster = old_cluster();
    let late = |cluster: &Cluster<Echo>| release_0_1::late_commands(cluster.lanes[0].global());
    let client = cluster.open();
    cluster.write(&Write::new(client, 1, one(1)));
    let never_opened = cluster.write(&Write::new(ClientId(999), 1, one(1)));
    assert_eq!((cluster.refusal(never_opened), late(&cluster)), (Some(Refusal::SessionExpired), 0));

    cluster.tick(SESSION_TTL_MS + 1);
    cluster.write(&Write::new(client, 2, one(1)));
    add_transaction(&mut cluster, client, 3, [1, 2]);
    cluster.tick(0);
    assert_eq!(late(&cluster), 2);
}
