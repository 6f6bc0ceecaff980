//! The pipelined download of a peer's checkpoint files.

use std::collections::{BTreeSet, VecDeque};
use std::{iter, mem};

use bytes::Bytes;
use gridlog_protocol::wire::catch_up::{FileId, FileInfo, Question};
use gridlog_protocol::{Note, Ticket, Time};

use super::asker::Asker;
use super::offer::{Offer, PartialCopy};
use super::pace::Pace;
use super::window::Window;
use crate::job::Job;
use crate::role::JobContext;

/// Downloads files. Chunks may arrive in any order, but are given to the disk in order. The manifest
/// is asked for first, before the peer can replace it, and is given to the disk last.
pub(super) struct Download {
    attempt: Ticket,
    offer: Offer,
    chunk_bytes: u64,
    /// What has not been asked for yet: these files, each from an offset.
    files: VecDeque<(FileInfo, u64)>,
    asked: VecDeque<Asked>,
    storing: usize,
    window: Window,
    /// How many files were needed at first, other than the manifest.
    needed: usize,
    received_bytes: u64,
    total_bytes: u64,
    pub pace: Pace,
}

struct Asked {
    ticket: Ticket,
    at: Time,
    file: FileId,
    chunk: Option<Bytes>,
}

impl Download {
    /// `needed` are the files of `offer` that the disk lacks. It has `offset` bytes of the first.
    pub fn new(attempt: Ticket, mut offer: Offer, needed: Vec<FileInfo>, offset: u64) -> Download {
        let offsets = iter::once(offset).chain(iter::repeat(0));
        let mut files = VecDeque::from_iter(needed.into_iter().zip(offsets));
        let manifest = files.pop_back_if(|(file, _)| file.id == FileId::Manifest);
        let needed = files.len();
        match manifest {
            Some(manifest) if offer.manifest.is_empty() => files.push_front(manifest),
            Some(_) => {}
            None => offer.manifest.clear(),
        }
        Download {
            attempt,
            chunk_bytes: offer.chunk_bytes.max(1).into(),
            offer,
            total_bytes: files.iter().map(|(file, _)| file.bytes).sum(),
            files,
            asked: VecDeque::new(),
            storing: 0,
            window: Window::default(),
            needed,
            received_bytes: offset,
            pace: Pace::default(),
        }
    }

    /// What has been copied, if that includes the manifest.
    pub fn into_partial_copy(self) -> Option<PartialCopy> {
        let unasked = self.files.iter().map(|(file, _)| file.id);
        let missing = BTreeSet::from_iter(self.asked.iter().map(|it| it.file).chain(unasked));
        let mut offer = self.offer;
        offer.files.retain(|file| !missing.contains(&file.id));
        let has_manifest = !offer.manifest.is_empty() && !missing.contains(&FileId::Manifest);
        has_manifest.then_some(PartialCopy { offer, has_advanced: missing.len() < self.needed })
    }

    /// The size that a chunk must have. A peer that has restarted may cut its files otherwise than
    /// it offered to, and the copy would then fail its hash though the peer's file is sound.
    pub fn chunk_bytes_at(&self, file: FileInfo, offset: u64) -> u64 {
        self.chunk_bytes.min(file.bytes.saturating_sub(offset))
    }

    pub fn on_chunk(&mut self, ticket: Ticket, bytes: Bytes, cx: &mut JobContext) {
        if let Some(asked) = self.asked.iter_mut().find(|it| it.ticket == ticket) {
            asked.chunk = Some(bytes);
            self.window.on_answered(cx.now.since(asked.at));
        }
        while let Some(Asked { file, chunk: Some(bytes), .. }) =
            self.asked.pop_front_if(|it| it.chunk.is_some())
        {
            self.received_bytes += bytes.len() as u64;
            cx.note(Note::ChunksCopied);
            match file {
                FileId::Manifest => self.offer.manifest.push(bytes),
                _ => self.store(bytes, cx),
            }
        }
    }

    fn store(&mut self, bytes: Bytes, cx: &mut JobContext) {
        self.storing += 1;
        cx.assign(Job::Store { attempt: self.attempt, bytes });
    }

    pub fn on_stored(&mut self, now: Time) {
        self.window.on_stored(now);
        self.storing -= 1;
    }

    pub fn fill_window(&mut self, asker: &mut Asker, cx: &mut JobContext) {
        self.pace.observe(self.received_bytes, self.total_bytes, cx);
        let window = self.window.chunks(self.chunk_bytes, cx);
        while self.asked.len() + self.storing < window
            && let Some((file, offset)) = self.files.pop_front()
        {
            let ticket = asker.ask(Question::Chunk { file, offset }, cx);
            self.asked.push_back(Asked { ticket, at: cx.now, file: file.id, chunk: None });
            if offset + self.chunk_bytes < file.bytes {
                self.files.push_front((file, offset + self.chunk_bytes));
            }
        }
        if self.has_all_arrived() {
            mem::take(&mut self.offer.manifest).into_iter().for_each(|it| self.store(it, cx));
        }
    }

    fn has_all_arrived(&self) -> bool {
        self.files.is_empty() && self.asked.is_empty()
    }

    pub fn is_done(&self) -> bool {
        self.has_all_arrived() && self.offer.manifest.is_empty() && self.storing == 0
    }

    /// How much has yet to arrive.
    pub fn coming_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.received_bytes)
    }

    pub fn describe(&self) -> String {
        let (received, total) = (self.received_bytes >> 20, self.total_bytes.div_ceil(1 << 20));
        format!("{received} of {total} MiB{}", self.pace.describe())
    }
}
