//! The names of things.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($(#[$field:meta])* $int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name($(#[$field])* pub $int);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// Drawn at random when a cluster is formatted. Every disk and connection carries it.
    ClusterId(u64)
}
id! {
    /// A member of the cluster. Never reused.
    NodeId(u32)
}
id! {
    /// One run of one process, drawn at random when it starts.
    Incarnation(#[serde(with = "postcard::fixint::le")] u64)
}
id! {
    /// Counts changes of membership.
    Epoch(u32)
}
id! {
    /// A place in the log. The first is 1, so the default means "none yet".
    Slot(u64)
}
id! {
    /// A command's rank among all the commands in the log, whatever their shard. The first is 1.
    Position(u64)
}
id! {
    /// The unit of execution and of placement: an independent state machine fed by the one log.
    PartitionId(u16)
}
id! {
    /// A group of replicas that hold the same partitions.
    ShardId(u16)
}
id! {
    /// A session: the position of the record that opened it.
    ClientId(u64)
}
id! {
    /// Numbers the writes of a session, from 1.
    Seq(u64)
}
id! {
    /// A client's connection. Random, so it neither repeats after a restart nor can be guessed.
    ConnId(#[serde(with = "postcard::fixint::le")] u64)
}
id! {
    /// Chosen by a client to match a response to its request.
    Tag(u64)
}
id! {
    /// Matches a node's answer to another node's question. Does not repeat after a restart.
    Ticket(u64)
}
id! {
    /// A hash of the name in a client's certificate, or zero without TLS.
    Principal(u64)
}

impl Tag {
    /// On a response that no request asked for.
    pub const UNASKED: Tag = Tag(u64::MAX);
}

impl Slot {
    pub const MAX: Slot = Slot(u64::MAX);

    pub fn next(self) -> Slot {
        self.plus(1)
    }

    pub fn previous(self) -> Slot {
        Slot(self.0.saturating_sub(1))
    }

    pub fn plus(self, slots: u64) -> Slot {
        Slot(self.0.saturating_add(slots))
    }

    /// How many slots this one lies past `earlier`, or zero.
    pub fn since(self, earlier: Slot) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

/// One leader's turn. Every ballot of a later epoch outranks every ballot of an earlier one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    pub epoch: Epoch,
    pub round: u64,
    pub leader: NodeId,
    /// A leader keeps nothing on disk, so only this stops it from using a ballot twice.
    pub incarnation: Incarnation,
}

impl fmt::Display for Ballot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.epoch, self.round, self.leader)
    }
}
