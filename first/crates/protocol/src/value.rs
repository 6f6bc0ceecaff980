//! What a slot holds.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Ballot, ClientId, ConnId, Membership, NodeId, PartitionId, Position, Principal, Seq, ShardId,
    Side, Tag, Time,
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
    pub common_width: u32,
    /// [`Common`] records, which every shard sees.
    pub common: Bytes,
    pub slices: Vec<Slice>,
}

/// The part of a batch that only one shard sees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    pub shard: ShardId,
    /// The one replica that answers.
    pub responder: NodeId,
    /// [`Placed`] records.
    pub commands: Bytes,
}

/// A command for one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed<'a> {
    pub partition: PartitionId,
    pub offset: u32,
    #[serde(borrow)]
    pub command: Command<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command<'a> {
    pub reply_to: ReplyTo,
    pub principal: Principal,
    pub client: ClientId,
    pub seq: Seq,
    /// The client wants nothing more of its writes below this: drop their results, and never run
    /// them from now on.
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

/// A record that every shard sees, and that therefore cannot be misrouted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Common<'a> {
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
    /// A command for two partitions. `responder` holds the first.
    Spanning {
        partitions: [PartitionId; 2],
        responder: NodeId,
        #[serde(borrow)]
        command: Command<'a>,
    },
    /// What one side of the spanning command at `position` has to tell the other.
    Half {
        partitions: [PartitionId; 2],
        position: Position,
        side: Side,
        #[serde(borrow, with = "serde_bytes")]
        statement: &'a [u8],
    },
    /// A shard has run short of memory, or has room again.
    Room {
        shard: ShardId,
        may_grow: bool,
    },
}

impl Common<'_> {
    /// How many positions the record takes.
    pub fn width(&self) -> u32 {
        match self {
            Common::OpenSession { .. } => 1,
            Common::Spanning { command, .. } => command.width,
            Common::Renew { .. } | Common::Half { .. } | Common::Room { .. } => 0,
        }
    }
}

/// A read, as it travels from a batcher to a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query<'a> {
    pub partition: PartitionId,
    pub reply_to: ReplyTo,
    #[serde(borrow, with = "serde_bytes")]
    pub bytes: &'a [u8],
}

impl Value {
    pub fn no_op(stamp: Stamp) -> Value {
        Value { stamp, body: Body::Batches(Vec::new()) }
    }

    /// It has no stamp of its own, so every leader that proposes it makes the same bytes.
    pub fn reconfigure(membership: Arc<Membership>) -> Value {
        Value { stamp: Stamp::default(), body: Body::Reconfigure(membership) }
    }

    /// The same value without the other shards' slices.
    pub fn for_shard(&self, shard: ShardId) -> Value {
        let narrow = |batch: &Batch| Batch {
            common: batch.common.clone(),
            slices: batch.slices.iter().filter(|slice| slice.shard == shard).cloned().collect(),
            ..*batch
        };
        let body = match &self.body {
            Body::Batches(batches) => Body::Batches(batches.iter().map(narrow).collect()),
            reconfigure => reconfigure.clone(),
        };
        Value { stamp: self.stamp, body }
    }

    pub fn batches(&self) -> &[Batch] {
        match &self.body {
            Body::Batches(batches) => batches,
            Body::Reconfigure(_) => &[],
        }
    }

    pub fn membership(&self) -> Option<&Arc<Membership>> {
        match &self.body {
            Body::Batches(_) => None,
            Body::Reconfigure(membership) => Some(membership),
        }
    }

    /// Roughly how much room it takes, in memory or encoded.
    pub fn size_bytes(&self) -> usize {
        64 + self.batches().iter().map(Batch::size_bytes).sum::<usize>()
    }
}

impl Batch {
    pub fn size_bytes(&self) -> usize {
        16 + self.common.len() + self.slices.iter().map(|s| 8 + s.commands.len()).sum::<usize>()
    }
}
