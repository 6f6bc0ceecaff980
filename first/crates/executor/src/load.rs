//! From the disk to the lanes: the base, then the images, then the journal.

use std::cmp::Reverse;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use gridlog_execution::{CommonState, Image};
use gridlog_protocol::replica::{FileId, Loaded};
use gridlog_protocol::value::Value;
use gridlog_protocol::{PartitionId, Slot, StateMachine};
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::{Files, Journal};
use parking_lot::Mutex;

use crate::lanes::Lanes;
use crate::scribe::Scribe;

/// How far reading the journal may run ahead of the slowest lane.
const PAGES_AHEAD: usize = 8;

type Page = Arc<[(Slot, Value)]>;

pub(crate) struct Loader<'a, S, F: Fs> {
    pub lanes: &'a Lanes<S>,
    pub scribe: &'a Scribe<F>,
    pub genesis: &'a CommonState,
    /// Whether to use a thread for each lane.
    pub parallel: bool,
}

impl<S: StateMachine, F: Fs> Loader<'_, S, F> {
    /// Also names the partitions whose own file is older than their image in a pack, as can be
    /// after a copy from a peer. They must be written again before that pack is.
    pub fn load(&self) -> io::Result<(Loaded, Vec<PartitionId>)> {
        let files = &self.scribe.files;
        // First, so that the old state and the new are never in memory together.
        self.lanes.reset(self.genesis);
        let present = files.scan()?;
        let base = files.read_base(&present)?.unwrap_or_else(|| self.genesis.clone());
        self.lanes.reset(&base);

        let (mut whole_at, mut outdated) = (base.slot(), Vec::new());
        for image in self.newest_images(present)? {
            let partition = image.partition();
            whole_at = whole_at.max(image.slot());
            if files.get(FileId::Image(partition)).is_some_and(|own| own.slot < image.slot()) {
                outdated.push(partition);
            }
            self.lanes.install(image);
        }

        tracing::info!(base = %base.slot(), "read the images; replaying the journal");
        self.scribe.open(self.replay(base.slot())?);
        let common = self.lanes.common();
        Ok((Loaded { slot: common.slot(), epoch: common.epoch(), whole_at }, outdated))
    }

    fn newest_images(&self, mut ids: Vec<FileId>) -> io::Result<Vec<Image<S>>> {
        // A large file that came last would leave one thread working alone.
        ids.sort_by_cached_key(|&id| Reverse(self.scribe.files.size_on_disk(id).unwrap_or(0)));
        let (queue, read) = (Mutex::new(ids.into_iter()), Mutex::new(Vec::new()));
        let next = || queue.lock().next();
        self.on_each_lane(|_| {
            while let Some(id) = next() {
                let images = read_images::<S, F>(&self.scribe.files, id);
                read.lock().push(images);
            }
        });
        let files: Vec<_> = read.into_inner().into_iter().collect::<io::Result<_>>()?;
        let mut images: Vec<_> = files.into_iter().flatten().collect();
        images.sort_by_key(|image| (image.partition(), Reverse(image.slot())));
        images.dedup_by_key(|image| image.partition());
        Ok(images)
    }

    fn replay(&self, base: Slot) -> io::Result<Journal<F>> {
        let lanes = 0..self.lanes.count();
        if !self.parallel {
            let apply = |page: Page| lanes.clone().for_each(|lane| self.lanes.replay(lane, &page));
            return self.read_journal(base, apply);
        }
        thread::scope(|scope| {
            let start = |lane| {
                let (queue, pages) = mpsc::sync_channel::<Page>(PAGES_AHEAD);
                scope.spawn(move || pages.iter().for_each(|page| self.lanes.replay(lane, &page)));
                queue
            };
            let queues: Vec<_> = lanes.map(start).collect();
            self.read_journal(base, |page| queues.iter().for_each(|to| _ = to.send(page.clone())))
        })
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

    fn on_each_lane(&self, work: impl Fn(usize) + Sync) {
        let lanes = 0..self.lanes.count();
        if !self.parallel {
            return lanes.for_each(work);
        }
        thread::scope(|scope| {
            for lane in lanes {
                let work = &work;
                scope.spawn(move || work(lane));
            }
        });
    }
}

fn read_images<S: StateMachine, F: Fs>(files: &Files<F>, id: FileId) -> io::Result<Vec<Image<S>>> {
    files.read(id, |reader| {
        let mut images = Vec::new();
        while !reader.is_at_end()? {
            images.push(Image::read_from(reader)?);
        }
        Ok((images.iter().map(Image::slot).max().unwrap_or_default(), images))
    })
}
