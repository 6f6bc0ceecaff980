//! Parses the large files of a state transfer as they arrive, so that little is left for the load after it.
//!
//! This only saves time. A file that cannot be read, or for which there is no thread or memory to spare, is left
//! to the load. So is one that has been replaced or removed by then.

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_execution::{Snapshot, SnapshotHeader};
use gridlog_protocol::wire::catch_up::{FileId, FileInfo};
use gridlog_protocol::{LogId, StateMachine};
use gridlog_storage::Fs;

use super::journal_writer::JournalWriter;
use crate::sync::thread::{self, JoinHandle};

/// What a file is taken to need in memory, for each of its bytes.
const MEMORY_PER_BYTE: u64 = 4;

/// A partition's own file, read in full from the disk.
pub(super) struct Parsed<S> {
    pub file: FileInfo,
    pub log: Option<LogId>,
    pub snapshot: Snapshot<S>,
}

/// Invariant: no file is replaced or removed while a thread reads it. Whoever is about to do that must
/// [settle](Self::settle) first. One transfer stores each file once.
pub(super) struct Preloader<S> {
    threads: Vec<JoinHandle<Option<Parsed<S>>>>,
    parsed: BTreeMap<FileId, Parsed<S>>,
    /// The size of each file that is being read, for as long as its thread holds the other end.
    reading: Vec<Arc<u64>>,
}

impl<S: StateMachine> Preloader<S> {
    pub fn new() -> Self {
        Preloader { threads: Vec::new(), parsed: BTreeMap::new(), reading: Vec::new() }
    }

    pub fn on_stored<F: Fs>(&mut self, file: FileInfo, disk: &Arc<JournalWriter<F>>) {
        let tuning = disk.tuning;
        if !matches!(file.id, FileId::Snapshot(_)) || file.bytes < tuning.large_partition_bytes {
            return;
        }
        self.reading.retain(|it| Arc::strong_count(it) > 1);
        let coming = self.reading.iter().map(|it| **it).sum::<u64>() + file.bytes;
        // The old state may still be in memory, and the load will add the bundles.
        let fits = (tuning.resident_bytes)() + coming * MEMORY_PER_BYTE
            <= tuning.state_limit_bytes / 4 * 3;
        if !fits || self.reading.len() >= tuning.load_threads.max(tuning.load_cores) {
            return;
        }
        let (disk, reading) = (disk.clone(), Arc::new(file.bytes));
        self.reading.push(reading.clone());
        let read = move || {
            let _reading = reading;
            (tuning.give_way)();
            let parsed = disk.files.read(file.id, |from| {
                let header = SnapshotHeader::read_from(from)?;
                let (slot, log) = (header.slot(), header.log());
                Ok((slot, Parsed { file, log, snapshot: header.read_state(from)? }))
            });
            parsed.ok()
        };
        self.threads.extend(thread::Builder::new().name("preload".into()).spawn(read));
    }

    /// Waits for the threads, and drops what they have read of files that are no longer on the disk.
    pub fn settle<F: Fs>(&mut self, disk: &JournalWriter<F>) {
        let ended = self.threads.drain(..).filter_map(|it| it.join().expect("no parser panics"));
        self.parsed.extend(ended.map(|it| (it.file.id, it)));
        self.parsed.retain(|&id, it| disk.files.get(id) == Some(it.file));
    }

    pub fn take<F: Fs>(&mut self, disk: &JournalWriter<F>) -> BTreeMap<FileId, Parsed<S>> {
        self.settle(disk);
        std::mem::take(&mut self.parsed)
    }
}
