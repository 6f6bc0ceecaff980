//! Holds what one acceptor says against what is on its disk.

use std::collections::{BTreeMap, VecDeque};

use gridlog_protocol::disk::{Record, Recovered};
use gridlog_protocol::message::{Envelope, Message, ToBatcher, ToLeader, ToProxy};
use gridlog_protocol::{Ballot, Epoch, NodeId, Slot, Ticket};

use super::{Log, Verdict, require};

pub struct AcceptorAudit {
    node: NodeId,
    synced: Disk,
    unsynced: VecDeque<(Ticket, Record)>,
    /// The last epoch in which this run was seen to act as a voter.
    voter_in: Option<Epoch>,
}

#[derive(Default)]
struct Disk {
    whole: bool,
    promised: Ballot,
    trimmed: Slot,
    votes: BTreeMap<Slot, Ballot>,
}

impl Disk {
    fn covers(&self, slot: Slot, ballot: Ballot) -> bool {
        slot <= self.trimmed || self.votes.get(&slot).is_some_and(|&held| held >= ballot)
    }
}

impl AcceptorAudit {
    pub fn new(node: NodeId) -> AcceptorAudit {
        AcceptorAudit { node, synced: Disk::default(), unsynced: VecDeque::new(), voter_in: None }
    }

    /// A disk may have forgotten only if it was rolled back, or if it owns up to being harmed.
    pub fn on_start(&mut self, found: &Recovered, is_harmed: bool, is_old: bool) -> Verdict {
        let Recovered { whole, promised, progress, ref votes, .. } = *found;
        let votes = votes.iter().map(|vote| (vote.slot, vote.ballot)).collect();
        let (node, now) = (self.node, Disk { whole, promised, trimmed: progress.trimmed, votes });
        let before = &self.synced;
        let remembers = now.whole >= before.whole
            && now.promised >= before.promised
            && before.votes.iter().all(|(&slot, &ballot)| now.covers(slot, ballot));
        let is_excused = is_old || (is_harmed && !whole);
        require!(Durability, remembers || is_excused, "node {node} has forgotten: {found:?}");
        *self = AcceptorAudit { synced: now, ..AcceptorAudit::new(node) };
        Ok(())
    }

    pub fn on_write(&mut self, ticket: Ticket, records: &[Record], log: &mut Log) -> Verdict {
        for record in records {
            match record {
                Record::Vote(vote) => log.on_proposed(vote)?,
                Record::Progress(progress) => log.on_progress(*progress)?,
                _ => {}
            }
            self.unsynced.push_back((ticket, record.clone()));
        }
        Ok(())
    }

    pub fn on_synced(&mut self, ticket: Ticket, log: &mut Log) -> Verdict {
        let disk = &mut self.synced;
        while let Some((_, record)) = self.unsynced.pop_front_if(|(write, _)| *write <= ticket) {
            match record {
                Record::Promise(ballot) => disk.promised = disk.promised.max(ballot),
                Record::Vote(vote) => {
                    disk.votes.insert(vote.slot, vote.ballot);
                    // One below the promise is a copy of another's vote, and chooses nothing.
                    if vote.ballot >= disk.promised {
                        disk.promised = vote.ballot;
                        log.on_voted(self.node, vote.slot, vote.ballot)?;
                    }
                }
                Record::Progress(progress) => disk.trimmed = disk.trimmed.max(progress.trimmed),
                Record::Whole => disk.whole = true,
                Record::Membership(_) => {}
            }
        }
        Ok(())
    }

    pub fn on_send(&mut self, Envelope { epoch, message }: &Envelope, log: &Log) -> Verdict {
        let node = self.node;
        match *message {
            Message::Leader(ToLeader::Promise { ballot, .. }) => {
                let is_synced = self.synced.promised >= ballot;
                require!(Durability, is_synced, "node {node} promised {ballot} before its sync");
                Ok(())
            }
            Message::Proxy(ToProxy::Accepted { ballot, slot }) => {
                let is_synced = self.synced.covers(slot, ballot) && self.synced.promised >= ballot;
                require!(Durability, is_synced, "node {node} voted in slot {slot} before its sync");
                self.on_acting_as_voter(ballot.epoch, log)
            }
            Message::Batcher(ToBatcher::Watermark { slot, .. }) => {
                let backed = log.backed_by(node, *epoch).next_back().unwrap_or_default();
                require!(CatchUp, slot >= backed, "node {node} gave watermark {slot} < {backed}");
                self.on_acting_as_voter(*epoch, log)
            }
            _ => Ok(()),
        }
    }

    /// Whatever its earlier runs helped to choose, it must hold again.
    fn on_acting_as_voter(&mut self, epoch: Epoch, log: &Log) -> Verdict {
        if self.voter_in.replace(epoch) == Some(epoch) {
            return Ok(());
        }
        let (node, any_ballot) = (self.node, Ballot { epoch, ..Ballot::default() });
        require!(CatchUp, self.synced.whole, "node {node} votes with a disk that is not whole");
        let lacking = log.backed_by(node, epoch).find(|&it| !self.synced.covers(it, any_ballot));
        require!(CatchUp, lacking.is_none(), "node {node} votes, but has lost {lacking:?}");
        Ok(())
    }
}
