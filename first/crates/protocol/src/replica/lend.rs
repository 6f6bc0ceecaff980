//! Serving a peer that the log has left behind.

use super::{Answer, Job, Question};
use crate::message::{Message, ToReplica};
use crate::{Context, Effect, NodeId, Ticket, Time};

/// Questions beyond this many are dropped, and will be asked again.
const MAX_UNANSWERED: usize = 64;

#[derive(Default)]
pub(super) struct Lender {
    unanswered: usize,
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

    pub fn on_answered(&mut self, to: NodeId, ticket: Ticket, answer: Answer, cx: &mut Context) {
        self.unanswered -= 1;
        cx.send(to, Message::Replica(ToReplica::Answer { ticket, answer }));
    }

    pub fn hold(&mut self, cx: &mut Context) {
        if self.held_until.replace(cx.now + cx.patience() * 30).is_none() {
            cx.effects.push(Effect::Replica(Job::Hold(true)));
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if self.held_until.take_if(|until| cx.due(*until)).is_some() {
            cx.effects.push(Effect::Replica(Job::Hold(false)));
        }
    }
}
