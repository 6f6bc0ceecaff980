//! One command in a lock queue, and the votes that have been logged for it.

use bytes::Bytes;
use gridlog_machine::{MAX_LATER_VOTES, Participants, Transaction, Vote};
use gridlog_protocol::log_format::{QUEUED_COMMAND_BYTES, QUEUED_PARTICIPANT_BYTES};
use gridlog_protocol::{PartitionId, Position, StateMachine};
use serde::{Deserialize, Serialize};

use super::outbox::Submission;
use crate::partition::{Arrival, Point};

/// The position of a first vote that has yet to be logged. No record has it.
const NOT_LOGGED: Position = Position(0);
/// A batcher's charge for a participant covers a vote of this size.
const PREPAID_VOTE_BYTES: usize = 1 << 10;

/// An undecided transaction, or a write for one partition that had to wait for a lock.
///
/// Invariant: `own` is an index into `participants`, and `votes` begins with one element for each of
/// those. `missing` of them are [`NOT_LOGGED`], and `vote_bytes` is the size of all in `votes`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Queued {
    pub arrival: Arrival,
    #[serde(with = "serde_bytes")]
    pub command: Vec<u8>,
    pub kind: Kind,
    pub stage: Stage,
    /// This partition has voted, and has since asked for an abort for lack of memory.
    pub wants_abort: bool,
    participants: Participants,
    own: u16,
    votes: Vec<Vote>,
    missing: usize,
    vote_bytes: usize,
    /// The participant whose later vote the tally is waiting for.
    asked: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// It holds no locks. When it is free to run it logs an empty vote, and runs at that position.
    Write,
    Transaction,
}

/// What this partition has done about a command so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// It waits for an earlier command that conflicts with it.
    Blocked,
    /// It is this partition's turn to vote, and the state machine has not done so yet.
    Asked,
    /// The vote that it has cast has yet to appear in the log.
    Cast { vote: Bytes, at: Point },
    /// Only other participants' votes are outstanding.
    Voted,
}

impl Queued {
    /// `own` must be one of the participants.
    pub fn new(
        arrival: Arrival,
        command: &[u8],
        kind: Kind,
        participants: &Participants,
        own: PartitionId,
    ) -> Queued {
        let own = participants.iter().position(|&it| it == own).expect("it takes part") as u16;
        let absent = |&voter| Vote { voter, position: NOT_LOGGED, bytes: Bytes::new() };
        Queued {
            arrival,
            command: command.to_vec(),
            kind,
            stage: Stage::Blocked,
            wants_abort: false,
            participants: participants.clone(),
            own,
            votes: participants.iter().map(absent).collect(),
            missing: participants.len(),
            vote_bytes: 0,
            asked: None,
        }
    }

    /// Checks the invariant of a command that has been read from a snapshot.
    pub fn is_sound(&self) -> bool {
        let Some(first) = self.votes.get(..self.participants.len()) else { return false };
        usize::from(self.own) < first.len()
            && self.asked.is_none_or(|asked| usize::from(asked) < first.len())
            && self.missing == first.iter().filter(|vote| vote.position == NOT_LOGGED).count()
            && self.vote_bytes == self.votes.iter().map(|vote| vote.bytes.len()).sum()
            && self.later_votes() <= MAX_LATER_VOTES
    }

    pub fn position(&self) -> Position {
        self.arrival.at.position
    }

    pub fn participants(&self) -> &Participants {
        &self.participants
    }

    /// Whether this partition stores the result and answers the client.
    pub fn is_first(&self) -> bool {
        self.own == 0
    }

    /// Whether the command cannot commit without a vote that this partition has not cast.
    pub fn owes_vote(&self) -> bool {
        matches!(self.stage, Stage::Blocked | Stage::Asked)
    }

    /// When this partition cast the vote that `voter` stands for, if it is still waiting to see it.
    pub fn cast_ms(&self, voter: u16) -> Option<u64> {
        match self.stage {
            Stage::Cast { at, .. } if voter == self.own => Some(at.log_ms),
            _ => None,
        }
    }

    pub fn has_all_first_votes(&self) -> bool {
        self.missing == 0
    }

    pub fn vote_bytes(&self) -> usize {
        self.vote_bytes
    }

    pub fn as_transaction(&self) -> Transaction<'_> {
        let votes = if self.has_all_first_votes() { &self.votes[..] } else { &[] };
        let (position, command) = (self.position(), &self.command[..]);
        Transaction { position, command, participants: &self.participants, votes }
    }

    /// Stores a vote from the log. Returns false for a repeat, which changes nothing.
    pub fn add_vote(&mut self, voter: u16, turn: u8, position: Position, bytes: &Bytes) -> bool {
        let is_expected = match turn {
            0 => self.votes[..self.participants.len()]
                .get(usize::from(voter))
                .is_some_and(|first| first.position == NOT_LOGGED),
            _ => turn == self.turn() && self.asked == Some(voter),
        };
        let is_own = voter == self.own;
        if !is_expected || (is_own && self.owes_vote()) {
            return false;
        }
        let index = usize::from(voter);
        let vote = Vote { voter: self.participants[index], position, bytes: bytes.clone() };
        match self.asked.take() {
            None => (self.votes[index], self.missing) = (vote, self.missing - 1),
            Some(_) => self.votes.push(vote),
        }
        self.vote_bytes += bytes.len();
        if is_own {
            self.stage = Stage::Voted;
        }
        true
    }

    /// Gives the next turn to `voter`. Returns false if it is no participant or no turn is left.
    pub fn give_turn_to(&mut self, voter: PartitionId) -> bool {
        let index = self.participants.iter().position(|&it| it == voter);
        self.asked = index.filter(|_| self.later_votes() < MAX_LATER_VOTES).map(|it| it as u16);
        if self.asked == Some(self.own) {
            self.stage = Stage::Asked;
        }
        self.asked.is_some()
    }

    /// The record that carries this partition's vote of the present turn.
    pub fn vote_record<S: StateMachine>(&self, vote: &Bytes) -> Submission {
        let is_charged = vote.len() > PREPAID_VOTE_BYTES && !S::is_maintenance(&self.command);
        let payer = is_charged.then_some(self.arrival.tenant);
        let transaction = (self.position(), self.arrival.client);
        Submission::vote(&self.participants, transaction, self.own, self.turn(), vote, payer)
    }

    pub fn abort_record(&self) -> Submission {
        Submission::abort(&self.participants, self.position())
    }

    /// What the command counts for against its tenant's share, apart from its locks.
    pub fn size_bytes(&self) -> usize {
        let unlogged = if let Stage::Cast { vote, .. } = &self.stage { vote.len() } else { 0 };
        let fixed = QUEUED_COMMAND_BYTES + QUEUED_PARTICIPANT_BYTES * self.participants.len();
        fixed + self.command.len() + self.vote_bytes + unlogged
    }

    /// First votes are in turn 0, and each later one has a turn of its own.
    fn turn(&self) -> u8 {
        if self.has_all_first_votes() { self.later_votes() as u8 + 1 } else { 0 }
    }

    fn later_votes(&self) -> usize {
        self.votes.len() - self.participants.len()
    }
}
