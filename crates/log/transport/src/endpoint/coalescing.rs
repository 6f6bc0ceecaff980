//! Coalescing of wakeups, as a network card coalesces its interrupts.
//!
//! Waking a thread costs several times what reading a request does, and the sender pays as well. So
//! a thread that many clients keep busy starts a round at most every [`SHORTEST_GAP`], and sleeps
//! through what arrives in between. The gap grows with the traffic, since a busy machine needs the time
//! more. A thread with few clients or little traffic never waits.

use std::time::{Duration, Instant};

use super::meter::Meter;

pub const SHORTEST_GAP: Duration = Duration::from_micros(200);
const LONGEST_GAP: Duration = Duration::from_micros(800);
/// Linux lets a thread oversleep by this much.
pub const TIMER_SLACK: Duration = Duration::from_micros(50);
/// With fewer reads in a period, most pauses would save no wakeup.
const BUSY_READS: u32 = 100;
/// A few clients that each wait for their last answer would be slowed by every pause.
const MANY_CLIENTS: usize = 128;

pub struct Coalescing {
    reads: Meter,
}

impl Coalescing {
    pub fn new(now: Instant) -> Coalescing {
        Coalescing { reads: Meter::new(now) }
    }

    /// Counts a read of a client's socket.
    #[inline]
    pub fn on_read(&mut self) {
        self.reads.count();
    }

    /// Whether many clients keep the thread so busy that it pauses.
    pub fn is_on(&mut self, clients: usize, now: Instant) -> bool {
        self.reads.last_period(now) >= BUSY_READS && clients >= MANY_CLIENTS
    }

    /// The [`pause`](Self::pause) of a thread that is only just busy.
    pub fn shortest_pause(began: Instant, now: Instant) -> Duration {
        (began + SHORTEST_GAP).saturating_duration_since(now + TIMER_SLACK)
    }

    /// How long to sleep after the round that `began` then, before looking for more work.
    pub fn pause(&mut self, clients: usize, began: Instant, now: Instant) -> Duration {
        if !self.is_on(clients, now) {
            return Duration::ZERO;
        }
        let reads = self.reads.last_period(now);
        let end = began + (SHORTEST_GAP * reads / BUSY_READS).min(LONGEST_GAP);
        end.saturating_duration_since(now + TIMER_SLACK)
    }
}

#[cfg(test)]
mod tests {
    use super::super::meter::PERIOD;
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
        assert_eq!(pause_after(1000, 100), SHORTEST_GAP - TIMER_SLACK);
        assert_eq!(pause_after(1000, 1000), LONGEST_GAP - TIMER_SLACK);
        assert_eq!(pause_after(1000, 10), Duration::ZERO);
        assert_eq!(pause_after(10, 1000), Duration::ZERO);
    }
}
