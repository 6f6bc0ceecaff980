//! Phase 2 for one slot in one ballot.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Submission;
use super::columns::Columns;
use crate::wire::message::{Message, Progress, ToAcceptor};
use crate::wire::vote::Vote;
use crate::{Ballot, Context, NodeId, Note, Time};

pub(super) struct Round {
    pub vote: Vote,
    pub submissions: Vec<Submission>,
    /// Whether the replicas must be told the outcome. They need not be while the payload has gone
    /// ahead and every vote has been announced to them.
    pub is_relayed: bool,
    voters: BTreeSet<NodeId>,
    column: Option<usize>,
    attempts: u32,
    began: Time,
    resend: Time,
    /// How long the present attempt is given.
    wait: Duration,
}

impl Round {
    pub fn new(vote: Vote, submissions: Vec<Submission>, began: Time) -> Round {
        let (voters, resend, wait) = (BTreeSet::new(), Time::default(), Duration::ZERO);
        let (is_relayed, column, attempts) = (true, None, 0);
        Round { vote, submissions, is_relayed, voters, column, attempts, began, resend, wait }
    }

    /// Takes the short path for the first attempt: `column` has the payload and its assignment.
    pub fn on_sent_ahead(&mut self, column: usize, columns: &mut Columns, cx: &Context) {
        (self.is_relayed, self.column, self.attempts) = (false, Some(column), 1);
        self.wait = time_to_wait(self.attempts, columns, cx);
        self.resend = cx.now + self.wait;
        columns.pool.touch(cx);
    }

    pub fn age(&self, now: Time) -> Duration {
        now.since(self.began)
    }

    /// An earlier slot has only now been chosen in `column`, so this one is in line, and not lost.
    pub fn on_line_moved(&mut self, column: Option<usize>, now: Time) {
        if self.column == column {
            self.resend = self.resend.max(now + self.wait);
        }
    }

    /// Counts a vote, and says whether the value is now chosen.
    pub fn count(&mut self, acceptor: NodeId, ballot: Ballot, cx: &Context) -> bool {
        ballot == self.vote.ballot
            && self.voters.insert(acceptor)
            && cx.membership.grid.is_write_quorum(|node| self.voters.contains(&node))
    }

    /// Sends the value to a column, and to the next one for as long as it is not chosen.
    pub fn poll(&mut self, columns: &mut Columns, progress: Progress, cx: &mut Context) {
        let membership = cx.membership.clone();
        let grid = &membership.grid;
        if !cx.due(self.resend) {
            return;
        }
        self.wait = time_to_wait(self.attempts + 1, columns, cx);
        cx.every(&mut self.resend, self.wait);
        let column = columns.next(self.column, cx);
        if self.column.replace(column).is_some_and(|late| late != column) {
            cx.note(Note::ColumnsSkipped);
        }
        self.attempts += 1;
        self.is_relayed = true;
        if !self.submissions.is_empty() {
            columns.pool.touch(cx);
        }
        grid.columns[column].iter().for_each(|&acceptor| self.offer(acceptor, progress, cx));
    }

    /// An acceptor has answered a ping. The present wait may have been reckoned from its silence,
    /// however short that was, so it is cut to what it would be now.
    pub fn on_pong(&mut self, columns: &Columns, cx: &Context) {
        self.wait = self.wait.min(time_to_wait(self.attempts, columns, cx));
        self.resend = self.resend.min(cx.now + self.wait);
    }

    /// Sends the value to one acceptor, unless it has voted.
    pub fn offer(&self, acceptor: NodeId, progress: Progress, cx: &mut Context) {
        if !self.voters.contains(&acceptor) {
            let accept = ToAcceptor::Accept { vote: self.vote.clone(), progress };
            cx.send(acceptor, Message::Acceptor(accept));
        }
    }
}

/// How long to wait after this many attempts. It doubles only with each lap of the columns: another
/// column can help at once, but repeating a payload to a busy one mostly adds load.
fn time_to_wait(attempts: u32, columns: &Columns, cx: &Context) -> Duration {
    let laps = attempts / cx.membership.grid.columns.len() as u32;
    (cx.patience() / 4 + columns.usual(cx) * 4) * (1 << laps.min(4))
}
