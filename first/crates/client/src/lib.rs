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
//! - [`Namespace`] speaks the metadata service's types.
//! - [`Client`] sends bytes to any state machine, and is shared between tasks.
//! - [`Pipeline`] belongs to one task, and costs no channel, lock or allocation for a request.
//! - [`core::Session`] makes every decision, and has no sockets or clock.
//!
//! [`admin`] is for operators' tools.

pub mod admin;
mod client;
mod cluster;
pub mod core;
mod namespace;
mod pipeline;

pub use self::client::Client;
pub use self::cluster::Cluster;
pub use self::core::{Call, Failure, Full, Identity, Options, Token};
pub use self::namespace::{Error, Namespace};
pub use self::pipeline::Pipeline;
