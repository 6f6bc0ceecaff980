//! Connections between nodes, and from clients.
//!
//! A connection opens with a [`handshake`] and goes on in checksummed [`frame`]s. Those two
//! modules do no I/O, and the client library shares them.

pub mod frame;
pub mod handshake;
