use super::*;
use crate::wire::feed::Scope;
use crate::wire::frontend::MAX_COMMAND_BYTES;
use crate::wire::value::{ReplyTo, ShardRecords};
use crate::{
    ClientId, ConnId, Epoch, LogFormat, NodeId, Participant, Participants, PartitionId, Placement,
    Position, Principal, Seq, Tag, testing,
};

const EPOCH: Epoch = Epoch(7);
const REPLY_TO: ReplyTo = ReplyTo { unbatcher: NodeId(1), conn: ConnId(2), tag: Tag(3) };

/// As in a cluster without TLS.
fn rebuild(batch: &Batch, membership: &Membership) -> Option<Batch> {
    let mut cx = testing::two_proxies();
    cx.membership = membership.clone().into();
    cx.confine(NodeId(1), |rules| super::rebuild(batch, rules))
}

fn membership(shards: u16) -> Membership {
    let (placement, next_shard) = (Placement::even(shards), ShardId(shards));
    let any = Membership::clone(&testing::two_proxies().membership);
    Membership { epoch: EPOCH, placement, next_shard, ..any }
}

fn command(width: u32, bytes: &[u8]) -> Command<'_> {
    let (principal, client, seq, floor) = (Principal(4), ClientId(5), Seq(6), Seq(1));
    Command { reply_to: REPLY_TO, principal, client, seq, floor, width, bytes }
}

fn partitions(ids: impl IntoIterator<Item = u16>) -> Participants {
    Participants::distinct(ids.into_iter().map(PartitionId))
}

fn transaction(ids: impl IntoIterator<Item = u16>, bytes: &[u8]) -> Addressed<'_> {
    Addressed::Transaction { participants: partitions(ids), command: command(1, bytes) }
}

fn batch(fill: impl FnOnce(&mut BatchBuilder)) -> Batch {
    let mut builder = BatchBuilder::default();
    fill(&mut builder);
    builder.seal(|shard| NodeId(100 + u32::from(shard.0)))
}

/// One record for these recipients, addressed for three shards.
fn addressed(to: impl IntoIterator<Item = u16>, record: &Addressed<'_>, epoch: Epoch) -> Batch {
    batch(|it| it.push_addressed(&partitions(to), record, &Placement::even(3), epoch))
}

#[test]
fn a_batchers_own_batch_comes_out_the_same() {
    let mut membership = membership(3);
    let mut target = membership.placement.map.clone();
    target.put(PartitionId(4), ShardId(2));
    membership.placement.target = Some(target);
    let (reply_to, responder, principal, client) = (REPLY_TO, NodeId(9), Principal(4), ClientId(5));
    let (partition, seq) = (PartitionId(4), Seq(6));
    let read = Addressed::Read { partitions: partitions([2, 0]), principal, reply_to, query: b"q" };
    let honest = batch(|it| {
        let broadcasts = [
            Broadcast::OpenSession { reply_to, responder, principal },
            Broadcast::OpenProvisionalSession { reply_to, responder, principal },
            Broadcast::ConfirmSession { reply_to, responder, principal, client },
            Broadcast::CloseSession { reply_to, responder, principal, client },
            Broadcast::Renew { principal, client, floor: seq },
            Broadcast::Reserve { principal, client, seq, partition },
            Broadcast::Moving { partition, responder, command: command(2, b"moving") },
            Broadcast::Watch(Scope::All),
        ];
        for (turn, record) in (0..).zip(broadcasts) {
            it.push_broadcast(&record);
            it.push_command(ShardId(turn % 3), PartitionId(turn), command(3, b"one"));
            it.push_command(ShardId(2), PartitionId(2), command(1, b""));
            let placement = &membership.placement;
            it.push_addressed(&partitions([4, 0]), &transaction([4, 0], b"two"), placement, EPOCH);
            it.push_addressed(&partitions([2, 0]), &read, placement, EPOCH);
        }
    });
    assert_eq!(rebuild(&honest, &membership), Some(honest));
}

#[test]
fn the_largest_transaction_that_a_batcher_admits_passes_behind_a_full_batch() {
    let (membership, all) = (membership(512), 0..1024);
    let (large, bytes) = (vec![1; MAX_COMMAND_BYTES - 1], vec![2; MAX_COPIES_BYTES / 512]);
    for format in [LogFormat::V6, LogFormat::V7] {
        let honest = batch(|it| {
            it.follow(format);
            (0..2).for_each(|_| it.push_command(ShardId(0), PartitionId(0), command(1, &large)));
            let record = transaction(all.clone(), &bytes);
            it.push_addressed(&partitions(all.clone()), &record, &membership.placement, EPOCH);
        });
        assert!(rebuild(&honest, &Membership { format, ..membership.clone() }) == Some(honest));
    }
}

#[test]
fn no_record_that_only_replicas_write_passes() {
    let (at, client, vote) = (Position(9), ClientId(5), &b"yes"[..]);
    for record in [
        Addressed::Vote { transaction: at, client, voter: 0, turn: 0, vote },
        Addressed::FirstVotes { transaction: at, client, votes: vote },
        Addressed::PartlyPrivateVote(crate::wire::addressed::PartlyPrivateVote {
            transaction: at,
            client,
            voter: 0,
            turn: 1,
            public: vote,
            reader: PartitionId(1),
            private_bytes: 3,
            private: vote,
        }),
        Addressed::Abort { transaction: at },
        Addressed::Message { to: partitions([1]), number: 1, message: vote },
    ] {
        assert_eq!(rebuild(&addressed([1], &record, EPOCH), &membership(3)), None, "{record:?}");
    }
    let (partitions, participant) = ([PartitionId(1), PartitionId(2)], Participant::First);
    let (responder, command) = (NodeId(1), command(1, b"x"));
    for record in [
        Broadcast::Memory(b"report"),
        Broadcast::Growth(crate::wire::value::VoteGrowth {
            transaction: at,
            account: PartitionId(1),
            bytes: u64::MAX,
            voter: 0,
            turn: 0,
            cast_ms: 0,
        }),
        Broadcast::OnBehalf { transaction: at, session: client },
        Broadcast::Packed(&[0, 0]),
        Broadcast::SessionCapacity { replica: responder, sessions: 0 },
        Broadcast::MemoryInRelease01 { shard: ShardId(0), has_free_memory: false },
        Broadcast::TransactionInRelease01 { partitions, responder, command },
        Broadcast::VoteInRelease01 { partitions, position: at, participant, vote },
    ] {
        let forged = batch(|it| it.push_broadcast(&record));
        assert_eq!(rebuild(&forged, &membership(3)), None, "{record:?}");
    }
}

#[test]
fn no_command_beyond_a_batchers_limits_passes() {
    let (partition, too_long) = (PartitionId(0), vec![0; MAX_COMMAND_BYTES + 1]);
    let above_its_floor = Command { floor: Seq(7), ..command(1, b"x") };
    for command in [command(0, b"x"), command(2, b"x"), command(1, &too_long), above_its_floor] {
        let participants = partitions([0, 1]);
        let moving = Broadcast::Moving { partition, responder: NodeId(1), command };
        for forged in [
            batch(|it| it.push_command(ShardId(0), partition, command)),
            batch(|it| it.push_broadcast(&moving)),
            addressed([0, 1], &Addressed::Transaction { participants, command }, EPOCH),
        ] {
            assert!(rebuild(&forged, &membership(3)).is_none());
        }
    }
    for participants in [Participants::default(), [partition; 2].into()] {
        let record = Addressed::Transaction { participants, command: command(1, b"x") };
        assert_eq!(rebuild(&addressed([0], &record, EPOCH), &membership(3)), None);
    }
}

#[test]
fn the_sender_chooses_neither_positions_nor_the_width() {
    let slice = |shard, offsets: &[u32]| {
        let (partition, command) = (PartitionId(shard), command(2, b"xy"));
        let placed = offsets.iter().map(|&offset| Placed { partition, offset, command });
        let commands = placed.flat_map(|it| codec::encode(&it)).collect();
        ShardRecords { shard: ShardId(shard), responder: NodeId(1), commands }
    };
    let by_shard = vec![slice(0, &[0, 0, 1, 0]), slice(1, &[2, 9000])];
    let forged = Batch { width: u32::MAX, broadcast_width: 77, by_shard, ..Batch::default() };
    let rebuilt = rebuild(&forged, &membership(3)).unwrap();
    let entries = rebuilt.by_shard.iter().flat_map(|it| Entry::each(&it.commands));
    let offsets: Vec<_> = entries.map(|it| it.offsets(&[]).unwrap()).collect();
    assert_eq!(offsets, [0..2, 2..4, 4..6, 6..8, 8..10]);
    assert_eq!((rebuilt.width, rebuilt.broadcast_width), (10, 0));
}

#[test]
fn a_transaction_goes_to_exactly_its_participants() {
    let record = transaction([0, 1], b"x");
    let forged = addressed([0, 3, 2], &record, EPOCH);
    let mut expected = addressed([0, 1], &record, EPOCH);
    // The sender named nobody for that shard, which has no replica here either.
    expected.by_shard[1].responder = NodeId::default();
    assert_eq!(rebuild(&forged, &membership(3)), Some(expected));
}

#[test]
fn a_small_batch_cannot_grow_beyond_what_a_link_carries() {
    let (bytes, membership) = (vec![0; MAX_COMMAND_BYTES], membership(64));
    let wide = addressed([0], &transaction(0..64, &bytes), EPOCH);
    let older = Membership { format: LogFormat::V6, ..membership.clone() };
    assert!(rebuild(&wide, &older).is_none());
    assert!(rebuild(&wide, &membership).unwrap().size_bytes() < 2 * MAX_COMMAND_BYTES);
    // The copies of each are just few enough to be made.
    let (record, placement) = (transaction(0..31, &bytes), &membership.placement);
    let two = batch(|it| {
        (0..2).for_each(|_| it.push_addressed(&[PartitionId(0)], &record, placement, EPOCH))
    });
    assert!(rebuild(&two, &older).is_none() && rebuild(&two, &membership).is_none());
}

#[test]
fn a_record_of_an_earlier_epoch_keeps_it_and_goes_only_to_the_partition_that_answers() {
    let (record, earlier) = (transaction([1, 2], b"x"), Epoch(EPOCH.0 - 1));
    let rebuilt = rebuild(&addressed([1, 2], &record, earlier), &membership(3));
    assert_eq!(rebuilt, Some(addressed([1], &record, earlier)));
}

#[test]
fn a_batch_of_a_later_epoch_passes_once_the_proxy_has_caught_up() {
    let later = Membership { epoch: Epoch(EPOCH.0 + 1), ..membership(4) };
    let new_shard = batch(|it| it.push_command(ShardId(3), PartitionId(3), command(1, b"x")));
    for early in [addressed([1, 2], &transaction([1, 2], b"x"), later.epoch), new_shard] {
        assert_eq!(rebuild(&early, &membership(3)), None);
        assert_eq!(rebuild(&early, &later), Some(early));
    }
}

#[test]
fn a_batch_that_names_an_unbatcher_passes_only_once_that_has_been_a_member() {
    let (early, principal, client) = (membership(3), Principal(4), ClientId(5));
    let later = Membership { next_id: NodeId(early.next_id.0 + 1), ..early.clone() };
    let (reply_to, responder) = (ReplyTo { unbatcher: early.next_id, ..REPLY_TO }, NodeId(1));
    let (command, to) = (Command { reply_to, ..command(1, b"x") }, partitions([1, 2]));
    let broadcasts = [
        Broadcast::OpenSession { reply_to, responder, principal },
        Broadcast::OpenProvisionalSession { reply_to, responder, principal },
        Broadcast::ConfirmSession { reply_to, responder, principal, client },
        Broadcast::CloseSession { reply_to, responder, principal, client },
        Broadcast::Moving { partition: PartitionId(1), responder, command },
    ];
    let read = Addressed::Read { partitions: to.clone(), principal, reply_to, query: b"q" };
    let others = [
        batch(|it| it.push_command(ShardId(0), PartitionId(0), command)),
        addressed([1, 2], &read, EPOCH),
        addressed([1, 2], &Addressed::Transaction { participants: to, command }, EPOCH),
    ];
    for batch in
        broadcasts.map(|record| batch(|it| it.push_broadcast(&record))).into_iter().chain(others)
    {
        assert_eq!(rebuild(&batch, &early), None);
        assert_eq!(rebuild(&batch, &later), Some(batch));
    }
}

#[test]
fn a_transaction_whose_body_is_broadcast_passes_from_format_7_on() {
    let (membership, all, bytes) = (membership(150), 0..150, vec![2; 64 << 10]);
    let honest = batch(|it| {
        it.follow(membership.format);
        let record = transaction(all.clone(), &bytes);
        it.push_addressed(&partitions(all), &record, &membership.placement, EPOCH);
        it.push_broadcast(&Broadcast::Watch(Scope::All));
    });
    let older = Membership { format: LogFormat::V6, ..membership.clone() };
    let without_bodies = Batch { broadcast: Default::default(), ..honest.clone() };
    assert!(rebuild(&honest, &older).is_none() && rebuild(&without_bodies, &membership).is_none());
    assert!(rebuild(&honest, &membership) == Some(honest));
}
