//! One replica of each shard, with the test as batcher, leader and unbatcher.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_execution::budget::Budget;
use gridlog_execution::{GlobalState, Lane, LaneConfig, Output, Submission};
use gridlog_protocol::wire::addressed::Addressed;
use gridlog_protocol::wire::builder::BatchBuilder;
use gridlog_protocol::wire::frontend::{Refusal, Response};
use gridlog_protocol::wire::value::*;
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
    /// Votes, aborts and messages that the lanes have submitted, and that the test has yet to log.
    pub votes: Vec<Submission>,
    pub replies: BTreeMap<Tag, Reply>,
    /// The sum of every lane's state digest at each mark.
    pub state_hashes: BTreeMap<Slot, u64>,
    /// The same for the hash of their logs, stored results and lock queues.
    pub log_hashes: BTreeMap<Slot, u64>,
    /// The records for the next slot.
    pub batch: BatchBuilder,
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
        format: LogFormat::LATEST,
        log: None,
        epoch: Epoch(0),
        since: Slot(0),
        nodes: (0..shards).map(|shard| (replica_of(ShardId(shard)), replica(shard))).collect(),
        next_id: NodeId(shards.into()),
        grid: Grid::new(Vec::new(), 1),
        next_shard: ShardId(shards),
        placement: Placement::even(shards),
        plain: false,
        settings: ClusterSettings { session_ttl_ms: SESSION_TTL_MS, ..ClusterSettings::INITIAL },
        former_names: Default::default(),
        aliases: Default::default(),
        flags: Default::default(),
        moved: Default::default(),
        copies: None,
        healing: Default::default(),
    }
}

pub fn replica_of(shard: ShardId) -> NodeId {
    NodeId(shard.0.into())
}

pub fn lanes<S: StateMachine>(shard: ShardId, count: usize, global: &GlobalState) -> Vec<Lane<S>> {
    let me = replica_of(shard);
    let config = |index| LaneConfig { me, shard, index, count };
    (0..count).map(|index| Lane::new(config(index), global.clone())).collect()
}

pub fn stamp(round: u64, clock_ms: Option<u64>) -> Stamp {
    let ballot = Ballot { round, ..Ballot::default() };
    Stamp { ballot, clock: clock_ms.map(|ms| Time(ms * 1000)), wall_ms: 1 << 40 }
}

pub fn one(partition: u16) -> Route {
    Route::One(PartitionId(partition))
}

pub fn two(first: u16, second: u16) -> Route {
    Route::two(PartitionId(first), PartitionId(second))
}

impl Write {
    pub fn new(client: ClientId, seq: u64, route: Route) -> Write {
        Write { principal: OWNER, client, seq, floor: 0, route, bytes: Vec::new() }
    }
}

impl<S: StateMachine> Cluster<S> {
    pub fn new(shards: u16, lanes_each: usize) -> Self {
        let membership = membership(shards);
        let genesis = GlobalState::genesis(&membership);
        Cluster {
            lanes: (0..shards).flat_map(|s| lanes(ShardId(s), lanes_each, &genesis)).collect(),
            membership,
            log: Vec::new(),
            votes: Vec::new(),
            replies: BTreeMap::new(),
            state_hashes: BTreeMap::new(),
            log_hashes: BTreeMap::new(),
            batch: BatchBuilder::default(),
            clock_ms: 0,
            last_tag: Tag(0),
        }
    }

    /// Opens a session in a slot of its own.
    pub fn open(&mut self) -> ClientId {
        let tag = self.add_open();
        self.tick(0);
        self.opened(tag)
    }

    pub fn add_open(&mut self) -> Tag {
        self.add_open_as(OWNER)
    }

    pub fn add_open_as(&mut self, principal: Principal) -> Tag {
        self.add_request(|reply_to, responder| Broadcast::OpenSession {
            reply_to,
            responder,
            principal,
        })
    }

    pub fn add_close(&mut self, principal: Principal, client: ClientId) -> Tag {
        self.add_request(|reply_to, responder| Broadcast::CloseSession {
            reply_to,
            responder,
            principal,
            client,
        })
    }

    /// Adds a common record that is answered.
    pub fn add_request(&mut self, make: impl FnOnce(ReplyTo, NodeId) -> Broadcast<'static>) -> Tag {
        let reply_to = self.reply_to();
        self.add_broadcast(make(reply_to, NodeId(0)));
        reply_to.tag
    }

    #[track_caller]
    pub fn opened(&self, tag: Tag) -> ClientId {
        match self.replies[&tag] {
            Reply::Opened(client) => client,
            ref other => panic!("no session: {other:?}"),
        }
    }

    pub fn add_renew(&mut self, client: ClientId, floor: u64) {
        self.add_broadcast(Broadcast::Renew { principal: OWNER, client, floor: Seq(floor) });
    }

    pub fn add_broadcast(&mut self, record: Broadcast<'_>) {
        self.batch.push_broadcast(&record);
    }

    pub fn add_addressed(&mut self, recipients: &[PartitionId], record: &Addressed<'_>) {
        let Membership { placement, epoch, format, .. } = &self.membership;
        self.batch.follow(*format);
        self.batch.push_addressed(recipients, record, placement, *epoch);
    }

    pub fn add_vote(&mut self, vote: &Submission) {
        vote.push_into(&mut self.batch, &self.membership.placement, self.membership.epoch);
    }

    pub fn add(&mut self, write: &Write) -> Tag {
        let Write { principal, client, seq, floor, route, bytes } = write.clone();
        let bytes = &bytes;
        let (reply_to, seq, floor) = (self.reply_to(), Seq(seq), Seq(floor));
        let command = Command { reply_to, principal, client, seq, floor, width: 1, bytes };
        let partition = route.first();
        let shard = self.membership.placement.shard_of(partition);
        if let Route::Many(participants) = route {
            let recipients = Participants::distinct(participants.iter().copied());
            self.add_addressed(&recipients, &Addressed::Transaction { participants, command });
        } else if self.membership.placement.is_moving(partition) {
            self.add_broadcast(Broadcast::Moving {
                partition,
                responder: replica_of(shard),
                command,
            });
        } else {
            self.batch.push_command(shard, partition, command);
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
        let batch = self.batch.seal(replica_of);
        self.apply(Value {
            stamp: stamp(1, Some(self.clock_ms)),
            body: Body::Batches(vec![batch]),
        });
    }

    /// Logs a membership that differs only in the session TTL.
    pub fn set_session_ttl(&mut self, session_ttl_ms: u64) {
        self.membership.epoch.0 += 1;
        self.membership.settings.session_ttl_ms = session_ttl_ms;
        self.apply(Value::reconfigure(self.membership.clone().into()));
        self.apply(Value::no_op(stamp(1, None)));
        self.tick(0);
    }

    /// Logs what the lanes submit until there is no more. Returns the number of trips through the log.
    pub fn settle(&mut self) -> u32 {
        let mut trips = 0;
        while !self.votes.is_empty() {
            self.trip(0);
            trips += 1;
        }
        trips
    }

    /// Logs what the lanes have submitted so far, `ms` after the slot before.
    pub fn trip(&mut self, ms: u64) {
        std::mem::take(&mut self.votes).iter().for_each(|vote| self.add_vote(vote));
        self.tick(ms);
    }

    /// What the lanes would submit again, if all that is not in the log were late.
    pub fn late(&self) -> Vec<Submission> {
        late(&self.lanes)
    }

    pub fn apply(&mut self, value: Value) {
        let (slot, mut out) = (self.slot().next(), Output::default());
        self.lanes.iter_mut().for_each(|lane| lane.apply(&[(slot, value.clone())], &mut out));
        self.log.push(value);
        for lane in &mut self.lanes {
            while !lane.charges(&out).deferred.is_empty() {
                lane.begin_round(&Budget::default(), &mut out);
                lane.read_deferred(&mut out);
            }
        }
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
        let query = codec::encode(&Query { partition, principal: OWNER, reply_to, bytes });
        let each = self.lanes.len() / self.membership.nodes.len();
        let shard = usize::from(self.membership.placement.shard_of(partition).0);
        for lane in &mut self.lanes[shard * each..][..each] {
            lane.read(&[(watermark, query.clone().into())], &mut out);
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
        for state_hash in out.take_state_hashes() {
            let sum = self.state_hashes.entry(state_hash.slot).or_default();
            *sum = sum.wrapping_add(state_hash.state);
            let sum = self.log_hashes.entry(state_hash.slot).or_default();
            *sum = sum.wrapping_add(state_hash.log);
        }
        // Sorted, so that the log is the same whichever lanes they came from.
        self.votes.extend(out.take_submissions());
        self.votes.sort_by_cached_key(codec::encode);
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
                    Response::SessionOpened { tag, client, .. } => (tag, Reply::Opened(client)),
                    other => panic!("a lane sent {other:?}"),
                };
                assert_eq!(conn.0, tag.0 / 5, "a reply went to the wrong connection");
                all.push((tag, reply));
            }
        }
    }
    all
}

pub fn late<S: StateMachine>(lanes: &[Lane<S>]) -> Vec<Submission> {
    late_on_slow_log(lanes, 0)
}

pub fn late_on_slow_log<S: StateMachine>(lanes: &[Lane<S>], sync_ms: u64) -> Vec<Submission> {
    let log_delay = Duration::from_millis(sync_ms);
    let mut out = Output::default();
    lanes.iter().for_each(|lane| lane.repeat_submissions(Slot::MAX, log_delay, &mut out));
    let mut late = out.take_submissions();
    late.sort_by_cached_key(codec::encode);
    late
}
