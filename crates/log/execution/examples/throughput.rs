//! Measures how fast lanes apply 16-byte puts, with no network or disk.
//!
//! `cargo run --release -p gridlog-execution --example throughput`

mod common;

use std::time::Instant;

use gridlog_execution::{Lane, Output};
use gridlog_kv::{Op, Store, partition_of};
use gridlog_protocol::wire::value::*;
use gridlog_protocol::*;

use self::common::{ME, SHARD};

const KEYS: u64 = 1_000_000;
const CLIENTS: u64 = 64;
const SLOTS: u64 = 8000;
const COMMANDS_PER_SLOT: u64 = 1000;
/// How many commands a client sends at once, and how many it has in flight.
const BURST: u64 = 100;
const WINDOW: u64 = 500;

fn main() {
    let log: Vec<_> = (0..SLOTS).map(|index| (Slot(index + 1), value(index))).collect();
    for count in [1, 2, 4, 8] {
        let start = Instant::now();
        let elapsed = std::thread::scope(|scope| {
            let log = &log;
            let lanes: Vec<_> =
                (0..count).map(|i| scope.spawn(move || run(log, i, count))).collect();
            let lanes: Vec<_> = lanes.into_iter().map(|lane| lane.join().unwrap()).collect();
            let elapsed = start.elapsed();
            assert!(lanes.iter().all(|lane| lane.digest() != 0));
            elapsed
        });
        let rate = ((SLOTS - 1) * COMMANDS_PER_SLOT) as f64 / elapsed.as_secs_f64();
        println!("{count} lanes: {:.2} million puts a second", rate / 1e6);
    }
}

fn run(log: &[(Slot, Value)], index: usize, count: usize) -> Lane<Store> {
    let (mut lane, mut out) = (common::lane(index, count), Output::default());
    for round in log.chunks(1) {
        lane.apply(round, &mut out);
        std::hint::black_box(out.take_replies());
    }
    lane
}

/// The first slot opens the sessions, and the others are full of puts.
fn value(index: u64) -> Value {
    let mut records = Vec::new();
    let batch = if index == 0 {
        let reply_to = ReplyTo { unbatcher: ME, conn: ConnId(0), tag: Tag(0) };
        let open = Broadcast::OpenSession { reply_to, responder: ME, principal: Principal(0) };
        (0..CLIENTS).for_each(|_| codec::append(&open, &mut records));
        let width = CLIENTS as u32;
        Batch { width, broadcast_width: width, broadcast: records.into(), by_shard: Vec::new() }
    } else {
        (0..COMMANDS_PER_SLOT).for_each(|n| put(index * COMMANDS_PER_SLOT + n, &mut records));
        let shard_records = ShardRecords { shard: SHARD, responder: ME, commands: records.into() };
        Batch { width: COMMANDS_PER_SLOT as u32, by_shard: vec![shard_records], ..Batch::default() }
    };
    let stamp = Stamp { clock: Some(Time(index * 200)), ..Stamp::default() };
    Value { stamp, body: Body::Batches(vec![batch]) }
}

fn put(n: u64, records: &mut Vec<u8>) {
    let (client, seq) = (1 + n / BURST % CLIENTS, 1 + n / (BURST * CLIENTS) * BURST + n % BURST);
    let key = &((n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20) % KEYS).to_le_bytes();
    let command = Command {
        reply_to: ReplyTo { unbatcher: ME, conn: ConnId(client), tag: Tag(seq) },
        principal: Principal(0),
        client: ClientId(client),
        seq: Seq(seq),
        floor: Seq(seq.saturating_sub(WINDOW)),
        width: 1,
        bytes: &Op::Put { key, value: &u128::from(n).to_le_bytes() }.encode(),
    };
    let offset = (n % COMMANDS_PER_SLOT) as u32;
    codec::append(&Placed { partition: partition_of(key), offset, command }, records);
}
