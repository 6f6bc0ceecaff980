//! Threads that make the system calls for clients' sockets, so that one node can use several cores.
//!
//! When each request comes in a packet of its own, reading it and writing its answer cost several
//! times what the batcher's own work does. An I/O thread therefore waits on some of the sockets,
//! reads ahead and writes behind. It knows nothing of frames, TLS or tenants. To the event loop a
//! [`Delegated`] socket behaves as any other does, with slightly larger buffers, so fairness and
//! backpressure work as before. Anything large is read or written by the event loop itself.
//!
//! The two hand-overs make a request cost about a fifth more. So the event loop keeps its sockets
//! until it reads more packets than one core is sure to manage, or falls behind with them.

use std::io::{self, ErrorKind, Read, Write};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Instant;

use foldhash::HashMap;
use mio::Token;

use super::coalescing::Coalescing;
use super::meter::{Meter, PERIOD};
use super::poller::{Poller, Readiness, Waker};
use super::socket::Socket;
use crate::mailbox::Bell;

/// The most that is held for one socket. No tenant is charged for it, as for the kernel's buffers.
const READ_AHEAD_BYTES: usize = 2 << 10;
const WRITE_BEHIND_BYTES: usize = 16 << 10;
/// An empty buffer is freed if it is larger.
const KEPT_BYTES: usize = 512;

/// The event loop's side of the threads. Dropping it stops them.
pub struct IoThreads {
    threads: Vec<Arc<JobQueue>>,
    ready: Arc<Mutex<Vec<Readiness>>>,
    /// The event loop's reads of clients' sockets, delegated or not.
    reads: Meter,
    /// Whether the last of those found it busy.
    is_busy: bool,
    /// For each thread, the bells that this round has to ring.
    bells: Vec<Vec<Arc<Bell>>>,
}

/// What the event loop has for one thread to do.
struct JobQueue {
    jobs: Mutex<Vec<Job>>,
    waker: Waker,
}

enum Job {
    Adopt(Arc<Shared>),
    Write(Token),
    Ring(Vec<Arc<Bell>>),
    Close(Token),
    Stop,
}

/// A socket that an I/O thread looks after.
pub struct Delegated {
    shared: Arc<Shared>,
    thread: Arc<JobQueue>,
}

struct Shared {
    socket: Arc<Socket>,
    token: Token,
    /// Held during each system call on the socket, which keeps its bytes in order.
    buffers: Mutex<Buffers>,
}

#[derive(Default)]
struct Buffers {
    read_ahead: Vec<u8>,
    /// The socket may have more than that, or its end. The event loop must read it to find out.
    has_more: bool,
    /// The other side has closed, so a short read is no proof that there is no more to learn.
    is_closed: bool,
    write_behind: Vec<u8>,
    /// A write has fallen short, and the event loop waits to hear that there is room.
    awaits_room: bool,
}

impl IoThreads {
    /// `event_loop` is woken when there is something to [collect](Self::collect).
    pub fn start(count: usize, event_loop: &Waker) -> io::Result<IoThreads> {
        let reads = Meter::new(Instant::now());
        let (threads, bells) = (Vec::new(), vec![Vec::new(); count]);
        let mut all = IoThreads { threads, ready: Arc::default(), reads, is_busy: false, bells };
        for index in 0..count {
            let poller = Poller::new()?;
            let queue = Arc::new(JobQueue { jobs: Mutex::default(), waker: poller.waker() });
            let worker = Worker {
                poller,
                queue: queue.clone(),
                sockets: HashMap::default(),
                news: Vec::new(),
                ready: all.ready.clone(),
                event_loop: event_loop.clone(),
            };
            thread::Builder::new().name(format!("io-{index}")).spawn(|| worker.run())?;
            all.threads.push(queue);
        }
        Ok(all)
    }

    /// Counts a read of a client's socket, and says whether the threads should take that socket.
    /// An event loop that `is_behind` with its sockets may be too slow ever to reach that rate.
    #[inline]
    pub fn on_read(&mut self, busy_reads_per_second: u32, is_behind: bool, now: Instant) -> bool {
        const PERIODS_PER_SECOND: u32 = 1000 / PERIOD.as_millis() as u32;
        self.reads.count();
        let is_fast = self.reads.last_period(now) >= busy_reads_per_second / PERIODS_PER_SECOND;
        self.is_busy = !self.threads.is_empty() && (is_fast || is_behind);
        self.is_busy
    }

    /// Rings a client's bell. Waking its process costs more than serving it, so a busy event loop
    /// leaves that to a thread.
    #[inline]
    pub fn ring(&mut self, bell: &Arc<Bell>, token: Token) {
        match self.is_busy {
            true => self.bells[token.0 % self.threads.len()].push(bell.clone()),
            false => bell.ring(),
        }
    }

    /// Gives a socket to one of the threads. The event loop's poller must no longer watch it.
    pub fn delegate(&self, socket: Arc<Socket>, token: Token) -> Delegated {
        let thread = self.threads[token.0 % self.threads.len()].clone();
        let shared = Arc::new(Shared { socket, token, buffers: Mutex::default() });
        lock(&thread.jobs).push(Job::Adopt(shared.clone()));
        Delegated { shared, thread }
    }

    /// Adds what has changed about the delegated sockets. A token may by now be another socket's.
    pub fn collect(&self, events: &mut Vec<Readiness>) {
        events.append(&mut lock(&self.ready));
    }

    /// Has the threads do what this round has given them.
    pub fn flush(&mut self) {
        for (thread, bells) in self.threads.iter().zip(&mut self.bells) {
            if !bells.is_empty() {
                lock(&thread.jobs).push(Job::Ring(bells.split_off(0)));
            }
        }
        let has_jobs = |thread: &&Arc<JobQueue>| !lock(&thread.jobs).is_empty();
        self.threads.iter().filter(has_jobs).for_each(|thread| thread.waker.wake());
    }
}

impl Drop for IoThreads {
    fn drop(&mut self) {
        self.threads.iter().for_each(|thread| lock(&thread.jobs).push(Job::Stop));
        self.flush();
    }
}

impl Read for Delegated {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let mut buffers = lock(&self.shared.buffers);
        let ahead = buffers.read_ahead.len().min(out.len());
        out[..ahead].copy_from_slice(&buffers.read_ahead[..ahead]);
        consume(&mut buffers.read_ahead, ahead);
        let rest = &mut out[ahead..];
        if !buffers.has_more || rest.is_empty() {
            return if ahead > 0 { Ok(ahead) } else { Err(ErrorKind::WouldBlock.into()) };
        }
        match (&*self.shared.socket).read(rest) {
            Ok(count) => {
                buffers.has_more = count == rest.len() || buffers.is_closed;
                Ok(ahead + count)
            }
            Err(error) => {
                buffers.has_more = error.kind() != ErrorKind::WouldBlock;
                if ahead > 0 { Ok(ahead) } else { Err(error) }
            }
        }
    }
}

impl Write for Delegated {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Shared { socket, token, buffers } = &*self.shared;
        let mut buffers = lock(buffers);
        if buffers.write_behind.len() + bytes.len() <= WRITE_BEHIND_BYTES {
            if buffers.write_behind.is_empty() {
                lock(&self.thread.jobs).push(Job::Write(*token));
            }
            buffers.write_behind.extend_from_slice(bytes);
            return Ok(bytes.len());
        }
        let written = buffers.write_out(socket).and_then(|()| (&**socket).write(bytes));
        if !written.as_ref().is_ok_and(|&count| count == bytes.len()) {
            buffers.awaits_room = true;
            lock(&self.thread.jobs).push(Job::Write(*token));
        }
        written
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Delegated {
    fn drop(&mut self) {
        lock(&self.thread.jobs).push(Job::Close(self.shared.token));
    }
}

impl Buffers {
    /// Reads once, unless the event loop has yet to catch up.
    fn read_in(&mut self, mut socket: &Socket, is_closed: bool) {
        let mut scratch = [0; READ_AHEAD_BYTES];
        let room = &mut scratch[self.read_ahead.len()..];
        self.is_closed |= is_closed;
        self.has_more |= is_closed || room.is_empty();
        if self.has_more {
            return;
        }
        match socket.read(room) {
            Ok(count) => {
                self.read_ahead.extend_from_slice(&room[..count]);
                self.has_more = count == 0 || count == room.len();
            }
            Err(error) => self.has_more = error.kind() != ErrorKind::WouldBlock,
        }
    }

    /// Writes all that is held back, or fails.
    fn write_out(&mut self, mut socket: &Socket) -> io::Result<()> {
        while !self.write_behind.is_empty() {
            let count = socket.write(&self.write_behind)?;
            consume(&mut self.write_behind, count);
        }
        Ok(())
    }
}

/// One I/O thread.
struct Worker {
    poller: Poller,
    queue: Arc<JobQueue>,
    sockets: HashMap<Token, Arc<Shared>>,
    /// What this round has for the event loop.
    news: Vec<Readiness>,
    ready: Arc<Mutex<Vec<Readiness>>>,
    event_loop: Waker,
}

impl Worker {
    fn run(mut self) {
        let (mut events, mut jobs) = (Vec::new(), Vec::new());
        let mut coalescing = Coalescing::new(Instant::now());
        loop {
            events.extend(self.poller.wait(None).expect("an open poller can be waited on"));
            let began = Instant::now();
            for event in events.drain(..) {
                coalescing.on_read();
                self.on_ready(event);
            }
            self.report();
            std::mem::swap(&mut jobs, &mut lock(&self.queue.jobs));
            for job in jobs.drain(..) {
                match job {
                    Job::Adopt(shared) => self.adopt(shared),
                    Job::Write(token) => self.write(token),
                    Job::Ring(bells) => bells.iter().for_each(|bell| bell.ring()),
                    Job::Close(token) => self.close(token),
                    Job::Stop => return,
                }
            }
            self.report();
            thread::sleep(coalescing.pause(self.sockets.len(), began, Instant::now()));
        }
    }

    fn report(&mut self) {
        if !self.news.is_empty() {
            lock(&self.ready).append(&mut self.news);
            self.event_loop.wake();
        }
    }

    fn on_ready(&mut self, event: Readiness) {
        let Some(shared) = self.sockets.get(&event.token) else { return };
        let mut buffers = lock(&shared.buffers);
        if event.is_readable || event.is_closed {
            buffers.read_in(&shared.socket, event.is_closed);
        }
        let is_writable = event.is_writable
            && buffers.write_out(&shared.socket).is_ok()
            && std::mem::take(&mut buffers.awaits_room);
        if event.is_readable || event.is_closed || is_writable {
            self.news.push(Readiness { is_writable, ..event });
        }
    }

    fn adopt(&mut self, shared: Arc<Shared>) {
        if self.poller.watch_reads(&shared.socket, shared.token).is_err() {
            self.give_up(&shared);
        }
        self.sockets.insert(shared.token, shared);
    }

    /// Any other failure than a full socket also ends its reads, which is how the event loop hears.
    fn write(&mut self, token: Token) {
        let Some(shared) = self.sockets.get(&token) else { return };
        let mut buffers = lock(&shared.buffers);
        let is_done = buffers.write_out(&shared.socket).is_ok() && !buffers.awaits_room;
        drop(buffers);
        if !is_done && self.poller.watch_writes_too(&shared.socket, token).is_err() {
            self.give_up(&shared.clone());
        }
    }

    fn close(&mut self, token: Token) {
        if let Some(shared) = self.sockets.remove(&token) {
            // Closing would do this, but the event loop may hold the socket for a moment longer.
            _ = self.poller.forget(&shared.socket);
        }
    }

    /// The socket cannot be watched, so the event loop is made to find it closed.
    fn give_up(&mut self, shared: &Shared) {
        shared.socket.shut_down();
        lock(&shared.buffers).read_in(&shared.socket, true);
        let token = shared.token;
        self.news.push(Readiness { token, is_readable: true, is_writable: false, is_closed: true });
    }
}

fn consume(buffer: &mut Vec<u8>, count: usize) {
    buffer.drain(..count);
    if buffer.is_empty() && buffer.capacity() > KEPT_BYTES {
        *buffer = Vec::new();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under these locks")
}
