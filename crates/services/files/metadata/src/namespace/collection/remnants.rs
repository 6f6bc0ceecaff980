//! What a reader of a backup needs to know of a partition, and no query shows.

use std::ops::ControlFlow::{self, Continue};

use super::queue::dead_file;
use crate::hidden::{DEAD, TRASH, queue_of};
use crate::namespace::Namespace;
use crate::store::{DirectoryId, Packed};

impl Namespace {
    /// The deleted entries of a volume that this partition still has: all that is in the trash at any depth, the
    /// subtrees that are being freed, and the dead files. An ID may be given more than once.
    pub fn deleted_ids(&self, volume: &str) -> Vec<u64> {
        let (mut ids, mut waiting, queue) = (Vec::new(), Vec::new(), queue_of(volume));
        let holds_deleted =
            |top: &str| (top.starts_with(TRASH) || top.starts_with(DEAD)) && queue_of(top) == queue;
        let entries_of = |directory| &self.store.directory(directory).entries;
        let _: ControlFlow<()> = entries_of(DirectoryId::ROOT).scan_from(b"", |name, value| {
            let is_wanted = str::from_utf8(name).is_ok_and(holds_deleted);
            waiting.extend(Packed(value).contents().filter(|_| is_wanted));
            Continue(())
        });
        while let Some(directory) = waiting.pop() {
            let _: ControlFlow<()> = entries_of(directory).scan_from(b"", |_, value| {
                ids.push(Packed(value).unpack().id);
                waiting.extend(Packed(value).contents());
                Continue(())
            });
        }
        // The row of an overwrite has the ID of a file that may be alive.
        self.scan_queue::<()>(volume, [0; 2], |[_, id], row| {
            ids.extend(Some(id).filter(|_| !dead_file(row, 0).is_overwrite));
            Continue(())
        });
        ids
    }

    /// This partition's files, of any volume, whose leases live at `log_ms`.
    pub fn leased_ids(&self, log_ms: u64) -> impl Iterator<Item = u64> {
        self.store.leased_ids(log_ms)
    }
}
