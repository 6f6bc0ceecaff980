//! What an acceptor asks of its disk.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::disk_history::DiskHistory;
use crate::roster::Roster;
use crate::wire::message::Progress;
use crate::wire::vote::{Vote, VoteHeader};
use crate::{Ballot, Epoch, FormatId, Incarnation, LogId, Membership, NodeId, Slot, Ticket};

/// What a disk that has reported itself exhausted should still be able to take.
pub const RESERVE_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Promise(Ballot),
    /// Replaces any earlier vote for the slot. It also promises its ballot.
    Vote(Vote),
    /// Votes up to `trimmed` may now be deleted.
    Progress(Progress),
    Membership(Arc<Membership>),
    /// The acceptor has caught up with its column, so the disk lacks nothing.
    Whole,
    /// Votes were copied for a seat in this run's name. That makes the disk whole if the entry names it.
    Inherited(Incarnation),
    /// The operator's word that this acceptor has never voted, so that the disk lacks nothing.
    Formatted(FormatId),
    /// Replaces the earlier history.
    History(DiskHistory),
    /// The log that this disk belongs to. It comes before any vote beyond the first slot, and any trim.
    Log(LogId),
    /// Replaces the earlier roster.
    Roster(Roster),
    /// The last record of each [`DiskJob::Write`].
    EndOfWrite(WriteId),
    /// Replaces the earlier partners.
    Partners(Option<Partners>),
    /// The process with this name in the [`Roster`] has caught up on this disk. Replaces the earlier name.
    VoterName(Ballot),
    /// Since format 5, deletes the vote for this slot. Voters have shown that it chose nothing.
    Retract(Slot),
}

/// The voters that an acceptor serves with while some other is down. They include a write quorum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partners {
    pub acceptors: Vec<NodeId>,
    pub epoch: Epoch,
    /// Earlier builds wrote here where the folder was. It keeps the format of the vote log as it is.
    unused: [u8; 8],
}

impl Partners {
    pub fn new(acceptors: Vec<NodeId>, epoch: Epoch) -> Partners {
        Partners { acceptors, epoch, unused: [0; 8] }
    }
}

/// One write of one incarnation. An incarnation's later writes have higher tickets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    pub incarnation: Incarnation,
    pub ticket: Ticket,
}

/// What a voter keeps in its machine's memory, so that the next process there is believed.
///
/// The driver must keep it where no copy of a disk includes it, must store it before it carries out
/// any later effect, and must give it only to a process that starts after this one has ended.
/// That process replaces it with its first effects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumeRecord {
    /// The voter's name in the [`Roster`].
    pub name: Ballot,
    /// Ballots that have found no later process in its seat.
    pub ballots: Vec<Ballot>,
    pub epoch: Epoch,
    /// The last write that it may have acknowledged.
    pub synced: WriteId,
    /// The process that left the record, if it had yet to finish a write. `synced` is then the last write
    /// that it found, and the disk may also end with any of its own. The driver stores this separately.
    #[serde(skip)]
    pub first_writer: Option<Incarnation>,
}

/// Jobs take effect in the order given. One that fails is fatal to the process.
#[derive(Clone, Debug)]
pub enum DiskJob {
    /// Appends and syncs. Many writes may share one sync.
    Write(Ticket, Vec<Record>),
    /// Reads the votes for these slots in order, skipping any that are not there, and stops after
    /// the one that passes [`LOAD_LIMIT_BYTES`].
    Load(Ticket, Vec<Slot>),
}

impl DiskJob {
    pub fn is_write(&self) -> bool {
        matches!(self, DiskJob::Write(..))
    }

    /// The memberships that the job stores votes for.
    pub fn proposed_memberships(&self) -> impl Iterator<Item = &Arc<Membership>> {
        let records = if let DiskJob::Write(_, records) = self { &records[..] } else { &[] };
        records.iter().filter_map(|record| match record {
            Record::Vote(vote) => vote.value.membership(),
            _ => None,
        })
    }
}

pub const LOAD_LIMIT_BYTES: usize = 2 << 20;

#[derive(Clone, Debug)]
pub enum DiskEvent {
    /// This write and all before it are durable, and damage to them would be noticed.
    Synced(Ticket),
    /// It may come before the `Synced` of the writes whose votes it has.
    Loaded(Ticket, Vec<Vote>),
    /// The log may grow no further, or may again. Room remains to finish what is under way.
    Full(bool),
    /// A full disk has only [`RESERVE_BYTES`] left for the log, or has more again.
    Exhausted(bool),
    /// The untrimmed log takes over half of the room that it has, or no longer does.
    HalfFull(bool),
}

/// What an acceptor's disk held when its process started.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// There is a [`Record::Whole`] or a [`Record::Formatted`], and no synced record has been found
    /// damaged since.
    pub whole: bool,
    /// Set if the disk is whole only because it was formatted.
    pub format: Option<FormatId>,
    pub history: DiskHistory,
    pub roster: Roster,
    pub log: Option<LogId>,
    /// The last [`Record::Inherited`], if no synced record has been found damaged since.
    pub heir: Option<Incarnation>,
    pub promised: Ballot,
    pub progress: Progress,
    pub membership: Option<Arc<Membership>>,
    /// The last vote for each untrimmed slot.
    pub votes: Vec<VoteHeader>,
    /// The last [`Record::EndOfWrite`].
    pub last_write: Option<WriteId>,
    pub partners: Option<Partners>,
    /// The last [`Record::VoterName`].
    pub voter_name: Option<Ballot>,
    /// This is not from the disk. The driver sets it, if it can keep a [`ResumeRecord`].
    pub can_keep_record: bool,
    /// Nor is this. The driver adds it, if the last process on this machine left one.
    pub resume: Option<ResumeRecord>,
}
