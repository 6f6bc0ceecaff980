//! The rename of a split directory.
//!
//! Nothing below the directory changes its owner. Each holder moves its own part to the new path,
//! the entry passes to the target's owner, and the home partition moves the directory in its routing
//! table. So the cost depends on the number of partitions, and not of files.
//!
//! The target's parent must be split, since every ancestor of a split directory is. Between volumes
//! with different homes, the directory's part of the routing table travels in the old home's vote.
//!
//! Each holder needs a placeholder for every directory above the target. So a rename can add much
//! memory, though it moves no entry. That is limited, paced, and refused where memory has run out.

use gridlog_machine::{Actions, Growth, LogFormat, MAX_VOTE_BYTES, Moment, Transaction, codec};

use super::preconditions::require;
use super::rename::{RenameEffect, is_paced};
use super::votes::{Ancestors, End, Evidence, Fact, Statement};
use super::{Halt, Question};
use crate::api::{
    Error, MAX_ADDED_PLACEHOLDERS, MAX_HOLDERS_AFTER_RENAME, MAX_RANGES, MAX_REHOMED_DIRECTORIES,
    MAX_SPLIT_DEPTH, MAX_SPLIT_DIRECTORIES, Redirect, partition_of,
};
use crate::hidden::TRASH;
use crate::layout::{Row, SplitDirectory};
use crate::namespace::quota::{Room, Shortfall};
use crate::namespace::rename::{Move, Rename};
use crate::namespace::{Namespace, format_4, format_6};
use crate::store::{DirectoryId, EntryId, Usage};

/// Leaves room in the old home's vote for whatever else it says.
const MAX_ROWS_BYTES: usize = MAX_VOTE_BYTES - (128 << 10);
/// The [work](Fact::Work) of moving one row from the old home's table to the new home's,
const MOVED_ROW_WORK: usize = 400;
/// and of visiting one split directory. Each byte of a row that is encoded in vain counts too.
const VISIT_WORK: usize = 4;
const ENCODED_BYTES_PER_WORK: usize = 4;
/// About what a split directory takes in a partition that knows it, and how often its name is kept.
const ROW_BYTES: u64 = 1024;
const COPIES_OF_NAME: u64 = 3;

pub struct SplitMove<'a> {
    /// The directories above the target, from its volume down.
    pub ancestors: &'a [EntryId],
    /// The rows of the directory and those below it, if they pass to another home partition. They
    /// may be empty for all but that one.
    pub rows: Option<&'a [u8]>,
}

fn changes_home(rename: &Rename<'_>) -> bool {
    partition_of(rename.from.as_str()) != partition_of(rename.to.as_str())
}

pub(super) fn row_bytes(name: &str) -> u64 {
    ROW_BYTES + COPIES_OF_NAME * name.len() as u64
}

/// The names of the directories that are above the target and not above the source.
fn new_ancestors<'a>(rename: &Rename<'a>) -> impl Iterator<Item = &'a str> {
    rename.to.parent().names().skip(rename.common_depth())
}

/// At most how much memory the rename of `top` adds, over all its participants.
fn growth_bytes(top: &SplitDirectory, rename: &Rename<'_>, rows: Option<&[u8]>) -> u64 {
    let longer = rename.to.name().len().saturating_sub(rename.from.name().len()) as u64;
    let each = new_ancestors(rename).map(row_bytes).sum::<u64>() + COPIES_OF_NAME * longer;
    let directories = u64::from(top.totals.checked().directories);
    let moved = rows.map_or(0, |rows| ROW_BYTES * directories + COPIES_OF_NAME * rows.len() as u64);
    each * top.totals.holders().len() as u64 + moved
}

fn state_rows(top: &SplitDirectory, rows: &[u8], vote: &mut Statement) {
    vote.say(Fact::Work(MOVED_ROW_WORK * top.totals.checked().directories as usize));
    vote.say(Fact::Rows(rows));
}

impl Namespace {
    /// States what the home partitions know, unless this one can see that the source is not split.
    pub(super) fn state_table_for_rename(
        &self,
        at: Moment,
        rename: &Rename<'_>,
        transaction: &Transaction<'_>,
        vote: &mut Statement,
    ) {
        let is_limited = at.format >= LogFormat::V3;
        if is_limited && at.growth != Growth::Allowed && self.would_grow(rename) {
            vote.say(Fact::WouldGrow);
        }
        if self.layout.is_empty() {
            return;
        }
        let source = self.layout.find(rename.from).filter(|split| split.row.ledger.is_some());
        if source.is_some() || rename.crosses_volumes() {
            self.state_ancestors(rename.to, rename.to.parent(), transaction, vote);
        }
        let Some(top) = source else { return };
        let placeholders = top.totals.holders().len() * new_ancestors(rename).count();
        if is_limited && placeholders > MAX_ADDED_PLACEHOLDERS
            || self.would_be_too_deep(top, rename, vote)
        {
            return vote.say(Fact::TooDeep);
        }
        if changes_home(rename) && top.totals.checked().directories > MAX_REHOMED_DIRECTORIES {
            return;
        }
        let rows = changes_home(rename).then(|| self.encode_rows(top, MAX_ROWS_BYTES));
        match rows.as_deref() {
            Some(rows) if rows.len() > MAX_ROWS_BYTES => {
                vote.say(Fact::Work(rows.len() / ENCODED_BYTES_PER_WORK));
            }
            rows if is_paced(at, growth_bytes(top, rename, rows)) => {
                vote.say(Fact::Work(rows.map_or(0, <[u8]>::len) / ENCODED_BYTES_PER_WORK));
                let growth_bytes = growth_bytes(top, rename, rows);
                vote.say(rows.map_or(Fact::HasPayload, |_| Fact::Claim { growth_bytes }));
            }
            Some(rows) => state_rows(top, rows, vote),
            None => {}
        }
    }

    /// The old home's later vote. Only the new home is sent the rows.
    pub(super) fn payload_of_split_directory(&self, rename: &Rename<'_>) -> Option<Statement> {
        let (top, mut vote) = (self.layout.find(rename.from)?, Statement::default());
        let rows = changes_home(rename).then(|| self.encode_rows(top, usize::MAX));
        let growth_bytes = if rows.is_some() { 0 } else { growth_bytes(top, rename, None) };
        let reader = rows.is_some().then(|| partition_of(rename.to.as_str()));
        vote.say(Fact::Payload { growth_bytes, reader });
        rows.inspect(|rows| state_rows(top, rows, &mut vote));
        Some(vote)
    }

    /// The rows of `top` and the directories below it. It stops once they pass `most_bytes`.
    fn encode_rows(&self, top: &SplitDirectory, most_bytes: usize) -> Vec<u8> {
        let mut rows = Vec::new();
        for directory in [top].into_iter().chain(self.layout.below(top.row.id)) {
            codec::append(&directory.row, &mut rows);
            if rows.len() > most_bytes {
                break;
            }
        }
        rows
    }

    /// Whether this partition would gain more rows than it could [prune](Self::prune).
    fn would_grow(&self, rename: &Rename<'_>) -> bool {
        if changes_home(rename) && self.partition == partition_of(rename.to.as_str()) {
            return true;
        }
        let Some(top) = self.layout.find(rename.from) else { return false };
        if !top.totals.is_held_by(self.partition) {
            return false;
        }
        let parent = rename.to.parent();
        let unknown = parent.names().skip(self.layout.along(parent).count());
        let has_entry = |split: &SplitDirectory| {
            let above = self.layout.get(split.row.parent);
            above.is_some_and(|it| it.row.ranges.containing(&split.row.name).owner.is_some())
        };
        let is_only_for_top = |split: &&SplitDirectory| {
            let has_range = split.row.ranges.iter().any(|range| range.owner.is_some());
            split.children.len() == 1 && !has_range && !has_entry(split)
        };
        let left = rename.from.depth() - 1 - rename.common_depth();
        let pruned = self.layout.upwards(top.row.parent).take(left).take_while(is_only_for_top);
        let freed_bytes: u64 = pruned.map(|split| row_bytes(&split.row.name)).sum();
        unknown.map(row_bytes).sum::<u64>() > freed_bytes
    }

    /// The first two conditions usually save the walk.
    fn would_be_too_deep(
        &self,
        top: &SplitDirectory,
        rename: &Rename<'_>,
        vote: &mut Statement,
    ) -> bool {
        let (depth, directories) = (rename.to.depth(), top.totals.checked().directories as usize);
        if depth <= rename.from.depth() || depth + directories - 1 <= MAX_SPLIT_DEPTH {
            return false;
        }
        vote.say(Fact::Work(VISIT_WORK * directories));
        depth + self.layout.height(top.row.id) > MAX_SPLIT_DEPTH
    }
}

/// Decides a rename whose source is split, and whose holders have all voted.
pub fn judge<'a>(
    at: Moment,
    rename: &Rename<'_>,
    moved: &Move,
    evidence: &'a Evidence<'a>,
) -> Result<SplitMove<'a>, Halt> {
    if evidence.home(rename.to).is_err() {
        return Err(Redirect::NeedsHolders.into());
    }
    let rows = evidence.or_payload(evidence.rows).filter(|_| changes_home(rename));
    // No waiting helps. Between volumes this is the `EXDEV` on which tools such as `mv` copy instead.
    if evidence.is_too_deep {
        let is_undelete = rename.from.volume().is_some_and(|it| it.starts_with(TRASH));
        let is_exdev = rename.crosses_volumes() && !is_undelete || format_6::governs(at);
        return Err(if is_exdev { Error::CrossVolume } else { Error::Invalid }.into());
    }
    if changes_home(rename) && rows.is_none() {
        return Err(Redirect::TableFull.into());
    }
    let ancestors = evidence.ancestors.as_ref().ok_or(Redirect::NeedsSplit)?;
    require(ancestors.ids.len() == rename.to.parent().depth())?;
    if rename.crosses_volumes() {
        let is_trash = rename.to.volume().is_some_and(|it| it.starts_with(TRASH));
        check_table(ancestors, is_trash && !format_4::governs(at), evidence)?;
    }
    check_room(&ancestors.ids[rename.common_depth()..], rename, moved.growth, evidence)?;
    if evidence.would_grow_when_stopped {
        return Err(Error::NoSpace.into());
    }
    Ok(SplitMove { ancestors: &ancestors.ids, rows })
}

/// The usage arrives in many partitions, so nobody's escrow can pay for it, and the home partition
/// must grant it all. The target's owner first gives up what it reserved in advance, which might be
/// just the room that is needed.
fn check_room(
    growing: &[EntryId],
    rename: &Rename<'_>,
    growth: Usage,
    evidence: &Evidence<'_>,
) -> Result<(), Halt> {
    if growing.is_empty() || growth == Usage::ZERO {
        return Ok(());
    }
    if matches!(evidence.room, Some(Room::Reserved(room)) if room != Usage::ZERO) {
        let owner = evidence.entry(End::Target)?.owner;
        return Err(Halt::Ask(owner, Question::Reserve(Usage::ZERO)));
    }
    let shortfall = |&directory| Shortfall { directory, lacking: growth, wish: Usage::ZERO };
    evidence.check_grant(rename.to, growing.iter().map(shortfall).collect())
}

/// Checks that the target's volume can take the directory. Merges soon make room in a full table.
///
/// Nothing merges the table of a trash, and nobody reads it whole, so only memory bounds its size. Its
/// holders must still fit in a transaction.
fn check_table(ancestors: &Ancestors, is_trash: bool, evidence: &Evidence<'_>) -> Result<(), Halt> {
    let Ancestors { size, most_holders, .. } = ancestors;
    let added = evidence.split(End::Source).map(|split| split.size).unwrap_or_default();
    let is_small = size.directories + added.directories <= MAX_SPLIT_DIRECTORIES
        && size.ranges + added.ranges <= MAX_RANGES;
    let fits = (is_trash || is_small) && *most_holders <= MAX_HOLDERS_AFTER_RENAME;
    if fits { Ok(()) } else { Err(Redirect::TableFull.into()) }
}

impl Namespace {
    /// Applies this participant's share. Whatever was at the target has been removed. `adopted` has
    /// the rows of which it becomes the home.
    pub(super) fn move_split_directory(
        &mut self,
        effect: &RenameEffect<'_>,
        &SplitMove { ancestors, .. }: &SplitMove<'_>,
        adopted: Option<Vec<Row>>,
        actions: &mut Actions,
    ) {
        let RenameEffect { rename, moved, target_owner, .. } = effect;
        let record = &self.with_omitted_details(&moved.source.record, moved, rename.from);
        let id = EntryId(record.id);
        let old_parent = self.layout.get(id).map(|split| split.row.parent);
        let is_new_home = self.partition == partition_of(rename.to.as_str());
        if old_parent.is_none() && !is_new_home && self.partition != *target_owner {
            return;
        }
        let parent = self.add_placeholders(rename.to.parent(), ancestors);
        let old_entry_weight = if old_parent.is_some() {
            self.forget_counts(id, actions);
            self.move_own_part(rename, id)
        } else {
            self.add_placeholder(parent, rename.to.name(), id);
            Usage::ZERO
        };
        self.set_split_entry(id, (self.partition == *target_owner).then_some(record));
        self.shift_shares_to_target(effect, old_entry_weight);
        match adopted {
            Some(rows) => self.adopt_rows(rows),
            None if !is_new_home && self.has_ledger(id) => self.give_up_rows(id),
            None => {}
        }
        self.prune([id].into_iter().chain(old_parent));
    }

    /// Moves the directory in the store and the layout. Returns what its entry weighed here.
    fn move_own_part(&mut self, rename: &Rename<'_>, id: EntryId) -> Usage {
        let (from, to) = (self.known_place(rename.from), self.known_place(rename.to));
        self.layout.rename(id, self.store.directory(to.parent).id(), to.name);
        self.store.rename(&from, &to, self.common_ancestor(rename, &from, &to));
        from.occupant.expect("the directory is known").record.weight()
    }

    /// Leaves this partition's escrow as it was in every directory above the target. What their
    /// shares gain, over all participants, is exactly what the home partition granted.
    fn shift_shares_to_target(&mut self, effect: &RenameEffect<'_>, old_entry_weight: Usage) {
        let RenameEffect { rename, moved, target_owner, .. } = effect;
        let place = self.known_place(rename.to);
        let arrived = place.occupant.as_ref().expect("the directory has moved here");
        let is_owner = self.partition == *target_owner;
        let replaced = moved.replaced.as_ref().filter(|_| is_owner);
        let freed = replaced.map_or(Usage::ZERO, |replaced| replaced.record.weight());
        let common = self.ancestor_at(rename.common_depth(), rename.to, &place);
        self.shift_shares(place.parent, common, freed, arrived.weight);
        self.shift_shares(common, DirectoryId::ROOT, old_entry_weight, arrived.record.weight());
    }

    /// Becomes the home of these directories. The first is known here already.
    fn adopt_rows(&mut self, rows: Vec<Row>) {
        let mut directories = self.directories_of(rows.iter().map(|row| row.id));
        self.layout.begin_batch();
        for row in rows {
            if self.layout.get(row.id).is_some() {
                self.layout.set_ranges(row.id, row.ranges);
                self.layout.set_ledger(row.id, row.ledger);
            } else {
                let directory = self.store_placeholder(directories[&row.parent], &row.name, row.id);
                directories.insert(row.id, directory);
                self.layout.insert(row);
            }
        }
        self.layout.end_batch();
    }

    /// Ceases to be the home of `top` and the directories below it, and keeps only its own ranges.
    fn give_up_rows(&mut self, top: EntryId) {
        let all: Vec<_> = self.layout.below(top).map(|split| split.row.id).chain([top]).collect();
        self.layout.begin_batch();
        for &id in &all {
            self.layout.set_ranges(id, self.layout[id].row.ranges.known_to(self.partition));
            self.layout.set_ledger(id, None);
        }
        self.layout.end_batch();
        self.prune(all);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::namespace::transaction::votes::TableSize;

    #[test]
    fn a_trash_is_limited_only_in_its_holders() {
        let fits = |is_trash, most_holders| {
            let size = TableSize { directories: MAX_SPLIT_DIRECTORIES + 1, ranges: MAX_RANGES + 1 };
            let ancestors = Ancestors { ids: Vec::new(), size, most_holders };
            check_table(&ancestors, is_trash, &Evidence::default()).is_ok()
        };
        assert!(fits(true, MAX_HOLDERS_AFTER_RENAME));
        assert!(!fits(true, MAX_HOLDERS_AFTER_RENAME + 1));
        assert!(!fits(false, 2));
    }
}
