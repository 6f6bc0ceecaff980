//! Questions to one peer, repeated until they are answered, and a window of chunks built on them.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{FileInfo, Job, Question};
use crate::message::{Message, ToReplica};
use crate::{Context, Effect, NodeId, Note, Ticket, Time};

/// How many chunks may be between the peer's disk and this one.
const WINDOW: usize = 16;
/// After this many ever longer silences in a row, the peer is taken for dead.
const MAX_SILENCES: u32 = 4;

pub(super) struct Asker {
    pub peer: NodeId,
    open: Vec<(Ticket, Question)>,
    deadline: Time,
    silences: u32,
}

impl Asker {
    pub fn new(peer: NodeId) -> Asker {
        Asker { peer, open: Vec::new(), deadline: Time::NEVER, silences: 0 }
    }

    pub fn ask(&mut self, question: Question, cx: &mut Context) -> Ticket {
        let ticket = cx.ticket();
        if self.open.is_empty() {
            self.wind(cx);
        }
        self.open.push((ticket, question.clone()));
        cx.send(self.peer, Message::Replica(ToReplica::Question { ticket, question }));
        ticket
    }

    pub fn is_waiting(&self) -> bool {
        !self.open.is_empty()
    }

    /// The question behind `ticket`, unless it has been answered before.
    pub fn settle(&mut self, ticket: Ticket, cx: &Context) -> Option<Question> {
        let index = self.open.iter().position(|&(open, _)| open == ticket)?;
        self.silences = 0;
        self.wind(cx);
        Some(self.open.remove(index).1)
    }

    /// Repeats what is overdue. False once the peer is taken for dead.
    pub fn poll(&mut self, cx: &mut Context) -> bool {
        if self.is_waiting() && cx.due(self.deadline) {
            self.silences += 1;
            if self.silences == MAX_SILENCES {
                return false;
            }
            self.wind(cx);
            cx.due(self.deadline);
            for (ticket, question) in self.open.iter().cloned() {
                cx.send(self.peer, Message::Replica(ToReplica::Question { ticket, question }));
            }
        }
        true
    }

    fn wind(&mut self, cx: &Context) {
        self.deadline = cx.now + cx.patience() * (2 << self.silences);
    }
}

/// Brings the bytes of some files to the disk, in order.
pub(super) struct Download {
    attempt: Ticket,
    chunk_bytes: u64,
    /// What has not been asked for yet: these files, from `offset` in the first.
    files: VecDeque<FileInfo>,
    offset: u64,
    asked: VecDeque<(Ticket, Option<Bytes>)>,
    storing: usize,
}

impl Download {
    pub fn new(attempt: Ticket, files: Vec<FileInfo>, chunk_bytes: u32) -> Download {
        let (files, chunk_bytes) = (files.into(), chunk_bytes.max(1).into());
        Download { attempt, chunk_bytes, files, offset: 0, asked: VecDeque::new(), storing: 0 }
    }

    pub fn on_chunk(&mut self, ticket: Ticket, bytes: Bytes, cx: &mut Context) {
        if let Some((_, place)) = self.asked.iter_mut().find(|(asked, _)| *asked == ticket) {
            *place = Some(bytes);
        }
        while let Some((_, Some(bytes))) = self.asked.pop_front_if(|(_, bytes)| bytes.is_some()) {
            self.storing += 1;
            cx.note(Note::ChunksCopied);
            cx.effects.push(Effect::Replica(Job::Store { attempt: self.attempt, bytes }));
        }
    }

    pub fn on_stored(&mut self) {
        self.storing -= 1;
    }

    pub fn fill_window(&mut self, asker: &mut Asker, cx: &mut Context) {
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

    pub fn bytes_left(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).sum::<u64>() - self.offset
    }
}
