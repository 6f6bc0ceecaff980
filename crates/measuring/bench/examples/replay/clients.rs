//! Many sessions, which send what the client library's operations ask for, as a batcher would log it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use gridlog_client::Call;
use gridlog_client::core::encode_parts;
use gridlog_client::routing::{Limits, Operation, RouteCache, Step};
use gridlog_metadata::api::{Op, decode_command};
use gridlog_protocol::wire::addressed::Addressed;
use gridlog_protocol::wire::frontend::{Refusal, Response};
use gridlog_protocol::wire::value::{Broadcast, Command, Query, ReplyTo};
use gridlog_protocol::{ClientId, ConnId, Principal, Route, Seq, Tag, Time, codec};

use crate::replica::{Replica, SHARD};

const TENANT: Principal = Principal(0x5eed_0000_0000_0001);
/// Sessions are dealt over this many batchers. Each logs a renewal with a session's first write in a period.
const BATCHERS: u64 = 6;
const RENEWALS_PER_TTL: u64 = 100;

/// `T` is what the caller remembers of an operation.
pub struct Clients<T> {
    pub routes: RouteCache,
    pub counts: Counts,
    sessions: Vec<Session>,
    /// By tag. Each has a request in flight, or is in `ready` or `paused`.
    calls: Vec<Option<Unfinished<T>>>,
    vacant: Vec<usize>,
    ready: Vec<usize>,
    paused: BTreeSet<(Time, usize)>,
}

/// Operations that have begun, and requests of two kinds that were sent for them.
#[derive(Debug, Default)]
pub struct Counts {
    pub writes: u64,
    pub reads: u64,
    pub transactions: u64,
    pub retries: u64,
}

struct Session {
    id: ClientId,
    last: Seq,
    /// The numbers of the unanswered writes, in order.
    unanswered: Vec<Seq>,
    renewed_in: u64,
}

struct Unfinished<T> {
    owner: T,
    session: usize,
    operation: Operation,
    /// The write that is in flight, which is sent again if it is refused.
    write: Option<Write>,
    /// How many parts its logged read has, and those that have come.
    parts: (usize, BTreeMap<u16, Vec<u8>>),
}

struct Write {
    seq: Seq,
    route: Route,
    width: u32,
    bytes: Vec<u8>,
}

impl<T> Clients<T> {
    pub fn open(replica: &mut Replica, count: usize) -> Self {
        for _ in 0..count {
            let (reply_to, responder) = (reply_to(replica, 0, 0), replica.me);
            let open = Broadcast::OpenSession { reply_to, responder, principal: TENANT };
            replica.batch.push_broadcast(&open);
        }
        let mut sessions = Vec::new();
        for replies in replica.round() {
            for response in codec::decode_each(&replies.bytes) {
                let Ok(Response::SessionOpened { client: id, .. }) = response else {
                    panic!("no session: {response:?}")
                };
                sessions.push(Session { id, last: Seq(0), unanswered: Vec::new(), renewed_in: 0 });
            }
        }
        let (routes, counts, calls, vacant, ready, paused) = Default::default();
        Clients { routes, counts, sessions, calls, vacant, ready, paused }
    }

    /// The operation is sent in the next round.
    pub fn begin(&mut self, session: usize, command: &[u8], owner: T) -> Result<()> {
        let (op, _) = decode_command(command)?;
        *if op.is_read() { &mut self.counts.reads } else { &mut self.counts.writes } += 1;
        let operation = Operation::new(op, None, Limits::default(), Time::NEVER);
        let tag = self.vacant.pop().unwrap_or(self.calls.len());
        self.calls.resize_with(self.calls.len().max(tag + 1), || None);
        let parts = Default::default();
        self.calls[tag] = Some(Unfinished { owner, session, operation, write: None, parts });
        self.ready.push(tag);
        Ok(())
    }

    /// Runs an operation while no other is unfinished.
    pub fn execute(&mut self, replica: &mut Replica, op: Op<'_>) -> Result<Vec<u8>>
    where
        T: Default,
    {
        self.begin(0, &codec::encode(&op), T::default())?;
        loop {
            if let Some((_, result)) = self.round(replica)?.pop() {
                return Ok(result);
            }
        }
    }

    /// Sends all that is due, runs one round, and returns the operations that have ended.
    pub fn round(&mut self, replica: &mut Replica) -> Result<Vec<(T, Vec<u8>)>> {
        let (now, mut ended) = (Time(replica.now_ns() / 1000), Vec::new());
        self.ready.extend(self.paused.extract_if(..(now, usize::MAX), |_| true).map(|it| it.1));
        for tag in std::mem::take(&mut self.ready) {
            if let Some(result) = self.advance(tag, replica, now)? {
                ended.push((self.calls[tag].take().context("it has ended")?.owner, result));
                self.vacant.push(tag);
            }
        }
        for replies in replica.round() {
            for response in codec::decode_each(&replies.bytes) {
                self.on_response(response?)?;
            }
        }
        Ok(ended)
    }

    /// Takes an operation's next step, and returns its result if that was the last.
    fn advance(&mut self, tag: usize, replica: &mut Replica, now: Time) -> Result<Option<Vec<u8>>> {
        let call = self.calls[tag].as_mut().context("it has ended")?;
        let (session, reply_to) =
            (&mut self.sessions[call.session], reply_to(replica, call.session, tag));
        if call.write.is_none() {
            match call.operation.next(&self.routes, now) {
                Step::Done(outcome) => return Ok(Some(outcome?)),
                Step::Pause(until) => _ = self.paused.insert((until, tag)),
                Step::Send(request) | Step::Try(request) => match request {
                    Call::Read { partition, query: bytes } => {
                        let query = Query { partition, principal: TENANT, reply_to, bytes };
                        codec::append(&query, &mut replica.queries);
                    }
                    Call::ReadMany { partitions, query } => {
                        call.parts.0 = partitions.len();
                        let to = partitions.clone();
                        let read =
                            Addressed::Read { partitions, principal: TENANT, reply_to, query };
                        let (placement, epoch) =
                            (&replica.membership.placement, replica.membership.epoch);
                        replica.batch.push_addressed(&to, &read, placement, epoch);
                    }
                    Call::Write { route, width, command } => {
                        session.last.0 += 1;
                        session.unanswered.push(session.last);
                        self.counts.transactions += u64::from(matches!(route, Route::Many(_)));
                        call.write =
                            Some(Write { seq: session.last, route, width, bytes: command.into() });
                    }
                    other => bail!("an operation has asked for {other:?}"),
                },
            }
        }
        call.write.iter().for_each(|write| session.send(write, reply_to, replica));
        Ok(None)
    }

    fn on_response(&mut self, response: Response<'_>) -> Result<()> {
        let (Response::Result { tag, .. }
        | Response::Part { tag, .. }
        | Response::Refused { tag, .. }) = response
        else {
            bail!("a lane has sent {response:?}")
        };
        let tag = tag.0 as usize;
        let call = self.calls[tag].as_mut().context("an answer came twice")?;
        let result = match response {
            Response::Result { result, .. } => result.to_vec(),
            Response::Part { index, part, .. } => {
                call.parts.1.insert(index, part.to_vec());
                if call.parts.1.len() < call.parts.0 {
                    return Ok(());
                }
                let parts = std::mem::take(&mut call.parts.1);
                encode_parts(&Vec::from_iter(parts.values().map(Vec::as_slice)))
            }
            Response::Refused { why: Refusal::Again, .. } if call.write.is_some() => {
                self.counts.retries += 1;
                self.ready.push(tag);
                return Ok(());
            }
            _ => bail!("a lane has sent {response:?}"),
        };
        if let Some(write) = call.write.take() {
            self.sessions[call.session].unanswered.retain(|&seq| seq != write.seq);
        }
        call.operation.on_outcome(&self.routes, Ok(result));
        self.ready.push(tag);
        Ok(())
    }
}

impl Session {
    fn send(&mut self, write: &Write, reply_to: ReplyTo, replica: &mut Replica) {
        let (client, floor, principal) = (self.id, self.unanswered[0], TENANT);
        let period_ms = replica.membership.settings.session_ttl_ms / RENEWALS_PER_TTL;
        let phase_ms = reply_to.conn.0 % BATCHERS * period_ms / BATCHERS;
        let period = 1 + (replica.now_ns() / 1_000_000 + phase_ms) / period_ms;
        if std::mem::replace(&mut self.renewed_in, period) != period {
            replica.batch.push_broadcast(&Broadcast::Renew { principal, client, floor });
        }
        let &Write { seq, ref route, width, ref bytes } = write;
        let command = Command { reply_to, principal, client, seq, floor, width, bytes };
        match route {
            Route::One(partition) => replica.batch.push_command(SHARD, *partition, command),
            Route::Many(all) => {
                let record = Addressed::Transaction { participants: all.clone(), command };
                let (placement, epoch) = (&replica.membership.placement, replica.membership.epoch);
                replica.batch.push_addressed(all, &record, placement, epoch);
            }
        }
    }
}

fn reply_to(replica: &Replica, session: usize, tag: usize) -> ReplyTo {
    ReplyTo { unbatcher: replica.me, conn: ConnId(session as u64), tag: Tag(tag as u64) }
}
