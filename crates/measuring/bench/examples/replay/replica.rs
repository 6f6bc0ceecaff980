//! One replica's lanes, and a log that delivers their votes after a fixed trip.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use gridlog_cluster::Layout;
use gridlog_execution::budget::Budget;
use gridlog_execution::{
    GlobalState, Lane, LaneConfig, Output, RecordIndex, SlotIndex, Submission,
};
use gridlog_metadata::Namespace;
use gridlog_protocol::memory::{MemoryReport, Restriction};
use gridlog_protocol::wire::builder::BatchBuilder;
use gridlog_protocol::wire::message::Replies;
use gridlog_protocol::wire::value::{Body, Broadcast, Stamp, Value};
use gridlog_protocol::{Membership, NodeId, ShardId, Slot, Time, codec};
use rustix::time::{ClockId, clock_gettime};

pub const SHARD: ShardId = ShardId(0);
/// A round has one slot, and takes this much log time.
pub const ROUND_NS: u64 = 1_000_000;
/// A vote is logged this many rounds after it was cast.
const TRIP_ROUNDS: usize = 4;
const MEMORY_LIMIT_BYTES: u64 = 64 << 30;
/// A replica answers reads in pieces of this many.
const PIECE_READS: usize = 128;

pub struct Replica {
    pub me: NodeId,
    pub membership: Membership,
    /// The clients' commands and queries for the next round.
    pub batch: BatchBuilder,
    pub queries: Vec<u8>,
    pub spent: Spent,
    lanes: Vec<(Lane<Namespace>, Output)>,
    submitted: VecDeque<Vec<Submission>>,
    slot: Slot,
    clock_ns: fn() -> u64,
}

/// Processor time, and the count of votes, aborts and messages.
#[derive(Default)]
pub struct Spent {
    pub index_ns: u64,
    pub writes_ns: u64,
    pub reads_ns: u64,
    pub longest_ns: u64,
    pub submissions: usize,
}

impl Replica {
    pub fn new(count: usize, clock_ns: fn() -> u64) -> Result<Replica> {
        let membership = Layout::default().membership()?;
        let me = membership.replicas_of(SHARD).next().context("the layout has no replica")?;
        let lane = |index| {
            let config = LaneConfig { me, shard: SHARD, index, count };
            (Lane::new(config, GlobalState::genesis(&membership)), Output::default())
        };
        let (lanes, slot) = ((0..count).map(lane).collect(), membership.since);
        let submitted = vec![Vec::new(); TRIP_ROUNDS].into();
        let (queries, spent) = Default::default();
        let mut batch = BatchBuilder::default();
        // Replicas report their limits once they have run many transactions.
        for replica in membership.replicas_of(SHARD) {
            let (limit_bytes, restriction) = (MEMORY_LIMIT_BYTES, Restriction::None);
            let report =
                MemoryReport { shard: SHARD, replica, measured_ms: 0, limit_bytes, restriction };
            batch.push_broadcast(&Broadcast::Memory(&codec::encode(&report)));
        }
        Ok(Replica { me, membership, batch, queries, spent, lanes, submitted, slot, clock_ns })
    }

    pub fn now_ns(&self) -> u64 {
        self.slot.0 * ROUND_NS
    }

    pub fn digest(&self) -> u64 {
        self.lanes.iter().map(|(lane, _)| lane.digest()).fold(0, u64::wrapping_add)
    }

    /// Applies one slot, and answers the queries.
    pub fn round(&mut self) -> Vec<Replies> {
        self.slot = self.slot.next();
        let due = self.submitted.pop_front().unwrap_or_default();
        let mut batches = Submission::into_batches(due, &self.membership, self.me);
        batches.push(self.batch.seal(|_| self.me));
        let stamp = Stamp { clock: Some(Time(self.now_ns() / 1000)), ..Stamp::default() };
        let slots = [(self.slot, Value { stamp, body: Body::Batches(batches) })];

        let (spent, mut last_ns) = (&mut self.spent, (self.clock_ns)());
        let mut lap = |total_ns: &mut u64| {
            let began_ns = std::mem::replace(&mut last_ns, (self.clock_ns)());
            *total_ns += last_ns - began_ns;
            last_ns - began_ns
        };
        let (index, queries) = measure_index(&slots, std::mem::take(&mut self.queries));
        lap(&mut spent.index_ns);
        let budget = Budget { per_tenant: u64::MAX / 8, ..Budget::default() };
        for (lane, out) in &mut self.lanes {
            lane.begin_round(&budget, out);
            measure_writes(lane, &slots, &index, out);
            let writes_ns = lap(&mut spent.writes_ns);
            measure_reads(lane, &queries, out);
            spent.longest_ns = spent.longest_ns.max(writes_ns + lap(&mut spent.reads_ns));
        }

        let (mut replies, mut submissions) = (Vec::new(), Vec::new());
        for (_, out) in &mut self.lanes {
            replies.extend(out.take_replies().into_iter().map(|(_, replies)| replies));
            submissions.extend(out.take_submissions());
            drop((out.take_samples(), out.take_state_hashes(), out.take_vote_charges()));
        }
        spent.submissions += submissions.len();
        self.submitted.push_back(submissions);
        replies
    }
}

pub fn processor_ns() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

#[inline(never)]
fn measure_index(slots: &[(Slot, Value)], queries: Vec<u8>) -> (SlotIndex, RecordIndex) {
    let queries = RecordIndex::new(vec![(slots[0].0, queries.into())]);
    (SlotIndex::new::<Namespace>(slots, SHARD), queries)
}

#[inline(never)]
fn measure_writes(
    lane: &mut Lane<Namespace>,
    slots: &[(Slot, Value)],
    index: &SlotIndex,
    out: &mut Output,
) {
    lane.apply_indexed(slots, index, out);
}

#[inline(never)]
fn measure_reads(lane: &mut Lane<Namespace>, queries: &RecordIndex, out: &mut Output) {
    lane.read_deferred(out);
    for piece in lane.select(queries).chunks(PIECE_READS) {
        let leftovers = lane.read_shared(queries, piece, out);
        lane.settle(leftovers, out);
    }
}
