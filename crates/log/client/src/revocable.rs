//! A connection that fails once the certificate at its other end would no longer be accepted.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use gridlog_transport::tls::{Peer, Tls};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Interval, MissedTickBehavior, interval};

/// How often a caller's certificate is compared with the clock.
const EXPIRY_CHECK_PERIOD: Duration = Duration::from_secs(1);

/// Passes no byte in either direction once `peer` has failed its [check](Peer::check).
pub struct Revocable<S> {
    stream: S,
    peer: Peer,
    tls: Tls,
    /// The time at the last tick.
    now: SystemTime,
    /// Wakes the reader of a connection that can expire. An idle one thus ends before its next call.
    ticks: Option<Interval>,
}

impl<S: Unpin> Revocable<S> {
    pub fn new(stream: S, peer: Peer, tls: &Tls) -> Revocable<S> {
        let mut ticks = peer.expiry().map(|_| interval(EXPIRY_CHECK_PERIOD));
        ticks.iter_mut().for_each(|it| it.set_missed_tick_behavior(MissedTickBehavior::Skip));
        Revocable { stream, peer, tls: tls.clone(), now: SystemTime::now(), ticks }
    }

    #[inline]
    fn stream(&mut self) -> io::Result<Pin<&mut S>> {
        self.peer.check(&self.tls, self.now).map_err(|error| {
            io::Error::other(format!("{} is no longer accepted: {error}", self.peer.holder().name))
        })?;
        Ok(Pin::new(&mut self.stream))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Revocable<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.ticks.as_mut().is_some_and(|ticks| ticks.poll_tick(cx).is_ready()) {
            self.now = SystemTime::now();
        }
        self.stream()?.poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Revocable<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream()?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
