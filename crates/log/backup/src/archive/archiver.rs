//! Keeps an archive growing: a follower for each shard's journal, and a base whenever a shard needs one.
//!
//! It reads replicas' disks, and they keep a bounded journal for it. So no write and no trimming waits for it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::{Either, select, try_join};
use futures_util::stream::{FuturesUnordered, StreamExt};
use gridlog_cluster::Config;
use gridlog_log_client::{ClusterWith, Reader, Routes, admin};
use gridlog_protocol::timeouts::STATE_TRANSFER_HOLD;
use gridlog_protocol::{Epoch, LogFormat, LogId, Membership, ShardId, Slot};
use indicatif::ProgressBar;
use xxhash_rust::xxh3::xxh3_64;

use super::follower::Follower;
use super::plan::Objects;
use super::{ArchiveError, Extent, Timeline, timeline};
use crate::shard::Copier;
use crate::source::Remote;
use crate::take::{check_machine, running_log};
use crate::{Error, Manifest, Place, Plan, Source};

/// The first format in which every replica can decode a follower's question.
pub(super) const FIRST_FORMAT: LogFormat = LogFormat::V6;
const BASE_LIFETIME_MS: u64 = 24 * 3_600_000;

/// What to archive, and where.
#[derive(Clone, Copy)]
pub struct Task<'a> {
    pub config: &'a Config,
    pub place: &'a Place,
    /// Every shard, if this is empty.
    pub shards: &'a [ShardId],
    /// How long the copy of a base may make no progress.
    pub patience: Duration,
    pub pace: Pace,
    pub report: &'a dyn Fn(Event<'_>),
    /// The IDs of its objects follow from this, so it must be random.
    pub seed: u64,
    pub began: SystemTime,
}

/// The simulator's clusters live for seconds and hold kilobytes, so it has a quicker pace than the default.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// How often a segment is stored, and how soon a request that has failed is made again.
    pub round: Duration,
    /// How much journal a shard with next to no state stores between bases.
    pub least_journal_bytes: u64,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { round: Duration::from_secs(1), least_journal_bytes: 64 << 20 }
    }
}

/// What an archiver tells its operator.
#[derive(Debug)]
pub enum Event<'a> {
    /// It has begun to add to this timeline.
    Began(&'a str),
    Base {
        shard: ShardId,
        slot: Slot,
        bytes: u64,
    },
    /// The shard's replicas no longer have the slots after this one.
    Gap(ShardId, Slot),
    /// It carries on, and tries again.
    Trouble(&'a Error),
}

/// What the followers of one timeline share.
pub(super) struct Archiver<'a, S> {
    pub source: &'a S,
    pub task: Task<'a>,
    pub log: LogId,
    pub timeline: String,
    /// Stands for the place, so that replicas keep one position for it however often an archiver restarts.
    pub id: u64,
    /// What was in the store at the start, and what has been added. Each base displaces its shard's earlier objects.
    pub objects: RefCell<Objects>,
    membership: RefCell<Arc<Membership>>,
    /// The epochs whose records this archiver has stored.
    recorded: RefCell<BTreeSet<Epoch>>,
    /// The source's time at [`Task::began`].
    began: Instant,
    last_id: &'a Cell<u64>,
}

/// Archives until it is dropped. Once it has begun a timeline, it outlasts any failure of the cluster or the store.
pub async fn run(cluster: &ClusterWith<impl Routes>, task: Task<'_>) -> Result<Infallible, Error> {
    let cluster = &cluster.clone().with_routes(());
    check_machine(task.config, cluster).await?;
    run_from(&Remote::new(cluster, task.patience), task).await
}

/// As [`run`], but with no network, clock or randomness of its own.
pub async fn run_from(source: &impl Source, task: Task<'_>) -> Result<Infallible, Error> {
    let Task { config, place, shards, report, .. } = task;
    let (began, last_id) = (source.reader().now(), &Cell::new(task.seed));
    loop {
        let membership = source.membership().await?;
        admin::check_format(membership.format)?;
        if membership.format < FIRST_FORMAT {
            return Err(ArchiveError::OldFormat.into());
        }
        if let Some(&shard) = shards.iter().find(|it| !membership.shards().contains(it)) {
            return Err(ArchiveError::NoShard(shard).into());
        }
        let log = running_log(source, &membership).await?;
        let timeline = timeline::name_of(config.cluster, log);
        let archiver = Archiver {
            objects: Timeline::read(place, &timeline, Extent::Newest).await?.objects.into(),
            id: xxh3_64(place.to_string().as_bytes()),
            membership: membership.into(),
            recorded: RefCell::default(),
            source,
            task,
            log,
            timeline,
            began,
            last_id,
        };
        // A place that cannot be written is a mistake at the start, and an outage only later.
        let (folder, manifest) = archiver.record_of(&archiver.membership());
        archiver.add(&folder, &manifest).await?;
        report(Event::Began(&archiver.timeline));
        archiver.follow_until_the_log_changes(shards).await?;
    }
}

impl<S: Source> Archiver<'_, S> {
    pub fn membership(&self) -> Arc<Membership> {
        self.membership.borrow().clone()
    }

    async fn follow_until_the_log_changes(&self, wanted: &[ShardId]) -> Result<(), Error> {
        let (mut followed, mut tasks) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            for shard in self.membership().shards() {
                if (wanted.is_empty() || wanted.contains(&shard)) && followed.insert(shard) {
                    tasks.push(self.follow(shard));
                }
            }
            let until_failure = async {
                while let Some(ended) = tasks.next().await {
                    ended?;
                }
                std::future::pending().await
            };
            let (Either::Left((is_same_log, _)) | Either::Right((is_same_log, _))) =
                select(pin!(self.look_again()), pin!(until_failure)).await;
            if !is_same_log? {
                return Ok(());
            }
        }
    }

    /// Waits a round, and takes up any later membership. Says whether the cluster may still be in this log.
    async fn look_again(&self) -> Result<bool, Error> {
        self.source.reader().sleep(self.task.pace.round).await;
        let latest = match self.source.membership().await {
            Ok(latest) => latest,
            Err(error) => {
                (self.task.report)(Event::Trouble(&error.into()));
                return Ok(true);
            }
        };
        admin::check_format(latest.format)?;
        match running_log(self.source, &latest).await {
            Ok(log) if log != self.log => return Ok(false),
            Ok(_) if latest.epoch > self.membership().epoch => _ = self.membership.replace(latest),
            _ => {}
        }
        Ok(true)
    }

    /// Ends when the shard is removed.
    async fn follow(&self, shard: ShardId) -> Result<(), Error> {
        let follower = &Follower::new(self, shard);
        let storing = pin!(try_join(follower.store_journal(), self.take_bases(follower)));
        match select(pin!(follower.watch_replicas()), storing).await {
            Either::Left(_) => Ok(()),
            Either::Right((Err(error), _)) => Err(error),
        }
    }

    /// Repeats a request until the store has taken it.
    pub async fn persist<T>(
        &self,
        request: impl AsyncFn() -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            match request().await {
                Err(error @ Error::Store { .. }) => (self.task.report)(Event::Trouble(&error)),
                outcome => return outcome,
            }
            self.source.reader().sleep(self.task.pace.round).await;
        }
    }

    pub async fn store_epoch(&self, membership: &Membership) -> Result<(), Error> {
        if !self.recorded.borrow().contains(&membership.epoch) {
            admin::check_format(membership.format)?;
            let (folder, manifest) = self.record_of(membership);
            self.persist(async || self.add(&folder, &manifest).await).await?;
            self.recorded.borrow_mut().insert(membership.epoch);
        }
        Ok(())
    }

    fn record_of(&self, membership: &Membership) -> (String, Manifest) {
        let progress = ProgressBar::hidden();
        let manifest = self.new_plan(&progress).manifest(membership.since, Vec::new(), membership);
        let folder = format!("{}/epochs/{}-{}", self.timeline, membership.epoch, manifest.id);
        (folder, Manifest { id: self.timeline.clone(), ..manifest })
    }

    fn new_plan<'a>(&'a self, progress: &'a ProgressBar) -> Plan<'a> {
        let Task { config, place, patience, .. } = self.task;
        self.last_id.update(|id| xxh3_64(&id.to_le_bytes()));
        Plan { id: self.last_id.get(), began: self.now(), config, place, patience, progress }
    }

    fn now(&self) -> SystemTime {
        self.task.began + (self.source.reader().now() - self.began)
    }

    fn now_ms(&self) -> u64 {
        self.now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
    }

    async fn add(&self, folder: &str, manifest: &Manifest) -> Result<(), Error> {
        self.task.place.make_folder(folder)?;
        manifest.write(&self.task.place.child(folder)).await?;
        self.objects.borrow_mut().add(folder, manifest, self.now_ms());
        Ok(())
    }

    /// A base postpones its replica's checkpoints, so at most half of the time goes to copying.
    async fn take_bases(&self, follower: &Follower<'_, S>) -> Result<Infallible, Error> {
        let (clock, shard) = (self.source.reader(), follower.shard);
        let (mut format, mut doubts) = (self.membership().format, 0);
        loop {
            clock.sleep(self.task.pace.round / 4).await;
            let (began, membership) = (clock.now(), self.membership());
            let is_owner = membership.placement.map.shards().any(|it| it == shard);
            let Some(stored) = follower.stored.get().filter(|_| is_owner) else { continue };
            // The last base may have been copied from a replica that has since been found to be wrong.
            let reasons = (membership.format, follower.divergences.get());
            if reasons == (format, doubts) && !self.needs_base(shard, stored) {
                continue;
            }
            let mut rest = Duration::ZERO;
            match self.take_base(shard, stored, &membership).await {
                Ok(()) => (format, doubts) = reasons,
                // The next attempt has the new membership.
                Err(Error::Moving) => {}
                Err(error) => {
                    (self.task.report)(Event::Trouble(&error));
                    // The hold outlasts the attempt. A store that refuses at once would renew it for ever.
                    rest = 2 * STATE_TRANSFER_HOLD.lifetime(self.task.config.settings().patience);
                }
            }
            clock.sleep(rest + (clock.now() - began)).await;
        }
    }

    fn needs_base(&self, shard: ShardId, stored: Slot) -> bool {
        let objects = self.objects.borrow();
        let newest = objects.bases.iter().filter(|it| it.shard == shard).max_by_key(|it| it.slot);
        let Some(base) = newest.filter(|base| objects.reach(base) >= stored) else { return true };
        let journal = objects.segments_of(shard).filter(|it| it.last > base.slot);
        journal.map(|it| it.bytes).sum::<u64>()
            > self.task.pace.least_journal_bytes.max(2 * base.bytes)
            || self.now_ms().saturating_sub(base.stored_ms) > BASE_LIFETIME_MS
    }

    /// Backs up one shard, at `stored` or later, so that the follower's segments lead on from the base.
    async fn take_base(
        &self,
        shard: ShardId,
        stored: Slot,
        membership: &Membership,
    ) -> Result<(), Error> {
        let (progress, timeline) = (ProgressBar::hidden(), &self.timeline);
        let plan = self.new_plan(&progress);
        let goal = Cell::new(stored.max(membership.since).max(Slot(1)));
        let mut shared = plan.shared(self.source, self.log, membership, &goal);
        let id = std::mem::take(&mut shared.id);
        shared.id = format!("{timeline}/parts/{id}");
        let mut copier = Copier::new(shard, &shared);
        let reached = copier.reach_goal().await;
        let slot = goal.get();
        if reached.is_err() || !self.is_in_force(membership, shard, slot).await {
            copier.abandon().await;
            return reached.and(Err(Error::Moving));
        }
        let folder = format!("{timeline}/bases/{}", timeline::name_of_base(shard, slot, &id));
        let mut copy = copier.finish().await;
        copy.state_hash = None;
        let mut manifest =
            Manifest { id: timeline.clone(), ..plan.manifest(slot, vec![copy], membership) };
        manifest.places = self.source.register(self.task.place, &manifest).await;
        self.persist(async || self.add(&folder, &manifest).await).await?;
        if let Err(error) = self.source.link_records(self.task.place, &manifest).await {
            (self.task.report)(Event::Trouble(&error));
        }
        let Objects { bases, segments, .. } = &mut *self.objects.borrow_mut();
        bases.retain(|it| it.shard != shard || it.folder == folder);
        segments.retain(|it| it.shard != shard || it.last > slot);
        (self.task.report)(Event::Base { shard, slot, bytes: manifest.size_bytes() });
        Ok(())
    }

    /// Whether no later membership took effect by `slot`. A base must record the one that is in force.
    async fn is_in_force(&self, membership: &Membership, shard: ShardId, slot: Slot) -> bool {
        for node in membership.replicas_of(shard) {
            let Ok(status) = self.source.status(membership, node).await else { continue };
            let has_passed =
                status.replica.is_some_and(|it| it.log == Some(self.log) && it.applied >= slot);
            if has_passed && status.epoch == membership.epoch {
                return true;
            }
        }
        let next = Epoch(membership.epoch.0 + 1);
        self.objects.borrow().epochs.get(&next).is_some_and(|(since, _)| *since > slot)
    }
}
