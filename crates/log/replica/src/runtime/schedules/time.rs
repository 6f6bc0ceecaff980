//! Time for the schedule checker. Shuttle has no clock, and its timeouts never fire.
//!
//! Here the clock advances with each scheduling step, and a timed wait polls until its deadline.

use std::ops::Add;
use std::time::Duration;

/// Long enough that every timer of the executor fires within a few thousand steps.
const STEP: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Instant(Duration);

impl Instant {
    pub fn now() -> Instant {
        Instant(STEP * shuttle::current::context_switches() as u32)
    }

    pub fn elapsed(&self) -> Duration {
        Instant::now().saturating_duration_since(*self)
    }

    pub fn saturating_duration_since(&self, earlier: Instant) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for Instant {
    type Output = Instant;

    fn add(self, span: Duration) -> Instant {
        Instant(self.0.saturating_add(span))
    }
}

pub(crate) mod thread {
    pub(crate) use shuttle::thread::{
        Builder, JoinHandle, Scope, ScopedJoinHandle, scope, yield_now,
    };

    use super::{Duration, Instant};

    pub(crate) fn sleep(span: Duration) {
        let deadline = Instant::now() + span;
        while Instant::now() < deadline {
            yield_now();
        }
    }
}

pub(crate) mod mpsc {
    use std::ops::Deref;

    use shuttle::sync::mpsc::{self, TryRecvError};
    pub(crate) use shuttle::sync::mpsc::{RecvTimeoutError, Sender, SyncSender, sync_channel};

    use super::{Duration, Instant, thread};

    pub(crate) struct Receiver<T>(mpsc::Receiver<T>);

    pub(crate) fn channel<T>() -> (Sender<T>, Receiver<T>) {
        let (sender, receiver) = mpsc::channel();
        (sender, Receiver(receiver))
    }

    impl<T> Receiver<T> {
        pub fn recv_timeout(&self, timeout: Duration) -> Result<T, RecvTimeoutError> {
            let deadline = Instant::now() + timeout;
            loop {
                match self.try_recv() {
                    Ok(message) => return Ok(message),
                    Err(TryRecvError::Disconnected) => return Err(RecvTimeoutError::Disconnected),
                    Err(TryRecvError::Empty) if Instant::now() < deadline => thread::yield_now(),
                    Err(TryRecvError::Empty) => return Err(RecvTimeoutError::Timeout),
                }
            }
        }
    }

    impl<T> Deref for Receiver<T> {
        type Target = mpsc::Receiver<T>;

        fn deref(&self) -> &mpsc::Receiver<T> {
            &self.0
        }
    }
}
