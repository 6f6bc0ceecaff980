//! One socket, and who is at the other end of it.

use std::io;
use std::time::Instant;

use gridlog_protocol::codec::Malformed;
use gridlog_protocol::frontend::MAX_REQUEST_FRAME_BYTES;
use gridlog_protocol::{ConnId, NodeId};

use super::outbox::Outbox;
use super::stream::Stream;
use crate::frame::{Deframer, FrameError};
use crate::handshake::{Class, MAX_NODE_FRAME_BYTES, Rejection, WireError};

/// A connection's place in the endpoint's table, and its token in the poller. It is reused.
pub type Key = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LinkId {
    pub node: NodeId,
    pub class: Class,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// It has called us, and has not yet said who it is.
    Stranger,
    /// We have called it, and it has not yet replied.
    Callee(LinkId),
    Node(LinkId),
    Client(ConnId),
}

/// Why a connection ends.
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
    #[error("it took too long to connect")]
    Slow,
    #[error("a newer connection has taken its place")]
    Replaced,
    #[error("it held too much memory; a client must read its answers")]
    Hoarding,
    #[error("its file descriptor is needed for a link between nodes")]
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

pub struct Connection {
    pub stream: Stream,
    pub party: Party,
    /// When it became that party.
    pub since: Instant,
    pub outbox: Outbox,
    pub frames: Deframer,
    /// The part of a greeting or a reply that has arrived.
    pub opening: Vec<u8>,
    /// Its share of what all clients hold, as last counted.
    pub counted_bytes: usize,
    /// Whether any byte has been written, which shows that the call was picked up.
    pub picked_up: bool,
    /// It is in a queue to be read.
    pub readable: bool,
    /// The other side has closed, so a short read is no proof that there is no more to learn.
    pub ending: bool,
    /// It is in the queue to be written.
    pub dirty: bool,
    /// The socket is full, until the poller says otherwise.
    pub blocked: bool,
}

impl Connection {
    pub fn new(stream: Stream, party: Party, now: Instant) -> Connection {
        Connection {
            stream,
            party,
            since: now,
            outbox: Outbox::default(),
            frames: Deframer::new(0),
            opening: Vec::new(),
            counted_bytes: 0,
            picked_up: false,
            readable: false,
            ending: false,
            dirty: false,
            blocked: false,
        }
    }

    /// Ends the handshake. Only now can the other side make us hold a frame.
    pub fn establish(&mut self, party: Party, now: Instant) {
        let is_client = matches!(party, Party::Client(_));
        let limit = if is_client { MAX_REQUEST_FRAME_BYTES } else { MAX_NODE_FRAME_BYTES };
        (self.party, self.since, self.frames) = (party, now, Deframer::new(limit));
    }

    /// Adds `bytes` to the opening. Once `take` finds it whole, returns it and the bytes after it.
    pub fn read_opening<'a, T>(
        &mut self,
        bytes: &'a [u8],
        take: fn(&mut &[u8]) -> Result<Option<T>, WireError>,
    ) -> Result<Option<(T, &'a [u8])>, WireError> {
        self.opening.extend_from_slice(bytes);
        let mut rest = &self.opening[..];
        let Some(opening) = take(&mut rest)? else { return Ok(None) };
        let after = &bytes[bytes.len() - rest.len()..];
        self.opening = Vec::new();
        Ok(Some((opening, after)))
    }

    pub fn has_output(&self) -> bool {
        !self.outbox.is_empty() || self.stream.wants_write()
    }
}
