//! The batcher turns many clients' requests into few batches, and is where load is refused.

mod admission;
mod fan_in;
mod hedges;
mod home;
mod outbox;
mod over_budget;

mod reads;
mod requests;

mod shards;

mod waiting;
mod watches;
mod wide_transactions;
mod write_limits;
mod writes;

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use gridlog_flow::{Bucket, Shares};

use self::admission::{Admission, Resource, Transit};
use self::over_budget::OverBudget;

use self::reads::Reads;
pub(crate) use self::requests::Sender;
use self::shards::{Pong, Shards};
use self::watches::Watches;
use self::wide_transactions::WideTransactions;
use self::write_limits::WriteLimits;
use self::writes::Writes;

use crate::gatherer::Answer;
use crate::peers::Delay;
use crate::wire::frontend::{Refusal, Request};
use crate::wire::message::ToBatcher;
use crate::wire::status::Status;
use crate::wire::value::{Broadcast, ReplyTo};
use crate::{ClientId, ConnId, Context, LogId, NodeId, Note, Principal, Role, Seq, Tag, Time};

/// A busy session is renewed in the log this many times within the session TTL.
const RENEWALS_PER_TTL: u32 = 100;
/// A gateway's connection carries its callers' sessions. Any beyond these are renewed by each write.
const MOST_RENEWED_SESSIONS: usize = 3000;
/// A connection may leave this many sessions open at once, and as many more in each session TTL. So
/// one that never closes any holds less than half of its tenant's share of a full-sized table.
const UNCLOSED_SESSIONS: f64 = 65_536.0;

pub(crate) struct Batcher {
    clients: HashMap<ConnId, Client>,
    /// How many of them use each unbatcher.
    unbatchers: Shares<NodeId>,
    writes: Writes,
    reads: Reads,
    shards: Shards,
    admission: Admission,
    next_shedding: Time,
    over_budget: OverBudget,
    wide_transactions: WideTransactions,
    write_limits: WriteLimits,
    /// How many positions a log has left, if a replica has said that they are few.
    positions_left: Option<(LogId, u32)>,

    watches: Watches,
}

struct Client {
    principal: Principal,
    unbatcher: NodeId,
    /// Whether the membership has such an unbatcher.
    is_routable: bool,
    /// Its connection to the unbatcher.
    conn: ConnId,
    /// The sessions that have been renewed for it, and when they are all due again.
    renewed: (HashSet<ClientId>, Time),
    /// An open costs one, and a close earns one. The batcher cannot tell whether a close is of a real
    /// session.
    unclosed_sessions: Bucket,
}

impl Client {
    fn reply_to(&self, tag: Tag) -> ReplyTo {
        ReplyTo { unbatcher: self.unbatcher, conn: self.conn, tag }
    }

    /// The record that opens, confirms or closes a session, as `request` asks.
    fn session_record(
        &mut self,
        request: &Request,
        responder: NodeId,
        cx: &Context,
    ) -> Result<Broadcast<'static>, Refusal> {
        let (principal, reply_to) =
            (self.principal, self.reply_to(request.tag().ok_or(Refusal::Invalid)?));
        if let Request::CloseSession { client, .. } = *request {
            self.unclosed_sessions.earn(1.0);
            return Ok(Broadcast::CloseSession { reply_to, responder, principal, client });
        }
        if let Request::ConfirmSession { client, .. } = *request {
            return Ok(Broadcast::ConfirmSession { reply_to, responder, principal, client });
        }
        if !self.unclosed_sessions.has_credit(cx.now) {
            return Err(Refusal::Overloaded);
        }
        self.unclosed_sessions.spend(1.0, cx.now);
        Ok(Broadcast::OpenProvisionalSession { reply_to, responder, principal })
    }

    /// Logs that the session is alive, unless that was done a moment ago.
    #[inline]
    fn renew(&mut self, client: ClientId, floor: Seq, writes: &mut Writes, cx: &Context) {
        let (renewed, due) = &mut self.renewed;
        if *due <= cx.now {
            renewed.clear();
            *due = cx.now + cx.membership.settings.session_ttl() / RENEWALS_PER_TTL;
        }
        if !renewed.contains(&client) {
            if renewed.len() < MOST_RENEWED_SESSIONS {
                renewed.insert(client);
            }
            writes.push_broadcast(&Broadcast::Renew { principal: self.principal, client, floor });
        }
    }
}

impl Batcher {
    pub fn new(cx: &Context) -> Batcher {
        Batcher {
            clients: HashMap::default(),
            unbatchers: Shares::default(),
            writes: Writes::new(cx),
            reads: Reads::new(cx),
            shards: Shards::new(cx),
            positions_left: None,
            admission: Admission::default(),
            next_shedding: cx.now,
            over_budget: OverBudget::default(),
            wide_transactions: WideTransactions::default(),
            write_limits: WriteLimits::default(),

            watches: Watches::default(),
        }
    }

    #[inline]
    pub fn expect_requests(&self, conn: ConnId) {
        self.clients.get(&conn).inspect(|&client| gridlog_machine::cache::fetch(client));
    }

    pub fn attach(
        &mut self,
        from: ConnId,
        principal: Principal,
        unbatcher: NodeId,
        conn: ConnId,
        cx: &Context,
    ) {
        let before = self.clients.get(&from).map(|client| client.unclosed_sessions);
        let client = Client {
            principal,
            unbatcher,
            is_routable: serves_clients(unbatcher, cx),
            conn,
            renewed: Default::default(),
            unclosed_sessions: before.unwrap_or(Bucket::full(
                sessions_expiring_per_second(cx),
                UNCLOSED_SESSIONS,
                cx.now,
            )),
        };
        self.detach(from);
        self.unbatchers.add(unbatcher, 1);
        self.clients.insert(from, client);
    }

    pub fn detach(&mut self, conn: ConnId) {
        if let Some(client) = self.clients.remove(&conn) {
            self.unbatchers.remove(client.unbatcher, 1);
        }
    }

    pub fn on_message(&mut self, from: NodeId, message: ToBatcher, cx: &mut Context) {
        match message {
            ToBatcher::Logged { ticket } => {
                self.writes.on_logged(from, ticket, &mut self.admission, cx)
            }
            ToBatcher::ActiveProxies(active) => self.writes.on_active_proxies(active, cx),
            ToBatcher::Watermark { ticket, ballot, slot } => {
                if let Some(ready) =
                    self.reads.on_watermark(ticket, Answer { from, ballot, slot }, cx)
                {
                    self.reads.send(ready, &mut self.shards, &mut self.admission, cx);
                }
            }
            ToBatcher::Gathered { ticket, watermark } => {
                if let Some(ready) = self.reads.on_gathered(from, ticket, watermark, cx) {
                    self.reads.send(ready, &mut self.shards, &mut self.admission, cx);
                }
            }
            ToBatcher::Echo { sent } => self.reads.acceptors.on_echo(from, sent, cx),
            ToBatcher::Answered { ticket } => self.reads.hedges.on_answered(from, ticket, cx),
            ToBatcher::PositionsLeft(left) => self.positions_left = cx.log.map(|log| (log, left)),
            ToBatcher::WriteLimit(limit) => self.write_limits.on_limit(from, limit, cx),
            ToBatcher::Returned { queries } => {
                cx.note(Note::ReadsReturned);
                self.reads.start_over(&queries, &mut self.shards, cx);
            }
            ToBatcher::Pong { role: Role::Proxy, sent, backlog, onward, grant, .. } => {
                self.writes.proxies.set_onward(from, onward);
                self.writes.proxies.on_pong(from, sent, backlog, cx);
                self.admission.on_grant(Resource::Log, from, grant);
                let trip =
                    self.writes.proxies.round_trip() + self.writes.proxies.room_for_stalls(cx);
                let transit = Transit { of_read: trip, of_write: trip };
                self.admission.obey(Resource::Log, self.writes.proxies_in_use(cx), transit);
                self.writes.horizon = self.admission.round_trip(Resource::Log);
            }
            ToBatcher::Pong {
                sent,
                backlog,
                over_budget,
                onward,
                distant,
                unfinished,
                grant,
                room_bytes,
                ..
            } => {
                self.admission.on_room(from, room_bytes, cx.now);
                self.shards.on_distances(from, onward, distant, &self.unbatchers, cx);
                let pong = Pong { sent, backlog, unfinished, grant };
                let before =
                    Transit { of_read: self.reads.round_time(cx), of_write: self.writes.latency };
                self.shards.on_pong(from, pong, before, &mut self.admission, cx);
                self.over_budget.on_report(from, over_budget, room_bytes, cx);
            }
        }
    }

    pub fn on_link_down(&mut self, peer: NodeId) {
        self.writes.proxies.on_link_down(peer);
        self.shards.on_link_down(peer);
    }

    pub fn on_membership(&mut self, cx: &mut Context) {
        for client in self.clients.values_mut() {
            // The session TTL may have been lowered, and with it the time between renewals.
            client.renewed = Default::default();
            client.is_routable = serves_clients(client.unbatcher, cx);
            client.unclosed_sessions.resize(
                sessions_expiring_per_second(cx),
                UNCLOSED_SESSIONS,
                cx.now,
            );
        }
        self.shards = Shards::new(cx);
        self.admission.on_membership();
        self.over_budget.on_membership(cx);
        self.writes.on_membership(cx);
        self.reads.on_membership(&mut self.shards, cx);
    }

    /// The node has left the log `before`, or has joined its first.
    pub fn on_log_changed(&mut self, before: Option<LogId>, cx: &mut Context) {
        if before.is_some() {
            // Its batches were meant for that log. Their clients will send them again if they wish.
            let (clients, unbatchers) =
                (std::mem::take(&mut self.clients), std::mem::take(&mut self.unbatchers));
            *self = Batcher { clients, unbatchers, ..Batcher::new(cx) };
        } else {
            // Its watermarks are void, and no node of this log has seen what it has sent.
            self.on_membership(cx);
            self.writes.submit_again(cx);
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.release_held(cx);
        let log = |cx: &Context| distance_from_log(&self.writes, &self.reads, cx);
        self.shards.poll(log, &mut self.admission, cx);
        self.writes.poll(&mut self.shards, &mut self.admission, cx);
        self.reads.poll(&self.shards, &mut self.writes.proxies, cx);
        self.reads.hedges.poll(&mut self.shards, cx);
        self.shards.end_round(&mut self.admission, cx);
    }

    pub fn status(&self, status: &mut Status, cx: &Context) {
        status.lateness.extend(self.writes.proxies.lateness(cx));
        status.lateness.extend(self.shards.lateness(cx).filter(|&(node, _)| node != cx.me));
        status.waiting.extend(cx.awaits_upgrade().then(|| {
            let (from, to) = (cx.membership.format, cx.formats.oldest);
            format!(
                "it refuses requests until a leader has raised the log's format from {from} to {to}"
            )
        }));
    }

    /// Its [distance](crate::peers::Distance) from the parts of the cluster that a client of `unbatcher` needs.
    pub fn distance(&self, unbatcher: Option<NodeId>, cx: &Context) -> Duration {
        self.shards.distance(distance_from_log(&self.writes, &self.reads, cx), unbatcher, cx)
    }

    /// Whether it uses one [home replica](home) of each shard.
    pub fn has_homes(&self) -> bool {
        self.shards.have_homes
    }

    pub fn log_delay(&self, cx: &Context) -> Duration {
        self.writes.proxies.backlog(self.writes.proxies.best(cx).0)
    }

    /// Whether its clients would be better off at another batcher.
    pub fn is_cut_off(&self, cx: &Context) -> bool {
        self.writes.proxies.is_down(cx) || self.shards.are_all_down(cx) || self.reads.is_cut_off(cx)
    }
}

fn distance_from_log(writes: &Writes, reads: &Reads, cx: &Context) -> Delay {
    writes.proxies.nearest(cx).max(reads.acceptors.to_read_quorum(cx))
}

/// Whether answers may be sent to that node. Otherwise a client could have replicas flood an
/// acceptor or the leader with its answers, or keep a queue for each node ID that it invents.
fn serves_clients(node: NodeId, cx: &Context) -> bool {
    cx.membership.has_role(node, Role::Unbatcher) || cx.membership.has_role(node, Role::Batcher)
}

/// The rate at which a connection earns back its credit for unclosed sessions.
fn sessions_expiring_per_second(cx: &Context) -> f64 {
    UNCLOSED_SESSIONS / cx.membership.settings.session_ttl().as_secs_f64()
}
