//! Imports into a split volume, whose entries may belong to many partitions.
//!
//! One import is one transaction of all their owners, which holds up the volume's other writes there.
//! A loader that needs neither its order nor its atomicity should [group](RouteCache::group_by_owner)
//! the entries first.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_metadata::api::{MAX_NUMBER, Op};
use gridlog_metadata::{ImportBatch, ImportItem, NewEntry, Path};
use gridlog_protocol::{PartitionId, codec};

use super::RouteCache;
use super::destination::{child_owner, split_directory};
use super::table::Table;

/// The entries of one import, rearranged so that each part goes to one partition.
#[derive(Clone, Debug)]
pub struct ImportGroups {
    /// The split directories among the entries. Import these first, as all groups may need them.
    pub first: ImportBatch,
    /// These may then be in flight together.
    pub groups: Vec<ImportBatch>,
}

impl RouteCache {
    /// Rearranges a batch by the cached routes. Stale routes cost only time: an entry always stays
    /// behind its directory, either in the same group or because that is in
    /// [`first`](ImportGroups::first).
    pub fn group_by_owner(&self, batch: &ImportBatch) -> ImportGroups {
        let Op::Import { path: volume, items, .. } = batch.op() else { unreachable!() };
        let (table, mut first) = (self.table(), ImportBatch::new(volume));
        if split_directory(&table, volume).is_none() {
            return ImportGroups { first, groups: vec![batch.clone()] };
        }
        let mut groups = BTreeMap::<PartitionId, ImportBatch>::new();
        for (directory, entry) in entries(volume, items) {
            let is_split =
                split_directory(&table, directory).is_some_and(|it| it.has_child(entry.name));
            let part = if is_split {
                &mut first
            } else {
                let owner = child_owner(&table, directory, entry.name);
                groups.entry(owner).or_insert_with(|| ImportBatch::new(volume))
            };
            assert!(part.push(directory, entry), "part of a batch fits in a batch");
        }
        ImportGroups { first, groups: groups.into_values().collect() }
    }

    /// Cuts a batch wherever the owner changes, by the cached routes. Sent one after the other, the
    /// parts keep the batch's order and need no transaction. That suits [`ImportGroups::first`].
    pub fn cut_by_owner(&self, batch: &ImportBatch) -> Vec<ImportBatch> {
        let Op::Import { path: volume, items, .. } = batch.op() else { unreachable!() };
        let table = self.table();
        let owned = Vec::from_iter(entries(volume, items).map(|(directory, entry)| {
            (child_owner(&table, directory, entry.name), directory, entry)
        }));
        let parts = owned.chunk_by(|one, next| one.0 == next.0).map(|run| {
            let mut part = ImportBatch::new(volume);
            for &(_, directory, entry) in run {
                assert!(part.push(directory, entry), "part of a batch fits in a batch");
            }
            part
        });
        parts.collect()
    }
}

/// The first half of a batch's entries, and the rest. A loader that needs no atomicity sends these, one
/// after the other, in place of a batch that is [too wide](crate::Failure::ImportTooWide). A single
/// entry never is.
pub fn halves_of(batch: &ImportBatch) -> [ImportBatch; 2] {
    let Op::Import { path: volume, items, .. } = batch.op() else { unreachable!() };
    let mut halves = [(); 2].map(|()| ImportBatch::new(volume));
    for (index, (directory, entry)) in entries(volume, items).enumerate() {
        let half = &mut halves[usize::from(index >= batch.len() / 2)];
        assert!(half.push(directory, entry), "part of a batch fits in a batch");
    }
    halves
}

/// The different owners of an import's entries.
pub fn owners_of(table: &Table, volume: &str, items: &[u8]) -> Vec<PartitionId> {
    let owners =
        entries(volume, items).map(|(directory, it)| child_owner(table, directory, it.name));
    BTreeSet::from_iter(owners).into_iter().collect()
}

/// A request for the escrow of an import that has one owner.
#[derive(Debug)]
pub struct EscrowRequest {
    path: String,
    names: u64,
    bytes: u64,
}

impl EscrowRequest {
    /// Enough requests to cover every split directory that the entries are below. Each asks for all the entries.
    pub fn all_for(table: &Table, import: Op<'_>) -> Vec<EscrowRequest> {
        let Op::Import { path: volume, count, items } = import else { return Vec::new() };
        let (mut children, mut bytes, mut last) = (BTreeMap::new(), 0u64, None);
        for (directory, entry) in entries(volume, items) {
            bytes = bytes.saturating_add(entry.quota_bytes());
            if last.replace(directory) != Some(directory)
                && let Ok(path) = Path::parse(directory)
                && let depth @ 1.. = table.walk(path).split_depth
            {
                let mut names = path.names().chain([entry.name]);
                let split = Vec::from_iter(names.by_ref().take(depth));
                children.entry(split).or_insert(names.next().unwrap_or(entry.name));
            }
        }
        // A request covers the directories above too, which come just before those below them.
        let (mut requests, mut children) = (Vec::new(), children.into_iter().peekable());
        while let Some((split, child)) = children.next() {
            if children.peek().is_none_or(|(next, _)| !next.starts_with(&split)) {
                let path = format!("/{}/{child}", split.join("/"));
                requests.push(EscrowRequest { path, names: count.into(), bytes });
            }
        }
        requests
    }

    pub fn op(&self) -> Op<'_> {
        Op::Escrow { path: &self.path, names: self.names, bytes: self.bytes.min(MAX_NUMBER) }
    }
}

pub fn path_of_entry(import: Op<'_>, index: u32) -> Option<String> {
    let Op::Import { path, items, .. } = import else { return None };
    let (directory, entry) = entries(path, items).nth(index as usize)?;
    Some(format!("{directory}/{}", entry.name))
}

fn entries<'a>(
    mut directory: &'a str,
    items: &'a [u8],
) -> impl Iterator<Item = (&'a str, NewEntry<'a>)> {
    codec::decode_each(items).flatten().filter_map(move |item| match item {
        ImportItem::In(path) => {
            directory = path;
            None
        }
        ImportItem::Entry(entry) => Some((directory, entry)),
    })
}
