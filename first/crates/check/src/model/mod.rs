//! The namespace of `docs/namespace.md`, written to be read beside it and nothing else.
//!
//! It is one map from whole paths to entries. A write runs on a copy, and use is counted afresh
//! each time. It shares only the types of operations and answers with the real one.

mod paths;
mod writes;

use std::collections::BTreeMap;

use gridlog_metadata::api::{
    Answer, Attributes, DEFAULT_DIRECTORY_MODE, Entry, Error, Kind, Lease, MAX_NUMBER,
    MAX_PAGE_ENTRIES, Op, Outcome, Quota,
};

use paths::{ancestors, is_below, is_volume, name, parent};

/// What an operation is told by the log.
#[derive(Clone, Copy, Debug)]
pub struct Circumstances {
    /// Its position: the identifier or token that it gives out, if any.
    pub number: u64,
    pub log_ms: u64,
    pub wall_ms: u64,
    pub may_grow: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Namespace {
    nodes: BTreeMap<String, Node>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    is_directory: bool,
    id: u64,
    size: u64,
    mode: u32,
    owner: u32,
    mtime_ms: u64,
    version: u64,
    /// The latest, which may have run out.
    lease: Option<Term>,
    most_names: Option<u64>,
    most_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Term {
    token: u64,
    ttl_ms: u64,
    ends_ms: u64,
}

impl Default for Namespace {
    fn default() -> Namespace {
        let mode = DEFAULT_DIRECTORY_MODE;
        let root = Node { is_directory: true, mode, version: 1, ..Node::default() };
        Namespace { nodes: [("/".into(), root)].into() }
    }
}

impl Namespace {
    /// Runs any operation but an import, which it calls invalid.
    pub fn execute(&mut self, op: Op<'_>, at: Circumstances) -> Outcome {
        if !paths::is_well_formed(op) {
            return Err(Error::Invalid);
        }
        match op {
            Op::Stat { path } => self.stat(path, at.log_ms).map(Answer::Stat),
            Op::List { path, after, limit } => self.list(path, after, limit, at.log_ms),
            Op::QuotaGet { path: "/" } => Err(Error::Invalid),
            Op::QuotaGet { path } => self.directory(path).map(|_| Answer::Quota(self.quota(path))),
            _ => {
                let mut next = self.clone();
                let answer = next.write(op, at)?;
                let target = if let Op::Rename { to, .. } = op { to } else { op.path() };
                self.check_quotas(&next, target)?;
                if !at.may_grow && self.names_in_volume(target) < next.names_in_volume(target) {
                    return Err(Error::NoSpace);
                }
                *self = next;
                Ok(answer)
            }
        }
    }

    pub fn stat(&self, path: &str, log_ms: u64) -> Result<Attributes, Error> {
        self.node(path).map(|node| node.attributes(log_ms))
    }

    /// The tokens of the leases whose end could change the outcome of `op`.
    pub fn leases_seen_by(&self, op: Op<'_>) -> Vec<u64> {
        let is_seen = |path: &str| match op {
            Op::List { path: listed, .. } => parent(path) == Some(listed),
            Op::Rename { from, to, .. } => path == from || path == to,
            _ => path == op.path(),
        };
        let seen = self.nodes.iter().filter(|(path, _)| is_seen(path));
        seen.filter_map(|(_, node)| Some(node.lease?.token)).collect()
    }

    /// Ends a lease, as if its time had run out.
    pub fn end_lease(&mut self, token: u64) {
        for node in self.nodes.values_mut() {
            node.lease.take_if(|lease| lease.token == token);
        }
    }

    fn list(&self, path: &str, after: Option<&str>, limit: Option<u32>, log_ms: u64) -> Outcome {
        self.directory(path)?;
        let mut entries: Vec<Entry> = self
            .below(path)
            .filter(|(child, _)| parent(child) == Some(path) && Some(name(child)) > after)
            .map(|(child, node)| Entry {
                name: name(child).into(),
                attributes: node.attributes(log_ms),
            })
            .collect();
        let limit = limit.unwrap_or(MAX_PAGE_ENTRIES).min(MAX_PAGE_ENTRIES) as usize;
        let more = entries.len() > limit;
        entries.truncate(limit);
        Ok(Answer::Page { entries, more })
    }

    fn quota(&self, directory: &str) -> Quota {
        let node = &self.nodes[directory];
        Quota {
            names: node.most_names,
            bytes: node.most_bytes,
            used_names: self.below(directory).count() as u64,
            used_bytes: self.below(directory).map(|(_, node)| node.size).sum(),
        }
    }

    /// Use can rise only in the directories above the `target` of a write.
    fn check_quotas(&self, next: &Namespace, target: &str) -> Result<(), Error> {
        let breaks =
            |old, new, limit: Option<u64>| new > old && limit.is_some_and(|most| new > most);
        for directory in ancestors(target).filter(|&directory| directory != "/") {
            let (old, new) = (self.quota(directory), next.quota(directory));
            let hidden_limit = is_volume(directory).then_some(MAX_NUMBER);
            if breaks(old.used_names, new.used_names, new.names)
                || breaks(old.used_bytes, new.used_bytes, new.bytes.or(hidden_limit))
            {
                return Err(Error::QuotaExceeded);
            }
        }
        Ok(())
    }

    /// The names in the volume of `path`, its own included.
    fn names_in_volume(&self, path: &str) -> usize {
        self.nodes.keys().filter(|other| paths::volume(other) == paths::volume(path)).count()
    }

    fn below<'a>(&'a self, path: &'a str) -> impl Iterator<Item = (&'a String, &'a Node)> {
        self.nodes.iter().filter(move |(other, _)| is_below(other, path))
    }

    /// Resolves the parent of `path`, and looks `path` up in it.
    fn lookup(&self, path: &str) -> Result<Option<&Node>, Error> {
        for ancestor in ancestors(path) {
            if !self.nodes.get(ancestor).ok_or(Error::NotFound)?.is_directory {
                return Err(Error::NotADirectory);
            }
        }
        Ok(self.nodes.get(path))
    }

    fn node(&self, path: &str) -> Result<&Node, Error> {
        self.lookup(path)?.ok_or(Error::NotFound)
    }

    fn directory(&self, path: &str) -> Result<&Node, Error> {
        Some(self.node(path)?).filter(|node| node.is_directory).ok_or(Error::NotADirectory)
    }
}

impl Node {
    fn live_lease(&self, log_ms: u64) -> Option<Term> {
        self.lease.filter(|lease| log_ms <= lease.ends_ms)
    }

    fn attributes(&self, log_ms: u64) -> Attributes {
        let Node { id, size, mode, owner, mtime_ms, version, .. } = *self;
        let kind = if self.is_directory { Kind::Directory } else { Kind::File };
        let lease = self
            .live_lease(log_ms)
            .map(|lease| Lease { token: lease.token, remaining_ms: lease.ends_ms - log_ms });
        Attributes { kind, id, size, mode, owner, mtime_ms, version, lease }
    }
}
