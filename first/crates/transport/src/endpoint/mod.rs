//! All of one node's sockets, driven in rounds by one thread.

mod book;
mod clients;
mod connection;
mod limits;
mod links;
mod outbox;
mod poller;
mod reading;
mod resolver;
mod strangers;
mod stream;

use std::collections::BTreeSet;
use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use gridlog_protocol::codec::Malformed;
use gridlog_protocol::message::Envelope;
use gridlog_protocol::{ConnId, Membership, NodeId};
use mio::Token;
use mio::net::TcpListener;
use slab::Slab;

use self::book::AddressBook;
use self::connection::{Connection, Hangup, Key, LinkId, Party};
pub use self::limits::Limits;
use self::links::Link;
pub use self::poller::Waker;
use self::poller::{LISTENER, Poller};
use self::reading::{Buffers, Readable};
use self::resolver::Resolver;
use self::stream::Stream;
use crate::handshake::Identity;
use crate::tls::{Holder, Tls};

/// A busy link keeps a buffer of this size between rounds. A client keeps none.
const LINK_BUFFER_BYTES: usize = 256 << 10;
/// Callers cannot flood the log: one of their faults is reported in this time.
const COMPLAINT_GAP: Duration = Duration::from_secs(1);

/// Takes what an [`Endpoint`] has received.
pub trait Handler {
    fn on_message(&mut self, from: NodeId, envelope: Envelope);
    /// Only a hint: messages to `peer` may have been lost, and it may be down.
    fn on_link_down(&mut self, peer: NodeId);
    /// There is a `holder` exactly when the endpoint uses TLS.
    fn on_client_open(&mut self, conn: ConnId, holder: Option<Holder>);
    /// An error closes the connection.
    fn on_client_frame(&mut self, conn: ConnId, frame: &[u8]) -> Result<(), Malformed>;
    fn on_client_close(&mut self, conn: ConnId);
}

/// Counts since the endpoint was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Traffic {
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub reads: u64,
    pub writes: u64,
    pub messages_in: u64,
    pub messages_out: u64,
    /// Because their link was full.
    pub messages_dropped: u64,
    pub link_failures: u64,
    /// Callers turned away or cut off by this side.
    pub callers_dropped: u64,
}

/// News for the handler, kept until it is at hand.
enum Notice {
    LinkDown(NodeId),
    ClientOpened(ConnId, Option<Holder>),
    ClientClosed(ConnId),
}

/// One listening port for nodes and clients alike, and every connection to or from it.
///
/// A round is [`wait`](Self::wait), [`receive`](Self::receive), any number of
/// [`send`](Self::send) and [`answer`](Self::answer), and [`flush`](Self::flush). It costs at most
/// one read and, without TLS, one write for each socket. Only `wait` ever blocks.
pub struct Endpoint {
    me: Identity,
    limits: Limits,
    tls: Option<Tls>,
    poller: Poller,
    listener: TcpListener,
    book: AddressBook,
    /// When the round began.
    now: Instant,

    connections: Slab<Connection>,
    /// Oldest first.
    strangers: BTreeSet<(Instant, Key)>,
    clients: HashMap<ConnId, Key>,
    client_bytes: usize,
    links: HashMap<LinkId, Link>,
    /// Links that wait to be dialled, or for a reply.
    unsettled: HashSet<LinkId>,

    readable: Readable,
    dirty: Vec<Key>,
    notices: Vec<Notice>,
    /// Set while callers may be waiting in the listener's backlog.
    accept_at: Option<Instant>,
    sweep_at: Option<Instant>,
    complain_at: Instant,
    buffers: Buffers,
    traffic: Traffic,
}

impl Endpoint {
    pub fn bind(
        address: SocketAddr,
        me: Identity,
        limits: Limits,
        tls: Option<Tls>,
    ) -> io::Result<Endpoint> {
        let poller = Poller::new()?;
        let mut listener = strangers::listen(address)?;
        poller.register(&mut listener, LISTENER)?;
        let book = AddressBook::new(Resolver::start(poller.waker())?);
        let now = Instant::now();
        Ok(Endpoint {
            me,
            limits,
            tls,
            poller,
            listener,
            book,
            now,
            connections: Slab::new(),
            strangers: BTreeSet::new(),
            clients: HashMap::default(),
            client_bytes: 0,
            links: HashMap::default(),
            unsettled: HashSet::default(),
            readable: Readable::default(),
            dirty: Vec::new(),
            notices: Vec::new(),
            accept_at: None,
            sweep_at: None,
            complain_at: now,
            buffers: Buffers::default(),
            traffic: Traffic::default(),
        })
    }

    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    pub fn waker(&self) -> Waker {
        self.poller.waker()
    }

    pub fn traffic(&self) -> Traffic {
        self.traffic
    }

    pub fn client_count(&self) -> usize {
        self.clients.len()
    }

    /// Says where nodes are to be called. Open connections stay, so that a node which has been
    /// removed can still be told so.
    pub fn set_membership(&mut self, membership: &Membership) {
        self.book.update(membership);
    }

    /// Sleeps until there may be something to receive, a [`Waker`] is used, or `until` comes.
    pub fn wait(&mut self, until: Option<Instant>) -> io::Result<()> {
        let has_work =
            !(self.readable.is_empty() && self.notices.is_empty() && self.dirty.is_empty());
        let deadlines = [until, self.accept_at, self.sweep_at, has_work.then_some(self.now)];
        for event in self.poller.wait(deadlines.into_iter().flatten().min())? {
            if event.token() == LISTENER {
                self.accept_at.get_or_insert(self.now);
            }
            let Token(key) = event.token();
            let Some(connection) = self.connections.get_mut(key) else { continue };
            connection.ending |= event.is_read_closed() || event.is_error();
            if (event.is_readable() || connection.ending) && !connection.readable {
                connection.readable = true;
                self.readable.push(key, connection.party);
            }
            if event.is_writable() && connection.blocked {
                connection.blocked = false;
                if !std::mem::replace(&mut connection.dirty, true) {
                    self.dirty.push(key);
                }
            }
        }
        self.now = Instant::now();
        Ok(())
    }

    /// Hands over a bounded amount of what has arrived. If there is more, the next wait is short.
    pub fn receive(&mut self, handler: &mut impl Handler) {
        self.deliver_notices(handler);
        self.read_round(handler);
        self.accept_callers();
        if self.book.collect(self.now) {
            self.sweep_by(self.now);
        }
        self.deliver_notices(handler);
    }

    /// Writes what has been queued, as far as the sockets take it.
    pub fn flush(&mut self) {
        self.write_round();
        // After the writes, which may show that a call about to be given up has got through.
        if self.sweep_at.take_if(|due| *due <= self.now).is_some() {
            self.sweep_strangers();
            self.sweep_links();
            self.write_round();
        }
        self.cut_off_hoarders();
    }

    fn write_round(&mut self) {
        let mut dirty = std::mem::take(&mut self.dirty);
        for key in dirty.drain(..) {
            if let Err(error) = self.write(key) {
                self.close(key, error.into());
            }
        }
        self.dirty = dirty;
    }

    fn write(&mut self, key: Key) -> io::Result<()> {
        let Some(connection) = self.connections.get_mut(key) else { return Ok(()) };
        connection.dirty = false;
        if !connection.blocked && connection.has_output() {
            let before = self.traffic.bytes_out;
            connection.blocked =
                connection.stream.write(&mut connection.outbox, &mut self.traffic.bytes_out)?;
            connection.picked_up |= self.traffic.bytes_out > before;
            self.traffic.writes += 1;
            let is_link = matches!(connection.party, Party::Node(_));
            connection.outbox.release(if is_link { LINK_BUFFER_BYTES } else { 0 });
        }
        self.count_bytes(key);
        Ok(())
    }

    #[inline]
    fn mark_dirty(&mut self, key: Key) {
        if !std::mem::replace(&mut self.connections[key].dirty, true) {
            self.dirty.push(key);
        }
    }

    fn sweep_by(&mut self, deadline: Instant) {
        self.sweep_at = Some(self.sweep_at.map_or(deadline, |due| due.min(deadline)));
    }

    fn deliver_notices(&mut self, handler: &mut impl Handler) {
        for notice in self.notices.drain(..) {
            match notice {
                Notice::LinkDown(peer) => handler.on_link_down(peer),
                Notice::ClientOpened(conn, holder) => handler.on_client_open(conn, holder),
                Notice::ClientClosed(conn) => handler.on_client_close(conn),
            }
        }
    }

    fn adopt(&mut self, mut stream: Stream, party: Party) -> io::Result<Key> {
        self.poller.register(&mut stream.socket, Token(self.connections.vacant_key()))?;
        Ok(self.connections.insert(Connection::new(stream, party, self.now)))
    }

    fn close(&mut self, key: Key, why: Hangup) {
        let mut connection = self.connections.remove(key);
        match connection.party {
            Party::Callee(id) | Party::Node(id) => return self.link_closed(id, key, &why),
            Party::Client(conn) => {
                self.clients.remove(&conn);
                self.client_bytes -= connection.counted_bytes;
                self.notices.push(Notice::ClientClosed(conn));
            }
            Party::Stranger => {
                self.strangers.remove(&(connection.since, key));
                if let Some(reply) = strangers::farewell(&why) {
                    reply.append(connection.outbox.raw());
                }
                // One try at the reply, or at TLS's alert. A caller that cannot take it is gone.
                _ = connection.stream.write(&mut connection.outbox, &mut self.traffic.bytes_out);
            }
        }
        if !why.is_departure() {
            self.traffic.callers_dropped += 1;
            self.complain(connection.stream.socket.peer_addr().ok(), &why);
        }
    }

    fn complain(&mut self, caller: Option<SocketAddr>, why: &dyn Display) {
        if self.now >= self.complain_at {
            self.complain_at = self.now + COMPLAINT_GAP;
            tracing::warn!(caller = caller.map(tracing::field::display), %why, "dropped a caller");
        }
    }
}
