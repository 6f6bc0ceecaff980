//! Gives every name in a disputed volume one owner, so that its directories can be listed.
//!
//! Each partition of an [uneven](super::uneven) backup *claims* the ranges that it holds. Where a
//! transfer is only half in the backup, a range has two claimants or none, or the routing table names
//! another than its claimant. A page that reached such a range could never be joined.
//!
//! Every partition works out the same table from all the claims, and takes its own part of it.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_machine::{PartitionId, codec};

use super::Namespace;
use crate::api::{DEFAULT_DIRECTORY_MODE, partition_of, volume_of};
use crate::layout::Ranges;
use crate::path::Path;
use crate::store::{EntryId, Record};

/// One partition's split directories, by their paths.
type Claims = (PartitionId, Vec<(String, Ranges)>);
/// What each partition that knows a directory to be split has for its ranges.
type Views = BTreeMap<PartitionId, Ranges>;

impl Namespace {
    pub(super) fn encode_claims(&self) -> Option<Vec<u8>> {
        let all = self.layout.below(EntryId::ROOT);
        let rows = all.map(|split| (self.layout.path_of(split.row.id), split.row.ranges.clone()));
        let claims: Claims = (self.partition, rows.collect());
        (!self.layout.is_empty()).then(|| codec::encode(&claims))
    }

    pub(super) fn take_settled_ranges(&mut self, claims: &[Vec<u8>]) {
        let all = self.layout.below(EntryId::ROOT).map(|split| split.row.id);
        let mut rows: Vec<_> = all.map(|id| (id, self.layout.path_of(id))).collect();
        rows.retain(|(_, path)| self.is_disputed(Path::of_stored(path)));
        if rows.is_empty() {
            return;
        }
        let table = settled_table(claims, &self.disputed);
        for (id, path) in rows {
            let ranges = match partition_of(&path) == self.partition {
                true => table[&path].clone(),
                false => table[&path].known_to(self.partition),
            };
            self.layout.set_ranges(id, ranges);
            // The directory's attributes are lost, but what is left below it must be reachable.
            let entry = self.known_place(Path::of_stored(&path)).occupant.expect("it is known");
            if entry.record.is_placeholder() && owner_in(&table, &path) == self.partition {
                let record = Record { mode: DEFAULT_DIRECTORY_MODE, version: 1, ..entry.record };
                self.set_split_entry(id, Some(&record));
            }
        }
    }
}

fn settled_table(claims: &[Vec<u8>], volumes: &BTreeSet<String>) -> BTreeMap<String, Ranges> {
    let mut directories = BTreeMap::<String, Views>::new();
    for encoded in claims {
        let (partition, rows): Claims = codec::decode(encoded).expect("it was just encoded");
        for (path, ranges) in rows.into_iter().filter(|row| volumes.contains(volume_of(&row.0))) {
            directories.entry(path).or_default().insert(partition, ranges);
        }
    }
    // A directory's path sorts before those below it.
    let mut table = BTreeMap::new();
    for (path, views) in directories {
        let ranges = settle(&views, partition_of(&path), owner_in(&table, &path));
        table.insert(path, ranges);
    }
    table
}

/// The owner of the entry at `path`, whose parent is in `table` unless it is the root.
fn owner_in(table: &BTreeMap<String, Ranges>, path: &str) -> PartitionId {
    match path.rsplit_once('/').expect("it is a path") {
        ("", _) => partition_of(path),
        (parent, name) => table[parent].containing(name).owner.expect("every name has an owner"),
    }
}

/// A range stays with the owner that the home partition names, if that claims it. Otherwise it goes
/// to another claimant, so no name that could be reached is given up.
fn settle(views: &Views, home: PartitionId, entry_owner: PartitionId) -> Ranges {
    // Clients learn their routes from the home partition, so to them the directory is whole.
    let Some(routes) = views.get(&home) else { return Ranges::whole(Some(entry_owner)) };
    // If the entry's owner takes the directory to be whole, it has the names as they once were.
    let last_resort = if views.contains_key(&entry_owner) { home } else { entry_owner };
    let owner_of = |name| {
        let claims = |id: &PartitionId| {
            views.get(id).is_some_and(|ranges| ranges.containing(name).owner == Some(*id))
        };
        let mut candidates = routes.containing(name).owner.into_iter().chain(views.keys().copied());
        candidates.find(claims).unwrap_or(last_resort)
    };
    let starts: BTreeSet<_> = views.values().flat_map(Ranges::iter).map(|it| it.start).collect();
    Ranges::coalesced(starts.into_iter().map(|start| (start, Some(owner_of(start)))))
}
