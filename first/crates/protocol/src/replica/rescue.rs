//! Catching up from a peer, once the acceptors have trimmed the next slot.
//!
//! If the peer's journal reaches back far enough, its slots stand in for the log. Otherwise the
//! replica first copies the peer's checkpoint and loads that. Any attempt may be dropped at any
//! point: the disk stays loadable, and the next attempt keeps the files that have arrived.

use super::download::{Asker, Download};
use super::{Answer, FileInfo, Job, Question, Replica, State, Unstored};
use crate::message::{Message, ToReplica};
use crate::value::Value;
use crate::{Context, NodeId, Note, Slot, Ticket};

/// One attempt, with one peer.
pub(super) struct Rescue {
    id: Ticket,
    asker: Asker,
    stage: Stage,
}

enum Stage {
    /// Nothing has come from the peer yet.
    Asking,
    /// Reading its journal.
    Reciting,
    /// The disk is working out which of its files are needed.
    Planning {
        chunk_bytes: u32,
    },
    Copying(Download),
}

impl Rescue {
    pub fn peer(&self) -> NodeId {
        self.asker.peer
    }

    /// Whether the peer is delivering, so that there is no point in asking the acceptors.
    pub fn is_under_way(&self) -> bool {
        !matches!(self.stage, Stage::Asking)
    }

    pub fn describe(&self, cx: &Context) -> String {
        let peer = cx.membership.name_of(self.peer());
        match &self.stage {
            Stage::Asking => {
                format!("the log is trimmed past this replica; asking {peer} for help")
            }
            Stage::Reciting => format!("catching up from the journal of {peer}"),
            Stage::Planning { .. } => format!("copying the checkpoint of {peer}"),
            Stage::Copying(download) => {
                let mebibytes = download.bytes_left().div_ceil(1 << 20);
                format!("copying the checkpoint of {peer}: {mebibytes} MiB to go")
            }
        }
    }
}

impl Replica {
    pub(super) fn poll_rescue(&mut self, cx: &mut Context) {
        if self.rescue.is_none() && self.order.is_trimmed_past() && cx.due(self.next_rescue) {
            self.rescue = self.helper(cx).map(|peer| Rescue {
                id: cx.ticket(),
                asker: Asker::new(peer),
                stage: Stage::Asking,
            });
        }
        let Some(Rescue { asker, stage, .. }) = &mut self.rescue else { return };
        match stage {
            Stage::Asking if !self.order.is_trimmed_past() => return self.rescue = None,
            Stage::Asking | Stage::Reciting => {
                // One page is on its way while the lanes work through the one before.
                if !asker.is_waiting() && self.recited.is_empty() {
                    asker.ask(Question::After(self.order.delivered()), cx);
                }
            }
            Stage::Planning { .. } => {}
            Stage::Copying(download) if download.is_done() => {
                cx.note(Note::Rebuilds);
                let source = asker.peer;
                return self.load(Some(source), cx);
            }
            Stage::Copying(download) => download.fill_window(asker, cx),
        }
        if !asker.poll(cx) {
            self.give_up_on_helper(cx);
        }
    }

    /// Asks the peer whose checkpoint is being loaded to keep the journal that follows it.
    pub(super) fn keep_source(&mut self, source: NodeId, cx: &mut Context) {
        if cx.every(&mut self.next_reminder, cx.patience() * 3) {
            cx.send(source, Message::Replica(ToReplica::StillCopying));
        }
    }

    pub(super) fn on_answer(&mut self, ticket: Ticket, answer: Answer, cx: &mut Context) {
        let Some(rescue) = &mut self.rescue else { return };
        let Some(question) = rescue.asker.settle(ticket, cx) else { return };
        match (question, answer, &mut rescue.stage) {
            (Question::After(slot), ..) if slot != self.order.delivered() => self.rescue = None,
            (Question::After(slot), Answer::Slots { values, more }, _) => {
                rescue.stage = Stage::Reciting;
                self.on_recited(slot, values, more, cx);
            }
            // The journal may have brought this replica within reach of the acceptors.
            (_, Answer::Files { .. }, _) if !self.order.is_trimmed_past() => self.rescue = None,
            (Question::After(_), Answer::Files { files, chunk_bytes }, _) => {
                // The disk may be changed only once the lanes are idle. The question is repeated.
                if self.progress.is_idle() {
                    rescue.stage = Stage::Planning { chunk_bytes };
                    let attempt = rescue.id;
                    self.on_offer(attempt, files, cx);
                }
            }
            (_, Answer::Chunk(bytes), Stage::Copying(download)) => {
                download.on_chunk(ticket, bytes, cx);
            }
            (_, Answer::Replaced, _) => {
                cx.note(Note::CopiesRestarted);
                self.rescue = None;
            }
            _ => self.give_up_on_helper(cx),
        }
    }

    fn on_recited(&mut self, mut slot: Slot, values: Vec<Value>, more: bool, cx: &mut Context) {
        if !matches!(self.state, State::Loaded) {
            return self.load(None, cx);
        }
        cx.note_many(Note::SlotsRecited, values.len() as u64);
        for value in values {
            slot = slot.next();
            self.epoch = value.membership().map_or(self.epoch, |membership| membership.epoch);
            self.recited.push_back((slot, value));
        }
        self.restart_order(slot, cx);
        if !more {
            self.rescue = None;
        }
    }

    fn on_offer(&mut self, attempt: Ticket, files: Vec<FileInfo>, cx: &mut Context) {
        if matches!(self.state, State::Damaged(_)) {
            self.wipe(cx);
        }
        self.state = State::Overtaken;
        super::assign(Job::Plan { attempt, files }, cx);
    }

    pub(super) fn on_planned(&mut self, attempt: Ticket, files: Vec<FileInfo>) {
        if let Some(rescue) = self.rescue.as_mut().filter(|rescue| rescue.id == attempt)
            && let Stage::Planning { chunk_bytes } = rescue.stage
        {
            rescue.stage = Stage::Copying(Download::new(attempt, files, chunk_bytes));
        }
    }

    pub(super) fn on_stored(
        &mut self,
        attempt: Ticket,
        result: Result<(), Unstored>,
        cx: &mut Context,
    ) {
        let Some(rescue) = self.rescue.as_mut().filter(|rescue| rescue.id == attempt) else {
            return;
        };
        match (result, &mut rescue.stage) {
            (Ok(()), Stage::Copying(download)) => download.on_stored(),
            (Ok(()), _) => {}
            (Err(Unstored::Spoiled), _) => {
                tracing::warn!(peer = %rescue.peer(), "a peer's checkpoint file is damaged");
                rescue.asker.ask(Question::Spoiled, cx);
                self.give_up_on_helper(cx);
            }
            (Err(Unstored::DiskFull), _) => {
                // What is here is older than the trimmed log, so no promise rests on it.
                tracing::warn!("no room for a peer's checkpoint; emptying the disk to try again");
                self.wipe(cx);
                self.rescue = None;
                self.next_rescue = cx.now + cx.patience() * 10;
                cx.due(self.next_rescue);
            }
        }
    }

    pub(super) fn give_up_on_helper(&mut self, cx: &mut Context) {
        self.rescue = None;
        self.helpers_tried += 1;
        self.next_rescue = cx.now + cx.patience();
        cx.due(self.next_rescue);
    }

    fn helper(&self, cx: &Context) -> Option<NodeId> {
        let peers = super::peers(self.shard, cx);
        let turn = (cx.me.0 as usize + self.helpers_tried).checked_rem(peers.len())?;
        Some(peers[turn])
    }
}
