//! Links to other nodes: dialled when there is something to send, and used in both directions.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use gridlog_protocol::message::Envelope;
use gridlog_protocol::{NodeId, codec};
use mio::net::TcpStream;
use socket2::SockRef;

use super::book::Lookup;
use super::connection::{Hangup, Key, LinkId, Party};
use super::outbox::Outbox;
use super::stream::Stream;
use super::{Endpoint, Notice};
use crate::handshake::{Class, Greeting, Rejection, Reply, Speaker, WireError};
use crate::tls::{Kind, Tls};

const FIRST_REDIAL: Duration = Duration::from_millis(2);

/// A link has two connections only when both nodes called at once.
#[derive(Default)]
pub struct Link {
    dialled: Option<Key>,
    accepted: Option<Key>,
    /// What was sent while there was no connection. It lasts for one attempt to make one.
    waiting: Outbox,
    failures: u32,
    not_before: Option<Instant>,
}

impl Endpoint {
    /// Queues a message until the next [`flush`](Self::flush). It is dropped if the link is full,
    /// or cannot be brought up.
    pub fn send(&mut self, to: NodeId, envelope: &Envelope) {
        let class = if envelope.message.is_bulky() { Class::Bulky } else { Class::Urgent };
        let id = LinkId { node: to, class };
        let link = self.links.entry(id).or_default();
        // Both ends settle on the call that the lower node made, so that replies carry the
        // acknowledgements.
        let answered = |&key: &Key| self.connections[key].party == Party::Node(id);
        let preferred = link.dialled.filter(|key| self.me.node < to && answered(key));
        let key = preferred.or(link.accepted).or(link.dialled);
        let outbox = match key {
            Some(key) => &mut self.connections[key].outbox,
            None => &mut link.waiting,
        };
        if outbox.len() >= self.limits.queue_bytes(class) {
            self.traffic.messages_dropped += 1;
            return;
        }
        let is_first = outbox.is_empty();
        outbox.record(|bytes| codec::append(envelope, bytes));
        self.traffic.messages_out += 1;
        match key {
            Some(key) => self.mark_dirty(key),
            None if is_first => {
                self.unsettled.insert(id);
                self.sweep_by(self.now);
            }
            None => {}
        }
    }

    /// Dials the links that are wanted, and gives up on calls that have taken too long.
    pub(super) fn sweep_links(&mut self) {
        for id in std::mem::take(&mut self.unsettled) {
            if let Some(again) = self.settle(id) {
                self.unsettled.insert(id);
                self.sweep_by(again);
            }
        }
    }

    /// Returns when the link next needs attention.
    fn settle(&mut self, id: LinkId) -> Option<Instant> {
        let link = self.links.get(&id)?;
        if let Some(key) = link.dialled {
            return self.watch_call(key);
        }
        if link.waiting.is_empty() {
            return None;
        }
        if let Some(later) = link.not_before.filter(|&then| then > self.now) {
            return Some(later);
        }
        let dialled = match self.book.look_up(id.node, link.failures, self.now) {
            Lookup::Pending => return Some(self.now + self.limits.handshake),
            Lookup::Nowhere => Err(io::Error::other("its address is not known")),
            Lookup::At(address) => self.dial(id, address),
        };
        match dialled {
            Ok(key) => self.watch_call(key),
            Err(error) => {
                self.link_failed(id, &error.into());
                None
            }
        }
    }

    fn watch_call(&mut self, key: Key) -> Option<Instant> {
        let call = &self.connections[key];
        let Party::Callee(_) = call.party else { return None };
        let allowed = if call.picked_up { self.limits.handshake } else { self.limits.connect };
        let deadline = call.since + allowed;
        if deadline <= self.now {
            self.close(key, Hangup::Slow);
            return None;
        }
        Some(deadline)
    }

    fn dial(&mut self, id: LinkId, address: SocketAddr) -> io::Result<Key> {
        self.make_room_for_link();
        let mut stream = Stream::new(TcpStream::connect(address)?);
        tune(&stream.socket, self.limits.stall)?;
        if let Some(tls) = &self.tls {
            let session = rustls::ClientConnection::new(tls.client_config(), Tls::server_name());
            stream.start_tls(session.map_err(io::Error::other)?);
        }
        let key = self.adopt(stream, Party::Callee(id))?;
        let speaker = Speaker::Node { id: self.me.node, class: id.class };
        let greeting = Greeting { cluster: Some(self.me.cluster), speaker, callee: Some(id.node) };
        greeting.append(self.connections[key].outbox.raw());
        self.links.entry(id).or_default().dialled = Some(key);
        self.send_waiting(id, key);
        Ok(key)
    }

    /// Reads the reply to our call, and returns the bytes that follow it.
    pub(super) fn read_reply<'a>(
        &mut self,
        key: Key,
        id: LinkId,
        bytes: &'a [u8],
    ) -> Result<&'a [u8], Hangup> {
        let Some((Reply(outcome), rest)) =
            self.connections[key].read_opening(bytes, Reply::take)?
        else {
            return Ok(&[]);
        };
        outcome.map_err(WireError::from)?;
        self.check_certificate(key, id.node).map_err(WireError::from)?;
        self.connections[key].establish(Party::Node(id), self.now);
        self.link_up(id);
        Ok(rest)
    }

    /// Takes a call from another node, even one that has joined since our membership was chosen.
    pub(super) fn accept_link(&mut self, key: Key, id: LinkId) -> Result<(), Hangup> {
        self.check_certificate(key, id.node).map_err(Hangup::Refused)?;
        tune(&self.connections[key].stream.socket, self.limits.stall)?;
        self.make_room_for_link();
        self.welcome(key, Party::Node(id));

        // A node calls only when it has no connection. So whatever we hold is dead, unless it is a
        // call of ours that crossed with this one.
        let link = self.links.entry(id).or_default();
        let stale = |&key: &Key| {
            let ours = &self.connections[key];
            ours.party == Party::Node(id) && ours.since + self.limits.connect < self.now
        };
        for dead in [link.accepted.replace(key), link.dialled.filter(stale)].into_iter().flatten() {
            self.close(dead, Hangup::Replaced);
        }
        self.send_waiting(id, key);
        self.link_up(id);
        Ok(())
    }

    fn check_certificate(&self, key: Key, node: NodeId) -> Result<(), Rejection> {
        let fits = self.tls.is_none()
            || self.connections[key].stream.holder().is_some_and(|holder| {
                holder.kind == Kind::Node && self.book.name(node).is_none_or(|n| n == holder.name)
            });
        if fits { Ok(()) } else { Err(Rejection::WrongCertificate) }
    }

    fn send_waiting(&mut self, id: LinkId, key: Key) {
        let mut waiting = std::mem::take(&mut self.links.entry(id).or_default().waiting);
        self.connections[key].outbox.raw().extend_from_slice(waiting.unwritten());
        self.mark_dirty(key);
    }

    fn link_up(&mut self, id: LinkId) {
        let link = self.links.entry(id).or_default();
        (link.failures, link.not_before) = (0, None);
        tracing::debug!(peer = self.book.name(id.node), class = ?id.class, "link up");
    }

    pub(super) fn link_closed(&mut self, id: LinkId, key: Key, why: &Hangup) {
        let link = self.links.entry(id).or_default();
        link.dialled.take_if(|held| *held == key);
        link.accepted.take_if(|held| *held == key);
        if link.dialled.is_none() && link.accepted.is_none() {
            self.link_failed(id, why);
        }
    }

    fn link_failed(&mut self, id: LinkId, why: &Hangup) {
        self.traffic.link_failures += 1;
        self.notices.push(Notice::LinkDown(id.node));
        let Some(peer) = self.book.name(id.node) else {
            self.links.remove(&id);
            return;
        };
        let link = self.links.entry(id).or_default();
        // Ever more rarely, since a dead peer is called many times a second.
        let worth_saying = link.failures == 0 || link.failures.is_power_of_two();
        match why {
            Hangup::Io(_) | Hangup::Slow if link.failures < 64 => {
                tracing::debug!(peer, class = ?id.class, %why, "link down");
            }
            _ if worth_saying => {
                tracing::warn!(peer, class = ?id.class, %why, "cannot reach a node")
            }
            _ => {}
        }
        let pause = FIRST_REDIAL * 2u32.pow(link.failures.min(16));
        link.not_before = Some(self.now + pause.min(self.limits.redial));
        link.failures = link.failures.wrapping_add(1);
        link.waiting = Outbox::default();
    }
}

fn tune(socket: &TcpStream, stall: Duration) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    // Under so short a timeout, one lost probe would end a healthy idle link.
    socket.set_keepalive(false)?;
    socket.set_tcp_user_timeout(Some(stall))
}
