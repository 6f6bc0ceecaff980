//! The memberships that an operator's orders ask for. Whether one is safe is for the leader to say.
//!
//! A command plans from one membership, and may apply its edits to a later one. So each edit checks
//! again whatever the plan assumed. See [`change`](crate::change).

use std::collections::BTreeSet;

use gridlog_protocol::{Member, Membership, NodeId, Placement, Role, ShardId};

use crate::Shape;

/// Another change has made the plan out of date.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stale {
    #[error("a node that this command needs has been removed meanwhile")]
    NodeRemoved,
    #[error("shard {0} has been removed meanwhile")]
    ShardRemoved(ShardId),
    #[error("another shard {0} has been added meanwhile; retry")]
    ShardTaken(ShardId),
    #[error("a node is named {0} already; choose another --name")]
    NameTaken(String),
    #[error("another command has added {0} meanwhile; retry")]
    AddedByAnother(String),
    #[error("the move has finished meanwhile, so it was not cancelled")]
    MoveFinished,
    #[error("the move has ended meanwhile, and another has been begun; see `gridlog shard list`")]
    OtherMove,
}

/// Why nodes are being added.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To have more of their roles. Replicas join shards that exist.
    Grow,
    /// To take the place of this node.
    Replace(NodeId),
    /// To be the first replicas of this shard.
    NewShard(ShardId),
}

/// A name that no node of this cluster has had, so that no old folder is taken for the new node's.
pub fn fresh_name(
    membership: &Membership,
    roles: &BTreeSet<Role>,
    shard: Option<ShardId>,
) -> String {
    format!("{}-{}", name_stem(roles, shard), membership.next_id)
}

/// `name`, or else the first of `name-2`, `name-3` and so on that is not taken.
pub fn first_free(name: &str, is_taken: impl Fn(&str) -> bool) -> String {
    let mut names = std::iter::once(name.to_owned()).chain((2..).map(|it| format!("{name}-{it}")));
    names.find(|it| !is_taken(it)).expect("there is no end of names")
}

/// How the names of such nodes begin.
pub fn name_stem(roles: &BTreeSet<Role>, shard: Option<ShardId>) -> String {
    match (roles.first(), shard) {
        (Some(Role::Replica), Some(shard)) if roles.len() == 1 => format!("replica-{shard}"),
        _ if roles.contains(&Role::Sidecar) => "sidecar".into(),
        (Some(role), None) => role.to_string(),
        (None, _) => "spare".into(),
        _ => "node".into(),
    }
}

/// The member whose host and zone suit `new` best, in a cluster that has zones on several hosts:
/// they have the fewest nodes that do its job. A zone that `new` has already is kept.
pub fn least_crowded<'a>(membership: &'a Membership, new: &Member) -> Option<&'a Member> {
    let sets = membership.fault_sets();
    if sets.is_one_machine() {
        return None;
    }
    let members = || membership.nodes.iter();
    let peers = members().filter(|(_, it)| (&it.roles, it.shard) == (&new.roles, new.shard));
    let peers = Vec::from_iter(peers.map(|(&id, _)| id));
    let suits = |zone: &String| !zone.is_empty() && (new.zone.is_empty() || new.zone == *zone);
    let fit = members().filter(|(_, it)| suits(&it.zone));
    fit.min_by_key(|&(&id, _)| sets.crowding(id, &peers)).map(|(_, member)| member)
}

/// An acceptor joins as a spare.
pub fn add(membership: &mut Membership, member: Member) -> NodeId {
    let id = membership.next_id;
    membership.next_id.0 += 1;
    membership.nodes.insert(id, member);
    id
}

/// Adds all of `members`, unless they are there already.
pub fn add_members(
    membership: &mut Membership,
    members: &[Member],
    purpose: Purpose,
) -> Result<(), Stale> {
    if members.iter().all(|member| membership.nodes.values().any(|node| node == member)) {
        return Ok(());
    }
    match purpose {
        Purpose::Replace(old) => require_node(membership, old)?,
        Purpose::Grow => {
            let shards = membership.shards();
            let gone = members.iter().filter_map(|it| it.shard).find(|it| !shards.contains(it));
            gone.map_or(Ok(()), |shard| Err(Stale::ShardRemoved(shard)))?;
        }
        Purpose::NewShard(shard) if shard != membership.next_shard => {
            return Err(Stale::ShardTaken(shard));
        }
        Purpose::NewShard(shard) => membership.next_shard.0 = shard.0.saturating_add(1),
    }
    for member in members {
        if membership.id_of(&member.name).is_some() {
            return Err(Stale::NameTaken(member.name.clone()));
        }
        add(membership, member.clone());
    }
    Ok(())
}

/// Gives `successor` the seat that `holder` has, if it has one.
pub fn pass_seat(
    membership: &mut Membership,
    holder: NodeId,
    successor: NodeId,
) -> Result<(), Stale> {
    require_node(membership, holder)?;
    require_node(membership, successor)?;
    membership.pass_seat(holder, successor);
    Ok(())
}

/// Removes `old`, provided that the node which replaces it is still a member.
pub fn retire(membership: &mut Membership, old: NodeId, successor: NodeId) -> Result<(), Stale> {
    require_node(membership, successor)?;
    membership.nodes.remove(&old);
    Ok(())
}

/// Drops the move that was under way in the placement `seen`, and no other.
pub fn cancel_move(membership: &mut Membership, seen: &Placement) -> Result<(), Stale> {
    let now = &mut membership.placement;
    if seen.target.as_ref() == Some(&now.map) {
        return Err(Stale::MoveFinished);
    }
    if now.map != seen.map || now.target.is_some() && now.target != seen.target {
        return Err(Stale::OtherMove);
    }
    now.target = None;
    Ok(())
}

fn require_node(membership: &Membership, node: NodeId) -> Result<(), Stale> {
    membership.nodes.contains_key(&node).then_some(()).ok_or(Stale::NodeRemoved)
}

/// The acceptors that have no seat.
pub fn spares(membership: &Membership) -> impl Iterator<Item = NodeId> + '_ {
    membership.with_role(Role::Acceptor).filter(|&node| membership.grid.column_of(node).is_none())
}

/// A grid needs this many more running acceptors than there are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortfall(pub usize);

/// Seats running acceptors in a grid of `shape`. As many as can stay in their columns. Those that
/// must leave are of the zones and hosts that their column has most of, and those that join of the least.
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
    let sets = membership.fault_sets();
    let crowding = |column: &[NodeId], node: NodeId| sets.crowding(node, column);
    for column in &mut columns {
        column.retain(|&node| is_up(node));
        while column.len() > rows {
            let worst = (0..column.len()).max_by_key(|&index| crowding(column, column[index]));
            column.remove(worst.expect("it is not empty"));
        }
        free.retain(|node| !column.contains(node));
    }
    for column in &mut columns {
        while column.len() < rows {
            let best = (0..free.len()).min_by_key(|&index| crowding(column, free[index]));
            column.push(free.remove(best.expect("there are enough")));
        }
    }
    Ok(columns)
}
