//! Takes connections, and lets through those whose callers are known.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::future::select_all;
use gridlog_client::Revocable;
use gridlog_transport::tls::{Holder, Peer, Tls};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep};
use tokio_rustls::TlsAcceptor;

use crate::callers::{Caller, Callers};

/// How long a stranger has for its handshake, and how long while others are waiting.
const HANDSHAKE: Duration = Duration::from_secs(3);
const HURRIED_HANDSHAKE: Duration = Duration::from_millis(250);
const AFTER_ACCEPT_FAILS: Duration = Duration::from_millis(50);
/// h2 reads for as long as there are bytes, and only then can its frames be taken. Its budget for small
/// frames is half of the connection's window at 256 bytes each, which these many bytes cannot use up.
pub const BYTES_BETWEEN_YIELDS: usize = 64 << 10;

pub struct Door {
    pub tls: Option<Tls>,
    pub callers: Arc<Callers>,
    /// Connections that have not authenticated. They never take the seats of those that have.
    pub strangers: Arc<Semaphore>,
    pub seats: Arc<Semaphore>,
    pub admitted: mpsc::Sender<Connection>,
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

pub struct Connection {
    stream: Box<dyn Stream>,
    pub caller: Arc<Caller>,
    pub heard_at: Arc<Mutex<Instant>>,
    bytes_since_yield: usize,
    _seat: OwnedSemaphorePermit,
}

impl Door {
    /// Runs until it is dropped.
    pub async fn keep(self, mut listeners: Vec<TcpListener>) {
        let door = Arc::new(self);
        loop {
            let place = door.strangers.clone().acquire_owned().await.expect("it is never closed");
            // A flood at one address must not starve the others.
            listeners.rotate_left(1);
            let callers = listeners.iter().map(|listener| Box::pin(listener.accept()));
            let accepted = select_all(callers).await.0;
            let (socket, from) = match accepted {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot take a connection");
                    sleep(AFTER_ACCEPT_FAILS).await;
                    continue;
                }
            };
            let door = door.clone();
            tokio::spawn(async move {
                if let Err(error) = door.admit(socket).await {
                    tracing::debug!(%from, %error, "turned a connection away");
                }
                drop(place);
            });
        }
    }

    async fn admit(&self, socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let (stream, holder) = match &self.tls {
            None => (Box::new(socket) as Box<dyn Stream>, None),
            Some(tls) => tokio::select! {
                known = authenticate(tls, socket) => known.map(|(stream, it)| (stream, Some(it)))?,
                () = self.lose_patience() => return Err(io::ErrorKind::TimedOut.into()),
            },
        };
        let full = || io::Error::other("too many connections");
        let seat = self.seats.clone().try_acquire_owned().map_err(|_| full())?;
        let caller = Arc::new(self.callers.admit(holder).ok_or_else(full)?);
        let heard_at = Arc::new(Mutex::new(Instant::now()));
        let connection = Connection { stream, caller, heard_at, bytes_since_yield: 0, _seat: seat };
        self.admitted.send(connection).await.map_err(|_| io::Error::other("stopping"))
    }

    async fn lose_patience(&self) {
        let deadline = Instant::now() + HANDSHAKE;
        loop {
            sleep(HURRIED_HANDSHAKE).await;
            if self.strangers.available_permits() == 0 || Instant::now() >= deadline {
                return;
            }
        }
    }
}

async fn authenticate(tls: &Tls, socket: TcpStream) -> io::Result<(Box<dyn Stream>, Holder)> {
    let mut config = Arc::unwrap_or_clone(tls.server_config());
    config.alpn_protocols = vec![b"h2".to_vec()];
    let stream = TlsAcceptor::from(Arc::new(config)).accept(socket).await?;
    let nameless = || io::Error::other("its certificate does not say what its holder is");
    let peer = Peer::of(stream.get_ref().1).ok_or_else(nameless)?;
    let holder = peer.holder().clone();
    Ok((Box::new(Revocable::new(stream, peer, tls)), holder))
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.bytes_since_yield >= BYTES_BETWEEN_YIELDS {
            self.bytes_since_yield = 0;
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.bytes_since_yield += buffer.filled().len() - before;
        *self.heard_at.lock() = Instant::now();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
