//! Phase 2 for one slot in one ballot.

use std::collections::BTreeSet;
use std::time::Duration;

use gridlog_flow::Backoff;

use super::Submission;
use super::columns::{Columns, Path};
use super::copies::Copies;

use crate::wire::message::{Message, Progress, ToAcceptor};
use crate::wire::vote::Vote;
use crate::{Ballot, Context, NodeId, Note, Time, timeouts};

/// A timeout is doubled at most this often.
const MAX_DOUBLINGS: u32 = 4;

pub(super) struct Round {
    pub vote: Vote,
    pub submissions: Vec<Submission>,
    /// Whether the replicas must be told the outcome. They need not be while the payload has gone
    /// ahead and every vote has been announced to them.
    pub is_relayed: bool,
    /// Whether little else was in voting when it began.
    pub is_light: bool,
    /// The column that the payload went ahead to.
    pub ahead: Option<usize>,
    /// Whether an acceptor has voted because the value was relayed to it.
    has_needed_relay: bool,
    voters: BTreeSet<NodeId>,
    pub copies: Copies,
    column: Option<usize>,
    attempts: u32,
    /// How often the timeout of its first attempt was doubled.
    doublings: u32,
    began: Time,
    resend: Time,
    /// How long the present attempt is given.
    wait: Duration,
}

impl Round {
    pub fn new(vote: Vote, submissions: Vec<Submission>, columns: &Columns, began: Time) -> Round {
        Round {
            copies: Copies::of_size(vote.value.size_bytes()),
            vote,
            submissions,
            is_relayed: true,
            is_light: false,
            ahead: None,
            has_needed_relay: false,
            voters: BTreeSet::new(),
            column: None,
            attempts: 0,
            doublings: columns.doublings(),
            began,
            resend: Time::default(),
            wait: Duration::ZERO,
        }
    }

    /// Makes the first attempt at `column`, which was chosen before the slot was known.
    pub fn begin_at(
        &mut self,
        (column, path): (usize, Path),
        columns: &mut Columns,
        progress: Progress,
        cx: &mut Context,
    ) {
        (self.column, self.attempts) = (Some(column), 1);
        columns.retries.on_first_attempt(self.vote.value.size_bytes());
        self.ahead = Some(column);
        self.is_relayed = path != Path::Short;
        self.wait = self.timeout(columns, cx);
        self.resend = cx.now + self.wait;
        columns.pool.touch(cx);
        if self.is_relayed {
            self.offer_to_column(column, progress, cx);
        } else {
            for &acceptor in &cx.membership.clone().grid.columns[column] {
                self.copies.on_sent(acceptor, cx);
            }
        }
    }

    /// Whether it is late because the value is still crossing a slow link.
    pub fn is_in_transit(&self, cx: &mut Context) -> bool {
        self.age(cx.now) > timeouts::voting_margin(cx) && self.copies.are_in_transit(cx)
    }

    pub fn age(&self, now: Time) -> Duration {
        now.since(self.began)
    }

    /// The column that is voting on it, and its size.
    pub fn load(&self) -> Option<(usize, usize)> {
        Some((self.column?, self.vote.value.size_bytes()))
    }

    /// The value has been chosen. Later rounds learn from how that went.
    pub fn teach(&self, columns: &mut Columns, cx: &Context) {
        if let Some(column) = self.ahead {
            columns.on_short_path(column, !self.has_needed_relay);
        }
        match self.attempts {
            1 => columns.on_chosen_at_once(self.age(cx.now)),
            // Waiting longer would not have helped a short path that did not work.
            _ if self.ahead.is_some() && self.has_needed_relay => {}
            _ => columns.on_chosen_late(self.doublings_now(cx)),
        }
    }

    /// The column that the payload went ahead to, if it had to be relayed there after all.
    pub fn failed_short_path(&self) -> Option<usize> {
        self.ahead.filter(|_| self.has_needed_relay)
    }

    /// The short path to `column` has failed for another round. Waiting for this round's own timeout
    /// would stall the log once for each round that is in flight.
    pub fn leave_short_path(&mut self, column: usize, progress: Progress, cx: &mut Context) {
        if self.ahead == Some(column) && !std::mem::replace(&mut self.is_relayed, true) {
            self.offer_to_column(column, progress, cx);
        }
    }

    /// The replicas do not hear of a vote for a relayed value, so they may not count a quorum.
    pub fn on_relayed_vote(&mut self, acceptor: NodeId) {
        self.is_relayed = true;
        self.has_needed_relay |= !self.voters.contains(&acceptor);
    }

    /// An earlier slot has only now been chosen in `column`, so this one is in line, and not lost.
    pub fn on_line_moved(&mut self, column: Option<usize>, now: Time) {
        if self.column == column {
            self.resend = self.resend.max(now + self.wait);
        }
    }

    /// Counts a vote, and says whether the value is now chosen.
    pub fn count(&mut self, acceptor: NodeId, ballot: Ballot, cx: &Context) -> bool {
        if ballot != self.vote.ballot {
            return false;
        }
        self.copies.on_vote(acceptor);
        self.voters.insert(acceptor)
            && cx.membership.grid.is_write_quorum(|node| self.voters.contains(&node))
    }

    /// Sends the value to a column, and to the next one for as long as it is not chosen.
    pub fn poll(&mut self, columns: &mut Columns, progress: Progress, cx: &mut Context) {
        for acceptor in self.copies.due(&columns.pool, cx) {
            self.send(acceptor, progress, cx);
        }
        if !cx.due(self.resend) {
            return;
        }
        if !self.may_attempt(columns, cx) {
            cx.every(&mut self.resend, self.wait);
            return;
        }
        self.attempts += 1;
        self.wait = self.timeout(columns, cx);
        cx.every(&mut self.resend, self.wait);
        let column = columns.next(self.column, cx);
        if self.column.replace(column).is_some_and(|late| late != column) {
            cx.note(Note::ColumnsSkipped);
        }
        self.is_relayed = true;
        if !self.submissions.is_empty() {
            columns.pool.touch(cx);
        }
        self.offer_to_column(column, progress, cx);
    }

    /// A busy column is late too, and voting everything twice would keep it so. Retries therefore have a
    /// budget, unless the column is down or the round has waited for very long.
    fn may_attempt(&self, columns: &mut Columns, cx: &Context) -> bool {
        let bytes = self.vote.value.size_bytes();
        let Some(column) = self.column else {
            columns.retries.on_first_attempt(bytes);
            return true;
        };
        columns.is_down(column, cx)
            || self.age(cx.now) > timeouts::overdue_round(cx)
            || columns.retries.try_spend(bytes, cx.now)
    }

    fn offer_to_column(&mut self, column: usize, progress: Progress, cx: &mut Context) {
        for &acceptor in &cx.membership.clone().grid.columns[column] {
            self.offer(acceptor, progress, cx);
        }
    }

    /// An acceptor has answered a ping. The present wait may have been reckoned from its silence,
    /// however short that was, so it is cut to what it would be now.
    pub fn on_pong(&mut self, columns: &Columns, cx: &Context) {
        self.wait = self.wait.min(self.timeout(columns, cx));
        self.resend = self.resend.min(cx.now + self.wait);
    }

    /// Sends the value to one acceptor, unless it has voted or an earlier copy may be on its way.
    pub fn offer(&mut self, acceptor: NodeId, progress: Progress, cx: &mut Context) {
        if !self.voters.contains(&acceptor) && !self.copies.defer(acceptor, cx) {
            self.send(acceptor, progress, cx);
        }
    }

    fn send(&mut self, acceptor: NodeId, progress: Progress, cx: &mut Context) {
        let accept =
            ToAcceptor::Accept { vote: self.vote.clone(), progress, age: self.age(cx.now) };
        cx.send(acceptor, Message::Acceptor(accept));
        self.copies.on_sent(acceptor, cx);
    }

    /// How long to wait for the present attempt.
    fn timeout(&self, columns: &Columns, cx: &Context) -> Duration {
        let first = timeouts::voting_margin(cx) + columns.usual(cx) * 4;
        Backoff::unbounded(first).after(self.doublings_now(cx))
    }

    /// The timeout doubles only with each lap of the columns: another column can help at once, but
    /// repeating a payload to a busy one mostly adds load.
    fn doublings_now(&self, cx: &Context) -> u32 {
        let laps = self.attempts / cx.membership.grid.columns.len() as u32;
        laps.max(self.doublings).min(MAX_DOUBLINGS)
    }
}
