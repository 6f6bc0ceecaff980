//! An archiver beside a model of one shard's replicas, in simulated time.

mod keeping_up;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use gridlog_cluster::{Config, Layout};
use gridlog_log_client::{Failure, Reader, admin};
use gridlog_protocol::grid::Standing;
use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::wire::status::{AcceptorStatus, ReplicaStatus, StateHash, Status};
use gridlog_protocol::wire::value::{Stamp, Value};
use gridlog_protocol::{
    ClusterId, LogId, MachineId, Membership, NodeId, PartitionId, ShardId, Slot,
};
use tokio::time::Instant;

use super::segment::Packed;
use super::{ArchiveError, Event, Extent, Pace, Task, Timeline, run_from};
use crate::{Error, Place, Source};

const PATIENCE: Duration = Duration::from_secs(10);
const SECONDS: u64 = 40;
const AGREED: StateHash = StateHash { slot: Slot(1), log: 1, state: 1 };

/// Their log gains a slot each second. They never get round to offering their files, so no base is finished.
pub(crate) struct Replicas {
    log: LogId,
    began: Instant,
    /// The first replica that is asked for this slot's successor has lost its journal from then on.
    rebuilt_at: Slot,
    rebuilt: Cell<Option<NodeId>>,
    /// The seconds in which a question has held a replica's files.
    held: RefCell<BTreeSet<u64>>,
}

impl Replicas {
    pub fn of(log: u64) -> Replicas {
        let (rebuilt, held) = Default::default();
        Replicas { log: LogId(log), began: Instant::now(), rebuilt_at: Slot::MAX, rebuilt, held }
    }

    fn end(&self) -> Slot {
        Slot(1 + self.began.elapsed().as_secs())
    }

    /// Archives for [`SECONDS`], in which there must be no gap, and gives the timeline's name.
    async fn archive(&self, place: &Place, cluster: u64) -> String {
        let config = Config::new(membership(), MachineId::constant("kv", 1));
        let (config, name) =
            (&Config { cluster: ClusterId(cluster), ..config }, RefCell::default());
        let report = &|event: Event<'_>| match event {
            Event::Began(timeline) => _ = name.replace(timeline.to_owned()),
            Event::Gap(..) => panic!("{event:?}"),
            _ => {}
        };
        let (pace, began) = (Pace::default(), SystemTime::UNIX_EPOCH);
        let task =
            Task { config, place, shards: &[], patience: PATIENCE, pace, report, seed: 1, began };
        let ended = tokio::time::timeout(Duration::from_secs(SECONDS), run_from(self, task)).await;
        assert!(ended.is_err(), "{ended:?}");
        name.take()
    }

    /// Archives to a new place, and gives the segments in order. Between them they must have every slot.
    async fn segments(&self) -> Vec<Packed> {
        let (place, mut segments) = (&Place::in_memory(), Vec::new());
        let name = &self.archive(place, 1).await;
        let mut end = Slot(1);
        for segment in &Timeline::read(place, name, Extent::Whole).await.unwrap().objects.segments {
            assert_eq!(segment.first, std::mem::replace(&mut end, segment.last).next());
            let bytes = place.get_part(&segment.part_of(name)).await.unwrap();
            segments.push(Packed::decode(&bytes, name, ShardId(0)).unwrap());
        }
        assert!(end.plus(3) >= self.end(), "the archive ends at {end}");
        segments
    }
}

fn membership() -> Membership {
    Layout::default().membership().unwrap()
}

impl Reader for Replicas {
    async fn read(&self, _: PartitionId, _: &[u8]) -> Result<Vec<u8>, Failure> {
        Err(Failure::Unavailable)
    }

    fn timeout(&self) -> Duration {
        Duration::ZERO
    }

    fn now(&self) -> std::time::Instant {
        Instant::now().into_std()
    }

    async fn sleep_until(&self, deadline: std::time::Instant) {
        tokio::time::sleep_until(deadline.into()).await;
    }
}

impl Source for Replicas {
    type Connection = NodeId;

    fn reader(&self) -> &impl Reader {
        self
    }

    async fn membership(&self) -> Result<Arc<Membership>, admin::Error> {
        Ok(Arc::new(membership()))
    }

    async fn status(&self, all: &Membership, node: NodeId) -> Result<Status, admin::Error> {
        let (log, end) = (Some(self.log), self.end());
        let disputed = StateHash { slot: Slot(2), log: 2, state: node.0.into() };
        let state_hashes = vec![AGREED, disputed];
        let replica =
            ReplicaStatus { log, applied: end, durable: end, state_hashes, ..<_>::default() };
        let acceptor = AcceptorStatus {
            standing: Standing::Voter,
            log,
            promised: Default::default(),
            watermark: end,
            trimmed: Slot(0),
            votes: 0,
            is_disk_full: false,
            acceptors_seen: Vec::new(),
            disk_delay: Duration::ZERO,
            has_partners: true,
        };
        let (replica, acceptor) = (Some(replica), Some(acceptor));
        Ok(Status { format: all.format, replica, acceptor, ..Status::default() })
    }

    async fn connect(&self, _: &Membership, node: NodeId) -> Result<NodeId, admin::Error> {
        Ok(node)
    }

    async fn ask(
        &self,
        &mut node: &mut NodeId,
        question: Question,
        _: Duration,
    ) -> Result<Answer, admin::Error> {
        let Question::Follow { after, .. } = question else {
            self.held.borrow_mut().insert(self.began.elapsed().as_secs());
            return Ok(Answer::Unable);
        };
        let Some(after) = after else { return Ok(Answer::Held) };
        self.rebuilt.update(|it| it.or((after >= self.rebuilt_at).then_some(node)));
        Ok(if self.rebuilt.get() == Some(node) {
            Answer::Replaced
        } else if after < self.end() {
            let values = vec![Value::no_op(Stamp::default()); (self.end().0 - after.0) as usize];
            Answer::Slots { values, more: false }
        } else {
            Answer::Unable
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_base_holds_up_no_segment_and_holds_its_replica_for_at_most_half_of_the_time() {
    let replicas = Replicas::of(1);
    assert!(replicas.segments().await.len() as u64 >= SECONDS - 5);
    let held = replicas.held.take();
    let rest_s = held.iter().zip(held.iter().skip(1)).map(|(before, after)| after - before).max();
    assert!(rest_s >= Some(PATIENCE.as_secs()), "files were held in the seconds {held:?}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_lacks_a_slot_leaves_no_gap_while_another_has_it() {
    let replicas = Replicas { rebuilt_at: Slot(10), ..Replicas::of(1) };
    replicas.segments().await;
    assert!(replicas.rebuilt.get().is_some());
}

#[tokio::test(start_paused = true)]
async fn only_a_hash_on_which_two_replicas_agree_is_stored() {
    let segments = Replicas::of(1).segments().await;
    assert!(segments.iter().all(|it| it.state_hash == Some(AGREED)));
}

#[tokio::test(start_paused = true)]
async fn each_log_of_each_cluster_has_a_timeline_and_a_reader_must_choose_one() {
    let (place, mut names) = (&Place::in_memory(), Vec::new());
    for (cluster, log) in [(1, 1), (1, 2), (2, 1)] {
        names.push(Replicas::of(log).archive(place, cluster).await);
    }
    assert_eq!(Timeline::names_in(place).await.unwrap(), names);
    let unchosen = Timeline::choose(place, None, Extent::Whole).await;
    assert!(matches!(unchosen, Err(Error::Archive(ArchiveError::WhichTimeline { .. }))));

    let read = async |name| Timeline::choose(place, Some(name), Extent::Whole).await.unwrap();
    let (_, foreign) = read(&names[0]).await.manifests.pop_first().unwrap();
    foreign.write(&place.child(&format!("{}/epochs/copied", names[1]))).await.unwrap();
    let timeline = read(&names[1]).await;
    assert!(matches!(timeline.faults[..], [Error::Damaged { .. }]), "{:?}", timeline.faults);
}
