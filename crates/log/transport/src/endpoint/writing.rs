//! Writing what a round has queued.

use std::io;

use mio::Token;

use super::Endpoint;
use super::connection::{Key, Party};
use super::mailboxes::Local;
use super::stream::Stream;

/// A server's busy link keeps a buffer of this size between rounds. No other connection keeps any.
const LINK_BUFFER_BYTES: usize = 256 << 10;
/// A round writes all of its own answers, but only this much of those that earlier rounds could
/// not. Otherwise a client could save up answers and then have a round encrypt them all at once.
const OVERDUE_BYTES_PER_ROUND: usize = 256 << 10;

impl Endpoint {
    pub(super) fn write_round(&mut self) {
        while let Some(key) = self.corking.pop_ended(self.now) {
            if self.connections.get(key).is_some_and(|it| it.client.cork.is_held) {
                self.uncork(key);
            }
        }
        let mut overdue_budget = OVERDUE_BYTES_PER_ROUND;
        // Those that get none of the budget go first in the next round.
        let (mut passed_over, mut cut_short) = (Vec::new(), Vec::new());
        let mut dirty = std::mem::take(&mut self.dirty);
        // A write has several hops ahead of it, and must not wait at each for hundreds of clients' packets.
        dirty.sort_by_key(|&key| match self.connections.get(key).map(|it| it.party) {
            Some(Party::Node(link)) => link.class as u8,
            _ => u8::MAX,
        });
        for key in dirty.drain(..) {
            let unfinished = if overdue_budget == 0 { &mut passed_over } else { &mut cut_short };
            match self.write(key, &mut overdue_budget) {
                Ok(has_more) => unfinished.extend(has_more.then_some(key)),
                Err(error) => self.close(key, error.into()),
            }
        }
        self.dirty = dirty;
        passed_over.into_iter().chain(cut_short).for_each(|key| self.mark_dirty(key));
    }

    /// Says whether the connection has more that its socket might take.
    fn write(&mut self, key: Key, overdue_budget: &mut usize) -> io::Result<bool> {
        let Some(connection) = self.connections.get_mut(key).filter(|it| it.dirty) else {
            return Ok(false);
        };
        connection.dirty = false;
        if !connection.blocked && connection.has_output() {
            let deferred = connection.client.overdue_bytes.saturating_sub(*overdue_budget);
            *overdue_budget -= connection.client.overdue_bytes - deferred;
            let (most, sent) = (connection.outbox.len() - deferred, &mut self.traffic.bytes_out);
            let sent_before = *sent;
            connection.blocked = connection.stream.write(&mut connection.outbox, most, sent)?;
            let Stream { socket, delegated, local, .. } = &mut connection.stream;
            if let Some(bell) = local.as_mut().and_then(Local::take_ring) {
                self.io_threads.ring(bell, Token(key));
            }
            if connection.blocked && socket.is_local() && delegated.is_none() {
                self.poller.watch_writes_too(socket, Token(key))?;
            }
            connection.picked_up |= *sent > sent_before;
            self.traffic.writes += 1;
            let is_busy_link = matches!(connection.party, Party::Node(_)) && !connection.blocked;
            connection.outbox.release(if is_busy_link { LINK_BUFFER_BYTES } else { 0 });
            // There may be hundreds of these, and the budget counts only what waits in their buffers.
            if connection.is_sidecar {
                connection.outbox.fit();
            }
        }
        let has_more = !connection.blocked && connection.has_output();
        if let Party::Client(_) = connection.party {
            connection.client.overdue_bytes = connection.outbox.len();
            self.count_bytes(key);
            self.schedule(key);
        }
        Ok(has_more)
    }

    #[inline]
    pub(super) fn mark_dirty(&mut self, key: Key) {
        if !std::mem::replace(&mut self.connections[key].dirty, true) {
            self.dirty.push(key);
        }
    }
}
