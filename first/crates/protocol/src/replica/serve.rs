//! The replica's everyday work: slots and reads go to the lanes, and replies come back.

use std::sync::Arc;
use std::time::Duration;

use super::reads::Read;
use super::{Job, Outcome, Replica, Round, State};
use crate::frontend::Refusal;
use crate::message::{Message, ToBatcher};
use crate::value::Value;
use crate::{Context, NodeId, Note, Role, Slot, Time};

/// A round closes once it has this much of slots, or this much of reads. Each has an allowance of
/// its own, so that neither starves the other.
const ROUND_SLOT_BYTES: usize = 512 << 10;
const ROUND_READ_BYTES: usize = 256 << 10;
/// A replica further behind than this leaves the clients to its peers.
const MAX_SLOTS_BEHIND: u64 = 20_000;
const MAX_LAG_IN_PATIENCES: u32 = 20;

impl Replica {
    pub(super) fn is_serving(&self, cx: &Context) -> bool {
        matches!(self.state, State::Loaded) && self.marks.is_sound() && self.is_current(cx)
    }

    pub(super) fn is_current(&self, cx: &Context) -> bool {
        let applied = self.progress.applied;
        applied >= self.whole_at
            && self.rescue.is_none()
            && !self.order.is_trimmed_past()
            && self.order.known().since(applied) <= MAX_SLOTS_BEHIND
            && self.progress.lag(cx.now) <= cx.patience() * MAX_LAG_IN_PATIENCES
    }

    pub(super) fn on_ping(&mut self, batcher: NodeId, sent: Time, cx: &mut Context) {
        if self.is_serving(cx) {
            let backlog = self.delay(cx.now).max(self.progress.lag(cx.now));
            let pong = ToBatcher::Pong { role: Role::Replica, sent, backlog };
            cx.send(batcher, Message::Batcher(pong));
        }
    }

    pub(super) fn on_read(&mut self, read: Read, cx: &mut Context) {
        if self.is_outdated(&read, cx) {
            read.send_back(cx);
        } else if !self.is_serving(cx) {
            read.refuse(Refusal::Again, cx);
        } else if self.delay(cx.now) > cx.patience() {
            read.refuse(Refusal::Overloaded, cx);
        } else {
            self.order.want(read.watermark);
            self.reads.admit(read, cx);
        }
    }

    /// Tells the clients of reads that cannot be answered soon to try elsewhere.
    pub(super) fn sweep_reads(&mut self, cx: &mut Context) {
        if !self.reads.is_empty() && cx.every(&mut self.next_sweep, cx.patience()) {
            let serving = self.is_serving(cx);
            let stale = |read: &Read| cx.now.since(read.arrived) > cx.patience() * 10;
            for read in self.reads.take_if(|read| !serving || stale(read)) {
                read.refuse(Refusal::Again, cx);
            }
        }
    }

    pub(super) fn dispatch(&mut self, cx: &mut Context) {
        self.progress.observe(self.order.known(), cx.now);
        while self.progress.has_room() {
            let mut round = Round::default();
            self.take_slots(&mut round, cx);
            self.take_reads(&mut round, cx);
            round.repeat_halves = self.submitter.should_repeat(cx);
            if round.slots.is_empty() && round.reads.is_empty() && !round.repeat_halves {
                return;
            }
            self.progress.start_round(cx.now, round.repeat_halves);
            super::assign(Job::Run(Arc::new(round)), cx);
        }
    }

    pub(super) fn on_ran(&mut self, outcome: Outcome, cx: &mut Context) {
        let before = self.progress.applied;
        let round = self.progress.finish_round();
        cx.note_many(Note::SlotsApplied, self.progress.applied.since(before));
        self.state_bytes = outcome.state_bytes;
        for mark in outcome.marks.into_iter().filter(|mark| mark.slot >= self.whole_at) {
            self.marks.on_own(mark, self.shard, cx);
        }
        if self.marks.is_sound() {
            for (unbatcher, replies) in outcome.replies {
                cx.send(unbatcher, Message::Unbatcher(replies));
            }
        }
        // Far behind, most halves have long been in the log. Any that are not get repeated.
        let serving = self.is_serving(cx);
        let send = serving || round.repeats_halves && self.marks.is_sound();
        self.submitter.on_halves(outcome.halves, round.repeats_halves, send, cx);
        if serving {
            self.submitter.on_size(self.shard, outcome.state_bytes, outcome.cramped, cx);
        }
    }

    fn take_slots(&mut self, round: &mut Round, cx: &mut Context) {
        let mut bytes = 0;
        while bytes < ROUND_SLOT_BYTES
            && let Some((slot, value)) = self.next_slot()
        {
            assert_eq!(slot, self.progress.dispatched.next(), "slots are applied in order");
            if let Some(membership) = value.membership() {
                self.epoch = self.epoch.max(membership.epoch);
                cx.send(cx.me, Message::Membership(membership.clone()));
            }
            self.progress.dispatched = slot;
            bytes += value.size_bytes();
            round.slots.push((slot, value));
        }
    }

    fn next_slot(&mut self) -> Option<(Slot, Value)> {
        self.recited.pop_front().or_else(|| self.order.pop())
    }

    fn take_reads(&mut self, round: &mut Round, cx: &mut Context) {
        let mut bytes = 0;
        while bytes < ROUND_READ_BYTES
            && self.progress.dispatched >= self.whole_at
            && let Some(read) = self.reads.pop_through(self.progress.dispatched)
        {
            if self.is_outdated(&read, cx) {
                read.send_back(cx);
            } else {
                bytes += read.queries.len();
                round.reads.push((read.watermark, read.queries));
            }
        }
    }

    /// The log may have told this role of an epoch that the rest of the node has yet to hear of.
    fn is_outdated(&self, read: &Read, cx: &Context) -> bool {
        read.epoch < self.epoch.max(cx.membership.epoch)
    }

    /// How long the lanes are keeping work waiting.
    fn delay(&self, now: Time) -> Duration {
        self.progress.delay(now).max(self.reads.delay(self.progress.dispatched, now))
    }
}
