//! Facts about a replica that matter while it is down, and so must outlast every leader's memory.

use serde::{Deserialize, Serialize};

use crate::{Membership, NodeId, ShardId};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Flag {
    /// Its state differs from a peer's, and may be the only right one. So the healer leaves its shard
    /// alone, nothing is moved off that shard, and the log is not trimmed past it.
    ///
    /// The flag ends when the replica is removed, or is sound again and has saved the present epoch.
    Diverged,
    /// An operator has added it, and no leader has logged that it has started.
    Unstarted,
}

impl Membership {
    pub fn has_flag(&self, node: NodeId, flag: Flag) -> bool {
        self.flags.contains(&(flag, node))
    }

    pub fn with_flag(&self, flag: Flag) -> impl Iterator<Item = NodeId> + '_ {
        self.flags.iter().filter(move |it| it.0 == flag).map(|it| it.1)
    }

    /// Whether the log says that a replica of `shard` has diverged.
    pub fn has_divergence(&self, shard: ShardId) -> bool {
        self.with_flag(Flag::Diverged).any(|node| self.replicas_of(shard).any(|it| it == node))
    }
}
