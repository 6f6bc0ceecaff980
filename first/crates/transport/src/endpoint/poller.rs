//! Sleeping until a socket is ready, another thread has news, or a deadline comes.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use mio::event::{Event, Source};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

pub const LISTENER: Token = Token(usize::MAX);
const INTERNAL: Token = Token(usize::MAX - 1);
/// Room for every socket at once, so that no link waits in the kernel's list behind clients.
const MAX_EVENTS: usize = 32 << 10;
/// epoll rounds a timeout up to a whole millisecond, which matters only to shorter ones than this.
const COARSE: Duration = Duration::from_millis(5);

/// Ends an endpoint's wait from another thread. Many calls in one round cost one system call.
#[derive(Clone)]
pub struct Waker(Arc<WakerState>);

struct WakerState {
    waker: mio::Waker,
    woken: AtomicBool,
}

impl Waker {
    /// Whatever this thread did before the call, the endpoint's sees after its wait.
    pub fn wake(&self) {
        if !self.0.woken.swap(true, Ordering::AcqRel) {
            self.0.waker.wake().expect("an open eventfd can be written");
        }
    }
}

pub struct Poller {
    poll: Poll,
    events: Events,
    waker: Waker,
    timer: OwnedFd,
    /// When the timer goes off, or last went off.
    alarm: Instant,
}

impl Poller {
    pub fn new() -> io::Result<Poller> {
        let poll = Poll::new()?;
        let waker = mio::Waker::new(poll.registry(), INTERNAL)?;
        let waker = Waker(Arc::new(WakerState { waker, woken: AtomicBool::new(false) }));
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        poll.registry().register(
            &mut SourceFd(&timer.as_raw_fd()),
            INTERNAL,
            Interest::READABLE,
        )?;
        Ok(Poller {
            poll,
            events: Events::with_capacity(MAX_EVENTS),
            waker,
            timer,
            alarm: Instant::now(),
        })
    }

    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Once for a socket's life: events mark changes, so an idle interest costs nothing.
    pub fn register(&self, source: &mut impl Source, token: Token) -> io::Result<()> {
        self.poll.registry().register(source, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// It may return early.
    pub fn wait(&mut self, until: Option<Instant>) -> io::Result<impl Iterator<Item = &Event>> {
        let timeout = until.map(|until| self.timeout(until)).transpose()?;
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            outcome => outcome?,
        }
        self.waker.0.woken.swap(false, Ordering::AcqRel);
        Ok(self.events.iter().filter(|event| event.token() != INTERNAL))
    }

    fn timeout(&mut self, until: Instant) -> io::Result<Duration> {
        let now = Instant::now();
        let left = until.saturating_duration_since(now);
        let already_set = now < self.alarm && self.alarm <= until;
        if !left.is_zero() && left < COARSE && !already_set {
            let it_value = Timespec { tv_sec: 0, tv_nsec: left.subsec_nanos().into() };
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
            self.alarm = until;
        }
        Ok(left)
    }
}
