//! The [preconditions](super::preconditions) of the effects that change a partition's layout.
//!
//! A forged vote can make two partitions disagree, and from then on their genuine votes are false to
//! each other too. So these checks rely on no other partition. They keep what the rest of the code
//! takes for granted about this one:
//!
//! - Each row of the layout is a directory in the store, at the row's path and with the row's ID.
//! - An entry of a split directory is in a range that this partition owns, or is split itself.
//! - A volume's home partition has a ledger and every range's owner for each row of that volume.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};

use foldhash::HashSet;
use gridlog_machine::{PartitionId, codec};

use super::preconditions::require;
use super::rename::RenameEffect;
use super::transfer::Transfer;
use crate::api::{Error, MAX_NUMBER, ROOT_PARTITION, partition_of};
use crate::layout::{Ranges, Row, SplitDirectory};
use crate::namespace::Namespace;
use crate::path::{Path, is_encoded_name};
use crate::store::{EntryId, Names, Subtrees};

impl Namespace {
    /// Checks that the directory at `path` can become the split directory `id` here. Its owner has
    /// its entry, and the home partition gets a placeholder.
    pub(super) fn check_can_split(
        &self,
        path: Path<'_>,
        id: EntryId,
        owner: PartitionId,
    ) -> Result<(), Error> {
        require(path.depth() == 1 || self.layout.find(path.parent()).is_some())?;
        require(self.layout.owner(path) == Some(owner) && self.is_free_id(id))?;
        require(self.layout.find(path).is_none())?;
        require(owner != self.partition || self.check_has_directory(path)? == id)
    }

    /// Checks that the split directory `id` can become an unsplit one of `owner`, if it is known here.
    pub(super) fn check_can_merge(
        &self,
        path: Path<'_>,
        id: EntryId,
        owner: PartitionId,
    ) -> Result<(), Error> {
        let is_owner = owner == self.partition;
        if !is_owner && self.layout.get(id).is_none() {
            return Ok(());
        }
        let split = self.check_is_split(path, id)?;
        require(split.children.is_empty() && is_owner == self.owns(path))?;
        require(split.row.ranges == Ranges::whole(self.as_known_here(path, owner)))
    }

    /// Checks that the names pass from `from` as this partition knows them. If they come here, returns
    /// their entries.
    pub(super) fn check_can_transfer<'a>(
        &self,
        transfer: &Transfer<'_>,
        from: PartitionId,
        ids: &[EntryId],
        subtrees: &'a [u8],
    ) -> Result<Option<Subtrees<'a>>, Error> {
        let &Transfer { directory: path, start, end, to, .. } = transfer;
        let id = *ids.last().ok_or(Error::Invalid)?;
        if from == self.partition || self.layout.get(id).is_some() {
            let range = self.check_is_split(path, id)?.row.ranges.containing(start);
            require(range.reaches(end) && range.owner == self.as_known_here(path, from))?;
        }
        if from == self.partition {
            self.check_can_send_range(path, id, transfer.names())?;
        }
        if to != self.partition {
            return Ok(None);
        }
        let subtrees = Subtrees::parse(subtrees).filter(|it| it.is_within(transfer.names()));
        let subtrees = subtrees.ok_or(Error::Invalid)?;
        let mut new_ids = self.check_can_add_placeholders(path, ids)?;
        let known = self.layout.get(id).map(|split| &split.children);
        let mut found = 0;
        for &(name, ref record) in subtrees.split_children() {
            let child = EntryId(record.id);
            match known.and_then(|children| self.layout.child(children, name)) {
                Some(known) if known.row.id == child => found += 1,
                Some(_) => return Err(Error::Invalid),
                None => require(!self.is_home(path) && self.take_id(child, &mut new_ids))?,
            }
        }
        let in_range =
            known.into_iter().flat_map(|it| it.range::<str, _>(transfer.names().bounds()));
        require(in_range.count() == found)?;
        self.check_can_count(path, subtrees.weight()).map(|()| Some(subtrees))
    }

    /// A forged vote may have given another directory the ID of a split one.
    fn check_can_send_range(&self, path: Path<'_>, id: EntryId, names: Names) -> Result<(), Error> {
        let scanned = self.store.scan_children(
            self.known_directory(path),
            names,
            |name, packed| match packed.contents().and_then(|contents| self.split(contents)) {
                Some(it) if it.row.parent != id || it.row.name.as_bytes() != name => Break(()),
                _ => Continue(()),
            },
        );
        require(scanned.is_continue())
    }

    /// Checks that a split directory can move below `ancestors`. If this partition becomes its home,
    /// returns its rows.
    pub(super) fn check_can_move_split(
        &self,
        RenameEffect { rename, moved, target_owner, .. }: &RenameEffect<'_>,
        ancestors: &[EntryId],
        rows: Option<&[u8]>,
    ) -> Result<Option<Vec<Row>>, Error> {
        let (record, id) = (&moved.source.record, EntryId(moved.source.record.id));
        let (is_known, is_owner) = (self.layout.get(id).is_some(), self.partition == *target_owner);
        let is_new_home = self.is_home(rename.to);
        require(record.is_sound() && !record.is_placeholder() && record.is_directory())?;
        if !is_known && !is_new_home && !is_owner {
            return Ok(None);
        }
        let mut new_ids = self.check_can_add_placeholders(rename.to.parent(), ancestors)?;
        require(is_owner == self.owns(rename.to))?;
        if let Some(old) = self.store.locate(rename.to).ok().and_then(|place| place.occupant) {
            let is_replaced = moved.replaced.as_ref().is_some_and(|it| it.record.is_directory());
            require(is_replaced && old.record.is_directory())?;
        }
        if is_known {
            self.check_is_split(rename.from, id)?;
        } else {
            require(self.take_id(id, &mut new_ids))?;
        }
        if is_known && rename.crosses_volumes() {
            let used = self.store.directory(self.known_directory(rename.from)).used;
            self.check_can_count(rename.to, used)?;
        }
        match (self.is_home(rename.from), is_new_home) {
            (true, true) => require(is_known && rows.is_none()).map(|()| None),
            (false, true) => self.check_can_adopt(id, rows.ok_or(Error::Invalid)?).map(Some),
            (_, false) => Ok(None),
        }
    }

    /// Checks that the rows are those of `top` and of a tree below it, and that they agree with all
    /// that is known of that tree here.
    fn check_can_adopt(&self, top: EntryId, rows: &[u8]) -> Result<Vec<Row>, Error> {
        let rows: Result<Vec<Row>, _> = codec::decode_each(rows).collect();
        let rows = rows.map_err(|_| Error::Invalid)?;
        let (mut ids, mut names, mut found) = (HashSet::default(), BTreeSet::new(), 0);
        require(rows.first().is_some_and(|first| first.id == top))?;
        for (index, row) in rows.iter().enumerate() {
            require(
                row.ranges.are_complete() && row.ledger.is_some_and(|it| it.limits.is_limit()),
            )?;
            let known = self.layout.get(row.id).map(|split| &split.row);
            let unheld = Ranges::whole(None);
            require(
                row.ranges.known_to(self.partition) == *known.map_or(&unheld, |it| &it.ranges),
            )?;
            if index > 0 {
                require(ids.contains(&row.parent) && names.insert((row.parent, &row.name)))?;
                require(match known {
                    Some(known) => (known.parent, &known.name) == (row.parent, &row.name),
                    None => self.is_free_id(row.id) && self.is_free_name(row.parent, &row.name),
                })?;
            }
            require(ids.insert(row.id))?;
            found += u32::from(known.is_some());
        }
        require(
            found == self.layout.get(top).map_or(0, |split| split.totals.checked().directories),
        )?;
        Ok(rows)
    }

    /// Checks that the directories along `path` are, or can become, the split directories `ids`.
    /// Returns the IDs that are new here.
    fn check_can_add_placeholders(
        &self,
        path: Path<'_>,
        ids: &[EntryId],
    ) -> Result<HashSet<EntryId>, Error> {
        require(self.partition != ROOT_PARTITION && ids.len() == path.depth())?;
        let known: Vec<_> = self.layout.along(path).map(|split| split.row.id).collect();
        let unknown = ids.strip_prefix(&known[..]).ok_or(Error::Invalid)?;
        let mut new_ids = HashSet::default();
        require(unknown.iter().all(|&id| self.take_id(id, &mut new_ids)))?;
        if let Some(name) = path.names().nth(known.len()) {
            require(!self.is_home(path))?;
            require(known.last().is_none_or(|&parent| self.is_free_name(parent, name)))?;
        }
        Ok(new_ids)
    }

    fn check_is_split(&self, path: Path<'_>, id: EntryId) -> Result<&SplitDirectory, Error> {
        self.layout.find(path).filter(|split| split.row.id == id).ok_or(Error::Invalid)
    }

    fn is_free_id(&self, id: EntryId) -> bool {
        id != EntryId::ROOT && id.0 <= MAX_NUMBER && self.layout.get(id).is_none()
    }

    /// Adds `id` to those that an effect brings, if neither they nor the layout have it.
    fn take_id(&self, id: EntryId, new_ids: &mut HashSet<EntryId>) -> bool {
        self.is_free_id(id) && new_ids.insert(id)
    }

    /// Whether a placeholder may get this name in the split directory `parent`, which may be new.
    fn is_free_name(&self, parent: EntryId, name: &str) -> bool {
        is_encoded_name(name.as_bytes())
            && self.layout.get(parent).is_none_or(|parent| {
                self.layout.child(&parent.children, name).is_none()
                    && parent.row.ranges.containing(name).owner != Some(self.partition)
            })
    }

    fn is_home(&self, path: Path<'_>) -> bool {
        partition_of(path.as_str()) == self.partition
    }

    fn owns(&self, path: Path<'_>) -> bool {
        self.layout.owner(path) == Some(self.partition)
    }

    /// How a range of `owner` in the directory at `path` shows in this partition's layout.
    fn as_known_here(&self, path: Path<'_>, owner: PartitionId) -> Option<PartitionId> {
        (owner == self.partition || self.is_home(path)).then_some(owner)
    }
}
