//! How many nodes of each role there are, and what they are called.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use clap::value_parser;
use gridlog_protocol::membership::Unsound;
use gridlog_protocol::{
    Epoch, Grid, LogFormat, MachineId, Member, Membership, NodeId, Placement, Role, ShardId, Slot,
};
use strum::VariantArray;

use crate::{Config, stock, volumes};

/// Two of a role that keeps nothing on disk are enough to lose one.
const DEFAULT_COUNT: u16 = 2;
const DEFAULT_SHAPE: Shape = Shape { rows: 3, columns: 1 };
const MAX_NODES: usize = 10_000;

/// The default survives the loss of any one node, and runs on two cores.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args)]
#[command(next_help_heading = "Layout", about = None, long_about = None)]
pub struct Layout {
    /// So many large servers, each of which runs every role in one process. This takes the least CPU
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(3..=9), conflicts_with_all = ["leaders", "proxies", "grid", "replicas", "unbatchers", "plain"])]
    pub servers: Option<u16>,
    /// The cores of each of those, which set its batchers and lanes [default: this machine's, or its share if all are on it]
    #[arg(long, value_name = "N", requires = "servers", value_parser = value_parser!(u16).range(1..=1024))]
    pub cores: Option<u16>,
    /// Batchers, which take clients' requests [default: 2]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub batchers: Option<u16>,
    /// Leaders: one gives out slots, and the rest stand by [default: 2]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub leaders: Option<u16>,
    /// Proxy leaders, which get slots voted [default: 2]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub proxies: Option<u16>,
    /// Rows and columns of acceptors [default: 3x1]
    #[arg(long, value_name = "RxC")]
    pub grid: Option<Shape>,
    /// Votes in one column that choose a slot [default: a majority of the rows]
    #[arg(long, value_name = "Q", value_parser = value_parser!(u16).range(1..))]
    pub write_quorum: Option<u16>,
    /// Groups of replicas, which split the data between them [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub shards: Option<u16>,
    /// Replicas of each shard [default: one more than --copies or Q, or enough that so many outlast a zone]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub replicas: Option<u16>,
    /// Replicas of each shard that must save a slot before it is trimmed [default: Q, or as many of --replicas as outlast a zone]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(2..))]
    pub copies: Option<u16>,
    /// Volumes that you expect, to deal evenly over the shards: FILES TRAFFIC NAME a line
    #[arg(long, value_name = "FILE")]
    pub volumes: Option<PathBuf>,
    /// Unbatchers, which answer clients; 0 puts one in each batcher's process [default: 2]
    #[arg(long, value_name = "N")]
    pub unbatchers: Option<u16>,
    /// Sidecars, which serve the clients on their own hosts [default: one for each such host]
    #[arg(long, value_name = "N")]
    pub sidecars: Option<u16>,
    /// Plain MultiPaxos: a node for each seat in the grid, each hosting every role
    #[arg(long, conflicts_with_all = ["batchers", "leaders", "proxies", "shards", "replicas", "unbatchers", "sidecars"])]
    pub plain: bool,
    /// The service to replicate: metadata, kv, or a state machine of your own [default: metadata]
    #[arg(long, value_name = "NAME[@VERSION]", value_parser = stock::parse_machine)]
    pub machine: Option<MachineId>,
    /// Threads on which each replica applies commands [default: by its cores]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=256))]
    pub lanes: Option<u16>,
    /// Give each lane a core to itself. Only if no other program runs on the machines' first cores
    #[arg(long)]
    pub pin: bool,
    /// Use mutual TLS, with new certificates in a folder `certs` beside the configuration
    #[arg(long)]
    pub tls: bool,
    /// Spare hosts in each zone. Only `init` and `up` have a flag for it.
    #[arg(skip)]
    pub spares: Option<u16>,
    /// The zones of a cluster on this machine. Only `up` has a flag for it.
    #[arg(skip)]
    pub zones: Option<u8>,
}

/// The rows and columns of a grid, written `RxC`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub rows: u16,
    pub columns: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    #[error(transparent)]
    Unsound(#[from] Unsound),
    #[error("that layout has {0} nodes; ask for at most {MAX_NODES}")]
    TooLarge(usize),
    #[error("the ports would run past 65535; choose a lower --base-port")]
    PortsExhausted,
    #[error("no host may run {0}; add a host for its role, or name fewer roles in the hosts file")]
    NoHost(String),
    #[error("cannot use the volumes in {0}: {1}")]
    Volumes(PathBuf, String),
    #[error("zone {0:?} has too few hosts to keep {1} as spares; add hosts that name no role")]
    TooFewForSpares(String, u16),
    #[error("{0} copies need as many replicas of each shard; ask for more, or for fewer --copies")]
    TooFewForCopies(usize),
    #[error(
        "--servers {0} needs just {0} hosts that name no role, besides spares and sidecars' hosts"
    )]
    OtherServers(u16),
}

impl Layout {
    /// The configuration of a new cluster, in which `place` gives every member its addresses.
    pub fn config<E: From<LayoutError>>(
        &self,
        place: impl FnOnce(&mut Membership) -> Result<(), E>,
    ) -> Result<Config, E> {
        let mut first = self.with_volumes()?;
        place(&mut first)?;
        first.check().map_err(LayoutError::from)?;
        let mut config = Config::new(first, self.machine.unwrap_or(stock::METADATA));
        config.tuning.lanes = self.lanes.map(usize::from);
        config.tuning.pin_lanes = self.pin;
        config.tls = self.tls.then(|| crate::Tls { dir: "certs".into(), client: None });
        Ok(config)
    }

    /// As [`membership`](Self::membership), with the expected volumes dealt over the shards.
    pub(crate) fn with_volumes(&self) -> Result<Membership, LayoutError> {
        let mut first = self.membership()?;
        if let Some(path) = &self.volumes {
            let text = gridlog_text::read(path).map_err(|cause| cause.to_string());
            let weights = text.and_then(|text| volumes::parse(&text));
            let weights = weights.map_err(|fault| LayoutError::Volumes(path.clone(), fault))?;
            volumes::pin(&mut first.placement, &weights);
        }
        Ok(first)
    }

    /// The first membership, with each node on an imaginary host of its own name.
    pub fn membership(&self) -> Result<Membership, LayoutError> {
        if self.node_count() > MAX_NODES {
            return Err(LayoutError::TooLarge(self.node_count()));
        }
        let mut roster = Roster::default();
        let columns =
            if self.plain { self.plain_nodes(&mut roster) } else { self.nodes(&mut roster) };
        let membership = Membership {
            format: LogFormat::LATEST,
            log: None,
            epoch: Epoch::default(),
            since: Slot::default(),
            next_id: roster.next_id(),
            nodes: roster.0,
            grid: Grid::new(columns, self.write_quorum().into()),
            next_shard: ShardId(self.shards.unwrap_or(1)),
            placement: Placement::even(self.shards.unwrap_or(1)),
            plain: self.plain,
            settings: Default::default(),
            former_names: Default::default(),
            aliases: Default::default(),
            flags: Default::default(),
            moved: Default::default(),
            copies: self.copies.map(usize::from),
            healing: Default::default(),
        };
        membership.check()?;
        if let Some(copies) = membership.copies
            && copies > membership.copies_to_trim(ShardId(0))
        {
            return Err(LayoutError::TooFewForCopies(copies));
        }
        Ok(membership)
    }

    /// Fills in what these flags leave open from `original`, for a cluster that is restored from it.
    /// Nothing carries over if the flags turn the plain layout into the other, or the reverse.
    pub fn or_as_in(&self, original: &Membership) -> Layout {
        if self.servers.is_some() {
            let shards = u16::try_from(original.replicas_by_shard().len()).ok();
            return Layout { shards: self.shards.or(shards), ..self.clone() };
        }
        let Layout { batchers, leaders, proxies, shards, replicas, unbatchers, sidecars, .. } =
            *self;
        let counts = [batchers, leaders, proxies, shards, replicas, unbatchers, sidecars];
        let plain = self.plain || (original.plain && counts.iter().all(Option::is_none));
        let mut layout = Layout { plain, ..self.clone() };
        if plain != original.plain {
            return layout;
        }
        let count = |count: usize| u16::try_from(count).unwrap_or(u16::MAX);
        let Grid { columns, write_quorum, .. } = &original.grid;
        // The original may have been in the middle of healing.
        let rows = count(original.grid.rows() + usize::from(original.is_shrunk()));
        let shape = *layout.grid.get_or_insert(Shape { rows, columns: count(columns.len()) });
        // The write quorum goes with the rows, and the number of replicas with the write quorum.
        if shape.rows == rows {
            layout.write_quorum.get_or_insert(count(*write_quorum));
        }
        if plain {
            return layout;
        }
        let mut by_shard = original.replicas_by_shard();
        for (_, successor) in original.replacements() {
            by_shard.values_mut().for_each(|all| all.retain(|&it| it != successor));
        }
        let copies = count(by_shard.values().map(Vec::len).max().unwrap_or(1));
        let needs_no_more = layout.write_quorum() <= count(*write_quorum);
        let is_alike =
            replicas.is_none_or(|it| it == copies) && layout.write_quorum() == count(*write_quorum);
        let replicas = replicas.or(needs_no_more.then_some(copies));
        // A low number was accepted for one layout only. A high one stays for as long as it fits.
        let suits = |&it: &u16| (is_alike || it > layout.write_quorum()) && Some(it) <= replicas;
        let copies_to_trim = original.copies.map(count).filter(suits);
        let servers = |role| original.servers_with_role(role);
        // A layout has all its unbatchers apart from the batchers, or none.
        let are_apart =
            servers(Role::Unbatcher).any(|node| !original.has_role(node, Role::Batcher));
        let apart = servers(Role::Unbatcher).filter(|_| are_apart);
        Layout {
            batchers: batchers.or(Some(count(servers(Role::Batcher).count()))),
            leaders: leaders.or(Some(count(servers(Role::Leader).count()))),
            proxies: proxies.or(Some(count(servers(Role::Proxy).count()))),
            shards: shards.or(Some(count(by_shard.len()))),
            replicas,
            copies: self.copies.or(copies_to_trim),
            unbatchers: unbatchers.or(Some(count(apart.count()))),
            sidecars: sidecars.or(Some(count(original.with_role(Role::Sidecar).count()))),
            ..layout
        }
    }

    /// Whether a cluster with this configuration is one that these flags could have made.
    pub fn describes(&self, config: &Config) -> bool {
        let outline = |membership: &Membership| {
            let names: Vec<_> = membership.nodes.values().map(|node| node.name.clone()).collect();
            (names, membership.grid.clone(), membership.copies)
        };
        let counts = Layout { machine: None, lanes: None, pin: false, tls: false, ..self.clone() };
        let asked = match self.loopback_hosts() {
            Some(hosts) => self.config_on(&hosts, 1).map(|it| it.first),
            None => self.membership().map(Into::into),
        };
        let same_nodes = asked.is_ok_and(|asked| outline(&asked) == outline(&config.first));
        let same_placement =
            || self.with_volumes().is_ok_and(|asked| asked.placement == config.first.placement);
        (counts == Layout::default() || same_nodes)
            && (self.volumes.is_none() || same_placement())
            && self.machine.is_none_or(|machine| machine == config.machine)
            && (!self.pin || config.tuning.pin_lanes)
            && (!self.tls || config.tls.is_some())
            && self.lanes.is_none_or(|lanes| Some(lanes.into()) == config.tuning.lanes)
    }

    fn nodes(&self, roster: &mut Roster) -> Vec<Vec<NodeId>> {
        // A server's leader and proxy leader are roles of its acceptor, and its unbatchers of its batchers.
        let apart = |count: Option<u16>| self.servers.map_or(count, |_| Some(0));
        let seated: &[Role] = match self.servers {
            Some(_) => &[Role::Leader, Role::Proxy, Role::Acceptor],
            None => &[Role::Acceptor],
        };
        let front: &[Role] = match apart(self.unbatchers) {
            Some(0) => &[Role::Batcher, Role::Unbatcher],
            _ => &[Role::Batcher],
        };
        roster.add_numbered(self.batchers, front);
        roster.add_numbered(apart(self.leaders), &[Role::Leader]);
        roster.add_numbered(apart(self.proxies), &[Role::Proxy]);
        let columns = self
            .shape()
            .seat(|column, row| roster.add(format!("acceptor-{column}-{row}"), seated, None));
        for shard in (0..self.shards.unwrap_or(1)).map(ShardId) {
            for copy in 0..self.replicas() {
                roster.add(format!("replica-{shard}-{copy}"), &[Role::Replica], Some(shard));
            }
        }
        roster.add_numbered(apart(self.unbatchers), &[Role::Unbatcher]);
        for index in 0..self.sidecars.unwrap_or(0) {
            roster.add(format!("sidecar-{index}"), &Role::OF_SIDECAR, None);
        }
        columns
    }

    fn plain_nodes(&self, roster: &mut Roster) -> Vec<Vec<NodeId>> {
        self.shape().seat(|_, _| {
            roster.add(format!("node-{}", roster.0.len()), Role::VARIANTS, Some(ShardId(0)))
        })
    }

    fn node_count(&self) -> usize {
        let product = |a: u16, b: u16| usize::from(a) * usize::from(b);
        let seats = product(self.shape().rows, self.shape().columns);
        if self.plain {
            return seats;
        }
        let stateless = [self.batchers, self.leaders, self.proxies, self.unbatchers];
        let stateless = stateless.map(|count| usize::from(count.unwrap_or(DEFAULT_COUNT)));
        let replicas = product(self.shards.unwrap_or(1), self.replicas());
        seats + replicas + stateless.iter().sum::<usize>() + usize::from(self.sidecars.unwrap_or(0))
    }

    fn shape(&self) -> Shape {
        self.grid.or(self.servers.map(|rows| Shape { rows, columns: 1 })).unwrap_or(DEFAULT_SHAPE)
    }

    fn write_quorum(&self) -> u16 {
        self.write_quorum.unwrap_or(self.shape().majority())
    }

    pub(crate) fn copies(&self) -> u16 {
        self.copies.unwrap_or(self.write_quorum())
    }

    /// It takes one more than trimming waits for to go on while one is down.
    pub(crate) fn replicas(&self) -> u16 {
        self.replicas
            .or(self.servers)
            .unwrap_or(self.copies().max(self.write_quorum()).saturating_add(1))
    }
}

#[derive(Default)]
struct Roster(BTreeMap<NodeId, Member>);

impl Roster {
    fn next_id(&self) -> NodeId {
        NodeId(self.0.len() as u32 + 1)
    }

    fn add(&mut self, name: String, roles: &[Role], shard: Option<ShardId>) -> NodeId {
        let id = self.next_id();
        let (address, http) = (format!("{name}:1"), format!("{name}:2"));
        let roles = roles.iter().copied().collect();
        self.0.insert(id, Member { name, address, http, zone: String::new(), roles, shard });
        id
    }

    fn add_numbered(&mut self, count: Option<u16>, roles: &[Role]) {
        for index in 0..count.unwrap_or(DEFAULT_COUNT) {
            self.add(format!("{}-{index}", roles[0]), roles, None);
        }
    }
}

impl Shape {
    pub fn majority(self) -> u16 {
        self.rows / 2 + 1
    }

    /// Fills the grid, column by column, with what `seat` gives for each column and row.
    pub fn seat<T>(self, mut seat: impl FnMut(u16, u16) -> T) -> Vec<Vec<T>> {
        (0..self.columns)
            .map(|column| (0..self.rows).map(|row| seat(column, row)).collect())
            .collect()
    }
}

impl FromStr for Shape {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Shape, Self::Err> {
        let side = |text: &str| text.parse().ok().filter(|&length| length > 0);
        let shape = text
            .split_once(['x', 'X'])
            .and_then(|(rows, columns)| Some(Shape { rows: side(rows)?, columns: side(columns)? }));
        shape.ok_or("write rows and columns as RxC, each at least 1, such as 3x2")
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}x{}", self.rows, self.columns)
    }
}
