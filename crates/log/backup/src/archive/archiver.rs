//! Keeps an archive growing: a follower for each shard's journal, and a base whenever a shard needs one.
//!
//! It reads replicas' disks, and they keep a bounded journal for it. So no write and no trimming waits for it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::{Either, select, try_join5};
use futures_util::stream::{FuturesUnordered, StreamExt};
use gridlog_cluster::Config;
use gridlog_log_client::{ClusterWith, Reader, Routes, admin};
use gridlog_protocol::{Epoch, LogFormat, LogId, Membership, ShardId, Slot};
use indicatif::ProgressBar;
use tokio::sync::{Mutex, Semaphore};
use xxhash_rust::xxh3::xxh3_64;

use super::follower::Follower;
use super::plan::{Base, Objects};
use super::segment::Segment;
use super::{ArchiveError, timeline};
use crate::repeater::Repeater;
use crate::source::Remote;
use crate::take::{check_machine, running_log};
use crate::{Error, Manifest, Place, Plan, Source};

/// The first format in which every replica can decode a follower's question.
pub(super) const FIRST_FORMAT: LogFormat = LogFormat::V6;
/// How much of the journal, of all shards together, may be on its way from the replicas to the store.
const JOURNAL_MEMORY_BYTES: usize = 48 << 20;
/// Each copy of a base holds a part in memory.
const COPIES_AT_ONCE: usize = 4;
/// An object in each timeline that is never written again. See [`identify`].
const ANCHOR: &str = "anchor";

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
    /// The shard's newest slot that can be restored is at least this old.
    Late {
        shard: ShardId,
        behind: Duration,
    },
    /// The store lacks an object that the shard's newest slot needs, so a base is taken.
    Lost(ShardId),
    /// Other replicas' journals differ from the one that a base was copied from, soon after this slot.
    Disputed {
        shard: ShardId,
        replica: &'a str,
        after: Slot,
    },
    /// It carries on, and tries again.
    Trouble(&'a Error),
}

/// What the followers of one timeline share.
pub(super) struct Archiver<'a, S> {
    pub source: &'a S,
    pub task: Task<'a>,
    pub log: LogId,
    pub timeline: String,
    /// Replicas keep one position for each archive, under this.
    pub id: u64,
    /// What this process has stored. Each base displaces its shard's earlier objects.
    pub objects: RefCell<Objects>,
    /// These three bound its memory, however many shards there are. `memory` has a permit for each byte.
    pub memory: Semaphore,
    pub copies: Semaphore,
    pub listing: Mutex<()>,
    manifests: Repeater,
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
        let (start, clock) = (Repeater::new(task.pace.round), source.reader());
        let archiver = Archiver {
            id: start.send(clock, async || identify(place, &timeline, task.seed).await).await?,
            objects: RefCell::default(),
            memory: Semaphore::new(JOURNAL_MEMORY_BYTES),
            copies: Semaphore::new(COPIES_AT_ONCE),
            listing: Mutex::new(()),
            manifests: Repeater::new(task.pace.round),
            membership: membership.into(),
            recorded: RefCell::default(),
            source,
            task,
            log,
            timeline,
            began,
            last_id,
        };
        // A place that cannot be listed or written is a mistake at the start, and an outage only later.
        let (folder, manifest) = archiver.record_of(&archiver.membership());
        start.send(clock, async || place.child(&folder).objects().await).await?;
        start.send(clock, async || archiver.write(&folder, &manifest).await).await?;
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
        let first = self.membership().shards();
        loop {
            for shard in self.membership().shards() {
                if (wanted.is_empty() || wanted.contains(&shard)) && followed.insert(shard) {
                    tasks.push(self.follow(shard, first.contains(&shard)));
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
    async fn follow(&self, shard: ShardId, may_have_base: bool) -> Result<(), Error> {
        let follower = &Follower::new(self, shard, may_have_base);
        let storing = pin!(try_join5(
            follower.read_journal(),
            follower.store_journal(),
            follower.take_bases(),
            follower.audit(),
            follower.watch_lag(),
        ));
        match select(pin!(follower.watch_replicas()), storing).await {
            Either::Left(_) => Ok(()),
            Either::Right((Err(error), _)) => Err(error),
        }
    }

    /// Repeats a request until the store has taken it.
    pub async fn persist<T>(
        &self,
        repeater: &Repeater,
        request: impl AsyncFn() -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            match repeater.send(self.source.reader(), &request).await {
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
            self.add(&folder, &manifest).await?;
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

    pub fn new_plan<'a>(&'a self, progress: &'a ProgressBar) -> Plan<'a> {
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

    /// Stores a base's manifest, or the record of an epoch.
    pub async fn add(&self, folder: &str, manifest: &Manifest) -> Result<(), Error> {
        self.persist(&self.manifests, async || self.write(folder, manifest).await).await
    }

    async fn write(&self, folder: &str, manifest: &Manifest) -> Result<(), Error> {
        self.task.place.make_folder(folder)?;
        manifest.write(&self.task.place.child(folder)).await?;
        self.objects.borrow_mut().add(folder, manifest, self.now_ms());
        Ok(())
    }

    /// Joins the segment to the one before it, so that `objects` does not grow.
    pub fn note_segment(&self, mut segment: Segment) {
        let objects = &mut *self.objects.borrow_mut();
        let before = objects.segments_of(segment.shard).find(|it| it.last.next() == segment.first);
        if let Some(before) = before.cloned() {
            segment.first = before.first;
            objects.segments.remove(&before);
        }
        objects.segments.insert(segment);
    }

    /// The shard's base, with the last slot that it reaches, unless this process has none that it relies on.
    pub fn base_of(&self, shard: ShardId) -> Option<(Base, Slot)> {
        let objects = self.objects.borrow();
        let base = objects.bases.iter().rfind(|it| it.shard == shard)?;
        Some((base.clone(), objects.reach(base)))
    }

    pub fn reach_of(&self, shard: ShardId) -> Option<Slot> {
        self.base_of(shard).map(|(_, reach)| reach)
    }

    pub fn is_owner(&self, shard: ShardId) -> bool {
        self.membership().placement.map.shards().any(|it| it == shard)
    }

    pub fn is_short_of_memory(&self) -> bool {
        self.memory.available_permits() < JOURNAL_MEMORY_BYTES / 4
    }
}

/// Tells this timeline in this place from every other, even from its copies and from one at the same path on
/// another machine. It stays the same however often an archiver restarts.
async fn identify(place: &Place, timeline: &str, random: u64) -> Result<u64, Error> {
    let folder = place.child(timeline);
    place.make_folder(timeline)?;
    if folder.get(ANCHOR).await?.is_none() {
        folder.create(ANCHOR, format!("{random:016x}\n").into_bytes()).await?;
    }
    let missing = || Error::Missing(folder.name_of(ANCHOR));
    let contents = folder.get(ANCHOR).await?.ok_or_else(missing)?;
    let location = folder.location(ANCHOR).await?.ok_or_else(missing)?;
    // With the top bit set it always has the same length in a message, so a simulation repeats.
    Ok(xxh3_64(&[&contents, location.as_bytes()].concat()) | 1 << 63)
}
