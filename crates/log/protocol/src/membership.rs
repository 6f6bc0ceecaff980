//! Who is in the cluster, where the data is placed, and the settings that all must share.

mod copies;
pub(crate) mod encoding;

pub use encoding::Unserved;
mod fault_sets;
mod flags;
mod former_names;
mod healing;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub use self::copies::CopyRule;
pub use self::fault_sets::{Domain, FaultSet, FaultSets, HostId, host_key, zone_key};
pub use self::flags::Flag;
pub use self::healing::{Healing, HealingDelays, Repair};
use crate::{
    ClusterSettings, Epoch, Fingerprint, Grid, LogFormat, LogId, NodeId, Placement, Setting,
    ShardId, Slot, codec,
};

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
    /// Not a seventh job, but a mark on a batcher and unbatcher that runs on a frontend's host. The
    /// clients on that host prefer it, and no others use it.
    Sidecar,
}

impl Role {
    /// The roles of a sidecar's node.
    pub const OF_SIDECAR: [Role; 3] = [Role::Batcher, Role::Unbatcher, Role::Sidecar];
}

/// The six roles that every cluster needs.
impl strum::VariantArray for Role {
    const VARIANTS: &[Role] =
        &[Role::Batcher, Role::Leader, Role::Proxy, Role::Acceptor, Role::Replica, Role::Unbatcher];
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    /// `HOST:PORT`, for nodes and clients alike.
    pub address: String,
    /// `HOST:PORT` of its metrics and status page.
    pub http: String,
    pub zone: String,
    /// Fixed for the member's life, except that a [blank](Self::is_blank) one may become a replica. An
    /// acceptor outside the grid is a spare.
    pub roles: BTreeSet<Role>,
    /// Set exactly for replicas.
    pub shard: Option<ShardId>,
}

/// A membership is chosen in the log, so there is one for each epoch, and any
/// [trusted](Member::is_trusted) member that holds a later one may pass it on to anybody in that log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Membership {
    /// The format of the slots that this membership governs.
    #[serde(default = "LogFormat::unnumbered", skip_serializing_if = "LogFormat::is_unnumbered")]
    #[serde(
        serialize_with = "encoding::to_text_only",
        deserialize_with = "encoding::in_text_only"
    )]
    pub format: LogFormat,
    /// The log in which it was chosen. The first membership comes before the log, and has none.
    /// Filled in by the leader.
    #[serde(
        serialize_with = "encoding::to_text_only",
        deserialize_with = "encoding::in_text_only"
    )]
    pub log: Option<LogId>,
    pub epoch: Epoch,
    /// The slot that holds this membership. It governs the slots after it.
    pub since: Slot,
    pub nodes: BTreeMap<NodeId, Member>,
    /// Above every ID that was ever used.
    pub next_id: NodeId,
    /// Above every shard number that was ever used. A shard that has been removed never returns.
    pub next_shard: ShardId,
    pub grid: Grid,
    pub placement: Placement,
    /// Plain MultiPaxos: every client is sent to the leader's node.
    pub plain: bool,
    pub settings: ClusterSettings,
    /// The names of the nodes that have been removed. A key with such a name is not taken for that
    /// of a member from a later epoch. Filled in by the leader, and read by [`Self::is_former_name`].
    pub former_names: BTreeSet<String>,
    /// The members to which this change gives other addresses. It only repeats those of the rest, which
    /// may have been [corrected](crate::Readdressing) since it was proposed. Filled in by the leader.
    pub moved: BTreeSet<NodeId>,
    /// How many replicas of each shard trimming waits for. By default, the write quorum.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(
        serialize_with = "encoding::to_text_only",
        deserialize_with = "encoding::in_text_only"
    )]
    pub copies: Option<usize>,
    #[serde(default, skip_serializing_if = "Healing::is_unset")]
    #[serde(
        serialize_with = "encoding::to_text_only",
        deserialize_with = "encoding::in_text_only"
    )]
    pub healing: Healing,
    /// Each name of a machine that has several, with the one that stands for them all. They are
    /// [keys](host_key). Filled in by the leader, from format 5.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[serde(
        serialize_with = "encoding::to_text_only",
        deserialize_with = "encoding::in_text_only"
    )]
    pub aliases: BTreeMap<String, String>,
    /// What every later leader must know of some replicas. Filled in by the leader, from format 5.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    #[serde(
        serialize_with = "encoding::to_text_only",
        deserialize_with = "encoding::in_text_only"
    )]
    pub flags: BTreeSet<(Flag, NodeId)>,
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
    #[error("{0} must be from {range}", range = .0.range())]
    OutOfRange(Setting),
    #[error("sidecar {0:?} must be a batcher and an unbatcher, and no leader, acceptor or replica")]
    BadSidecar(String),
    #[error("trimming must wait for at least 2 copies")]
    TooFewCopies,
    #[error("the delays of healing must be from 0.1 s to a day")]
    HealingDelays,
    #[error("`copies` and `healing` cannot be set in format 3")]
    NeedsFormat4,
}

impl Member {
    /// Whether other nodes take its word for the membership, and act on any message that it sends.
    /// A sidecar's key lies on a frontend's host, so it may send only what a batcher must. One that
    /// was also made a proxy leader cannot be confined in that way.
    pub fn is_trusted(&self) -> bool {
        !self.roles.contains(&Role::Sidecar) || self.roles.contains(&Role::Proxy)
    }

    /// The machine that it runs on: its address without the port.
    pub fn host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }
}

impl Membership {
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = NodeId> + '_ {
        self.nodes.iter().filter(move |(_, node)| node.roles.contains(&role)).map(|(&id, _)| id)
    }

    /// The nodes of that role which are not on frontends' hosts, and so serve everybody.
    pub fn servers_with_role(&self, role: Role) -> impl Iterator<Item = NodeId> + '_ {
        self.with_role(role).filter(|&node| !self.has_role(node, Role::Sidecar))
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

    /// Whether the nodes are on more than one host. Nodes on one host stall together, so there is
    /// nothing to gain by sending work to two of them, or by preferring one.
    pub fn spans_hosts(&self, nodes: impl IntoIterator<Item = NodeId>) -> bool {
        let mut hosts = nodes.into_iter().filter_map(|id| self.nodes.get(&id)).map(Member::host);
        hosts.next().is_some_and(|first| hosts.any(|host| host != first))
    }

    pub fn name_of(&self, node: NodeId) -> &str {
        self.nodes.get(&node).map_or("a former member", |member| &member.name)
    }

    pub fn id_of(&self, name: &str) -> Option<NodeId> {
        self.nodes.iter().find(|(_, node)| node.name == name).map(|(&id, _)| id)
    }

    /// The members that have other addresses in `next`.
    pub fn members_moved_by(&self, next: &Membership) -> BTreeSet<NodeId> {
        let is_moved = |(id, now): &(&NodeId, &Member)| {
            next.nodes.get(id).is_some_and(|it| it.address != now.address || it.http != now.http)
        };
        self.nodes.iter().filter(is_moved).map(|(&id, _)| id).collect()
    }

    /// What all nodes' copies of this epoch's membership have in common.
    pub fn without_addresses(&self) -> Membership {
        let mut common = self.clone();
        common.nodes.values_mut().for_each(|it| (it.address, it.http) = Default::default());
        common
    }

    /// It leaves out the addresses, since a node may [correct](crate::Readdressing) those.
    pub fn fingerprint(&self) -> Fingerprint {
        let Membership { log, epoch, since, grid, placement, settings, .. } = self;
        let nodes =
            Vec::from_iter(self.nodes.iter().map(|(id, it)| (id, &it.name, &it.roles, it.shard)));
        Fingerprint(xxh3_64(&codec::encode(&(log, epoch, since, grid, placement, settings, nodes))))
    }

    /// Checks what every role takes for granted.
    pub fn check(&self) -> Result<(), Unsound> {
        use strum::VariantArray;
        let is_missing = |&&role: &&Role| self.servers_with_role(role).next().is_none();
        if let Some(&role) = Role::VARIANTS.iter().find(is_missing) {
            return Err(Unsound::Missing(role));
        }
        if let Some(setting) = self.settings.out_of_range() {
            return Err(Unsound::OutOfRange(setting));
        }
        self.check_healing()?;
        self.check_nodes()?;
        self.check_grid()?;
        self.check_placement()
    }

    fn check_healing(&self) -> Result<(), Unsound> {
        if self.format == LogFormat::V3 && (self.copies.is_some() || !self.healing.is_unset()) {
            return Err(Unsound::NeedsFormat4);
        }
        if self.copies.is_some_and(|copies| copies < 2) {
            return Err(Unsound::TooFewCopies);
        }
        let mut delays = self.healing.delays.iter().flat_map(|it| [it.absence_ms, it.rebuild_ms]);
        let are_allowed = delays.all(|ms| HealingDelays::ALLOWED_MS.contains(&ms));
        are_allowed.then_some(()).ok_or(Unsound::HealingDelays)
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
            let has = |role: &Role| node.roles.contains(role);
            let is_depended_on = [Role::Leader, Role::Acceptor, Role::Replica].iter().any(has);
            if has(&Role::Sidecar) && (is_depended_on || !Role::OF_SIDECAR.iter().all(has)) {
                return Err(Unsound::BadSidecar(node.name.clone()));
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
        if self.placement.maps().any(|map| map.spread.is_empty()) {
            return Err(Unsound::NoShards);
        }
        let staffed = self.shards();
        let empty = self.placement.shards().into_iter().find(|shard| !staffed.contains(shard));
        empty.map_or(Ok(()), |shard| Err(Unsound::EmptyShard(shard)))
    }
}
