//! Every partition in one place, with operations routed as the log would route them.

use std::collections::BTreeMap;

use gridlog_metadata::Namespace;
use gridlog_metadata::api::*;
use gridlog_protocol::{Moment, PartitionId, Position, Route, Side, StateMachine, codec};

#[derive(Clone)]
pub struct Service {
    pub partitions: BTreeMap<PartitionId, Namespace>,
    pub at: Moment,
}

impl Service {
    pub fn new() -> Service {
        let at = Moment { position: Position(1), width: 1, log_ms: 0, wall_ms: 7, may_grow: true };
        Service { partitions: BTreeMap::new(), at }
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

    pub fn run(&mut self, op: Op<'_>) -> Outcome {
        self.at.width = op.width();
        self.send(op.route(), op.is_read(), &codec::encode(&op))
    }

    pub fn send(&mut self, route: Route, as_read: bool, bytes: &[u8]) -> Outcome {
        let (at, mut result) = (self.at, Vec::new());
        let (Route::One(home) | Route::Two(home, _)) = route;
        Namespace::prefetch(&[(self.partition(home), bytes)]);
        match route {
            Route::One(id) if as_read => self.partition(id).read(at.log_ms, bytes, &mut result),
            Route::One(id) => self.partition(id).apply(at, bytes, &mut result),
            Route::Two(first, second) => {
                let a = self.partition(first).facts(at, Side::First, bytes);
                let b = self.partition(second).facts(at, Side::Second, bytes);
                let mut echo = Vec::new();
                self.partition(first).conclude(at, Side::First, bytes, [&a, &b], &mut result);
                self.partition(second).conclude(at, Side::Second, bytes, [&a, &b], &mut echo);
                assert_eq!(result, echo, "the two sides disagree");
            }
        }
        self.at.position.0 += u64::from(at.width);
        let outcome = decode_outcome(&result).unwrap();
        assert_eq!(codec::encode(&outcome), result);
        outcome
    }

    pub fn digest(&self) -> u64 {
        self.partitions.values().map(Namespace::digest).fold(0, u64::wrapping_add)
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
            let below = if attributes.kind == Kind::File { (0, 0) } else { self.audit(&child) };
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

/// Another volume in the partition of `volume`.
pub fn neighbour_of(volume: &str) -> String {
    let mut names = (0..).map(|number| format!("/n{number}"));
    names.find(|name| partition_of(name) == partition_of(volume)).unwrap()
}
