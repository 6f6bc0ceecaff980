//! The batcher turns many clients' requests into few batches, and is where load is refused.

mod admission;
mod outbox;
mod reads;
mod shards;
mod writes;

use foldhash::HashMap;

use self::admission::{Admission, Pressure, Usage};
use self::reads::Reads;
use self::shards::Shards;
use self::writes::Writes;
use crate::frontend::{MAX_COMMAND_BYTES, Refusal, Request, Response};
use crate::message::ToBatcher;
use crate::value::{Command, Common, Query, ReplyTo};
use crate::{ClientId, ConnId, Context, NodeId, Note, Principal, Role, Route, Seq, Tag, Time};

pub(crate) struct Batcher {
    clients: HashMap<ConnId, Client>,
    writes: Writes,
    reads: Reads,
    shards: Shards,
    admission: Admission,
}

struct Client {
    principal: Principal,
    unbatcher: NodeId,
    /// Its connection to the unbatcher.
    conn: ConnId,
    /// The session last renewed for it, and when that is next due.
    renewed: (ClientId, Time),
    usage: Usage,
}

impl Client {
    fn reply_to(&self, tag: Tag) -> ReplyTo {
        ReplyTo { unbatcher: self.unbatcher, conn: self.conn, tag }
    }

    /// Every shard must hear that a session is alive, but about once a second is enough.
    fn renew(&mut self, client: ClientId, floor: Seq, writes: &mut Writes, cx: &Context) {
        if self.renewed.0 != client || self.renewed.1 <= cx.now {
            self.renewed = (client, cx.now + cx.settings.session_ttl / 100);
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
            admission: Admission::default(),
        }
    }

    pub fn attach(&mut self, from: ConnId, principal: Principal, unbatcher: NodeId, conn: ConnId) {
        let usage = self.clients.get(&from).map(|client| client.usage).unwrap_or_default();
        let renewed = Default::default();
        self.clients.insert(from, Client { principal, unbatcher, conn, renewed, usage });
    }

    pub fn detach(&mut self, conn: ConnId) {
        self.clients.remove(&conn);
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
        let Batcher { clients, writes, reads, shards, admission } = self;
        let sender = clients.get_mut(&conn).ok_or(Refusal::Unavailable)?;
        let principal = sender.principal;
        match *request {
            Request::Read { tag, partition, query } => {
                check(query.len() <= MAX_COMMAND_BYTES)?;
                let shard = shards.home_of(partition, cx);
                let pressure = reads.pressure().max(shards.pressure(shard));
                admission.admit(&mut sender.usage, partition, pressure)?;
                cx.note(Note::ReadsAdmitted);
                reads.push(
                    shard,
                    &Query { partition, reply_to: sender.reply_to(tag), bytes: query },
                );
            }
            Request::Write { tag, client, seq, floor, route, width, command: bytes } => {
                let (Route::One(first) | Route::Two(first, _)) = route;
                check(bytes.len() <= MAX_COMMAND_BYTES && route != Route::Two(first, first))?;
                check((1..=bytes.len().max(1)).contains(&(width as usize)) && floor <= seq)?;
                let shard = shards.home_of(first, cx);
                let mut pressure = writes.pressure().max(shards.pressure(shard));
                if let Route::Two(_, second) = route {
                    // Otherwise the first partition would be held until the other shard is back.
                    let other = shards.home_of(second, cx);
                    pressure = pressure.max(shards.pressure(other));
                }
                admission.admit(&mut sender.usage, first, pressure)?;
                cx.note(Note::WritesAdmitted);
                sender.renew(client, floor, writes, cx);
                let reply_to = sender.reply_to(tag);
                let command = Command { reply_to, principal, client, seq, floor, width, bytes };
                writes.push(route, shard, command, shards, cx);
            }
            Request::OpenSession { tag } => {
                writes.pressure().must_be_below(Pressure::Overwhelming)?;
                let responder = shards.any_replica(cx).ok_or(Refusal::Unavailable)?;
                let reply_to = sender.reply_to(tag);
                writes.push_common(&Common::OpenSession { reply_to, responder, principal });
            }
            Request::Renew { client, floor } => {
                writes.pressure().must_be_below(Pressure::Overwhelming)?;
                sender.renew(client, floor, writes, cx);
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
                self.reads.start_over(&queries, cx);
            }
            ToBatcher::Pong { role: Role::Proxy, sent, backlog } => {
                self.writes.proxies.on_pong(from, sent, backlog, cx);
            }
            ToBatcher::Pong { sent, backlog, .. } => self.shards.on_pong(from, sent, backlog, cx),
        }
    }

    pub fn on_link_down(&mut self, peer: NodeId) {
        self.writes.proxies.on_link_down(peer);
        self.shards.on_link_down(peer);
    }

    pub fn on_membership(&mut self, cx: &mut Context) {
        self.shards = Shards::new(cx);
        self.writes.on_membership(cx);
        self.reads.on_membership(cx);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.admission.poll(cx);
        self.shards.poll(cx);
        self.writes.poll(&mut self.shards, cx);
        self.reads.poll(cx);
    }

    /// Whether its clients would be better off at another batcher.
    pub fn is_cut_off(&self, cx: &Context) -> bool {
        self.writes.proxies.is_down(cx) || self.reads.pressure() == Pressure::Stuck
    }
}

fn check(valid: bool) -> Result<(), Refusal> {
    valid.then_some(()).ok_or(Refusal::Invalid)
}
