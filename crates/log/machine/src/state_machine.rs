//! The [`StateMachine`] trait, which a replicated service implements, and the types that it uses.

use std::io;
use std::ops::ControlFlow;

use crate::parts::Parts;
use crate::{Moment, PartitionId};

/// The largest command or query that the log accepts.
pub const MAX_COMMAND_BYTES: usize = 256 << 10;
/// The longest answer or result that reaches a client. A query with a longer one is refused as invalid.
/// A command has run by then, so its outcome stays unknown to its client.
pub const MAX_ANSWER_BYTES: usize = 15 << 20;

impl PartitionId {
    /// Hashes a key to a partition. It never gives partition 0, which a service may keep for a
    /// catalogue.
    pub fn of(key: &[u8]) -> PartitionId {
        PartitionId(1 + (xxhash_rust::xxh3::xxh3_64(key) % u64::from(u16::MAX)) as u16)
    }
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

    /// The optional [parts](crate::parts) that this machine implements. The log calls only those
    /// that are named here, as in `Parts::NONE.with_transactions().with_feed()`.
    const PARTS: Parts<Self> = Parts::NONE;

    // The seven required methods.

    /// An empty partition. There may be tens of thousands, so it should be small.
    fn new(partition: PartitionId) -> Self;

    /// Executes a [`Route::One`](crate::Route::One) command, and appends its result to `result`.
    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>);

    /// Answers a query at log time `log_ms`, and appends the answer to `result`. Queries that begin
    /// with [`feed::PREFIX`](crate::feed::PREFIX) are the change feed's.
    fn read(&self, log_ms: u64, query: &[u8], result: &mut Vec<u8>);

    /// A hash of the contents, in constant time. Zero for an empty partition.
    fn digest(&self) -> u64;

    /// Roughly how much memory the contents take. Count in advance whatever may be added while
    /// the partition is [stopped](crate::Growth::Stopped). Replicas need not agree on this number.
    fn size_bytes(&self) -> u64;

    /// Writes the contents in a form that [`restore`](Self::restore) can read. Each call on one
    /// clone must write the same bytes: the replica compares two, and takes a difference for bad memory.
    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()>;

    /// Reads back exactly the bytes that [`checkpoint`](Self::checkpoint) wrote.
    fn restore(partition: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Self>;

    // Checks on stored data and on memory.

    /// Whether a backup made by that version of this machine can be restored. It can if
    /// [`restore`](Self::restore) reads that version's checkpoints, and the commands that it
    /// accepted or refused still have the same effects, because a backup's journal is replayed.
    fn restores(version: u32) -> bool {
        version == Self::VERSION
    }

    /// Visits all the contents, and says what is wrong if they do not match [`digest`](Self::digest).
    /// A digest that is kept up as commands run cannot show that memory has gone bad, and this does.
    /// The default suits only a machine whose digest reads all its contents each time.
    ///
    /// It is called on a clone, in the background and before each checkpoint. After an error the
    /// replica drops its state and loads it from its disk.
    fn audit(&self) -> Result<(), String> {
        Ok(())
    }

    /// Whether [`into_checkpoint`](Self::into_checkpoint) [reports](crate::alteration) whenever the bytes
    /// that it has written do not match [`digest`](Self::digest). A checkpoint then takes one pass over the
    /// contents. Otherwise it takes three: the replica also sums their encoding, and audits them.
    const AUDITS_WHILE_WRITING: bool = false;

    // Hints for speed, which change no result.

    /// Announces commands or queries that are about to run, each with its partition, so that
    /// their cache misses can overlap. Only a hint.
    fn prefetch(_upcoming: &[(&Self, &[u8])]) {}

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

    /// Writes the same bytes as [`checkpoint`](Self::checkpoint). A large state machine should drop
    /// each part once it is written. The live copy then no longer shares that part, and can change
    /// it without copying it.
    fn into_checkpoint(self, to: &mut dyn io::Write) -> io::Result<()> {
        self.checkpoint(to)
    }
}
