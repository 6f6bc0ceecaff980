//! Clients' connections, and the bounds on what they may hold.

use std::cmp::Reverse;

use gridlog_protocol::ConnId;

use super::connection::{Hangup, Key, Party};
use super::{Endpoint, Notice};
use crate::handshake::Rejection;

impl Endpoint {
    /// Queues encoded responses until the next [`flush`](Self::flush), if the client is still there.
    #[inline]
    pub fn answer(&mut self, conn: ConnId, responses: &[u8]) {
        let Some(&key) = self.clients.get(&conn) else { return };
        let outbox = &mut self.connections[key].outbox;
        if outbox.len() >= self.limits.client_queue_bytes {
            return self.close(key, Hangup::Hoarding);
        }
        outbox.record(|bytes| bytes.extend_from_slice(responses));
        self.mark_dirty(key);
    }

    pub(super) fn accept_client(&mut self, key: Key) -> Result<(), Hangup> {
        if self.is_full() {
            return Err(Hangup::Refused(Rejection::Full));
        }
        let holder = self.connections[key].stream.holder();
        if self.tls.is_some() && holder.is_none() {
            return Err(Hangup::Refused(Rejection::WrongCertificate));
        }
        let conn = ConnId(rand::random());
        self.clients.insert(conn, key);
        self.welcome(key, Party::Client(conn));
        self.notices.push(Notice::ClientOpened(conn, holder));
        Ok(())
    }

    pub(super) fn make_room_for_link(&mut self) {
        if self.is_full()
            && let Some(&key) = self.clients.values().next()
        {
            self.close(key, Hangup::Crowded);
        }
    }

    fn is_full(&self) -> bool {
        self.connections.len() - self.strangers.len() >= self.limits.connections
    }

    /// Brings a client's share of the memory up to date.
    pub(super) fn count_bytes(&mut self, key: Key) {
        let connection = &mut self.connections[key];
        if let Party::Client(_) = connection.party {
            let held = connection.outbox.len() + connection.frames.held_bytes();
            self.client_bytes = self.client_bytes + held - connection.counted_bytes;
            connection.counted_bytes = held;
        }
    }

    /// Goes well below the bound, since finding the largest means looking at them all.
    pub(super) fn cut_off_hoarders(&mut self) {
        if self.client_bytes <= self.limits.all_clients_bytes {
            return;
        }
        let mut keys: Vec<Key> = self.clients.values().copied().collect();
        keys.sort_unstable_by_key(|&key| Reverse(self.connections[key].counted_bytes));
        for key in keys {
            if self.client_bytes <= self.limits.all_clients_bytes / 4 * 3 {
                break;
            }
            self.close(key, Hangup::Hoarding);
        }
    }
}
