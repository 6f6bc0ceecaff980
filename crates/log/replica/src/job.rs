//! The interface between the replica role and its executor, which holds the state and the disk. The
//! role assigns [`Job`]s, and the executor reports [`Event`]s.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gridlog_execution::budget::{Budget, Charges};
use gridlog_execution::measurement::Measurement;
use gridlog_execution::{Submission, VoteCharge};
use gridlog_protocol::wire::catch_up::{Answer, FileInfo, Question};
use gridlog_protocol::wire::load::Sample;
use gridlog_protocol::wire::message::Replies;
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{Epoch, LogId, NodeId, Slot, Ticket};
use gridlog_storage::checkpoint::{Floors, Verdict, spool};

use crate::catch_up::spool::SpoolJob;
use crate::migration::{PendingImports, Report, Task};

/// Work that the role gives to its executor.
///
/// Rounds run in order. So do the jobs that change the disk: `Unload`, `Load`, the two wipes, `Plan`
/// and `Store`. The role never assigns one of those while a round is unfinished.
#[derive(Clone, Debug)]
pub enum Job {
    /// Discards the state in memory, ahead of a second `Load`. Reports `Unloaded`. It is a step of
    /// its own because every thread that built the state must then release its memory, including
    /// the one that assigns the `Load`.
    Unload,
    /// Discards the state in memory and loads it from the disk. Reports `Loaded` or `Damaged`.
    Load,
    /// Runs a round on every lane. Reports `Ran`.
    Run(Arc<Round>),
    /// Deletes the checkpoint and the journal.
    Wipe,
    /// Deletes the checkpoint but keeps the journal, which may reach further than a peer's
    /// checkpoint.
    WipeSnapshots,
    /// Begins a state transfer: stops checkpointing until the next load, and works out which of a
    /// peer's files are needed. It first empties the disk if the manifest there is from before
    /// `placed_at`. Reports `Planned`.
    Plan {
        attempt: Ticket,
        files: Vec<FileInfo>,
        placed_at: Slot,
        floors: Floors,
    },
    /// Writes the next bytes of the planned files. Reports `Stored`.
    Store {
        attempt: Ticket,
        bytes: Bytes,
    },
    /// Answers a catch-up or backup question from the disk. Reports `Answered`.
    Answer {
        to: NodeId,
        ticket: Ticket,
        question: Question,
    },
    Hold(Hold),
    KeepJournalFor(Readers),
    Migration(Task),
    /// These run in order, but may overtake the other jobs.
    Spool(SpoolJob),
    /// Checks all the state in memory against its digests. Reports `Audited`.
    Audit,
    /// Reads the verdict of an earlier run. Reports `Verdict`, ahead of any later job's event.
    ReadVerdict,
    /// Makes a new verdict durable, before any later job begins.
    WriteVerdict(Verdict),
}

/// Those who may come to read the journal. It is kept for them, within limits, even once a checkpoint covers it.
#[derive(Clone, Debug, Default)]
pub struct Readers {
    /// The slot that each peer last had on its disk, if it has said so.
    pub peers: Vec<Option<Slot>>,
    /// The archives that this process has heard from.
    pub archives: Vec<Archive>,
    /// Whether an archive that only an earlier process heard from has had its time to call.
    pub has_outwaited_archives: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Archive {
    pub id: u64,
    /// It needs no slot up to this one.
    pub stored: Slot,
    /// Whether it has been heard from within [`ARCHIVER_OUTAGE`](gridlog_protocol::timeouts::ARCHIVER_OUTAGE).
    pub is_recent: bool,
}

/// The files that must stay readable, disk space permitting, because a peer is copying them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hold {
    Nothing,
    /// Keep the journal. Checkpoints continue, so that a slow peer cannot lengthen this replica's
    /// own restart.
    Journal,
    /// Keep the snapshots too, which postpones checkpoints that are not urgent.
    Everything,
}

/// The unit of work for the lanes: consecutive slots to apply, and then reads to answer.
#[derive(Clone, Debug, Default)]
pub struct Round {
    pub slots: Vec<(Slot, Value)>,
    /// Batches of reads, each with its watermark. This round or an earlier one applies that slot.
    pub reads: Vec<(Slot, Bytes)>,
    /// Asks for the votes, aborts and messages that were made in or before this slot, and have not
    /// yet appeared in the log.
    pub repeat_through: Option<Slot>,
    /// For a repeat, how long the log now takes to choose a value. Timeouts allow for that.
    pub log_delay: Duration,
    pub budget: Budget,
    /// The lanes have reads deferred from earlier rounds, so this one is more work than its size
    /// suggests.
    pub has_deferred_reads: bool,
    /// A peer whose writes this replica answers as well as its own.
    pub also_answers_for: Option<NodeId>,
    /// The size of the state at the last measurement.
    pub state_bytes: u64,
}

impl Round {
    pub fn size_bytes(&self) -> usize {
        let slots = self.slots.iter().map(|(_, value)| value.size_bytes());
        slots.chain(self.reads.iter().map(|(_, queries)| queries.len())).sum()
    }
}

/// What an executor reports to the role.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "the largest variant is by far the most frequent")]
pub enum Event {
    Unloaded,
    Loaded(Loaded),
    Damaged(Damage),
    /// Replies sent ahead of an unfinished round's `Ran`, which will not include them again.
    Replied(Vec<(NodeId, Replies)>),
    /// The same for one lane's new votes, aborts and messages.
    Voted(Vec<Submission>),
    Ran(Outcome),
    Saved(Saved),
    /// The files that the disk lacks, in the order in which to store them. An earlier attempt has left
    /// `offset` bytes of the first.
    Planned {
        attempt: Ticket,
        files: Vec<FileInfo>,
        offset: u64,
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
    Spooled {
        page: Ticket,
        is_written: bool,
    },
    Unspooled {
        page: Ticket,
        slots: spool::Slots,
    },
    Verdict(Verdict),
    /// How the state in memory has been altered, if it has.
    Audited(Option<String>),
    /// The same, found without being asked. No checkpoint is written until the next load.
    Altered(String),
}

/// The position of a replica that has just loaded its checkpoint and replayed its journal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Loaded {
    /// The last slot that was applied.
    pub slot: Slot,
    /// The same, unless the disk had no room for a copy of the journal's last save.
    pub durable: Slot,
    pub epoch: Epoch,
    /// The log that the manifest, the journal and the snapshots name, if any of them names one.
    pub log: Option<LogId>,
    /// Whether only snapshots name that log. They are then what an unfinished state transfer left.
    pub is_partial_copy: bool,
    /// Whether the journal gave a read error, and so may reach further another time.
    pub met_unreadable: bool,
    /// The highest slot that the disk is known to have had. It is after `slot` if the end of the
    /// journal is damaged or missing.
    pub once_reached: Slot,
    /// The slot of the newest snapshot that was loaded. Until it has been applied, some partitions
    /// are ahead of others, so the state must not be read and its hash must not be compared.
    pub whole_at: Slot,
    /// See [`Saved::manifest_slot`].
    pub manifest_slot: Slot,
    pub pending_imports: PendingImports,
}

/// A disk that cannot be loaded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    pub why: String,
    /// The logs of which the disk may be the only copy.
    pub logs: Vec<LogId>,
    /// Whether the damage is a read error, which may pass.
    pub met_unreadable: bool,
}

/// The result of a round, from one lane or merged over all lanes.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    pub replies: Vec<(NodeId, Replies)>,
    /// The new votes, aborts and messages that this replica was named to submit.
    pub submissions: Vec<Submission>,
    /// Those that [`Round::repeat_through`] asked for, with aborts for transactions that timed out.
    pub late_submissions: Vec<Submission>,
    /// For the large votes that have appeared in the log.
    pub vote_charges: Vec<VoteCharge>,
    /// Whether any partition was seen to wait for a record to appear in the log.
    pub has_unsettled: bool,
    pub state_hashes: Vec<StateHash>,
    /// The state is measured only in some rounds.
    pub measurement: Option<Measurement>,
    pub pending_imports: PendingImports,
    pub charges: Charges,
    pub samples: Vec<Sample>,
    /// How long each lane has worked since the process started, if the executor times that.
    pub lane_times: Vec<Duration>,
    /// Those since the last measurement, if there is one now.
    pub requests: gridlog_protocol::RequestCounters,
    /// How the state in memory has been altered, if that was known by the end of the round.
    pub alteration: Option<String>,
}

impl Outcome {
    /// Drops all that would carry a wrong result to a client, the log, a peer or the disk.
    pub(crate) fn withhold_results(&mut self) {
        self.replies.clear();
        self.submissions.clear();
        self.late_submissions.clear();
        self.state_hashes.clear();
    }
}

/// How much of the replica's state is safe on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Saved {
    /// The last slot that a restart would recover from this disk alone.
    pub durable: Slot,
    /// The slot of the last complete checkpoint, which covers every partition that the shard held
    /// or was importing at that slot.
    pub manifest_slot: Slot,
    /// The journal has a gap, because the disk was too slow or too full to take some applied slots.
    /// `durable` cannot advance until a checkpoint covers the gap.
    pub lapsed: bool,
    /// A file has been found damaged, and no checkpoint has replaced it yet. `durable` counts only
    /// what does not depend on it.
    pub is_damaged: bool,
    /// How many checkpoints have finished since the process started.
    pub checkpoints: u64,
    /// How often all the files have been read back and found sound since then.
    pub scrubs: u64,
    /// How often damage has been found since then, other than by a load.
    pub damaged_files: u64,
    /// How much has been written since then by checkpoints that a move waits for. One that begins again counts
    /// only once it has come further than before.
    pub migration_bytes: u64,
}

/// Why bytes of a state transfer could not be stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unstored {
    DiskFull,
    /// A file did not match its hash, or the attempt is no longer the current one.
    Spoiled,
}
