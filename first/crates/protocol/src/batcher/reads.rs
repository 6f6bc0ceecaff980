//! Gets a watermark for each batch of reads, and sends the batch to one replica of each shard.
//!
//! An acknowledged write has votes from a write quorum, which meets every read quorum. So the
//! highest slot that a read quorum has voted in covers every write that finished before it was
//! asked. That is why a read never joins a round that is under way.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::admission::Pressure;
use super::outbox::Outbox;
use super::shards::Shards;
use crate::message::{Message, ToAcceptor, ToReplica};
use crate::pace::Pace;
use crate::value::Query;
use crate::{Context, NodeId, Note, ShardId, Slot, Ticket, Time, codec};

const MAX_ROUNDS: usize = 8;
const MAX_WAITING_BYTES: usize = 8 << 20;
/// One round in this many asks every acceptor, to find out which are quickest now.
const ROUNDS_PER_RACE: u32 = 256;

#[derive(Default)]
pub(super) struct Reads {
    waiting: Outbox,
    rounds: VecDeque<Round>,
    pace: Pace,
    /// The read quorum that finished the last round.
    quickest: Vec<NodeId>,
    last_round_took: Duration,
    rounds_begun: u32,
    hedge_at: Time,
    stuck: bool,
}

struct Round {
    ticket: Ticket,
    began: Time,
    queries: Vec<(ShardId, Bytes)>,
    answered: Vec<NodeId>,
    watermark: Slot,
}

impl Reads {
    #[inline]
    pub fn pressure(&self) -> Pressure {
        match (self.stuck, self.waiting.size_bytes() > MAX_WAITING_BYTES) {
            (true, _) => Pressure::Stuck,
            (false, true) => Pressure::Overwhelming,
            (false, false) => Pressure::None,
        }
    }

    #[inline]
    pub fn push(&mut self, shard: ShardId, query: &Query) {
        self.waiting.push(shard, query);
    }

    /// Routes reads afresh, to wait for a new round.
    pub fn start_over(&mut self, queries: &[u8], cx: &Context) {
        for query in codec::decode_each::<Query>(queries).flatten() {
            if self.waiting.size_bytes() <= MAX_WAITING_BYTES {
                self.push(cx.membership.placement.shard_of(query.partition), &query);
            }
        }
    }

    pub fn on_membership(&mut self, cx: &Context) {
        self.quickest.clear();
        let begun = std::mem::take(&mut self.rounds).into_iter().flat_map(|round| round.queries);
        for (_, queries) in begun.chain(self.waiting.take()) {
            self.start_over(&queries, cx);
        }
    }

    pub fn on_watermark(
        &mut self,
        from: NodeId,
        ticket: Ticket,
        slot: Slot,
        shards: &mut Shards,
        cx: &mut Context,
    ) {
        let Some(index) = self.rounds.iter().position(|r| r.ticket == ticket) else { return };
        let round = &mut self.rounds[index];
        let grid = &cx.membership.grid;
        let column = grid.column_of(from);
        let same_column = round.answered.iter().filter(|&&node| grid.column_of(node) == column);
        if round.answered.contains(&from) || same_column.count() >= grid.read_quorum() {
            return;
        }
        round.answered.push(from);
        round.watermark = round.watermark.max(slot);
        if !grid.is_read_quorum(|node| round.answered.contains(&node)) {
            return;
        }
        self.quickest = std::mem::take(&mut round.answered);
        self.last_round_took = cx.now.since(round.began);
        let (epoch, watermark) = (cx.membership.epoch, round.watermark);
        // This round began after the earlier rounds' reads had arrived, so it serves them too.
        for (shard, queries) in self.rounds.drain(..=index).flat_map(|round| round.queries) {
            if let Some(replica) = shards.pick(shard, cx) {
                cx.send(replica, Message::Replica(ToReplica::Read { epoch, watermark, queries }));
            }
        }
        self.hedge_at = cx.now + self.hedge_delay(cx);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let has_room = self.rounds.len() < MAX_ROUNDS;
        if self.waiting.size_bytes() > 0 && has_room && self.pace.is_ready(cx) {
            self.begin_round(cx);
        }
        let waited = self.rounds.front().map_or(Duration::ZERO, |r| cx.now.since(r.began));
        self.stuck = waited > cx.patience() * 5;
        let delay = self.hedge_delay(cx).max(waited.min(cx.patience() / 2));
        if let Some(newest) = self.rounds.back()
            && cx.every(&mut self.hedge_at, delay)
        {
            cx.note(Note::WatermarksHedged);
            let membership = cx.membership.clone();
            let silent = membership.grid.acceptors().filter(|node| !newest.answered.contains(node));
            ask(silent, newest.ticket, cx);
        }
    }

    fn begin_round(&mut self, cx: &mut Context) {
        let (ticket, queries) = (cx.ticket(), self.waiting.take());
        self.rounds_begun = self.rounds_begun.wrapping_add(1);
        if self.quickest.is_empty() || self.rounds_begun.is_multiple_of(ROUNDS_PER_RACE) {
            ask(cx.membership.clone().grid.acceptors(), ticket, cx);
        } else {
            ask(self.quickest.iter().copied(), ticket, cx);
        }
        self.pace.spend(2 * (self.quickest.len() + queries.len()), cx);
        if self.rounds.is_empty() {
            self.hedge_at = cx.now + self.hedge_delay(cx);
        }
        // A new grid may have voted for nothing yet, but all up to its own entry is chosen.
        let watermark = cx.membership.since;
        let answered = Vec::new();
        self.rounds.push_back(Round { ticket, began: cx.now, queries, answered, watermark });
    }

    fn hedge_delay(&self, cx: &Context) -> Duration {
        (self.last_round_took * 2).clamp(cx.patience() / 25, cx.patience() / 2)
    }
}

fn ask(acceptors: impl Iterator<Item = NodeId>, ticket: Ticket, cx: &mut Context) {
    acceptors.for_each(|node| cx.send(node, Message::Acceptor(ToAcceptor::Watermark { ticket })));
}
