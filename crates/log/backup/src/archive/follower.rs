//! Stores one shard's journal as it grows, and tells the shard's replicas how much has been stored.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select;
use futures_util::stream::{FuturesUnordered, StreamExt};
use gridlog_log_client::{Reader, admin};
use gridlog_protocol::wire::catch_up::Question;
use gridlog_protocol::wire::status::{ReplicaStatus, StateHash};
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{NodeId, ShardId, Slot};

use super::archiver::{Archiver, Event};
use super::pages::{PAGE_BYTES, Page, Pages};
use super::segment::Segment;
use crate::repeater::Repeater;
use crate::{Error, Source};

/// A replica that is silent for this many rounds is left for another.
const ANSWER_ROUNDS: u32 = 2;
/// How often in a round it looks for new slots.
pub(super) const LOOKS_PER_ROUND: u32 = 10;
/// Segments are stored one after another, so that a reader never meets a hole which is about to be filled.
/// A shard's rate is therefore limited to this much for each upload.
const MOST_SEGMENT_BYTES: usize = 16 << 20;
/// The operator is warned once a shard is this many rounds behind, and then at intervals of twice as many.
const LATE_ROUNDS: u32 = 5;
/// The search for the last stored segment begins this many slots before the present.
const FIRST_SEARCH_SLOTS: u64 = 4096;

pub(super) struct Follower<'a, S> {
    pub archiver: &'a Archiver<'a, S>,
    pub shard: ShardId,
    /// The archive needs no slot up to this one. `None` until the follower has found where to begin.
    pub stored: Cell<Option<Slot>>,
    /// The size of all the segments that it has stored.
    pub stored_bytes: Cell<u64>,
    /// The replicas that may be read.
    pub replicas: RefCell<BTreeMap<NodeId, Replica>>,
    /// The pages that wait to be stored, in order.
    pub unstored: RefCell<VecDeque<Page<'a>>>,
    /// How often a replica has been found to have diverged, and the replicas that still have.
    pub divergences: Cell<u64>,
    diverged: RefCell<BTreeSet<NodeId>>,
    /// Whether the store may have a base from an earlier process, on which its segments lead on.
    pub may_have_base: Cell<bool>,
    uploads: Repeater,
    is_uploading: Cell<bool>,
    pub round: Duration,
}

/// What the last visit to a replica found.
pub(super) struct Replica {
    /// About where its journal ends.
    pub end: Slot,
    /// Whether its files are of the present membership, and so have all the partitions that have moved to it.
    pub is_settled: bool,
    /// How long it took to answer a question that asks for no slots.
    pub round_trip: Duration,
    state_hashes: Vec<StateHash>,
}

impl<'a, S: Source> Follower<'a, S> {
    pub fn new(archiver: &'a Archiver<'a, S>, shard: ShardId, may_have_base: bool) -> Self {
        let (stored, stored_bytes, replicas, unstored, divergences, diverged) = Default::default();
        let round = archiver.task.pace.round;
        let uploads = Repeater::new(round);
        Follower {
            archiver,
            shard,
            stored,
            stored_bytes,
            replicas,
            unstored,
            divergences,
            diverged,
            may_have_base: may_have_base.into(),
            uploads,
            is_uploading: false.into(),
            round,
        }
    }

    /// Has every replica keep the journal that is not stored yet, and notes how far each has come.
    /// It ends once the shard has been removed and its last slots are stored, since those lead to its last handover.
    pub async fn watch_replicas(&self) {
        let (mut watched, mut watches) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let members = Vec::from_iter(self.archiver.membership().replicas_of(self.shard));
            if members.is_empty() && self.unstored.borrow().is_empty() && !self.is_uploading.get() {
                return;
            }
            let new = members.into_iter().filter(|&node| watched.insert(node));
            watches.extend(new.map(|node| self.watch(node)));
            let watching = async {
                while watches.next().await.is_some() {}
                std::future::pending::<()>().await
            };
            select(pin!(self.archiver.source.reader().sleep(self.round)), pin!(watching)).await;
        }
    }

    /// Visits a replica once a round, for as long as it is a member. One that is silent holds up no other.
    async fn watch(&self, node: NodeId) {
        let (clock, mut connection) = (self.archiver.source.reader(), None);
        while self.archiver.membership().nodes.contains_key(&node) {
            let next_visit = clock.now() + self.round;
            if self.visit(node, &mut connection).await.is_err() {
                connection = None;
                self.replicas.borrow_mut().remove(&node);
            }
            clock.sleep_until(next_visit).await;
        }
        self.replicas.borrow_mut().remove(&node);
    }

    async fn visit(
        &self,
        node: NodeId,
        connection: &mut Option<S::Connection>,
    ) -> Result<(), admin::Error> {
        let (source, mut round_trip) = (self.archiver.source, Duration::ZERO);
        let ReplicaStatus { applied, durable, on_disk, state_hashes, .. } =
            self.status_of(node).await?;
        // While partitions move to a replica, its journal goes on and its durable slot does not.
        let is_settled = on_disk >= self.archiver.membership().since;
        let end = if is_settled { durable } else { applied };
        // A replica that was told too early a slot would give up what it has kept.
        if self.stored.get().is_some() {
            let connection = match connection {
                Some(connection) => connection,
                None => connection.insert(self.connect(node).await?),
            };
            let began = source.reader().now();
            source.ask(connection, self.question(None), self.answer_wait()).await?;
            round_trip = source.reader().now() - began;
        }
        self.replicas
            .borrow_mut()
            .insert(node, Replica { end, is_settled, round_trip, state_hashes });
        Ok(())
    }

    /// Fails unless the replica is of this log, and may be believed.
    pub async fn connect(&self, node: NodeId) -> Result<S::Connection, admin::Error> {
        let membership = self.archiver.membership();
        if !membership.nodes.contains_key(&node) {
            return Err(admin::Error::Unreachable);
        }
        // The process that was last seen here may have given way to one of another log. In this
        // order, a connection that works is to the process whose status was read.
        let connection = self.archiver.source.connect(&membership, node).await?;
        self.status_of(node).await.map(|_| connection)
    }

    async fn status_of(&self, node: NodeId) -> Result<ReplicaStatus, admin::Error> {
        let membership = self.archiver.membership();
        if !membership.nodes.contains_key(&node) {
            return Err(admin::Error::Unreachable);
        }
        let status = self.archiver.source.status(&membership, node).await?;
        // A node that has not heard of format 6 may be of a release that cannot decode the question.
        let knows_follow = status.format >= super::archiver::FIRST_FORMAT;
        let replica = status.replica.filter(|it| knows_follow && it.log == Some(self.archiver.log));
        match &replica {
            Some(it) if it.diverged => {
                let is_news = self.diverged.borrow_mut().insert(node);
                self.divergences.update(|count| count + u64::from(is_news));
            }
            Some(_) => _ = self.diverged.borrow_mut().remove(&node),
            None => {}
        }
        replica.filter(|it| !it.diverged).ok_or(admin::Error::Unreachable)
    }

    pub fn answer_wait(&self) -> Duration {
        ANSWER_ROUNDS * self.round
    }

    pub fn question(&self, after: Option<Slot>) -> Question {
        let (archive, stored) = (self.archiver.id, self.stored.get().unwrap_or_default());
        Question::Follow { archive, stored, after }
    }

    /// The last slot that some replica is known to have.
    pub fn furthest(&self) -> Option<Slot> {
        self.replicas.borrow().values().map(|it| it.end).max()
    }

    /// Fills [`unstored`](Self::unstored), beginning where the archive ends.
    pub async fn read_journal(&self) -> Result<Infallible, Error> {
        let present = loop {
            match self.furthest() {
                Some(slot) => break slot,
                None => self.archiver.source.reader().sleep(self.round / LOOKS_PER_ROUND).await,
            }
        };
        let start = self.find_last_stored(present).await?.unwrap_or(present);
        self.stored.set(Some(start));
        Ok(Pages::new(self, start).read().await)
    }

    /// Lists ever more of the shard's latest segments until it finds one. All of them may be millions.
    async fn find_last_stored(&self, present: Slot) -> Result<Option<Slot>, Error> {
        let (archiver, shard, mut span) = (self.archiver, self.shard, FIRST_SEARCH_SLOTS);
        let folder = archiver.task.place.child(&format!("{}/journal/{shard}", archiver.timeline));
        loop {
            let from = Slot(present.0.saturating_sub(span));
            let list = async || folder.objects_after(&Segment::name_before(from)).await;
            let listed = archiver.persist(&self.uploads, list).await?.into_iter();
            let ends = listed.filter_map(|mut object| {
                object.name = format!("{shard}/{}", object.name);
                Some(Segment::listed(&object)?.last)
            });
            match ends.max() {
                None if from > Slot(0) => span = span.saturating_mul(2),
                last => return Ok(last),
            }
        }
    }

    /// Stores a segment once a round, or sooner if it is full or memory is short.
    pub async fn store_journal(&self) -> Result<Infallible, Error> {
        let clock = self.archiver.source.reader();
        let mut due = clock.now() + self.round;
        loop {
            let pages = self.take_pages(clock.now() >= due);
            match pages.first() {
                None => clock.sleep(self.round / LOOKS_PER_ROUND).await,
                Some(gap) if gap.values.is_empty() => self.stored.set(Some(gap.after)),
                Some(_) => {
                    due = clock.now() + self.round;
                    self.is_uploading.set(true);
                    self.store(pages).await?;
                    self.is_uploading.set(false);
                }
            }
        }
    }

    /// The pages of the next segment if that is ready, or else a page that marks a gap, or none.
    fn take_pages(&self, is_due: bool) -> Vec<Page<'a>> {
        let (mut unstored, mut count, mut bytes) = (self.unstored.borrow_mut(), 0, 0);
        while let Some(page) = unstored.get(count).filter(|it| !it.values.is_empty())
            && bytes < MOST_SEGMENT_BYTES
        {
            (count, bytes) = (count + 1, bytes + page.bytes);
        }
        let is_pressed = self.archiver.is_short_of_memory() && bytes >= PAGE_BYTES / 2;
        let is_ready = is_due || is_pressed || count < unstored.len();
        let count = if is_ready { count.max(1).min(unstored.len()) } else { 0 };
        unstored.drain(..count).collect()
    }

    /// Each membership goes first. Otherwise a reader could miss an owner, and take the rest for whole.
    /// The pages keep their share of the memory until the segment is stored.
    async fn store(&self, mut pages: Vec<Page<'a>>) -> Result<(), Error> {
        let (archiver, first) = (self.archiver, pages[0].after.next());
        let values = Vec::from_iter(pages.iter_mut().flat_map(|it| std::mem::take(&mut it.values)));
        for membership in values.iter().filter_map(Value::membership) {
            archiver.store_epoch(membership).await?;
        }
        let hash = self.agreed_hash_before(first.plus(values.len() as u64));
        let (segment, bytes) =
            Segment::pack((&archiver.timeline, self.shard), first, &values, hash);
        drop(values);
        let (part, bytes) = (segment.part_of(&archiver.timeline), Bytes::from(bytes));
        let upload = async || archiver.task.place.put_as(&part, bytes.clone()).await;
        archiver.persist(&self.uploads, upload).await?;
        self.stored.set(Some(segment.last));
        self.stored_bytes.update(|bytes| bytes + segment.bytes);
        archiver.note_segment(segment);
        Ok(())
    }

    /// The latest hash on which two replicas agree. One replica's own cannot show that it is wrong.
    pub fn agreed_hash_before(&self, end: Slot) -> Option<StateHash> {
        let replicas = self.replicas.borrow();
        let hashes = || replicas.values().flat_map(|it| it.state_hashes.iter().copied());
        let is_agreed = |hash: &StateHash| hashes().filter(|it| it == hash).count() > 1;
        hashes().filter(|it| it.slot < end).filter(is_agreed).max_by_key(|it| it.slot)
    }

    /// Warns while the shard's newest slot that can be restored is old, whatever the cause. It times how long
    /// that takes to reach a slot which a replica has, so it needs no other machine's clock.
    pub async fn watch_lag(&self) -> Result<Infallible, Error> {
        let (archiver, clock) = (self.archiver, self.archiver.source.reader());
        let restorable = || {
            // A move is no lag, since the source's objects have the partitions. The source's follower watches those.
            let objects = archiver.objects.borrow();
            let base = objects.bases.iter().rfind(|it| it.shard == self.shard);
            let earlier = self.stored.get().filter(|_| self.may_have_base.get());
            base.map(|it| objects.reach_after(it, Slot::MAX)).or(earlier).unwrap_or_default()
        };
        loop {
            // Even an idle log gains slots, so replicas that cannot be reached count as lag too.
            let awaited = self.furthest().unwrap_or_default().max(restorable().next());
            let (began, mut rounds) = (clock.now(), LATE_ROUNDS);
            loop {
                clock.sleep(self.round).await;
                if restorable() >= awaited || !archiver.is_owner(self.shard) {
                    break;
                }
                let behind = clock.now() - began;
                if behind >= rounds * self.round {
                    (archiver.task.report)(Event::Late { shard: self.shard, behind });
                    rounds += 2 * LATE_ROUNDS;
                }
            }
        }
    }
}
