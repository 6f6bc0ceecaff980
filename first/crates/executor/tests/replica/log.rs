//! A log of key-value commands, and the marks that any replica of it must take.

use std::sync::Arc;

use bytes::Bytes;
use gridlog_execution::{CommonState, Lane, LaneConfig, Output};
use gridlog_executor::{Setup, Tuning};
use gridlog_kv::{Op, Store, partition_of};
use gridlog_protocol::status::Mark;
use gridlog_protocol::value::*;
use gridlog_protocol::*;

/// Batcher, leader, acceptor and unbatcher in one.
pub const HUB: NodeId = NodeId(100);
pub const PROXIES: [NodeId; 2] = [NodeId(101), NodeId(102)];
const SHARD: ShardId = ShardId(0);
const CLIENT: ClientId = ClientId(1);

pub fn membership(replicas: u32) -> Membership {
    let member = |id: NodeId, roles: &[Role]| {
        let label = |kind| format!("{kind}-{id}");
        let member = Member {
            name: label("node"),
            address: label("address"),
            http: label("http"),
            zone: String::new(),
            roles: roles.iter().copied().collect(),
            shard: roles.contains(&Role::Replica).then_some(SHARD),
        };
        (id, member)
    };
    let hub = member(HUB, &[Role::Batcher, Role::Leader, Role::Acceptor, Role::Unbatcher]);
    let replicas = (0..replicas).map(|id| member(NodeId(id), &[Role::Replica]));
    Membership {
        epoch: Epoch(0),
        since: Slot(0),
        nodes: replicas.chain([hub]).chain(PROXIES.map(|id| member(id, &[Role::Proxy]))).collect(),
        next_id: NodeId(200),
        grid: Grid::new(vec![vec![HUB]], 1),
        placement: Placement::even(1),
        plain: false,
    }
}

pub fn setup(me: NodeId, first: &Arc<Membership>, tuning: Tuning) -> Setup {
    let (session_ttl, lanes) = (std::time::Duration::from_secs(1 << 20), 2 + me.0 as usize);
    Setup { me, shard: SHARD, first: first.clone(), session_ttl, lanes, tuning }
}

pub fn reply_to(tag: u64) -> ReplyTo {
    ReplyTo { unbatcher: HUB, conn: ConnId(1), tag: Tag(tag) }
}

pub fn get(tag: u64, key: &[u8]) -> Bytes {
    let bytes = &codec::encode(&Op::Get { key });
    codec::encode(&Query { partition: partition_of(key), reply_to: reply_to(tag), bytes }).into()
}

pub struct Log {
    /// Slot 1 first.
    pub values: Vec<Value>,
    pub marks: Vec<Mark>,
    reference: Lane<Store>,
    seq: u64,
}

impl Log {
    pub fn new(first: &Arc<Membership>) -> Log {
        let Setup { me, shard, session_ttl, .. } = setup(HUB, first, Tuning::tiny());
        let config = LaneConfig { me, shard, index: 0, count: 1, session_ttl };
        let reference = Lane::new(config, CommonState::genesis(first));
        let mut log = Log { values: Vec::new(), marks: Vec::new(), reference, seq: 0 };
        let (reply_to, principal) = (reply_to(0), Principal(0));
        log.common(&Common::OpenSession { reply_to, responder: HUB, principal });
        log
    }

    pub fn end(&self) -> Slot {
        Slot(self.values.len() as u64)
    }

    pub fn value(&self, slot: Slot) -> Value {
        self.values[slot.0 as usize - 1].clone()
    }

    /// Each slot takes 100 ms of log time.
    pub fn push(&mut self, body: Body) {
        let slot = self.end().next();
        let clock = (slot > Slot(1)).then_some(Time(slot.0 * 100_000));
        let value = Value { stamp: Stamp { clock, ..Stamp::default() }, body };
        let mut output = Output::default();
        self.reference.apply(slot, &value, &mut output);
        self.marks.extend(output.take_marks());
        self.values.push(value);
    }

    pub fn common(&mut self, record: &Common) {
        let (width, common) = (record.width(), codec::encode(record).into());
        let batch = Batch { width, common_width: width, common, slices: Vec::new() };
        self.push(Body::Batches(vec![batch]));
    }

    /// The first replica answers, with the sequence number as the tag.
    pub fn write(&mut self, op: Op) {
        self.seq += 1;
        let (seq, bytes, responder) = (Seq(self.seq), &codec::encode(&op), NodeId(0));
        let (reply_to, principal) = (reply_to(seq.0), Principal(0));
        let command =
            Command { reply_to, principal, client: CLIENT, seq, floor: seq, width: 1, bytes };
        match op.route() {
            Route::One(partition) => {
                let commands = codec::encode(&Placed { partition, offset: 0, command }).into();
                let slices = vec![Slice { shard: SHARD, responder, commands }];
                self.push(Body::Batches(vec![Batch { width: 1, slices, ..Batch::default() }]));
            }
            Route::Two(a, b) => {
                self.common(&Common::Spanning { partitions: [a, b], responder, command });
            }
        }
    }

    /// Counters, which show a slot applied twice, and values that make some partitions large.
    pub fn churn(&mut self, slots: u64) {
        for _ in 0..slots {
            let n = self.seq;
            match n % 8 {
                0 => self.write(Op::Put { key: &(n % 56).to_be_bytes(), value: &[n as u8; 1100] }),
                _ => self.write(Op::Increment { key: &(n * 7 % 23).to_le_bytes(), by: n }),
            }
        }
    }
}
