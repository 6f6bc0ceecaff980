//! Reading the nodes' audit records, and adding a backup to them.

use futures_util::stream::{self, StreamExt};
use gridlog_protocol::audit_trail::AuditRecord;
use gridlog_protocol::wire::frontend::{Admin, Response};
use gridlog_protocol::{BackupPlaces, Membership, NodeId, Role};

use super::{Error, PATIENCE, SEEDS_AT_ONCE, done, order};
use crate::{ClusterWith, Routes};

/// The latest records of each node that takes orders or writes.
pub async fn audit_trails(
    cluster: &ClusterWith<impl Routes>,
    membership: &Membership,
) -> Vec<(NodeId, Result<Vec<AuditRecord>, Error>)> {
    let roles = [Role::Leader, Role::Acceptor, Role::Replica, Role::Batcher];
    let takes_orders = |&node: &NodeId| roles.iter().any(|&role| membership.has_role(node, role));
    let ask = async |node| match order(cluster, membership, node, Admin::AuditTrail, PATIENCE * 5)
        .await?
    {
        Response::AuditTrail { records, .. } => Ok(records),
        _ => Err(Error::Unexpected),
    };
    let nodes = stream::iter(membership.nodes.keys().copied().filter(takes_orders));
    nodes.map(async |node| (node, ask(node).await)).buffered(SEEDS_AT_ONCE).collect().await
}

/// Tells the acceptors and replicas that a backup is complete, and says whether any has heard.
pub async fn record_backup(
    cluster: &ClusterWith<impl Routes>,
    membership: &Membership,
    detail: &str,
) -> bool {
    let tell = async |node| {
        let told = order(cluster, membership, node, Admin::BackupFinished(detail.into()), PATIENCE);
        told.await.and_then(done).is_ok()
    };
    let heard = stream::iter(BackupPlaces::keepers(membership)).map(tell);
    heard.buffer_unordered(SEEDS_AT_ONCE).collect::<Vec<_>>().await.contains(&true)
}
