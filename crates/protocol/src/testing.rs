//! What the unit tests share.

use std::sync::Arc;

use crate::{Context, Grid, Member, Membership, NodeId, Placement, Role, Settings};

pub fn two_proxies() -> Context {
    let proxy = |id: u32| {
        let (name, zone, roles) = (format!("p{id}"), String::new(), [Role::Proxy].into());
        let (address, http) = (format!("{name}:1"), format!("{name}:2"));
        (NodeId(id), Member { name, address, http, zone, roles, shard: None })
    };
    let membership = Membership {
        epoch: Default::default(),
        since: Default::default(),
        next_id: NodeId(4),
        nodes: [proxy(1), proxy(2)].into(),
        grid: Grid::new(Vec::new(), 1),
        placement: Placement::even(1),
        plain: false,
    };
    Context::new(NodeId(3), Arc::new(membership), Settings::default(), 1)
}
