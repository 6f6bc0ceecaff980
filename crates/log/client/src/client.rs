//! A [`Pipeline`] in a task of its own, which any number of tasks can use at once.

use std::any::Any;
use std::collections::BTreeSet;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use gridlog_protocol::wire::frontend::NO_FLOOR;
use gridlog_protocol::{ClientId, LogFormat, MachineId, Participants, PartitionId, Route};
use gridlog_transport::tls::Tls;
use slab::Slab;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, Sleep, sleep, timeout_at};

use crate::core::Directory;
use crate::pipeline::CLOSE_TIMEOUT;
use crate::{
    Call, ClusterWith, Failure, Identity, OpenedSession, Options, Pipeline, Routes, Token,
    decode_parts,
};

/// The queue to the worker has room for a window of calls, and for at least this many. Further
/// callers wait their turn, within their timeouts.
const QUEUED_JOBS: usize = 256;
/// The worker takes this many off the queue at a time, which keeps them in the processor's cache.
const JOBS_AT_ONCE: usize = 64;
/// Queued calls are searched for expired ones at most this often.
const EXPIRY_PERIOD: Duration = Duration::from_millis(5);
const FOREVER: Duration = Duration::from_secs(365 * 24 * 3600);

/// Sends commands and queries to any state machine. Clones share one session and its connections.
///
/// A write whose future is dropped is not sent again, but may still happen, once, until the client
/// has [settled](Self::settle). Dropping the last clone closes the session in the background; a
/// program that is about to exit should [`close`](Self::close) it.
#[derive(Clone, Debug)]
pub struct Client {
    jobs: mpsc::UnboundedSender<Job>,
    /// Bounds the queue. A job takes a permit, which the worker gives back when the job leaves.
    room: Arc<Semaphore>,
    /// Tells the worker that some caller has gone before its answer came.
    has_cancelled: Arc<AtomicBool>,
    /// `None` for a client that has no cluster.
    directory: Option<Arc<Directory>>,
    timeout: Duration,
    is_impatient: bool,
    retries_refusals: bool,
    /// The cluster's [`Routes`], for a service's library that is given only this client.
    routes: Arc<dyn Any + Send + Sync>,
    /// If it is set, it counts in place of the volumes that `tls` has at the time.
    granted: Option<Arc<BTreeSet<String>>>,
    tls: Option<Tls>,
}

type Reply = oneshot::Sender<Result<Vec<u8>, Failure>>;

struct Job {
    /// Its bytes are apart, because a call only borrows them. Their buffer brings back the result.
    call: Call<'static>,
    bytes: Vec<u8>,
    deadline: Instant,
    is_tentative: bool,
    is_impatient: bool,
    reply: Reply,
}

impl Client {
    /// It must be made inside a tokio runtime, where it works until its last clone is dropped.
    pub fn new(cluster: &ClusterWith<impl Routes>, options: Options) -> Client {
        let (jobs, inbox) = mpsc::unbounded_channel();
        let room = Arc::new(Semaphore::new(options.window.clamp(QUEUED_JOBS, u32::MAX as usize)));
        let (directory, routes) =
            (Some(cluster.directory().clone()), Arc::new(cluster.routes().clone()));
        let (timeout, retries_refusals) = (options.timeout, options.retry_refusals);
        let client = Client {
            jobs,
            room: room.clone(),
            has_cancelled: Arc::default(),
            directory,
            timeout,
            is_impatient: false,
            retries_refusals,
            routes,
            granted: None,
            tls: cluster.tls.clone(),
        };
        let pipeline = cluster.pipeline(options);
        let (received, taken, replies, answers) = Default::default();
        let expiry = Box::pin(sleep(FOREVER));
        let mut worker = Worker {
            pipeline,
            inbox,
            room,
            has_cancelled: client.has_cancelled.clone(),
            received,
            taken,
            expiry,
            replies,
            answers,
            has_yielded: false,
        };
        tokio::spawn(poll_fn(move |cx| worker.poll(cx)));
        client
    }

    /// A client whose calls go to `answer` instead of a cluster, for testing the code above it.
    /// The future serves the calls, and ends when the client's last clone is dropped.
    pub fn served_by(
        mut answer: impl FnMut(Call<'_>) -> Result<Vec<u8>, Failure>,
    ) -> (Client, impl Future<Output = ()>) {
        let (jobs, mut inbox) = mpsc::unbounded_channel();
        let room = Arc::new(Semaphore::new(QUEUED_JOBS));
        let freed = room.clone();
        let serving = async move {
            while let Some(Job { call, bytes, reply, .. }) = inbox.recv().await {
                freed.add_permits(1);
                let _ = reply.send(answer(call.with_bytes(&bytes).0));
            }
        };
        let (timeout, routes) = (Options::default().timeout, Arc::new(()));
        (
            Client {
                jobs,
                room,
                has_cancelled: Arc::default(),
                directory: None,
                timeout,
                is_impatient: false,
                retries_refusals: false,
                routes,
                granted: None,
                tls: None,
            },
            serving,
        )
    }

    /// The same client, with another limit on how long each request is retried.
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client { timeout, ..self.clone() }
    }

    /// The same client, but its requests do not wait for a dead shard while other shards may be up.
    /// They fail as [`Failure::Unavailable`], unless they may have had an effect. This is for a caller
    /// whose waiting calls hold something that is scarce.
    pub fn impatient(self) -> Client {
        Client { is_impatient: true, ..self }
    }

    /// The same client, for a caller that may use only these volumes. Nodes go by the certificate, so
    /// this only tells a service's library where it may look for something that has moved.
    pub fn granted_only(self, granted: Option<Arc<BTreeSet<String>>>) -> Client {
        Client { granted, ..self }
    }

    /// See [`ClusterWith::granted`].
    pub fn granted(&self) -> Option<Arc<BTreeSet<String>>> {
        self.granted.clone().or_else(|| self.tls.as_ref()?.granted())
    }

    /// The state machine that its connections ask for.
    pub fn machine(&self) -> Option<MachineId> {
        self.directory.as_ref()?.machine
    }

    /// The log's format, as of the latest membership that this process has learned.
    pub fn format(&self) -> Option<LogFormat> {
        Some(self.directory.as_ref()?.membership()?.format)
    }

    /// The cache of routes of its cluster, if that is an `R`.
    pub fn routes<R: Routes>(&self) -> Option<&R> {
        self.routes.downcast_ref()
    }

    /// [`Options::retry_refusals`], as this client was given it.
    pub fn retries_refusals(&self) -> bool {
        self.retries_refusals
    }

    pub fn timeout(&self) -> Duration {
        self.timeout.min(FOREVER)
    }

    /// A linearizable read.
    pub async fn read(&self, partition: PartitionId, query: &[u8]) -> Result<Vec<u8>, Failure> {
        self.call(Call::Read { partition, query }).await
    }

    /// A linearizable read of several partitions, all as of one position in the log. It returns each
    /// one's part, in order. See [`Call::ReadMany`].
    pub async fn read_many(
        &self,
        partitions: Participants,
        query: &[u8],
    ) -> Result<Vec<Vec<u8>>, Failure> {
        let result = self.call(Call::ReadMany { partitions, query }).await?;
        let parts = decode_parts(&result).expect("the session encoded them");
        Ok(parts.into_iter().map(<[u8]>::to_vec).collect())
    }

    /// Runs a command at most once, however often it has to be sent.
    pub async fn write(&self, route: Route, command: &[u8]) -> Result<Vec<u8>, Failure> {
        self.call(Call::Write { route, width: 1, command }).await
    }

    /// As [`write`](Self::write), but a repeat from any process gets the first answer.
    pub async fn write_as(
        &self,
        identity: Identity,
        route: Route,
        command: &[u8],
    ) -> Result<Vec<u8>, Failure> {
        self.call(Call::WriteAs { identity, floor: NO_FLOOR, route, width: 1, command }).await
    }

    /// Opens a session for [`write_as`](Self::write_as). Only its writes keep it alive.
    pub async fn open_session(&self) -> Result<ClientId, Failure> {
        Ok(self.open_session_with_ttl().await?.client)
    }

    /// As [`open_session`](Self::open_session), and also says how long the session may be idle.
    pub async fn open_session_with_ttl(&self) -> Result<OpenedSession, Failure> {
        let opened = self.call(Call::OpenSession).await?;
        Ok(OpenedSession::decode(&opened).expect("the session encoded it"))
    }

    /// Opens a session whose writes [choose where their results are stored](Identity::anchored).
    pub async fn open_anchored_session(&self) -> Result<OpenedSession, Failure> {
        let OpenedSession { client, ttl } = self.open_session_with_ttl().await?;
        Ok(OpenedSession { client: ClientId(client.0 | Identity::ANCHORED_SESSION), ttl })
    }

    /// Ends a session from [`open_session`](Self::open_session), and frees its stored results.
    pub async fn close_session(&self, client: ClientId) -> Result<(), Failure> {
        self.call(Call::CloseSession(client)).await.map(drop)
    }

    /// Once this has succeeded, no write that had failed or been dropped before it can still run, so
    /// a read shows whether it did. It sends nothing unless a write is in doubt, and leaves other
    /// writes in flight alone.
    ///
    /// To settle a write that has an [`Identity`], repeat it or close its session.
    pub async fn settle(&self) -> Result<(), Failure> {
        self.call(Call::Settle).await.map(drop)
    }

    /// Closes the session that this client and its clones write under, waiting at most a second.
    /// Call it before the program exits, when no write is in flight. A later write opens another.
    pub async fn close(&self) {
        // A session that could not be closed expires by itself.
        _ = self.with_timeout(CLOSE_TIMEOUT).call(Call::CloseOwnSession).await;
    }

    pub async fn call(&self, call: Call<'_>) -> Result<Vec<u8>, Failure> {
        self.call_within(call, self.timeout(), false).await
    }

    /// As [`call`](Self::call), with its own timeout. See [`Pipeline::submit_tentatively`] for `is_tentative`.
    pub async fn call_within(
        &self,
        call: Call<'_>,
        timeout: Duration,
        is_tentative: bool,
    ) -> Result<Vec<u8>, Failure> {
        let (call, bytes) = call.with_bytes(&[]);
        self.send(call, bytes.to_vec(), Instant::now() + timeout, is_tentative, false).await
    }

    /// Makes `call` with `bytes` in place of its own. With `is_impatient` it is
    /// [impatient](Self::impatient) even if the client is not.
    pub fn send(
        &self,
        call: Call<'static>,
        bytes: Vec<u8>,
        deadline: Instant,
        is_tentative: bool,
        is_impatient: bool,
    ) -> impl Future<Output = Result<Vec<u8>, Failure>> {
        let ((reply, outcome), is_impatient) =
            (oneshot::channel(), is_impatient || self.is_impatient);
        let job = Job { call, bytes, deadline, is_tentative, is_impatient, reply };
        // A timer and a job would make every call's future several times larger, so they are boxed.
        let queueing = match self.room.try_acquire() {
            Ok(permit) => {
                permit.forget();
                self.jobs.send(job).err().map(|unsent| Box::pin(self.queue(unsent.0)))
            }
            Err(_) => Some(Box::pin(self.queue(job))),
        };
        let mut awaited = Awaited { outcome, has_cancelled: &self.has_cancelled };
        async move {
            if let Some(queueing) = queueing {
                queueing.await?;
            }
            awaited.outcome().await
        }
    }

    async fn queue(&self, job: Job) -> Result<(), Failure> {
        if self.jobs.is_closed() {
            return Err(Failure::Unavailable);
        }
        let room = timeout_at(job.deadline, self.room.acquire()).await;
        room.map_err(|_| Failure::Overloaded)?.expect("nobody closes it").forget();
        self.jobs.send(job).map_err(|_| Failure::Unavailable)
    }
}

/// A caller's end of a job. Dropping it before the outcome has come cancels the job.
struct Awaited<'a> {
    outcome: oneshot::Receiver<Result<Vec<u8>, Failure>>,
    has_cancelled: &'a AtomicBool,
}

impl Awaited<'_> {
    async fn outcome(&mut self) -> Result<Vec<u8>, Failure> {
        // The worker goes only with its runtime, and may have sent the request by then.
        (&mut self.outcome).await.unwrap_or(Err(Failure::Unknown))
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        if !self.outcome.is_terminated() {
            self.outcome.close();
            self.has_cancelled.store(true, Ordering::Release);
        }
    }
}

struct Worker {
    pipeline: Pipeline,
    inbox: mpsc::UnboundedReceiver<Job>,
    room: Arc<Semaphore>,
    has_cancelled: Arc<AtomicBool>,
    /// Only a buffer for receiving.
    received: Vec<Job>,
    /// Out of the inbox, and waiting for room in the pipeline.
    taken: VecDeque<Job>,
    /// Set no later than the first deadline in `taken`, but for [`EXPIRY_PERIOD`].
    expiry: Pin<Box<Sleep>>,
    /// By token.
    replies: Slab<(Reply, Vec<u8>)>,
    /// Only a buffer for [`deliver`].
    answers: Vec<Answer>,
    has_yielded: bool,
}

type Answer = (Reply, Result<Vec<u8>, Failure>);

/// A caller's channel has left the cache by now, and sending waits for each miss in turn. So all
/// are read first, which lets the misses overlap.
fn deliver(answers: &mut Vec<Answer>) {
    answers.retain(|(reply, _)| !reply.is_closed());
    answers.drain(..).for_each(|(reply, outcome)| _ = reply.send(outcome));
}

impl Worker {
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        // tokio runs a task right after the one that woke it, which would make a packet of every
        // call. So the other callers that are ready to run go first.
        self.has_yielded = !self.has_yielded && !self.inbox.is_empty() && !self.replies.is_empty();
        if self.has_yielded {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        loop {
            if self.submit_jobs(cx).is_ready() {
                return Poll::Ready(());
            }
            let was_full = !self.pipeline.has_room();
            let _ = self.pipeline.poll_drive(cx, |token, outcome| {
                let (reply, mut buffer) = self.replies.remove(token as usize);
                buffer.clear();
                buffer.extend_from_slice(outcome.unwrap_or_default());
                self.answers.push((reply, outcome.map(|_| buffer)));
                if self.answers.len() == JOBS_AT_ONCE {
                    deliver(&mut self.answers);
                }
            });
            deliver(&mut self.answers);
            if !(was_full && self.pipeline.has_room()) {
                self.expire_jobs(cx);
                return Poll::Pending;
            }
        }
    }

    /// Fills the pipeline from the queue, and takes what is left so that its deadlines are known.
    /// It is ready once the last client has been dropped.
    fn submit_jobs(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        loop {
            self.submit_taken();
            if ready!(self.inbox.poll_recv_many(cx, &mut self.received, JOBS_AT_ONCE)) == 0 {
                return Poll::Ready(());
            }
            // The timer is only ever brought forward, since an early wake costs little.
            let first = self.received.iter().map(|job| job.deadline).min();
            if let Some(first) = first.filter(|&it| it < self.expiry.deadline()) {
                self.expiry.as_mut().reset(first);
            }
            self.taken.extend(self.received.drain(..));
        }
    }

    /// Fails the jobs whose time has run out before there was room for them. They were never sent.
    fn expire_jobs(&mut self, cx: &mut Context<'_>) {
        while !self.taken.is_empty() && self.expiry.as_mut().poll(cx).is_ready() {
            let now = Instant::now();
            let (expired, waiting) = self.taken.drain(..).partition(|job| job.deadline <= now);
            self.taken = waiting;
            self.room.add_permits(expired.len());
            expired.into_iter().for_each(|job| _ = job.reply.send(Err(Failure::Overloaded)));
            let first = self.taken.iter().map(|job| job.deadline).min();
            self.expiry.as_mut().reset(first.unwrap_or(now + FOREVER).max(now + EXPIRY_PERIOD));
        }
    }

    fn submit_taken(&mut self) {
        // This comes first, so that a `Settle` covers the writes that were dropped before it.
        if self.has_cancelled.swap(false, Ordering::Acquire) {
            self.pipeline.cancel_writes(|token| self.replies[token as usize].0.is_closed());
        }
        let (now, before) = (Instant::now(), self.taken.len());
        while self.pipeline.has_room()
            && let Some(job) = self.taken.pop_front()
        {
            let Job { call, bytes, deadline, is_tentative, is_impatient, reply } = job;
            if matches!(call, Call::Write { .. } | Call::WriteAs { .. }) && reply.is_closed() {
                continue;
            }
            let (call, token) = (call.with_bytes(&bytes).0, self.replies.vacant_key() as Token);
            let timeout = deadline.saturating_duration_since(now);
            let taken = match is_tentative {
                true => self.pipeline.submit_tentatively(call, timeout, token),
                false => self.pipeline.submit_within(call, timeout, token),
            };
            taken.expect("there was room");
            if is_impatient {
                self.pipeline.make_last_impatient();
            }
            self.replies.insert((reply, bytes));
        }
        self.room.add_permits(before - self.taken.len());
    }
}

impl<'a> Call<'a> {
    /// The same call with other bytes, and the bytes that it had.
    fn with_bytes<'b>(self, new: &'b [u8]) -> (Call<'b>, &'a [u8]) {
        match self {
            Call::Read { partition, query } => (Call::Read { partition, query: new }, query),
            Call::ReadMany { partitions, query } => {
                (Call::ReadMany { partitions, query: new }, query)
            }
            Call::Write { route, width, command } => {
                (Call::Write { route, width, command: new }, command)
            }
            Call::WriteAs { identity, floor, route, width, command } => {
                (Call::WriteAs { identity, floor, route, width, command: new }, command)
            }
            Call::OpenSession => (Call::OpenSession, &[]),
            Call::CloseSession(client) => (Call::CloseSession(client), &[]),
            Call::CloseOwnSession => (Call::CloseOwnSession, &[]),
            Call::Settle => (Call::Settle, &[]),
        }
    }
}
