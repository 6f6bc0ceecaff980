//! Recovery: reads the manifest, then the snapshots, and then replays the journal.
//!
//! A replica that shares its machine has few lanes, but is of no use until it has loaded. So the
//! load runs on a temporary set of lanes, which may be larger, and then hands over the partitions.
//! Each lane has a copy of the session table, so it hands them over early if that becomes large.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use gridlog_execution::GlobalState;
use gridlog_protocol::wire::catch_up::FileId;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{LogId, PartitionId, Slot, StateMachine};
use gridlog_storage::checkpoint::{Floors, Journal, Origin, high_water};
use gridlog_storage::{File, Fs};

use super::journal_writer::JournalWriter;
use super::preload::Parsed;
use super::replay::Replay;
use super::replay_check::ReplayCheck;
use super::snapshots::SnapshotReader;
use crate::job::Loaded;
use crate::lanes::{Lanes, pending_imports};
use crate::sync::thread;

/// A load of a larger folder keeps every core busy for long enough to delay an acceptor on the same machine.
const LONG_LOAD_BYTES: u64 = 256 << 20;

/// Each thread that reads snapshots has buffers, and a partition whose old results are not yet swept. So a
/// further one needs this much of the memory that is allowed beside the state.
const ALLOWANCE_PER_READER_BYTES: u64 = 64 << 20;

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
    pub(super) fn load(
        &self,
        parsed: BTreeMap<FileId, Parsed<S>>,
    ) -> io::Result<(Loaded, Vec<PartitionId>)> {
        // Drop the old state first, so that the old and the new are never in memory together.
        self.lanes.reset(self.genesis);
        let read_politely = |parsed| {
            (self.journal_writer.tuning.give_way)();
            self.read_disk(parsed)
        };
        // A thread cannot take its priority back.
        let loaded = match self.parallel && self.is_long() {
            true => thread::scope(|it| {
                it.spawn(|| read_politely(parsed)).join().expect("no load panics")
            }),
            false => self.read_disk(parsed),
        };
        loaded.inspect_err(|_| self.lanes.reset(self.genesis))
    }

    fn is_long(&self) -> bool {
        let fs = &self.journal_writer.fs;
        let names = fs.list().unwrap_or_default();
        names.iter().flat_map(|name| fs.open(name)?.size()).sum::<u64>() > LONG_LOAD_BYTES
    }

    fn read_disk(
        &self,
        parsed: BTreeMap<FileId, Parsed<S>>,
    ) -> io::Result<(Loaded, Vec<PartitionId>)> {
        let files = &self.journal_writer.files;
        only_log(self.logs.iter().copied())?;
        let present = files.scan()?;
        let (manifest, mut floors) = match files.read_manifest(&present)? {
            Some(manifest) => (manifest.global, manifest.floors),
            None => (self.genesis.clone(), Floors::new()),
        };
        let temporary = self.lanes.for_loading(manifest.session_count() as u64);
        let first = temporary.as_ref().unwrap_or(self.lanes);
        first.reset(&manifest);
        self.journal_writer.placed_at.store(manifest.placed_at().0, Relaxed);

        let (mut whole_at, mut outdated) = (manifest.slot(), Vec::new());
        let roomy = self.lanes.allowance_bytes() / ALLOWANCE_PER_READER_BYTES;
        let cores = self.journal_writer.tuning.load_cores.min(roomy as usize);
        let threads = self.lanes.load_threads().max(cores);
        let reader = SnapshotReader { files, threads: self.parallel.then_some(threads) };
        let (logs, snapshots) = reader.read_newest(
            present.into_iter().collect(),
            parsed,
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
            first.install(snapshot);
        }
        if let Some((partition, floor)) = floors.pop_first() {
            let complaint = format!(
                "a file has gone back to an earlier version: partition {partition} has no snapshot \
                 of slot {floor} or later"
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, complaint));
        }

        let manifest_slot = manifest.slot();
        drop(manifest);
        tracing::info!(%manifest_slot, "read the snapshots; replaying the journal");
        let origin = Origin { owner: self.journal_writer.owner, log: files_log };
        let check = ReplayCheck::new(&self.journal_writer.fs, origin, whole_at)?;
        let journal = self.replay(first, manifest_slot, &check)?;
        check.finish()?;
        let lane = self.lanes.lock(0);
        let (global, pending_imports) = (lane.global(), pending_imports(&lane));
        let (slot, epoch, replayed_log) = (global.slot(), global.epoch(), global.log());
        drop(lane);
        let log = only_log(files_log.into_iter().chain(replayed_log))?;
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
        self.journal_writer.open(journal, replayed_log, slot, high_water);
        Ok((loaded, outdated))
    }

    /// Replays the journal, beginning on the `first` lanes. The serving lanes have the state afterwards.
    fn replay(
        &self,
        first: &Lanes<S>,
        manifest_slot: Slot,
        check: &ReplayCheck,
    ) -> io::Result<Journal<F>> {
        let tuning = &self.journal_writer.tuning;
        if !self.parallel {
            return self.replay_with(first, manifest_slot, |lanes| Replay::inline(lanes, check));
        }
        thread::scope(|scope| {
            self.replay_with(first, manifest_slot, |lanes| {
                Replay::on_threads(scope, lanes, check, tuning)
            })
        })
    }

    fn replay_with<'a: 'scope, 'scope>(
        &'a self,
        first: &'a Lanes<S>,
        manifest_slot: Slot,
        start: impl Fn(&'a Lanes<S>) -> Replay<'scope, S>,
    ) -> io::Result<Journal<F>> {
        // The lanes may be some pages behind, so this counts each record that could open a session.
        let mut sessions = first.lock(0).global().session_count() as u64;
        let (mut replay, mut is_handed_over) = (start(first), std::ptr::eq(first, self.lanes));
        let journal = self.read_journal(manifest_slot, |slots| {
            let batches = slots.iter().flat_map(|(_, value)| value.batches());
            sessions += batches.map(|batch| u64::from(batch.broadcast_width)).sum::<u64>();
            if !is_handed_over && !first.can_copy_sessions(sessions) {
                replay.finish();
                self.lanes.inherit(first);
                (replay, is_handed_over) = (start(self.lanes), true);
            }
            replay.push(slots);
        })?;
        replay.finish();
        if !is_handed_over {
            self.lanes.inherit(first);
        }
        Ok(journal)
    }

    fn read_journal(
        &self,
        manifest_slot: Slot,
        mut apply: impl FnMut(Vec<(Slot, Value)>),
    ) -> io::Result<Journal<F>> {
        let JournalWriter { fs, owner, tuning, .. } = self.journal_writer;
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
