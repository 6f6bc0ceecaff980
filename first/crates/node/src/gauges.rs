//! What the process costs. The kernel keeps these counts anyway, so the hot path pays nothing.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use gridlog_protocol::status::ProcessStatus;
use rustix::time::{ClockId, clock_gettime};

const BUSY_PERIOD: Duration = Duration::from_secs(1);

pub struct Gauges {
    started: Instant,
    /// Held open, so that it can be read when file descriptors have run out.
    memory: Option<File>,
    sampled: Instant,
    /// How long each thread had worked by then.
    worked: Vec<Duration>,
}

impl Gauges {
    pub fn new(started: Instant) -> Gauges {
        let memory = File::open("/proc/self/statm").ok();
        Gauges { started, memory, sampled: started, worked: Vec::new() }
    }

    pub fn read(&self, status: &mut ProcessStatus) {
        status.pid = std::process::id();
        status.uptime_ms = self.started.elapsed().as_millis() as u64;
        status.cpu_ms = cpu_time(ClockId::ProcessCPUTime).as_millis() as u64;
        status.resident_bytes = self.resident_bytes().unwrap_or(0);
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

    fn resident_bytes(&self) -> Option<u64> {
        let mut text = [0; 128];
        let length = self.memory.as_ref()?.read_at(&mut text, 0).ok()?;
        let pages: u64 = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(pages * rustix::param::page_size() as u64)
    }
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}
