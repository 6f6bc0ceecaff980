//! What the process costs. The kernel keeps these counts anyway, so the hot path pays nothing.

use std::time::{Duration, Instant};

use gridlog_protocol::Time;
use gridlog_protocol::wire::status::ProcessStatus;
use rustix::time::{ClockId, clock_gettime};

use crate::process::Seat;

const BUSY_PERIOD: Duration = Duration::from_secs(1);

pub struct Gauges {
    seat: Seat,
    started: Instant,
    sampled: Instant,
    /// How long each thread had worked by then.
    worked: Vec<Duration>,
}

impl Gauges {
    pub fn new(seat: Seat, started: Instant) -> Gauges {
        Gauges { seat, started, sampled: started, worked: Vec::new() }
    }

    pub fn read(&self, status: &mut ProcessStatus) {
        status.version = gridlog_protocol::version();
        status.pid = std::process::id();
        status.uptime_ms = self.started.elapsed().as_millis() as u64;
        status.cpu_ms = self.cpu_time().as_millis() as u64;
        status.resident_bytes = crate::resident_bytes();
    }

    fn cpu_time(&self) -> Duration {
        self.seat.cpu_time(cpu_time(ClockId::ThreadCPUTime), || cpu_time(ClockId::ProcessCPUTime))
    }

    /// Once in a while, works out the load of the busiest among the calling thread and the lanes.
    pub fn sample_busy(
        &mut self,
        now: Instant,
        lanes: impl FnOnce() -> Vec<Duration>,
        status: &mut ProcessStatus,
    ) {
        let period = now - self.sampled;
        if period < BUSY_PERIOD {
            return;
        }
        let mut worked = lanes();
        worked.push(cpu_time(ClockId::ThreadCPUTime));
        self.worked.resize(worked.len(), Duration::ZERO);
        let spells = worked.iter().zip(&self.worked).map(|(&now, &then)| now.saturating_sub(then));
        status.busy = spells.max().unwrap_or_default().div_duration_f32(period).min(1.0);
        (self.sampled, self.worked) = (now, worked);
    }
}

/// The roles' clock starts with the process.
pub fn uptime_ms(at: Time) -> u64 {
    at.since(Time::default()).as_millis() as u64
}

pub fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}
