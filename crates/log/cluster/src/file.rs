//! The text of `cluster.toml`, in which nodes go by name.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use gridlog_protocol::membership::{Healing, HealingDelays};
use gridlog_protocol::{
    ClusterId, ClusterSettings, Epoch, Grid, LogFormat, MachineId, Member, Membership, NodeId,
    PartitionId, Placement, Role, ShardId, Slot,
};
use serde::{Deserialize, Serialize};

use crate::hosts::{check_address, check_name};
use crate::{Config, Restored, Tls, Tuning, stock};

const VERSION: u32 = 1;
const PREAMBLE: &str = "\
# A gridlog cluster. Give every node and client the same file.
#
# `seeds`, `base_port`, [addresses], [settings] and [tls] may be edited. The rest is the state that the
# log begins with: once the cluster is formatted, nodes refuse a file in which more of it than
# addresses and zones differs.
# Use `gridlog member`, `gridlog grid`, `gridlog shard` and `gridlog settings` instead.
";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct File {
    #[serde(default = "first_version")]
    version: u32,
    /// In hexadecimal, because TOML's integers are signed.
    cluster: String,
    #[serde(default = "default_machine")]
    machine: String,
    #[serde(default = "first_version")]
    machine_version: u32,
    /// The format in which the log began. Later ones are in the log.
    #[serde(default = "LogFormat::unnumbered", skip_serializing_if = "LogFormat::is_unnumbered")]
    format: LogFormat,
    #[serde(default)]
    plain: bool,
    shards: u16,
    copies: Option<usize>,
    /// The shards that partitions are dealt to in turn, if that is not each shard once.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    spread: Vec<ShardId>,
    #[serde(default)]
    seeds: Vec<String>,
    base_port: Option<u16>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    addresses: BTreeMap<String, Listed>,
    #[serde(default)]
    settings: Tuning,
    /// The logged settings at the start of the log. A restored cluster has those of its backup.
    #[serde(default, skip_serializing_if = "is_initial")]
    first_settings: ClusterSettings,
    /// As at the start of the log. `gridlog healing` changes it.
    first_healing: Option<HealingDelays>,
    tls: Option<Tls>,
    restored: Option<Restored>,
    grid: NamedGrid,
    node: Vec<Node>,
    /// For each shard, the partitions that start there though they would be dealt to another.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pin: Vec<Pin>,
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

/// Where a member is, whatever the log says.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Listed {
    address: String,
    http: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Pin {
    shard: ShardId,
    partitions: Vec<PartitionId>,
}

impl Pin {
    fn all_of(placement: &Placement) -> Vec<Pin> {
        let mut pins = BTreeMap::<_, Vec<_>>::new();
        for (&partition, &shard) in &placement.map.pinned {
            pins.entry(shard).or_default().push(partition);
        }
        pins.into_iter().map(|(shard, partitions)| Pin { shard, partitions }).collect()
    }
}

/// All that is asked of a file of any version.
#[derive(Deserialize)]
struct Versioned {
    #[serde(default = "first_version")]
    version: u32,
    #[serde(default = "LogFormat::unnumbered")]
    format: LogFormat,
}

fn is_initial(settings: &ClusterSettings) -> bool {
    *settings == ClusterSettings::INITIAL
}

fn default_machine() -> String {
    stock::METADATA.name().into()
}

fn first_version() -> u32 {
    1
}

impl File {
    pub fn parse(text: &str) -> Result<File, String> {
        match toml::from_str(text) {
            Ok(Versioned { version, .. }) if version != VERSION => Err(format!(
                "it is of format version {version}, and this release reads version {VERSION}; \
                 run the release that wrote it"
            )),
            Ok(Versioned { format, .. })
                if !(LogFormat::V3..=LogFormat::LATEST).contains(&format) =>
            {
                Err(format!(
                    "format = {format} is not one that this release runs; run the release that wrote it"
                ))
            }
            _ => toml::from_str(text).map_err(|error| error.to_string()),
        }
    }

    pub fn of(config: &Config) -> File {
        let first = &config.first;
        let names =
            |column: &Vec<NodeId>| column.iter().map(|id| first.nodes[id].name.clone()).collect();
        let spread = &first.placement.map.spread;
        let is_even = spread.iter().enumerate().all(|(turn, shard)| turn == usize::from(shard.0));
        let shards = if is_even { spread.len() } else { first.shards().len() } as u16;
        File {
            version: VERSION,
            cluster: format!("{:016x}", config.cluster.0),
            machine: config.machine.name().into(),
            machine_version: config.machine.version(),
            format: first.format,
            plain: first.plain,
            shards,
            spread: if is_even { Vec::new() } else { spread.clone() },
            seeds: config.extra_seeds.clone(),
            base_port: config.base_port,
            addresses: (config.addresses.clone().into_iter())
                .map(|(name, [address, http])| (name, Listed { address, http }))
                .collect(),
            settings: config.tuning.clone(),
            first_settings: first.settings,
            copies: first.copies,
            first_healing: first.healing.delays,
            tls: config.tls.clone(),
            restored: config.restored.clone(),
            grid: NamedGrid {
                write_quorum: first.grid.write_quorum,
                columns: first.grid.columns.iter().map(names).collect(),
            },
            node: first.nodes.iter().map(|(&id, member)| Node::of(id, member.clone())).collect(),
            pin: Pin::all_of(&first.placement),
        }
    }

    pub fn into_config(self) -> Result<Config, String> {
        let cluster = u64::from_str_radix(&self.cluster, 16).map_err(|_| {
            format!("cluster = {:?} must be up to 16 hexadecimal digits", self.cluster)
        })?;
        let machine = MachineId::new(&self.machine, self.machine_version)
            .map_err(|bad| format!("machine = {:?}: {bad}", self.machine))?;
        self.settings.check()?;
        self.seeds.iter().try_for_each(|seed| check_address(seed))?;
        let listed = self.addresses.into_iter().map(|(name, it)| (name, [it.address, it.http]));
        let addresses: BTreeMap<_, _> = listed.collect();
        addresses.values().flatten().try_for_each(|address| check_address(address))?;
        let nodes = members(self.node)?;
        let mut placement = Placement::even(self.shards);
        if !self.spread.is_empty() {
            placement.map.spread = self.spread;
        }
        for Pin { shard, partitions } in self.pin {
            placement.map.pinned.extend(partitions.into_iter().map(|partition| (partition, shard)));
        }
        let last_shard = nodes.values().filter_map(|member| member.shard).max();
        let first = Membership {
            format: self.format,
            log: None,
            epoch: Epoch::default(),
            since: Slot::default(),
            next_id: NodeId(nodes.keys().last().map_or(0, |last| last.0.saturating_add(1))),
            next_shard: ShardId(last_shard.map_or(0, |last| last.0.saturating_add(1))),
            grid: self.grid.resolve(&nodes)?,
            placement,
            plain: self.plain,
            settings: self.first_settings,
            former_names: Default::default(),
            aliases: Default::default(),
            flags: Default::default(),
            moved: Default::default(),
            copies: self.copies,
            healing: Healing { delays: self.first_healing, ..Healing::default() },
            nodes,
        };
        first.check().map_err(|unsound| unsound.to_string())?;
        let config = Config {
            cluster: ClusterId(cluster),
            machine,
            first: Arc::new(first),
            extra_seeds: self.seeds,
            addresses,
            base_port: self.base_port,
            tuning: self.settings,
            tls: self.tls,
            restored: self.restored,
        };
        let mut taken = BTreeSet::new();
        let of_first =
            config.addresses.iter().filter(|(name, _)| config.first.id_of(name).is_some());
        if let Some(address) = of_first.flat_map(|(_, both)| both).find(|&it| !taken.insert(it)) {
            return Err(format!("[addresses] has {address} twice; give each member its own"));
        }
        Ok(config)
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
