//! Topics whose changes happen in other partitions than their homes.

use gridlog_execution::GlobalState;
use gridlog_protocol::wire::feed::{Miss, Scope};
use gridlog_protocol::wire::value::Broadcast;
use gridlog_protocol::{ClientId, LogFormat, PartitionId, Position, Route, ShardId, codec};

use crate::feed::{ask, ask_with, watched};
use crate::harness::{Cluster, Write, lanes, one, two};
use crate::probe::{Probe, TOPICS};

const HOME: Scope = Scope::One(PartitionId(1));
const SPREAD: Scope = Scope::Spread(PartitionId(1));

/// Runs a command that has these topics, and returns its commit point.
fn change(cluster: &mut Cluster<Probe>, client: ClientId, route: Route, topics: &[u8]) -> u64 {
    let (seq, bytes) = (cluster.slot().0, [TOPICS, topics].concat());
    let tag = cluster.write(&Write { floor: seq, bytes, ..Write::new(client, seq, route) });
    cluster.settle();
    cluster.seen(tag).at.unwrap().commit.0
}

#[test]
fn a_watched_topic_is_recorded_in_any_partition_and_no_other_topic_is() {
    let (mut cluster, client) = watched(2, 1, HOME);
    let commits = [1, 2, 3].map(|id| change(&mut cluster, client, one(id), &[1]));
    change(&mut cluster, client, one(2), &[5]);
    change(&mut cluster, client, two(1, 2), &[5]);
    assert_eq!(ask(&mut cluster, 1, SPREAD, 1).unwrap().changes, [commits[0], commits[2]]);
    assert_eq!(ask(&mut cluster, 2, SPREAD, 1).unwrap().changes, [commits[1]]);

    let before = cluster.lanes[0].size_bytes();
    (0..1000).for_each(|_| _ = change(&mut cluster, client, one(2), &[5]));
    assert!(cluster.lanes[0].size_bytes() < before + 1000, "an unwatched topic was recorded");
}

#[test]
fn a_question_about_one_topic_sees_nothing_of_another_in_the_same_partition() {
    let (mut cluster, client) = watched(1, 1, Scope::All);
    let own = change(&mut cluster, client, one(1), &[1]);
    let other = change(&mut cluster, client, one(1), &[5]);
    for (scope, changes) in [(HOME, vec![own]), (SPREAD, vec![own]), (Scope::All, vec![own, other])]
    {
        assert_eq!(ask(&mut cluster, 1, scope, 1).unwrap().changes, changes);
    }
}

#[test]
fn a_transaction_is_recorded_once_for_each_topic_and_at_its_home_if_that_takes_part() {
    let (mut cluster, client) = watched(2, 1, Scope::All);
    let commit = change(&mut cluster, client, Route::many([2, 1, 3].map(PartitionId)), &[1, 5]);
    let other = Scope::Spread(PartitionId(5));
    assert_eq!(ask(&mut cluster, 1, HOME, 1).unwrap().changes, [commit]);
    assert_eq!(ask(&mut cluster, 2, SPREAD, 1).unwrap().changes, []);
    assert_eq!(ask(&mut cluster, 2, other, 1).unwrap().changes, [commit]);
    assert_eq!(ask(&mut cluster, 1, other, 1).unwrap().changes, []);
}

#[test]
fn a_page_has_each_different_description_of_a_transaction_and_never_ends_among_them() {
    let (mut cluster, client) = watched(1, 1, Scope::All);
    cluster.lanes = cluster.lanes.into_iter().map(|lane| lane.with_feed_page_cost(1)).collect();
    // A probe's description has the number of commands that its partition has run.
    let first = change(&mut cluster, client, one(1), &[1]);
    let commit = change(&mut cluster, client, Route::many([2, 1, 3].map(PartitionId)), &[1, 2, 3]);
    change(&mut cluster, client, one(1), &[1]);
    assert_eq!(ask(&mut cluster, 1, Scope::All, first).unwrap().changes, [commit; 2]);
}

#[test]
fn a_home_answers_alone_only_about_positions_after_its_topic_was_last_spread() {
    let (mut cluster, client) = watched(2, 1, HOME);
    let [_, end, last] = [2, 1, 1].map(|id| change(&mut cluster, client, one(id), &[1]));
    let filter = &codec::encode(&Position(end));
    assert_eq!(ask_with(filter, &mut cluster, 1, HOME, end - 1), Err(Miss::Spread));
    assert_eq!(ask_with(filter, &mut cluster, 1, HOME, end).unwrap().changes, [last]);
    let ends = [1, 2].map(|id| ask_with(filter, &mut cluster, id, SPREAD, 1).unwrap().spread_until);
    assert_eq!(ends, [end, 0]);
}

#[test]
fn a_topic_that_is_spread_over_many_partitions_gets_no_more_reserved_memory_than_another() {
    let (mut cluster, client) = watched(1, 1, HOME);
    cluster.add_broadcast(Broadcast::Watch(Scope::One(PartitionId(5))));
    cluster.tick(0);
    cluster.lanes = cluster.lanes.into_iter().map(|lane| lane.with_feed_limit(32 << 10)).collect();
    let quiet: Vec<_> = (0..100).map(|_| change(&mut cluster, client, one(1), &[1])).collect();
    (0..8000).for_each(|n| _ = change(&mut cluster, client, one(10 + n % 200), &[5]));
    cluster.tick(500);
    assert_eq!(ask(&mut cluster, 1, HOME, 1).unwrap().changes, quiet);
    let busy = ask(&mut cluster, 1, Scope::Spread(PartitionId(5)), 1);
    assert!(matches!(busy, Err(Miss::KeptAfter(..))), "{busy:?}");
}

#[test]
fn a_busy_subtopic_evicts_nothing_of_a_quiet_one_in_the_same_topic() {
    let (mut cluster, client) = watched(1, 1, HOME);
    cluster.lanes = cluster.lanes.into_iter().map(|lane| lane.with_feed_limit(32 << 10)).collect();
    let seen = [101, 1].map(|topic| change(&mut cluster, client, one(1), &[topic]));
    (0..8000).for_each(|_| _ = change(&mut cluster, client, one(1), &[201]));
    cluster.tick(500);
    let [all, quiet, busy] = [0u32, 1, 2].map(|subtopic| {
        ask_with(&codec::encode(&(Position(0), subtopic)), &mut cluster, 1, HOME, 1)
    });
    assert_eq!(quiet.unwrap().changes, seen);
    assert!(matches!([all, busy], [Err(Miss::KeptAfter(..)), Err(Miss::KeptAfter(..))]));
}

#[test]
fn format_4_records_no_subtopics() {
    let mut cluster = Cluster::new(1, 1);
    cluster.membership.format = LogFormat::V4;
    cluster.lanes = lanes(ShardId(0), 1, &GlobalState::genesis(&cluster.membership));
    let client = cluster.open();
    cluster.add_broadcast(Broadcast::Watch(HOME));
    cluster.tick(0);
    let both = [101, 201].map(|topic| change(&mut cluster, client, one(1), &[topic]));
    let filter = &codec::encode(&(Position(0), 1u32));
    assert_eq!(ask_with(filter, &mut cluster, 1, HOME, 1).unwrap().changes, both);
}
