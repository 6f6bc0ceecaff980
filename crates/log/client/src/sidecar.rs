//! The client's end of a connection to the sidecar on its host. See [`local`] for the handshake.

use std::collections::HashMap;
use std::io::ErrorKind::WouldBlock;
use std::io::{self, Read};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Instant, SystemTime};

use gridlog_protocol::{Member, NodeId};
use gridlog_transport::handshake::Greeting;
use gridlog_transport::local::{self, ListenerProcess, Verdict};
use gridlog_transport::mailbox::{self, Bypass};
use gridlog_transport::tls::{Holder, Kind, PROOF_PERIOD, Peer, Tls, sign_name};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::unix::pipe::{Receiver, Sender};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::stream::Stream;
use crate::{Cluster, Revocable};

/// When a process last gave each sidecar a proof that lapses. One proof serves all its connections.
#[derive(Debug, Default)]
pub struct Proofs(Mutex<HashMap<NodeId, Instant>>);

impl Proofs {
    /// Whether a new one is due, which the caller must then give.
    fn take_turn(&self, sidecar: NodeId, connected_at: Instant) -> bool {
        let mut all = self.0.lock().expect("nothing panics under this lock");
        let last = all.entry(sidecar).or_insert(connected_at);
        let is_due = last.elapsed() >= PROOF_PERIOD;
        if is_due {
            *last = Instant::now();
        }
        is_due
    }
}

/// Keeps the sidecar's proof of this key fresh while `connection` is open. A proof comes with a handshake,
/// so each takes a brief connection of its own.
pub async fn renew_proof(cluster: Cluster, sidecar: (NodeId, Member), connection: Weak<()>) {
    let ((node, member), connected_at) = (sidecar, Instant::now());
    let call = async || {
        let mut stream = connect(&member, cluster.tls.as_ref(), Arc::default()).await?;
        let mut greeting = Vec::new();
        Greeting { callee: Some(node), ..cluster.directory().greeting() }.append(&mut greeting);
        stream.write_all(&greeting).await?;
        stream.flush().await?;
        stream.read_u8().await
    };
    loop {
        sleep(PROOF_PERIOD / 5).await;
        if connection.strong_count() == 0 {
            return;
        }
        if cluster.proofs.take_turn(node, connected_at) {
            // A sidecar whose proof has lapsed sends its client to the servers.
            _ = timeout(PROOF_PERIOD, call()).await;
        }
    }
}

/// The connection holds `token` until it is dropped.
pub async fn connect(
    sidecar: &Member,
    tls: Option<&Tls>,
    token: Arc<()>,
) -> io::Result<Box<dyn Stream>> {
    let socket = local::connect(&sidecar.address)?;
    let listener = ListenerProcess::of(&socket)?;
    let stream = LocalStream { awaits_offer: tls.is_none(), ..LocalStream::new(socket, token)? };
    let Some(tls) = tls else { return Ok(Box::new(stream)) };
    // Files that cannot be used leave the old certificate in place, which may yet be good.
    _ = tls.reload();
    let (grant_version, config) = (tls.grant_version(), tls.local_client_config());
    let connector = TlsConnector::from(config.clone());
    let mut stream = connector.connect(Tls::server_name(), stream).await?;

    // Any node's key completes the handshake, and a relay could lead to any node.
    let expected = Holder { name: sidecar.name.clone(), kind: Kind::Node };
    let Some(peer) = Peer::of(stream.get_ref().1).filter(|it| *it.holder() == expected) else {
        return Err(io::Error::other("another node answers on the sidecar's socket"));
    };
    let sign = |agreed| {
        let signature = sign_name(&sidecar.name, agreed, SystemTime::now(), &config);
        signature.ok_or_else(|| io::Error::other("the key cannot sign"))
    };
    let signature = stream.get_ref().1.alpn_protocol().map(sign).transpose()?;
    stream.write_all(&local::opening(listener, signature)).await?;
    stream.flush().await?;
    let drops_tls = stream.read_u8().await? == Verdict::DropTls as u8;
    stream.get_mut().0.awaits_offer = true;
    Ok(match drops_tls {
        true => Box::new(Revocable::new(stream.into_inner().0, peer, tls).begun_at(grant_version)),
        false => Box::new(Revocable::new(stream, peer, tls).begun_at(grant_version)),
    })
}

/// A local socket, and the [mailboxes](mailbox) beside it.
///
/// A Unix socket reports that it has room whenever its peer reads. With tokio's own stream, that
/// would wake the client's thread twice for each request. This one waits for room only while the
/// socket is full. It uses tokio's ends of a pipe, since each of them waits for one thing only.
struct LocalStream {
    socket: Receiver,
    /// A second descriptor of the same socket.
    awaiting_room: Option<Sender>,
    bypass: Bypass,
    /// Set once the sidecar is known to be one, until it has made its offer.
    awaits_offer: bool,
    /// Rings when answers have been posted.
    bell: Option<Sender>,
    _token: Arc<()>,
}

impl LocalStream {
    fn new(socket: UnixStream, token: Arc<()>) -> io::Result<LocalStream> {
        Ok(LocalStream {
            socket: Receiver::from_owned_fd_unchecked(socket.into())?,
            awaiting_room: None,
            bypass: Bypass::default(),
            awaits_offer: false,
            bell: None,
            _token: token,
        })
    }

    /// Whether the bell has rung since the last call.
    fn take_ring(&self, cx: &mut Context<'_>) -> bool {
        let Some(bell) = &self.bell else { return false };
        let has_rung = matches!(bell.poll_write_ready(cx), Poll::Ready(Ok(())));
        if has_rung {
            _ = bell.try_io(|| Err::<(), _>(WouldBlock.into()));
        }
        has_rung
    }

    /// Reads the mailbox, and the socket if that has news.
    fn read_now(&mut self, room: &mut [u8]) -> io::Result<usize> {
        let LocalStream { socket, bypass, awaits_offer, .. } = self;
        let mut offered = Vec::new();
        let outcome = bypass.read(room, |room| {
            let mut count = 0;
            let outcome = socket.try_io(|| {
                count = match awaits_offer {
                    true => mailbox::receive_with_offer(&socket, room, &mut offered)?,
                    false => (&*SockRef::from(&socket)).read(room)?,
                };
                // A short read has emptied the socket, which saves the read that would only say so.
                // An offer ends a read early, even if its descriptors could not be received.
                let is_empty = (1..room.len()).contains(&count) && !*awaits_offer;
                if is_empty { Err(WouldBlock.into()) } else { Ok(()) }
            });
            if count > 0 { Ok(count) } else { outcome.map(|()| 0) }
        });
        // An offer comes with the first bytes of the reply, or not at all.
        if outcome.is_ok()
            && std::mem::take(awaits_offer)
            && let Ok(mut accepted) = mailbox::accept(offered)
        {
            self.bell =
                accepted.bell.take().and_then(|it| Sender::from_owned_fd_unchecked(it).ok());
            accepted.conclude(bypass, self.bell.is_some());
        }
        outcome
    }
}

impl Stream for LocalStream {
    fn bypass(&self) -> Option<&Bypass> {
        Some(&self.bypass)
    }
}

impl AsyncRead for LocalStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            if !self.bypass.has_unread() && !self.take_ring(cx) {
                ready!(self.socket.poll_read_ready(cx))?;
            }
            match self.read_now(buffer.initialize_unfilled()) {
                Err(error) if error.kind() == WouldBlock => {}
                outcome => return Poll::Ready(outcome.map(|count| buffer.advance(count))),
            }
        }
    }
}

impl AsyncWrite for LocalStream {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let LocalStream { socket, awaiting_room, bypass, .. } = self.get_mut();
        loop {
            if let Some(socket) = awaiting_room {
                ready!(socket.poll_write_ready(cx))?;
                *awaiting_room = None;
            }
            let send = |it: &[u8]| SockRef::from(&socket).send_with_flags(it, libc::MSG_NOSIGNAL);
            match bypass.write(bytes, send) {
                Err(error) if error.kind() == WouldBlock => {
                    let socket = socket.as_fd().try_clone_to_owned()?;
                    *awaiting_room = Some(Sender::from_owned_fd_unchecked(socket)?);
                }
                outcome => return Poll::Ready(outcome.map(|written| written.bytes)),
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(&self.socket).shutdown(Shutdown::Write))
    }
}
