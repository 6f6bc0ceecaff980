//! Finding the highest vote for each slot in a range, and then fetching those votes.
//!
//! A new leader, a replica with a gap and an acceptor that is catching up all do this. They differ
//! in whose answers they need, which is for them to judge.

use std::collections::{BTreeMap, BTreeSet};

use crate::timeouts::{fetch_retry, listing_retry};
use crate::wire::message::{Listing, Message, ToAcceptor};
use crate::wire::vote::{Vote, VoteHeader};
use crate::{Ballot, Context, Grid, Incarnation, NodeId, Role, ShardId, Slot, Ticket, Time};

const SLOTS_PER_FETCH: usize = 512;
/// How many fetches a replica may have open to one acceptor, and so how many the acceptor queues.
pub(crate) const MAX_OPEN_FETCHES: usize = 16;
/// A holder that ignores this many fetches in a row is given up on.
const FETCH_ATTEMPTS: u32 = 4;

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

    pub highest: BTreeMap<Slot, Sighting>,
}

struct Cursor {
    expect: Expect,
    /// The start of the next page, or `None` after the last.
    next: Option<Slot>,
    /// The ballot of a voter's pages so far.
    ballot: Option<Ballot>,
    resend: Time,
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
        }
    }

    pub fn include(&mut self, acceptor: NodeId, expect: Expect) {
        let cursor =
            Cursor { expect, next: Some(self.from), ballot: None, resend: Time::default() };
        self.cursors.entry(acceptor).or_insert(cursor);
    }

    pub fn has_finished(&self, acceptor: NodeId) -> bool {
        self.cursors.get(&acceptor).is_some_and(|cursor| cursor.next.is_none())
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
                && cx.every(&mut cursor.resend, listing_retry(cx))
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
        let is_repeat = match ballot.filter(|_| !has_more) {
            Some(ballot) => !self.complete.entry(ballot).or_default().insert(holder),
            None => false,
        };
        // A voter that stays in another ballot is asked again only now and then.
        if !is_repeat {
            (cursor.resend, self.heard) = (cx.now, cx.now);
        }
        self.trimmed = self.trimmed.max(page.trimmed);

        for vote in page.votes {
            if self.highest.get(&vote.slot).is_none_or(|seen| seen.vote.ballot < vote.ballot) {
                self.highest.insert(vote.slot, Sighting { vote, holder });
            }
        }
    }
}

/// How far a [`Download`] may run ahead of whoever uses its votes.
#[derive(Clone, Copy)]
pub(crate) struct ReadAhead {
    /// No fetch begins after this slot.
    through: Slot,
    fetches_per_holder: usize,
    slots_per_fetch: usize,
}

impl ReadAhead {
    /// One fetch at a time from each holder. The limit on an answer's size then bounds the memory.
    pub const ONE_FETCH: ReadAhead =
        ReadAhead { through: Slot::MAX, fetches_per_holder: 1, slots_per_fetch: SLOTS_PER_FETCH };

    /// About `bytes` of the slots that follow `after`, if each takes `slot_bytes`.
    pub fn of_bytes(bytes: usize, after: Slot, slot_bytes: usize) -> ReadAhead {
        let slots = (bytes / slot_bytes).max(1);
        ReadAhead {
            through: after.plus(slots as u64),
            fetches_per_holder: MAX_OPEN_FETCHES,
            slots_per_fetch: (slots / MAX_OPEN_FETCHES).clamp(1, SLOTS_PER_FETCH),
        }
    }
}

/// Fetches sighted votes in slot order, with several requests open to each holder.
pub(crate) struct Download {
    asker: Role,
    shard: Option<ShardId>,
    holders: BTreeMap<NodeId, Holder>,
    failed: bool,
}

type Wanted = BTreeMap<Slot, VoteHeader>;

/// Invariant: each wanted vote is either in `unasked` or in one of the `open` fetches, and no open
/// fetch is empty.
#[derive(Default)]
struct Holder {
    unasked: Wanted,
    open: BTreeMap<Ticket, Wanted>,
    /// When the holder last sent a wanted vote, or the current timeout began.
    since: Time,
    timeouts: u32,
}

impl Download {
    pub fn new(asker: Role, shard: Option<ShardId>) -> Download {
        Download { asker, shard, holders: BTreeMap::new(), failed: false }
    }

    pub fn extend(&mut self, wanted: impl IntoIterator<Item = Sighting>) {
        for Sighting { vote, holder } in wanted {
            self.holders.entry(holder).or_default().unasked.insert(vote.slot, vote);
        }
    }

    pub fn clear(&mut self) {
        *self = Download::new(self.asker, self.shard);
    }

    pub fn is_complete(&self) -> bool {
        self.holders.is_empty()
    }

    /// A holder has gone silent or no longer has a vote. Only a new survey can help.
    pub fn has_failed(&self) -> bool {
        self.failed
    }

    pub fn wants(&self, slot: Slot) -> bool {
        let mut parts = self.holders.values().flat_map(|it| it.open.values().chain([&it.unasked]));
        parts.any(|wanted| wanted.contains_key(&slot))
    }

    pub fn skip_through(&mut self, slot: Slot) {
        self.holders.retain(|_, holder| {
            for wanted in holder.open.values_mut().chain([&mut holder.unasked]) {
                while wanted.first_key_value().is_some_and(|(&first, _)| first <= slot) {
                    wanted.pop_first();
                }
            }
            holder.open.retain(|_, wanted| !wanted.is_empty());
            !holder.is_done()
        });
    }

    pub fn poll(&mut self, ahead: ReadAhead, cx: &mut Context) {
        let Download { asker, shard, .. } = *self;
        for (&node, holder) in &mut self.holders {
            let send = |ticket, wanted: &Wanted, cx: &mut Context| {
                let slots = wanted.keys().copied().collect();
                cx.send(node, Message::Acceptor(ToAcceptor::Fetch { asker, ticket, slots, shard }));
            };
            if holder.open.is_empty() {
                holder.since = cx.now;
            }
            while let Some(wanted) = holder.take_next_fetch(ahead) {
                let ticket = cx.ticket();
                send(ticket, &wanted, cx);
                holder.open.insert(ticket, wanted);
            }
            // Only the oldest fetch is repeated, so that a slow holder does not get twice the work.
            if let Some((&ticket, wanted)) = holder.open.first_key_value()
                && cx.due(holder.since + fetch_retry(holder.timeouts, cx))
            {
                (holder.since, holder.timeouts) = (cx.now, holder.timeouts + 1);
                self.failed |= holder.timeouts >= FETCH_ATTEMPTS;
                cx.due(holder.since + fetch_retry(holder.timeouts, cx));
                send(ticket, wanted, cx);
            }
        }
    }

    /// Returns the votes that were wanted. Each is of the sighted ballot or a higher one.
    pub fn on_votes(
        &mut self,
        from: NodeId,
        ticket: Ticket,
        mut votes: Vec<Vote>,
        cx: &Context,
    ) -> Vec<Vote> {
        let Some(holder) = self.holders.get_mut(&from) else { return Vec::new() };
        let Some(wanted) = holder.open.get_mut(&ticket) else { return Vec::new() };
        self.failed |= votes.is_empty();
        votes.retain(|vote| {
            wanted.get(&vote.slot).is_some_and(|seen| seen.ballot <= vote.ballot)
                && wanted.remove(&vote.slot).is_some()
        });
        if !votes.is_empty() {
            // An answer is limited in size. The votes that did not fit are asked for again.
            holder.unasked.extend(holder.open.remove(&ticket).into_iter().flatten());
            (holder.since, holder.timeouts) = (cx.now, 0);
        }
        if holder.is_done() {
            self.holders.remove(&from);
        }
        votes
    }
}

impl Holder {
    fn is_done(&self) -> bool {
        self.unasked.is_empty() && self.open.is_empty()
    }

    fn take_next_fetch(&mut self, ahead: ReadAhead) -> Option<Wanted> {
        let (&first, _) = self.unasked.first_key_value()?;
        (first <= ahead.through && self.open.len() < ahead.fetches_per_holder).then(|| {
            std::iter::from_fn(|| self.unasked.pop_first()).take(ahead.slots_per_fetch).collect()
        })
    }
}
