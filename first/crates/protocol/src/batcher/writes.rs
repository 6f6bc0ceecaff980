//! Builds batches of writes, and keeps each until a proxy leader says that it is in the log.

use std::collections::BTreeMap;

use super::admission::Pressure;
use super::outbox::Outbox;
use super::shards::Shards;
use crate::message::{Message, ToProxy};
use crate::pace::Pace;
use crate::peers::Pool;
use crate::value::{Batch, Command, Common, Placed, Slice};
use crate::{Context, NodeId, Note, Role, Route, ShardId, Ticket, Time, codec};

const MAX_BATCH_BYTES: usize = 512 << 10;
const MAX_UNLOGGED_BYTES: usize = 32 << 20;
/// A batcher deals with only a few proxies, so that links do not multiply as the cluster grows.
const PROXIES_PER_BATCHER: usize = 3;
/// A batch is one message here, but it causes several further on.
const MESSAGES_PER_BATCH: usize = 8;

pub(super) struct Writes {
    pub proxies: Pool,
    /// How often it has given up on its few proxies and taken the next few.
    moves: usize,
    last_move: Time,
    common: Vec<u8>,
    common_width: u32,
    slices: Outbox,
    slices_width: u32,
    pace: Pace,
    unlogged: BTreeMap<Ticket, Unlogged>,
    unlogged_bytes: usize,
    last_logged: Time,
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
            proxies: few_proxies(0, cx),
            moves: 0,
            last_move: cx.now,
            common: Vec::new(),
            common_width: 0,
            slices: Outbox::default(),
            slices_width: 0,
            pace: Pace::default(),
            unlogged: BTreeMap::new(),
            unlogged_bytes: 0,
            last_logged: cx.now,
            slow_since: None,
            next_review: cx.now,
            pressure: Pressure::None,
        }
    }

    #[inline]
    pub fn pressure(&self) -> Pressure {
        match self.unlogged_bytes + self.common.len() > MAX_UNLOGGED_BYTES {
            true => self.pressure.max(Pressure::Overwhelming),
            false => self.pressure,
        }
    }

    /// `shard` holds the first partition of `route`.
    #[inline]
    pub fn push(
        &mut self,
        route: Route,
        shard: ShardId,
        command: Command,
        shards: &mut Shards,
        cx: &mut Context,
    ) {
        match route {
            Route::One(partition) => {
                self.slices.push(shard, &Placed { partition, offset: self.slices_width, command });
                self.slices_width += command.width;
            }
            Route::Two(first, second) => {
                let responder = shards.pick(shard, cx).unwrap_or(cx.me);
                self.push_common(&Common::Spanning {
                    partitions: [first, second],
                    responder,
                    command,
                });
            }
        }
        if self.open_bytes() >= MAX_BATCH_BYTES {
            self.seal(shards, cx);
        }
    }

    pub fn push_common(&mut self, record: &Common) {
        codec::append(record, &mut self.common);
        self.common_width += record.width();
    }

    fn open_bytes(&self) -> usize {
        self.common.len() + self.slices.size_bytes()
    }

    fn seal(&mut self, shards: &mut Shards, cx: &mut Context) {
        let slices = self.slices.take().into_iter().filter_map(|(shard, commands)| {
            Some(Slice { shard, responder: shards.pick(shard, cx)?, commands })
        });
        let common_width = std::mem::take(&mut self.common_width);
        let batch = Batch {
            width: common_width + std::mem::take(&mut self.slices_width),
            common_width,
            common: std::mem::take(&mut self.common).into(),
            slices: slices.collect(),
        };
        let (ticket, proxy) = (cx.ticket(), self.proxies.pick(cx));
        cx.send(proxy, Message::Proxy(ToProxy::Submit { ticket, batch: batch.clone() }));
        self.pace.spend(MESSAGES_PER_BATCH, cx);
        self.unlogged_bytes += batch.size_bytes();
        self.unlogged.insert(ticket, Unlogged { batch, sealed: cx.now, proxy, sent: cx.now });
    }

    pub fn on_logged(&mut self, ticket: Ticket, cx: &Context) {
        if let Some(logged) = self.unlogged.remove(&ticket) {
            self.unlogged_bytes -= logged.batch.size_bytes();
            self.last_logged = cx.now;
            let slow = cx.now.since(logged.sealed) > cx.patience() / 4;
            self.slow_since = slow.then(|| self.slow_since.unwrap_or(cx.now));
        }
    }

    pub fn on_membership(&mut self, cx: &Context) {
        self.proxies = few_proxies(self.moves, cx);
    }

    pub fn poll(&mut self, shards: &mut Shards, cx: &mut Context) {
        self.proxies.poll(cx, |sent| Message::Proxy(ToProxy::Ping { asker: Role::Batcher, sent }));
        if self.open_bytes() > 0 && self.pace.is_ready(cx) {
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
            self.proxies = few_proxies(self.moves, cx);
        }
    }

    /// While the leader changes every proxy is equally late, and copies would only add load. So a
    /// batch moves only when its proxy falls behind the others. Otherwise, after long enough to have
    /// been lost, it goes again to the same proxy, which can tell a repeat.
    fn resend(&mut self, cx: &mut Context) {
        for (&ticket, unlogged) in &mut self.unlogged {
            let waited = cx.now.since(unlogged.sent);
            let earlier = unlogged.sent.since(unlogged.sealed);
            if waited > cx.patience() / 2 && !self.proxies.is_fit(unlogged.proxy, cx) {
                unlogged.proxy = self.proxies.pick(cx);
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
        // The median, so that a few lost batches do not count as a queue.
        let median = self.unlogged.values().nth(self.unlogged.len() / 2).expect("not empty");
        let oldest = self.unlogged.values().next().expect("not empty");
        if cx.now.since(self.last_logged.max(oldest.sealed)) > cx.patience() * 10 {
            return Pressure::Stuck;
        }
        match self.slow_since {
            Some(since) if self.last_logged.since(since) > cx.patience() / 2 => {
                Pressure::of_backlog(cx.now.since(median.sealed), cx)
            }
            _ => Pressure::None,
        }
    }
}

fn few_proxies(moves: usize, cx: &Context) -> Pool {
    let all: Vec<_> = cx.membership.with_role(Role::Proxy).collect();
    let rank = cx.membership.with_role(Role::Batcher).position(|node| node == cx.me).unwrap_or(0);
    let own = all.iter().position(|&node| node == cx.me);
    let first = own.unwrap_or(rank * PROXIES_PER_BATCHER) + moves * PROXIES_PER_BATCHER;
    let few = (first..).take(PROXIES_PER_BATCHER.min(all.len())).map(|i| all[i % all.len()]);
    Pool::new(few, 1, cx)
}
