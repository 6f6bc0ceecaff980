//! Who is in the cluster, and which shard holds which partition.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Epoch, Grid, NodeId, PartitionId, ShardId, Slot};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    Batcher,
    Leader,
    Proxy,
    Acceptor,
    Replica,
    Unbatcher,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    /// `HOST:PORT`, for nodes and clients alike.
    pub address: String,
    /// `HOST:PORT` of its metrics and status page.
    pub http: String,
    pub zone: String,
    /// Fixed for the member's life. An acceptor outside the grid is a spare.
    pub roles: BTreeSet<Role>,
    /// Set exactly for replicas.
    pub shard: Option<ShardId>,
}

/// A membership is chosen in the log, so there is one for each epoch, and whoever holds a later one
/// may pass it on to anybody.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub epoch: Epoch,
    /// The slot that holds this membership. It governs the slots after it.
    pub since: Slot,
    pub nodes: BTreeMap<NodeId, Member>,
    /// Above every ID that was ever used.
    pub next_id: NodeId,
    pub grid: Grid,
    pub placement: Placement,
    /// Plain MultiPaxos: every client is sent to the leader's node.
    pub plain: bool,
}

/// Where each partition lives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Partitions are dealt over these shards in turn...
    pub spread: Vec<ShardId>,
    /// ...except for these.
    pub pinned: BTreeMap<PartitionId, ShardId>,
}

impl Placement {
    pub fn even(shards: u16) -> Placement {
        Placement { spread: (0..shards).map(ShardId).collect(), pinned: BTreeMap::new() }
    }

    /// The shards that hold partitions.
    pub fn shards(&self) -> BTreeSet<ShardId> {
        self.spread.iter().chain(self.pinned.values()).copied().collect()
    }

    #[inline]
    pub fn shard_of(&self, partition: PartitionId) -> ShardId {
        let dealt = || self.spread[usize::from(partition.0) % self.spread.len()];
        self.pinned.get(&partition).copied().unwrap_or_else(dealt)
    }
}

/// Why a membership could not work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unsound {
    #[error("the cluster needs at least one {0}")]
    Missing(Role),
    #[error("two nodes are both {0:?}; give each its own name and addresses")]
    Duplicate(String),
    #[error("the grid needs at least one column, and the same number of acceptors in each")]
    RaggedGrid,
    #[error("a write quorum of {0} does not fit {1} rows; choose one from 1 to {1}")]
    WriteQuorum(usize, usize),
    #[error("node {0} must be an acceptor, and may have only one seat in the grid")]
    BadSeat(NodeId),
    #[error("node {0:?} must have a shard if it is a replica, and none otherwise")]
    BadShard(String),
    #[error("shard {0} holds data, so it needs at least one replica")]
    EmptyShard(ShardId),
    #[error("there must be at least one shard")]
    NoShards,
}

impl Membership {
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = NodeId> + '_ {
        self.nodes.iter().filter(move |(_, node)| node.roles.contains(&role)).map(|(&id, _)| id)
    }

    pub fn has_role(&self, node: NodeId, role: Role) -> bool {
        self.nodes.get(&node).is_some_and(|member| member.roles.contains(&role))
    }

    pub fn replicas_of(&self, shard: ShardId) -> impl Iterator<Item = NodeId> + '_ {
        self.nodes.iter().filter(move |(_, node)| node.shard == Some(shard)).map(|(&id, _)| id)
    }

    pub fn shards(&self) -> BTreeSet<ShardId> {
        self.nodes.values().filter_map(|node| node.shard).collect()
    }

    pub fn replicas_by_shard(&self) -> BTreeMap<ShardId, Vec<NodeId>> {
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for (&id, node) in &self.nodes {
            node.shard.into_iter().for_each(|shard| shards.entry(shard).or_default().push(id));
        }
        shards
    }

    pub fn name_of(&self, node: NodeId) -> &str {
        self.nodes.get(&node).map_or("a former member", |member| &member.name)
    }

    pub fn id_of(&self, name: &str) -> Option<NodeId> {
        self.nodes.iter().find(|(_, node)| node.name == name).map(|(&id, _)| id)
    }

    /// Checks what every role takes for granted.
    pub fn check(&self) -> Result<(), Unsound> {
        use strum::VariantArray;
        if let Some(&role) = Role::VARIANTS.iter().find(|&&r| self.with_role(r).next().is_none()) {
            return Err(Unsound::Missing(role));
        }
        self.check_nodes()?;
        self.check_grid()?;
        self.check_placement()
    }

    fn check_nodes(&self) -> Result<(), Unsound> {
        let mut taken = BTreeSet::new();
        for node in self.nodes.values() {
            let labels = [&node.name, &node.address, &node.http];
            if let Some(label) = labels.into_iter().find(|&label| !taken.insert(label)) {
                return Err(Unsound::Duplicate(label.clone()));
            }
            if node.roles.contains(&Role::Replica) != node.shard.is_some() {
                return Err(Unsound::BadShard(node.name.clone()));
            }
        }
        Ok(())
    }

    fn check_grid(&self) -> Result<(), Unsound> {
        let (grid, rows) = (&self.grid, self.grid.rows());
        if rows == 0 || grid.columns.iter().any(|column| column.len() != rows) {
            return Err(Unsound::RaggedGrid);
        }
        if !(1..=rows).contains(&grid.write_quorum) {
            return Err(Unsound::WriteQuorum(grid.write_quorum, rows));
        }
        let mut seen = BTreeSet::new();
        let bad =
            grid.acceptors().find(|&id| !self.has_role(id, Role::Acceptor) || !seen.insert(id));
        bad.map_or(Ok(()), |id| Err(Unsound::BadSeat(id)))
    }

    fn check_placement(&self) -> Result<(), Unsound> {
        if self.placement.spread.is_empty() {
            return Err(Unsound::NoShards);
        }
        let staffed = self.shards();
        let empty = self.placement.shards().into_iter().find(|shard| !staffed.contains(shard));
        empty.map_or(Ok(()), |shard| Err(Unsound::EmptyShard(shard)))
    }
}
