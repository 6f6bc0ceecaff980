//! A copy of one volume's routing table.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_metadata::api::{DirectoryRoutes, Range, partition_of};
use gridlog_protocol::PartitionId;

use crate::interval::{Interval, Names, join, name_in, upwards};

/// It is read in pages while the volume changes, so it is only ever a good guess.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table {
    pub home: PartitionId,
    /// The ranges of each split directory. Empty for a volume that is not split.
    pub directories: BTreeMap<String, Vec<Range>>,
}

/// Some names of a split directory that one partition owns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Span {
    pub directory: String,
    pub names: Names,
    pub owner: PartitionId,
}

impl Table {
    pub fn unsplit(volume: &str) -> Table {
        Table { home: partition_of(volume), directories: BTreeMap::new() }
    }

    pub fn extend(&mut self, page: Vec<DirectoryRoutes>) {
        self.directories.extend(page.into_iter().map(|it| (it.path, it.ranges)));
    }

    /// Notes a split that has just been made.
    pub fn add_split(&mut self, path: &str) {
        let range = Range { start: String::new(), owner: self.owner_of(path) };
        self.directories.insert(path.into(), vec![range]);
    }

    /// The partition that holds the entry at `path`.
    pub fn owner_of(&self, path: &str) -> PartitionId {
        let owner_in = |directory: &str| {
            let (ranges, name) = (self.directories.get(directory)?, name_in(directory, path)?);
            Some(ranges[..ranges.partition_point(|range| *range.start <= *name)].last()?.owner)
        };
        upwards(path).find_map(owner_in).unwrap_or(self.home)
    }

    /// The home partition, and every partition that owns a range.
    pub fn holders(&self) -> BTreeSet<PartitionId> {
        self.directories.values().flatten().map(|range| range.owner).chain([self.home]).collect()
    }

    /// The split directories at and below `path`, each after its parent.
    pub fn subtree<'a>(
        &'a self,
        path: &str,
    ) -> impl Iterator<Item = (&'a String, &'a Vec<Range>)> + use<'a> {
        // `0` is the byte after `/`.
        let below = self.directories.range(join(path, "")..format!("{path}0"));
        self.directories.get_key_value(path).into_iter().chain(below)
    }

    /// The parts of the ranges that lie in an interval.
    pub fn spans(&self, interval: &Interval) -> Vec<Span> {
        let mut spans = Vec::new();
        for (directory, ranges) in self.subtree(&interval.directory) {
            let Some(wanted) = interval.names_of(directory) else { continue };
            for (index, Range { start, owner }) in ranges.iter().enumerate() {
                let end = ranges.get(index + 1).map(|next| next.start.clone());
                let names = wanted.intersection(&Names { start: start.clone(), end });
                let span = |names| Span { directory: directory.clone(), names, owner: *owner };
                spans.extend(names.map(span));
            }
        }
        spans
    }
}
