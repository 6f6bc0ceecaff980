//! The questions that a replica has put to the peer from which it is catching up.
//!
//! Answers are large, and may wait for a slow disk or a thin link. So no timer repeats a question.
//! A timer only renews the hold on the peer's files, which carries no data. The peer answers in
//! order, so once a renewal is answered, the earlier questions that are still open have been lost.
//! A transport's mark could not show that, since it would overtake the answers that wait for a disk.

use std::time::Duration;

use gridlog_protocol::timeouts::{STATE_TRANSFER_HOLD, longest_idle_hold};
use gridlog_protocol::wire::catch_up::Question;
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::{Context, NodeId, Ticket, Time};

pub(crate) struct Asker {
    pub peer: NodeId,
    /// In the order in which they were last sent.
    open: Vec<(Ticket, Open)>,
    last_sent: Time,
    /// When an answer last brought something new, or else when the present wait began.
    advanced: Time,
    has_advanced: bool,
}

enum Open {
    Wanted(Question),
    /// Its answer is of no more use, but later ones have to wait behind it.
    Abandoned,
    Renewal,
}

impl Asker {
    pub fn new(peer: NodeId, cx: &Context) -> Asker {
        Asker { peer, open: Vec::new(), last_sent: cx.now, advanced: cx.now, has_advanced: false }
    }

    pub fn ask(&mut self, question: Question, cx: &mut Context) -> Ticket {
        if !self.is_waiting() {
            self.advanced = cx.now;
        }
        let ticket = cx.ticket();
        self.send(ticket, question, cx);
        ticket
    }

    /// Ignores the answers to all that has been asked so far.
    pub fn abandon_all(&mut self) {
        let wanted = self.open.iter_mut().filter(|(_, open)| matches!(open, Open::Wanted(_)));
        wanted.for_each(|(_, open)| *open = Open::Abandoned);
    }

    pub fn is_waiting(&self) -> bool {
        self.open.iter().any(|(_, open)| matches!(open, Open::Wanted(_)))
    }

    /// Whether the peer has sent any slots, or a part of a file.
    pub fn has_advanced(&self) -> bool {
        self.has_advanced
    }

    /// Marks a question as answered, and returns it if its answer is still wanted.
    pub fn settle(&mut self, ticket: Ticket, has_data: bool, cx: &mut Context) -> Option<Question> {
        let index = self.open.iter().position(|&(open, _)| open == ticket)?;
        let wanted = match self.open.remove(index).1 {
            Open::Wanted(question) => Some(question),
            Open::Abandoned => None,
            Open::Renewal => {
                self.repeat_first(index, cx);
                return None;
            }
        };
        self.advanced = cx.now;
        self.has_advanced |= has_data;
        wanted
    }

    /// Renews the hold if no question has done so lately. Returns false once the peer has brought
    /// nothing new for as long as `limit`.
    pub fn poll(&mut self, snapshots: bool, limit: Duration, cx: &mut Context) -> bool {
        if self.is_waiting() && cx.due(self.advanced + limit) {
            return false;
        }
        let period = STATE_TRANSFER_HOLD.period(cx.patience());
        let is_of_use = self.is_waiting() || cx.now.since(self.advanced) < longest_idle_hold(cx);
        if is_of_use && cx.due(self.last_sent + period) {
            self.send(cx.ticket(), Question::Hold { snapshots }, cx);
            cx.due(self.last_sent + period);
        }
        true
    }

    fn repeat_first(&mut self, count: usize, cx: &mut Context) {
        for (ticket, open) in Vec::from_iter(self.open.drain(..count)) {
            if let Open::Wanted(question) = open {
                self.send(ticket, question, cx);
            }
        }
    }

    fn send(&mut self, ticket: Ticket, question: Question, cx: &mut Context) {
        let is_renewal = matches!(question, Question::Hold { .. });
        let open = if is_renewal { Open::Renewal } else { Open::Wanted(question.clone()) };
        self.open.push((ticket, open));
        self.last_sent = cx.now;
        cx.send(self.peer, Message::Replica(ToReplica::Question { ticket, question }));
    }
}
