//! Puts chosen slots in order, and goes after the ones that never arrive.
//!
//! Acceptors hold votes, not decisions. So a missing slot is fetched only once the leader has said
//! that it is chosen, and then the highest vote in a read quorum is the chosen value.

use std::collections::BTreeMap;

use crate::message::{Found, ToLeader};
use crate::survey::{Download, Expect, Survey};
use crate::value::Value;
use crate::{Context, Epoch, NodeId, Note, Role, ShardId, Slot, Time};

const MAX_BUFFERED_BYTES: usize = 128 << 20;
const SLOTS_PER_SURVEY: u64 = 4096;

pub struct Order {
    shard: ShardId,
    delivered: Slot,
    /// The epoch that governs the next slot.
    epoch: Epoch,
    buffer: BTreeMap<Slot, (Epoch, Value)>,
    buffered_bytes: usize,
    committed: Slot,
    highest_chosen: Slot,
    wanted: Slot,
    /// The slot that is missing, and when to do something about it.
    stall: Option<(Slot, Time)>,
    repair: Option<Repair>,
    trimmed: Slot,
}

enum Repair {
    Surveying(Survey),
    Downloading(Download),
}

impl Order {
    pub fn new(shard: ShardId, applied: Slot, epoch: Epoch) -> Order {
        Order {
            shard,
            delivered: applied,
            epoch,
            buffer: BTreeMap::new(),
            buffered_bytes: 0,
            committed: Slot::default(),
            highest_chosen: Slot::default(),
            wanted: Slot::default(),
            stall: None,
            repair: None,
            trimmed: Slot::default(),
        }
    }

    pub fn delivered(&self) -> Slot {
        self.delivered
    }

    /// The highest slot that is known to be chosen.
    pub fn known(&self) -> Slot {
        self.committed.max(self.highest_chosen)
    }

    /// The acceptors no longer have the next slot. Only another replica can help.
    pub fn is_trimmed_past(&self) -> bool {
        self.trimmed > self.delivered && !self.has_next()
    }

    /// A read is waiting for `slot`.
    pub fn want(&mut self, slot: Slot) {
        self.wanted = self.wanted.max(slot);
    }

    pub fn on_chosen(
        &mut self,
        epoch: Epoch,
        slot: Slot,
        value: Value,
        committed: Slot,
        _cx: &mut Context,
    ) {
        self.highest_chosen = self.highest_chosen.max(slot);
        self.on_committed(committed);
        self.insert(epoch, slot, value);
    }

    pub fn on_committed(&mut self, slot: Slot) {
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
                    self.insert(vote.ballot.epoch, vote.slot, vote.value);
                }
            }
            _ => {}
        }
    }

    pub fn on_membership(&mut self, _cx: &mut Context) {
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

    fn has_next(&self) -> bool {
        self.buffer.contains_key(&self.delivered.next())
    }

    /// What an epoch chose beyond its own end is void, so a later epoch's value always wins.
    fn insert(&mut self, epoch: Epoch, slot: Slot, value: Value) {
        let superseded = self.buffer.get(&slot).is_some_and(|(held, _)| *held >= epoch);
        if slot <= self.delivered || epoch < self.epoch || superseded {
            return;
        }
        self.buffered_bytes += value.size_bytes();
        if let Some((_, void)) = self.buffer.insert(slot, (epoch, value)) {
            self.buffered_bytes -= void.size_bytes();
        }
        while self.buffered_bytes > MAX_BUFFERED_BYTES
            && let Some((_, (_, furthest))) = self.buffer.pop_last()
        {
            self.buffered_bytes -= furthest.size_bytes();
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.poll_repair(cx);
        let next = self.delivered.next();
        if self.has_next() || next > self.known().max(self.wanted) {
            self.stall = None;
            return;
        }
        // Slots come from several proxies, so a short gap is no sign of trouble.
        let grace = cx.patience() / 5;
        let deadline = self.stall.filter(|&(slot, _)| slot == next).map(|(_, at)| at);
        let mut deadline = deadline.unwrap_or(cx.now + grace);
        let far_behind = self.committed.since(next) > SLOTS_PER_SURVEY / 4;
        let overdue = cx.every(&mut deadline, grace);
        self.stall = Some((next, deadline));
        if overdue && self.committed < next {
            cx.tell_leaders(ToLeader::Need { slot: self.wanted.max(next) });
        } else if (overdue || far_behind) && self.repair.is_none() && !self.is_trimmed_past() {
            let through = self.committed.min(next.plus(SLOTS_PER_SURVEY));
            let mut survey = Survey::new(Role::Replica, next, through, cx);
            cx.membership.grid.acceptors().for_each(|node| survey.include(node, Expect::AnyVoter));
            survey.poll(cx);
            self.repair = Some(Repair::Surveying(survey));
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
        let has_room = !self.has_next() || self.buffered_bytes < MAX_BUFFERED_BYTES / 2;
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
