//! A sidecar's side of its clients' [mailboxes](crate::mailbox): offering them, and polling them.
//!
//! Polling adds little latency, since it begins only once the endpoint [sleeps through](super::coalescing)
//! its sockets' news anyway. A client that has posted then waits for its tenant's turn like any other.
//!
//! An endpoint that falls behind keeps its mailboxes open. On their sockets its clients would cost it
//! and themselves over twice as much, and it might never catch up.

use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashSet;
use gridlog_machine::cache::fetch_line;
use gridlog_protocol::ConnId;

use super::coalescing::SHORTEST_GAP;
use super::connection::{Key, Party};
use super::socket::Socket;
use super::{Endpoint, Handler};
use crate::mailbox::{Bell, Bypass, Mailbox, Offer};

/// So many polls of an empty mailbox cost about as much as one read of a socket. Idleness is not measured
/// in time, since then a stall of the host would close every mailbox just before its backlog comes.
const IDLE_POLLS: u64 = 250;
/// A client has accepted an offer before it sends anything in answer to the reply. Only pings come sooner.
const READS_TO_ACCEPT: u8 = 8;

/// How far a poll prefetches ahead.
const AHEAD: usize = 16;

/// What a local connection has besides its socket.
#[derive(Default)]
pub struct Local {
    bypass: Bypass,
    stage: Stage,
    /// The incoming mailbox, unless it is among those that are polled. While it is here, it is
    /// closed or its connection is readable.
    unpolled: Option<Mailbox>,
    /// The socket may have bytes, or its end. A connection may be readable for its mailbox alone.
    pub socket_has_news: bool,
    /// Answers have been posted since the bell last rang.
    owes_ring: bool,
}

#[derive(Default)]
enum Stage {
    /// It holds no descriptor besides its socket.
    #[default]
    Plain,
    Offered {
        offer: Box<Offer>,
        is_sent: bool,
        reads_left: u8,
    },
    Ringing(Arc<Bell>),
}

impl Local {
    /// A socket with mailboxes is never given to an I/O thread.
    pub fn has_mailboxes(&self) -> bool {
        self.bypass.incoming().is_some() || matches!(self.stage, Stage::Offered { .. })
    }

    pub fn read(&mut self, mut socket: &Socket, out: &mut [u8]) -> io::Result<usize> {
        self.bypass.read(out, |rest| match self.socket_has_news {
            true => socket.read(rest),
            false => Err(ErrorKind::WouldBlock.into()),
        })
    }

    /// Answers will be posted at the end of the round.
    #[inline]
    pub fn prefetch_outgoing(&self) {
        self.bypass.outgoing().inspect(|it| it.hint().prefetch());
        if let Stage::Ringing(bell) = &self.stage {
            fetch_line(Arc::as_ptr(bell));
        }
    }

    pub fn writer<'a>(&'a mut self, socket: &'a Socket) -> Writer<'a> {
        Writer { local: self, socket }
    }

    /// The bell, if it is to be rung.
    #[inline]
    pub fn take_ring(&mut self) -> Option<&Arc<Bell>> {
        match (std::mem::take(&mut self.owes_ring), &self.stage) {
            (true, Stage::Ringing(bell)) => Some(bell),
            _ => None,
        }
    }

    fn descriptors(&self) -> usize {
        match self.stage {
            Stage::Plain => 0,
            Stage::Offered { .. } => 2,
            Stage::Ringing(_) => 1,
        }
    }

    fn follow_offer(&mut self) {
        self.stage = match std::mem::take(&mut self.stage) {
            Stage::Offered { offer, .. } if offer.is_accepted() => {
                let bell = offer.conclude(&mut self.bypass);
                self.unpolled = self.bypass.incoming().cloned();
                Stage::Ringing(Arc::new(bell))
            }
            Stage::Offered { reads_left: 0, .. } => Stage::Plain,
            Stage::Offered { offer, is_sent, reads_left } => {
                Stage::Offered { offer, is_sent, reads_left: reads_left - 1 }
            }
            other => other,
        };
    }

    /// Its answers go by socket from now on.
    fn release_descriptors(&mut self) {
        self.bypass.stop_posting();
        self.stage = Stage::Plain;
    }
}

pub struct Writer<'a> {
    local: &'a mut Local,
    socket: &'a Socket,
}

impl Write for Writer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Local { bypass, stage, owes_ring, .. } = self.local;
        let written = bypass.write(bytes, |bytes| {
            // If the descriptors cannot be sent, as when too many are on their way, the offer lapses.
            if let Stage::Offered { offer, is_sent, .. } = stage
                && !std::mem::replace(is_sent, true)
                && let Ok(count) = offer.send(self.socket, bytes)
            {
                return Ok(count);
            }
            self.socket.write(bytes)
        })?;
        *owes_ring |= written.needs_bell;
        Ok(written.bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// What an endpoint knows of all its mailboxes.
#[derive(Default)]
pub struct Mailboxes {
    /// Those that are open, but for those whose clients wait for a turn. A client that has gone stays
    /// here until it is found idle.
    polled: Vec<Polled>,
    polled_at: Option<Instant>,
    /// How many polls there have been.
    polls: u64,
    /// Those that a poll has taken out of `polled`. Kept between polls only for its allocation.
    found: Vec<Polled>,
    /// The endpoint polls for a while after it was last busy. A stall makes it seem idle, just when
    /// it can least afford its sockets.
    polls_left: u64,
    /// The connections that hold descriptors besides their sockets, and how many that makes.
    holders: HashSet<Key>,
    descriptors: usize,
}

struct Polled {
    mailbox: Mailbox,
    key: Key,
    conn: ConnId,
    /// The count of polls when it was put here.
    used: u64,
}

impl Mailboxes {
    /// Whether some client may post without waking the endpoint.
    pub fn any_is_open(&self) -> bool {
        !self.polled.is_empty()
    }

    pub fn descriptors(&self) -> usize {
        self.descriptors
    }

    /// Makes a change that may alter which descriptors a connection holds.
    fn change(&mut self, key: Key, local: &mut Local, change: impl FnOnce(&mut Local)) {
        self.descriptors -= local.descriptors();
        change(local);
        self.descriptors += local.descriptors();
        match local.descriptors() {
            0 => self.holders.remove(&key),
            _ => self.holders.insert(key),
        };
    }

    pub fn release_descriptors(&mut self, key: Key, local: &mut Local) {
        self.change(key, local, Local::release_descriptors);
    }
}

impl Endpoint {
    /// Makes an offer to a local client that is about to get its reply, if descriptors are to spare.
    pub(super) fn offer_mailboxes(&mut self, key: Key) {
        let has_room = self.descriptors_in_use() + 2 < self.limits.connections;
        if let Some(local) = self.connections[key].stream.local.as_mut().filter(|_| has_room)
            && let Ok(offer) = Offer::new(key).map(Box::new)
        {
            let stage = Stage::Offered { offer, is_sent: false, reads_left: READS_TO_ACCEPT };
            self.mailboxes.change(key, local, |local| local.stage = stage);
        }
    }

    /// Frees a descriptor or two that no connection needs. Says whether there was any.
    pub(super) fn release_a_bell(&mut self) -> bool {
        let Some(&key) = self.mailboxes.holders.iter().next() else { return false };
        let local = self.connections[key].stream.local.as_mut().expect("only those hold any");
        self.mailboxes.release_descriptors(key, local);
        true
    }

    /// Comes before each read of a client, which then leaves its mailbox open if the endpoint polls.
    #[inline]
    pub(super) fn prepare_mailbox(&mut self, key: Key, conn: ConnId) {
        let Some(local) = &mut self.connections[key].stream.local else { return };
        if let Stage::Offered { .. } = local.stage {
            self.mailboxes.change(key, local, Local::follow_offer);
        }
        let Mailboxes { polled, polls, polls_left, .. } = &mut self.mailboxes;
        if *polls_left > 0 {
            if let Some(mailbox) = local.unpolled.take() {
                local.bypass.open();
                polled.push(Polled { mailbox, key, conn, used: *polls });
            }
        } else if local.unpolled.is_some() && local.bypass.is_open() {
            local.bypass.close();
        }
    }

    /// Finds the clients that have posted. It closes the mailboxes that are idle, or all if the endpoint is.
    pub(super) fn poll_mailboxes(&mut self, handler: &impl Handler) {
        let now = self.now;
        // Rounds follow each other at once while there is a backlog.
        if self.mailboxes.any_is_open()
            && self.mailboxes.polled_at.is_some_and(|at| now < at + SHORTEST_GAP / 2)
        {
            return;
        }
        // One that is behind makes few reads, each of many requests.
        let is_busy = self.coalescing.is_on(self.clients.len(), now) || self.is_behind();
        let Mailboxes { polled, polled_at, polls, found, polls_left, .. } = &mut self.mailboxes;
        (*polled_at, *polls) = (Some(now), *polls + 1);
        *polls_left = match is_busy {
            true => IDLE_POLLS,
            false if polled.is_empty() && self.tenants.waiting.is_empty() => 0,
            false => polls_left.saturating_sub(1),
        };
        // Each mailbox is on a page of its own, and a full one is in another core's cache. So all are
        // looked at before any is acted on, which lets the misses overlap.
        for index in (0..polled.len()).rev() {
            polled.get(index.wrapping_sub(AHEAD)).inspect(|it| it.mailbox.prefetch_state());
            let Polled { mailbox, used, .. } = &polled[index];
            if !mailbox.is_empty() || *polls_left == 0 || *used + IDLE_POLLS < *polls {
                found.push(polled.swap_remove(index));
            }
        }
        self.schedule_found(handler);
    }

    /// Queues the clients that have posted, and closes the mailboxes of the others that were found.
    fn schedule_found(&mut self, handler: &impl Handler) {
        let mut found = std::mem::take(&mut self.mailboxes.found);
        for Polled { mailbox, key, conn, .. } in &found {
            mailbox.hint().prefetch();
            self.prefetch_connection(*key);
            handler.expect_requests(*conn);
        }
        for Polled { mailbox, key, conn, .. } in found.drain(..) {
            let connection = self.connections.get_mut(key);
            let Some(connection) = connection.filter(|it| it.party == Party::Client(conn)) else {
                continue;
            };
            let local = connection.stream.local.as_mut().expect("only those have mailboxes");
            let has_posted = !mailbox.is_empty() || local.bypass.close();
            local.unpolled = Some(mailbox);
            if has_posted && !std::mem::replace(&mut connection.readable, true) {
                self.schedule(key);
            }
        }
        self.mailboxes.found = found;
    }
}
