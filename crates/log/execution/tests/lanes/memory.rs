//! The memory that clients hold on a replica is counted, and freed once they have no use for it.

use std::io;

use gridlog_execution::{Lane, MAX_KEPT_RESULT_BYTES, Snapshot};
use gridlog_protocol::wire::frontend::{NO_FLOOR, REMEMBERED_WRITES, Refusal};
use gridlog_protocol::wire::value::Broadcast;
use gridlog_protocol::{Moment, PartitionId, Principal, Seq, ShardId, StateMachine, client_memory};

use crate::harness::{Cluster, OWNER, Reply, SESSION_TTL_MS, Write, lanes, one, two};
use crate::probe::Probe;

/// The least that a stored result takes: its sequence number and room for a short answer.
const RESULT_BYTES: u64 = 32;

fn size<S: StateMachine>(cluster: &Cluster<S>) -> u64 {
    cluster.lanes.iter().map(Lane::size_bytes).sum()
}

fn charge<S: StateMachine>(cluster: &Cluster<S>, tenant: Principal) -> u64 {
    let all = client_memory::add_up(cluster.lanes.iter().flat_map(Lane::holdings));
    all.iter().find(|it| it.0 == tenant).map_or(0, |it| it.1)
}

#[test]
fn every_stored_result_counts_in_the_state_size_before_and_after_a_restart() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    let client = cluster.open();
    for seq in 2..=10_001 {
        cluster.add(&Write { floor: 1, ..Write::new(client, seq, one(1)) });
    }
    cluster.tick(0);
    assert!(size(&cluster) >= 10_000 * RESULT_BYTES, "{}", size(&cluster));

    let mut saved = Vec::new();
    cluster.lanes[0].snapshot(PartitionId(1)).unwrap().write_to(&mut saved).unwrap();
    cluster.lanes = lanes(ShardId(0), 1, cluster.lanes[0].global());
    cluster.lanes[0].install(Snapshot::read_from(&mut &saved[..]).unwrap());
    assert!(size(&cluster) >= 10_000 * RESULT_BYTES, "{}", size(&cluster));
    assert!(charge(&cluster, OWNER) >= 10_000 * RESULT_BYTES);
}

#[test]
fn a_dead_sessions_results_are_freed_while_anothers_command_is_queued() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    let (dead, renamer) = (cluster.open(), cluster.open());
    for seq in 2..=10_001 {
        cluster.add(&Write { floor: 1, ..Write::new(dead, seq, one(1)) });
    }
    cluster.tick(0);
    let first = cluster.write(&Write::new(renamer, 1, one(1)));
    cluster.write(&Write::new(renamer, 2, two(1, 2)));
    let repeat = cluster.write(&Write::new(renamer, 1, one(1)));
    let before = size(&cluster);

    cluster.tick(SESSION_TTL_MS + 1);
    assert!(size(&cluster) < before / 10, "{} of {before} bytes are left", size(&cluster));
    // The repeat was logged while its session was alive, so it must still find its result.
    cluster.settle();
    assert_eq!(cluster.seen(repeat), cluster.seen(first));
}

#[test]
fn a_tenant_is_charged_for_its_results_and_queued_commands_in_every_partition_until_it_closes() {
    let mut cluster = Cluster::<Probe>::new(2, 2);
    let (other, quiet) = (Principal(8), cluster.add_open_as(Principal(8)));
    let noisy = cluster.open();
    cluster.add(&Write { principal: other, ..Write::new(cluster.opened(quiet), 1, one(1)) });
    (1..=1000).for_each(|partition| _ = cluster.add(&Write::new(noisy, 1, one(partition))));
    cluster.tick(0);
    let scattered = charge(&cluster, OWNER);
    assert!(scattered > 900 * charge(&cluster, other) && charge(&cluster, other) > RESULT_BYTES);

    cluster.write(&Write::new(noisy, 2, two(1, 2)));
    cluster.write(&Write { bytes: vec![0; 100_000], ..Write::new(noisy, 3, one(2)) });
    assert!(charge(&cluster, OWNER) > scattered + 100_000);

    cluster.settle();
    cluster.add_close(OWNER, noisy);
    cluster.tick(1000);
    assert_eq!(charge(&cluster, OWNER), 0);
    assert!(charge(&cluster, other) > RESULT_BYTES);
}

#[test]
fn a_session_that_sends_only_reserved_writes_stores_one_result_at_a_time() {
    let mut cluster = Cluster::<Probe>::new(2, 2);
    let client = cluster.open();
    let mut write_reserved = |seq, at| {
        let partition = PartitionId(at);
        cluster.add_broadcast(Broadcast::Reserve {
            principal: OWNER,
            client,
            seq: Seq(seq),
            partition,
        });
        let tag = cluster.write(&Write { floor: seq, ..Write::new(client, seq, one(at)) });
        cluster.refusal(tag)
    };
    assert_eq!([write_reserved(5, 1), write_reserved(5, 1)], [None; 2]);
    assert_eq!(write_reserved(5, 2), Some(Refusal::Again));
    assert_eq!(write_reserved(4, 2), Some(Refusal::SessionExpired));
    (6..1000).for_each(|seq| assert_eq!(write_reserved(seq, seq as u16), None));
    cluster.tick(1000);
    assert!(charge(&cluster, OWNER) < 300, "{}", charge(&cluster, OWNER));
    assert_eq!([cluster.runs(1), cluster.runs(2)], [1, 0]);
}

#[test]
fn a_reserved_write_for_two_partitions_runs_on_both() {
    let mut cluster = Cluster::<Probe>::new(2, 2);
    let (client, seq, partition) = (cluster.open(), Seq(1), PartitionId(1));
    cluster.add_broadcast(Broadcast::Reserve { principal: OWNER, client, seq, partition });
    cluster.write(&Write { floor: 1, ..Write::new(client, 1, two(1, 2)) });
    cluster.settle();
    assert_eq!([cluster.runs(1), cluster.runs(2)], [1, 1]);
}

#[test]
fn long_results_are_counted_and_limited_by_their_bytes() {
    let mut cluster = Cluster::<Echo>::new(1, 1);
    let (client, length) = (cluster.open(), 64 << 10);
    let write = |seq| Write { floor: 1, bytes: vec![0; length], ..Write::new(client, seq, one(1)) };
    let tags: Vec<_> = (2..100).map(|seq| cluster.write(&write(seq))).collect();
    let ran = tags.iter().filter(|&&tag| cluster.refusal(tag).is_none()).count();
    assert_eq!(ran, MAX_KEPT_RESULT_BYTES / length);
    assert!(charge(&cluster, OWNER) > MAX_KEPT_RESULT_BYTES as u64);

    let oldest = cluster.write(&write(1));
    let next = cluster.write(&Write { floor: 100, ..write(101) });
    assert_eq!([oldest, next].map(|tag| cluster.refusal(tag)), [None; 2]);
    assert!(charge(&cluster, OWNER) < 2 * length as u64);
}

#[test]
fn a_client_without_a_floor_goes_on_and_keeps_its_newest_results_however_long_they_are() {
    const WRITES: u64 = 2000;
    let mut cluster = Cluster::<Echo>::new(1, 1);
    let (client, bytes) = (cluster.open(), vec![7; 8 << 10]);
    let write =
        |seq| Write { floor: NO_FLOOR.0, bytes: bytes.clone(), ..Write::new(client, seq, one(1)) };
    for seq in 1..=WRITES {
        let tag = cluster.write(&write(seq));
        assert_eq!(cluster.refusal(tag), None, "write {seq}");
    }
    let oldest_kept = WRITES + 1 - REMEMBERED_WRITES as u64;
    let repeat = cluster.write(&Write { bytes: Vec::new(), ..write(oldest_kept) });
    assert_eq!(cluster.replies[&repeat], Reply::Result(bytes.clone()));
    assert!(charge(&cluster, OWNER) < 9 << 20, "{}", charge(&cluster, OWNER));
}

#[test]
fn honest_frontends_stay_within_the_budget_of_a_small_machine_through_a_stall() {
    // A thirtieth of 30,000 frontends that write 900,000 times a second, each to a new partition.
    const FRONTENDS: u64 = 1000;
    const WRITES_PER_SECOND: u64 = 30;
    const STALL: std::ops::Range<u64> = 3 * WRITES_PER_SECOND..4 * WRITES_PER_SECOND;
    let mut cluster = Cluster::<Echo>::new(1, 1);
    let tags: Vec<_> = (0..FRONTENDS).map(|_| cluster.add_open()).collect();
    cluster.tick(0);
    let (mut most, mut floor, mut pending_ms) = (0, 1, 0);
    for seq in 1..7 * WRITES_PER_SECOND {
        for (index, &tag) in (0..).zip(&tags) {
            let (client, partition) = (cluster.opened(tag), (seq * 31 + index * 7) % 5000);
            // A batcher logs a frontend's floor every 900 ms.
            if (seq + index) % 27 == 0 {
                cluster.add_renew(client, floor);
            }
            cluster.add(&Write { floor, ..Write::new(client, seq, one(partition as u16)) });
        }
        pending_ms += 1000 / WRITES_PER_SECOND;
        if !STALL.contains(&seq) {
            cluster.tick(std::mem::take(&mut pending_ms));
            (most, floor) = (most.max(charge(&cluster, OWNER)), seq + 1);
        }
    }
    // By default a replica with 8 GiB, which is too few cores for this rate, has 70% for its state.
    let holdings = [(OWNER, most * 30)];
    assert_eq!(client_memory::over_budget(&holdings, (8 << 30) / 100 * 70), []);
}

/// Sends a write that changes nothing to each of `count` partitions.
fn scatter(cluster: &mut Cluster<Echo>, count: u16) -> gridlog_protocol::ClientId {
    let client = cluster.open();
    (1..=count).for_each(|partition| _ = cluster.add(&Write::new(client, 1, one(partition))));
    cluster.tick(0);
    client
}

#[test]
fn empty_partitions_are_charged_to_the_tenant_that_keeps_them_and_are_then_freed() {
    let mut cluster = Cluster::<Echo>::new(1, 2);
    let client = scatter(&mut cluster, 10_000);
    assert!(charge(&cluster, OWNER) > 10_000 * 1300 && size(&cluster) > 10_000 * 1300);
    cluster.add_close(OWNER, client);
    cluster.tick(1000);
    assert!(size(&cluster) < 10_000, "{}", size(&cluster));
    assert!(cluster.lanes.iter_mut().all(|lane| lane.weigh().is_empty()));
}

#[test]
fn a_weighing_leaves_out_only_the_sessions() {
    let mut cluster = Cluster::<Echo>::new(1, 1);
    scatter(&mut cluster, 1000);
    let lane = &mut cluster.lanes[0];
    let contents: u64 = lane.weigh().iter().map(|(_, it)| it.bytes).sum();
    assert!(lane.size_bytes() - (contents + lane.unweighed_bytes()) < 1000);
}

#[test]
fn a_freed_partition_still_supersedes_its_old_snapshot_and_stays_free_after_a_restart() {
    let (mut cluster, id) = (Cluster::<Echo>::new(1, 1), PartitionId(1));
    let before = cluster.slot();
    scatter(&mut cluster, 1);
    cluster.tick(SESSION_TTL_MS + 1);
    assert_eq!(cluster.lanes[0].changed_since(before), [id]);
    let snapshot = cluster.lanes[0].snapshot(id).unwrap();
    assert_eq!((snapshot.slot(), snapshot.size_bytes()), (cluster.slot(), 0));

    cluster.lanes = lanes(ShardId(0), 1, cluster.lanes[0].global());
    cluster.lanes[0].install(snapshot);
    assert_eq!(cluster.lanes[0].changed_since(before), [id]);
    assert!(cluster.lanes[0].weigh().is_empty());
}

/// Has no state, and answers each command with its own bytes.
#[derive(Clone)]
pub struct Echo;

impl StateMachine for Echo {
    const NAME: &str = "echo";
    const VERSION: u32 = 1;

    fn new(_: PartitionId) -> Echo {
        Echo
    }

    fn apply(&mut self, _: Moment, command: &[u8], result: &mut Vec<u8>) {
        result.extend_from_slice(command);
    }

    fn read(&self, _: u64, _: &[u8], _: &mut Vec<u8>) {}

    fn digest(&self) -> u64 {
        0
    }

    fn size_bytes(&self) -> u64 {
        0
    }

    fn checkpoint(&self, _: &mut dyn io::Write) -> io::Result<()> {
        Ok(())
    }

    fn restore(_: PartitionId, _: &mut dyn io::BufRead) -> io::Result<Echo> {
        Ok(Echo)
    }
}
