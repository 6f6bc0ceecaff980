//! Which failures a membership survives.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use gridlog_protocol::{Member, Membership, NodeId, Role};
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
        let zoned = membership.nodes.values().any(|member| !member.zone.is_empty());
        Tolerance {
            node: worst(membership, |member| &member.name),
            host: worst(membership, |member| split_address(&member.address).unwrap_or_default().0),
            zone: zoned.then(|| worst(membership, |member| &member.zone)),
        }
    }
}

fn worst(membership: &Membership, domain_of: fn(&Member) -> &str) -> (Loss, String) {
    let mut domains: BTreeMap<&str, BTreeSet<NodeId>> = BTreeMap::new();
    for (&id, member) in &membership.nodes {
        domains.entry(domain_of(member)).or_default().insert(id);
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
        if !grid.is_read_quorum(up) {
            return Loss::Data("a whole write quorum of acceptors".into());
        }
        if !grid.is_write_quorum(up) {
            return Loss::Service("an acceptor of every write quorum".into());
        }
        match Role::VARIANTS.iter().find(|&&role| !membership.with_role(role).any(up)) {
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
