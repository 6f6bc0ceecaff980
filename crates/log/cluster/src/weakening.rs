//! The guard of the operator's commands: which losses a membership survives, and the next would not.
//!
//! Each risk is compared by itself, so one that the cluster already runs hides no other.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_protocol::membership::{Domain, Repair};
use gridlog_protocol::{Membership, NodeId, Role, ShardId};

use crate::tolerance::{Concentration, Copies, Harm, Loss, Risks};

/// A way in which a change of membership gives up redundancy, which the operator must confirm.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Weakening {
    #[error("shard {0} would be left with one copy of its data")]
    OneCopy(ShardId),
    #[error("shard {0} would keep only {1} copies of its data, and so tolerate fewer bad disks")]
    FewerCopies(ShardId, usize),
    #[error("the cluster would stop serving without node {node}, which would hold {holds}")]
    ServiceAtRisk { node: String, holds: String },
    #[error("the cluster could lose data with node {node}, which would hold {holds}")]
    DataAtRisk { node: String, holds: String },
    #[error("the cluster could lose data with {} {}, which would hold {}", .0.domain, .0.name, .0.copies)]
    Concentration(Concentration),
    #[error("writes would stop once the log is full without node {node}, which would hold {holds}")]
    TrimmingAtRisk { node: String, holds: String },
    #[error("{outcome} without {place}, which would hold {holds}")]
    PlaceAtRisk { outcome: &'static str, place: String, holds: String },
}

impl Weakening {
    /// The worst that `after` gives up of what `before` had, now or once its rebuilds have ended.
    pub fn between(before: &Membership, after: &Membership) -> Option<Weakening> {
        Weakening::at_once(before, after).or_else(|| {
            after.replacements().next()?;
            Weakening::at_once(&rebuilt(before), &rebuilt(after))
        })
    }

    fn at_once(before: &Membership, after: &Membership) -> Option<Weakening> {
        let (was, is) = (Risks::of(before), Risks::of(after));
        if let Some(shard) = left_with_one_copy(&was, &is) {
            return Some(Weakening::OneCopy(shard));
        }
        let of_a_node = new_harm_of_a_node(&was, &is).and_then(|(harm, id)| {
            let node = after.name_of(id).to_owned();
            match is.describe(harm, &[id].into()) {
                Loss::Data(holds) => Some(Weakening::DataAtRisk { node, holds }),
                Loss::Service(holds) => Some(Weakening::ServiceAtRisk { node, holds }),
                // Trimming waits for the first copy in a second place, which is no reason to refuse it.
                Loss::Trimming(_) if spreads_copies(&was, &is) => None,
                Loss::Trimming(holds) => Some(Weakening::TrimmingAtRisk { node, holds }),
                Loss::Nothing => None,
            }
        });
        if matches!(of_a_node, Some(Weakening::DataAtRisk { .. })) {
            return of_a_node;
        }
        let once_grown = || {
            let mut after = after.is_shrunk().then(|| after.clone())?;
            after.carry_unseated(before);
            let (before, after) = (grown(before)?, grown(&after)?);
            new_concentration(&Risks::of(&before), &Risks::of(&after))
        };
        new_concentration(&was, &is)
            .or_else(once_grown)
            .map(Weakening::Concentration)
            .or(of_a_node)
            .or_else(|| fewer_copies(&was, &is))
            .or_else(|| new_outage_of_a_place(&was, &is).filter(|_| !spreads_copies(&was, &is)))
    }
}

/// The membership without the replicas that have a successor, which the healer will remove.
fn rebuilt(membership: &Membership) -> Membership {
    let mut later = membership.clone();
    later.healing.successors.clear();
    for (old, _) in membership.replacements() {
        later.nodes.entry(old).and_modify(|it| {
            it.shard = None;
            it.roles.remove(&Role::Replica);
        });
    }
    later
}

/// A shrunk grid as the healer may make it again, with each unseated acceptor back in its column.
fn grown(membership: &Membership) -> Option<Membership> {
    let growth = Repair::Grow(membership.healing.unseated.clone());
    membership.is_shrunk().then(|| growth.after(membership))
}

/// The shards that `shard` is compared with: itself, or all the others if it is new.
fn models_of(shard: ShardId, was: &Risks) -> Vec<ShardId> {
    if was.rules.contains_key(&shard) { vec![shard] } else { was.rules.keys().copied().collect() }
}

fn left_with_one_copy(was: &Risks, is: &Risks) -> Option<ShardId> {
    let had_more = |shard| models_of(shard, was).iter().any(|it| was.rules[it].replicas.len() > 1);
    let single = is.rules.iter().filter(|(_, rule)| rule.replicas.len() == 1);
    single.map(|(&shard, _)| shard).find(|&shard| had_more(shard))
}

/// A shard that would lack the replicas for copies that it has now, and that trimming still asks for.
fn fewer_copies(was: &Risks, is: &Risks) -> Option<Weakening> {
    is.rules.iter().find_map(|(&shard, rule)| {
        let asked = was.rules.get(&shard)?.copies.min(is.membership.most_copies_to_trim());
        (rule.copies < asked).then_some(Weakening::FewerCopies(shard, rule.copies))
    })
}

/// The copies that `copies` are compared with. A new shard or column must match the best there was.
fn counterparts(copies: Copies, was: &Risks) -> Vec<Copies> {
    let columns = was.membership.grid.columns.len();
    match copies {
        Copies::Shard(shard) => models_of(shard, was).into_iter().map(Copies::Shard).collect(),
        Copies::WriteQuorum(column) if column < columns => vec![copies],
        Copies::WriteQuorum(_) => (0..columns).map(Copies::WriteQuorum).collect(),
    }
}

/// The worst harm that the loss of one node can do, and that of none could before.
fn new_harm_of_a_node(was: &Risks, is: &Risks) -> Option<(Harm, NodeId)> {
    let [had, has] = [was, is].map(|risks| {
        let of_node = |&id| risks.harms(&[id].into()).into_iter().map(move |harm| (harm, id));
        BTreeMap::from_iter(risks.membership.nodes.keys().flat_map(of_node))
    });
    has.into_iter().find(|&(harm, _)| is_new(harm, was, |it| !had.contains_key(&it)))
}

/// Whether the membership before `was_safe` from this harm, or from its counterpart.
fn is_new(harm: Harm, was: &Risks, was_safe: impl Fn(Harm) -> bool) -> bool {
    match harm {
        Harm::Data(copies) => counterparts(copies, was).into_iter().map(Harm::Data).any(was_safe),
        Harm::NoTrimming(it) => models_of(it, was).into_iter().map(Harm::NoTrimming).any(was_safe),
        Harm::NoQuorum | Harm::NoRole(_) => was_safe(harm),
    }
}

/// An outage that the loss of one host can cause, and that of none could before. Likewise for zones.
fn new_outage_of_a_place(was: &Risks, is: &Risks) -> Option<Weakening> {
    [Domain::Host, Domain::Zone].into_iter().find_map(|domain| {
        // The nodes without a zone were in every zone already, even one that is named only now.
        let unzoned = (domain == Domain::Zone).then(|| was.sets.unzoned());
        let before = was.sets.of_kind(domain).map(|set| &set.nodes).chain(unzoned);
        let had = BTreeSet::from_iter(before.flat_map(|nodes| was.harms(nodes)));
        let has = is
            .sets
            .of_kind(domain)
            .flat_map(|set| is.harms(&set.nodes).into_iter().map(move |it| (it, set)));
        let mut new = has.filter(|&(harm, _)| is_new(harm, was, |it| !had.contains(&it)));
        new.find_map(|(harm, set)| {
            let (outcome, holds) = match is.describe(harm, &set.nodes) {
                Loss::Service(holds) => ("the cluster would stop serving", holds),
                Loss::Trimming(holds) => ("writes would stop once the log is full", holds),
                // Copies of data are compared place by place.
                _ => return None,
            };
            Some(Weakening::PlaceAtRisk { outcome, place: format!("{domain} {}", set.name), holds })
        })
    })
}

/// How many hosts, or zones, hold all of `copies`.
fn places(all: &[Concentration], domain: Domain, copies: Copies) -> usize {
    all.iter().filter(|it| (it.domain, it.copies) == (domain, copies)).count()
}

/// Copies that more hosts or zones hold in full than before. So they may move from one to another.
fn new_concentration(was: &Risks, is: &Risks) -> Option<Concentration> {
    let (had, has) = (was.concentrations(), is.concentrations());
    // These were in every zone already, even one that is named only now.
    let unzoned = BTreeSet::from_iter(was.copies_among(was.sets.unzoned()).map(|(it, _)| it));
    let is_new = |&&Concentration { domain, copies, .. }: &&Concentration| {
        counterparts(copies, was).into_iter().any(|old| {
            let was_anywhere = domain == Domain::Zone && unzoned.contains(&old);
            !was_anywhere && places(&has, domain, copies) > places(&had, domain, old)
        })
    };
    has.iter().find(is_new).cloned()
}

fn spreads_copies(was: &Risks, is: &Risks) -> bool {
    let (had, has) = (was.concentrations(), is.concentrations());
    let counts = |risks: &Risks| {
        (
            risks.membership.most_copies_to_trim(),
            risks.membership.grid.columns.len(),
            risks.rules.len(),
        )
    };
    counts(was) == counts(is)
        && had
            .iter()
            .any(|it| places(&has, it.domain, it.copies) < places(&had, it.domain, it.copies))
}
