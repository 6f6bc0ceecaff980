//! Catching up from another replica of the same shard.
//!
//! This is necessary once the acceptors have trimmed the next slot. It is also a shortcut for a
//! replica that is far behind, because acceptors would have to read every shard's records, on the
//! thread that writes their votes.
//!
//! If the peer's journal reaches back far enough, the replica reads the slots from it ([`log`]).
//! Otherwise, if the log has been trimmed, it does a state transfer: it copies the peer's
//! checkpoint ([`download`]), loads it, and continues from there. This file drives an attempt
//! through those stages, and [`source`] is the peer's side.
//!
//! An attempt may be abandoned at any point. The disk stays loadable, and the next attempt keeps
//! the files that have already arrived.

mod download;
mod log;
pub(crate) mod source;

use gridlog_protocol::timeouts::STATE_TRANSFER_HOLD;
use gridlog_protocol::wire::catch_up::{Answer, FileInfo, Question};
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::{Context, NodeId, Note, Ticket};

use self::download::{Asker, Download};
use self::log::{LogCatchUp, Page};
use super::job::{Job, Unstored};
use crate::role::{JobContext, Replica, State};

/// After an attempt, the acceptors get this many timeouts to supply the few slots that the peer had
/// not saved yet. Another log catch-up would only end with a new gap of the same kind.
const SHORTCUT_PAUSE_IN_PATIENCES: u32 = 50;

/// One attempt to catch up from one peer. A replica has at most one at a time.
pub(crate) struct CatchUp {
    id: Ticket,
    asker: Asker,
    stage: Stage,
}

enum Stage {
    /// Nothing has come from the peer yet.
    Asking,
    /// Reading the peer's journal.
    LogCatchUp(LogCatchUp),
    /// The executor is working out which of the peer's files are needed.
    Planning {
        chunk_bytes: u32,
    },
    StateTransfer(Download),
}

impl CatchUp {
    pub fn peer(&self) -> NodeId {
        self.asker.peer
    }

    /// Whether the peer is delivering, so that there is no point in asking the acceptors.
    pub fn is_under_way(&self) -> bool {
        !matches!(self.stage, Stage::Asking)
    }

    pub fn describe(&self, is_stranded: bool, cx: &Context) -> String {
        let peer = cx.membership.name_of(self.peer());
        match &self.stage {
            Stage::Asking if is_stranded => {
                format!("the log is trimmed past this replica; asking {peer} for help")
            }
            Stage::Asking => format!("far behind the log; asking {peer} for help"),
            Stage::LogCatchUp(_) => format!("catching up from the journal of {peer}"),
            Stage::Planning { .. } => format!("copying the checkpoint of {peer}"),
            Stage::StateTransfer(download) => {
                let mebibytes = download.bytes_left().div_ceil(1 << 20);
                format!("copying the checkpoint of {peer}: {mebibytes} MiB to go")
            }
        }
    }
}

impl Replica {
    pub(crate) fn poll_catch_up(&mut self, cx: &mut JobContext) {
        if self.catch_up.is_none() && self.wants_help(cx) && cx.due(self.next_catch_up) {
            self.catch_up = self.next_source(cx).map(|peer| CatchUp {
                id: cx.ticket(),
                asker: Asker::new(peer),
                stage: Stage::Asking,
            });
        }
        let Some(CatchUp { asker, stage, .. }) = &mut self.catch_up else { return };
        self.next_shortcut = cx.now + cx.settings.patience * SHORTCUT_PAUSE_IN_PATIENCES;
        match stage {
            Stage::Asking if !self.learner.is_trimmed_past() && !self.learner.is_far_behind() => {
                return self.catch_up = None;
            }
            Stage::LogCatchUp(log) => log.fill_window(asker, cx),
            Stage::Asking => {
                if !asker.is_waiting() {
                    asker.ask(Question::After(self.learner.delivered()), cx);
                }
            }
            Stage::Planning { .. } => {}
            Stage::StateTransfer(download) if download.is_done() => {
                cx.note(Note::Rebuilds);
                let source = asker.peer;
                return self.load(Some(source), cx);
            }
            Stage::StateTransfer(download) => download.fill_window(asker, cx),
        }
        if !asker.poll(cx) {
            self.give_up_on_source(cx);
        }
    }

    fn wants_help(&self, cx: &Context) -> bool {
        let wants_shortcut = self.learner.is_far_behind()
            && !self.learner.has_next()
            && matches!(self.state, State::Loaded)
            && cx.now >= self.next_shortcut;
        (self.learner.is_trimmed_past() || wants_shortcut)
            && !cx.membership.placement.is_vacant(self.shard)
    }

    /// Asks the peer whose checkpoint is being loaded to keep the journal that follows it.
    pub(crate) fn keep_source(&mut self, source: NodeId, cx: &mut Context) {
        if cx.every(&mut self.next_reminder, STATE_TRANSFER_HOLD.period(cx.settings.patience)) {
            cx.send(source, Message::Replica(ToReplica::StillCopying));
        }
    }

    pub(crate) fn on_answer(&mut self, ticket: Ticket, answer: Answer, cx: &mut JobContext) {
        let Some(catch_up) = &mut self.catch_up else { return };
        let Some(question) = catch_up.asker.settle(ticket, cx) else { return };
        match (question, answer, &mut catch_up.stage) {
            (Question::After(after), Answer::Slots { values, more }, _) => {
                let page = Page { after, values, more };
                catch_up.stage = Stage::LogCatchUp(LogCatchUp::following(&page));
                self.on_log_page(page, cx);
            }
            (Question::Between { after, .. }, answer, Stage::LogCatchUp(log)) => {
                // The peer's journal may end within the window. The pages before its end are still
                // valid.
                log.on_page(match answer {
                    Answer::Slots { values, more } => Page { after, values, more },
                    _ => Page { after, values: Vec::new(), more: false },
                });
            }
            (Question::After(slot), ..) if slot != self.learner.delivered() => self.catch_up = None,
            // The acceptors still have the slots, so a shortcut is not worth discarding the state.
            (_, Answer::Files { .. }, _) if !self.learner.is_trimmed_past() => self.catch_up = None,
            (Question::After(_), Answer::Files { files, chunk_bytes, placed_at }, _) => {
                // The disk may change only while the lanes are idle. Otherwise the question is
                // asked again.
                if self.progress.is_idle() && self.from_peer.is_empty() {
                    catch_up.stage = Stage::Planning { chunk_bytes };
                    let attempt = catch_up.id;
                    self.on_offer(Job::Plan { attempt, files, placed_at }, cx);
                }
            }
            (_, Answer::Chunk(bytes), Stage::StateTransfer(download)) => {
                download.on_chunk(ticket, bytes, cx);
            }
            (_, Answer::Replaced, _) => {
                cx.note(Note::CopiesRestarted);
                self.catch_up = None;
            }
            _ => self.give_up_on_source(cx),
        }
    }

    /// Takes the next page once the lanes have been given the last, so that the window bounds
    /// memory.
    pub(crate) fn turn_page(&mut self, cx: &mut JobContext) {
        while self.from_peer.is_empty()
            && let Some(CatchUp { asker, stage: Stage::LogCatchUp(log), .. }) = &mut self.catch_up
            && let Some(page) = log.pop(asker, cx)
        {
            self.on_log_page(page, cx);
        }
    }

    /// Queues a page's slots for the lanes, except those that the learner has delivered meanwhile.
    fn on_log_page(&mut self, Page { after, values, more }: Page, cx: &mut JobContext) {
        if !matches!(self.state, State::Loaded) {
            return self.load(None, cx);
        }
        let delivered = self.learner.delivered();
        let slots = (1..).map(|step| after.plus(step)).zip(values);
        for (slot, value) in slots.filter(|&(slot, _)| slot > delivered) {
            cx.note(Note::SlotsFromPeers);
            self.epoch = value.membership().map_or(self.epoch, |membership| membership.epoch);
            self.from_peer.push_back((slot, value));
        }
        if let Some(&(last, _)) = self.from_peer.back() {
            self.restart_learner(last);
        }
        if !more {
            self.catch_up = None;
        }
    }

    fn on_offer(&mut self, plan: Job, cx: &mut JobContext) {
        if matches!(self.state, State::Damaged(_)) {
            cx.assign(Job::WipeSnapshots);
        }
        self.state = State::Overtaken;
        cx.assign(plan);
    }

    pub(crate) fn on_planned(&mut self, attempt: Ticket, files: Vec<FileInfo>) {
        if let Some(catch_up) = self.catch_up.as_mut().filter(|catch_up| catch_up.id == attempt)
            && let Stage::Planning { chunk_bytes } = catch_up.stage
        {
            catch_up.stage = Stage::StateTransfer(Download::new(attempt, files, chunk_bytes));
        }
    }

    pub(crate) fn on_stored(
        &mut self,
        attempt: Ticket,
        result: Result<(), Unstored>,
        cx: &mut JobContext,
    ) {
        let Some(catch_up) = self.catch_up.as_mut().filter(|catch_up| catch_up.id == attempt)
        else {
            return;
        };
        match (result, &mut catch_up.stage) {
            (Ok(()), Stage::StateTransfer(download)) => download.on_stored(),
            (Ok(()), _) => {}
            (Err(Unstored::Spoiled), _) => {
                tracing::warn!(peer = %catch_up.peer(), "a peer's checkpoint file is damaged");
                catch_up.asker.ask(Question::Spoiled, cx);
                self.give_up_on_source(cx);
            }
            (Err(Unstored::DiskFull), _) => {
                // Our own files are older than the trimmed log, so no durability promise depends on
                // them.
                tracing::warn!("no room for a peer's checkpoint; emptying the disk to try again");
                self.wipe(cx);
                self.catch_up = None;
                self.next_catch_up = cx.now + cx.settings.patience * 10;
                cx.due(self.next_catch_up);
            }
        }
    }

    pub(crate) fn give_up_on_source(&mut self, cx: &mut Context) {
        self.catch_up = None;
        self.sources_tried += 1;
        self.next_catch_up = cx.now + cx.patience();
        cx.due(self.next_catch_up);
    }

    fn next_source(&self, cx: &Context) -> Option<NodeId> {
        let peers = crate::role::peers(self.shard, cx);
        let turn = (cx.me.0 as usize + self.sources_tried).checked_rem(peers.len())?;
        Some(peers[turn])
    }
}
