//! Builds batches of writes, and keeps each until a proxy leader says that it is in the log.

use std::collections::BTreeMap;

use super::pressure::Pressure;
use super::queueing::QueueDetector;
use super::shards::Shards;
use crate::flow::Flow;
use crate::pace::Pace;
use crate::peers::Pool;
use crate::wire::addressed::Addressed;
use crate::wire::builder::BatchBuilder;
use crate::wire::message::{Message, ToProxy};
use crate::wire::value::{Batch, Broadcast, Command};
use crate::{Context, NodeId, Note, PartitionId, Role, Route, ShardId, Stage, Ticket, Time};

const MAX_BATCH_BYTES: usize = 512 << 10;
const MAX_UNLOGGED_BYTES: usize = 32 << 20;
/// A batcher deals with only a few proxies, so that links do not multiply as the cluster grows.
const PROXIES_PER_BATCHER: usize = 3;

pub(super) struct Writes {
    pub proxies: Pool,
    /// The proxies that the leader would like used. The others are spares.
    active: Vec<NodeId>,
    /// Watches the time from sealing a batch to hearing that it is logged.
    pub queueing: QueueDetector,
    /// How often it has given up on its few proxies and taken the next few.
    moves: usize,
    last_move: Time,
    open: BatchBuilder,
    pace: Pace,
    unlogged: BTreeMap<Ticket, Unlogged>,
    unlogged_bytes: usize,
    logged: Flow,
    last_logged: Time,
    /// When each proxy last logged a batch.
    last_logged_by: BTreeMap<NodeId, Time>,
    /// Since when every batch has been slow to be logged.
    slow_since: Option<Time>,
    next_review: Time,
    pressure: Pressure,
}

struct Unlogged {
    batch: Batch,
    sealed: Time,
    proxy: NodeId,
    sent: Time,
}

impl Writes {
    pub fn new(cx: &Context) -> Writes {
        Writes {
            proxies: few_proxies(&[], 0, cx),
            active: Vec::new(),
            queueing: QueueDetector::default(),
            moves: 0,
            last_move: cx.now,
            open: BatchBuilder::default(),
            pace: Pace::default(),
            unlogged: BTreeMap::new(),
            unlogged_bytes: 0,
            logged: Flow::default(),
            last_logged: cx.now,
            last_logged_by: BTreeMap::new(),
            slow_since: None,
            next_review: cx.now,
            pressure: Pressure::None,
        }
    }

    #[inline]
    pub fn pressure(&self) -> Pressure {
        let bytes = self.unlogged_bytes + self.open.size_bytes();
        self.pressure.max(Pressure::of_buffer(bytes, MAX_UNLOGGED_BYTES))
    }

    /// `shard` holds the first partition of `route`.
    #[inline]
    pub fn push(
        &mut self,
        route: &Route,
        shard: ShardId,
        command: Command,
        shards: &mut Shards,
        cx: &mut Context,
    ) {
        match *route {
            Route::One(partition) if cx.membership.placement.is_moving(partition) => {
                let responder = shards.pick(shard, cx).unwrap_or(cx.me);
                self.push_broadcast(&Broadcast::Moving { partition, responder, command });
            }
            Route::One(partition) => self.open.push_command(shard, partition, command),
            Route::Many(ref participants) => {
                let record = Addressed::Transaction { participants: participants.clone(), command };
                self.push_addressed(participants, &record, shards, cx);
            }
        }
        self.seal_if_full(shards, cx);
    }

    /// Adds a record for several partitions, addressed under the current placement.
    pub fn push_addressed(
        &mut self,
        recipients: &[PartitionId],
        record: &Addressed<'_>,
        shards: &mut Shards,
        cx: &mut Context,
    ) {
        self.open.push_addressed(recipients, record, &cx.membership.placement, cx.membership.epoch);
        self.seal_if_full(shards, cx);
    }

    /// A batch too large for a link would be sent again for ever.
    #[inline]
    pub fn seal_if_full(&mut self, shards: &mut Shards, cx: &mut Context) {
        if self.open.size_bytes() >= MAX_BATCH_BYTES {
            self.seal(shards, cx);
        }
    }

    pub fn push_broadcast(&mut self, record: &Broadcast) {
        self.open.push_broadcast(record);
    }

    /// A shard that only follows partitions, or that has just been removed, has no responder. The
    /// batcher then names itself, which no replica of that shard is expected to match.
    fn seal(&mut self, shards: &mut Shards, cx: &mut Context) {
        let batch = self.open.seal(|shard| shards.pick(shard, cx).unwrap_or(cx.me));
        let (ticket, proxy) = (cx.ticket(), self.proxies.pick_preferring(&self.active, cx));
        cx.send(proxy, Message::Proxy(ToProxy::Submit { ticket, batch: batch.clone() }));
        let messages = (2 + 2 * batch.by_shard.len()).max(shards.fan_in);
        self.pace.spend(messages, self.proxies.round_trip(), cx);
        if shards.are_remote {
            self.pace.spend_on_network(2 + 2 * batch.by_shard.len(), cx);
        }
        self.unlogged_bytes += batch.size_bytes();
        self.unlogged.insert(ticket, Unlogged { batch, sealed: cx.now, proxy, sent: cx.now });
    }

    pub fn on_logged(&mut self, ticket: Ticket, cx: &mut Context) {
        if let Some(logged) = self.unlogged.remove(&ticket) {
            self.unlogged_bytes -= logged.batch.size_bytes();
            self.logged.add(logged.batch.size_bytes(), cx.patience() * 2, cx.now);
            self.last_logged = cx.now;
            self.last_logged_by.insert(logged.proxy, cx.now);
            cx.time(Stage::LogBatch, cx.now.since(logged.sealed));
            self.queueing.observe(cx.now.since(logged.sealed), cx.now);
            let slow = cx.now.since(logged.sealed) > cx.patience() / 4;
            self.slow_since = slow.then(|| self.slow_since.unwrap_or(cx.now));
        }
    }

    pub fn on_active_proxies(&mut self, active: Vec<NodeId>, cx: &Context) {
        if active != self.active {
            (self.active, self.moves) = (active, 0);
            let earlier = std::mem::replace(&mut self.proxies, few_proxies(&self.active, 0, cx));
            self.proxies.inherit(earlier);
        }
    }

    pub fn on_membership(&mut self, cx: &Context) {
        self.proxies = few_proxies(&self.active, self.moves, cx);
        self.last_logged_by.clear();
    }

    /// Sends every batch that is not known to be logged, without waiting for its timeout.
    pub fn submit_again(&mut self, cx: &mut Context) {
        for (&ticket, unlogged) in &mut self.unlogged {
            (unlogged.proxy, unlogged.sent) =
                (self.proxies.pick_preferring(&self.active, cx), cx.now);
            let batch = unlogged.batch.clone();
            cx.send(unlogged.proxy, Message::Proxy(ToProxy::Submit { ticket, batch }));
        }
    }

    pub fn poll(&mut self, shards: &mut Shards, cx: &mut Context) {
        self.proxies.poll(cx, |sent| Message::Proxy(ToProxy::Ping { asker: Role::Batcher, sent }));
        if !self.open.is_empty() && self.pace.is_ready(cx) {
            self.seal(shards, cx);
        }
        if self.unlogged.is_empty() {
            self.pressure = Pressure::None;
        } else if cx.every(&mut self.next_review, cx.patience() / 10) {
            self.resend(cx);
            self.pressure = self.judge_pressure(cx);
        }
        let has_others = || cx.membership.with_role(Role::Proxy).count() > PROXIES_PER_BATCHER;
        if cx.now.since(self.last_move) > cx.patience() && self.proxies.is_down(cx) && has_others()
        {
            (self.moves, self.last_move) = (self.moves + 1, cx.now);
            self.proxies = few_proxies(&self.active, self.moves, cx);
        }
    }

    /// While the leader changes every proxy is equally late, and copies would only add load. So a
    /// batch moves only when its proxy has fallen behind the others and is not working off its
    /// queue. Otherwise, after long enough to have been lost, it goes again to the same proxy,
    /// which can tell a repeat.
    fn resend(&mut self, cx: &mut Context) {
        for (&ticket, unlogged) in &mut self.unlogged {
            let waited = cx.now.since(unlogged.sent);
            let earlier = unlogged.sent.since(unlogged.sealed);
            let moved = self.last_logged_by.get(&unlogged.proxy).copied().unwrap_or_default();
            let is_stalled = waited.min(cx.now.since(moved)) > cx.patience() / 2;
            if is_stalled && !self.proxies.is_fit(unlogged.proxy, cx) {
                unlogged.proxy = self.proxies.pick_preferring(&self.active, cx);
            } else if waited < earlier.clamp(cx.patience() * 4, cx.patience() * 20) {
                continue;
            }
            cx.note(Note::BatchesResent);
            unlogged.sent = cx.now;
            let batch = unlogged.batch.clone();
            cx.send(unlogged.proxy, Message::Proxy(ToProxy::Submit { ticket, batch }));
        }
    }

    /// A queue that keeps moving too slowly is overload. One that has stopped is a failover, which
    /// is worth waiting out.
    fn judge_pressure(&self, cx: &Context) -> Pressure {
        let oldest = self.unlogged.values().next().expect("not empty");
        if cx.now.since(self.last_logged.max(oldest.sealed)) > cx.patience() * 10 {
            return Pressure::Stuck;
        }
        match self.slow_since {
            Some(since) if self.last_logged.since(since) > cx.patience() / 2 => {
                // Half the wait that a new write can expect. The ages of those in the queue would
                // tell the same, but only once they had waited. And a queue is no older than its head.
                let spans = self.unlogged_bytes as f32 / self.logged.bytes().max(1) as f32;
                let backlog = cx.patience().mul_f32(spans).min(cx.now.since(oldest.sealed));
                Pressure::of_backlog(backlog, cx)
            }
            _ => Pressure::None,
        }
    }
}

/// A batcher's few proxies: its own if it has one, then active ones, then spares. Each batcher starts
/// at a different place among both kinds, and each of its `moves` takes it on to the next few.
fn few_proxies(active: &[NodeId], moves: usize, cx: &Context) -> Pool {
    let all = || cx.membership.with_role(Role::Proxy);
    let rank = cx.membership.with_role(Role::Batcher).position(|node| node == cx.me).unwrap_or(0);
    let own = all().position(|node| node == cx.me);
    let (mut order, mut spares): (Vec<_>, Vec<_>) =
        all().partition(|node| own.is_some() || active.is_empty() || active.contains(node));
    let batchers = cx.membership.with_role(Role::Batcher).count();
    let links = batchers * PROXIES_PER_BATCHER / order.len().max(PROXIES_PER_BATCHER);
    for kind in [&mut order, &mut spares] {
        let first = own.unwrap_or(rank * PROXIES_PER_BATCHER) % kind.len().max(1);
        kind.rotate_left(first);
    }
    order.append(&mut spares);
    let few = (moves * PROXIES_PER_BATCHER..).take(PROXIES_PER_BATCHER.min(order.len()));
    Pool::new(few.map(|index| order[index % order.len()]), links, cx).setting_patience()
}
