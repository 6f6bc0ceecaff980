//! Reading fairly: one read a socket a round, links first, and only so much in all.

use std::collections::VecDeque;

use gridlog_protocol::codec;

use super::connection::{Hangup, Key, Party};
use super::{Endpoint, Handler};
use crate::handshake::Class;

const LARGEST_READ_BYTES: usize = 256 << 10;

/// One kind of party's share of a round.
struct Share {
    sockets: usize,
    bytes_each: usize,
    bytes: usize,
}

/// In the order served: urgent links, bulky links, clients, strangers. A stranger may cost a TLS
/// signature, so few are served at a time.
const SHARES: [Share; 4] = [
    Share { sockets: 1024, bytes_each: 64 << 10, bytes: 1 << 20 },
    Share { sockets: 1024, bytes_each: LARGEST_READ_BYTES, bytes: 2 << 20 },
    Share { sockets: 256, bytes_each: 64 << 10, bytes: 512 << 10 },
    Share { sockets: 8, bytes_each: 16 << 10, bytes: 128 << 10 },
];

/// The sockets that have bytes to read. A key whose connection has gone is passed over.
#[derive(Default)]
pub struct Readable([VecDeque<Key>; SHARES.len()]);

impl Readable {
    pub fn push(&mut self, key: Key, party: Party) {
        let share = match party {
            Party::Node(id) | Party::Callee(id) if id.class == Class::Urgent => 0,
            Party::Node(_) | Party::Callee(_) => 1,
            Party::Client(_) => 2,
            Party::Stranger => 3,
        };
        self.0[share].push_back(key);
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }
}

/// Shared by all connections, so that an idle one holds no buffer.
#[derive(Default)]
pub struct Buffers {
    wire: Vec<u8>,
    plain: Vec<u8>,
}

impl Endpoint {
    pub(super) fn read_round(&mut self, handler: &mut impl Handler) {
        let mut buffers = std::mem::take(&mut self.buffers);
        buffers.wire.resize(LARGEST_READ_BYTES, 0);
        for (index, share) in SHARES.iter().enumerate() {
            let enough = self.traffic.bytes_in + share.bytes as u64;
            for _ in 0..share.sockets.min(self.readable.0[index].len()) {
                if self.traffic.bytes_in >= enough {
                    break;
                }
                let Some(key) = self.readable.0[index].pop_front() else { break };
                let wire = &mut buffers.wire[..share.bytes_each];
                if let Err(why) = self.read(key, wire, &mut buffers.plain, handler) {
                    self.close(key, why);
                }
            }
        }
        self.buffers = buffers;
    }

    fn read(
        &mut self,
        key: Key,
        wire: &mut [u8],
        plain: &mut Vec<u8>,
        handler: &mut impl Handler,
    ) -> Result<(), Hangup> {
        let Some(connection) = self.connections.get_mut(key).filter(|c| c.readable) else {
            return Ok(());
        };
        let count = connection.stream.read(wire)?;
        self.traffic.reads += 1;
        self.traffic.bytes_in += count as u64;
        // A short read has emptied the socket, and the next bytes will raise a new event. That
        // saves the read which would only say so.
        connection.readable = count == wire.len() || (count > 0 && connection.ending);
        if count == 0 {
            return Ok(());
        }
        let bytes = self.unwrap(key, &wire[..count], plain)?;
        self.deliver_notices(handler);
        self.deliver(key, bytes, handler)?;
        self.count_bytes(key);
        let connection = &self.connections[key];
        if connection.readable {
            self.readable.push(key, connection.party);
        }
        Ok(())
    }

    /// Takes off TLS and the handshake, and leaves frames.
    fn unwrap<'a>(
        &mut self,
        key: Key,
        wire: &'a [u8],
        plain: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], Hangup> {
        let party = self.connections[key].party;
        if party == Party::Stranger {
            self.expect_tls(key, wire)?;
        }
        let stream = &mut self.connections[key].stream;
        let bytes = stream.decrypt(wire, plain)?;
        if stream.wants_write() {
            self.mark_dirty(key);
        }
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
            Party::Client(conn) => {
                connection.frames.feed(bytes, |frame| Ok(handler.on_client_frame(conn, frame)?))
            }
            Party::Node(id) => connection.frames.feed(bytes, |frame| {
                for envelope in codec::decode_each(frame) {
                    handler.on_message(id.node, envelope?);
                    self.traffic.messages_in += 1;
                }
                Ok(())
            }),
        }
    }
}
