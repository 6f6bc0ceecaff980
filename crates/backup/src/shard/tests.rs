//! A copier between a model of a replica and a slow store, in simulated time.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use gridlog_client::{Failure, Reader, admin};
use gridlog_cluster::Layout;
use gridlog_protocol::timeouts::STATE_TRANSFER_HOLD;
use gridlog_protocol::wire::catch_up::{Answer, FileId, FileInfo, Question};
use gridlog_protocol::wire::status::{ReplicaStatus, Status};
use gridlog_protocol::{Epoch, LogId, Membership, NodeId, PartitionId, Settings, ShardId, Slot};
use indicatif::ProgressBar;
use xxhash_rust::xxh3::xxh3_64;

use super::{Copier, LaterFiles, PART_BYTES, Shared};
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

    async fn ask(&self, (): &mut (), question: Question) -> Result<Answer, admin::Error> {
        let silence = self.now() - self.last_asked.replace(self.now());
        if silence > STATE_TRANSFER_HOLD.lifetime(Settings::default().patience) {
            self.slot.set(self.slot.get().next());
        }
        let (slot, bytes) = (self.slot.get(), 2 * PART_BYTES as u64);
        Ok(match question {
            Question::Checkpoint => {
                let hash = xxh3_64(&vec![0; bytes as usize]);
                let files = vec![FileInfo { id: FileId::Manifest, slot, bytes, hash }];
                Answer::Files { files, chunk_bytes: PART_BYTES as u32, placed_at: Slot(0) }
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
