//! One replica of each shard, with the test as batcher, leader and unbatcher.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_execution::{CommonState, Lane, LaneConfig, Output};
use gridlog_protocol::frontend::{Refusal, Response};
use gridlog_protocol::value::*;
use gridlog_protocol::*;

use crate::probe::Seen;

pub const SESSION_TTL_MS: u64 = 3000;
pub const OWNER: Principal = Principal(7);

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Result(Vec<u8>),
    Refused(Refusal),
    Opened(ClientId),
}

#[derive(Clone, Debug)]
pub struct Write {
    pub principal: Principal,
    pub client: ClientId,
    pub seq: u64,
    pub floor: u64,
    pub route: Route,
    pub bytes: Vec<u8>,
}

pub struct Cluster<S> {
    pub membership: Membership,
    pub lanes: Vec<Lane<S>>,
    pub log: Vec<Value>,
    /// Halves that the lanes have submitted, and that the test has yet to log.
    pub halves: Vec<Vec<u8>>,
    pub replies: BTreeMap<Tag, Reply>,
    /// The sum of every lane's state digest at each mark.
    pub marks: BTreeMap<Slot, u64>,
    /// The records for the next slot.
    pub batch: Batch,
    slices: BTreeMap<ShardId, Vec<u8>>,
    clock_ms: u64,
    last_tag: Tag,
}

pub fn membership(shards: u16) -> Membership {
    let replica = |shard| Member {
        name: format!("replica-{shard}"),
        address: String::new(),
        http: String::new(),
        zone: String::new(),
        roles: [Role::Replica].into(),
        shard: Some(ShardId(shard)),
    };
    Membership {
        epoch: Epoch(0),
        since: Slot(0),
        nodes: (0..shards).map(|shard| (replica_of(ShardId(shard)), replica(shard))).collect(),
        next_id: NodeId(shards.into()),
        grid: Grid::new(Vec::new(), 1),
        placement: Placement::even(shards),
        plain: false,
    }
}

pub fn replica_of(shard: ShardId) -> NodeId {
    NodeId(shard.0.into())
}

pub fn lanes<S: StateMachine>(shard: ShardId, count: usize, common: &CommonState) -> Vec<Lane<S>> {
    let (me, session_ttl) = (replica_of(shard), Duration::from_millis(SESSION_TTL_MS));
    let config = |index| LaneConfig { me, shard, index, count, session_ttl };
    (0..count).map(|index| Lane::new(config(index), common.clone())).collect()
}

pub fn stamp(round: u64, clock_ms: Option<u64>) -> Stamp {
    let ballot = Ballot { round, ..Ballot::default() };
    Stamp { ballot, clock: clock_ms.map(|ms| Time(ms * 1000)), wall_ms: 1 << 40 }
}

pub fn one(partition: u16) -> Route {
    Route::One(PartitionId(partition))
}

pub fn two(first: u16, second: u16) -> Route {
    Route::Two(PartitionId(first), PartitionId(second))
}

impl Write {
    pub fn new(client: ClientId, seq: u64, route: Route) -> Write {
        Write { principal: OWNER, client, seq, floor: 0, route, bytes: Vec::new() }
    }
}

impl<S: StateMachine> Cluster<S> {
    pub fn new(shards: u16, lanes_each: usize) -> Self {
        let membership = membership(shards);
        let genesis = CommonState::genesis(&membership);
        Cluster {
            lanes: (0..shards).flat_map(|s| lanes(ShardId(s), lanes_each, &genesis)).collect(),
            membership,
            log: Vec::new(),
            halves: Vec::new(),
            replies: BTreeMap::new(),
            marks: BTreeMap::new(),
            batch: Batch::default(),
            slices: BTreeMap::new(),
            clock_ms: 0,
            last_tag: Tag(0),
        }
    }

    /// Opens a session in a slot of its own.
    pub fn open(&mut self) -> ClientId {
        let tag = self.add_open();
        self.tick(0);
        match self.replies[&tag] {
            Reply::Opened(client) => client,
            ref other => panic!("no session: {other:?}"),
        }
    }

    pub fn add_open(&mut self) -> Tag {
        let reply_to = self.reply_to();
        self.add_common(Common::OpenSession { reply_to, responder: NodeId(0), principal: OWNER });
        reply_to.tag
    }

    pub fn add_renew(&mut self, client: ClientId, floor: u64) {
        self.add_common(Common::Renew { principal: OWNER, client, floor: Seq(floor) });
    }

    pub fn add_common(&mut self, record: Common<'_>) {
        self.batch.width += record.width();
        self.batch.common_width += record.width();
        self.add_common_bytes(&codec::encode(&record));
    }

    pub fn add_common_bytes(&mut self, bytes: &[u8]) {
        let mut common = Vec::from(std::mem::take(&mut self.batch.common));
        common.extend_from_slice(bytes);
        self.batch.common = common.into();
    }

    pub fn add(&mut self, write: &Write) -> Tag {
        let Write { principal, client, seq, floor, route, ref bytes } = *write;
        let (reply_to, seq, floor) = (self.reply_to(), Seq(seq), Seq(floor));
        let command = Command { reply_to, principal, client, seq, floor, width: 1, bytes };
        let (Route::One(partition) | Route::Two(partition, _)) = route;
        let shard = self.membership.placement.shard_of(partition);
        if let Route::Two(_, second) = route {
            let (partitions, responder) = ([partition, second], replica_of(shard));
            self.add_common(Common::Spanning { partitions, responder, command });
        } else {
            let placed =
                Placed { partition, offset: self.batch.width - self.batch.common_width, command };
            codec::append(&placed, self.slices.entry(shard).or_default());
            self.batch.width += 1;
        }
        reply_to.tag
    }

    /// Logs one write in a slot of its own.
    pub fn write(&mut self, write: &Write) -> Tag {
        let tag = self.add(write);
        self.tick(0);
        tag
    }

    /// Logs what has been added, `ms` after the slot before.
    pub fn tick(&mut self, ms: u64) {
        self.clock_ms += ms;
        let mut batch = std::mem::take(&mut self.batch);
        for (shard, commands) in std::mem::take(&mut self.slices) {
            batch.slices.push(Slice {
                shard,
                responder: replica_of(shard),
                commands: commands.into(),
            });
        }
        self.apply(Value {
            stamp: stamp(1, Some(self.clock_ms)),
            body: Body::Batches(vec![batch]),
        });
    }

    /// Logs halves until there are no more.
    pub fn settle(&mut self) {
        while !self.halves.is_empty() {
            for half in std::mem::take(&mut self.halves) {
                self.add_common_bytes(&half);
            }
            self.tick(0);
        }
    }

    pub fn apply(&mut self, value: Value) {
        let (slot, mut out) = (self.slot().next(), Output::default());
        self.lanes.iter_mut().for_each(|lane| lane.apply(slot, &value, &mut out));
        self.log.push(value);
        self.collect(out);
    }

    pub fn slot(&self) -> Slot {
        Slot(self.log.len() as u64)
    }

    pub fn read(&mut self, partition: u16) -> Tag {
        self.read_at(self.slot(), PartitionId(partition), &[])
    }

    pub fn read_at(&mut self, watermark: Slot, partition: PartitionId, bytes: &[u8]) -> Tag {
        let (reply_to, mut out) = (self.reply_to(), Output::default());
        let query = codec::encode(&Query { partition, reply_to, bytes });
        let each = self.lanes.len() / self.membership.nodes.len();
        let shard = usize::from(self.membership.placement.shard_of(partition).0);
        for lane in &mut self.lanes[shard * each..][..each] {
            lane.read(watermark, &query, &mut out);
        }
        self.collect(out);
        reply_to.tag
    }

    /// How many commands a partition of probes has run.
    pub fn runs(&mut self, partition: u16) -> u64 {
        let tag = self.read(partition);
        self.seen(tag).runs
    }

    #[track_caller]
    pub fn seen(&self, tag: Tag) -> Seen {
        match self.replies.get(&tag) {
            Some(Reply::Result(bytes)) => codec::decode(bytes).unwrap(),
            other => panic!("expected a result, got {other:?}"),
        }
    }

    pub fn refusal(&self, tag: Tag) -> Option<Refusal> {
        match self.replies.get(&tag) {
            Some(&Reply::Refused(why)) => Some(why),
            _ => None,
        }
    }

    pub fn digests(&self) -> BTreeMap<PartitionId, u64> {
        self.lanes.iter().flat_map(Lane::digests).collect()
    }

    fn reply_to(&mut self) -> ReplyTo {
        let tag = Tag(self.last_tag.0 + 1);
        self.last_tag = tag;
        ReplyTo { unbatcher: NodeId(100 + tag.0 as u32 % 2), conn: ConnId(tag.0 / 5), tag }
    }

    fn collect(&mut self, mut out: Output) {
        for (tag, reply) in replies(&mut out) {
            assert_eq!(self.replies.insert(tag, reply), None, "{tag} was answered twice");
        }
        for mark in out.take_marks() {
            let sum = self.marks.entry(mark.slot).or_default();
            *sum = sum.wrapping_add(mark.state);
        }
        // Sorted, so that the log is the same whichever lanes they came from.
        self.halves.extend(records(out.take_halves()));
        self.halves.sort();
    }
}

/// Takes the replies apart as an unbatcher would.
pub fn replies(out: &mut Output) -> Vec<(Tag, Reply)> {
    let mut all = Vec::new();
    for (_, mut replies) in out.take_replies() {
        for (conn, length) in replies.runs {
            for response in codec::decode_each(&replies.bytes.split_to(length as usize)) {
                let (tag, reply) = match response.unwrap() {
                    Response::Result { tag, result } => (tag, Reply::Result(result.to_vec())),
                    Response::Refused { tag, why } => (tag, Reply::Refused(why)),
                    Response::SessionOpened { tag, client } => (tag, Reply::Opened(client)),
                    other => panic!("a lane sent {other:?}"),
                };
                assert_eq!(conn.0, tag.0 / 5, "a reply went to the wrong connection");
                all.push((tag, reply));
            }
        }
    }
    all
}

/// The common records of `batches`, each encoded by itself.
pub fn records(batches: Vec<Batch>) -> Vec<Vec<u8>> {
    let each = batches.iter().flat_map(|batch| codec::decode_each::<Common>(&batch.common));
    each.map(|record| codec::encode(&record.unwrap())).collect()
}
