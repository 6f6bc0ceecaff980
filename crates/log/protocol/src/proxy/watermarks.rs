//! Gathers one watermark for all the batchers that are waiting for one.
//!
//! Invariant: a ticket is answered only by a round whose questions left after the ticket arrived.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::gatherer::{Answer, Gathered, Gatherer};
use crate::pace::Pace;
use crate::wire::message::{Message, ToBatcher};
use crate::{Context, NodeId, Role, Ticket};

/// It is made afresh for each epoch and log.
pub(crate) struct Watermarks {
    /// Those that wait for the next round. A batcher's latest ticket stands for its earlier ones.
    askers: BTreeMap<NodeId, Ticket>,
    gatherer: Gatherer<(NodeId, Ticket)>,
    pace: Pace,
    /// What a round costs this proxy, or what a round of every proxy costs an acceptor, if that is more.
    messages: usize,
}

impl Watermarks {
    pub fn new(cx: &Context) -> Watermarks {
        let (proxies, grid) = (cx.membership.with_role(Role::Proxy).count(), &cx.membership.grid);
        let quorum = grid.read_quorum_size();
        let messages = (2 * quorum).max(proxies * quorum / grid.acceptors().count().max(1));
        let (askers, gatherer, pace) = Default::default();
        Watermarks { askers, gatherer, pace, messages }
    }

    pub fn on_gather(&mut self, batcher: NodeId, ticket: Ticket) {
        self.askers.insert(batcher, ticket);
    }

    pub fn on_answer(&mut self, ticket: Ticket, answer: Answer, cx: &mut Context) {
        let Some(Gathered { watermark, waiting, .. }) = self.gatherer.on_answer(ticket, answer, cx)
        else {
            return;
        };
        for (batcher, ticket) in waiting {
            cx.send(batcher, Message::Batcher(ToBatcher::Gathered { ticket, watermark }));
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if !self.askers.is_empty() && self.gatherer.may_begin(cx) && self.pace.is_ready(cx) {
            let askers = std::mem::take(&mut self.askers).into_iter().collect();
            let ticket = self.gatherer.begin(askers, cx);
            self.gatherer.ask(ticket, cx);
            // The batchers have already paused for a round trip.
            self.pace.spend(self.messages, Duration::ZERO, cx);
        }
        if self.gatherer.take_late(cx).is_some() {
            self.gatherer.ask_again(cx);
        }
    }
}
