//! Times the event loop, and tells a round that was long from a thread that was not running.

use std::time::{Duration, Instant};

use gridlog_protocol::latency::STALL;
use gridlog_protocol::{Context, Stage};
use rustix::time::ClockId;

use crate::gauges::cpu_time;

/// Reading the thread's CPU time is a system call, so it is not done in every round. The reading
/// may be this much older than a round, which is little against a stall.
const READING_PERIOD: Duration = Duration::from_millis(10);

pub struct Stopwatch {
    /// When the last round ended.
    ended: Instant,
    /// The thread's CPU time, and when it was read.
    reading: (Duration, Instant),
}

impl Stopwatch {
    pub fn new(now: Instant) -> Stopwatch {
        Stopwatch { ended: now, reading: (Duration::ZERO, now) }
    }

    /// A round begins, which a timer wanted by `due` at the latest.
    pub fn on_woken(&mut self, due: Option<Instant>, now: Instant, cx: &mut Context) {
        if let Some(due) = due.filter(|&due| due < now) {
            let late = now - due.max(self.ended);
            cx.time(Stage::NotRunning, late);
            cx.observe_lateness(late);
        }
        if now - self.reading.1 > READING_PERIOD {
            self.reading = (cpu_time(ClockId::ThreadCPUTime), now);
        }
    }

    /// The thread's CPU time, as it was last read.
    pub fn cpu_time(&self) -> Duration {
        self.reading.0
    }

    pub fn on_round_ended(&mut self, began: Instant, cx: &mut Context) {
        self.ended = Instant::now();
        let took = self.ended - began;
        let worked = || cpu_time(ClockId::ThreadCPUTime).saturating_sub(self.reading.0);
        let was_held_up = took >= STALL && worked() < took / 2;
        cx.time(if was_held_up { Stage::NotRunning } else { Stage::EventLoop }, took);
    }
}
