//! All that must be true of the partitions of one namespace, at any one log position.
//!
//! The check visits every entry, so it is for tests and simulations.

use std::collections::BTreeMap;
use std::ops::ControlFlow::Continue;

use gridlog_machine::{PartitionId, StateMachine};

use super::Namespace;
use crate::api::{ROOT_PARTITION, partition_of};
use crate::hidden::{DEAD, QUEUE, is_hidden, trash_of};
use crate::layout::{Ledger, Row, SplitDirectory, Totals};
use crate::path::Path;
use crate::store::{DirectoryId, EntryId, Names, Packed, Record, Usage, limits_digest};

type Partitions<'a> = BTreeMap<PartitionId, &'a Namespace>;
type Checked = Result<(), String>;

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}

/// Checks that these partitions together hold exactly one well-formed tree, and that their routing
/// tables, usage and escrow agree with it. They must all be at the same log position, and none that
/// has any contents may be left out. Transactions may be undecided.
pub fn check_invariants<'a>(partitions: impl IntoIterator<Item = &'a Namespace>) -> Checked {
    let all: Partitions<'_> = partitions.into_iter().map(|it| (it.partition, it)).collect();
    check_catalogue(&all)?;
    for (id, partition) in &all {
        let in_partition = |problem| format!("partition {id}: {problem}");
        partition.audit().map_err(in_partition)?;
        partition.check_store().map_err(in_partition)?;
        partition.check_knows_of_trash(&all).map_err(in_partition)?;
        partition.check_queues(&all).map_err(in_partition)?;
        gridlog_machine::alteration::take()
            .map_or(Ok(()), |fault| Err(in_partition(fault.into())))?;
        for split in partition.layout.below(EntryId::ROOT) {
            let path = partition.layout.path_of(split.row.id);
            let checked = partition.check_split(split, Path::of_stored(&path), &all);
            checked.map_err(|problem| in_partition(format!("{path}: {problem}")))?;
        }
    }
    Ok(())
}

/// Checks that no partition assumes a trash that the home lacks. That holds unless the log has been upgraded.
pub fn check_exact_trash_flags<'a>(partitions: impl IntoIterator<Item = &'a Namespace>) -> Checked {
    let all: Partitions<'_> = partitions.into_iter().map(|it| (it.partition, it)).collect();
    for (id, partition) in &all {
        for volume in &partition.disposal.with_trash {
            let is_kept = all.get(&partition_of(volume)).is_some_and(|it| it.keeps_trash(volume));
            require!(is_kept, "partition {id} assumes a trash for {volume}");
        }
    }
    Ok(())
}

fn check_catalogue(all: &Partitions<'_>) -> Checked {
    let (mut copies, mut volumes) = (BTreeMap::new(), BTreeMap::new());
    for (&id, partition) in all {
        let entries = partition.entries(DirectoryId::ROOT).into_iter();
        let records = entries.map(|(name, record, _)| (name, record));
        let to = if id == ROOT_PARTITION { &mut copies } else { &mut volumes };
        to.extend(
            records
                .filter(|(name, record)| !record.is_placeholder() && !is_hidden(name.as_bytes())),
        );
    }
    require!(copies == volumes, "the catalogue has {copies:?}, but the volumes are {volumes:?}");
    Ok(())
}

impl Namespace {
    /// The part of its `size_bytes` that the index of leases takes.
    pub fn lease_index_bytes(&self) -> u64 {
        self.store.lease_index_bytes()
    }

    /// A hash of the true entries and limits in this partition. Its wrapping sum over all partitions
    /// does not depend on how the tree is split, and equals that of the digests if it is not,
    /// and nothing is hidden.
    pub fn logical_digest(&self) -> u64 {
        let mut names = self.entries(DirectoryId::ROOT).into_iter().map(|(name, ..)| name);
        if let Some(hidden) = names.find(|name| is_hidden(name.as_bytes())) {
            let mut without = self.clone();
            self.layout
                .children(EntryId::ROOT)
                .get(&hidden)
                .inspect(|&&id| without.layout.remove_tree(id));
            without.store.remove_subtrees(DirectoryId::ROOT, Names::only(&hidden), |_| false);
            return without.logical_digest();
        }
        self.layout.below(EntryId::ROOT).fold(self.store.digest(), |digest, split| {
            let (id, path) = (split.row.id, self.layout.path_of(split.row.id));
            let entry = self.known_place(Path::of_stored(&path)).occupant.expect("it is known");
            let share = self.store.directory(self.directory_of(id)).limits();
            digest
                .wrapping_sub(if entry.record.is_placeholder() { entry.digest() } else { 0 })
                .wrapping_sub(limits_digest(id, share))
                .wrapping_add(split.row.ledger.map_or(0, |it| limits_digest(id, it.limits)))
        })
    }

    /// Whether nothing is reserved, being counted or left to free, as must be so once all transactions have ended
    /// and all messages have arrived.
    pub fn is_idle(&self) -> bool {
        self.pending.is_empty() && self.counts.is_idle() && self.first_dead().is_none()
    }

    fn entries(&self, directory: DirectoryId) -> Vec<(String, Record, Option<DirectoryId>)> {
        let mut entries = Vec::new();
        _ = self.store.directory(directory).entries.scan_from::<()>(&[], |name, value| {
            let name = String::from_utf8_lossy(name).into_owned();
            entries.push((name, Packed(value).unpack(), Packed(value).contents()));
            Continue(())
        });
        entries
    }

    /// The store has just the entries that this partition owns, and placeholders for split
    /// directories. Every directory's usage is the sum of what is below it.
    fn check_store(&self) -> Checked {
        let mut directories = vec![(DirectoryId::ROOT, String::new())];
        while let Some((id, path)) = directories.pop() {
            let (directory, mut used) = (self.store.directory(id), Usage::ZERO);
            for (name, record, contents) in self.entries(id) {
                if name.starts_with(DEAD) || name.starts_with(QUEUE) {
                    continue;
                }
                let is_owned = self.place(id, &name).is_ok() || self.partition == ROOT_PARTITION;
                let split = contents.and_then(|contents| self.split(contents));
                let is_placed =
                    |it: &SplitDirectory| (it.row.parent, &it.row.name) == (directory.id(), &name);
                require!(is_owned != record.is_placeholder(), "{path}/{name}: owned is {is_owned}");
                require!(split.map_or(is_owned, is_placed), "{path}/{name} is not in the layout");
                used = used + record.weight();
                if let Some(contents) = contents {
                    used = used + self.store.directory(contents).used;
                    directories.push((contents, format!("{path}/{name}")));
                }
            }
            let reserved = self.pending.reserved.total(directory.id());
            require!(path.is_empty() || used == directory.used, "{path} has a usage of {used:?}");
            require!(reserved.fits(directory.room()), "{path} has no room for {reserved:?}");
        }
        Ok(())
    }

    /// Each holder of a volume that has a trash knows so, and the home knows if it has none.
    fn check_knows_of_trash(&self, all: &Partitions<'_>) -> Checked {
        let has_trash = |volume: &String| {
            let home = all.get(&partition_of(volume)).filter(|_| self.partition != ROOT_PARTITION);
            home.is_some_and(|home| home.hidden_record(&trash_of(volume)).is_some())
        };
        let volumes = self.entries(DirectoryId::ROOT).into_iter().map(|(name, ..)| name);
        let known = &self.disposal.with_trash;
        let is_flagged = |volume: &String| {
            let is_guest = ![ROOT_PARTITION, partition_of(volume)].contains(&self.partition);
            has_trash(volume) || is_guest && known.contains(volume)
        };
        require!(
            volumes.filter(is_flagged).eq(known.iter().cloned()),
            "it keeps a trash for {known:?}"
        );
        Ok(())
    }

    /// Each holder of a volume that collects has a queue, and the home lists each queue.
    fn check_queues(&self, all: &Partitions<'_>) -> Checked {
        for (volume, &collection) in &self.disposal.collecting {
            let home = all.get(&partition_of(volume)).ok_or("a queue's home is missing")?;
            let agrees =
                |id| all.get(&id).and_then(|it| it.collection_of(volume)) == Some(collection);
            let is_listed = home.partition == self.partition
                || home.sources_of(volume).contains(&self.partition);
            require!(self.queue_for(volume).is_some(), "its queue for {volume} is missing");
            require!(agrees(home.partition) && is_listed, "no collector of {volume} would find it");
            require!(
                self.holders_with_trash(volume).into_iter().all(agrees),
                "a holder of {volume} does not collect"
            );
        }
        Ok(())
    }

    /// What this partition knows of a split directory is what its home knows.
    fn check_split(&self, split: &SplitDirectory, path: Path, all: &Partitions<'_>) -> Checked {
        let SplitDirectory { row, children, totals, .. } = split;
        let entry = self.store.locate(path).ok().and_then(|place| place.occupant);
        let entry = entry.filter(|it| it.record.id == row.id.0).ok_or("it is not in the store")?;
        let directory = self.store.directory(self.directory_of(row.id));
        let (share, is_holder) = (directory.limits(), totals.is_held_by(self.partition));
        require!(share.fits(Usage::MOST), "its share of {share:?} is impossible");
        require!(directory.used.where_nonzero(share).fits(share), "its share is too small");
        require!(is_holder || share == Usage::ZERO, "it has escrow that no count would find");

        let mut sum = Totals::of(&row.ranges);
        children.values().for_each(|&child| sum.add(&self.layout[child].totals));
        require!(sum == *totals, "its totals are {totals:?}, and should be {sum:?}");

        let home = all.get(&partition_of(path.as_str())).ok_or("its home is missing")?;
        let truth = &home.layout.find(path).ok_or("its home does not know it")?.row;
        if home.partition == self.partition {
            return self.check_table_row(split, path, all);
        }
        let ranges = truth.ranges.known_to(self.partition);
        require!(*row == Row { ranges, ledger: None, ..truth.clone() }, "its home has {truth:?}");
        let is_needed = is_holder || !entry.record.is_placeholder();
        require!(is_needed, "nothing needs its placeholder");
        Ok(())
    }

    /// Every partition that the routing table names has its part, and the granted total bounds
    /// their claims.
    fn check_table_row(&self, split: &SplitDirectory, path: Path, all: &Partitions) -> Checked {
        let row = &split.row;
        let Ledger { limits, granted } = row.ledger.ok_or("its home has no ledger")?;
        require!(row.ranges.iter().all(|range| range.owner.is_some()), "a range has no owner");
        let knower = |id| all.get(&id).filter(|it| it.layout.get(row.id).is_some());
        require!(self.layout.owner(path).and_then(knower).is_some(), "its entry is missing");

        let (mut claims, mut shares) = (Usage::ZERO, Usage::ZERO);
        for id in split.totals.holders() {
            let holder = knower(id).ok_or(format!("its holder {id} does not know it"))?;
            let directory = holder.store.directory(holder.directory_of(row.id));
            claims = claims + directory.limits().max(directory.used);
            shares = shares + directory.limits();
        }
        require!(claims.fits(granted), "the claims of {claims:?} exceed the grants of {granted:?}");
        let promised = self.pending.promised.total(row.id);
        let spendable = (granted + promised).where_nonzero(shares + promised);
        require!(
            spendable.fits(limits.min(Usage::MOST)),
            "{spendable:?} may be used, of {limits:?}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use gridlog_machine::{Moment, Position};

    use super::*;
    use crate::NewEntry;
    use crate::layout::Ranges;

    const OWNER: Option<PartitionId> = Some(PartitionId(1));

    /// It knows the routes of a volume, and of a directory in that.
    fn namespace() -> Namespace {
        let mut namespace = Namespace::new(PartitionId(1));
        for (id, parent) in [(EntryId(1), EntryId::ROOT), (EntryId(2), EntryId(1))] {
            let (name, ranges) = ("d".into(), Ranges::whole(OWNER));
            namespace.layout.insert(Row { id, parent, name, ranges, ledger: None });
        }
        namespace
    }

    #[test]
    fn an_audit_finds_altered_routes_and_altered_indexes_of_them() {
        let changes: [fn(&mut SplitDirectory); 4] = [
            |it| it.row.ranges = it.row.ranges.with("m", None, Some(PartitionId(2))),
            |it| it.row.ledger = Some(Ledger { limits: Usage::UNLIMITED, granted: Usage::ZERO }),
            |it| it.children.clear(),
            |it| it.totals = Totals::default(),
        ];
        for (index, change) in changes.into_iter().enumerate() {
            let mut namespace = namespace();
            assert_eq!(namespace.audit(), Ok(()));
            namespace.layout.alter(EntryId(1), change);
            assert!(namespace.audit().is_err(), "change {index}");
        }
    }

    #[test]
    fn a_lookup_reports_an_altered_row_and_an_altered_index() {
        let changes: [fn(&mut SplitDirectory); 6] = [
            |it| it.row.parent = EntryId(4),
            |it| it.row.name = "e".into(),
            |it| it.row.ledger = Some(Ledger { limits: Usage::UNLIMITED, granted: Usage::ZERO }),
            |it| it.children = [("e".into(), EntryId(2))].into(),
            |it| it.children = [("D".into(), EntryId(2))].into(),
            |it| it.totals.directories ^= 4,
        ];
        let reports = |namespace: &Namespace| {
            let along = namespace.layout.along(Path::of_stored("/d/d"));
            along.for_each(|it| _ = it.totals.holders());
            gridlog_machine::alteration::take().is_some()
        };
        for (index, change) in changes.into_iter().enumerate() {
            let mut namespace = namespace();
            assert!(!reports(&namespace));
            namespace.layout.alter(EntryId(1), change);
            assert!(reports(&namespace), "change {index}");
        }
    }

    #[test]
    fn an_audit_covers_the_store() {
        let (mut namespace, volume) = (namespace(), Path::of_stored("/v"));
        let record = NewEntry::directory("v").record(Moment::new(Position(3), 1, 0, 0));
        let place = namespace.store.locate(volume).unwrap();
        namespace.store.set(&place, Some(&record));
        assert_eq!(namespace.audit(), Ok(()));
        let (volume, more) =
            (namespace.store.resolve(volume).unwrap(), Usage { names: 1, bytes: 0 });
        namespace.store.charge(volume, DirectoryId::ROOT, Usage::ZERO, more);
        assert!(namespace.audit().is_err());
    }
}
