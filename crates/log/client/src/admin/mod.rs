//! Questions and orders for single nodes, and what operators' tools make of them.

mod aliases;
mod audit_trail;
pub mod health;
mod line;
mod slow_hosts;
mod survey;
mod verify;

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use gridlog_protocol::wire::frontend::{Admin, Request, Response};
use gridlog_protocol::wire::load::Sample;
use gridlog_protocol::wire::status::Status;
use gridlog_protocol::{
    BackupPlaces, Draft, LogFormat, Membership, NodeId, PartitionId, Route, Tag,
};
use gridlog_transport::handshake::{Rejection, WireError};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep_until};

pub use self::aliases::is_machine_of;
pub use self::audit_trail::{audit_trails, record_backup};
use self::line::Line;
pub use self::line::ReplicaReader;
pub use self::slow_hosts::SlowHost;
pub use self::survey::{NodeReport, Survey, status, status_in_turns};
pub use self::verify::{Comparison, ShardVerdict, Verdict, verify};
use crate::core::Directory;
use crate::{ClusterWith, Failure, Routes};

/// How long a node may take over a question.
pub const PATIENCE: Duration = Duration::from_secs(1);
const SEEDS_AT_ONCE: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Wire(#[from] WireError),
    #[error("no answer in time")]
    TimedOut,
    #[error("the leader changed before it could answer")]
    LeaderChanged,
    /// The order had no effect.
    #[error("{0}")]
    Refused(String),
    #[error("the node gave an answer to some other question; run matching releases of gridlog")]
    Unexpected,
    #[error("no node answers; start the cluster, or correct the addresses in its configuration")]
    Unreachable,
    #[error("the membership has changed, and no node gave the new one; try again")]
    Outdated,
    #[error(
        "the cluster has been upgraded to log format {0}, and this program knows only up to {latest}; \
         give this command with the newer release",
        latest = LogFormat::LATEST
    )]
    LaterFormat(LogFormat),
}

impl Error {
    /// Whether the node is of the caller's cluster, but has another state machine or starting state
    /// than the caller's configuration, or serves no format or draft that the caller does. Asking again will not help.
    pub fn is_mismatch(&self) -> bool {
        matches!(
            self,
            Error::Wire(
                WireError::Rejected(Rejection::OtherMachine(_) | Rejection::OtherGenesis)
                    | WireError::Formats(_)
                    | WireError::OtherDraft(_)
            )
        )
    }

    /// Whether the caller has shown the key of a node that the callee knows to have been removed.
    pub fn is_removal(&self) -> bool {
        matches!(self, Error::Wire(WireError::Rejected(Rejection::Removed)))
    }

    pub fn denied() -> Error {
        Error::Refused("denied: this takes an operator's certificate".into())
    }
}

/// An earlier release may use and watch an upgraded cluster, but may not change it or copy its files.
pub fn check_format(format: LogFormat) -> Result<(), Error> {
    if format > LogFormat::LATEST { Err(Error::LaterFormat(format)) } else { Ok(()) }
}

/// The membership that some server has, or a later one if that was known before.
pub async fn membership(cluster: &ClusterWith<impl Routes>) -> Result<Arc<Membership>, Error> {
    let directory = cluster.directory();
    let addresses = addresses_to_ask(directory);
    // Usually the first answers, and the rest are never asked.
    let hedge = Instant::now() + directory.settings.patience / 2;
    let mut answers = stream::iter(addresses.into_iter().enumerate())
        .map(|(rank, address)| async move {
            if rank > 0 {
                sleep_until(hedge).await;
            }
            membership_at(cluster, &address).await
        })
        .buffer_unordered(SEEDS_AT_ONCE);
    let mut failure = Error::Unreachable;
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(()) => return directory.membership().ok_or(Error::Unexpected),
            Err(error) if error.is_mismatch() || error.is_removal() => failure = error,
            Err(_) => {}
        }
    }
    Err(failure)
}

/// The known servers, the seeds and the servers of each disbelieved membership take turns, because a
/// forged membership may list any number that never answer. Of a disbelieved one, only a sample is asked.
fn addresses_to_ask(directory: &Directory) -> Vec<String> {
    let servers = |known: Arc<Membership>| {
        let servers = known.nodes.values().filter(|member| member.is_trusted());
        Vec::from_iter(servers.map(|member| member.address.clone()))
    };
    let shuffled = |mut addresses: Vec<String>| {
        addresses.shuffle(&mut rand::rng());
        addresses
    };
    let believed = directory.membership().map(servers).unwrap_or_default();
    let mut lists = vec![shuffled(believed), shuffled(directory.seeds.to_vec())];
    for disbelieved in directory.disbelieved() {
        lists.push_mut(shuffled(servers(disbelieved))).truncate(SEEDS_AT_ONCE);
    }
    let turns = 0..lists.iter().map(Vec::len).max().unwrap_or(0);
    let in_turns = turns.flat_map(|turn| lists.iter().filter_map(move |list| list.get(turn)));
    let mut seen = HashSet::new();
    in_turns.filter(|&address| seen.insert(address)).cloned().collect()
}

/// Asks one node for its membership, and teaches it to the cluster's directory.
async fn membership_at(cluster: &ClusterWith<impl Routes>, address: &str) -> Result<(), Error> {
    let request = Request::Membership { tag: Tag(0) };
    let Response::Membership { membership, .. } =
        ask(cluster, address, None, &request, PATIENCE).await?
    else {
        return Err(Error::Unexpected);
    };
    cluster.directory().learn_from(address, membership);
    Ok(())
}

/// The memberships of all the nodes that answer at these addresses. The directory learns none of them.
pub async fn memberships_at(
    cluster: &ClusterWith<impl Routes>,
    addresses: Vec<String>,
) -> Vec<Arc<Membership>> {
    let answers = stream::iter(addresses).map(|address| async move {
        match ask(cluster, &address, None, &Request::Membership { tag: Tag(0) }, PATIENCE).await {
            Ok(Response::Membership { membership, .. }) => Some(membership),
            _ => None,
        }
    });
    let answers: Vec<_> = answers.buffer_unordered(SEEDS_AT_ONCE).collect().await;
    answers.into_iter().flatten().collect()
}

/// Adds to `known` every other membership that can be found: those of the seeds, and those of the servers
/// that any of these memberships names. It is for a cluster that has stopped, in which the first node
/// to answer may never hear of later changes. The directory learns none of them.
pub async fn memberships_around(
    cluster: &ClusterWith<impl Routes>,
    mut known: Vec<Arc<Membership>>,
) -> Vec<Arc<Membership>> {
    let mut asked = HashSet::new();
    loop {
        let servers = known.iter().flat_map(|it| it.nodes.values()).filter(|it| it.is_trusted());
        let addresses =
            servers.map(|member| &member.address).chain(cluster.directory().seeds.iter());
        let fresh = Vec::from_iter(addresses.filter(|&it| asked.insert(it.clone())).cloned());
        if fresh.is_empty() {
            return known;
        }
        for found in memberships_at(cluster, fresh).await {
            if !known.contains(&found) {
                known.push(found);
            }
        }
    }
}

/// One node's own membership, which may be of an earlier log than the one that others know.
pub async fn node_membership(
    cluster: &ClusterWith<impl Routes>,
    known: &Membership,
    node: NodeId,
) -> Result<Arc<Membership>, Error> {
    let request = Request::Membership { tag: Tag(0) };
    match ask(cluster, &known.nodes[&node].address, Some(node), &request, PATIENCE).await? {
        Response::Membership { membership, .. } => Ok(membership),
        _ => Err(Error::Unexpected),
    }
}

/// `node` must be in `membership`, here and below.
pub async fn node_status(
    cluster: &ClusterWith<impl Routes>,
    membership: &Membership,
    node: NodeId,
) -> Result<Status, Error> {
    match order(cluster, membership, node, Admin::Status, PATIENCE).await? {
        Response::Status { status, .. } => Ok(*status),
        _ => Err(Error::Unexpected),
    }
}

/// The draft that each member's build has. A member that does not answer is left out.
pub async fn drafts(
    cluster: &ClusterWith<impl Routes>,
    membership: &Membership,
) -> BTreeMap<NodeId, Draft> {
    let ask = async |node: NodeId| {
        let address = &membership.nodes[&node].address;
        let mut line = Line::open(cluster, address, Some(node)).await.ok()?;
        line.ask(&Request::Admin { tag: Tag(0), order: Admin::Status }).await.ok()?;
        Some((node, line.draft()?))
    };
    let answers = stream::iter(membership.nodes.keys().copied())
        .map(|node| tokio::time::timeout(PATIENCE * 5, ask(node)))
        .buffer_unordered(SEEDS_AT_ONCE);
    answers.collect::<Vec<_>>().await.into_iter().flatten().flatten().collect()
}

/// Some of the requests that a replica has lately executed for a partition.
pub async fn samples(
    cluster: &ClusterWith<impl Routes>,
    membership: &Membership,
    replica: NodeId,
    partition: PartitionId,
) -> Result<Vec<Sample>, Error> {
    match order(cluster, membership, replica, Admin::Samples(partition), PATIENCE).await? {
        Response::Samples { samples, .. } => Ok(samples),
        _ => Err(Error::Unexpected),
    }
}

/// The places of backups that a node has saved. If one is `offered`, the node begins to save it.
pub async fn backup_places(
    cluster: &ClusterWith<impl Routes>,
    membership: &Membership,
    node: NodeId,
    offered: Option<&str>,
) -> Result<BackupPlaces, Error> {
    let question = Admin::BackupPlaces(offered.map(Into::into));
    match order(cluster, membership, node, question, PATIENCE).await? {
        Response::BackupPlaces { places, .. } => Ok(places),
        _ => Err(Error::Unexpected),
    }
}

/// Has each of these nodes send a message to each of its listed peers. A node that fails to is left out.
pub async fn greet(
    cluster: &ClusterWith<impl Routes>,
    membership: &Membership,
    links: BTreeMap<NodeId, Vec<NodeId>>,
) {
    let greet = async |(node, peers)| {
        _ = order(cluster, membership, node, Admin::Greet(peers), PATIENCE).await
    };
    stream::iter(links).for_each_concurrent(SEEDS_AT_ONCE, greet).await
}

/// Tells an acceptor that its disk was not rolled back.
pub async fn vouch(
    cluster: &ClusterWith<impl Routes>,
    membership: &Membership,
    acceptor: NodeId,
) -> Result<(), Error> {
    done(order(cluster, membership, acceptor, Admin::Vouch, PATIENCE * 5).await?)
}

/// The same, and that no copy of its folder or saved image of its machine will ever start.
pub async fn vouch_for_only_copy(
    cluster: &ClusterWith<impl Routes>,
    membership: &Membership,
    acceptor: NodeId,
) -> Result<(), Error> {
    done(order(cluster, membership, acceptor, Admin::VouchForOnlyCopy, PATIENCE * 5).await?)
}

/// As [`vouch`], and that the acceptor has run on no other disk since this one last caught up.
pub async fn vouch_never_replaced(
    cluster: &ClusterWith<impl Routes>,
    membership: &Membership,
    acceptor: NodeId,
) -> Result<(), Error> {
    done(order(cluster, membership, acceptor, Admin::VouchNeverReplaced, PATIENCE * 5).await?)
}

/// Has the active `leader` of the `present` membership make `next` the membership.
///
/// If no answer comes, the change may or may not be made: look at the membership.
pub async fn reconfigure(
    cluster: &ClusterWith<impl Routes>,
    present: &Membership,
    leader: NodeId,
    next: Membership,
    timeout: Duration,
) -> Result<(), Error> {
    // The leader fills these in, and they may not fit in a request.
    let next = Membership { former_names: Default::default(), ..next };
    done(order(cluster, present, leader, Admin::Reconfigure(Arc::new(next)), timeout).await?)
}

/// Waits until a write succeeds, and a read on every shard.
///
/// It changes nothing, for every state machine rejects a command that it cannot decode.
pub async fn wait_ready(
    cluster: &ClusterWith<impl Routes>,
    timeout: Duration,
) -> Result<(), Failure> {
    let client = cluster.client().with_timeout(timeout);
    // A denial comes from a cluster that is serving.
    let served = |outcome| match outcome {
        Ok(_) | Err(Failure::Denied) => Ok(()),
        Err(_) => Err(Failure::Unavailable),
    };
    served(client.write(Route::One(PartitionId(0)), &[u8::MAX]).await)?;
    let membership = cluster.directory().membership().ok_or(Failure::Unavailable)?;
    for shard in membership.shards() {
        let mut partitions = (0..=u16::MAX).map(PartitionId);
        if let Some(partition) = partitions.find(|&it| membership.placement.shard_of(it) == shard) {
            served(client.read(partition, &[u8::MAX]).await)?;
        }
    }
    Ok(())
}

fn done(response: Response<'_>) -> Result<(), Error> {
    match response {
        Response::Done { outcome, .. } => outcome.map_err(Error::Refused),
        _ => Err(Error::Unexpected),
    }
}

async fn order(
    cluster: &ClusterWith<impl Routes>,
    membership: &Membership,
    node: NodeId,
    order: Admin,
    timeout: Duration,
) -> Result<Response<'static>, Error> {
    let (address, request) =
        (&membership.nodes[&node].address, Request::Admin { tag: Tag(0), order });
    ask(cluster, address, Some(node), &request, timeout).await
}

/// One request and its response, on a connection of their own.
async fn ask(
    cluster: &ClusterWith<impl Routes>,
    address: &str,
    node: Option<NodeId>,
    request: &Request<'_>,
    timeout: Duration,
) -> Result<Response<'static>, Error> {
    // A slow name service says nothing of the node, so its time is not counted.
    cluster.resolve(address).await?;
    let exchange = async { Line::open(cluster, address, node).await?.ask(request).await };
    tokio::time::timeout(timeout, exchange).await.unwrap_or(Err(Error::TimedOut))
}

#[cfg(test)]
mod tests {
    use gridlog_cluster::Layout;
    use gridlog_protocol::{Epoch, MachineId, Member, Role};

    use super::*;

    /// A gateway's health rests on this question, and each address that is silent takes a second.
    #[test]
    fn a_forged_membership_of_many_servers_does_not_crowd_out_the_true_ones() {
        let present = Arc::new(Layout::default().membership().unwrap());
        let mut forged = Membership { epoch: Epoch(u32::MAX), ..Membership::clone(&present) };
        let mut model = forged.nodes.values().next().unwrap().clone();
        (model.roles, model.shard) = ([Role::Proxy].into(), None);
        for id in 1000..6000 {
            let [name, address, http] = ["a", "b", "c"].map(|it| format!("{it}{id}"));
            forged.nodes.insert(NodeId(id), Member { name, address, http, ..model.clone() });
        }
        forged.next_id = NodeId(6000);
        let cluster = crate::Cluster::from_seeds(MachineId::constant("test", 1), ["seed:1"]);
        let directory = cluster.directory();
        directory.note_revoked(0);
        directory.learn(forged.into());
        assert_eq!(directory.membership().unwrap().epoch, Epoch(u32::MAX));
        directory.note_revoked(1);
        assert!(addresses_to_ask(directory)[..SEEDS_AT_ONCE].contains(&"seed:1".into()));

        directory.learn(present.clone());
        let addresses = addresses_to_ask(directory);
        assert!(addresses.len() <= 2 * SEEDS_AT_ONCE);
        assert!(present.nodes.values().all(|it| addresses[..SEEDS_AT_ONCE].contains(&it.address)));
    }
}
