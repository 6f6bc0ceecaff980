//! Takes a backup from replicas alone, when their log's acceptors are gone.
//!
//! Nothing can say any more which writes were acknowledged, and no shard can be brought further than
//! its own replicas' disks. So the backup is of the last slot that every shard has. A checkpoint
//! cannot be wound back, so there may be no such slot, and each shard can then be copied to its own
//! end instead. A common slot that leaves out some replica's writes is used only with consent.
//!
//! Snapshots are taken from memory, so they can be ahead of the journal. A replica that stopped
//! during a checkpoint may therefore have no one slot at all. Only an uneven backup copies it.
//!
//! A migration that was under way is simply abandoned: its source holds the partitions until it ends.
//! Each partition is copied from one shard only. Around a migration another shard may have later writes
//! to it, and leaving those out also takes consent.

mod replicas;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use gridlog_cluster::Config;
use gridlog_log_client::admin::ReplicaReader;
use gridlog_log_client::{ClusterWith, Routes};
use gridlog_protocol::{LogId, Membership, NodeId, ShardId, Slot};
use indicatif::ProgressBar;

use self::replicas::{Found, Replicas};
use crate::shard::{Copier, LaterFiles, Shared};
use crate::source::Remote;
use crate::take::{check_machine, finish, run_copiers};
use crate::{Error, Manifest, Place, Plan, Source, Uneven};

/// What to copy, and what the operator agrees to do without.
pub struct Salvage<'a> {
    /// It may be left out if all the replicas have the same.
    pub log: Option<LogId>,
    pub extent: Extent,
    /// The addresses of all the running replicas. It must not be empty.
    pub addresses: &'a [String],
    /// The names of replicas that are neither waited for nor copied.
    pub without: &'a [String],
    /// The names of replicas that are right although they have diverged. Their peers must be in `without`.
    pub trusted: &'a [String],
    /// Whether the backup may lack writes that a running replica has.
    pub may_drop_writes: bool,
    /// How long a replica may be silent, or take to save the writes that it has applied.
    pub patience: Duration,
    /// Is told the name of each replica that is waited for, and what it has yet to do.
    pub on_waiting: &'a dyn Fn(&str, &str),
}

impl Salvage<'_> {
    /// How long a replica's disk may take over an answer. No other replica can answer for it.
    fn answer_patience(&self) -> Duration {
        self.patience.max(ReplicaReader::PATIENCE)
    }
}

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
    /// The last slot of each replica that has the log, by name.
    pub replicas: BTreeMap<String, Slot>,
    /// The furthest slot that each shard has. What is after the manifest's slot is not in the backup.
    pub ends: BTreeMap<ShardId, Slot>,
    /// The last slot that was copied of each shard, with the leader's wall clock then, in milliseconds
    /// since 1970. It shows the operator a copy of old folders. A slot that no journal has lacks a time.
    pub copied: BTreeMap<ShardId, (Slot, Option<u64>)>,
}

/// Copies what the running replicas have of one log.
pub async fn salvage(
    config: &Config,
    cluster: &ClusterWith<impl Routes>,
    order: &Salvage<'_>,
    place: &Place,
    progress: &ProgressBar,
) -> Result<Salvaged, Error> {
    salvage_if(config, cluster, order, place, progress, async |_| Ok(())).await
}

/// The same, but the manifest is written only once the copy has passed `check`.
pub async fn salvage_if(
    config: &Config,
    cluster: &ClusterWith<impl Routes>,
    order: &Salvage<'_>,
    place: &Place,
    progress: &ProgressBar,
    check: impl AsyncFnOnce(&Manifest) -> Result<(), Error>,
) -> Result<Salvaged, Error> {
    if order.addresses.is_empty() {
        return Err(Error::ReplicasNeeded);
    }
    let cluster = &cluster.clone().with_routes(());
    check_machine(config, cluster).await?;
    place.check_empty().await?;
    let source = Remote { cluster, client: OnceLock::new(), last_membership: None };
    let replicas = Replicas::find(config, &source, order).await?;
    let source = Remote { last_membership: Some(replicas.last.clone()), ..source };
    let (id, began, patience) = (rand::random(), SystemTime::now(), order.patience);
    let plan = Plan { id, began, config, place, patience, progress };
    salvage_from(&source, &replicas, order, &plan, check).await
}

/// Copies replicas that have been found. `source` must give their last membership.
async fn salvage_from(
    source: &impl Source,
    replicas: &Replicas,
    order: &Salvage<'_>,
    plan: &Plan<'_>,
    check: impl AsyncFnOnce(&Manifest) -> Result<(), Error>,
) -> Result<Salvaged, Error> {
    let &Replicas { log, ref last, ref found, .. } = replicas;
    let ends = find_ends(replicas, order)?;
    let goals = match order.extent {
        Extent::EndOfEachShard => ends.clone(),
        Extent::CommonSlot => {
            let common = common_slot(found, last).ok_or(Error::NoCommonSlot)?;
            ends.keys().map(|&shard| (shard, common)).collect()
        }
    };
    if !order.may_drop_writes {
        check_nothing_dropped(source, replicas, &goals, order.extent).await?;
        check_nothing_moved_is_dropped(source, replicas, &goals).await?;
    }

    let mut copied = BTreeMap::new();
    for (&shard, &goal) in goals.iter().filter(|&(_, &goal)| goal != Uneven::LOST) {
        copied.insert(shard, (goal, replicas.wall_ms_at(source, shard, goal).await));
    }
    let manifest = copy(source, plan, (log, last), found, goals, order).await?;
    check(&manifest).await?;
    let manifest = finish(source, plan.place, manifest).await?;
    let replicas = found.iter().map(|(&node, it)| (last.name_of(node).into(), it.end(last)));
    Ok(Salvaged { manifest, log, replicas: replicas.collect(), ends, copied })
}

/// Fails if a replica has writes that a backup up to `goals` would lack.
async fn check_nothing_dropped(
    source: &impl Source,
    replicas: &Replicas,
    goals: &BTreeMap<ShardId, Slot>,
    extent: Extent,
) -> Result<(), Error> {
    let Replicas { last, found, .. } = replicas;
    for (&shard, &goal) in goals {
        let best = sources(found, (shard, goal), extent, last).first().map(|node| &found[node]);
        for (&node, replica) in found.iter().filter(|(_, it)| it.shard == shard) {
            let end = replica.end(last);
            let is_ahead_of_journal = replica.has_file_beyond(end.max(goal), best);
            if is_ahead_of_journal || replicas.has_writes_between(source, node, goal, end).await? {
                return Err(Error::LaterWrites { replica: last.name_of(node).into(), slot: goal });
            }
        }
    }
    Ok(())
}

/// Fails if a shard may have writes to another's partitions from after that one's goal. It can have
/// those from before the last change of placement, and from later only if it follows the partitions.
async fn check_nothing_moved_is_dropped(
    source: &impl Source,
    replicas: &Replicas,
    goals: &BTreeMap<ShardId, Slot>,
) -> Result<(), Error> {
    let (Replicas { last, found, .. }, placed_at) = (replicas, replicas.placed_at());
    for (&shard, &goal) in goals {
        let held = last.placement.map.held_by(shard);
        for (&node, replica) in found.iter().filter(|(_, it)| it.shard != shard) {
            let follows = replica.may_follow(&held, last);
            let through = replica.reach(last).min(if follows { Slot::MAX } else { placed_at });
            if goal < through
                && replicas
                    .has_writes_to(|it| held.contains(it), source, node, goal, through)
                    .await?
            {
                let replica = last.name_of(node).into();
                return Err(Error::MovedWrites { shard, slot: goal, replica });
            }
        }
    }
    Ok(())
}

/// The furthest slot of each shard that holds partitions, or [`Uneven::LOST`] if the operator gives it up.
fn find_ends(replicas: &Replicas, order: &Salvage<'_>) -> Result<BTreeMap<ShardId, Slot>, Error> {
    let &Replicas { log, ref last, .. } = replicas;
    let give_up = |shard| {
        let names = Vec::from_iter(last.replicas_of(shard).map(|it| last.name_of(it).to_owned()));
        let has_consent = order.extent == Extent::EndOfEachShard
            && order.may_drop_writes
            && names.iter().all(|name| order.without.contains(name));
        has_consent.then_some(Uneven::LOST).ok_or(Error::LostShard {
            shard,
            log,
            names: names.join(","),
        })
    };
    let end_of = |shard| Ok((shard, replicas.end_of(shard).map_or_else(|| give_up(shard), Ok)?));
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
    fit.sort_by_key(|(_, it)| {
        let has_all = it.covers(replicas.values(), goal, last);
        Reverse((has_all, it.can_be_restored_to(goal, last), it.on_disk))
    });
    fit.into_iter().map(|(&node, _)| node).collect()
}

async fn copy(
    source: &impl Source,
    plan: &Plan<'_>,
    (log, last): (LogId, &Membership),
    replicas: &BTreeMap<NodeId, Found>,
    goals: BTreeMap<ShardId, Slot>,
    &Salvage { extent, may_drop_writes, .. }: &Salvage<'_>,
) -> Result<Manifest, Error> {
    let later_files = match extent {
        Extent::CommonSlot => LaterFiles::Refuse,
        Extent::EndOfEachShard => LaterFiles::Accept,
    };
    let cells: Vec<_> = goals.values().copied().map(Cell::new).collect();
    let fixed = |goal| Shared { later_files, ..plan.shared(source, log, last, goal) };
    let shared: Vec<_> = cells.iter().map(fixed).collect();
    let kept = goals.iter().zip(&shared).filter(|((_, goal), _)| **goal != Uneven::LOST);
    let copiers = kept.map(|((&shard, &goal), shared)| {
        let mut sources = sources(replicas, (shard, goal), extent, last);
        // The copier turns to the next source if one fails, and must not lose writes by that.
        sources.retain(|it| may_drop_writes || replicas[it].covers(replicas.values(), goal, last));
        let diverged = sources.iter().copied().filter(|it| replicas[it].diverged).collect();
        Copier::new(shard, shared).reading(sources).despite_divergence_of(diverged)
    });
    let shards = run_copiers(copiers.collect()).await?;

    // The new log must begin after every snapshot, or a snapshot would skip some of its slots.
    let files = shards.iter().flat_map(|shard| &shard.files).map(|file| file.info.slot);
    let slot = goals.values().copied().chain(files).max().unwrap_or_default();
    let is_uneven = slot < last.since || goals.values().any(|&goal| goal < slot);
    let uneven = is_uneven.then(|| Uneven { ends: goals, owners: last.placement.map.clone() });
    Ok(Manifest { uneven, ..plan.manifest(slot, shards, last) })
}
