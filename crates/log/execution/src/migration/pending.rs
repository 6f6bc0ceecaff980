//! Pending partitions: those that are migrating to this shard, and whose snapshots have not
//! arrived. Their log records are kept in backlogs, to be run on the snapshots when they do.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_machine::Participants;
use gridlog_protocol::{
    PartitionId, PartitionSet, Position, Slot, StateMachine, alteration, codec,
};
use serde::{Deserialize, Serialize};

use crate::output::{Output, Sink};
use crate::partition::{Arrival, Partition, RecordContext};
use crate::summing::byte_sum;
use crate::transaction::queued::{Kind, Queued};
use crate::transaction::votes::LoggedVotes;

/// A log record for one partition, together with all that it needs from the global state. It
/// therefore has the same effect whenever it is run.
#[derive(Serialize, Deserialize)]
pub(crate) enum Record<'a> {
    Command(Arrival, #[serde(borrow, with = "serde_bytes")] &'a [u8]),
    Transaction {
        arrival: Arrival,
        command: Arc<[u8]>,
        participants: Participants,
        /// See [`Queued::is_releaser`].
        is_releaser: bool,
    },
    Vote {
        now: RecordContext,
        transaction: Position,
        votes: Cow<'a, LoggedVotes>,
    },
    Abort {
        now: RecordContext,
        transaction: Position,
    },
    Message {
        now: RecordContext,
        to: Participants,
        number: u64,
        #[serde(borrow, with = "serde_bytes")]
        message: &'a [u8],
    },
}

/// The partitions that a lane is waiting for, and the backlogs of those that it runs.
///
/// Invariant: `bytes` is the total size of `backlogs`.
pub(crate) struct PendingPartitions {
    /// The pending partitions of the whole shard, and not only of this lane.
    pub partitions: PartitionSet,
    /// Whether the shard already holds any of them, as opposed to only following them.
    pub includes_held: bool,
    /// The backlogs have every record after this slot, so a snapshot must be no older.
    pub since: Slot,
    backlogs: BTreeMap<PartitionId, Backlog>,
    bytes: usize,
}

/// The records that a partition has missed, encoded.
#[derive(Default)]
pub struct Backlog {
    records: Vec<u8>,
    /// The [`byte_sum`] of `records`, which may be large and may wait for minutes.
    sum: u32,
}

impl Record<'_> {
    fn context(&self) -> RecordContext {
        match self {
            Record::Command(arrival, _) | Record::Transaction { arrival, .. } => arrival.context(),
            Record::Vote { now, .. } | Record::Abort { now, .. } | Record::Message { now, .. } => {
                *now
            }
        }
    }

    /// Whether this is a vote or an abort. Those never create a partition, since they refer to an
    /// earlier command.
    pub fn is_vote(&self) -> bool {
        matches!(self, Record::Vote { .. } | Record::Abort { .. })
    }

    pub fn run<S: StateMachine>(self, partition: &mut Partition<S>, sink: &mut Sink<'_>) {
        let now = self.context();
        let Some(partition) = partition.enter(now.slot) else { return };
        match self {
            Record::Command(arrival, command) => partition.on_command(&arrival, command, sink),
            Record::Transaction { arrival, command, participants, is_releaser } => {
                let mut queued =
                    Queued::new(arrival, command, Kind::Transaction, &participants, partition.id);
                queued.is_releaser = is_releaser;
                partition.participate(now, sink, |it| it.on_command(queued));
            }
            Record::Vote { transaction, votes, .. } => {
                partition.participate(now, sink, |it| it.on_votes(transaction, &votes));
            }
            Record::Abort { transaction, .. } => {
                partition.participate(now, sink, |it| it.on_abort(transaction));
            }
            Record::Message { to, number, message, .. } => {
                partition.participate(now, sink, |it| it.on_message(&to, number, message));
            }
        }
    }
}

impl PendingPartitions {
    pub fn new(partitions: PartitionSet, since: Slot) -> PendingPartitions {
        PendingPartitions {
            partitions,
            includes_held: false,
            since,
            backlogs: BTreeMap::new(),
            bytes: 0,
        }
    }

    pub fn defer(&mut self, partition: PartitionId, record: &Record<'_>) {
        let Backlog { records, sum } = self.backlogs.entry(partition).or_default();
        let before = records.len();
        codec::append(record, records);
        *sum = sum.wrapping_add(byte_sum(&records[before..]));
        self.bytes += records.len() - before;
    }

    /// Drops every backlog at the end of `slot`. Only snapshots of that slot or later are then
    /// usable.
    pub fn forget(&mut self, slot: Slot) {
        (self.since, self.backlogs, self.bytes) = (slot, BTreeMap::new(), 0);
    }

    pub fn without_backlogs(&self) -> PendingPartitions {
        let includes_held = self.includes_held;
        PendingPartitions {
            includes_held,
            ..PendingPartitions::new(self.partitions.clone(), self.since)
        }
    }

    /// Takes some backlogs from another lane that has the same pending partitions.
    pub fn inherit(&mut self, from: &mut PendingPartitions, is_ours: impl Fn(PartitionId) -> bool) {
        self.since = self.since.max(from.since);
        for (id, backlog) in from.backlogs.extract_if(.., |&id, _| is_ours(id)) {
            from.bytes -= backlog.size_bytes();
            self.bytes += backlog.size_bytes();
            self.backlogs.insert(id, backlog);
        }
    }

    pub fn take_backlog(&mut self, partition: PartitionId) -> Backlog {
        let backlog = self.backlogs.remove(&partition).unwrap_or_default();
        self.bytes -= backlog.size_bytes();
        backlog
    }

    /// Stops waiting for `partitions`, and returns their backlogs.
    pub fn strike(&mut self, partitions: &PartitionSet) -> Vec<(PartitionId, Backlog)> {
        self.partitions = self.partitions.without(partitions);
        let struck: Vec<_> =
            self.backlogs.extract_if(.., |&id, _| partitions.contains(id)).collect();
        self.bytes -= struck.iter().map(|(_, backlog)| backlog.size_bytes()).sum::<usize>();
        struck
    }

    pub fn size_bytes(&self) -> u64 {
        self.bytes as u64
    }
}

impl Backlog {
    pub fn size_bytes(&self) -> usize {
        self.records.len()
    }

    /// Runs the records and discards their output. Replies are not this replica's to send, and
    /// the partition remembers its votes and messages, which are submitted when they are late.
    pub(crate) fn run<S: StateMachine>(self, partition: &mut Partition<S>) {
        if byte_sum(&self.records) != self.sum {
            return alteration::report("a moving partition's backlog does not match its checksum");
        }
        let sink = &mut Sink { me: None, out: &mut Output::default(), scratch: &mut Vec::new() };
        for record in codec::decode_each::<Record>(&self.records) {
            record.expect("it was encoded by this process").run(partition, sink);
        }
    }
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::Moment;

    use super::*;
    use crate::Vacancy;

    #[test]
    fn a_backlog_with_any_altered_bit_is_reported_and_not_run() {
        let (id, at) = (PartitionId(1), Moment::new(Position(9), 1, 0, 0));
        let now = RecordContext { slot: Slot(1), at, watched: false };
        let backlog = || {
            let mut pending = PendingPartitions::new(PartitionSet::default(), Slot(0));
            pending.defer(id, &Record::Abort { now, transaction: Position(3) });
            pending.take_backlog(id)
        };
        let run = |backlog: Backlog| {
            let mut partition = Vacancy::default().to_partition::<gridlog_kv::Store>(id);
            backlog.run(&mut partition);
            (partition.ops, alteration::take().is_some())
        };
        assert_eq!(run(backlog()), (1, false));
        for bit in 0..8 * backlog().size_bytes() {
            let mut altered = backlog();
            altered.records[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(run(altered), (0, true), "bit {bit}");
        }
    }
}
