//! A file namespace with leases and quotas. It knows nothing of Paxos.
//!
//! [`api`] is what clients see, and [`Namespace`] is the state machine. Below it, `namespace` has
//! the rules, `layout` says which partition has which part of a split directory, `store` has this
//! partition's directories, and `tree` holds one directory's entries.

mod access;
pub mod api;
mod batch;
mod change;
mod hidden;
mod labels;
mod layout;
mod lines;
mod namespace;
mod parity;
mod path;
mod search;
mod store;
mod tree;

pub use access::{is_renewal, permits, permits_in_format_5, stays_within};
pub use batch::{ImportBatch, ImportItem, NewEntry};
pub use change::{Aftermath, Change, Written, decode_change, paths_of_change, scope_of};
pub use namespace::{Namespace, check_exact_trash_flags, check_invariants};
pub use path::Path;
