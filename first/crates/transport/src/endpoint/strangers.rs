//! The listening port, and callers who have not yet said who they are.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpListener;
use socket2::{Domain, Socket, TcpKeepalive, Type};

use super::Endpoint;
use super::connection::{Hangup, Key, LinkId, Party};
use super::stream::Stream;
use crate::handshake::{Greeting, MAGIC, Rejection, Reply, Speaker, WireError};

const ACCEPTS_PER_ROUND: usize = 64;
/// The kernel lowers it to its own limit.
const BACKLOG: i32 = 65_535;
/// When strangers fill their room, the oldest gives way to a new caller, but not before it has had
/// this long: in a storm, nobody would otherwise stay long enough to finish.
const GRACE: Duration = Duration::from_millis(250);
const ACCEPT_RETRY: Duration = Duration::from_millis(20);
/// A client whose machine has been silent for this long, or has taken no byte, is gone.
const CLIENT_SILENCE: Duration = Duration::from_secs(60);

/// Accepted sockets inherit the listener's options, which saves setting them on each.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    let probes =
        TcpKeepalive::new().with_time(CLIENT_SILENCE / 2).with_interval(CLIENT_SILENCE / 6);
    socket.set_tcp_keepalive(&probes)?;
    socket.set_tcp_user_timeout(Some(CLIENT_SILENCE))?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

impl Endpoint {
    pub(super) fn accept_callers(&mut self) {
        for _ in 0..ACCEPTS_PER_ROUND {
            if self.accept_at.is_none_or(|then| then > self.now) {
                return;
            }
            let crowded = self.strangers.len() >= self.limits.strangers;
            let oldest = self.strangers.first().copied().filter(|_| crowded);
            if oldest.is_some_and(|(since, _)| since + GRACE > self.now) {
                self.accept_at = Some(self.now + Duration::from_millis(1));
                return;
            }
            match self.accept_one() {
                Ok(()) => oldest.into_iter().for_each(|(_, key)| self.close(key, Hangup::Slow)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.accept_at = None,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    self.complain(None, &error);
                    self.accept_at = Some(self.now + ACCEPT_RETRY);
                }
            }
        }
    }

    fn accept_one(&mut self) -> io::Result<()> {
        let (socket, _) = self.listener.accept()?;
        let key = self.adopt(Stream::new(socket), Party::Stranger)?;
        self.strangers.insert((self.now, key));
        self.sweep_by(self.now + self.limits.handshake);
        Ok(())
    }

    pub(super) fn sweep_strangers(&mut self) {
        while let Some(&(since, key)) = self.strangers.first() {
            if since + self.limits.handshake > self.now {
                return self.sweep_by(since + self.limits.handshake);
            }
            self.close(key, Hangup::Slow);
        }
    }

    /// TLS starts with a stranger's first bytes, so that a silent one costs next to nothing and
    /// one that speaks in the clear can be told what is wrong.
    pub(super) fn expect_tls(&mut self, key: Key, wire: &[u8]) -> Result<(), Hangup> {
        let stream = &mut self.connections[key].stream;
        let Some(tls) = self.tls.as_ref().filter(|_| !stream.is_tls()) else { return Ok(()) };
        if wire.first() == MAGIC.first() {
            return Err(Hangup::Refused(Rejection::TlsRequired));
        }
        stream.start_tls(rustls::ServerConnection::new(tls.server_config())?);
        Ok(())
    }

    /// Reads a stranger's greeting, and returns the bytes that follow it.
    pub(super) fn read_greeting<'a>(
        &mut self,
        key: Key,
        bytes: &'a [u8],
    ) -> Result<&'a [u8], Hangup> {
        let Some((greeting, rest)) = self.connections[key].read_opening(bytes, Greeting::take)?
        else {
            return Ok(&[]);
        };
        greeting.check(self.me).map_err(Hangup::Refused)?;
        match greeting.speaker {
            Speaker::Node { id, class } => self.accept_link(key, LinkId { node: id, class })?,
            Speaker::Client => self.accept_client(key)?,
        }
        Ok(rest)
    }

    pub(super) fn welcome(&mut self, key: Key, party: Party) {
        let connection = &mut self.connections[key];
        self.strangers.remove(&(connection.since, key));
        connection.establish(party, self.now);
        Reply(Ok(self.me)).append(connection.outbox.raw());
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
