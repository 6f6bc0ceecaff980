//! What an acceptor asks of its disk.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::message::Progress;
use crate::value::Value;
use crate::{Ballot, Membership, Slot, Ticket};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub slot: Slot,
    pub ballot: Ballot,
    pub value: Value,
}

/// A vote without its payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteHeader {
    pub slot: Slot,
    pub ballot: Ballot,
    /// A leader must know of a change of membership, so that one payload is always shown.
    pub membership: Option<Arc<Membership>>,
}

impl Vote {
    pub fn header(&self) -> VoteHeader {
        let membership = self.value.membership().cloned();
        VoteHeader { slot: self.slot, ballot: self.ballot, membership }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Promise(Ballot),
    /// Replaces any earlier vote for the slot. It also promises its ballot.
    Vote(Vote),
    /// Votes up to `trimmed` may now be deleted.
    Progress(Progress),
    Membership(Arc<Membership>),
    /// The disk lacks nothing: it was just formatted, or has caught up since it was lost.
    Whole,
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

pub const LOAD_LIMIT_BYTES: usize = 2 << 20;

#[derive(Clone, Debug)]
pub enum DiskEvent {
    /// This write and all before it are durable.
    Synced(Ticket),
    Loaded(Ticket, Vec<Vote>),
    /// The disk is nearly full, or no longer is. While it is, room remains for small records.
    Full(bool),
}

/// What an acceptor's disk held when its process started.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// There is a [`Record::Whole`], and no synced record has been found damaged since.
    pub whole: bool,
    pub promised: Ballot,
    pub progress: Progress,
    pub membership: Option<Arc<Membership>>,
    /// The last vote for each untrimmed slot.
    pub votes: Vec<VoteHeader>,
}
