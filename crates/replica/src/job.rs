//! What the replica role asks of whatever holds its state and its disk, and what it hears back.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gridlog_execution::budget::{Budget, Charges};
use gridlog_execution::measurement::Measurement;
use gridlog_protocol::wire::catch_up::{Answer, FileInfo, Question};
use gridlog_protocol::wire::message::Replies;
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::{Batch, Value};
use gridlog_protocol::{Epoch, LogId, NodeId, Slot, Ticket};

use crate::migration::{PendingImports, Report, Task};

/// Rounds are done in order, and so are the jobs that change the disk: `Load`, the wipes, `Plan`
/// and `Store`. The role sends none of those while a round is unfinished.
#[derive(Clone, Debug)]
pub enum Job {
    /// Forget the state in memory and read the disk. Ends in `Loaded` or `Damaged`.
    Load,
    /// Ends in `Ran`.
    Run(Arc<Round>),
    /// Empty the disk.
    Wipe,
    /// The same, but for the journal, which may reach further than a peer's checkpoint.
    WipeSnapshots,
    /// Stop checkpointing until the next load, and prepare to take these files from a peer. Ends
    /// in `Planned`.
    Plan {
        attempt: Ticket,
        files: Vec<FileInfo>,
        placed_at: Slot,
    },
    /// The next bytes of the planned files. Ends in `Stored`.
    Store {
        attempt: Ticket,
        bytes: Bytes,
    },
    /// Ends in `Answered`.
    Answer {
        to: NodeId,
        ticket: Ticket,
        question: Question,
    },
    Hold(Hold),
    Migration(Task),
}

/// What the disk should keep as it is, if it has the room, because a peer is reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    Nothing,
    /// Compaction goes on, so that a slow peer cannot lengthen this replica's own restart.
    Journal,
    /// The images too, so compaction waits.
    Everything,
}

/// Slots to apply, and then reads to answer.
#[derive(Clone, Debug, Default)]
pub struct Round {
    pub slots: Vec<(Slot, Value)>,
    /// Each with its watermark, which this round or an earlier one reaches.
    pub reads: Vec<(Slot, Bytes)>,
    /// Also give again every half that has not yet come back through the log.
    pub repeat_votes: bool,
    pub budget: Budget,
    /// The lanes have deferred reads to go on with, so the round is more work than its size says.
    pub has_deferred_reads: bool,
}

impl Round {
    pub fn size_bytes(&self) -> usize {
        let slots = self.slots.iter().map(|(_, value)| value.size_bytes());
        slots.chain(self.reads.iter().map(|(_, queries)| queries.len())).sum()
    }
}

#[derive(Clone, Debug)]
pub enum Event {
    Loaded(Loaded),
    /// The disk cannot be loaded, for the reason given.
    Damaged(String),
    /// Some replies of an unfinished round, which its `Ran` will not repeat.
    Replied(Vec<(NodeId, Replies)>),
    Ran(Outcome),
    Saved(Saved),
    /// The files that the disk lacks, in the order in which to store them.
    Planned {
        attempt: Ticket,
        files: Vec<FileInfo>,
    },
    Stored {
        attempt: Ticket,
        result: Result<(), Unstored>,
    },
    Answered {
        to: NodeId,
        ticket: Ticket,
        answer: Answer,
    },
    Migration(Report),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Loaded {
    /// Applied, and durable.
    pub slot: Slot,
    pub epoch: Epoch,
    /// The log that the state comes from, unless no slot has been applied.
    pub log: Option<LogId>,
    /// Some partitions are already as of this slot. Until the rest get there, the state is not
    /// that of any one slot, and may be neither read nor compared.
    pub whole_at: Slot,
    /// See [`Saved::manifest_slot`].
    pub manifest_slot: Slot,
    pub pending_imports: PendingImports,
}

/// What came of a round, over all lanes.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    pub replies: Vec<(NodeId, Replies)>,
    /// Batches of [`Broadcast::TransactionVote`](gridlog_protocol::wire::value::Broadcast::TransactionVote) records.
    pub votes: Vec<Batch>,
    /// Of the lines of held commands that moved, the most log time between first and last.
    pub longest_lock_queue: Duration,
    pub state_hashes: Vec<StateHash>,
    /// The state is measured only in some rounds.
    pub measurement: Option<Measurement>,
    pub pending_imports: PendingImports,
    pub charges: Charges,
}

/// How the checkpoint stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Saved {
    /// A restart would get this far from the disk alone.
    pub durable: Slot,
    /// The slot of the last compaction, which saved all that the shard then held or followed.
    pub manifest_slot: Slot,
    /// The disk was too slow or too full to take some applied slots. `durable` stays put until a
    /// compaction covers them.
    pub lapsed: bool,
    /// How many compactions have finished since the process started.
    pub checkpoints: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unstored {
    DiskFull,
    /// A file did not match its hash.
    Spoiled,
}
