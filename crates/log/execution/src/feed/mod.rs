//! The replica's side of the change feed, from which clients read recent changes in log order.
//!
//! [`watches`] says which [topics](gridlog_machine::feed) are watched. It is driven by the log, so all
//! replicas [`record`] the same changes. Each partition keeps its own [`changes`] by [`topics`], so they
//! travel with its [`Snapshot`](crate::Snapshot). [`serve`] merges them into pages for watchers, and
//! [`trim`] drops the oldest when memory is short, as [`loading`] does while a replica starts.
//!
//! Replicas may differ in how much they still keep, so recorded changes are not in the state hash.

mod changes;
mod loading;
mod record;
mod serve;
mod topics;
mod trim;
mod watches;

use crate::budget::Cost;
pub(crate) use changes::Changes;
pub use loading::LoadingFeed;
pub(crate) use topics::{ChangesByTopic, Key};
pub(crate) use trim::FeedLimit;
pub(crate) use watches::Watches;

/// How much memory a replica gives to recorded changes, unless it is told otherwise.
pub const DEFAULT_FEED_BYTES: u64 = 256 << 20;
/// The work after which a page of changes ends, so that no watcher holds up a lane for long.
pub const DEFAULT_FEED_PAGE_COST: Cost = 200_000;
