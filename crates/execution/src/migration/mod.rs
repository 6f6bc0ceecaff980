//! Partitions that come to the shard, and that leave it.
//!
//! A partition is *live* on a lane if the shard holds or follows it, and it is not awaited. One
//! that is not live is frozen as of the slot at which it last was. One that leaves is emptied but
//! kept, so that its next image overrides the older ones on the disk.

pub(crate) mod memory_budget;
pub(crate) mod pending;

use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::status::Weight;
use gridlog_protocol::{PartitionId, PartitionSet, Slot, StateMachine};

use self::pending::{Awaited, Backlog, Record};
use crate::global::Reshuffle;
use crate::lane::Lane;
use crate::output::Sink;
use crate::partition::Partition;
use crate::{Allowance, Image, Output};

impl<S: StateMachine> Lane<S> {
    /// Bounds the memory that records for awaited partitions may take.
    pub fn with_backlog_limit(self, backlog_allowance: Allowance) -> Self {
        Lane { backlog_allowance, ..self }
    }

    pub fn is_awaiting(&self) -> bool {
        self.awaited.is_some()
    }

    /// Whether partitions that the shard holds have yet to arrive.
    pub fn is_lacking(&self) -> bool {
        self.awaited.as_ref().is_some_and(|awaited| awaited.includes_held)
    }

    /// The partitions that have yet to arrive, and the oldest slot that their images may be of.
    pub fn awaited(&self) -> Option<(&PartitionSet, Slot)> {
        self.awaited.as_ref().map(|awaited| (&awaited.partitions, awaited.since))
    }

    /// Those of `partitions` that the lane could supply as of its present slot. Of these, any that
    /// it runs and has no image of has never been used.
    pub fn in_stock(&self, partitions: &PartitionSet) -> PartitionSet {
        if self.common.slot() < self.whole_from {
            return PartitionSet::default();
        }
        let held = partitions.intersection(&self.common.placement().map.held_by(self.config.shard));
        self.awaited.iter().fold(held, |held, awaited| held.without(&awaited.partitions))
    }

    /// Whether images of the slots `from..=through` can be brought up to date here.
    pub fn can_admit(&self, from: Slot, through: Slot) -> bool {
        self.awaited().is_some_and(|(_, since)| since <= from)
            && self.common.slot() >= through.max(self.whole_from)
    }

    /// What an awaited partition has missed so far, for [`Image::catch_up`] on another thread.
    /// That image must then be admitted, unless the lane [can no longer](Self::can_admit).
    pub fn take_backlog(&mut self, partition: PartitionId) -> Backlog {
        self.awaited.as_mut().map(|awaited| awaited.take_backlog(partition)).unwrap_or_default()
    }

    /// Brings an awaited partition to life. The lane must be [able to](Self::can_admit).
    pub fn admit(&mut self, mut image: Image<S>) {
        let id = image.partition();
        if let Some(awaited) = self.awaited.as_mut().filter(|it| it.partitions.contains(id)) {
            awaited.partitions.set(id, false);
            image.catch_up(awaited.take_backlog(id));
            let partition = Partition { changed: self.common.slot(), ..image.into_partition() };
            self.departed.extend(self.partitions.insert(id, partition).map(|old| old.machine));
        }
    }

    /// Ends the wait for `partitions`. Those that have not been admitted start out empty.
    pub fn admit_rest(&mut self, partitions: &PartitionSet) {
        let Some(awaited) = &mut self.awaited else { return };
        for (id, backlog) in awaited.strike(partitions) {
            backlog.run(self.partitions.entry(id).or_insert_with(|| Partition::new(id)));
        }
        self.review_awaited();
    }

    /// The state machines that have left. Freeing a large one takes too long for a lane to do it.
    pub fn take_departed(&mut self) -> Vec<S> {
        std::mem::take(&mut self.departed)
    }

    /// Each partition that the shard holds, with the operations on it since the last call.
    pub fn weigh(&mut self) -> Vec<(PartitionId, Weight)> {
        let weights = self.partitions.iter_mut().map(|(&id, partition)| {
            (id, Weight { bytes: partition.size_bytes(), ops: std::mem::take(&mut partition.ops) })
        });
        weights.filter(|&(id, _)| self.common.holds(self.config.shard, id)).collect()
    }

    #[inline]
    pub(crate) fn awaits(&self, partition: PartitionId) -> bool {
        self.awaited.as_ref().is_some_and(|awaited| awaited.partitions.contains(partition))
    }

    #[inline]
    pub(crate) fn is_live(&self, partition: PartitionId) -> bool {
        self.common.placement().sees(self.config.shard, partition) && !self.awaits(partition)
    }

    /// Runs a record for a partition that the shard holds or follows, or keeps it for later.
    pub(crate) fn deliver(&mut self, id: PartitionId, record: Record<'_>, sink: &mut Sink<'_>) {
        if let Some(awaited) = self.awaited.as_mut().filter(|it| it.partitions.contains(id)) {
            awaited.defer(id, &record);
        } else if let Some(partition) = self.partitions.get_mut(&id) {
            record.run(partition, sink);
        } else if !record.is_half() {
            record.run(self.partitions.entry(id).or_insert_with(|| Partition::new(id)), sink);
        }
    }

    /// At the end of each slot.
    pub(crate) fn bound_backlogs(&mut self) {
        let bytes = self.awaited.as_ref().map_or(0, Awaited::size_bytes);
        if !self.backlog_allowance.claim(bytes as usize) {
            self.awaited.iter_mut().for_each(|awaited| awaited.forget(self.common.slot()));
        }
    }

    pub(crate) fn reshuffle(&mut self, change: Reshuffle, is_heard: bool, out: &mut Output) {
        let now = self.now();
        for (&id, partition) in &mut self.partitions {
            if change.lost.contains(id) && partition.enter(now.slot).is_some() {
                let empty = Partition { changed: now.slot, restored: now, ..Partition::new(id) };
                let old = std::mem::replace(partition, empty);
                // They will run on the other shard, whose replicas were not asked to answer.
                for held in old.held().filter(|it| is_heard && it.responder == self.config.me) {
                    out.answer(held.reply_to, Err(Refusal::Again));
                }
                self.departed.push(old.machine);
            }
        }
        self.awaited.iter_mut().for_each(|awaited| drop(awaited.strike(&change.lost)));
        if !change.gained.is_empty() {
            let all = self.awaited.iter().fold(change.gained, |all, it| all.union(&it.partitions));
            self.awaited = Some(Awaited::new(all, now.slot));
        }
        self.review_awaited();
    }

    fn review_awaited(&mut self) {
        self.awaited.take_if(|awaited| awaited.partitions.is_empty());
        if let Some(awaited) = &mut self.awaited {
            let held = self.common.placement().map.held_by(self.config.shard);
            awaited.includes_held = !awaited.partitions.intersection(&held).is_empty();
        }
    }
}
