//! What a batcher admits of requests for several partitions, and what it charges for them.

use gridlog_protocol::wire::frontend::{MAX_COMMAND_BYTES, NO_FLOOR, Refusal, Request};
use gridlog_protocol::wire::message::{Message, ToProxy, ToReplica};
use gridlog_protocol::wire::part::PartQuery;
use gridlog_protocol::wire::value::Query;
use gridlog_protocol::{ClientId, LogFormat, Participants, PartitionId, Route, Seq, Tag, codec};

use crate::harness::{Cluster, MAJORITY, Reply, Shape};

/// Even partitions are on the shard of `r1`, and odd ones on that of `r2`.
const TWO_SHARDS: Shape = Shape { replicas: 1, shards: 2, ..MAJORITY };

type Make = fn(Tag, &[u16]) -> Request<'static>;
const KINDS: [Make; 2] = [transaction, logged_read];

fn list(ids: &[u16]) -> Participants {
    ids.iter().copied().map(PartitionId).collect()
}

fn transaction(tag: Tag, ids: &[u16]) -> Request<'static> {
    let (client, seq, route) = (ClientId(1), Seq(tag.0), Route::Many(list(ids)));
    Request::Write { tag, client, seq, floor: NO_FLOOR, route, width: 1, command: &[0; 100] }
}

fn logged_read(tag: Tag, ids: &[u16]) -> Request<'static> {
    Request::ReadMany { tag, partitions: list(ids), query: &[0; 100] }
}

fn refusal(c: &mut Cluster, make: Make, ids: &[u16]) -> Option<Refusal> {
    let client = c.connect("b1", 0);
    let tag = c.request(client, |tag| make(tag, ids));
    c.run_ms(20);
    c.reply(tag).and_then(|reply| if let Reply::Refused(why) = reply { Some(why) } else { None })
}

/// What the batcher tells the log and the shards that the request has cost them, in nanoseconds.
fn cost(make: Make, ids: &[u16]) -> u64 {
    let mut c = Cluster::new(TWO_SHARDS);
    c.run_ms(2000);
    assert_eq!(refusal(&mut c, make, ids), None);
    c.run_ms(2000);
    let mut total = 0;
    for ping in c.sent("b1 > p1,r1,r2 Ping") {
        let (Message::Proxy(ToProxy::Ping { usage, .. })
        | Message::Replica(ToReplica::Ping { usage, .. })) = ping.envelope.message
        else {
            unreachable!()
        };
        total += usage.iter().map(|it| it.done.as_nanos()).sum::<u64>();
    }
    total
}

#[test]
fn a_list_of_partitions_that_is_empty_or_has_a_repeat_is_invalid() {
    let mut c = Cluster::new(TWO_SHARDS);
    for make in KINDS {
        assert_eq!(refusal(&mut c, make, &[]), Some(Refusal::Invalid));
        assert_eq!(refusal(&mut c, make, &[3, 3]), Some(Refusal::Invalid));
        assert_eq!(refusal(&mut c, make, &[3, 4]), None);
    }
}

#[test]
fn a_request_that_needs_a_dead_shard_is_refused_and_others_are_not() {
    let mut c = Cluster::new(TWO_SHARDS);
    c.crash("r2");
    c.run_ms(2000);
    for make in KINDS {
        assert_eq!(refusal(&mut c, make, &[2, 5]), Some(Refusal::Unavailable));
        assert_eq!(refusal(&mut c, make, &[2, 4]), None);
    }
}

#[test]
fn a_tenant_pays_for_each_shard_and_each_partition() {
    for make in KINDS {
        assert!(cost(make, &[2, 5]) > cost(make, &[2, 4]) + 1000);
    }
    let many: Vec<_> = (0..200).map(|id| id * 2).collect();
    assert!(cost(logged_read, &many) > cost(logged_read, &[2, 4]) * 20);
    assert!(cost(transaction, &many) > cost(transaction, &[2, 4]) * 100);
}

/// Such a batch would be sent again for ever, with other clients' writes in it. Format 7 logs the body once.
#[test]
fn a_request_whose_copies_would_not_fit_in_one_message_is_invalid_in_format_6() {
    const LARGEST: &[u8] = &[0; MAX_COMMAND_BYTES];
    let kinds: [Make; 2] = [
        |tag, ids| Request::ReadMany { tag, partitions: list(ids), query: LARGEST },
        |tag, ids| {
            let (client, seq, route) = (ClientId(1), Seq(tag.0), Route::Many(list(ids)));
            Request::Write { tag, client, seq, floor: NO_FLOOR, route, width: 1, command: LARGEST }
        },
    ];
    for (format, expected) in [(LogFormat::V6, Some(Refusal::Invalid)), (LogFormat::V7, None)] {
        for make in kinds {
            let mut c = Cluster::formatted(Shape { shards: 70, ..TWO_SHARDS });
            c.restart_all_with(|first| first.format = format);
            c.run_ms(1500);
            let all = Vec::from_iter(0..70);
            assert_eq!(refusal(&mut c, make, &all[..20]), None);
            c.run_ms(1500);
            assert_eq!(refusal(&mut c, make, &all), expected);
            c.commit("behind it");
        }
    }
}

/// Every participant keeps the command and every vote.
#[test]
fn a_transaction_that_would_fill_a_shard_is_invalid() {
    let large: Make = |tag, ids| {
        let (client, seq, route) = (ClientId(1), Seq(tag.0), Route::Many(list(ids)));
        let command = &[0; MAX_COMMAND_BYTES];
        Request::Write { tag, client, seq, floor: NO_FLOOR, route, width: 1, command }
    };
    let on_one_shard = |count: u16| Vec::from_iter((0..count).map(|id| id * 2));
    let mut c = Cluster::new(TWO_SHARDS);
    assert_eq!(refusal(&mut c, transaction, &on_one_shard(1024)), Some(Refusal::Invalid));
    assert_eq!(refusal(&mut c, large, &on_one_shard(200)), Some(Refusal::Invalid));
    assert_eq!(refusal(&mut c, transaction, &Vec::from_iter(0..964)), None);
}

#[test]
fn a_tenants_wide_transactions_are_paced_and_its_narrow_ones_are_not() {
    let (mut c, wide) = (Cluster::new(TWO_SHARDS), Vec::from_iter(0..600));
    assert_eq!(refusal(&mut c, transaction, &wide), None);
    assert_eq!(refusal(&mut c, transaction, &wide), Some(Refusal::Overloaded));
    assert_eq!(refusal(&mut c, transaction, &wide[..8]), None);
    c.run_ms(1000);
    assert_eq!(refusal(&mut c, transaction, &wide), None);
}

#[test]
fn a_read_of_several_partitions_goes_in_parts_only_while_the_log_is_stuck() {
    let mut c = Cluster::new(TWO_SHARDS);
    let parts_sent = |c: &mut Cluster| {
        c.forget_sent();
        assert_eq!(refusal(c, logged_read, &[3, 4]), None);
        let mut parts = Vec::new();
        for sent in c.sent("b1 > r1,r2 Read") {
            let Message::Replica(ToReplica::Read { queries, .. }) = sent.envelope.message else {
                unreachable!()
            };
            for Query { partition, bytes, .. } in codec::decode_each(&queries).flatten() {
                let PartQuery { index, query } = PartQuery::decode(bytes).unwrap();
                parts.push((index, partition.0, query.len()));
            }
        }
        parts.sort_unstable();
        parts
    };
    assert_eq!(parts_sent(&mut c), []);
    c.lose("b1 > p");
    c.write("stuck");
    c.run_ms(3000);
    assert_eq!(parts_sent(&mut c), [(0, 3, 100), (1, 4, 100)]);
    c.heal();
    c.run_ms(3000);
    assert_eq!(parts_sent(&mut c), []);
}

/// It would hide its query from the check of access.
#[test]
fn a_client_cannot_send_a_part_itself() {
    let (mut c, query) = (Cluster::new(TWO_SHARDS), &PartQuery { index: 0, query: b"x" }.encode());
    let client = c.connect("b1", 0);
    let tag = c.request(client, |tag| Request::Read { tag, partition: PartitionId(0), query });
    assert_eq!(c.wait_for(tag), Reply::Refused(Refusal::Invalid));
}
