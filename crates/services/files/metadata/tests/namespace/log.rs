//! A stand-in for the log, which a test advances one record at a time.
//!
//! It has no lock queues. A test must not start what would have to wait, and can ask whether it would.

use std::collections::{BTreeMap, VecDeque};

use gridlog_machine::parts::{Costs, Transactions};
use gridlog_machine::{
    Actions, Growth, Locks, LogFormat, MAX_VOTE_BYTES, Moment, PartitionId, Position, Tally,
    Transaction, Vote, Voting, codec,
};
use gridlog_metadata::api::{Answer, Op, Reply, decode_command};
use gridlog_metadata::{Namespace, check_exact_trash_flags, check_invariants};

use crate::checkpoints::round_trip;
use crate::service::{Service, decode_exactly};

#[derive(Clone, Default)]
pub struct Log {
    undecided: BTreeMap<Position, Undecided>,
    replies: BTreeMap<Position, Reply>,
    /// Messages that have been sent and not logged.
    pub messages: VecDeque<Letter>,
    /// The moment at which the latest write took effect.
    pub last_write: Option<Moment>,
    /// The commit point that transactions are given in place of their own.
    pub fixed_commit: Option<Position>,
    /// How many votes and messages have been logged.
    pub votes: usize,
    pub deliveries: usize,
    pub out_of_memory: Vec<PartitionId>,
    /// Whether, after every record, to check the invariants and restore all from checkpoints.
    pub is_checked: bool,
    has_had_format_4: bool,
}

#[derive(Clone)]
struct Undecided {
    command: Vec<u8>,
    width: u32,
    participants: Vec<PartitionId>,
    votes: Vec<Vote>,
    /// Votes that have been cast and not logged.
    cast: VecDeque<(PartitionId, Vec<u8>)>,
}

#[derive(Clone)]
pub struct Letter {
    /// The sender is first.
    pub to: Vec<PartitionId>,
    bytes: Vec<u8>,
}

impl Undecided {
    fn view(&self, position: Position) -> Transaction<'_> {
        let Undecided { command, participants, votes, .. } = self;
        let votes = if votes.len() < participants.len() { &[] } else { &votes[..] };
        Transaction { votes, ..Transaction::begin(position, command, participants) }
    }
}

/// A vote without the end that is only for another participant.
fn as_sent_to(id: PartitionId, vote: &Vote) -> Vote {
    match Namespace::payload_of(&vote.bytes).private {
        Some((reader, end)) if reader != id => Vote { bytes: vote.bytes.slice(..end), ..*vote },
        _ => vote.clone(),
    }
}

fn locks(command: &[u8], is_transaction: bool) -> Locks {
    let mut locks = Locks::default();
    Namespace::locks(command, is_transaction, &mut locks);
    locks
}

impl Service {
    /// Whether a command would have to wait for a lock in any of these partitions.
    pub fn is_locked(
        &self,
        partitions: &[PartitionId],
        command: &[u8],
        is_transaction: bool,
    ) -> bool {
        let holders = self.log.undecided.values();
        let mut near =
            holders.filter(|it| it.participants.iter().any(|id| partitions.contains(id)));
        near.any(|it| locks(&it.command, true).conflicts_with(&locks(command, is_transaction)))
    }

    pub fn is_undecided(&self, transaction: Position) -> bool {
        self.log.undecided.contains_key(&transaction)
    }

    /// Logs a transaction's command. Its participants cast their votes, which are not yet logged.
    pub fn begin(&mut self, participants: &[PartitionId], op: Op<'_>) -> Position {
        self.at.width = op.width();
        self.begin_bytes(participants, &codec::encode(&op))
    }

    pub fn begin_bytes(&mut self, participants: &[PartitionId], command: &[u8]) -> Position {
        assert!(!self.is_locked(participants, command, true), "it would wait for a lock");
        let at = self.next_command();
        let (command, votes, cast) = (command.to_vec(), Vec::new(), VecDeque::new());
        let undecided = Undecided {
            command,
            width: at.width,
            participants: participants.to_vec(),
            votes,
            cast,
        };
        self.log.undecided.insert(at.position, undecided);
        participants.iter().for_each(|&voter| self.ask(voter, at.position, at.position));
        self.end_record();
        at.position
    }

    /// The votes on a transaction that have been cast and not logged.
    pub fn cast_votes(&self, transaction: Position) -> impl Iterator<Item = &[u8]> {
        self.log.undecided[&transaction].cast.iter().map(|(_, vote)| &vote[..])
    }

    /// Logs one of a transaction's votes. Returns false if none has been cast.
    pub fn log_vote(&mut self, transaction: Position) -> bool {
        let Some(undecided) = self.log.undecided.get_mut(&transaction) else { return false };
        let Some((voter, bytes)) = undecided.cast.pop_front() else { return false };
        self.at.position.0 += u64::from(Moment { width: undecided.width, ..self.at }.late_width());
        let position = self.at.position;
        undecided.votes.push(Vote { voter, position, bytes: bytes.into() });
        let undecided = undecided.clone();
        (self.at.position.0, self.log.votes) = (position.0 + 1, self.log.votes + 1);
        // A participant may put off its first vote, as for a pause.
        if undecided.cast.is_empty() && undecided.votes.len() >= undecided.participants.len() {
            let at = self.moment(voter, transaction, position);
            match Namespace::tally(at, &undecided.view(transaction)) {
                Tally::Ask(voter) => self.ask(voter, transaction, position),
                Tally::Commit => {
                    self.commit(transaction, self.log.fixed_commit.unwrap_or(position))
                }
            }
        }
        self.end_record();
        true
    }

    /// Logs a transaction's votes until it is decided or waits for a message.
    pub fn log_votes(&mut self, transaction: Position) -> Option<Reply> {
        while self.log_vote(transaction) {}
        self.log.replies.remove(&transaction)
    }

    /// Logs the votes and then the messages that are on their way, but none that those cause. Returns
    /// the replies to the transactions that have ended.
    pub fn log_all_submitted(&mut self) -> BTreeMap<Position, Reply> {
        let votes = Vec::from_iter(self.log.undecided.iter().map(|(&at, it)| (at, it.cast.len())));
        let messages = self.log.messages.len();
        for (transaction, count) in votes {
            (0..count).for_each(|_| _ = self.log_vote(transaction));
        }
        (0..messages).for_each(|_| _ = self.deliver_next());
        std::mem::take(&mut self.log.replies)
    }

    /// Logs votes and messages until the transaction is decided.
    pub fn finish(&mut self, transaction: Position) -> Reply {
        loop {
            match self.log_votes(transaction) {
                Some(reply) => return reply,
                None => assert!(self.deliver_next(), "the transaction waits for nothing"),
            }
        }
    }

    pub fn abort(&mut self, transaction: Position) {
        let undecided = self.log.undecided.remove(&transaction).unwrap();
        let position = self.next_record();
        for &id in &undecided.participants {
            self.act(id, position, |it, actions| it.abort(&undecided.view(transaction), actions));
        }
        self.end_record();
    }

    pub fn deliver_next(&mut self) -> bool {
        self.log.messages.pop_front().map(|letter| self.deliver(&letter)).is_some()
    }

    pub fn deliver_all(&mut self) {
        while self.deliver_next() {}
    }

    pub fn deliver(&mut self, Letter { to, bytes }: &Letter) {
        let position = self.next_record();
        let at = Moment { position, commit: position, width: 1, ..self.at };
        for &id in to {
            self.act(id, position, |it, actions| it.on_message(at, to[0], to, bytes, actions));
        }
        self.log.deliveries += 1;
        self.end_record();
    }

    /// Takes the positions of a command, and returns its moment.
    pub fn next_command(&mut self) -> Moment {
        let at = Moment { commit: self.at.position, ..self.at };
        self.at.position.0 += u64::from(at.width);
        self.log.last_write = Some(at);
        at
    }

    pub fn end_record(&mut self) {
        assert_eq!(gridlog_machine::alteration::take(), None, "every replica would reload");
        self.log.has_had_format_4 |= self.at.format < LogFormat::V5;
        if self.log.is_checked {
            if !self.log.has_had_format_4 {
                check_exact_trash_flags(self.partitions.values()).unwrap();
            }
            check_invariants(self.partitions.values()).unwrap();
            self.partitions = round_trip(self).partitions;
        }
    }

    fn next_record(&mut self) -> Position {
        self.at.position.0 += 1;
        Position(self.at.position.0 - 1)
    }

    fn moment(&self, id: PartitionId, transaction: Position, commit: Position) -> Moment {
        let is_out = self.log.out_of_memory.contains(&id);
        let growth = if is_out { Growth::Stopped } else { self.at.growth };
        let width = self.log.undecided[&transaction].width;
        Moment { position: transaction, commit, width, growth, ..self.at }
    }

    fn ask(&mut self, voter: PartitionId, transaction: Position, now: Position) {
        let at = self.moment(voter, transaction, now);
        let undecided = self.log.undecided[&transaction].clone();
        match self.act(voter, now, |it, actions| it.vote(at, &undecided.view(transaction), actions))
        {
            Voting::Cast(vote) => {
                assert!(vote.len() <= MAX_VOTE_BYTES);
                self.log.undecided.get_mut(&transaction).unwrap().cast.push_back((voter, vote));
            }
            Voting::Answer(result) => {
                assert_eq!(self.log.undecided.remove(&transaction).unwrap().participants, [voter]);
                self.log.replies.insert(transaction, decode_exactly(&result));
            }
            Voting::Wait => {}
            Voting::Abort => unreachable!("the namespace answers with a redirect instead"),
        }
    }

    fn commit(&mut self, transaction: Position, now: Position) {
        let undecided = self.log.undecided[&transaction].clone();
        let mut results = Vec::new();
        let would_leak = match decode_command(&undecided.command) {
            Ok((Op::CollectSet { path, collection: None }, _)) => {
                self.at.format >= LogFormat::V5 && self.clone().owes_files(path)
            }
            _ => false,
        };
        // A summary must only save work, so every other participant goes without it.
        let summary = Namespace::summarize(&undecided.view(transaction));
        for (&id, summary) in undecided.participants.iter().zip([&summary[..], &[]].iter().cycle())
        {
            let (at, mut result) = (self.moment(id, transaction, now), Vec::new());
            let votes = Vec::from_iter(undecided.votes.iter().map(|vote| as_sent_to(id, vote)));
            let view = Transaction { summary, votes: &votes, ..undecided.view(transaction) };
            self.act(id, now, |it, actions| it.commit(at, &view, &mut result, actions));
            self.log.last_write = Some(at);
            results.push(decode_exactly(&result));
        }
        results.dedup();
        assert_eq!(results.len(), 1, "the participants disagree: {results:?}");
        assert!(!would_leak || results[0] != Reply::Ok(Answer::Done), "dead files were dropped");
        self.log.undecided.remove(&transaction);
        self.log.replies.insert(transaction, results.remove(0));
    }

    /// Calls a partition, and then does what it asked for.
    fn act<T>(
        &mut self,
        id: PartitionId,
        now: Position,
        call: impl FnOnce(&mut Namespace, &mut Actions) -> T,
    ) -> T {
        let mut actions = Actions::default();
        let returned = call(self.partition(id), &mut actions);
        for message in actions.take_messages() {
            let to = [id].into_iter().chain(message.to.into_iter().filter(|&to| to != id));
            self.log.messages.push_back(Letter { to: to.collect(), bytes: message.bytes.to_vec() });
        }
        actions.take_woken().into_iter().for_each(|transaction| self.ask(id, transaction, now));
        returned
    }
}
