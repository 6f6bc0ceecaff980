//! Catching up from another replica of the same shard.
//!
//! This is necessary once the acceptors have trimmed the next slot. It is also a shortcut for a
//! replica that is far behind, because acceptors would have to read every shard's records, on the
//! thread that writes their votes.
//!
//! If the peer's journal reaches back far enough, the replica reads the slots from it ([`log`]).
//! Otherwise, if the log has been trimmed, it does a state transfer: it copies the peer's
//! checkpoint ([`download`]), loads it, and continues from there. It also does one if it is gaining
//! on the log too slowly ([`pace`]), and the checkpoint is the quicker way. This file drives an
//! attempt through those stages, and [`source`] is the peer's side.
//!
//! An attempt may be abandoned at any point. The disk stays loadable, and the next attempt keeps
//! the files that have already arrived, and the first part of one that the peer still has. If the peer
//! must write a checkpoint meanwhile, the copy goes on with the newer files ([`offer`]). The peer
//! retains those if it replaces them too, and the replica keeps the slots that follow them ([`spool`]).

mod asker;
mod download;
pub(crate) mod log;
mod offer;
pub(crate) mod pace;
pub(crate) mod presence;
pub(crate) mod source;
pub(crate) mod spool;
mod window;

use std::time::Duration;

use gridlog_protocol::timeouts::{
    STATE_TRANSFER_HOLD, catch_up_pace_period, full_disk_transfer_pause, next_source_pause,
    slow_catch_up, source_stall, source_start,
};
use gridlog_protocol::wire::catch_up::{Answer, FileInfo, Question};
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::{Context, Learner, NodeId, Note, Slot, Ticket, Time};

use self::asker::Asker;
use self::download::Download;
use self::log::{LogCatchUp, Page};
use self::offer::{Offer, PartialCopy};
use self::pace::Pace;
use self::spool::Spool;
use super::job::{Job, Unstored};
use crate::role::{JobContext, Replica, State, peers};

/// How often one attempt asks for a newer checkpoint. A peer that must write one during the copy replaces
/// files both before and after it is asked again, so that one checkpoint costs up to two restarts.
/// One that follows a completed file, and wastes none, is not counted.
const MOST_RESTARTS: u32 = 2;

/// One attempt to catch up from one peer. A replica has at most one at a time.
pub(crate) struct CatchUp {
    id: Ticket,
    asker: Asker,
    stage: Stage,
    /// How often the attempt has asked for a newer checkpoint.
    restarts: u32,
}

enum Stage {
    /// Nothing has come from the peer yet.
    Asking,
    /// Reading the peer's journal.
    LogCatchUp(LogCatchUp),
    /// The peer has offered its checkpoint. The disk may change only while the lanes are idle, so
    /// they are finishing the slots that they have.
    Draining(Offer),
    /// The executor is working out which of the peer's files are needed.
    Planning(Offer),
    StateTransfer(Box<Download>),
    /// The peer replaced a file during the transfer, and has been asked for its checkpoint again.
    Restarting(Option<PartialCopy>),
}

impl CatchUp {
    pub fn peer(&self) -> NodeId {
        self.asker.peer
    }

    /// Whether the peer is delivering, so that there is no point in asking the acceptors.
    pub fn is_under_way(&self) -> bool {
        !matches!(self.stage, Stage::Asking)
    }

    /// Asks for the checkpoint again, unless the peer keeps replacing its files. Another peer's files
    /// are of other slots, so to turn to it would waste all that has been copied.
    fn restart(self, kept_after: Slot, cx: &mut Context) -> Option<CatchUp> {
        let CatchUp { mut asker, restarts, stage, .. } = self;
        let copied = match stage {
            Stage::StateTransfer(download) => download.into_partial_copy(),
            _ => None,
        };
        (restarts < MOST_RESTARTS).then(|| {
            asker.abandon_all();
            asker.ask(Question::RetainedCheckpoint { kept_after }, cx);
            CatchUp {
                id: cx.ticket(),
                asker,
                stage: Stage::Restarting(copied),
                restarts: restarts + 1,
            }
        })
    }

    /// Takes an offer, and keeps what it can of a copy that the peer's checkpoint interrupted.
    fn accept(&mut self, mut offer: Offer, learner: &Learner, spool: &Spool, cx: &mut Context) {
        if let Stage::Restarting(copied) = &mut self.stage
            && let Some(copied) = copied.take_if(|it| it.can_go_on_with(&offer, learner, spool))
        {
            cx.note(Note::CopiesContinued);
            self.restarts -= u32::from(copied.has_advanced);
            offer = copied.go_on_with(offer);
        }
        // The pages of the journal that are still on their way will be ignored.
        self.asker.abandon_all();
        self.stage = Stage::Draining(offer);
    }

    /// Whether the lanes must be given no more of the learner's slots.
    pub fn is_draining(&self) -> bool {
        matches!(self.stage, Stage::Draining(_))
    }
}

impl Replica {
    /// Describes the attempt to an operator.
    pub(crate) fn describe_catch_up(&self, catch_up: &CatchUp, cx: &Context) -> String {
        let (peer, gap) = (cx.membership.name_of(catch_up.peer()), self.describe_gap());
        match &catch_up.stage {
            Stage::Asking if self.learner.is_trimmed_past() => {
                format!("the log is trimmed past this replica; asking {peer} for help")
            }
            Stage::Asking => format!("far behind the log, {gap}; asking {peer} for help"),
            Stage::LogCatchUp(_) => format!("catching up from the journal of {peer}: {gap}"),
            Stage::Draining(_) | Stage::Planning(_) | Stage::Restarting(_) => {
                format!("copying the checkpoint of {peer}")
            }
            Stage::StateTransfer(download) => {
                format!("copying the checkpoint of {peer}: {}", download.describe())
            }
        }
    }

    pub(crate) fn describe_gap(&self) -> String {
        format!("at slot {} of {}{}", self.progress.applied, self.goal(), self.pace.describe())
    }

    /// How long the present stage of catching up will take, if that is known.
    pub(crate) fn time_left(&self) -> Option<Duration> {
        match self.catch_up.as_ref().map(|catch_up| &catch_up.stage) {
            Some(Stage::StateTransfer(download)) => download.pace.time_left(),
            _ => self.pace.time_left(),
        }
    }

    /// The slot that the replica has to reach, as far as it knows.
    pub(crate) fn goal(&self) -> Slot {
        self.learner.known().max(self.whole_at)
    }

    pub(crate) fn poll_catch_up(&mut self, cx: &mut JobContext) {
        self.measure_pace(cx);
        if self.catch_up.is_none() && self.wants_help(cx) && cx.due(self.next_catch_up) {
            self.catch_up = self.next_source(cx).map(|peer| CatchUp {
                id: cx.ticket(),
                asker: Asker::new(peer, cx),
                stage: Stage::Asking,
                restarts: 0,
            });
        }
        let (delivered, is_slow) = (self.learner.delivered(), self.is_slow(cx));
        let needs_peer = self.learner.is_trimmed_past() || self.awaits_proof_of_copy(cx);
        let must_have_saved = self.source_must_have_saved(cx);
        let Some(CatchUp { asker, stage, .. }) = &mut self.catch_up else { return };
        let is_behind = needs_peer || self.learner.is_far_behind() || is_slow;
        let next_shortcut = cx.now + slow_catch_up(self.transfers, cx);
        match stage {
            Stage::Asking if !is_behind => return self.catch_up = None,
            Stage::Asking if self.presence.has_better_than(asker.peer, cx) => {
                return self.give_up_on_source(cx);
            }
            Stage::Asking if asker.is_waiting() => {}
            Stage::Asking => {
                self.next_shortcut = next_shortcut;
                let question = match must_have_saved {
                    Some(saved) => Question::Rebuild { after: delivered, saved },
                    None if is_slow => Question::QuickestAfter(delivered),
                    None => Question::After(delivered),
                };
                asker.ask(question, cx);
            }
            Stage::LogCatchUp(log) => {
                log.fill_window(delivered, asker, cx);
                // While pages are on their way the link is the limit, and each answer adds to its load.
                let is_repeat_due = cx.now >= log.next_inquiry && !asker.is_waiting();
                if is_slow && (cx.now >= self.next_shortcut || is_repeat_due) {
                    log.next_inquiry = cx.now + catch_up_pace_period(cx);
                    self.next_shortcut = next_shortcut;
                    asker.ask(Question::QuickestAfter(delivered), cx);
                }
            }
            Stage::Draining(_) if self.progress.is_idle() && self.from_peer.is_empty() => {
                return self.begin_transfer(cx);
            }
            Stage::Draining(_) | Stage::Planning(_) | Stage::Restarting(_) => {}
            Stage::StateTransfer(download) if download.is_done() => {
                cx.note(Note::Rebuilds);
                self.doubts.copied_from = Some(asker.peer);
                // The peer's journal is the quickest way on from its checkpoint.
                self.next_shortcut = cx.now;
                return self.load_copy(cx);
            }
            Stage::StateTransfer(download) => download.fill_window(asker, cx),
        }
        let (snapshots, limit) = match stage {
            Stage::Asking => (false, source_start(self.source_stalls, cx)),
            Stage::LogCatchUp(_) => (false, source_stall(self.source_stalls, cx)),
            _ => (true, source_stall(self.source_stalls, cx)),
        };
        if !asker.poll(snapshots, limit, cx) {
            self.source_stalls += 1;
            self.give_up_on_source(cx);
        }
    }

    pub(crate) fn poll_spool(&mut self, cx: &mut JobContext) {
        let coming_bytes = match self.catch_up.as_ref().map(|catch_up| &catch_up.stage) {
            Some(Stage::StateTransfer(download)) => download.coming_bytes(),
            _ => 0,
        };
        self.spool.spill(&mut self.learner, coming_bytes, cx);
        if matches!(self.state, State::Loaded) {
            self.spool.refill(&self.learner, cx);
        }
    }

    /// A peer that was delivering is asked once more, since it alone has the rest of its file.
    pub(crate) fn on_link_to_source_down(&mut self, peer: NodeId, cx: &mut Context) {
        match self.catch_up.take_if(|catch_up| catch_up.peer() == peer) {
            Some(broken) if broken.asker.has_advanced() => self.pause_catch_up(cx),
            Some(_) => self.give_up_on_source(cx),
            None => {}
        }
    }

    fn measure_pace(&mut self, cx: &mut Context) {
        let is_loaded = matches!(self.state, State::Loaded);
        if is_loaded && self.is_current(cx) {
            self.pace = Pace::default();
            (self.transfers, self.source_stalls, self.full_disk_transfers) = (0, 0, 0);
            self.spool.is_needed = false;
        } else if is_loaded && self.goal() > self.progress.applied {
            self.pace.observe(self.progress.applied.0, self.goal().0, cx);
        } else {
            self.pace = Pace::default();
        }
    }

    fn is_slow(&self, cx: &Context) -> bool {
        self.pace.is_slower_than(slow_catch_up(self.transfers, cx))
    }

    fn wants_help(&self, cx: &Context) -> bool {
        let is_stuck_far_behind = self.learner.is_far_behind() && !self.learner.has_next();
        let wants_shortcut = (is_stuck_far_behind || self.is_slow(cx))
            && matches!(self.state, State::Loaded)
            && cx.now >= self.next_shortcut;
        // Each offer makes a peer postpone its checkpoints.
        let is_beyond_help = self.has_declined_transfer && !self.state_hashes.is_sound();
        // A vacant shard catches up from the global state instead.
        let is_behind = (self.learner.is_trimmed_past() || wants_shortcut)
            && !cx.membership.placement.is_vacant(self.shard);
        (is_behind && !self.spool.is_reading() || self.awaits_proof_of_copy(cx)) && !is_beyond_help
    }

    /// Tells the peers which part of their journals this replica may come to need.
    pub(crate) fn report_to_peers(&mut self, durable: Slot, cx: &mut Context) {
        let period = STATE_TRANSFER_HOLD.period(cx.settings.patience);
        if cx.every(&mut self.next_peer_report, period) {
            let durable = Some(durable).filter(|_| !self.is_loading());
            for peer in peers(self.shard, cx) {
                cx.send(peer, Message::Replica(ToReplica::Durable(durable)));
            }
        }
    }

    pub(crate) fn on_answer(&mut self, ticket: Ticket, answer: Answer, cx: &mut JobContext) {
        let Some(catch_up) = &mut self.catch_up else { return };
        let has_data = matches!(answer, Answer::Slots { .. } | Answer::Chunk(_));
        let Some(question) = catch_up.asker.settle(ticket, has_data, cx) else { return };
        let is_inquiry = matches!(question, Question::QuickestAfter(_));
        match (question, answer, &mut catch_up.stage) {
            (
                Question::After(after)
                | Question::QuickestAfter(after)
                | Question::Rebuild { after, .. },
                Answer::Slots { values, more },
                Stage::Asking,
            ) => {
                let page = Page { after, values, more };
                let again =
                    if is_inquiry { cx.now + catch_up_pace_period(cx) } else { Time::NEVER };
                catch_up.stage = Stage::LogCatchUp(LogCatchUp::following(&page, again));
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
            (_, Answer::Files { files, chunk_bytes, placed_at, floors }, _) => {
                let manifest = Vec::new();
                self.on_offer(Offer { files, chunk_bytes, placed_at, floors, manifest }, cx);
            }
            // The peer knows no quicker way than its journal.
            (Question::QuickestAfter(_), _, Stage::LogCatchUp(_)) => {}
            (Question::After(slot) | Question::Rebuild { after: slot, .. }, ..)
                if slot != self.learner.delivered() =>
            {
                self.catch_up = None
            }
            (
                Question::Chunk { file, offset },
                Answer::Chunk(bytes),
                Stage::StateTransfer(download),
            ) if bytes.len() as u64 == download.chunk_bytes_at(file, offset) => {
                download.on_chunk(ticket, bytes, cx);
            }
            (_, Answer::Replaced, _) => {
                cx.note(Note::CopiesRestarted);
                self.spool.is_needed = true;
                let kept_after = self.spool.kept_after(&self.learner);
                self.catch_up = self.catch_up.take().and_then(|old| old.restart(kept_after, cx));
                // A peer whose disk is nearly full replaces its files all the time.
                self.sources_tried += usize::from(self.catch_up.is_none());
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
            return self.load(cx);
        }
        let delivered = self.learner.delivered();
        let slots = (1..).map(|step| after.plus(step)).zip(values);
        for (slot, value) in slots.filter(|&(slot, _)| slot > delivered) {
            cx.note(Note::SlotsFromPeers);
            self.epoch = value.membership().map_or(self.epoch, |membership| membership.epoch);
            self.from_peer.push_back((slot, value));
        }
        if let Some(&(last, _)) = self.from_peer.back() {
            self.learner.skip_to(last, self.epoch);
        }
        if !more {
            self.catch_up = None;
        }
    }

    fn on_offer(&mut self, offer: Offer, cx: &mut JobContext) {
        if self.awaits_proof_of_copy(cx) {
            return self.load(cx);
        }
        // While the log can supply the slots soon enough, it is not worth discarding the state.
        let has_begun = matches!(self.state, State::Overtaken);
        let is_wanted = self.learner.is_trimmed_past() || self.is_slow(cx) || has_begun;
        let is_accepted = is_wanted && self.may_take(&offer);
        self.has_declined_transfer = !self.state_hashes.is_sound();
        match &mut self.catch_up {
            Some(catch_up) if is_accepted => catch_up.accept(offer, &self.learner, &self.spool, cx),
            Some(CatchUp { stage: Stage::LogCatchUp(_), .. }) => {}
            _ => self.catch_up = None,
        }
    }

    /// Whether the replica's files may be replaced by those of the offer.
    ///
    /// The leader trims the log on the strength of the slot that this replica has reported durable.
    /// So the disk must never come to hold less: the checkpoint has to be later than that slot, and
    /// the disk may be emptied for it only if the log has already been trimmed past this replica.
    fn may_take(&self, offer: &Offer) -> bool {
        let is_later = offer.manifest_slot().is_some_and(|slot| slot > self.learner.delivered());
        // Files of an earlier placement cannot be replaced one at a time. See [`Job::Plan`].
        let keeps_disk = self.is_trusted()
            && !matches!(self.state, State::Damaged(_))
            && self.saved.manifest_slot >= offer.placed_at;
        // The files of a replica that has diverged may be the only right copy.
        is_later && self.state_hashes.is_sound() && (self.learner.is_trimmed_past() || keeps_disk)
    }

    fn begin_transfer(&mut self, cx: &mut JobContext) {
        let Some(CatchUp { id, asker, stage: Stage::Draining(offer), restarts }) =
            self.catch_up.take()
        else {
            unreachable!("a transfer begins when the lanes have drained")
        };
        if !self.may_take(&offer) {
            // The lanes are idle, and the learner may have slots for them.
            return cx.wake_soon();
        }
        if matches!(self.state, State::Damaged(_)) {
            if self.doubts.take_last_try() {
                return self.reload(cx);
            }
            cx.assign(Job::WipeSnapshots);
        }
        // That leaves the learner's room for the slots that follow the checkpoint.
        self.learner.forget_through(offer.manifest_slot().unwrap_or_default());
        self.spool.forget_through(offer.manifest_slot().unwrap_or_default(), cx);
        // Nobody had the slots that followed the last copy.
        self.spool.is_needed |= self.transfers > 0
            && matches!(self.state, State::Loaded)
            && self.learner.is_trimmed_past();
        let (files, floors, placed_at) =
            (offer.files.clone(), offer.floors.clone(), offer.placed_at);
        self.catch_up = Some(CatchUp { id, asker, stage: Stage::Planning(offer), restarts });
        self.transfers += u32::from(matches!(self.state, State::Loaded));
        self.state = State::Overtaken;
        cx.assign(Job::Plan { attempt: id, files, placed_at, floors });
    }

    pub(crate) fn on_planned(&mut self, attempt: Ticket, files: Vec<FileInfo>, offset: u64) {
        if let Some(catch_up) = self.catch_up.as_mut().filter(|catch_up| catch_up.id == attempt)
            && let Stage::Planning(offer) = &mut catch_up.stage
        {
            catch_up.stage = Stage::StateTransfer(
                Download::new(attempt, std::mem::take(offer), files, offset).into(),
            );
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
            (Ok(()), Stage::StateTransfer(download)) => {
                self.copied_at = cx.now;
                download.on_stored(cx.now)
            }
            (Ok(()), _) => {}
            (Err(Unstored::Spoiled), _) => {
                tracing::warn!(peer = %catch_up.peer(), "a peer's checkpoint file is damaged");
                catch_up.asker.ask(Question::Spoiled, cx);
                self.give_up_on_source(cx);
            }
            (Err(Unstored::DiskFull), _) => {
                // Only files that are older than the trimmed log are not counted on as a copy.
                if self.learner.is_trimmed_past() {
                    tracing::warn!(
                        "no room for a peer's checkpoint; emptying the disk to try again"
                    );
                    self.wipe(cx);
                }
                self.catch_up = None;
                self.next_catch_up =
                    cx.now + full_disk_transfer_pause(self.full_disk_transfers, cx);
                self.full_disk_transfers += 1;
                cx.due(self.next_catch_up);
            }
        }
    }

    /// The acceptors are a slow way through a long gap, so each peer gets its turn before the replica rests.
    pub(crate) fn give_up_on_source(&mut self, cx: &mut Context) {
        self.catch_up = None;
        self.sources_tried += 1;
        if !self.sources_tried.is_multiple_of(peers(self.shard, cx).len().max(1)) {
            self.next_shortcut = cx.now;
        }
        self.pause_catch_up(cx);
    }

    fn pause_catch_up(&mut self, cx: &mut Context) {
        self.next_catch_up = cx.now + next_source_pause(cx);
        cx.due(self.next_catch_up);
    }

    fn next_source(&self, cx: &Context) -> Option<NodeId> {
        let peers = peers(self.shard, cx);
        let turn = (cx.me.0 as usize + self.sources_tried).checked_rem(peers.len())?;
        Some(peers[turn])
    }
}
