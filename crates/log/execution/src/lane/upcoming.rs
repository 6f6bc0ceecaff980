//! Decodes commands ahead of their execution and prefetches for them, so that their cache misses
//! overlap.
//!
//! In a large cluster a batch has only a few commands for any one lane. So a group of prefetched
//! commands may cross the boundaries of batches and slots.

use std::collections::VecDeque;

use gridlog_machine::cache::{fetch, fetch_line};
use gridlog_protocol::wire::addressed::{Addressed, Envelope};
use gridlog_protocol::wire::record::{CommandDecoder, Entry};
use gridlog_protocol::wire::value::Placed;
use gridlog_protocol::{ClientId, StateMachine};

use super::Lane;
use crate::bulk::BulkCommand;
use crate::index::{RecordId, SlotIndex};
use crate::partition::{PREFETCH_GROUP, Partition};
use crate::transaction::votes::FEW_PARTICIPANTS;

/// One of a shard's records that concerns this lane.
#[derive(Clone, Copy)]
pub(super) enum Step<'a> {
    Command(Placed<'a>),
    /// The lane runs at least one of its recipients, or it changes the global state.
    Addressed(Envelope<'a>),
}

impl<'a> Step<'a> {
    /// Visits each of the lane's partitions in which this step may run a command, with the command's
    /// client and bytes. A vote may be the one that commits its transaction.
    #[inline]
    fn for_each_command<'b, S: StateMachine>(
        self,
        lane: &'b Lane<S>,
        mut visit: impl FnMut(&'b Partition<S>, ClientId, &'b [u8]),
    ) where
        'a: 'b,
    {
        let envelope = match self {
            Step::Addressed(envelope) => envelope,
            Step::Command(Placed { partition, command, .. }) => {
                let found = lane.partitions.get(&partition).into_iter();
                return found.for_each(|it| visit(it, command.client, command.bytes));
            }
        };
        for partition in
            envelope.recipients().filter_map(|id| lane.partitions.get(&id)).take(FEW_PARTICIPANTS)
        {
            match envelope.open().map(|opened| opened.record) {
                Some(Addressed::Transaction { command, .. }) => {
                    visit(partition, command.client, command.bytes)
                }
                Some(Addressed::Vote { transaction, client, .. }) => {
                    let queued = partition.ledger.queue.as_ref().and_then(|it| it.get(transaction));
                    if let Some(queued) =
                        queued.filter(|it| it.participants().len() <= FEW_PARTICIPANTS)
                    {
                        visit(partition, client, &queued.command);
                    }
                }
                _ => {}
            }
        }
    }
}

/// One lane's records from a sequence of slots, in log order.
///
/// Invariant: the lane visits the index's buffers in order, and takes all the records of each.
pub(super) struct Upcoming<'a> {
    index: &'a SlotIndex,
    /// The buffer that the lane is applying.
    buffer: usize,
    /// Records that have been decoded and prefetched, each with its buffer.
    announced: VecDeque<(usize, Step<'a>)>,
    later: &'a [RecordId],
}

impl<'a> Upcoming<'a> {
    pub fn new(index: &'a SlotIndex, selected: &'a [RecordId]) -> Self {
        let announced = VecDeque::with_capacity(selected.len().min(PREFETCH_GROUP));
        Upcoming { index, buffer: 0, announced, later: selected }
    }

    /// The bulk commands of the current buffer, whichever lanes they are for.
    pub fn bulk_commands(&self) -> &'a [BulkCommand] {
        &self.index.bulk[self.buffer]
    }

    /// The next record of the current buffer, or `None` at its end. The call after that moves on
    /// to the next buffer.
    #[inline]
    pub fn next_for_shard<S: StateMachine>(&mut self, lane: &Lane<S>) -> Option<Step<'a>> {
        while self.announced.is_empty() && !self.later.is_empty() {
            self.announce(lane);
        }
        let next = self.announced.pop_front_if(|(buffer, _)| *buffer == self.buffer);
        self.buffer += usize::from(next.is_none());
        next.map(|(_, step)| step)
    }

    /// Decodes the next group of records and prefetches for them. It does not prefetch for commands
    /// that a snapshot already includes.
    fn announce<S: StateMachine>(&mut self, lane: &Lane<S>) {
        let records = &self.index.records;
        let (ids, later) = self.later.split_at(self.later.len().min(PREFETCH_GROUP));
        self.later = later;
        records.prefetch(ids);
        let (mut commands, mut decoder) =
            (Vec::with_capacity(ids.len()), CommandDecoder::default());
        for &id in ids {
            let (slot, entry) = records.get(id);
            let step = match entry {
                Entry::Command(record) => decoder.decode(record).map(Step::Command),
                Entry::Addressed(envelope) => {
                    let is_ours = envelope.recipients().any(|id| lane.runs(id))
                        || self.index.for_every_lane.binary_search(&id).is_ok();
                    is_ours.then_some(Step::Addressed(envelope))
                }
            };
            if let Some(step) = step {
                step.for_each_command(lane, |partition, client, command| {
                    fetch_line(&partition.restored);
                    fetch(&partition.ledger.results);
                    commands.push((slot, partition, client, command));
                });
            }
            self.announced.extend(step.map(|step| (records.buffer_of(id), step)));
        }
        // A loop of its own is short enough for the processor to overlap its cache misses.
        let mut group = Vec::with_capacity(commands.len());
        for (slot, partition, client, command) in commands {
            if partition.restored.slot < slot {
                partition.prefetch_results(client);
                group.push((&partition.machine, command));
            }
        }
        S::prefetch(&group);
    }
}
