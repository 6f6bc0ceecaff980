//! A log of key-value commands, and the marks that any replica of it must take.

use std::sync::Arc;

use bytes::Bytes;
use gridlog_execution::{GlobalState, Lane, LaneConfig, Output};
use gridlog_kv::{Op, Store, partition_of};
use gridlog_protocol::wire::addressed::Addressed;
use gridlog_protocol::wire::builder::BatchBuilder;
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::*;
use gridlog_protocol::*;
use gridlog_replica::{Setup, Tuning};

/// Batcher, leader, acceptor and unbatcher in one.
pub const HUB: NodeId = NodeId(100);
pub const PROXIES: [NodeId; 2] = [NodeId(101), NodeId(102)];
const SHARD: ShardId = ShardId(0);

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
        format: LogFormat::LATEST,
        // The hub answers no inquiry about the log, so the replicas must start in one.
        log: Some(LogId(1)),
        epoch: Epoch(0),
        since: Slot(0),
        nodes: replicas.chain([hub]).chain(PROXIES.map(|id| member(id, &[Role::Proxy]))).collect(),
        next_id: NodeId(200),
        grid: Grid::new(vec![vec![HUB]], 1),
        next_shard: ShardId(1),
        placement: Placement::even(1),
        plain: false,
        settings: ClusterSettings { session_ttl_ms: 24 * 3_600_000, ..ClusterSettings::INITIAL },
        former_names: Default::default(),
        aliases: Default::default(),
        flags: Default::default(),
        moved: Default::default(),
        copies: None,
        healing: Default::default(),
    }
}

pub fn setup(me: NodeId, first: &Arc<Membership>, tuning: Tuning) -> Setup {
    let lanes = 2 + me.0 as usize;
    let shard = first.nodes.get(&me).and_then(|member| member.shard).unwrap_or(SHARD);
    Setup { cluster: ClusterId(1), me, shard, first: first.clone(), lanes, tuning }
}

pub fn reply_to(tag: u64) -> ReplyTo {
    ReplyTo { unbatcher: HUB, conn: ConnId(1), tag: Tag(tag) }
}

pub fn get(tag: u64, key: &[u8]) -> Bytes {
    let bytes = &codec::encode(&Op::Get { key });
    let (partition, principal) = (partition_of(key), Principal::default());
    codec::encode(&Query { partition, principal, reply_to: reply_to(tag), bytes }).into()
}

pub fn transaction(
    participants: Participants,
    command: Command<'_>,
    placement: &Placement,
    epoch: Epoch,
    responder: impl FnMut(ShardId) -> NodeId,
) -> Batch {
    let (mut batch, recipients) = (BatchBuilder::default(), participants.clone());
    let record = Addressed::Transaction { participants, command };
    batch.push_addressed(&recipients, &record, placement, epoch);
    batch.seal(responder)
}

pub struct Log {
    /// Slot 1 first.
    pub values: Vec<Value>,
    pub state_hashes: Vec<StateHash>,
    /// Whether the stamps of new slots carry a time of day, which then follows their clock.
    pub has_time_of_day: bool,
    reference: Lane<Store>,
    ballot: Ballot,
    client: ClientId,
    seq: u64,
    /// The slot whose time all later ones share, if time is being held.
    held_at: Option<Slot>,
}

impl Log {
    /// A log whose slots do not name it.
    pub fn new(first: &Arc<Membership>) -> Log {
        Log::begun_by(Ballot::default(), first)
    }

    pub fn begun_by(ballot: Ballot, first: &Arc<Membership>) -> Log {
        let Setup { me, shard, .. } = setup(HUB, first, Tuning::tiny());
        let config = LaneConfig { me, shard, index: 0, count: 1 };
        let reference = Lane::new(config, GlobalState::genesis(first));
        let id = LogId::beginning_with(Stamp { ballot, ..Stamp::default() });
        let client = id.map_or(ClientId(1), |id| ClientId::opened_at(Position(1), id));
        let (values, state_hashes, has_time_of_day) = Default::default();
        let mut log = Log {
            values,
            state_hashes,
            has_time_of_day,
            reference,
            ballot,
            client,
            seq: 0,
            held_at: None,
        };
        let (reply_to, principal) = (reply_to(0), Principal(0));
        log.broadcast(&Broadcast::OpenSession { reply_to, responder: HUB, principal });
        log
    }

    pub fn end(&self) -> Slot {
        Slot(self.values.len() as u64)
    }

    pub fn value(&self, slot: Slot) -> Value {
        self.values[slot.0 as usize - 1].clone()
    }

    pub fn hold_time(&mut self, is_held: bool) {
        self.held_at = is_held.then(|| self.end());
    }

    /// Each slot takes 100 ms of log time, unless time is held.
    pub fn push(&mut self, body: Body) {
        let slot = self.end().next();
        let clock = (slot > Slot(1)).then_some(Time(self.held_at.unwrap_or(slot).0 * 100_000));
        let wall_ms = clock.filter(|_| self.has_time_of_day).map_or(0, |clock| clock.0 / 1000);
        let value = Value { stamp: Stamp { clock, ballot: self.ballot, wall_ms }, body };
        let mut output = Output::default();
        self.reference.apply(&[(slot, value.clone())], &mut output);
        self.state_hashes.extend(output.take_state_hashes());
        self.values.push(value);
    }

    pub fn broadcast(&mut self, record: &Broadcast) {
        let (width, broadcast) = (record.width(), codec::encode(record).into());
        let batch = Batch { width, broadcast_width: width, broadcast, by_shard: Vec::new() };
        self.push(Body::Batches(vec![batch]));
    }

    /// The first replica answers, with the sequence number as the tag.
    pub fn write(&mut self, op: Op) {
        self.seq += 1;
        let (seq, bytes, responder) = (Seq(self.seq), &codec::encode(&op), NodeId(0));
        let (reply_to, principal) = (reply_to(seq.0), Principal(0));
        let command =
            Command { reply_to, principal, client: self.client, seq, floor: seq, width: 1, bytes };
        match op.route() {
            Route::One(partition) => {
                let commands = codec::encode(&Placed { partition, offset: 0, command }).into();
                let by_shard = vec![ShardRecords { shard: SHARD, responder, commands }];
                self.push(Body::Batches(vec![Batch { width: 1, by_shard, ..Batch::default() }]));
            }
            Route::Many(participants) => {
                let global = self.reference.global();
                let batch =
                    transaction(participants, command, global.placement(), global.epoch(), |_| {
                        responder
                    });
                self.push(Body::Batches(vec![batch]));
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
