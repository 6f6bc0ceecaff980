//! Giving out the slots of one ballot. Each is given exactly once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::election::{Campaign, Roll};
use crate::disk::Vote;
use crate::message::{Message, Progress, ToProxy};
use crate::survey::Sighting;
use crate::value::{Stamp, Value};
use crate::{Ballot, Context, Membership, NodeId, Note, Slot, Ticket, Time};

/// How far past the committed slot a leader may go. This bounds the cost of Phase 1.
const WINDOW_SLOTS: u64 = 1024;
/// Few enough that acceptors take all the fetches at once.
const RECOVERY_WINDOW_SLOTS: usize = 12;

pub(super) struct Term {
    pub roll: Roll,
    /// What Phase 1 left to propose, in slot order.
    inherited: VecDeque<(Slot, Proposal)>,
    /// The last slot of those. Until it is committed, nothing new is given out.
    opening: Slot,
    /// The highest slot that is spoken for.
    last: Slot,
    last_given_at: Time,
    began: Time,
    in_flight: BTreeMap<Slot, Given>,
    /// The membership in the last slot, if that ends the epoch.
    ending: Option<Arc<Membership>>,
}

enum Proposal {
    Recover(Sighting),
    NoOp,
    Membership(Arc<Membership>),
}

#[derive(Clone, Copy)]
pub(super) struct Given {
    pub proxy: NodeId,
    pub at: Time,
    /// When the proxy was last known to have it in hand.
    pub confirmed: Time,
}

impl Term {
    /// Keeps whatever may have been chosen and fills the rest, leaving out what is known `chosen`.
    pub fn new(won: Campaign, committed: Slot, chosen: &BTreeSet<Slot>, cx: &mut Context) -> Term {
        let (roll, mut highest) = (won.roll, won.survey.highest);
        let current = cx.membership.clone();
        // An earlier epoch's votes beyond its own end are void.
        highest.retain(|_, seen| seen.vote.ballot.epoch == current.epoch);
        let top = highest.keys().copied().chain([committed, current.since]).max().expect("some");
        let (mut inherited, mut ending, mut slot) = (VecDeque::new(), None, committed);
        while slot <= top && ending.is_none() {
            slot = slot.next();
            let proposal = match highest.remove(&slot) {
                // The old grid chose it, but replicas that lag will look for it on this one.
                _ if slot == current.since => Proposal::Membership(current.clone()),
                _ if chosen.contains(&slot) => continue,
                Some(seen) => {
                    cx.note(Note::VotesRecovered);
                    ending = seen.vote.membership.clone();
                    Proposal::Recover(seen)
                }
                None => {
                    cx.note_many(Note::HolesFilled, u64::from(slot <= top));
                    Proposal::NoOp
                }
            };
            inherited.push_back((slot, proposal));
        }
        let in_flight = BTreeMap::new();
        let (opening, last, began) = (slot, slot, cx.now);
        Term { roll, inherited, opening, last, last_given_at: began, began, in_flight, ending }
    }

    pub fn ballot(&self) -> Ballot {
        self.roll.ballot
    }

    pub fn age(&self, cx: &Context) -> Duration {
        cx.now.since(self.began)
    }

    pub fn last(&self) -> Slot {
        self.last
    }

    pub fn last_given_at(&self) -> Time {
        self.last_given_at
    }

    /// Every slot up to here is chosen. The slot that ends an epoch never counts: the next epoch
    /// commits it, so that it can be neither skipped nor trimmed before the new grid holds it.
    pub fn committed(&self) -> Slot {
        let in_flight = self.in_flight.keys().next();
        let first_open = in_flight.or(self.inherited.front().map(|(slot, _)| slot));
        first_open.map_or(self.last, |slot| slot.previous())
    }

    pub fn is_open(&self) -> bool {
        self.committed() >= self.opening
    }

    pub fn is_ending(&self) -> bool {
        self.ending.is_some()
    }

    pub fn has_room(&self) -> bool {
        self.is_open() && !self.is_ending() && self.last.since(self.committed()) < WINDOW_SLOTS
    }

    /// The slot that all later ones are waiting for.
    pub fn oldest(&self) -> Option<(Slot, Given)> {
        self.in_flight.first_key_value().map(|(&slot, &given)| (slot, given))
    }

    /// A proxy works through its slots in order, so its word on one covers those after it.
    pub fn confirm(&mut self, proxy: NodeId, (ballot, slot): (Ballot, Slot), at: Time) {
        if ballot == self.ballot() {
            let later = self.in_flight.range_mut(slot..).map(|(_, given)| given);
            for given in later.filter(|given| given.proxy == proxy) {
                given.confirmed = given.confirmed.max(at);
            }
        }
    }

    /// Returns the next membership, if that is what was chosen.
    pub fn on_chosen(&mut self, slot: Slot) -> Option<Arc<Membership>> {
        if slot == self.last && self.is_ending() {
            return self.ending.clone();
        }
        self.in_flight.remove(&slot);
        None
    }

    /// Proposes more of what Phase 1 left.
    pub fn recover(&mut self, proxy: NodeId, progress: Progress, cx: &mut Context) {
        while self.in_flight.len() < RECOVERY_WINDOW_SLOTS
            && let Some((slot, proposal)) = self.inherited.pop_front()
        {
            let (ballot, stamp) = (self.ballot(), self.stamp(None, cx));
            let propose = |value| ToProxy::Propose { vote: Vote { slot, ballot, value }, progress };
            let order = match proposal {
                Proposal::NoOp => propose(Value::no_op(stamp)),
                Proposal::Membership(membership) => propose(Value::reconfigure(membership)),
                Proposal::Recover(Sighting { vote, holder }) => {
                    ToProxy::Recover { ballot, slot, voted: vote.ballot, holder, progress }
                }
            };
            self.give(slot, proxy, order, cx);
        }
    }

    pub fn grant(&mut self, proxy: NodeId, ticket: Ticket, progress: Progress, cx: &mut Context) {
        cx.note(Note::SlotsGranted);
        let (slot, stamp) = (self.last.next(), self.stamp(Some(cx.now), cx));
        self.give(slot, proxy, ToProxy::Grant { ticket, slot, stamp, progress }, cx);
    }

    /// A no-op that carries the time.
    pub fn tick(&mut self, proxy: NodeId, progress: Progress, cx: &mut Context) {
        self.propose(Value::no_op(self.stamp(Some(cx.now), cx)), proxy, progress, cx);
    }

    /// Proposes the last slot of the epoch.
    pub fn end(&mut self, next: Membership, proxy: NodeId, progress: Progress, cx: &mut Context) {
        assert_eq!(next.since, self.committed().next(), "all earlier slots must be chosen");
        let next = self.ending.insert(Arc::new(next)).clone();
        self.propose(Value::reconfigure(next), proxy, progress, cx);
    }

    fn propose(&mut self, value: Value, proxy: NodeId, progress: Progress, cx: &mut Context) {
        let vote = Vote { slot: self.last.next(), ballot: self.ballot(), value };
        self.give(vote.slot, proxy, ToProxy::Propose { vote, progress }, cx);
    }

    fn give(&mut self, slot: Slot, proxy: NodeId, order: ToProxy, cx: &mut Context) {
        let earlier = self.in_flight.insert(slot, Given { proxy, at: cx.now, confirmed: cx.now });
        assert!(earlier.is_none(), "slot {slot} was given out twice in one ballot");
        (self.last, self.last_given_at) = (self.last.max(slot), cx.now);
        cx.send(proxy, Message::Proxy(order));
    }

    fn stamp(&self, clock: Option<Time>, cx: &Context) -> Stamp {
        Stamp { ballot: self.ballot(), clock, wall_ms: cx.wall_ms }
    }
}
