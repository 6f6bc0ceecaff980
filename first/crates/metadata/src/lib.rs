//! A file namespace with leases and quotas. It knows nothing of Paxos.
//!
//! [`api`] is what clients see, and [`Namespace`] is the state machine. Below it, `namespace` has
//! the rules, `store` keeps the books, and `tree` holds one directory's entries.

mod access;
pub mod api;
mod batch;
mod namespace;
mod path;
mod store;
mod tree;

pub use access::stays_within;
pub use batch::{ImportBatch, ImportItem, NewEntry};
pub use namespace::Namespace;
pub use path::Path;
