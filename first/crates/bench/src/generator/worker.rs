//! One thread of a generator: it sends requests when they are due, and counts what comes back.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::{Cluster, Failure, Options, Pipeline, Token};
use gridlog_protocol::Route;
use rustix::time::{ClockId, clock_gettime};
use slab::Slab;

use super::alarm::Alarm;
use super::{Plan, Trial};
use crate::random::hash;
use crate::schedule::Schedule;
use crate::tally::{Offset, Tally};
use crate::traffic::{MILLISECOND, Nanos, Request, SECOND, Traffic, Verb};
use crate::unix_time;

/// A thread sends at most this often. What a request waits for that is part of its latency.
const SEND_EVERY: Nanos = 500_000;
/// A thread that is behind sends this many requests, then looks for answers.
const REQUESTS_PER_TURN: usize = 1024;
/// What has not been sent this long after a trial's end is counted as refused.
const GRACE: Nanos = 500 * MILLISECOND;
const CONNECTING_AT_ONCE: usize = 64;
const CONNECT_WITHIN: Duration = Duration::from_secs(30);

pub struct Worker<T: Traffic> {
    plan: Plan,
    books: Rc<RefCell<Books<T>>>,
    connections: Vec<Rc<Connection>>,
    /// The connection that was last sent on.
    turn: usize,
    alarm: Alarm,
    command: Vec<u8>,
}

/// What the sending task shares with the connections' tasks.
struct Books<T: Traffic> {
    traffic: T,
    outstanding: Slab<Outstanding<T::Ticket>>,
    tally: Tally,
    origin: Instant,
    /// When the present trial's warm-up ends.
    start: Nanos,
}

struct Outstanding<Ticket> {
    verb: Verb,
    due: Nanos,
    ticket: Ticket,
}

struct Connection {
    pipeline: RefCell<Pipeline>,
    task: Cell<Option<Waker>>,
}

impl<T: Traffic> Books<T> {
    fn now(&self) -> Nanos {
        self.origin.elapsed().as_nanos() as Nanos
    }

    fn offset(&self, time: Nanos) -> Offset {
        time as Offset - self.start as Offset
    }

    #[inline]
    fn settle(&mut self, token: Token, now: Nanos, outcome: Result<&[u8], Failure>) {
        let Outstanding { verb, due, ticket } = self.outstanding.remove(token as usize);
        let (due, at) = (self.offset(due), self.offset(now));
        match outcome {
            Ok(result) => {
                self.tally.on_answer(verb, due, at, self.traffic.judge(ticket, now, result))
            }
            Err(_) => self.tally.on_refused(verb.is_read(), due, at),
        }
    }

    #[inline]
    fn send(&mut self, due: Nanos, now: Nanos, command: &mut Vec<u8>, pipeline: &mut Pipeline) {
        command.clear();
        let Request { verb, route, ticket } = self.traffic.next(now, command);
        let token = self.outstanding.insert(Outstanding { verb, due, ticket }) as Token;
        self.tally.on_due(self.offset(due));
        let taken = match route {
            Route::One(partition) if verb.is_read() => {
                pipeline.submit_read(partition, command, token)
            }
            _ => pipeline.submit_write(route, 1, command, token),
        };
        if taken.is_err() {
            self.settle(token, now, Err(Failure::Overloaded));
        }
    }

    /// Counts as refused every request that was due before `time` and has not been sent.
    fn give_up_before(&mut self, time: Nanos, now: Nanos, schedule: &mut Schedule) {
        while schedule.due() < time {
            let (due, now) = (self.offset(schedule.due()), self.offset(now));
            self.tally.on_due(due);
            self.tally.on_refused(self.traffic.skip(), due, now);
            schedule.advance();
        }
    }
}

impl Connection {
    async fn open<T: Traffic + 'static>(
        mut pipeline: Pipeline,
        books: Rc<RefCell<Books<T>>>,
    ) -> Result<Rc<Connection>> {
        let opened = tokio::time::timeout(CONNECT_WITHIN, pipeline.prepare()).await.ok();
        opened.context(
            "a session could not be opened; see `gridlog status`, or use fewer --connections",
        )?;
        let connection = Rc::new(Connection { pipeline: pipeline.into(), task: Cell::new(None) });
        tokio::task::spawn_local(connection.clone().drive(books));
        Ok(connection)
    }

    async fn drive<T: Traffic>(self: Rc<Self>, books: Rc<RefCell<Books<T>>>) {
        /// Reading the clock for every answer would cost as much as checking it.
        const ANSWERS_PER_READING: u32 = 16;
        poll_fn(|cx| {
            self.task.set(Some(cx.waker().clone()));
            let (mut books, mut answers, mut now) = (books.borrow_mut(), 0, 0);
            let _ = self.pipeline.borrow_mut().poll_drive(cx, |token, outcome| {
                if answers % ANSWERS_PER_READING == 0 {
                    now = books.now();
                }
                answers += 1;
                books.settle(token, now, outcome);
            });
            Poll::Pending
        })
        .await
    }
}

impl<T: Traffic + 'static> Worker<T> {
    /// It must be made, and used, inside a `LocalSet`.
    pub async fn connect(cluster: &Cluster, plan: Plan, traffic: T) -> Result<Worker<T>> {
        let (outstanding, tally, origin) = (Slab::new(), Tally::new(0), Instant::now());
        let books = Rc::new(RefCell::new(Books { traffic, outstanding, tally, origin, start: 0 }));
        let clients = &plan.workload.clients;
        let options = Options {
            window: clients.in_flight as usize,
            timeout: Duration::from_millis(clients.timeout_ms),
            retry_refusals: clients.retry_refusals,
        };
        let connections = stream::iter(0..plan.connections)
            .map(|_| Connection::open(cluster.pipeline(options.clone()), books.clone()))
            .buffer_unordered(CONNECTING_AT_ONCE)
            .try_collect()
            .await?;
        Ok(Worker { plan, books, connections, turn: 0, alarm: Alarm::new()?, command: Vec::new() })
    }

    /// Returns once every request has had its outcome.
    pub async fn run(&mut self, trial: Trial) -> io::Result<Tally> {
        let wait = Duration::from_millis(trial.start_unix_ms).saturating_sub(unix_time());
        let (start, length) = (Instant::now() + wait, Duration::from_millis(trial.length_ms));
        let origin = self.books.borrow().origin;
        let [from, to] = [start, start + length].map(|at| (at - origin).as_nanos() as Nanos);
        self.books.borrow_mut().start = from;
        self.books.borrow_mut().tally = Tally::new(trial.length_ms);

        self.plan.seed = hash(self.plan.seed, 0);
        let first = from.saturating_sub(trial.warmup_ms * MILLISECOND);
        let schedule = Schedule::new(first, trial.rate, self.plan.workload.bursts, self.plan.seed);
        let (offered, cpu_ns) = tokio::join!(self.offer(schedule, to), thread_cpu(start, length));
        offered?;
        while !self.books.borrow().outstanding.is_empty() {
            self.alarm.sleep(10 * MILLISECOND).await?;
        }
        let tally = std::mem::replace(&mut self.books.borrow_mut().tally, Tally::new(0));
        Ok(Tally { generator_cpu_ns: cpu_ns, ..tally })
    }

    /// When the connections are full, the schedule falls behind: that is the backlog, which takes
    /// no memory, and whose requests stay due when they were.
    async fn offer(&mut self, mut schedule: Schedule, end: Nanos) -> io::Result<()> {
        let timeout = self.plan.workload.clients.timeout_ms * MILLISECOND;
        loop {
            let now = self.books.borrow().now();
            let too_old =
                if now > end + GRACE { end } else { now.saturating_sub(timeout).min(end) };
            self.books.borrow_mut().give_up_before(too_old, now, &mut schedule);
            let sent = self.send_due(&mut schedule, now, now.min(end - 1));
            if schedule.due() >= end {
                return Ok(());
            }
            let next =
                if sent >= REQUESTS_PER_TURN { now } else { schedule.due().max(now + SEND_EVERY) };
            let now = self.books.borrow().now();
            self.alarm.sleep(next.saturating_sub(now)).await?;
        }
    }

    fn send_due(&mut self, schedule: &mut Schedule, now: Nanos, until: Nanos) -> usize {
        let packet = self.plan.workload.clients.requests_per_packet as usize;
        let (mut books, mut sent, mut full) = (self.books.borrow_mut(), 0, 0);
        while schedule.due() <= until && sent < REQUESTS_PER_TURN && full < self.connections.len() {
            self.turn = (self.turn + 1) % self.connections.len();
            let connection = &self.connections[self.turn];
            let (mut pipeline, before) = (connection.pipeline.borrow_mut(), sent);
            while schedule.due() <= until && sent - before < packet && pipeline.has_room() {
                books.send(schedule.due(), now, &mut self.command, &mut pipeline);
                schedule.advance();
                sent += 1;
            }
            if sent == before {
                full += 1;
            } else if let Some(task) = connection.task.take() {
                task.wake();
            }
        }
        sent
    }
}

/// The CPU time that this thread uses in a stretch of time, the kernel's share included.
async fn thread_cpu(start: Instant, length: Duration) -> Nanos {
    let used_at = async |at: Instant| {
        tokio::time::sleep_until(at.into()).await;
        let used = clock_gettime(ClockId::ThreadCPUTime);
        used.tv_sec as Nanos * SECOND + used.tv_nsec as Nanos
    };
    let before = used_at(start).await;
    used_at(start + length).await - before
}
