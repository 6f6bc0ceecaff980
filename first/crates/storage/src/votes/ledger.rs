//! What the records add up to.

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_protocol::disk::Record;
use gridlog_protocol::message::Progress;
use gridlog_protocol::{Ballot, Membership, Slot};
use serde::{Deserialize, Serialize};

/// All that must outlive the segment that it was written in.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub whole: bool,
    pub promised: Ballot,
    pub progress: Progress,
    pub membership: Option<Arc<Membership>>,
}

/// Where a record's frame lies.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub segment: u64,
    pub offset: u64,
    pub bytes: u64,
}

#[derive(Debug, Default)]
pub struct Ledger {
    pub summary: Summary,
    /// The last vote for each untrimmed slot.
    votes: BTreeMap<Slot, Place>,
    untrimmed_bytes: u64,
}

impl Ledger {
    pub fn enter(&mut self, record: &Record, place: Place) {
        match record {
            Record::Promise(ballot) => self.promise(*ballot),
            Record::Vote(vote) => {
                self.promise(vote.ballot);
                self.vote(vote.slot, place);
            }
            Record::Progress(progress) => self.advance(*progress),
            Record::Membership(membership) => self.summary.membership = Some(membership.clone()),
            Record::Whole => self.summary.whole = true,
        }
    }

    /// Takes in what a segment's head says of the time before it.
    pub fn resume(&mut self, summary: &Summary) {
        self.summary.whole = summary.whole;
        self.summary.membership.clone_from(&summary.membership);
        self.promise(summary.promised);
        self.advance(summary.progress);
    }

    pub fn place_of(&self, slot: Slot) -> Option<Place> {
        self.votes.get(&slot).copied()
    }

    pub fn untrimmed_bytes(&self) -> u64 {
        self.untrimmed_bytes
    }

    fn promise(&mut self, ballot: Ballot) {
        self.summary.promised = self.summary.promised.max(ballot);
    }

    fn vote(&mut self, slot: Slot, place: Place) {
        if slot > self.summary.progress.trimmed {
            self.untrimmed_bytes += place.bytes;
            self.untrimmed_bytes -= self.votes.insert(slot, place).map_or(0, |old| old.bytes);
        }
    }

    fn advance(&mut self, progress: Progress) {
        self.summary.progress.advance(progress);
        while let Some(vote) = self.votes.first_entry()
            && *vote.key() <= progress.trimmed
        {
            self.untrimmed_bytes -= vote.remove().bytes;
        }
    }
}
