//! Imports into a split volume, whose entries may belong to many partitions.
//!
//! One import keeps the order of its entries, so that it stops at the same entry however the volume
//! is split. That takes a step whenever the owner changes. A loader that does not need the order
//! should [group](RouteCache::group_by_owner) the entries first.

use std::collections::BTreeMap;

use gridlog_metadata::api::{Imported, Op};
use gridlog_metadata::{ImportBatch, ImportItem, NewEntry};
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

/// What is left of an import that has made some progress.
#[derive(Debug)]
pub struct Remainder {
    pub done: Imported,
    volume: String,
    /// The directory of the next entry, unless the next item names another.
    directory: String,
    items: Vec<u8>,
    /// How many bytes of `items` have been dealt with.
    offset: usize,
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
}

impl Remainder {
    pub fn new(volume: &str, items: &[u8]) -> Remainder {
        let (volume, directory, items) = (volume.into(), volume.into(), items.into());
        Remainder { done: Imported::default(), volume, directory, items, offset: 0 }
    }

    /// Passes over the entries that a step has dealt with.
    pub fn advance(&mut self, step: Imported) {
        self.done.created = self.done.created.saturating_add(step.created);
        self.done.skipped = self.done.skipped.saturating_add(step.skipped);
        self.done.stopped = step.stopped;
        let mut rest = &self.items[self.offset..];
        let mut left = step.created.saturating_add(step.skipped);
        while left > 0
            && let Ok(item) = codec::take(&mut rest)
        {
            match item {
                ImportItem::In(directory) => directory.clone_into(&mut self.directory),
                ImportItem::Entry(_) => left -= 1,
            }
        }
        self.offset = self.items.len() - rest.len();
    }

    pub fn is_finished(&self) -> bool {
        self.done.stopped.is_some() || self.entries().next().is_none()
    }

    /// An encoded import of the next entries, for as long as they have the first one's owner.
    pub fn next_command(&self, table: &Table, most_entries: usize) -> Vec<u8> {
        let (mut items, mut count) = (Vec::new(), 0);
        let (mut current, mut first_owner) = (&*self.volume, None);
        for (directory, entry) in self.entries().take(most_entries) {
            let owner = child_owner(table, directory, entry.name);
            if *first_owner.get_or_insert(owner) != owner {
                break;
            }
            if std::mem::replace(&mut current, directory) != directory {
                codec::append(&ImportItem::In(directory), &mut items);
            }
            codec::append(&ImportItem::Entry(entry), &mut items);
            count += 1;
        }
        codec::encode(&Op::Import { path: &self.volume, count, items: &items })
    }

    fn entries(&self) -> impl Iterator<Item = (&str, NewEntry<'_>)> {
        entries(&self.directory, &self.items[self.offset..])
    }
}

/// The directory and the name of an import's first entry.
pub fn first_entry<'a>(volume: &'a str, items: &'a [u8]) -> Option<(&'a str, &'a str)> {
    entries(volume, items).next().map(|(directory, entry)| (directory, entry.name))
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
