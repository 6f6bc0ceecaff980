//! Mailboxes in shared memory, by which small messages bypass a [local](crate::local) socket.
//!
//! A request and its answer cost four system calls on the socket, which is most of what a frontend
//! and its sidecar spend on them. So the two share a page with a mailbox for each direction. The
//! connection is still one stream of bytes each way, below TLS and the framing. Its socket carries
//! whatever a mailbox does not take, gives the backpressure, and tells each side when the other has gone.
//!
//! **Order.** A writer may post only once the reader has had every byte that it sent by socket. So what
//! a mailbox holds comes before all that is in the socket. A reader closes its mailbox, takes what it
//! holds, reads the socket, and only then opens the mailbox again.
//!
//! **Waking.** A sidecar opens its mailboxes only while it is so busy that it polls them in every round.
//! A client's is always open, and the sidecar rings its [`Bell`] for the first bytes that it posts there.
//!
//! **Setting up.** The sidecar sends an [`Offer`] with its reply to the client's greeting, and the client
//! [accepts](accept) it. If either cannot, the socket carries everything.

mod offer;
mod page;

use std::io::{self, ErrorKind};
use std::ops::Range;

pub use self::offer::{Accepted, Bell, Offer, accept, receive_with_offer};
pub use self::page::{Hint, Mailbox};

/// One end of a local connection. Every read and write of its socket must go through this, from the first.
#[derive(Default)]
pub struct Bypass {
    incoming: Option<Mailbox>,
    outgoing: Option<Mailbox>,
    /// Whether a read leaves the incoming mailbox open.
    is_open: bool,
    /// The part of the incoming mailbox that the last read had no room for.
    unread: Range<usize>,
    /// The bytes that have gone by socket. The counts wrap, and no socket holds nearly that many.
    sent: u32,
    received: u32,
}

/// How some bytes have been written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Written {
    pub bytes: usize,
    /// They were posted to an empty mailbox, so a reader that does not poll must be woken.
    pub needs_bell: bool,
}

impl Bypass {
    pub fn incoming(&self) -> Option<&Mailbox> {
        self.incoming.as_ref()
    }

    pub fn outgoing(&self) -> Option<&Mailbox> {
        self.outgoing.as_ref()
    }

    /// Lets the other side post, from the end of the next read.
    pub fn open(&mut self) {
        self.is_open = true;
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Has the other side use the socket from now on. Says whether the mailbox still needs a read.
    pub fn close(&mut self) -> bool {
        self.is_open = false;
        self.incoming.as_ref().is_some_and(|it| it.close() > 0)
    }

    /// Writes only to the socket from now on.
    pub fn stop_posting(&mut self) {
        self.outgoing = None;
    }

    /// Whether the last read has left some of the mailbox's bytes behind.
    #[inline]
    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Reads the next bytes of the stream. `read_socket` need make no system call unless the socket has news.
    /// If it fails after the mailbox has given some bytes, its error is dropped.
    #[inline]
    pub fn read(
        &mut self,
        out: &mut [u8],
        read_socket: impl FnOnce(&mut [u8]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let mut taken = 0;
        if let Some(mailbox) = &self.incoming {
            if self.unread.is_empty() {
                self.unread = 0..mailbox.close();
            }
            taken = self.unread.len().min(out.len());
            mailbox.copy(self.unread.start, &mut out[..taken]);
            self.unread.start += taken;
        }
        let outcome = match &mut out[taken..] {
            [] => Err(ErrorKind::WouldBlock.into()),
            rest => read_socket(rest),
        };
        let count = *outcome.as_ref().unwrap_or(&0);
        self.received = self.received.wrapping_add(count as u32);
        if let Some(mailbox) = self.incoming.as_ref().filter(|_| self.unread.is_empty()) {
            mailbox.reset(self.received, self.is_open);
        }
        if taken > 0 { Ok(taken + count) } else { outcome }
    }

    /// Posts all of `bytes` if it can, and otherwise has `write_socket` write them.
    #[inline]
    pub fn write(
        &mut self,
        bytes: &[u8],
        write_socket: impl FnOnce(&[u8]) -> io::Result<usize>,
    ) -> io::Result<Written> {
        if let Some(held) = self.outgoing.as_ref().and_then(|it| it.post(bytes, self.sent)) {
            return Ok(Written { bytes: bytes.len(), needs_bell: held == 0 });
        }
        let count = write_socket(bytes)?;
        self.sent = self.sent.wrapping_add(count as u32);
        Ok(Written { bytes: count, needs_bell: false })
    }
}
