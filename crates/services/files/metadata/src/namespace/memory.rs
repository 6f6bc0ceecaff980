//! Charges each volume's memory to its home partition, wherever the volume's parts are.
//!
//! A shard that is filling up stops its largest [accounts](gridlog_machine::parts::Costs::account_of) first. A volume
//! that is spread would otherwise pass for many small ones.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use gridlog_machine::{LogFormat, PartitionId, StateMachine};

use super::Namespace;
use crate::api::{Op, ROOT_PARTITION, decode_command, is_about_young_rows, partition_of};
use crate::hidden::queue_of;
use crate::store::{DirectoryId, EntryId, Packed};

/// A split directory takes about as much memory as this many entries.
const ENTRIES_PER_SPLIT_DIRECTORY: u64 = 10;

/// The home of the volume that `command` can make larger. The catalogue pays for itself.
pub fn account_of(here: PartitionId, command: &[u8]) -> PartitionId {
    match decode_command(command) {
        // These did not decode in format 4, and add nothing but to a trash, which is at its home.
        Ok((op, _)) if op.needs_format_5() => here,
        // These did not decode in format 5, or in format 6.
        Ok((op, _)) if op.needs_format_6() || op.needs_format_7() => here,
        Ok((op, _)) if here != ROOT_PARTITION => {
            partition_of(op.destination().unwrap_or(op.path()))
        }
        _ => here,
    }
}

/// A revival takes the place of its row, and an administrator sends it to save a file. So it is charged to the
/// catalogue's small account, which stops only once the shard's grace is running out.
pub fn account_in(format: LogFormat, here: PartitionId, command: &[u8]) -> PartitionId {
    let is_revival = || matches!(decode_command(command), Ok((Op::Revive { .. }, _)));
    if format >= LogFormat::V7 && is_about_young_rows(command) && is_revival() {
        ROOT_PARTITION
    } else {
        account_of(here, command)
    }
}

/// An exchange brings an entry into the volume of its source too.
pub fn second_account_of(command: &[u8]) -> Option<PartitionId> {
    let (Op::Exchange { from, .. }, _) = decode_command(command).ok()? else { return None };
    Some(partition_of(from))
}

impl Namespace {
    /// The store keeps one total of bytes. If it has several volumes, that is divided among them by
    /// their numbers of entries.
    pub(super) fn bytes_of_guest_volumes(&self) -> Vec<(PartitionId, u64)> {
        let split = self.layout.children(EntryId::ROOT);
        let guests = split.iter().filter(|&(_, &id)| self.layout[id].row.ledger.is_none());
        let entries = guests.map(|(name, &id)| {
            let below = self.store.directory(self.directory_of(id)).used.names;
            (partition_of(name), below + self.split_weight(id))
        });
        let dead_files = self.disposal.collecting.keys().filter_map(|volume| {
            let (home, rows) =
                (partition_of(volume), self.store.directory(self.queue_for(volume)?));
            (home != self.partition && rows.used.names > 0).then_some((home, rows.used.names))
        });
        let mut shares = Vec::from_iter(entries.chain(dead_files));
        if !shares.is_empty() {
            let (bytes, all) = (u128::from(self.size_bytes()), u128::from(self.total_weight()));
            shares.iter_mut().for_each(|(_, it)| *it = (bytes * u128::from(*it) / all) as u64);
        }
        shares
    }

    /// A dead file's row may be larger than the file was, and no delete is refused. So a volume that
    /// collects reserves the difference for its files, wherever they are: in the tree, in its trash or
    /// waiting for the reaper.
    pub(super) fn bytes_for_dead_rows(&self) -> Vec<(PartitionId, u64)> {
        if self.disposal.collecting.is_empty() {
            return Vec::new();
        }
        let volumes = self.disposal.collecting.keys();
        let mut by_queue =
            BTreeMap::from_iter(volumes.map(|it| (queue_of(it), (partition_of(it), 0))));
        let _ = self.store.directory(DirectoryId::ROOT).entries.scan_from(b"", |name, packed| {
            if let Some(contents) = Packed(packed).contents()
                && let Some((_, entries)) =
                    by_queue.get_mut(&queue_of(&String::from_utf8_lossy(name)))
            {
                *entries += self.store.directory(contents).used.names;
            }
            ControlFlow::<()>::Continue(())
        });
        let all: u64 = by_queue.values().map(|&(_, entries)| entries).sum();
        let bytes = u128::from(self.store.growth_when_dead(all));
        let share = |entries| (bytes * u128::from(entries) / u128::from(all.max(1))) as u64;
        by_queue.into_values().map(|(home, entries)| (home, share(entries))).collect()
    }

    fn split_weight(&self, id: EntryId) -> u64 {
        ENTRIES_PER_SPLIT_DIRECTORY * u64::from(self.layout[id].totals.checked().directories)
    }

    fn total_weight(&self) -> u64 {
        let split = self.layout.children(EntryId::ROOT).values();
        let mut total: u64 = split.map(|&id| self.split_weight(id)).sum();
        let _ = self.store.directory(DirectoryId::ROOT).entries.scan_from(b"", |_, packed| {
            total += Packed(packed).contents().map_or(0, |it| self.store.directory(it).used.names);
            ControlFlow::<()>::Continue(())
        });
        total
    }
}
