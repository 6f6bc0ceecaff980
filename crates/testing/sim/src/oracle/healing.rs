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

/// No column is put in fewer zones, except by the row that it loses, and a new row is in a new zone.
fn of_grid(before: &Membership, made: &Membership) -> Option<&'static str> {
    let mut columns = before.grid.columns.iter().zip(&made.grid.columns);
    let crowding = |column: &[NodeId]| column.len() - zones(column.iter().copied(), made).len();
    match (before.grid.rows(), made.grid.rows()) {
        _ if columns.any(|(old, new)| crowding(new) > crowding(old)) => None,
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
    let at_first = zones(before.replicas_of(shard).filter(|&it| it != new), before);
    (zones(made.replicas_of(shard), made).len() >= at_first.len()).then_some("healer_removed")
}

/// The zones that the nodes' hosts are in. A host without one counts as its own.
fn zones(nodes: impl Iterator<Item = NodeId>, membership: &Membership) -> BTreeSet<&str> {
    let zone_of = |node| {
        let host = membership.nodes[&node].host();
        let labelled =
            membership.nodes.values().find(|it| it.host() == host && !it.zone.is_empty());
        labelled.map_or(host, |it| &it.zone)
    };
    nodes.map(zone_of).collect()
}
