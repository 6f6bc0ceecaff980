//! One command in a lock queue, and the votes that have been logged for it.

use std::sync::Arc;

use bytes::Bytes;
use gridlog_machine::cache::{fetch_line, fetch_span};
use gridlog_machine::checked::{Checked, checksum};
use gridlog_machine::{MAX_LATER_VOTES, Participants, Transaction};
use gridlog_protocol::log_format::{QUEUED_COMMAND_BYTES, QUEUED_PARTICIPANT_BYTES};
use gridlog_protocol::{ClientId, PartitionId, Position, StateMachine};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::footprints;
use super::outbox::{Submission, VoteCharge};
use super::votes::{LoggedVotes, Votes};
use crate::partition::{Arrival, Point};
use crate::summing::word_sum;

/// A batcher's charge for a participant covers a vote of this size.
const PREPAID_VOTE_BYTES: usize = 1 << 10;
/// Only this much of a long command is prefetched.
const MOST_FETCHED_BYTES: usize = 512;

/// An undecided transaction, or a write for one partition that had to wait for a lock.
///
/// Invariant: `own` and `asked` are indexes into `participants`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Queued {
    pub arrival: Arrival,
    /// The participants on one lane share it, unless they came from snapshots.
    pub command: Arc<[u8]>,
    pub kind: Kind,
    pub stage: Stage,
    /// This partition has voted, and has since asked for an abort for lack of memory.
    pub wants_abort: bool,
    /// The transaction is small but has entered the [`footprints`], and this partition must have its
    /// end logged. A snapshot need not keep this, since the ledger submits what is late.
    #[serde(skip)]
    pub is_releaser: bool,
    participants: Participants,
    own: u16,
    votes: Votes,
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
    Cast { vote: Checked<Bytes>, at: Point },
    /// Only other participants' votes are outstanding.
    Voted,
}

impl Queued {
    /// Of the command's place in the log, and how far it has got. The log's own hash covers the rest.
    pub fn digest(&self) -> u64 {
        xxh3_64_with_seed(&[self.stage_number()], self.position().0)
    }

    fn stage_number(&self) -> u8 {
        match self.stage {
            Stage::Blocked => 0,
            Stage::Asked => 1,
            Stage::Cast { .. } => 2,
            Stage::Voted => 3,
        }
    }

    /// `own` must be one of the participants.
    pub fn new(
        arrival: Arrival,
        command: Arc<[u8]>,
        kind: Kind,
        participants: &Participants,
        own: PartitionId,
    ) -> Queued {
        let own = participants.iter().position(|&it| it == own).expect("it takes part") as u16;
        Queued {
            arrival,
            command,
            kind,
            stage: Stage::Blocked,
            wants_abort: false,
            is_releaser: false,
            participants: participants.clone(),
            own,
            votes: Votes::default(),
            asked: None,
        }
    }

    /// Checks the invariant of a command that has been read from a snapshot.
    pub fn is_sound(&self) -> bool {
        let count = self.participants.len();
        usize::from(self.own) < count
            && self.asked.is_none_or(|asked| usize::from(asked) < count)
            && self.votes.are_sound(count)
    }

    /// A checksum of what never changes.
    pub fn checksum_of_command(&self) -> u64 {
        let command = (self.command.len(), word_sum(&self.command));
        checksum(&(self.arrival, command, self.kind, &self.participants, self.own))
    }

    /// A checksum of the rest, except the votes, which may be large and have their own.
    pub fn checksum_of_progress(&self) -> u64 {
        let cast_at = if let Stage::Cast { at, .. } = self.stage { Some(at) } else { None };
        checksum(&(self.stage_number(), cast_at, self.wants_abort, self.asked))
    }

    pub fn has_intact_votes(&self) -> bool {
        self.votes.are_intact()
            && !matches!(&self.stage, Stage::Cast { vote, .. } if !vote.is_intact())
    }

    /// Must be called after decoding.
    pub fn recount(&mut self) {
        self.votes.recount();
    }

    #[cfg(test)]
    pub fn spoil_votes(&mut self) {
        self.votes.spoil();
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

    /// Whether all its shards count it in their [`footprints`].
    pub fn is_large(&self) -> bool {
        self.kind == Kind::Transaction
            && footprints::is_large(self.participants.len(), self.command.len())
    }

    /// Whether the command cannot commit without a vote that this partition has not cast.
    pub fn owes_vote(&self) -> bool {
        matches!(self.stage, Stage::Blocked | Stage::Asked)
    }

    /// The vote that this partition is waiting to see and when it was cast, if it is among `logged`.
    pub fn cast_among(&self, logged: &LoggedVotes) -> Option<(&Bytes, Point)> {
        match &self.stage {
            Stage::Cast { vote, at } if logged.includes(self.own) => Some((&**vote, *at)),
            _ => None,
        }
    }

    pub fn has_all_first_votes(&self) -> bool {
        !self.votes.if_complete().0.is_empty()
    }

    /// A guess, which reads nothing but the command's own fields, at whether so many more votes end it.
    #[inline]
    pub fn may_end_within(&self, votes: usize) -> bool {
        self.participants.len() <= votes + usize::from(self.votes.has_any())
    }

    #[inline]
    pub fn prefetch_votes(&self) {
        self.votes.prefetch();
        if let Stage::Cast { vote, .. } = &self.stage {
            fetch_line(vote.as_ptr());
        }
    }

    /// The count of references lies just before it.
    #[inline]
    pub fn prefetch_command(&self) {
        let counts = size_of::<[usize; 2]>();
        let start = self.command.as_ptr().wrapping_sub(counts);
        fetch_span(start, counts + self.command.len().min(MOST_FETCHED_BYTES));
    }

    pub fn vote_bytes(&self) -> usize {
        self.votes.bytes()
    }

    pub fn as_transaction(&self) -> Transaction<'_> {
        let (votes, summary) = self.votes.if_complete();
        let (position, command) = (self.position(), &self.command[..]);
        Transaction { position, command, participants: &self.participants, votes, summary }
    }

    /// Stores the votes of the record at `at`. Returns false for repeats, which change nothing.
    pub fn add_votes<S: StateMachine>(&mut self, logged: &LoggedVotes, at: Position) -> bool {
        let (turn, has_own) = (logged.turn, logged.includes(self.own));
        let is_expected = match turn {
            0 => !self.has_all_first_votes(),
            _ => turn == self.turn() && self.asked.is_some_and(|asked| logged.includes(asked)),
        };
        let (position, command, participants) =
            (self.position(), &self.command[..], &self.participants[..]);
        let transaction = Transaction::begin(position, command, participants);
        let is_new = is_expected
            && !(has_own && self.owes_vote())
            && self.votes.add::<S>(logged, at, &transaction);
        if is_new {
            self.asked = None;
        }
        if is_new && has_own {
            self.stage = Stage::Voted;
        }
        is_new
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

    /// The record that carries this partition's vote of the present turn. It names the sessions whose
    /// end drops the command.
    pub fn vote_record<S: StateMachine>(&self, vote: &Bytes, cast_ms: u64) -> Submission {
        let charge = self.charge_for::<S>(vote);
        let caller = (S::PARTS.routing.on_behalf_of)(&self.command).map(ClientId);
        let transaction = (self.position(), self.arrival.client, caller);
        let record = Submission::vote(
            &self.participants,
            transaction,
            self.own,
            self.turn(),
            vote,
            charge,
            self.arrival.at.late_width(),
        );
        let here = self.participants[usize::from(self.own)];
        let account = || S::PARTS.costs.account_in(self.arrival.at.format, here, &self.command);
        record.with_payload((S::PARTS.costs.payload_of)(vote), account, cast_ms)
    }

    pub fn charge_for<S: StateMachine>(&self, vote: &[u8]) -> Option<VoteCharge> {
        let (tenant, bytes) = (self.arrival.tenant, vote.len() + (S::PARTS.costs.extra_work)(vote));
        (bytes > PREPAID_VOTE_BYTES).then_some(VoteCharge { tenant, bytes })
    }

    pub fn abort_record(&self) -> Submission {
        Submission::abort(&self.participants, self.position())
    }

    /// What the command counts for against its tenant's share, apart from its locks.
    pub fn size_bytes(&self) -> usize {
        let unlogged = if let Stage::Cast { vote, .. } = &self.stage { vote.len() } else { 0 };
        let fixed = QUEUED_COMMAND_BYTES + QUEUED_PARTICIPANT_BYTES * self.participants.len();
        fixed + self.command.len() + self.vote_bytes() + unlogged
    }

    /// How much of [`size_bytes`](Self::size_bytes) is not taken, because other participants share
    /// it. This differs between replicas.
    pub fn saved_bytes(&self) -> usize {
        let command = self.command.len() - self.command.len() / Arc::strong_count(&self.command);
        let list = (QUEUED_PARTICIPANT_BYTES - size_of::<PartitionId>()) * self.participants.len();
        command + (list + self.vote_bytes()).saturating_sub(self.votes.own_bytes())
    }

    /// First votes are in turn 0, and each later one has a turn of its own.
    pub fn turn(&self) -> u8 {
        if self.has_all_first_votes() { self.later_votes() as u8 + 1 } else { 0 }
    }

    fn later_votes(&self) -> usize {
        self.votes.if_complete().0.len().saturating_sub(self.participants.len())
    }
}
