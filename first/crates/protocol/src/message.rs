//! What nodes say to each other. Any message may be lost, repeated, delayed or overtaken.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::disk::{Vote, VoteHeader};
use crate::grid::Standing;
use crate::replica::{Answer, Question};
use crate::status::Mark;
use crate::value::{Batch, Stamp, Value};
use crate::{
    Ballot, ConnId, Epoch, Incarnation, Membership, NodeId, Role, ShardId, Slot, Ticket, Time,
};

/// No encoded [`Envelope`] is larger.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    /// The sender's. A node that sees an older one sends back its membership.
    pub epoch: Epoch,
    pub message: Message,
}

/// A message, by the role that receives it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    Batcher(ToBatcher),
    Leader(ToLeader),
    Proxy(ToProxy),
    Acceptor(ToAcceptor),
    Replica(ToReplica),
    Unbatcher(Replies),
    /// An acceptor's answer to [`ToAcceptor::List`] or [`ToAcceptor::Fetch`] from this role.
    Found(Role, Found),
    Membership(Arc<Membership>),
    /// Says nothing but the sender's epoch.
    Hello,
}

impl Message {
    /// Whether it is to an acceptor, or is an acceptor's word that may count towards a quorum.
    pub fn involves_acceptor(&self) -> bool {
        matches!(
            self,
            Message::Acceptor(_)
                | Message::Found(..)
                | Message::Batcher(ToBatcher::Watermark { .. })
                | Message::Proxy(ToProxy::Accepted { .. })
                | Message::Leader(
                    ToLeader::Report { .. } | ToLeader::Promise { .. } | ToLeader::Inherited { .. }
                )
        )
    }

    /// Bulky messages travel on a connection of their own, so that nothing urgent waits for them.
    pub fn is_bulky(&self) -> bool {
        match self {
            Message::Proxy(message) => matches!(message, ToProxy::Submit { .. }),
            Message::Acceptor(message) => matches!(message, ToAcceptor::Accept { .. }),
            Message::Found(_, found) => matches!(found, Found::Votes { .. }),
            Message::Batcher(message) => matches!(message, ToBatcher::Returned { .. }),
            Message::Replica(_) | Message::Unbatcher(_) => true,
            Message::Leader(_) | Message::Membership(_) | Message::Hello => false,
        }
    }
}

/// How far the log has come. It rides on other messages, from the leader outwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Every slot up to here is chosen.
    pub committed: Slot,
    /// Every slot up to here is durable on enough replicas of every shard.
    pub trimmed: Slot,
}

impl Progress {
    pub fn advance(&mut self, to: Progress) {
        self.committed = self.committed.max(to.committed);
        self.trimmed = self.trimmed.max(to.trimmed);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToBatcher {
    /// From a proxy: the batch is in the log.
    Logged { ticket: Ticket },
    /// From an acceptor: it has acknowledged no vote above this slot.
    Watermark { ticket: Ticket, slot: Slot },
    /// From a replica: these reads need a new watermark, from the new membership.
    Returned { queries: Bytes },
    /// From a proxy or a replica that is able to serve. `backlog` is how long work waits there.
    Pong { role: Role, sent: Time, backlog: Duration },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToLeader {
    /// From a proxy that holds a payload: give it a slot.
    Ask { ticket: Ticket },
    /// From a proxy.
    Chosen { ballot: Ballot, slot: Slot },
    /// From a proxy or an acceptor: a higher ballot has been promised.
    Fenced { promised: Ballot },
    /// From an acceptor.
    Report { ticket: Ticket, report: Report },
    /// From an acceptor, once the promise is on disk.
    Promise { ballot: Ballot, incarnation: Incarnation },
    /// From an acceptor that is not a voter, and would like to be.
    Rejoin,
    /// From an acceptor: it holds its inheritance up to `through`.
    Inherited { ticket: Ticket, incarnation: Incarnation, through: Slot },
    /// From a replica that is waiting for `slot`: fill the log that far, and say what is committed.
    Need { slot: Slot },
    /// From a replica, now and then. It could restart from its own disk at `durable`.
    Checkpointed { durable: Slot },
    /// From an acceptor: trim all that is safe to trim.
    DiskFull,
    /// From a proxy. `backlog` is how long it takes to get a value chosen, and `working_on` is the
    /// first slot that it has in hand.
    ProxyPong { sent: Time, backlog: Duration, working_on: Option<(Ballot, Slot)> },
    /// From a standby, with how long it would take to get a value chosen.
    Ping { delay: Duration },
    /// From a leader whose log is moving.
    Pong,
    /// From a leader that is about to stop: do not wait for a timeout.
    TakeOver,
}

/// What an acceptor says of itself before an election.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub promised: Ballot,
    pub progress: Progress,
    /// How long ago it last made or voted in the promised ballot, if it has in this run.
    pub last_heard: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToProxy {
    /// From a batcher, or from a replica with common records of its own, which ignores the answer.
    Submit { ticket: Ticket, batch: Batch },
    /// From the leader: the slot is for the payload behind `ticket` and no other.
    Grant { ticket: Ticket, slot: Slot, stamp: Stamp, progress: Progress },
    /// From the leader: get this value chosen.
    Propose { vote: Vote, progress: Progress },
    /// From the leader: get chosen what `holder` voted for in ballot `voted`.
    Recover { ballot: Ballot, slot: Slot, voted: Ballot, holder: NodeId, progress: Progress },
    /// From a leader that has won this ballot, or from an acceptor that has promised it.
    Ballot(Ballot),
    /// From an acceptor, once the vote is on disk.
    Accepted { ballot: Ballot, slot: Slot },
    /// From a batcher or a leader.
    Ping { asker: Role, sent: Time },
    /// From an acceptor that can vote. `backlog` is how long its disk takes.
    Pong { sent: Time, backlog: Duration },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToAcceptor {
    /// From a would-be leader. It changes nothing.
    Probe { ticket: Ticket },
    /// From a would-be leader: promise, if you are still as you reported.
    Prepare { ballot: Ballot, incarnation: Incarnation, promised: Ballot },
    /// From the winner of `ballot`: vote again once you have copied from all of `sources`.
    Admit { ballot: Ballot, incarnation: Incarnation, sources: Vec<(NodeId, Incarnation)> },
    /// From the leader: copy these columns' votes, which are all chosen, for a seat in a new grid.
    Inherit { ticket: Ticket, columns: Vec<usize>, through: Slot },
    /// From a proxy.
    Accept { vote: Vote, progress: Progress },
    /// From a proxy, when more can be trimmed.
    Progress(Progress),
    /// From a proxy.
    Ping { sent: Time },
    /// From a batcher.
    Watermark { ticket: Ticket },
    /// Asks for a page of vote headers.
    List { asker: Role, ticket: Ticket, from: Slot, through: Slot },
    /// Asks for votes, whole or cut down to one shard.
    Fetch { asker: Role, ticket: Ticket, slots: Vec<Slot>, shard: Option<ShardId> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Found {
    Listing(Listing),
    Votes { ticket: Ticket, votes: Vec<Vote> },
}

/// Every vote that an acceptor holds for the slots `from..=through`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub ticket: Ticket,
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub trimmed: Slot,
    pub from: Slot,
    pub through: Slot,
    pub votes: Vec<VoteHeader>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToReplica {
    /// From a proxy: the value, cut down to this shard, was chosen by the acceptors of `epoch`.
    Chosen { epoch: Epoch, slot: Slot, value: Value, committed: Slot },
    /// From the leader, in answer to [`ToLeader::Need`] or to ask for [`ToLeader::Checkpointed`].
    Committed(Slot),
    /// From a batcher: [`Query`](crate::value::Query) records, to answer once `watermark` is
    /// applied. The acceptors of `epoch` gave the watermark.
    Read { epoch: Epoch, watermark: Slot, queries: Bytes },
    /// From a batcher.
    Ping { sent: Time },
    /// From a peer of the same shard: its recent marks.
    Marks(Vec<Mark>),
    /// From a peer that the log has left behind.
    Question { ticket: Ticket, question: Question },
    /// From the peer that was asked.
    Answer { ticket: Ticket, answer: Answer },
    /// From a peer that is loading the checkpoint that it copied, and will want the journal next.
    StillCopying,
}

/// Encoded [`Response`](crate::frontend::Response)s for the clients of one unbatcher.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Replies {
    /// Whose each stretch of `bytes` is, and its length.
    pub runs: Vec<(ConnId, u32)>,
    pub bytes: Bytes,
}
