//! Gives every name in a disputed volume one owner, so that its directories can be listed.
//!
//! Each partition of an [uneven](super::uneven) backup *claims* the ranges that it holds. Where a
//! transfer is only half in the backup, a range has two claimants or none, or the routing table names
//! another than its claimant. A page that reached such a range could never be joined.
//!
//! Every partition works out the same table from all the claims, and takes its own part of it. One that
//! is left without a range drops what it has, which no request could reach or delete.
//!
//! A home partition also claims its volumes, so that the catalogue and the holders can mend their copies.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_machine::uneven::Unused;
use gridlog_machine::{Actions, PartitionId, codec};
use serde::{Deserialize, Serialize};

use super::Namespace;
use crate::api::{DEFAULT_DIRECTORY_MODE, ROOT_PARTITION, partition_of, volume_of};
use crate::hidden::{family_of, is_hidden};
use crate::layout::{Ranges, Row};
use crate::path::Path;
use crate::store::{EntryId, Record, Usage};

#[derive(Serialize, Deserialize)]
struct Claims {
    /// It comes first, so that it can be read alone.
    partition: PartitionId,
    /// Its split directories, by their paths.
    rows: Vec<(String, Ranges)>,
    /// The volumes whose home it is, by their names.
    volumes: BTreeMap<String, Volume>,
}

#[derive(Serialize, Deserialize)]
struct Volume {
    record: Record,
    keeps_trash: bool,
}

/// What each partition that knows a directory to be split has for its ranges.
type Views = BTreeMap<PartitionId, Ranges>;
/// The settled ranges of each directory that any partition knows to be split, by its path.
type Table = BTreeMap<String, Ranges>;

fn decode(claims: &[u8]) -> Claims {
    codec::decode(claims).expect("it was just encoded")
}

impl Namespace {
    pub(super) fn encode_claims(&self) -> Option<Vec<u8>> {
        let all = self.layout.below(EntryId::ROOT);
        let rows = all.map(|split| (self.layout.path_of(split.row.id), split.row.ranges.clone()));
        let own_volume = |name: String| {
            let is_own = !is_hidden(name.as_bytes()) && partition_of(&name) == self.partition;
            let record = self.hidden_record(&format!("/{name}")).filter(|_| is_own)?;
            let keeps_trash = self.keeps_trash(&name);
            Some((name, Volume { record, keeps_trash }))
        };
        let volumes = self.volumes_and_trashes().into_iter().filter_map(own_volume).collect();
        let claims = Claims { partition: self.partition, rows: rows.collect(), volumes };
        (!claims.rows.is_empty() || !claims.volumes.is_empty()).then(|| codec::encode(&claims))
    }

    /// Makes the catalogue's entries, or a holder's flags for trashes, agree with the volumes' homes.
    pub(super) fn take_the_homes_word(&mut self, claims: &[Vec<u8>]) {
        let is_catalogue = self.partition == ROOT_PARTITION;
        let mut guests = self.volumes_and_trashes();
        guests.retain(|name| !is_hidden(name.as_bytes()) && partition_of(name) != self.partition);
        if guests.is_empty() && !is_catalogue {
            return;
        }
        let homes = BTreeSet::from_iter(guests.iter().map(|name| partition_of(name)));
        let is_needed = |claims: &&Vec<u8>| {
            is_catalogue
                || codec::take(&mut &claims[..]).is_ok_and(|it: PartitionId| homes.contains(&it))
        };
        let volumes =
            BTreeMap::from_iter(claims.iter().filter(is_needed).flat_map(|it| decode(it).volumes));
        if is_catalogue {
            guests
                .iter()
                .for_each(|name| self.set_entry(Path::of_stored(&format!("/{name}")), None));
            for (name, volume) in &volumes {
                self.set_entry(Path::of_stored(&format!("/{name}")), Some(&volume.record));
            }
        }
        for name in &guests {
            match volumes.get(name) {
                Some(volume) => self.note_trash(name, volume.keeps_trash && !is_catalogue),
                None => self.drop_part(name),
            }
        }
    }

    /// Drops all that is here of a volume, or of a trash.
    fn drop_part(&mut self, top: &str) {
        self.discard(Path::of_stored(&format!("/{top}")), &mut Actions::default());
        self.note_trash(top, false);
        if self.volumes_and_trashes().iter().all(|other| family_of(other) != family_of(top)) {
            self.end_dispute(top);
        }
    }

    pub(super) fn take_settled_ranges(&mut self, claims: &[Vec<u8>], unused: &mut Unused) {
        let all = self.layout.below(EntryId::ROOT).map(|split| split.row.id);
        let mut rows: Vec<_> = all.map(|id| (id, self.layout.path_of(id))).collect();
        rows.retain(|(_, path)| self.is_disputed(Path::of_stored(path)));
        if rows.is_empty() {
            return;
        }
        let (table, routed) = settled_table(claims, &self.disputed);
        for path in routed {
            if owner_in(&table, &path) == self.partition {
                rows.extend(
                    self.adopt(Path::of_stored(&path), &table, unused).map(|id| (id, path)),
                );
            }
        }
        for (id, path) in rows {
            let ranges = match partition_of(&path) == self.partition {
                true => table[&path].clone(),
                false => table[&path].known_to(self.partition),
            };
            self.layout.set_ranges(id, ranges);
            // The directory's attributes are lost, but what is left below it must be reachable.
            let entry = self.known_place(Path::of_stored(&path)).occupant.expect("it is known");
            if entry.record.is_placeholder() && owner_in(&table, &path) == self.partition {
                let (version, is_format_3) = (unused.take().0, false);
                let record =
                    Record { mode: DEFAULT_DIRECTORY_MODE, version, is_format_3, ..entry.record };
                self.set_split_entry(id, Some(&record));
            }
        }
        let is_unreached = |(name, id): &(&String, &EntryId)| {
            partition_of(name) != self.partition
                && !self.layout[**id].totals.is_held_by(self.partition)
        };
        let unreached = self.layout.children(EntryId::ROOT).iter().filter(is_unreached);
        for name in Vec::from_iter(unreached.map(|(name, _)| name.clone())) {
            self.drop_part(&name);
        }
    }

    /// Makes a directory that clients take to be split known to the owner of its entry, unless it is. That
    /// partition would otherwise list another directory in its place, or leave it out of its parent.
    fn adopt(&mut self, path: Path<'_>, table: &Table, unused: &mut Unused) -> Option<EntryId> {
        let parent =
            self.layout.find(path.parent()).filter(|_| self.layout.find(path).is_none())?;
        let (parent, ranges) = (parent.row.id, Ranges::whole(None));
        let id = match self.known_place(path).record().cloned() {
            Some(other) if other.is_directory() => EntryId(other.id),
            file => {
                file.map_or(Some(()), |file| self.move_aside(path, file.id, table))?;
                let id = EntryId(unused.take().0);
                self.store_placeholder(self.known_directory(path.parent()), path.name(), id);
                id
            }
        };
        self.store.set_limits(self.known_directory(path), Usage::ZERO);
        self.layout.insert(Row { id, parent, name: path.name().into(), ranges, ledger: None });
        Some(id)
    }

    /// Adds a file's ID to its name, if that gives a free name of this partition.
    fn move_aside(&mut self, path: Path<'_>, id: u64, table: &Table) -> Option<()> {
        let text = format!("{}.{id}", path.as_str());
        let aside = Path::parse(&text).ok().filter(|_| owner_in(table, &text) == self.partition)?;
        let is_free = self.known_place(aside).occupant.is_none() && !table.contains_key(&text);
        is_free.then(|| self.rename_in_place(path, aside.name()))
    }
}

/// Also gives the paths that their home partitions know to be split, each before those below it.
fn settled_table(claims: &[Vec<u8>], disputed: &BTreeSet<String>) -> (Table, Vec<String>) {
    let mut directories = BTreeMap::<String, Views>::new();
    let families = BTreeSet::from_iter(disputed.iter().map(|name| family_of(name)));
    for Claims { partition, mut rows, .. } in claims.iter().map(|it| decode(it)) {
        rows.retain(|(path, _)| families.contains(&family_of(volume_of(path))));
        for (path, ranges) in rows {
            directories.entry(path).or_default().insert(partition, ranges);
        }
    }
    // A directory's path sorts before those below it.
    let (mut table, mut routed) = (Table::new(), Vec::new());
    for (path, views) in directories {
        routed.extend(views.contains_key(&partition_of(&path)).then(|| path.clone()));
        let ranges = settle(&views, partition_of(&path), owner_in(&table, &path));
        table.insert(path, ranges);
    }
    (table, routed)
}

/// The owner of the entry at `path`, whose parent is in `table` unless it is the root.
fn owner_in(table: &Table, path: &str) -> PartitionId {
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
