//! Hedged reads: a batch of reads that one replica is slow to answer also goes to another.
//!
//! The copy keeps the watermark of the original. That was fetched after the reads had arrived, so
//! either replica's answer is linearizable, and the client takes whichever comes first.
//!
//! A replica confirms each batch along with its answers. A batch is copied once it has waited half as
//! long again as the median of its shard. On a beat it waits twice that, since rounds are uneven and the
//! lanes are busy. Copies have a budget, so that they cannot deepen an overload.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use gridlog_flow::RetryBudget;

use super::shards::Shards;
use crate::adaptive_timeout::AdaptiveTimeout;
use crate::wire::message::{Hedging, Message, ToReplica};
use crate::{Context, NodeId, Note, ShardId, Slot, Ticket, Time, timeouts};

/// Enough to copy all that a stalled replica is sent before its missing pongs are noticed.
const COPIES_AT_ONCE: usize = 32;
/// The estimate of a median moves towards each sample by this fraction of itself.
const MEDIAN_STEP: u32 = 32;
const SHORTEST_DELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Hedges {
    shards: BTreeMap<ShardId, Unconfirmed>,
    /// No batch is late before this.
    next_check: Time,
    /// The least delay of a copy where shards have home replicas. A batcher then sends each shard too
    /// little for that shard's median and budget to notice that all are slow.
    timeout: AdaptiveTimeout,
    /// The latest batches that were late, and when they were sent. They may yet be confirmed.
    late: VecDeque<(Ticket, Time)>,
}

/// One shard's batches that have been neither confirmed nor copied, oldest first.
struct Unconfirmed {
    batches: VecDeque<Sent>,
    /// Of the time from sending a batch to its confirmation.
    median: Duration,
    /// Where a copy needs a link of its own, or on a beat, it is sent only for a longer delay.
    least_delay: Duration,
    /// In batches.
    budget: RetryBudget,
}

struct Sent {
    ticket: Ticket,
    replica: NodeId,
    at: Time,
    watermark: Slot,
    queries: Bytes,
}

impl Hedges {
    /// Sends reads to one replica of the shard, and keeps them if another could stand in for it.
    /// Returns that replica.
    pub fn send(
        &mut self,
        shard: ShardId,
        watermark: Slot,
        queries: Bytes,
        shards: &mut Shards,
        cx: &mut Context,
    ) -> Option<NodeId> {
        let replica = shards.pick(shard, cx)?;
        if !shards.may_hedge(shard) {
            send(replica, watermark, queries, Hedging::None, cx);
            return Some(replica);
        }
        let ticket = cx.ticket();
        send(replica, watermark, queries.clone(), Hedging::Original(ticket), cx);
        let waiting = self.shards.entry(shard).or_insert_with(|| Unconfirmed::new(cx));
        let for_link = self.timeout.get(timeouts::early_hedge(cx)) * shards.have_homes.into();
        waiting.least_delay = for_link.max(waiting.median * 3 * cx.beat.is_on().into());
        waiting.budget.on_first_attempt(1);
        waiting.batches.push_back(Sent { ticket, replica, at: cx.now, watermark, queries });
        self.next_check = self.next_check.min(cx.now + waiting.delay());
        Some(replica)
    }

    pub fn on_answered(&mut self, replica: NodeId, ticket: Ticket, cx: &Context) {
        let shard = cx.membership.nodes.get(&replica).and_then(|member| member.shard);
        let Some(waiting) = shard.and_then(|shard| self.shards.get_mut(&shard)) else { return };
        let index = waiting.batches.iter().position(|sent| sent.ticket == ticket);
        let on_time = index.and_then(|index| waiting.batches.remove(index)).map(|sent| sent.at);
        on_time.inspect(|&at| waiting.observe(cx.now.since(at), cx));
        if let Some(at) = on_time.or_else(|| Some(self.late.iter().find(|it| it.0 == ticket)?.1)) {
            self.timeout.observe(cx.now.since(at), timeouts::early_hedge(cx));
        }
    }

    pub fn poll(&mut self, shards: &mut Shards, cx: &mut Context) {
        if !cx.due(self.next_check) {
            return;
        }
        self.next_check = Time::NEVER;
        for (&shard, waiting) in &mut self.shards {
            while let Some(late) = waiting.pop_late(cx) {
                self.late.push_front((late.ticket, late.at));
                self.late.truncate(COPIES_AT_ONCE);
                if shards.may_hedge(shard)
                    && let Some(other) = shards.pick_for_copy(shard, late.replica, cx)
                    && waiting.budget.try_spend(1, cx.now)
                {
                    cx.note(Note::ReadsHedged);
                    send(other, late.watermark, late.queries, Hedging::Copy, cx);
                }
            }
            self.next_check = self.next_check.min(waiting.deadline().unwrap_or(Time::NEVER));
        }
        cx.due(self.next_check);
    }
}

impl Unconfirmed {
    fn new(cx: &Context) -> Unconfirmed {
        let budget = RetryBudget::new(COPIES_AT_ONCE);
        Unconfirmed {
            batches: VecDeque::new(),
            median: timeouts::early_hedge(cx),
            least_delay: Duration::ZERO,
            budget,
        }
    }

    fn delay(&self) -> Duration {
        self.least_delay.max(self.median * 3 / 2)
    }

    fn deadline(&self) -> Option<Time> {
        self.batches.front().map(|oldest| oldest.at + self.delay())
    }

    fn pop_late(&mut self, cx: &Context) -> Option<Sent> {
        self.deadline().filter(|&deadline| deadline <= cx.now)?;
        self.observe(Duration::MAX, cx);
        self.batches.pop_front()
    }

    /// Only the side on which a sample falls counts, so a long stall weighs no more than a short one.
    fn observe(&mut self, took: Duration, cx: &Context) {
        let step = self.median / MEDIAN_STEP;
        let moved = if took > self.median { self.median + step } else { self.median - step };
        self.median = moved.min(timeouts::late_hedge(cx)).max(SHORTEST_DELAY);
    }
}

pub(super) fn send(
    to: NodeId,
    watermark: Slot,
    queries: Bytes,
    hedging: Hedging,
    cx: &mut Context,
) {
    let epoch = cx.membership.epoch;
    cx.send(to, Message::Replica(ToReplica::Read { epoch, watermark, queries, hedging }));
}
