//! The acceptor's part in the short path. It joins a proxy leader's payload to the leader's
//! assignment, votes as for any proposal, and announces the vote to the replicas.

use std::time::Duration;

use super::Acceptor;
use crate::wire::assignment::{Assignment, PayloadId};
use crate::wire::message::{Message, ToLeader, ToProxy, ToReplica};
use crate::wire::value::Batch;
use crate::wire::vote::Vote;
use crate::{Context, LogFormat, timeouts};

/// For payloads that wait for their slots. A proxy has at most a window of them, unless it gets no slots.
const MAX_WAITING_BYTES: usize = 32 << 20;
/// The mean wait for an assignment is over about so many slots.
const WAIT_MEMORY: u32 = 16;

impl Acceptor {
    pub(super) fn on_payload(&mut self, id: PayloadId, batches: Vec<Batch>, cx: &mut Context) {
        if let Some((assignment, vote)) = self.early.on_payload(id, batches, MAX_WAITING_BYTES, cx)
        {
            self.vote_as_assigned(assignment, vote, cx);
        }
    }

    /// Asks for the payload's slot in its proxy's place, if this acceptor could vote for it at once.
    pub(super) fn on_deposit(&mut self, id: PayloadId, batches: Vec<Batch>, cx: &mut Context) {
        self.on_payload(id, batches, cx);
        let can_vote = self.early.arrival_of(id).is_some()
            && !self.ledger.is_congested()
            && !self.space.is_full;
        if let Some(ballot) = self.voter_in().filter(|_| can_vote) {
            cx.send(ballot.leader, Message::Leader(ToLeader::Deposited(id)));
        }
    }

    pub(super) fn on_assignment(&mut self, assignment: Assignment, cx: &mut Context) {
        let wait = self.early.arrival_of(assignment.payload).map(|at| cx.now.since(at));
        let wait = wait.unwrap_or_default().min(timeouts::longest_pause_for_network(cx) * 2);
        self.assignment_wait = (self.assignment_wait * (WAIT_MEMORY - 1) + wait) / WAIT_MEMORY;
        if let Some(vote) = self.early.on_assignment(assignment, MAX_WAITING_BYTES, cx) {
            self.vote_as_assigned(assignment, vote, cx);
        }
    }

    /// The promise is checked only now, since it may have risen while the assignment waited.
    fn vote_as_assigned(&mut self, assignment: Assignment, vote: Vote, cx: &mut Context) {
        let proxy = assignment.payload.proxy;
        if self.try_to_vote(proxy, vote, cx.now, cx) {
            self.ledger.reply_once_synced(proxy, Message::Proxy(ToProxy::Voted(assignment)));
            self.ledger.announce_once_synced(assignment);
        }
    }

    /// Tells every replica of the votes that have reached the disk. It then pauses in proportion to
    /// its messages, so that under load the votes share messages and the rate of those is bounded.
    pub(super) fn announce_votes(&mut self, cx: &mut Context) {
        // In a small cluster a pause for a busy machine would delay writes, and save few messages.
        let mut is_ready = || match cx.has_many_members() {
            true => self.announcements.is_ready(cx),
            false => self.announcements.is_ready_for_urgent(cx),
        };
        if !self.ledger.has_announcements() || !is_ready() {
            return;
        }
        let votes = self.ledger.take_announcements();
        if cx.membership.format >= LogFormat::V6 {
            self.uncommitted.extend(votes.iter().map(|&vote| (cx.now, vote)));
        }
        let committed = self.ledger.progress().committed;
        let messages = cx.tell_replicas(&ToReplica::Voted { votes, committed });
        self.announcements.spend(messages, Duration::ZERO, cx);
        // Where a crossing takes long anyway, packets are dear and a longer pause adds little.
        self.announcements.pay_on_network(messages, self.assignment_wait, cx);
    }

    /// Tells the leader of the announced votes once one of them is late to be committed. The leader
    /// otherwise hears of a choice only from the proxy, and would take a new ballot if that has stalled.
    /// While slots are committed promptly this sends nothing, so the leader stays thin.
    pub(super) fn report_uncommitted_votes(&mut self, cx: &mut Context) {
        let (committed, ballot) = (self.ledger.progress().committed, self.ledger.promised());
        let is_open = |vote: &Assignment| vote.slot > committed && vote.ballot() == ballot;
        while self.uncommitted.pop_front_if(|(_, vote)| !is_open(vote)).is_some() {}
        let Some(&(announced, _)) = self.uncommitted.front() else { return };
        if cx.due(announced + timeouts::late_commit(cx)) {
            let votes = self.uncommitted.drain(..).map(|(_, vote)| vote).filter(is_open).collect();
            cx.send(ballot.leader, Message::Leader(ToLeader::Voted(votes)));
        }
    }
}
