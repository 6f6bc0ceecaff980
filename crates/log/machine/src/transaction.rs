//! What a state machine sees of cross-partition transactions and of messages between partitions.
//!
//! A transaction is a command for several partitions, which are its *participants*.
//!
//! 1. Each participant takes the command's [locks](crate::parts::Transactions::locks), in log order.
//! 2. Once it holds them, it [votes](crate::parts::Transactions::vote). The vote is logged and delivered
//!    to all participants.
//! 3. When everybody has voted, each participant [tallies](crate::parts::Transactions::tally) the votes.
//!    The tally may ask one participant to vote again, and is then repeated.
//! 4. The position of the vote that settles the tally is the *commit point*. There every
//!    participant [commits](crate::parts::Transactions::commit) its share and unlocks.
//!
//! Nothing that a reader can see may change before the commit point, so reads never wait for locks.
//! A transaction that is undecided after a second is [aborted](crate::parts::Transactions::abort).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{PartitionId, Position};

/// The largest vote, and the largest message. A transaction with a larger vote aborts.
pub const MAX_VOTE_BYTES: usize = 1 << 20;

/// How many votes may follow the participants' first ones. A transaction that needs more aborts.
pub const MAX_LATER_VOTES: usize = 8;

/// An undecided transaction, as one of its participants sees it.
#[derive(Clone, Copy, Debug)]
pub struct Transaction<'a> {
    /// The command's own position, which names the transaction.
    pub position: Position,
    pub command: &'a [u8],
    /// Different partitions. The first stores the result and answers the client.
    pub participants: &'a [PartitionId],
    /// Empty until every participant has voted. Then it has one vote for each, in the order of
    /// `participants`, followed by the later votes in the order in which they were asked for.
    pub votes: &'a [Vote],
    /// What [`summarize`](crate::parts::Transactions::summarize) made of `votes`. It is empty if that was not
    /// called, so it must only ever save work.
    pub summary: &'a [u8],
}

impl<'a> Transaction<'a> {
    /// A transaction for which not every participant has voted yet.
    pub fn begin(position: Position, command: &'a [u8], participants: &'a [PartitionId]) -> Self {
        Transaction { position, command, participants, votes: &[], summary: &[] }
    }
}

/// A vote that is in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub voter: PartitionId,
    /// Where the vote was logged, which is after the voter cast it.
    pub position: Position,
    pub bytes: Bytes,
}

/// The data that a vote brings to the participants, beside the facts from which they decide. See
/// [`payload_of`](crate::parts::Costs::payload_of).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    /// About how much memory the participants gain if the transaction commits. The log paces such
    /// growth, and aborts a transaction that comes too soon. It does so at this vote.
    ///
    /// A vote takes memory from when it is cast. So state the growth in a small vote, and bring the
    /// data in the next, which should be the last.
    pub growth_bytes: u64,
    /// The one participant that needs the end of the vote, and the offset at which that end begins.
    /// The others may get the vote without it, so it must not change the tally or the result.
    pub private: Option<(PartitionId, usize)>,
}

/// What a participant does when it is asked to vote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Voting {
    /// Tells all participants these bytes, which are at most [`MAX_VOTE_BYTES`].
    Cast(Vec<u8>),
    /// Aborts the transaction. Nothing changes anywhere, and the client sends the same command
    /// again after a pause.
    Abort,
    /// Keeps the locks, and is asked again after [`Actions::wake`].
    Wait,
    /// Ends the transaction at once with this result, and without a vote in the log. Neither
    /// `commit` nor `abort` is called. Only a sole participant may answer, and only to a command
    /// that changes nothing. From any other participant it counts as [`Abort`](Self::Abort).
    Answer(Vec<u8>),
}

/// What follows from the votes so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tally {
    /// The outcome is settled, though it may be a refusal. Every participant commits now.
    Commit,
    /// This participant must vote again. Naming any other partition aborts the transaction.
    Ask(PartitionId),
}

/// A message from one partition to others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub to: Vec<PartitionId>,
    pub bytes: Bytes,
}

/// What a state machine asks of the log. The replica acts on it when the call returns.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Actions {
    messages: Vec<Message>,
    woken: Vec<Position>,
}

impl Actions {
    /// Logs a message of at most [`MAX_VOTE_BYTES`], which all its recipients get at one position.
    /// The sender is always a recipient too, whether or not `to` names it. A message that is larger, or
    /// has more than [`MAX_PARTICIPANTS`](crate::MAX_PARTICIPANTS) recipients, is dropped.
    ///
    /// The message is resent until the sender has received it, even after a restore or a migration.
    /// So it arrives at least once, perhaps more often, and in any order relative to others. The
    /// state machine must bound how many messages it has outstanding.
    pub fn send(&mut self, to: &[PartitionId], message: Vec<u8>) {
        self.messages.push(Message { to: to.to_vec(), bytes: message.into() });
    }

    /// Asks this partition to vote again on a transaction for which it said [`Voting::Wait`]. It
    /// does nothing if the transaction is not waiting. A vote that waits must not wake itself.
    pub fn wake(&mut self, transaction: Position) {
        self.woken.push(transaction);
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.woken.is_empty()
    }

    /// Removes the messages that were sent. For the replica, and for tests that stand in for it.
    pub fn take_messages(&mut self) -> Vec<Message> {
        std::mem::take(&mut self.messages)
    }

    /// Removes the transactions that were woken.
    pub fn take_woken(&mut self) -> Vec<Position> {
        std::mem::take(&mut self.woken)
    }
}
