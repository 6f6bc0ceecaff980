//! One socket, and who is at the other end of it.

use std::time::Instant;

use gridlog_flow::{Bucket, Time};
use gridlog_protocol::wire::frontend::MAX_REQUEST_FRAME_BYTES;
use gridlog_protocol::{ConnId, NodeId, Principal};

use super::corking::Cork;
use super::outbox::Outbox;
use super::stream::{LINK_TLS_BUFFER_BYTES, Stream};
use super::unserved::Unserved;
use crate::frame::Deframer;
use crate::handshake::{Class, MAX_NODE_FRAME_BYTES, WireError};

/// A link whose ID is no member's may send this much in a second, and in one frame. It has no
/// tenant, so no turns pace it, and all that is read from it is its epoch.
const OUTSIDER_BYTES: usize = 64 << 10;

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

pub struct Connection {
    pub stream: Stream,
    pub party: Party,
    /// When it became that party.
    pub since: Instant,
    /// For a link over TLS, the name in the other side's certificate. While the party is a callee, it
    /// is the name that the certificate must have.
    pub name: Option<Box<str>>,
    /// What a link may still send while its ID is no member's.
    outsiders_credit: Bucket,
    pub outbox: Outbox,
    pub frames: Deframer,
    /// Whether it was a member sidecar's link when it was last read.
    pub is_sidecar: bool,
    /// Unused unless the party is a client.
    pub client: Client,
    /// The part of a greeting or a reply that has arrived.
    pub opening: Vec<u8>,
    /// Whether any byte has been written, which shows that the call was picked up.
    pub picked_up: bool,
    /// The socket may have bytes to read.
    pub readable: bool,
    /// The other side has closed, so a short read is no proof that there is no more to learn.
    pub ending: bool,
    /// It is in the queue to be written.
    pub dirty: bool,
    /// The socket is full, until the poller says otherwise.
    pub blocked: bool,
}

/// What is kept about a client's connection.
#[derive(Default)]
pub struct Client {
    /// Who is charged for it.
    pub tenant: Principal,
    pub state: ClientState,
    pub unserved: Unserved,
    /// Nothing that is in its socket came before this, and likewise for `unserved`.
    pub unread_since: Option<Instant>,
    pub unserved_since: Option<Instant>,

    /// Its part of what its tenant holds, as last counted.
    pub counted_bytes: usize,
    /// How many bytes of answers the last write left behind.
    pub overdue_bytes: usize,
    pub cork: Cork,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ClientState {
    /// It has no requests, or has too many answers unread.
    #[default]
    Idle,
    /// It is in its tenant's queue, or is being served.
    Queued,
}

impl Connection {
    pub fn new(stream: Stream, party: Party, now: Instant) -> Connection {
        Connection {
            stream,
            party,
            since: now,
            name: None,
            outsiders_credit: Bucket::full(OUTSIDER_BYTES as f64, OUTSIDER_BYTES as f64, Time(0)),
            outbox: Outbox::default(),
            client: Client::default(),
            frames: Deframer::new(0),
            opening: Vec::new(),
            is_sidecar: false,
            picked_up: false,
            readable: false,
            ending: false,
            dirty: false,
            blocked: false,
        }
    }

    /// Ends the handshake. Only now can the other side make us hold a frame.
    pub fn establish(&mut self, party: Party, now: Instant) {
        let frames = if matches!(party, Party::Client(_)) {
            self.stream.use_small_buffer();
            Deframer::new(MAX_REQUEST_FRAME_BYTES)
        } else {
            Deframer::checking_lengths(MAX_NODE_FRAME_BYTES)
        };
        (self.party, self.since, self.frames) = (party, now, frames);
    }

    /// Adds `bytes` to the opening. Once `take` finds it whole, returns it and the bytes after it.
    pub fn read_opening<'a, T>(
        &mut self,
        bytes: &'a [u8],
        take: impl FnOnce(&mut &[u8]) -> Result<Option<T>, WireError>,
    ) -> Result<Option<(T, &'a [u8])>, WireError> {
        self.opening.extend_from_slice(bytes);
        let mut rest = &self.opening[..];
        let Some(opening) = take(&mut rest)? else { return Ok(None) };
        let after = &bytes[bytes.len() - rest.len()..];
        self.opening = Vec::new();
        Ok(Some((opening, after)))
    }

    /// Charges a link whose ID is no member's for bytes that were read, and says whether it may go on.
    pub fn charge_outsider(&mut self, wire_bytes: usize, now: Instant) -> bool {
        let age = Time(0) + (now - self.since);
        self.outsiders_credit.spend(wire_bytes as f64, age);
        self.outsiders_credit.has_credit(age) && self.frames.held_bytes() <= OUTSIDER_BYTES
    }

    /// The memory of its buffers, which is zero while it is idle.
    pub fn held_bytes(&self) -> usize {
        let requests = self.frames.held_bytes() + self.client.unserved.held_bytes();
        requests + self.outbox.held_bytes() + self.stream.held_bytes()
    }

    /// The most that TLS may be keeping for a link because its socket is full. That has left the outbox.
    pub fn stalled_tls_bytes(&self) -> usize {
        if self.blocked && self.stream.wants_write() { LINK_TLS_BUFFER_BYTES } else { 0 }
    }

    /// Whether anything waits to be served, in its socket or in its buffer.
    pub fn has_requests(&self) -> bool {
        self.readable || !self.client.unserved.is_empty()
    }

    pub fn has_output(&self) -> bool {
        !self.outbox.is_empty() || self.stream.wants_write()
    }
}
