//! Phase 2 for one slot in one ballot.

use std::collections::BTreeSet;

use super::Submission;
use super::columns::Columns;
use crate::disk::Vote;
use crate::message::{Message, Progress, ToAcceptor};
use crate::{Ballot, Context, NodeId, Note, Time};

pub(super) struct Round {
    pub vote: Vote,
    pub submissions: Vec<Submission>,
    voters: BTreeSet<NodeId>,
    column: Option<usize>,
    attempts: u32,
    resend: Time,
}

impl Round {
    pub fn new(vote: Vote, submissions: Vec<Submission>) -> Round {
        let (voters, resend) = (BTreeSet::new(), Time::default());
        Round { vote, submissions, voters, column: None, attempts: 0, resend }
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
        // Another column can help at once. Repeating a payload to a busy one mostly adds load.
        let laps = (self.attempts + 1) / grid.columns.len() as u32;
        if !cx.due(self.resend) {
            return;
        }
        let usual = columns.quickest(cx).min(cx.patience() * 2);
        cx.every(&mut self.resend, (cx.patience() / 4 + usual * 4) * (1 << laps.min(4)));
        let column = columns.next(self.column, cx);
        if self.column.replace(column).is_some_and(|late| late != column) {
            cx.note(Note::ColumnsSkipped);
        }
        self.attempts += 1;
        if !self.submissions.is_empty() {
            columns.pool.touch(cx);
        }
        for &acceptor in grid.columns[column].iter().filter(|node| !self.voters.contains(node)) {
            let accept = ToAcceptor::Accept { vote: self.vote.clone(), progress };
            cx.send(acceptor, Message::Acceptor(accept));
        }
    }
}
