//! Why a connection ends.

use std::io;

use gridlog_protocol::codec::Malformed;

use crate::frame::FrameError;
use crate::handshake::{Rejection, WireError};

#[derive(Debug, thiserror::Error)]
pub enum Hangup {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("TLS failed: {0}")]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Wire(#[from] WireError),
    #[error("it was sent away: {0}")]
    Refused(Rejection),
    #[error("it is on another machine, and some process relays it to this sidecar's local socket")]
    Relayed,
    #[error("it is not in this node's membership, and sent more than is read from such a node")]
    NotAMember,
    #[error("it took too long to connect")]
    Slow,
    #[error("a newer connection has taken its place")]
    Replaced,
    #[error("it held too much memory; a client must read its answers")]
    Hoarding,
    #[error(
        "the unfinished frames of all sidecars held too much memory, and its own was the largest"
    )]
    LargestFrame,
    #[error("its file descriptor is needed for a link between nodes, or for another tenant")]
    Crowded,
}

impl Hangup {
    /// The other side went away, which is nobody's fault.
    pub fn is_departure(&self) -> bool {
        matches!(self, Hangup::Io(_))
    }
}

impl From<FrameError> for Hangup {
    fn from(error: FrameError) -> Hangup {
        Hangup::Wire(error.into())
    }
}

impl From<Malformed> for Hangup {
    fn from(error: Malformed) -> Hangup {
        Hangup::Wire(error.into())
    }
}
