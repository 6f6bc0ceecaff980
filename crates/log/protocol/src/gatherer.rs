//! Gathers watermarks from the acceptors, for a batcher's reads or for the batchers that ask a proxy.
//!
//! An acknowledged write has votes from a write quorum, which meets every read quorum. So the
//! highest slot that a read quorum has voted in covers every write that finished before it was
//! asked. That is why nothing ever joins a round that is under way.
//!
//! A seat may have two processes, of which each ballot lists one. So the answers of a read quorum
//! must all be of one ballot.

use std::collections::VecDeque;
use std::time::Duration;

use crate::adaptive_timeout::AdaptiveTimeout;
use crate::wire::message::{Message, ToAcceptor};
use crate::{Ballot, Context, Grid, NodeId, Note, Slot, Ticket, Time, timeouts};

const MAX_ROUNDS: usize = 8;
/// One round in this many asks every acceptor, to find out which are quickest now.
const ROUNDS_PER_RACE: u32 = 256;

/// The rounds under way, each with the `T`s that wait for it. Its owner must [abandon](Self::abandon) them when the
/// epoch or the log changes.
pub(crate) struct Gatherer<T> {
    rounds: VecDeque<Round<T>>,
    /// The read quorum that finished the last round.
    quickest: Vec<NodeId>,
    last_round_took: Duration,
    /// It takes the place of that in a large cluster.
    timeout: AdaptiveTimeout,
    rounds_begun: u32,
    hedge_at: Time,
}

struct Round<T> {
    ticket: Ticket,
    began: Time,
    waiting: Vec<T>,
    /// In order of arrival. An acceptor has at most one for each ballot.
    answers: Vec<Answer>,
}

/// One voter's watermark.
#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub from: NodeId,
    pub ballot: Ballot,
    pub slot: Slot,
}

/// A watermark, and all that may use it.
pub(crate) struct Gathered<T> {
    pub watermark: Slot,
    /// When its round began.
    pub began: Time,
    pub waiting: Vec<T>,
}

impl<T> Default for Gatherer<T> {
    fn default() -> Self {
        let (rounds, quickest, last_round_took, timeout, rounds_begun, hedge_at) =
            Default::default();
        Gatherer { rounds, quickest, last_round_took, timeout, rounds_begun, hedge_at }
    }
}

impl<T> Gatherer<T> {
    /// Whether another round may begin. Watermarks from an epoch that has ended would only be sent back.
    pub fn may_begin(&self, cx: &Context) -> bool {
        self.rounds.len() < MAX_ROUNDS && !cx.has_heard_of_later_epoch()
    }

    /// Begins a round. The caller must then [ask the acceptors](Self::ask), or have a proxy do so.
    pub fn begin(&mut self, waiting: Vec<T>, cx: &mut Context) -> Ticket {
        let ticket = cx.ticket();
        self.rounds_begun = self.rounds_begun.wrapping_add(1);
        if self.rounds.is_empty() {
            self.hedge_at = cx.now + self.hedge_delay(cx);
        }
        self.rounds.push_back(Round { ticket, began: cx.now, waiting, answers: Vec::new() });
        ticket
    }

    /// Whether the newest round should look for nodes that have become quicker.
    pub fn is_race(&self) -> bool {
        self.rounds_begun.is_multiple_of(ROUNDS_PER_RACE)
    }

    /// Returns how many acceptors a round usually asks.
    pub fn ask(&self, ticket: Ticket, cx: &mut Context) -> usize {
        if self.quickest.is_empty() || self.is_race() {
            ask(cx.membership.clone().grid.acceptors(), ticket, cx);
        } else {
            ask(self.quickest.iter().copied(), ticket, cx);
        }
        self.quickest.len()
    }

    pub fn on_answer(
        &mut self,
        ticket: Ticket,
        answer: Answer,
        cx: &mut Context,
    ) -> Option<Gathered<T>> {
        let round = self.rounds.iter_mut().find(|round| round.ticket == ticket)?;
        if round.has_answer(answer.from, answer.ballot) {
            return None;
        }
        round.answers.push(answer);
        // Any other acceptor may have been asked only later.
        if self.quickest.contains(&answer.from) {
            cx.observe_queueing(answer.from, cx.now.since(round.began));
        }
        let quorum = round.quorum_in(answer.ballot, &cx.membership.grid)?;
        self.quickest = quorum.iter().map(|it| it.from).collect();
        // A new grid may have voted for nothing yet, but all up to its own entry is chosen.
        let watermark = quorum.iter().map(|it| it.slot).fold(cx.membership.since, Slot::max);
        self.finish(ticket, watermark, cx)
    }

    /// Ends a round with a watermark whose questions all left after the round began.
    pub fn finish(&mut self, ticket: Ticket, watermark: Slot, cx: &Context) -> Option<Gathered<T>> {
        let index = self.rounds.iter().position(|round| round.ticket == ticket)?;
        let began = self.rounds[index].began;
        self.last_round_took = cx.now.since(began);
        self.timeout.observe(self.last_round_took, timeouts::early_hedge(cx));
        self.hedge_at = cx.now + self.hedge_delay(cx);
        // This round began after the earlier ones, so it serves them too.
        let waiting = self.rounds.drain(..=index).flat_map(|round| round.waiting).collect();
        Some(Gathered { watermark, began, waiting })
    }

    /// The newest round, each time that more nodes should be asked about it.
    pub fn take_late(&mut self, cx: &mut Context) -> Option<Ticket> {
        let newest = self.rounds.back()?.ticket;
        let delay = self.hedge_delay(cx).max(self.waited(cx).min(timeouts::longest_hedge_gap(cx)));
        cx.every(&mut self.hedge_at, delay).then(|| {
            cx.note(Note::WatermarksHedged);
            newest
        })
    }

    /// Asks all the acceptors whose answers the newest round lacks.
    pub fn ask_again(&self, cx: &mut Context) {
        let Some(newest) = self.rounds.back() else { return };
        let membership = cx.membership.clone();
        ask(
            membership.grid.acceptors().filter(|&node| newest.needs_answer(node)),
            newest.ticket,
            cx,
        );
    }

    /// Gives up every round, and returns what waited for them.
    pub fn abandon(&mut self) -> Vec<T> {
        self.quickest.clear();
        self.rounds.drain(..).flat_map(|round| round.waiting).collect()
    }

    /// The age of the oldest round.
    pub fn waited(&self, cx: &Context) -> Duration {
        self.rounds.front().map_or(Duration::ZERO, |round| cx.now.since(round.began))
    }

    pub fn last_round_took(&self) -> Duration {
        self.last_round_took
    }

    /// How long a round may take before more nodes are asked.
    pub fn hedge_delay(&self, cx: &Context) -> Duration {
        if cx.is_crowded() {
            return self.timeout.get(timeouts::early_hedge(cx));
        }
        (self.last_round_took * 2).clamp(timeouts::early_hedge(cx), timeouts::late_hedge(cx))
    }
}

impl<T> Round<T> {
    fn has_answer(&self, from: NodeId, ballot: Ballot) -> bool {
        self.answers.iter().any(|it| (it.from, it.ballot) == (from, ballot))
    }

    /// Once answers differ in their ballots, all are asked again. The lower may have enrolled in the
    /// higher since, or the higher may be of a ballot that never won and a process that has died.
    fn needs_answer(&self, from: NodeId) -> bool {
        self.answers.is_empty() || self.answers.iter().any(|it| !self.has_answer(from, it.ballot))
    }

    /// The quickest answers in `ballot` that make a read quorum, with none to spare.
    fn quorum_in(&self, ballot: Ballot, grid: &Grid) -> Option<Vec<Answer>> {
        if !grid.is_read_quorum(|node| self.has_answer(node, ballot)) {
            return None;
        }
        let mut quorum =
            Vec::from_iter(self.answers.iter().copied().filter(|it| it.ballot == ballot));
        for index in (0..quorum.len()).rev() {
            let left_out = quorum[index].from;
            let has = |node| node != left_out && quorum.iter().any(|it| it.from == node);
            if quorum.len() > grid.read_quorum_size() && grid.is_read_quorum(has) {
                quorum.remove(index);
            }
        }
        Some(quorum)
    }
}

fn ask(acceptors: impl Iterator<Item = NodeId>, ticket: Ticket, cx: &mut Context) {
    acceptors.for_each(|node| cx.send(node, Message::Acceptor(ToAcceptor::Watermark { ticket })));
}
