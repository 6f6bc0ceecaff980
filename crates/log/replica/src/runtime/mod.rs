//! The two executors, which do the replica's [`Job`](crate::Job)s.
//!
//! The lanes, the journal writer and the checkpointer are plain synchronous code that advances one
//! step per call. [`Threaded`] gives each a thread, for a node. [`Inline`] leaves the calls to a
//! simulator.

mod inline;
#[cfg(test)]
pub(crate) mod schedules;
mod threaded;

pub use self::inline::Inline;
pub use self::threaded::{Threaded, Work};
