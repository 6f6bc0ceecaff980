//! The batcher turns many clients' requests into few batches, and is where load is refused.

mod admission;
mod deferrals;
mod hedges;
mod outbox;
mod over_budget;
mod pressure;
mod queueing;
mod reads;
mod requests;
mod session_limits;
mod shards;
mod throttle;
mod waiting;
mod watches;
mod wide_transactions;
mod writes;

use std::time::Duration;

use foldhash::HashMap;

use self::admission::{Admission, ByKind, Usage};
use self::deferrals::Deferrals;
use self::over_budget::OverBudget;
use self::pressure::Pressure;
use self::reads::Reads;
use self::session_limits::SessionLimits;
use self::shards::Shards;
use self::watches::Watches;
use self::wide_transactions::WideTransactions;
use self::writes::Writes;
use crate::tenants::{Admitted, Paths, Queued, Queues};
use crate::wire::frontend::{Refusal, Request};
use crate::wire::message::ToBatcher;
use crate::wire::status::Status;
use crate::wire::value::{Broadcast, ReplyTo};
use crate::{ClientId, ConnId, Context, LogId, NodeId, Note, Principal, Role, Seq, Tag, Time};

/// A busy session is renewed in the log this many times within the session TTL.
const RENEWALS_PER_TTL: u32 = 100;
/// A batch may wait this many times on its way into the log: at a proxy leader, at the leader, and
/// before and during a write to the acceptors' disks.
const LOG_QUEUES: u32 = 4;

pub(crate) struct Batcher {
    clients: HashMap<ConnId, Client>,
    writes: Writes,
    reads: Reads,
    shards: Shards,
    admission: ByKind<Admission>,
    over_budget: OverBudget,
    wide_transactions: WideTransactions,
    deferrals: Deferrals,
    watches: Watches,
    /// That of the connection which is being read. It shows when the batcher itself is too busy.
    intake: Pressure,
}

struct Client {
    principal: Principal,
    unbatcher: NodeId,
    /// Whether the membership has such an unbatcher.
    is_routable: bool,
    /// Its connection to the unbatcher.
    conn: ConnId,
    /// The session last renewed for it, and when that is next due.
    renewed: (ClientId, Time),
    usage: ByKind<Usage>,
    sessions: SessionLimits,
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
            self.sessions.admit_close(cx)?;
            return Ok(Broadcast::CloseSession { reply_to, responder, principal, client });
        }
        if let Request::ConfirmSession { client, .. } = *request {
            self.sessions.admit_confirmation(cx)?;
            return Ok(Broadcast::ConfirmSession { reply_to, responder, principal, client });
        }
        self.sessions.admit_open(cx)?;
        Ok(match request {
            Request::OpenSession { .. } => {
                Broadcast::OpenSession { reply_to, responder, principal }
            }
            _ => Broadcast::OpenProvisionalSession { reply_to, responder, principal },
        })
    }

    /// Logs that the session is alive, unless that was done a moment ago.
    fn renew(
        &mut self,
        client: ClientId,
        floor: Seq,
        writes: &mut Writes,
        admitted: &mut Admitted,
        cx: &Context,
    ) {
        if self.renewed.0 != client || self.renewed.1 <= cx.now {
            let period = cx.membership.settings.session_ttl() / RENEWALS_PER_TTL;
            self.renewed = (client, cx.now + period);
            writes.push_broadcast(&Broadcast::Renew { principal: self.principal, client, floor });
            admitted.add_broadcast();
        }
    }
}

impl Batcher {
    pub fn new(cx: &Context) -> Batcher {
        Batcher {
            clients: HashMap::default(),
            writes: Writes::new(cx),
            reads: Reads::default(),
            shards: Shards::new(cx),
            admission: ByKind::default(),
            over_budget: OverBudget::default(),
            wide_transactions: WideTransactions::default(),
            deferrals: Deferrals::default(),
            watches: Watches::default(),
            intake: Pressure::None,
        }
    }

    pub fn attach(
        &mut self,
        from: ConnId,
        principal: Principal,
        unbatcher: NodeId,
        conn: ConnId,
        cx: &Context,
    ) {
        let before = self.clients.get(&from).map(|client| (client.usage, client.sessions));
        let (usage, sessions) = before.unwrap_or_default();
        let (renewed, is_routable) = (Default::default(), serves_clients(unbatcher, cx));
        let client = Client { principal, unbatcher, is_routable, conn, renewed, usage, sessions };
        self.clients.insert(from, client);
    }

    pub fn detach(&mut self, conn: ConnId) {
        self.clients.remove(&conn);
    }

    pub fn on_backlog(&mut self, wait: Duration, cx: &Context) {
        self.intake = Pressure::of_backlog(wait, cx);
    }

    pub fn on_message(&mut self, from: NodeId, message: ToBatcher, cx: &mut Context) {
        match message {
            ToBatcher::Logged { ticket } => self.writes.on_logged(ticket, cx),
            ToBatcher::ActiveProxies(active) => self.writes.on_active_proxies(active, cx),
            ToBatcher::Watermark { ticket, slot } => {
                self.reads.on_watermark(from, ticket, slot, &mut self.shards, cx);
            }
            ToBatcher::Answered { ticket } => self.reads.hedges.on_answered(from, ticket, cx),
            ToBatcher::Returned { queries } => {
                cx.note(Note::ReadsReturned);
                self.reads.start_over(&queries, &mut self.shards, cx);
            }
            ToBatcher::Pong { role: Role::Proxy, sent, backlog, .. } => {
                self.writes.proxies.on_pong(from, sent, backlog, cx);
            }
            ToBatcher::Pong { sent, backlog, over_budget, deferred, .. } => {
                self.deferrals.on_report(from, deferred, cx);
                self.shards.on_pong(from, sent, backlog, cx);
                self.over_budget.on_report(from, over_budget, cx);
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
        }
        self.shards = Shards::new(cx);
        self.over_budget.on_membership(&cx.membership);
        self.writes.on_membership(cx);
        self.reads.on_membership(&mut self.shards, cx);
    }

    /// The node has left the log `before`, or has joined its first.
    pub fn on_log_changed(&mut self, before: Option<LogId>, cx: &mut Context) {
        if before.is_some() {
            // Its batches were meant for that log. Their clients will send them again if they wish.
            let clients = std::mem::take(&mut self.clients);
            *self = Batcher { clients, ..Batcher::new(cx) };
        } else {
            // Its watermarks are void, and no node of this log has seen what it has sent.
            self.on_membership(cx);
            self.writes.submit_again(cx);
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.admission.reads.poll(cx);
        self.admission.writes.poll(cx);
        self.shards.poll(cx);
        self.writes.poll(&mut self.shards, cx);
        self.reads.poll(&self.shards, cx);
        self.reads.hedges.poll(&mut self.shards, cx);
    }

    /// Where requests have had to wait since the last call.
    pub fn take_queues(&mut self, cx: &Context) -> Queues {
        let (log, reads) = (self.writes.queueing.end_window(), self.reads.queueing.end_window());
        let longer_than = |limit, in_log: Duration, in_read_quorum: Duration, deferred_limit| {
            let mut paths = self.shards.queued(limit, cx);
            paths |= if in_log / LOG_QUEUES > limit { Paths::LOG } else { Paths::NONE };
            paths |= if in_read_quorum > limit { Paths::READ_QUORUM } else { Paths::NONE };
            Queued { paths, deferred: self.deferrals.for_at_least(deferred_limit, cx) }
        };
        let overload = Pressure::rising_backlog(cx);
        Queues {
            short: longer_than(cx.shared_queue_delay(), log.peak, reads.peak, Duration::ZERO),
            long: longer_than(overload, log.standing, reads.standing, overload),
        }
    }

    pub fn status(&self, status: &mut Status, cx: &Context) {
        status.lateness.extend(self.writes.proxies.lateness(cx));
        status.lateness.extend(self.shards.lateness(cx).filter(|&(node, _)| node != cx.me));
    }

    /// Whether its clients would be better off at another batcher.
    pub fn is_cut_off(&self, cx: &Context) -> bool {
        self.writes.proxies.is_down(cx)
            || self.shards.are_all_down(cx)
            || self.reads.pressure() == Pressure::Stuck
    }
}

/// Whether answers may be sent to that node. Otherwise a client could have replicas flood an
/// acceptor or the leader with its answers, or keep a queue for each node ID that it invents.
fn serves_clients(node: NodeId, cx: &Context) -> bool {
    cx.membership.has_role(node, Role::Unbatcher) || cx.membership.has_role(node, Role::Batcher)
}
