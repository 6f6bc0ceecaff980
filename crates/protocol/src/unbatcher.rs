//! The unbatcher turns a replica's batch of results into one answer for each client.

use crate::wire::message::{Message, Replies, ToReplica};
use crate::{Context, Effect, NodeId, Note, Role, Time};

/// How many replicas it pings at a time, when it hears none.
const PINGS_AT_ONCE: usize = 3;

/// To its clients, an unbatcher that no replica can reach looks just like a failover, which they
/// should wait out. Only the unbatcher can tell the two apart.
#[derive(Default)]
pub(crate) struct Unbatcher {
    /// Since when clients have been asking after it, with no word from any replica.
    unheard_since: Option<Time>,
    next_ping: Time,
    turn: usize,
}

impl Unbatcher {
    pub fn on_word_from(&mut self, node: NodeId, cx: &Context) {
        self.unheard_since.take_if(|_| cx.membership.has_role(node, Role::Replica));
    }

    /// A client says hello when it arrives, now and then, and often when its results are late.
    pub fn on_hello(&mut self, cx: &Context) {
        if self.unheard_since.is_none() && !cx.membership.has_role(cx.me, Role::Replica) {
            (self.unheard_since, self.next_ping) = (Some(cx.now), cx.now + cx.patience() / 4);
        }
    }

    pub fn is_cut_off(&self, cx: &Context) -> bool {
        self.unheard_since.is_some_and(|since| cx.now.since(since) > cx.patience() * 3 / 2)
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if self.unheard_since.is_some() && cx.every(&mut self.next_ping, cx.patience() / 2) {
            let replicas: Vec<_> = cx.membership.with_role(Role::Replica).collect();
            for _ in 0..PINGS_AT_ONCE.min(replicas.len()) {
                self.turn += 1;
                let replica = replicas[self.turn % replicas.len()];
                cx.send(replica, Message::Replica(ToReplica::Ping { sent: cx.now }));
            }
        }
    }
}

pub(crate) fn on_replies(Replies { runs, mut bytes }: Replies, cx: &mut Context) {
    cx.note_many(Note::RepliesSent, runs.len() as u64);
    for (conn, length) in runs {
        if length as usize > bytes.len() {
            return;
        }
        cx.effects.push(Effect::Answer(conn, bytes.split_to(length as usize)));
    }
}
