//! Sleeps to the microsecond. tokio's timers round up to a millisecond, which would be counted
//! against the cluster as latency.

use std::io;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::net::unix::pipe::Receiver;

use crate::traffic::{Nanos, SECOND};

/// A `timerfd`, which tokio can wait for as it would for a pipe.
pub struct Alarm(Receiver);

impl Alarm {
    pub fn new() -> io::Result<Alarm> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Alarm(Receiver::from_owned_fd_unchecked(timer)?))
    }

    /// Even a sleep of no length lets the thread's other tasks run, and polls their sockets.
    pub async fn sleep(&self, length: Nanos) -> io::Result<()> {
        // A zero would disarm the timer.
        let length = length.max(1);
        let once = Itimerspec {
            it_interval: Timespec { tv_sec: 0, tv_nsec: 0 },
            it_value: Timespec { tv_sec: (length / SECOND) as _, tv_nsec: (length % SECOND) as _ },
        };
        // Setting the timer clears its last expiry without a read, so tokio has to be told.
        let _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
        self.0.readable().await
    }
}
