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

mod compaction;
mod inline;
mod keeper;
mod lanes;
mod load;
mod scribe;
mod setup;
mod threaded;

pub use inline::Inline;
pub use setup::{Setup, Tuning};
pub use threaded::Threaded;
