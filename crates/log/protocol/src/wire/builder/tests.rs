use super::*;
use crate::wire::addressed::Opened;
use crate::wire::record::{Entry, Record};
use crate::wire::value::ReplyTo;
use crate::{ClientId, ConnId, Position, Principal, Seq, Tag};

const EPOCH: Epoch = Epoch(7);

fn partitions(ids: impl IntoIterator<Item = u16>) -> Vec<PartitionId> {
    ids.into_iter().map(PartitionId).collect()
}

fn command(bytes: &[u8]) -> Command<'_> {
    let reply_to = ReplyTo { unbatcher: NodeId(1), conn: ConnId(2), tag: Tag(3) };
    let (principal, client, seq, floor) = (Principal(4), ClientId(5), Seq(6), Seq(1));
    Command { reply_to, principal, client, seq, floor, width: 2, bytes }
}

fn vote(voter: PartitionId, vote: &[u8]) -> Addressed<'_> {
    let (transaction, client) = (Position(1 << 40), ClientId(1 << 60));
    Addressed::Vote { transaction, client, voter: voter.0, turn: 0, vote }
}

/// The addressed records that a shard is sent, each with its recipients there.
fn addressed_to(shard: u16, batch: &Batch) -> Vec<(Vec<PartitionId>, Opened<'_>)> {
    let entries = batch.records_for(ShardId(shard)).flat_map(|it| Entry::each(&it.commands));
    let opened = entries.filter_map(|entry| match entry {
        Entry::Command(_) => None,
        Entry::Addressed(it) => {
            Some((it.recipients().collect(), it.open(&batch.broadcast).unwrap()))
        }
    });
    opened.collect()
}

#[test]
fn every_shard_that_holds_or_follows_a_recipient_gets_one_copy_at_the_same_offset() {
    let mut placement = Placement::even(4);
    let mut target = placement.map.clone();
    target.put(PartitionId(5), ShardId(2));
    placement.target = Some(target);
    let (mut builder, record) = (BatchBuilder::default(), vote(PartitionId(4), b"yes"));
    builder.push_command(ShardId(0), PartitionId(8), command(b"before"));
    builder.push_addressed(&partitions([4, 5, 0]), &record, &placement, EPOCH);
    builder.push_command(ShardId(0), PartitionId(8), command(b"after"));
    let batch = builder.seal(|shard| NodeId(shard.0.into()));

    let copy = |ids| vec![(ids, Opened { offset: 2, epoch: EPOCH, record: record.clone() })];
    assert_eq!(addressed_to(0, &batch), copy(partitions([4, 0])));
    assert_eq!(addressed_to(1, &batch), copy(partitions([5])));
    assert_eq!(addressed_to(2, &batch), copy(partitions([5])));
    assert_eq!((batch.by_shard.len(), batch.width), (3, 5));
    let commands = Record::commands(Record::each(&batch.by_shard[0].commands));
    let commands: Vec<_> = commands.map(|it| (it.offset, it.command)).collect();
    assert_eq!(commands, [(0, command(b"before")), (3, command(b"after"))]);
    assert!(builder.is_empty());
}

#[test]
fn the_votes_of_a_large_transaction_share_one_list_of_recipients_in_each_batch() {
    let (mut builder, all) = (BatchBuilder::default(), partitions(0..1000));
    for _ in 0..2 {
        for &voter in &all {
            builder.push_addressed(&all, &vote(voter, b"yes"), &Placement::even(2), EPOCH);
        }
        assert!(builder.size_bytes() < 2 * 35 * all.len(), "{}", builder.size_bytes());
        let batch = builder.seal(|_| NodeId(0));
        let (votes, odd) = (addressed_to(1, &batch), partitions((1..1000).step_by(2)));
        assert!(votes.len() == all.len() && votes.iter().all(|(to, _)| *to == odd));
    }
}

#[test]
fn from_format_7_a_body_whose_copies_would_not_fit_is_logged_once() {
    let (all, placement) = (partitions(0..150), Placement::even(150));
    let bodies = [vec![1; 60_000], vec![2; 50_000], vec![3; 70_000]];
    for (format, most_mib) in [(LogFormat::V6, 26), (LogFormat::V7, 8)] {
        let mut builder = BatchBuilder::default();
        builder.follow(format);
        builder.push_broadcast(&Broadcast::Memory(b"report"));
        let records = bodies.each_ref().map(|it| vote(all[0], it));
        records.iter().for_each(|it| builder.push_addressed(&all, it, &placement, EPOCH));
        let batch = builder.seal(|_| NodeId(0));
        assert_eq!(batch.size_bytes().div_ceil(1 << 20), most_mib);
        assert!(builder.is_empty());
        for shard in [0, 149] {
            let own = batch.for_shard(ShardId(shard));
            assert!(
                addressed_to(shard, &own).into_iter().map(|it| it.1.record).eq(records.clone())
            );
        }
    }
}
