//! A lane's part in migrating partitions between shards.
//!
//! A shard *holds* the partitions that the placement gives it. During a migration the destination
//! also *follows* the partitions that are bound for it: it sees their records, but does not serve
//! them. A partition is *pending* there until its snapshot arrives. [`pending`] keeps its records
//! meanwhile, within the limit of a [`memory_budget`], and [`Lane::admit`] runs them on the
//! snapshot.
//!
//! A partition is *live* on a lane if the shard holds or follows it, and it is not pending. One
//! that is not live stays as it was at the last slot at which it was live. One that leaves is
//! emptied but not forgotten, so that its next snapshot supersedes the older ones on disk.

pub(crate) mod memory_budget;
pub(crate) mod pending;

use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::status::Weight;
use gridlog_protocol::{PartitionId, PartitionSet, Slot, StateMachine};

use self::pending::{Backlog, PendingPartitions, Record};
use crate::global::Reshuffle;
use crate::lane::Lane;
use crate::output::Sink;
use crate::partition::Partition;
use crate::{MemoryBudget, Output, Snapshot, Vacancy};

impl<S: StateMachine> Lane<S> {
    /// Bounds the memory that the backlogs of pending partitions may take.
    pub fn with_backlog_limit(self, backlog_budget: MemoryBudget) -> Self {
        Lane { backlog_budget, ..self }
    }

    pub fn has_pending(&self) -> bool {
        self.pending.is_some()
    }

    /// Whether partitions that the shard holds have yet to arrive.
    pub fn is_lacking(&self) -> bool {
        self.pending.as_ref().is_some_and(|pending| pending.includes_held)
    }

    /// The pending partitions, and the oldest slot from which a snapshot of them can be used.
    pub fn pending(&self) -> Option<(&PartitionSet, Slot)> {
        self.pending.as_ref().map(|pending| (&pending.partitions, pending.since))
    }

    /// Those of `partitions` that this replica could export as of the lane's current slot. If the
    /// lane runs one of them and has no snapshot of it, that partition has never been used.
    pub fn in_stock(&self, partitions: &PartitionSet) -> PartitionSet {
        if self.global.slot() < self.whole_from {
            return PartitionSet::default();
        }
        let held = partitions.intersection(&self.global.placement().map.held_by(self.config.shard));
        self.pending.iter().fold(held, |held, pending| held.without(&pending.partitions))
    }

    /// Whether snapshots taken in the slots `from..=through` can be brought up to date here.
    pub fn can_admit(&self, from: Slot, through: Slot) -> bool {
        self.pending().is_some_and(|(_, since)| since <= from)
            && self.global.slot() >= through.max(self.whole_from)
    }

    /// Takes a pending partition's backlog so far, to run [`Snapshot::catch_up`] on another thread.
    /// The caller must then admit that snapshot, unless [`can_admit`](Self::can_admit) has become
    /// false.
    pub fn take_backlog(&mut self, partition: PartitionId) -> Backlog {
        self.pending.as_mut().map(|pending| pending.take_backlog(partition)).unwrap_or_default()
    }

    /// Runs the rest of a pending partition's backlog on its snapshot, and makes the partition
    /// live. The caller must have checked [`can_admit`](Self::can_admit).
    pub fn admit(&mut self, mut snapshot: Snapshot<S>) {
        let id = snapshot.partition();
        if let Some(pending) = self.pending.as_mut().filter(|it| it.partitions.contains(id)) {
            pending.partitions.set(id, false);
            snapshot.catch_up(pending.take_backlog(id));
            let partition = Partition { changed: self.global.slot(), ..snapshot.into_partition() };
            let old = self.replace(partition);
            self.departed.extend(old.map(|old| old.machine));
        }
    }

    /// Ends the wait for `partitions`. Those that have not been admitted start out empty.
    pub fn admit_rest(&mut self, partitions: &PartitionSet) {
        let Some(pending) = &mut self.pending else { return };
        for (id, backlog) in pending.strike(partitions) {
            backlog.run(self.occupy(id));
        }
        self.review_pending();
    }

    /// Takes the state machines of partitions that have left or been replaced, for another thread
    /// to drop. Freeing a large one would stall the lane.
    pub fn take_departed(&mut self) -> Vec<S> {
        std::mem::take(&mut self.departed)
    }

    /// The statistics of each partition that the shard holds: its size, and its operations since
    /// the last call.
    pub fn weigh(&mut self) -> Vec<(PartitionId, Weight)> {
        let weights = self.partitions.iter_mut().map(|(&id, partition)| {
            (id, Weight { bytes: partition.size_bytes(), ops: std::mem::take(&mut partition.ops) })
        });
        weights.filter(|&(id, _)| self.shard_partitions.holds(id)).collect()
    }

    /// The partitions that the shard holds, and that [have routes](gridlog_machine::parts::Routing::has_routes).
    pub fn with_routes(&self) -> Vec<PartitionId> {
        let all = self
            .partitions
            .iter()
            .filter(|(_, partition)| (S::PARTS.routing.has_routes)(&partition.machine));
        all.map(|(&id, _)| id).filter(|&id| self.holds(id)).collect()
    }

    #[inline]
    pub(crate) fn is_pending(&self, partition: PartitionId) -> bool {
        self.pending.as_ref().is_some_and(|pending| pending.partitions.contains(partition))
    }

    #[inline]
    pub(crate) fn is_live(&self, partition: PartitionId) -> bool {
        self.sees(partition) && !self.is_pending(partition)
    }

    /// Runs a record for a partition that the shard holds or follows, or adds it to the backlog if
    /// the partition is pending.
    pub(crate) fn deliver(&mut self, id: PartitionId, record: Record<'_>, sink: &mut Sink<'_>) {
        if let Some(pending) = self.pending.as_mut().filter(|it| it.partitions.contains(id)) {
            pending.defer(id, &record);
            // Each recipient's backlog has a copy, so one slot may add many times its size.
            if !matches!(record, Record::Command(..)) {
                self.bound_backlogs();
            }
        } else if let Some(partition) = self.partitions.get_mut(&id) {
            record.run(partition, sink);
        } else if !record.is_vote() || self.vacancies.contains_key(&id) {
            record.run(self.occupy(id), sink);
        }
    }

    /// Drops the backlogs if they exceed their memory limit. Snapshots of the present slot are
    /// still usable, since they skip the rest of its records.
    pub(crate) fn bound_backlogs(&mut self) {
        let bytes = self.pending.as_ref().map_or(0, PendingPartitions::size_bytes);
        if !self.backlog_budget.claim(bytes as usize) {
            self.pending.iter_mut().for_each(|pending| pending.forget(self.global.slot()));
        }
    }

    /// Applies a change of placement: empties the partitions that the shard has lost, and makes
    /// those that it has gained pending. `is_heard` is false during a replay.
    pub(crate) fn reshuffle(&mut self, change: Reshuffle, is_heard: bool, out: &mut Output) {
        let now = self.now();
        for (&id, partition) in &mut self.partitions {
            if change.lost.contains(id) && partition.enter(now.slot).is_some() {
                let empty = Vacancy::emptied_at(now).to_partition(id);
                let old = std::mem::replace(&mut **partition, empty);
                // Queued commands will run on the destination shard, whose replicas are not their
                // responders. So tell the clients to retry.
                let unanswered = old.queued().filter(|it| it.is_first()).map(|it| &it.arrival);
                for arrival in unanswered.filter(|it| is_heard && it.responder == self.config.me) {
                    out.answer(arrival.reply_to, Err(Refusal::Again));
                }
                self.departed.push(old.machine);
            }
        }
        for (&id, vacancy) in &mut self.vacancies {
            if change.lost.contains(id) && now.slot > vacancy.restored.slot {
                *vacancy = Vacancy::emptied_at(now);
            }
        }
        self.pending.iter_mut().for_each(|pending| drop(pending.strike(&change.lost)));
        if !change.gained.is_empty() {
            let all = self.pending.iter().fold(change.gained, |all, it| all.union(&it.partitions));
            self.pending = Some(PendingPartitions::new(all, now.slot));
        }
        self.review_pending();
    }

    fn review_pending(&mut self) {
        self.pending.take_if(|pending| pending.partitions.is_empty());
        if let Some(pending) = &mut self.pending {
            let held = self.global.placement().map.held_by(self.config.shard);
            pending.includes_held = !pending.partitions.intersection(&held).is_empty();
        }
    }
}
