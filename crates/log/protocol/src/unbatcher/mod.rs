//! The unbatcher turns a replica's batch of results into one answer for each client.

mod duplicates;

pub(crate) use self::duplicates::Duplicates;
use crate::wire::message::{Message, Replies, ToReplica};

use crate::{Context, Effect, NodeId, Note, Role, Time, timeouts};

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
            (self.unheard_since, self.next_ping) =
                (Some(cx.now), cx.now + timeouts::unbatcher_first_ping(cx));
        }
    }

    pub fn is_cut_off(&self, cx: &Context) -> bool {
        self.unheard_since
            .is_some_and(|since| cx.now.since(since) > timeouts::unbatcher_cut_off(cx))
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if self.unheard_since.is_some()
            && cx.every(&mut self.next_ping, timeouts::unbatcher_ping_period(cx))
        {
            let replicas: Vec<_> = cx.membership.with_role(Role::Replica).collect();
            for _ in 0..PINGS_AT_ONCE.min(replicas.len()) {
                self.turn += 1;
                let replica = replicas[self.turn % replicas.len()];
                let ping = ToReplica::Ping { sent: cx.now, usage: Vec::new() };
                cx.send(replica, Message::Replica(ping));
            }
        }
    }
}

pub(crate) fn on_replies(
    Replies { runs, mut bytes }: Replies,
    duplicates: &mut Option<Duplicates>,
    cx: &mut Context,
) {
    cx.note_many(Note::RepliesSent, runs.len() as u64);
    for (conn, length) in runs {
        if length as usize > bytes.len() {
            return;
        }
        let responses = bytes.split_to(length as usize);
        match duplicates {
            // On a beat a second result seldom costs a packet, and looking for one costs every result.
            Some(duplicates) if !cx.beat.is_on() => duplicates.pass_on(conn, responses, cx),
            _ => cx.effects.push(Effect::Answer(conn, responses)),
        }
    }
}
