//! Recovery: reads the manifest, then the snapshots, and then replays the journal.
//!
//! A replica that shares its machine has few lanes, but is of no use until it has loaded. So the
//! load runs on a temporary set of lanes, which may be larger, and then hands over the partitions.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use gridlog_execution::{GlobalState, SlotIndex};
use gridlog_protocol::wire::catch_up::FileId;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{LogId, PartitionId, Slot, StateMachine};
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::{Floors, Journal, Origin, high_water};

use super::journal_writer::JournalWriter;
use super::replay_check::ReplayCheck;
use super::snapshots::SnapshotReader;
use crate::allocator::collect_own_pages;
use crate::job::Loaded;
use crate::lanes::{Lanes, pending_imports};
use crate::sync::{Barrier, mpsc, thread};

/// The lanes meet at least once in this many pages of the journal. They are then balanced, their feed is
/// trimmed, and they compact if that is due.
const MOST_PAGES_PER_MEETING: u64 = 32;
/// Between two meetings they also replay at most this fraction of the memory that is allowed beside the state.
const ALLOWANCE_DIVISOR: u64 = 16;

/// Consecutive slots of the journal.
struct Page {
    slots: Vec<(Slot, Value)>,
    index: SlotIndex,
}

pub(crate) struct Loader<'a, S, F: Fs> {
    pub lanes: &'a Lanes<S>,
    pub journal_writer: &'a JournalWriter<F>,
    pub genesis: &'a GlobalState,
    /// What [`Files::check_headers`](gridlog_storage::checkpoint::Files::check_headers) found.
    pub logs: &'a [LogId],
    /// Whether to use threads.
    pub parallel: bool,
}

impl<S: StateMachine, F: Fs> Loader<'_, S, F> {
    /// Loads the disk into the lanes. Also returns the partitions whose own file is older than
    /// their snapshot in a bundle, which can happen after a state transfer. Those files must be
    /// rewritten before the bundle is, or the newer snapshot would be lost.
    pub fn load(&self) -> io::Result<(Loaded, Vec<PartitionId>)> {
        // Drop the old state first, so that the old and the new are never in memory together.
        self.lanes.reset(self.genesis);
        let lanes = self.lanes.for_loading();
        let loaded = Loader { lanes: &lanes, ..*self }.read_disk()?;
        self.lanes.inherit(lanes);
        Ok(loaded)
    }

    fn read_disk(&self) -> io::Result<(Loaded, Vec<PartitionId>)> {
        let files = &self.journal_writer.files;
        only_log(self.logs.iter().copied())?;
        let present = files.scan()?;
        let (manifest, mut floors) = match files.read_manifest(&present)? {
            Some(manifest) => (manifest.global, manifest.floors),
            None => (self.genesis.clone(), Floors::new()),
        };
        self.lanes.reset(&manifest);
        self.journal_writer.placed_at.store(manifest.placed_at().0, Relaxed);

        let (mut whole_at, mut outdated) = (manifest.slot(), Vec::new());
        let reader = SnapshotReader { files, threads: self.parallel.then(|| self.lanes.count()) };
        let (logs, snapshots) = reader.read_newest(
            present.into_iter().collect(),
            &manifest,
            self.lanes.loading_feed(),
        )?;
        let named = logs.into_iter().chain(manifest.log()).chain(self.logs.iter().copied());
        let files_log = only_log(named)?;
        for snapshot in snapshots {
            let partition = snapshot.partition();
            whole_at = whole_at.max(snapshot.slot());
            if floors.get(&partition).is_some_and(|&floor| floor <= snapshot.slot()) {
                floors.remove(&partition);
            }
            if files.get(FileId::Snapshot(partition)).is_some_and(|own| own.slot < snapshot.slot())
            {
                outdated.push(partition);
            }
            self.lanes.install(snapshot);
        }
        if let Some((partition, floor)) = floors.pop_first() {
            let complaint = format!(
                "a file has gone back to an earlier version: partition {partition} has no snapshot \
                 of slot {floor} or later"
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, complaint));
        }

        tracing::info!(manifest_slot = %manifest.slot(), "read the snapshots; replaying the journal");
        let origin = Origin { owner: self.journal_writer.owner, log: files_log };
        let check = ReplayCheck::new(&self.journal_writer.fs, origin, whole_at)?;
        let journal = self.replay(manifest.slot(), &check)?;
        check.finish(self.lanes.count())?;
        let global = self.lanes.global();
        let (epoch, pending_imports) = (global.epoch(), pending_imports(&self.lanes.lock(0)));
        let (slot, manifest_slot) = (global.slot(), manifest.slot());
        let log = only_log(files_log.into_iter().chain(global.log()))?;
        let high_water = high_water::recorded(&self.journal_writer.fs, Origin { log, ..origin })?;
        let loaded = Loaded {
            slot,
            durable: journal.durable(),
            epoch,
            log,
            is_partial_copy: slot == Slot::default() && self.logs.is_empty(),
            met_unreadable: journal.met_unreadable(),
            once_reached: high_water.max(slot.plus(journal.was_cut_short().into())),
            whole_at,
            manifest_slot,
            pending_imports,
        };
        self.journal_writer.open(journal, global.log(), slot, high_water);
        Ok((loaded, outdated))
    }

    fn replay(&self, manifest_slot: Slot, check: &ReplayCheck) -> io::Result<Journal<F>> {
        let lanes = 0..self.lanes.count();
        if !self.parallel {
            return self.read_journal(manifest_slot, |page| {
                for lane in lanes.clone() {
                    check.on_replayed(self.lanes.replay(lane, &page.slots, &page.index));
                }
                self.lanes.balance();
            });
        }
        let meeting = &Barrier::new(lanes.len());
        // The reader runs ahead of the slowest lane, using memory that is meant for the journal's
        // backlog and is idle during a load.
        let tuning = &self.journal_writer.tuning;
        let pages_ahead = tuning.backlog_bytes / 2 / tuning.page_bytes as usize;
        thread::scope(|scope| {
            let start = |lane| {
                let (queue, pages) = mpsc::sync_channel::<Arc<Page>>(pages_ahead);
                scope.spawn(move || self.replay_lane(lane, pages.iter(), meeting, check));
                queue
            };
            let queues: Vec<_> = lanes.map(start).collect();
            self.read_journal(manifest_slot, |page| {
                queues.iter().for_each(|to| _ = to.send(page.clone()))
            })
        })
    }

    fn replay_lane(
        &self,
        lane: usize,
        pages: impl Iterator<Item = Arc<Page>>,
        meeting: &Barrier,
        check: &ReplayCheck,
    ) {
        let step_bytes = self.lanes.allowance_bytes() / ALLOWANCE_DIVISOR;
        let period =
            (step_bytes / self.journal_writer.tuning.page_bytes).clamp(1, MOST_PAGES_PER_MEETING);
        for (index, page) in pages.enumerate() {
            check.on_replayed(self.lanes.replay(lane, &page.slots, &page.index));
            if index % period as usize == 0 {
                collect_own_pages();
                if meeting.wait().is_leader() {
                    let sizes = (0..self.lanes.count()).map(|it| self.lanes.lock(it).size_bytes());
                    self.lanes.review_compaction(sizes.sum());
                    self.lanes.balance();
                }
                meeting.wait();
                // No client waits for these lanes.
                while self.lanes.compact(lane, usize::MAX) {}
            }
        }
    }

    fn read_journal(
        &self,
        manifest_slot: Slot,
        apply: impl Fn(Arc<Page>),
    ) -> io::Result<Journal<F>> {
        let JournalWriter { fs, owner, tuning, .. } = self.journal_writer;
        let apply =
            |slots: Vec<_>| apply(Arc::new(Page { index: self.lanes.index_slots(&slots), slots }));
        let (mut page, mut bytes) = (Vec::new(), 0);
        let journal = Journal::open(
            fs.clone(),
            *owner,
            manifest_slot,
            tuning.segment_bytes,
            |slot, value| {
                bytes += value.size_bytes() as u64;
                page.push((slot, value));
                if bytes >= tuning.page_bytes {
                    apply(std::mem::take(&mut page));
                    bytes = 0;
                }
            },
        )?;
        apply(page);
        Ok(journal)
    }
}

/// The log that the files on a disk name. Files of two logs count as damage. Whether the replica
/// may then discard them depends on [`Damage::logs`](crate::Damage::logs).
fn only_log(named: impl Iterator<Item = LogId>) -> io::Result<Option<LogId>> {
    let mut logs = BTreeSet::from_iter(named).into_iter();
    match (logs.next(), logs.next()) {
        (Some(one), Some(other)) => {
            let complaint = format!("it has files of both log {one} and log {other}");
            Err(io::Error::new(io::ErrorKind::InvalidData, complaint))
        }
        (only, _) => Ok(only),
    }
}
