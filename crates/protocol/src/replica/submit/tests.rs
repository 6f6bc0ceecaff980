use std::sync::Arc;

use super::Submitter;
use crate::value::Batch;
use crate::{Context, Effect, Grid, Member, Membership, NodeId, Placement, Role, Settings};

fn two_proxies() -> Context {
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

#[test]
fn a_repeated_half_reaches_the_live_one_of_two_proxies() {
    for dead in [NodeId(1), NodeId(2)] {
        let (mut submitter, mut cx) = (Submitter::default(), two_proxies());
        submitter.on_link_down(dead, &cx);
        for _ in 0..2 {
            submitter.on_halves(vec![Batch::default()], true, true, &mut cx);
            submitter.on_link_down(dead, &cx);
        }
        assert!(cx.effects.iter().any(|it| matches!(it, Effect::Send(to, _) if *to != dead)));
    }
}
