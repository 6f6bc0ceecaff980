//! What the unit tests of the roles share, here and in the replica's crate.

use std::sync::Arc;

use crate::{
    Context, Grid, LogFormat, Member, Membership, NodeId, Placement, Role, Settings, ShardId,
};

pub fn two_proxies() -> Context {
    proxies(2)
}

/// As seen by a node that is not one of them.
pub fn proxies(count: u32) -> Context {
    let proxy = |id: u32| {
        let (name, zone, roles) = (format!("p{id}"), String::new(), [Role::Proxy].into());
        let (address, http) = (format!("{name}:1"), format!("{name}:2"));
        (NodeId(id), Member { name, address, http, zone, roles, shard: None })
    };
    let membership = Membership {
        format: LogFormat::LATEST,
        log: None,
        epoch: Default::default(),
        since: Default::default(),
        next_id: NodeId(count + 2),
        nodes: (1..=count).map(proxy).collect(),
        grid: Grid::new(Vec::new(), 1),
        next_shard: ShardId(1),
        placement: Placement::even(1),
        plain: false,
        settings: Default::default(),
        former_names: Default::default(),
        aliases: Default::default(),
        flags: Default::default(),
        moved: Default::default(),
        copies: None,
        healing: Default::default(),
    };
    Context::new(NodeId(count + 1), Arc::new(membership), Settings::default(), 1)
}
