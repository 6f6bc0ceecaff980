//! Reading fairly: one read a socket a round, links first, and only so much in all.

use std::collections::VecDeque;

use gridlog_flow::FairQueue;
use gridlog_protocol::wire::trust::Trust;
use gridlog_protocol::{Cost, price};

use super::connection::{Key, Party};
use super::hangup::Hangup;
use super::links::Link;
use super::strangers::Source;
use super::{Endpoint, Handler};
use crate::frame::FULL_BYTES;
use crate::handshake::{Class, Rejection};

const LARGEST_READ_BYTES: usize = 256 << 10;

/// One kind of party's share of a round. Clients have theirs in [`serving`](super::serving).
struct Share {
    sockets: usize,
    bytes_each: usize,
    bytes: usize,
}

const URGENT_LINKS: usize = 0;
const BULKY_LINKS: usize = 1;
const STRANGERS: usize = 2;

const SHARES: [Share; 3] = [
    Share { sockets: 1024, bytes_each: 64 << 10, bytes: 1 << 20 },
    Share { sockets: 1024, bytes_each: LARGEST_READ_BYTES, bytes: 2 << 20 },
    Share { sockets: 8, bytes_each: 16 << 10, bytes: 128 << 10 },
];

/// The links and pending handshakes that have bytes to read. A key whose connection has gone is
/// passed over.
#[derive(Default)]
pub struct Readable {
    links: [VecDeque<Key>; 2],
    strangers: FairQueue<Source, Key>,
}

impl Readable {
    pub fn is_empty(&self) -> bool {
        self.links.iter().all(VecDeque::is_empty) && self.strangers.is_empty()
    }

    fn len(&self, share: usize) -> usize {
        if share == STRANGERS { self.strangers.len() } else { self.links[share].len() }
    }

    fn pop(&mut self, share: usize) -> Option<Key> {
        if share != STRANGERS {
            return self.links[share].pop_front();
        }
        let (source, key) = self.strangers.pop(|_| true)?;
        self.strangers.charge(source, price::HANDSHAKE_STEP);
        Some(key)
    }
}

/// Shared by all connections, so that an idle one holds no buffer.
#[derive(Default)]
pub struct Buffers {
    pub wire: Vec<u8>,
    pub plain: Vec<u8>,
}

impl Endpoint {
    /// Queues a connection whose socket has bytes to read.
    pub(super) fn mark_readable(&mut self, key: Key) {
        let share = match self.connections[key].party {
            Party::Node(id) | Party::Callee(id) if id.class == Class::Urgent => URGENT_LINKS,
            Party::Node(_) | Party::Callee(_) => BULKY_LINKS,
            Party::Stranger => {
                let source = self.strangers.get(&(self.connections[key].since, key));
                return self.readable.strangers.push(source.copied().flatten(), key);
            }
            Party::Client(_) => return self.schedule(key),
        };
        self.readable.links[share].push_back(key);
    }

    pub(super) fn read_round(&mut self, handler: &mut impl Handler) {
        let mut buffers = std::mem::take(&mut self.buffers);
        buffers.wire.resize(LARGEST_READ_BYTES, 0);
        let bytes_before = self.traffic.bytes_in;
        self.read_share(URGENT_LINKS, usize::MAX, &mut buffers, handler);
        self.read_share(BULKY_LINKS, usize::MAX, &mut buffers, handler);
        let for_links = price::WIRE_BYTE * (self.traffic.bytes_in - bytes_before) as usize;
        let for_clients = self.serve_clients(&mut buffers, handler);
        let handshakes = self.handshakes_beside(for_links + for_clients);
        self.read_share(STRANGERS, handshakes, &mut buffers, handler);
        self.buffers = buffers;
    }

    /// Nobody can be charged for a TLS handshake, since it is what tells who is calling. So
    /// handshakes get about as much of a round as all other `work`, and at least one step.
    fn handshakes_beside(&self, work: Cost) -> usize {
        match self.tls {
            Some(_) => (work / price::HANDSHAKE_STEP).max(1),
            None => usize::MAX,
        }
    }

    fn read_share(
        &mut self,
        index: usize,
        most_sockets: usize,
        buffers: &mut Buffers,
        handler: &mut impl Handler,
    ) {
        let share = &SHARES[index];
        let enough = self.traffic.bytes_in + share.bytes as u64;
        for _ in 0..share.sockets.min(most_sockets).min(self.readable.len(index)) {
            if self.traffic.bytes_in >= enough {
                break;
            }
            let Some(key) = self.readable.pop(index) else { break };
            let wire = &mut buffers.wire[..share.bytes_each];
            if let Err(why) = self.read(key, wire, &mut buffers.plain, handler) {
                self.close(key, why);
            }
        }
    }

    fn read(
        &mut self,
        key: Key,
        wire: &mut [u8],
        plain: &mut Vec<u8>,
        handler: &mut impl Handler,
    ) -> Result<(), Hangup> {
        // The key may have been reused for a client, which is read only in its tenant's turn.
        let is_due = |party| !matches!(party, Party::Client(_));
        if !self.connections.get(key).is_some_and(|it| it.readable && is_due(it.party)) {
            return Ok(());
        }
        let count = self.read_socket(key, wire)?;
        if count == 0 {
            return Ok(());
        }
        let bytes = self.peel(key, &wire[..count], plain)?;
        self.deliver_notices(handler);
        let held_before = self.connections[key].frames.held_bytes();
        self.deliver(key, bytes, handler)?;
        let connection = &mut self.connections[key];
        if let Party::Node(id) = connection.party {
            let trust = handler.trust_in(id.node, connection.name.as_deref());
            connection.is_sidecar = trust == Trust::Sidecar;
            // Nobody is banned: a member that this node has yet to hear of calls again.
            if trust.is_outsider() && !connection.charge_outsider(count, self.now) {
                return Err(Hangup::NotAMember);
            }
        }
        if connection.is_sidecar && connection.frames.held_bytes() > held_before.max(FULL_BYTES) {
            self.bound_sidecars_frames(key)?;
        }
        if self.connections[key].has_requests() {
            self.mark_readable(key);
        }
        Ok(())
    }

    /// Closes sidecars' links until their unfinished frames fit, now that the one at `grown` has grown.
    /// Of equal frames that one goes, since it has got least far. Its sidecar calls and sends it again.
    fn bound_sidecars_frames(&mut self, grown: Key) -> Result<(), Hangup> {
        loop {
            let keys = self.links.values().flat_map(Link::keys);
            let held = keys
                .filter(|&key| self.connections[key].is_sidecar)
                .map(|key| (self.connections[key].frames.held_bytes(), key == grown, key));
            if held.clone().map(|(bytes, ..)| bytes).sum::<usize>()
                <= self.limits.sidecar_frames_bytes
            {
                return Ok(());
            }
            match held.max().expect("some link holds those bytes") {
                (_, true, _) => return Err(Hangup::LargestFrame),
                (_, false, largest) => self.close(largest, Hangup::LargestFrame),
            }
        }
    }

    /// Reads once, and notes whether the socket may have more.
    pub(super) fn read_socket(&mut self, key: Key, wire: &mut [u8]) -> Result<usize, Hangup> {
        let connection = &mut self.connections[key];
        let count = connection.stream.read(wire)?;
        self.traffic.reads += 1;
        self.traffic.bytes_in += count as u64;
        // A short read has emptied the socket, and the next bytes will raise a new event. That
        // saves the read which would only say so.
        connection.readable = count == wire.len() || (count > 0 && connection.ending);
        if let Some(local) = &mut connection.stream.local {
            local.socket_has_news = connection.readable;
        }
        Ok(count)
    }

    pub(super) fn decrypt<'a>(
        &mut self,
        key: Key,
        wire: &'a [u8],
        plain: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], Hangup> {
        let stream = &mut self.connections[key].stream;
        let bytes = stream.decrypt(wire, plain)?;
        if stream.wants_write() {
            self.mark_dirty(key);
        }
        Ok(bytes)
    }

    /// Takes off TLS and the handshake, and leaves frames.
    fn peel<'a>(
        &mut self,
        key: Key,
        wire: &'a [u8],
        plain: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], Hangup> {
        let party = self.connections[key].party;
        if party == Party::Stranger {
            self.expect_tls(key, wire)?;
        }
        let bytes = self.decrypt(key, wire, plain)?;
        match party {
            Party::Stranger => self.read_greeting(key, bytes),
            Party::Callee(id) => self.read_reply(key, id, bytes),
            Party::Node(_) | Party::Client(_) => Ok(bytes),
        }
    }

    fn deliver(
        &mut self,
        key: Key,
        bytes: &[u8],
        handler: &mut impl Handler,
    ) -> Result<(), Hangup> {
        let connection = &mut self.connections[key];
        match connection.party {
            Party::Stranger | Party::Callee(_) => Ok(()),
            // Requests that came with the greeting wait for their tenant's turn like any others.
            Party::Client(_) => {
                connection.frames.feed_owned(bytes, |payload| {
                    let left_bytes = payload.len();
                    connection.client.unserved.push(payload, left_bytes);
                    Ok::<_, Hangup>(())
                })?;
                self.count_bytes(key);
                Ok(())
            }
            Party::Node(id) => connection.frames.feed(bytes, |mut frame| {
                let frame_bytes = frame.len();
                while !frame.is_empty() {
                    // Any message may change the membership, and the address book learns that later.
                    let trust = handler.trust_in(id.node, connection.name.as_deref());
                    if trust == Trust::Impostor {
                        return Err(Hangup::Refused(Rejection::WrongCertificate));
                    }
                    // No node adds a message to a full frame. A frame is served in one go, and a
                    // million messages in it would take the node's memory and its time.
                    if trust == Trust::Sidecar && frame_bytes - frame.len() >= FULL_BYTES {
                        handler.on_message_denied();
                        break;
                    }
                    match trust.take(&mut frame)? {
                        Some(envelope) => handler.on_message(id.node, envelope),
                        None => handler.on_message_denied(),
                    }
                    self.traffic.messages_in += 1;
                }
                Ok(())
            }),
        }
    }
}
