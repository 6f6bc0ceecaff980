//! One thread's share of a replica.

mod read;
mod write;

use std::time::Duration;

use gridlog_protocol::status::Mark;
use gridlog_protocol::value::{Batch, Value};
use gridlog_protocol::{NodeId, PartitionId, ShardId, Slot, StateMachine, codec};
use indexmap::IndexMap;
use serde::Deserialize;
use smallvec::SmallVec;

use crate::output::{Halves, Sink};
use crate::partition::{Partition, Point};
use crate::reads::WaitingReads;
use crate::{CommonState, Hasher, Image, Output};

/// A mark is taken at each slot in which log time crosses a multiple of this.
const MARK_INTERVAL_MS: u64 = 500;
/// Each partition's results are swept once in this much log time.
const SWEEP_INTERVAL_MS: u64 = 1000;
/// How many commands or queries have their cache misses overlapped.
const PREFETCH_GROUP: usize = 64;
/// How many halves are offered for sending again at once.
const MAX_RESENT_HALVES: usize = 1 << 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneConfig {
    pub me: NodeId,
    pub shard: ShardId,
    /// Which lane this is, of `count`. The count may differ between replicas, and between runs.
    pub index: usize,
    pub count: usize,
    /// Must be the same on every replica.
    pub session_ttl: Duration,
}

/// Which of `count` lanes runs `partition`.
///
/// Shards take every n-th partition, so a remainder would leave lanes idle. Steps of the golden
/// ratio deal such a series about evenly.
#[inline]
pub fn lane_of(partition: PartitionId, count: usize) -> usize {
    (usize::from(partition.0.wrapping_mul(40_503)) * count) >> 16
}

/// Is given every slot and every batch of reads, and takes from them what is for its partitions.
pub struct Lane<S> {
    config: LaneConfig,
    common: CommonState,
    partitions: IndexMap<PartitionId, Partition<S>, Hasher>,
    waiting: WaitingReads,
    /// The slot of the newest image installed. Before it, the partitions are not of one moment.
    whole_from: Slot,
    /// How far sweeping has come, in partitions times milliseconds.
    swept: u64,
    scratch: Vec<u8>,
}

impl<S: StateMachine> Lane<S> {
    pub fn new(config: LaneConfig, common: CommonState) -> Self {
        assert!(config.index < config.count, "there is no lane {config:?}");
        Lane {
            config,
            whole_from: common.slot(),
            common,
            partitions: IndexMap::default(),
            waiting: WaitingReads::default(),
            swept: 0,
            scratch: Vec::new(),
        }
    }

    /// Applies the next slot.
    pub fn apply(&mut self, slot: Slot, value: &Value, out: &mut Output) {
        self.step(slot, value, Some(self.config.me), out);
    }

    /// Applies the next slot without answering its writes or submitting its halves, for a replica
    /// that is going over old ground.
    pub fn replay(&mut self, slot: Slot, value: &Value, out: &mut Output) {
        self.step(slot, value, None, out);
    }

    /// The halves that this lane has stated and not yet seen in the log. Submit them now and then.
    pub fn unconfirmed_halves(&self) -> Vec<Batch> {
        let mut halves = Halves::default();
        let all = self.partitions.values().flat_map(Partition::unconfirmed_halves);
        all.take(MAX_RESENT_HALVES).for_each(|half| halves.push(half));
        halves.into_batches()
    }

    pub fn common(&self) -> &CommonState {
        &self.common
    }

    /// Whether this lane is the one that runs `partition`, when its shard holds it.
    #[inline]
    pub fn runs(&self, partition: PartitionId) -> bool {
        lane_of(partition, self.config.count) == self.config.index
    }

    /// Roughly how much memory the partitions take. It visits each of them.
    pub fn size_bytes(&self) -> u64 {
        self.partitions.values().map(Partition::size_bytes).sum()
    }

    /// The digest of each partition that is not empty.
    pub fn digests(&self) -> impl Iterator<Item = (PartitionId, u64)> + '_ {
        let all = self.partitions.iter().map(|(&id, partition)| (id, partition.digest(id)));
        all.filter(|&(_, digest)| digest != 0)
    }

    /// The wrapping sum of [`digests`](Self::digests).
    pub fn digest(&self) -> u64 {
        self.digests().fold(0, |sum, (_, digest)| sum.wrapping_add(digest))
    }

    /// The partitions for which an image taken at `slot` or before may be out of date.
    pub fn changed_since(&self, slot: Slot) -> Vec<PartitionId> {
        let changed = self.partitions.iter().filter(|(_, partition)| partition.changed > slot);
        changed.map(|(&id, _)| id).collect()
    }

    /// The partition as it is now, if it has ever been used. The image shares the state machine's
    /// memory, and copies only what is in flight.
    pub fn image(&self, partition: PartitionId) -> Option<Image<S>> {
        let now = Point { slot: self.common.slot(), log_ms: self.common.log_ms() };
        self.partitions.get(&partition).map(|state| Image::of(partition, state, now))
    }

    /// Restores a partition. The image may be ahead of the lane, which then skips what it already
    /// has. It may be behind only if nothing touched the partition in between.
    pub fn install(&mut self, image: Image<S>) {
        assert!(self.runs(image.partition()), "an image goes to the lane that `lane_of` names");
        self.whole_from = self.whole_from.max(image.slot());
        self.partitions.insert(image.partition(), image.into_partition());
    }

    fn step(&mut self, slot: Slot, value: &Value, me: Option<NodeId>, out: &mut Output) {
        let before_ms = self.common.log_ms();
        self.common.enter(slot, value, self.config.shard);
        let mut scratch = std::mem::take(&mut self.scratch);
        for batch in value.batches() {
            self.apply_batch(batch, &mut Sink { me, out, scratch: &mut scratch });
        }
        self.scratch = scratch;
        self.answer_waiting_reads(out);

        let now_ms = self.common.log_ms();
        self.sweep(now_ms - before_ms);
        if now_ms / MARK_INTERVAL_MS > before_ms / MARK_INTERVAL_MS && slot >= self.whole_from {
            out.marks.push(Mark { slot, log: self.common.log_digest(), state: self.digest() });
        }
    }

    /// Sweeps the share of the partitions that is due after `elapsed_ms`.
    fn sweep(&mut self, elapsed_ms: u64) {
        let count = self.partitions.len() as u64;
        let reached = self.swept + elapsed_ms.min(SWEEP_INTERVAL_MS) * count;
        for turn in self.swept / SWEEP_INTERVAL_MS..reached / SWEEP_INTERVAL_MS {
            self.partitions[(turn % count) as usize].sweep(&self.common);
        }
        self.swept = reached % (count.max(1) * SWEEP_INTERVAL_MS);
    }

    /// Calls `each` with those of the encoded `records` that are for this lane, after announcing
    /// them to the state machine in groups. Whatever follows a garbled record is dropped.
    #[inline]
    fn for_each_own<'a, T: Deserialize<'a>>(
        &mut self,
        records: &'a [u8],
        parts: impl Fn(&T) -> (PartitionId, &'a [u8]),
        mut each: impl FnMut(&mut Self, &T),
    ) {
        let mut records = codec::decode_each::<T>(records).map_while(Result::ok);
        let mut group = SmallVec::<[T; PREFETCH_GROUP]>::new();
        loop {
            let own = records.by_ref().filter(|record| self.runs(parts(record).0));
            group.extend(own.take(PREFETCH_GROUP));
            if group.is_empty() {
                return;
            }
            self.prefetch(group.iter().map(&parts));
            group.iter().for_each(|record| each(self, record));
            group.clear();
        }
    }

    fn prefetch<'a>(&self, group: impl Iterator<Item = (PartitionId, &'a [u8])>) {
        let upcoming: SmallVec<[(&S, &[u8]); PREFETCH_GROUP]> = group
            .filter_map(|(id, bytes)| Some((&self.partitions.get(&id)?.machine, bytes)))
            .collect();
        S::prefetch(&upcoming);
    }
}
