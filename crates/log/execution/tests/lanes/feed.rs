//! What partitions record for the change feed.

use std::collections::BTreeSet;

use gridlog_execution::{LoadingFeed, Snapshot, lane_of};
use gridlog_protocol::memory::{MemoryReport, Restriction};
use gridlog_protocol::wire::feed::{self, Entry, LINGER, Miss, Question, Scope};
use gridlog_protocol::wire::value::Broadcast;
use gridlog_protocol::{ClientId, NodeId, PartitionId, Position, Route, ShardId, codec};

use crate::harness::{Cluster, Reply, Write, lanes, one, replica_of, two};
use crate::probe::Probe;

const FIRST: Scope = Scope::One(PartitionId(1));

#[derive(Debug, PartialEq)]
pub struct Page {
    pub changes: Vec<u64>,
    through: u64,
    partitions: BTreeSet<u16>,
    pub spread_until: u64,
}

pub fn ask(cluster: &mut Cluster<Probe>, at: u16, scope: Scope, after: u64) -> Result<Page, Miss> {
    ask_with(&[], cluster, at, scope, after)
}

pub fn ask_with(
    filter: &[u8],
    cluster: &mut Cluster<Probe>,
    at: u16,
    scope: Scope,
    after: u64,
) -> Result<Page, Miss> {
    let (after, until) = (Some(Position(after)), Position(u64::MAX));
    let question = Question::Changes { scope, filter, after, until, lacking: Vec::new() }.encode();
    let tag = cluster.read_at(cluster.slot(), PartitionId(at), &question);
    let Reply::Result(answer) = &cluster.replies[&tag] else { panic!("it was refused") };
    let page = feed::decode_page(answer).unwrap()?;
    let has = |id: &u16| {
        page.partitions.get(usize::from(id / 8)).is_some_and(|it| it >> (id % 8) & 1 == 1)
    };
    Ok(Page {
        changes: codec::decode_each::<Entry>(page.entries)
            .map(|it| it.unwrap().position.0)
            .collect(),
        through: page.through.0,
        spread_until: page.spread_until.0,
        partitions: (0..=u16::MAX).filter(has).collect(),
    })
}

/// The session takes position 1, so the write numbered `n` is at `n + 1`.
pub fn watched(shards: u16, lanes: usize, scope: Scope) -> (Cluster<Probe>, ClientId) {
    let mut cluster = Cluster::new(shards, lanes);
    let client = cluster.open();
    cluster.add_broadcast(Broadcast::Watch(scope));
    cluster.tick(0);
    (cluster, client)
}

fn write(cluster: &mut Cluster<Probe>, client: ClientId, seq: u64, route: Route) {
    cluster.write(&Write { floor: seq.saturating_sub(4), ..Write::new(client, seq, route) });
}

#[test]
fn only_watched_partitions_record_and_only_from_then_on() {
    let (mut cluster, client) = watched(1, 1, FIRST);
    write(&mut cluster, client, 1, one(1));
    write(&mut cluster, client, 2, one(2));
    assert_eq!(ask(&mut cluster, 1, FIRST, 1).unwrap().changes, [2]);
    assert!(matches!(ask(&mut cluster, 1, FIRST, 0), Err(Miss::KeptAfter(Position(1), _))));
    assert_eq!(ask(&mut cluster, 1, FIRST, 4), Err(Miss::EndsAt(Position(3))));
    assert_eq!(ask(&mut cluster, 2, FIRST, 1), Err(Miss::NotRecording));
    assert_eq!(ask(&mut cluster, 2, FIRST, 4), Err(Miss::EndsAt(Position(3))));
    cluster.add_broadcast(Broadcast::Watch(Scope::All));
    cluster.tick(0);
    assert!(matches!(ask(&mut cluster, 1, Scope::All, 1), Err(Miss::KeptAfter(Position(3), _))));
}

#[test]
fn a_command_that_is_logged_twice_is_one_change() {
    let (mut cluster, client) = watched(1, 1, Scope::All);
    for (seq, route) in [(1, one(1)), (1, one(1)), (2, two(2, 3)), (2, two(2, 3))] {
        write(&mut cluster, client, seq, route);
        cluster.settle();
    }
    let page = ask(&mut cluster, 1, Scope::All, 1).unwrap();
    assert_eq!((page.changes, page.through), (vec![2, 6], 9));
}

#[test]
fn a_page_passes_undecided_commands_and_they_are_in_a_later_one() {
    let (mut cluster, client) = watched(2, 1, Scope::All);
    for (seq, route) in [(1, one(1)), (2, two(1, 2)), (3, one(1)), (4, one(3))] {
        write(&mut cluster, client, seq, route);
    }
    for (scope, changes) in [(FIRST, vec![2]), (Scope::All, vec![2, 5])] {
        let page = ask(&mut cluster, 1, scope, 1).unwrap();
        assert_eq!((page.changes, page.through), (changes, 5));
    }
    cluster.settle();
    assert_eq!(ask(&mut cluster, 1, Scope::All, 5).unwrap().changes, [7, 8]);
    assert_eq!(ask(&mut cluster, 2, Scope::All, 5).unwrap().changes, [7]);
}

#[test]
fn a_watch_that_begins_before_the_commit_point_sees_the_transaction() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    let client = cluster.open();
    write(&mut cluster, client, 1, two(1, 2));
    cluster.add_broadcast(Broadcast::Watch(FIRST));
    cluster.tick(0);
    cluster.settle();
    assert_eq!(ask(&mut cluster, 1, FIRST, 2).unwrap().changes, [4]);
}

#[test]
fn changes_go_with_the_snapshot() {
    let (mut cluster, client) = watched(1, 1, FIRST);
    (1..=500).for_each(|seq| write(&mut cluster, client, seq, one(1)));
    let mut bytes = Vec::new();
    cluster.lanes[0].snapshot(PartitionId(1)).unwrap().write_to(&mut bytes).unwrap();
    cluster.lanes = lanes(ShardId(0), 1, cluster.lanes[0].global());
    cluster.lanes[0].install(Snapshot::read_from(&mut &bytes[..]).unwrap());
    assert_eq!(ask(&mut cluster, 1, FIRST, 300).unwrap().changes, Vec::from_iter(301..=501));
}

#[test]
fn a_lane_speaks_for_a_partition_only_while_it_runs_it() {
    let (mut cluster, client) = watched(1, 2, Scope::All);
    write(&mut cluster, client, 1, one(1));
    let from = lane_of(PartitionId(1), 2);
    let neighbour = (2..).find(|&id| lane_of(PartitionId(id), 2) == from).unwrap();
    assert!(ask(&mut cluster, neighbour, Scope::All, 1).unwrap().partitions.contains(&1));
    let [giver, taker] = cluster.lanes.get_disjoint_mut([from, 1 - from]).unwrap();
    assert!(giver.hand_over(PartitionId(1), taker));

    let [left, moved] = [neighbour, 1].map(|id| ask(&mut cluster, id, Scope::All, 1).unwrap());
    assert!(left.changes.is_empty() && !left.partitions.contains(&1));
    assert!(moved.changes == [2] && moved.partitions.contains(&1));
}

#[test]
fn the_oldest_changes_give_way_and_a_watcher_of_them_is_told() {
    let (mut cluster, client) = watched(1, 1, Scope::All);
    cluster.lanes = cluster.lanes.into_iter().map(|lane| lane.with_feed_limit(32 << 10)).collect();
    (1..=8000).for_each(|seq| write(&mut cluster, client, seq, one(1 + seq as u16 % 2)));
    assert!(cluster.lanes[0].size_bytes() > 128 << 10);
    cluster.tick(500);
    assert!(cluster.lanes[0].size_bytes() < 33 << 10);
    let Err(Miss::KeptAfter(Position(kept), _)) = ask(&mut cluster, 1, Scope::All, 1) else {
        panic!("the oldest changes are still there");
    };
    assert!(kept < 7900);
    assert_eq!(
        ask(&mut cluster, 1, Scope::All, kept).unwrap().changes,
        Vec::from_iter(kept + 1..=8001)
    );
}

#[test]
fn on_a_full_shard_the_feed_keeps_its_size_and_grows_only_to_a_small_share() {
    for writes_before in [1, 30_000] {
        let (mut cluster, client) = watched(1, 1, Scope::All);
        (1..=writes_before).for_each(|seq| write(&mut cluster, client, seq, one(1)));
        cluster.tick(500);
        let expected = cluster.lanes[0].size_bytes().max(256 << 10);
        let (shard, limit_bytes, restriction) = (ShardId(0), 16 << 20, Restriction::All);
        let (replica, measured_ms) = (replica_of(shard), cluster.lanes[0].global().log_ms());
        let report = MemoryReport { shard, replica, measured_ms, limit_bytes, restriction };
        cluster.add_broadcast(Broadcast::Memory(&codec::encode(&report)));
        (1..=40_000).for_each(|seq| write(&mut cluster, client, writes_before + seq, one(1)));
        cluster.tick(500);
        let size = cluster.lanes[0].size_bytes();
        assert!((expected / 2..expected + 1024).contains(&size), "{size} of {expected}");
    }
}

#[test]
fn recording_ends_when_nobody_has_asked_for_long_enough() {
    let (mut cluster, client) = watched(1, 1, FIRST);
    write(&mut cluster, client, 1, one(1));
    let linger_ms = LINGER.as_millis() as u64;
    cluster.tick(linger_ms);
    cluster.add_broadcast(Broadcast::Watch(FIRST));
    cluster.tick(0);
    cluster.tick(linger_ms);
    assert_eq!(ask(&mut cluster, 1, FIRST, 1).unwrap().changes, [2]);
    cluster.tick(500);
    assert_eq!(ask(&mut cluster, 1, FIRST, 1), Err(Miss::NotRecording));
    assert_eq!(cluster.lanes[0].size_bytes(), 0);
    cluster.add_broadcast(Broadcast::Watch(FIRST));
    cluster.tick(0);
    assert!(matches!(ask(&mut cluster, 1, FIRST, 1), Err(Miss::KeptAfter(Position(2), _))));
}

#[test]
fn a_busy_partition_does_not_evict_the_few_changes_of_a_quiet_one() {
    let (mut cluster, client) = watched(1, 1, Scope::All);
    cluster.lanes = cluster.lanes.into_iter().map(|lane| lane.with_feed_limit(32 << 10)).collect();
    write(&mut cluster, client, 1, one(1));
    (2..=8000).for_each(|seq| write(&mut cluster, client, seq, one(2)));
    cluster.tick(500);
    assert!(cluster.lanes[0].size_bytes() < 33 << 10);
    assert_eq!(ask(&mut cluster, 1, FIRST, 1).unwrap().changes, [2]);
}

#[test]
fn a_quiet_partition_that_has_lost_its_changes_is_saved_again_and_a_load_trims_its_old_file() {
    let (mut cluster, client) = watched(1, 1, Scope::All);
    cluster.lanes = cluster.lanes.into_iter().map(|lane| lane.with_feed_limit(32 << 10)).collect();
    let mut files = Vec::new();
    for id in 1..=4 {
        (1..=4000).for_each(|seq| write(&mut cluster, client, seq, one(id)));
        cluster.tick(1000);
        files.extend(cluster.lanes[0].snapshot(PartitionId(id)));
    }
    assert!(cluster.lanes[0].changed_since(files[1].slot()).contains(&PartitionId(1)));
    let size = |files: &[Snapshot<Probe>]| files.iter().map(Snapshot::size_bytes).sum::<u64>();
    assert!(size(&files) > 64 << 10);
    LoadingFeed::new(32 << 10, 1).trim_snapshots(files.iter_mut());
    assert!((24 << 10..36 << 10).contains(&size(&files)), "{}", size(&files));
}

#[test]
fn a_large_feed_is_written_in_small_pieces_and_read_back_whole() {
    #[derive(Default)]
    struct Writes(Vec<Vec<u8>>);

    impl std::io::Write for Writes {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            self.0.push(bytes.into());
            Ok(bytes.len())
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }

    let (mut cluster, client) = watched(1, 1, FIRST);
    (1..=30_000).for_each(|seq| write(&mut cluster, client, seq, one(1)));
    let (mut writes, mut again) = (Writes::default(), Vec::new());
    cluster.lanes[0].snapshot(PartitionId(1)).unwrap().write_to(&mut writes).unwrap();
    let saved = writes.0.concat();
    assert!(saved.len() > 400 << 10 && writes.0.iter().all(|it| it.len() < 64 << 10));
    Snapshot::<Probe>::read_from(&mut &saved[..]).unwrap().write_to(&mut again).unwrap();
    assert!(again == saved);
    assert!(Snapshot::<Probe>::read_from(&mut &saved[..saved.len() / 2]).is_err());
}

#[test]
fn a_burst_of_changes_is_trimmed_without_waiting_for_log_time() {
    let (mut cluster, client) = watched(1, 1, Scope::All);
    cluster.lanes = cluster.lanes.into_iter().map(|lane| lane.with_feed_limit(32 << 10)).collect();
    (1..=80_000).for_each(|seq| write(&mut cluster, client, seq, one(1)));
    assert!(cluster.lanes[0].size_bytes() < 512 << 10, "{}", cluster.lanes[0].size_bytes());
}

#[test]
fn a_question_with_a_huge_filter_or_list_of_replicas_is_not_decoded() {
    let is_decoded = |filter: &[u8], replicas: usize| {
        let (after, until, lacking) = (None, Position(0), vec![NodeId(1); replicas]);
        let question = Question::Changes { scope: FIRST, filter, after, until, lacking };
        Question::decode(&question.encode()).is_some()
    };
    assert!(is_decoded(&[0; 4096], 100));
    assert!(!is_decoded(&[0; 100_000], 0) && !is_decoded(&[], 100_000));
}
