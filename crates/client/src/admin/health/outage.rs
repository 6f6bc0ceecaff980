//! Whether a change of membership would stop a part that requests need.

use gridlog_protocol::{Member, Membership, NodeId, Role, ShardId};

use super::nodes::is_cut_from;
use super::redundancy::{is, is_at_work};
use crate::admin::Survey;

/// A part of the cluster that requests cannot do without.
#[derive(Clone, Copy)]
enum Part {
    Acceptors,
    Role(Role),
    Shard(ShardId),
}

impl Part {
    /// Whether the members for which `counts` holds can do this part's work.
    fn is_staffed(self, of: &Membership, counts: impl Fn(NodeId, Role) -> bool) -> bool {
        let votes = |node| counts(node, Role::Acceptor);
        match self {
            Part::Acceptors => of.grid.is_write_quorum(votes) && of.grid.is_read_quorum(votes),
            Part::Role(role) => of.servers_with_role(role).any(|node| counts(node, role)),
            Part::Shard(shard) => of.replicas_of(shard).any(|node| counts(node, Role::Replica)),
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
pub fn outage(
    survey: &Survey,
    next: &Membership,
    is_restarted: impl Fn(&Member) -> bool,
) -> Option<String> {
    let now = &*survey.membership;
    let is_moved = |node| now.nodes[&node].address != next.nodes[&node].address;
    let works = |node, role| is_at_work(survey, node, role);
    let works_alone = |node, role| works(node, role) && has_links(survey, node, role);
    let runs = |node, role| match role {
        Role::Replica => is(survey, node, |it| it.replica.as_ref().is_some_and(|it| it.serving)),
        _ => is(survey, node, |_| true),
    };
    let loses = |part: Part, counts: &dyn Fn(NodeId, Role) -> bool| {
        let stays = |node| !is_moved(node) || is_restarted(&next.nodes[&node]);
        part.is_staffed(now, counts)
            && !part.is_staffed(next, |node, role| counts(node, role) && stays(node))
    };
    // The leader knows whether nodes are up, and not whether they can work.
    let satisfies_leader = |node, role| match role {
        Role::Batcher | Role::Unbatcher => true,
        Role::Acceptor => runs(node, role) && !is_moved(node),
        _ => runs(node, role),
    };
    let roles = [Role::Batcher, Role::Unbatcher, Role::Leader, Role::Proxy].map(Part::Role);
    let shards = next.placement.shards().into_iter().map(Part::Shard);
    let stopped = roles.into_iter().chain(shards).chain([Part::Acceptors]).find(|&part| {
        (loses(part, &works_alone) || loses(part, &works) || loses(part, &runs))
            && part.is_staffed(next, satisfies_leader)
    });
    stopped.map(Part::name)
}

/// Whether the node has the links that it would need to do this role's work without its fellows.
/// While they do that work, the node may have had no occasion to find out that it is cut off.
fn has_links(survey: &Survey, id: NodeId, role: Role) -> bool {
    let membership = &*survey.membership;
    let hears = |one, other| is(survey, one, |it| !is_cut_from(survey, it, other));
    let is_linked = |peer| hears(id, peer) && hears(peer, id);
    // If they are all down, that is not this node's trouble.
    let reaches_any = |mut peers: Vec<NodeId>| {
        peers.retain(|&peer| is(survey, peer, |_| true));
        peers.is_empty() || peers.into_iter().any(is_linked)
    };
    let reaches = |role| reaches_any(membership.servers_with_role(role).collect());
    let reaches_shards = || {
        let mut shards = membership.placement.shards().into_iter();
        shards.all(|shard| reaches_any(membership.replicas_of(shard).collect()))
    };
    match role {
        Role::Batcher => reaches(Role::Proxy) && reaches_shards(),
        Role::Unbatcher => reaches_shards(),
        Role::Leader => reaches(Role::Proxy) && membership.grid.is_read_quorum(is_linked),
        Role::Proxy => {
            reaches(Role::Leader)
                && reaches(Role::Batcher)
                && membership.grid.is_write_quorum(is_linked)
        }
        Role::Acceptor => reaches(Role::Proxy) && reaches(Role::Leader) && reaches(Role::Batcher),
        _ => true,
    }
}
