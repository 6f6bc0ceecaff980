//! What the replica role asks of whatever holds its state and its disk, and what it hears back.

use std::sync::Arc;

use bytes::Bytes;

use super::peer::{Answer, FileInfo, Question};
use crate::message::Replies;
use crate::status::Mark;
use crate::value::{Batch, Value};
use crate::{Epoch, NodeId, Slot, Ticket};

/// Rounds are done in order, and so are the jobs that change the disk: `Load`, `Wipe`, `Plan` and
/// `Store`. The role sends none of those while a round is unfinished.
#[derive(Clone, Debug)]
pub enum Job {
    /// Forget the state in memory and read the disk. Ends in `Loaded` or `Damaged`.
    Load,
    /// Ends in `Ran`.
    Run(Arc<Round>),
    /// Empty the disk.
    Wipe,
    /// Stop checkpointing until the next load, and prepare to take these files from a peer. Ends
    /// in `Planned`.
    Plan { attempt: Ticket, files: Vec<FileInfo> },
    /// The next bytes of the planned files. Ends in `Stored`.
    Store { attempt: Ticket, bytes: Bytes },
    /// Ends in `Answered`.
    Answer { to: NodeId, ticket: Ticket, question: Question },
    /// Whether a peer is copying, so that compaction should wait if it can.
    Hold(bool),
}

/// Slots to apply, and then reads to answer.
#[derive(Clone, Debug, Default)]
pub struct Round {
    pub slots: Vec<(Slot, Value)>,
    /// Each with its watermark, which this round or an earlier one reaches.
    pub reads: Vec<(Slot, Bytes)>,
    /// Also give again every half that has not yet come back through the log.
    pub repeat_halves: bool,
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
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Loaded {
    /// Applied, and durable.
    pub slot: Slot,
    pub epoch: Epoch,
    /// Some partitions are already as of this slot. Until the rest get there, the state is not
    /// that of any one slot, and may be neither read nor compared.
    pub whole_at: Slot,
}

/// What came of a round, over all lanes.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    pub replies: Vec<(NodeId, Replies)>,
    /// Batches of [`Common::Half`](crate::value::Common::Half) records.
    pub halves: Vec<Batch>,
    pub marks: Vec<Mark>,
    pub state_bytes: u64,
    /// Whether the log last said that this shard has run short of memory.
    pub cramped: bool,
}

/// How the checkpoint stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Saved {
    /// A restart would get this far from the disk alone.
    pub durable: Slot,
    /// The disk was too slow or too full to take some applied slots. `durable` stays put until a
    /// compaction covers them.
    pub lapsed: bool,
    /// How many compactions have finished since the process started.
    pub compactions: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unstored {
    DiskFull,
    /// A file did not match its hash.
    Spoiled,
}
