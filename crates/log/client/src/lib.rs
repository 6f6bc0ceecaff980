//! The client of the log, for any state machine. Each layer is built on the next:
//!
//! - [`Client`] sends bytes to a state machine, and is shared between tasks.
//! - [`Pipeline`] belongs to one task, and costs no channel, lock or allocation for a request.
//! - [`core::Session`] makes every decision, and has no sockets or clock.
//!
//! [`Feed`] reads the change feed, and [`admin`] is for operators' tools.

pub mod admin;
mod client;
mod cluster;
pub mod core;
mod feed;
mod news;
mod pipeline;
mod read_ahead;
mod reader;
mod revocable;
mod sidecar;
mod stream;

pub use gridlog_protocol::Position;
pub use gridlog_transport::tls;

pub use self::client::Client;
pub use self::cluster::{Cluster, ClusterWith, Routes};
pub use self::core::{Call, Failure, Full, Identity, OpenedSession, Options, Token, decode_parts};
pub use self::feed::{Feed, WatchError};
pub use self::pipeline::{CLOSE_TIMEOUT, Pipeline, instant_of, now};
pub use self::reader::Reader;
pub use self::revocable::Revocable;
