//! A connection that fails once the certificate at its other end would no longer be accepted, or
//! its own has been replaced by one with other volumes.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use gridlog_transport::mailbox::Bypass;
use gridlog_transport::tls::{Peer, Tls};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Interval, MissedTickBehavior, interval};

use crate::stream::Stream;

/// How often a caller's certificate is compared with the clock.
const EXPIRY_CHECK_PERIOD: Duration = Duration::from_secs(1);

/// Passes no byte in either direction once `peer` has failed its [check](Peer::check).
pub struct Revocable<S> {
    stream: S,
    peer: Peer,
    tls: Tls,
    grant_version: usize,
    /// The time at the last tick.
    now: SystemTime,
    /// Wakes the reader of a connection that can expire. An idle one thus ends before its next call.
    ticks: Option<Interval>,
}

impl<S: Unpin> Revocable<S> {
    pub fn new(stream: S, peer: Peer, tls: &Tls) -> Revocable<S> {
        let mut ticks = peer.expiry().map(|_| interval(EXPIRY_CHECK_PERIOD));
        ticks.iter_mut().for_each(|it| it.set_missed_tick_behavior(MissedTickBehavior::Skip));
        Revocable {
            stream,
            peer,
            tls: tls.clone(),
            grant_version: tls.grant_version(),
            now: SystemTime::now(),
            ticks,
        }
    }

    /// For a caller, whose certificate may have been replaced during the handshake.
    pub(crate) fn begun_at(self, grant_version: usize) -> Revocable<S> {
        Revocable { grant_version, ..self }
    }

    #[inline]
    fn stream(&mut self) -> io::Result<Pin<&mut S>> {
        self.peer.check(&self.tls, self.now).map_err(|error| {
            io::Error::other(format!("{} is no longer accepted: {error}", self.peer.holder().name))
        })?;
        if self.grant_version != self.tls.grant_version() {
            return Err(io::Error::other("this client's certificate has other volumes now"));
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl<S: Stream> Stream for Revocable<S> {
    fn bypass(&self) -> Option<&Bypass> {
        self.stream.bypass()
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
