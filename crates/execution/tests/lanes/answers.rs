//! A short query may have a long answer, and one frame holds tens of thousands of them.

use gridlog_execution::Output;
use gridlog_kv::{Op, Store, partition_of};
use gridlog_protocol::frontend::Refusal;
use gridlog_protocol::value::{Query, ReplyTo};
use gridlog_protocol::{ConnId, NodeId, Tag, codec};

use crate::harness::{Cluster, Reply, Write, replies};

const MIB: usize = 1 << 20;
const LONG_BYTES: usize = 64 << 10;

fn holding(keys: &[String]) -> Cluster<Store> {
    let mut cluster = Cluster::new(1, 1);
    let client = cluster.open();
    for (seq, key) in (1..).zip(keys) {
        let put = Op::Put { key: key.as_bytes(), value: &[7; LONG_BYTES] };
        cluster.write(&Write { bytes: put.encode(), ..Write::new(client, seq, put.route()) });
    }
    cluster
}

/// Reads the keys in one round, each for that unbatcher, and tagged with its place in line.
fn get<'a>(
    cluster: &mut Cluster<Store>,
    keys: impl IntoIterator<Item = (&'a str, u32)>,
    out: &mut Output,
) {
    let mut queries = Vec::new();
    for (tag, (key, unbatcher)) in (0..).zip(keys) {
        let reply_to =
            ReplyTo { unbatcher: NodeId(unbatcher), conn: ConnId(tag / 5), tag: Tag(tag) };
        let bytes = &Op::Get { key: key.as_bytes() }.encode();
        let partition = partition_of(key.as_bytes());
        codec::append(&Query { partition, reply_to, bytes }, &mut queries);
    }
    let slot = cluster.slot();
    cluster.lanes[0].read(&[(slot, queries.into())], out);
}

fn long_answers(replies: &[(Tag, Reply)]) -> usize {
    let is_long = |reply: &Reply| matches!(reply, Reply::Result(it) if it.len() >= LONG_BYTES);
    replies.iter().filter(|(_, reply)| is_long(reply)).count()
}

#[test]
fn a_flood_of_long_answers_is_cut_short_and_only_for_its_own_partition() {
    assert_ne!(partition_of(b"noisy"), partition_of(b"quiet"));
    let (mut cluster, mut out) = (holding(&["noisy".into(), "quiet".into()]), Output::default());
    get(&mut cluster, [("noisy", 1); 2000].into_iter().chain([("quiet", 1)]), &mut out);
    let all = replies(&mut out);
    assert!(long_answers(&all) * LONG_BYTES < 10 * MIB, "{} answers", long_answers(&all));
    assert_eq!(all[1999].1, Reply::Refused(Refusal::Overloaded));
    assert_eq!((all.len(), long_answers(&all[2000..])), (2001, 1));

    get(&mut cluster, [("noisy", 1)], &mut out);
    assert_eq!(long_answers(&replies(&mut out)), 1, "the next round starts afresh");
}

#[test]
fn a_flood_of_long_answers_is_cut_short_though_it_is_spread_over_partitions() {
    let keys: Vec<_> = (0..40).map(|key: u32| key.to_string()).collect();
    let (mut cluster, mut out) = (holding(&keys), Output::default());
    get(&mut cluster, keys.iter().cycle().take(2000).map(|key| (&key[..], 1)), &mut out);
    let given = long_answers(&replies(&mut out));
    assert!(given * LONG_BYTES < 40 * MIB, "{given} answers");
}

#[test]
fn naming_a_new_unbatcher_for_each_read_reserves_little_memory() {
    let (mut cluster, mut out) = (holding(&["long".into()]), Output::default());
    get(&mut cluster, [("long", 1); 8], &mut out);
    out.take_replies();
    get(&mut cluster, (0..1000).map(|unbatcher| ("absent", unbatcher)), &mut out);
    let buffers = out.take_replies().into_iter().map(|(_, replies)| Vec::from(replies.bytes));
    let reserved: usize = buffers.map(|buffer| buffer.capacity()).sum();
    assert!(reserved < 10 * MIB, "{reserved} bytes");
}
