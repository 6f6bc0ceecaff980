//! What a slot holds.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::feed::Scope;
use super::receipt::Channel;
use crate::{
    Ballot, ClientId, ConnId, Membership, NodeId, Participant, PartitionId, Position, Principal,
    Seq, ShardId, Tag, Time,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    pub stamp: Stamp,
    pub body: Body,
}

/// When a slot was first given out. It stays the same if a later ballot proposes the value again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub ballot: Ballot,
    /// The leader's monotonic clock. `None` on the no-ops with which a ballot fills holes and
    /// opens; a leader gives out clock readings only once all of those are chosen.
    pub clock: Option<Time>,
    pub wall_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// With no batches, a no-op.
    Batches(Vec<Batch>),
    /// Ends the epoch. Whatever that epoch chose for later slots is void.
    Reconfigure(Arc<Membership>),
}

/// One batcher's writes, already routed.
///
/// The common records come first, taking positions in turn. A command in a slice is at
/// `common_width + offset`, so its position does not depend on how many shards there are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// How many positions the whole batch takes.
    pub width: u32,
    /// How many of them the common records take.
    pub broadcast_width: u32,
    /// [`Broadcast`] records, which every shard sees.
    pub broadcast: Bytes,
    pub by_shard: Vec<ShardRecords>,
}

/// The part of a batch that only one shard sees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRecords {
    pub shard: ShardId,
    /// The one replica that answers.
    pub responder: NodeId,
    /// [`Placed`] commands and [addressed records](super::addressed), in the order of their offsets.
    pub commands: Bytes,
}

/// A command for one partition. It is encoded as a [`Record`](crate::wire::record::Record).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placed<'a> {
    pub partition: PartitionId,
    pub offset: u32,
    pub command: Command<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command<'a> {
    pub reply_to: ReplyTo,
    pub principal: Principal,
    pub client: ClientId,
    pub seq: Seq,
    /// The client wants nothing more of its writes below this: drop their results, and never run
    /// them from now on. Or [`NO_FLOOR`](crate::wire::frontend::NO_FLOOR).
    pub floor: Seq,
    /// How many positions it takes.
    pub width: u32,
    #[serde(borrow, with = "serde_bytes")]
    pub bytes: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyTo {
    pub unbatcher: NodeId,
    pub conn: ConnId,
    pub tag: Tag,
}

impl ReplyTo {
    /// Whether its unbatcher is or was a member. A replica builds a message for each unbatcher that
    /// it answers, so a sidecar must not be able to invent them.
    #[inline]
    pub fn is_known_in(&self, membership: &Membership) -> bool {
        self.unbatcher < membership.next_id
    }
}

/// A record that every shard sees, and that therefore cannot be misrouted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Broadcast<'a> {
    OpenSession {
        reply_to: ReplyTo,
        responder: NodeId,
        principal: Principal,
    },
    /// Keeps a session alive, and raises its floor in every partition.
    Renew {
        principal: Principal,
        client: ClientId,
        floor: Seq,
    },
    /// A command for two partitions, in a journal of release 0.1. Nothing writes it now.
    TransactionInRelease01 {
        partitions: [PartitionId; 2],
        responder: NodeId,
        #[serde(borrow)]
        command: Command<'a>,
    },
    /// One participant's vote on such a command, which is at `position`.
    VoteInRelease01 {
        partitions: [PartitionId; 2],
        position: Position,
        participant: Participant,
        #[serde(borrow, with = "serde_bytes")]
        vote: &'a [u8],
    },
    /// How release 0.1 said that a shard was out of memory, or no longer was. Nothing writes it
    /// now, but the journals in that release's backups are replayed.
    MemoryInRelease01 {
        shard: ShardId,
        has_free_memory: bool,
    },
    /// A command for a partition that is moving, which two shards must therefore run.
    Moving {
        partition: PartitionId,
        responder: NodeId,
        #[serde(borrow)]
        command: Command<'a>,
    },
    /// Somebody is watching: record the changes of this topic, or of all, for a while.
    Watch(Scope),
    /// An encoded [`MemoryReport`](crate::memory::MemoryReport).
    Memory(#[serde(borrow, with = "serde_bytes")] &'a [u8]),
    /// See [`Request::OpenProvisionalSession`](crate::wire::frontend::Request::OpenProvisionalSession).
    OpenProvisionalSession {
        reply_to: ReplyTo,
        responder: NodeId,
        principal: Principal,
    },
    CloseSession {
        reply_to: ReplyTo,
        responder: NodeId,
        principal: Principal,
        client: ClientId,
    },
    /// Precedes the oldest write of a session whose tenant is over its budget for results. It raises
    /// the session's floor to `seq`, and that write may then store a result only in `partition`.
    Reserve {
        principal: Principal,
        client: ClientId,
        seq: Seq,
        partition: PartitionId,
    },
    /// A replica has memory for this many sessions.
    SessionCapacity {
        replica: NodeId,
        sessions: u32,
    },
    /// See [`Request::ConfirmSession`](crate::wire::frontend::Request::ConfirmSession).
    ConfirmSession {
        reply_to: ReplyTo,
        responder: NodeId,
        principal: Principal,
        client: ClientId,
    },
    /// Precedes, in the same batch, a vote that would make an account grow. If that is too much for
    /// now, every shard takes the vote for an abort.
    Growth(VoteGrowth),
    /// Precedes, in the same batch, votes on a command that
    /// [acts for](crate::StateMachine::on_behalf_of) `session`. If that has ended, they count as an abort.
    OnBehalf {
        transaction: Position,
        session: ClientId,
    },
    /// An encoded [`Addressed::Message`](super::addressed::Addressed::Message) whose copies, one for
    /// each shard with a recipient, would not fit in a batch. It is written from format 5 on.
    Message(#[serde(borrow, with = "serde_bytes")] &'a [u8]),
    /// The only broadcast record of a [packed](super::packed) batch. Anywhere else it has no effect.
    Packed(#[serde(borrow, with = "serde_bytes")] &'a [u8]),
    /// The bodies of [addressed records](super::addressed) whose copies would not fit in the batch. It is the
    /// batch's first broadcast record, from format 7 on. Anywhere else it has no effect.
    Bodies(#[serde(borrow, with = "serde_bytes")] &'a [u8]),
}

/// By a vote, its transaction would add `bytes` to `account`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteGrowth {
    pub transaction: Position,
    pub account: PartitionId,
    pub bytes: u64,
    pub voter: u16,
    pub turn: u8,
    /// The log time at which the vote was cast.
    pub cast_ms: u64,
}

impl Broadcast<'_> {
    /// How many positions the record takes.
    pub fn width(&self) -> u32 {
        match self {
            Broadcast::OpenSession { .. }
            | Broadcast::OpenProvisionalSession { .. }
            | Broadcast::Message(_) => 1,
            Broadcast::TransactionInRelease01 { command, .. }
            | Broadcast::Moving { command, .. } => command.width,
            Broadcast::Renew { .. }
            | Broadcast::ConfirmSession { .. }
            | Broadcast::CloseSession { .. }
            | Broadcast::Reserve { .. }
            | Broadcast::SessionCapacity { .. }
            | Broadcast::VoteInRelease01 { .. }
            | Broadcast::MemoryInRelease01 { .. }
            | Broadcast::Memory(_)
            | Broadcast::Growth(_)
            | Broadcast::OnBehalf { .. }
            | Broadcast::Packed(_)
            | Broadcast::Bodies(_)
            | Broadcast::Watch(_) => 0,
        }
    }
}

/// A read, as it travels from a batcher to a replica. It is encoded as a
/// [`Record`](crate::wire::record::Record).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Query<'a> {
    pub partition: PartitionId,
    /// The tenant that is charged for it.
    pub principal: Principal,
    pub reply_to: ReplyTo,
    pub bytes: &'a [u8],
}

impl Query<'_> {
    #[inline]
    pub fn channel(&self) -> Channel {
        Channel { principal: self.principal, unbatcher: self.reply_to.unbatcher }
    }
}

impl Value {
    pub fn no_op(stamp: Stamp) -> Value {
        Value { stamp, body: Body::Batches(Vec::new()) }
    }

    /// It has no stamp of its own, so every leader that proposes it makes the same bytes, except for
    /// addresses that it has [corrected](crate::Readdressing).
    pub fn reconfigure(membership: Arc<Membership>) -> Value {
        Value { stamp: Stamp::default(), body: Body::Reconfigure(membership) }
    }

    /// The same value without the other shards' slices.
    pub fn for_shard(&self, shard: ShardId) -> Value {
        self.for_shards(|it| it == shard)
    }

    pub fn for_shards(&self, is_wanted: impl Fn(ShardId) -> bool) -> Value {
        let narrow = |batch: &Batch| batch.for_shards(&is_wanted);
        let body = match &self.body {
            Body::Batches(batches) => Body::Batches(batches.iter().map(narrow).collect()),
            reconfigure => reconfigure.clone(),
        };
        Value { stamp: self.stamp, body }
    }

    /// As they are stored. Whoever reads their records needs [`unpacked`](Self::unpacked).
    pub fn batches(&self) -> &[Batch] {
        match &self.body {
            Body::Batches(batches) => batches,
            Body::Reconfigure(_) => &[],
        }
    }

    /// The batches as their senders made them. They may lack the records of other shards.
    pub fn unpacked(&self, shard: ShardId) -> Cow<'_, [Batch]> {
        self.unpack(shard).map_or(Cow::Borrowed(self.batches()), Cow::Owned)
    }

    /// The same, or `None` if the value is not [packed](super::packed).
    pub fn unpack(&self, shard: ShardId) -> Option<Vec<Batch>> {
        if let [only] = self.batches() { only.unpack(shard) } else { None }
    }

    pub fn membership(&self) -> Option<&Arc<Membership>> {
        match &self.body {
            Body::Batches(_) => None,
            Body::Reconfigure(membership) => Some(membership),
        }
    }

    /// Roughly how much room it takes once it is unpacked, in memory or encoded.
    pub fn size_bytes(&self) -> usize {
        64 + self.batches().iter().map(Batch::size_bytes).sum::<usize>()
    }
}

impl Batch {
    /// The same batch without the other shards' records.
    pub fn for_shard(&self, shard: ShardId) -> Batch {
        self.for_shards(|it| it == shard)
    }

    pub fn for_shards(&self, is_wanted: impl Fn(ShardId) -> bool) -> Batch {
        let by_shard = self.by_shard.iter().filter(|it| is_wanted(it.shard)).cloned().collect();
        Batch { broadcast: self.broadcast.clone(), by_shard, ..*self }
    }

    pub fn records_for(&self, shard: ShardId) -> impl Iterator<Item = &ShardRecords> {
        self.by_shard.iter().filter(move |shard_records| shard_records.shard == shard)
    }

    /// Roughly how much room it takes once it is unpacked.
    pub fn size_bytes(&self) -> usize {
        self.wire_bytes().max(self.unpacked_bytes().unwrap_or(0))
    }

    /// Roughly how much room it takes as it is.
    pub fn wire_bytes(&self) -> usize {
        16 + self.broadcast.len()
            + self.by_shard.iter().map(|s| 8 + s.commands.len()).sum::<usize>()
    }
}
