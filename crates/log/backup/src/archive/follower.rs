//! Stores one shard's journal as it grows, and tells the shard's replicas how much has been stored.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use gridlog_log_client::{Reader, admin};
use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::wire::status::{ReplicaStatus, StateHash};
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{NodeId, ShardId, Slot};

use super::archiver::{Archiver, Event};
use super::segment::Segment;
use crate::shard::PART_BYTES;
use crate::{Error, Source};

/// A replica that is silent for this many rounds is left for another. The wait doubles while none answers.
const FIRST_ANSWER_ROUNDS: u32 = 2;
/// Once a replica has dropped the next slot, the others have this many rounds to supply it.
const GAP_ROUNDS: u32 = 5;
/// How often in a round it looks for new slots.
const LOOKS_PER_ROUND: u32 = 10;

pub(super) struct Follower<'a, S> {
    archiver: &'a Archiver<'a, S>,
    pub shard: ShardId,
    /// The archive needs no slot up to this one. `None` until the follower has chosen where to begin.
    pub stored: Cell<Option<Slot>>,
    /// How far each usable replica's disk reached when it was last asked.
    durable: RefCell<BTreeMap<NodeId, Slot>>,
    /// The latest hashes on which two replicas have agreed. One replica's own cannot show that it is wrong.
    agreed: RefCell<Vec<StateHash>>,
    /// How often a replica has been found to have diverged, and the replicas that still have.
    pub divergences: Cell<u64>,
    diverged: RefCell<BTreeSet<NodeId>>,
    round: Duration,
}

/// The connections over which the journal is read.
struct Reading<C> {
    connections: BTreeMap<NodeId, C>,
    replica: Option<NodeId>,
    answer_wait: Duration,
}

enum Page {
    /// Some slots, and whether more are ready.
    Slots(Vec<Value>, bool),
    NotYet,
    /// Some replica has dropped the next slot, and none has supplied it.
    Dropped,
}

impl<'a, S: Source> Follower<'a, S> {
    pub fn new(archiver: &'a Archiver<'a, S>, shard: ShardId) -> Self {
        let objects = archiver.objects.borrow();
        let base = objects.bases.iter().filter(|it| it.shard == shard).map(|it| it.slot).max();
        let stored = objects.segments_of(shard).map(|it| it.last).max().or(base).into();
        let (durable, agreed, divergences, diverged) = Default::default();
        let round = archiver.task.pace.round;
        Follower { archiver, shard, stored, durable, agreed, divergences, diverged, round }
    }

    /// Has every replica keep the journal that is not stored yet, and notes how far each has come.
    /// It ends when the shard is removed.
    pub async fn watch_replicas(&self) {
        let mut connections = BTreeMap::new();
        loop {
            let membership = self.archiver.membership();
            let visit = |node| self.visit(node, connections.remove(&node));
            let visits = Vec::from_iter(membership.replicas_of(self.shard).map(visit));
            if visits.is_empty() {
                return;
            }
            let (mut durable, mut hashes) = (BTreeMap::new(), Vec::new());
            connections.clear();
            for (node, connection, status) in join_all(visits).await.into_iter().flatten() {
                connections.insert(node, connection);
                durable.insert(node, status.durable);
                hashes.extend(status.state_hashes);
            }
            let is_agreed = |hash: &&StateHash| hashes.iter().filter(|it| it == hash).count() > 1;
            self.agreed.replace(hashes.iter().filter(is_agreed).copied().collect());
            self.durable.replace(durable);
            self.archiver.source.reader().sleep(self.round).await;
        }
    }

    async fn visit(
        &self,
        node: NodeId,
        connection: Option<S::Connection>,
    ) -> Option<(NodeId, S::Connection, ReplicaStatus)> {
        let (source, membership) = (self.archiver.source, self.archiver.membership());
        let status = self.status_of(node).await.ok()?;
        let mut connection = match connection {
            Some(connection) => connection,
            None => source.connect(&membership, node).await.ok()?,
        };
        source.ask(&mut connection, self.question(None), self.first_answer_wait()).await.ok()?;
        Some((node, connection, status))
    }

    /// Fails unless the replica is of this log, and may be believed.
    async fn status_of(&self, node: NodeId) -> Result<ReplicaStatus, admin::Error> {
        let status = self.archiver.source.status(&self.archiver.membership(), node).await?;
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

    fn first_answer_wait(&self) -> Duration {
        FIRST_ANSWER_ROUNDS * self.round
    }

    fn question(&self, after: Option<Slot>) -> Question {
        let (archive, stored) = (self.archiver.id, self.stored.get().unwrap_or_default());
        Question::Follow { archive, stored, after }
    }

    pub async fn store_journal(&self) -> Result<Infallible, Error> {
        let clock = self.archiver.source.reader();
        let (connections, answer_wait) = (BTreeMap::new(), self.first_answer_wait());
        let mut reading = Reading { connections, replica: None, answer_wait };
        loop {
            let Some(stored) = self.stored.get() else {
                self.stored.set(self.furthest().map(|(_, slot)| slot));
                clock.sleep(self.round / LOOKS_PER_ROUND).await;
                continue;
            };
            match self.gather(&mut reading, stored).await {
                Some(values) => self.store(stored.next(), &values).await?,
                None => {
                    (self.archiver.task.report)(Event::Gap(self.shard, stored));
                    self.stored.set(self.furthest().map(|(_, slot)| slot.max(stored)));
                }
            }
        }
    }

    /// The slots of the next segment, or `None` if no replica has the first any more.
    async fn gather(
        &self,
        reading: &mut Reading<S::Connection>,
        stored: Slot,
    ) -> Option<Vec<Value>> {
        let clock = self.archiver.source.reader();
        let (began, mut dropped_at) = (clock.now(), None);
        let (mut values, mut bytes) = (Vec::new(), 0);
        while values.is_empty() || (bytes < PART_BYTES && clock.now() - began < self.round) {
            match self.next_page(reading, stored.plus(values.len() as u64)).await {
                Page::Slots(page, more) => {
                    bytes +=
                        page.iter().map(|it| size_of::<Value>() + it.size_bytes()).sum::<usize>();
                    values.extend(page);
                    if more {
                        continue;
                    }
                }
                Page::NotYet => {}
                Page::Dropped if !values.is_empty() => break,
                Page::Dropped
                    if clock.now() - *dropped_at.get_or_insert(clock.now())
                        > GAP_ROUNDS * self.round =>
                {
                    return None;
                }
                Page::Dropped => {}
            }
            clock.sleep(self.round / LOOKS_PER_ROUND).await;
        }
        Some(values)
    }

    /// Asks the replica that it read last, and then each other one that is known to have gone further.
    async fn next_page(&self, reading: &mut Reading<S::Connection>, after: Slot) -> Page {
        let mut ahead = Vec::from_iter(self.durable.borrow().clone());
        ahead.retain(|&(node, durable)| durable > after && Some(node) != reading.replica);
        ahead.sort_by_key(|&(_, durable)| std::cmp::Reverse(durable));
        let mut outcome = Page::NotYet;
        for node in reading.replica.into_iter().chain(ahead.iter().map(|it| it.0)) {
            match self.ask(reading, node, after).await {
                Ok(Answer::Slots { values, more }) if !values.is_empty() => {
                    // A replica that lags must not hold the archive back.
                    let end = after.plus(values.len() as u64);
                    let further = self.furthest().filter(|&(_, durable)| !more && durable > end);
                    reading.replica = Some(further.map_or(node, |(other, _)| other));
                    reading.answer_wait = self.first_answer_wait().max(reading.answer_wait / 2);
                    return Page::Slots(values, more || further.is_some());
                }
                Ok(Answer::Replaced) => outcome = Page::Dropped,
                Ok(_) => {}
                Err(error) => {
                    if matches!(error, admin::Error::TimedOut) {
                        reading.answer_wait =
                            self.archiver.task.patience.min(2 * reading.answer_wait);
                    }
                    self.durable.borrow_mut().remove(&node);
                    reading.replica.take_if(|it| *it == node);
                }
            }
        }
        outcome
    }

    async fn ask(
        &self,
        reading: &mut Reading<S::Connection>,
        node: NodeId,
        after: Slot,
    ) -> Result<Answer, admin::Error> {
        let (source, membership) = (self.archiver.source, self.archiver.membership());
        reading.connections.retain(|node, _| membership.nodes.contains_key(node));
        let mut connection = match reading.connections.remove(&node) {
            Some(connection) => connection,
            None if membership.nodes.contains_key(&node) => {
                // The process that was last seen here may have given way to one of another log. In this
                // order, a connection that works is to the process whose status was read.
                let connection = source.connect(&membership, node).await?;
                self.status_of(node).await?;
                connection
            }
            None => return Err(admin::Error::Unreachable),
        };
        let answer = source.ask(&mut connection, self.question(Some(after)), reading.answer_wait);
        let answer = answer.await?;
        reading.connections.insert(node, connection);
        Ok(answer)
    }

    fn furthest(&self) -> Option<(NodeId, Slot)> {
        self.durable.borrow().iter().map(|(&node, &slot)| (node, slot)).max_by_key(|it| it.1)
    }

    /// Each membership goes first. Otherwise a reader could miss an owner, and take the rest for whole.
    async fn store(&self, first: Slot, values: &[Value]) -> Result<(), Error> {
        let archiver = self.archiver;
        for membership in values.iter().filter_map(Value::membership) {
            archiver.store_epoch(membership).await?;
        }
        let end = first.plus(values.len() as u64);
        let agreed = self.agreed.borrow().clone().into_iter().filter(|it| it.slot < end);
        let hash = agreed.max_by_key(|it| it.slot);
        let (segment, bytes) = Segment::pack((&archiver.timeline, self.shard), first, values, hash);
        let (part, bytes) = (segment.part_of(&archiver.timeline), Bytes::from(bytes));
        archiver.persist(async || archiver.task.place.put_as(&part, bytes.clone()).await).await?;
        self.stored.set(Some(segment.last));
        archiver.objects.borrow_mut().segments.insert(segment);
        Ok(())
    }
}
