//! The floor on the age of dead files, and the rows below it, which can still be revived.
//!
//! A row is *due* once it is as old as its volume's floor, and *young* until then. Collectors hear only of due
//! rows, and only young ones can be revived.
//!
//! **Invariant: a row that has been due stays due.** A collector may hold its page. So when the floor changes, the
//! queue's own record notes in `ctime_ms` the log time before which all was due. No later row counts as older than that.
//!
//! **Invariant: only a `collect_set` that names a floor changes it.** While collection is off, the home partition
//! keeps it in an empty hidden directory, which goes with the volume.

use std::ops::ControlFlow::{Break, Continue};

use gridlog_machine::{Actions, Moment, POSITIONS_PER_GENERATION};

use super::QUEUE_ID;
use super::queue::{RowName, dead_file};
use crate::api::{
    Collection, DeadRow, FULL_PAGE_BYTES, Kind, MAX_PAGE_ENTRIES, Op, Redirect, Remains,
};
use crate::api::{partition_of, volume_of};
use crate::hidden::{queue_of, trash_of};
use crate::namespace::{Namespace, format_6};
use crate::path::Path;
use crate::store::{DirectoryId, Packed, Record, Usage};

#[derive(Clone, Copy)]
pub(super) struct Floor {
    age_ms: u64,
    /// What was queued before this log time is due, whatever its age.
    settled_ms: u64,
}

impl Floor {
    /// The log time from which a row is due.
    pub fn due_ms(self, row: Packed<'_>) -> u64 {
        match row.unpack().ctime_ms {
            queued_ms if queued_ms < self.settled_ms || self.age_ms == 0 => 0,
            queued_ms => queued_ms + self.age_ms,
        }
    }

    /// The `settled_ms` of the floor that takes this one's place.
    pub fn settle(self, at: Moment, next: Collection) -> u64 {
        let youngest_ms =
            if format_6::governs(at) { at.log_ms } else { at.log_ms.max(self.settled_ms) };
        match next.floor_s() {
            0 if format_6::governs(at) => 0,
            0 => self.settled_ms,
            _ => self.settled_ms.max((youngest_ms + 1).saturating_sub(self.age_ms)),
        }
    }
}

fn path_of_kept_floor(volume: &str) -> String {
    queue_of(volume) + "-off"
}

fn path_of_row(volume: &str, row: DeadRow) -> String {
    [&queue_of(volume), "/", RowName::of([row.position, row.id]).as_str()].concat()
}

impl Namespace {
    /// `None` if this partition has no queue for the volume.
    pub(super) fn floor_of(&self, volume: &str) -> Option<Floor> {
        let age_ms = 1000 * u64::from(self.collection_of(volume)?.floor_s());
        Some(Floor { age_ms, settled_ms: self.hidden_record(&queue_of(volume))?.ctime_ms })
    }

    /// The moment at which a file that dies now joins `queue`. It is a millisecond late if a floor has just been raised from 0.
    pub(super) fn moment_of_death(&self, at: Moment, queue: DirectoryId) -> Moment {
        if format_6::governs(at) {
            return at;
        }
        let settled_ms = self.store.entry_of(queue).map_or(0, |it| it.unpack().ctime_ms);
        Moment { log_ms: at.log_ms.max(settled_ms), ..at }
    }

    /// What the volume collected under its floor, if collection is off. Only its home knows.
    pub(in crate::namespace) fn kept_floor(&self, volume: &str) -> Option<Collection> {
        let Record { mode, owner, .. } = self.hidden_record(&path_of_kept_floor(volume))?;
        Some(Collection::WithFloor { has_overwrites: mode != 0, floor_s: owner })
    }

    /// Call it before the volume's queue is closed.
    pub(in crate::namespace) fn keep_floor(&mut self, volume: &str) {
        if let Some(Collection::WithFloor { has_overwrites, floor_s }) = self.collection_of(volume)
            && partition_of(volume) == self.partition
        {
            let (mode, owner) = (has_overwrites.into(), floor_s);
            let record = Record { mode, owner, ..Record::blank(Kind::Directory, QUEUE_ID) };
            self.set_entry(Path::of_stored(&path_of_kept_floor(volume)), Some(&record));
        }
    }

    pub(in crate::namespace) fn drop_kept_floor(&mut self, volume: &str, actions: &mut Actions) {
        self.discard(Path::of_stored(&path_of_kept_floor(volume)), actions);
    }

    /// The log time until which an [`Op::Revive`] may commit, if this partition has the row that it describes.
    ///
    /// A restore makes rows young again whose contents the old site has erased, so those of an earlier generation
    /// never count.
    pub(in crate::namespace) fn revivable_until_ms(&self, at: Moment, op: Op<'_>) -> Option<u64> {
        let Op::Revive { path, row, fields, if_version } = op else { return None };
        let (volume, queue) = (volume_of(path), self.queue_for(volume_of(path))?);
        let stored = self.store.get(queue, RowName::of([row.position, row.id]).as_str())?;
        let (file, generation) =
            (dead_file(stored, at.log_ms), |it: u64| it / POSITIONS_PER_GENERATION);
        let is_meant = row.queue == self.partition
            && file.is_overwrite == if_version.is_some()
            && fields.data == Some(&file.details.data)
            && generation(row.position) == generation(at.position.0);
        self.floor_of(volume).filter(|_| is_meant).map(|floor| floor.due_ms(stored))
    }

    /// The share of a revival that falls to the row's partition.
    pub(in crate::namespace) fn consume_row(&mut self, volume: &str, row: DeadRow) {
        let path = &path_of_row(volume, row);
        if row.queue == self.partition && self.hidden_record(path).is_some() {
            self.set_entry(Path::of_stored(path), None);
        }
    }

    pub(in crate::namespace) fn remains(
        &self,
        log_ms: u64,
        volume: &str,
        from: DeadRow,
        limit: u32,
    ) -> Result<Remains, Redirect> {
        if from.queue != self.partition {
            return Err(Redirect::Misrouted);
        }
        let (trash, floor) = (&trash_of(volume), self.floor_of(volume));
        let used_in = |path: &str| {
            let directory = self.store.resolve(Path::of_stored(path));
            directory.map_or(Usage::ZERO, |it| self.store.directory(it).used)
        };
        let oldest = self.scan_queue(volume, [0; 2], |_, row| Break(dead_file(row, log_ms).age_ms));
        let (mut young, mut rows, mut bytes) = (Vec::new(), 0, 0);
        let next = self.scan_queue(volume, [from.position, from.id], |[position, id], stored| {
            let row = DeadRow { position, id, ..from };
            if rows == limit.min(MAX_PAGE_ENTRIES) || bytes >= FULL_PAGE_BYTES {
                return Break(row);
            }
            (rows, bytes) = (rows + 1, bytes + stored.0.len());
            if floor.is_some_and(|it| log_ms < it.due_ms(stored)) {
                young.push((row, dead_file(stored, log_ms)));
            }
            Continue(())
        });
        Ok(Remains {
            collection: self.collection_of(volume).or_else(|| self.kept_floor(volume)),
            dead_files: used_in(&queue_of(volume)).names - self.sources_of(volume).len() as u64,
            oldest_dead_age_ms: oldest.unwrap_or_default(),
            trash_records: used_in(trash).names,
            trash_bytes: used_in(trash).bytes,
            oldest_trash_age_ms: self
                .oldest_note(trash)
                .map_or(0, |it| log_ms.saturating_sub(it.mtime_ms)),
            young,
            next,
        })
    }
}
