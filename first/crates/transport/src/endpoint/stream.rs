//! A non-blocking socket, with or without TLS.

use std::io::{self, ErrorKind, Read, Write};

use mio::net::TcpStream;

use super::connection::Hangup;
use super::outbox::Outbox;
use crate::tls::Holder;

/// Enough that one write carries a good-sized batch.
const TLS_BUFFER_BYTES: usize = 256 << 10;

pub struct Stream {
    pub socket: TcpStream,
    tls: Option<Box<rustls::Connection>>,
}

impl Stream {
    pub fn new(socket: TcpStream) -> Stream {
        Stream { socket, tls: None }
    }

    pub fn start_tls(&mut self, session: impl Into<rustls::Connection>) {
        let mut session = session.into();
        session.set_buffer_limit(Some(TLS_BUFFER_BYTES));
        self.tls = Some(Box::new(session));
    }

    pub fn is_tls(&self) -> bool {
        self.tls.is_some()
    }

    /// Whom the other side has proved to be.
    pub fn holder(&self) -> Option<Holder> {
        Holder::of(self.tls.as_ref()?.peer_certificates()?.first()?)
    }

    /// Whether TLS has bytes of its own to send.
    pub fn wants_write(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// Reads the socket once. Zero means nothing for now; the end of the stream is an error.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match unless_blocked(self.socket.read(buffer))? {
            Some(0) => Err(ErrorKind::UnexpectedEof.into()),
            count => Ok(count.unwrap_or(0)),
        }
    }

    /// The plain text of bytes that were [`read`](Self::read).
    pub fn decrypt<'a>(
        &mut self,
        mut wire: &'a [u8],
        plain: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], Hangup> {
        let Some(tls) = &mut self.tls else { return Ok(wire) };
        plain.clear();
        while !wire.is_empty() && tls.read_tls(&mut wire)? > 0 {
            let state = tls.process_new_packets()?;
            let start = plain.len();
            plain.resize(start + state.plaintext_bytes_to_read(), 0);
            tls.reader().read_exact(&mut plain[start..])?;
        }
        Ok(plain)
    }

    /// Writes as much as the socket takes, and counts it in `total`. Says whether it is now full.
    pub fn write(&mut self, outbox: &mut Outbox, total: &mut u64) -> io::Result<bool> {
        let Some(tls) = &mut self.tls else {
            if !outbox.is_empty() {
                let count = unless_blocked(self.socket.write(outbox.unwritten()))?.unwrap_or(0);
                outbox.advance(count);
                *total += count as u64;
            }
            return Ok(!outbox.is_empty());
        };
        loop {
            let taken = tls.writer().write(outbox.unwritten())?;
            outbox.advance(taken);
            if !tls.wants_write() {
                return Ok(false);
            }
            match unless_blocked(tls.write_tls(&mut self.socket))? {
                Some(count) => *total += count as u64,
                None => return Ok(true),
            }
        }
    }
}

fn unless_blocked(outcome: io::Result<usize>) -> io::Result<Option<usize>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        outcome => outcome.map(Some),
    }
}
