//! The listening port, and callers who have not yet said who they are.

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use gridlog_protocol::price;

use super::Endpoint;
use super::connection::{Connection, Key, LinkId, Party};
use super::hangup::Hangup;
use super::socket::Socket;
use super::stream::Stream;
use crate::handshake::{
    Edition, Greeting, MAGIC, Rejection, Reply, Speaker, Trailer, WireError, take_with_trailer,
};
use crate::local;
use gridlog_protocol::Formats;

const ACCEPTS_PER_ROUND: usize = 64;
/// When strangers fill their room, the oldest gives way to a new caller, but not before it has had
/// this long: in a storm, nobody would otherwise stay long enough to finish.
const GRACE: Duration = Duration::from_millis(250);
const ACCEPT_RETRY: Duration = Duration::from_millis(20);

/// The most callers that wait for room among the strangers. It is as many as Linux usually queues.
const MOST_CALLERS: usize = 4096;
/// When no more can wait, callers are dropped only if their hosts have this many each on average.
const CALLERS_OF_A_FLOOD: usize = 64;

/// The host that a caller is on, or `None` for a local socket. Hosts take turns, both for room and for
/// the steps of their handshakes, so a flood from one delays no other.
pub type Source = Option<IpAddr>;

impl Endpoint {
    /// The kernel's queue is in order of arrival, so it is emptied even while strangers fill their room.
    pub(super) fn accept_callers(&mut self) {
        self.admit_callers(ACCEPTS_PER_ROUND);
        for _ in 0..ACCEPTS_PER_ROUND {
            if self.accept_at.is_none_or(|then| then > self.now) {
                return;
            }
            let is_full = self.callers.len() >= self.most_callers();
            if is_full && self.callers.len() < self.callers.width() * CALLERS_OF_A_FLOOD {
                self.accept_at = Some(self.now + Duration::from_millis(1));
                return;
            }
            match self.accept_one() {
                Ok((source, socket)) => {
                    if is_full {
                        self.drop_from_longest_line();
                    }
                    self.make_room_for(source);
                    self.callers.push(source, socket);
                    self.admit_callers(1);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.accept_at = None,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    self.complain(None, &error);
                    self.accept_at = Some(self.now + ACCEPT_RETRY);
                }
            }
        }
    }

    fn accept_one(&mut self) -> io::Result<(Source, Socket)> {
        let listeners = std::iter::once(&self.listener).chain(&self.more_listeners);
        let remote =
            listeners.map(|it| it.accept().map(|(it, from)| (Some(from.ip()), Socket::Tcp(it))));
        let local = self.local_listener.iter().map(|it| Ok((None, Socket::Local(it.accept()?.0))));
        let has_caller = |outcome: &io::Result<(Source, Socket)>| {
            !outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        };
        remote.chain(local).find(has_caller).ok_or(ErrorKind::WouldBlock)?
    }

    /// Waiting callers take at most half of the file descriptors that connections leave unused.
    fn most_callers(&self) -> usize {
        (self.limits.connections.saturating_sub(self.descriptors_in_use()) / 2)
            .clamp(1, MOST_CALLERS)
    }

    fn drop_from_longest_line(&mut self) {
        let longest = self.callers.keys().max_by_key(|&it| self.callers.len_of(it));
        if let Some(socket) = longest.and_then(|it| self.callers.remove_front_if(it, |_| true)) {
            self.traffic.callers_dropped += 1;
            self.complain(socket.peer_address(), &"its host has too many callers waiting");
        }
    }

    /// A host that fills most of the strangers' room gives way at once to a caller from another.
    fn make_room_for(&mut self, source: Source) {
        if let Some((&(_, oldest), &host)) = self.strangers.first_key_value()
            && self.strangers.len() >= self.limits.strangers
            && host != source
            && self.callers.len_of(source) == 0
            && self.strangers.values().filter(|&&it| it == host).count() * 2 > self.strangers.len()
        {
            self.close(oldest, Hangup::Slow);
            self.callers.charge(host, price::HANDSHAKE_STEP);
        }
    }

    /// When the next waiting caller can begin its handshake.
    pub(super) fn next_admission(&self) -> Option<Instant> {
        let is_crowded = self.strangers.len() >= self.limits.strangers;
        let oldest = self.strangers.keys().next().filter(|_| is_crowded);
        (!self.callers.is_empty()).then(|| oldest.map_or(self.now, |&(since, _)| since + GRACE))
    }

    fn admit_callers(&mut self, most: usize) {
        for _ in 0..most {
            if self.next_admission().is_none_or(|then| then > self.now) {
                return;
            }
            if let Some(&(_, oldest)) = self.strangers.keys().next()
                && self.strangers.len() >= self.limits.strangers
            {
                self.close(oldest, Hangup::Slow);
            }
            let (source, socket) = self.callers.pop(|_| true).expect("a caller is waiting");
            self.callers.charge(source, price::HANDSHAKE_STEP);
            match self.adopt(Stream::new(socket), Party::Stranger) {
                Ok(key) => _ = self.strangers.insert((self.now, key), source),
                Err(error) => self.complain(None, &error),
            }
            self.sweep_by(self.now + self.limits.handshake);
        }
    }

    pub(super) fn sweep_strangers(&mut self) {
        while let Some(&(since, key)) = self.strangers.keys().next() {
            if since + self.limits.handshake > self.now {
                return self.sweep_by(since + self.limits.handshake);
            }
            self.close(key, Hangup::Slow);
        }
    }

    /// TLS starts with a stranger's first bytes, so that a silent one costs next to nothing and
    /// one that speaks in the clear can be told what is wrong.
    pub(super) fn expect_tls(&mut self, key: Key, wire: &[u8]) -> Result<(), Hangup> {
        let Connection { stream, ending, .. } = &mut self.connections[key];
        let Some(tls) = self.tls.as_ref().filter(|_| !stream.has_begun_tls()) else {
            return Ok(());
        };
        if wire.first() == MAGIC.first() {
            return Err(Hangup::Refused(Rejection::TlsRequired));
        }
        // A node that was frozen finds many callers who have given up. Each would cost a signature.
        if *ending {
            return Err(io::Error::from(ErrorKind::UnexpectedEof).into());
        }
        Ok(stream.accept_tls(tls, self.format)?)
    }

    /// Reads a stranger's greeting, and returns the bytes that follow it.
    pub(super) fn read_greeting<'a>(
        &mut self,
        key: Key,
        bytes: &'a [u8],
    ) -> Result<&'a [u8], Hangup> {
        if self.connections[key].stream.awaits_listener_process() {
            return self.read_listener_process(key, bytes).map(|()| &[][..]);
        }
        let Some(((greeting, Trailer { formats, .. }), rest)) =
            self.connections[key].read_opening(bytes, take_with_trailer::<Greeting>)?
        else {
            return Ok(&[]);
        };
        self.admit_certificate(key)?;
        greeting.check(self.me).map_err(Hangup::Refused)?;
        match greeting.speaker {
            Speaker::Node { id, class } => {
                self.accept_link(key, LinkId { node: id, class }, formats)?
            }
            Speaker::Client => self.accept_client(key, formats)?,
        }
        Ok(rest)
    }

    /// Settles with a [local](crate::local) client whether to go on with TLS.
    fn read_listener_process(&mut self, key: Key, bytes: &[u8]) -> Result<(), Hangup> {
        let connection = &mut self.connections[key];
        let is_signed = connection.stream.awaits_signature();
        let opening = connection.read_opening(bytes, |it| local::take_opening(it, is_signed))?;
        let Some(((process, signature), early)) = opening else { return Ok(()) };
        signature.into_iter().for_each(|it| connection.stream.set_signature(it));
        if !early.is_empty() {
            return Err(Hangup::Refused(Rejection::Unreadable));
        }
        connection.stream.peer().ok_or(Hangup::Refused(Rejection::WrongCertificate))?;
        let verdict = process.verdict().ok_or(Hangup::Relayed)?;
        connection.stream.give_verdict(verdict, &mut connection.outbox)?;
        self.mark_dirty(key);
        Ok(())
    }

    pub(super) fn welcome(&mut self, key: Key, party: Party, formats: Formats) {
        let connection = &mut self.connections[key];
        self.strangers.remove(&(connection.since, key));
        connection.establish(party, self.now);
        let edition = Edition::for_caller(self.format, formats);
        Reply(Ok(self.me)).append_with(edition, connection.outbox.raw());
        self.mark_dirty(key);
    }
}

/// What to tell a stranger before hanging up on it.
pub fn farewell(why: &Hangup) -> Option<Reply> {
    match why {
        Hangup::Refused(rejection) => Some(Reply(Err(*rejection))),
        Hangup::Wire(WireError::NotGridlog) => None,
        Hangup::Wire(_) => Some(Reply(Err(Rejection::Unreadable))),
        _ => None,
    }
}
