//! The batcher turns many clients' requests into few batches, and is where load is refused.

mod admission;
mod outbox;
mod pressure;
mod reads;
mod shards;
mod throttle;
mod waiting;
mod watches;
mod writes;

use std::time::Duration;

use foldhash::HashMap;

use self::admission::{Admission, ByKind, SessionAllowance, Usage};
use self::pressure::Pressure;
use self::reads::Reads;
use self::shards::Shards;
use self::watches::Watches;
use self::writes::Writes;
use crate::frontend::{MAX_COMMAND_BYTES, Refusal, Request, Response};
use crate::message::ToBatcher;
use crate::value::{Command, Common, Query, ReplyTo};
use crate::{
    ClientId, ConnId, Context, Epoch, NodeId, Note, Principal, Role, Route, Seq, Tag, Time,
};

/// A busy session is renewed in the log this many times within the session TTL.
const RENEWALS_PER_TTL: u32 = 100;

pub(crate) struct Batcher {
    clients: HashMap<ConnId, Client>,
    writes: Writes,
    reads: Reads,
    shards: Shards,
    admission: ByKind<Admission>,
    watches: Watches,
    /// That of the connection which is being read. It shows when the batcher itself is too busy.
    intake: Pressure,
}

struct Client {
    principal: Principal,
    unbatcher: NodeId,
    /// Its connection to the unbatcher.
    conn: ConnId,
    /// The session last renewed for it, and when that is next due.
    renewed: (ClientId, Time),
    usage: ByKind<Usage>,
    sessions: SessionAllowance,
}

impl Client {
    fn reply_to(&self, tag: Tag) -> ReplyTo {
        ReplyTo { unbatcher: self.unbatcher, conn: self.conn, tag }
    }

    /// Logs that the session is alive, unless that was done a moment ago.
    fn renew(&mut self, client: ClientId, floor: Seq, writes: &mut Writes, cx: &Context) {
        if self.renewed.0 != client || self.renewed.1 <= cx.now {
            let period = cx.membership.settings.session_ttl() / RENEWALS_PER_TTL;
            self.renewed = (client, cx.now + period);
            writes.push_common(&Common::Renew { principal: self.principal, client, floor });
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
            watches: Watches::default(),
            intake: Pressure::None,
        }
    }

    pub fn attach(&mut self, from: ConnId, principal: Principal, unbatcher: NodeId, conn: ConnId) {
        let before = self.clients.get(&from).map(|client| (client.usage, client.sessions));
        let (usage, sessions) = before.unwrap_or_default();
        let renewed = Default::default();
        self.clients.insert(from, Client { principal, unbatcher, conn, renewed, usage, sessions });
    }

    pub fn detach(&mut self, conn: ConnId) {
        self.clients.remove(&conn);
    }

    pub fn on_backlog(&mut self, wait: Duration, cx: &Context) {
        self.intake = Pressure::of_backlog(wait, cx);
    }

    #[inline]
    pub fn on_request(&mut self, conn: ConnId, request: Request, cx: &mut Context) {
        if let Err(why) = self.admit(conn, &request, cx)
            && let Some(tag) = request.tag()
        {
            cx.note(Note::RequestsRefused);
            cx.answer(conn, &Response::Refused { tag, why });
        }
    }

    #[inline]
    fn admit(&mut self, conn: ConnId, request: &Request, cx: &mut Context) -> Result<(), Refusal> {
        let Batcher { clients, writes, reads, shards, admission, watches, intake } = self;
        let sender = clients.get_mut(&conn).ok_or(Refusal::Unavailable)?;
        let principal = sender.principal;
        match *request {
            Request::Read { tag, partition, query } => {
                check(query.len() <= MAX_COMMAND_BYTES)?;
                let shard = shards.home_of(partition, cx);
                let pressure = reads.pressure().max(shards.pressure(shard)).max(*intake);
                admission.reads.admit(&mut sender.usage.reads, partition, query.len(), pressure)?;
                cx.note(Note::ReadsAdmitted);
                watches.on_query(query, writes, cx);
                let query =
                    Query { partition, principal, reply_to: sender.reply_to(tag), bytes: query };
                reads.push(shard, &query, shards, cx);
            }
            Request::Write { tag, client, seq, floor, route, width, command: bytes } => {
                let (Route::One(first) | Route::Two(first, _)) = route;
                check(bytes.len() <= MAX_COMMAND_BYTES && route != Route::Two(first, first))?;
                check((1..=bytes.len().max(1)).contains(&(width as usize)) && floor <= seq)?;
                let shard = shards.home_of(first, cx);
                let mut pressure = writes.pressure().max(shards.pressure(shard)).max(*intake);
                if let Route::Two(_, second) = route {
                    // Otherwise the first partition would be held until the other shard is back.
                    let other = shards.home_of(second, cx);
                    pressure = pressure.max(shards.pressure(other));
                }
                admission.writes.admit(&mut sender.usage.writes, first, bytes.len(), pressure)?;
                cx.note(Note::WritesAdmitted);
                sender.renew(client, floor, writes, cx);
                let reply_to = sender.reply_to(tag);
                let command = Command { reply_to, principal, client, seq, floor, width, bytes };
                writes.push(route, shard, command, shards, cx);
            }
            Request::OpenSession { tag } => {
                admission.writes.admit_upkeep(&mut sender.usage.writes, writes.pressure())?;
                let responder = shards.any_replica(cx).ok_or(Refusal::Unavailable)?;
                sender.sessions.take(cx)?;
                let reply_to = sender.reply_to(tag);
                writes.push_common(&Common::OpenSession { reply_to, responder, principal });
                writes.seal_if_full(shards, cx);
            }
            Request::Renew { client, floor } => {
                admission.writes.admit_upkeep(&mut sender.usage.writes, writes.pressure())?;
                sender.renew(client, floor, writes, cx);
                writes.seal_if_full(shards, cx);
            }
            _ => return Err(Refusal::Invalid),
        }
        Ok(())
    }

    pub fn on_message(&mut self, from: NodeId, message: ToBatcher, cx: &mut Context) {
        match message {
            ToBatcher::Logged { ticket } => self.writes.on_logged(ticket, cx),
            ToBatcher::Watermark { ticket, slot } => {
                self.reads.on_watermark(from, ticket, slot, &mut self.shards, cx);
            }
            ToBatcher::Returned { queries } => {
                cx.note(Note::ReadsReturned);
                self.reads.start_over(&queries, &mut self.shards, cx);
            }
            ToBatcher::Pong { role: Role::Proxy, sent, backlog } => {
                self.writes.proxies.on_pong(from, sent, backlog, cx);
            }
            ToBatcher::Pong { sent, backlog, .. } => self.shards.on_pong(from, sent, backlog, cx),
        }
    }

    /// Some node is in this epoch, though this one may not yet know what it holds.
    pub fn hear_of(&mut self, epoch: Epoch) {
        self.reads.rumoured = self.reads.rumoured.max(epoch);
    }

    pub fn on_link_down(&mut self, peer: NodeId) {
        self.writes.proxies.on_link_down(peer);
        self.shards.on_link_down(peer);
    }

    pub fn on_membership(&mut self, cx: &mut Context) {
        // The session TTL may have been lowered, and with it the time between renewals.
        self.clients.values_mut().for_each(|client| client.renewed = Default::default());
        self.shards = Shards::new(cx);
        self.writes.on_membership(cx);
        self.reads.on_membership(&mut self.shards, cx);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.admission.reads.poll(cx);
        self.admission.writes.poll(cx);
        self.shards.poll(cx);
        self.writes.poll(&mut self.shards, cx);
        self.reads.poll(&self.shards, cx);
    }

    /// Whether its clients would be better off at another batcher.
    pub fn is_cut_off(&self, cx: &Context) -> bool {
        self.writes.proxies.is_down(cx)
            || self.shards.are_all_down(cx)
            || self.reads.pressure() == Pressure::Stuck
    }
}

fn check(valid: bool) -> Result<(), Refusal> {
    valid.then_some(()).ok_or(Refusal::Invalid)
}
