//! Takes a backup from replicas alone, when their log's acceptors are gone.
//!
//! Nothing can say any more which writes were acknowledged. So the backup is of the last slot that
//! some replica of every shard has on its disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use gridlog_client::{Cluster, admin};
use gridlog_cluster::Config;
use gridlog_protocol::{LogId, Membership, NodeId, ShardId, Slot};
use indicatif::ProgressBar;

use crate::source::Remote;
use crate::take::{check_machine, copy};
use crate::{Error, Manifest, Place, Plan};

/// A backup that was made from replicas alone.
pub struct Salvaged {
    pub manifest: Manifest,
    pub log: LogId,
    /// The furthest slot that each shard has. What is after the manifest's slot is not in the backup.
    pub ends: BTreeMap<ShardId, Slot>,
}

/// A replica that answered.
struct Found {
    shard: ShardId,
    log: LogId,
    on_disk: Slot,
    membership: Arc<Membership>,
}

/// Copies what the running replicas have of `log`, which may be left out if they all have the same.
pub async fn salvage(
    config: &Config,
    cluster: &Cluster,
    log: Option<LogId>,
    place: &Place,
    patience: Duration,
    progress: &ProgressBar,
) -> Result<Salvaged, Error> {
    check_machine(config, cluster).await?;
    place.check_empty().await?;
    let mut replicas = find_replicas(config, cluster).await?;
    let log = choose_log(log, &replicas)?;
    replicas.retain(|_, replica| replica.log == log);

    // A node whose membership is not of this log was in the first epoch when it left the log.
    let own = replicas.values().map(|it| &it.membership).filter(|it| it.log == Some(log));
    let last = own.max_by_key(|it| it.epoch).cloned().unwrap_or_else(|| config.membership());
    let mut ends = BTreeMap::new();
    for shard in last.placement.shards() {
        let end = replicas.values().filter(|it| it.shard == shard).map(|it| it.on_disk).max();
        let why = format!("no running replica has it from log {log}");
        ends.insert(shard, end.ok_or(Error::Stalled { shard, why })?);
    }
    let common = ends.values().copied().min().unwrap_or_default().max(Slot(1));

    let source = Remote { cluster, client: cluster.client(), last_membership: Some(last.clone()) };
    let plan =
        Plan { id: rand::random(), began: SystemTime::now(), config, place, patience, progress };
    let manifest = copy(&source, plan, log, &last, common).await?;
    Ok(Salvaged { manifest, log, ends })
}

fn choose_log(asked: Option<LogId>, replicas: &BTreeMap<NodeId, Found>) -> Result<LogId, Error> {
    let logs: BTreeSet<_> = replicas.values().map(|replica| replica.log).collect();
    let only = logs.first().copied().filter(|_| logs.len() == 1);
    asked.or(only).filter(|log| logs.contains(log)).ok_or_else(|| {
        let describe = |&log: &LogId| {
            let end = replicas.values().filter(|it| it.log == log).map(|it| it.on_disk).max();
            format!("{log} (to slot {})", end.unwrap_or_default())
        };
        let found: Vec<_> = logs.iter().map(describe).collect();
        Error::WhichLog(if found.is_empty() { "none".into() } else { found.join(", ") })
    })
}

/// Asks every replica in any membership that it comes upon, since those of two logs may differ.
async fn find_replicas(
    config: &Config,
    cluster: &Cluster,
) -> Result<BTreeMap<NodeId, Found>, Error> {
    let mut leads = vec![config.membership(), admin::membership(cluster).await?];
    let (mut asked, mut found) = (BTreeSet::new(), BTreeMap::new());
    while let Some(known) = leads.pop() {
        let replicas = known.nodes.iter().filter_map(|(&node, it)| Some((node, it, it.shard?)));
        let fresh = replicas.filter(|&(node, it, _)| asked.insert((node, it.address.clone())));
        let answers = join_all(fresh.map(|(node, _, shard)| ask(cluster, &known, node, shard)));
        for (node, replica) in answers.await.into_iter().flatten() {
            leads.push(replica.membership.clone());
            found.insert(node, replica);
        }
    }
    Ok(found)
}

async fn ask(
    cluster: &Cluster,
    known: &Membership,
    node: NodeId,
    shard: ShardId,
) -> Option<(NodeId, Found)> {
    let status = admin::node_status(cluster, known, node).await.ok()?.replica?;
    let membership = admin::node_membership(cluster, known, node).await.ok()?;
    Some((node, Found { shard, log: status.log?, on_disk: status.on_disk, membership }))
}
