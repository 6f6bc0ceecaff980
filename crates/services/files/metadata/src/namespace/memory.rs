//! Charges each volume's memory to its home partition, wherever the volume's parts are.
//!
//! A shard that is filling up stops its largest [accounts](gridlog_machine::parts::Costs::account_of) first. A volume
//! that is spread would otherwise pass for many small ones.

use std::ops::ControlFlow;

use gridlog_machine::{PartitionId, StateMachine};

use super::Namespace;
use crate::api::{Op, ROOT_PARTITION, decode_command, partition_of};
use crate::store::{DirectoryId, EntryId, Packed};

/// A split directory takes about as much memory as this many entries.
const ENTRIES_PER_SPLIT_DIRECTORY: u64 = 10;

/// The home of the volume that `command` can make larger. The catalogue pays for itself.
pub fn account_of(here: PartitionId, command: &[u8]) -> PartitionId {
    match decode_command(command) {
        // These did not decode in format 4, and add nothing but to a trash, which is at its home.
        Ok((op, _)) if op.needs_format_5() => here,
        Ok((op, _)) if here != ROOT_PARTITION => {
            partition_of(op.destination().unwrap_or(op.path()))
        }
        _ => here,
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
