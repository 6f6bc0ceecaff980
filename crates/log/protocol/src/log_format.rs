//! The constants that decide what a logged command does.
//!
//! Every replica must use the same values, and so must every later replay of the same log. That
//! makes them part of the log's format, as much as the encoding of a value is: a new value needs a new
//! [`LogFormat`](crate::LogFormat), and the slots of earlier formats keep the old one. A limit that operators need to change belongs in
//! [`ClusterSettings`](crate::ClusterSettings) instead. A state machine's own limits are covered by
//! its [`VERSION`](crate::StateMachine::VERSION).

use std::time::Duration;

/// The layout of every file that holds log entries: votes, journals and backups' journals. One file may
/// hold entries of several formats, since the entry that raises the format names it.
pub const VERSION: u32 = 3;

// Sessions.

/// The session table never has room for more than this, of which one tenant may open 307,200.
pub const MAX_SESSIONS: u32 = 640 << 10;
/// The table has room for this many however little memory the replicas have.
pub const MIN_SESSIONS: u32 = 64;
/// This fraction of the table is kept for tenants that hold fewer than [`FEW_SESSIONS`]. Without
/// it, each greedy tenant would halve what is free, and a dozen could leave nothing.
pub const NEWCOMERS_DIVISOR: u32 = 16;
pub const FEW_SESSIONS: u32 = 8;
/// At most this many sessions are checked for expiry in one slot, which spreads out the removal of
/// those that expired together. It decides when a full table has room again.
pub const REVIEWS_PER_SLOT: usize = 256;
/// A provisional session ends after this much log time, unless it has been renewed or written under.
pub const PROVISIONAL_TTL_MS: u64 = 15_000;

// Stored results.

/// A client with this many results stored in one partition must collect some before it goes on.
pub const MAX_KEPT_RESULTS: usize = 1 << 14;
/// The same limit for the bytes of results that are longer than [`INLINE_RESULT_BYTES`]. It does
/// not apply to a client that gives no floor.
pub const MAX_KEPT_RESULT_BYTES: usize = 4 << 20;
/// With its sequence number, a result this short fills half a cache line and needs no allocation.
pub const INLINE_RESULT_BYTES: usize = 16;
/// For a client that does not say which results it has collected, each partition keeps the results
/// of this many of the newest writes, and of as many with the highest numbers.
pub const REMEMBERED_WRITES: usize = 1024;

// Cross-partition transactions.

/// One partition's lock queue holds no more commands than this, and one tenant gets at most half.
/// The bound is per partition because a bound per lane or shard would let placement show in the
/// answers.
pub const MAX_LOCK_QUEUE_COMMANDS: usize = 1 << 14;
/// The same limit for the bytes of those commands, their locks and their votes.
pub const MAX_LOCK_QUEUE_BYTES: usize = 32 << 20;
/// What a queued command counts for beside those bytes: in itself, for each participant and for
/// each lock. They are about what these take in memory.
pub const QUEUED_COMMAND_BYTES: usize = 384;
pub const QUEUED_PARTICIPANT_BYTES: usize = 64;
pub const QUEUED_LOCK_BYTES: usize = 144;
/// A transaction aborts when its votes add up to more than this.
pub const MAX_TRANSACTION_VOTE_BYTES: usize = 4 << 20;
/// A transaction is refused if it would probably wait for its locks for longer than this.
pub const LONGEST_EXPECTED_WAIT_MS: u64 = 100;
/// It is also refused if it would wait for one that has been undecided for longer than this.
pub const LONGEST_JOINED_WAIT_MS: u64 = 250;
/// Replicas submit an abort for a transaction that has been undecided for this much log time, unless
/// the log is too slow to have carried its votes by then.
pub const TRANSACTION_TIMEOUT_MS: u64 = 1000;

// The memory of all the transactions on a shard. Version 2 had no such limits.

/// A participant counts for this much more than its queued command, since it may be in memory for
/// nothing else. The sum over a transaction's participants is its *footprint*.
pub const PARTICIPANT_PARTITION_BYTES: usize = 1400;
/// A transaction with a larger footprint needs room in a pool on each of its shards.
pub const LARGE_FOOTPRINT_BYTES: usize = 16 << 10;
/// The pool is this fraction of the shard's memory limit, and at least this large.
pub const FOOTPRINT_POOL_DIVISOR: u64 = 8;
pub const LEAST_FOOTPRINT_POOL_BYTES: u64 = 4 << 20;
/// So does a smaller one, once such transactions have added up to this fraction of the pool within
/// one [timeout](TRANSACTION_TIMEOUT_MS).
pub const FOOTPRINT_ALLOWANCE_DIVISOR: u64 = 2;
/// Timeouts are longer on a slow log. So the allowance must also last this many times as long as a
/// transaction has just taken.
pub const FOOTPRINT_ALLOWANCE_TRIPS: u64 = 12;
/// One transaction of up to this footprint may be undecided beside the pool. No batcher admits more.
pub const MAX_OVERSIZE_FOOTPRINT_BYTES: u64 = 34 << 20;
/// Tenants that compete for that place are ranked anew this often, which outlasts a holder that times out.
pub const OVERSIZE_RANKING_MS: u64 = 2000;
/// For transactions, a larger memory limit counts as this one. Replicas need not report such a limit.
pub const LARGEST_COUNTED_LIMIT_BYTES: u64 = 1 << 30;
/// From format 6 on, the allowance follows a limit up to this one, once every replica of the shard has
/// reported its own. That lasts for about 230,000 renames a second.
pub const LARGEST_ALLOWANCE_LIMIT_BYTES: u64 = 16 << 30;
/// The growth that votes bring is paced like bulk commands under this fraction of the limit. A vote
/// may be logged a whole timeout after the target has stated that it has room.
pub const VOTE_GROWTH_DIVISOR: u64 = 4;
/// A replica needs a trip through the log to stop that growth. So a longer trip than this admits only
/// as much as this time would.
pub const VOTE_GROWTH_TRIP_MS: u64 = 250;
/// So many of the votes that were admitted are remembered, and their repeats are not counted again.
pub const REMEMBERED_GROWTH_VOTES: usize = 1024;

// Bulk commands, on a shard whose memory limit is in the log.

/// A command is taken to add its own size to the state, and this much for each position it takes.
pub const GROWTH_PER_POSITION_BYTES: u64 = 64;
/// At most one position is counted for this many bytes of a command, so a short one is never bulk.
pub const LEAST_BYTES_PER_POSITION: u64 = 8;
/// A command that may add more than this is a bulk command.
pub const BULK_BYTES: u64 = 4 << 10;
/// Growth is counted in intervals of this much log time.
pub const BULK_INTERVAL_MS: u64 = 100;
/// An interval admits this fraction of the memory limit, which is about what a partition that is
/// alone leaves free when it stops.
pub const BULK_INTERVALS_TO_THE_LIMIT: u64 = 16;
/// An interval admits this much however small the limit is.
pub const LEAST_BULK_INTERVAL_BYTES: u64 = 4 << 20;
/// This fraction of an interval's budget is admitted on top of it, to partitions that ask for little.
pub const BULK_RESERVE_DIVISOR: u64 = 8;
/// Little means that this many such partitions fit in that reserve.
pub const BULK_LIGHT_USERS: u64 = 8;

// The rest.

/// A replica's report of its memory is ignored if it reaches the log this much log time after it
/// was measured. It also stops counting once a peer has reported one that is this much newer.
pub const REPORT_LIFETIME_MS: u64 = 10_000;
/// Changes are recorded for this long, in log time, after the last question about them.
pub const LINGER: Duration = Duration::from_secs(15 * 60);
/// The size of a [`Generation`](crate::Generation). It lasts almost nine years at a million
/// positions a second, and 32 of them fit below 2^53.
pub use gridlog_machine::POSITIONS_PER_GENERATION;

#[cfg(test)]
mod tests {
    use gridlog_machine::{MAX_LATER_VOTES, MAX_VOTE_BYTES};

    use super::*;
    use crate::{ClusterSettings, LogFormat, PartitionId};

    const ADVICE: &str = "this changes what existing logs mean, so it needs a new format version: \
        add a LogFormat, and keep the old value for the slots of earlier ones";

    #[test]
    fn no_constant_changes_without_a_new_format_version() {
        assert_eq!(LogFormat::LATEST.0, 7, "record here the values that the new format has");
        let sessions = (MAX_SESSIONS, MIN_SESSIONS, NEWCOMERS_DIVISOR, FEW_SESSIONS);
        assert_eq!(sessions, (655_360, 64, 16, 8), "{ADVICE}");
        let first_ttl_ms = ClusterSettings::INITIAL.session_ttl_ms;
        let expiry = (REVIEWS_PER_SLOT, PROVISIONAL_TTL_MS, first_ttl_ms);
        assert_eq!(expiry, (256, 15_000, 90_000), "{ADVICE}");
        let results =
            (MAX_KEPT_RESULTS, MAX_KEPT_RESULT_BYTES, INLINE_RESULT_BYTES, REMEMBERED_WRITES);
        assert_eq!(results, (16_384, 4_194_304, 16, 1024), "{ADVICE}");
        let queue = (MAX_LOCK_QUEUE_COMMANDS, MAX_LOCK_QUEUE_BYTES);
        assert_eq!(queue, (16_384, 33_554_432), "{ADVICE}");
        assert_eq!((LONGEST_EXPECTED_WAIT_MS, LONGEST_JOINED_WAIT_MS), (100, 250), "{ADVICE}");
        let queued = (QUEUED_COMMAND_BYTES, QUEUED_PARTICIPANT_BYTES, QUEUED_LOCK_BYTES);
        assert_eq!(queued, (384, 64, 144), "{ADVICE}");
        let votes = (MAX_VOTE_BYTES, MAX_LATER_VOTES, MAX_TRANSACTION_VOTE_BYTES);
        assert_eq!(votes, (1_048_576, 8, 4_194_304), "{ADVICE}");
        let large = (PARTICIPANT_PARTITION_BYTES, LARGE_FOOTPRINT_BYTES);
        assert_eq!(large, (1400, 16_384), "{ADVICE}");
        let pool = (FOOTPRINT_POOL_DIVISOR, LEAST_FOOTPRINT_POOL_BYTES);
        assert_eq!(pool, (8, 4_194_304), "{ADVICE}");
        assert_eq!((FOOTPRINT_ALLOWANCE_DIVISOR, TRANSACTION_TIMEOUT_MS), (2, 1000), "{ADVICE}");
        let most = (MAX_OVERSIZE_FOOTPRINT_BYTES, LARGEST_COUNTED_LIMIT_BYTES);
        assert_eq!(most, (35_651_584, 1 << 30), "{ADVICE}");
        assert_eq!(LARGEST_ALLOWANCE_LIMIT_BYTES, 16 << 30, "{ADVICE}");
        assert_eq!((FOOTPRINT_ALLOWANCE_TRIPS, OVERSIZE_RANKING_MS), (12, 2000), "{ADVICE}");
        let growth = (VOTE_GROWTH_DIVISOR, VOTE_GROWTH_TRIP_MS, REMEMBERED_GROWTH_VOTES);
        assert_eq!(growth, (4, 250, 1024), "{ADVICE}");
        let bulk = (GROWTH_PER_POSITION_BYTES, LEAST_BYTES_PER_POSITION, BULK_BYTES);
        assert_eq!(bulk, (64, 8, 4096), "{ADVICE}");
        let rate = (BULK_INTERVAL_MS, BULK_INTERVALS_TO_THE_LIMIT, LEAST_BULK_INTERVAL_BYTES);
        assert_eq!(rate, (100, 16, 4_194_304), "{ADVICE}");
        assert_eq!((BULK_RESERVE_DIVISOR, BULK_LIGHT_USERS), (8, 8), "{ADVICE}");
        let rest = (REPORT_LIFETIME_MS, LINGER.as_secs(), POSITIONS_PER_GENERATION);
        assert_eq!(rest, (10_000, 900, 1 << 48), "{ADVICE}");
        assert_eq!(PartitionId::of(b"acme"), PartitionId(37757), "{ADVICE}");
    }
}
