//! The client's end of a connection to the sidecar on its host. See [`local`] for the handshake.

use std::io::ErrorKind::WouldBlock;
use std::io::{self, Read};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use gridlog_protocol::Member;
use gridlog_transport::local::{self, ListenerProcess, Verdict};
use gridlog_transport::tls::{Holder, Kind, Peer, SIGNS_NAME, Tls, sign_name};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::unix::pipe::{Receiver, Sender};
use tokio_rustls::TlsConnector;

use crate::Revocable;
use crate::stream::Stream;

pub async fn connect(sidecar: &Member, tls: Option<&Tls>) -> io::Result<Box<dyn Stream>> {
    let socket = local::connect(&sidecar.address)?;
    let listener = ListenerProcess::of(&socket)?;
    let stream = LocalStream::new(socket)?;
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
    let is_signed = stream.get_ref().1.alpn_protocol() == Some(SIGNS_NAME);
    let sign =
        || sign_name(&sidecar.name, &config).ok_or_else(|| io::Error::other("the key cannot sign"));
    stream.write_all(&local::opening(listener, is_signed.then(sign).transpose()?)).await?;
    stream.flush().await?;
    let drops_tls = stream.read_u8().await? == Verdict::DropTls as u8;
    Ok(match drops_tls {
        true => Box::new(Revocable::new(stream.into_inner().0, peer, tls).begun_at(grant_version)),
        false => Box::new(Revocable::new(stream, peer, tls).begun_at(grant_version)),
    })
}

/// A Unix socket reports that it has room whenever its peer reads. With tokio's own stream, that
/// would wake the client's thread twice for each request. This one waits for room only while the
/// socket is full. It uses tokio's ends of a pipe, since each of them waits for one thing only.
struct LocalStream {
    socket: Receiver,
    /// A second descriptor of the same socket.
    awaiting_room: Option<Sender>,
}

impl LocalStream {
    fn new(socket: UnixStream) -> io::Result<LocalStream> {
        let socket = Receiver::from_owned_fd_unchecked(socket.into())?;
        Ok(LocalStream { socket, awaiting_room: None })
    }
}

impl AsyncRead for LocalStream {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.socket.poll_read_ready(cx))?;
            let (room, mut count) = (buffer.initialize_unfilled(), 0);
            let outcome = self.socket.try_io(|| {
                count = (&*SockRef::from(&self.socket)).read(room)?;
                // A short read has emptied the socket, which saves the read that would only say so.
                if (1..room.len()).contains(&count) { Err(WouldBlock.into()) } else { Ok(()) }
            });
            buffer.advance(count);
            match outcome {
                Err(error) if error.kind() == WouldBlock && count == 0 => {}
                _ if count > 0 => return Poll::Ready(Ok(())),
                outcome => return Poll::Ready(outcome),
            }
        }
    }
}

impl AsyncWrite for LocalStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        loop {
            if let Some(socket) = &self.awaiting_room {
                ready!(socket.poll_write_ready(cx))?;
                self.awaiting_room = None;
            }
            match SockRef::from(&self.socket).send_with_flags(bytes, libc::MSG_NOSIGNAL) {
                Err(error) if error.kind() == WouldBlock => {
                    let socket = self.socket.as_fd().try_clone_to_owned()?;
                    self.awaiting_room = Some(Sender::from_owned_fd_unchecked(socket)?);
                }
                outcome => return Poll::Ready(outcome),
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
