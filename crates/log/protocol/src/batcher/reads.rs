//! Gets a watermark for each batch of reads, and sends the batch to one replica of each shard.
//!
//! A few batchers each [gather](crate::gatherer) their own watermarks. Many would swamp the acceptors,
//! so they ask a proxy, which gathers one for all that are waiting. If that is late they ask their other
//! proxies, and then the acceptors. So reads need no proxy.

use std::time::Duration;

use bytes::Bytes;

use super::admission::Admission;
use super::hedges::{self, Hedges};

use super::shards::Shards;
use super::waiting::{Addressee, Waiting};
use crate::gatherer::{Answer, Gathered, Gatherer};
use crate::pace::Pace;
use crate::peers::Pool;
use crate::timeouts::{self, read_quorum_outage};
use crate::wire::message::{Hedging, Message, ToProxy};
use crate::wire::value::Query;
use crate::{Context, NodeId, Role, ShardId, Slot, Stage, Ticket, codec};

const MAX_WAITING_BYTES: usize = 8 << 20;

pub(super) struct Reads {
    /// They are pinged only to know their distance, which must be known while there are no reads too.
    pub acceptors: Pool,
    waiting: Waiting,
    gatherer: Gatherer<(Addressee, Bytes)>,
    source: Source,
    /// The size of the rounds' queries.
    in_rounds_bytes: usize,
    pub hedges: Hedges,
    pace: Pace,
    /// No read quorum has answered for so long that new reads are refused.
    pub is_stuck: bool,
}

/// Reads that have their watermark.
pub(super) type Ready = Gathered<(Addressee, Bytes)>;

/// Who gave the last watermark, and so is asked for the next.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Nobody,
    Proxy(NodeId),
    Acceptors,
}

impl Reads {
    pub fn new(cx: &Context) -> Reads {
        Reads {
            acceptors: Pool::of_acceptors(Role::Batcher, cx),
            waiting: Waiting::default(),
            gatherer: Gatherer::default(),
            source: Source::Nobody,
            in_rounds_bytes: 0,
            hedges: Hedges::default(),
            pace: Pace::default(),
            is_stuck: false,
        }
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.waiting.size_bytes() + self.in_rounds_bytes < MAX_WAITING_BYTES
    }

    /// Whether it has waited so long for the acceptors that its clients should try another batcher.
    pub fn is_cut_off(&self, cx: &Context) -> bool {
        self.gatherer.waited(cx) > read_quorum_outage(cx) / 2
    }

    /// How long a read waits for its watermark. A round that met an outage says nothing of the next.
    pub fn round_time(&self, cx: &Context) -> Duration {
        (self.acceptors.to_read_quorum(cx) * 2).at_most(self.gatherer.last_round_took())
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
        self.source = Source::Nobody;
        self.acceptors = Pool::of_acceptors(Role::Batcher, cx);
        // Their watermarks are of the last epoch, and a copy would claim them for this one.
        (self.hedges, self.in_rounds_bytes) = (Hedges::default(), 0);
        let begun = self.gatherer.abandon().into_iter();
        for (_, queries) in begun.chain(self.waiting.take()) {
            self.start_over(&queries, shards, cx);
        }
    }

    /// Takes an acceptor's answer.
    pub fn on_watermark(
        &mut self,
        ticket: Ticket,
        answer: Answer,
        cx: &mut Context,
    ) -> Option<Ready> {
        let ready = self.gatherer.on_answer(ticket, answer, cx)?;
        self.source = Source::Acceptors;
        Some(ready)
    }

    /// Takes a proxy's answer. Even one that comes too late shows that the proxy can gather again.
    pub fn on_gathered(
        &mut self,
        proxy: NodeId,
        ticket: Ticket,
        watermark: Slot,
        cx: &Context,
    ) -> Option<Ready> {
        let ready = self.gatherer.finish(ticket, watermark, cx);
        if ready.is_some() || self.source == Source::Acceptors {
            self.source = Source::Proxy(proxy);
        }
        ready
    }

    pub fn send(
        &mut self,
        ready: Ready,
        shards: &mut Shards,
        admission: &mut Admission,
        cx: &mut Context,
    ) {
        cx.time(Stage::ReadRound, self.gatherer.last_round_took());
        let Gathered { watermark, began, waiting } = ready;
        for (addressee, queries) in waiting {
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
    }

    pub fn poll(&mut self, shards: &Shards, proxies: &mut Pool, cx: &mut Context) {
        self.acceptors.poll(cx, |sent| Message::AskEcho { asker: Role::Batcher, sent });
        if self.waiting.size_bytes() > 0 && self.gatherer.may_begin(cx) && self.pace.is_ready(cx) {
            self.begin_round(shards, proxies, cx);
        }
        let waited = self.gatherer.waited(cx);
        self.is_stuck = waited > read_quorum_outage(cx);
        let Some(ticket) = self.gatherer.take_late(cx) else { return };
        let is_gathered = shards.fan_in.are_watermarks_gathered;
        if is_gathered {
            ask_proxy(proxies.next_in_turn(), ticket, cx);
        }
        // If all batchers turned to the acceptors at the first delay, they would prolong it.
        let is_overdue = waited >= timeouts::late_hedge(cx).max(self.gatherer.hedge_delay(cx) * 3);
        if !is_gathered || self.source == Source::Acceptors || is_overdue {
            self.gatherer.ask_again(cx);
        }
    }

    fn begin_round(&mut self, shards: &Shards, proxies: &mut Pool, cx: &mut Context) {
        let (queries, fan_in) = (self.waiting.take(), &shards.fan_in);
        let bytes = queries.iter().map(|it| it.1.len()).sum();
        self.in_rounds_bytes += bytes;
        let (mut peers, mut at_busiest) = (queries.len(), fan_in.of_batch(queries.len()));
        let ticket = self.gatherer.begin(queries, cx);
        if fan_in.are_watermarks_gathered {
            let proxy = match self.source {
                Source::Proxy(last) if !self.gatherer.is_race() => last,
                _ => proxies.pick(cx),
            };
            ask_proxy(proxy, ticket, cx);
            peers += 1;
        }
        if !fan_in.are_watermarks_gathered || self.source == Source::Acceptors {
            peers += self.gatherer.ask(ticket, cx);
            at_busiest = at_busiest.max(fan_in.at_acceptor);
        }
        self.pace.spend(at_busiest.max(2 * peers), self.gatherer.last_round_took(), cx);
        self.pace.spend_bytes(bytes, cx);
        if shards.are_remote {
            self.pace.spend_on_network(2 * peers, cx);
        }
    }
}

fn ask_proxy(proxy: NodeId, ticket: Ticket, cx: &mut Context) {
    cx.send(proxy, Message::Proxy(ToProxy::Gather { ticket }));
}
