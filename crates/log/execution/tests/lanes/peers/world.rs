//! Replicas of one shard that are given the same log, with the test as client, batcher and leader.

use std::collections::BTreeMap;

use gridlog_execution::{GlobalState, Lane, Output, Snapshot, Submission, lane_of};
use gridlog_protocol::wire::addressed::Addressed;
use gridlog_protocol::wire::builder::BatchBuilder;
use gridlog_protocol::wire::frontend::{Refusal, Response};
use gridlog_protocol::wire::value::*;
use gridlog_protocol::*;

use crate::harness::{OWNER, lanes, membership, replica_of};

const SHARD: ShardId = ShardId(0);
const CLIENT: ClientId = ClientId(1);

/// What a replica has saved: its global state, and a snapshot of each partition.
pub struct Disk {
    global: GlobalState,
    pub files: BTreeMap<PartitionId, Vec<u8>>,
}

pub struct Replica<S> {
    lanes: Vec<Lane<S>>,
    pub replies: BTreeMap<Tag, Result<Vec<u8>, Refusal>>,
    /// The two parts of each state hash.
    pub hashes: BTreeMap<Slot, (u64, u64)>,
}

/// The first replica submits the votes.
pub struct World<S> {
    pub replicas: Vec<Replica<S>>,
    pub batch: BatchBuilder,
    pub votes: Vec<Submission>,
    pub log: Vec<(Slot, Value)>,
    ms: u64,
    sent: u64,
}

impl<S: StateMachine> Replica<S> {
    pub fn new(count: usize) -> Self {
        let lanes = lanes(SHARD, count, &GlobalState::genesis(&membership(1)));
        Replica { lanes, replies: BTreeMap::new(), hashes: BTreeMap::new() }
    }

    pub fn apply(&mut self, slot: &(Slot, Value)) -> Vec<Submission> {
        let mut out = Output::default();
        self.lanes.iter_mut().for_each(|lane| lane.apply(std::slice::from_ref(slot), &mut out));
        for (_, replies) in out.take_replies() {
            for response in codec::decode_each(&replies.bytes).map(Result::unwrap) {
                match response {
                    Response::Result { tag, result } => self.replies.insert(tag, Ok(result.into())),
                    Response::Refused { tag, why } => self.replies.insert(tag, Err(why)),
                    _ => None,
                };
            }
        }
        for hash in out.take_state_hashes() {
            let sum = self.hashes.entry(hash.slot).or_default();
            *sum = (sum.0.wrapping_add(hash.state), sum.1.wrapping_add(hash.log));
        }
        assert_eq!(alteration::take(), None);
        out.take_submissions()
    }

    pub fn save(&self) -> Disk {
        let each = self.lanes.iter().flat_map(|lane| {
            lane.changed_since(Slot(0)).into_iter().map(|id| {
                let mut bytes = Vec::new();
                lane.snapshot(id).unwrap().write_audited(&mut bytes).unwrap();
                (id, bytes)
            })
        });
        let global = codec::decode(&codec::encode(self.lanes[0].global())).unwrap();
        Disk { global, files: each.collect() }
    }

    /// Loads the disk, and applies the slots of `log` that follow its global state.
    pub fn recover(&mut self, disk: &Disk, log: &[(Slot, Value)]) {
        let count = self.lanes.len();
        self.lanes = lanes(SHARD, count, &disk.global);
        for (&id, bytes) in &disk.files {
            self.lanes[lane_of(id, count)].install(Snapshot::read_from(&mut &bytes[..]).unwrap());
        }
        for slot in log.iter().filter(|(slot, _)| *slot > disk.global.slot()) {
            self.lanes
                .iter_mut()
                .for_each(|lane| lane.replay(std::slice::from_ref(slot), &mut Output::default()));
        }
    }

    pub fn restart(&mut self) {
        self.recover(&self.save(), &[]);
    }

    fn digest(&self) -> u64 {
        self.lanes.iter().map(Lane::digest).fold(0, u64::wrapping_add)
    }
}

impl<S: StateMachine> World<S> {
    /// Each replica has so many lanes.
    pub fn new(lanes: &[usize]) -> Self {
        let replicas = lanes.iter().map(|&count| Replica::new(count)).collect();
        let (batch, votes, log, ms, sent) = Default::default();
        let mut it = World { replicas, batch, votes, log, ms, sent };
        let (reply_to, responder) = (it.reply_to(), replica_of(SHARD));
        it.batch.push_broadcast(&Broadcast::OpenSession { reply_to, responder, principal: OWNER });
        it.tick(0);
        it
    }

    fn reply_to(&mut self) -> ReplyTo {
        self.sent += 1;
        ReplyTo { unbatcher: replica_of(SHARD), conn: ConnId(0), tag: Tag(self.sent) }
    }

    pub fn send(&mut self, route: &[PartitionId], bytes: &[u8]) -> Tag {
        self.send_as(self.sent + 1, route, bytes)
    }

    pub fn send_as(&mut self, seq: u64, route: &[PartitionId], bytes: &[u8]) -> Tag {
        let (reply_to, seq, floor) = (self.reply_to(), Seq(seq), Seq(1));
        let command =
            Command { reply_to, principal: OWNER, client: CLIENT, seq, floor, width: 1, bytes };
        match route {
            [one] => self.batch.push_command(SHARD, *one, command),
            all => {
                let record = Addressed::Transaction { participants: all.into(), command };
                self.batch.push_addressed(all, &record, &Placement::even(1), Epoch(0));
            }
        }
        reply_to.tag
    }

    /// Logs what has been sent, after so much time.
    pub fn tick(&mut self, ms: u64) {
        self.ms += ms;
        let renewal = Broadcast::Renew { principal: OWNER, client: CLIENT, floor: Seq(1) };
        self.batch.push_broadcast(&renewal);
        let stamp = Stamp { clock: Some(Time(self.ms * 1000)), ..Stamp::default() };
        let value =
            Value { stamp, body: Body::Batches(vec![self.batch.seal(|_| replica_of(SHARD))]) };
        let slot = (Slot(self.log.len() as u64 + 1), value);
        for (index, replica) in self.replicas.iter_mut().enumerate() {
            self.votes.extend(replica.apply(&slot).into_iter().filter(|_| index == 0));
        }
        self.log.push(slot);
    }

    /// Adds the votes so far to the next slot.
    pub fn send_votes(&mut self) {
        for vote in std::mem::take(&mut self.votes) {
            vote.push_into(&mut self.batch, &Placement::even(1), Epoch(0));
        }
    }

    /// Logs votes until there are no more.
    pub fn settle(&mut self) {
        self.tick(0);
        while !self.votes.is_empty() {
            self.send_votes();
            self.tick(0);
        }
    }

    /// Loses the votes so far, and has the transactions time out.
    pub fn time_out(&mut self) {
        self.tick(2000);
        let mut out = Output::default();
        for lane in &self.replicas[0].lanes {
            lane.repeat_submissions(Slot::MAX, Default::default(), &mut out);
        }
        self.votes = out.take_submissions();
        self.settle();
    }

    /// Checks that all have the same state and have given the same answer, and returns that.
    #[track_caller]
    pub fn agreed(&self, tag: Tag) -> Option<&Result<Vec<u8>, Refusal>> {
        let (first, others) = self.replicas.split_first().unwrap();
        for other in others {
            assert_eq!(other.replies.get(&tag), first.replies.get(&tag), "the answers differ");
            assert_eq!(other.digest(), first.digest(), "the states differ");
            assert!(other.hashes.iter().all(|(at, it)| first.hashes[at] == *it), "hashes differ");
        }
        first.replies.get(&tag)
    }
}
