//! The part for commands that involve several partitions.

use super::Parts;
use crate::{Actions, Locks, Moment, PartitionId, StateMachine, Tally, Transaction, Voting};

/// Runs [transactions](crate::transaction), and receives messages from other partitions. In a machine
/// without this part, a transaction is refused as invalid.
pub trait Transactions: StateMachine {
    /// Adds the keys that a command reads or writes to `locks`. They are the same on every
    /// participant. The default locks the whole partition.
    ///
    /// A transaction holds its locks from before its vote until it ends, and nothing that conflicts
    /// with them runs meanwhile. A [`Route::One`](crate::Route::One) command, for which `is_transaction` is false,
    /// holds none. It only waits while a transaction holds one that conflicts.
    fn locks(_command: &[u8], _is_transaction: bool, locks: &mut Locks) {
        locks.add_all();
    }

    /// Whether [`apply`](StateMachine::apply) would refuse this command now, or find nothing to do, and
    /// so change nothing. It is asked when a command for one partition meets a lock, and the command then
    /// runs without waiting.
    /// That is safe because a transaction changes nothing before its commit point.
    ///
    /// The first participant of each transaction is asked too, before it takes any lock. If it says yes,
    /// `apply` gives the transaction's result, and the other participants abort.
    fn would_fail(&self, _at: Moment, _command: &[u8], _is_transaction: bool) -> bool {
        false
    }

    /// States what the other participants need to know about this partition to decide a
    /// [transaction](crate::transaction). It may reserve things, but must change nothing that a
    /// query can see.
    ///
    /// It is called when the locks have been granted, whenever [`tally`](Self::tally) asks this
    /// participant, and after a [wake](Actions::wake). `at.commit` is the position of the record
    /// that is being applied.
    fn vote(&mut self, _at: Moment, _transaction: &Transaction<'_>, _: &mut Actions) -> Voting {
        Voting::Cast(Vec::new())
    }

    /// Condenses the votes of a transaction with many participants into its
    /// [`summary`](Transaction::summary). Each participant tallies and commits, but many share one call
    /// of this. So a machine that implements it need not have all of them read every vote.
    fn summarize(_transaction: &Transaction<'_>) -> Vec<u8> {
        Vec::new()
    }

    /// Decides whether the votes settle the outcome. It is called when all first votes are in, and
    /// after each later vote. Every participant must reach the same tally, so it must not use
    /// `at.growth`, which differs between them.
    fn tally(_at: Moment, _transaction: &Transaction<'_>) -> Tally {
        Tally::Commit
    }

    /// Applies this participant's share of a transaction at the commit point, and releases what
    /// [`vote`](Self::vote) reserved. All participants must append the same result, so the outcome
    /// must follow from the command, the votes and `at` (but not `at.growth`) alone.
    fn commit(
        &mut self,
        at: Moment,
        transaction: &Transaction<'_>,
        result: &mut Vec<u8>,
        actions: &mut Actions,
    );

    /// Releases what [`vote`](Self::vote) reserved. It is called for every transaction for which
    /// `vote` was called and that does not commit: after a timeout, an abort vote or a restore.
    fn abort(&mut self, _transaction: &Transaction<'_>, _: &mut Actions) {}

    /// Receives a message that the partition `from` [sent](Actions::send). `to` lists all its
    /// recipients, with the sender first. A message does not wait for locks.
    fn on_message(
        &mut self,
        _at: Moment,
        _from: PartitionId,
        _to: &[PartitionId],
        _message: &[u8],
        _: &mut Actions,
    ) {
    }
}

/// The methods of [`Transactions`], as the log calls them.
#[allow(clippy::type_complexity, reason = "each field has the signature of its method")]
pub struct TransactionCalls<S> {
    pub is_named: bool,
    pub locks: fn(&[u8], bool, &mut Locks),
    pub would_fail: fn(&S, Moment, &[u8], bool) -> bool,
    pub vote: fn(&mut S, Moment, &Transaction<'_>, &mut Actions) -> Voting,
    pub summarize: fn(&Transaction<'_>) -> Vec<u8>,
    pub tally: fn(Moment, &Transaction<'_>) -> Tally,
    pub commit: fn(&mut S, Moment, &Transaction<'_>, &mut Vec<u8>, &mut Actions),
    pub abort: fn(&mut S, &Transaction<'_>, &mut Actions),
    pub on_message: fn(&mut S, Moment, PartitionId, &[PartitionId], &[u8], &mut Actions),
}

impl<S: StateMachine> TransactionCalls<S> {
    pub(super) const ABSENT: Self = TransactionCalls {
        is_named: false,
        locks: |_, _, locks| locks.add_all(),
        would_fail: |_, _, _, _| false,
        vote: |_, _, _, _| Voting::Cast(Vec::new()),
        summarize: |_| Vec::new(),
        tally: |_, _| Tally::Commit,
        commit: |_, _, _, _, _| {},
        abort: |_, _, _| {},
        on_message: |_, _, _, _, _, _| {},
    };
}

impl<S: Transactions> Parts<S> {
    /// Adds the machine's [`Transactions`].
    pub const fn with_transactions(mut self) -> Self {
        self.transactions = TransactionCalls {
            is_named: true,
            locks: S::locks,
            would_fail: S::would_fail,
            vote: S::vote,
            summarize: S::summarize,
            tally: S::tally,
            commit: S::commit,
            abort: S::abort,
            on_message: S::on_message,
        };
        self
    }
}
