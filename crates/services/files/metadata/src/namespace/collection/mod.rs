//! Collection: a volume keeps each file that has gone for good in a queue, until a store has erased its
//! contents and forgets it.
//!
//! Every holder of the volume has a [`queue`] of its own, so a delete needs no other partition, and a
//! range transfer moves no dead file. The home partition lists these *sources*.
//!
//! **Invariant: a file is queued by the step that frees its record, and by no other.** A rename, a
//! transfer and a move to the trash free none.
//!
//! **Invariant: every partition that holds a part of the volume or its trash has a queue, and every
//! partition that has a queue is the home or a source.** All of them take part in `collect_set`. A partition
//! becomes a holder only in a transaction with the home, which then lists it. One that has nothing left
//! *retires*: it drops its queue, and tells the home.

mod floor;
mod queue;
mod remnants;
mod restoring;

use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};

use gridlog_machine::{Actions, Moment, PartitionId, Position, codec};
use serde::{Deserialize, Serialize};

pub use self::queue::overwrites;
use super::{Namespace, format_4, format_6};
use crate::api::{Collection, Kind, MAX_NUMBER, ROOT_PARTITION, partition_of, volume_of};
use crate::hidden::{queue_of, trash_of};
use crate::path::Path;
use crate::store::{DirectoryId, Record};

/// The ID of every queue. No entry has it.
pub const QUEUE_ID: u64 = MAX_NUMBER;
/// Begins the name of a source's note in the home's queue. The note's ID is the position at which the
/// source last became a holder.
const SOURCE: &str = "!";
/// Begins a [`Retired`]. No other message does.
const TAG: u8 = 0x7e;

/// From a source to the home: it had nothing left of the volume at this position.
#[derive(Serialize, Deserialize)]
struct Retired<'a> {
    volume: &'a str,
    at: Position,
}

fn note_path(volume: &str, source: PartitionId) -> String {
    format!("{}/{SOURCE}{:05}", queue_of(volume), source.0)
}

impl Namespace {
    /// What the volume of `path` collects, if this partition has a queue for it.
    #[inline]
    pub(super) fn collection_of(&self, path: &str) -> Option<Collection> {
        if self.disposal.collecting.is_empty() {
            return None;
        }
        self.disposal.checked().collecting.get(volume_of(path)).copied()
    }

    /// This partition's share of a `collect_set`.
    pub(super) fn set_collection(
        &mut self,
        at: Moment,
        volume: &str,
        collection: Option<Collection>,
        actions: &mut Actions,
    ) {
        let Some(collection) = collection else {
            if !format_4::governs(at) {
                self.disown_dead_directories(volume);
            }
            if !format_6::governs(at) {
                self.keep_floor(volume);
            }
            return self.close_queue(volume, actions);
        };
        self.drop_kept_floor(volume, actions);
        self.open_queue(at, volume, collection.replacing(self.collection_of(volume), at.format));
        if self.partition == partition_of(volume) {
            let holders = self.holders_with_trash(volume);
            holders.into_iter().for_each(|holder| self.add_source(at, volume, holder));
        }
    }

    /// It does nothing in a partition that has neither a queue nor a part of the volume.
    pub(super) fn open_queue(&mut self, at: Moment, volume: &str, collection: Collection) {
        if self.holds_part_of(volume) || self.collection_of(volume).is_some() {
            let ctime_ms = self.floor_of(volume).map_or(0, |old| old.settle(at, collection));
            self.disposal.edit().collecting.insert(volume.into(), collection);
            let record = Record { ctime_ms, ..Record::blank(Kind::Directory, QUEUE_ID) };
            self.set_entry(Path::of_stored(&queue_of(volume)), Some(&record));
        }
    }

    pub(super) fn close_queue(&mut self, volume: &str, actions: &mut Actions) {
        self.disposal.edit().collecting.remove(volume);
        self.discard(Path::of_stored(&queue_of(volume)), actions);
    }

    /// Whether the volume collects, and a file that has been deleted from it has yet to be collected here.
    pub(super) fn owes_files(&self, volume: &str) -> bool {
        let trash = || self.store.resolve(Path::of_stored(&trash_of(volume)));
        self.collection_of(volume).is_some()
            && (self.has_dead_files(volume)
                || !self.dead_directories_of(volume).is_empty()
                || trash().is_ok_and(|it| !self.store.directory(it).entries.is_empty()))
    }

    /// Whether a file of the volume, or of its trash, may be here.
    pub(super) fn holds_part_of(&self, volume: &str) -> bool {
        let has = |name: &str| self.store.get(DirectoryId::ROOT, name).is_some();
        self.partition != ROOT_PARTITION && (has(volume) || has(&trash_of(volume)[1..]))
    }

    /// The holders of a volume and of its trash. Only the home partition knows them all.
    pub(super) fn holders_with_trash(&self, volume: &str) -> BTreeSet<PartitionId> {
        let paths = [format!("/{volume}"), trash_of(volume)];
        let split = paths.iter().filter_map(|path| self.layout.find(Path::of_stored(path)));
        split.flat_map(|split| split.totals.holders()).collect()
    }

    pub(super) fn add_source(&mut self, at: Moment, volume: &str, source: PartitionId) {
        if source != self.partition {
            let note = Record::blank(Kind::File, at.commit.0);
            self.set_entry(Path::of_stored(&note_path(volume, source)), Some(&note));
        }
    }

    /// The other partitions that may have a queue for the volume, in order. Only its home knows any.
    pub(super) fn sources_of(&self, volume: &str) -> Vec<PartitionId> {
        let Some(queue) = self.queue_for(volume) else { return Vec::new() };
        let mut sources = Vec::new();
        _ = self.store.directory(queue).entries.scan_from(b"", |name, _| {
            let source = || str::from_utf8(name).ok()?.strip_prefix(SOURCE)?.parse().ok();
            let Some(source) = source() else { return Break(()) };
            sources.push(PartitionId(source));
            Continue(())
        });
        sources
    }

    /// Drops each queue that is empty, and to which nothing here can add.
    pub(super) fn retire_queues(&mut self, at: Moment, actions: &mut Actions) {
        let will_gain = |volume: &str| {
            self.holds_part_of(volume) || !self.dead_directories_of(volume).is_empty()
        };
        let volumes = self.disposal.collecting.keys();
        let finished = volumes.filter(|it| !will_gain(it) && !self.has_dead_files(it));
        for volume in &Vec::from_iter(finished.cloned()) {
            self.close_queue(volume, actions);
            let message = codec::encode(&(TAG, Retired { volume, at: at.commit }));
            actions.send(&[partition_of(volume)], message);
        }
    }

    /// Returns false for any other message. A late one must not drop a source that is a holder again.
    pub(super) fn on_retired(&mut self, source: PartitionId, message: &[u8]) -> bool {
        let Some(Ok(Retired { volume, at })) = message.strip_prefix(&[TAG]).map(codec::decode)
        else {
            return false;
        };
        let path = note_path(volume, source);
        if self.hidden_record(&path).is_some_and(|note| note.id <= at.0) {
            self.set_entry(Path::of_stored(&path), None);
        }
        true
    }
}
