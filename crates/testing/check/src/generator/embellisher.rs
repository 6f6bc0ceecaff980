//! Turns some short operations into general ones, with guards, data and extended attributes.

use gridlog_metadata::api::{
    Answer, Attributes, Fields, Guard, Kind, MAX_DATA_BYTES, MAX_XATTR_BYTES, Op, Outcome, Xattrs,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::remember;
use crate::history::OwnedOp;

const XATTR_NAMES: [&str; 3] = ["a", "user.b", "é"];

/// It keeps what it has seen at a path even after that entry has gone, so that its guards are often stale.
pub struct Embellisher {
    rng: SmallRng,
    sightings: Vec<Sighting>,
}

#[derive(Clone, PartialEq)]
struct Sighting {
    path: String,
    /// `None` if only a change's answer told of it.
    id: Option<u64>,
    version: u64,
}

impl Embellisher {
    pub fn new(seed: u64) -> Embellisher {
        Embellisher { rng: SmallRng::seed_from_u64(seed), sightings: Vec::new() }
    }

    pub fn learn(&mut self, op: Op<'_>, outcome: &Outcome) {
        let (id, version) = match *outcome {
            Ok(Answer::Created { id } | Answer::Made { id }) => (Some(id), id),
            Ok(Answer::Changed { version }) => (None, version),
            Ok(Answer::Stat(Attributes { id, version, .. }))
            | Ok(Answer::FullStat(Attributes { id, version, .. }, _)) => (Some(id), version),
            _ => return,
        };
        let path = op.destination().unwrap_or(op.path()).into();
        remember(&mut self.sightings, Sighting { path, id, version });
    }

    /// A version for a guard on `path`.
    pub fn version_for(&mut self, path: &str) -> u64 {
        self.sighting(path).map_or(1, |it| it.version)
    }

    pub fn embellish(&mut self, op: Op<'_>) -> OwnedOp {
        if self.rng.random_bool(0.5) {
            return op.into();
        }
        let (data, xattrs) = (self.bytes(MAX_DATA_BYTES), self.xattrs());
        let extras = Fields {
            group: self.rng.random_bool(0.3).then(|| self.rng.random_range(0..300)),
            mtime_ms: self.rng.random_bool(0.3).then(|| self.rng.random_range(1..1000)),
            data: self.rng.random_bool(0.5).then_some(&data),
            xattrs: xattrs.changes(),
            ..Fields::default()
        };
        let with_extras = |Fields { size, mode, owner, .. }| Fields { size, mode, owner, ..extras };
        let op = match op.general() {
            Op::Make { path, kind: Kind::File, fields } if self.rng.random_bool(0.2) => {
                let fields = Fields { size: None, data: Some(b"../a"), ..with_extras(fields) };
                Op::Make { path, kind: Kind::Symlink, fields }
            }
            Op::Make { path, kind, fields } => Op::Make { path, kind, fields: with_extras(fields) },
            Op::Update { path, fields, guard } => {
                Op::Update { path, fields: with_extras(fields), guard: self.tighten(path, guard) }
            }
            Op::Remove { path, guard } => Op::Remove { path, guard: self.tighten(path, guard) },
            Op::Move { from, to, replace, guard, to_guard } => {
                let (guard, to_guard) = (self.tighten(from, guard), self.tighten(to, to_guard));
                Op::Move { from, to, replace, guard, to_guard }
            }
            Op::Lease { path, action, .. } => Op::Lease { path, if_id: self.if_id(path), action },
            Op::Limit { path, names, bytes, .. } => {
                Op::Limit { path, if_id: self.if_id(path), names, bytes }
            }
            Op::Stat { path } => Op::StatFull { path },
            Op::List { path, after, limit } if path != "/" => Op::ListFull { path, after, limit },
            other => other,
        };
        op.into()
    }

    fn tighten(&mut self, path: &str, guard: Guard) -> Guard {
        let version = self.rng.random_bool(0.1).then(|| self.version_for(path));
        Guard { if_id: self.if_id(path), if_version: guard.if_version.or(version), ..guard }
    }

    fn if_id(&mut self, path: &str) -> Option<u64> {
        self.rng.random_bool(0.2).then(|| self.sighting(path)?.id).flatten()
    }

    /// Usually the latest at `path`, and otherwise any.
    fn sighting(&mut self, path: &str) -> Option<&Sighting> {
        let latest = self.sightings.iter().rfind(|it| it.path == path);
        latest
            .filter(|_| self.rng.random_bool(0.8))
            .or_else(|| self.sightings.choose(&mut self.rng))
    }

    fn xattrs(&mut self) -> Xattrs {
        let names = Vec::from_iter(XATTR_NAMES.into_iter().filter(|_| self.rng.random_bool(0.2)));
        let change =
            |name| (name, self.rng.random_bool(0.7).then(|| self.bytes(MAX_XATTR_BYTES - 1)));
        names.into_iter().map(change).collect()
    }

    /// Usually a few, and now and then `most` or one more.
    fn bytes(&mut self, most: usize) -> Vec<u8> {
        let length = match self.rng.random_range(0..50) {
            0 => most + 1,
            1..4 => most,
            _ => self.rng.random_range(0..20),
        };
        vec![self.rng.random(); length]
    }
}
