//! What is kept of a partition that has been used, and is now empty.
//!
//! A client may send a write to any of the 65,536 partitions, which creates it even if the write
//! fails. So a partition that holds nothing is freed. It cannot be forgotten altogether, since its
//! next snapshot must supersede the older ones on disk.
//!
//! Invariant: a partition behaves the same whether or not it has been freed and made again. So
//! replicas may free partitions at different times.

use gridlog_machine::checked::Checked;
use gridlog_protocol::{PartitionId, Slot, StateMachine};

use super::{Ledger, Partition, Point};
use crate::transaction::outbox::Outbox;

/// About what a partition takes while it is in memory, apart from its contents.
pub const PARTITION_BYTES: u64 = 1400;

/// All that tells an empty partition from one that has never been used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vacancy {
    pub(crate) changed: Slot,
    pub(crate) restored: Point,
    trip_ms: Checked<u64>,
    next_message: Checked<u64>,
}

impl Vacancy {
    /// That of a partition which leaves the shard at `now`.
    pub(crate) fn emptied_at(now: Point) -> Vacancy {
        Vacancy { changed: now.slot, restored: now, ..Vacancy::default() }
    }

    pub(crate) fn into_partition<S: StateMachine>(self, id: PartitionId) -> Partition<S> {
        let Vacancy { changed, restored, trip_ms, next_message } = self;
        let outbox = Outbox::numbering_from(*next_message.checked());
        let ledger = Ledger { trip_ms, outbox, ..Ledger::default() };
        Partition { changed, ..Partition::restored(id, S::new(id), ledger, restored) }
    }
}

impl<S: StateMachine> Partition<S> {
    /// What to keep in place of this partition, if it is empty.
    pub fn as_vacancy(&self) -> Option<Vacancy> {
        let Ledger { results, queue, outbox, trip_ms, changes, release_0_1 } = &self.ledger;
        let is_empty = results.is_empty()
            && queue.is_none()
            && outbox.is_empty()
            && changes.is_empty()
            && release_0_1.is_none()
            && self.has_new_machine();
        let Partition { changed, restored, .. } = *self;
        let (trip_ms, next_message) = (*trip_ms, Checked::new(outbox.next_number()));
        is_empty.then_some(Vacancy { changed, restored, trip_ms, next_message })
    }

    /// A state machine may remember things that are in neither its size nor its digest. Only its
    /// checkpoint is sure to show them.
    fn has_new_machine(&self) -> bool {
        let checkpoint = |machine: &S| {
            let mut bytes = Vec::new();
            machine.checkpoint(&mut bytes).ok().map(|()| bytes)
        };
        self.machine.size_bytes() == 0
            && self.machine.digest() == 0
            && checkpoint(&self.machine).is_some_and(|it| Some(it) == checkpoint(&S::new(self.id)))
    }
}
