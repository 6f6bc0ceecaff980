//! A volume's trash, which keeps what is deleted or replaced for a while.
//!
//! The trash is a [hidden](crate::hidden) volume with the same home partition. So a delete and an
//! undelete are renames between volumes, which keep quotas exact and cost the same for any subtree. It is
//! a split directory with one range, which the home owns, so that it can take a split directory too.
//!
//! ```text
//! the trash's own record   mtime_ms: how long it keeps    ctime_ms: what is older has expired for good
//! e{id}                    the entry, with all that was below it
//! n{id}                    a note: the entry's former path, and when it was deleted
//! q{log time}{id}          nothing but its name, which puts the entries in the order of their expiry
//! ```
//!
//! **Invariant: if a volume keeps a trash, every partition that holds a part of it has its flag set.** All
//! holders take part in `trash_set`. A partition becomes a holder only in a transaction with the home,
//! whose vote tells it. Only a transaction that holds a lock in the volume may clear a flag, since no other is
//! ordered with `trash_set`. A flag that is set in vain sends one delete to the home, which clears it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow::{Break, Continue};

use gridlog_machine::{Actions, Moment, Position, work};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::command::Refusal;
use super::entry::new_record;
use super::{Namespace, format_4};
use crate::api::{
    Answer, Collection, Details, Error, FULL_PAGE_BYTES, Fields, Kind, MAX_NUMBER,
    MAX_PAGE_ENTRIES, Op, Redirect, TrashEntry, TrashPage, partition_of, volume_of,
};
use crate::hidden::{is_hidden, trash_of};
use crate::layout::{Ledger, Ranges, Row};
use crate::path::Path;
use crate::store::{DirectoryId, EntryId, Packed, Record, Usage};

/// What the two records that describe an entry count for in the trash.
pub const NOTES: Usage = Usage { names: 2, bytes: 0 };
/// Tells those records from files, none of which has this version.
pub const NOTE_VERSION: u64 = MAX_NUMBER;
/// What a list is charged for each entry that has expired and has yet to be freed. Its answer does not show those.
const SKIPPED_NOTE_NS: u64 = 100;
/// What a list is charged for the 65 searches of [`Namespace::last_expiry_ms`].
const LAST_EXPIRY_NS: u64 = 65 * SKIPPED_NOTE_NS;
/// A list passes at most this many notes in each of their two orders.
const MOST_SKIPPED_NOTES: u64 = 16_384;

/// What a list looks for: the lowest IDs from `first_id` on, of entries deleted at `since_ms` or later.
#[derive(Clone, Copy)]
struct Wanted {
    first_id: u64,
    since_ms: u64,
    count: usize,
}

/// What a partition keeps about deleted entries, beside its store.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disposal {
    /// The volumes that keep a trash, among those of which this partition holds a part.
    pub with_trash: BTreeSet<String>,
    /// Names the message for the [reaper](super::reaper)'s next step, while it runs.
    pub next_step: Option<Position>,
    /// The volumes for which this partition has a [queue of dead files](super::collection).
    pub collecting: BTreeMap<String, Collection>,
}

impl Disposal {
    pub fn digest(&self) -> u64 {
        let trashes = self.with_trash.iter().map(|it| xxh3_64(it.as_bytes()));
        let queues = self.collecting.iter();
        let seed =
            |it: Collection| 1 + u64::from(it.has_overwrites()) + 2 * u64::from(it.floor_s());
        let queues = queues.map(|(name, &it)| xxh3_64_with_seed(name.as_bytes(), seed(it)));
        trashes.chain(queues).fold(0, u64::wrapping_add)
    }
}

pub fn entry_path(trash: &str, id: u64) -> String {
    path_in(trash, 'e', &[id])
}

/// Every delete needs several of these, and `format!` takes five times as long.
fn path_in(trash: &str, letter: char, numbers: &[u64]) -> String {
    let mut path = String::with_capacity(trash.len() + 2 + 16 * numbers.len());
    path.push_str(trash);
    path.extend(['/', letter]);
    for number in numbers {
        let digit = |at: usize| b"0123456789abcdef"[(number >> (60 - 4 * at)) as usize % 16];
        let digits: [u8; 16] = std::array::from_fn(digit);
        path.push_str(str::from_utf8(&digits).expect("it is ASCII"));
    }
    path
}

/// The ID under which the entry at `path` is filed, if it is at the top of a trash.
pub fn id_in_trash(path: Path<'_>) -> Option<u64> {
    let digits = path.name().strip_prefix('e').filter(|_| path.depth() == 2)?;
    u64::from_str_radix(digits, 16).ok()
}

/// Where an entry is for a moment. A command does not show the ID that will name it.
pub fn arrival_path(trash: &str) -> String {
    [trash, "/arriving"].concat()
}

fn note_name(id: u64) -> String {
    note_path("", id).split_off(1)
}

fn note_path(trash: &str, id: u64) -> String {
    path_in(trash, 'n', &[id])
}

fn queue_path(trash: &str, note: &Record) -> String {
    path_in(trash, 'q', &[note.mtime_ms, note.id])
}

/// The log time at which the entry of this note expires, in the trash that has this record.
fn expiry_ms(trash: &Record, note: &Record) -> u64 {
    if note.mtime_ms < trash.ctime_ms { 0 } else { note.mtime_ms + trash.mtime_ms }
}

/// What was deleted before this log time has expired by `log_ms`, in the trash that has this record.
fn expired_before_ms(trash: &Record, log_ms: u64) -> u64 {
    trash.ctime_ms.max((log_ms + 1).saturating_sub(trash.mtime_ms))
}

/// The path whose entry `op` would put in a trash.
#[inline]
pub fn dropped_by(op: Op<'_>) -> Option<&str> {
    match op.general() {
        Op::Remove { path, .. }
        | Op::RemoveAll { path, is_permanent: false, .. }
        | Op::Move { to: path, replace: true, .. } => Some(path),
        _ => None,
    }
}

impl Namespace {
    /// Whether the volume of `path` keeps a trash, if this partition holds a part of it.
    #[inline]
    pub(super) fn keeps_trash(&self, path: &str) -> bool {
        !self.disposal.with_trash.is_empty()
            && self.disposal.checked().with_trash.contains(volume_of(path))
    }

    /// Whether `op` names an entry of this partition that would go to a trash.
    #[inline]
    pub(super) fn would_trash(&self, op: &Op<'_>) -> bool {
        let is_here = |path| self.locate(path).is_ok_and(|place| place.occupant.is_some());
        !self.disposal.with_trash.is_empty()
            && dropped_by(*op)
                .is_some_and(|path| self.keeps_trash(path) && Path::parse(path).is_ok_and(is_here))
    }

    pub(super) fn note_trash(&mut self, path: &str, is_kept: bool) {
        match is_kept {
            true => self.disposal.edit().with_trash.insert(volume_of(path).into()),
            false => self.disposal.edit().with_trash.remove(volume_of(path)),
        };
    }

    /// Format 4 could leave a holder's flag cleared while its volume kept a trash. So before its first write in
    /// a later format, a partition sets the flag of every volume whose home is elsewhere.
    #[inline]
    pub(super) fn repair_trash_flags(&mut self, at: Moment) {
        if !*self.has_repaired_trash_flags && !format_4::governs(at) {
            self.has_repaired_trash_flags.set(true);
            self.assume_trashes();
        }
    }

    /// A disputed volume is left out, since its holders cannot ask the home.
    #[cold]
    pub(super) fn assume_trashes(&mut self) {
        let is_guest = |name: &&String| {
            !is_hidden(name.as_bytes())
                && partition_of(name) != self.partition
                && !self.is_disputed(Path::of_stored(&format!("/{name}")))
        };
        let volumes = self.layout.children(EntryId::ROOT).keys().filter(is_guest);
        for volume in Vec::from_iter(volumes.cloned()) {
            self.note_trash(&volume, true);
        }
    }

    /// The record at a hidden path.
    pub(super) fn hidden_record(&self, path: &str) -> Option<Record> {
        Some(self.store.locate(Path::of_stored(path)).ok()?.occupant?.record)
    }

    /// The log time at which an entry expires, if it is in this trash.
    pub(super) fn expiry_of(&self, trash: &str, id: u64) -> Option<u64> {
        let note = self.hidden_record(&note_path(trash, id))?;
        Some(expiry_ms(&self.hidden_record(trash)?, &note))
    }

    /// The note of the oldest entry. Its `mtime_ms` is the log time of the delete.
    pub(super) fn oldest_note(&self, trash: &str) -> Option<Record> {
        let directory = self.store.directory(self.store.resolve(Path::of_stored(trash)).ok()?);
        directory.entries.scan_from(b"q", |_, value| Break(Packed(value).unpack())).break_value()
    }

    /// The same, if that entry has expired.
    pub(super) fn first_expired(&self, trash: &str, log_ms: u64) -> Option<Record> {
        let (note, record) = (self.oldest_note(trash)?, self.hidden_record(trash)?);
        (expiry_ms(&record, &note) <= log_ms).then_some(note)
    }

    /// The log time at which the newest entry of a volume's trash expires. Only the home partition has any.
    pub(super) fn last_expiry_ms(&self, volume: &str) -> Option<u64> {
        let trash = &trash_of(volume);
        let directory = self.store.directory(self.store.resolve(Path::of_stored(trash)).ok()?);
        let first_since = |log_ms: u64| {
            let start = format!("q{log_ms:016x}");
            let first = |_: &[u8], value: &[u8]| Break(Packed(value).unpack());
            directory.entries.scan_from(start.as_bytes(), first).break_value()
        };
        // A directory is scanned only forwards, so this finds the time of the last note bit by bit.
        let with_bit =
            |time: u64, bit: u32| first_since(time | 1 << bit).map_or(time, |_| time | 1 << bit);
        let newest = first_since((0..u64::BITS).rev().fold(0, with_bit))?;
        Some(expiry_ms(&self.hidden_record(trash)?, &newest))
    }

    pub(super) fn list_trash(
        &self,
        log_ms: u64,
        volume: Path<'_>,
        after: Option<u64>,
        limit: Option<u32>,
    ) -> Result<Answer, Refusal> {
        self.locate(volume)?.occupant.ok_or(Error::NotFound)?;
        let path = trash_of(volume.name());
        let Some(trash) = self.hidden_record(&path) else {
            return Ok(Answer::Trash(TrashPage::default()));
        };
        let directory = self.known_directory(Path::of_stored(&path));
        let limit = limit.map_or(MAX_PAGE_ENTRIES, |limit| limit.min(MAX_PAGE_ENTRIES)) as usize;
        let mut page = TrashPage { keep_s: trash.mtime_ms / 1000, ..TrashPage::default() };
        work::report(LAST_EXPIRY_NS);
        if self.last_expiry_ms(volume.name()) <= Some(log_ms) {
            return Ok(Answer::Trash(page));
        }
        let since_ms = expired_before_ms(&trash, log_ms);
        let wanted = Wanted { first_id: after.map_or(0, |id| id + 1), since_ms, count: limit + 1 };
        let ids =
            self.ids_in_order(directory, wanted).or_else(|| self.ids_by_age(directory, wanted));
        let mut bytes = 0;
        // The reaper soon frees what is in the way.
        for id in ids.ok_or(Redirect::Busy)? {
            page.more = page.entries.len() == limit || bytes >= FULL_PAGE_BYTES;
            if page.more {
                break;
            }
            let note = self.store.get(directory, &note_name(id)).expect("each entry has its note");
            let entry = self.hidden_record(&entry_path(&path, id));
            let Record { kind, size, .. } = entry.expect("each note has its entry");
            let details: Details = gridlog_machine::codec::decode(note.details())
                .expect("only sound details are stored");
            let path = String::from_utf8_lossy(&details.data).into_owned();
            bytes += path.len();
            page.entries.push(TrashEntry {
                id,
                path,
                kind,
                size,
                deleted_ms: note.unpack().ctime_ms,
            });
        }
        Ok(Answer::Trash(page))
    }

    /// Reads the notes in the order of their IDs, unless too many have expired.
    fn ids_in_order(&self, trash: DirectoryId, wanted: Wanted) -> Option<Vec<u64>> {
        let (start, mut ids, mut skipped) = (note_name(wanted.first_id), Vec::new(), 0);
        _ = self.store.directory(trash).entries.scan_from(start.as_bytes(), |name, value| {
            if name[0] != b'n' || ids.len() == wanted.count || skipped > MOST_SKIPPED_NOTES {
                return Break(());
            }
            match Packed(value).unpack() {
                note if note.mtime_ms < wanted.since_ms => skipped += 1,
                note => ids.push(note.id),
            }
            Continue(())
        });
        work::report(skipped * SKIPPED_NOTE_NS);
        (skipped <= MOST_SKIPPED_NOTES).then_some(ids)
    }

    /// Reads all the entries that have not expired, unless they are too many.
    fn ids_by_age(&self, trash: DirectoryId, wanted: Wanted) -> Option<Vec<u64>> {
        let (start, mut ids) = (format!("q{:016x}", wanted.since_ms), Vec::new());
        let scan = self.store.directory(trash).entries.scan_from(start.as_bytes(), |_, value| {
            ids.push(Packed(value).unpack().id);
            if ids.len() as u64 > MOST_SKIPPED_NOTES { Break(()) } else { Continue(()) }
        });
        work::report(ids.len() as u64 * SKIPPED_NOTE_NS);
        scan.continue_value()?;
        ids.retain(|&id| id >= wanted.first_id);
        ids.sort_unstable();
        Some(ids)
    }

    /// The home partition's share of a `trash_set` that keeps something. What has expired stays so.
    pub(super) fn open_trash(&mut self, at: Moment, trash: &str, keep_ms: u64) {
        let (path, old) = (Path::of_stored(trash), self.hidden_record(trash));
        let record = Record {
            mtime_ms: keep_ms,
            ctime_ms: old.as_ref().map_or(0, |old| expired_before_ms(old, at.log_ms)),
            ..Record::blank(Kind::Directory, old.as_ref().map_or(at.position.0, |old| old.id))
        };
        self.set_entry(path, Some(&record));
        if old.is_none() {
            self.split_hidden(path, Usage::MOST / 2);
        }
    }

    /// Splits a hidden directory, which this partition owns as its home, and takes this much escrow.
    pub(super) fn split_hidden(&mut self, path: Path<'_>, share: Usage) {
        let parent = self.store.directory(self.known_directory(path.parent())).id();
        let directory = self.store.directory(self.known_directory(path));
        let ledger = Some(Ledger { limits: directory.limits(), granted: share + directory.used });
        let (id, ranges) = (directory.id(), Ranges::whole(Some(self.partition)));
        self.store.set_limits(self.known_directory(path), share);
        self.layout.insert(Row { id, parent, name: path.name().into(), ranges, ledger });
    }

    /// Files the entry that has just arrived in the trash from `path`.
    pub(super) fn file_in_trash(&mut self, at: Moment, trash: &str, id: u64, path: Path<'_>) {
        let is_taken = self.hidden_record(&entry_path(trash, id)).is_some();
        let keeps_id = !is_taken || format_4::governs(at);
        let id = if keeps_id { id } else { self.free_id_in_trash(at, trash, id) };
        let (name, arrived) = (entry_path(trash, id), arrival_path(trash));
        let name = Path::of_stored(&name);
        if is_taken {
            self.discard(name, &mut Actions::default());
        }
        self.remove_notes(trash, id);
        self.rename_in_place(Path::of_stored(&arrived), name.name());
        let entry = self.hidden_record(name.as_str());
        if entry.as_ref().is_some_and(Record::is_directory) {
            self.end_leases_below(at, name);
        }
        if self.hidden_record(trash).is_none_or(|it| it.is_placeholder()) {
            return;
        }
        if let Some(leased) = entry.filter(|it| it.grant.is_some()) {
            self.set_entry(name, Some(&Record { grant: None, ..leased }));
        }
        self.add_notes(at, trash, id, path);
    }

    /// Notes that the entry with this ID has just been deleted from `path`.
    pub(super) fn add_notes(&mut self, at: Moment, trash: &str, id: u64, path: Path<'_>) {
        let (at, mtime_ms) = (Moment { position: Position(id), ..at }, Some(at.log_ms));
        let note = |data| Record {
            version: NOTE_VERSION,
            ..new_record(at, Kind::File, &Fields { mtime_ms, data, ..Fields::default() })
        };
        let (queued, note) = (note(None), note(Some(path.as_str().as_bytes())));
        self.set_entry(Path::of_stored(&note_path(trash, id)), Some(&note));
        self.set_entry(Path::of_stored(&queue_path(trash, &note)), Some(&queued));
    }

    /// A delete has had every lease's token, or has broken it, so none may come back. An undelete does this
    /// too, since format 4 left the leases in a trash.
    pub(super) fn end_leases_below(&mut self, at: Moment, path: Path<'_>) {
        if let Ok(top) = self.store.resolve(path)
            && !format_4::governs(at)
        {
            self.store.end_leases_below(top);
        }
    }

    /// The number under which an entry with this ID can be filed. A restore of an uneven backup by release 0.2
    /// could leave two files with one ID. The first keeps its place until it expires, since an undelete of it
    /// may be undecided, and a delete does not wait for that.
    fn free_id_in_trash(&mut self, at: Moment, trash: &str, id: u64) -> u64 {
        let entry = |id| self.hidden_record(&entry_path(trash, id));
        match entry(id).filter(|it| !it.is_directory()).and_then(|_| self.expiry_of(trash, id)) {
            None => id,
            Some(expiry_ms) if expiry_ms <= at.log_ms => {
                self.expire(at, trash, id, &mut Actions::default());
                id
            }
            // A log does not reach the upper half of all numbers.
            Some(_) => (0..MAX_NUMBER - id / 2)
                .rfind(|&it| entry(it).is_none())
                .expect("the numbers do not run out"),
        }
    }

    /// Files the entry at `path`, at the top of a trash, under the ID that it has been given. Each holder
    /// of a split directory does this, and only the home has the notes.
    pub(super) fn refile_in_trash(&mut self, path: Path<'_>, id: u64) {
        let (Some(old), trash) = (id_in_trash(path), path.parent().as_str()) else { return };
        self.rename_in_place(path, Path::of_stored(&entry_path(trash, id)).name());
        let Some(note) = self.hidden_record(&note_path(trash, old)) else { return };
        let queued = self.hidden_record(&queue_path(trash, &note)).expect("each note is queued");
        self.remove_notes(trash, old);
        let (note, queued) = (Record { id, ..note }, Record { id, ..queued });
        self.set_entry(Path::of_stored(&note_path(trash, id)), Some(&note));
        self.set_entry(Path::of_stored(&queue_path(trash, &note)), Some(&queued));
    }

    pub(super) fn remove_notes(&mut self, trash: &str, id: u64) {
        let path = note_path(trash, id);
        if let Ok(place) = self.store.locate(Path::of_stored(&path))
            && let Some(note) = place.record()
        {
            self.store.set(&place, None);
            self.set_entry(Path::of_stored(&queue_path(trash, note)), None);
        }
    }

    /// Gives whatever this partition has at `path` another name, which must be free.
    pub(super) fn rename_in_place(&mut self, path: Path<'_>, name: &str) {
        let Some(from) = self.store.locate(path).ok().filter(|it| it.occupant.is_some()) else {
            return;
        };
        if let Some(split) = self.layout.find(path) {
            self.layout.rename(split.row.id, split.row.parent, name);
        }
        self.store.rename(&from, &self.store.place(from.parent, name), from.parent);
    }
}
