//! A key-value store on the log, and the example to copy when writing a state machine.
//!
//! [`Op`] and [`Answer`] are what a client needs. [`Store`] is what a replica runs.

mod op;
mod store;
mod table;

pub use op::{Answer, MAX_ENTRY_BYTES, Op, PARTITIONS, partition_of};
pub use store::Store;
