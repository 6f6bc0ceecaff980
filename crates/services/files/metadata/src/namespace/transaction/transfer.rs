//! Range transfers, which move some neighbouring names of a split directory to another partition.
//!
//! The entries travel in the source's vote, with everything below them. Of a split child only the
//! entry moves. The source removes them, the destination inserts them and the home partition
//! updates the routing table, all at the commit point. The lock covers the whole range, so a name
//! that is created meanwhile is not left behind.
//!
//! The log must pace a transfer that adds more than a few kilobytes. The source's first vote is then
//! only a claim, and the entries follow as a [payload](gridlog_machine::Payload).

use gridlog_machine::{Growth, Moment, PartitionId, Transaction};

use super::directory_wide::row_bytes;
use super::rename::{ENTRY_BYTES, is_paced};
use super::votes::{Evidence, Fact, Statement};
use super::{Effect, Halt};
use crate::api::{
    Error, MAX_HOLDERS, MAX_RANGES, MAX_RANGES_PER_DIRECTORY, MAX_TRANSFER_BYTES, Redirect,
};
use crate::layout::SplitDirectory;
use crate::namespace::Namespace;
use crate::namespace::command::Refusal;
use crate::path::Path;
use crate::store::{Directory, DirectoryId, EntryId, ExportSize, Names, Subtrees, Usage};

/// About what a file takes beside its encoding.
const FILE_BYTES: u64 = 32;

pub struct Transfer<'a> {
    pub directory: Path<'a>,
    pub start: &'a str,
    pub end: Option<&'a str>,
    pub to: PartitionId,
    /// See [`Options::makes_room`](crate::api::Options::makes_room).
    pub makes_room: bool,
}

pub struct TransferEffect<'a> {
    transfer: &'a Transfer<'a>,
    from: PartitionId,
    /// The directory and those above it, from the volume down.
    ids: &'a [EntryId],
    subtrees: &'a [u8],
    moved_at: u64,
}

impl Transfer<'_> {
    pub fn names(&self) -> Names<'_> {
        Names::range(self.start, self.end)
    }

    /// About how much memory the destination gains, if it has no placeholder for the directory yet.
    fn growth_bytes(&self, size: &ExportSize) -> u64 {
        let rows = size.split_children.iter().map(String::as_str).chain(self.directory.names());
        let entries = FILE_BYTES * size.entries + ENTRY_BYTES * size.directories;
        size.bytes as u64 + entries + rows.map(row_bytes).sum::<u64>()
    }
}

impl Namespace {
    pub(super) fn state_transfer(
        &self,
        at: Moment,
        transfer: &Transfer<'_>,
        transaction: &Transaction<'_>,
        vote: &mut Statement,
    ) {
        let &Transfer { directory: path, start, end, to, .. } = transfer;
        let Some(split) = self.layout.find(path) else { return };
        let Some(owner) = split.row.ranges.owner_of_all(start, end) else { return };
        let is_source = owner == self.partition && owner != to;
        let mut size = is_source.then(|| self.measure_range(transfer)).flatten();
        let growth_bytes = size.as_ref().map_or(0, |it| transfer.growth_bytes(it));
        if let Some(large) = size.take_if(|_| is_paced(at, growth_bytes)) {
            vote.say(Fact::Claim { growth_bytes });
            vote.say(Fact::Work(large.bytes));
        }
        if is_source && let moved_at @ 1.. = self.store.moved_at(self.known_directory(path)) {
            vote.say(Fact::MovedAt(moved_at));
        }
        if split.row.ledger.is_some() {
            vote.say(Fact::RangeOwner(self.check_table(split, transfer).map(|()| owner)));
            self.state_ancestors(path, path, transaction, vote);
        }
        if let Some(exported) = size.and_then(|_| self.export_range(transfer)) {
            vote.say(Fact::Subtrees(&exported));
        }
    }

    /// The vote that follows a claim. The lock has kept the range as it was.
    pub(super) fn payload_of_range(&self, transfer: &Transfer<'_>) -> Option<Statement> {
        let ranges = &self.layout.find(transfer.directory)?.row.ranges;
        ranges.owner_of_all(transfer.start, transfer.end).filter(|&it| it == self.partition)?;
        let (exported, mut vote) = (self.export_range(transfer)?, Statement::default());
        vote.say(Fact::Payload { growth_bytes: 0, reader: Some(transfer.to) });
        vote.say(Fact::Subtrees(&exported));
        Some(vote)
    }

    /// `None` if the range is too large. This partition must own it.
    fn export_range(&self, transfer: &Transfer<'_>) -> Option<Vec<u8>> {
        let directory = self.known_directory(transfer.directory);
        let is_split = |child: &Directory| self.layout.of(child).is_some();
        self.store.export_subtrees(directory, transfer.names(), MAX_TRANSFER_BYTES, is_split)
    }

    fn measure_range(&self, transfer: &Transfer<'_>) -> Option<ExportSize> {
        let directory = self.known_directory(transfer.directory);
        let is_split = |child: &Directory| self.layout.of(child).is_some();
        self.store.measure_subtrees(directory, transfer.names(), MAX_TRANSFER_BYTES, is_split)
    }

    /// A full table still allows the transfers that do not make it larger. Transfers that are
    /// undecided are not counted, so the table may pass its limits by a few.
    fn check_table(&self, split: &SplitDirectory, transfer: &Transfer<'_>) -> Result<(), Refusal> {
        let volume = &self.layout.upwards(split.row.id).last().unwrap_or(split).totals;
        let ranges = split.row.ranges.with(transfer.start, transfer.end, Some(transfer.to)).len();
        let has_too_many_ranges = ranges > split.row.ranges.len()
            && (ranges > MAX_RANGES_PER_DIRECTORY || volume.ranges() >= MAX_RANGES);
        let has_too_many_holders =
            !volume.is_held_by(transfer.to) && volume.holders().len() >= MAX_HOLDERS;
        let is_full = has_too_many_ranges || has_too_many_holders;
        if is_full { Err(Redirect::TableFull.into()) } else { Ok(()) }
    }
}

pub fn judge<'a>(
    transfer: &'a Transfer<'a>,
    evidence: &'a Evidence<'a>,
) -> Result<Effect<'a>, Halt> {
    let from = evidence.range_owner.ok_or(Redirect::Misrouted)??;
    if from == transfer.to {
        return Ok(Effect::None);
    }
    if !evidence.includes(from) || !evidence.includes(transfer.to) {
        return Err(Redirect::Misrouted.into());
    }
    let subtrees = evidence.or_payload(evidence.subtrees).ok_or(Redirect::TooLarge)?;
    let is_stopped = |partition| evidence.growth(partition) != Growth::Allowed;
    if is_stopped(transfer.to) && !(transfer.makes_room && is_stopped(from)) {
        return Err(Error::NoSpace.into());
    }
    let ids = &evidence.ancestors.as_ref().ok_or(Error::Invalid)?.ids;
    evidence.check_payload()?;
    Ok(Effect::Transfer(TransferEffect {
        transfer,
        from,
        ids,
        subtrees,
        moved_at: evidence.moved_at,
    }))
}

impl Namespace {
    pub(super) fn apply_transfer(&mut self, effect: &TransferEffect<'_>) -> Result<(), Error> {
        let &TransferEffect { transfer, from, ids, subtrees, moved_at } = effect;
        let arriving = self.check_can_transfer(transfer, from, ids, subtrees)?;
        let id = *ids.last().expect("it has been checked");
        if let Some(subtrees) = arriving {
            self.receive_range(transfer, ids, &subtrees);
            self.note_move(transfer.directory, moved_at);
        } else if self.partition == from {
            self.send_range(transfer, id);
        }
        let Some(split) = self.layout.get(id) else { return Ok(()) };
        let knows_owner = self.partition == transfer.to || split.row.ledger.is_some();
        let owner = knows_owner.then_some(transfer.to);
        self.layout.set_ranges(id, split.row.ranges.with(transfer.start, transfer.end, owner));
        if self.partition == from {
            self.prune([id]);
        }
        Ok(())
    }

    fn receive_range(&mut self, transfer: &Transfer<'_>, ids: &[EntryId], subtrees: &Subtrees<'_>) {
        let directory = self.add_placeholders(transfer.directory, ids);
        self.shift_shares(directory, DirectoryId::ROOT, Usage::ZERO, subtrees.weight());
        self.store.insert_subtrees(directory, subtrees);
        for &(name, ref record) in subtrees.split_children() {
            let id = EntryId(record.id);
            self.add_placeholder(self.known_directory(transfer.directory), name, id);
            self.set_split_entry(id, Some(record));
        }
    }

    fn send_range(&mut self, transfer: &Transfer<'_>, id: EntryId) {
        let directory = self.known_directory(transfer.directory);
        let used = self.store.directory(directory).used;
        let is_split = |child: &Directory| self.layout.of(child).is_some();
        let names = self.store.remove_subtrees(directory, transfer.names(), is_split);
        let children = Vec::from_iter(names.iter().map(|name| self.layout[id].children[name]));
        children.iter().for_each(|&child| self.set_split_entry(child, None));
        self.prune(children);
        let directory = self.known_directory(transfer.directory);
        let lost = used - self.store.directory(directory).used;
        self.shift_shares(directory, DirectoryId::ROOT, lost, Usage::ZERO);
    }
}
