//! Fetching the votes that a survey has sighted.
//!
//! An acceptor lists its votes from memory and sends them from its disk, so the *holder* that listed
//! a vote may be slow to send it, or never do so. A fetch that is late is therefore sent to the
//! holder's whole column, and the download goes on with whichever acceptor answers. A late answer is
//! as good as a prompt one.
//!
//! The holder's vote for a slot only ever rises, unless it restarts. Another acceptor's may be one
//! that was never chosen, so it counts only if it is of the very ballot that was sighted, and thus has
//! the same value.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Sighting, fetch_whole};
use crate::marks::Mark;
use crate::timeouts::{fetch_retry, stalled_work};
use crate::wire::message::{Message, ToAcceptor};
use crate::wire::vote::{Vote, VoteHeader};
use crate::{Context, NodeId, Role, ShardId, Slot, Ticket, Time};

const SLOTS_PER_FETCH: usize = 512;
/// How many fetches a replica may have open to one acceptor, and so how many the acceptor queues.
pub(crate) const MAX_OPEN_FETCHES: usize = 16;
/// The wait for a silent column is doubled at most this often.
const MAX_DOUBLINGS: u32 = 3;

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

    /// So many `fetches` from each holder, of about `bytes` each, if a slot takes `slot_bytes`.
    pub fn of_fetches(fetches: usize, bytes: usize, slot_bytes: usize) -> ReadAhead {
        let slots_per_fetch = (bytes / slot_bytes).clamp(1, SLOTS_PER_FETCH);
        ReadAhead { through: Slot::MAX, fetches_per_holder: fetches, slots_per_fetch }
    }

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

/// Fetches sighted votes in slot order, with several requests open for each holder.
pub(crate) struct Download {
    asker: Asker,
    holders: BTreeMap<NodeId, Holder>,
    failed: bool,
    /// How many downloads in a row have failed because nobody answered. Each doubles the next wait.
    stalls: u32,
}

#[derive(Clone, Copy)]
struct Asker {
    role: Role,
    shard: Option<ShardId>,
}

type Wanted = BTreeMap<Slot, VoteHeader>;

/// The votes that one acceptor has listed.
///
/// Invariant: each wanted vote is either in `unasked` or in one of the `open` fetches, and no open
/// fetch is empty.
struct Holder {
    /// The acceptor that new fetches go to. At first it is the holder itself.
    source: NodeId,
    unasked: Wanted,
    open: BTreeMap<Ticket, Fetch>,
    /// When a wanted vote last came, and how long its fetch had then been the one to wait for.
    advanced: Time,
    last_took: Duration,
    silence: Silence,
}

struct Fetch {
    holder: NodeId,
    wanted: Wanted,
    /// When each acceptor was first asked.
    asked: BTreeMap<NodeId, Time>,
}

/// The time for which no wanted vote has come.
#[derive(Default)]
struct Silence {
    /// When the current timeout began.
    since: Time,
    timeouts: u32,
    /// The sum of those. It leaves out any time for which the download was not polled.
    waited: Duration,
    /// Who is to be asked again, once no answer of theirs can be on the link.
    repeats: BTreeMap<NodeId, Mark>,
}

impl Download {
    pub fn new(role: Role, shard: Option<ShardId>) -> Download {
        Download {
            asker: Asker { role, shard },
            holders: BTreeMap::new(),
            failed: false,
            stalls: 0,
        }
    }

    pub fn extend(&mut self, wanted: impl IntoIterator<Item = Sighting>) {
        for Sighting { vote, holder, .. } in wanted {
            let holder = self.holders.entry(holder).or_insert_with(|| Holder::new(holder));
            holder.unasked.insert(vote.slot, vote);
        }
    }

    /// Wants nothing any more, and is ready for another survey's votes.
    pub fn clear(&mut self) {
        self.holders.clear();
        self.failed = false;
    }

    pub fn is_complete(&self) -> bool {
        self.holders.is_empty()
    }

    /// A holder no longer has a vote, its peers have voted again since, or nobody has sent one for a long
    /// time. Only a new survey can help.
    pub fn has_failed(&self) -> bool {
        self.failed
    }

    pub fn wants(&self, slot: Slot) -> bool {
        self.holders.values().any(|holder| {
            let open = holder.open.values().map(|fetch| &fetch.wanted);
            open.chain([&holder.unasked]).any(|wanted| wanted.contains_key(&slot))
        })
    }

    pub fn skip_through(&mut self, slot: Slot) {
        self.holders.retain(|_, holder| {
            let open = holder.open.values_mut().map(|fetch| &mut fetch.wanted);
            for wanted in open.chain([&mut holder.unasked]) {
                while wanted.first_key_value().is_some_and(|(&first, _)| first <= slot) {
                    wanted.pop_first();
                }
            }
            holder.open.retain(|_, fetch| !fetch.wanted.is_empty());
            !holder.is_done()
        });
    }

    pub fn poll(&mut self, ahead: ReadAhead, cx: &mut Context) {
        let limit = stalled_work(cx) * (1 << self.stalls);
        for (&node, holder) in &mut self.holders {
            holder.open_fetches(node, self.asker, ahead, cx);
            holder.chase_oldest_fetch(node, self.asker, cx);
        }
        if !self.failed && self.holders.values().any(|holder| holder.silence.waited >= limit) {
            (self.failed, self.stalls) = (true, MAX_DOUBLINGS.min(self.stalls + 1));
        }
    }

    /// Returns the votes that were wanted, unless `has_room` refuses them. They stay wanted then.
    pub fn on_votes(
        &mut self,
        from: NodeId,
        ticket: Ticket,
        mut votes: Vec<Vote>,
        has_room: impl FnOnce(&[Vote]) -> bool,
        cx: &Context,
    ) -> Vec<Vote> {
        let mut holders = self.holders.iter_mut();
        let Some((&node, holder)) = holders.find(|(_, it)| it.open.contains_key(&ticket)) else {
            return Vec::new();
        };
        let wanted = &holder.open[&ticket].wanted;
        let has_fallen =
            |vote: &Vote| wanted.get(&vote.slot).is_some_and(|seen| vote.ballot < seen.ballot);
        self.failed |= from == node && (votes.is_empty() || votes.iter().any(has_fallen));
        // The others are asked only once the holder is late, and they will never have its ballot again.
        let has_risen =
            |vote: &Vote| wanted.get(&vote.slot).is_some_and(|seen| vote.ballot > seen.ballot);
        self.failed |= from != node && !votes.is_empty() && votes.iter().all(has_risen);
        votes.retain(|vote| {
            wanted.get(&vote.slot).is_some_and(|seen| {
                vote.ballot == seen.ballot || from == node && vote.ballot > seen.ballot
            })
        });
        if votes.is_empty() && from == holder.source {
            holder.source = node;
        }
        if votes.is_empty() || !has_room(&votes) {
            return Vec::new();
        }
        holder.on_answer(from, ticket, &votes, cx);
        if holder.is_done() {
            self.holders.remove(&node);
            self.stalls = 0;
        }
        votes
    }
}

impl Holder {
    fn new(source: NodeId) -> Holder {
        let (unasked, open, advanced, last_took, silence) = Default::default();
        Holder { source, unasked, open, advanced, last_took, silence }
    }

    fn is_done(&self) -> bool {
        self.unasked.is_empty() && self.open.is_empty()
    }

    fn open_fetches(&mut self, holder: NodeId, asker: Asker, ahead: ReadAhead, cx: &mut Context) {
        if self.open.is_empty() {
            self.silence = Silence { since: cx.now, ..Silence::default() };
        }
        while self.open.len() < ahead.fetches_per_holder
            && self.unasked.first_key_value().is_some_and(|(&first, _)| first <= ahead.through)
        {
            let wanted = std::iter::from_fn(|| self.unasked.pop_first());
            let wanted = wanted.take(ahead.slots_per_fetch).collect();
            let (ticket, mut fetch) =
                (cx.ticket(), Fetch { holder, wanted, asked: BTreeMap::new() });
            fetch.send(self.source, ticket, asker, cx);
            self.open.insert(ticket, fetch);
        }
    }

    /// Only the oldest fetch is sent again, so that slow acceptors do not get twice the work.
    fn chase_oldest_fetch(&mut self, holder: NodeId, asker: Asker, cx: &mut Context) {
        let Some((&ticket, fetch)) = self.open.iter_mut().next() else { return };
        let silence = &mut self.silence;
        if !fetch.asked.contains_key(&self.source) {
            fetch.send(self.source, ticket, asker, cx);
        }
        if silence.has_timed_out(cx) {
            for &node in fetch.asked.keys() {
                silence.repeats.entry(node).or_insert_with(|| cx.mark());
            }
            // An answer that is no later than the last would only come from several acceptors.
            if silence.waited >= (self.last_took * 2).min(stalled_work(cx) / 2) {
                let membership = cx.membership.clone();
                let column = membership.grid.columns.iter().find(|it| it.contains(&holder));
                for &node in column.into_iter().flatten() {
                    let is_asker = (node, asker.role) == (cx.me, Role::Acceptor);
                    if !is_asker && !fetch.asked.contains_key(&node) {
                        fetch.send(node, ticket, asker, cx);
                    }
                }
            }
        }
        silence.repeats.retain(|&node, &mut mark| {
            let has_passed = cx.has_passed(node, mark);
            if has_passed {
                fetch.send(node, ticket, asker, cx);
            }
            !has_passed
        });
    }

    fn on_answer(&mut self, from: NodeId, ticket: Ticket, votes: &[Vote], cx: &Context) {
        let Fetch { mut wanted, asked, .. } = self.open.remove(&ticket).expect("it is open");
        // An answer is limited in size. The votes that did not fit are asked for again.
        votes.iter().for_each(|vote| _ = wanted.remove(&vote.slot));
        self.unasked.extend(wanted);
        if self.silence.timeouts > 0 {
            self.source = from;
        }
        let began = asked.get(&from).map_or(cx.now, |&at| at.max(self.advanced));
        (self.advanced, self.last_took) = (cx.now, cx.now.since(began));
        self.silence = Silence { since: cx.now, ..Silence::default() };
    }
}

impl Fetch {
    fn send(&mut self, to: NodeId, ticket: Ticket, asker: Asker, cx: &mut Context) {
        self.asked.entry(to).or_insert(cx.now);
        let (slots, Asker { role: asker, shard }) = (self.wanted.keys().copied().collect(), asker);
        let fetch = match shard {
            Some(_) => ToAcceptor::Fetch { asker, ticket, slots, shard },
            None => fetch_whole((asker, ticket), slots, to == self.holder),
        };
        cx.send(to, Message::Acceptor(fetch));
    }
}

impl Silence {
    /// Says whether the current timeout has run out, and if so begins the next.
    fn has_timed_out(&mut self, cx: &mut Context) -> bool {
        let timeout = fetch_retry(self.timeouts, cx);
        if !cx.due(self.since + timeout) {
            return false;
        }
        (self.since, self.timeouts, self.waited) =
            (cx.now, self.timeouts + 1, self.waited + timeout);
        cx.due(self.since + fetch_retry(self.timeouts, cx));
        true
    }
}
