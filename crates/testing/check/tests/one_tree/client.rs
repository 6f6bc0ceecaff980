//! A client process: a route cache, a session, and several real [`Operation`]s at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gridlog_client::core::encode_parts;
use gridlog_client::routing::{Operation, RouteCache, Step};
use gridlog_client::{Call, Failure};
use gridlog_protocol::wire::frontend::{Refusal, Response};
use gridlog_protocol::{ClientId, ConnId, Position, Seq, Tag, Time, codec};

use crate::log::{Log, Request};
use crate::spy::{OperationId, numbered};

const RESEND_AFTER: Duration = Duration::from_millis(60);
/// After an abort. Each operation adds a little of its own, so that rivals part.
const RETRY_AFTER: Duration = Duration::from_millis(2);

pub struct Client {
    pub cache: RouteCache,
    conn: ConnId,
    session: ClientId,
    running: Vec<Running>,
    last_tag: Tag,
    last_seq: Seq,
    /// The numbers of its own writes that have yet to end.
    unfinished: BTreeSet<Seq>,
}

struct Running {
    id: OperationId,
    operation: Operation,
    /// When to resend its request, or else to take its next step.
    due: Time,
    sent: Option<Sent>,
    /// The oracle's clock when the latest request was first sent.
    asked_at: usize,
}

struct Sent {
    tag: Tag,
    request: Request,
    parts: BTreeMap<Position, BTreeMap<u16, Vec<u8>>>,
}

pub struct Finished {
    pub id: OperationId,
    pub asked_at: usize,
    /// Whether its deadline has passed.
    pub is_late: bool,
    pub outcome: Result<Vec<u8>, Failure>,
}

impl Client {
    pub fn new(conn: ConnId, session: ClientId, cache: RouteCache) -> Client {
        let (running, last_tag, last_seq, unfinished) = Default::default();
        Client { cache, conn, session, running, last_tag, last_seq, unfinished }
    }

    pub fn in_flight(&self) -> usize {
        self.running.len()
    }

    pub fn start(&mut self, id: OperationId, operation: Operation) {
        self.running.push(Running { id, operation, due: Time(0), sent: None, asked_at: 0 });
    }

    /// Takes every step that is due. `clock` is the oracle's.
    pub fn poll(&mut self, log: &mut Log, clock: usize) -> Vec<Finished> {
        let mut finished = Vec::new();
        for mut running in std::mem::take(&mut self.running) {
            match self.advance(&mut running, log, clock) {
                Some(outcome) => {
                    let Running { id, asked_at, operation, .. } = running;
                    let is_late = log.now() >= operation.deadline();
                    finished.push(Finished { id, asked_at, is_late, outcome });
                }
                None => self.running.push(running),
            }
        }
        finished
    }

    fn advance(
        &mut self,
        running: &mut Running,
        log: &mut Log,
        clock: usize,
    ) -> Option<Result<Vec<u8>, Failure>> {
        let now = log.now();
        if let Some(sent) = running.sent.as_ref().filter(|_| now >= running.operation.deadline()) {
            let is_write = matches!(sent.request, Request::Write { .. });
            self.end(running, Err(if is_write { Failure::Unknown } else { Failure::Unavailable }));
        }
        if now < running.due {
            return None;
        }
        if running.sent.is_none() {
            let request = match running.operation.next(&self.cache, now) {
                Step::Send(call) | Step::Try(call) => self.request_for(running.id, call),
                Step::Pause(until) => {
                    running.due = until;
                    return None;
                }
                Step::Done(outcome) => return Some(outcome),
            };
            self.last_tag.0 += 1;
            running.sent = Some(Sent { tag: self.last_tag, request, parts: BTreeMap::new() });
            running.asked_at = clock;
        }
        let Sent { tag, request, .. } = running.sent.as_ref().expect("it was just set");
        log.send(self.conn, *tag, request.clone());
        running.due = now + RESEND_AFTER;
        None
    }

    fn request_for(&mut self, id: OperationId, call: Call<'_>) -> Request {
        let (client, seq, floor, route, width, command) = match call {
            Call::Read { partition, query } => return Request::Read(partition, query.into()),
            Call::ReadMany { partitions, query } => {
                return Request::LoggedRead(partitions, query.into());
            }
            Call::WriteAs { identity, floor, route, width, command } => {
                (identity.session(), identity.seq, floor, route, width, command)
            }
            Call::Write { route, width, command } => {
                self.last_seq.0 += 1;
                self.unfinished.insert(self.last_seq);
                let floor = *self.unfinished.first().expect("one was just added");
                (self.session, self.last_seq, floor, route, width, command)
            }
            other => panic!("an operation sent {other:?}"),
        };
        assert!(route.is_valid(), "{route:?}");
        Request::Write { client, seq, floor, route, width, command: numbered(id, command) }
    }

    pub fn on_replies(&mut self, bytes: &[u8], now: Time) {
        for response in codec::decode_each(bytes).map(Result::unwrap) {
            let (Response::Result { tag, .. }
            | Response::Refused { tag, .. }
            | Response::Part { tag, .. }) = response
            else {
                panic!("a lane sent {response:?}")
            };
            let awaits = |it: &Running| it.sent.as_ref().is_some_and(|sent| sent.tag == tag);
            if let Some(index) = self.running.iter().position(awaits) {
                let mut running = self.running.remove(index);
                self.on_response(&mut running, response, now);
                self.running.insert(index, running);
            }
        }
    }

    fn on_response(&mut self, running: &mut Running, response: Response<'_>, now: Time) {
        let sent = running.sent.as_mut().expect("it awaits a response");
        match (response, &sent.request) {
            (Response::Result { result, .. }, _) => self.end(running, Ok(result.into())),
            (Response::Part { position, index, part, .. }, Request::LoggedRead(owners, _)) => {
                let parts = sent.parts.entry(position).or_default();
                parts.insert(index, part.into());
                if parts.len() == owners.len() {
                    let result =
                        encode_parts(&parts.values().map(Vec::as_slice).collect::<Vec<_>>());
                    self.end(running, Ok(result));
                }
            }
            (Response::Refused { why: Refusal::Again | Refusal::Overloaded, .. }, _) => {
                let spread = ((sent.tag.0 + now.0 / 1000) % 8) as u32;
                running.due = running.due.min(now + RETRY_AFTER * (1 + spread));
            }
            (response, request) => panic!("{request:?} got {response:?}"),
        }
    }

    fn end(&mut self, running: &mut Running, outcome: Result<Vec<u8>, Failure>) {
        if let Some(Sent { request: Request::Write { client, seq, .. }, .. }) = running.sent.take()
            && client == self.session
        {
            self.unfinished.remove(&seq);
        }
        running.operation.on_outcome(&self.cache, outcome);
        running.due = Time(0);
    }
}
