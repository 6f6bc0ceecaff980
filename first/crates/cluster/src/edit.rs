//! The memberships that an operator's orders ask for. Whether one is safe is for the leader to say.

use std::collections::BTreeSet;

use gridlog_protocol::{Member, Membership, NodeId, Role, ShardId};

use crate::Shape;

/// A name that no node of this cluster has had, so that no old folder is taken for the new node's.
pub fn fresh_name(
    membership: &Membership,
    roles: &BTreeSet<Role>,
    shard: Option<ShardId>,
) -> String {
    let number = membership.next_id;
    match (roles.first(), shard) {
        (Some(Role::Replica), Some(shard)) if roles.len() == 1 => {
            format!("replica-{shard}-{number}")
        }
        (Some(role), None) => format!("{role}-{number}"),
        _ => format!("node-{number}"),
    }
}

/// An acceptor joins as a spare.
pub fn add(membership: &mut Membership, member: Member) -> NodeId {
    let id = membership.next_id;
    membership.next_id.0 += 1;
    membership.nodes.insert(id, member);
    id
}

/// Gives `heir` the seat that `holder` has, if it has one.
pub fn pass_seat(membership: &mut Membership, holder: NodeId, heir: NodeId) {
    let seats = membership.grid.columns.iter_mut().flatten();
    seats.filter(|seat| **seat == holder).for_each(|seat| *seat = heir);
}

/// The acceptors that have no seat.
pub fn spares(membership: &Membership) -> impl Iterator<Item = NodeId> + '_ {
    membership.with_role(Role::Acceptor).filter(|&node| membership.grid.column_of(node).is_none())
}

/// A grid needs this many more running acceptors than there are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortfall(pub usize);

/// Seats running acceptors in a grid of `shape`. As many as can stay in their columns, and the
/// other seats go to acceptors of the zones that their columns have least of.
pub fn reshape(
    membership: &Membership,
    shape: Shape,
    is_up: impl Fn(NodeId) -> bool,
) -> Result<Vec<Vec<NodeId>>, Shortfall> {
    let (rows, width) = (usize::from(shape.rows), usize::from(shape.columns));
    let mut free: Vec<_> =
        membership.with_role(Role::Acceptor).filter(|&node| is_up(node)).collect();
    if let missing @ 1.. = (rows * width).saturating_sub(free.len()) {
        return Err(Shortfall(missing));
    }
    let mut columns = membership.grid.columns.clone();
    columns.resize(width, Vec::new());
    for column in &mut columns {
        column.retain(|&node| is_up(node));
        column.truncate(rows);
        free.retain(|node| !column.contains(node));
    }
    let zone = |node: &NodeId| &membership.nodes[node].zone;
    for column in &mut columns {
        while column.len() < rows {
            let crowding =
                |&index: &usize| column.iter().filter(|it| zone(it) == zone(&free[index])).count();
            let best = (0..free.len()).min_by_key(crowding).expect("there are enough");
            column.push(free.remove(best));
        }
    }
    Ok(columns)
}
