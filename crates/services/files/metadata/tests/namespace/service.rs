//! Every partition in one place, with operations routed as the log would route them.

use std::collections::BTreeMap;

use gridlog_machine::parts::Transactions;
use gridlog_machine::{
    LogFormat, Moment, PartitionId, Position, Reading, Route, StateMachine, codec,
};
use gridlog_metadata::Namespace;
use gridlog_metadata::api::*;

use crate::log::Log;

#[derive(Clone)]
pub struct Service {
    pub partitions: BTreeMap<PartitionId, Namespace>,
    /// The moment of the next record.
    pub at: Moment,
    pub log: Log,
    /// What [`run`](Self::run) adds to each command.
    pub options: Options,
}

/// Asks in both ways, and with the hints as they are both before and after.
fn read(machine: &Namespace, log_ms: u64, query: &[u8]) -> Vec<u8> {
    let (readings, mut answers) = ([Reading { machine, log_ms, query }], Vec::new());
    for _ in 0..2 {
        Namespace::read_all(&readings, |_, answer| {
            answers.push(answer.to_vec());
            std::ops::ControlFlow::Continue(())
        });
    }
    let mut result = Vec::new();
    machine.read(log_ms, query, &mut result);
    assert_eq!(answers, [&result[..]; 2]);
    result
}

/// A partition's first write in a new format may repair what an older format left, even if that write is empty.
fn digest_after_any_write(machine: &Namespace, at: Moment) -> u64 {
    let mut copy = machine.clone();
    copy.apply(at, &[], &mut Vec::new());
    copy.digest()
}

pub fn decode_exactly(result: &[u8]) -> Reply {
    let reply = decode_reply(result).unwrap();
    // A record of format 3 is copied into an answer in its own layout.
    let is_old = |it: &Attributes| it.version == 1 || it.version < it.id;
    let has_old_layout = match &reply {
        Reply::Ok(Answer::Stat(attributes) | Answer::FullStat(attributes, _)) => is_old(attributes),
        Reply::Ok(Answer::Page { entries, .. }) => entries.iter().any(|it| is_old(&it.attributes)),
        _ => false,
    };
    assert!(has_old_layout || codec::encode(&reply) == result, "{reply:?} was {result:?}");
    reply
}

pub fn outcome(reply: Reply) -> Outcome {
    decode_outcome(&codec::encode(&reply)).unwrap_or_else(|_| panic!("{reply:?} is no outcome"))
}

impl Service {
    pub fn new() -> Service {
        let at = Moment::new(Position(1), 1, 0, 7);
        Service {
            partitions: BTreeMap::new(),
            at,
            log: Log::default(),
            options: Options::default(),
        }
    }

    /// Paths that end in a slash are directories, and the rest are files of 10 bytes.
    pub fn with(paths: &[&str]) -> Service {
        let mut service = Service::new();
        for path in paths {
            service.run(path.strip_suffix('/').map_or(create(path, 10), mkdir)).unwrap();
        }
        service
    }

    pub fn partition(&mut self, id: PartitionId) -> &mut Namespace {
        self.partitions.entry(id).or_insert_with(|| Namespace::new(id))
    }

    /// Sends an operation, and follows any redirects.
    pub fn run(&mut self, op: Op<'_>) -> Outcome {
        outcome(self.follow(op, op.route()))
    }

    /// Runs, in volumes that are not split, the operation that `other` has just run. It does so as
    /// if at the same moment, so that it gives the same IDs and tokens.
    pub fn repeat(&mut self, op: Op<'_>, other: &Service) -> Outcome {
        self.at = other.log.last_write.filter(|_| !op.is_read()).unwrap_or(other.at);
        let (at, mut result) = (self.at, Vec::new());
        match op.route() {
            Route::One(id) if !op.is_read() => {
                self.partition(id).apply(at, &codec::encode(&op), &mut result);
                decode_outcome(&result).unwrap()
            }
            _ => {
                self.log.fixed_commit = Some(at.commit);
                let outcome = self.run(op);
                self.log.fixed_commit = None;
                outcome
            }
        }
    }

    /// Sends any bytes on any route, once.
    pub fn send(&mut self, route: Route, as_read: bool, bytes: &[u8]) -> Reply {
        let (at, mut result) = (self.at, Vec::new());
        Namespace::prefetch(&[(self.partition(route.first()), bytes)]);
        match route {
            Route::One(id) if as_read => result = read(self.partition(id), at.log_ms, bytes),
            Route::One(id) => {
                assert!(!self.is_locked(&[id], bytes, false), "the write would wait for a lock");
                let at = self.next_command();
                let would_fail =
                    at.format >= LogFormat::V4 && self.partition(id).would_fail(at, bytes, false);
                let digest = digest_after_any_write(self.partition(id), at);
                self.partition(id).apply(at, bytes, &mut result);
                let may_succeed = matches!(decode_command(bytes), Ok((Op::MakeAll { .. }, _)));
                let has_failed = matches!(decode_reply(&result), Ok(Reply::Err(_)));
                let is_idle = (has_failed || may_succeed) && self.partition(id).digest() == digest;
                assert!(is_idle || !would_fail, "{bytes:?} would have passed a lock");
                self.end_record();
            }
            Route::Many(participants) => {
                let first = self.partition(participants[0]);
                if at.format >= LogFormat::V4 && first.would_fail(at, bytes, true) {
                    first.clone().apply(at, bytes, &mut result);
                }
                let transaction = self.begin_bytes(&participants, bytes);
                let reply = self.finish(transaction);
                let is_same = result.is_empty() || decode_exactly(&result) == reply;
                assert!(is_same || reply.is_redirect(), "{bytes:?} would have got {result:?}");
                return reply;
            }
        }
        decode_exactly(&result)
    }

    pub fn digest(&self) -> u64 {
        self.partitions.values().map(Namespace::digest).fold(0, u64::wrapping_add)
    }

    pub fn logical_digest(&self) -> u64 {
        self.partitions.values().map(Namespace::logical_digest).fold(0, u64::wrapping_add)
    }

    pub fn stat(&mut self, path: &str) -> Result<Attributes, Error> {
        let Answer::Stat(attributes) = self.run(Op::Stat { path })? else { panic!() };
        Ok(attributes)
    }

    pub fn page(&mut self, path: &str, after: &str, limit: Option<u32>) -> (Vec<Entry>, bool) {
        let outcome = self.run(Op::List { path, after: Some(after), limit });
        let Ok(Answer::Page { entries, more }) = outcome else { panic!("{outcome:?}") };
        (entries, more)
    }

    pub fn used(&mut self, path: &str) -> (u64, u64) {
        let Ok(Answer::Quota(quota)) = self.run(Op::QuotaGet { path }) else { panic!() };
        (quota.used_names, quota.used_bytes)
    }

    pub fn limit(&mut self, path: &str, names: Option<u64>, bytes: Option<u64>) {
        self.run(Op::QuotaSet { path, names, bytes }).unwrap();
    }

    pub fn acquire(&mut self, path: &str, ttl_ms: u64) -> Result<u64, Error> {
        let Answer::Leased { token } = self.run(Op::LeaseAcquire { path, ttl_ms })? else {
            panic!()
        };
        Ok(token)
    }

    /// Counts all that is below `path` by listing it, and checks each directory's use on the way.
    pub fn audit(&mut self, path: &str) -> (u64, u64) {
        let (mut names, mut bytes) = (0, 0);
        for Entry { name, attributes } in self.page(path, "", None).0 {
            let child = format!("{}/{name}", path.trim_end_matches('/'));
            assert_eq!(self.stat(&child), Ok(attributes));
            let below =
                if attributes.kind == Kind::Directory { self.audit(&child) } else { (0, 0) };
            (names, bytes) = (names + 1 + below.0, bytes + attributes.size + below.1);
        }
        if path != "/" {
            assert_eq!(self.used(path), (names, bytes), "the use of {path}");
        }
        (names, bytes)
    }
}

pub fn mkdir(path: &str) -> Op<'_> {
    Op::Mkdir { path, mode: None, owner: None }
}

pub fn create(path: &str, size: u64) -> Op<'_> {
    Op::Create { path, size: Some(size), mode: None, owner: None }
}

pub fn resize(path: &str, size: u64, token: Option<u64>) -> Op<'_> {
    Op::SetAttr { path, size: Some(size), mode: None, owner: None, if_version: None, token }
}

pub fn delete(path: &str) -> Op<'_> {
    Op::Delete { path, if_version: None, token: None }
}

pub fn rename<'a>(from: &'a str, to: &'a str) -> Op<'a> {
    Op::Rename { from, to, replace: true, token: None, to_token: None }
}

pub fn exchange<'a>(from: &'a str, to: &'a str) -> Op<'a> {
    Op::Exchange { from, to, guard: Guard::default(), to_guard: Guard::default() }
}

pub fn purge(path: &str) -> Op<'_> {
    Op::RemoveAll { path, guard: Guard::default(), is_permanent: true }
}

pub fn delete_all(path: &str) -> Op<'_> {
    Op::RemoveAll { path, guard: Guard::default(), is_permanent: false }
}

/// Another volume in the partition of `volume`.
pub fn neighbour_of(volume: &str) -> String {
    let mut names = (0..).map(|number| format!("/n{number}"));
    names.find(|name| partition_of(name) == partition_of(volume)).unwrap()
}
