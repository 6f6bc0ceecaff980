//! Holds what one acceptor says against what is on its disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gridlog_protocol::disk::{Record, Recovered};
use gridlog_protocol::disk_history::DiskHistory;
use gridlog_protocol::wire::message::{
    Envelope, Found, Message, ToBatcher, ToLeader, ToProxy, ToReplica,
};
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{Ballot, Epoch, NodeId, Role, Slot, Ticket};

use super::{Log, Promiser, Verdict, require};

pub struct AcceptorAudit {
    node: NodeId,
    synced: Disk,
    unsynced: VecDeque<(Ticket, Record)>,
    /// The last ballot in which this run was seen to act as a voter.
    voter_in: Option<Ballot>,
    /// The votes that peers have sent this run to copy, each with this run's epoch when it first came.
    copies: BTreeMap<(Slot, Ballot), Epoch>,
    /// The copies on the disk that do not count as this acceptor's own votes yet. Each counts once
    /// the acceptor is a voter in its ballot, or acknowledges it.
    uncounted: BTreeSet<(Slot, Ballot)>,
    /// The slots of the votes that this run found on its disk, and has neither sent nor replaced.
    untouched: BTreeSet<Slot>,
    /// Whether this run holds a seat. It is `None` until it first has.
    is_seated: Option<bool>,
    /// By this run.
    highest_vote_sent: Slot,
    /// Whether any run has started from an old disk.
    was_rolled_back: bool,
}

#[derive(Default)]
struct Disk {
    whole: bool,
    promised: Ballot,
    trimmed: Slot,
    votes: BTreeMap<Slot, Ballot>,
    history: DiskHistory,
}

impl Disk {
    fn covers(&self, slot: Slot, ballot: Ballot) -> bool {
        slot <= self.trimmed || self.votes.get(&slot).is_some_and(|&held| held >= ballot)
    }
}

impl AcceptorAudit {
    pub fn new(node: NodeId) -> AcceptorAudit {
        let (synced, unsynced, copies, uncounted, highest_vote_sent) = Default::default();
        AcceptorAudit {
            node,
            synced,
            unsynced,
            copies,
            uncounted,
            untouched: BTreeSet::new(),
            is_seated: None,
            highest_vote_sent,
            voter_in: None,
            was_rolled_back: false,
        }
    }

    /// A disk may have forgotten only if it was rolled back, or if it owns up to being harmed.
    pub fn on_start(
        &mut self,
        found: &Recovered,
        is_harmed: bool,
        is_old: bool,
        log: &mut Log,
    ) -> Verdict {
        let Recovered { whole, promised, progress, ref votes, .. } = *found;
        let votes = votes.iter().map(|vote| (vote.slot, vote.ballot)).collect();
        let (node, history) = (self.node, found.history.clone());
        let now = Disk { whole, promised, trimmed: progress.trimmed, votes, history };
        let before = &self.synced;
        // The last run may have been replacing an unchecked vote, or retracting it.
        let is_replaced = |slot: Slot| {
            self.unsynced.iter().any(|(_, record)| match record {
                Record::Retract(it) => *it == slot && !now.votes.contains_key(&slot),
                Record::Vote(it) => it.slot == slot && now.votes.get(&slot) == Some(&it.ballot),
                _ => false,
            })
        };
        let remembers = now.whole >= before.whole
            && now.promised >= before.promised
            && before
                .votes
                .iter()
                .all(|(&slot, &ballot)| now.covers(slot, ballot) || is_replaced(slot));
        let is_excused = is_old || (is_harmed && !whole);
        require!(Durability, remembers || is_excused, "node {node} has forgotten: {found:?}");
        // A vote that reached the disk helps to choose, though the run that cast it was never told.
        let mut promised = before.promised;
        let mut uncounted = std::mem::take(&mut self.uncounted);
        for (_, record) in &self.unsynced {
            match record {
                Record::Promise(ballot) => promised = promised.max(*ballot),
                Record::Vote(Vote { slot, ballot, .. }) if *ballot >= promised => {
                    promised = *ballot;
                    if self.is_only_a_copy(*slot, *ballot, log) {
                        uncounted.insert((*slot, *ballot));
                    } else if now.whole && now.votes.get(slot) == Some(ballot) {
                        log.on_voted(node, *slot, *ballot)?;
                    }
                }
                _ => {}
            }
        }
        let was_rolled_back = self.was_rolled_back || is_old;
        uncounted.retain(|(slot, ballot)| now.votes.get(slot) == Some(ballot));
        let untouched = now.votes.keys().copied().collect();
        *self = AcceptorAudit {
            synced: now,
            uncounted,
            untouched,
            was_rolled_back,
            ..AcceptorAudit::new(node)
        };
        Ok(())
    }

    /// Whether a vote is a peer's, which this process should never acknowledge: either it had left
    /// the ballot's epoch before the copy came, or the ballot may list another process.
    fn is_only_a_copy(&self, slot: Slot, ballot: Ballot, log: &Log) -> bool {
        let came_in = self.copies.get(&(slot, ballot));
        came_in.is_some_and(|&epoch| ballot.epoch < epoch || !log.has_one_process(self.node))
    }

    pub fn on_write(&mut self, ticket: Ticket, records: &[Record], log: &mut Log) -> Verdict {
        for record in records {
            self.check_takes_nothing_back(record)?;
            match record {
                Record::Vote(vote) => log.on_proposed(vote)?,
                Record::Progress(progress) => log.on_progress(*progress)?,
                Record::Log(id) => log.on_named(Some(*id))?,
                _ => {}
            }
            self.unsynced.push_back((ticket, record.clone()));
        }
        Ok(())
    }

    /// A run may delete a vote, or put an earlier one in its place, only if an earlier run cast it,
    /// and only before it acts as a voter. A run that has lost its seat may do so until it has one again.
    fn check_takes_nothing_back(&mut self, record: &Record) -> Verdict {
        let change = |record: &Record| match *record {
            Record::Vote(Vote { slot, ballot, .. }) => Some((slot, Some(ballot))),
            Record::Retract(slot) => Some((slot, None)),
            _ => None,
        };
        let Some((slot, after)) = change(record) else { return Ok(()) };
        let mut pending = self.unsynced.iter().filter_map(|(_, it)| change(it));
        let synced = self.synced.votes.get(&slot).copied();
        let before = pending.rfind(|it| it.0 == slot).map_or(synced, |it| it.1);
        let is_rejoining = self.untouched.remove(&slot) && self.voter_in.is_none()
            || self.is_seated == Some(false);
        let node = self.node;
        require!(Durability, after >= before || is_rejoining, "node {node} took back slot {slot}");
        Ok(())
    }

    pub fn on_synced(&mut self, ticket: Ticket, log: &mut Log) -> Verdict {
        while let Some((_, record)) = self.unsynced.pop_front_if(|(write, _)| *write <= ticket) {
            let disk = &mut self.synced;
            match record {
                Record::Promise(ballot) => disk.promised = disk.promised.max(ballot),
                Record::Vote(vote) => {
                    disk.votes.insert(vote.slot, vote.ballot);
                    // One below the promise is a copy of another's vote, and chooses nothing.
                    if vote.ballot >= disk.promised {
                        disk.promised = vote.ballot;
                        if self.is_only_a_copy(vote.slot, vote.ballot, log) {
                            self.uncounted.insert((vote.slot, vote.ballot));
                            continue;
                        }
                        log.on_voted(self.node, vote.slot, vote.ballot)?;
                    }
                }
                Record::Retract(slot) => _ = disk.votes.remove(&slot),
                Record::Progress(progress) => disk.trimmed = disk.trimmed.max(progress.trimmed),
                Record::Whole | Record::Formatted(_) => disk.whole = true,
                Record::History(history) => disk.history = history,
                Record::Membership(_) | Record::Inherited(_) | Record::Log(_) => {}
                Record::Roster(_) | Record::EndOfWrite(_) | Record::Partners(_) => {}
                Record::VoterName(_) => {}
            }
        }
        Ok(())
    }

    /// `epoch` is the one that the process is in before it reads the message.
    pub fn on_received(&mut self, message: &Message, epoch: Epoch) {
        if let Message::Found(Role::Acceptor, Found::Votes { votes, .. }) = message {
            let is_cast = |vote: &Vote| {
                self.unsynced.iter().any(|(_, it)| matches!(it, Record::Vote(own) if own == vote))
            };
            for vote in votes.iter().filter(|vote| !is_cast(vote)) {
                self.copies.entry((vote.slot, vote.ballot)).or_insert(epoch);
            }
        }
    }

    /// Only a process that votes in a ballot can help to choose in it. So its copies
    /// count from then on, for it would acknowledge them without another write.
    pub fn on_voter_in(&mut self, ballot: Option<Ballot>, log: &mut Log) -> Verdict {
        if ballot.is_some() || self.is_seated.is_some() {
            self.is_seated = Some(ballot.is_some());
        }
        // One that is still being synced counts too, even if a higher promise comes first.
        self.copies.retain(|&(_, voted), _| Some(voted) != ballot);
        let mut own = self.uncounted.extract_if(.., |&(_, voted)| Some(voted) == ballot);
        own.try_for_each(|(slot, voted)| log.on_voted(self.node, slot, voted))
    }

    /// Another process now has this acceptor's ID. What that one learns, this disk misses, as an old one does.
    pub fn on_replaced(&mut self) {
        self.was_rolled_back = true;
    }

    /// Counts what it has yet to sync.
    pub fn promised(&self) -> Ballot {
        let unsynced = self.unsynced.iter().filter_map(|(_, record)| match record {
            Record::Promise(ballot) | Record::Vote(Vote { ballot, .. }) => Some(*ballot),
            _ => None,
        });
        unsynced.fold(self.synced.promised, Ballot::max)
    }

    /// Whether this disk durably records that `peer` has been in an election.
    pub fn remembers(&self, peer: NodeId) -> bool {
        self.synced.history.acceptors().any(|seen| seen == peer)
    }

    /// How the acceptor stands towards the change in `slot`, counting what it has yet to sync.
    pub fn as_promiser(&self, slot: Slot, had_heard: bool, log: &Log) -> Promiser {
        let unsynced = self.unsynced.iter().filter_map(|(_, record)| match record {
            Record::Vote(vote) if vote.slot == slot => Some(&vote.ballot),
            _ => None,
        });
        let mut ballots = unsynced.chain(self.synced.votes.get(&slot));
        let holds_the_change = ballots.any(|&ballot| log.is_for_chosen(slot, ballot));
        let (is_whole, was_rolled_back) = (self.synced.whole, self.was_rolled_back);
        Promiser { holds_the_change, is_whole, was_rolled_back, had_heard }
    }

    pub fn on_send(&mut self, Envelope { message, .. }: &Envelope, log: &mut Log) -> Verdict {
        let node = self.node;
        match *message {
            Message::Leader(ToLeader::Promise { ballot, .. }) => {
                let is_synced = self.synced.promised >= ballot;
                require!(Durability, is_synced, "node {node} promised {ballot} before its sync");
                Ok(())
            }
            Message::Proxy(ToProxy::Accepted { ballot, slot }) => {
                self.on_vote_sent(slot, ballot, log)
            }
            Message::Proxy(ToProxy::Voted(vote)) => {
                self.on_vote_sent(vote.slot, vote.ballot(), log)
            }
            Message::Replica(ToReplica::Voted { ref votes, .. })
            | Message::Leader(ToLeader::Voted(ref votes)) => {
                votes.iter().try_for_each(|vote| self.on_vote_sent(vote.slot, vote.ballot(), log))
            }
            Message::Batcher(ToBatcher::Watermark { ballot, slot, .. }) => {
                let backed = log.owed_by(node, ballot).next_back().unwrap_or_default();
                let voted = self.highest_vote_sent;
                require!(
                    Linearizability,
                    slot >= voted,
                    "node {node} voted in {voted}, and then gave watermark {slot}"
                );
                require!(CatchUp, slot >= backed, "node {node} gave watermark {slot} < {backed}");
                self.on_acting_as_voter(ballot, log)
            }
            _ => Ok(()),
        }
    }

    fn on_vote_sent(&mut self, slot: Slot, ballot: Ballot, log: &mut Log) -> Verdict {
        let node = self.node;
        let is_synced = self.synced.covers(slot, ballot) && self.synced.promised >= ballot;
        require!(Durability, is_synced, "node {node} voted in slot {slot} before its sync");
        self.untouched.remove(&slot);
        if self.uncounted.remove(&(slot, ballot)) {
            log.on_voted(node, slot, ballot)?;
        }
        self.highest_vote_sent = self.highest_vote_sent.max(slot);
        self.on_acting_as_voter(ballot, log)
    }

    /// Whatever its earlier runs helped to choose, it must hold again.
    fn on_acting_as_voter(&mut self, ballot: Ballot, log: &Log) -> Verdict {
        if self.voter_in.replace(ballot) == Some(ballot) {
            return Ok(());
        }
        let (node, any_ballot) = (self.node, Ballot::opening(ballot.epoch));
        require!(CatchUp, self.synced.whole, "node {node} votes with a disk that is not whole");
        let lacking = log.owed_by(node, ballot).find(|&it| !self.synced.covers(it, any_ballot));
        require!(CatchUp, lacking.is_none(), "node {node} votes, but has lost {lacking:?}");
        Ok(())
    }
}

#[cfg(test)]
mod tests;
