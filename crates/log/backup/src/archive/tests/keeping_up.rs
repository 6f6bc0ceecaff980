//! An archiver beside busy replicas that are far away, slow or wrong, in simulated time.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use gridlog_cluster::{Config, Layout};
use gridlog_log_client::{Reader, admin};
use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::wire::status::Status;
use gridlog_protocol::wire::value::{Batch, Body, Stamp, Value};
use gridlog_protocol::{MachineId, Membership, NodeId, ShardId, Slot};
use tokio::time::{Instant, sleep};

use super::Replicas;
use crate::archive::{Event, Pace, Task, Timeline, run_from};
use crate::{Place, Source};

const SECOND: Duration = Duration::from_secs(1);
/// The log has this many slots at the start, and begins to grow once the first bases have been taken.
const FIRST_SLOTS: u64 = 50;
const QUIET: Duration = Duration::from_secs(2);

struct Model {
    /// Gives the clock, and all of a status but the slots.
    plain: Replicas,
    membership: Arc<Membership>,
    slots_per_second: u64,
    /// A page has from half to one and a half times this many slots.
    page_slots: u64,
    payload: Bytes,
    /// Without them no base is ever finished.
    has_files: bool,
    round_trip: Duration,
    /// By their order in the shard: a replica that sends one page a second, one that has the first slot
    /// wrong, and one that answers nothing from the fifth second on.
    slow: Option<usize>,
    wrong: Option<usize>,
    silent: Vec<usize>,
    /// When the slow replica's link is free again.
    slow_link: Cell<Instant>,
    /// For each shard, the last slot that the archiver says is stored, and the last that it has been sent.
    progress: RefCell<BTreeMap<ShardId, (Slot, Slot)>>,
    archive_id: Cell<u64>,
    timeline: RefCell<String>,
    events: RefCell<Vec<String>>,
}

impl Model {
    /// Its pages come as often as those of 300,000 writes a second.
    fn new(shards: u16, replicas: u16) -> Model {
        let (shards, replicas) = (Some(shards), Some(replicas));
        let (progress, archive_id, timeline, events) = Default::default();
        Model {
            plain: Replicas::of(1),
            membership: Layout { shards, replicas, ..Layout::default() }
                .membership()
                .unwrap()
                .into(),
            slots_per_second: 1200,
            page_slots: 20,
            payload: Bytes::new(),
            has_files: true,
            round_trip: Duration::from_millis(1),
            slow: None,
            wrong: None,
            silent: Vec::new(),
            slow_link: Cell::new(Instant::now()),
            progress,
            archive_id,
            timeline,
            events,
        }
    }

    fn end(&self) -> Slot {
        let busy = self.plain.began.elapsed().saturating_sub(QUIET);
        Slot(FIRST_SLOTS + self.slots_per_second * busy.as_millis() as u64 / 1000)
    }

    fn shard_and_rank(&self, node: NodeId) -> Option<(ShardId, usize)> {
        let shard = self.membership.nodes[&node].shard?;
        Some((shard, self.membership.replicas_of(shard).position(|it| it == node)?))
    }

    async fn reach(&self, node: NodeId) -> Result<(), admin::Error> {
        let is_silent = self.shard_and_rank(node).is_some_and(|it| self.silent.contains(&it.1));
        if is_silent && self.plain.began.elapsed() > 5 * SECOND {
            sleep(10 * SECOND).await;
            return Err(admin::Error::TimedOut);
        }
        sleep(self.round_trip).await;
        Ok(())
    }

    /// A slot's time is its number.
    fn page(&self, rank: usize, after: Slot) -> Answer {
        let slots = self.page_slots / 2 + after.0 * 7919 % (self.page_slots + 1);
        let last = self.end().min(after.plus(slots));
        let value = |slot| {
            let width = u32::from(slot == 1 && self.wrong == Some(rank));
            let batch = Batch { width, broadcast: self.payload.clone(), ..Batch::default() };
            Value {
                stamp: Stamp { wall_ms: slot, ..<_>::default() },
                body: Body::Batches(vec![batch]),
            }
        };
        match Vec::from_iter((after.0 + 1..=last.0).map(value)) {
            values if values.is_empty() => Answer::Unable,
            values => Answer::Slots { values, more: last < self.end() },
        }
    }

    /// Runs an archiver until `test` ends.
    async fn archive<T>(&self, place: &Place, test: impl Future<Output = T>) -> T {
        let config =
            &Config::new(Membership::clone(&self.membership), MachineId::constant("kv", 1));
        let config = &Config { cluster: gridlog_protocol::ClusterId(1), ..config.clone() };
        let report = &|event: Event<'_>| match event {
            Event::Began(name) => _ = self.timeline.replace(name.into()),
            event => self.events.borrow_mut().push(format!("{event:?}")),
        };
        let pace = Pace { least_journal_bytes: u64::MAX, ..Pace::default() };
        let (began, patience, seed) = (SystemTime::UNIX_EPOCH, 60 * SECOND, rand::random());
        let task = Task { config, place, shards: &[], patience, pace, report, seed, began };
        tokio::select! {
            ended = run_from(self, task) => panic!("{ended:?}"),
            outcome = test => outcome,
        }
    }

    fn count(&self, event: &str) -> usize {
        self.events.borrow().iter().filter(|it| it.starts_with(event)).count()
    }

    async fn listed(&self, place: &Place) -> Timeline {
        let name = self.timeline.borrow().clone();
        Timeline::of_shard(place, &name, ShardId(0)).await.unwrap()
    }

    /// How many seconds of the log the store could not restore.
    async fn lag_s(&self, place: &Place) -> f64 {
        let objects = self.listed(place).await.objects;
        let reach = objects.bases.iter().map(|it| objects.reach(it)).max().unwrap_or_default();
        self.end().since(reach) as f64 / self.slots_per_second as f64
    }

    /// For a minute the archive must stay within five seconds, and each slot must be stored in its place.
    async fn assert_keeps_up(&self) {
        let place = &Place::in_memory();
        let watch = async {
            for second in 0..60 {
                sleep(SECOND).await;
                let lag_s = self.lag_s(place).await;
                assert!(second < 5 || lag_s < 5.0, "it was {lag_s} s behind after {second} s");
            }
        };
        self.archive(place, watch).await;
        let timeline = self.listed(place).await;
        for segment in &timeline.objects.segments {
            let slots = timeline.slots_of(segment).await.unwrap();
            assert!(slots.iter().all(|(slot, value)| value.stamp.wall_ms == slot.0), "{segment:?}");
        }
        assert_eq!(self.count("Base"), self.events.borrow().len(), "{:?}", self.events);
    }
}

impl Source for Model {
    type Connection = NodeId;

    fn reader(&self) -> &impl Reader {
        &self.plain
    }

    async fn membership(&self) -> Result<Arc<Membership>, admin::Error> {
        Ok(self.membership.clone())
    }

    async fn status(&self, all: &Membership, node: NodeId) -> Result<Status, admin::Error> {
        let mut status = self.plain.status(all, node).await?;
        let replica = status.replica.as_mut().unwrap();
        (replica.applied, replica.durable, replica.on_disk) = (self.end(), self.end(), self.end());
        self.reach(node).await?;
        self.reach(node).await.map(|()| status)
    }

    async fn connect(&self, _: &Membership, node: NodeId) -> Result<NodeId, admin::Error> {
        self.reach(node).await?;
        self.reach(node).await.map(|()| node)
    }

    async fn ask(
        &self,
        &mut node: &mut NodeId,
        question: Question,
        _: Duration,
    ) -> Result<Answer, admin::Error> {
        let (shard, rank) = self.shard_and_rank(node).unwrap();
        let answer = match question {
            Question::Checkpoint if self.has_files => {
                let (files, placed_at, floors) = Default::default();
                Answer::Files { files, chunk_bytes: 1, placed_at, floors }
            }
            Question::After(after) => self.page(rank, after),
            Question::Follow { archive, stored, after: Some(after) } => {
                let page = self.page(rank, after);
                if let Answer::Slots { values, .. } = &page {
                    self.archive_id.set(archive);
                    self.progress
                        .borrow_mut()
                        .insert(shard, (stored, after.plus(values.len() as u64)));
                    if self.slow == Some(rank) {
                        let time = SECOND * values.len() as u32 / self.page_slots as u32;
                        self.slow_link.update(|free| free.max(Instant::now()) + time);
                        tokio::time::sleep_until(self.slow_link.get()).await;
                    }
                }
                page
            }
            Question::Follow { stored, .. } => {
                self.progress.borrow_mut().entry(shard).or_default().0 = stored;
                Answer::Held
            }
            _ => Answer::Held,
        };
        self.reach(node).await.map(|()| answer)
    }
}

const DISTANT: Duration = Duration::from_millis(80);

#[tokio::test(start_paused = true)]
async fn a_distant_archiver_keeps_up() {
    for replicas in [1, 3] {
        Model { round_trip: DISTANT, ..Model::new(1, replicas) }.assert_keeps_up().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_or_silent_replica_does_not_hold_the_archive_back() {
    for (rank, round_trip) in (0..3).flat_map(|it| [(it, Duration::from_millis(1)), (it, DISTANT)])
    {
        Model { round_trip, slow: Some(rank), ..Model::new(1, 3) }.assert_keeps_up().await;
        Model { round_trip, silent: vec![rank], ..Model::new(1, 3) }.assert_keeps_up().await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_archiver_that_falls_behind_says_so() {
    let slow = || Model { slow: Some(0), ..Model::new(1, 1) };
    for model in [slow, || Model { silent: vec![0], ..Model::new(1, 1) }] {
        let model = model();
        model.archive(&Place::in_memory(), sleep(20 * SECOND)).await;
        assert!(model.count("Late") > 0, "{:?}", model.events);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_segment_or_part_is_noticed_and_a_base_follows() {
    for kind in ["/journal/", "/parts/", "/bases/"] {
        let (model, place) =
            (Model { slots_per_second: 10, ..Model::new(1, 1) }, &Place::in_memory());
        let test = async {
            sleep(30 * SECOND).await;
            assert_eq!(model.events.borrow().len(), 1, "{:?}", model.events);
            let mut names = place.names().await.unwrap();
            names.retain(|it| it.contains(kind));
            place.delete(&names[names.len() / 2]).await.unwrap();
            sleep(15 * SECOND).await;
            assert!(model.lag_s(place).await < 3.0, "{:?}", model.events);
        };
        model.archive(place, test).await;
        assert_eq!((model.count("Lost"), model.count("Base")), (1, 2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_archiver_goes_on_where_it_was_and_takes_a_base() {
    let (model, place) = (Model::new(1, 1), &Place::in_memory());
    model.archive(place, sleep(10 * SECOND)).await;
    let (id, first) = (model.archive_id.get(), model.listed(place).await.objects.bases[0].slot);
    sleep(30 * SECOND).await;
    model.archive(place, sleep(10 * SECOND)).await;
    assert_eq!((model.count("Base"), model.archive_id.get()), (2, id));
    let name = model.timeline.take();
    let whole = Timeline::read(place, &name, crate::archive::Extent::Whole).await.unwrap().objects;
    let oldest = whole.bases.iter().find(|it| it.slot == first).unwrap();
    assert!(whole.reach(oldest).plus(3 * model.slots_per_second) > model.end());
}

#[tokio::test(start_paused = true)]
async fn two_places_of_one_name_are_two_archives() {
    let (model, mut ids) = (Model::new(1, 1), Vec::new());
    for place in [Place::in_memory(), Place::in_memory()] {
        model.archive(&place, sleep(5 * SECOND)).await;
        ids.push(model.archive_id.get());
    }
    assert_ne!(ids[0], ids[1]);
}

#[tokio::test(start_paused = true)]
async fn a_base_whose_journal_no_other_replica_confirms_is_followed_by_another() {
    // The replicas and the wrong one, and then how many bases are taken and how many stay.
    for (replicas, wrong, taken, kept) in [(3, 0, 2, 1), (3, 1, 1, 1), (2, 0, 2, 2), (2, 1, 2, 2)] {
        let model = Model { wrong: Some(wrong), slots_per_second: 10, ..Model::new(1, replicas) };
        let place = &Place::in_memory();
        model.archive(place, sleep(60 * SECOND)).await;
        let names = place.names().await.unwrap();
        let bases = names.iter().filter(|it| it.contains("/bases/")).count();
        assert_eq!((model.count("Base"), bases), (taken, kept), "{:?}", model.events);
        assert_eq!(model.count("Disputed") > 0, taken > 1);
    }
}

#[tokio::test(start_paused = true)]
async fn the_journal_in_memory_has_one_bound_for_all_shards_and_none_is_starved() {
    const SLOT_BYTES: u64 = 64 << 10;
    let payload = vec![0; SLOT_BYTES as usize].into();
    let model = Model { payload, page_slots: 10, slots_per_second: 100, ..Model::new(24, 1) };
    let model = Model { has_files: false, ..model };
    let watch = async {
        for _ in 0..30 {
            sleep(SECOND).await;
            // A visit brings the news of what has been stored, so there is a round in which it counts twice.
            let unstored = model.progress.borrow().values().map(|it| it.1.since(it.0)).sum::<u64>();
            assert!(unstored * SLOT_BYTES <= 128 << 20, "{unstored} slots were not stored");
        }
    };
    let place = &Place::in_slow_memory(3 * SECOND);
    model.archive(place, watch).await;
    let names = place.names().await.unwrap();
    for shard in 0..24 {
        let segments = names.iter().filter(|it| it.contains(&format!("/journal/{shard}/"))).count();
        assert!(segments >= 2, "shard {shard} has {segments} segments");
    }
}
