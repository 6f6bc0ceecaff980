//! The names of things.

use std::fmt;

use gridlog_machine::{NodeId, id};
use serde::{Deserialize, Serialize};

id! {
    /// Drawn at random when a cluster is formatted. Every disk and connection carries it.
    ClusterId(u64)
}
id! {
    /// One run of one process, drawn at random when it starts.
    Incarnation(#[serde(with = "postcard::fixint::le")] u64)
}
id! {
    /// One formatting of an acceptor's disk, drawn at random.
    FormatId(#[serde(with = "postcard::fixint::le")] u64)
}
id! {
    /// Tells the memberships that were proposed for one epoch apart.
    Fingerprint(#[serde(with = "postcard::fixint::le")] u64)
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
    /// A group of replicas that hold the same partitions.
    ShardId(u16)
}
id! {
    /// A session. See [`ClientId::opened_at`].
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
    /// Chosen by a client to match a response to its request. A request may be answered twice, so a
    /// tag must not be used again on the same connection.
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

impl Principal {
    /// The principal of a node's own certificate, whose name has this hash. Nodes get the highest 2^32
    /// values, so that a replica can tell the planner's requests from a tenant's.
    pub fn of_node(hash: u64) -> Principal {
        Principal(!(hash >> 32))
    }

    /// The principal of any other certificate, whose name has this hash.
    pub fn of_tenant(hash: u64) -> Principal {
        Principal(if Principal(hash).is_node() { !hash } else { hash }.max(1))
    }

    /// Whether it is the cluster's own work, and not a tenant's.
    pub fn is_node(self) -> bool {
        !self.0 >> 32 == 0
    }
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

impl Ballot {
    /// Round 0 of an epoch. No leader takes it, and it is below every ballot that one does.
    pub fn opening(epoch: Epoch) -> Ballot {
        Ballot { epoch, ..Ballot::default() }
    }
}

impl fmt::Display for Ballot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.epoch, self.round, self.leader)
    }
}
