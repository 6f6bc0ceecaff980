//! The proxy leader gets one slot voted, and then tells the replicas.
//!
//! It asks for a slot only when it already holds the payload, so the log never waits for a batcher.

mod columns;
mod round;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use self::columns::Columns;
use self::round::Round;
use crate::disk::Vote;
use crate::message::{
    Found, Message, Progress, ToAcceptor, ToBatcher, ToLeader, ToProxy, ToReplica,
};
use crate::pace::Pace;
use crate::peers::DOWN;
use crate::value::{Batch, Body, Stamp, Value};
use crate::{Ballot, Context, NodeId, Note, Role, ShardId, Slot, Ticket, Time};

const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_VALUE_BYTES: usize = 1 << 20;
/// No new slot is asked for while this much is being voted on. A queue does no harm here, but once
/// it has slots it holds up everyone, and a change of ballot has to vote on it all again.
const MAX_ROUNDS: usize = 16;
const MAX_VOTING_BYTES: usize = 2 << 20;
const MAX_OPEN_ASKS: usize = 64;

pub(crate) struct Proxy {
    queue: VecDeque<Submission>,
    queued_bytes: usize,
    /// Each of these may be exchanged for one slot, once. That is what keeps a ballot from
    /// carrying two values for a slot when a grant is repeated or this process restarts.
    asks: VecDeque<Ticket>,
    /// When to ask again, if the last ask has not been answered.
    ask_again: Option<Time>,
    leader: Option<NodeId>,
    pace: Pace,
    rounds: BTreeMap<Slot, Round>,
    recoveries: BTreeMap<Slot, Recovery>,
    columns: Columns,
    shards: BTreeMap<ShardId, Vec<NodeId>>,
    progress: Progress,
    draining: bool,
}

struct Submission {
    from: NodeId,
    ticket: Ticket,
    batch: Batch,
    /// Drawn on arrival, to tell which asks came later.
    order: Ticket,
    arrived: Time,
}

/// A vote that is being fetched, to be proposed again in `ballot`.
struct Recovery {
    ballot: Ballot,
    voted: Ballot,
    holder: NodeId,
    ticket: Ticket,
    resend: Time,
}

impl Proxy {
    pub fn new(cx: &Context) -> Proxy {
        Proxy {
            queue: VecDeque::new(),
            queued_bytes: 0,
            asks: VecDeque::new(),
            ask_again: None,
            leader: None,
            pace: Pace::default(),
            rounds: BTreeMap::new(),
            recoveries: BTreeMap::new(),
            columns: Columns::new(cx),
            shards: cx.membership.replicas_by_shard(),
            progress: Progress::default(),
            draining: false,
        }
    }

    pub fn on_message(&mut self, from: NodeId, message: ToProxy, cx: &mut Context) {
        match message {
            ToProxy::Submit { ticket, batch } => self.on_submit(from, ticket, batch, cx),
            ToProxy::Grant { ticket, slot, stamp, progress } => {
                if self.obeys(stamp.ballot, progress, cx) {
                    self.on_grant(ticket, slot, stamp, cx);
                }
            }
            ToProxy::Propose { vote, progress } => {
                if self.obeys(vote.ballot, progress, cx) {
                    self.begin(vote, Vec::new(), cx);
                }
            }
            ToProxy::Recover { ballot, slot, voted, holder, progress } => {
                if self.obeys(ballot, progress, cx) {
                    let (ticket, resend) = (cx.ticket(), cx.now);
                    self.recoveries
                        .insert(slot, Recovery { ballot, voted, holder, ticket, resend });
                }
            }
            ToProxy::Accepted { ballot, slot } => self.on_accepted(from, ballot, slot, cx),
            ToProxy::Ballot(ballot) => self.on_ballot(ballot, cx),
            ToProxy::Ping { asker, sent } => self.on_ping(from, asker, sent, cx),
            ToProxy::Pong { sent, backlog } => self.columns.pool.on_pong(from, sent, backlog, cx),
        }
    }

    fn on_submit(&mut self, from: NodeId, ticket: Ticket, batch: Batch, cx: &mut Context) {
        let voting = self.rounds.values().flat_map(|round| &round.submissions);
        let mut held = voting.chain(&self.queue);
        let is_repeat = held.any(|other| (other.from, other.ticket) == (from, ticket));
        if !is_repeat && self.queued_bytes < MAX_QUEUED_BYTES {
            self.queued_bytes += batch.size_bytes();
            let (order, arrived) = (cx.ticket(), cx.now);
            self.queue.push_back(Submission { from, ticket, batch, order, arrived });
        }
    }

    /// Takes note of an order from the leader, unless it is meant for another grid.
    fn obeys(&mut self, ballot: Ballot, progress: Progress, cx: &mut Context) -> bool {
        if ballot.epoch != cx.membership.epoch {
            return false;
        }
        self.leader = Some(ballot.leader);
        if progress.trimmed > self.progress.trimmed {
            // A column that is out of turn, or full, gets no votes for this to ride on.
            for acceptor in cx.membership.clone().grid.acceptors() {
                cx.send(acceptor, Message::Acceptor(ToAcceptor::Progress(progress)));
            }
        }
        self.progress.advance(progress);
        true
    }

    /// Fills the slot with batches that were here before the ask. A later one must not carry this
    /// stamp: a lease would then start before its holder had asked for it, and so end early.
    fn on_grant(&mut self, ask: Ticket, slot: Slot, stamp: Stamp, cx: &mut Context) {
        let Some(index) = self.asks.iter().position(|&open| open == ask) else { return };
        self.asks.remove(index);
        self.ask_again = None;
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while let Some(next) = self.queue.pop_front_if(|s| s.order < ask && bytes < MAX_VALUE_BYTES)
        {
            bytes += next.batch.size_bytes();
            taken.push(next);
        }
        self.queued_bytes -= bytes;
        let body = Body::Batches(taken.iter().map(|next| next.batch.clone()).collect());
        self.begin(Vote { slot, ballot: stamp.ballot, value: Value { stamp, body } }, taken, cx);
    }

    pub fn on_found(&mut self, found: Found, cx: &mut Context) {
        let Found::Votes { ticket, votes } = found else { return };
        for vote in votes {
            let Some(recovery) = self.recoveries.get(&vote.slot) else { continue };
            if recovery.ticket == ticket && recovery.voted == vote.ballot {
                let ballot = recovery.ballot;
                self.recoveries.remove(&vote.slot);
                self.begin(Vote { ballot, ..vote }, Vec::new(), cx);
            }
        }
    }

    fn begin(&mut self, vote: Vote, submissions: Vec<Submission>, cx: &mut Context) {
        if self.rounds.get(&vote.slot).is_some_and(|round| round.vote.ballot >= vote.ballot) {
            return self.requeue(submissions, cx);
        }
        let (slot, mut round) = (vote.slot, Round::new(vote, submissions));
        round.poll(&mut self.columns, self.progress, cx);
        if let Some(outranked) = self.rounds.insert(slot, round) {
            self.requeue(outranked.submissions, cx);
        }
    }

    fn on_accepted(&mut self, from: NodeId, ballot: Ballot, slot: Slot, cx: &mut Context) {
        let chosen = self.rounds.get_mut(&slot).is_some_and(|round| round.count(from, ballot, cx));
        if !chosen {
            return;
        }
        let Round { vote, submissions, .. } = self.rounds.remove(&slot).expect("just counted");
        cx.note(Note::SlotsChosen);
        let (epoch, committed) = (ballot.epoch, self.progress.committed);
        for (&shard, replicas) in &self.shards {
            let chosen =
                ToReplica::Chosen { epoch, slot, value: vote.value.for_shard(shard), committed };
            replicas.iter().for_each(|&replica| cx.send(replica, Message::Replica(chosen.clone())));
        }
        cx.send(ballot.leader, Message::Leader(ToLeader::Chosen { ballot, slot }));
        for Submission { from, ticket, .. } in submissions {
            cx.send(from, Message::Batcher(ToBatcher::Logged { ticket }));
        }
    }

    /// A ballot has been promised or won, so the ones below it are finished.
    fn on_ballot(&mut self, ballot: Ballot, cx: &mut Context) {
        if let Some(fenced) = self.abandon_below(ballot, cx) {
            cx.send(fenced.leader, Message::Leader(ToLeader::Fenced { promised: ballot }));
        }
        if self.leader.replace(ballot.leader) != Some(ballot.leader) {
            self.ask_again = None;
        }
    }

    /// Returns the highest ballot that had work here.
    fn abandon_below(&mut self, ballot: Ballot, cx: &mut Context) -> Option<Ballot> {
        self.recoveries.retain(|_, recovery| recovery.ballot >= ballot);
        let fenced: Vec<_> = self.rounds.extract_if(.., |_, r| r.vote.ballot < ballot).collect();
        let highest = fenced.iter().map(|(_, round)| round.vote.ballot).max();
        for (_, round) in fenced.into_iter().rev() {
            self.requeue(round.submissions, cx);
        }
        highest
    }

    /// These may have been chosen after all. If so they are logged twice, and run once.
    fn requeue(&mut self, submissions: Vec<Submission>, cx: &mut Context) {
        cx.note_many(Note::PayloadsRequeued, u64::from(!submissions.is_empty()));
        for submission in submissions.into_iter().rev() {
            self.queued_bytes += submission.batch.size_bytes();
            self.queue.push_front(submission);
        }
    }

    fn on_ping(&mut self, from: NodeId, asker: Role, sent: Time, cx: &mut Context) {
        let voting = self.columns.quickest(cx);
        if asker == Role::Leader {
            let pong =
                ToLeader::ProxyPong { sent, backlog: voting, working_on: self.working_on(cx) };
            return cx.send(from, Message::Leader(pong));
        }
        let queueing = self.queue.front().map_or(Duration::ZERO, |s| cx.now.since(s.arrived));
        let backlog = if self.draining { DOWN / 2 } else { voting + queueing };
        cx.send(from, Message::Batcher(ToBatcher::Pong { role: Role::Proxy, sent, backlog }));
    }

    pub fn on_link_down(&mut self, peer: NodeId) {
        self.columns.pool.on_link_down(peer);
    }

    pub fn on_membership(&mut self, cx: &mut Context) {
        self.abandon_below(Ballot { epoch: cx.membership.epoch, ..Ballot::default() }, cx);
        self.columns = Columns::new(cx);
        self.shards = cx.membership.replicas_by_shard();
        self.ask_again = None;
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.columns.pool.poll(cx, |sent| Message::Acceptor(ToAcceptor::Ping { sent }));
        for round in self.rounds.values_mut() {
            round.poll(&mut self.columns, self.progress, cx);
        }
        // A new leader may know less of what is committed than an old one told this proxy.
        let committed = ..=self.progress.committed;
        for (slot, Recovery { ballot, .. }) in self.recoveries.extract_if(committed, |_, _| true) {
            cx.send(ballot.leader, Message::Leader(ToLeader::Chosen { ballot, slot }));
        }
        for (&slot, recovery) in &mut self.recoveries {
            if cx.every(&mut recovery.resend, cx.patience() / 2) {
                let (asker, ticket) = (Role::Proxy, recovery.ticket);
                let fetch = ToAcceptor::Fetch { asker, ticket, slots: vec![slot], shard: None };
                cx.send(recovery.holder, Message::Acceptor(fetch));
            }
        }
        if !self.queue.is_empty() && self.has_room() {
            self.ask(cx);
        }
    }

    fn has_room(&self) -> bool {
        let voting_bytes: usize = self.rounds.values().map(|r| r.vote.value.size_bytes()).sum();
        self.rounds.len() < MAX_ROUNDS && voting_bytes < MAX_VOTING_BYTES
    }

    /// The first slot that is only waiting for acceptors that are there.
    fn working_on(&self, cx: &Context) -> Option<(Ballot, Slot)> {
        let voting = self.rounds.iter().map(|(&slot, round)| (round.vote.ballot, slot));
        let fetching = (self.recoveries.iter())
            .filter(|(_, recovery)| self.columns.pool.is_fit(recovery.holder, cx))
            .map(|(&slot, recovery)| (recovery.ballot, slot));
        voting.chain(fetching).min_by_key(|&(_, slot)| slot)
    }

    fn ask(&mut self, cx: &mut Context) {
        if !self.pace.is_ready(cx) || self.ask_again.is_some_and(|at| !cx.due(at)) {
            return;
        }
        let ticket = cx.ticket();
        match self.leader.filter(|_| self.ask_again.is_none()) {
            Some(leader) => cx.send(leader, Message::Leader(ToLeader::Ask { ticket })),
            None => cx.tell_leaders(ToLeader::Ask { ticket }),
        }
        if self.asks.len() == MAX_OPEN_ASKS {
            self.asks.pop_front();
        }
        self.asks.push_back(ticket);
        cx.every(self.ask_again.insert(cx.now), cx.patience() / 2);
        let replicas: usize = self.shards.values().map(Vec::len).sum();
        self.pace.spend(2 + 2 * cx.membership.grid.rows() + replicas, cx);
    }

    /// Asks batchers to go elsewhere.
    pub fn drain(&mut self) {
        self.draining = true;
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.rounds.is_empty()
    }
}
