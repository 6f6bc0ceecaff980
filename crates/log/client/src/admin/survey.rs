//! Every node's status at once.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt};
use gridlog_protocol::grid::Standing;
use gridlog_protocol::membership::zone_key;
use gridlog_protocol::wire::planner::PlannerStatus;
use gridlog_protocol::wire::status::{RevokedNames, Status};
use gridlog_protocol::{LogFormat, Member, Membership, NodeId, Slot};
use gridlog_transport::names::Names;
use gridlog_transport::tls::Revoked;

use super::{Error, membership, membership_at, memberships_at, node_status};
use crate::{ClusterWith, Routes};

/// Below the usual limit of 1,024 open files.
const NODES_AT_ONCE: usize = 512;
/// A node that has just given its status may still fail to give its membership.
const NODES_TO_TRY: usize = 4;

#[derive(Debug)]
pub struct Survey {
    /// The latest that any node knows of, or the last one known if none answers.
    pub membership: Arc<Membership>,
    pub nodes: BTreeMap<NodeId, NodeReport>,
    /// The names that the asker's own `ca.pem` revokes.
    pub revoked: RevokedNames,
    /// The removed nodes that it does not revoke, if the asker uses TLS.
    pub unrevoked: Vec<String>,
    /// The `seeds` in the asker's file at which no server of this membership listens, if it uses TLS.
    pub stray_seeds: Vec<String>,
    /// The first membership, as the asker's file has it.
    pub first: Option<Arc<Membership>>,
}

#[derive(Debug)]
pub struct NodeReport {
    pub member: Member,
    pub status: Result<Status, Error>,
}

/// Fails only if the caller may not ask, if its configuration does not match the nodes', if no node
/// answers and no membership was known before, or if the cluster works under a membership that could
/// not be fetched.
pub async fn status(cluster: &ClusterWith<impl Routes>) -> Result<Survey, Error> {
    status_beside(cluster, 0).await
}

/// The same, for a caller that has `open` connections already.
pub(super) async fn status_beside(
    cluster: &ClusterWith<impl Routes>,
    open: usize,
) -> Result<Survey, Error> {
    let at_once = NODES_AT_ONCE.saturating_sub(open).max(NODES_AT_ONCE / 4);
    let survey = status_in_turns(cluster, at_once).await?;
    if survey.is_outdated() { Err(Error::Outdated) } else { Ok(survey) }
}

/// The same, for a caller that can spare only `at_once` connections, and that only shows the result.
/// It gets an outdated survey in place of [`Error::Outdated`].
pub async fn status_in_turns(
    cluster: &ClusterWith<impl Routes>,
    at_once: usize,
) -> Result<Survey, Error> {
    let known = match cluster.directory().membership() {
        Some(known) => known,
        None => membership(cluster).await?,
    };
    let mut survey = Survey::take(cluster, known, at_once).await;
    let is_refused = |node: &NodeReport| {
        node.status.as_ref().is_err_and(|it| matches!(it, Error::Refused(_)) || it.is_removal())
    };
    if survey.up().next().is_none() && survey.nodes.values().any(is_refused) {
        return Err(Error::denied());
    }
    loop {
        // A failure here leaves the survey as the best that can be had.
        let servers = || survey.up().filter(|(_, member, _)| member.is_trusted());
        match servers().map(|(.., status)| status.epoch).max() {
            Some(latest) if latest <= survey.membership.epoch && survey.leader().is_some() => {
                return Ok(survey);
            }
            // The nodes that answer may have been left behind, and the cluster may serve without them.
            Some(latest) if latest <= survey.membership.epoch => {
                let is_member =
                    |seed: &String| survey.nodes.values().any(|it| it.member.address == *seed);
                let others = cluster.directory().seeds.iter().filter(|seed| !is_member(seed));
                let found = memberships_at(cluster, others.cloned().collect()).await;
                found.into_iter().for_each(|membership| cluster.directory().learn(membership));
            }
            Some(latest) => {
                let informed = servers().filter(|(.., status)| status.epoch == latest);
                let addresses: Vec<_> = informed.map(|(_, member, _)| &member.address).collect();
                for address in addresses.into_iter().take(NODES_TO_TRY) {
                    match membership_at(cluster, address).await {
                        Ok(()) => break,
                        Err(error) if error.is_mismatch() => return Err(error),
                        Err(_) => {}
                    }
                }
            }
            None => match membership(cluster).await {
                Err(error) if error.is_mismatch() => return Err(error),
                _ => {}
            },
        }
        match cluster.directory().membership() {
            Some(later) if later.epoch > survey.membership.epoch => {
                survey = Survey::take(cluster, later, at_once).await
            }
            _ => return Ok(survey),
        }
    }
}

/// Any node's key can answer at a seed's address. Without TLS there are no keys to fear.
async fn stray_seeds(cluster: &ClusterWith<impl Routes>, membership: &Membership) -> Vec<String> {
    let servers = || membership.nodes.values().filter(|it| it.is_trusted()).map(|it| &it.address);
    let listed = cluster.listed_seeds.iter().filter(|_| cluster.is_secured());
    let others: Vec<_> = listed.filter(|&seed| servers().all(|it| it != seed)).cloned().collect();
    if others.is_empty() {
        return Vec::new();
    }
    // A seed may be another name for a server.
    let present = resolve_all(servers().cloned().collect()).await.concat();
    let resolved = resolve_all(others.clone()).await;
    let is_stray = |found: &Vec<_>| !found.iter().any(|address| present.contains(address));
    others.into_iter().zip(resolved).filter(|(_, it)| is_stray(it)).map(|(seed, _)| seed).collect()
}

/// What each of these stands for. It is nothing if the name cannot be looked up.
async fn resolve_all(addresses: Vec<String>) -> Vec<Vec<SocketAddr>> {
    let resolve = async |it: String| Names::system().resolve(&it).await.unwrap_or_default();
    join_all(addresses.into_iter().map(resolve)).await
}

impl Survey {
    async fn take(
        cluster: &ClusterWith<impl Routes>,
        membership: Arc<Membership>,
        at_once: usize,
    ) -> Survey {
        let of = &*membership;
        let nodes = stream::iter(of.nodes.clone())
            .map(|(id, member)| async move {
                (id, NodeReport { member, status: node_status(cluster, of, id).await })
            })
            .buffer_unordered(at_once)
            .collect()
            .await;
        let revoked = cluster.revoked().map(Revoked::in_file).unwrap_or_default();
        let stray_seeds = stray_seeds(cluster, of).await;
        let is_unrevoked = |name: &String| cluster.revoked().is_some_and(|it| !it.contains(name));
        let unrevoked = of.removed_names().filter(is_unrevoked).collect();
        let first = cluster.listed_first.clone();
        Survey { membership, nodes, revoked, unrevoked, stray_seeds, first }
    }

    /// The nodes to which the asker's file gives another zone than the log does, each with that zone.
    ///
    /// Before format 5, an edit of the file was never logged. Nothing tells such an edit from a later
    /// `member move --zone`, so in a cluster of that age either zone may be the true one.
    pub fn zones_in_doubt(&self) -> Vec<(NodeId, &str)> {
        let listed =
            self.first.iter().filter(|it| it.format < LogFormat::V5).flat_map(|it| &it.nodes);
        let differing = listed.filter(|(id, in_file)| {
            self.membership.nodes.get(id).is_some_and(|logged| {
                logged.host() == in_file.host()
                    && !in_file.zone.is_empty()
                    && zone_key(&logged.zone) != zone_key(&in_file.zone)
            })
        });
        differing.map(|(&id, in_file)| (id, &*in_file.zone)).collect()
    }

    /// Whether a server leads or serves in a later epoch than this membership's. An idle node proves
    /// nothing, since its epoch may be one of an earlier log.
    fn is_outdated(&self) -> bool {
        self.up().any(|(_, member, status)| {
            let is_at_work = status.leader.as_ref().is_some_and(|it| it.leading)
                || status.replica.as_ref().is_some_and(|it| it.serving);
            member.is_trusted() && is_at_work && status.epoch > self.membership.epoch
        })
    }

    /// The nodes that answered.
    pub fn up(&self) -> impl Iterator<Item = (NodeId, &Member, &Status)> {
        self.nodes
            .iter()
            .filter_map(|(&id, node)| Some((id, &node.member, node.status.as_ref().ok()?)))
    }

    /// The active leader. One that has been deposed may not know yet, so the higher ballot wins.
    pub fn leader(&self) -> Option<NodeId> {
        let servers = self.up().filter(|(_, member, _)| member.is_trusted());
        let leaders = servers.filter_map(|(id, _, status)| Some((id, status.leader.as_ref()?)));
        let active = leaders.filter(|(_, leader)| leader.leading);
        active.max_by_key(|(_, leader)| leader.ballot).map(|(id, _)| id)
    }

    /// Whether the membership was the latest when the survey began.
    ///
    /// A leader that is cut off goes on saying that it leads, but another's election needs a promise
    /// from some acceptor of every write quorum. The leader's own change may have been chosen too, and
    /// the next grid may serve without these acceptors.
    pub fn is_leader_confirmed(&self) -> bool {
        let status_of = |node| self.nodes.get(&node)?.status.as_ref().ok();
        let leader = self.leader().and_then(status_of).and_then(|it| it.leader.as_ref());
        let follows = |node| {
            let status = status_of(node).filter(|it| it.epoch == self.membership.epoch);
            let acceptor = status.and_then(|it| it.acceptor.as_ref());
            acceptor.zip(leader).is_some_and(|(acceptor, leader)| {
                acceptor.standing == Standing::Voter && acceptor.promised == leader.ballot
            })
        };
        leader.is_some_and(|it| !it.is_change_undecided)
            && self.membership.grid.is_write_quorum(follows)
    }

    /// The last slot that the active leader knows to be committed.
    pub fn committed(&self) -> Option<Slot> {
        let status = self.nodes[&self.leader()?].status.as_ref().ok()?;
        Some(status.leader.as_ref()?.progress.committed)
    }

    /// The leader's planner. A node that has just been deposed may still have one too.
    pub fn planner(&self) -> Option<&PlannerStatus> {
        self.nodes[&self.leader()?].status.as_ref().ok()?.planner.as_ref()
    }

    pub fn leader_name(&self) -> Option<&str> {
        self.leader().map(|id| &*self.nodes[&id].member.name)
    }
}
