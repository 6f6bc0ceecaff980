//! Finding the highest vote for each slot in a range, and then fetching those votes.
//!
//! A new leader, a replica with a gap and an acceptor that is catching up all do this. They differ
//! in whose answers they need, which is for them to judge.
//!
//! An acceptor that has restarted may hold a second value for a slot and ballot, if its machine was reverted
//! together with the leader. So its votes count only where its column has too few voters, and never
//! against a voter's of the same ballot.

mod download;

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

pub(crate) use self::download::{Download, MAX_OPEN_FETCHES, ReadAhead};
use crate::timeouts::listing_retry;
use crate::wire::message::{Listing, Message, ToAcceptor};
use crate::wire::vote::VoteHeader;
use crate::{Ballot, Context, Grid, Incarnation, Mark, NodeId, Role, Slot, Ticket, Time};

/// Whose listing counts.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Expect {
    /// A voter. Its pages must all be of one ballot, since two runs may answer for one seat.
    AnyVoter,
    /// A voter that is needed to complete a read quorum, and whose votes are not wanted.
    BallotOnly,
    /// This run of the acceptor, which has made a promise.
    Run(Incarnation),
}

#[derive(Clone)]
pub(crate) struct Sighting {
    pub vote: VoteHeader,
    pub holder: NodeId,
    /// The other acceptors that have listed this vote.
    pub others: SmallVec<[NodeId; 4]>,
}

pub(crate) struct Survey {
    asker: Role,
    ticket: Ticket,
    from: Slot,
    through: Slot,
    cursors: BTreeMap<NodeId, Cursor>,
    /// The voters whose listings are complete, by the ballot that they were enrolled in.
    complete: BTreeMap<Ballot, BTreeSet<NodeId>>,
    /// When the survey began, or last got a page.
    pub heard: Time,
    /// The furthest that anyone has trimmed. Nothing can be concluded about slots up to here.
    pub trimmed: Slot,
    /// Of the voters, until [`add_needed_disks`](Self::add_needed_disks).
    pub highest: BTreeMap<Slot, Sighting>,
    /// The acceptors that have sent a page while they were not voters, and their votes by column.
    recovering: BTreeSet<NodeId>,
    of_recovering: BTreeMap<usize, BTreeMap<Slot, Sighting>>,
}

struct Cursor {
    expect: Expect,
    /// The start of the next page, or `None` after the last.
    next: Option<Slot>,
    /// The ballot of a voter's pages so far.
    ballot: Option<Ballot>,
    resend: Time,
    /// Whether the next page has been asked for, and if that is overdue, what a repeat waits for.
    is_asked: bool,
    repeat: Option<Mark>,
}

impl Cursor {
    /// Whether to ask for the next page now. A large one is not repeated while it may be on the link.
    fn is_due(&mut self, acceptor: NodeId, asker: Role, cx: &mut Context) -> bool {
        if !cx.due(self.resend) {
            return false;
        }
        if self.is_asked && asker.gets_bulky_listings() {
            let mark = *self.repeat.get_or_insert_with(|| cx.mark());
            if !cx.has_passed(acceptor, mark) {
                return false;
            }
        }
        (self.is_asked, self.repeat) = (true, None);
        cx.every(&mut self.resend, listing_retry(cx))
    }
}

impl Role {
    /// A leader lists only what is not known to be committed, and must not wait behind payloads.
    pub(crate) fn gets_bulky_listings(self) -> bool {
        self != Role::Leader
    }
}

impl Survey {
    pub fn new(asker: Role, from: Slot, through: Slot, cx: &mut Context) -> Survey {
        Survey {
            asker,
            ticket: cx.ticket(),
            from,
            through,
            cursors: BTreeMap::new(),
            complete: BTreeMap::new(),
            heard: cx.now,
            trimmed: Slot::default(),
            highest: BTreeMap::new(),
            recovering: BTreeSet::new(),
            of_recovering: BTreeMap::new(),
        }
    }

    pub fn include(&mut self, acceptor: NodeId, expect: Expect) {
        let (ballot, resend, is_asked, repeat) = Default::default();
        let cursor = Cursor { expect, next: Some(self.from), ballot, resend, is_asked, repeat };
        self.cursors.entry(acceptor).or_insert(cursor);
    }

    pub fn has_finished(&self, acceptor: NodeId) -> bool {
        self.cursors.get(&acceptor).is_some_and(|cursor| cursor.next.is_none())
    }

    /// Whether every page of this acceptor so far has been a voter's.
    pub fn is_voter(&self, acceptor: NodeId) -> bool {
        !self.recovering.contains(&acceptor)
    }

    /// Whether the voters that have finished include one of each write quorum of this column.
    pub fn has_voters_of(&self, column: usize, grid: &Grid) -> bool {
        let counts = |&&node: &&NodeId| self.has_finished(node) && self.is_voter(node);
        grid.columns[column].iter().filter(counts).count() >= grid.read_quorum()
    }

    /// Ends a survey that has asked other acceptors than voters.
    pub fn add_needed_disks(&mut self, grid: &Grid) {
        for (column, sightings) in std::mem::take(&mut self.of_recovering) {
            let is_needed = !self.has_voters_of(column, grid);
            // A vote for a change of membership may show that this grid has ended.
            for seen in
                sightings.into_values().filter(|it| is_needed || it.vote.membership.is_some())
            {
                seen.add_to(&mut self.highest);
            }
        }
    }

    /// The ballots in which a read quorum has listed its votes.
    pub fn read_quorums<'a>(&'a self, grid: &'a Grid) -> impl Iterator<Item = Ballot> + 'a {
        let is_quorum = |voters: &BTreeSet<_>| grid.is_read_quorum(|node| voters.contains(&node));
        self.complete.iter().filter(move |(_, voters)| is_quorum(voters)).map(|(&ballot, _)| ballot)
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let (asker, ticket) = (self.asker, self.ticket);
        for (&acceptor, cursor) in &mut self.cursors {
            // It may be in the ballot of the others by now, whether that is higher or lower.
            let is_missed = self.complete.values().any(|voters| !voters.contains(&acceptor));
            if cursor.next.is_none() && is_missed {
                cursor.next = Some(self.from);
            }
            if let Some(from) = cursor.next
                && cursor.is_due(acceptor, asker, cx)
            {
                let is_wanted = cursor.expect != Expect::BallotOnly;
                let through = if is_wanted { self.through } else { from.previous() };
                let list = ToAcceptor::List { asker, ticket, from, through };
                cx.send(acceptor, Message::Acceptor(list));
            }
        }
    }

    pub fn on_listing(&mut self, holder: NodeId, page: Listing, cx: &Context) {
        let Some(cursor) = self.cursors.get_mut(&holder) else { return };
        let counts = match cursor.expect {
            Expect::AnyVoter | Expect::BallotOnly => page.ballot.is_some(),
            Expect::Run(incarnation) => page.incarnation == incarnation,
        };

        let is_awaited = page.ticket == self.ticket && cursor.next == Some(page.from);
        if !counts || !is_awaited {
            return;
        }
        let ballot = page.ballot.filter(|_| !matches!(cursor.expect, Expect::Run(_)));
        if page.from != self.from && ballot != cursor.ballot {
            return cursor.next = Some(self.from);
        }
        let has_more = page.through < self.through && cursor.expect != Expect::BallotOnly;
        (cursor.next, cursor.ballot) = (has_more.then(|| page.through.next()), ballot);
        (cursor.is_asked, cursor.repeat) = (false, None);
        let is_repeat = match ballot.filter(|_| !has_more) {
            Some(ballot) => !self.complete.entry(ballot).or_default().insert(holder),
            None => false,
        };
        // A voter that stays in another ballot is asked again only now and then.
        if !is_repeat {
            (cursor.resend, self.heard) = (cx.now, cx.now);
        }
        self.trimmed = self.trimmed.max(page.trimmed);
        let highest = match (page.ballot, cx.membership.grid.column_of(holder)) {
            (None, Some(column)) => {
                self.recovering.insert(holder);
                self.of_recovering.entry(column).or_default()
            }
            _ => &mut self.highest,
        };
        for vote in page.votes {
            Sighting { vote, holder, others: SmallVec::new() }.add_to(highest);
        }
    }
}

impl Sighting {
    /// Of two votes in one ballot, the first stays the holder's.
    fn add_to(self, highest: &mut BTreeMap<Slot, Sighting>) {
        match highest.get_mut(&self.vote.slot) {
            Some(seen) if seen.vote.ballot > self.vote.ballot => {}
            Some(seen) if seen.vote.ballot == self.vote.ballot => {
                for node in self.others.into_iter().chain([self.holder]) {
                    if node != seen.holder && !seen.others.contains(&node) {
                        seen.others.push(node);
                    }
                }
            }
            _ => _ = highest.insert(self.vote.slot, self),
        }
    }
}

/// A request for whole votes. An acceptor other than the holder that listed them must not answer with
/// unchecked ones, which could be of the same ballot and have another value.
pub(crate) fn fetch_whole(
    (asker, ticket): (Role, Ticket),
    slots: Vec<Slot>,
    is_to_holder: bool,
) -> ToAcceptor {
    match is_to_holder {
        true => ToAcceptor::Fetch { asker, ticket, slots, shard: None },
        false => ToAcceptor::FetchChecked { asker, ticket, slots },
    }
}
