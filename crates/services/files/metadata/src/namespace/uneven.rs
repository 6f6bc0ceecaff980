//! Makes split volumes safe after the restore of an uneven backup.
//!
//! The partitions of such a backup are as of different positions, so they need not hold one tree.
//!
//! - They may disagree about a volume's layout. A range then has two owners or none, and a
//!   transaction would break an invariant and stop every replica. Such a volume is *disputed*, and
//!   refuses other transactions. What it has can still be read and deleted, once its
//!   [claims](super::claims) are settled. Its trash stays, so a delete away from its home must be permanent.
//!   A volume and its trash are disputed together. A recursive delete of the volume ends the dispute.
//! - In any split volume, a holder may have escrow that the home partition does not know of, and a
//!   count may wait for a report that was lost. So all escrow is dropped, and counted afresh.
//! - A directory whose rename was half done may be at two paths, with all that is below it. The layout
//!   is keyed by ID, so each copy gets a new one. A trash files its copy under that.
//! - A file may be in two places, which [`duplicates`](super::duplicates) deals with. Both copies may name the
//!   same contents, or the file may be in a queue too, so every volume stops [collecting](super::collection).
//! - The catalogue and the holders keep copies of a volume's facts. They take the home's, by its claims.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_machine::uneven::NewIds;
use gridlog_machine::{Actions, Moment, PartitionId, codec};
use xxhash_rust::xxh3::xxh3_64;

use super::collection::QUEUE_ID;
use super::trash::Disposal;
use super::{Namespace, format_4};
use crate::api::{Error, Op, partition_of, volume_of};
use crate::hidden::{TRASH, family_of, is_hidden};
use crate::layout::{Ledger, Row, SplitDirectory};
use crate::path::Path;
use crate::store::{DirectoryId, EntryId, Usage};

impl Namespace {
    /// A home partition adds a hash of each row that it expects another to have, and the other
    /// subtracts a hash of each row that it has.
    pub(super) fn add_layout_hashes(&self, totals: &mut BTreeMap<String, u64>) {
        for SplitDirectory { row, totals: below, .. } in self.layout.below(EntryId::ROOT) {
            let path = self.layout.path_of(row.id);
            let total = totals.entry(volume_of(&path).into()).or_default();
            if row.ledger.is_none() {
                *total = total.wrapping_sub(hash_as_known_to(self.partition, row));
                continue;
            }
            let entry_owner = self.layout.owner(Path::of_stored(&path));
            let mut others = BTreeSet::from_iter(below.holders().chain(entry_owner));
            others.remove(&self.partition);
            for other in others {
                *total = total.wrapping_add(hash_as_known_to(other, row));
            }
        }
    }

    pub(super) fn recover_from_uneven_backup(&mut self, disputed: &BTreeSet<String>) {
        // Every field is named, so that a new one does not compile until its repair has been considered.
        let Namespace {
            // The claims, the duplicates and the new IDs repair these.
            store: _,
            layout: _,
            // The restore has aborted every transaction.
            pending: _,
            // No other partition depends on these.
            partition: _,
            copy_of_partition: _,
            spread_history: _,
            departures: _,
            has_repaired_trash_flags: _,
            last_write: _,
            // These are repaired here.
            disputed: _,
            counts,
            disposal,
        } = self;
        *counts = Default::default();
        // The claims repair the flags.
        let Disposal { with_trash: _, next_step: _, collecting } = Disposal::clone(disposal);
        disposal.edit().next_step = None;
        for volume in collecting.keys() {
            self.disown_dead_directories(volume);
            self.keep_floor(volume);
            self.close_queue(volume, &mut Actions::default());
        }
        let families = BTreeSet::from_iter(disputed.iter().map(|name| family_of(name)));
        let here = self.volumes_and_trashes().into_iter().map(|name| family_of(&name));
        self.disputed.edit().extend(here.filter(|family| families.contains(family)));
        let all = self.layout.below(EntryId::ROOT).map(|split| (split.row.id, split.row.ledger));
        for (id, ledger) in Vec::from_iter(all) {
            self.store.set_limits(self.directory_of(id), Usage::ZERO);
            // With no room left to grant, the first write that needs some starts a count.
            self.layout.set_ledger(id, ledger.map(|it| Ledger { granted: Usage::MOST, ..it }));
        }
    }

    /// Each directory's ID, with a hash of its path.
    pub(super) fn directory_ids(&self) -> impl Iterator<Item = (u64, u64)> {
        let all = self.store.all_directories();
        all.map(|it| (self.store.directory(it).id().0, self.store.hash_of_path(it)))
            .filter(|&(id, _)| id != QUEUE_ID)
    }

    /// A new ID follows from the old one and the path, so the holders of a split directory agree on it.
    pub(super) fn renumber_directories(&mut self, given: &NewIds) {
        let (mut new_ids, mut in_trashes) = (BTreeMap::new(), Vec::new());
        for directory in Vec::from_iter(self.store.all_directories()) {
            let old = self.store.directory(directory).id();
            let is_ambiguous = given.range((old.0, 0)..=(old.0, u64::MAX)).next().is_some();
            if is_ambiguous
                && let Some(new) = given.get(&(old.0, self.store.hash_of_path(directory)))
            {
                let new = EntryId(new.0);
                self.store.renumber(directory, new);
                new_ids.insert(old, new);
                in_trashes.extend(self.path_at_top_of_trash(directory).map(|path| (path, new)));
            }
        }
        let new = |id| new_ids.get(&id).copied().unwrap_or(id);
        let renumbered =
            |row: &Row| Row { id: new(row.id), parent: new(row.parent), ..row.clone() };
        self.layout = self.layout.below(EntryId::ROOT).map(|it| renumbered(&it.row)).collect();
        // Last, since the IDs of the directories below these follow from their former paths.
        for (path, id) in in_trashes {
            self.refile_in_trash(Path::of_stored(&path), id.0);
        }
    }

    fn path_at_top_of_trash(&self, directory: DirectoryId) -> Option<String> {
        let path = self.store.path_of_directory(directory);
        (path[1..].starts_with(TRASH) && Path::of_stored(&path).depth() == 2).then_some(path)
    }

    pub(super) fn is_disputed(&self, path: Path<'_>) -> bool {
        let volume = || volume_of(path.as_str());
        let has = |name: &str| self.disputed.checked().contains(name);
        !self.disputed.is_empty() && (has(volume()) || has(&family_of(volume())))
    }

    /// A disputed volume must not begin to collect. Its files may share IDs with live ones, and it could
    /// neither stop again nor be deleted.
    #[inline]
    pub(super) fn check_may_collect(
        &self,
        at: Moment,
        op: &Op<'_>,
        path: Path<'_>,
    ) -> Result<(), Error> {
        let begins = matches!(op, Op::CollectSet { collection: Some(_), .. });
        if begins && !format_4::governs(at) && self.is_disputed(path) {
            Err(Error::Invalid)
        } else {
            Ok(())
        }
    }

    /// For a volume of which nothing is left here.
    pub(super) fn end_dispute(&mut self, top: &str) {
        if !self.disputed.is_empty() {
            self.disputed.edit().retain(|name| family_of(name) != family_of(top));
        }
    }

    /// Has a dispute about a trash go by the name of its volume.
    pub(super) fn name_disputed_volumes(&self, names: &mut BTreeSet<String>) {
        let is_own = |name: &String| {
            partition_of(name) == self.partition
                && self.is_disputed(Path::of_stored(&format!("/{name}")))
        };
        names.extend(self.volumes_and_trashes().into_iter().filter(is_own));
        names.retain(|name| !is_hidden(name.as_bytes()));
    }
}

fn hash_as_known_to(partition: PartitionId, row: &Row) -> u64 {
    let Row { id, parent, name, ranges, ledger: _ } = row;
    xxh3_64(&codec::encode(&(partition, id, parent, name, ranges.known_to(partition))))
}
