//! Backups from models of replicas whose log has stopped, in simulated time.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use gridlog_cluster::{Config, Layout};
use gridlog_log_client::{Failure, Reader, admin};
use gridlog_protocol::wire::addressed::Addressed;
use gridlog_protocol::wire::builder::BatchBuilder;
use gridlog_protocol::wire::catch_up::{Answer, FileId, FileInfo, Question};
use gridlog_protocol::wire::status::{ReplicaStatus, Status};
use gridlog_protocol::wire::value::{Body, Broadcast, Command, ReplyTo, Stamp, Value};
use gridlog_protocol::*;
use indicatif::ProgressBar;
use xxhash_rust::xxh3::xxh3_64;

use super::replicas::Replicas;
use super::{Extent, Salvage, salvage_from};
use crate::{Error, Manifest, Place, Plan, Source};

const LOG: LogId = LogId(1);
const PATIENCE: Duration = Duration::from_secs(60);
/// Both are of shard 0 at first.
const MOVED: PartitionId = PartitionId(0);
const STAYING: PartitionId = PartitionId(2);
const SOURCE: ShardId = ShardId(0);
const DESTINATION: ShardId = ShardId(1);

#[derive(Default)]
struct Disk {
    /// The journal has the slots after the manifest's, up to `end`.
    manifest: u64,
    end: u64,
    placed_at: u64,
    /// The files besides the manifest, with their slots. Each has one byte.
    files: Vec<(FileId, u64)>,
    /// How long each answer takes.
    delay: Duration,
    /// It lists its files, but cannot read them.
    is_unreadable: bool,
}

fn journal_to(end: u64) -> Disk {
    Disk { end, ..Disk::default() }
}

struct Stopped {
    config: Config,
    last: Membership,
    disks: BTreeMap<NodeId, Disk>,
    /// Every other slot is a no-op.
    writes: BTreeMap<Slot, Value>,
    pages_read: Cell<u32>,
}

impl Stopped {
    /// Takes the disks of each shard's replicas.
    fn new<const SHARDS: usize, const REPLICAS: usize>(disks: [[Disk; REPLICAS]; SHARDS]) -> Self {
        let (shards, replicas) = (Some(SHARDS as _), Some(REPLICAS as _));
        let first = Layout { shards, replicas, ..Layout::default() }.membership().unwrap();
        let nodes = first.shards().into_iter().flat_map(|shard| first.replicas_of(shard));
        Stopped {
            disks: nodes.zip(disks.into_iter().flatten()).collect(),
            last: Membership { log: Some(LOG), epoch: Epoch(1), ..first.clone() },
            config: Config::new(first, MachineId::new("test", 1).unwrap()),
            writes: BTreeMap::new(),
            pages_read: Cell::new(0),
        }
    }

    fn with_move_begun_at(mut self, slot: u64) -> Self {
        let placement = &mut self.last.placement;
        placement.target.insert(placement.map.clone()).put(MOVED, DESTINATION);
        self.last.since = Slot(slot);
        self
    }

    fn with_move_ended_at(self, slot: u64) -> Self {
        let mut cluster = self.with_move_begun_at(slot);
        cluster.last.placement = cluster.last.placement.finished();
        cluster
    }

    fn with_write(mut self, slot: u64, push: impl FnOnce(&mut BatchBuilder)) -> Self {
        let mut batch = BatchBuilder::default();
        push(&mut batch);
        let body = Body::Batches(vec![batch.seal(|_| NodeId(0))]);
        self.writes.insert(Slot(slot), Value { stamp: Stamp::default(), body });
        self
    }

    async fn back_up(&self, extent: Extent, may_drop_writes: bool) -> Result<Manifest, Error> {
        let (log, without, patience, on_waiting) = (None, &[][..], PATIENCE, &|_: &_, _: &_| {});
        let order = Salvage {
            log,
            extent,
            addresses: &[],
            without,
            trusted: &[],
            may_drop_writes,
            patience,
            on_waiting,
        };
        let (config, place, progress) = (&self.config, &Place::in_memory(), &ProgressBar::hidden());
        let plan = Plan { id: 1, began: SystemTime::UNIX_EPOCH, config, place, patience, progress };
        let replicas = Replicas::find(config, self, &order).await?;
        Ok(salvage_from(self, &replicas, &order, &plan, async |_| Ok(())).await?.manifest)
    }

    async fn back_up_unevenly(&self) -> Result<Manifest, Error> {
        self.back_up(Extent::EndOfEachShard, false).await
    }

    async fn assert_needs_consent(&self, extent: Extent) {
        let refused = self.back_up(extent, false).await.map(|manifest| manifest.uneven);
        assert!(matches!(refused, Err(Error::MovedWrites { .. })), "{refused:?}");
        self.back_up(extent, true).await.unwrap();
    }

    fn page(&self, node: NodeId, after: Slot, through: Slot) -> Answer {
        let (disk, shard) = (&self.disks[&node], self.last.nodes[&node].shard.unwrap());
        let value = |slot| match self.writes.get(&Slot(slot)) {
            Some(write) => write.for_shard(shard),
            None => Value::no_op(Stamp::default()),
        };
        let values: Vec<_> = (after.0 + 1..=through.0.min(disk.end)).map(value).collect();
        match after.0 < disk.manifest || values.is_empty() {
            true => Answer::Unable,
            false => Answer::Slots { values, more: false },
        }
    }
}

impl Reader for Stopped {
    async fn read(&self, _: PartitionId, _: &[u8]) -> Result<Vec<u8>, Failure> {
        Err(Failure::Unavailable)
    }

    fn timeout(&self) -> Duration {
        Duration::ZERO
    }

    fn now(&self) -> Instant {
        tokio::time::Instant::now().into_std()
    }

    async fn sleep_until(&self, deadline: Instant) {
        tokio::time::sleep_until(deadline.into()).await;
    }
}

impl Source for Stopped {
    type Connection = NodeId;

    fn reader(&self) -> &impl Reader {
        self
    }

    async fn membership(&self) -> Result<Arc<Membership>, admin::Error> {
        Ok(Arc::new(self.last.clone()))
    }

    async fn status(&self, _: &Membership, node: NodeId) -> Result<Status, admin::Error> {
        let (log, end) = (Some(LOG), Slot(self.disks[&node].end));
        let replica = ReplicaStatus { log, applied: end, on_disk: end, ..ReplicaStatus::default() };
        Ok(Status { replica: Some(replica), ..Status::default() })
    }

    async fn connect(&self, _: &Membership, node: NodeId) -> Result<NodeId, admin::Error> {
        Ok(node)
    }

    async fn ask(
        &self,
        &mut node: &mut NodeId,
        question: Question,
        patience: Duration,
    ) -> Result<Answer, admin::Error> {
        let disk = &self.disks[&node];
        self.sleep(disk.delay.min(patience)).await;
        if disk.delay > patience {
            return Err(admin::Error::TimedOut);
        }
        let contents = [node.0 as u8];
        Ok(match question {
            Question::Checkpoint => {
                let hash = xxh3_64(&contents);
                let info = |(id, slot)| FileInfo { id, slot: Slot(slot), bytes: 1, hash };
                let files = disk.files.iter().copied().chain([(FileId::Manifest, disk.manifest)]);
                let (placed_at, floors) = (Slot(disk.placed_at), BTreeMap::new());
                Answer::Files {
                    files: files.map(info).collect(),
                    chunk_bytes: 1,
                    placed_at,
                    floors,
                }
            }
            Question::Chunk { .. } if !disk.is_unreadable => {
                Answer::Chunk(contents.to_vec().into())
            }
            Question::After(after) => self.page(node, after, Slot::MAX),
            Question::Between { after, through } => {
                self.pages_read.set(self.pages_read.get() + 1);
                self.page(node, after, through)
            }
            _ => Answer::Unable,
        })
    }
}

fn command() -> Command<'static> {
    let reply_to = ReplyTo { unbatcher: NodeId(0), conn: ConnId(1), tag: Tag(1) };
    let (principal, client, seq) = (Principal(0), ClientId(1), Seq(1));
    Command { reply_to, principal, client, seq, floor: seq, width: 1, bytes: b"write" }
}

fn write_during_move(batch: &mut BatchBuilder) {
    let (partition, responder, command) = (MOVED, NodeId(0), command());
    batch.push_broadcast(&Broadcast::Moving { partition, responder, command });
}

fn write_to(partition: PartitionId) -> impl FnOnce(&mut BatchBuilder) {
    move |batch| batch.push_command(SOURCE, partition, command())
}

fn transaction(batch: &mut BatchBuilder) {
    let participants = Participants::from_iter([STAYING, MOVED]);
    let record = Addressed::Transaction { participants: participants.clone(), command: command() };
    batch.push_addressed(&participants, &record, &Placement::even(2), Epoch(0));
}

/// The move ended in slot 20, and its destination in slot 10.
fn destination_ends_early(source: Disk) -> Stopped {
    Stopped::new([[source], [journal_to(10)]]).with_move_ended_at(20)
}

#[tokio::test(start_paused = true)]
async fn writes_that_the_destination_of_a_move_has_missed_are_dropped_only_by_consent() {
    // The source may itself end before the move did.
    for end in [15, 30] {
        let cluster = || destination_ends_early(journal_to(end));
        let extent = Extent::EndOfEachShard;
        cluster().with_write(11, write_during_move).assert_needs_consent(extent).await;
        cluster().with_write(15, transaction).assert_needs_consent(extent).await;
        // The destination had the partition once, gave it away, and has been given it back.
        cluster().with_write(15, write_to(MOVED)).assert_needs_consent(extent).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_that_has_been_drained_is_searched_too() {
    let mut cluster = destination_ends_early(journal_to(30)).with_write(15, write_during_move);
    cluster.last.placement.map.spread = vec![DESTINATION];
    cluster.assert_needs_consent(Extent::EndOfEachShard).await;
}

#[tokio::test(start_paused = true)]
async fn slots_of_a_move_that_no_journal_shows_may_have_had_writes() {
    let compacted = Disk { manifest: 25, placed_at: 20, ..journal_to(30) };
    let ahead = Disk { files: vec![(FileId::Snapshot(MOVED), 15)], ..journal_to(10) };
    for source in [compacted, ahead] {
        destination_ends_early(source).assert_needs_consent(Extent::EndOfEachShard).await;
    }
}

#[tokio::test(start_paused = true)]
async fn writes_that_the_source_of_an_unfinished_move_has_missed_are_dropped_only_by_consent() {
    for extent in [Extent::CommonSlot, Extent::EndOfEachShard] {
        let mut cluster = Stopped::new([[journal_to(10)], [journal_to(30)]]);
        cluster.last.placement.map.spread = vec![SOURCE];
        let cluster = cluster.with_move_begun_at(5).with_write(30, write_during_move);
        cluster.assert_needs_consent(extent).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_has_missed_no_write_of_a_move_may_end_early() {
    let cluster = destination_ends_early(journal_to(30)).with_write(10, write_during_move);
    cluster.with_write(15, write_to(STAYING)).back_up_unevenly().await.unwrap();

    // The last change of membership moved nothing, as a later checkpoint shows.
    let source = Disk { manifest: 25, placed_at: 10, ..journal_to(30) };
    destination_ends_early(source).back_up_unevenly().await.unwrap();
}

/// The first replica's snapshot is ahead of both journals.
fn with_a_later_snapshot(is_unreadable: bool, peers_slot: u64) -> Stopped {
    let with = |slot| Disk { files: vec![(FileId::Snapshot(MOVED), slot)], ..journal_to(10) };
    Stopped::new([[Disk { is_unreadable, ..with(20) }, with(peers_slot)]])
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_fails_is_replaced_by_one_with_earlier_snapshots_only_by_consent() {
    let cluster = with_a_later_snapshot(true, 15);
    let refused = cluster.back_up_unevenly().await.map(|manifest| manifest.slot);
    assert!(matches!(refused, Err(Error::Stalled { .. })), "{refused:?}");
    assert_eq!(cluster.back_up(Extent::EndOfEachShard, true).await.unwrap().slot, Slot(15));
    assert_eq!(with_a_later_snapshot(true, 20).back_up_unevenly().await.unwrap().slot, Slot(20));
}

#[tokio::test(start_paused = true)]
async fn an_uneven_backup_prefers_the_replica_with_the_latest_snapshots() {
    let cluster = with_a_later_snapshot(false, 5);
    for may_drop_writes in [false, true] {
        let manifest = cluster.back_up(Extent::EndOfEachShard, may_drop_writes).await;
        assert_eq!(manifest.unwrap().slot, Slot(20));
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_bundle_may_have_an_earlier_snapshot_of_some_partition() {
    let with = |slot| Disk { files: vec![(FileId::Bundle(0), slot)], ..journal_to(10) };
    let refused = Stopped::new([[with(20), with(15)]]).back_up_unevenly().await.map(drop);
    assert!(matches!(refused, Err(Error::LaterWrites { .. })), "{refused:?}");
    Stopped::new([[with(20), with(10)]]).back_up_unevenly().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_slow_disk_is_given_the_whole_timeout_for_each_question_before_the_copy() {
    let with = |delay| Stopped::new([[Disk { delay, ..journal_to(30) }], [journal_to(10)]]);
    let cluster = with(PATIENCE - Duration::from_secs(1));
    assert_eq!(cluster.back_up(Extent::CommonSlot, false).await.unwrap().slot, Slot(10));
    assert!(cluster.pages_read.get() > 0, "its later slots were searched for writes");
    let refused = with(2 * PATIENCE).back_up(Extent::CommonSlot, false).await.map(drop);
    assert!(matches!(refused, Err(Error::Unaccounted { .. })), "{refused:?}");
}

impl Stopped {
    /// The journals have this change of membership, but no node had saved it when they stopped.
    fn with_unsaved_change(mut self, slot: u64, change: impl FnOnce(&mut Membership)) -> Self {
        let mut next = Membership { epoch: Epoch(2), since: Slot(slot), ..self.last.clone() };
        change(&mut next);
        let body = Body::Reconfigure(Arc::new(next));
        self.writes.insert(Slot(slot), Value { stamp: Stamp::default(), body });
        self
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_whose_start_only_the_destinations_disk_shows_costs_writes_only_by_consent() {
    let compacted = Disk { manifest: 25, placed_at: 20, ..journal_to(30) };
    for destination in [journal_to(30), compacted] {
        let mut cluster = Stopped::new([[journal_to(10)], [destination]]);
        cluster.last.placement.map.spread = vec![SOURCE];
        let cluster = cluster.with_unsaved_change(20, |Membership { placement, .. }| {
            placement.target.insert(placement.map.clone()).put(MOVED, DESTINATION);
        });
        let cluster = cluster.with_write(22, write_during_move);
        cluster.assert_needs_consent(Extent::EndOfEachShard).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_whose_end_only_the_journals_show_is_taken_from_its_destination() {
    let mut cluster = Stopped::new([[journal_to(30)], [journal_to(30)]]);
    cluster.last.placement.map.spread = vec![SOURCE];
    let cluster = cluster.with_move_begun_at(5).with_unsaved_change(20, |next| {
        next.placement = next.placement.finished();
    });
    let manifest = cluster.back_up(Extent::CommonSlot, false).await.unwrap();
    let shards = Vec::from_iter(manifest.shards.iter().map(|copy| copy.shard));
    assert_eq!((manifest.slot, shards), (Slot(30), vec![SOURCE, DESTINATION]));
}

#[tokio::test(start_paused = true)]
async fn a_change_that_only_the_journals_show_does_not_bring_back_old_addresses() {
    let cluster = Stopped::new([[journal_to(30)]]).with_unsaved_change(20, |next| {
        next.nodes.values_mut().for_each(|member| member.address.insert_str(0, "old-"));
    });
    let last = cluster.back_up(Extent::CommonSlot, false).await.unwrap().membership();
    assert_eq!((last.epoch, &last.nodes), (Epoch(2), &cluster.last.nodes));
}

#[tokio::test(start_paused = true)]
async fn a_move_that_ended_long_ago_costs_nothing_after_another_change_of_membership() {
    for manifest in [25, 45] {
        let disk = |end| Disk { manifest, placed_at: 20, ..journal_to(end) };
        let cluster = Stopped::new([[disk(60)], [disk(50)]]).with_move_ended_at(40);
        assert_eq!(cluster.back_up(Extent::CommonSlot, false).await.unwrap().slot, Slot(50));
        cluster.with_write(55, write_to(STAYING)).back_up_unevenly().await.unwrap();
    }
}
