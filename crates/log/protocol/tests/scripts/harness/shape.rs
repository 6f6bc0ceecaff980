//! Which nodes a cluster has. Each has one role, and is named by its initial: `a1`, `p2`.

use std::collections::BTreeMap;

use gridlog_protocol::{
    Epoch, Grid, LogFormat, Member, Membership, NodeId, Placement, Role, ShardId, Slot,
};

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Acceptors are numbered down each column in turn, and the spares come last.
    pub rows: usize,
    pub columns: usize,
    pub write_quorum: usize,
    pub spares: usize,
    pub leaders: usize,
    pub proxies: usize,
    /// Proxies that share a host all take turns. On hosts of their own, some would be spares.
    pub proxies_share_a_host: bool,
    /// Whether `a1` is on the host of `l1`.
    pub leader_has_an_acceptor: bool,
    pub shards: u16,
    /// For each shard.
    pub replicas: usize,
    /// Without it every slot is relayed, so a script can stop a value at one kind of message.
    pub short_path: bool,
    /// Whether `b2` is a sidecar.
    pub has_sidecar: bool,
    /// Whether the nodes behave as those of a large cluster do.
    pub plays_large: bool,
}

pub const MAJORITY: Shape = Shape {
    rows: 3,
    columns: 1,
    write_quorum: 2,
    spares: 0,
    leaders: 2,
    proxies: 2,
    proxies_share_a_host: true,
    leader_has_an_acceptor: false,
    shards: 1,
    replicas: 2,
    short_path: false,
    has_sidecar: false,
    plays_large: false,
};

/// The paper's grid: `a1` and `a2` write, or `a3` and `a4` do.
pub const GRID: Shape = Shape { rows: 2, columns: 2, ..MAJORITY };

impl Shape {
    pub fn membership(self) -> Membership {
        let seats = self.rows * self.columns;
        let roles = [
            (Role::Acceptor, seats + self.spares),
            (Role::Batcher, 2),
            (Role::Leader, self.leaders),
            (Role::Proxy, self.proxies),
            (Role::Replica, self.replicas * usize::from(self.shards)),
            (Role::Unbatcher, 1),
        ];
        let members = roles.into_iter().flat_map(|(role, count)| {
            let shard =
                move |i| (role == Role::Replica).then(|| ShardId((i / self.replicas) as u16));
            (0..count).map(move |i| member(role, i + 1, shard(i)))
        });
        let mut nodes: BTreeMap<_, _> = (1..).map(NodeId).zip(members).collect();
        for (id, node) in &mut nodes {
            if self.proxies_share_a_host && node.roles.contains(&Role::Proxy) {
                node.address = format!("proxies:{id}");
            }
            if self.leader_has_an_acceptor && node.name == "a1" {
                node.address = "l1:3".into();
            }
            if self.has_sidecar && node.name == "b2" {
                node.roles = Role::OF_SIDECAR.into();
            }
        }
        let seated: Vec<_> = nodes.keys().copied().take(seats).collect();
        Membership {
            format: LogFormat::LATEST,
            log: None,
            epoch: Epoch(0),
            since: Slot(0),
            next_id: NodeId(nodes.len() as u32 + 1),
            nodes,
            grid: Grid::new(seated.chunks(self.rows).map(Vec::from).collect(), self.write_quorum),
            next_shard: ShardId(self.shards),
            placement: Placement::even(self.shards),
            plain: false,
            settings: Default::default(),
            former_names: Default::default(),
            aliases: Default::default(),
            flags: Default::default(),
            moved: Default::default(),
            copies: None,
            healing: Default::default(),
        }
    }
}

pub fn member(role: Role, number: usize, shard: Option<ShardId>) -> Member {
    let name = format!("{}{number}", &role.to_string()[..1]);
    let (address, http) = (format!("{name}:1"), format!("{name}:2"));
    Member { name, address, http, zone: String::new(), roles: [role].into(), shard }
}
