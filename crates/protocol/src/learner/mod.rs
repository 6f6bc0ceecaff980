//! The learner puts chosen slots in order, and fetches those that never arrive.
//!
//! It learns a slot from a proxy leader that has counted the votes, or, on the short path, by
//! counting them itself. The payload then comes ahead of the votes, and is held apart until they do.
//!
//! Acceptors hold votes, not decisions. So a missing slot is fetched only once the leader has said
//! that it is chosen, and then the highest vote in a read quorum is the chosen value. A repair has
//! two steps: a *survey* lists the vote headers of a read quorum, and a download fetches the
//! values.

mod tally;

use std::collections::{BTreeMap, BTreeSet};

use self::tally::Tally;
use crate::rendezvous::Rendezvous;
use crate::survey::{Download, Expect, Survey};
use crate::timeouts::CONFIRMATION_REQUEST;
use crate::wire::assignment::{Assignment, PayloadId};
use crate::wire::message::{Found, Message, ToLeader, ToProxy};
use crate::wire::value::{Batch, Value};
use crate::{Context, Epoch, NodeId, Note, Role, ShardId, Slot, Time};

const SLOTS_PER_SURVEY: u64 = 4096;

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
    next_inquiry: Time,
    wanted: Slot,
    /// The next slot while it is missing, and when to try to repair the gap.
    stall: Option<(Slot, Time)>,
    repair: Option<Repair>,
    /// Where the last survey began.
    surveyed: Slot,
    trimmed: Slot,
}

enum Repair {
    Surveying(Survey),
    Downloading(Download),
}

impl Learner {
    pub fn new(shard: ShardId, applied: Slot, epoch: Epoch) -> Learner {
        Learner {
            shard,
            delivered: applied,
            epoch,
            buffer: BTreeMap::new(),
            buffered_bytes: 0,
            tally: Tally::default(),
            early: Rendezvous::default(),
            unheard: None,
            confirmers: BTreeSet::new(),
            committed: Slot::default(),
            highest_chosen: Slot::default(),
            first_heard: None,
            next_inquiry: Time::default(),
            wanted: Slot::default(),
            stall: None,
            repair: None,
            surveyed: Slot::default(),
            trimmed: Slot::default(),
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
        self.trimmed > self.delivered && !self.has_next()
    }

    /// Whether more slots are left to deliver than one survey covers.
    pub fn is_far_behind(&self) -> bool {
        self.committed.since(self.delivered) > SLOTS_PER_SURVEY
    }

    /// Records that a read is waiting for `slot`, so that the leader is asked for it if it does not
    /// come.
    pub fn want(&mut self, slot: Slot) {
        self.wanted = self.wanted.max(slot);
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
        let period = CONFIRMATION_REQUEST.period(cx.settings.patience);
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
        match (&mut self.repair, found) {
            (Some(Repair::Surveying(survey)), Found::Listing(page)) => {
                survey.on_listing(from, page, cx);
            }
            (Some(Repair::Downloading(download)), Found::Votes { ticket, votes }) => {
                for vote in download.on_votes(from, ticket, votes) {
                    cx.note(Note::SlotsFetched);
                    self.insert(vote.ballot.epoch, vote.slot, vote.value, cx);
                }
            }
            _ => {}
        }
    }

    pub fn on_membership(&mut self) {
        self.repair = None;
    }

    pub fn pop(&mut self) -> Option<(Slot, Value)> {
        let (_, value) = self.buffer.remove(&self.delivered.next())?;
        self.delivered = self.delivered.next();
        self.buffered_bytes -= value.size_bytes();
        if let Some(membership) = value.membership() {
            self.epoch = membership.epoch;
            self.buffer.retain(|_, (epoch, _)| *epoch >= membership.epoch);
            self.buffered_bytes = self.buffer.values().map(|(_, value)| value.size_bytes()).sum();
        }
        Some((self.delivered, value))
    }

    pub fn has_next(&self) -> bool {
        self.buffer.contains_key(&self.delivered.next())
    }

    /// Buffers a chosen value. Values that an epoch chose after the reconfiguration that ended it
    /// are void, so a later epoch's value always wins.
    fn insert(&mut self, epoch: Epoch, slot: Slot, value: Value, cx: &Context) {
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
            && let Some((_, (_, furthest))) = self.buffer.pop_last()
        {
            self.buffered_bytes -= furthest.size_bytes();
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let awaited = self.unheard.filter(|&(_, since)| cx.now.since(since) < cx.patience());
        self.tally.forget_through(
            awaited.map_or(self.delivered, |(slot, _)| slot.previous().min(self.delivered)),
        );
        self.early.poll(cx);
        self.poll_repair(cx);
        if self.first_heard.is_none() && cx.every(&mut self.next_inquiry, cx.patience() / 2) {
            cx.tell_leaders(ToLeader::Need { slot: self.delivered });
        }
        let next = self.delivered.next();
        if self.has_next() || next > self.known().max(self.wanted) {
            self.stall = None;
            return;
        }
        // Slots come from several proxies, so a short gap is no sign of trouble.
        let grace = cx.patience() / 5;
        let deadline = self.stall.filter(|&(slot, _)| slot == next).map(|(_, at)| at);
        let mut deadline = deadline.unwrap_or(cx.now + grace);
        // When far behind, start the next survey at once, unless the last one made no progress.
        let far_behind = self.committed.since(next) > SLOTS_PER_SURVEY / 4 && self.surveyed != next;
        let overdue = cx.every(&mut deadline, grace);
        self.stall = Some((next, deadline));
        if overdue {
            for proxy in self.early.proxies_of_payloads().collect::<BTreeSet<_>>() {
                cx.send(proxy, Message::Proxy(ToProxy::Confirm { after: self.delivered }));
            }
        }
        if overdue && self.committed < next {
            cx.tell_leaders(ToLeader::Need { slot: self.wanted.max(next) });
        } else if (overdue || far_behind) && self.repair.is_none() && !self.is_trimmed_past() {
            let through = self.committed.min(next.plus(SLOTS_PER_SURVEY));
            let mut survey = Survey::new(Role::Replica, next, through, cx);
            cx.membership.grid.acceptors().for_each(|node| survey.include(node, Expect::AnyVoter));
            survey.poll(cx);
            (self.repair, self.surveyed) = (Some(Repair::Surveying(survey)), next);
        }
    }

    fn poll_repair(&mut self, cx: &mut Context) {
        if let Some(Repair::Surveying(survey)) = &mut self.repair {
            survey.poll(cx);
            if !cx.membership.grid.is_read_quorum(|node| survey.has_finished(node)) {
                return;
            }
            self.trimmed = self.trimmed.max(survey.trimmed);
            let sighted = survey.highest.split_off(&survey.trimmed.next()).into_values();
            let missing = sighted.filter(|seen| !self.buffer.contains_key(&seen.vote.slot));
            let download = Download::new(Role::Replica, Some(self.shard), missing);
            self.repair = Some(Repair::Downloading(download));
        }
        let has_room = !self.has_next() || self.buffered_bytes < limit_bytes(cx) / 2;
        if let Some(Repair::Downloading(download)) = &mut self.repair {
            download.skip_through(self.delivered);
            if has_room {
                download.poll(cx);
            }
            if download.is_complete() || download.has_failed() {
                self.repair = None;
            }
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
