//! Random operations over so few names that they collide all the time.

use gridlog_metadata::api::{Answer, Kind, Op, Outcome};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::history::OwnedOp;

const VOLUMES: [&str; 3] = ["u", "v", "w"];
/// One name is a prefix of another, and `a.` sorts between `a` and `a/`.
const NAMES: [&str; 4] = ["a", "a.", "b", "é"];
/// How many paths of each sort it keeps in mind.
const MEMORY: usize = 8;

/// Makes operations on the volumes of one group. It learns from their outcomes, so that a good
/// share of them succeed.
pub struct Generator {
    rng: StdRng,
    group: String,
    directories: Vec<String>,
    files: Vec<String>,
    /// Paths and their tokens.
    leases: Vec<(String, u64)>,
}

impl Generator {
    pub fn new(group: &str, seed: u64) -> Generator {
        Generator {
            rng: StdRng::seed_from_u64(seed),
            group: group.into(),
            directories: Vec::new(),
            files: Vec::new(),
            leases: Vec::new(),
        }
    }

    /// Lists the group's volumes, and whatever follows them in `/`.
    pub fn list_volumes(group: &str) -> OwnedOp {
        Op::List { path: "/", after: Some(group), limit: Some(VOLUMES.len() as u32) }.into()
    }

    pub fn next_op(&mut self) -> OwnedOp {
        match self.rng.random_range(0..100) {
            0..32 => self.read(),
            32..58 => self.make(),
            58..84 => self.change(),
            84..96 => self.lease(),
            _ => {
                let path = &self.directory();
                Op::QuotaSet { path, names: self.maybe(8), bytes: self.maybe(200) }.into()
            }
        }
    }

    pub fn learn(&mut self, op: Op<'_>, outcome: &Outcome) {
        let path = op.path().to_owned();
        match (op, outcome) {
            (Op::Mkdir { .. }, Ok(_)) => remember(&mut self.directories, path),
            (Op::Create { .. }, Ok(_)) => remember(&mut self.files, path),
            (Op::Rename { to, .. }, Ok(_)) => {
                let leased = self.leases.iter_mut().map(|(path, _)| path);
                let known = self.files.iter_mut().chain(&mut self.directories).chain(leased);
                known.filter(|known| **known == path).for_each(|known| *known = to.into());
            }
            (Op::Delete { .. }, Ok(_)) => {
                self.files.retain(|known| *known != path);
                self.directories.retain(|known| *known != path);
            }
            (_, Ok(Answer::Leased { token })) => remember(&mut self.leases, (path, *token)),
            (_, Ok(Answer::Page { entries, .. })) if path != "/" => {
                for entry in entries {
                    let path = format!("{path}/{}", entry.name);
                    match entry.attributes.kind {
                        Kind::File => remember(&mut self.files, path),
                        Kind::Directory => remember(&mut self.directories, path),
                    }
                }
            }
            _ => {}
        }
    }

    fn read(&mut self) -> OwnedOp {
        match self.rng.random_range(0..10) {
            0..4 => Op::Stat { path: &self.anything() }.into(),
            4..7 => {
                let after = self.rng.random_bool(0.3).then(|| self.name());
                let limit = self.maybe(3).map(|limit| limit as u32 + 1);
                Op::List { path: &self.directory(), after, limit }.into()
            }
            7..9 => Op::QuotaGet { path: &self.directory() }.into(),
            _ => Generator::list_volumes(&self.group),
        }
    }

    fn make(&mut self) -> OwnedOp {
        let (mode, owner) = (self.maybe_small(), self.maybe_small());
        match self.rng.random_range(0..10) {
            0..2 => Op::Mkdir { path: &self.volume(), mode, owner }.into(),
            2..5 => Op::Mkdir { path: &self.child(), mode, owner }.into(),
            _ => Op::Create { path: &self.child(), size: self.maybe(100), mode, owner }.into(),
        }
    }

    fn change(&mut self) -> OwnedOp {
        let path = &self.anything();
        let token = self.token_for(path);
        let if_version = self.rng.random_bool(0.2).then(|| self.rng.random_range(1..3));
        match self.rng.random_range(0..10) {
            0..3 => {
                let (size, mode, owner) = (self.maybe(100), self.maybe_small(), self.maybe_small());
                Op::SetAttr { path, size, mode, owner, if_version, token }.into()
            }
            3..6 => Op::Delete { path, if_version, token }.into(),
            _ => {
                let to = &if self.rng.random_bool(0.7) { self.child() } else { self.anything() };
                let (replace, to_token) = (self.rng.random(), self.token_for(to));
                Op::Rename { from: path, to, replace, token, to_token }.into()
            }
        }
    }

    fn lease(&mut self) -> OwnedOp {
        let ttl_ms = *[5, 50, 300, 2_000].choose(&mut self.rng).expect("there are four");
        let held = self.leases.choose(&mut self.rng).cloned();
        match (self.rng.random_range(0..4), &held) {
            (0, &Some((ref path, token))) => Op::LeaseRelease { path, token }.into(),
            (1, &Some((ref path, token))) => {
                let ttl_ms = self.rng.random_bool(0.5).then_some(ttl_ms);
                Op::LeaseRenew { path, token, ttl_ms }.into()
            }
            _ => Op::LeaseAcquire { path: &self.anything(), ttl_ms }.into(),
        }
    }

    /// Often the right token, if it knows one; now and then another file's.
    fn token_for(&mut self, path: &str) -> Option<u64> {
        let lease = match self.rng.random_range(0..20) {
            0 => self.leases.choose(&mut self.rng),
            1..12 => self.leases.iter().rfind(|(leased, _)| leased == path),
            _ => None,
        };
        lease.map(|&(_, token)| token)
    }

    fn anything(&mut self) -> String {
        match (self.rng.random_range(0..10), self.files.choose(&mut self.rng)) {
            (0..6, Some(file)) => file.clone(),
            (6..8, _) => self.directory(),
            _ => self.child(),
        }
    }

    fn child(&mut self) -> String {
        format!("{}/{}", self.directory(), self.name())
    }

    /// Most likely a directory, though it may have been replaced or moved.
    fn directory(&mut self) -> String {
        let known = match self.rng.random_range(0..20) {
            0 => self.files.choose(&mut self.rng),
            1..12 => self.directories.choose(&mut self.rng),
            _ => None,
        };
        known.cloned().unwrap_or_else(|| self.volume())
    }

    fn volume(&mut self) -> String {
        format!("/{}{}", self.group, VOLUMES[self.rng.random_range(0..VOLUMES.len())])
    }

    fn name(&mut self) -> &'static str {
        NAMES[self.rng.random_range(0..NAMES.len())]
    }

    fn maybe(&mut self, below: u64) -> Option<u64> {
        self.rng.random_bool(0.5).then(|| self.rng.random_range(0..below))
    }

    fn maybe_small(&mut self) -> Option<u32> {
        self.maybe(0o1000).map(|number| number as u32)
    }
}

fn remember<T: PartialEq>(memory: &mut Vec<T>, item: T) {
    memory.retain(|known| *known != item);
    memory.push(item);
    if memory.len() > MEMORY {
        memory.remove(0);
    }
}
