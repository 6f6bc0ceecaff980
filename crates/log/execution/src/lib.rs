//! Turns the chosen log into state and answers, the same way on every replica.
//!
//! ```text
//!              ┌─ Lane ───────────────────────────────────────────────┐
//!  each slot ─▶│ GlobalState: log time, positions, sessions, placement│─▶ replies
//!              │ its share of the shard's partitions, each with       │─▶ votes, for the log
//!      reads ─▶│   a state machine, stored results and a lock queue   │─▶ state hashes
//!              └──────────────────────────────────────────────────────┘
//! ```
//!
//! A [`Lane`] has no threads, clock or files. What a partition holds and answers is a function of
//! the log alone: not of the shard or lane that it is on, nor of when it was last restored from a
//! [`Snapshot`].
//!
//! Start with `lane`, which applies slots and answers reads. It keeps the state that all partitions
//! share in `global`, and runs commands in each `partition`. It finds its own records
//! through an `index` that all lanes share. Each feature has a module of its own:
//!
//! - `session` makes a retried command run at most once.
//! - `transaction` runs commands for several partitions, and carries messages between partitions.
//! - `migration` moves partitions between shards.
//! - `feed` records changes for watchers.
//! - [`budget`] limits each tenant's reads, and `bulk` limits how fast imports grow a shard.

pub mod budget;
mod bulk;
mod clock;
mod feed;
mod global;
mod index;
mod lane;
pub mod measurement;
mod migration;
mod output;
mod partition;
pub mod release_0_1;
mod sampler;
mod session;
mod summing;
mod transaction;

pub use feed::{DEFAULT_FEED_BYTES, DEFAULT_FEED_PAGE_COST, LoadingFeed};
pub use global::GlobalState;
pub use gridlog_protocol::log_format::{
    MAX_KEPT_RESULT_BYTES, MAX_KEPT_RESULTS, MAX_LOCK_QUEUE_COMMANDS,
};
pub use index::{RecordId, RecordIndex, SlotIndex};
pub use lane::{Compaction, Lane, LaneConfig, Leftovers, ReadLimits, lane_of};
pub use migration::memory_budget::MemoryBudget;
pub use migration::pending::Backlog;
pub use output::Output;
pub use partition::snapshot::{Altered, Snapshot, SnapshotHeader};
pub use partition::vacancy::{PARTITION_BYTES, Vacancy};
pub use sampler::SAMPLE_PERIOD;
pub use summing::Summing;
pub use transaction::outbox::{Submission, VoteCharge};

/// Seeded the same in every process, so that a simulated run replays exactly.
type Hasher = foldhash::fast::FixedState;
