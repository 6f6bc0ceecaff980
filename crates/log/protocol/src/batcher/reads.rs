//! Gets a watermark for each batch of reads, and sends the batch to one replica of each shard.
//!
//! An acknowledged write has votes from a write quorum, which meets every read quorum. So the
//! highest slot that a read quorum has voted in covers every write that finished before it was
//! asked. That is why a read never joins a round that is under way.
//!
//! A seat may have two processes, of which each ballot lists one. So the answers of a read quorum
//! must all be of one ballot.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::admission::Admission;
use super::hedges::{self, Hedges};

use super::shards::Shards;
use super::waiting::{Addressee, Waiting};
use crate::pace::Pace;
use crate::peers::Pool;
use crate::timeouts::{self, read_quorum_outage};
use crate::wire::message::{Hedging, Message, ToAcceptor};
use crate::wire::value::Query;
use crate::{Ballot, Context, Grid, NodeId, Note, Role, ShardId, Slot, Stage, Ticket, Time, codec};

const MAX_ROUNDS: usize = 8;
const MAX_WAITING_BYTES: usize = 8 << 20;
/// One round in this many asks every acceptor, to find out which are quickest now.
const ROUNDS_PER_RACE: u32 = 256;

pub(super) struct Reads {
    /// They are pinged only to know their distance, which must be known while there are no reads too.
    pub acceptors: Pool,
    waiting: Waiting,
    rounds: VecDeque<Round>,
    /// The size of the rounds' queries.
    in_rounds_bytes: usize,
    pub hedges: Hedges,
    pace: Pace,
    /// The read quorum that finished the last round.
    quickest: Vec<NodeId>,
    last_round_took: Duration,

    rounds_begun: u32,
    hedge_at: Time,
    /// No read quorum has answered for so long that new reads are refused.
    pub is_stuck: bool,
}

struct Round {
    ticket: Ticket,
    began: Time,
    queries: Vec<(Addressee, Bytes)>,
    /// In order of arrival. An acceptor has at most one for each ballot.
    answers: Vec<Answer>,
}

/// One voter's watermark.
#[derive(Clone, Copy)]
pub(super) struct Answer {
    pub from: NodeId,
    pub ballot: Ballot,
    pub slot: Slot,
}

impl Round {
    fn has_answer(&self, from: NodeId, ballot: Ballot) -> bool {
        self.answers.iter().any(|it| (it.from, it.ballot) == (from, ballot))
    }

    /// Once answers differ in their ballots, all are asked again. The lower may have enrolled in the
    /// higher since, or the higher may be of a ballot that never won and a process that has died.
    fn needs_answer(&self, from: NodeId) -> bool {
        self.answers.is_empty() || self.answers.iter().any(|it| !self.has_answer(from, it.ballot))
    }

    /// The quickest answers in `ballot` that make a read quorum, with none to spare.
    fn quorum_in(&self, ballot: Ballot, grid: &Grid) -> Option<Vec<Answer>> {
        if !grid.is_read_quorum(|node| self.has_answer(node, ballot)) {
            return None;
        }
        let mut quorum =
            Vec::from_iter(self.answers.iter().copied().filter(|it| it.ballot == ballot));
        for index in (0..quorum.len()).rev() {
            let left_out = quorum[index].from;
            let has = |node| node != left_out && quorum.iter().any(|it| it.from == node);
            if quorum.len() > grid.read_quorum_size() && grid.is_read_quorum(has) {
                quorum.remove(index);
            }
        }
        Some(quorum)
    }
}

impl Reads {
    pub fn new(cx: &Context) -> Reads {
        Reads {
            acceptors: Pool::of_acceptors(Role::Batcher, cx),
            waiting: Waiting::default(),
            rounds: VecDeque::new(),
            in_rounds_bytes: 0,
            hedges: Hedges::default(),
            pace: Pace::default(),
            quickest: Vec::new(),
            last_round_took: Duration::ZERO,
            rounds_begun: 0,
            hedge_at: Time::default(),
            is_stuck: false,
        }
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.waiting.size_bytes() + self.in_rounds_bytes < MAX_WAITING_BYTES
    }

    /// Whether it has waited so long for the acceptors that its clients should try another batcher.
    pub fn is_cut_off(&self, cx: &Context) -> bool {
        self.waited(cx) > read_quorum_outage(cx) / 2
    }

    /// How long a read waits for its watermark. A round that met an outage says nothing of the next.
    pub fn round_time(&self, cx: &Context) -> Duration {
        self.last_round_took.min(self.acceptors.to_read_quorum(cx) * 2)
    }

    fn waited(&self, cx: &Context) -> Duration {
        self.rounds.front().map_or(Duration::ZERO, |round| cx.now.since(round.began))
    }

    #[inline]
    pub fn push(&mut self, shard: ShardId, query: &Query, shards: &mut Shards, cx: &Context) {
        self.waiting.push(shard, query, shards, cx);
    }

    /// Routes reads afresh, to wait for a new round.
    pub fn start_over(&mut self, queries: &[u8], shards: &mut Shards, cx: &Context) {
        for query in codec::decode_each::<Query>(queries).flatten() {
            if self.waiting.size_bytes() <= MAX_WAITING_BYTES {
                self.push(cx.membership.placement.shard_of(query.partition), &query, shards, cx);
            }
        }
    }

    pub fn on_membership(&mut self, shards: &mut Shards, cx: &Context) {
        self.quickest.clear();
        self.acceptors = Pool::of_acceptors(Role::Batcher, cx);
        // Their watermarks are of the last epoch, and a copy would claim them for this one.
        (self.hedges, self.in_rounds_bytes) = (Hedges::default(), 0);
        let begun = std::mem::take(&mut self.rounds).into_iter().flat_map(|round| round.queries);
        for (_, queries) in begun.chain(self.waiting.take()) {
            self.start_over(&queries, shards, cx);
        }
    }

    pub fn on_watermark(
        &mut self,
        ticket: Ticket,
        answer: Answer,
        shards: &mut Shards,
        admission: &mut Admission,
        cx: &mut Context,
    ) {
        let Some(index) = self.rounds.iter().position(|r| r.ticket == ticket) else { return };
        let round = &mut self.rounds[index];
        if round.has_answer(answer.from, answer.ballot) {
            return;
        }
        round.answers.push(answer);
        let Some(quorum) = round.quorum_in(answer.ballot, &cx.membership.grid) else { return };
        self.quickest = quorum.iter().map(|it| it.from).collect();
        self.last_round_took = cx.now.since(round.began);
        cx.time(Stage::ReadRound, self.last_round_took);

        // A new grid may have voted for nothing yet, but all up to its own entry is chosen.
        let watermark = quorum.iter().map(|it| it.slot).fold(cx.membership.since, Slot::max);
        let began = round.began;
        // This round began after the earlier rounds' reads had arrived, so it serves them too.
        for (addressee, queries) in self.rounds.drain(..=index).flat_map(|round| round.queries) {
            self.in_rounds_bytes -= queries.len();
            let replica = match addressee {
                Addressee::AnyOf(shard) => self.hedges.send(shard, watermark, queries, shards, cx),
                Addressee::Only(to) => {
                    hedges::send(to, watermark, queries, Hedging::None, cx);
                    Some(to)
                }
            };
            let shard = replica.and_then(|it| cx.membership.nodes.get(&it)?.shard);
            if let Some((shard, replica)) = shard.zip(replica) {
                admission.on_reads_sent(shard, replica, began, cx.now);
            }
        }
        self.hedge_at = cx.now + self.hedge_delay(cx);
    }

    pub fn poll(&mut self, shards: &Shards, cx: &mut Context) {
        self.acceptors.poll(cx, |sent| Message::AskEcho { asker: Role::Batcher, sent });
        let has_room = self.rounds.len() < MAX_ROUNDS;
        // Watermarks from an epoch that has ended would only be sent back.
        let is_current = !cx.has_heard_of_later_epoch();
        if self.waiting.size_bytes() > 0 && has_room && is_current && self.pace.is_ready(cx) {
            self.begin_round(shards, cx);
        }
        let waited = self.waited(cx);
        self.is_stuck = waited > read_quorum_outage(cx);
        let delay = self.hedge_delay(cx).max(waited.min(timeouts::late_hedge(cx)));
        if let Some(newest) = self.rounds.back()
            && cx.every(&mut self.hedge_at, delay)
        {
            cx.note(Note::WatermarksHedged);
            let membership = cx.membership.clone();
            let missing = membership.grid.acceptors().filter(|&node| newest.needs_answer(node));
            ask(missing, newest.ticket, cx);
        }
    }

    fn begin_round(&mut self, shards: &Shards, cx: &mut Context) {
        let (ticket, queries) = (cx.ticket(), self.waiting.take());
        let bytes = queries.iter().map(|it| it.1.len()).sum();
        self.in_rounds_bytes += bytes;
        self.rounds_begun = self.rounds_begun.wrapping_add(1);
        if self.quickest.is_empty() || self.rounds_begun.is_multiple_of(ROUNDS_PER_RACE) {
            ask(cx.membership.clone().grid.acceptors(), ticket, cx);
        } else {
            ask(self.quickest.iter().copied(), ticket, cx);
        }
        let messages = (2 * (self.quickest.len() + queries.len())).max(shards.fan_in);
        self.pace.spend(messages, self.last_round_took, cx);
        self.pace.spend_bytes(bytes, cx);
        if shards.are_remote {
            self.pace.spend_on_network(2 * (self.quickest.len() + queries.len()), cx);
        }
        if self.rounds.is_empty() {
            self.hedge_at = cx.now + self.hedge_delay(cx);
        }
        self.rounds.push_back(Round { ticket, began: cx.now, queries, answers: Vec::new() });
    }

    fn hedge_delay(&self, cx: &Context) -> Duration {
        (self.last_round_took * 2).clamp(timeouts::early_hedge(cx), timeouts::late_hedge(cx))
    }
}

fn ask(acceptors: impl Iterator<Item = NodeId>, ticket: Ticket, cx: &mut Context) {
    acceptors.for_each(|node| cx.send(node, Message::Acceptor(ToAcceptor::Watermark { ticket })));
}
