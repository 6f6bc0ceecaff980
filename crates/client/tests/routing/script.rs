//! Plays the cluster's part in one operation.

use std::time::Duration;

use gridlog_client::api::{
    self, Answer, DirectoryRoutes, MAX_EXTRA_ROUTE_BYTES, Op, Range, Redirect, Reply,
};
use gridlog_client::core::encode_parts;
use gridlog_client::routing::{CallerNumber, Limits, Operation, RouteCache, Step};
use gridlog_client::{Call, Failure, Identity};
use gridlog_protocol::{ClientId, PartitionId, Route, Seq, Time, codec};

pub const TIMEOUT: Duration = Duration::from_secs(10);
pub const NUMBER: CallerNumber =
    CallerNumber { identity: Identity { client: ClientId(7), seq: Seq(3) }, floor: Seq(1) };
pub const DONE: Reply = Reply::Ok(Answer::Done);
pub const MISROUTED: Reply = Reply::Redirect(Redirect::Misrouted);

/// How a request was sent.
#[derive(Clone, Debug, PartialEq)]
pub enum Sent {
    Read(u16),
    LoggedRead(Vec<u16>),
    Write(u16),
    Transaction(Vec<u16>),
    /// Under the script's number.
    Numbered(Box<Sent>),
}

type Ended = Result<Reply, Failure>;

pub struct Script {
    operation: Operation,
    number: Option<CallerNumber>,
    cache: RouteCache,
    pub now: Time,
}

/// The home partition of `/v`.
pub fn home() -> u16 {
    api::partition_of("/v").0
}

pub fn create(path: &str) -> Op<'_> {
    Op::Create { path, size: None, mode: None, owner: None }
}

pub fn rename<'a>(from: &'a str, to: &'a str) -> Op<'a> {
    Op::Rename { from, to, replace: false, token: None, to_token: None }
}

pub fn ask_routes(path: &str) -> Op<'_> {
    Op::Routes { path, after: None, extra_bytes: MAX_EXTRA_ROUTE_BYTES }
}

/// Ranges that reach to the end of a directory.
pub fn slice(path: &str, ranges: &[(&str, u16)]) -> DirectoryRoutes {
    let range =
        |&(start, owner): &(&str, u16)| Range { start: start.into(), owner: PartitionId(owner) };
    DirectoryRoutes { path: path.into(), ranges: ranges.iter().map(range).collect(), end: None }
}

pub fn routes<const N: usize>(slices: [DirectoryRoutes; N]) -> Reply {
    Reply::Ok(Answer::Routes(slices.into()))
}

pub fn holders(partitions: &[u16]) -> Reply {
    Reply::Ok(Answer::Holders(partitions.iter().copied().map(PartitionId).collect()))
}

/// Has `cache` learn these slices, as the answer to a question about `path`.
pub fn teach<const N: usize>(cache: &RouteCache, path: &str, slices: [DirectoryRoutes; N]) {
    let mut script = Script::new(cache, Op::Stat { path });
    script.send();
    script.reply(MISROUTED);
    script.expect(Sent::Read(api::partition_of(path).0), ask_routes(path), routes(slices));
}

pub fn cache_of<const N: usize>(slices: [DirectoryRoutes; N]) -> RouteCache {
    let cache = RouteCache::default();
    teach(&cache, "/v", slices);
    cache
}

/// Where an operation's first attempt goes.
pub fn first_attempt(cache: &RouteCache, op: Op<'_>) -> Sent {
    Script::new(cache, op).send().0
}

impl Script {
    pub fn new(cache: &RouteCache, op: Op<'_>) -> Script {
        Script::numbered(cache, op, None)
    }

    pub fn numbered(cache: &RouteCache, op: Op<'_>, number: Option<CallerNumber>) -> Script {
        let operation = Operation::new(op, number, Limits::default(), Time(0) + TIMEOUT);
        Script { operation, number, cache: cache.clone(), now: Time(0) }
    }

    pub fn anchored_at(anchor: u16, cache: &RouteCache, op: Op<'_>) -> Script {
        let client = ClientId(7 | Identity::ANCHORED_SESSION);
        let identity = Identity::anchored(client, 3, Some(PartitionId(anchor)));
        Script::numbered(cache, op, Some(CallerNumber { identity, ..NUMBER }))
    }

    pub fn rerouting(self) -> Script {
        Script { operation: self.operation.rerouting(true), ..self }
    }

    /// The next step, if it is a request. If it is a pause, that passes.
    pub fn step(&mut self) -> Result<Option<(Sent, Vec<u8>)>, Ended> {
        match self.operation.next(&self.cache, self.now) {
            Step::Send(call) | Step::Try(call) => Ok(Some(describe(call, self.number))),
            Step::Pause(until) => {
                self.now = until;
                Ok(None)
            }
            Step::Done(outcome) => Err(outcome.map(|result| api::decode_reply(&result).unwrap())),
        }
    }

    /// The next request, after any pauses, or else the outcome.
    pub fn try_send(&mut self) -> Result<(Sent, Vec<u8>), Ended> {
        loop {
            if let Some(request) = self.step()? {
                return Ok(request);
            }
        }
    }

    #[track_caller]
    pub fn send(&mut self) -> (Sent, Vec<u8>) {
        self.try_send().expect("it ended early")
    }

    #[track_caller]
    pub fn outcome(&mut self) -> Ended {
        self.try_send().expect_err("it goes on")
    }

    /// Checks the next request, and answers it.
    #[track_caller]
    pub fn expect(&mut self, how: Sent, op: Op<'_>, reply: Reply) {
        self.expect_request(how, op);
        self.reply(reply);
    }

    #[track_caller]
    pub fn expect_request(&mut self, how: Sent, op: Op<'_>) {
        let (sent, command) = self.send();
        assert_eq!((sent, api::decode_command(&command).unwrap().0), (how, op));
    }

    pub fn reply(&mut self, reply: Reply) {
        self.deliver(Ok(codec::encode(&reply)));
    }

    /// Answers a logged read.
    pub fn reply_in_parts(&mut self, parts: &[Reply]) {
        let parts: Vec<_> = parts.iter().map(codec::encode).collect();
        self.deliver(Ok(encode_parts(&parts.iter().map(Vec::as_slice).collect::<Vec<_>>())));
    }

    pub fn deliver(&mut self, outcome: Result<Vec<u8>, Failure>) {
        self.operation.on_outcome(&self.cache, outcome);
    }
}

fn describe(call: Call<'_>, number: Option<CallerNumber>) -> (Sent, Vec<u8>) {
    let numbers = |partitions: &[PartitionId]| partitions.iter().map(|it| it.0).collect();
    let write = |route| match route {
        Route::One(partition) => Sent::Write(partition.0),
        Route::Many(participants) => Sent::Transaction(numbers(&participants)),
    };
    let (sent, bytes) = match call {
        Call::Read { partition, query } => (Sent::Read(partition.0), query),
        Call::ReadMany { partitions, query } => (Sent::LoggedRead(numbers(&partitions)), query),
        Call::Write { route, command, .. } => (write(route), command),
        Call::WriteAs { identity, floor, route, command, .. } => {
            assert_eq!(Some(CallerNumber { identity, floor }), number);
            (Sent::Numbered(write(route).into()), command)
        }
        other => panic!("an operation sent {other:?}"),
    };
    (sent, bytes.into())
}
