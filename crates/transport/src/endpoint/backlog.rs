//! How long a client's requests wait in its socket, where admission cannot see them.

use std::time::{Duration, Instant};

/// Most of such a queue is in the sender's buffer, which cannot be seen from here. Linux lets that
/// grow to 4 MiB.
const UNSEEN_BYTES: usize = 4 << 20;
/// Only a read this short shows that the sender has no more. A longer one that empties the socket
/// may just have reached the end of TCP's window.
const TRICKLE_BYTES: usize = 8 << 10;

/// Of one socket, for as long as every read is long.
#[derive(Default)]
pub struct Backlog(Option<Standing>);

struct Standing {
    since: Instant,
    last_read: Instant,
    last_turn: Duration,
}

impl Backlog {
    /// Says how long the bytes of a read may have waited: no longer than since this socket, or the
    /// whole endpoint, had `caught_up`, nor than it takes to read all that a socket can hold.
    pub fn on_read(&mut self, bytes: usize, caught_up: Instant, now: Instant) -> Duration {
        if bytes < TRICKLE_BYTES {
            self.0 = None;
            return Duration::ZERO;
        }
        let fresh = Standing { since: now, last_read: now, last_turn: Duration::ZERO };
        let Standing { since, last_read, last_turn } = self.0.get_or_insert(fresh);
        let turn = now - std::mem::replace(last_read, now);
        // The shorter of two, so that one pause is not taken for load.
        let usual_turn = turn.min(std::mem::replace(last_turn, turn));
        (now - caught_up.max(*since)).min(usual_turn * UNSEEN_BYTES.div_ceil(bytes) as u32)
    }
}
