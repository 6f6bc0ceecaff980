//! A copier between a model of a replica and a slow store, in simulated time.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use gridlog_cluster::Layout;
use gridlog_log_client::{Failure, Reader, admin};
use gridlog_protocol::timeouts::STATE_TRANSFER_HOLD;
use gridlog_protocol::wire::catch_up::{Answer, FileId, FileInfo, Question};
use gridlog_protocol::wire::status::{ReplicaStatus, Status};
use gridlog_protocol::{Epoch, LogId, Membership, NodeId, PartitionId, Settings, ShardId, Slot};
use indicatif::ProgressBar;
use xxhash_rust::xxh3::xxh3_64;

use super::{Copier, LaterFiles, PART_BYTES, Shared};
use crate::take::run_copiers;
use crate::{Error, Place, Source};

const LOG: LogId = LogId(1);
const UPLOAD: Duration = Duration::from_secs(20);

/// Its checkpoint is one file of two parts, which it replaces as soon as a hold has lapsed.
struct BusyReplica {
    slot: Cell<Slot>,
    last_asked: Cell<Instant>,
}

impl Reader for BusyReplica {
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

impl Source for BusyReplica {
    type Connection = ();

    fn reader(&self) -> &impl Reader {
        self
    }

    async fn membership(&self) -> Result<Arc<Membership>, admin::Error> {
        Ok(Arc::new(Layout::default().membership().unwrap()))
    }

    async fn status(&self, _: &Membership, _: NodeId) -> Result<Status, admin::Error> {
        let replica = Some(ReplicaStatus { log: Some(LOG), ..ReplicaStatus::default() });
        Ok(Status { replica, ..Status::default() })
    }

    async fn connect(&self, _: &Membership, _: NodeId) -> Result<(), admin::Error> {
        Ok(())
    }

    async fn ask(
        &self,
        (): &mut (),
        question: Question,
        _: Duration,
    ) -> Result<Answer, admin::Error> {
        let silence = self.now() - self.last_asked.replace(self.now());
        if silence > STATE_TRANSFER_HOLD.lifetime(Settings::default().patience) {
            self.slot.set(self.slot.get().next());
        }
        let (slot, bytes) = (self.slot.get(), 2 * PART_BYTES as u64);
        Ok(match question {
            Question::Checkpoint => {
                let hash = xxh3_64(&vec![0; bytes as usize]);
                let files = vec![FileInfo { id: FileId::Manifest, slot, bytes, hash }];
                let (placed_at, floors) = Default::default();
                Answer::Files { files, chunk_bytes: PART_BYTES as u32, placed_at, floors }
            }
            Question::Chunk { file, .. } if file.slot != slot => Answer::Replaced,
            Question::Chunk { offset, .. } => {
                Answer::Chunk(vec![0; PART_BYTES.min((bytes - offset) as usize)].into())
            }
            _ => Answer::Unable,
        })
    }
}

async fn copy_with(patience: Duration) -> Result<(), Error> {
    let last_asked = Cell::new(tokio::time::Instant::now().into_std());
    let shared = Shared {
        id: "backup".into(),
        log: LOG,
        epoch: Epoch::default(),
        since: Slot(0),
        source: &BusyReplica { slot: Cell::new(Slot(1)), last_asked },
        place: &Place::in_slow_memory(UPLOAD),
        patience,
        progress: &ProgressBar::hidden(),
        goal: &Cell::new(Slot(1)),
        later_files: LaterFiles::RaiseGoal,
    };
    Copier::new(ShardId(0), &shared).reach_goal().await
}

#[tokio::test(start_paused = true)]
async fn a_replica_holds_its_files_during_a_slow_upload() {
    copy_with(3 * UPLOAD).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_replica_is_let_go_if_an_upload_outlasts_the_timeout() {
    assert!(matches!(copy_with(UPLOAD / 2).await, Err(Error::Stalled { .. })));
}

const CHUNK_BYTES: u64 = 256 << 10;
const CHUNKS: u64 = 64;

/// Replicas behind thin links. Each has another version of its shard's only file.
struct DistantReplicas {
    clock: BusyReplica,
    /// A connection breaks after this many questions.
    questions_per_connection: u32,
    chunks_sent: Cell<u64>,
    /// When shard 0, whose file is tiny, was last asked, and the longest that it went unasked.
    small_shard: Cell<(Instant, Duration)>,
}

impl Source for DistantReplicas {
    type Connection = (NodeId, ShardId, u32);

    fn reader(&self) -> &impl Reader {
        &self.clock
    }

    async fn membership(&self) -> Result<Arc<Membership>, admin::Error> {
        Ok(Arc::new(Layout { shards: Some(2), ..Layout::default() }.membership().unwrap()))
    }

    async fn status(&self, all: &Membership, node: NodeId) -> Result<Status, admin::Error> {
        self.clock.status(all, node).await
    }

    async fn connect(
        &self,
        all: &Membership,
        node: NodeId,
    ) -> Result<Self::Connection, admin::Error> {
        Ok((node, all.nodes[&node].shard.unwrap(), self.questions_per_connection))
    }

    async fn ask(
        &self,
        (node, shard, left): &mut Self::Connection,
        question: Question,
        _: Duration,
    ) -> Result<Answer, admin::Error> {
        *left = left.checked_sub(1).ok_or(io::Error::other("the connection has broken"))?;
        let is_small = *shard == ShardId(0);
        if is_small {
            let ((last, longest), now) = (self.small_shard.get(), self.clock.now());
            self.small_shard.set((now, longest.max(now - last)));
        }
        let contents =
            vec![node.0 as u8; if is_small { 1 } else { (CHUNKS * CHUNK_BYTES) as usize }];
        Ok(match question {
            Question::Checkpoint => {
                let (bytes, hash) = (contents.len() as u64, xxh3_64(&contents));
                let files = vec![FileInfo { id: FileId::Manifest, slot: Slot(1), bytes, hash }];
                let (placed_at, floors) = Default::default();
                Answer::Files { files, chunk_bytes: CHUNK_BYTES as u32, placed_at, floors }
            }
            Question::Chunk { file, offset } => {
                self.clock.sleep(Duration::from_secs(1)).await;
                self.chunks_sent.set(self.chunks_sent.get() + u64::from(!is_small));
                Answer::Chunk(
                    contents[..CHUNK_BYTES.min(file.bytes - offset) as usize].to_vec().into(),
                )
            }
            _ => Answer::Held,
        })
    }
}

/// The backup's timeout is shorter than one part takes to arrive.
async fn copy_from_afar(questions_per_connection: u32) -> DistantReplicas {
    let now = tokio::time::Instant::now().into_std();
    let source = DistantReplicas {
        clock: BusyReplica { slot: Cell::new(Slot(1)), last_asked: Cell::new(now) },
        questions_per_connection,
        chunks_sent: Cell::new(0),
        small_shard: Cell::new((now, Duration::ZERO)),
    };
    let shared = Shared {
        id: "backup".into(),
        log: LOG,
        epoch: Epoch::default(),
        since: Slot(0),
        source: &source,
        place: &Place::in_slow_memory(Duration::ZERO),
        patience: Duration::from_secs(10),
        progress: &ProgressBar::hidden(),
        goal: &Cell::new(Slot(1)),
        later_files: LaterFiles::RaiseGoal,
    };
    run_copiers([0, 1].map(|shard| Copier::new(ShardId(shard), &shared)).into()).await.unwrap();
    source
}

#[tokio::test(start_paused = true)]
async fn a_backup_whose_connections_keep_breaking_fetches_no_chunk_twice() {
    assert_eq!(copy_from_afar(2).await.chunks_sent.get(), CHUNKS);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_has_been_copied_is_held_until_the_others_have_been() {
    let source = copy_from_afar(u32::MAX).await;
    let (last, longest) = source.small_shard.get();
    let lifetime = STATE_TRANSFER_HOLD.lifetime(Settings::default().patience);
    assert!(longest.max(source.clock.now() - last) < lifetime);
}

const HUNG: Duration = Duration::from_secs(1_000_000);

/// Replicas whose disks read one chunk at a time, even for an asker that has gone.
struct SlowDisks {
    clock: BusyReplica,
    /// How long a chunk takes on each replica's disk, and when that disk will next be free.
    disks: RefCell<BTreeMap<NodeId, (Duration, Instant)>>,
}

impl Source for SlowDisks {
    type Connection = NodeId;

    fn reader(&self) -> &impl Reader {
        &self.clock
    }

    async fn membership(&self) -> Result<Arc<Membership>, admin::Error> {
        self.clock.membership().await
    }

    async fn status(&self, all: &Membership, node: NodeId) -> Result<Status, admin::Error> {
        self.clock.status(all, node).await
    }

    async fn connect(&self, _: &Membership, node: NodeId) -> Result<NodeId, admin::Error> {
        Ok(node)
    }

    async fn ask(
        &self,
        node: &mut NodeId,
        question: Question,
        patience: Duration,
    ) -> Result<Answer, admin::Error> {
        let (now, (delay, free_at)) = (self.clock.now(), self.disks.borrow()[node]);
        let is_read = matches!(question, Question::Chunk { .. });
        let done_at = free_at.max(now) + delay * u32::from(is_read);
        self.disks.borrow_mut().insert(*node, (delay, done_at));
        self.clock.sleep_until(done_at.min(now + patience)).await;
        if done_at > now + patience {
            return Err(admin::Error::TimedOut);
        }
        let contents = [node.0 as u8; CHUNKS as usize];
        Ok(match question {
            Question::Checkpoint => {
                let hash = xxh3_64(&contents);
                let files =
                    vec![FileInfo { id: FileId::Manifest, slot: Slot(1), bytes: CHUNKS, hash }];
                let (placed_at, floors) = Default::default();
                Answer::Files { files, chunk_bytes: 1, placed_at, floors }
            }
            Question::Chunk { .. } => Answer::Chunk(contents[..1].to_vec().into()),
            _ => Answer::Held,
        })
    }
}

/// Also says how long the copy took.
async fn copy_from_disks(
    delays: [Duration; 3],
    patience: Duration,
) -> (Result<(), Error>, Duration) {
    let began = tokio::time::Instant::now().into_std();
    let membership = Layout::default().membership().unwrap();
    let disks = membership.replicas_of(ShardId(0)).zip(delays.map(|delay| (delay, began)));
    let source = SlowDisks {
        clock: BusyReplica { slot: Cell::new(Slot(1)), last_asked: Cell::new(began) },
        disks: RefCell::new(disks.collect()),
    };
    let shared = Shared {
        id: "backup".into(),
        log: LOG,
        epoch: Epoch::default(),
        since: Slot(0),
        source: &source,
        place: &Place::in_slow_memory(Duration::ZERO),
        patience,
        progress: &ProgressBar::hidden(),
        goal: &Cell::new(Slot(1)),
        later_files: LaterFiles::RaiseGoal,
    };
    let outcome = Copier::new(ShardId(0), &shared).reach_goal().await;
    (outcome, source.clock.now() - began)
}

#[tokio::test(start_paused = true)]
async fn a_backup_ends_if_each_answer_comes_within_its_timeout() {
    for patience in [15, 25, 40, 60, 600] {
        for delay in 1..patience.min(100) {
            let [delay, patience] = [delay, patience].map(Duration::from_secs);
            let (outcome, _) = copy_from_disks([delay; 3], patience).await;
            assert!(outcome.is_ok(), "answers of {delay:?} within {patience:?}: {outcome:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_soon_leaves_hung_disks_and_gives_up_if_all_are_hung() {
    let patience = Duration::from_secs(60);
    let (outcome, took) = copy_from_disks([HUNG, HUNG, Duration::ZERO], patience).await;
    assert!(outcome.is_ok() && took < Duration::from_secs(21), "{outcome:?} after {took:?}");
    let (outcome, took) = copy_from_disks([HUNG; 3], patience).await;
    assert!(matches!(outcome, Err(Error::Stalled { .. })) && took < 3 * patience, "{took:?}");
}
