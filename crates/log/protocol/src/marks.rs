//! What has become of the messages on each [bulky](Message::is_bulky) connection.
//!
//! Pings have a connection of their own, so they say nothing of large messages. A *mark* is a small
//! message on the bulky connection, and the peer returns a *receipt* on the same connection. Once the
//! receipt is here, whatever either side had queued before has arrived or is lost. That has two uses.
//!
//! **Nothing large is repeated while a copy may be on the link.** See [`Context::has_passed`].
//!
//! **A peer is judged by whether its work gets through.** A mark follows the work that is sent to
//! each peer of a [`Pool`](crate::peers::Pool). If pings keep overtaking it, the link *lags*, and the
//! pool prefers any peer whose link does not. An unused link would look well again at once, so it
//! lags until it has passed a *trial* of padded marks, which puts no request at risk.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::strikes::Strikes;
use crate::wire::message::Message;
use crate::{Context, Membership, NodeId, Note, Ticket, Time, timeouts};

/// How many padded marks a trial has, by how often the link has lately begun to lag. They all share
/// one time limit, so a link that passes a trial and then fails its work must next show more speed.
const TRIAL_LENGTHS: [u32; 4] = [1, 2, 8, 32];

/// A point in the order of all that a node sends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark(Ticket);

#[derive(Default)]
pub(crate) struct Marks {
    links: BTreeMap<NodeId, Link>,
    /// A node makes one trial at a time, since the thin part may be its own way out.
    trial: Option<Trial>,
    next_trial: Time,
}

#[derive(Default)]
struct Link {
    /// The latest mark that has a receipt, and when that came.
    passed: Mark,
    passed_at: Time,
    /// The latest that was sent, and when the next may be.
    last: Mark,
    next_at: Time,
    /// Whether work has been sent since `last`.
    is_unmarked: bool,
    awaited: Option<Awaited>,
    last_pong: Time,
    /// Set while the link lags: when a mark was last late, or a trial began.
    lagged: Option<Time>,
    /// How often it has lately begun to lag.
    lapses: Strikes,
}

/// The mark whose delay is being measured.
struct Awaited {
    mark: Mark,
    sent: Time,
    /// When a ping that left after it was first answered.
    overtaken: Option<Time>,
}

struct Trial {
    peer: NodeId,
    /// The padded mark that is on its way, and how many are to follow.
    mark: Mark,
    left: u32,
    deadline: Time,
}

impl Marks {
    pub fn on_work_sent(&mut self, to: NodeId) {
        if let Some(link) = self.links.get_mut(&to) {
            link.is_unmarked = true;
        }
    }

    pub fn on_membership(&mut self, membership: &Membership) {
        self.links.retain(|node, _| membership.nodes.contains_key(node));
    }

    /// The lagging link that has waited longest for a trial, of those that are idle and answer pings.
    fn next_on_trial(&self, cx: &Context) -> Option<NodeId> {
        let pause = timeouts::link_trial_pause(cx);
        let idle = (self.links.iter())
            .filter(|(_, link)| link.awaited.is_none() && cx.now.since(link.last_pong) < pause);
        let (since, peer) = idle.filter_map(|(&peer, link)| Some((link.lagged?, peer))).min()?;
        (cx.now >= self.next_trial.max(since + pause)).then_some(peer)
    }
}

impl Context {
    /// The point after all that has been sent so far. This sends nothing.
    pub fn mark(&mut self) -> Mark {
        Mark(self.ticket())
    }

    /// Whether all that was sent to `peer` before `mark` has left the bulky connection, and with it
    /// any answer that `peer` had queued by then. A message that is still missing is lost, or is being
    /// worked on, so a repeat cannot pile up behind it.
    ///
    /// While the answer is no, each call keeps a mark on its way, and the role is polled again. A
    /// broken connection needs no care, since a mark on the next one says as much.
    pub fn has_passed(&mut self, peer: NodeId, mark: Mark) -> bool {
        if peer == self.me || self.link(peer).passed >= mark {
            return true;
        }
        let Link { last, next_at, .. } = *self.link(peer);
        if last < mark || next_at <= self.now {
            self.send_mark(peer, 0);
        }
        let repeat = self.link(peer).next_at;
        self.due(repeat);
        false
    }

    /// When `peer` last returned a receipt.
    pub(crate) fn last_receipt_from(&mut self, peer: NodeId) -> Time {
        self.link(peer).passed_at
    }

    /// Whether `mark` has not passed, and the link has kept a mark waiting for some time.
    pub(crate) fn is_held_up(&mut self, peer: NodeId, mark: Mark) -> bool {
        let long_ago = self.now.before(timeouts::request_resend(self));
        !self.has_passed(peer, mark)
            && self.link(peer).awaited.as_ref().is_some_and(|awaited| awaited.sent <= long_ago)
    }

    /// Whether repeats of a message of this size could fill the link to `peer`. If so, each must wait
    /// until the last [has passed](Self::has_passed).
    pub fn may_pile_up(&self, peer: NodeId, bytes: usize) -> bool {
        bytes > self.settings.large_message_bytes() || self.lags(peer)
    }

    /// Whether the link to `peer` loses or delays large messages.
    pub(crate) fn lags(&self, peer: NodeId) -> bool {
        self.marks.links.get(&peer).is_some_and(|link| link.lagged.is_some())
    }

    /// Compares the bulky connection with a ping that was `sent` then, and has now been answered.
    /// A peer that is paused or cut off answers neither, so its link does not lag.
    pub(crate) fn watch_link(&mut self, peer: NodeId, sent: Time) {
        if peer == self.me {
            return;
        }
        let (now, round_trip) = (self.now, self.now.since(sent));
        let limit = timeouts::longest_mark_delay(round_trip, self);
        let link = self.link(peer);
        link.last_pong = now;
        let overtaken = link.awaited.as_mut().filter(|awaited| awaited.sent <= sent);
        let behind = overtaken.map(|awaited| sent.since(*awaited.overtaken.get_or_insert(now)));
        let needs_mark = (link.is_unmarked || link.awaited.is_some()) && link.next_at <= now;
        if behind > Some(limit) {
            self.on_late_mark(peer);
        }
        if self.lags(peer) && self.marks.next_on_trial(self) == Some(peer) {
            self.begin_trial(peer, round_trip);
        } else if needs_mark {
            self.send_mark(peer, 0);
        }
    }

    fn on_late_mark(&mut self, peer: NodeId) {
        let (now, lapses) = (self.now, self.link(peer).lapses);
        if self.link(peer).lagged.replace(now).is_none() {
            self.link(peer).lapses = lapses.and_another(TRIAL_LENGTHS.len() as u32 - 1, self);
            self.note(Note::LinksLagged);
            tracing::info!(peer = self.membership.name_of(peer), "large messages are late or lost");
        }
    }

    fn begin_trial(&mut self, peer: NodeId, round_trip: Duration) {
        let (now, lapses) = (self.now, self.link(peer).lapses);
        self.link(peer).lagged = Some(now);
        let length = TRIAL_LENGTHS[lapses.count(self) as usize];
        let deadline = now + timeouts::longest_mark_delay(round_trip, self) + round_trip * length;
        let mark = self.send_mark(peer, self.settings.large_message_bytes());
        self.marks.trial = Some(Trial { peer, mark, left: length - 1, deadline });
        self.marks.next_trial = deadline + timeouts::link_trial_pause(self);
    }

    /// The receipt is padded too, so that a trial tests both directions.
    pub(crate) fn on_mark(&mut self, from: NodeId, mark: Mark, mut padding: Bytes) {
        padding.truncate(self.settings.large_message_bytes());
        self.send(from, Message::MarkReceipt { mark, padding });
    }

    pub(crate) fn on_mark_receipt(&mut self, from: NodeId, mark: Mark) {
        // A higher one was meant for an earlier process of this node.
        let Some(link) = self.marks.links.get_mut(&from).filter(|link| mark <= link.last) else {
            return;
        };
        (link.passed, link.passed_at) = (link.passed.max(mark), self.now);
        if link.awaited.take_if(|awaited| awaited.mark <= mark).is_some() {
            link.is_unmarked |= mark < link.last;
        }
        let trial = self.marks.trial.take_if(|trial| (trial.peer, trial.mark) == (from, mark));
        match trial.filter(|trial| self.now <= trial.deadline) {
            Some(Trial { left: 0, .. }) => (link.lagged, self.marks.next_trial) = (None, self.now),
            Some(trial) => {
                let mark = self.send_mark(from, self.settings.large_message_bytes());
                self.marks.trial = Some(Trial { mark, left: trial.left - 1, ..trial });
            }
            None => {}
        }
    }

    pub(crate) fn send_mark(&mut self, peer: NodeId, padding_bytes: usize) -> Mark {
        let (mark, sent) = (self.mark(), self.now);
        self.send(peer, Message::Mark { mark, padding: vec![0; padding_bytes].into() });
        let next_at = sent + timeouts::request_resend(self);
        let link = self.link(peer);
        (link.last, link.next_at, link.is_unmarked) = (mark, next_at, false);
        link.awaited.get_or_insert(Awaited { mark, sent, overtaken: None });
        mark
    }

    fn link(&mut self, peer: NodeId) -> &mut Link {
        self.marks.links.entry(peer).or_default()
    }
}
