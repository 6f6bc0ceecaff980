//! A journal of release 0.1 means what it meant to that release, whose limits were different.

use gridlog_execution::MAX_KEPT_RESULT_BYTES;
use gridlog_execution::release_0_1::{self, MAX_SESSIONS};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::value::Broadcast;
use gridlog_protocol::{ClientId, Growth, ShardId};

use crate::harness::{Cluster, Reply, SESSION_TTL_MS, Write, lanes, one, two};
use crate::memory::Echo;
use crate::probe::{Probe, SHARED};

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

#[test]
fn a_tenants_transactions_have_no_limit_of_their_own() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    cluster.lanes = lanes(ShardId(0), 1, &release_0_1::genesis(&cluster.membership));
    let client = cluster.open();
    for seq in 1..=1000 {
        cluster.add(&Write::new(client, seq, two(1, SHARED)));
    }
    cluster.tick(0);
    cluster.settle();
    assert_eq!([cluster.runs(1), cluster.runs(SHARED)], [1000; 2]);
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
    cluster.write(&Write::new(client, 3, two(1, 2)));
    assert_eq!(late(&cluster), 2);
}
