//! The replica: everything that happens to a slot once it has been chosen.
//!
//! ```text
//!  slots, reads ─▶ Replica ──Job──▶ executor: lanes ─▶ journal writer ─▶ journal
//!  replies ◀────── (the role) ◀─Event──         └────▶ checkpointer ───▶ snapshots, manifest
//! ```
//!
//! [`Replica`] is a role like the protocol's others: it decides, and does no I/O. An executor holds
//! the state and the disk, does the role's [`Job`]s, and reports [`Event`]s. Each feature has one
//! module, which has both what the role decides and what the executor does for it:
//!
//! - `serving`: gives slots and reads to the lanes in rounds, and sends out the results.
//! - `lanes`: runs a round on each [`Lane`](gridlog_execution::Lane), and balances them.
//! - `checkpoint`: the journal, the snapshots, and loading them.
//! - `catch_up`: log catch-up and state transfer between the replicas of a shard.
//! - `migration`: partitions that move between shards.
//! - `runtime`: the executors, with threads and without.

// The unit tests share a file with the integration tests, which know the crate by its name.
#[cfg(test)]
extern crate self as gridlog_replica;

mod allocator;
mod catch_up;
mod checkpoint;
mod job;
mod lanes;
mod migration;
mod role;
mod runtime;
mod serving;
mod setup;
mod sync;

pub use catch_up::spool::SpoolJob;
pub use checkpoint::recipients::Recipients;
pub use checkpoint::transplant::SourceShard;
pub use gridlog_execution::ReadLimits;
pub use gridlog_storage::checkpoint::Verdict;
pub use job::{
    Archive, Damage, Event, Hold, Job, Loaded, Outcome, Readers, Round, Saved, Unstored,
};
pub use migration::{Chunk, PendingImports, Report, Task};
pub use role::{Host, Replica};
pub use runtime::{Inline, Threaded, Work};
pub use setup::{Setup, Tuning};
