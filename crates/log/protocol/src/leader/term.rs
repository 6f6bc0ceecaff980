//! Giving out the slots of one ballot. Each is given exactly once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::election::{Campaign, Roll};
use crate::learner::Tally;
use crate::survey::Sighting;
use crate::wire::assignment::{Assignment, PayloadId};
use crate::wire::message::{Message, Progress, ToAcceptor, ToProxy};
use crate::wire::value::{Stamp, Value};
use crate::wire::vote::Vote;
use crate::{Ballot, Context, Mark, Membership, NodeId, Note, Slot, Ticket, Time, timeouts};

/// How far past the committed slot a leader may go. This bounds the cost of Phase 1.
pub(crate) const WINDOW_SLOTS: u64 = 1024;
/// Few enough that acceptors take all the fetches at once.
const RECOVERY_WINDOW_SLOTS: usize = 12;
/// A window that is wider than that takes no more once it holds this much. The values are all in the
/// memory of one acceptor and one proxy, and must fit in the queues of their links.
const WIDE_RECOVERY_BYTES: usize = 8 << 20;

pub(super) struct Term {
    pub roll: Roll,

    /// What Phase 1 left to propose, in slot order.
    inherited: VecDeque<(Slot, Proposal)>,
    /// How many of those may be in flight.
    recovery_window: usize,
    /// The sizes of the recovered values that are in flight.
    recovering: BTreeMap<Slot, usize>,
    /// The acceptors that have shown the vote for each recovered slot.
    holders: BTreeMap<Slot, BTreeSet<NodeId>>,
    /// The acceptors that its campaign set out to do without.
    passed_over: BTreeSet<NodeId>,
    /// The last slot that Phase 1 left. Until it is committed, nothing new is given out.
    opening: Slot,
    /// The highest slot that is spoken for.
    last: Slot,
    last_given_at: Time,
    began: Time,
    next_enrolment: Time,
    /// When each voter last answered an enrolment.
    enrolled: BTreeMap<NodeId, Time>,
    /// The voters that the last enrolment listed, unless it was too early to know of any.
    announced: Option<Vec<NodeId>>,
    in_flight: BTreeMap<Slot, Given>,
    /// The votes that acceptors have reported for those slots.
    tally: Tally,
    /// The membership in the last slot, if that ends the epoch.
    ending: Option<Arc<Membership>>,
}

enum Proposal {
    Recover(Sighting),
    NoOp,
    Membership(Arc<Membership>),
}

/// A proxy's request for a slot.
#[derive(Clone, Copy)]
pub(super) struct Ask {
    pub ticket: Ticket,
    /// Where it has already sent the payload.
    pub column: Option<usize>,
    /// Whether a write quorum there has said that it has the payload.
    pub is_deposited: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Given {
    pub proxy: NodeId,
    pub at: Time,
    /// Only a slot that was granted for an ask has one.
    assignment: Option<Assignment>,
    /// Whether its payload was at a write quorum before it was given out, so that it needs no proxy.
    pub is_deposited: bool,
    /// When word last came that the proxy has it in hand, or may have by now.
    pub confirmed: Time,
    /// When the proxy last said that the value was still crossing a slow link.
    pub in_transit: Option<Time>,
}

impl Term {
    /// Keeps whatever may have been chosen and fills the rest, leaving out what is known `chosen`.
    pub fn new(won: Campaign, committed: Slot, chosen: &BTreeSet<Slot>, cx: &mut Context) -> Term {
        let (roll, mut highest) = (won.roll, won.survey.highest);
        let current = cx.membership.clone();
        // An earlier epoch's votes beyond its own end are void.
        highest.retain(|_, seen| seen.vote.ballot.epoch == current.epoch);
        let shown_by = |seen: &Sighting| seen.others.iter().copied().chain([seen.holder]).collect();
        let holders = highest.iter().map(|(&slot, seen)| (slot, shown_by(seen))).collect();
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
        // Partners end with their epoch, so the first enrolment of the next must not be empty.
        let is_new_epoch = committed < current.since;
        let enrolled = roll.voters().filter(|_| is_new_epoch).map(|it| (it, began)).collect();
        Term {
            enrolled,
            announced: None,
            roll,
            inherited,
            recovery_window: RECOVERY_WINDOW_SLOTS,
            recovering: BTreeMap::new(),
            holders,
            passed_over: won.passed_over,
            opening,
            last,
            last_given_at: began,
            began,
            next_enrolment: began,
            in_flight,
            tally: Tally::default(),
            ending,
        }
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

    /// Whether it has committed `slot`, or is still recovering it. That is so of any committed slot,
    /// unless this leader has been deposed or reverted.
    pub fn covers(&self, slot: Slot) -> bool {
        slot <= self.committed().max(self.opening)
    }

    pub fn is_ending(&self) -> bool {
        self.ending.is_some()
    }

    /// Whether this ballot proposes a change of membership in `slot`.
    pub fn ends_epoch_at(&self, slot: Slot) -> bool {
        slot == self.last && self.is_ending()
    }

    pub fn has_room(&self) -> bool {
        self.is_open() && !self.is_ending() && self.last.since(self.committed()) < WINDOW_SLOTS
    }

    /// The slot that all later ones are waiting for.
    pub fn oldest(&self) -> Option<(Slot, Given)> {
        self.in_flight.first_key_value().map(|(&slot, &given)| (slot, given))
    }

    /// The acceptors that the next campaign should pass over, if the log waits for a recovered vote
    /// and an election can do without all that have shown it. That election would find the vote
    /// elsewhere, or show that it was never chosen.
    ///
    /// Invariant: the set has all that this term's campaign passed over, and more. So holders are never
    /// passed over in turn, and after a few ballots a term waits for the vote however slow it is.
    pub fn dispensable_holders(&self, cx: &Context) -> Option<BTreeSet<NodeId>> {
        let holders = self.holders.get(&self.oldest()?.0)?;
        if holders.is_subset(&self.passed_over) {
            return None;
        }
        // A host's acceptors share its link, and would otherwise cost a ballot each.
        let is_beside =
            |node: &NodeId| holders.iter().any(|&it| !cx.membership.spans_hosts([it, *node]));
        let on_their_hosts = cx.membership.grid.acceptors().filter(is_beside).collect();
        let is_voter = |node| self.enrolled.contains_key(&node);
        [&on_their_hosts, holders]
            .into_iter()
            .map(|these| these | &self.passed_over)
            .find(|absent| self.roll.expects_quorum_without(absent, is_voter, cx))
    }

    /// A proxy works through its slots in order, so its word on one covers those after it. And its
    /// answer to a ping that was `sent` before a slot cannot deny that one. What counts is that
    /// answers keep coming, however long each was on the way.
    pub fn on_pong(
        &mut self,
        proxy: NodeId,
        sent: Time,
        working_on: Option<(Ballot, Slot)>,
        is_in_transit: bool,
        now: Time,
    ) {
        let first = working_on.filter(|&(ballot, _)| ballot == self.ballot()).map(|(_, slot)| slot);
        for (&slot, given) in self.in_flight.iter_mut().filter(|(_, given)| given.proxy == proxy) {
            if sent <= given.at || first.is_some_and(|first| first <= slot) {
                given.confirmed = now;
            }
            if is_in_transit && first == Some(slot) {
                given.in_transit = Some(now);
            }
        }
    }

    /// Counts a vote of the short path, and says whether its slot is now known to be chosen. Only a vote
    /// for the very assignment that this term has made counts.
    pub fn count(&mut self, acceptor: NodeId, vote: &Assignment, cx: &Context) -> bool {
        self.tally.forget_through(self.committed(), None);
        self.in_flight.get(&vote.slot).is_some_and(|given| given.assignment == Some(*vote))
            && self.tally.count(acceptor, vote, cx)
    }

    /// Returns the next membership, if that is what was chosen.
    pub fn on_chosen(&mut self, slot: Slot) -> Option<Arc<Membership>> {
        if self.ends_epoch_at(slot) {
            return self.ending.clone();
        }
        self.in_flight.remove(&slot);
        self.recovering.remove(&slot);
        None
    }

    /// Tells the acceptors which runs this ballot lists. A voter that missed the election takes no
    /// part in the ballot until it hears this, and a run that has been replaced stops voting.
    pub fn enrol_voters(&mut self, committed: Slot, cx: &mut Context) {
        if cx.every(&mut self.next_enrolment, timeouts::request_resend(cx)) {
            let (ballot, roster) = (self.ballot(), self.roll.roster.clone());
            self.enrolled.retain(|_, at| cx.now.since(*at) < timeouts::peer_silence(cx));
            let voters = Vec::from_iter(self.enrolled.keys().copied());
            let is_known = !voters.is_empty() || self.age(cx) >= timeouts::peer_silence(cx);
            self.announced = is_known.then(|| voters.clone());
            let enrol = Message::Acceptor(ToAcceptor::Enrol { ballot, roster, committed, voters });
            cx.membership.clone().grid.acceptors().for_each(|node| cx.send(node, enrol.clone()));
        }
    }

    /// Whether each voter that the last enrolment listed has been heard from `since` that mark.
    pub fn has_announced_live_voters(&self, since: Mark, cx: &mut Context) -> bool {
        self.announced.as_ref().is_some_and(|all| all.iter().all(|&it| cx.has_passed(it, since)))
    }

    pub fn on_enrolled(&mut self, voter: NodeId, ballot: Ballot, cx: &Context) {
        if ballot == self.ballot() {
            self.enrolled.insert(voter, cx.now);
        }
    }

    /// The other voters hear at once that `peer` is down, so that they can restart without it.
    pub fn on_link_down(&mut self, peer: NodeId, cx: &Context) {
        if self.enrolled.remove(&peer).is_some() {
            self.next_enrolment = cx.now;
        }
    }

    /// Slow `disks` leave many slots in flight, and each window of those takes several syncs.
    pub fn widen_recovery(&mut self, disks: Duration, cx: &Context) {
        let window = RECOVERY_WINDOW_SLOTS * timeouts::recovery_factor(disks, cx);
        self.recovery_window = self.recovery_window.max(window);
    }

    fn recovery_slots(&self) -> usize {
        let has_room = self.recovering.values().sum::<usize>() < WIDE_RECOVERY_BYTES;
        if has_room { self.recovery_window } else { RECOVERY_WINDOW_SLOTS }
    }

    /// Proposes more of what Phase 1 left. Until the log has an ID, that is only the first slot.
    pub fn recover(&mut self, proxy: NodeId, progress: Progress, cx: &mut Context) {
        while self.in_flight.len() < if cx.log.is_some() { self.recovery_slots() } else { 1 }
            && let Some((slot, proposal)) = self.inherited.pop_front()
        {
            let (ballot, stamp) = (self.ballot(), self.stamp(None, cx));
            let propose = |value| ToProxy::Propose { vote: Vote { slot, ballot, value }, progress };
            let order = match proposal {
                Proposal::NoOp => propose(Value::no_op(stamp)),
                Proposal::Membership(membership) => propose(Value::reconfigure(membership)),
                Proposal::Recover(Sighting { vote, holder, .. }) => {
                    self.recovering.insert(slot, vote.size_bytes as usize);
                    ToProxy::Recover { ballot, slot, voted: vote.ballot, holder, progress }
                }
            };
            self.give(slot, proxy, order, cx);
        }
    }

    /// Gives the next slot to a proxy, and assigns it at the acceptors that have the payload.
    pub fn grant(&mut self, proxy: NodeId, ask: Ask, progress: Progress, cx: &mut Context) {
        cx.note(Note::SlotsGranted);
        let (ticket, slot, stamp) =
            (ask.ticket, self.last.next(), self.stamp(Some(cx.stamp_time), cx));
        let assignment = Assignment { payload: PayloadId { proxy, ticket }, slot, stamp };
        let membership = cx.membership.clone();
        // A proxy in another epoch may name a column that this grid does not have.
        let column = ask.column.and_then(|column| membership.grid.columns.get(column));
        for &acceptor in column.into_iter().flatten() {
            cx.send(acceptor, Message::Acceptor(ToAcceptor::Assign { assignment, progress }));
        }
        let given = self.give(slot, proxy, ToProxy::Grant { ticket, slot, stamp, progress }, cx);
        (given.assignment, given.is_deposited) = (Some(assignment), ask.is_deposited);
    }

    /// A no-op that carries the time.
    pub fn tick(&mut self, proxy: NodeId, progress: Progress, cx: &mut Context) {
        self.propose(Value::no_op(self.stamp(Some(cx.stamp_time), cx)), proxy, progress, cx);
    }

    /// A no-op without the time, which even a full acceptor takes.
    pub fn fill(&mut self, proxy: NodeId, progress: Progress, cx: &mut Context) {
        self.propose(Value::no_op(self.stamp(None, cx)), proxy, progress, cx);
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

    fn give(&mut self, slot: Slot, proxy: NodeId, order: ToProxy, cx: &mut Context) -> &mut Given {
        assert!(
            !self.in_flight.contains_key(&slot),
            "slot {slot} was given out twice in one ballot"
        );
        (self.last, self.last_given_at) = (self.last.max(slot), cx.now);
        cx.send(proxy, Message::Proxy(order));
        let (at, confirmed) = (cx.now, cx.now);
        let given =
            Given { proxy, at, assignment: None, is_deposited: false, confirmed, in_transit: None };
        self.in_flight.entry(slot).or_insert(given)
    }

    fn stamp(&self, clock: Option<Time>, cx: &Context) -> Stamp {
        Stamp { ballot: self.ballot(), clock, wall_ms: cx.wall_ms }
    }
}
