//! What the records add up to.

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_protocol::disk::{Partners, Record, WriteId};
use gridlog_protocol::disk_history::DiskHistory;
use gridlog_protocol::roster::Roster;
use gridlog_protocol::wire::message::Progress;
use gridlog_protocol::wire::vote::VoteHeader;
use gridlog_protocol::{Ballot, FormatId, Incarnation, LogId, Membership, Slot};
use serde::{Deserialize, Serialize};

/// A value's size is rough, and may exceed that of its frame by this much though it is not packed.
const ROUGH_BYTES: u64 = 64;

/// All that must outlive the segment that it was written in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub whole: bool,
    pub format: Option<FormatId>,
    pub history: DiskHistory,
    pub roster: Roster,
    pub log: Option<LogId>,
    pub heir: Option<Incarnation>,
    pub promised: Ballot,
    pub progress: Progress,
    pub membership: Option<Arc<Membership>>,
    pub last_write: Option<WriteId>,
    pub partners: Option<Partners>,
    /// It is stored beside the rest, in an [`Entry::NamedHead`](super::segment::Entry::NamedHead).
    #[serde(skip)]
    pub voter_name: Option<Ballot>,
}

impl Summary {
    /// The records that would bring a `later` summary up to this one. Only the promise and the
    /// progress count, since a later head [replaces](Ledger::resume) all the rest.
    pub fn beyond(&self, later: &Summary) -> Vec<Record> {
        let mut progress = later.progress;
        progress.advance(self.progress);
        let promise = (self.promised > later.promised).then_some(Record::Promise(self.promised));
        let progress = (progress != later.progress).then_some(Record::Progress(progress));
        promise.into_iter().chain(progress).collect()
    }
}

/// Where a record's frame lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub segment: u64,
    pub offset: u64,
    pub bytes: u64,
}

#[derive(Debug, Default)]
pub struct Ledger {
    pub summary: Summary,
    /// The last vote for each untrimmed slot, and how much larger it is once unpacked.
    votes: BTreeMap<Slot, (Place, u32)>,
    /// Invariant: the sum of those amounts.
    packed_away_bytes: u64,
}

impl Ledger {
    pub fn enter(&mut self, record: &Record, place: Place) {
        match record {
            Record::Promise(ballot) => self.promise(*ballot),
            Record::Vote(vote) => self.vote(&vote.header(), place),
            Record::Retract(slot) => self.forget(*slot),
            Record::Progress(progress) => self.advance(*progress),
            Record::Membership(membership) => self.summary.membership = Some(membership.clone()),
            Record::Whole => (self.summary.whole, self.summary.format) = (true, None),
            Record::Formatted(id) => (self.summary.whole, self.summary.format) = (true, Some(*id)),
            Record::History(history) => self.summary.history.clone_from(history),
            Record::Roster(roster) => self.summary.roster.clone_from(roster),
            Record::EndOfWrite(write) => self.summary.last_write = Some(*write),
            Record::Partners(partners) => self.summary.partners.clone_from(partners),
            Record::VoterName(name) => self.summary.voter_name = Some(*name),
            Record::Log(log) => self.summary.log = Some(*log),
            Record::Inherited(run) => self.summary.heir = Some(*run),
        }
    }

    /// Takes in what a segment's head says of the time before it.
    pub fn resume(&mut self, summary: &Summary) {
        (self.summary.whole, self.summary.heir) = (summary.whole, summary.heir);
        (self.summary.format, self.summary.log) = (summary.format, summary.log);
        self.summary.history.clone_from(&summary.history);
        self.summary.roster.clone_from(&summary.roster);
        self.summary.membership.clone_from(&summary.membership);
        self.summary.last_write = summary.last_write;
        self.summary.voter_name = summary.voter_name;
        self.summary.partners.clone_from(&summary.partners);
        self.promise(summary.promised);
        self.advance(summary.progress);
    }

    pub fn place_of(&self, slot: Slot) -> Option<Place> {
        self.votes.get(&slot).map(|&(place, _)| place)
    }

    pub fn vote_count(&self) -> usize {
        self.votes.len()
    }

    /// How much more the untrimmed votes would take if they were not packed.
    pub fn packed_away_bytes(&self) -> u64 {
        self.packed_away_bytes
    }

    /// Where the vote for the lowest untrimmed slot lies.
    pub fn first_place(&self) -> Option<Place> {
        self.votes.values().next().map(|&(place, _)| place)
    }

    fn promise(&mut self, ballot: Ballot) {
        self.summary.promised = self.summary.promised.max(ballot);
    }

    pub fn vote(&mut self, vote: &VoteHeader, place: Place) {
        self.promise(vote.ballot);
        if vote.slot > self.summary.progress.trimmed {
            self.forget(vote.slot);
            let packed_away = u64::from(vote.size_bytes).saturating_sub(place.bytes + ROUGH_BYTES);
            self.votes.insert(vote.slot, (place, packed_away as u32));
            self.packed_away_bytes += packed_away;
        }
    }

    fn forget(&mut self, slot: Slot) {
        if let Some((_, packed_away)) = self.votes.remove(&slot) {
            self.packed_away_bytes -= u64::from(packed_away);
        }
    }

    fn advance(&mut self, progress: Progress) {
        self.summary.progress.advance(progress);
        while let Some(&first) = self.votes.keys().next().filter(|&&it| it <= progress.trimmed) {
            self.forget(first);
        }
    }
}
