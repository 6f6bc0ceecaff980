//! Refusing a change of membership that would lose data or stop the cluster.

use crate::{Membership, NodeId, Role, ShardId};

/// What the leader knows of the nodes.
pub(super) struct Health<'a> {
    /// For leaders and proxies.
    pub is_up: &'a dyn Fn(NodeId, Role) -> bool,
    /// Whether a replica is up, with a checkpoint that the log can still be replayed onto.
    pub holds_shard: &'a dyn Fn(NodeId) -> bool,
}

/// For each shard that loses a replica, how many of the others must have caught up.
pub(super) type Copies = Vec<(ShardId, usize)>;

pub(super) fn vet(now: &Membership, next: &Membership, health: &Health) -> Result<Copies, String> {
    if next.epoch.0 != now.epoch.0 + 1 {
        return Err(format!("the membership is now at epoch {}; look again and retry", now.epoch));
    }
    next.check().map_err(|unsound| unsound.to_string())?;
    identities(now, next)?;
    seats(now, next)?;
    if next.placement != now.placement {
        return Err("partitions cannot change shard without their data".into());
    }
    for role in [Role::Leader, Role::Proxy] {
        if !next.with_role(role).any(|node| (health.is_up)(node, role)) {
            return Err(format!("no running {role} would be left; add and start another first"));
        }
    }
    copies(now, next, health)
}

fn identities(now: &Membership, next: &Membership) -> Result<(), String> {
    for (id, member) in &next.nodes {
        let name = &member.name;
        match now.nodes.get(id) {
            Some(old)
                if (&old.name, &old.roles, old.shard) != (name, &member.roles, member.shard) =>
            {
                return Err(format!("{name} cannot change name, role or shard; replace it"));
            }
            None if !(now.next_id..next.next_id).contains(id) => {
                return Err(format!("{name} needs an ID that has never been used"));
            }
            _ => {}
        }
    }
    (next.next_id >= now.next_id).then_some(()).ok_or_else(|| "IDs cannot be reused".into())
}

/// An acceptor comes and goes as a spare. One that is new must be running to copy votes, and one
/// that has just lost its seat may be the only node that knows of the change.
fn seats(now: &Membership, next: &Membership) -> Result<(), String> {
    if let Some(node) = next.grid.acceptors().find(|node| !now.nodes.contains_key(node)) {
        return Err(format!("add {} as a spare and start it first", next.name_of(node)));
    }
    match now.grid.acceptors().find(|node| !next.nodes.contains_key(node)) {
        Some(node) => {
            Err(format!("{} has a seat in the grid; give it to another first", now.name_of(node)))
        }
        None => Ok(()),
    }
}

fn copies(now: &Membership, next: &Membership, health: &Health) -> Result<Copies, String> {
    let mut copies = Copies::new();
    for shard in next.placement.shards() {
        let loses_one = now.replicas_of(shard).any(|node| !next.nodes.contains_key(&node));
        let needed = next.grid.write_quorum.min(next.replicas_of(shard).count());
        let left = next.replicas_of(shard).filter(|&node| (health.holds_shard)(node)).count();
        // A silent replica may yet have a sound disk, and the log may be trimmed on its strength.
        if loses_one && left < needed {
            return Err(format!(
                "shard {shard} would have {left} caught-up replicas and needs {needed}; \
                 add another and let it catch up first"
            ));
        }
        copies.extend(loses_one.then_some((shard, needed)));
    }
    Ok(copies)
}
