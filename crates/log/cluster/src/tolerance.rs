//! Which failures a membership survives.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use gridlog_protocol::membership::{CopyRule, Domain, FaultSet, FaultSets};
use gridlog_protocol::{Membership, NodeId, Role, ShardId};
use strum::VariantArray;

/// What it costs to lose some nodes for good, mildest first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    Nothing,
    /// Requests are served, but writes stop once the log is full, since this keeps it from being trimmed.
    Trimming(String),
    /// Requests wait until the nodes are back or replaced, because of this.
    Service(String),
    /// Acknowledged writes may be on no other disk.
    Data(String),
}

/// Disks that may hold the only copies of an acknowledged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Copies {
    Shard(ShardId),
    /// A write quorum of this column.
    WriteQuorum(usize),
}

/// One thing that goes wrong when some nodes are lost, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Harm {
    Data(Copies),
    NoQuorum,
    NoRole(Role),
    NoTrimming(ShardId),
}

/// A host or zone that holds every copy of some writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Concentration {
    pub domain: Domain,
    pub name: String,
    pub copies: Copies,
    /// The nodes there that have those copies.
    pub holders: Vec<NodeId>,
}

impl Concentration {
    pub fn all(membership: &Membership) -> Vec<Concentration> {
        Risks::of(membership).concentrations()
    }
}

/// Says what the loss of any nodes does to one membership.
pub(crate) struct Risks<'a> {
    pub membership: &'a Membership,
    pub sets: FaultSets,
    pub rules: BTreeMap<ShardId, CopyRule>,
}

impl<'a> Risks<'a> {
    pub fn of(membership: &'a Membership) -> Risks<'a> {
        Risks { membership, sets: membership.fault_sets(), rules: membership.copy_rules() }
    }

    /// All that goes wrong without the nodes that are `down`, worst first.
    pub fn harms(&self, down: &BTreeSet<NodeId>) -> Vec<Harm> {
        let (membership, up) = (self.membership, |node| !down.contains(&node));
        let mut all = Vec::from_iter(self.copies_among(down).map(|(it, _)| Harm::Data(it)));
        all.extend((!membership.grid.is_write_quorum(up)).then_some(Harm::NoQuorum));
        let is_gone = |&role: &Role| !membership.servers_with_role(role).any(up);
        all.extend(Role::VARIANTS.iter().copied().filter(is_gone).map(Harm::NoRole));
        let is_short = |shard: &ShardId| !self.rules[shard].saved_by_enough(up);
        all.extend(self.shards_of(down).into_iter().filter(is_short).map(Harm::NoTrimming));
        all
    }

    pub fn describe(&self, harm: Harm, down: &BTreeSet<NodeId>) -> Loss {
        match harm {
            Harm::Data(copies) => Loss::Data(copies.to_string()),
            Harm::NoQuorum => Loss::Service("an acceptor of every write quorum".into()),
            Harm::NoRole(role) => Loss::Service(format!("every {role}")),
            Harm::NoTrimming(shard) => {
                let rule = &self.rules[&shard];
                Loss::Trimming(match rule.lacks_copy_outside(|node| !down.contains(&node)) {
                    Some(place) => format!("every replica of shard {shard} outside {place}"),
                    None => format!(
                        "one of the {} replicas of shard {shard} that trimming needs",
                        rule.copies
                    ),
                })
            }
        }
    }

    pub fn concentrations(&self) -> Vec<Concentration> {
        let mut all = Vec::new();
        for FaultSet { domain, name, nodes } in self.sets.iter() {
            let found = |(copies, holders)| Concentration {
                domain: *domain,
                name: name.clone(),
                copies,
                holders,
            };
            all.extend(self.copies_among(nodes).map(found));
        }
        all
    }

    /// The copies that lie wholly on these nodes, each with the nodes that hold it.
    pub fn copies_among(
        &self,
        nodes: &BTreeSet<NodeId>,
    ) -> impl Iterator<Item = (Copies, Vec<NodeId>)> {
        let grid = &self.membership.grid;
        let shards = self.shards_of(nodes).into_iter().map(|shard| {
            let replicas = &self.rules[&shard].replicas;
            (Copies::Shard(shard), replicas, replicas.len())
        });
        let columns = grid.columns.iter().enumerate();
        let columns =
            columns.map(|(index, it)| (Copies::WriteQuorum(index), it, grid.write_quorum));
        shards.chain(columns).filter_map(|(copies, group, enough)| {
            let holders = Vec::from_iter(group.iter().copied().filter(|it| nodes.contains(it)));
            (holders.len() >= enough).then_some((copies, holders))
        })
    }

    fn shards_of(&self, nodes: &BTreeSet<NodeId>) -> BTreeSet<ShardId> {
        nodes.iter().filter_map(|id| self.membership.nodes.get(id)?.shard).collect()
    }

    fn loss(&self, down: &BTreeSet<NodeId>) -> Loss {
        self.harms(down).first().map_or(Loss::Nothing, |&harm| self.describe(harm, down))
    }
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
        let risks = Risks::of(membership);
        let loss = |nodes: &BTreeSet<_>, name: &String| (risks.loss(&(nodes | down)), name.clone());
        let worst = |domain| risks.sets.of_kind(domain).map(|it| loss(&it.nodes, &it.name)).max();
        let nodes = membership.nodes.iter().map(|(&id, it)| loss(&[id].into(), &it.name));
        let nothing = || (Loss::Nothing, String::new());
        Tolerance {
            node: nodes.max().unwrap_or_else(nothing),
            host: worst(Domain::Host).unwrap_or_else(nothing),
            zone: worst(Domain::Zone),
        }
    }
}

impl Loss {
    pub fn of(membership: &Membership, down: &BTreeSet<NodeId>) -> Loss {
        Risks::of(membership).loss(down)
    }
}

/// Says how many disks may be lost or damaged with no loss of data.
pub fn bad_disks(membership: &Membership) -> String {
    let copies = membership.placement.shards().into_iter().map(|it| membership.copies_to_trim(it));
    format!(
        "Bad disks tolerated: {} in each column of acceptors, and {} in each shard.",
        membership.grid.write_quorum.saturating_sub(1),
        copies.min().unwrap_or(0).saturating_sub(1)
    )
}

impl fmt::Display for Copies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Copies::Shard(shard) => write!(f, "every replica of shard {shard}"),
            Copies::WriteQuorum(_) => write!(f, "a whole write quorum of acceptors"),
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
                Loss::Trimming(what) => writeln!(
                    f,
                    "It STOPS taking writes once its log is full without {kind} {name}, which holds \
                     {what}."
                ),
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
