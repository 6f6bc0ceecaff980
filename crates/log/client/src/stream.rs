//! A connection to a node, over TCP or a local socket, with or without TLS.

use gridlog_transport::mailbox::Bypass;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

use crate::read_ahead::ReadAhead;

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {
    /// The mailboxes of a local socket.
    fn bypass(&self) -> Option<&Bypass> {
        None
    }
}

impl Stream for TcpStream {}

impl Stream for ReadAhead {}

impl<S: Stream> Stream for TlsStream<S> {
    fn bypass(&self) -> Option<&Bypass> {
        self.get_ref().0.bypass()
    }
}
