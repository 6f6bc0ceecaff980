//! What nodes say to each other. Any message may be lost, repeated, delayed or overtaken.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use strum::EnumDiscriminants;

use super::assignment::{Assignment, PayloadId};
use super::catch_up::{Answer, Question};
use super::fan_out::FanOut;
use super::grant::{Grant, Unfinished, Usage};
use super::healing::Presence;
use super::migration::Migration;
use super::pulse::Pulse;
use super::receipt::Receipt;
use super::status::StateHash;
use super::value::{Batch, Stamp, Value};
use super::vote::{Vote, VoteHeader};
use crate::disk_history::DiskHistory;
use crate::grid::Standing;
use crate::membership::Unserved;
use crate::peers::Delay;
use crate::roster::Roster;
use crate::{
    Ballot, ConnId, Cost, Epoch, Fingerprint, FormatId, Incarnation, LogId, Mark, Membership,
    NodeId, Principal, Role, ShardId, Slot, Ticket, Time,
};

/// No encoded [`Envelope`] is larger.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    /// The sender's, or `None` if it is in no log yet. Only a node that is in the same acts on it.
    pub log: Option<LogId>,
    /// The sender's. A node that sees an older one sends back its membership.
    pub epoch: Epoch,
    pub message: Message,
}

/// A message, by the role that receives it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, EnumDiscriminants)]
#[strum_discriminants(name(MessageKind), derive(Deserialize), vis(pub(super)))]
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
    /// From a replica to an unbatcher, behind the replies that it covers: send this back.
    AskReceipt(Receipt),
    /// Measures a link, whatever the state of the roles behind it: send this role an `Echo`.
    AskEcho {
        asker: Role,
        sent: Time,
    },
    Log(LogInquiry),
    /// Follows bulky messages: send this back. It has `padding` only to try a link that has lagged.
    Mark {
        mark: Mark,
        padding: Bytes,
    },
    MarkReceipt {
        mark: Mark,
        padding: Bytes,
    },
    Relay(Relay),
    /// That of the sender's membership. It is all that a node takes from one that it does not believe.
    Fingerprint(Fingerprint),
    /// All that this release can read of a message with a membership of a later format or another
    /// draft. No node sends it.
    Unserved(Unserved),
    /// From a leader node, if healing is on: send [`ToLeader::Present`].
    RollCall,
    FanOut(FanOut),
    /// A replica's answer to [`ToReplica::Report`]. It differs only in the connection that it takes.
    BulkyPong(ToBatcher),
    /// [`Message::Unbatcher`] and [`ToBatcher::Answered`] in one, for a node that has both roles.
    Answers(Replies, Ticket),
    /// Between the drivers of two servers, from format 5. `echo` is the receiver's highest pulse that the
    /// sender has seen.
    Pulse {
        own: Pulse,
        echo: Option<Pulse>,
    },
    /// From a sidecar's driver to a server's, from format 5: the proof that a client has called it.
    Introduction(Bytes),
    /// The other way: introduce every client again.
    AskIntroductions,
}

/// A message between two leader nodes whose own link is down. Other servers pass it on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relay {
    /// The nodes that have sent it so far, from its origin on. It is thus the path of an answer.
    pub behind: Vec<NodeId>,
    /// The nodes that it has yet to reach, with the next one last.
    pub ahead: Vec<NodeId>,
    pub message: ToLeader,
}

/// How a node finds out which log the acceptors are in. These alone pass between logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, EnumDiscriminants)]
#[strum_discriminants(name(LogInquiryKind), derive(Deserialize), vis(pub(super)))]
pub enum LogInquiry {
    Ask {
        ticket: Ticket,
    },
    /// From an acceptor. The answer is in the envelope. `is_held` says that the acceptor has that
    /// ID in its vote log, and has not only been told it. The rest is as in its report to a candidate.
    Answer {
        ticket: Ticket,
        is_held: bool,
        standing: Standing,
        format: Option<FormatId>,
        history: DiskHistory,
        name: Option<Ballot>,
        roster: Roster,
    },
}

impl Message {
    /// Whether it is to an acceptor, or is an acceptor's word that may count towards a quorum.
    pub fn involves_acceptor(&self) -> bool {
        matches!(
            self,
            Message::Acceptor(_)
                | Message::Found(..)
                | Message::Batcher(ToBatcher::Watermark { .. } | ToBatcher::Gathered { .. })
                | Message::Proxy(ToProxy::Accepted { .. } | ToProxy::Voted(_))
                | Message::Replica(ToReplica::Voted { .. })
                | Message::Leader(
                    ToLeader::Report { .. }
                        | ToLeader::Promise { .. }
                        | ToLeader::Inherited { .. }
                        | ToLeader::Voted(_)
                        | ToLeader::Deposited(_)
                )
        )
    }

    /// Whether a batcher or an unbatcher needs to send it. Nothing else is taken from a sidecar.
    /// [`Trust::take`](super::trust::Trust::take) decodes only these kinds for one.
    pub fn may_come_from_sidecar(&self) -> bool {
        matches!(
            self,
            Message::Proxy(
                ToProxy::Submit { .. }
                    | ToProxy::Gather { .. }
                    | ToProxy::Ping { asker: Role::Batcher, .. }
            ) | Message::Acceptor(ToAcceptor::Watermark { .. })
                | Message::Replica(
                    ToReplica::Read { .. }
                        | ToReplica::Ping { .. }
                        | ToReplica::Report { .. }
                        | ToReplica::Receipt(_)
                )
                | Message::AskEcho { asker: Role::Batcher, .. }
                | Message::Log(LogInquiry::Ask { .. })
                | Message::Hello
                | Message::Fingerprint(_)
                | Message::Introduction(_)
                | Message::Mark { .. }
                | Message::MarkReceipt { .. }
        )
    }

    /// Bulky messages travel on a connection of their own, so that nothing urgent waits for them.
    pub fn is_bulky(&self) -> bool {
        match self {
            Message::Proxy(message) => matches!(message, ToProxy::Submit { .. }),
            Message::Acceptor(message) => {
                matches!(
                    message,
                    ToAcceptor::Accept { .. }
                        | ToAcceptor::Payload { .. }
                        | ToAcceptor::Deposit { .. }
                )
            }
            Message::Found(_, Found::Votes { .. }) => true,
            Message::Found(asker, Found::Listing(_)) => asker.gets_bulky_listings(),
            Message::Batcher(message) => {
                // A confirmation shares a packet with the answers that it confirms.
                matches!(message, ToBatcher::Returned { .. } | ToBatcher::Answered { .. })
            }
            Message::Replica(message) => !matches!(
                message,
                ToReplica::Ping { .. } | ToReplica::Pong { .. } | ToReplica::Echo { .. }
            ),
            Message::Unbatcher(_) | Message::Answers(..) | Message::AskReceipt(_) => true,
            Message::Mark { .. } | Message::MarkReceipt { .. } => true,
            Message::Leader(_) | Message::Membership(_) | Message::Hello => false,
            Message::AskEcho { .. } | Message::Log(_) | Message::Relay(_) => false,
            Message::Fingerprint(_) | Message::Unserved(_) | Message::RollCall => false,
            Message::Pulse { .. } => false,
            Message::Introduction(_) | Message::AskIntroductions => true,
            // Most links of a large cluster thus need only one connection.
            Message::FanOut(_) | Message::BulkyPong(_) => true,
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
    /// From a proxy: the leader would like batches to go to these.
    ActiveProxies(Vec<NodeId>),
    /// From a voter that is enrolled in `ballot`: it has acknowledged no vote above this slot.
    Watermark { ticket: Ticket, ballot: Ballot, slot: Slot },
    /// From a replica: these reads need a new watermark, from the new membership.
    Returned { queries: Bytes },
    /// From a replica: it has dealt with the reads that were sent as [`Hedging::Original`].
    Answered { ticket: Ticket },
    /// From an acceptor that was sent [`Message::AskEcho`].
    Echo { sent: Time },
    /// From a proxy or a replica that is able to serve. `backlog` is how long work waits there.
    /// A replica also names the tenants that hold more than their share of its memory.
    Pong {
        role: Role,
        sent: Time,
        backlog: Delay,
        over_budget: Vec<Principal>,
        /// Its [distance](crate::peers) from the nodes that it needs.
        onward: Delay,
        /// The unbatchers that are not near a replica, with their distances from it.
        distant: Vec<(NodeId, Delay)>,
        unfinished: Unfinished,
        grant: Grant,
        /// From a replica: how much memory this batcher's unlogged writes may come to take there.
        room_bytes: Option<u64>,
    },
    /// From a replica, with each pong near the end of the generation: it has only this many positions.
    PositionsLeft(u32),
    /// From a proxy that was sent [`ToProxy::Gather`], and has since asked a read quorum of its epoch.
    Gathered { ticket: Ticket, watermark: Slot },
    /// From a replica, since format 6, with each pong while its shard lags: what each tenant's writes to
    /// the shard may cost in a second.
    WriteLimit(Cost),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToLeader {
    /// From a proxy that holds a payload: give it a slot. If the payload has been sent to a
    /// `column`, assign the slot there too.
    Ask { ticket: Ticket, column: Option<usize> },
    /// From a proxy.
    Chosen { ballot: Ballot, slot: Slot },
    /// From a proxy that was told to recover a slot which it knows to be committed. If a
    /// higher ballot committed it, its value may not be the one that `ballot` would have recovered.
    AlreadyCommitted { ballot: Ballot, slot: Slot },
    /// From a proxy or an acceptor: a higher ballot has been promised.
    Fenced { promised: Ballot },
    /// From an acceptor.
    Report { ticket: Ticket, report: Box<Report>, history: DiskHistory, roster: Roster },
    /// From an acceptor, once the promise is on disk.
    Promise { ballot: Ballot, incarnation: Incarnation },
    /// From an acceptor that is not a voter, and would like to be.
    Rejoin,
    /// From an acceptor: it holds its inheritance up to `through`.
    /// Its disk records the copy under the name `copier`, which is this run or an earlier one.
    Inherited { ticket: Ticket, incarnation: Incarnation, copier: Incarnation, through: Slot },
    /// From a replica that is waiting for `slot`: fill the log that far, and say what is committed.
    Need { slot: Slot },
    /// From a replica, now and then. It could restart from its own disk at `durable`, which is zero
    /// if its state may be wrong.
    Checkpointed { durable: Slot, dispute: Option<Dispute> },
    /// From an acceptor: trim all that is safe to trim.
    DiskFull,
    /// From a proxy. `backlog` is how long it takes to get a value chosen, and `working_on` is the
    /// first slot that it has in hand. That slot's value `is_in_transit` while it crosses a slow link.
    ProxyPong {
        sent: Time,
        backlog: Delay,
        working_on: Option<(Ballot, Slot)>,
        reach: Reach,
        is_in_transit: bool,
        /// How long the disks of the quickest write quorum say that they take, without the links.
        disks: Duration,
    },
    /// From a proxy, in answer to [`ToProxy::ActiveProxies`]: how much it has lately been sending.
    ProxyLoad { bytes_per_second: u64 },
    /// From a standby, with how long it would take to get a value chosen: now, and usually.
    Ping { delay: Delay, usual: Option<Duration>, reach: LeaderReach },
    /// From an acceptor that was sent [`Message::AskEcho`].
    Echo { sent: Time },
    /// From a leader whose log is moving.
    Pong,
    /// From a leader that is about to stop: do not wait for a timeout.
    TakeOver,
    /// From a voter whose disk works, in answer to [`ToAcceptor::Enrol`].
    Enrolled { ballot: Ballot },
    /// From an acceptor, in answer to [`ToAcceptor::Believe`].
    Believed { ballot: Ballot },
    /// From any node that was sent [`Message::RollCall`].
    Present(Presence),
    /// From a server, since format 5: the machine that it runs on.
    RunsOn(crate::HostId),
    /// From a voter that holds a late proposal, since format 5: answer if you lead `ballot`, and know
    /// that the log is committed this far.
    Verify { ballot: Ballot, ticket: Ticket, committed: Slot },
    /// From a replica, since format 5: the process that answers a [`Message::RollCall`].
    PresentAs(Incarnation),
    /// From an acceptor, since format 6: these votes of the short path are on its disk, and it has
    /// waited in vain to hear that they are committed.
    Voted(Vec<Assignment>),
    /// From a voter that was sent [`ToAcceptor::Deposit`]: it has that payload, and could vote for it.
    Deposited(PayloadId),
}

/// Which of the nodes that it needs a proxy is in touch with. More is better, field by field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reach {
    /// Whether any batcher has lately said that it is in touch with it.
    pub has_batcher: bool,
    /// How many shards have a replica that is near it.
    pub shards: usize,
    pub replicas: usize,
}

/// The same for a leader node. Three of the fields are the [`Reach`] of its best proxy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaderReach {
    pub has_batcher: bool,
    pub shards: usize,
    /// How many shards have enough replicas reporting to it for the log to be trimmed.
    pub reporting_shards: usize,
    pub replicas: usize,
    /// How many proxies are near it. One that is not may be the only one that some batcher can use.
    pub proxies: usize,
}

/// What the leader in office knows of the proxies' links.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProxyDistances {
    /// A leader that is cut off may not know that it has been replaced.
    pub ballot: Ballot,
    /// The proxies that are not near the leader, or that reach fewer replicas than others do.
    pub distant: Vec<(NodeId, Delay)>,
    /// A proxy that hears nothing more for this long is cut off from the leader.
    pub lifetime: Duration,
}

/// An operator's or a machine's word for a disk. It says nothing of a later process in the seat.
///
/// An acceptor that helped to admit such a process has a name for the seat that is above `through`,
/// and has promised none of `ballots`. The name alone cannot tell: a failed election may have given
/// a higher one before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vouch {
    /// A ballot that had won when the word was given listed this name for the seat. So a process that
    /// is admitted later has a higher one, though perhaps not higher than that ballot.
    pub through: Ballot,
    /// Ballots that have taken the word. With `--never-replaced`, also those that had begun before it.
    pub ballots: Vec<Ballot>,
    /// The word counts only in an election that all of these take part in.
    pub partners: Vec<NodeId>,
}

/// What an acceptor says of itself before an election.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub incarnation: Incarnation,
    /// The name of this incarnation in the [`Roster`], if it has one.
    pub name: Option<Ballot>,
    pub standing: Standing,
    /// This is not set with `trust_disks`, which is a word for all time.
    pub vouch: Option<Vouch>,
    /// Set if its disk was formatted, and it has not caught up since.
    pub format: Option<FormatId>,
    /// Whether it has the ID of the log in its vote log.
    pub holds_log: bool,
    /// The changes of membership that it has votes for, and that may have ended this epoch.
    pub changes: Vec<Fingerprint>,
    /// Whether a node that it does not believe has lately claimed that the epoch has ended.
    pub is_epoch_disputed: bool,
    /// The later membership that such a node last claimed to have.
    pub claimed_change: Option<Fingerprint>,
    pub promised: Ballot,
    pub progress: Progress,
    /// How long ago the promised ballot last showed life, unless the link to its leader has broken.
    pub last_heard: Option<Duration>,
    /// Whether its answer to a `Prepare` is waiting for its disk.
    pub is_syncing_promise: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, EnumDiscriminants)]
#[strum_discriminants(name(ToProxyKind), derive(Deserialize), vis(pub(super)))]
pub enum ToProxy {
    /// From a batcher, or from a replica with broadcast records of its own, which ignores the
    /// answer.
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
    /// From the leader, now and then: the proxies that batchers should use.
    ActiveProxies(Vec<NodeId>),
    /// From a replica, or from a batcher with what its tenants have asked of the log. The batcher
    /// `is_in_touch` if it hears this proxy's answers, unless its writes are stuck while this link lags.
    Ping { asker: Role, sent: Time, usage: Vec<Usage>, is_in_touch: bool },
    /// From a leader node. Only the one in office gives `distances`.
    LeaderPing { sent: Time, distances: Option<ProxyDistances> },
    /// From a replica that was sent [`Message::AskEcho`].
    Echo { sent: Time },
    /// From an acceptor that can vote. `backlog` is how long its disk takes.
    Pong { sent: Time, backlog: Delay },
    /// From an acceptor, once the vote is on disk. It tells the replicas too.
    Voted(Assignment),
    /// From a replica that cannot count enough votes: say which of your payloads are chosen in slots
    /// after this one. If the next slot is among them, go on doing so for a while.
    Confirm { after: Slot },
    /// From a replica that has submitted large votes: what they cost each tenant.
    Surcharges(Vec<(Principal, Cost)>),
    /// From a batcher of a large cluster: get a watermark.
    Gather { ticket: Ticket },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, EnumDiscriminants)]
#[strum_discriminants(name(ToAcceptorKind), derive(Deserialize), vis(pub(super)))]
pub enum ToAcceptor {
    /// From a would-be leader. It changes nothing. `promises` are those reported to it so far.
    Probe { ticket: Ticket, promises: Vec<Ballot> },
    /// From a would-be leader: promise, if you are still as you reported.
    Prepare {
        ballot: Ballot,
        incarnation: Incarnation,
        promised: Ballot,
        history: DiskHistory,
        roster: Roster,
    },
    /// From a would-be leader: this history shows that you ran before your disk was formatted.
    Reformatted(DiskHistory),
    /// From the winner of `ballot`: vote again once you have copied from all of `sources`.
    Admit { ballot: Ballot, incarnation: Incarnation, sources: Vec<(NodeId, Incarnation)> },
    /// From the leader: copy these columns' votes, which are all chosen, for a seat in a new grid.
    Inherit { ticket: Ticket, columns: Vec<usize>, through: Slot },
    /// From a proxy, which got the slot `age` ago. The leader may have died since.
    Accept { vote: Vote, progress: Progress, age: Duration },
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
    /// From a proxy that is asking for a slot with this ticket.
    Payload { ticket: Ticket, batches: Vec<Batch> },
    /// From the leader: vote for that payload in this slot.
    Assign { assignment: Assignment, progress: Progress },
    /// From the winner of `ballot`, now and then: vote in it if `roster` lists you, and else in none.
    /// `voters` are those that have lately answered.
    Enrol { ballot: Ballot, roster: Roster, committed: Slot, voters: Vec<NodeId> },
    /// From a would-be leader, before any `Prepare`: `ballot` takes the word for your disk.
    Believe { ballot: Ballot, incarnation: Incarnation },
    /// From the leader, in answer to [`ToLeader::Verify`].
    Verified { ballot: Ballot, ticket: Ticket },
    /// Since format 5, asks for whole votes that another acceptor has listed. The answer leaves out
    /// those that this one has not checked since it started.
    FetchChecked { asker: Role, ticket: Ticket, slots: Vec<Slot> },
    /// From a proxy, since format 6: a `Payload` for which it will not ask. Tell the leader that it is here.
    Deposit { ticket: Ticket, batches: Vec<Batch> },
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
    /// The ballot in whose read quorums this listing counts, if any.
    pub ballot: Option<Ballot>,
    pub trimmed: Slot,
    pub from: Slot,
    pub through: Slot,
    pub votes: Vec<VoteHeader>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, EnumDiscriminants)]
#[strum_discriminants(name(ToReplicaKind), derive(Deserialize), vis(pub(super)))]
pub enum ToReplica {
    /// From a proxy: the acceptors of `epoch` chose this value. It has only the broadcast records
    /// and this shard's records.
    Chosen { epoch: Epoch, slot: Slot, value: Value, committed: Slot },
    /// From the leader, in answer to [`ToLeader::Need`] or to ask for [`ToLeader::Checkpointed`].
    Committed { slot: Slot },
    /// From a batcher: [`Query`](crate::wire::value::Query) records, to answer once `watermark` is
    /// applied. The acceptors of `epoch` gave the watermark.
    Read { epoch: Epoch, watermark: Slot, queries: Bytes, hedging: Hedging },
    /// From an unbatcher, or from a batcher with what its tenants have asked of the shard.
    Ping { sent: Time, usage: Vec<Usage> },
    /// From a proxy, as in [`ToBatcher::Pong`]. The leader would like batches to go to the `active`.
    Pong { sent: Time, backlog: Delay, onward: Delay, active: Option<Vec<NodeId>> },
    /// From an acceptor or an unbatcher that was sent [`Message::AskEcho`].
    Echo { sent: Time },
    /// From a peer of the same shard: its recent state hashes.
    StateHashes(Vec<StateHash>),
    /// From a peer of the same shard that is catching up.
    Question { ticket: Ticket, question: Question },
    /// From the peer that was asked.
    Answer { ticket: Ticket, answer: Answer },
    /// From a peer of the same shard, now and then: it would need the journal after this slot if it
    /// restarted. `None` says that it is loading a checkpoint, and will need the journal next.
    Durable(Option<Slot>),
    /// From a replica of any shard.
    Migration(Migration),
    /// From an unbatcher that was sent [`Message::AskReceipt`].
    Receipt(Receipt),
    /// From a proxy that is asking for a slot with this ticket. It has only the broadcast records
    /// and this shard's records, and it may never be chosen.
    Payload { ticket: Ticket, batches: Vec<Batch> },
    /// From an acceptor: these votes are on its disk.
    Voted { votes: Vec<Assignment>, committed: Slot },
    /// From a proxy that was sent [`ToProxy::Confirm`]: it has counted a write quorum for each.
    Confirmed(Vec<Assignment>),
    /// From a batcher to its home replica: a ping that travels with the reads.
    Report { sent: Time, usage: Vec<Usage> },
    /// From an acceptor, since format 6, now and then: the slots after this one take half of its room.
    LogHalfFull { trimmed: Slot },
}

/// Whether a batch of reads may be sent to a second replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hedging {
    None,
    /// It will be, unless [`ToBatcher::Answered`] comes soon.
    Original(Ticket),
    /// Another replica has it too, and may yet answer. So drop it, where the original is refused.
    Copy,
}

/// Encoded [`Response`](crate::wire::frontend::Response)s for the clients of one unbatcher.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Replies {
    /// Whose each stretch of `bytes` is, and its length.
    pub runs: Vec<(ConnId, u32)>,
    pub bytes: Bytes,
}

/// A replica's state differs from one peer's, and no majority says which is right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    pub opponent: NodeId,
    /// What the replica would report as durable if the opponent were removed.
    pub durable: Slot,
}
