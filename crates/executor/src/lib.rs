//! Does the [`Job`](gridlog_protocol::replica::Job)s of the replica role.
//!
//! ```text
//!  rounds ─▶ lanes ──applied slots──▶ scribe ─▶ journal ─▶ a peer's questions
//!              │
//!              └──clones──▶ keeper ─▶ images, base         and loads, and a peer's files
//! ```
//!
//! Each of the three is plain synchronous code that advances one step per call. [`Threaded`] gives
//! them threads, for a node; [`Inline`] leaves the calls to a simulator.

// The unit tests share a file with the integration tests, which know the crate by its name.
#[cfg(test)]
extern crate self as gridlog_executor;

mod balance;
mod compaction;
mod copy_guard;
mod freight;
mod gauge;
mod inline;
mod keeper;
mod lanes;
mod load;
mod memory;
mod merge;
mod outgrown;
mod replay_check;
#[cfg(test)]
mod schedules;
mod scribe;
mod setup;
mod shared_reads;
mod sync;
mod threaded;
mod transplant;

pub use gridlog_execution::ReadLimits;
pub use inline::Inline;
pub use setup::{Setup, Tuning};
pub use threaded::Threaded;
pub use transplant::{Donor, Recipients};
