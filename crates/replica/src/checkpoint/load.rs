//! From the disk to the lanes: the base, then the images, then the journal.
//!
//! A replica that shares its machine has few lanes, but is of no use until it has loaded. So the
//! work is done on lanes of its own, which then hand over their partitions.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use gridlog_execution::{CommonState, Image};
use gridlog_protocol::wire::catch_up::FileId;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{PartitionId, Slot, StateMachine};
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::{Files, Journal};

use super::journal_writer::Scribe;
use super::outgrown::check_outgrown;
use super::replay_check::ReplayCheck;
use crate::job::Loaded;
use crate::lanes::{Lanes, intake};
use crate::sync::{Barrier, Mutex, mpsc, thread};

/// The lanes meet after this many pages, to even out their work.
const PAGES_PER_BALANCE: usize = 32;
/// A file this large is read by one thread and parsed by another.
const READ_AHEAD_BYTES: u64 = 256 << 20;

type Page = Arc<[(Slot, Value)]>;

pub(crate) struct Loader<'a, S, F: Fs> {
    pub lanes: &'a Lanes<S>,
    pub scribe: &'a Scribe<F>,
    pub genesis: &'a CommonState,
    /// Whether to use threads.
    pub parallel: bool,
}

impl<S: StateMachine, F: Fs> Loader<'_, S, F> {
    /// Also names the partitions whose own file is older than their image in a pack, as can be
    /// after a copy from a peer. They must be written again before that pack is.
    pub fn load(&self) -> io::Result<(Loaded, Vec<PartitionId>)> {
        // First, so that the old state and the new are never in memory together.
        self.lanes.reset(self.genesis);
        let lanes = self.lanes.for_loading();
        let loaded = Loader { lanes: &lanes, ..*self }.read_disk()?;
        self.lanes.inherit(lanes);
        Ok(loaded)
    }

    fn read_disk(&self) -> io::Result<(Loaded, Vec<PartitionId>)> {
        let files = &self.scribe.files;
        let present = files.scan()?;
        let base = files.read_base(&present)?.unwrap_or_else(|| self.genesis.clone());
        self.lanes.reset(&base);
        self.scribe.placed_at.store(base.placed_at().0, Relaxed);

        let (mut whole_at, mut outdated) = (base.slot(), Vec::new());
        for image in self.newest_images(present, base.slot())? {
            let partition = image.partition();
            whole_at = whole_at.max(image.slot());
            if files.get(FileId::Image(partition)).is_some_and(|own| own.slot < image.slot()) {
                outdated.push(partition);
            }
            self.lanes.install(image);
        }

        tracing::info!(base = %base.slot(), "read the images; replaying the journal");
        let check = ReplayCheck::new(&self.scribe.fs, whole_at)?;
        let journal = self.replay(base.slot(), &check)?;
        check.finish(self.lanes.count())?;
        self.scribe.open(journal);
        let common = self.lanes.common();
        let (epoch, intake) = (common.epoch(), intake(&self.lanes.lock(0)));
        let (slot, log) = (common.slot(), common.log());
        Ok((Loaded { slot, epoch, log, whole_at, base: base.slot(), intake }, outdated))
    }

    fn newest_images(&self, mut ids: Vec<FileId>, base: Slot) -> io::Result<Vec<Image<S>>> {
        let present: BTreeSet<_> = ids.iter().copied().collect();
        // With no base the whole log is replayed, so no file is needed.
        let is_missing = |id| base > Slot::default() && !present.contains(&id);
        let size_of = |id| self.scribe.files.size_on_disk(id).unwrap_or(0);
        // A large file that came last would leave one thread working alone.
        ids.sort_by_cached_key(|&id| Reverse(size_of(id)));
        let (queue, read) = (Mutex::new(ids.into_iter()), Mutex::new(Vec::new()));
        let next = || queue.lock().next();
        self.on_each_core(|| {
            while let Some(id) = next() {
                let reads_ahead = self.parallel && size_of(id) >= READ_AHEAD_BYTES;
                let images = read_images::<S, F>(&self.scribe.files, id, reads_ahead, is_missing);
                read.lock().push(images);
            }
        });
        let files: Vec<_> = read.into_inner().into_iter().collect::<io::Result<_>>()?;
        let mut images: Vec<_> = files.into_iter().flatten().collect();
        images.sort_by_key(|image| (image.partition(), Reverse(image.slot())));
        images.dedup_by_key(|image| image.partition());
        Ok(images)
    }

    fn replay(&self, base: Slot, check: &ReplayCheck) -> io::Result<Journal<F>> {
        let lanes = 0..self.lanes.count();
        if !self.parallel {
            return self.read_journal(base, |page| {
                lanes.clone().for_each(|lane| check.on_replayed(self.lanes.replay(lane, &page)));
                self.lanes.balance();
            });
        }
        let meeting = &Barrier::new(lanes.len());
        // Reading runs ahead of the slowest lane, in memory that the journal does not need yet.
        let tuning = &self.scribe.tuning;
        let pages_ahead = tuning.backlog_bytes / 2 / tuning.page_bytes as usize;
        thread::scope(|scope| {
            let start = |lane| {
                let (queue, pages) = mpsc::sync_channel::<Page>(pages_ahead);
                scope.spawn(move || self.replay_lane(lane, pages.iter(), meeting, check));
                queue
            };
            let queues: Vec<_> = lanes.map(start).collect();
            self.read_journal(base, |page| queues.iter().for_each(|to| _ = to.send(page.clone())))
        })
    }

    fn replay_lane(
        &self,
        lane: usize,
        pages: impl Iterator<Item = Page>,
        meeting: &Barrier,
        check: &ReplayCheck,
    ) {
        for (index, page) in pages.enumerate() {
            check.on_replayed(self.lanes.replay(lane, &page));
            if index % PAGES_PER_BALANCE == 0 {
                self.lanes.meet_to_balance(meeting);
            }
        }
    }

    fn read_journal(&self, base: Slot, apply: impl Fn(Page)) -> io::Result<Journal<F>> {
        let Scribe { fs, tuning, .. } = self.scribe;
        let (mut page, mut bytes) = (Vec::new(), 0);
        let journal = Journal::open(fs.clone(), base, tuning.segment_bytes, |slot, value| {
            bytes += value.size_bytes() as u64;
            page.push((slot, value));
            if bytes >= tuning.page_bytes {
                apply(std::mem::take(&mut page).into());
                bytes = 0;
            }
        })?;
        apply(page.into());
        Ok(journal)
    }

    fn on_each_core(&self, work: impl Fn() + Sync) {
        if !self.parallel {
            return work();
        }
        thread::scope(|scope| (0..self.lanes.count()).for_each(|_| _ = scope.spawn(&work)));
    }
}

fn read_images<S: StateMachine, F: Fs>(
    files: &Files<F>,
    id: FileId,
    reads_ahead: bool,
    is_missing: impl Fn(FileId) -> bool,
) -> io::Result<Vec<Image<S>>> {
    files.read(id, |reader| {
        if let FileId::Pack(_) = id {
            check_outgrown(reader, is_missing)?;
        }
        let images =
            if reads_ahead { reader.read_ahead(parse_images) } else { parse_images(reader) }?;
        Ok((images.iter().map(Image::slot).max().unwrap_or_default(), images))
    })
}

fn parse_images<S: StateMachine>(from: &mut dyn io::BufRead) -> io::Result<Vec<Image<S>>> {
    let mut images = Vec::new();
    while !from.fill_buf()?.is_empty() {
        images.push(Image::read_from(from)?);
    }
    Ok(images)
}
