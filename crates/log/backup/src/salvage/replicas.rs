//! Finds the replicas to copy, and accounts for every one that cannot be copied.
//!
//! Any replica may be the only one with the latest writes. So one that is loading is waited for, and
//! one that is down, damaged or diverged stops the backup unless the operator does without it. A
//! replica acknowledges a write before it saves it, so that is waited for too.
//!
//! One that has diverged is copied only if the operator says that it is right, and does without its peers.
//!
//! Without acceptors, nothing proves that a membership is the last: the old folders of replicas that were
//! replaced look like a cluster that died before that. So the operator says where all the running ones are.

use std::collections::{BTreeMap, BTreeSet};
use std::ptr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use gridlog_cluster::Config;
use gridlog_log_client::admin::{self, ReplicaReader};
use gridlog_protocol::wire::catch_up::{Answer, FileId, Question};
use gridlog_protocol::wire::status::ReplicaStatus;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{LogId, Membership, NodeId, PartitionId, PartitionSet, ShardId, Slot};
use tokio::time::{Instant, sleep};

use super::Salvage;
use crate::journal::writes_to;
use crate::shard::{PAUSE, needed};
use crate::{Error, Source};

const DIVERGED: &str = "has diverged from its peers (if you know it to be right, name it in --trust and them in --without)";

/// A replica that can be copied.
#[derive(Clone)]
pub(super) struct Found {
    pub shard: ShardId,
    pub log: LogId,
    pub on_disk: Slot,
    pub diverged: bool,
    applied: Slot,
    /// The slot of each of its checkpoint's files.
    files: BTreeMap<FileId, Slot>,
    /// See [`Answer::Files`].
    placed_at: Slot,
}

impl Found {
    /// The last slot to which the partitions that it holds can be restored. A migration's
    /// destination counts no slot as on its disk until it has saved the incoming partitions too, but
    /// those are not needed, and its journal has the rest.
    pub fn end(&self, last: &Membership) -> Slot {
        let is_destination = last.placement.followers().contains(&self.shard);
        if is_destination { self.applied } else { self.on_disk }.max(Slot(1))
    }

    /// The last slot that anything on its disk reflects.
    pub fn reach(&self, last: &Membership) -> Slot {
        self.files.values().copied().fold(self.end(last), Slot::max)
    }

    /// Whether it may follow any of `partitions`. Its checkpoint may be of a placement after `last`.
    pub fn may_follow(&self, partitions: &PartitionSet, last: &Membership) -> bool {
        self.placed_at > last.since
            || !last.placement.seen_by(self.shard).intersection(partitions).is_empty()
    }

    pub fn can_be_restored_to(&self, slot: Slot, last: &Membership) -> bool {
        self.files.values().all(|&file| file <= slot) && slot <= self.end(last)
    }

    /// Whether a file of its checkpoint is later than `slot`, and later than the same file of the
    /// replica that is `copied`. Two checkpoints that were cut short may each be ahead in one file.
    /// So may two versions of a bundle, whose slot is only that of its latest snapshot.
    pub fn has_file_beyond(&self, slot: Slot, copied: Option<&Found>) -> bool {
        let in_copy = |id: &FileId| {
            let is_comparable =
                |it: &&Found| ptr::eq(*it, self) || !matches!(id, FileId::Bundle(_));
            copied
                .filter(is_comparable)
                .and_then(|it| it.files.get(id))
                .copied()
                .unwrap_or_default()
        };
        self.files.iter().any(|(id, &own)| own > slot.max(in_copy(id)))
    }

    /// Whether a copy of it up to `goal` has all that its peers' files have beyond their journals.
    pub fn covers<'a>(
        &self,
        replicas: impl Iterator<Item = &'a Found>,
        goal: Slot,
        last: &Membership,
    ) -> bool {
        let mut peers = replicas.filter(|it| it.shard == self.shard);
        !peers.any(|it| it.has_file_beyond(it.end(last).max(goal), Some(self)))
    }
}

/// The log to copy, its last membership, and those replicas of that membership which hold the log.
pub(super) struct Replicas {
    pub log: LogId,
    pub last: Arc<Membership>,
    pub found: BTreeMap<NodeId, Found>,
    answer_patience: Duration,
}

/// What one replica has.
enum Holding {
    Log(Found),
    Nothing,
    /// It cannot be told, for this reason.
    Unknown(String),
}

struct Report {
    holding: Holding,
    /// The node's own membership, if it gave one.
    membership: Option<Arc<Membership>>,
}

/// By ID and address, since two logs may have given one ID to different nodes.
type Reports = BTreeMap<(NodeId, String), Report>;

impl Replicas {
    pub async fn find(
        config: &Config,
        source: &impl Source,
        order: &Salvage<'_>,
    ) -> Result<Replicas, Error> {
        let mut replicas = Replicas::find_with(None, config, source, order).await?;
        while let Some(later) = replicas.later_membership(source).await {
            replicas = Replicas::find_with(Some(later), config, source, order).await?;
        }
        replicas.wait_until_saved(source, order).await?;
        Ok(replicas)
    }

    /// `logged` is a membership that was found in a journal.
    async fn find_with(
        logged: Option<Arc<Membership>>,
        config: &Config,
        source: &impl Source,
        order: &Salvage<'_>,
    ) -> Result<Replicas, Error> {
        let reports = ask_all(logged.clone(), config, source, order).await?;
        let found = reports.values().filter_map(|report| match &report.holding {
            Holding::Log(found) => Some(found),
            _ => None,
        });
        let log = choose_log(order.log, &found.collect::<Vec<_>>());
        // A node whose membership is not of this log was in the first epoch when it left the log.
        let memberships = reports.values().filter_map(|report| report.membership.as_ref());
        let own = memberships.filter(|it| log.as_ref().map_or(true, |&log| it.log == Some(log)));
        let last = logged.iter().chain(own).max_by_key(|it| it.epoch).cloned();
        let last = last.unwrap_or_else(|| config.membership());

        let (mut found, mut faults, mut names) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (&node, member) in last.nodes.iter().filter(|(_, member)| member.shard.is_some()) {
            match &reports[&(node, member.address.clone())].holding {
                _ if order.without.contains(&member.name) => names.push(&*member.name),
                // Its own membership may be from before a peer was added.
                Holding::Log(it) if it.diverged && !is_trusted(node, &last, order) => {
                    faults.push(format!("{} {DIVERGED}", member.name));
                    names.push(&member.name);
                }
                Holding::Log(replica) => _ = found.insert(node, replica.clone()),
                Holding::Nothing => {}
                Holding::Unknown(why) => {
                    faults.push(format!("{} {why}", member.name));
                    names.push(&member.name);
                }
            }
        }
        if !faults.is_empty() {
            return Err(Error::Unaccounted { faults: faults.join("; "), names: names.join(",") });
        }
        let log = log?;
        found.retain(|_, replica| replica.log == log);
        Ok(Replicas { log, last, found, answer_patience: order.answer_patience() })
    }

    /// The latest membership in any journal, if it is later than `last`. A node saves its membership
    /// apart from its journal, and all may have stopped in between. Each slot is read only once.
    async fn later_membership(&self, source: &impl Source) -> Option<Arc<Membership>> {
        let start_of = |it: &Found| it.files.get(&FileId::Manifest).copied().unwrap_or_default();
        let mut replicas = Vec::from_iter(&self.found);
        replicas.sort_by_key(|(_, it)| start_of(it));
        let (mut latest, mut searched) = (self.last.clone(), self.last.since);
        for (&node, replica) in replicas {
            // What one replica cannot give is asked of the next.
            let Ok(mut reader) = self.connect(source, node).await else { continue };
            let mut after = searched.max(start_of(replica));
            while after < replica.applied
                && let Ok(Answer::Slots { values, .. }) =
                    source.ask(&mut reader, Question::After(after), self.answer_patience).await
                && !values.is_empty()
            {
                latest = values.iter().rev().find_map(Value::membership).cloned().unwrap_or(latest);
                after = after.plus(values.len() as u64);
                searched = after;
            }
        }
        // A node is still where it was before the change, and the log may have older addresses.
        let mut latest = Arc::unwrap_or_clone(latest);
        for (id, member) in &mut latest.nodes {
            if let Some(known) = self.last.nodes.get(id) {
                (member.address, member.http) = (known.address.clone(), known.http.clone());
            }
        }
        (latest.epoch > self.last.epoch).then(|| Arc::new(latest))
    }

    async fn connect<S: Source>(
        &self,
        source: &S,
        node: NodeId,
    ) -> Result<S::Connection, admin::Error> {
        let mut reader = source.connect(&self.last, node).await?;
        if self.found[&node].diverged {
            source.ask(&mut reader, Question::DespiteDivergence, self.answer_patience).await?;
        }
        Ok(reader)
    }

    /// The furthest slot that any replica of `shard` has saved.
    pub fn end_of(&self, shard: ShardId) -> Option<Slot> {
        self.found.values().filter(|it| it.shard == shard).map(|it| it.end(&self.last)).max()
    }

    /// What the leader's wall clock read at `slot`, in milliseconds since 1970, if a journal of `shard` has it.
    pub async fn wall_ms_at(
        &self,
        source: &impl Source,
        shard: ShardId,
        slot: Slot,
    ) -> Option<u64> {
        let (after, through) = (Slot(slot.0.checked_sub(1)?), slot);
        for (&node, _) in self.found.iter().filter(|(_, it)| it.shard == shard) {
            let question = Question::Between { after, through };
            if let Ok(mut reader) = self.connect(source, node).await
                && let Ok(Answer::Slots { values, .. }) =
                    source.ask(&mut reader, question, self.answer_patience).await
                && let Some(value) = values.first().filter(|it| it.stamp.wall_ms > 0)
            {
                return Some(value.stamp.wall_ms);
            }
        }
        None
    }

    /// A slot at or after the last change of placement.
    pub fn placed_at(&self) -> Slot {
        let has_seen_all = |it: &&Found| it.files.get(&FileId::Manifest) >= Some(&self.last.since);
        self.found
            .values()
            .filter(has_seen_all)
            .map(|it| it.placed_at)
            .fold(self.last.since, Slot::min)
    }

    /// Waits until every write that a replica has applied by now is on some replica's disk.
    async fn wait_until_saved(
        &mut self,
        source: &impl Source,
        order: &Salvage<'_>,
    ) -> Result<(), Error> {
        let (began, at_first) = (Instant::now(), self.found.clone());
        for (&node, &Found { shard, applied, .. }) in &at_first {
            let mut has_told = false;
            while let Some(saved) = self.end_of(shard).filter(|&saved| saved < applied)
                && self.has_writes_between(source, node, saved, applied).await?
            {
                let replica = self.last.name_of(node);
                if began.elapsed() >= order.patience {
                    if order.may_drop_writes {
                        break;
                    }
                    return Err(Error::Unsaved { replica: replica.into(), saved, applied });
                }
                if !std::mem::replace(&mut has_told, true) {
                    (order.on_waiting)(replica, "save its latest writes");
                }
                sleep(PAUSE).await;
                self.ask_again(source, order).await;
            }
        }
        // The other shards' slots without writes count towards the slot that all have.
        self.ask_again(source, order).await;
        Ok(())
    }

    /// Keeps the earlier report of a replica that can no longer be copied.
    async fn ask_again(&mut self, source: &impl Source, order: &Salvage<'_>) {
        let reports = self.found.keys().map(|&node| report_of(source, &self.last, node, order));
        let reports = join_all(reports).await;
        for (earlier, report) in self.found.values_mut().zip(reports) {
            if let Ok((Report { holding: Holding::Log(found), .. }, _)) = report
                && found.log == self.log
            {
                *earlier = found;
            }
        }
    }

    /// Whether `node` has a write in these slots, or may have one that its journal does not show.
    pub async fn has_writes_between(
        &self,
        source: &impl Source,
        node: NodeId,
        after: Slot,
        through: Slot,
    ) -> Result<bool, Error> {
        self.has_writes_to(|_| true, source, node, after, through).await
    }

    /// The same for only some partitions.
    pub async fn has_writes_to(
        &self,
        is_wanted: impl Fn(PartitionId) -> bool,
        source: &impl Source,
        node: NodeId,
        mut after: Slot,
        through: Slot,
    ) -> Result<bool, Error> {
        let shard = self.found[&node].shard;
        let mut reader = self.connect(source, node).await?;
        while after < through {
            let question = Question::Between { after, through };
            let values = match source.ask(&mut reader, question, self.answer_patience).await? {
                Answer::Slots { values, .. } if !values.is_empty() => values,
                _ => return Ok(true),
            };
            if values.iter().any(|it| writes_to(&is_wanted, shard, it)) {
                return Ok(true);
            }
            after = after.plus(values.len() as u64);
        }
        Ok(false)
    }
}

fn choose_log(asked: Option<LogId>, replicas: &[&Found]) -> Result<LogId, Error> {
    let logs: BTreeSet<_> = replicas.iter().map(|replica| replica.log).collect();
    let only = logs.first().copied().filter(|_| logs.len() == 1);
    asked.or(only).filter(|log| logs.contains(log)).ok_or_else(|| {
        let describe = |&log: &LogId| {
            let end = replicas.iter().filter(|it| it.log == log).map(|it| it.on_disk).max();
            format!("{log} (to slot {})", end.unwrap_or_default())
        };
        let found: Vec<_> = logs.iter().map(describe).collect();
        Error::WhichLog(if found.is_empty() { "none".into() } else { found.join(", ") })
    })
}

/// Asks every replica in any membership that it comes upon, since those of two logs may differ.
async fn ask_all(
    logged: Option<Arc<Membership>>,
    config: &Config,
    source: &impl Source,
    order: &Salvage<'_>,
) -> Result<Reports, Error> {
    let mut leads = vec![config.membership()];
    leads.extend(source.memberships(order.addresses).await?);
    leads.extend(logged);
    let (mut reports, mut names) = (Reports::new(), BTreeSet::new());
    while let Some(known) = leads.pop() {
        let replicas = known.nodes.iter().filter(|(_, member)| member.shard.is_some());
        names.extend(replicas.clone().map(|(_, member)| member.name.clone()));
        let keys = replicas.map(|(&node, member)| (node, member.address.clone()));
        let fresh = keys.filter(|key| !reports.contains_key(key));
        let ask = async |key: (NodeId, String)| (ask(source, &known, key.0, order).await, key);
        for (report, key) in join_all(fresh.map(ask)).await {
            leads.extend(report.membership.clone());
            reports.insert(key, report);
        }
    }
    match order.without.iter().find(|&name| !names.contains(name)) {
        Some(name) => Err(Error::NoSuchReplica(name.clone())),
        None => Ok(reports),
    }
}

/// Waits for as long as the replica says that it is loading, since a large one takes minutes.
async fn ask(
    source: &impl Source,
    known: &Membership,
    node: NodeId,
    order: &Salvage<'_>,
) -> Report {
    let name = known.name_of(node);
    let is_wanted = !order.without.iter().any(|it| it == name);
    let patience = if is_wanted { order.patience } else { Duration::ZERO };
    let (mut heard, mut has_told) = (Instant::now(), false);
    loop {
        match report_of(source, known, node, order).await {
            Ok((_, true)) if is_wanted => {
                if !std::mem::replace(&mut has_told, true) {
                    (order.on_waiting)(name, "load");
                }
                heard = Instant::now();
            }
            Ok((report, _)) => return report,
            Err(admin::Error::TimedOut) if heard.elapsed() < patience => {}
            Err(error) => {
                let holding = Holding::Unknown(format!("does not answer ({error})"));
                return Report { holding, membership: None };
            }
        }
        sleep(PAUSE).await;
    }
}

/// Also says whether the replica is loading.
async fn report_of(
    source: &impl Source,
    known: &Membership,
    node: NodeId,
    order: &Salvage<'_>,
) -> Result<(Report, bool), admin::Error> {
    let status = source.status(known, node).await?.replica;
    let (status, shard) = status.zip(known.nodes[&node].shard).ok_or(admin::Error::Unexpected)?;
    let own = source.membership_of(known, node).await?;
    let ReplicaStatus { mut on_disk, diverged, applied, is_loading, .. } = status;
    let is_wanted = !order.without.iter().any(|it| it == known.name_of(node));
    let holding = match (fault_of(&status, is_trusted(node, &own, order), order), status.log) {
        (Some(fault), _) => Holding::Unknown(fault.into()),
        (None, None) => Holding::Nothing,
        (None, Some(log)) => {
            let mut reader = source.connect(known, node).await?;
            let patience =
                if is_wanted { order.answer_patience() } else { ReplicaReader::PATIENCE };
            if diverged
                && let Answer::OnDisk(slot) =
                    source.ask(&mut reader, Question::DespiteDivergence, patience).await?
            {
                on_disk = slot;
            }
            match source.ask(&mut reader, Question::Checkpoint, patience).await? {
                Answer::Files { files, placed_at, .. } => {
                    let files = needed(files).iter().map(|file| (file.id, file.slot)).collect();
                    Holding::Log(Found { shard, log, on_disk, diverged, applied, files, placed_at })
                }
                _ => Holding::Unknown("offers no checkpoint".into()),
            }
        }
    };
    Ok((Report { holding, membership: Some(own) }, is_loading))
}

/// Whether the operator trusts `node`, and does without all the other replicas of its shard.
fn is_trusted(node: NodeId, membership: &Membership, order: &Salvage<'_>) -> bool {
    let is_wanted = |&it: &NodeId| !order.without.iter().any(|name| name == membership.name_of(it));
    let shard = membership.nodes.get(&node).and_then(|it| it.shard);
    order.trusted.iter().any(|name| name == membership.name_of(node))
        && shard.is_some_and(|shard| membership.replicas_of(shard).filter(is_wanted).eq([node]))
}

fn fault_of(status: &ReplicaStatus, is_trusted: bool, order: &Salvage<'_>) -> Option<&'static str> {
    match status {
        ReplicaStatus { is_loading: true, .. } => Some("is loading"),
        ReplicaStatus { is_damaged: true, .. } => Some("has a damaged checkpoint"),
        // The majority that outvoted it may be the ones that are wrong.
        ReplicaStatus { diverged: true, .. } if !is_trusted => Some(DIVERGED),
        ReplicaStatus { is_cut_short: true, .. } if !order.may_drop_writes => Some(
            "has a journal that is damaged before its end, or has lost its end (--allow-dropped takes \
             what is left)",
        ),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: Slot = Slot(10);

    fn with_snapshots_at(slots: [u64; 2]) -> Found {
        let files = (0..).map(PartitionId).map(FileId::Snapshot).zip(slots.map(Slot)).collect();
        let (shard, log, placed_at) = (ShardId(0), LogId(1), Slot(0));
        Found { shard, log, on_disk: END, diverged: false, applied: END, files, placed_at }
    }

    #[test]
    fn a_replica_that_is_ahead_in_one_file_is_not_covered_by_one_that_is_further_in_another() {
        let copied = with_snapshots_at([20, 5]);
        assert!(with_snapshots_at([5, 15]).has_file_beyond(END, Some(&copied)));
        assert!(with_snapshots_at([21, 5]).has_file_beyond(END, Some(&copied)));
        assert!(!with_snapshots_at([15, 10]).has_file_beyond(END, Some(&copied)));
        assert!(!copied.has_file_beyond(END, Some(&copied)));
    }
}
