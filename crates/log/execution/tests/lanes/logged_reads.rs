//! Logged reads, on two shards. Odd partitions begin on shard 1, and even ones on shard 0.

use gridlog_execution::budget::Budget;
use gridlog_execution::{Lane, Output};
use gridlog_protocol::wire::addressed::Addressed;
use gridlog_protocol::wire::builder::BatchBuilder;
use gridlog_protocol::wire::frontend::{MAX_COMMAND_BYTES, Refusal, Response};
use gridlog_protocol::wire::part::PartQuery;
use gridlog_protocol::wire::value::{Body, Command, Query, ReplyTo, Value};
use gridlog_protocol::*;

use crate::harness::{Cluster, OWNER, Write, lanes, one, replica_of, stamp};
use crate::probe::{Probe, Seen};

const READER: ReplyTo = ReplyTo { unbatcher: NodeId(100), conn: ConnId(0), tag: Tag(1000) };

/// What the reader was sent.
#[derive(Debug, Default, PartialEq)]
struct Heard {
    /// Each part's index, and how many commands its partition had run.
    parts: Vec<(u16, u64)>,
    positions: Vec<Position>,
    refusals: Vec<Refusal>,
}

fn add_read(batch: &mut BatchBuilder, ids: &[u16], query: &[u8], under: &Membership) {
    let partitions: Participants = ids.iter().copied().map(PartitionId).collect();
    let read = Addressed::Read {
        partitions: partitions.clone(),
        principal: OWNER,
        reply_to: READER,
        query,
    };
    batch.push_addressed(&partitions, &read, &under.placement, under.epoch);
}

fn value_of(mut batch: BatchBuilder) -> Value {
    Value { stamp: stamp(1, None), body: Body::Batches(vec![batch.seal(replica_of)]) }
}

fn read_of(ids: &[u16], under: &Membership) -> Value {
    let mut batch = BatchBuilder::default();
    add_read(&mut batch, ids, b"", under);
    value_of(batch)
}

fn log(cluster: &mut Cluster<Probe>, value: Value) -> Heard {
    log_within(&Budget::default(), cluster, value)
}

fn log_within(budget: &Budget, cluster: &mut Cluster<Probe>, value: Value) -> Heard {
    let (slot, mut out) = (cluster.slot().next(), Output::default());
    for lane in &mut cluster.lanes {
        lane.begin_round(budget, &mut out);
        lane.apply(&[(slot, value.clone())], &mut out);
    }
    cluster.log.push(value);
    heard(out)
}

fn heard(mut out: Output) -> Heard {
    let mut heard = Heard::default();
    for (_, replies) in out.take_replies() {
        for response in codec::decode_each(&replies.bytes) {
            match response.unwrap() {
                Response::Part { position, index, part, .. } => {
                    heard.parts.push((index, codec::decode::<Seen>(part).unwrap().runs));
                    heard.positions.push(position);
                }
                Response::Refused { tag, why } if tag == READER.tag => heard.refusals.push(why),
                _ => {}
            }
        }
    }
    heard.parts.sort_unstable();
    heard.positions.dedup();
    heard
}

fn place(cluster: &mut Cluster<Probe>, placement: Placement) {
    cluster.membership.epoch.0 += 1;
    cluster.membership.placement = placement;
    cluster.apply(Value::reconfigure(cluster.membership.clone().into()));
}

fn begin_moving_partition_1(cluster: &mut Cluster<Probe>) {
    let mut placement = cluster.membership.placement.clone();
    placement.target.insert(placement.map.clone()).put(PartitionId(1), ShardId(0));
    place(cluster, placement);
}

#[test]
fn every_part_shows_the_writes_before_the_read_in_its_batch_and_none_after() {
    let mut cluster = Cluster::<Probe>::new(2, 3);
    let (client, mut batch, mut seq) = (cluster.open(), BatchBuilder::default(), Seq(0));
    let mut add_write = |batch: &mut BatchBuilder, id: u16| {
        seq.0 += 1;
        let (reply_to, principal, floor) = (READER, OWNER, Seq(0));
        let command = Command { reply_to, principal, client, seq, floor, width: 1, bytes: b"" };
        batch.push_command(ShardId(id % 2), PartitionId(id), command);
    };
    [1, 2, 1].into_iter().for_each(|id| add_write(&mut batch, id));
    add_read(&mut batch, &[2, 1, 7, 4], b"", &cluster.membership);
    [1, 2, 7].into_iter().for_each(|id| add_write(&mut batch, id));

    let heard = log(&mut cluster, value_of(batch));
    assert_eq!(heard.parts, [(0, 1), (1, 2), (2, 0), (3, 0)]);
    // The session took the first position.
    assert_eq!(heard.positions, [Position(1 + 4)]);
}

#[test]
fn a_read_that_was_addressed_in_another_epoch_is_refused_once_and_not_answered() {
    let mut cluster = Cluster::<Probe>::new(2, 2);
    let stale = read_of(&[1, 2, 3], &cluster.membership);
    begin_moving_partition_1(&mut cluster);
    assert_eq!(
        log(&mut cluster, stale),
        Heard { refusals: vec![Refusal::Again], ..Heard::default() }
    );
}

#[test]
fn a_moving_partition_is_answered_by_its_holder_and_only_once_it_has_arrived_there() {
    let mut cluster = Cluster::<Probe>::new(2, 1);
    let client = cluster.open();
    cluster.write(&Write::new(client, 1, one(1)));
    let read = |cluster: &mut Cluster<Probe>| {
        let Heard { parts, refusals, .. } = log(cluster, read_of(&[1, 3], &cluster.membership));
        (parts, refusals)
    };
    begin_moving_partition_1(&mut cluster);
    assert_eq!(read(&mut cluster), (vec![(0, 1), (1, 0)], vec![]));

    let snapshot = cluster.lanes[1].snapshot(PartitionId(1)).unwrap();
    let finished = cluster.membership.placement.finished();
    place(&mut cluster, finished);
    assert_eq!(read(&mut cluster), (vec![(1, 0)], vec![Refusal::Again]));
    cluster.lanes[0].admit(snapshot);
    assert_eq!(read(&mut cluster), (vec![(0, 1), (1, 0)], vec![]));
}

#[test]
fn a_replay_answers_nothing_and_nor_does_a_partition_whose_snapshot_is_ahead() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    let client = cluster.open();
    let (before, read) = (cluster.lanes[0].global().clone(), read_of(&[1], &cluster.membership));
    log(&mut cluster, read.clone());
    cluster.write(&Write::new(client, 1, one(1)));
    let restarted = || -> Lane<Probe> { lanes(ShardId(0), 1, &before).remove(0) };
    let slots = [(before.slot().next(), read)];

    let mut out = Output::default();
    restarted().replay(&slots, &mut out);
    assert_eq!(heard(out), Heard::default());

    let (mut lane, mut out) = (restarted(), Output::default());
    lane.install(cluster.lanes[0].snapshot(PartitionId(1)).unwrap());
    lane.apply(&slots, &mut out);
    assert_eq!(heard(out), Heard { refusals: vec![Refusal::Again], ..Heard::default() });
}

#[test]
fn a_partition_whose_snapshot_is_ahead_and_empty_does_not_answer_either() {
    let mut cluster = Cluster::<Probe>::new(2, 1);
    let client = cluster.open();
    cluster.write(&Write::new(client, 1, one(1)));
    let (before, read) = (cluster.lanes[1].global().clone(), read_of(&[1], &cluster.membership));
    assert_eq!(log(&mut cluster, read.clone()).parts, [(0, 1)]);
    begin_moving_partition_1(&mut cluster);
    let finished = cluster.membership.placement.finished();
    place(&mut cluster, finished);

    let (mut lane, mut out) = (lanes(ShardId(1), 1, &before).remove(0), Output::default());
    lane.install(cluster.lanes[1].snapshot(PartitionId(1)).unwrap());
    lane.apply(&[(before.slot().next(), read)], &mut out);
    assert_eq!(heard(out), Heard { refusals: vec![Refusal::Again], ..Heard::default() });
}

#[test]
fn a_read_is_answered_whole_while_its_tenant_has_budget_and_then_the_next_is_refused() {
    let (mut cluster, mut batch) = (Cluster::<Probe>::new(1, 1), BatchBuilder::default());
    add_read(&mut batch, &[1, 2, 3], b"", &cluster.membership);
    add_read(&mut batch, &[1, 2, 3], b"", &cluster.membership);
    let budget = Budget { per_tenant: 1, ..Budget::default() };
    let Heard { parts, refusals, .. } = log_within(&budget, &mut cluster, value_of(batch));
    assert_eq!((parts.len(), refusals), (3, vec![Refusal::Again]));
}

#[test]
fn a_read_that_would_hold_up_a_lane_for_long_is_given_up() {
    let (mut cluster, mut batch) = (Cluster::<Probe>::new(1, 1), BatchBuilder::default());
    let all: Vec<_> = (0..MAX_PARTICIPANTS as u16).collect();
    add_read(&mut batch, &all, &vec![0; MAX_COMMAND_BYTES], &cluster.membership);
    let Heard { parts, refusals, .. } = log(&mut cluster, value_of(batch));
    assert!(parts.len() < all.len() / 4 && refusals == [Refusal::Invalid], "{refusals:?}");
}

/// Reads a part that has not been logged.
fn part_from(lane: &mut Lane<Probe>, index: u16, id: u16) -> Heard {
    let (bytes, mut out) = (&PartQuery { index, query: b"" }.encode(), Output::default());
    let query = Query { partition: PartitionId(id), principal: OWNER, reply_to: READER, bytes };
    lane.begin_round(&Budget::default(), &mut out);
    lane.read(&[(Slot(0), codec::encode(&query).into())], &mut out);
    heard(out)
}

#[test]
fn parts_that_are_not_logged_share_a_name_only_if_they_are_of_one_slot() {
    let mut cluster = Cluster::<Probe>::new(2, 1);
    let client = cluster.open();
    let (before, early) =
        (cluster.lanes[1].global().clone(), part_from(&mut cluster.lanes[1], 1, 1));
    cluster.write(&Write::new(client, 1, one(1)));
    let [even, odd] = [(0, 2), (1, 1)]
        .map(|(index, id)| part_from(&mut cluster.lanes[usize::from(index)], index, id));
    assert_eq!(
        (&early.parts[..], &even.parts[..], &odd.parts[..]),
        (&[(1, 0)][..], &[(0, 0)][..], &[(1, 1)][..])
    );
    assert!(even.positions == odd.positions && early.positions != odd.positions);
    assert_eq!(part_from(&mut cluster.lanes[0], 1, 1).refusals, [Refusal::Again]);

    let mut restarted = lanes(ShardId(1), 1, &before).remove(0);
    restarted.install(cluster.lanes[1].snapshot(PartitionId(1)).unwrap());
    assert_eq!(part_from(&mut restarted, 1, 1).refusals, [Refusal::Again]);
    let last = (cluster.slot(), cluster.log.last().unwrap().clone());
    restarted.replay(&[last], &mut Output::default());
    assert_eq!(part_from(&mut restarted, 1, 1), odd);
}
