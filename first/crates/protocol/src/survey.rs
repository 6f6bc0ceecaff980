//! Finding the highest vote for each slot in a range, and then fetching those votes.
//!
//! A new leader, a replica with a gap and an acceptor that is catching up all do this. They differ
//! in whose answers they need, which is for them to judge.

use std::collections::BTreeMap;

use crate::disk::{Vote, VoteHeader};
use crate::grid::Standing;
use crate::message::{Listing, Message, ToAcceptor};
use crate::{Context, Incarnation, NodeId, Role, ShardId, Slot, Ticket, Time};

const SLOTS_PER_FETCH: usize = 512;
/// A holder that ignores this many fetches in a row is given up on.
const FETCH_ATTEMPTS: u32 = 4;

/// Whose listing counts.
#[derive(Clone, Copy)]
pub(crate) enum Expect {
    AnyVoter,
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
            heard: cx.now,
            trimmed: Slot::default(),
            highest: BTreeMap::new(),
        }
    }

    pub fn include(&mut self, acceptor: NodeId, expect: Expect) {
        let cursor = Cursor { expect, next: Some(self.from), resend: Time::default() };
        self.cursors.entry(acceptor).or_insert(cursor);
    }

    pub fn has_finished(&self, acceptor: NodeId) -> bool {
        self.cursors.get(&acceptor).is_some_and(|cursor| cursor.next.is_none())
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let Survey { asker, ticket, through, .. } = *self;
        for (&acceptor, cursor) in &mut self.cursors {
            if let Some(from) = cursor.next
                && cx.every(&mut cursor.resend, cx.patience() / 2)
            {
                let list = ToAcceptor::List { asker, ticket, from, through };
                cx.send(acceptor, Message::Acceptor(list));
            }
        }
    }

    pub fn on_listing(&mut self, holder: NodeId, page: Listing, cx: &Context) {
        let Some(cursor) = self.cursors.get_mut(&holder) else { return };
        let counts = match cursor.expect {
            Expect::AnyVoter => page.standing == Standing::Voter,
            Expect::Run(incarnation) => page.incarnation == incarnation,
        };
        if !counts || page.ticket != self.ticket || cursor.next != Some(page.from) {
            return;
        }
        cursor.next = (page.through < self.through).then(|| page.through.next());
        cursor.resend = cx.now;
        self.heard = cx.now;
        self.trimmed = self.trimmed.max(page.trimmed);
        for vote in page.votes {
            if self.highest.get(&vote.slot).is_none_or(|seen| seen.vote.ballot < vote.ballot) {
                self.highest.insert(vote.slot, Sighting { vote, holder });
            }
        }
    }
}

/// Fetches sighted votes in slot order, with one request open to each holder.
pub(crate) struct Download {
    asker: Role,
    shard: Option<ShardId>,
    holders: BTreeMap<NodeId, Holder>,
    failed: bool,
}

#[derive(Default)]
struct Holder {
    wanted: BTreeMap<Slot, VoteHeader>,
    ticket: Option<Ticket>,
    resend: Time,
    attempts: u32,
}

impl Download {
    pub fn new(
        asker: Role,
        shard: Option<ShardId>,
        wanted: impl IntoIterator<Item = Sighting>,
    ) -> Download {
        let mut holders = BTreeMap::<NodeId, Holder>::new();
        for Sighting { vote, holder } in wanted {
            holders.entry(holder).or_default().wanted.insert(vote.slot, vote);
        }
        Download { asker, shard, holders, failed: false }
    }

    pub fn is_complete(&self) -> bool {
        self.holders.is_empty()
    }

    /// A holder has gone silent or no longer has a vote. Only a new survey can help.
    pub fn has_failed(&self) -> bool {
        self.failed
    }

    pub fn skip_through(&mut self, slot: Slot) {
        self.holders.retain(|_, holder| {
            while holder.wanted.first_key_value().is_some_and(|(&first, _)| first <= slot) {
                holder.wanted.pop_first();
            }
            !holder.wanted.is_empty()
        });
    }

    pub fn poll(&mut self, cx: &mut Context) {
        for (&node, holder) in &mut self.holders {
            if !cx.every(&mut holder.resend, cx.patience() / 2 * (holder.attempts + 1)) {
                continue;
            }
            holder.attempts += 1;
            self.failed |= holder.attempts > FETCH_ATTEMPTS;
            let ticket = *holder.ticket.get_or_insert_with(|| cx.ticket());
            let slots = holder.wanted.keys().copied().take(SLOTS_PER_FETCH).collect();
            let fetch = ToAcceptor::Fetch { asker: self.asker, ticket, slots, shard: self.shard };
            cx.send(node, Message::Acceptor(fetch));
        }
    }

    /// Returns the votes that were wanted. Each is of the sighted ballot or a higher one.
    pub fn on_votes(&mut self, from: NodeId, ticket: Ticket, mut votes: Vec<Vote>) -> Vec<Vote> {
        let Some(holder) = self.holders.get_mut(&from).filter(|h| h.ticket == Some(ticket)) else {
            return Vec::new();
        };
        self.failed |= votes.is_empty();
        votes.retain(|vote| {
            holder.wanted.get(&vote.slot).is_some_and(|seen| seen.ballot <= vote.ballot)
                && holder.wanted.remove(&vote.slot).is_some()
        });
        holder.ticket = None;
        if !votes.is_empty() {
            (holder.resend, holder.attempts) = (Time::default(), 0);
        }
        if holder.wanted.is_empty() {
            self.holders.remove(&from);
        }
        votes
    }
}
