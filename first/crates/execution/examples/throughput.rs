//! Measures how fast lanes apply 16-byte puts, with no network or disk.
//!
//! `cargo run --release -p gridlog-execution --example throughput`

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use gridlog_execution::{CommonState, Lane, LaneConfig, Output};
use gridlog_kv::{Op, Store, partition_of};
use gridlog_protocol::value::*;
use gridlog_protocol::*;

const KEYS: u64 = 1_000_000;
const CLIENTS: u64 = 64;
const SLOTS: u64 = 8000;
const COMMANDS_PER_SLOT: u64 = 1000;
/// How many commands a client sends at once, and how many it has in flight.
const BURST: u64 = 100;
const WINDOW: u64 = 500;

const ME: NodeId = NodeId(1);
const SHARD: ShardId = ShardId(0);

fn main() {
    let log: Vec<Value> = (0..SLOTS).map(value).collect();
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

fn run(log: &[Value], index: usize, count: usize) -> Lane<Store> {
    let membership = Membership {
        epoch: Epoch(0),
        since: Slot(0),
        nodes: BTreeMap::new(),
        next_id: NodeId(2),
        grid: Grid::new(Vec::new(), 1),
        placement: Placement::even(1),
        plain: false,
    };
    let config = LaneConfig { me: ME, shard: SHARD, index, count, session_ttl: Duration::MAX };
    let (mut lane, mut out) =
        (Lane::new(config, CommonState::genesis(&membership)), Output::default());
    for (slot, value) in (1..).zip(log) {
        lane.apply(Slot(slot), value, &mut out);
        std::hint::black_box(out.take_replies());
    }
    lane
}

/// The first slot opens the sessions, and the others are full of puts.
fn value(index: u64) -> Value {
    let mut records = Vec::new();
    let batch = if index == 0 {
        let reply_to = ReplyTo { unbatcher: ME, conn: ConnId(0), tag: Tag(0) };
        let open = Common::OpenSession { reply_to, responder: ME, principal: Principal(0) };
        (0..CLIENTS).for_each(|_| codec::append(&open, &mut records));
        let width = CLIENTS as u32;
        Batch { width, common_width: width, common: records.into(), slices: Vec::new() }
    } else {
        (0..COMMANDS_PER_SLOT).for_each(|n| put(index * COMMANDS_PER_SLOT + n, &mut records));
        let slice = Slice { shard: SHARD, responder: ME, commands: records.into() };
        Batch { width: COMMANDS_PER_SLOT as u32, slices: vec![slice], ..Batch::default() }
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
