//! The library that frontends link.
//!
//! ```no_run
//! use gridlog_client::{Cluster, Namespace};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let files = Namespace::from(Cluster::load("cluster.toml")?.client());
//! files.mkdir("/acme").await?;
//! files.create("/acme/report", 4096).await?;
//! assert_eq!(files.stat("/acme/report").await?.size, 4096);
//! # Ok(()) }
//! ```
//!
//! Each layer is built on the next:
//!
//! - [`Namespace`] speaks the metadata service's types, and can [`watch`](Namespace::watch) them.
//! - [`NamespacePipeline`] sends the same operations from one task, at the highest rate.
//! - [`routing`] finds the partitions that own an operation's paths, for both of those.
//! - [`Client`] sends bytes to any state machine, and is shared between tasks.
//! - [`Pipeline`] belongs to one task, and costs no channel, lock or allocation for a request.
//! - [`core::Session`] makes every decision, and has no sockets or clock.
//!
//! [`api`] has the service's operations, answers and errors. [`admin`] is for operators' tools.

mod explain;
mod namespace;
mod namespace_pipeline;
pub mod routing;
mod watch;

pub use gridlog_log_client::{
    Call, Client, Failure, Feed, Full, Identity, OpenedSession, Options, Pipeline, Position,
    Reader, Revocable, Token, WatchError, admin, core, decode_parts, tls,
};
pub use gridlog_metadata::api;

pub use self::namespace::{Error, Namespace, Terms, TxnError};
pub use self::namespace_pipeline::NamespacePipeline;
pub use self::watch::{Change, Event, SharedFeeds, Watch, Written};

/// Where a cluster is, and what has been learned about it and about its volumes' partitions.
/// Make one for a process, and clone it.
pub type Cluster = gridlog_log_client::ClusterWith<routing::RouteCache>;
