//! Clients' connections, and the bounds on the file descriptors and memory that they may hold.
//!
//! When either runs out, it is taken from the tenant that has the most. A tenant that may use only
//! some volumes also has a limit of its own on its memory.

use std::collections::BinaryHeap;

use gridlog_machine::cache::fetch_span;
use gridlog_protocol::{ConnId, Formats, Principal};
use mio::Token;

use super::connection::{Connection, Key, Party};
use super::hangup::Hangup;
use super::mailboxes::Local;
use super::serving::ROUND_SOCKETS;
use super::{Endpoint, Notice, socket};
use crate::frame::HEADER_BYTES;
use crate::handshake::Rejection;
use crate::tls::{Grant, Holder};

/// A corked client's answers go at once when they come to this.
const MOST_CORKED_BYTES: usize = 32 << 10;
/// A corked client's buffer starts at this size, so that it seldom has to grow.
const USUAL_CORKED_BYTES: usize = 8 << 10;

impl Endpoint {
    /// Queues encoded responses until the next [`flush`](Self::flush), if the client is still there.
    /// Under load they may [wait a little longer](super::corking).
    #[inline]
    pub fn answer(&mut self, conn: ConnId, responses: &[u8]) {
        let Some(&key) = self.clients.get(&conn) else { return };
        let Connection { outbox, client, stream, .. } = &mut self.connections[key];
        if outbox.len() >= self.limits.client_queue_bytes {
            return self.close(key, Hangup::Hoarding);
        }
        if outbox.is_empty() {
            stream.local.iter().for_each(Local::prefetch_outgoing);
            let clients = if self.beat.is_some() { 0 } else { self.clients.len() };
            self.corking.on_first(key, &mut client.cork, clients, self.now);
            let expected_bytes = if client.cork.is_held { USUAL_CORKED_BYTES } else { 0 };
            outbox.raw().reserve(expected_bytes.max(HEADER_BYTES + responses.len()));
        } else {
            self.corking.on_joined(&mut client.cork);
        }
        outbox.record(|bytes| bytes.extend_from_slice(responses));
        if !client.cork.is_held || outbox.len() >= MOST_CORKED_BYTES {
            self.uncork(key);
        }
    }

    /// Only a hint that this client is about to be answered. Among a thousand clients each lookup is a
    /// few cache misses, and those of lookups that follow each other at once overlap.
    #[inline]
    pub fn expect_answer(&self, conn: ConnId) {
        self.clients.get(&conn).inspect(|&&key| self.prefetch_connection(key));
    }

    #[inline]
    pub(super) fn prefetch_connection(&self, key: Key) {
        self.connections.get(key).inspect(|&it| fetch_span(it, size_of::<Connection>()));
    }

    #[inline]
    pub(super) fn uncork(&mut self, key: Key) {
        self.connections[key].client.cork.is_held = false;
        self.mark_dirty(key);
    }

    pub(super) fn accept_client(&mut self, key: Key, formats: Formats) -> Result<(), Hangup> {
        let holder = self.connections[key].stream.holder();
        if self.tls.is_some() && holder.is_none() {
            return Err(Hangup::Refused(Rejection::WrongCertificate));
        }
        if holder.as_ref().is_some_and(|it| self.is_removed(it)) {
            return Err(Hangup::Refused(Rejection::Removed));
        }
        let tenant = holder.as_ref().map(Holder::principal).unwrap_or_default();
        if self.is_full() || self.clients.len() >= self.limits.clients {
            // Two more, or tenants with equal shares would take turns at evicting each other.
            let evicted = self.connection_to_evict(self.tenants.connection_count(tenant) + 2);
            self.close(evicted.ok_or(Hangup::Refused(Rejection::Full))?, Hangup::Crowded);
        }
        // Whoever knows this number can have answers sent here, so it must be unguessable.
        let conn = ConnId(rand::random());
        self.clients.insert(conn, key);
        self.connections[key].client.tenant = tenant;
        self.tenants.add(tenant, key);
        let is_confined =
            matches!(holder.as_ref().and_then(|it| it.kind.grant()), Some(Grant::Only(_)));
        self.tenants.set_limit(tenant, is_confined.then_some(self.limits.tenant_bytes));
        if is_confined {
            socket::limit_unsent_bytes(&self.connections[key].stream.socket);
        }
        self.offer_mailboxes(key);
        self.welcome(key, Party::Client(conn), formats);
        let introduction = self.connections[key].stream.take_introduction();
        self.notices.push(Notice::ClientOpened(conn, holder, introduction));
        self.delegate_if_busy(key)
    }

    /// Whether more clients wait than one round serves.
    #[inline]
    pub(super) fn is_behind(&self) -> bool {
        self.tenants.waiting.len() > ROUND_SOCKETS
    }

    /// Follows each read of a client's socket, and hands that to an I/O thread if the event loop is busy.
    #[inline]
    pub(super) fn delegate_if_busy(&mut self, key: Key) -> Result<(), Hangup> {
        let is_behind = self.is_behind();
        let is_busy =
            self.io_threads.on_read(self.limits.busy_reads_per_second, is_behind, self.now);
        let Connection { stream, blocked, .. } = &mut self.connections[key];
        // A thread would report bytes that are waiting, but not the room that a full socket awaits.
        let has_mailboxes = stream.local.as_ref().is_some_and(Local::has_mailboxes);
        if is_busy && stream.delegated.is_none() && !*blocked && !has_mailboxes {
            self.poller.forget(&stream.socket)?;
            stream.delegated = Some(self.io_threads.delegate(stream.socket.clone(), Token(key)));
        }
        Ok(())
    }

    pub(super) fn make_room_for_link(&mut self) {
        if self.is_full()
            && let Some(key) = self.connection_to_evict(1)
        {
            self.close(key, Hangup::Crowded);
        }
    }

    /// Whether it has no descriptor for another connection, even once mailboxes have given up theirs.
    fn is_full(&mut self) -> bool {
        while self.descriptors_in_use() >= self.limits.connections {
            if !self.release_a_bell() {
                return true;
            }
        }
        false
    }

    /// Of those that [`Limits::connections`](super::Limits::connections) bounds.
    pub(super) fn descriptors_in_use(&self) -> usize {
        self.connections.len() - self.strangers.len() + self.mailboxes.descriptors()
    }

    /// A connection of the tenant that has the most, if that is `at_least` so many.
    fn connection_to_evict(&self, at_least: usize) -> Option<Key> {
        let most = self.tenants.holdings().map(|(.., keys)| keys).max_by_key(|keys| keys.len())?;
        most.iter().next().copied().filter(|_| most.len() >= at_least)
    }

    /// A gateway's connection counts towards the tenant that it acts for.
    pub(super) fn move_to_tenant(&mut self, key: Key, tenant: Principal) {
        let client = &mut self.connections[key].client;
        if client.tenant != tenant {
            self.tenants.remove(client.tenant, key, std::mem::take(&mut client.counted_bytes));
            self.tenants.add(tenant, key);
            client.tenant = tenant;
        }
    }

    /// Brings a client's part of its tenant's memory up to date.
    pub(super) fn count_bytes(&mut self, key: Key) {
        let connection = &mut self.connections[key];
        if let Party::Client(_) = connection.party {
            let held = connection.held_bytes();
            let before = std::mem::replace(&mut connection.client.counted_bytes, held);
            self.tenants.recount(connection.client.tenant, before, held);
        }
    }

    pub(super) fn cut_off_hoarders(&mut self) {
        while let Some((tenant, limit_bytes)) = self.tenants.take_over_limit() {
            self.shrink(|it| it == tenant, limit_bytes);
        }
        if self.tenants.held_bytes() > self.limits.all_clients_bytes {
            self.shrink(|_| true, self.limits.all_clients_bytes);
        }
    }

    /// While the `chosen` tenants hold too much, closes the largest connection of the one that holds
    /// the most. It goes well below the limit, since finding the largest means looking at them all.
    fn shrink(&mut self, chosen: impl Fn(Principal) -> bool, limit_bytes: usize) {
        let sized = |&key: &Key| (self.connections[key].client.counted_bytes, key);
        let (mut total_bytes, mut tenants, mut connections) = (0, BinaryHeap::new(), Vec::new());
        for (_, held_bytes, keys) in self.tenants.holdings().filter(|&(it, ..)| chosen(it)) {
            total_bytes += held_bytes;
            tenants.push((held_bytes, connections.len()));
            connections.push(keys.iter().map(sized).collect::<BinaryHeap<_>>());
        }
        while total_bytes > limit_bytes / 4 * 3 {
            let (held_bytes, tenant) = tenants.pop().expect("some tenant holds those bytes");
            let (freed_bytes, key) = connections[tenant].pop().expect("in some connection");
            self.close(key, Hangup::Hoarding);
            total_bytes -= freed_bytes;
            tenants.push((held_bytes - freed_bytes, tenant));
        }
    }
}
