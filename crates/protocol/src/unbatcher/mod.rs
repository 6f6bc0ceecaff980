//! The unbatcher turns a replica's batch of results into one answer for each client.

mod duplicates;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub(crate) use self::duplicates::Duplicates;
use crate::wire::message::{Message, Replies, ToReplica};
use crate::wire::receipt::Receipt;
use crate::{Context, Effect, NodeId, Note, Principal, Role, Time};

/// How many replicas it pings at a time, when it hears none.
const PINGS_AT_ONCE: usize = 3;
/// A tenant counts as a slow reader for this long after its unread answers last grew.
const SLOW_READER_TIME: Duration = Duration::from_millis(100);
/// How long a slow reader's receipts are held. It gets one window of answers in this time.
const RECEIPT_DELAY: Duration = Duration::from_millis(20);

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
            Some(duplicates) => duplicates.pass_on(conn, responses, cx),
            None => cx.effects.push(Effect::Answer(conn, responses)),
        }
    }
}

/// Confirms answers to the replicas that sent them, which opens their flow-control windows.
///
/// It does so at once, unless the tenant is not reading its answers. More of those would only be
/// copied, encrypted and buffered until their connections were cut off, while other tenants waited.
/// Receipts are delayed and never withheld, so one stuck client cannot stop its tenant's others.
#[derive(Default)]
pub(crate) struct Receipts {
    /// Until when each counts as one.
    slow_readers: BTreeMap<Principal, Time>,
    /// When each is due, earliest first, and the replica that asked for it.
    delayed: VecDeque<(Time, NodeId, Receipt)>,
}

impl Receipts {
    pub fn on_answers_unread(&mut self, tenant: Principal, now: Time) {
        self.slow_readers.insert(tenant, now + SLOW_READER_TIME);
    }

    pub fn is_slow_reader(&self, tenant: Principal, now: Time) -> bool {
        self.slow_readers.get(&tenant).is_some_and(|&until| now < until)
    }

    pub fn on_ask(&mut self, replica: NodeId, receipt: Receipt, cx: &mut Context) {
        if self.is_slow_reader(receipt.principal, cx.now) {
            self.delayed.push_back((cx.now + RECEIPT_DELAY, replica, receipt));
        } else {
            cx.send(replica, Message::Replica(ToReplica::Receipt(receipt)));
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.slow_readers.retain(|_, until| cx.now < *until);
        while let Some((_, replica, receipt)) = self.delayed.pop_front_if(|it| cx.due(it.0)) {
            cx.send(replica, Message::Replica(ToReplica::Receipt(receipt)));
        }
    }
}
