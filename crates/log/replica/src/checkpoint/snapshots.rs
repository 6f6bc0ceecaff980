//! Reads the newest snapshot of each partition, without ever holding two of the same partition.
//!
//! A partition that has grown can be on the disk twice: in a bundle, and in a file of its own.
//! Either copy may be the newer, and both may be large. A snapshot in a bundle cannot be skipped,
//! because only its state machine knows where it ends. So the bundles are read first. The header of
//! each other file then decides whether to drop the bundle's copy or to skip the rest of the file.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead};

use gridlog_execution::{GlobalState, LoadingFeed, Snapshot, SnapshotHeader, Vacancy};
use gridlog_protocol::wire::catch_up::FileId;
use gridlog_protocol::{LogId, PartitionId, Slot, StateMachine};
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::Files;

use super::outgrown::check_outgrown;
use super::preload::Parsed;
use crate::sync::{Mutex, thread};

/// A file this large is read by one thread and parsed by another.
const READ_AHEAD_BYTES: u64 = 256 << 20;

/// What the files that have been read so far hold.
struct Found<'a, S> {
    newest: BTreeMap<PartitionId, Kept<S>>,
    logs: BTreeSet<LogId>,
    manifest: &'a GlobalState,
    feed: LoadingFeed,
}

impl<S: StateMachine> Found<'_, S> {
    /// Notes a partition's own file, and takes out its snapshot from a bundle. That is returned if it is newer.
    fn take_newer(
        found: &Mutex<Self>,
        partition: PartitionId,
        slot: Slot,
        log: Option<LogId>,
    ) -> Option<Snapshot<S>> {
        found.lock().logs.extend(log);
        let bundled = found.lock().newest.remove(&partition);
        bundled.map(|kept| kept.into_snapshot(partition)).filter(|bundled| bundled.slot() > slot)
    }

    /// Keeps a snapshot without the results and changes that the lanes would drop at once. Old files may
    /// hold far more of those than the replica ever held at one time.
    fn keep(found: &Mutex<Self>, mut snapshot: Snapshot<S>) {
        let manifest = found.lock().manifest;
        snapshot.sweep(manifest);
        let Found { newest, feed, .. } = &mut *found.lock();
        let is_due = feed.is_due_after(&snapshot);
        newest.insert(snapshot.partition(), Kept::new(snapshot));
        if is_due {
            feed.trim_snapshots(newest.values_mut().filter_map(|kept| match kept {
                Kept::Empty(_) => None,
                Kept::Full(snapshot) => Some(&mut **snapshot),
            }));
        }
    }
}

/// A snapshot that waits to be installed. Tens of thousands may be empty, so those are kept small.
enum Kept<S> {
    Empty(Vacancy),
    Full(Box<Snapshot<S>>),
}

impl<S: StateMachine> Kept<S> {
    fn new(snapshot: Snapshot<S>) -> Self {
        snapshot.as_vacancy().map_or_else(|| Kept::Full(Box::new(snapshot)), Kept::Empty)
    }

    fn into_snapshot(self, partition: PartitionId) -> Snapshot<S> {
        match self {
            Kept::Empty(vacancy) => Snapshot::from_vacancy(partition, vacancy),
            Kept::Full(snapshot) => *snapshot,
        }
    }
}

pub(super) struct SnapshotReader<'a, F: Fs> {
    pub files: &'a Files<F>,
    /// How many threads to start, or `None` to do everything on the calling one.
    pub threads: Option<usize>,
}

impl<F: Fs> SnapshotReader<'_, F> {
    /// Reads the files in `present`, except those in `parsed`. Returns the logs that they name, and the snapshots in the order
    /// of their partitions.
    pub fn read_newest<S: StateMachine>(
        &self,
        present: BTreeSet<FileId>,
        mut parsed: BTreeMap<FileId, Parsed<S>>,
        manifest: &GlobalState,
        feed: LoadingFeed,
    ) -> io::Result<(BTreeSet<LogId>, impl Iterator<Item = Snapshot<S>>)> {
        // With no manifest, replay starts from the first slot, so no snapshot is required.
        let is_missing = |id| manifest.slot() > Slot::default() && !present.contains(&id);
        parsed.retain(|id, _| present.contains(id));
        let unread = present.iter().filter(|id| !parsed.contains_key(id));
        let (bundles, own_files) = unread.partition(|id| matches!(id, FileId::Bundle(_)));
        let found =
            Mutex::new(Found { newest: BTreeMap::new(), logs: BTreeSet::new(), manifest, feed });
        self.parse_each(bundles, |bundle| {
            check_outgrown(bundle, is_missing)?;
            parse_bundle(bundle, &found)
        })?;
        for Parsed { file, log, snapshot } in parsed.into_values() {
            self.files.recall(file);
            let newer = Found::take_newer(&found, snapshot.partition(), file.slot, log);
            Found::keep(&found, newer.unwrap_or(snapshot));
        }
        self.parse_each(own_files, |file| parse_own_file(file, &found))?;
        let Found { newest, logs, .. } = found.into_inner();
        Ok((logs, newest.into_iter().map(|(partition, kept)| kept.into_snapshot(partition))))
    }

    /// Gives each file to `parse`, which returns the latest slot that the file reflects.
    fn parse_each(
        &self,
        mut ids: Vec<FileId>,
        parse: impl Fn(&mut dyn BufRead) -> io::Result<Slot> + Sync,
    ) -> io::Result<()> {
        let size_of = |id| self.files.size_on_disk(id).unwrap_or(0);
        // Largest first, since a large file at the end would leave one thread working alone.
        ids.sort_by_cached_key(|&id| Reverse(size_of(id)));
        let count = ids.len();
        let (queue, results) = (Mutex::new(ids.into_iter()), Mutex::new(Vec::new()));
        let next = || queue.lock().next();
        self.on_each_thread(count, || {
            while let Some(id) = next() {
                let reads_ahead = self.threads.is_some() && size_of(id) >= READ_AHEAD_BYTES;
                let result = self.files.read(id, |file| {
                    let slot = if reads_ahead { file.read_ahead(&parse) } else { parse(file) }?;
                    Ok((slot, ()))
                });
                results.lock().push(result);
            }
        });
        results.into_inner().into_iter().collect()
    }

    fn on_each_thread(&self, most: usize, work: impl Fn() + Sync) {
        let Some(threads) = self.threads else { return work() };
        thread::scope(|scope| (0..threads.min(most)).for_each(|_| _ = scope.spawn(&work)));
    }
}

fn parse_bundle<S: StateMachine>(
    from: &mut dyn BufRead,
    found: &Mutex<Found<'_, S>>,
) -> io::Result<Slot> {
    let mut latest = Slot::default();
    while !from.fill_buf()?.is_empty() {
        let header = SnapshotHeader::read_from(from)?;
        found.lock().logs.extend(header.log());
        let snapshot = header.read_state(from)?;
        latest = latest.max(snapshot.slot());
        Found::keep(found, snapshot);
    }
    Ok(latest)
}

fn parse_own_file<S: StateMachine>(
    from: &mut dyn BufRead,
    found: &Mutex<Found<'_, S>>,
) -> io::Result<Slot> {
    let header = SnapshotHeader::read_from(from)?;
    let (partition, slot) = (header.partition(), header.slot());
    let snapshot = match Found::take_newer(found, partition, slot, header.log()) {
        // The file is still read to its end, which checks it: a peer may ask for it.
        Some(newer) => io::copy(from, &mut io::sink()).map(|_| newer)?,
        None => header.read_state(from)?,
    };
    Found::keep(found, snapshot);
    Ok(slot)
}
