//! A connection that fails once the certificate at its other end has been revoked.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use gridlog_transport::tls::{Revoked, Tls};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Passes no byte in either direction after its process has read that `peer` is revoked.
pub struct Revocable<S> {
    stream: S,
    peer: String,
    revoked: Arc<Revoked>,
    /// How many names had been revoked when `peer` was last found not to be among them.
    checked: usize,
}

impl<S: Unpin> Revocable<S> {
    /// `peer` is the name in the certificate that the other side of `stream` has shown.
    pub fn new(stream: S, peer: String, tls: &Tls) -> Revocable<S> {
        Revocable { stream, peer, revoked: tls.revoked().clone(), checked: 0 }
    }

    #[inline]
    fn stream(&mut self) -> io::Result<Pin<&mut S>> {
        let count = self.revoked.count();
        if count != self.checked && self.revoked.contains(&self.peer) {
            return Err(io::Error::other(format!("the name {} has been revoked", self.peer)));
        }
        self.checked = count;
        Ok(Pin::new(&mut self.stream))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Revocable<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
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
