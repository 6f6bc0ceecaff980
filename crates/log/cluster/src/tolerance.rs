//! Which failures a membership survives.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use gridlog_protocol::{Member, Membership, NodeId, Role, ShardId};
use strum::VariantArray;

use crate::hosts::split_address;

/// What it costs to lose some nodes for good, mildest first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    Nothing,
    /// Requests wait until the nodes are back or replaced, because of this.
    Service(String),
    /// Acknowledged writes may be on no other disk.
    Data(String),
}

/// The worst that losing any one node, host or zone does, and which one does it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tolerance {
    pub node: (Loss, String),
    pub host: (Loss, String),
    /// `None` if no zones were named.
    pub zone: Option<(Loss, String)>,
}

impl Tolerance {
    pub fn of(membership: &Membership) -> Tolerance {
        Tolerance::without(membership, &BTreeSet::new())
    }

    /// What it survives while the nodes in `down` are lost already.
    pub fn without(membership: &Membership, down: &BTreeSet<NodeId>) -> Tolerance {
        let worst = |domain_of: fn(&Member) -> &str| worst(membership, down, domain_of);
        let zoned = membership.nodes.values().any(|member| !member.zone.is_empty());
        Tolerance {
            node: worst(|member| &member.name),
            host: worst(|member| split_address(&member.address).unwrap_or_default().0),
            zone: zoned.then(|| worst(|member| &member.zone)),
        }
    }
}

/// A way in which a change of membership gives up redundancy, which the operator must confirm.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Weakening {
    #[error("shard {0} would be left with one copy of its data")]
    OneCopy(ShardId),
    #[error("the cluster would stop serving without node {node}, which would hold {holds}")]
    ServiceAtRisk { node: String, holds: String },
    #[error("the cluster could lose data with node {node}, which would hold {holds}")]
    DataAtRisk { node: String, holds: String },
}

impl Weakening {
    /// What `after` gives up that `before` had. A risk that the cluster already runs does not count.
    pub fn between(before: &Membership, after: &Membership) -> Option<Weakening> {
        let had = before.replicas_by_shard();
        // A new shard is compared with the best that there was.
        let most = had.values().map(Vec::len).max().unwrap_or(0);
        let had_copies = |shard| had.get(&shard).map_or(most, Vec::len) > 1;
        let mut shards = after.replicas_by_shard().into_iter();
        if let Some((shard, _)) = shards.find(|(shard, has)| has.len() == 1 && had_copies(*shard)) {
            return Some(Weakening::OneCopy(shard));
        }
        let [(was, _), (is, node)] =
            [before, after].map(|it| worst(it, &BTreeSet::new(), |member| &member.name));
        match (was, is) {
            (Loss::Nothing, Loss::Service(holds)) => Some(Weakening::ServiceAtRisk { node, holds }),
            (Loss::Nothing | Loss::Service(_), Loss::Data(holds)) => {
                Some(Weakening::DataAtRisk { node, holds })
            }
            _ => None,
        }
    }
}

fn worst(
    membership: &Membership,
    down: &BTreeSet<NodeId>,
    domain_of: fn(&Member) -> &str,
) -> (Loss, String) {
    let mut domains: BTreeMap<&str, BTreeSet<NodeId>> = BTreeMap::new();
    for (&id, member) in &membership.nodes {
        domains.entry(domain_of(member)).or_insert_with(|| down.clone()).insert(id);
    }
    let losses = domains.iter().map(|(&name, down)| (Loss::of(membership, down), name.to_owned()));
    losses.max().unwrap_or((Loss::Nothing, String::new()))
}

impl Loss {
    pub fn of(membership: &Membership, down: &BTreeSet<NodeId>) -> Loss {
        let (grid, up) = (&membership.grid, |node| !down.contains(&node));
        let mut hit_shards = down.iter().filter_map(|id| membership.nodes.get(id)?.shard);
        if let Some(shard) = hit_shards.find(|&shard| !membership.replicas_of(shard).any(up)) {
            return Loss::Data(format!("every replica of shard {shard}"));
        }
        if !grid.meets_every_write_quorum(up) {
            return Loss::Data("a whole write quorum of acceptors".into());
        }
        if !grid.is_write_quorum(up) {
            return Loss::Service("an acceptor of every write quorum".into());
        }
        match Role::VARIANTS.iter().find(|&&role| !membership.servers_with_role(role).any(up)) {
            Some(role) => Loss::Service(format!("every {role}")),
            None => Loss::Nothing,
        }
    }
}

impl fmt::Display for Tolerance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let zone = self.zone.as_ref().map(|zone| ("zone", zone));
        for (kind, (loss, name)) in
            [("node", &self.node), ("host", &self.host)].into_iter().chain(zone)
        {
            // Nodes that were given no zone may all be in one.
            let name = if name.is_empty() { "(none given)" } else { name };
            match loss {
                Loss::Nothing => writeln!(f, "It keeps serving when any one {kind} is lost."),
                Loss::Service(what) => {
                    writeln!(f, "It STOPS serving without {kind} {name}, which holds {what}.")
                }
                Loss::Data(what) => writeln!(
                    f,
                    "It STOPS serving without {kind} {name}, and may LOSE DATA with its disks: \
                     it holds {what}."
                ),
            }?;
        }
        Ok(())
    }
}
