//! What one partition knows about split directories.
//!
//! A split directory's names are divided into [`Ranges`], each owned by one partition. An entry and
//! everything below it live in that partition, unless the entry is itself split, in which case only
//! its attributes do. Every ancestor of a split directory is split.
//!
//! A volume's home partition knows all its split directories, with the owner of every range: that
//! is the routing table. Any other partition knows a split directory only if it owns the
//! directory's entry, or a range in it or below it, and then it knows only its own ranges.
//!
//! This module is the data structure alone. It is keyed by the directories' IDs, so a rename
//! touches nothing below the directory that moves.
//!
//! Since memory can go bad, a row is checked whenever it is looked up, and so is a lookup that finds none.

mod propagation;
mod ranges;
mod totals;
mod walk;

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use gridlog_machine::cache::fetch;
use gridlog_machine::{alteration, codec};
use serde::{Deserialize, Serialize};
use triomphe::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::ranges::{NameRange, Ranges};
pub use self::totals::Totals;
use crate::store::{Directory, EntryId, Usage};

/// Estimates of the memory that a split directory takes beside its name, and a range beside its
/// start. They include the indexes and the totals.
const DIRECTORY_BYTES: usize = 640;
const RANGE_BYTES: usize = 64;

/// A row of the routing table: all that is stored about one split directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub id: EntryId,
    /// [`EntryId::ROOT`] for a volume.
    pub parent: EntryId,
    pub name: String,
    pub ranges: Ranges,
    /// Present exactly at the home partition.
    pub ledger: Option<Ledger>,
}

/// The home partition's account of a split directory's quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub limits: Usage,
    /// An upper bound on the holders' usage plus their escrow.
    pub granted: Usage,
}

#[derive(Clone)]
pub struct SplitDirectory {
    pub row: Row,
    /// The split directories in it that this partition knows.
    pub children: BTreeMap<String, EntryId>,
    pub totals: Totals,
    /// The row's [checksum](Row::checksum).
    seal: u64,
}

/// A clone takes constant time. The first change after it copies the index, but not the rows.
#[derive(Clone, Default)]
pub struct Layout(Arc<Index>);

#[derive(Clone, Default)]
struct Index {
    directories: HashMap<EntryId, Arc<SplitDirectory>>,
    /// The keys of `directories` again, to confirm that a directory is not split.
    ids: HashSet<EntryId>,
    volumes: BTreeMap<String, EntryId>,
    digest: u64,
    bytes: u64,
    /// Is present only within one command.
    batch: Option<propagation::Batch>,
}

impl Layout {
    /// Asks for what tells whether a directory is split.
    #[inline]
    pub fn prefetch(&self) {
        fetch(&self.0.directories);
        fetch(&self.0.ids);
    }

    pub fn is_empty(&self) -> bool {
        self.0.directories.is_empty() && self.0.ids.is_empty()
    }

    pub fn digest(&self) -> u64 {
        self.0.digest
    }

    /// Checks the rows against the digest, and the indexes against the rows.
    pub fn audit(&self) -> Result<(), &'static str> {
        let Index { directories, volumes, digest, .. } = &*self.0;
        let rows = directories.values().map(|directory| directory.row.digest());
        if rows.fold(0, u64::wrapping_add) != *digest {
            return Err("its routes do not match their digest");
        }
        let is_indexed = |directory: &Arc<SplitDirectory>| {
            let SplitDirectory { row, children, totals, .. } = &**directory;
            let siblings = self.get(row.parent).map_or(volumes, |parent| &parent.children);
            let mut sum = Totals::of(&row.ranges);
            children.values().filter_map(|&id| self.get(id)).for_each(|it| sum.add(&it.totals));
            self.get(row.id).is_some() && siblings.get(&row.name) == Some(&row.id) && sum == *totals
        };
        let is_sound = directories.values().all(is_indexed);
        if is_sound { Ok(()) } else { Err("its routes do not match their index") }
    }

    pub fn size_bytes(&self) -> u64 {
        self.0.bytes
    }

    #[inline]
    pub fn get(&self, id: EntryId) -> Option<&SplitDirectory> {
        let found = self.0.directories.get(&id).map(|directory| &**directory);
        let is_sound = match found {
            Some(SplitDirectory { row, seal, .. }) => row.id == id && row.checksum() == *seal,
            None => !self.0.ids.contains(&id),
        };
        if !is_sound {
            alteration::report("a split directory does not match its checksum or its index");
        }
        found
    }

    /// What is known about a directory of the store, if it is split. A split directory always has
    /// limits there, so most directories need no lookup.
    #[inline]
    pub fn of(&self, directory: &Directory) -> Option<&SplitDirectory> {
        if directory.limits() == Usage::UNLIMITED { None } else { self.get(directory.id()) }
    }

    /// The split directories in `parent`, which may be the root.
    pub fn children(&self, parent: EntryId) -> &BTreeMap<String, EntryId> {
        if parent == EntryId::ROOT { &self.0.volumes } else { &self[parent].children }
    }

    /// Adds a directory, whose parent must be known.
    pub fn insert(&mut self, row: Row) {
        let (id, totals) = (row.id, Totals::of(&row.ranges));
        let directory =
            SplitDirectory { seal: row.checksum(), row, children: BTreeMap::new(), totals };
        self.index().ids.insert(id);
        let old = self.index().directories.insert(id, Arc::new(directory));
        assert!(old.is_none(), "a directory is split only once");
        self.link(id);
    }

    /// Removes a directory, which must have no children here.
    pub fn remove(&mut self, id: EntryId) {
        assert!(self[id].children.is_empty(), "children are removed before their parent");
        self.unlink(id);
        self.index().directories.remove(&id);
        self.index().ids.remove(&id);
        if self.is_empty() {
            *self = Layout::default();
        }
    }

    /// Removes a directory and all that are below it.
    pub fn remove_tree(&mut self, top: EntryId) {
        let below = Vec::from_iter(self.below(top).map(|directory| directory.row.id));
        let index = self.index();
        for id in below {
            let removed = index.directories.remove(&id).expect("it has just been listed");
            index.ids.remove(&id);
            index.digest = index.digest.wrapping_sub(removed.row.digest());
            index.bytes -= removed.row.size_bytes();
        }
        self.directory_mut(top).children.clear();
        self.remove(top);
    }

    pub fn rename(&mut self, id: EntryId, parent: EntryId, name: &str) {
        self.unlink(id);
        let SplitDirectory { row, seal, .. } = self.directory_mut(id);
        (row.parent, row.name) = (parent, name.into());
        *seal = row.checksum();
        self.link(id);
    }

    pub fn set_ranges(&mut self, id: EntryId, ranges: Ranges) {
        self.change_totals(id, &Totals::of(&ranges), &Totals::of(&self[id].row.ranges));
        let row = &mut self.directory_mut(id).row;
        let (old_digest, old_bytes) = (row.digest(), row.size_bytes());
        row.ranges = ranges;
        let (digest, bytes) = (row.digest(), row.size_bytes());
        let index = self.index();
        index.digest = index.digest.wrapping_sub(old_digest).wrapping_add(digest);
        index.bytes = index.bytes - old_bytes + bytes;
    }

    pub fn set_ledger(&mut self, id: EntryId, ledger: Option<Ledger>) {
        let SplitDirectory { row, seal, .. } = self.directory_mut(id);
        let before = row.ledger_digest();
        row.ledger = ledger;
        *seal = row.checksum();
        let change = row.ledger_digest().wrapping_sub(before);
        self.index().digest = self.digest().wrapping_add(change);
    }

    /// Enters a directory in its parent's children, its ancestors' totals and the summary.
    fn link(&mut self, id: EntryId) {
        let directory = self.0.directories[&id].clone();
        let row = &directory.row;
        self.children_mut(row.parent).insert(row.name.clone(), id);
        self.change_totals(row.parent, &directory.totals, &Totals::default());
        let index = self.index();
        index.digest = index.digest.wrapping_add(row.digest());
        index.bytes += row.size_bytes();
    }

    /// The inverse of [`link`](Self::link).
    fn unlink(&mut self, id: EntryId) {
        let directory = self.0.directories[&id].clone();
        let row = &directory.row;
        self.children_mut(row.parent).remove(&row.name);
        self.change_totals(row.parent, &Totals::default(), &directory.totals);
        let index = self.index();
        index.digest = index.digest.wrapping_sub(row.digest());
        index.bytes -= row.size_bytes();
    }

    fn children_mut(&mut self, parent: EntryId) -> &mut BTreeMap<String, EntryId> {
        match parent {
            EntryId::ROOT => &mut self.index().volumes,
            _ => &mut self.directory_mut(parent).children,
        }
    }

    fn directory_mut(&mut self, id: EntryId) -> &mut SplitDirectory {
        // This checks the row, before a change sets its checksum anew.
        self.get(id);
        Arc::make_mut(self.index().directories.get_mut(&id).expect("the directory is split"))
    }

    fn index(&mut self) -> &mut Index {
        Arc::make_mut(&mut self.0)
    }
}

impl std::ops::Index<EntryId> for Layout {
    type Output = SplitDirectory;

    fn index(&self, id: EntryId) -> &SplitDirectory {
        self.get(id).expect("the directory is split")
    }
}

/// Parents must come before their children.
impl FromIterator<Row> for Layout {
    fn from_iter<I: IntoIterator<Item = Row>>(rows: I) -> Layout {
        let mut layout = Layout::default();
        layout.begin_batch();
        rows.into_iter().for_each(|row| layout.insert(row));
        layout.end_batch();
        layout
    }
}

impl Row {
    /// It covers all but the ranges, which have their own.
    #[inline]
    fn checksum(&self) -> u64 {
        let ledger = self.ledger.map_or(0, |Ledger { limits, granted }| {
            limits.names ^ limits.bytes ^ granted.names ^ granted.bytes
        });
        xxh3_64_with_seed(self.name.as_bytes(), self.ledger.is_some().into())
            ^ self.parent.0
            ^ ledger
    }

    fn digest(&self) -> u64 {
        let placement = codec::encode(&(self.parent, &self.name, &self.ranges));
        xxh3_64_with_seed(&placement, self.id.0).wrapping_add(self.ledger_digest())
    }

    /// The ledger is hashed apart from the ranges, since it changes far more often.
    fn ledger_digest(&self) -> u64 {
        self.ledger.map_or(0, |Ledger { limits, granted }| {
            let numbers = [limits.names, limits.bytes, granted.names, granted.bytes];
            xxh3_64_with_seed(numbers.map(u64::to_le_bytes).as_flattened(), self.id.0)
        })
    }

    fn size_bytes(&self) -> u64 {
        let ranges: usize = self.ranges.iter().map(|range| RANGE_BYTES + range.start.len()).sum();
        (DIRECTORY_BYTES + 2 * self.name.len() + ranges) as u64
    }
}

#[cfg(test)]
impl Layout {
    /// Changes a directory behind the back of the digest and the indexes, as bad memory would.
    pub fn alter(&mut self, id: EntryId, change: impl FnOnce(&mut SplitDirectory)) {
        change(self.directory_mut(id));
    }
}
