//! The troubles of where the nodes are, whether or not they are up.

use gridlog_cluster::hosts::is_placeholder;
use gridlog_cluster::{Concentration, Copies, Domain};
use gridlog_protocol::membership::{FaultSet, FaultSets};
use gridlog_protocol::{Member, Membership, NodeId, Role};

use super::{Finding, Kind};
use crate::admin::Survey;

/// A host that holds every copy of something is not blamed for its zones as well.
pub fn findings(membership: &Membership) -> Vec<Finding> {
    let (sets, mut all, mut named) = (membership.fault_sets(), Vec::new(), Vec::new());
    for it in Concentration::all(membership) {
        if let Some(finding) = concentration(&it, membership, &sets)
            && !named.contains(&it.holders)
        {
            all.push(finding);
            named.push(it.holders);
        }
    }
    if !sets.is_one_machine() {
        let hosts = sets
            .of_kind(Domain::Host)
            .filter(|host| !named.iter().any(|it| it.iter().all(|&node| host.has(node))));
        all.extend(hosts.filter_map(|host| unclear_zone(host, membership, &sets)));
    }
    all
}

/// A cluster whose servers are all on one host, or in one zone, has nowhere else to put its copies.
/// A shard's only replica has a trouble already, and a write quorum of one cannot be spread.
fn concentration(it: &Concentration, membership: &Membership, sets: &FaultSets) -> Option<Finding> {
    let set = sets.of_kind(it.domain).find(|set| set.name == it.name)?;
    let is_in_use = match it.copies {
        Copies::Shard(shard) => membership.placement.shards().contains(&shard),
        Copies::WriteQuorum(_) => true,
    };
    let is_here = |node: &&NodeId| sets.is_surely_in(set, **node);
    // On one machine, a node with no zone cannot be in another.
    let may_be_apart = |member: &Member| !member.zone.is_empty() || !sets.is_one_machine();
    let is_elsewhere =
        |(id, member): (_, &Member)| member.is_trusted() && !is_here(&id) && may_be_apart(member);
    let detail = match it.holders.iter().filter(is_here).count() {
        0 => return None,
        sure if sure == it.holders.len() => format!("it holds {}", it.copies),
        _ => format!("with the hosts that have no zone, it holds {}", it.copies),
    };
    (is_in_use && it.holders.len() > 1 && membership.nodes.iter().any(is_elsewhere))
        .then(|| Finding::new(Kind::CopiesInOnePlace, format!("{} {}", it.domain, it.name), detail))
}

/// A host with a seat or a replica should be in exactly one zone, if any server is in one.
fn unclear_zone(host: &FaultSet, membership: &Membership, sets: &FaultSets) -> Option<Finding> {
    let holds_data = |&node: &NodeId| {
        membership.has_role(node, Role::Replica) || membership.grid.column_of(node).is_some()
    };
    let node = host.nodes.iter().copied().find(holds_data)?;
    let zones = sets.with(node).filter(|set| set.domain == Domain::Zone);
    let zones = Vec::from_iter(zones.map(|set| &*set.name));
    let is_zoned = || membership.nodes.values().any(|it| it.is_trusted() && !it.zone.is_empty());
    let detail = match sets.unzoned().contains(&node) {
        true if is_zoned() => "it has no zone, so it counts as a part of every zone".into(),
        false if zones.len() > 1 => {
            format!("its nodes name the zones {}, so it counts as a part of each", zones.join(", "))
        }
        false if zones.iter().any(|zone| is_placeholder(zone)) => {
            format!("its zone {:?} stands for a missing value, yet counts as a zone", zones[0])
        }
        _ => return None,
    };
    Some(Finding::new(Kind::ZoneUnclear, format!("host {}", host.name), detail))
}

pub fn unlogged_zones(survey: &Survey) -> impl Iterator<Item = Finding> {
    survey.zones_in_doubt().into_iter().map(|(node, in_file)| {
        let Member { name, zone, .. } = &survey.membership.nodes[&node];
        let detail = format!(
            "the configuration gives the zone {in_file:?}, but trimming and healing go by {zone:?}; \
             if that is right, correct the file instead"
        );
        Finding::new(Kind::ZoneUnclear, name, detail)
    })
}
