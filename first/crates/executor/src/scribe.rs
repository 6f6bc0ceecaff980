//! Writes applied slots to the journal, and answers peers from the disk.
//!
//! The lanes never wait for it. When the disk is too slow or too full, slots are left out: the
//! durable slot then stays before the gap, until a compaction has moved the base past it.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use gridlog_protocol::Slot;
use gridlog_protocol::replica::{Answer, Question, Saved};
use gridlog_protocol::value::Value;
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::{Files, Journal, Page, is_damage};
use parking_lot::Mutex;

use crate::Tuning;

pub(crate) struct Scribe<F: Fs> {
    pub fs: F,
    pub files: Files<F>,
    pub tuning: Tuning,
    /// A peer is copying.
    pub held: AtomicBool,
    /// Something on the disk has been found damaged, so the next compaction rewrites it all.
    pub spoiled: AtomicBool,
    compactions: AtomicU64,
    backlog: Mutex<Backlog>,
    /// `None` while the disk and the lanes do not belong together.
    open: Mutex<Option<Open<F>>>,
}

#[derive(Default)]
struct Backlog {
    slots: Vec<(Slot, Value)>,
    bytes: usize,
    /// The last slot applied, whether or not there was room for it here.
    through: Slot,
}

struct Open<F: Fs> {
    journal: Journal<F>,
    /// Every slot up to here has been written or left out.
    through: Slot,
}

/// How much a compaction is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    None,
    Due,
    Urgent,
}

impl<F: Fs> Scribe<F> {
    pub fn new(fs: F, tuning: Tuning) -> Self {
        Scribe {
            files: Files::new(fs.clone()),
            fs,
            tuning,
            held: AtomicBool::new(false),
            spoiled: AtomicBool::new(false),
            compactions: AtomicU64::new(0),
            backlog: Mutex::default(),
            open: Mutex::new(None),
        }
    }

    pub fn open(&self, journal: Journal<F>) {
        *self.open.lock() = Some(Open { through: journal.durable(), journal });
    }

    pub fn close(&self) {
        *self.open.lock() = None;
        *self.backlog.lock() = Backlog::default();
    }

    /// Takes slots that have been applied. It does not touch the disk.
    pub fn offer(&self, slots: &[(Slot, Value)]) {
        let Some(&(last, _)) = slots.last() else { return };
        let mut backlog = self.backlog.lock();
        backlog.through = last;
        if backlog.bytes < self.tuning.backlog_bytes {
            backlog.bytes += slots.iter().map(|(_, value)| value.size_bytes()).sum::<usize>();
            backlog.slots.extend_from_slice(slots);
        }
    }

    /// Writes and syncs what has been offered.
    pub fn save(&self) -> io::Result<Option<Saved>> {
        let Some(open) = &mut *self.open.lock() else { return Ok(None) };
        let backlog = std::mem::take(&mut *self.backlog.lock());
        if !backlog.slots.is_empty() && self.room_bytes()? >= backlog.bytes as u64 {
            open.journal.append(&backlog.slots)?;
        }
        open.through = open.through.max(backlog.through);
        let (durable, compactions) = (open.journal.durable(), self.compactions.load(Relaxed));
        Ok(Some(Saved { durable, lapsed: durable < open.through, compactions }))
    }

    /// How much the journal may still take, without leaving a compaction too little to finish.
    fn room_bytes(&self) -> io::Result<u64> {
        let largest = self.files.list().iter().map(|file| file.bytes).max().unwrap_or(0);
        Ok(self.fs.free_bytes()?.saturating_sub(largest + self.tuning.reserve_bytes))
    }

    pub fn need(&self) -> io::Result<Need> {
        let (lapsed, journal) = match &*self.open.lock() {
            Some(open) => (open.journal.durable() < open.through, open.journal.bytes()),
            None => return Ok(Need::None),
        };
        let images: u64 = self.files.list().iter().map(|file| file.bytes).sum();
        let (room, held) = (self.room_bytes()?, self.held.load(Relaxed));
        // Until a compaction ends, the images may grow by as much as the journal holds, and the
        // journal goes on growing too.
        let filling = |margin: u64| journal > self.tuning.segment_bytes && journal * margin > room;
        let large = journal >= images.max(self.tuning.journal_floor_bytes);
        Ok(if lapsed || filling(1) {
            Need::Urgent
        } else if self.spoiled.load(Relaxed) || !held && (large || filling(2)) {
            Need::Due
        } else {
            Need::None
        })
    }

    pub fn base(&self) -> Slot {
        self.open.lock().as_ref().map(|open| open.journal.base()).unwrap_or_default()
    }

    pub fn on_compacted(&self, base: Slot) -> io::Result<()> {
        self.compactions.fetch_add(1, Relaxed);
        let remove = self.open.lock().as_mut().map(|open| open.journal.advance_base(base));
        remove.map_or(Ok(()), |remove| remove())
    }

    pub fn answer(&self, question: Question) -> io::Result<Answer> {
        let Some(Open { journal, .. }) = &*self.open.lock() else { return Ok(Answer::Unable) };
        let Tuning { page_bytes, chunk_bytes, .. } = self.tuning;
        Ok(match question {
            Question::After(slot) => match journal.read_after(slot, page_bytes) {
                Ok(Some(Page { values, more })) => Answer::Slots { values, more },
                Ok(None) if slot < journal.base() => {
                    Answer::Files { files: self.files.list(), chunk_bytes }
                }
                Ok(None) => Answer::Unable,
                Err(error) if is_damage(&error) => self.on_spoiled(),
                Err(error) => return Err(error),
            },
            Question::Chunk { file, offset } => match self.files.chunk(file, offset, chunk_bytes) {
                Ok(chunk) => chunk.map_or(Answer::Replaced, |bytes| Answer::Chunk(bytes.into())),
                Err(error) if error.kind() == io::ErrorKind::NotFound => self.on_spoiled(),
                Err(error) => return Err(error),
            },
            Question::Spoiled => self.on_spoiled(),
        })
    }

    fn on_spoiled(&self) -> Answer {
        tracing::error!("the checkpoint on disk is damaged; writing it afresh from memory");
        self.spoiled.store(true, Relaxed);
        Answer::Unable
    }
}
