//! Random rounds of key-value commands and reads, for one or two shards.

use std::sync::Arc;

use bytes::Bytes;
use gridlog_execution::Submission;
use gridlog_kv::{Op, partition_of};
use gridlog_protocol::wire::value::*;
use gridlog_protocol::*;
use rand::Rng;
use rand::rngs::SmallRng;

use super::log;
use crate::Round;
use crate::lanes::shared_reads::PIECE_READS;

const KEYS: u8 = 10;
/// Long keys make a few reads too large a round for the calling thread.
const KEY_BYTES: usize = 200;
/// Half of the reads are of one key, so its lane has enough to share.
const READS_WORTH_SHARING: usize = 5 * PIECE_READS;
const CLIENT: ClientId = ClientId(1);
/// Log time passes quickly, so that most rounds take a state hash.
const MICROS_PER_SLOT: u64 = 300_000;

pub struct Workload {
    pub rng: SmallRng,
    pub membership: Membership,
    /// The slots of the next round.
    slots: Vec<(Slot, Value)>,
    end: Slot,
    last_tag: u64,
}

/// Each shard has one replica, with the same number.
pub fn replica_of(shard: ShardId) -> NodeId {
    NodeId(shard.0.into())
}

fn key(number: u8) -> [u8; KEY_BYTES] {
    [number; KEY_BYTES]
}

impl Workload {
    /// Shard 0 holds every partition, and shard 1 none.
    pub fn new(rng: SmallRng) -> Workload {
        let membership = Membership { next_shard: ShardId(2), ..log::membership(2) };
        let mut workload =
            Workload { rng, membership, slots: Vec::new(), end: Slot(0), last_tag: 0 };
        let (reply_to, responder) = (workload.reply_to(), NodeId(0));
        workload.global(&Broadcast::OpenSession { reply_to, responder, principal: Principal(0) });
        workload
    }

    pub fn last_tag(&self) -> Tag {
        Tag(self.last_tag)
    }

    /// A few writes, and then none, a few or very many reads of what they wrote. Small rounds run
    /// on the calling thread, and the largest are shared between lanes.
    pub fn round(&mut self) -> Arc<Round> {
        let hot = self.rng.random_range(0..KEYS);
        for _ in 0..self.rng.random_range(0..4) {
            self.random_write();
        }
        self.write(Op::Increment { key: &key(hot), by: 1 });
        let count = [0, 3, 20, READS_WORTH_SHARING][self.rng.random_range(0..4)];
        let queries: Bytes = (0..count).flat_map(|_| self.random_read(hot)).collect();
        let reads = Vec::from_iter((count > 0).then_some((self.end, queries)));
        Arc::new(Round { slots: std::mem::take(&mut self.slots), reads, ..Round::default() })
    }

    /// Puts a replica's votes on cross-partition commands into the log.
    pub fn submit(&mut self, votes: Vec<Submission>) {
        self.append(Submission::into_batches(votes, &self.membership, log::HUB));
    }

    fn append(&mut self, batches: Vec<Batch>) {
        if !batches.is_empty() {
            self.push(Body::Batches(batches));
        }
    }

    /// Begins to move half of the keys to shard 1.
    pub fn begin_move(&mut self) {
        let mut target = self.membership.placement.map.clone();
        (0..KEYS / 2).for_each(|number| target.put(partition_of(&key(number)), ShardId(1)));
        self.place(Placement { target: Some(target), ..self.membership.placement.clone() });
    }

    pub fn finish_move(&mut self) {
        self.place(self.membership.placement.finished());
    }

    fn place(&mut self, placement: Placement) {
        self.membership.epoch.0 += 1;
        self.membership.placement = placement;
        self.push(Body::Reconfigure(Arc::new(self.membership.clone())));
    }

    fn random_write(&mut self) {
        let [first, second] = [(); 2].map(|()| key(self.rng.random_range(0..KEYS)));
        match self.rng.random_range(0..8) {
            0 => self.write(Op::Swap { first: &first, second: &second }),
            // A value large enough to give its partition a file of its own.
            1 => self.write(Op::Put { key: &first[..1], value: &[second[0]; 1100] }),
            _ => self.write(Op::Increment { key: &first, by: self.end.0 }),
        }
    }

    fn random_read(&mut self, hot: u8) -> Vec<u8> {
        let key = &key(if self.rng.random() { hot } else { self.rng.random_range(0..KEYS) });
        let bytes = &codec::encode(&Op::Get { key });
        let (partition, principal) = (partition_of(key), Principal(0));
        codec::encode(&Query { partition, principal, reply_to: self.reply_to(), bytes })
    }

    fn write(&mut self, op: Op<'_>) {
        let (reply_to, principal, bytes) = (self.reply_to(), Principal(0), &codec::encode(&op));
        let (seq, floor) = (Seq(reply_to.tag.0), Seq(1));
        let command = Command { reply_to, principal, client: CLIENT, seq, floor, width: 1, bytes };
        let partition = op.route().first();
        let shard = self.membership.placement.shard_of(partition);
        let responder = replica_of(shard);
        match op.route() {
            Route::Many(participants) => {
                let Membership { placement, epoch, .. } = &self.membership;
                let batch = log::transaction(participants, command, placement, *epoch, replica_of);
                self.append(vec![batch]);
            }
            Route::One(_) if self.membership.placement.is_moving(partition) => {
                self.global(&Broadcast::Moving { partition, responder, command });
            }
            Route::One(_) => {
                let commands = codec::encode(&Placed { partition, offset: 0, command }).into();
                let by_shard = vec![ShardRecords { shard, responder, commands }];
                self.append(vec![Batch { width: 1, by_shard, ..Batch::default() }]);
            }
        }
    }

    fn global(&mut self, record: &Broadcast) {
        let (width, broadcast) = (record.width(), codec::encode(record).into());
        self.append(vec![Batch { width, broadcast_width: width, broadcast, by_shard: Vec::new() }]);
    }

    fn push(&mut self, body: Body) {
        self.end = self.end.next();
        let clock = (self.end > Slot(1)).then_some(Time(self.end.0 * MICROS_PER_SLOT));
        self.slots.push((self.end, Value { stamp: Stamp { clock, ..Stamp::default() }, body }));
    }

    /// Every request has a tag of its own.
    fn reply_to(&mut self) -> ReplyTo {
        self.last_tag += 1;
        log::reply_to(self.last_tag)
    }
}
