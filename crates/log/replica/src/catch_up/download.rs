//! The pipelined download of a peer's checkpoint files.

use std::collections::VecDeque;

use bytes::Bytes;
use gridlog_protocol::wire::catch_up::{FileInfo, Question};
use gridlog_protocol::{Context, Note, Ticket};

use super::asker::Asker;
use super::pace::Pace;
use crate::job::Job;
use crate::role::JobContext;

/// How many chunks may have been requested and not yet stored.
const WINDOW: usize = 16;

/// Downloads files. Chunks may arrive in any order, but are given to the disk in order.
pub(crate) struct Download {
    attempt: Ticket,
    chunk_bytes: u64,
    /// What has not been asked for yet: these files, from `offset` in the first.
    files: VecDeque<FileInfo>,
    offset: u64,
    asked: VecDeque<(Ticket, Option<Bytes>)>,
    storing: usize,
    received_bytes: u64,
    total_bytes: u64,
    pub pace: Pace,
}

impl Download {
    /// The disk already has `offset` bytes of the first file.
    pub fn new(attempt: Ticket, files: Vec<FileInfo>, offset: u64, chunk_bytes: u32) -> Download {
        Download {
            attempt,
            chunk_bytes: chunk_bytes.max(1).into(),
            total_bytes: files.iter().map(|file| file.bytes).sum(),
            files: files.into(),
            offset,
            asked: VecDeque::new(),
            storing: 0,
            received_bytes: offset,
            pace: Pace::default(),
        }
    }

    /// The size that a chunk must have. A peer that has restarted may cut its files otherwise than
    /// it offered to, and the copy would then fail its hash though the peer's file is sound.
    pub fn chunk_bytes_at(&self, file: FileInfo, offset: u64) -> u64 {
        self.chunk_bytes.min(file.bytes.saturating_sub(offset))
    }

    pub fn on_chunk(&mut self, ticket: Ticket, bytes: Bytes, cx: &mut JobContext) {
        if let Some((_, place)) = self.asked.iter_mut().find(|(asked, _)| *asked == ticket) {
            *place = Some(bytes);
        }
        while let Some((_, Some(bytes))) = self.asked.pop_front_if(|(_, bytes)| bytes.is_some()) {
            self.storing += 1;
            self.received_bytes += bytes.len() as u64;
            cx.note(Note::ChunksCopied);
            cx.assign(Job::Store { attempt: self.attempt, bytes });
        }
    }

    pub fn on_stored(&mut self) {
        self.storing -= 1;
    }

    pub fn fill_window(&mut self, asker: &mut Asker, cx: &mut Context) {
        self.pace.observe(self.received_bytes, self.total_bytes, cx);
        while self.asked.len() + self.storing < WINDOW
            && let Some(&file) = self.files.front()
        {
            let ticket = asker.ask(Question::Chunk { file, offset: self.offset }, cx);
            self.asked.push_back((ticket, None));
            self.offset += self.chunk_bytes;
            if self.offset >= file.bytes {
                self.files.pop_front();
                self.offset = 0;
            }
        }
    }

    pub fn is_done(&self) -> bool {
        self.files.is_empty() && self.asked.is_empty() && self.storing == 0
    }

    pub fn describe(&self) -> String {
        let (received, total) = (self.received_bytes >> 20, self.total_bytes.div_ceil(1 << 20));
        format!("{received} of {total} MiB{}", self.pace.describe())
    }
}
