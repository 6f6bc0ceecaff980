//! Decodes commands ahead of their execution and prefetches for them, so that their cache misses
//! overlap.
//!
//! In a large cluster a batch has only a few commands for any one lane. So a group of prefetched
//! commands may cross the boundaries of batches and slots.

use std::collections::VecDeque;

use gridlog_machine::cache::{fetch, fetch_line};
use gridlog_protocol::wire::addressed::Addressed;
use gridlog_protocol::wire::record::{CommandDecoder, Entry};
use gridlog_protocol::wire::value::{Command, Placed};
use gridlog_protocol::{PartitionId, StateMachine};

use super::Lane;
use crate::bulk::BulkCommand;
use crate::index::{AddressedRecord, RecordId, SlotIndex};

/// How many commands have their cache misses overlapped. A command touches several times as much memory
/// as a query, so a larger group would push its own first lines out of the nearest cache.
const PREFETCH_GROUP: usize = 16;

/// One of a shard's records that concerns this lane.
#[derive(Clone, Copy)]
pub(super) enum Step<'a> {
    Command(Placed<'a>),
    /// The lane runs at least one of its recipients, or it changes the global state.
    Addressed(&'a AddressedRecord<'a>),
}

impl<'a> Step<'a> {
    /// The client's command, if it is one, and the first of the lane's partitions that will run it.
    #[inline]
    fn command<S: StateMachine>(self, lane: &Lane<S>) -> Option<(PartitionId, Command<'a>)> {
        match self {
            Step::Command(placed) => Some((placed.partition, placed.command)),
            Step::Addressed((envelope, opened)) => match opened.record {
                Addressed::Transaction { command, .. } => {
                    Some((envelope.recipients().find(|&id| lane.runs(id))?, command))
                }
                _ => None,
            },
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
    /// The addressed records among the later ones. Every lane selects all of those.
    addressed: std::slice::Iter<'a, AddressedRecord<'a>>,
}

impl<'a> Upcoming<'a> {
    pub fn new(index: &'a SlotIndex, selected: &'a [RecordId]) -> Self {
        let announced = VecDeque::with_capacity(selected.len().min(PREFETCH_GROUP));
        Upcoming {
            index,
            buffer: 0,
            announced,
            later: selected,
            addressed: index.addressed().iter(),
        }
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
                    let decoded = self.addressed.next().expect("the index has decoded each");
                    let is_ours = matches!(
                        decoded.1.record,
                        Addressed::Transaction { .. } | Addressed::Abort { .. }
                    ) || envelope.recipients().any(|id| lane.runs(id));
                    is_ours.then_some(Step::Addressed(decoded))
                }
            };
            if let Some((partition, command)) = step.and_then(|step| step.command(lane))
                && let Some(partition) = lane.partitions.get(&partition)
            {
                fetch_line(&partition.restored);
                fetch(&partition.ledger.results);
                commands.push((slot, &**partition, command.client, command.bytes));
            }
            self.announced.extend(step.map(|step| (records.buffer_of(id), step)));
        }
        // A loop of its own is short enough for the processor to overlap its cache misses.
        commands.iter().for_each(|&(_, _, client, _)| lane.global.sessions.prefetch(client));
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
