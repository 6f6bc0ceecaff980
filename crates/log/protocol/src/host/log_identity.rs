//! Keeps apart the nodes of different logs. See [`LogId`].
//!
//! **The rule.** A node is in one log, or in none yet, and says which in every envelope. Its roles
//! see only the messages that name the same. "None" is no wildcard: the nodes that are in no log
//! talk only among themselves, and all that they can do is elect a leader and choose a first slot.
//! So no role compares log IDs.
//!
//! **Joining.** A node that is in no log joins one when:
//!
//! - its proxy gets the first slot chosen, which names the log;
//! - it hears of a log that is named after a ballot which it leads, has promised or has voted for;
//! - it asks the acceptors, and one of them *holds* a log, that is, has the ID in its vote log; or
//! - it is sent a later membership, since the acceptors that it knows of may all have retired.
//!
//! **Leaving.** A node that hears of another log, or of none, asks the acceptors. If an election
//! quorum is in some other log, or in none, it follows them, and its roles forget the earlier log.
//! That is as safe as a restart. A read quorum would not do: it may be one acceptor, whose disk is
//! older than the log. What is on a disk never changes logs. A node stays if its acceptor holds its
//! log or its membership was chosen there, and a replica stays in the log of its state.

use std::collections::{BTreeMap, VecDeque};

use super::{Host, ReplicaRole};
use crate::disk_history::DiskHistory;
use crate::grid::Standing;
use crate::roster::Roster;
use crate::timeouts::log_inquiry_period;
use crate::wire::message::{Envelope, LogInquiry, Message};
use crate::{Ballot, Context, FormatId, Grid, LogId, NodeId, Note, Ticket, Time};

/// How many messages a node keeps while it finds out whether to join their log. That takes one
/// round trip, and their senders would wait far longer before they sent them again.
const MAX_EARLY_MESSAGES: usize = 32;

/// A node's attempts to find out which log the acceptors are in, and to tell others its own.
#[derive(Default)]
pub(super) struct LogDiscovery {
    inquiry: Option<Inquiry>,
    next_ask: Time,
    /// The last log that set off an inquiry. A different one does so without delay.
    last_heard_of: Option<LogId>,
    /// When each node of another log may next be told of this one.
    next_reply: BTreeMap<NodeId, Time>,
    /// The latest messages of some log that came while this node was in none.
    early: VecDeque<(NodeId, Envelope)>,
}

struct Inquiry {
    /// Only answers with this ticket count, so none is from before the inquiry began.
    ticket: Ticket,
    /// Those since it last asked. Acceptors that were in no log at different times are no quorum.
    answers: BTreeMap<NodeId, Answer>,
}

struct Answer {
    log: Option<LogId>,
    standing: Standing,
    format: Option<FormatId>,
    history: DiskHistory,
    name: Option<Ballot>,
    roster: Roster,
}

impl Inquiry {
    /// Whether the acceptors that are in `log` could elect a leader by themselves. As in an election,
    /// a disk counts as lost if any of them knows that it was formatted a second time, and a process as
    /// restarted if any knows that it was replaced.
    fn has_quorum_in(&self, log: Option<LogId>, grid: &Grid) -> bool {
        let in_log = self.answers.values().filter(|answer| answer.log == log);
        let standing = |node| {
            let answer = self.answers.get(&node).filter(|answer| answer.log == log)?;
            let is_second_format = answer.standing.relies_on_disk()
                && in_log.clone().any(|peer| peer.history.contradicts(node, answer.format));
            let is_replaced = in_log.clone().any(|peer| peer.roster.name_of(node) > answer.name);
            Some(match answer.standing {
                _ if is_second_format => Standing::Lost,
                Standing::Voter if is_replaced => Standing::Restarted,
                // An old process may have resumed from before the log began.
                Standing::Vouched if is_replaced && log.is_none() => Standing::Restarted,
                reported => reported,
            })
        };
        grid.is_election_quorum(standing)
    }
}

impl LogDiscovery {
    fn begin_inquiry(&mut self, cx: &mut Context) -> Ticket {
        let fresh = || Inquiry { ticket: cx.ticket(), answers: BTreeMap::new() };
        self.inquiry.get_or_insert_with(fresh).ticket
    }

    /// Asks the acceptors, for as long as the node is in no log or an inquiry is open.
    pub fn poll(&mut self, cx: &mut Context) {
        let is_in_doubt = cx.log.is_none() || self.inquiry.is_some();
        if is_in_doubt && cx.every(&mut self.next_ask, log_inquiry_period(cx)) {
            self.inquiry.iter_mut().for_each(|inquiry| inquiry.answers.clear());
            let ask = Message::Log(LogInquiry::Ask { ticket: self.begin_inquiry(cx) });
            cx.membership.clone().grid.acceptors().for_each(|node| cx.send(node, ask.clone()));
        }
    }

    fn keep_early(&mut self, from: NodeId, envelope: &Envelope) {
        if !matches!(envelope.message, Message::Log(_)) {
            self.early.push_back((from, envelope.clone()));
            self.early.drain(..self.early.len().saturating_sub(MAX_EARLY_MESSAGES));
        }
    }

    /// `peer` has sent a message of `log`, which is not this node's. Either may be out of date, so
    /// this node asks the acceptors, and sends something that makes the peer do the same.
    fn on_mismatch(&mut self, peer: NodeId, log: Option<LogId>, cx: &mut Context) {
        self.begin_inquiry(cx);
        if log.is_some() && std::mem::replace(&mut self.last_heard_of, log) != log {
            self.next_ask = cx.now;
        }
        let next = self.next_reply.entry(peer).or_default();
        if *next <= cx.now && peer != cx.me {
            *next = cx.now + log_inquiry_period(cx);
            let lacks_membership = log.is_none() && cx.membership.log.is_some();
            if lacks_membership { cx.send_membership(peer) } else { cx.send(peer, Message::Hello) }
        }
    }
}

impl<R: ReplicaRole> Host<R> {
    /// Whether the roles may see this message. It first joins the sender's log, if it may.
    pub(super) fn is_in_log_of(&mut self, from: NodeId, envelope: &Envelope) -> bool {
        if envelope.log == self.cx.log {
            return true;
        }
        if self.cx.log.is_none() {
            // The sender's log may prove to be this node's, in which its epoch would have ended.
            self.cx.hear_of(envelope.epoch);
            let is_membership = matches!(envelope.message, Message::Membership(_));
            if is_membership || envelope.log.is_some_and(|log| self.helped_to_begin(log)) {
                self.move_to_log(envelope.log);
                return true;
            }
            self.discovery.keep_early(from, envelope);
        }
        self.cx.note(Note::MessagesOfAnotherLog);
        self.discovery.on_mismatch(from, envelope.log, &mut self.cx);
        false
    }

    fn helped_to_begin(&self, log: LogId) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.is_beginning(log))
            || self.acceptor.as_ref().is_some_and(|acceptor| acceptor.helped_to_begin(log))
    }

    /// Takes one of the two messages that pass between logs. `log` is the sender's.
    pub(super) fn on_log_inquiry(&mut self, from: NodeId, log: Option<LogId>, inquiry: LogInquiry) {
        match inquiry {
            LogInquiry::Ask { ticket } => {
                let Some(acceptor) = &self.acceptor else { return };
                self.cx.send(from, Message::Log(acceptor.answer_log_inquiry(ticket)));
            }
            LogInquiry::Answer { ticket, is_held, standing, format, history, name, roster } => {
                let open = self.discovery.inquiry.as_mut();
                let Some(inquiry) = open.filter(|it| it.ticket == ticket) else { return };
                inquiry
                    .answers
                    .insert(from, Answer { log, standing, format, history, name, roster });
                let is_settled = match self.cx.log {
                    None => is_held,
                    Some(_) => inquiry.has_quorum_in(log, &self.cx.membership.grid),
                };
                if is_settled {
                    self.follow_acceptors_to(log);
                }
            }
        }
    }

    fn follow_acceptors_to(&mut self, log: Option<LogId>) {
        (self.discovery.inquiry, self.cx.acceptors_log) = (None, log);
        if log != self.cx.log && self.log_on_disk().is_none() {
            self.move_to_log(log);
        }
    }

    /// The log that its replica's state comes from, which may not be the node's.
    pub fn replica_log(&self) -> Option<LogId> {
        self.replica.as_ref()?.role.log()
    }

    /// The log that this node can never leave, if there is one.
    pub(super) fn log_on_disk(&self) -> Option<LogId> {
        self.acceptor.as_ref().and_then(|acceptor| acceptor.log()).or(self.cx.membership.log)
    }

    /// Puts the node in `log`. No role may carry a slot, a vote or a watermark over to it.
    pub(super) fn move_to_log(&mut self, log: Option<LogId>) {
        assert_eq!(self.log_on_disk(), None, "what is on a disk never changes logs");
        match log {
            Some(log) => tracing::info!(%log, "joined the log"),
            None => tracing::warn!("the acceptors are in no log, so it may be beginning again"),
        }
        let cx = &mut self.cx;
        let LogDiscovery { early, .. } = std::mem::take(&mut self.discovery);
        // A proxy that has begun the log has already put the node in it.
        let before = cx.log.filter(|_| cx.begun.is_none());
        (cx.log, cx.acceptors_log) = (log, log);
        self.batcher.iter_mut().for_each(|batcher| batcher.on_log_changed(before, cx));
        self.leader.iter_mut().for_each(|leader| leader.on_log_changed(cx));
        self.proxy.iter_mut().for_each(|proxy| proxy.on_log_changed(cx));
        self.acceptor.iter_mut().for_each(|acceptor| acceptor.on_log_changed(cx));
        self.relay.on_log_changed();
        cx.begun = None;
        self.announce_log();
        for (from, envelope) in early.into_iter().filter(|(_, envelope)| envelope.log == log) {
            self.on_message_in_log(from, envelope.epoch, envelope.message);
        }
    }

    /// Tells an operator if the node is in no log, or is left behind in an earlier one.
    pub(super) fn describe_log(&self) -> Option<String> {
        match (self.cx.log, self.cx.acceptors_log) {
            (None, _) => Some("waiting for an acceptor to say which log the cluster runs".into()),
            (Some(own), Some(other)) if own != other && self.replica.is_none() => Some(format!(
                "ANOTHER LOG: this node's folder is of log {own}, and the acceptors are in {other}"
            )),
            (Some(_), _) => None,
        }
    }
}
