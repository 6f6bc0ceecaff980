//! The learner puts chosen slots in order, and fetches those that never arrive.
//!
//! It learns a slot from a proxy leader that has counted the votes, or, on the short path, by
//! counting them itself. The payload then comes ahead of the votes, and is held apart until they do.
//!
//! A slot that never arrives is fetched from the acceptors: see [`repair`]. Slots that arrive while
//! an earlier one is missing stay in the buffer. So a replica that is catching up already has the
//! log's tail when it gets there.

mod repair;
mod tally;

use std::collections::{BTreeMap, BTreeSet};

use self::repair::{Repair, SLOTS_PER_SURVEY};
pub(crate) use self::tally::Tally;
use crate::adaptive_timeout::AdaptiveTimeout;
use crate::leader::WINDOW_SLOTS;
use crate::rendezvous::Rendezvous;
use crate::timeouts::{CONFIRMATION_REQUEST, commit_inquiry_period, gap_grace, gap_retry};
use crate::wire::assignment::{Assignment, PayloadId};
use crate::wire::message::{Found, Message, ToLeader, ToProxy};
use crate::wire::value::{Batch, Value};
use crate::{Context, Epoch, NodeId, Note, ShardId, Slot, Time};

/// The learner of one replica.
///
/// It delivers each slot once, in order and without gaps. Every buffered slot is after `delivered`
/// and was chosen in `epoch` or a later one.
pub struct Learner {
    shard: ShardId,
    delivered: Slot,
    /// The epoch that governs the next slot.
    epoch: Epoch,
    buffer: BTreeMap<Slot, (Epoch, Value)>,
    buffered_bytes: usize,
    highest_dropped: Slot,
    tally: Tally,
    /// Payloads that are not known to be chosen, and chosen assignments that lack their payloads.
    early: Rendezvous,
    /// A slot that a proxy has confirmed and whose votes have not come, and when it was confirmed.
    unheard: Option<(Slot, Time)>,
    /// The proxies that have confirmed anything since they were last asked to.
    confirmers: BTreeSet<NodeId>,
    committed: Slot,
    highest_chosen: Slot,
    /// The committed slot in the first report that this learner received.
    first_heard: Option<Slot>,
    /// See [`known_when_trimmed`](Self::known_when_trimmed).
    known_when_trimmed: Slot,
    next_inquiry: Time,
    wanted: Slot,
    stall: Option<Stall>,
    /// In a large cluster, how long a gap is given to close by itself.
    grace: AdaptiveTimeout,
    repair: Repair,
}

/// The next slot is missing.
#[derive(Clone, Copy)]
struct Stall {
    slot: Slot,
    since: Time,
    /// When to try to repair the gap, and how often that has been tried.
    deadline: Time,
    attempts: u32,
}

impl Learner {
    pub fn new(shard: ShardId, applied: Slot, epoch: Epoch) -> Learner {
        Learner {
            shard,
            delivered: applied,
            epoch,
            buffer: BTreeMap::new(),
            buffered_bytes: 0,
            highest_dropped: Slot::default(),
            tally: Tally::default(),
            early: Rendezvous::default(),
            unheard: None,
            confirmers: BTreeSet::new(),
            committed: Slot::default(),
            highest_chosen: Slot::default(),
            first_heard: None,
            known_when_trimmed: Slot::default(),
            next_inquiry: Time::default(),
            wanted: Slot::default(),
            stall: None,
            grace: AdaptiveTimeout::default(),
            repair: Repair::new(shard),
        }
    }

    /// Continues after `applied`, because the replica has got that far by other means. `epoch`
    /// governs the next slot. The buffered slots after it are kept, unless they are void.
    pub fn skip_to(&mut self, applied: Slot, epoch: Epoch) {
        assert!(applied >= self.delivered, "a learner never goes back");
        self.forget_through(applied);
        self.delivered = applied;
        self.enter_epoch(epoch);
        // The replica has caught up only once it reaches what was committed after this.
        self.first_heard = None;
        self.repair = Repair::new(self.shard);
    }

    /// Drops the buffered slots up to `slot`.
    pub fn forget_through(&mut self, slot: Slot) {
        while let Some(first) = self.buffer.first_entry().filter(|first| *first.key() <= slot) {
            self.buffered_bytes -= first.remove().1.size_bytes();
        }
    }

    /// In increasing order.
    pub fn buffered_slots(&self) -> impl Iterator<Item = Slot> {
        self.buffer.keys().copied()
    }

    /// The highest slot for which the buffer had no room.
    pub fn highest_dropped(&self) -> Slot {
        self.highest_dropped
    }

    /// Whether all slots before `slot` are delivered or buffered, and the latter take at most `bytes`.
    pub fn reaches_within(&self, slot: Slot, bytes: usize) -> bool {
        let (mut next, mut taken) = (self.delivered.next(), 0);
        for (&buffered, (_, value)) in self.buffer.range(..slot) {
            taken += value.size_bytes();
            if buffered != next || taken > bytes {
                return false;
            }
            next = next.next();
        }
        next >= slot
    }

    /// Takes about `bytes` of the buffered slots that follow the first `spared_bytes`, if there are that
    /// many. The caller may [`insert`](Self::insert) them again later.
    pub fn take_excess(&mut self, spared_bytes: usize, bytes: usize) -> Vec<(Slot, Epoch, Value)> {
        if self.buffered_bytes < spared_bytes + bytes {
            return Vec::new();
        }
        let (mut before, mut taken) = (0, 0);
        let excess = self.buffer.extract_if(.., |_, (_, value)| {
            let is_taken = before >= spared_bytes && taken < bytes;
            *(if is_taken { &mut taken } else { &mut before }) += value.size_bytes();
            is_taken
        });
        let excess = excess.map(|(slot, (epoch, value))| (slot, epoch, value)).collect();
        self.buffered_bytes -= taken;
        excess
    }

    /// Moves the buffered slots to a new learner, which has delivered nothing.
    pub fn take_tail(&mut self) -> Learner {
        Learner {
            buffer: std::mem::take(&mut self.buffer),
            buffered_bytes: std::mem::take(&mut self.buffered_bytes),
            highest_dropped: self.highest_dropped,
            ..Learner::new(self.shard, Slot::default(), Epoch::default())
        }
    }

    /// Drops the values that earlier epochs chose after the reconfigurations that ended them.
    fn enter_epoch(&mut self, next: Epoch) {
        if std::mem::replace(&mut self.epoch, next) != next {
            self.buffer.retain(|_, (epoch, _)| *epoch >= next);
            self.buffered_bytes = self.buffer.values().map(|(_, value)| value.size_bytes()).sum();
        }
    }

    pub fn delivered(&self) -> Slot {
        self.delivered
    }

    /// Every slot up to this one is known to be chosen.
    pub fn committed(&self) -> Slot {
        self.committed
    }

    /// The highest slot that is known to be chosen.
    pub fn known(&self) -> Slot {
        self.committed.max(self.highest_chosen)
    }

    /// Whether `applied` has reached the first committed slot that this learner heard of. It is
    /// false until one is heard of, since an old disk looks just like a current one.
    pub fn is_caught_up(&self, applied: Slot) -> bool {
        self.first_heard.is_some_and(|committed| applied >= committed)
    }

    /// Whether the acceptors have trimmed the next slot, so that only another replica can supply
    /// it.
    pub fn is_trimmed_past(&self) -> bool {
        self.repair.trimmed > self.delivered && !self.has_next()
    }

    /// How far the log was known to be chosen when the learner last found that more of it was trimmed.
    pub fn known_when_trimmed(&self) -> Slot {
        self.known_when_trimmed
    }

    /// Whether more slots are left to deliver than one survey covers.
    pub fn is_far_behind(&self) -> bool {
        self.committed.since(self.delivered) > SLOTS_PER_SURVEY
    }

    /// Sets the last slot that any read is waiting for now, so that the leader is asked for it if it
    /// does not come.
    pub fn want(&mut self, slot: Slot) {
        self.wanted = slot;
    }

    pub fn on_chosen(
        &mut self,
        epoch: Epoch,
        slot: Slot,
        value: Value,
        committed: Slot,
        cx: &Context,
    ) {
        self.highest_chosen = self.highest_chosen.max(slot);
        self.on_committed(committed);
        self.insert(epoch, slot, value, cx);
    }

    pub fn on_payload(&mut self, id: PayloadId, batches: Vec<Batch>, cx: &Context) {
        if let Some((_, chosen)) = self.early.on_payload(id, batches, early_limit_bytes(cx), cx) {
            self.insert(chosen.ballot.epoch, chosen.slot, chosen.value, cx);
        }
    }

    pub fn on_voted(
        &mut self,
        acceptor: NodeId,
        votes: &[Assignment],
        committed: Slot,
        cx: &Context,
    ) {
        self.on_committed(committed);
        for &vote in votes {
            let is_awaited = self.unheard.is_some_and(|(slot, _)| slot == vote.slot);
            if (vote.slot > self.delivered || is_awaited) && self.tally.count(acceptor, &vote, cx) {
                self.unheard.take_if(|_| is_awaited);
                self.on_assignment_chosen(vote, cx);
            }
        }
    }

    /// A proxy has counted the votes in the learner's place. Proxies are asked to go on for as long as
    /// the votes for what they confirm do not come at all. Votes that are merely later do not count, or
    /// one hiccup would double the proxies' messages for good.
    pub fn on_confirmed(&mut self, proxy: NodeId, chosen: &[Assignment], cx: &mut Context) {
        let period = CONFIRMATION_REQUEST.period(cx.settings.patience.mul_f64(cx.stretch().into()));
        self.confirmers.insert(proxy);
        if self.unheard.take_if(|(_, since)| cx.now.since(*since) >= period).is_some() {
            for proxy in std::mem::take(&mut self.confirmers) {
                cx.send(proxy, Message::Proxy(ToProxy::Confirm { after: self.delivered }));
            }
        }
        for &chosen in chosen {
            if self.lacks(chosen.slot) {
                self.unheard.get_or_insert((chosen.slot, cx.now));
                self.on_assignment_chosen(chosen, cx);
            }
        }
    }

    fn lacks(&self, slot: Slot) -> bool {
        slot > self.delivered && !self.buffer.contains_key(&slot)
    }

    fn on_assignment_chosen(&mut self, assignment: Assignment, cx: &Context) {
        self.highest_chosen = self.highest_chosen.max(assignment.slot);
        if assignment.slot > self.delivered
            && let Some(chosen) = self.early.on_assignment(assignment, early_limit_bytes(cx), cx)
        {
            self.insert(chosen.ballot.epoch, chosen.slot, chosen.value, cx);
        }
    }

    pub fn on_committed(&mut self, slot: Slot) {
        self.first_heard.get_or_insert(slot);
        self.committed = self.committed.max(slot);
    }

    pub fn on_found(&mut self, from: NodeId, found: Found, cx: &mut Context) {
        for vote in self.repair.on_found(from, found, cx) {
            cx.note(Note::SlotsFetched);
            self.stall.take_if(|stall| stall.slot == vote.slot);
            self.insert(vote.ballot.epoch, vote.slot, vote.value, cx);
        }
    }

    pub fn on_membership(&mut self) {
        self.repair.cancel();
        // The node drops the votes of an epoch that is not its own, so a gap may now be for good.
        self.grace = AdaptiveTimeout::default();
        self.stall = None;
    }

    pub fn pop(&mut self) -> Option<(Slot, Value)> {
        let (_, value) = self.buffer.remove(&self.delivered.next())?;
        self.delivered = self.delivered.next();
        self.buffered_bytes -= value.size_bytes();
        if let Some(membership) = value.membership() {
            self.enter_epoch(membership.epoch);
        }
        Some((self.delivered, value))
    }

    pub fn has_next(&self) -> bool {
        self.buffer.contains_key(&self.delivered.next())
    }

    /// Buffers a chosen value. Values that an epoch chose after the reconfiguration that ended it
    /// are void, so a later epoch's value always wins.
    pub fn insert(&mut self, epoch: Epoch, slot: Slot, value: Value, cx: &Context) {
        let superseded = self.buffer.get(&slot).is_some_and(|(held, _)| *held >= epoch);
        if slot <= self.delivered || epoch < self.epoch || superseded {
            return;
        }
        self.buffered_bytes += value.size_bytes();
        if let Some((_, void)) = self.buffer.insert(slot, (epoch, value)) {
            self.buffered_bytes -= void.size_bytes();
        }
        // The earliest slot stays however large it is, or it could never be applied.
        while self.buffered_bytes + self.early.size_bytes() > limit_bytes(cx)
            && self.buffer.len() > 1
            && let Some((dropped, (_, furthest))) = self.buffer.pop_last()
        {
            self.buffered_bytes -= furthest.size_bytes();
            self.highest_dropped = self.highest_dropped.max(dropped);
        }
    }

    /// Forgets payloads and votes that will never be needed. A replica that is getting its slots
    /// by other means calls this in place of [`poll`](Self::poll).
    pub fn expire(&mut self, cx: &mut Context) {
        self.tally.forget_through(self.delivered, self.unheard.map(|(slot, _)| slot));
        self.early.poll(cx);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.expire(cx);
        let is_buffered = |slot| self.buffer.contains_key(&slot);
        let trimmed = self.repair.trimmed;
        self.repair.poll(self.delivered, self.committed, is_buffered, cx);
        if self.repair.trimmed > trimmed {
            self.known_when_trimmed = self.known().max(self.repair.trimmed);
        }
        if self.first_heard.is_none() && cx.every(&mut self.next_inquiry, commit_inquiry_period(cx))
        {
            cx.tell_leaders(ToLeader::Need { slot: self.delivered });
        }
        let next = self.delivered.next();
        let has_next = self.has_next();
        if let Some(ended) = self.stall.take_if(|stall| has_next || stall.slot != next)
            && cx.is_crowded()
        {
            self.grace.observe(cx.now.since(ended.since), gap_grace(cx));
        }
        if has_next || next > self.known().max(self.wanted) {
            self.stall = None;
            return;
        }
        if self.wanted >= next {
            cx.hurry_relay();
        }
        let grace = if cx.is_crowded() { self.grace.get(gap_grace(cx)) } else { gap_grace(cx) };
        let fresh = Stall { slot: next, since: cx.now, deadline: cx.now + grace, attempts: 0 };
        let stall = self.stall.get_or_insert(fresh);
        let far_behind = self.repair.is_urgent(next, self.committed);
        let overdue = cx.every(&mut stall.deadline, grace.max(gap_retry(stall.attempts, cx)));
        stall.attempts += u32::from(overdue);
        // Acceptors find a relay that they can reach, so the replicas behind one seldom lack only votes.
        // While the slot is not known to be chosen, all of them probably wait for it.
        let futile_attempts = if self.committed < next { 8 } else { 2 };
        if overdue && (stall.attempts > futile_attempts || !cx.is_crowded()) {
            for proxy in self.early.proxies_of_payloads().collect::<BTreeSet<_>>() {
                cx.send(proxy, Message::Proxy(ToProxy::Confirm { after: self.delivered }));
            }
        }
        if overdue && self.committed < next {
            // The leader fills the log that far, and a sidecar can make up any watermark.
            let slot = self.wanted.clamp(next, Slot(next.0 + WINDOW_SLOTS));
            cx.tell_leaders(ToLeader::Need { slot });
        } else if (overdue || far_behind) && !self.repair.covers(next) && !self.is_trimmed_past() {
            self.repair.restart_at(next, self.committed, cx);
        }
    }
}

fn limit_bytes(cx: &Context) -> usize {
    cx.settings.memory_budget().slot_buffer_bytes() as usize
}

/// The share of that for payloads that are not known to be chosen.
fn early_limit_bytes(cx: &Context) -> usize {
    limit_bytes(cx) / 4
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::two_proxies;
    use crate::wire::value::Stamp;

    #[test]
    fn skipping_a_reconfiguration_drops_what_its_epoch_chose_after_it() {
        let (mut learner, cx) = (Learner::new(ShardId(0), Slot(0), Epoch(0)), two_proxies());
        for (epoch, slot) in [(1, 5), (0, 6)] {
            learner.on_chosen(
                Epoch(epoch),
                Slot(slot),
                Value::no_op(Stamp::default()),
                Slot(0),
                &cx,
            );
        }
        learner.skip_to(Slot(4), Epoch(1));
        assert_eq!(learner.pop().map(|(slot, _)| slot), Some(Slot(5)));
        assert_eq!(learner.pop(), None);
    }
}
