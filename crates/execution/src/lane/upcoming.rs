//! Decodes commands ahead of their execution and prefetches for them, so that their cache misses
//! overlap.
//!
//! In a large cluster a batch has only a few commands for any one lane. So a group of prefetched
//! commands may cross the boundaries of batches and slots.

use std::collections::VecDeque;
use std::vec;

use gridlog_protocol::wire::addressed::{Addressed, Envelope, Opened};
use gridlog_protocol::wire::record::{CommandDecoder, Entries, Entry};
use gridlog_protocol::wire::value::{Command, Placed, ShardRecords, Value};
use gridlog_protocol::{PartitionId, ShardId, Slot, StateMachine};

use super::{Lane, prefetch_records};
use crate::partition::PREFETCH_GROUP;

/// One of a shard's records that concerns this lane.
#[derive(Clone, Copy)]
pub(super) enum Step<'a> {
    Command(Placed<'a>),
    /// The lane runs at least one of its recipients.
    Addressed(Envelope<'a>),
}

impl<'a> Step<'a> {
    /// The client's command, if it is one, and the first of the lane's partitions that will run it.
    #[inline]
    fn command<S: StateMachine>(self, lane: &Lane<S>) -> Option<(PartitionId, Command<'a>)> {
        match self {
            Step::Command(placed) => Some((placed.partition, placed.command)),
            Step::Addressed(envelope) => match envelope.open()? {
                Opened { record: Addressed::Transaction { command, .. }, .. } => {
                    Some((envelope.recipients().find(|&id| lane.runs(id))?, command))
                }
                _ => None,
            },
        }
    }
}

/// One lane's records from a sequence of slots, in log order.
///
/// Invariant: the lane visits the same [`ShardRecords`] in the same order, and takes all the
/// commands of each.
pub(super) struct Upcoming<'a> {
    /// Commands that have been decoded and prefetched. `None` marks the end of each
    /// [`ShardRecords`].
    announced: VecDeque<Option<Step<'a>>>,
    /// The rest of the [`ShardRecords`] that is partly decoded.
    begun: Option<(Slot, Entries<'a>)>,
    later: vec::IntoIter<(Slot, &'a ShardRecords)>,
}

impl<'a> Upcoming<'a> {
    pub fn new(slots: &'a [(Slot, Value)], shard: ShardId) -> Self {
        let mut by_shard = Vec::new();
        for (slot, value) in slots {
            let ours = value.batches().iter().flat_map(|batch| batch.records_for(shard));
            by_shard.extend(ours.map(|shard_records| (*slot, shard_records)));
        }
        Upcoming { announced: VecDeque::new(), begun: None, later: by_shard.into_iter() }
    }

    /// The next command of the current [`ShardRecords`], or `None` at its end. The call after that
    /// moves on to the next one.
    #[inline]
    pub fn next_for_shard<S: StateMachine>(&mut self, lane: &Lane<S>) -> Option<Step<'a>> {
        if self.announced.is_empty() {
            self.announce(lane);
        }
        self.announced.pop_front().expect("the lane goes through the same slices")
    }

    /// Decodes the next group of commands and prefetches for them. It does not prefetch for
    /// commands that a snapshot already includes.
    fn announce<S: StateMachine>(&mut self, lane: &Lane<S>) {
        let mut group = Vec::with_capacity(PREFETCH_GROUP);
        self.announced.reserve(PREFETCH_GROUP);
        let mut wanted = PREFETCH_GROUP;
        while let Some((slot, mut entries)) = self.begun.take().or_else(|| self.begin_next()) {
            let mut decoder = CommandDecoder::default();
            let ours = entries.by_ref().filter_map(|entry| match entry {
                Entry::Command(record) if !lane.runs(record.partition) => None,
                Entry::Command(record) => decoder.decode(record).map(Step::Command),
                Entry::Addressed(envelope) => envelope
                    .recipients()
                    .any(|id| lane.runs(id))
                    .then_some(Step::Addressed(envelope)),
            });
            for step in ours.take(wanted) {
                if let Some((id, command)) = step.command(lane)
                    && let Some(partition) = lane.partitions.get(&id)
                    && partition.restored.slot < slot
                {
                    partition.prefetch_results(command.client);
                    group.push((&partition.machine, command.bytes));
                }
                self.announced.push_back(Some(step));
                wanted -= 1;
            }
            if wanted == 0 {
                self.begun = Some((slot, entries));
                break;
            }
            self.announced.push_back(None);
        }
        S::prefetch(&group);
    }

    fn begin_next(&mut self) -> Option<(Slot, Entries<'a>)> {
        let (slot, shard_records) = self.later.next()?;
        prefetch_records(&shard_records.commands);
        Some((slot, Entry::each(&shard_records.commands)))
    }
}
