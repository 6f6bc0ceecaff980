//! Refusing a change of membership that would lose data or stop the cluster.

use std::collections::BTreeSet;

use crate::{Membership, NodeId, Role, ShardId};

/// What the leader knows of the nodes.
pub(super) struct Health<'a> {
    /// For leaders and proxies.
    pub is_up: &'a dyn Fn(NodeId, Role) -> bool,
    /// Whether a replica is up, with a durable slot that keeps up with the trimming of the log.
    pub holds_shard: &'a dyn Fn(NodeId) -> bool,
    /// Whether the change does no more to a replica's shard than remove its opponent in a dispute.
    pub wins_dispute: &'a dyn Fn(NodeId) -> bool,
    /// Whether a replica is up, with a checkpoint of this epoch. That includes all that it follows.
    pub is_settled: &'a dyn Fn(NodeId) -> bool,
    pub diverged: BTreeSet<NodeId>,
}

/// For each shard that loses a replica, stops being vacant or is promised more copies, how many
/// replicas must have caught up.
pub(super) type Copies = Vec<(ShardId, usize)>;

pub(super) fn vet(now: &Membership, next: &Membership, health: &Health) -> Result<Copies, String> {
    if next.epoch.0 != now.epoch.0 + 1 {
        return Err(format!("the membership is now at epoch {}; look again and retry", now.epoch));
    }
    next.check().map_err(|unsound| unsound.to_string())?;
    identities(now, next)?;
    shard_numbers(now, next)?;
    if next.plain != now.plain {
        return Err("a cluster cannot change between the plain layout and another".into());
    }
    if next.format < now.format {
        return Err(format!("the log is in format {}, and its format never falls", now.format));
    }
    seats(now, next)?;
    placement(now, next, health)?;
    sources(now, next, health)?;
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
                if old.is_blank()
                    && old.name == *name
                    && member.roles == [Role::Replica].into() => {}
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

/// A new shard takes a number that was never used. So a replica that was meant for a shard which
/// has since been removed cannot bring that shard back.
fn shard_numbers(now: &Membership, next: &Membership) -> Result<(), String> {
    let (present, fresh) = (now.shards(), now.next_shard..next.next_shard);
    match next.shards().into_iter().find(|it| !present.contains(it) && !fresh.contains(it)) {
        Some(shard) => Err(format!("there is no shard {shard}, and a new one needs a new number")),
        None if next.next_shard < now.next_shard => Err("shard numbers cannot be reused".into()),
        None => Ok(()),
    }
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

/// A move may be begun or dropped at any time. It may be finished once the partitions are on as
/// many disks of their new shards as trimming needs.
fn placement(now: &Membership, next: &Membership, health: &Health) -> Result<(), String> {
    let (before, after) = (&now.placement, &next.placement);
    if before != after && (&now.nodes, &now.grid) != (&next.nodes, &next.grid) {
        return Err("change the nodes and the placement one at a time".into());
    }
    if before.map == after.map {
        let is_diverted = before != after && before.target.is_some() && after.target.is_some();
        return match is_diverted {
            true => Err("another move is under way; finish it or cancel it first".into()),
            false => Ok(()),
        };
    }
    if *after != before.finished() {
        return Err("partitions cannot change shard without their data".into());
    }
    let rules = now.copy_rules();
    for shard in before.followers() {
        let needed = now.copies_to_trim(shard);
        let settled = now.replicas_of(shard).filter(|&node| (health.is_settled)(node)).count();
        if settled < needed {
            return Err(format!(
                "{settled} replicas of shard {shard} have saved what is moving, and {needed} must"
            ));
        }
        if let Some(place) = rules[&shard].lacks_copy_outside(health.is_settled) {
            return Err(format!("shard {shard} has saved what is moving only in {place}"));
        }
    }
    Ok(())
}

/// Nothing is moved off a shard whose replicas differ. The new shard would copy the majority, and a
/// replica that is outvoted and right would drop the only right copy.
fn sources(now: &Membership, next: &Membership, health: &Health) -> Result<(), String> {
    let (before, after) = (&now.placement, &next.placement);
    for &node in &health.diverged {
        let Some(shard) = now.nodes[&node].shard.filter(|_| before != after) else { continue };
        let kept = after.finished().map.held_by(shard);
        if before.map.held_by(shard).union(&kept) != kept {
            return Err(format!(
                "{} differs from its peers, so nothing is moved off shard {shard}; first follow 'If \
                 replicas differ' in docs/troubleshooting.md",
                now.name_of(node)
            ));
        }
    }
    Ok(())
}

fn copies(now: &Membership, next: &Membership, health: &Health) -> Result<Copies, String> {
    let mut copies = Copies::new();
    let is_raised = next.most_copies_to_trim() > now.most_copies_to_trim();
    let rules = next.copy_rules();
    for shard in next.placement.shards() {
        let loses_one = now.replicas_of(shard).any(|node| !next.nodes.contains_key(&node));
        // While a dispute lasts no other replica can be brought up, and ending it loses no copy.
        let needed = match next.replicas_of(shard).any(health.wins_dispute) && !is_raised {
            true => 1,
            false => next.copies_to_trim(shard),
        };
        let left = next.replicas_of(shard).filter(|&node| (health.holds_shard)(node)).count();
        // A silent replica may yet have a sound disk, and the log may be trimmed on its strength.
        if loses_one && left < needed {
            return Err(format!(
                "shard {shard} would have {left} caught-up replicas and needs {needed}; \
                 add another and let it catch up first"
            ));
        }
        // The log has been trimmed with no regard for a vacant shard, and with regard for only as
        // many copies as the present membership asks for.
        let needs_more = is_raised || now.placement.is_vacant(shard);
        if needs_more && left < needed {
            return Err(format!(
                "shard {shard} has {left} caught-up replicas and needs {needed}; start them first"
            ));
        }
        if let Some(place) = rules[&shard].lacks_copy_outside(health.holds_shard)
            && (loses_one || needs_more)
            && needed > 1
        {
            return Err(format!(
                "shard {shard} would have caught-up replicas in only one zone or host; \
                 let one outside {place} catch up first"
            ));
        }
        copies.extend((loses_one || needs_more).then_some((shard, needed)));
    }
    Ok(copies)
}
