//! Ways to move through the tree of split directories.

use std::collections::BTreeMap;
use std::iter::successors;
use std::ops::Bound::{Excluded, Included, Unbounded};

use gridlog_machine::{PartitionId, alteration};

use super::{Layout, SplitDirectory};
use crate::api::partition_of;
use crate::path::Path;
use crate::store::EntryId;

impl Layout {
    /// The split directories along `path` from the volume down, including the one at `path`.
    pub fn along<'a>(&'a self, path: Path<'_>) -> impl Iterator<Item = &'a SplitDirectory> {
        path.names().scan(self.children(EntryId::ROOT), |children, name| {
            let directory = self.child(children, name)?;
            *children = &directory.children;
            Some(directory)
        })
    }

    /// Looks `name` up, and checks the index against the rows. A miss is right if the two names that
    /// the search ended between are sound.
    pub fn child(
        &self,
        children: &BTreeMap<String, EntryId>,
        name: &str,
    ) -> Option<&SplitDirectory> {
        let checked = |(key, &id): (&String, &EntryId)| {
            let directory = self.get(id).filter(|directory| directory.row.name == *key);
            if directory.is_none() {
                alteration::report("a split directory is indexed under another name");
            }
            directory
        };
        if let Some(found) = children.get_key_value(name) {
            return checked(found);
        }
        let next = children.range::<str, _>((Included(name), Unbounded)).next().and_then(checked);
        let found = next.filter(|directory| directory.row.name == name);
        if found.is_none() {
            children.range::<str, _>((Unbounded, Excluded(name))).next_back().and_then(checked);
        }
        found
    }

    /// The split directory at `path`.
    pub fn find(&self, path: Path<'_>) -> Option<&SplitDirectory> {
        if self.is_empty() { None } else { self.along(path).nth(path.depth().checked_sub(1)?) }
    }

    /// The partition that has the entry at `path`, or would have it, or knows why there can be
    /// none. The home partition always knows. Another knows only whether that is itself.
    pub fn owner(&self, path: Path<'_>) -> Option<PartitionId> {
        match self.along(path).zip(path.names().skip(1)).last() {
            Some((directory, name)) => directory.row.ranges.containing(name).owner,
            None => Some(partition_of(path.as_str())),
        }
    }

    /// Whether `path` is in a range that `partition` does not own, and is no split directory that it knows.
    pub fn is_elsewhere(&self, path: Path<'_>, partition: PartitionId) -> bool {
        let (mut children, mut ranges) = (self.children(EntryId::ROOT), None);
        for name in path.names() {
            match self.child(children, name) {
                Some(split) => (children, ranges) = (&split.children, Some(&split.row.ranges)),
                None => {
                    return ranges.is_some_and(|it| it.containing(name).owner != Some(partition));
                }
            }
        }
        false
    }

    /// The directory `id` and then each one above it. It is empty for the root.
    pub fn upwards(&self, id: EntryId) -> impl Iterator<Item = &SplitDirectory> {
        successors(self.get(id), |directory| self.get(directory.row.parent))
    }

    pub fn path_of(&self, id: EntryId) -> String {
        let names: Vec<_> = self.upwards(id).map(|directory| &*directory.row.name).collect();
        names.into_iter().rev().flat_map(|name| ["/", name]).collect()
    }

    /// The split directories below `id`, which may be the root. Parents come before children.
    pub fn below(&self, id: EntryId) -> impl Iterator<Item = &SplitDirectory> {
        let mut stack: Vec<_> = self.children(id).values().collect();
        std::iter::from_fn(move || {
            let directory = &self[*stack.pop()?];
            stack.extend(directory.children.values());
            Some(directory)
        })
    }

    /// How many levels of split directories there are below `id`.
    pub fn height(&self, id: EntryId) -> usize {
        let next_level = |level: &Vec<EntryId>| {
            let children = level.iter().flat_map(|&id| self[id].children.values().copied());
            Some(Vec::from_iter(children)).filter(|level| !level.is_empty())
        };
        successors(Some(vec![id]), next_level).count() - 1
    }

    /// The split directory that follows `path` in its volume, depth first and in the order of the
    /// names. There need be no directory at `path`.
    pub fn next_after(&self, path: Path<'_>) -> Option<&SplitDirectory> {
        let next_names = path.names().skip(1).chain([""]);
        let later = self.along(path).zip(next_names).filter_map(|(directory, name)| {
            directory.children.range::<str, _>((Excluded(name), Unbounded)).next()
        });
        later.last().map(|(_, &id)| &self[id])
    }
}
