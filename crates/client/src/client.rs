//! A [`Pipeline`] in a task of its own, which any number of tasks can use at once.

use std::future::poll_fn;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use gridlog_protocol::wire::frontend::NO_FLOOR;
use gridlog_protocol::{ClientId, MachineId, Participants, PartitionId, Route};
use slab::Slab;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::pipeline::CLOSE_TIMEOUT;
use crate::routing::RouteCache;
use crate::{
    Call, Cluster, Failure, Identity, OpenedSession, Options, Pipeline, Token, decode_parts,
};

/// The queue to the worker has room for a window of calls, and for at least this many. Further
/// callers wait their turn, within their timeouts.
const QUEUED_JOBS: usize = 256;
/// The worker takes this many off the queue at a time, which keeps them in the processor's cache.
const JOBS_AT_ONCE: usize = 64;
const FOREVER: Duration = Duration::from_secs(365 * 24 * 3600);

/// Sends commands and queries to any state machine. Clones share one session and its connections.
///
/// A write whose future is dropped may still happen, once. Dropping the last clone closes the
/// session in the background; a program that is about to exit should [`close`](Self::close) it.
#[derive(Clone, Debug)]
pub struct Client {
    jobs: mpsc::Sender<Job>,
    machine: Option<MachineId>,
    timeout: Duration,
    pub(crate) retries_refusals: bool,
    /// For a [`Namespace`](crate::Namespace) that is made from this client.
    pub(crate) routes: RouteCache,
}

type Reply = oneshot::Sender<Result<Vec<u8>, Failure>>;

struct Job {
    /// Its bytes are apart, because a call only borrows them. Their buffer brings back the result.
    call: Call<'static>,
    bytes: Vec<u8>,
    deadline: Instant,
    is_tentative: bool,
    reply: Reply,
}

impl Client {
    /// It must be made inside a tokio runtime, where it works until its last clone is dropped.
    pub fn new(cluster: &Cluster, options: Options) -> Client {
        let (jobs, inbox) = mpsc::channel(options.window.clamp(QUEUED_JOBS, u32::MAX as usize));
        let (machine, routes) = (cluster.directory().machine, cluster.routes().clone());
        let (timeout, retries_refusals) = (options.timeout, options.retry_refusals);
        let client = Client { jobs, machine, timeout, retries_refusals, routes };
        let pipeline = cluster.pipeline(options);
        let (taken, replies) = Default::default();
        let mut worker = Worker { pipeline, inbox, taken, replies, has_yielded: false };
        tokio::spawn(poll_fn(move |cx| worker.poll(cx)));
        client
    }

    /// A client whose calls go to `answer` instead of a cluster, for testing the code above it.
    /// The future serves the calls, and ends when the client's last clone is dropped.
    pub fn served_by(
        mut answer: impl FnMut(Call<'_>) -> Result<Vec<u8>, Failure>,
    ) -> (Client, impl Future<Output = ()>) {
        let (jobs, mut inbox) = mpsc::channel(QUEUED_JOBS);
        let serving = async move {
            while let Some(Job { call, bytes, reply, .. }) = inbox.recv().await {
                let _ = reply.send(answer(call.with_bytes(&bytes).0));
            }
        };
        let (timeout, routes) = (Options::default().timeout, RouteCache::default());
        (Client { jobs, machine: None, timeout, retries_refusals: false, routes }, serving)
    }

    /// The same client, with another limit on how long each request is retried.
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client { timeout, ..self.clone() }
    }

    /// The state machine that its connections ask for.
    pub fn machine(&self) -> Option<MachineId> {
        self.machine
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

    /// Ends a session from [`open_session`](Self::open_session), and frees its stored results.
    pub async fn close_session(&self, client: ClientId) -> Result<(), Failure> {
        self.call(Call::CloseSession(client)).await.map(drop)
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

    pub(crate) async fn call_within(
        &self,
        call: Call<'_>,
        timeout: Duration,
        is_tentative: bool,
    ) -> Result<Vec<u8>, Failure> {
        let (call, bytes) = call.with_bytes(&[]);
        self.send(call, bytes.to_vec(), Instant::now() + timeout, is_tentative).await
    }

    /// Makes `call` with `bytes` in place of its own.
    pub(crate) fn send(
        &self,
        call: Call<'static>,
        bytes: Vec<u8>,
        deadline: Instant,
        is_tentative: bool,
    ) -> impl Future<Output = Result<Vec<u8>, Failure>> {
        let (reply, outcome) = oneshot::channel();
        // A timer and a job would make every call's future several times larger, so they are boxed.
        let queueing = match self.jobs.try_send(Job { call, bytes, deadline, is_tentative, reply })
        {
            Ok(()) => None,
            Err(TrySendError::Full(job) | TrySendError::Closed(job)) => {
                Some(Box::pin(timeout_at(deadline, self.jobs.send(job))))
            }
        };
        async move {
            if let Some(queueing) = queueing {
                queueing
                    .await
                    .map_err(|_| Failure::Overloaded)?
                    .map_err(|_| Failure::Unavailable)?;
            }
            // The worker goes only with its runtime, and may have sent the request by then.
            outcome.await.unwrap_or(Err(Failure::Unknown))
        }
    }
}

struct Worker {
    pipeline: Pipeline,
    inbox: mpsc::Receiver<Job>,
    /// Off the queue, and waiting for room in the pipeline. The oldest is last.
    taken: Vec<Job>,
    /// By token.
    replies: Slab<(Reply, Vec<u8>)>,
    has_yielded: bool,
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
                let _ = reply.send(outcome.map(|_| buffer));
            });
            if !(was_full && self.pipeline.has_room()) {
                return Poll::Pending;
            }
        }
    }

    /// Fills the pipeline from the queue. It is ready once the last client has been dropped.
    fn submit_jobs(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let now = Instant::now();
        while self.pipeline.has_room() {
            let Some(Job { call, bytes, deadline, is_tentative, reply }) = self.taken.pop() else {
                if ready!(self.inbox.poll_recv_many(cx, &mut self.taken, JOBS_AT_ONCE)) == 0 {
                    return Poll::Ready(());
                }
                self.taken.reverse();
                continue;
            };
            let (call, token) = (call.with_bytes(&bytes).0, self.replies.vacant_key() as Token);
            let timeout = deadline.saturating_duration_since(now);
            let taken = match is_tentative {
                true => self.pipeline.submit_tentatively(call, timeout, token),
                false => self.pipeline.submit_within(call, timeout, token),
            };
            taken.expect("there was room");
            self.replies.insert((reply, bytes));
        }
        Poll::Pending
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
        }
    }
}
