//! Whether each part that requests need is at work, and would survive one more failure.

use gridlog_protocol::grid::Standing;
use gridlog_protocol::wire::status::{AcceptorStatus, Status};
use gridlog_protocol::{Grid, NodeId, Role};

use super::nodes::{disk_delay, is_cut_from, is_left_behind};
use super::{Finding, Kind, STALL, placing, some_of};
use crate::admin::Survey;

pub fn findings(survey: &Survey) -> impl Iterator<Item = Finding> {
    let roles = [
        (Role::Leader, "the leaders"),
        (Role::Proxy, "the proxy leaders"),
        (Role::Batcher, "the batchers"),
        (Role::Unbatcher, "the unbatchers"),
    ];
    let roles = roles.into_iter().filter_map(|(role, subject)| stateless(survey, role, subject));
    roles
        .chain(acceptors(survey))
        .chain(disks_in_doubt(survey))
        .chain(shards(survey))
        .chain(placing::findings(&survey.membership))
        .chain(placing::unlogged_zones(survey))
}

/// Whether the node has answered, and passes `test`.
pub fn is(survey: &Survey, node: NodeId, test: impl Fn(&Status) -> bool) -> bool {
    survey.nodes.get(&node).is_some_and(|report| report.status.as_ref().is_ok_and(test))
}

pub fn is_saving(status: &Status) -> bool {
    disk_delay(status) <= STALL
}

/// Whether the node does the work of this role, as far as the reports show. An acceptor's standing
/// is left out, since a spare has none.
pub fn is_at_work(survey: &Survey, node: NodeId, role: Role) -> bool {
    is(survey, node, |status| match role {
        Role::Batcher => !status.is_cut_off && reaches_acceptors(survey, node, status),
        Role::Unbatcher => !status.is_cut_off,
        Role::Acceptor => {
            is_saving(status) && status.acceptor.as_ref().is_some_and(|it| !it.is_disk_full)
        }
        Role::Replica => {
            status.replica.as_ref().is_some_and(|it| it.serving)
                && is_in_touch(survey, node, status)
        }
        _ => true,
    })
}

/// A batcher finds out that it can serve no read only once a client has sent it one. If too many
/// acceptors are down, that is not the asker's trouble.
fn reaches_acceptors(survey: &Survey, id: NodeId, asker: &Status) -> bool {
    let grid = &survey.membership.grid;
    let is_linked = |node| {
        is(survey, node, |it| !is_cut_from(survey, it, id)) && !is_cut_from(survey, asker, node)
    };
    grid.is_read_quorum(is_linked) || !grid.is_read_quorum(|node| is(survey, node, |_| true))
}

/// A role of which any one node can do all the work. A layout that has only one has lost nothing.
fn stateless(survey: &Survey, role: Role, subject: &str) -> Option<Finding> {
    let is_excused = lacks_peers(survey);
    let works = |&node: &NodeId| is(survey, node, |_| is_excused) || is_at_work(survey, node, role);
    let members = || survey.membership.servers_with_role(role);
    let (kind, detail) = match (members().filter(works).count(), members().count()) {
        _ if role == Role::Leader && survey.leader().is_none() => {
            (Kind::NoLeader, "none leads, so no write succeeds".into())
        }
        (0, 1..) => (Kind::RoleDown, "none is up and in touch with the rest".into()),
        (1, all @ 2..) => (Kind::RedundancyLost, format!("only 1 of {all} is at work")),
        _ => return None,
    };
    Some(Finding::new(kind, subject, detail))
}

/// Whether the batchers have nobody to work with. They then say that they are cut off, though the
/// fault is not theirs.
fn lacks_peers(survey: &Survey) -> bool {
    let membership = &*survey.membership;
    let serves =
        |(.., status): (_, _, &Status)| status.replica.as_ref().is_some_and(|it| it.serving);
    !survey.up().any(serves)
        || !membership.servers_with_role(Role::Proxy).any(|node| is(survey, node, |_| true))
        || !membership.grid.is_read_quorum(|node| is_voting(survey, node))
}

fn acceptor(survey: &Survey, node: NodeId) -> Option<&AcceptorStatus> {
    survey.nodes.get(&node)?.status.as_ref().ok()?.acceptor.as_ref()
}

/// A voter that the leader has not reached counts in no quorum of its ballot.
pub fn is_voting(survey: &Survey, node: NodeId) -> bool {
    let leader = survey.leader().and_then(|node| survey.nodes[&node].status.as_ref().ok());
    let ballot = leader.and_then(|it| it.leader.as_ref()).map(|it| it.ballot).unwrap_or_default();
    acceptor(survey, node).is_some_and(|it| it.standing == Standing::Voter && it.promised >= ballot)
}

/// The acceptors that have restarted, if an election lacks nothing but trust in their disks.
///
/// One that has been vouched for is still in doubt, since only the leader knows whether that word
/// counts. If it does, the acceptor soon votes.
fn disks_in_doubt(survey: &Survey) -> Vec<Finding> {
    let grid = &survey.membership.grid;
    let standing = |node| Some(acceptor(survey, node)?.standing);
    let is_in_doubt = |node| standing(node).is_some_and(Standing::relies_on_disk);
    let could_elect = |doubted| {
        grid.is_election_quorum(
            |node| if is_in_doubt(node) { Some(doubted) } else { standing(node) },
        )
    };
    if could_elect(Standing::Restarted) || !could_elect(Standing::Vouched) {
        return Vec::new();
    }
    let name = |node| survey.membership.name_of(node);
    let absent = Vec::from_iter(grid.acceptors().filter(|&it| standing(it).is_none()).map(name));
    let detail =
        format!("restarted and may have an old disk, so elections wait for {}", some_of(&absent));
    let doubted = grid.acceptors().filter(|&node| is_in_doubt(node));
    doubted.map(|node| Finding::new(Kind::DiskInDoubt, name(node), &detail)).collect()
}

fn acceptors(survey: &Survey) -> Option<Finding> {
    let grid = &survey.membership.grid;
    let acceptor = |node| acceptor(survey, node);
    let reads = |node| is_voting(survey, node);
    let has_room = |node| acceptor(node).is_some_and(|it| !it.is_disk_full);
    let writes = |node| reads(node) && is_at_work(survey, node, Role::Acceptor);
    let as_laid_out = failures_to_stop(grid, |_| true, |_| true);
    // A write waits for the sync before it and then for its own, and neither need have stalled.
    let is_only_slow = |node| acceptor(node).is_some_and(|it| it.disk_delay <= STALL * 2);
    let writes_late = |node| reads(node) && has_room(node) && is_only_slow(node);
    let (kind, consequence) = match failures_to_stop(grid, reads, writes) {
        0 if failures_to_stop(grid, reads, writes_late) > 0 => {
            (Kind::RedundancyLost, "unless writes wait for a slow disk")
        }
        0 if grid.is_read_quorum(reads) => (Kind::NoQuorum, "which is no write quorum"),
        0 if grid.is_write_quorum(writes) => (Kind::NoQuorum, "which is no read quorum"),
        0 => (Kind::NoQuorum, "which is no quorum for reads or writes"),
        1 if as_laid_out > 1 => (Kind::RedundancyLost, "so one more failure can stop requests"),
        _ => return None,
    };
    let (voting, all) =
        (grid.acceptors().filter(|&it| writes(it)).count(), grid.acceptors().count());
    Some(Finding::new(kind, "the acceptors", format!("{voting} of {all} can vote, {consequence}")))
}

/// The fewest acceptors whose loss would leave no read quorum, or no write quorum. Reads stop when
/// any column is short, and both stop when all columns lack a write quorum.
fn failures_to_stop(
    grid: &Grid,
    reads: impl Fn(NodeId) -> bool,
    writes: impl Fn(NodeId) -> bool,
) -> usize {
    let to_break = |column: &[NodeId], works: &dyn Fn(NodeId) -> bool, quorum: usize| {
        (column.iter().filter(|&&node| works(node)).count() + 1).saturating_sub(quorum)
    };
    let for_writes = grid.columns.iter().map(|it| to_break(it, &writes, grid.write_quorum)).sum();
    let for_reads = grid.columns.iter().map(|it| to_break(it, &reads, grid.read_quorum()));
    for_reads.fold(for_writes, usize::min)
}

/// One copy of data is a trouble even if the layout never had more. An empty shard needs no copy.
fn shards(survey: &Survey) -> impl Iterator<Item = Finding> {
    let in_use = survey.membership.placement.shards();
    let all = survey.membership.copy_rules().into_iter();
    all.filter(move |(shard, _)| in_use.contains(shard)).filter_map(move |(shard, rule)| {
        let serves = |id| is(survey, id, |it| it.replica.as_ref().is_some_and(|it| it.serving));
        let works = |id| is_at_work(survey, id, Role::Replica);
        let saves = |id| works(id) && is(survey, id, is_saving);
        let count = |test: &dyn Fn(_) -> bool| rule.replicas.iter().filter(|&&it| test(it)).count();
        let (saving, is_trimmed) = (count(&saves), rule.saved_by_enough(saves));
        let too_few = match rule.lacks_copy_outside(saves) {
            Some(place) => format!("no replica outside {place} is saving"),
            None => "too few replicas are saving".into(),
        };
        let (kind, detail) = match (count(&serves), count(&works), saving) {
            (0, ..) => (Kind::ShardDown, "no replica is serving"),
            (_, 0, _) => (Kind::ShardDown, "its replicas are cut off from the log or the clients"),
            (_, 1, _) => (Kind::RedundancyLost, "only one replica is serving"),
            (.., 0) => (Kind::RedundancyLost, "no replica is saving"),
            (.., 1) => (Kind::RedundancyLost, "only one replica is saving"),
            _ if !is_trimmed => (Kind::RedundancyLost, &*too_few),
            _ => return None,
        };
        let consequence = match is_trimmed {
            true => "",
            false => ", so the log is not trimmed, and writes stop once it is full",
        };
        let consequence = if kind == Kind::ShardDown { "" } else { consequence };
        Some(Finding::new(kind, format!("shard {shard}"), format!("{detail}{consequence}")))
    })
}

/// Whether the log reaches this replica, some batcher can use it, and its answers reach some unbatcher.
/// If a whole role is down, that is not the replica's trouble.
fn is_in_touch(survey: &Survey, id: NodeId, replica: &Status) -> bool {
    let has_link = |role, is_cut: &dyn Fn(NodeId, &Status) -> bool| {
        let members = survey.membership.servers_with_role(role);
        let mut up = members.filter(|&node| is(survey, node, |_| true)).peekable();
        up.peek().is_none() || up.any(|node| is(survey, node, |status| !is_cut(node, status)))
    };
    let is_unheard = |_, peer: &Status| is_cut_from(survey, peer, id);
    let is_cut = |node, peer: &Status| is_unheard(node, peer) || is_cut_from(survey, replica, node);
    // Without the proxy leaders it gets no slots while it is idle, but fetches those that requests need.
    let is_deaf = |node, _: &Status| is_cut_from(survey, replica, node);
    let fetches_slots = !has_link(Role::Proxy, &is_deaf)
        && has_link(Role::Leader, &is_cut)
        && reaches_acceptors(survey, id, replica);
    replica.replica.as_ref().is_some_and(|it| fetches_slots || !is_left_behind(survey, it))
        && has_link(Role::Batcher, &is_cut)
        && has_link(Role::Unbatcher, &is_unheard)
}
