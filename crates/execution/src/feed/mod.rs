//! What the change feed is served from.
//!
//! The log says which partitions are watched, so all replicas record the same changes. Each
//! partition keeps its own, so they go wherever its [`Snapshot`](crate::Snapshot) goes. How much is still
//! kept may differ between replicas, which is why none of this is in a digest.

mod changes;
mod serve;
mod watches;

use crate::budget::Cost;
pub(crate) use changes::Changes;
pub(crate) use watches::Watches;

/// How much memory a replica gives to recorded changes, unless it is told otherwise.
pub const DEFAULT_FEED_BYTES: u64 = 256 << 20;
/// The work after which a page of changes ends, so that no watcher holds up a lane for long.
pub const DEFAULT_FEED_PAGE_COST: Cost = 200_000;
