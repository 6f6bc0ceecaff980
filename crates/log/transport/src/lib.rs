//! Connections between nodes, and from clients.
//!
//! A connection, inside [`tls`] if the cluster uses it, opens with a [`handshake`] and goes on in
//! checksummed [`frame`]s. Those three modules touch no socket, and the client library shares
//! them. An [`Endpoint`] is all of one node's sockets, driven by one thread. A sidecar's
//! clients reach it over a [`local`] socket, and a [`mailbox`] beside it.

mod endpoint;
pub mod frame;
pub mod handshake;
pub mod local;
pub mod mailbox;
pub mod names;
pub mod tls;

pub use endpoint::{Endpoint, Handler, Limits, Siblings, Traffic, Waker};
