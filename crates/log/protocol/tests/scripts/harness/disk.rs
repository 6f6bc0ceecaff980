//! An acceptor's disk. A clone is an image, which can be put back later.

use std::collections::BTreeMap;

use gridlog_protocol::disk::{DiskEvent, DiskJob, Record, Recovered};
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{FormatId, LogId, Slot};

/// The default is an empty one, such as replaces a disk that has died.
#[derive(Clone, Default)]
pub struct Disk {
    pub votes: BTreeMap<Slot, Vote>,
    rest: Recovered,
}

impl Disk {
    pub fn formatted() -> Disk {
        Disk::formatted_as(FormatId(1))
    }

    pub fn holding(log: LogId) -> Disk {
        let mut disk = Disk::formatted();
        disk.write(Record::Log(log));
        disk
    }

    pub fn formatted_as(format: FormatId) -> Disk {
        let mut disk = Disk::default();
        disk.write(Record::Formatted(format));
        disk
    }

    /// Makes it a disk that was written before [`Record::VoterName`] existed.
    pub fn forget_voter_name(&mut self) {
        self.rest.voter_name = None;
    }

    pub fn recover(&self) -> Recovered {
        Recovered { votes: self.votes.values().map(Vote::header).collect(), ..self.rest.clone() }
    }

    pub fn run(&mut self, job: DiskJob) -> DiskEvent {
        match job {
            DiskJob::Write(ticket, records) => {
                records.into_iter().for_each(|record| self.write(record));
                DiskEvent::Synced(ticket)
            }
            DiskJob::Load(ticket, slots) => {
                let votes = slots.iter().filter_map(|slot| self.votes.get(slot));
                DiskEvent::Loaded(ticket, votes.cloned().collect())
            }
        }
    }

    pub fn write(&mut self, record: Record) {
        match record {
            Record::Promise(ballot) => self.rest.promised = self.rest.promised.max(ballot),
            Record::Vote(vote) => {
                self.rest.promised = self.rest.promised.max(vote.ballot);
                self.votes.insert(vote.slot, vote);
            }
            Record::Retract(slot) => _ = self.votes.remove(&slot),
            Record::Progress(progress) => {
                self.rest.progress.advance(progress);
                self.votes.retain(|&slot, _| slot > progress.trimmed);
            }
            Record::Membership(membership) => self.rest.membership = Some(membership),
            Record::Inherited(run) => self.rest.heir = Some(run),
            Record::Whole => (self.rest.whole, self.rest.format) = (true, None),
            Record::Formatted(id) => (self.rest.whole, self.rest.format) = (true, Some(id)),
            Record::Log(log) => self.rest.log = Some(log),
            Record::History(history) => self.rest.history = history,
            Record::EndOfWrite(write) => self.rest.last_write = Some(write),
            Record::Partners(partners) => self.rest.partners = partners,
            Record::VoterName(name) => self.rest.voter_name = Some(name),
            Record::Roster(roster) => self.rest.roster = roster,
        }
    }
}
