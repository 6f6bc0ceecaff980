//! Reads a tree as it was at one moment, from a backup or an archive. It needs no cluster.
//!
//! The partitions are replayed in memory, and are asked the queries that a client would send them.

use std::collections::{BTreeSet, HashMap};

use anyhow::{anyhow, bail};
use gridlog_backup::{Past, Place};
use gridlog_machine::parts::Routing;
use gridlog_metadata::Namespace;
use gridlog_metadata::api::{
    Answer, FullEntry, Kind, MAX_PATH_BYTES, Op, ROOT_PARTITION, Range, Reply, Wanted,
    decode_reply, partition_of, volume_of,
};
use gridlog_program::moment::{self, Moment};
use gridlog_protocol::{PartitionId, StateMachine, codec};

use crate::common::eprintln;
use crate::{errors, escape};

/// Is given an entry's whole path, and the entry.
type Visit<'a> = dyn FnMut(&str, FullEntry) -> anyhow::Result<()> + 'a;

pub struct PastTree {
    pub past: Past<Namespace>,
    /// The partitions that held a part of the volume, unless the tree is `/`.
    holders: BTreeSet<PartitionId>,
}

/// The ranges of each split directory of one volume, by its path.
type Table = HashMap<String, Vec<Range>>;

pub fn join(directory: &str, name: &str) -> String {
    [directory.trim_end_matches('/'), "/", name].concat()
}

pub fn out_of_reach(directory: &str) -> String {
    format!("cannot read {}: its path is over 4,096 bytes long", escape::line(directory))
}

impl PastTree {
    /// Replays the shards that held the volume of `top`, or all of them for `/`.
    pub async fn open(from: &str, moment: &Moment, top: &str) -> anyhow::Result<PastTree> {
        let place = Place::new(from)?;
        let manifest = moment.find(&place, false).await?;
        eprintln!("Reading slot {}, of {}.", manifest.slot, moment::time(manifest.taken_ms));
        let (scratch, bar) = (moment::scratch_folder()?, moment::progress("replaying", 0));
        let mut tree = PastTree { past: Past::of(place, manifest)?, holders: BTreeSet::new() };
        let home = partition_of(top);
        tree.past.load(|it| it == home || top == "/", |_| true, scratch.path(), &bar).await?;
        if top != "/" {
            let path = &join("/", volume_of(top));
            let Reply::Ok(Answer::Holders(holders)) = tree.ask(home, Op::Holders { path })? else {
                bail!("the backup does not say who held {}", escape::line(path))
            };
            tree.holders.extend(holders);
            let is_holder = |id| tree.holders.contains(&id);
            tree.past.retain(is_holder);
            tree.past.load(is_holder, is_holder, scratch.path(), &bar).await?;
        }
        bar.finish_and_clear();
        Ok(tree)
    }

    pub fn holders(&self) -> impl Iterator<Item = &Namespace> {
        self.holders.iter().filter_map(|&id| self.past.partition(id))
    }

    pub fn stat(&self, path: &str) -> anyhow::Result<FullEntry> {
        let owner = owner_of(&self.table(path)?, path);
        let name = path.rsplit('/').next().unwrap_or_default().into();
        match self.ask(owner, Op::StatFull { path })? {
            Reply::Ok(Answer::FullStat(attributes, details)) => {
                Ok(FullEntry { name, attributes, details: *details })
            }
            other => Err(unexpected(path, other)),
        }
    }

    /// Visits `top` and all below it: each directory before its entries, and those in the order of their names.
    /// Returns the directories that it could not enter, since renames had made their paths too long.
    pub fn walk(&self, top: &str, visit: &mut Visit<'_>) -> anyhow::Result<Vec<String>> {
        let table = self.table(top)?;
        self.enter((top, self.stat(top)?), owner_of(&table, top), &table, visit)
    }

    fn enter(
        &self,
        (path, entry): (&str, FullEntry),
        owner: PartitionId,
        table: &Table,
        visit: &mut Visit<'_>,
    ) -> anyhow::Result<Vec<String>> {
        let is_directory = entry.attributes.kind == Kind::Directory;
        visit(path, entry)?;
        if !is_directory || path.len() > MAX_PATH_BYTES {
            return Ok(Vec::from_iter(is_directory.then(|| path.into())));
        }
        let mut unread = Vec::new();
        let whole = [Range { start: String::new(), owner }];
        let (ranges, mut after) = (table.get(path).map_or(&whole[..], |it| it), String::new());
        for (index, range) in ranges.iter().enumerate() {
            let end = ranges.get(index + 1).map(|next| next.start.as_str());
            let mut has_more = true;
            while has_more {
                let page;
                (page, has_more) = self.page(range.owner, path, &after, end)?;
                after = page.last().map_or(after, |last| last.name.clone());
                for entry in page {
                    let below = join(path, &entry.name);
                    unread.extend(match path {
                        "/" => self.walk(&below, visit)?,
                        _ => self.enter((&below, entry), range.owner, table, visit)?,
                    });
                }
            }
        }
        Ok(unread)
    }

    /// The next entries that `owner` has of a directory, in the ranges that start before `end`.
    fn page(
        &self,
        owner: PartitionId,
        path: &str,
        after: &str,
        end: Option<&str>,
    ) -> anyhow::Result<(Vec<FullEntry>, bool)> {
        let (after, limit) = (Some(after), None);
        let op = match end.map(Wanted::RangesBefore) {
            Some(wanted) => Op::ListFullPart { path, after, limit, wanted },
            None => Op::ListFull { path, after, limit },
        };
        match self.ask(owner, op)? {
            Reply::Ok(Answer::FullPage { entries, more }) => Ok((entries, more)),
            Reply::FullPagePart(ranges) => {
                let entries = Vec::from_iter(ranges.into_iter().flat_map(|range| range.entries));
                let may_have_more = !entries.is_empty();
                Ok((entries, may_have_more))
            }
            other => Err(unexpected(path, other)),
        }
    }

    fn table(&self, path: &str) -> anyhow::Result<Table> {
        let (volume, mut table, mut last) = (&join("/", volume_of(path)), Table::new(), None);
        let mut has_more = path != "/";
        while has_more {
            let op = Op::Table { path: volume, after: Option::as_deref(&last) };
            let (directories, more) = match self.ask(partition_of(path), op)? {
                Reply::Ok(Answer::Table { directories, more }) => (directories, more),
                other => return Err(unexpected(volume, other)),
            };
            (last, has_more) = (directories.last().map(|it| it.path.clone()), more);
            table.extend(directories.into_iter().map(|it| (it.path, it.ranges)));
        }
        Ok(table)
    }

    fn ask(&self, partition: PartitionId, op: Op<'_>) -> anyhow::Result<Reply> {
        let (log_ms, query, mut result) = (self.past.log_ms(), codec::encode(&op), Vec::new());
        match self.past.partition(partition) {
            Some(it) => it.read_part(log_ms, &query, &mut result),
            None => Namespace::new(partition).read_part(log_ms, &query, &mut result),
        }
        Ok(decode_reply(&result)?)
    }
}

fn owner_of(table: &Table, path: &str) -> PartitionId {
    let Some((directory, name)) = path.rsplit_once('/').filter(|it| !it.0.is_empty()) else {
        return if path == "/" { ROOT_PARTITION } else { partition_of(path) };
    };
    match table.get(directory) {
        Some(ranges) => ranges[ranges.partition_point(|it| it.start.as_str() <= name) - 1].owner,
        None => owner_of(table, directory),
    }
}

fn unexpected(path: &str, reply: Reply) -> anyhow::Error {
    let path = escape::line(path);
    match reply {
        Reply::Err(error) => {
            errors::named(error.into(), format!("{path}, at that moment: {error}"))
        }
        other => anyhow!("the backup cannot show {path}: it answers {other:?}"),
    }
}
