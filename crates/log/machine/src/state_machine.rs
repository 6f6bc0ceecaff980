//! The [`StateMachine`] trait, which a replicated service implements, and the types that it uses.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};

use crate::{
    Actions, Locks, Moment, Participants, PartitionId, Payload, Position, Tally, Transaction,
    Voting,
};

/// The largest command or query that the log accepts.
pub const MAX_COMMAND_BYTES: usize = 256 << 10;

impl PartitionId {
    /// Hashes a key to a partition. It never gives partition 0, which a service may keep for a
    /// catalogue.
    pub fn of(key: &[u8]) -> PartitionId {
        PartitionId(1 + (xxhash_rust::xxh3::xxh3_64(key) % u64::from(u16::MAX)) as u16)
    }
}

/// Which of the partitions in a [`Route::Many`](crate::Route::Many) this one is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Participant {
    First,
    Second,
}

/// The arguments of one call to [`StateMachine::read`], for answering queries in groups.
pub struct Reading<'a, S> {
    pub machine: &'a S,
    pub log_ms: u64,
    pub query: &'a [u8],
}

/// One partition of a replicated service.
///
/// Every method must be deterministic, and must answer any bytes at all without panicking: a
/// command comes from a client, and one that crashes a replica crashes them all. A client may also
/// lie about the route, so check that a command belongs here.
///
/// A checkpoint is a clone that another thread saves while commands go on, so `clone` should take
/// constant time and share its memory. Between commands, several threads may read at once.
pub trait StateMachine: Clone + Send + Sync + 'static {
    /// Tells this state machine from every other: 1 to 28 ASCII letters, digits, `-`, `_` or `.`.
    /// Disks, backups and connections that carry another name are refused.
    const NAME: &'static str;

    /// Raise this whenever a command's effect or result changes, or the layout of a checkpoint.
    /// Replicas that differ in either would diverge, so another version is refused as another
    /// name is. Data passes to a new version through a backup: see [`restores`](Self::restores).
    const VERSION: u32;

    /// Whether a backup made by that version of this machine can be restored. It can if
    /// [`restore`](Self::restore) reads that version's checkpoints, and the commands that it
    /// accepted or refused still have the same effects, because a backup's journal is replayed.
    fn restores(version: u32) -> bool {
        version == Self::VERSION
    }

    /// An empty partition. There may be tens of thousands, so it should be small.
    fn new(partition: PartitionId) -> Self;

    /// Executes a [`Route::One`](crate::Route::One) command, and appends its result to `result`.
    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>);

    /// Adds the keys that a command reads or writes to `locks`. They are the same on every
    /// participant. The default locks the whole partition.
    ///
    /// A transaction holds its locks from before its vote until it ends, and nothing that conflicts
    /// with them runs meanwhile. A [`Route::One`](crate::Route::One) command, for which `is_transaction` is false,
    /// holds none. It only waits while a transaction holds one that conflicts.
    fn locks(_command: &[u8], _is_transaction: bool, locks: &mut Locks) {
        locks.add_all();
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
        _at: Moment,
        _transaction: &Transaction<'_>,
        _result: &mut Vec<u8>,
        _: &mut Actions,
    ) {
    }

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

    /// Whether to store a result, so that a repeat of the request gets it and does not run. Return
    /// false only if the command changed nothing. Its sequence number may then be used again.
    fn is_stored(_command: &[u8], _result: &[u8]) -> bool {
        true
    }

    /// The ID of the session that `command` acts for, if that is not the one that numbered it. The
    /// command is refused as denied unless that session is open and its sender's, and is dropped if
    /// that session ends while it waits for a lock or a vote. So a write that a client library carries
    /// out in steps, each with a number of its own, still ends with its caller's session.
    ///
    /// It is asked of every write, so it should be cheap.
    fn on_behalf_of(_command: &[u8]) -> Option<u64> {
        None
    }

    /// The first phase of a command for two partitions, as release 0.1 ran it. Returns whatever
    /// the other participant needs to know about this partition to decide the outcome. Only a
    /// restore calls this, and only for a state machine that was part of that release.
    fn read_set_in_release_0_1(&self, _at: Moment, _: Participant, _command: &[u8]) -> Vec<u8> {
        Vec::new()
    }

    /// The second phase of such a command, which applies this participant's part of it. Both
    /// participants get the same `read_sets`, the first's and then the second's.
    fn commit_in_release_0_1(
        &mut self,
        _at: Moment,
        _participant: Participant,
        _command: &[u8],
        _read_sets: [&[u8]; 2],
        _result: &mut Vec<u8>,
    ) {
    }

    /// Answers a query at log time `log_ms`, and appends the answer to `result`. Queries that begin
    /// with [`feed::PREFIX`](crate::feed::PREFIX) are the change feed's.
    fn read(&self, log_ms: u64, query: &[u8], result: &mut Vec<u8>);

    /// Appends this partition's part of a logged read, which several partitions answer as of one
    /// position.
    fn read_part(&self, log_ms: u64, query: &[u8], result: &mut Vec<u8>) {
        self.read(log_ms, query, result);
    }

    /// At most how many lookups in memory it takes to answer a query. The sender is charged for
    /// those, and for the bytes of the query and of its answer. Called for every query.
    fn lookups(_query: &[u8]) -> usize {
        1
    }

    /// The work of making and committing a vote beyond what its size suggests, in bytes of a vote that
    /// would take as long. A byte stands for about 25 ns. It only sets the pace of a tenant's votes.
    fn extra_work(_vote: &[u8]) -> usize {
        0
    }

    /// How much memory each participant may need for a transaction's votes and reservations, if that
    /// can be far more than its command takes. A shard admits only so much at once. It leaves out
    /// [payloads](Self::payload_of), and must never change for a command that is in a log.
    fn extra_footprint(_command: &[u8]) -> usize {
        0
    }

    /// Describes a vote that this partition has cast. Implement it if a short command can make a
    /// transaction move or add much data, since nothing else tells the log about that.
    fn payload_of(_vote: &[u8]) -> Payload {
        Payload::default()
    }

    /// Answers a group of queries in order. It calls `answer` with each query's index and exactly
    /// what [`read`](Self::read) would give, and stops when `answer` breaks. Override it if
    /// [`prefetch`](Self::prefetch) already does most of the work of a read.
    fn read_all(
        readings: &[Reading<'_, Self>],
        mut answer: impl FnMut(usize, &[u8]) -> ControlFlow<()>,
    ) {
        Self::prefetch(&readings.iter().map(|it| (it.machine, it.query)).collect::<Vec<_>>());
        let mut result = Vec::new();
        for (index, Reading { machine, log_ms, query }) in readings.iter().enumerate() {
            result.clear();
            machine.read(*log_ms, query, &mut result);
            if answer(index, &result).is_break() {
                return;
            }
        }
    }

    /// Appends what the change feed should say of a command that gave `result`, or nothing if it
    /// changed nothing. Called only while somebody watches one of its [topics](Self::topics).
    fn describe_change(_command: &[u8], _result: &[u8], _change: &mut Vec<u8>) {}

    /// The [topics](crate::feed) under which to record a command that has just run in this
    /// partition, `here`. Called for every command while anything is watched, so it must be quick.
    ///
    /// Any topic but `here` must be named by all the participants of a transaction alike.
    fn topics(&self, here: PartitionId, _command: &[u8]) -> Participants {
        [here].into()
    }

    /// Asked of a topic's home: the last position at which a change that `filter` shows could have
    /// been made without this partition taking part. [`STILL_SPREAD`](crate::feed::STILL_SPREAD) if
    /// one still could. Too high an answer only makes watchers ask more questions.
    fn spread_until(&self, _filter: &[u8]) -> Position {
        Position(0)
    }

    /// Appends as much of a change as a watcher with this `filter` should see, which may be nothing.
    fn show_change(_filter: &[u8], change: &[u8], shown: &mut Vec<u8>) {
        shown.extend_from_slice(change);
    }

    /// Announces commands or queries that are about to run, each with its partition, so that
    /// their cache misses can overlap. Only a hint.
    fn prefetch(_upcoming: &[(&Self, &[u8])]) {}

    /// A hash of the contents, in constant time. Zero for an empty partition.
    fn digest(&self) -> u64;

    /// Visits all the contents, and says what is wrong if they do not match [`digest`](Self::digest).
    /// A digest that is kept up as commands run cannot show that memory has gone bad, and this does.
    /// The default suits only a machine whose digest reads all its contents each time.
    ///
    /// It is called on a clone, in the background and before each checkpoint. After an error the
    /// replica drops its state and loads it from its disk.
    fn audit(&self) -> Result<(), String> {
        Ok(())
    }

    /// Roughly how much memory the contents take. Count in advance whatever may be added while
    /// the partition is [stopped](crate::Growth::Stopped). Replicas need not agree on this number.
    fn size_bytes(&self) -> u64;

    /// The *account* to which a command's memory is charged, when it runs in the partition `here`.
    /// A shard that is filling up stops its largest accounts first. Each partition is an account. A
    /// service that spreads one thing over many partitions should charge them all to the same one.
    ///
    /// It is called only for bulk commands and [payloads](Self::payload_of), and while some account is stopped.
    fn account_of(here: PartitionId, _command: &[u8]) -> PartitionId {
        here
    }

    /// How much of [`size_bytes`](Self::size_bytes) belongs to each account but this partition's own.
    fn bytes_of_other_accounts(&self) -> Vec<(PartitionId, u64)> {
        Vec::new()
    }

    /// Whether this partition keeps routes to data that it has spread over others. Replicas list
    /// such partitions in their status, so that a service's planner need not ask every partition.
    fn has_routes(&self) -> bool {
        false
    }

    /// Adds a number to the total of each named thing that this partition shares with others. Over all
    /// partitions, the wrapping sum must be zero exactly if they agree about that thing.
    ///
    /// It is called only to restore an *uneven* backup, whose partitions are as of different
    /// positions. A transaction may then have committed in some of its participants and not in others.
    fn add_shared_state(&self, _totals: &mut BTreeMap<String, u64>) {}

    /// Makes a partition of an uneven backup safe to run beside the others. `disputed` names the
    /// things whose totals were not zero. Messages that had been delivered to only some are lost.
    fn reconcile(&mut self, _disputed: &BTreeSet<String>) {}

    /// Describes this partition's share of what it holds together with others, if it has any. The
    /// totals show only that partitions disagree, and this is for deciding which is right.
    fn claims(&self) -> Option<Vec<u8>> {
        None
    }

    /// Is given the [`claims`](Self::claims) of all partitions of an uneven backup, after
    /// [`reconcile`](Self::reconcile).
    fn settle_claims(&mut self, _claims: &[Vec<u8>]) {}

    /// Lists the IDs that must be unique across partitions, each with a hash of what it stands for.
    /// In an uneven backup, something that was being moved may be in two places under one ID.
    fn add_unique_ids(&self, _ids: &mut Vec<(u64, u64)>) {}

    /// Replaces the IDs that stand for more than one thing in an uneven backup.
    fn replace_ids(&mut self, _ambiguous: &BTreeSet<u64>) {}

    /// Writes the contents in a form that [`restore`](Self::restore) can read.
    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()>;

    /// Writes the same bytes as [`checkpoint`](Self::checkpoint). A large state machine should drop
    /// each part once it is written. The live copy then no longer shares that part, and can change
    /// it without copying it.
    fn into_checkpoint(self, to: &mut dyn io::Write) -> io::Result<()> {
        self.checkpoint(to)
    }

    /// Reads back exactly the bytes that [`checkpoint`](Self::checkpoint) wrote.
    fn restore(partition: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Self>;
}
