//! The text of `cluster.toml`, in which nodes go by name.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use gridlog_protocol::{
    ClusterId, Epoch, Grid, Member, Membership, NodeId, Placement, Role, ShardId, Slot,
};
use serde::{Deserialize, Serialize};

use crate::hosts::{check_address, check_name};
use crate::{Config, Machine, Tls, Tuning};

const PREAMBLE: &str = "\
# A gridlog cluster. Give every node and client the same file.
#
# `seeds`, [settings] and [tls] may be edited. The rest is the membership that the log begins with:
# once the cluster has run, leave it as it is, and use `gridlog member` and `gridlog grid`.
";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct File {
    /// In hexadecimal, because TOML's integers are signed.
    cluster: String,
    #[serde(default)]
    machine: Machine,
    #[serde(default)]
    plain: bool,
    shards: u16,
    #[serde(default)]
    seeds: Vec<String>,
    #[serde(default)]
    settings: Tuning,
    tls: Option<Tls>,
    grid: NamedGrid,
    node: Vec<Node>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NamedGrid {
    write_quorum: usize,
    columns: Vec<Vec<String>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Node {
    id: NodeId,
    name: String,
    roles: BTreeSet<Role>,
    shard: Option<ShardId>,
    address: String,
    http: String,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    zone: String,
}

impl File {
    pub fn of(config: &Config) -> File {
        let first = &config.first;
        let names =
            |column: &Vec<NodeId>| column.iter().map(|id| first.nodes[id].name.clone()).collect();
        File {
            cluster: format!("{:016x}", config.cluster.0),
            machine: config.machine,
            plain: first.plain,
            shards: first.placement.spread.len() as u16,
            seeds: config.extra_seeds.clone(),
            settings: config.tuning.clone(),
            tls: config.tls.clone(),
            grid: NamedGrid {
                write_quorum: first.grid.write_quorum,
                columns: first.grid.columns.iter().map(names).collect(),
            },
            node: first.nodes.iter().map(|(&id, member)| Node::of(id, member.clone())).collect(),
        }
    }

    pub fn into_config(self) -> Result<Config, String> {
        let cluster = u64::from_str_radix(&self.cluster, 16).map_err(|_| {
            format!("cluster = {:?} must be up to 16 hexadecimal digits", self.cluster)
        })?;
        self.settings.check()?;
        self.seeds.iter().try_for_each(|seed| check_address(seed))?;
        let nodes = members(self.node)?;
        let first = Membership {
            epoch: Epoch::default(),
            since: Slot::default(),
            next_id: NodeId(nodes.keys().last().map_or(0, |last| last.0.saturating_add(1))),
            grid: self.grid.resolve(&nodes)?,
            placement: Placement::even(self.shards),
            plain: self.plain,
            nodes,
        };
        first.check().map_err(|unsound| unsound.to_string())?;
        Ok(Config {
            cluster: ClusterId(cluster),
            machine: self.machine,
            first: Arc::new(first),
            extra_seeds: self.seeds,
            tuning: self.settings,
            tls: self.tls,
        })
    }
}

impl fmt::Display for File {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREAMBLE}\n{}", toml::to_string(self).map_err(|_| fmt::Error)?)
    }
}

fn members(listed: Vec<Node>) -> Result<BTreeMap<NodeId, Member>, String> {
    let mut nodes = BTreeMap::new();
    for Node { id, name, roles, shard, address, http, zone } in listed {
        check_name(&name)?;
        check_address(&address)?;
        check_address(&http)?;
        if let Some(twin) = nodes.insert(id, Member { name, address, http, zone, roles, shard }) {
            return Err(format!(
                "{} shares the id {id} with another node; give each its own",
                twin.name
            ));
        }
    }
    Ok(nodes)
}

impl Node {
    fn of(id: NodeId, member: Member) -> Node {
        let Member { name, address, http, zone, roles, shard } = member;
        Node { id, name, roles, shard, address, http, zone }
    }
}

impl NamedGrid {
    fn resolve(&self, nodes: &BTreeMap<NodeId, Member>) -> Result<Grid, String> {
        let id_of = |name: &String| {
            let found = nodes.iter().find(|(_, member)| &member.name == name);
            found.map(|(&id, _)| id).ok_or_else(|| {
                format!(
                    "the grid seats {name:?}, but no [[node]] has that name; add one or correct it"
                )
            })
        };
        let columns = self.columns.iter().map(|column| column.iter().map(id_of).collect());
        Ok(Grid::new(columns.collect::<Result<_, _>>()?, self.write_quorum))
    }
}
