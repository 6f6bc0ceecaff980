//! Takes a backup from replicas alone, when their log's acceptors are gone.
//!
//! Nothing can say any more which writes were acknowledged, and no shard can be brought further than
//! its own replicas' disks. So the backup is of the last slot that every shard has. A checkpoint
//! cannot be wound back, so there may be no such slot, and each shard can then be copied to its own
//! end instead.
//!
//! Snapshots are taken from memory, so they can be ahead of the journal. A replica that stopped
//! during a checkpoint may therefore have no one slot at all. Only an uneven backup copies it.
//!
//! A migration that was under way is simply abandoned: its source holds the partitions until it ends.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use gridlog_client::Cluster;
use gridlog_client::admin::{self, ReplicaReader};
use gridlog_cluster::Config;
use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::wire::status::ReplicaStatus;
use gridlog_protocol::{LogId, Membership, NodeId, ShardId, Slot};
use indicatif::ProgressBar;

use crate::shard::{Copier, LaterFiles, Shared, needed};
use crate::source::Remote;
use crate::take::{check_machine, run_copiers};
use crate::{Error, Manifest, Place, Plan, Uneven};

/// How far to copy the shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// To the last slot that all of them have. The backup is of a state that the cluster was in.
    CommonSlot,
    /// Each as far as it goes. A command that spans shards may then be in only some of them.
    EndOfEachShard,
}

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
    applied: Slot,
    /// The slot of its newest checkpoint file. It cannot be restored to an earlier one.
    newest_file: Slot,
    membership: Arc<Membership>,
}

impl Found {
    /// The last slot to which the partitions that it holds can be restored. A migration's
    /// destination counts no slot as on its disk until it has saved the incoming partitions too, but
    /// those are not needed, and its journal has the rest.
    fn end(&self, last: &Membership) -> Slot {
        let is_destination = last.placement.followers().contains(&self.shard);
        if is_destination { self.applied } else { self.on_disk }.max(Slot(1))
    }

    fn can_be_restored_to(&self, slot: Slot, last: &Membership) -> bool {
        (self.newest_file..=self.end(last)).contains(&slot)
    }
}

/// Copies what the running replicas have of `log`, which may be left out if they all have the same.
pub async fn salvage(
    config: &Config,
    cluster: &Cluster,
    (log, extent): (Option<LogId>, Extent),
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
    let ends = find_ends(&replicas, &last, log)?;

    let source = Remote { cluster, client: cluster.client(), last_membership: Some(last.clone()) };
    let plan =
        Plan { id: rand::random(), began: SystemTime::now(), config, place, patience, progress };
    let goals = match extent {
        Extent::EndOfEachShard => ends.clone(),
        Extent::CommonSlot => {
            let common = common_slot(&replicas, &last).ok_or(Error::NoCommonSlot)?;
            ends.keys().map(|&shard| (shard, common)).collect()
        }
    };
    let manifest = copy(&source, &plan, (log, &last), &replicas, (goals, extent)).await?;
    manifest.write(place).await?;
    Ok(Salvaged { manifest, log, ends })
}

/// The furthest slot of each shard that holds partitions.
fn find_ends(
    replicas: &BTreeMap<NodeId, Found>,
    last: &Membership,
    log: LogId,
) -> Result<BTreeMap<ShardId, Slot>, Error> {
    let end_of = |shard| {
        let end = replicas.values().filter(|it| it.shard == shard).map(|it| it.end(last)).max();
        let why = format!("no running replica has it from log {log}");
        Ok((shard, end.ok_or(Error::Stalled { shard, why })?))
    };
    last.placement.map.shards().map(end_of).collect()
}

/// The last slot to which some replica of every shard can be restored.
fn common_slot(replicas: &BTreeMap<NodeId, Found>, last: &Membership) -> Option<Slot> {
    let has = |shard, slot| {
        replicas.values().any(|it| it.shard == shard && it.can_be_restored_to(slot, last))
    };
    // In an earlier epoch, other shards may have held the partitions.
    let ends = replicas.values().map(|it| it.end(last)).filter(|&end| end >= last.since);
    ends.filter(|&end| last.placement.map.shards().all(|shard| has(shard, end))).max()
}

/// The replicas of `shard` from which to copy it up to `goal`, best first.
fn sources(
    replicas: &BTreeMap<NodeId, Found>,
    (shard, goal): (ShardId, Slot),
    extent: Extent,
    last: &Membership,
) -> Vec<NodeId> {
    let is_fit = |it: &Found| match extent {
        Extent::CommonSlot => it.can_be_restored_to(goal, last),
        Extent::EndOfEachShard => it.end(last) >= goal,
    };
    let mut fit = Vec::from_iter(replicas.iter().filter(|(_, it)| it.shard == shard && is_fit(it)));
    fit.sort_by_key(|(_, it)| Reverse((it.can_be_restored_to(goal, last), it.on_disk)));
    fit.into_iter().map(|(&node, _)| node).collect()
}

async fn copy(
    source: &Remote<'_>,
    plan: &Plan<'_>,
    (log, last): (LogId, &Membership),
    replicas: &BTreeMap<NodeId, Found>,
    (goals, extent): (BTreeMap<ShardId, Slot>, Extent),
) -> Result<Manifest, Error> {
    let later_files = match extent {
        Extent::CommonSlot => LaterFiles::Refuse,
        Extent::EndOfEachShard => LaterFiles::Accept,
    };
    let cells: Vec<_> = goals.values().copied().map(Cell::new).collect();
    let fixed = |goal| Shared { later_files, ..plan.shared(source, log, last, goal) };
    let shared: Vec<_> = cells.iter().map(fixed).collect();
    let copiers = goals.iter().zip(&shared).map(|((&shard, &goal), shared)| {
        Copier::new(shard, shared).reading(sources(replicas, (shard, goal), extent, last))
    });
    let shards = run_copiers(copiers.collect()).await?;

    // The new log must begin after every snapshot, or a snapshot would skip some of its slots.
    let files = shards.iter().flat_map(|shard| &shard.files).map(|file| file.info.slot);
    let slot = goals.values().copied().chain(files).max().unwrap_or_default();
    let is_uneven = slot < last.since || goals.values().any(|&goal| goal < slot);
    let uneven = is_uneven.then(|| Uneven { ends: goals, owners: last.placement.map.clone() });
    Ok(Manifest { uneven, ..plan.manifest(slot, shards, last) })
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
    let ReplicaStatus { on_disk, applied, diverged, log, .. } = status;
    let log = log.filter(|_| !diverged)?;
    let mut reader = ReplicaReader::call(cluster, known, node).await.ok()?;
    let newest_file = match reader.ask(Question::Checkpoint).await.ok()? {
        Answer::Files { files, .. } => needed(files).iter().map(|file| file.slot).max(),
        _ => None,
    };
    let newest_file = newest_file.unwrap_or_default();
    Some((node, Found { shard, log, on_disk, applied, newest_file, membership }))
}
