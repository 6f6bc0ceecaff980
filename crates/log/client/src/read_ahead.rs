//! A socket that is read in large pieces. rustls asks for 4 KiB at a time, which would be a system
//! call for every few dozen answers, and over a dozen for a long page.

use std::io::{self, Cursor, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const READ_AHEAD_BYTES: usize = 32 << 10;

/// Unlike tokio's `BufReader`, it holds a buffer only while that has unread bytes. So tens of
/// thousands of sessions stay small.
pub struct ReadAhead {
    socket: TcpStream,
    unread: Option<Cursor<Vec<u8>>>,
}

impl ReadAhead {
    pub fn new(socket: TcpStream) -> ReadAhead {
        ReadAhead { socket, unread: None }
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let ReadAhead { socket, unread } = self.get_mut();
        let bytes = match unread {
            Some(bytes) => bytes,
            None => {
                ready!(socket.poll_read_ready(cx))?;
                let mut bytes = Vec::with_capacity(READ_AHEAD_BYTES);
                ready!(pin!(socket.read_buf(&mut bytes)).poll(cx))?;
                unread.insert(Cursor::new(bytes))
            }
        };
        let outcome = Pin::new(bytes).poll_read(cx, buffer);
        unread.take_if(|bytes| bytes.position() == bytes.get_ref().len() as u64);
        outcome
    }
}

impl AsyncWrite for ReadAhead {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match pieces {
            // `send` skips the file layer and its checks, which `writev` goes through.
            [bytes] => self.poll_write(cx, bytes),
            _ => Pin::new(&mut self.socket).poll_write_vectored(cx, pieces),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn bytes_come_in_order_up_to_the_end_and_no_buffer_is_kept() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut reader, (mut writer, _)) =
            (ReadAhead::new(socket), listener.accept().await.unwrap());
        let sent: Vec<u8> = (0..1_000_000u32).map(|index| (index % 251) as u8).collect();
        let mut received = Vec::new();
        let write = async {
            writer.write_all(&sent).await.unwrap();
            writer.shutdown().await.unwrap();
        };
        let read = async {
            let mut piece = [0; 3001];
            while let count @ 1.. = reader.read(&mut piece).await.unwrap() {
                received.extend_from_slice(&piece[..count]);
            }
        };
        tokio::join!(write, read);
        assert!(received == sent);
        assert!(reader.unread.is_none());
    }
}
