//! A non-blocking socket, with or without TLS.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::sync::{Arc, OnceLock};

use gridlog_protocol::LogFormat;

use super::hangup::Hangup;
use super::io_threads::Delegated;
use super::mailboxes::Local;
use super::outbox::Outbox;
use super::socket::Socket;
use crate::local::Verdict;
use crate::tls::{Holder, Introduction, Peer, RulesVersion, Signature, Tls};

/// Enough that one write carries a good-sized batch.
pub const LINK_TLS_BUFFER_BYTES: usize = 256 << 10;
/// There are many more clients than links.
const CLIENT_TLS_BUFFER_BYTES: usize = 64 << 10;
/// TLS holds back the start of a record until it has all of it, and no record is larger.
const MAX_TLS_RECORD_BYTES: usize = 17 << 10;

pub struct Stream {
    pub socket: Arc<Socket>,
    /// If it is set, all reads and writes go through it.
    pub delegated: Option<Delegated>,
    /// Otherwise, those of a local socket go through this.
    pub local: Option<Local>,
    tls: Option<Box<rustls::Connection>>,
    /// Those under which a caller's handshake began.
    rules: RulesVersion,
    peer: Option<Box<Peer>>,
    /// What a local client has signed.
    signature: Option<Arc<OnceLock<Signature>>>,
    /// Whether this is a local client, and the two sides have settled whether to keep TLS.
    has_verdict: bool,
    /// Bytes read that have not come out of TLS as plain text, and have not been charged for.
    framing_bytes: usize,
}

impl Stream {
    pub fn new(socket: Socket) -> Stream {
        let socket = Arc::new(socket);
        Stream {
            local: socket.is_local().then(Local::default),
            socket,
            delegated: None,
            tls: None,
            rules: RulesVersion::default(),
            peer: None,
            signature: None,
            has_verdict: false,
            framing_bytes: 0,
        }
    }

    /// Starts TLS as the side that was called.
    pub fn accept_tls(&mut self, tls: &Tls, format: LogFormat) -> Result<(), rustls::Error> {
        self.rules = tls.rules_version();
        let config = match self.socket.is_local() {
            true => {
                tls.local_server_config(self.signature.insert(Arc::default()).clone(), format)?
            }
            false => tls.server_config(),
        };
        rustls::ServerConnection::new(config).map(|session| self.start_tls(session))
    }

    pub fn start_tls(&mut self, session: impl Into<rustls::Connection>) {
        let mut session = session.into();
        session.set_buffer_limit(Some(LINK_TLS_BUFFER_BYTES));
        self.tls = Some(Box::new(session));
    }

    pub fn use_small_buffer(&mut self) {
        self.tls.iter_mut().for_each(|tls| tls.set_buffer_limit(Some(CLIENT_TLS_BUFFER_BYTES)));
    }

    /// The most that TLS holds of a client's answers, which it does only while the socket is full.
    pub fn held_bytes(&self) -> usize {
        if self.wants_write() { CLIENT_TLS_BUFFER_BYTES } else { 0 }
    }

    /// How many bytes have been read, since the last call, that are certain to have been TLS's own.
    /// A sender of tiny or empty records sends little else, and they are slow to decrypt.
    pub fn take_framing_bytes(&mut self) -> usize {
        let certain = self.framing_bytes.saturating_sub(MAX_TLS_RECORD_BYTES);
        self.framing_bytes -= certain;
        certain
    }

    pub fn has_begun_tls(&self) -> bool {
        self.tls.is_some() || self.has_verdict
    }

    /// Whether this is a local client whose next bytes are its
    /// [`ListenerProcess`](crate::local::ListenerProcess).
    pub fn awaits_listener_process(&self) -> bool {
        self.socket.is_local() && self.tls.is_some() && !self.has_verdict
    }

    /// Whether a signature of the sidecar's name follows those bytes.
    pub fn awaits_signature(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.alpn_protocol().is_some())
    }

    pub fn set_signature(&mut self, signature: Signature) {
        self.signature = Some(Arc::new(signature.into()));
    }

    /// The proof that this local client has called, if it has given one.
    pub fn take_introduction(&mut self) -> Option<Introduction> {
        Introduction::of(self.peer.as_ref()?, self.signature.take()?.get()?.clone())
    }

    /// Queues the verdict for a client whose [`peer`](Self::peer) is known, and acts on it.
    pub fn give_verdict(&mut self, verdict: Verdict, outbox: &mut Outbox) -> io::Result<()> {
        self.has_verdict = true;
        outbox.raw().push(verdict as u8);
        let Some(mut tls) = self.tls.take_if(|_| verdict == Verdict::DropTls) else {
            return Ok(());
        };
        tls.writer().write_all(&std::mem::take(outbox.raw()))?;
        while tls.wants_write() {
            tls.write_tls(outbox.raw())?;
        }
        self.framing_bytes = 0;
        Ok(())
    }

    /// Whom the other side has proved to be, once its [`peer`](Self::peer) is known.
    pub fn holder(&self) -> Option<Holder> {
        self.peer.as_ref().map(|peer| peer.holder().clone())
    }

    /// The other side's certificate, once the handshake has ended.
    pub fn peer(&mut self) -> Option<&mut Peer> {
        if self.peer.is_none() {
            self.peer =
                Peer::of(self.tls.as_ref()?).map(|it| Box::new(it.verified_under(self.rules)));
        }
        self.peer.as_deref_mut()
    }

    /// Whether TLS has bytes of its own to send.
    pub fn wants_write(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// Reads the socket once. Zero means nothing for now; the end of the stream is an error.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let outcome = match (&mut self.delegated, &mut self.local) {
            (Some(delegated), _) => delegated.read(buffer),
            (None, Some(local)) => local.read(&self.socket, buffer),
            (None, None) => (&*self.socket).read(buffer),
        };
        match unless_blocked(outcome)? {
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
        self.framing_bytes += wire.len();
        while !wire.is_empty() && tls.read_tls(&mut wire)? > 0 {
            let end = plain.len() + tls.process_new_packets()?.plaintext_bytes_to_read();
            while plain.len() < end {
                let record = tls.reader().into_first_chunk()?;
                let count = record.len();
                plain.extend_from_slice(record);
                tls.reader().consume(count);
            }
        }
        self.framing_bytes = self.framing_bytes.saturating_sub(plain.len());
        Ok(plain)
    }

    /// Writes up to `most_bytes` of the outbox, and counts what was sent in `total`. Says whether
    /// the socket is now full.
    pub fn write(
        &mut self,
        outbox: &mut Outbox,
        most_bytes: usize,
        total: &mut u64,
    ) -> io::Result<bool> {
        let mut left = most_bytes.min(outbox.len());
        let socket: &mut dyn Write = match (&mut self.delegated, &mut self.local) {
            (Some(delegated), _) => delegated,
            (None, Some(local)) => &mut local.writer(&self.socket),
            (None, None) => &mut &*self.socket,
        };
        let Some(tls) = &mut self.tls else {
            if left == 0 {
                return Ok(false);
            }
            let count = unless_blocked(socket.write(&outbox.unwritten()[..left]))?.unwrap_or(0);
            outbox.advance(count);
            *total += count as u64;
            return Ok(count < left);
        };
        loop {
            let taken = tls.writer().write(&outbox.unwritten()[..left])?;
            outbox.advance(taken);
            left -= taken;
            if !tls.wants_write() {
                return Ok(false);
            }
            match unless_blocked(tls.write_tls(socket))? {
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
