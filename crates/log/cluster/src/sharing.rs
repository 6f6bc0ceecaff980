//! Which members share a process, where the configuration asks for that.

use gridlog_protocol::{Member, Membership, Role};

use crate::Config;
use crate::hosts::host_key;

impl Config {
    /// Divides the members with these `names` into processes. A process is known by its first member,
    /// which is its replica if it has one.
    pub fn processes(&self, membership: &Membership, names: &[String]) -> Vec<Vec<String>> {
        if !self.tuning.share_process {
            return names.iter().map(|name| vec![name.clone()]).collect();
        }
        let mut members =
            Vec::from_iter(membership.nodes.values().filter(|it| names.contains(&it.name)));
        members.sort_by_key(|it| (it.shard.is_none(), is_edge(it)));
        let has_one_shard = membership.replicas_by_shard().len() == 1;
        let mut processes = Vec::<Vec<&Member>>::new();
        for member in members {
            let fits =
                |all: &&mut Vec<&Member>| all.iter().all(|it| can_share(it, member, has_one_shard));
            match processes.iter_mut().find(fits) {
                Some(process) => process.push(member),
                None => processes.push(vec![member]),
            }
        }
        let names = |process: Vec<&Member>| process.iter().map(|it| it.name.clone()).collect();
        processes.into_iter().map(names).collect()
    }
}

/// Members that stand in for each other stay apart, except for batchers and unbatchers, of which a server
/// needs several. With several shards, a command that crashes the replicas of one must end nothing else,
/// and no client can then reach the process of the log.
fn can_share(one: &Member, other: &Member, has_one_shard: bool) -> bool {
    let is_server = |it: &Member| it.is_trusted() && !it.is_blank();
    let is_log = |it: &Member| it.shard.is_none() && !is_edge(it);
    let are_edges = is_edge(one) && is_edge(other);
    (host_key(one.host()), &one.zone) == (host_key(other.host()), &other.zone)
        && is_server(one)
        && is_server(other)
        && (are_edges || one.roles.is_disjoint(&other.roles))
        && (has_one_shard || are_edges || is_log(one) && is_log(other))
}

fn is_edge(member: &Member) -> bool {
    member.roles.iter().all(|role| matches!(role, Role::Batcher | Role::Unbatcher))
}
