//! Counts events over short periods, to tell how busy a thread is.

use std::time::{Duration, Instant};

pub const PERIOD: Duration = Duration::from_millis(10);

pub struct Meter {
    began: Instant,
    count: u32,
    last_count: u32,
}

impl Meter {
    pub fn new(now: Instant) -> Meter {
        Meter { began: now, count: 0, last_count: 0 }
    }

    #[inline]
    pub fn count(&mut self) {
        self.count = self.count.saturating_add(1);
    }

    /// The count of the last whole period. It is zero if nobody has asked for a whole period since.
    #[inline]
    pub fn last_period(&mut self, now: Instant) -> u32 {
        if now >= self.began + PERIOD {
            let last_count = if now < self.began + 2 * PERIOD { self.count } else { 0 };
            *self = Meter { began: now, count: 0, last_count };
        }
        self.last_count
    }
}
