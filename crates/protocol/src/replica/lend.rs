//! Serving a peer that the log has left behind, or an operator who is taking a backup.

use std::collections::BTreeMap;

use super::{Answer, Job, Question};
use crate::frontend::Response;
use crate::message::{Message, ToReplica};
use crate::{ConnId, Context, Effect, NodeId, Tag, Ticket, Time};

/// Questions beyond this many are dropped, and will be asked again.
const MAX_UNANSWERED: usize = 64;

#[derive(Default)]
pub(super) struct Lender {
    unanswered: usize,
    /// Questions that this node has put to its own disk, and for whom.
    orders: BTreeMap<Ticket, (ConnId, Tag)>,
    /// Compaction would take away what the peer is copying, so it waits until then.
    held_until: Option<Time>,
}

impl Lender {
    pub fn on_question(
        &mut self,
        to: NodeId,
        ticket: Ticket,
        question: Question,
        cx: &mut Context,
    ) {
        self.hold(cx);
        if self.unanswered < MAX_UNANSWERED {
            self.unanswered += 1;
            cx.effects.push(Effect::Replica(Job::Answer { to, ticket, question }));
        }
    }

    /// `question` is `None` if the replica is in no state to answer.
    pub fn on_order(&mut self, from: (ConnId, Tag), question: Option<Question>, cx: &mut Context) {
        let Some(question) = question.filter(|_| self.unanswered < MAX_UNANSWERED) else {
            return cx.answer(from.0, &Response::Lent { tag: from.1, answer: Answer::Unable });
        };
        let ticket = cx.ticket();
        self.orders.insert(ticket, from);
        self.on_question(cx.me, ticket, question, cx);
    }

    pub fn on_answered(&mut self, to: NodeId, ticket: Ticket, answer: Answer, cx: &mut Context) {
        self.unanswered -= 1;
        if to == cx.me
            && let Some((conn, tag)) = self.orders.remove(&ticket)
        {
            return cx.answer(conn, &Response::Lent { tag, answer });
        }
        cx.send(to, Message::Replica(ToReplica::Answer { ticket, answer }));
    }

    pub fn hold(&mut self, cx: &mut Context) {
        if self.held_until.replace(cx.now + cx.settings.patience * 30).is_none() {
            cx.effects.push(Effect::Replica(Job::Hold(true)));
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if self.held_until.take_if(|until| cx.due(*until)).is_some() {
            cx.effects.push(Effect::Replica(Job::Hold(false)));
        }
    }
}
