//! Frees deleted subtrees, and expired trash, a little at a time.
//!
//! A recursive delete *buries* its directory: each holder moves its part to a [hidden](crate::hidden)
//! name at the top level, where it counts in no quota. The reaper then takes one step for each message
//! that the partition logs to itself, so other commands run in between. No answer shows how far it is.
//!
//! A state machine has no timers. So the planner asks whether anything has expired, and starts the reaper.

use std::ops::ControlFlow::{Break, Continue};

use gridlog_machine::{Actions, Moment, Position, codec};
use serde::{Deserialize, Serialize};

use super::trash::{NOTE_VERSION, entry_path};
use super::{Namespace, format_4};
use crate::api::{Kind, volume_of};
use crate::hidden::{DEAD, TRASH, dead_name, queue_of};
use crate::path::Path;
use crate::store::{DirectoryId, Names, Packed, Place, Record};

/// A subtree of this many entries is freed by the command that deletes it.
pub const FREED_AT_ONCE: u64 = 256;
/// About how many entries one step frees.
const STEP_ENTRIES: u64 = 4096;
/// A move or a single delete takes as long as freeing this many entries in bulk.
const SINGLE_WRITE_ENTRIES: u64 = 16;
/// Files are queued for a collector this many at a time, so that a step ends early if they are large.
const QUEUED_AT_ONCE: u64 = 1024;
/// Queueing this many bytes of data and extended attributes counts as freeing one more entry.
const QUEUED_BYTES_PER_ENTRY: u64 = 128;
/// Begins the reaper's messages. No message about a count does.
const TAG: u8 = 0x7f;

#[derive(Serialize, Deserialize)]
enum ReaperMessage<'a> {
    /// From a partition to itself. Only the awaited one counts, since a message may come twice.
    Step(Position),
    /// From the home partition to the holders of a split directory that has expired in a trash.
    Expired { path: &'a str },
}

impl Namespace {
    /// Takes all that this partition has at and below `path` out of the tree. Its files are dead.
    pub(super) fn bury(&mut self, at: Moment, path: Path<'_>, actions: &mut Actions) {
        let is_collected = self.queue_for(volume_of(path.as_str())).is_some();
        self.take_out(is_collected.then_some(at), path, actions);
    }

    /// The same for what no [collector](super::collection) must hear of.
    pub(super) fn discard(&mut self, path: Path<'_>, actions: &mut Actions) {
        self.take_out(None, path, actions);
    }

    fn take_out(&mut self, collected_at: Option<Moment>, path: Path<'_>, actions: &mut Actions) {
        let Some(place) = self.store.locate(path).ok().filter(|it| it.occupant.is_some()) else {
            return;
        };
        let top = self.layout.find(path).map(|split| (split.row.id, split.row.parent));
        let mut entries = place.occupant.as_ref().map_or(0, |it| it.weight.names);
        if let Some((top, _)) = top {
            self.forget_counts(top, actions);
            entries += u64::from(self.layout[top].totals.directories);
            self.layout.remove_tree(top);
            if self.layout.is_empty() {
                self.counts = Default::default();
            }
        }
        if let Some(file) = place.record().filter(|it| !it.is_directory()) {
            self.store.set(&place, None);
            if let Some((at, queue)) = collected_at
                .zip(self.queue_for(volume_of(path.as_str())))
                .filter(|_| file.kind == Kind::File)
            {
                self.enqueue(at, queue, std::slice::from_ref(file), false);
            }
        } else if entries <= FREED_AT_ONCE {
            self.free(collected_at, path, place.parent, Names::only(place.name));
        } else {
            self.move_to_the_dead(&place, collected_at.and(path.volume()));
        }
        self.prune(top.map(|(_, parent)| parent));
    }

    /// Frees some children of `parent`, which are below the same top-level name as `path`. Returns the
    /// bytes of data and extended attributes that it has queued.
    fn free(
        &mut self,
        collected_at: Option<Moment>,
        path: Path,
        parent: DirectoryId,
        names: Names,
    ) -> u64 {
        let mut bytes = 0;
        if let Some((at, queue)) = collected_at.zip(self.queue_for(volume_of(path.as_str()))) {
            let mut files = self.store.leaves_in(parent, names);
            files.retain(|it| it.kind == Kind::File && it.version != NOTE_VERSION);
            files.sort_by_cached_key(|file| file.id);
            self.enqueue(at, queue, &files, false);
            bytes =
                files.iter().filter_map(|it| it.details.encoded()).map(|it| it.len() as u64).sum();
        }
        self.store.remove_subtrees(parent, names, |_| false);
        self.store.free_unused_memory();
        bytes
    }

    /// Its files will go to the queue for the top-level name `collected_with`.
    fn move_to_the_dead(&mut self, place: &Place<'_>, collected_with: Option<&str>) {
        let queue = collected_with.map(queue_of);
        let id = place.record().map_or(0, |record| record.id);
        let mut names = (id..).map(|number| dead_name(number, queue.as_deref()));
        let name = names.find(|it| self.store.get(DirectoryId::ROOT, it).is_none());
        let name = name.expect("the numbers do not run out");
        self.store.rename(place, &self.store.place(DirectoryId::ROOT, &name), DirectoryId::ROOT);
    }

    /// The paths of the first `most` hidden directories whose names begin so.
    pub(super) fn hidden_paths(&self, prefix: &str, most: usize) -> Vec<String> {
        let (mut paths, top) = (Vec::new(), &self.store.directory(DirectoryId::ROOT).entries);
        _ = top.scan_from(prefix.as_bytes(), |name, _| {
            if paths.len() == most || !name.starts_with(prefix.as_bytes()) {
                return Break(());
            }
            paths.push(format!("/{}", String::from_utf8_lossy(name)));
            Continue(())
        });
        paths
    }

    /// The paths of the dead directories whose files go to the volume's queue.
    pub(super) fn dead_directories_of(&self, volume: &str) -> Vec<String> {
        let (mut paths, queue) = (self.hidden_paths(DEAD, usize::MAX), queue_of(volume));
        paths.retain(|dead| queue_of(&dead[1..]) == queue);
        paths
    }

    /// Has their files go to no queue. A later queue of that name may belong to another volume.
    pub(super) fn disown_dead_directories(&mut self, volume: &str) {
        for dead in self.dead_directories_of(volume) {
            self.move_to_the_dead(&self.store.place(DirectoryId::ROOT, &dead[1..]), None);
        }
    }

    pub(super) fn first_dead(&self) -> Option<String> {
        self.hidden_paths(DEAD, 1).pop()
    }

    /// A trash, and the note of an entry that has expired there.
    fn next_expired(&self, log_ms: u64) -> Option<(String, Record)> {
        let mut all = self.hidden_paths(TRASH, usize::MAX).into_iter();
        all.find_map(|trash| self.first_expired(&trash, log_ms).map(|note| (trash, note)))
    }

    /// Whether there is something to free, and the reaper does not run.
    pub(super) fn needs_reaper(&self, log_ms: u64) -> bool {
        self.disposal.next_step.is_none()
            && (self.first_dead().is_some() || self.next_expired(log_ms).is_some())
    }

    pub(super) fn start_reaper(&mut self, at: Moment, actions: &mut Actions) {
        if self.needs_reaper(at.log_ms) {
            self.disposal.edit().next_step = Some(at.commit);
            actions.send(&[], codec::encode(&(TAG, ReaperMessage::Step(at.commit))));
        }
    }

    /// Returns false if the message is not the reaper's.
    pub(super) fn on_reaper_message(
        &mut self,
        at: Moment,
        bytes: &[u8],
        actions: &mut Actions,
    ) -> bool {
        let Some(Ok(message)) = bytes.strip_prefix(&[TAG]).map(codec::decode) else { return false };
        match message {
            ReaperMessage::Expired { path } => self.bury(at, Path::of_stored(path), actions),
            ReaperMessage::Step(name) if self.disposal.next_step == Some(name) => {
                self.disposal.edit().next_step = None;
                self.reap(at, actions);
            }
            ReaperMessage::Step(_) => {}
        }
        self.start_reaper(at, actions);
        true
    }

    /// Each delete into a trash frees two small entries that have expired, so the reaper cannot fall
    /// ever further behind a busy volume. If the entry that has `arrived` is split, its delete is a
    /// transaction, which can log messages. So that frees entries of any kind.
    pub(super) fn expire_a_few(
        &mut self,
        at: Moment,
        trash: &str,
        arrived: u64,
        actions: &mut Actions,
    ) {
        let mut takes_any = None;
        for _ in 0..2 {
            let Some(note) = self.first_expired(trash, at.log_ms) else { return };
            let takes_any = *takes_any.get_or_insert_with(|| {
                let split = self.layout.find(Path::of_stored(&entry_path(trash, arrived)));
                split.is_some() && !format_4::governs(at)
            });
            let path = entry_path(trash, note.id);
            let weight =
                self.found(&self.known_place(Path::of_stored(&path))).and_then(|it| it.weight);
            if takes_any {
                self.expire(at, trash, note.id, actions);
            } else if weight.is_some_and(|weight| weight.names <= FREED_AT_ONCE) {
                self.expire(at, trash, note.id, &mut Actions::default());
            }
        }
    }

    fn reap(&mut self, at: Moment, actions: &mut Actions) {
        let mut left = STEP_ENTRIES;
        while left > 0 {
            let done = if let Some(dead) = self.first_dead() {
                let most = self.queue_for(&dead[1..]).map_or(left, |_| left.min(QUEUED_AT_ONCE));
                self.free_some(at, Path::of_stored(&dead), most)
            } else if let Some((trash, note)) = self.next_expired(at.log_ms) {
                self.expire(at, &trash, note.id, actions)
            } else {
                return;
            };
            left = left.saturating_sub(SINGLE_WRITE_ENTRIES + done);
        }
    }

    /// Frees about `most` entries of a dead directory, and returns the work. A child that is too large
    /// becomes a dead directory of its own, so no step descends.
    fn free_some(&mut self, at: Moment, dead: Path<'_>, most: u64) -> u64 {
        let (directory, mut entries) = (self.known_directory(dead), 0);
        let scanned = self.store.directory(directory).entries.scan_from(b"", |name, value| {
            let below =
                Packed(value).contents().map_or(0, |it| self.store.directory(it).used.names);
            if entries + 1 + below > most {
                return Break(String::from_utf8_lossy(name).into_owned());
            }
            entries += 1 + below;
            Continue(())
        });
        let queued_bytes = match scanned {
            Continue(()) => self.free(Some(at), dead, DirectoryId::ROOT, Names::only(dead.name())),
            Break(first) if entries == 0 => {
                self.move_to_the_dead(&self.store.place(directory, &first), dead.volume());
                0
            }
            Break(end) => self.free(Some(at), dead, directory, Names::range("", Some(&end))),
        };
        entries + queued_bytes / QUEUED_BYTES_PER_ENTRY
    }

    /// Returns the work that it took. It needs no lock: an undelete that is undecided will find at its
    /// commit point that the entry has expired.
    pub(super) fn expire(
        &mut self,
        at: Moment,
        trash: &str,
        id: u64,
        actions: &mut Actions,
    ) -> u64 {
        self.remove_notes(trash, id);
        let path = &entry_path(trash, id);
        if let Some(split) = self.layout.find(Path::of_stored(path)) {
            let holders = Vec::from_iter(split.totals.holders());
            actions.send(&holders, codec::encode(&(TAG, ReaperMessage::Expired { path })));
            // Each holder frees up to so many entries when the message arrives.
            let work = FREED_AT_ONCE * holders.len() as u64 + u64::from(split.totals.directories);
            return if format_4::governs(at) { STEP_ENTRIES } else { work };
        }
        let entry = self.known_place(Path::of_stored(path)).occupant;
        self.bury(at, Path::of_stored(path), actions);
        SINGLE_WRITE_ENTRIES + entry.map_or(0, |it| it.weight.names.min(FREED_AT_ONCE))
    }
}
