//! A file namespace with leases and quotas. It knows nothing of Paxos.

pub mod api;
mod batch;

pub use batch::{ImportBatch, ImportItem, NewEntry};
