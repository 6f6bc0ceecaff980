//! Which failures a membership survives.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use gridlog_protocol::{Member, Membership, NodeId, Role, ShardId};
use strum::VariantArray;

use crate::hosts::{host_key, split_address, zone_key};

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

/// Nodes that may fail together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Domain {
    Node,
    Host,
    Zone,
}

impl Domain {
    /// The zone of the nodes that were given none. They may all be in one.
    pub const UNNAMED_ZONE: &str = "(none given)";

    fn name(self, member: &Member) -> &str {
        match self {
            Domain::Node => &member.name,
            Domain::Host => split_address(&member.address).unwrap_or_default().0,
            Domain::Zone if member.zone.is_empty() => Domain::UNNAMED_ZONE,
            Domain::Zone => &member.zone,
        }
    }

    /// What all the members of this one's domain have in common, however they spell its name.
    pub(crate) fn key(self, member: &Member) -> String {
        match self {
            Domain::Node => member.name.clone(),
            Domain::Host => host_key(self.name(member)),
            Domain::Zone => zone_key(self.name(member)),
        }
    }

    /// The name and the members of each domain of this kind.
    pub fn members(self, membership: &Membership) -> BTreeMap<String, BTreeSet<NodeId>> {
        let mut domains = BTreeMap::new();
        for (&id, member) in &membership.nodes {
            let first = || (self.name(member).to_owned(), BTreeSet::new());
            domains.entry(self.key(member)).or_insert_with(first).1.insert(id);
        }
        domains.into_values().collect()
    }
}

/// Disks that may hold the only copies of an acknowledged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copies {
    Shard(ShardId),
    WriteQuorum,
}

impl Copies {
    /// Those that lie wholly on these nodes.
    fn among(membership: &Membership, nodes: &BTreeSet<NodeId>) -> Vec<Copies> {
        let is_among = |node| nodes.contains(&node);
        let shards: BTreeSet<_> = shards_of(membership, nodes).collect();
        let shards = shards.into_iter().filter(|&it| membership.replicas_of(it).all(is_among));
        let quorum = membership.grid.is_write_quorum(is_among).then_some(Copies::WriteQuorum);
        shards.map(Copies::Shard).chain(quorum).collect()
    }

    /// How many disks they are.
    pub fn count(self, membership: &Membership) -> usize {
        match self {
            Copies::Shard(shard) => membership.replicas_of(shard).count(),
            Copies::WriteQuorum => membership.grid.write_quorum,
        }
    }
}

/// A host or zone that holds every copy of some writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Concentration {
    pub domain: Domain,
    pub name: String,
    pub copies: Copies,
}

impl Concentration {
    pub fn all(membership: &Membership) -> Vec<Concentration> {
        let mut all = Vec::new();
        for domain in [Domain::Host, Domain::Zone] {
            for (name, nodes) in domain.members(membership) {
                let found = |copies| Concentration { domain, name: name.clone(), copies };
                all.extend(Copies::among(membership, &nodes).into_iter().map(found));
            }
        }
        all
    }

    /// One that `after` has, though those copies were spread in `before`. The copies of a new shard
    /// count as spread if those of any shard were.
    fn added(before: &Membership, after: &Membership) -> Option<Concentration> {
        let (had, shards) = (Concentration::all(before), before.shards());
        Concentration::all(after).into_iter().find(|new| {
            let was_spread =
                |copies| !had.iter().any(|old| (old.domain, old.copies) == (new.domain, copies));
            match new.copies {
                Copies::Shard(shard) if !shards.contains(&shard) => {
                    shards.iter().copied().map(Copies::Shard).any(was_spread)
                }
                copies => was_spread(copies),
            }
        })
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
        let worst = |domain| worst(membership, down, domain);
        let zoned = membership.nodes.values().any(|member| !member.zone.is_empty());
        Tolerance {
            node: worst(Domain::Node),
            host: worst(Domain::Host),
            zone: zoned.then(|| worst(Domain::Zone)),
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
    #[error("the cluster could lose data with {} {}, which would hold {}", .0.domain, .0.name, .0.copies)]
    Concentration(Concentration),
    #[error("writes would stop once the log is full without node {node}, which would hold {holds}")]
    TrimmingAtRisk { node: String, holds: String },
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
            [before, after].map(|it| worst(it, &BTreeSet::new(), Domain::Node));
        match (was, is, Concentration::added(before, after)) {
            (was, Loss::Data(holds), _) if !matches!(was, Loss::Data(_)) => {
                Some(Weakening::DataAtRisk { node, holds })
            }
            (.., Some(concentration)) => Some(Weakening::Concentration(concentration)),
            (Loss::Nothing | Loss::Trimming(_), Loss::Service(holds), _) => {
                Some(Weakening::ServiceAtRisk { node, holds })
            }
            (Loss::Nothing, Loss::Trimming(holds), _) => {
                Some(Weakening::TrimmingAtRisk { node, holds })
            }
            _ => None,
        }
    }
}

fn worst(membership: &Membership, down: &BTreeSet<NodeId>, domain: Domain) -> (Loss, String) {
    let domains = domain.members(membership).into_iter();
    let losses = domains.map(|(name, nodes)| (Loss::of(membership, &(&nodes | down)), name));
    losses.max().unwrap_or((Loss::Nothing, String::new()))
}

impl Loss {
    pub fn of(membership: &Membership, down: &BTreeSet<NodeId>) -> Loss {
        let (grid, up) = (&membership.grid, |node| !down.contains(&node));
        if let Some(copies) = Copies::among(membership, down).first() {
            return Loss::Data(copies.to_string());
        }
        if !grid.is_write_quorum(up) {
            return Loss::Service("an acceptor of every write quorum".into());
        }
        let is_gone = |&&role: &&Role| !membership.servers_with_role(role).any(up);
        if let Some(role) = Role::VARIANTS.iter().find(is_gone) {
            return Loss::Service(format!("every {role}"));
        }
        let is_short = |&shard: &ShardId| {
            !membership.saved_by_enough(&Vec::from_iter(membership.replicas_of(shard)), up)
        };
        match shards_of(membership, down).find(is_short) {
            Some(shard) => Loss::Trimming(format!(
                "one of the {} replicas of shard {shard} that trimming needs",
                membership.copies_to_trim(shard)
            )),
            None => Loss::Nothing,
        }
    }
}

fn shards_of(membership: &Membership, nodes: &BTreeSet<NodeId>) -> impl Iterator<Item = ShardId> {
    nodes.iter().filter_map(|id| membership.nodes.get(id)?.shard)
}

impl fmt::Display for Copies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Copies::Shard(shard) => write!(f, "every replica of shard {shard}"),
            Copies::WriteQuorum => write!(f, "a whole write quorum of acceptors"),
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
