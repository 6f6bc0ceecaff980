//! Whether a change of membership would stop a part that requests need.

use gridlog_protocol::{Member, Membership, NodeId, Role, ShardId};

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

/// The part that is at work now, and would not be under `next`. It is left out if the leader will
/// refuse the change anyway, since the leader's reason is the better one.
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
    let will_work =
        |node, role| works(node, role) && (!is_moved(node) || is_restarted(&next.nodes[&node]));
    // The leader knows whether nodes are up, and not whether they can work.
    let satisfies_leader = |node, role| match role {
        Role::Batcher | Role::Unbatcher => true,
        Role::Acceptor => is(survey, node, |_| true) && !is_moved(node),
        Role::Replica => is(survey, node, |it| it.replica.as_ref().is_some_and(|it| it.serving)),
        _ => is(survey, node, |_| true),
    };
    let roles = [Role::Batcher, Role::Unbatcher, Role::Leader, Role::Proxy].map(Part::Role);
    let shards = next.placement.shards().into_iter().map(Part::Shard);
    let stopped = roles.into_iter().chain(shards).chain([Part::Acceptors]).find(|part| {
        part.is_staffed(now, works)
            && !part.is_staffed(next, will_work)
            && part.is_staffed(next, satisfies_leader)
    });
    stopped.map(Part::name)
}
