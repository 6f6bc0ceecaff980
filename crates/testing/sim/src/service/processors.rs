//! Processors that all nodes share, as when a whole cluster runs on one machine.
//!
//! Threads wait for them in one queue. So every message slows every node, and a remedy for slowness that
//! sends more messages feeds itself.

use std::time::Duration;

use gridlog_protocol::Time;

/// What it costs to wake a thread on a busy virtual machine.
const WAKING: Duration = Duration::from_micros(45);
/// What both ends together spend on a new connection.
const CONNECTING: Duration = Duration::from_micros(300);

pub struct Processors {
    cores: f64,
    /// When they will have done all that they have been given, since the world began.
    free_at: Duration,
    pub busy: Duration,
}

impl Processors {
    pub fn new(cores: f64) -> Processors {
        Processors { cores, free_at: Duration::ZERO, busy: Duration::ZERO }
    }

    /// When a thread that is woken `now` begins to run.
    pub fn wake(&mut self, now: Time) -> Time {
        self.spend(WAKING, now);
        Time::default() + self.free_at
    }

    pub fn connect(&mut self, now: Time) {
        self.spend(CONNECTING, now);
    }

    pub fn spend(&mut self, work: Duration, now: Time) {
        self.free_at = self.free_at.max(now.since(Time::default())) + work.div_f64(self.cores);
        self.busy += work;
    }
}
