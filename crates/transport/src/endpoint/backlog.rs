//! How long a client's requests wait in its socket, where admission cannot see them.

use std::time::{Duration, Instant};

/// Most of such a queue is in the sender's buffer, which cannot be seen from here. Linux lets that
/// grow to 4 MiB.
const UNSEEN_BYTES: usize = 4 << 20;
/// One read this short shows that the sender has no more.
const TRICKLE_BYTES: usize = 8 << 10;
/// So do this many longer ones in a row that empty the socket. One alone may just have reached the
/// end of TCP's window, but a sender that is behind fills some of them.
const EMPTYING_READS: u32 = 3;

/// Of one socket, since its sender was last seen to have no more.
#[derive(Default)]
pub struct Backlog(Option<Standing>);

struct Standing {
    since: Instant,
    last_read: Instant,
    last_turn: Duration,
    emptied: u32,
}

impl Backlog {
    /// Says how long the bytes of a read may have waited: no longer than since this socket, or all
    /// of its tenant's, had `caught_up`, nor than it takes to read all that a socket can hold.
    pub fn on_read(
        &mut self,
        bytes: usize,
        room: usize,
        caught_up: Instant,
        now: Instant,
    ) -> Duration {
        let fresh = Standing { since: now, last_read: now, last_turn: Duration::ZERO, emptied: 0 };
        let Standing { since, last_read, last_turn, emptied } = self.0.get_or_insert(fresh);
        *emptied = if bytes < room { *emptied + 1 } else { 0 };
        if bytes < TRICKLE_BYTES || *emptied == EMPTYING_READS {
            self.0 = None;
            return Duration::ZERO;
        }
        let turn = now - std::mem::replace(last_read, now);
        // The shorter of two, so that one pause is not taken for load.
        let usual_turn = turn.min(std::mem::replace(last_turn, turn));
        (now - caught_up.max(*since)).min(usual_turn * UNSEEN_BYTES.div_ceil(bytes) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: usize = 64 << 10;

    /// With a read every 2 ms for a second, by an endpoint that never catches up.
    fn longest_wait(sizes: &[usize]) -> Duration {
        let (mut backlog, began) = (Backlog::default(), Instant::now());
        let reads =
            (1..500).map(|turn| began + Duration::from_millis(2) * turn).zip(sizes.iter().cycle());
        reads.map(|(now, &bytes)| backlog.on_read(bytes, ROOM, began, now)).max().unwrap()
    }

    #[test]
    fn a_socket_that_every_read_empties_has_no_backlog_though_the_endpoint_stays_busy() {
        assert!(longest_wait(&[14_000]) <= Duration::from_millis(2));
        assert!(longest_wait(&[ROOM, ROOM, 20_000]) > Duration::from_millis(100));
    }
}
