//! Whether a change of membership, or the stop of some nodes, would stop a part that requests need.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gridlog_protocol::wire::status::Status;
use gridlog_protocol::{Member, Membership, NodeId, Role, ShardId};

use super::STALL;
use super::nodes::is_cut_from;
use super::redundancy::{is, is_at_work, is_voting};
use crate::admin::Survey;

/// A part of the cluster that requests cannot do without.
#[derive(Clone, Copy)]
enum Part {
    Acceptors,
    Role(Role),
    Shard(ShardId),
}

impl Part {
    fn all(of: &Membership) -> impl Iterator<Item = Part> {
        let roles = [Role::Batcher, Role::Unbatcher, Role::Leader, Role::Proxy].map(Part::Role);
        let shards = of.placement.shards().into_iter().map(Part::Shard);
        roles.into_iter().chain(shards).chain([Part::Acceptors])
    }

    /// Whether the members for which `counts` holds can do this part's work.
    fn is_staffed(self, of: &Membership, counts: impl Fn(NodeId, Role) -> bool) -> bool {
        let votes = |node| counts(node, Role::Acceptor);
        match self {
            Part::Acceptors => of.grid.is_write_quorum(votes) && of.grid.is_read_quorum(votes),
            Part::Role(role) => of.servers_with_role(role).any(|node| counts(node, role)),
            Part::Shard(shard) => of.replicas_of(shard).any(|node| counts(node, Role::Replica)),
        }
    }

    fn members(self, of: &Membership) -> Vec<NodeId> {
        match self {
            Part::Acceptors => of.grid.acceptors().collect(),
            Part::Role(role) => of.servers_with_role(role).collect(),
            Part::Shard(shard) => of.replicas_of(shard).collect(),
        }
    }

    fn name(self) -> String {
        match self {
            Part::Acceptors => "quorum of acceptors".into(),
            Part::Role(role) => role.to_string(),
            Part::Shard(shard) => format!("replica of shard {shard}"),
        }
    }
}

/// The part that is at work now, or at least running, and would not be under `next`. A node that is
/// cut off will work again when the cut heals, but not if it has been removed. A part is left out if
/// the leader will refuse the change anyway, since the leader's reason is the better one.
///
/// A node that is moved stops, unless `is_restarted` says that a launcher will start it again.
/// A fault takes seconds to show here, so a caller must also wait until nothing is [`untested`].
pub fn outage(
    survey: &Survey,
    next: &Membership,
    is_restarted: impl Fn(&Member) -> bool,
) -> Option<String> {
    let now = &*survey.membership;
    let is_up = |node| is(survey, node, |_| true);
    let stays = |node| stays(now, next, node, &is_restarted);
    let hears = |one, other| is(survey, one, |it| !is_cut_from(survey, it, other));
    let before = Network { of: now, is_up: &is_up, hears: &hears };
    let after = Network { of: next, is_up: &|node| is_up(node) && stays(node), hears: &hears };
    let works = |node, role| is_at_work(survey, node, role);
    let runs = |node, role| match role {
        Role::Replica => is(survey, node, |it| it.replica.as_ref().is_some_and(|it| it.serving)),
        _ => is_up(node),
    };
    let loses = |part: Part, counts: &dyn Fn(NodeId, Role) -> bool| {
        part.is_staffed(now, counts)
            && !part.is_staffed(next, |node, role| counts(node, role) && stays(node))
    };
    let loses_links = |part: Part| {
        (before.can_work(part, works) && !after.can_work(part, works))
            || (gains_partitions(part, now, next) && !after.can_work(part, runs))
    };
    // The leader knows whether nodes are up, and not whether they can work.
    let satisfies_leader = |node, role| match role {
        Role::Batcher | Role::Unbatcher => true,
        Role::Acceptor => runs(node, role) && !is_moved(now, next, node),
        _ => runs(node, role),
    };
    let stopped = |test: &dyn Fn(Part) -> bool| {
        Part::all(next).find(|&part| test(part) && part.is_staffed(next, satisfies_leader))
    };
    // The parts at both ends of a cut link stop. The one that loses a node is the one to name.
    let loses_a_node = |part: Part| part.members(now).into_iter().any(|node| !stays(node));
    stopped(&|part| loses(part, &works) || loses(part, &runs))
        .or_else(|| stopped(&|part| loses_a_node(part) && loses_links(part)))
        .or_else(|| stopped(&loses_links))
        .map(Part::name)
}

/// A part that would not be at work without the `stopped` nodes, whether or not it is now.
pub fn outage_without(survey: &Survey, stopped: &BTreeSet<NodeId>) -> Option<String> {
    let of = &*survey.membership;
    let is_up = |node| is(survey, node, |_| true) && !stopped.contains(&node);
    let hears = |one, other| is(survey, one, |it| !is_cut_from(survey, it, other));
    let after = Network { of, is_up: &is_up, hears: &hears };
    let works = |node, role| {
        is_at_work(survey, node, role) && (role != Role::Acceptor || is_voting(survey, node))
    };
    let fails = |&part: &Part| !after.can_work(part, works);
    // Other parts stop with the one that loses a node, which is the one to name.
    let loses_a_node = |part: &Part| part.members(of).iter().any(|node| stopped.contains(node));
    let failing = || Part::all(of).filter(fails);
    failing().find(loses_a_node).or_else(|| failing().next()).map(Part::name)
}

/// What a change may count on, and is known neither to work nor to have failed.
#[derive(Debug, Default, PartialEq)]
pub struct Untested {
    /// For each node, the peers that have not heard from it.
    pub links: BTreeMap<NodeId, Vec<NodeId>>,
    /// The acceptors that have finished no sync.
    pub disks: Vec<NodeId>,
}

/// What [`outage`] cannot yet judge, for a change that was asked for `age` before the survey began.
/// It is nothing once the links and disks that have worked since then are enough for `next`.
///
/// Otherwise the caller must [greet](crate::admin::greet) over the links, and look again. Each link
/// then carries a message or comes to count as cut, however slow it is.
pub fn untested(
    survey: &Survey,
    next: &Membership,
    age: Duration,
    is_restarted: impl Fn(&Member) -> bool,
) -> Option<Untested> {
    untested_among(survey, next, age, &|node| stays(&survey.membership, next, node, &is_restarted))
}

/// The same as [`untested`], for a stop of these nodes.
pub fn untested_without(
    survey: &Survey,
    stopped: &BTreeSet<NodeId>,
    age: Duration,
) -> Option<Untested> {
    untested_among(survey, &survey.membership, age, &|node| !stopped.contains(&node))
}

fn untested_among(
    survey: &Survey,
    next: &Membership,
    age: Duration,
    stays: &dyn Fn(NodeId) -> bool,
) -> Option<Untested> {
    let now = &*survey.membership;
    let is_fresh = |status: &Status, at_ms: Option<u64>| {
        // Both readings were rounded down.
        let ago = |at| Duration::from_millis(status.process.uptime_ms.saturating_sub(at) + 1);
        at_ms.is_some_and(|at| ago(at) < age)
    };
    let has_heard = |one, other| {
        is(survey, one, |it| is_fresh(it, it.process.heard_at_ms.get(&other).copied()))
    };
    let changes_quorums = now.grid != next.grid || !now.grid.acceptors().all(stays);
    // The leader tests the disk of a spare. An acceptor may be given no votes, so the wait for a sync
    // ends when a hung disk would have shown.
    let is_disk_untested = |node| {
        changes_quorums
            && age <= STALL * 2
            && now.grid.column_of(node).is_some()
            && is(survey, node, |it| !is_fresh(it, it.process.synced_at_ms))
    };
    let is_up = |node| is(survey, node, |_| true) && stays(node);
    let tested = Network { of: next, is_up: &is_up, hears: &has_heard };
    let works = |node, role| {
        is_at_work(survey, node, role) && !(role == Role::Acceptor && is_disk_untested(node))
    };
    let takes_nothing = now.grid == next.grid
        && now.placement.map == next.placement.map
        && now.nodes.iter().all(|(&id, member)| stays(id) || !member.is_trusted());
    if takes_nothing || Part::all(next).all(|part| tested.can_work(part, works)) {
        return None;
    }
    let is_known =
        |one, other| has_heard(one, other) || is(survey, one, |it| is_cut_from(survey, it, other));
    let mut untested = Untested::default();
    for (one, other) in tested.links() {
        // Only a node that has used a link notices its silence, so both ends must greet.
        if !is_known(one, other) || !is_known(other, one) {
            untested.links.entry(one).or_default().push(other);
        }
    }
    untested.disks.extend(next.grid.acceptors().filter(|&it| is_up(it) && is_disk_untested(it)));
    (untested != Untested::default()).then_some(untested)
}

fn is_moved(now: &Membership, next: &Membership, node: NodeId) -> bool {
    now.nodes[&node].address != next.nodes[&node].address
}

/// Whether the node is a member before and after the change, and goes on running.
fn stays(
    now: &Membership,
    next: &Membership,
    node: NodeId,
    is_restarted: impl Fn(&Member) -> bool,
) -> bool {
    let member = next.nodes.get(&node).filter(|_| now.nodes.contains_key(&node));
    member.is_some_and(|member| !is_moved(now, next, node) || is_restarted(member))
}

/// Whether the part is a shard that begins to serve some partitions.
fn gains_partitions(part: Part, now: &Membership, next: &Membership) -> bool {
    let is_finished = now.placement.map != next.placement.map;
    matches!(part, Part::Shard(it) if is_finished && now.placement.followers().contains(&it))
}

/// The nodes of a membership that run, and the links between them that count.
struct Network<'a> {
    of: &'a Membership,
    is_up: &'a dyn Fn(NodeId) -> bool,
    /// Whether the first node gets the messages of the second.
    hears: &'a dyn Fn(NodeId, NodeId) -> bool,
}

impl Network<'_> {
    /// Whether the members for which `counts` holds, and that have their links, can do the part's work.
    fn can_work(&self, part: Part, counts: impl Fn(NodeId, Role) -> bool) -> bool {
        part.is_staffed(self.of, |node, role| {
            (self.is_up)(node) && counts(node, role) && self.has_links(node, role)
        })
    }

    /// Whether the node has the links that it would need to do this role's work without its fellows.
    /// While they do that work, the node may have had no occasion to find out that it is cut off.
    fn has_links(&self, id: NodeId, role: Role) -> bool {
        let Network { of, is_up, hears } = *self;
        let is_linked = |peer| peer == id || (is_up(peer) && hears(id, peer) && hears(peer, id));
        // If they are all down, that is not this node's trouble.
        let reaches_any = |part: Part| {
            let mut peers = part.members(of);
            peers.retain(|&peer| is_up(peer));
            peers.is_empty() || peers.into_iter().any(is_linked)
        };
        let reaches = |role| reaches_any(Part::Role(role));
        let reaches_shards = || of.placement.shards().into_iter().map(Part::Shard).all(reaches_any);
        let reaches_readers =
            || of.grid.is_read_quorum(is_linked) || !of.grid.is_read_quorum(is_up);
        match role {
            Role::Batcher => reaches(Role::Proxy) && reaches_shards() && reaches_readers(),
            Role::Unbatcher => reaches_shards(),
            Role::Leader => reaches(Role::Proxy) && reaches_readers(),
            Role::Proxy => {
                reaches(Role::Leader)
                    && reaches(Role::Batcher)
                    && (of.grid.is_write_quorum(is_linked) || !of.grid.is_write_quorum(is_up))
            }
            Role::Acceptor => {
                reaches(Role::Proxy) && reaches(Role::Leader) && reaches(Role::Batcher)
            }
            Role::Replica => {
                reaches(Role::Batcher)
                    && reaches(Role::Unbatcher)
                    && (reaches(Role::Proxy) || (reaches(Role::Leader) && reaches_readers()))
            }
            Role::Sidecar => true,
        }
    }

    /// Every link between running nodes that [`Self::has_links`] may ask about, in both directions.
    fn links(&self) -> BTreeSet<(NodeId, NodeId)> {
        use Role::*;
        let ends: [(Role, &[Role]); 3] = [
            (Replica, &[Batcher, Unbatcher, Proxy, Leader, Acceptor]),
            (Acceptor, &[Batcher, Proxy, Leader]),
            (Proxy, &[Batcher, Leader]),
        ];
        let running = |role| {
            let is_seated = move |&it: &_| role != Acceptor || self.of.grid.column_of(it).is_some();
            self.of.servers_with_role(role).filter(is_seated).filter(|&it| (self.is_up)(it))
        };
        let mut links = BTreeSet::new();
        for (role, peers) in ends {
            for one in running(role) {
                let others = peers.iter().flat_map(|&it| running(it)).filter(|&it| it != one);
                links.extend(others.flat_map(|other| [(one, other), (other, one)]));
            }
        }
        links
    }
}
