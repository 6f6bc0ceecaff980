//! The namespace of `docs/namespace.md`, written to be read beside it and nothing else.
//!
//! It is one map from whole paths to entries. A write runs on a copy, and use is counted afresh
//! each time. It shares only the types of operations and answers with the real one.

mod compound;
mod deaths;
mod paths;
mod writes;

use std::collections::BTreeMap;

use gridlog_metadata::api::{
    Answer, Attributes, Collection, DEFAULT_DIRECTORY_MODE, Details, Entry, Error, FULL_PAGE_BYTES,
    FullEntry, Kind, Lease, MAX_NUMBER, MAX_PAGE_ENTRIES, Op, Outcome, Quota,
};

use gridlog_protocol::Moment;

pub use deaths::{Corpse, Deaths};
use paths::{ancestors, is_below, is_volume, name, parent};

/// What an operation is told by the log.
#[derive(Clone, Copy, Debug)]
pub struct Circumstances {
    /// Its position: the identifier, version or token that it gives out, if any.
    pub number: u64,
    pub log_ms: u64,
    pub wall_ms: u64,
    pub has_free_memory: bool,
}

impl Circumstances {
    /// Those of `op` in a real log. An identifier is the command's own position, and a version or a
    /// token is the position at which it takes effect. The steps of a `txn` take its late positions.
    pub fn in_log(op: Op<'_>, at: Moment) -> Circumstances {
        let takes_commit = matches!(op.general(), Op::Update { .. } | Op::Lease { .. });
        let number = match op {
            Op::Txn { .. } => at.first_late_position(),
            _ if takes_commit => at.commit,
            _ => at.position,
        }
        .0;
        Circumstances { number, log_ms: at.log_ms, wall_ms: at.wall_ms, has_free_memory: true }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Namespace {
    nodes: BTreeMap<String, Node>,
    /// By the name of the volume, for those that keep one.
    trashes: BTreeMap<String, compound::Trash>,
    /// By the name of the volume, for those that collect. [`Deaths`] knows what they must report.
    collecting: BTreeMap<String, Collection>,
    /// Whether deletes have the rules of release 0.2, which guarded neither leases below them nor a trash.
    is_format_4: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    is_directory: bool,
    is_symlink: bool,
    id: u64,
    size: u64,
    mode: u32,
    owner: u32,
    group: u32,
    mtime_ms: u64,
    ctime_ms: u64,
    version: u64,
    details: Details,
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
        Namespace {
            nodes: [("/".into(), root)].into(),
            trashes: BTreeMap::new(),
            collecting: BTreeMap::new(),
            is_format_4: false,
        }
    }
}

impl Namespace {
    pub fn in_format_4() -> Namespace {
        Namespace { is_format_4: true, ..Namespace::default() }
    }

    pub fn is_format_4(&self) -> bool {
        self.is_format_4
    }

    pub fn upgrade(&mut self) {
        self.is_format_4 = false;
    }

    /// Runs any operation but an import, which it calls invalid. It does not know which compound
    /// writes need free memory.
    pub fn execute(&mut self, op: Op<'_>, at: Circumstances) -> Outcome {
        match op {
            _ if op.is_read() => self.read(op, at.log_ms),
            _ if !paths::is_well_formed(op) => Err(Error::Invalid),
            Op::Check { .. } => Err(Error::Invalid),
            Op::Txn { .. } => Ok(Answer::Txn(self.txn(op, at))),
            _ => {
                let mut next = self.clone();
                let answer = next.write(op, at)?;
                let target = op.destination().unwrap_or(op.path());
                paths::paths_of(op).try_for_each(|path| self.check_quotas(&next, path))?;
                let brings_directory = paths::volume(op.path()) != paths::volume(target)
                    && next.nodes[target].is_directory;
                let grows = || self.space(target) < next.space(target);
                if !at.has_free_memory && (brings_directory || grows()) {
                    return Err(Error::NoSpace);
                }
                *self = next;
                Ok(answer)
            }
        }
    }

    /// Answers `stat`, `list` or `quota_get`.
    pub fn read(&self, op: Op<'_>, log_ms: u64) -> Outcome {
        match op {
            _ if !paths::is_well_formed(op) => Err(Error::Invalid),
            Op::Stat { path } => self.stat(path, log_ms).map(Answer::Stat),
            Op::StatFull { path } => self
                .node(path)
                .map(|it| Answer::FullStat(it.attributes(log_ms), it.details.clone().into())),
            Op::List { path, after, limit } => {
                let (entries, more) = self.list(path, after, limit, log_ms, |_, _| 1)?;
                let plain = |FullEntry { name, attributes, .. }| Entry { name, attributes };
                Ok(Answer::Page { entries: entries.into_iter().map(plain).collect(), more })
            }
            Op::ListFull { path, after, limit } => {
                let (entries, more) = self.list(path, after, limit, log_ms, places_in_full_page)?;
                Ok(Answer::FullPage { entries, more })
            }
            Op::TrashList { path, after, limit } => self.list_trash(path, after, limit, log_ms),
            // Its entries depend on where files lived, so they are left out.
            Op::CollectList { path, .. } if self.collecting.contains_key(name(path)) => {
                Ok(Answer::Dead(Default::default()))
            }
            Op::QuotaGet { path } if path != "/" => {
                self.directory(path).map(|_| Answer::Quota(self.quota(path)))
            }
            _ => Err(Error::Invalid),
        }
    }

    /// Every entry, `/` included.
    pub fn paths(&self) -> impl Iterator<Item = (&str, Kind)> {
        self.nodes.iter().map(|(path, node)| (path.as_str(), node.attributes(0).kind))
    }

    pub fn keeps_trash(&self, path: &str) -> bool {
        self.trashes.contains_key(paths::volume(path))
    }

    /// The path and the token of each lease that lives.
    pub fn leases(&self, log_ms: u64) -> impl Iterator<Item = (&str, u64)> {
        self.nodes
            .iter()
            .filter_map(move |(path, it)| Some((&**path, it.live_lease(log_ms)?.token)))
    }

    /// The paths of the volumes that collect their dead files.
    pub fn collecting_volumes(&self) -> Vec<String> {
        self.collecting.keys().map(|name| format!("/{name}")).collect()
    }

    pub fn stat(&self, path: &str, log_ms: u64) -> Result<Attributes, Error> {
        self.node(path).map(|node| node.attributes(log_ms))
    }

    /// The tokens of the leases whose end could change the outcome of `op`.
    pub fn leases_seen_by(&self, op: Op<'_>) -> Vec<u64> {
        let is_seen = |path: &str| match op {
            Op::List { path: listed, .. } | Op::ListFull { path: listed, .. } => {
                parent(path) == Some(listed)
            }
            _ => op.steps().any(|step| match step.general() {
                Op::RemoveAll { path: top, .. } if is_below(path, top) => true,
                _ => paths::paths_of(step).any(|it| it == path),
            }),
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

    /// `places` says how many entries one counts for, given the limit.
    fn list(
        &self,
        path: &str,
        after: Option<&str>,
        limit: Option<u32>,
        log_ms: u64,
        places: fn(&FullEntry, usize) -> usize,
    ) -> Result<(Vec<FullEntry>, bool), Error> {
        self.directory(path)?;
        let limit = limit.unwrap_or(MAX_PAGE_ENTRIES).min(MAX_PAGE_ENTRIES) as usize;
        let mut taken = 0;
        let entries = self
            .below(path)
            .filter(|(child, _)| parent(child) == Some(path) && Some(name(child)) > after)
            .map(|(child, node)| FullEntry {
                name: name(child).into(),
                attributes: node.attributes(log_ms),
                details: node.details.clone(),
            })
            .take_while(|entry| {
                taken += places(entry, limit);
                taken <= limit
            })
            .collect();
        Ok((entries, taken > limit))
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
        for directory in ancestors(target).filter(|&it| it != "/" && self.nodes.contains_key(it)) {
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

    /// The space that the volume of `path` takes, as far as it can refuse a write.
    fn space(&self, path: &str) -> usize {
        let of_entry = |(path, node): (&String, &Node)| {
            let numbers = [node.id, node.size, node.mode.into(), node.owner.into()].map(length);
            let group = if node.group == 0 { 0 } else { length(node.group.into()) };
            let stamps = if node.ctime_ms == node.mtime_ms { 11 } else { 17 };
            let has_quota = node.most_names.or(node.most_bytes).is_some() && !is_volume(path);
            let extras = 26 * usize::from(node.lease.is_some()) + 32 * usize::from(has_quota);
            name(path).len()
                + numbers.iter().sum::<usize>()
                + group
                + stamps
                + extras
                + space_of_details(&node.details)
        };
        let is_inside = |other: &str| other != "/" && paths::volume(other) == paths::volume(path);
        self.nodes.iter().filter(|(other, _)| is_inside(other)).map(of_entry).sum()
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

fn places_in_full_page(FullEntry { name, details, .. }: &FullEntry, limit: usize) -> usize {
    let xattrs: usize = details.xattrs.iter().map(|(name, it)| 2 + name.len() + it.len()).sum();
    (limit * (name.len() + details.data.len() + xattrs) / FULL_PAGE_BYTES).max(1)
}

/// The bytes that a number takes, at seven bits each.
fn length(number: u64) -> usize {
    number.max(1).ilog2() as usize / 7 + 1
}

/// The space that some bytes take, with their length.
fn with_length(bytes: usize) -> usize {
    length(bytes as u64) + bytes
}

fn space_of_details(Details { data, xattrs }: &Details) -> usize {
    let each = xattrs.iter().map(|(name, it)| with_length(name.len()) + with_length(it.len()));
    let all = with_length(data.len()) + length(xattrs.len() as u64) + each.sum::<usize>();
    if data.is_empty() && xattrs.is_empty() { 0 } else { with_length(all) }
}

impl Node {
    fn live_lease(&self, log_ms: u64) -> Option<Term> {
        self.lease.filter(|lease| log_ms <= lease.ends_ms)
    }

    fn attributes(&self, log_ms: u64) -> Attributes {
        let Node { id, size, mode, owner, group, mtime_ms, ctime_ms, version, .. } = *self;
        let kind = match (self.is_directory, self.is_symlink) {
            (true, _) => Kind::Directory,
            (_, true) => Kind::Symlink,
            _ => Kind::File,
        };
        let lease = self
            .live_lease(log_ms)
            .map(|lease| Lease { token: lease.token, remaining_ms: lease.ends_ms - log_ms });
        Attributes { kind, id, size, mode, owner, group, mtime_ms, ctime_ms, version, lease }
    }
}
