//! Coalescing of wakeups, as a network card coalesces its interrupts.
//!
//! Waking a thread costs several times what reading a request does, and the sender pays as well. So
//! a thread that many clients keep busy starts a round at most every [`ROUND_GAP`], and sleeps
//! through what arrives in between. A thread with few clients or little traffic never waits.

use std::time::{Duration, Instant};

const ROUND_GAP: Duration = Duration::from_micros(200);
/// Linux lets a thread oversleep by this much.
const TIMER_SLACK: Duration = Duration::from_micros(50);
/// The traffic is measured over periods of this length.
const PERIOD: Duration = Duration::from_millis(10);
/// With fewer reads in a period, most pauses would save no wakeup.
const BUSY_READS: usize = 100;
/// A few clients that each wait for their last answer would be slowed by every pause.
const MANY_CLIENTS: usize = 128;

pub struct Coalescing {
    period_began: Instant,
    reads: usize,
    was_busy: bool,
}

impl Coalescing {
    pub fn new(now: Instant) -> Coalescing {
        Coalescing { period_began: now, reads: 0, was_busy: false }
    }

    /// Counts a read of a client's socket.
    #[inline]
    pub fn on_read(&mut self) {
        self.reads += 1;
    }

    /// How long to sleep after the round that `began` then, before looking for more work.
    pub fn pause(&mut self, clients: usize, began: Instant, now: Instant) -> Duration {
        if now >= self.period_began + PERIOD {
            self.was_busy = self.reads >= BUSY_READS && now < self.period_began + 2 * PERIOD;
            (self.period_began, self.reads) = (now, 0);
        }
        let applies = self.was_busy && clients >= MANY_CLIENTS;
        let end = if applies { began + ROUND_GAP } else { now };
        end.saturating_duration_since(now + TIMER_SLACK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pause after a period in which `clients` were read so many times.
    fn pause_after(clients: usize, reads: usize) -> Duration {
        let began = Instant::now();
        let mut coalescing = Coalescing::new(began);
        (0..reads).for_each(|_| coalescing.on_read());
        coalescing.pause(clients, began + PERIOD, began + PERIOD)
    }

    #[test]
    fn only_a_thread_that_many_clients_keep_busy_pauses() {
        assert_eq!(pause_after(1000, 1000), ROUND_GAP - TIMER_SLACK);
        assert_eq!(pause_after(1000, 10), Duration::ZERO);
        assert_eq!(pause_after(10, 1000), Duration::ZERO);
    }
}
