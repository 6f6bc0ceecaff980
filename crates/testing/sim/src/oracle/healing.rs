//! The limits on a change of membership that nobody asked for. They are stated apart from the healer's code.

use std::collections::BTreeSet;

use gridlog_protocol::{Membership, NodeId, Role};

/// What the healer has done, if `made` is a change that it may make.
pub fn kind_of_repair(before: &Membership, made: &Membership) -> Option<&'static str> {
    let fixed = |it: &Membership| {
        let numbers = (it.grid.write_quorum, it.grid.columns.len(), it.copies, it.next_id);
        (numbers, it.placement.clone(), it.settings, it.healing.delays)
    };
    if before.healing.delays.is_none() || fixed(before) != fixed(made) {
        return None;
    }
    match (before.nodes == made.nodes, before.grid.columns == made.grid.columns) {
        (true, false) => of_grid(before, made),
        (false, true) => of_replicas(before, made),
        _ => None,
    }
}

/// No column is put on fewer hosts or in fewer zones, except by the row that it loses. A new row is on
/// a new host, and in a new zone. With fewer than three zones, it may be in that of the unseated acceptor.
fn of_grid(before: &Membership, made: &Membership) -> Option<&'static str> {
    let is_more_crowded = |place: Place| {
        let crowding =
            |column: &[NodeId]| column.len() - count(place, column.iter().copied(), made);
        let mut columns = before.grid.columns.iter().zip(&made.grid.columns);
        columns.any(|(old, new)| crowding(new) > crowding(old))
    };
    let stores = made.with_role(Role::Acceptor).chain(made.with_role(Role::Replica));
    let has_three_zones = count(zone, stores, made) >= 3;
    let returns_or_spreads = |((old, new), unseated): ((&Vec<_>, &Vec<_>), &NodeId)| {
        let added = zone(new[2], made);
        old.iter().all(|&it| zone(it, made) != added)
            || made.nodes.contains_key(unseated) && zone(*unseated, made) == added
    };
    let grown = || before.grid.columns.iter().zip(&made.grid.columns).zip(&before.healing.unseated);
    match (before.grid.rows(), made.grid.rows()) {
        _ if is_more_crowded(host) => None,
        (2, 3) if !has_three_zones && grown().all(returns_or_spreads) => Some("healer_grew"),
        _ if is_more_crowded(zone) => None,
        (3, 2) => Some("healer_shrank"),
        (2, 3) => Some("healer_grew"),
        (old, new) => (old == new).then_some("healer_passed_a_seat"),
    }
}

/// A replica gets one successor, which gets none while both are members. A shard loses only one of those two.
fn of_replicas(before: &Membership, made: &Membership) -> Option<&'static str> {
    let changed = before.nodes.iter().filter(|&(id, it)| made.nodes.get(id) != Some(it));
    let [(&id, was)] = Vec::from_iter(changed)[..] else { return None };
    let Some(shard) = was.shard else {
        let (replaced, _) = made.replacements().find(|&(_, new)| new == id)?;
        let is_allowed = was.is_blank()
            && made.has_role(id, Role::Replica)
            && made.nodes[&id].shard == made.nodes[&replaced].shard
            && before.replacements().all(|(old, new)| replaced != old && replaced != new);
        return is_allowed.then_some("healer_rebuilt");
    };
    let (_, new) = before.replacements().find(|&(old, new)| id == old || id == new)?;
    let is_as_spread = |place: Place| {
        let at_first = before.replicas_of(shard).filter(|&it| it != new);
        count(place, made.replicas_of(shard), before) >= count(place, at_first, before)
    };
    (is_as_spread(host) && is_as_spread(zone)).then_some("healer_removed")
}

type Place = fn(NodeId, &Membership) -> &str;

fn host(node: NodeId, membership: &Membership) -> &str {
    membership.nodes[&node].host()
}

/// The zone of the node's host. A host without one counts as its own.
fn zone(node: NodeId, membership: &Membership) -> &str {
    let host = host(node, membership);
    let labelled = membership.nodes.values().find(|it| it.host() == host && !it.zone.is_empty());
    labelled.map_or(host, |it| &it.zone)
}

fn count(place: Place, nodes: impl Iterator<Item = NodeId>, membership: &Membership) -> usize {
    BTreeSet::from_iter(nodes.map(|node| place(node, membership))).len()
}
