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

pub mod admin;
mod client;
mod cluster;
pub mod core;
mod namespace;
mod namespace_pipeline;
mod pipeline;
mod reader;
mod revocable;
pub mod routing;
mod sidecar;
mod stream;
mod watch;

pub use gridlog_metadata::api;
pub use gridlog_protocol::Position;
pub use gridlog_transport::tls;

pub use self::client::Client;
pub use self::cluster::Cluster;
pub use self::core::{Call, Failure, Full, Identity, OpenedSession, Options, Token, decode_parts};
pub use self::namespace::{Error, Namespace};
pub use self::namespace_pipeline::NamespacePipeline;
pub use self::pipeline::Pipeline;
pub use self::reader::Reader;
pub use self::revocable::Revocable;
pub use self::watch::{Change, Event, Feed, Watch, WatchError};
