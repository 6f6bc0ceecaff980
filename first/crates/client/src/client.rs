//! A [`Pipeline`] in a task of its own, which any number of tasks can use at once.

use std::collections::HashMap;
use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;

use gridlog_protocol::{ClientId, PartitionId, Route, codec};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::{Call, Cluster, Failure, Identity, Options, Pipeline, Token};

/// Callers beyond the window and this many more wait their turn, within their timeouts.
const QUEUED_JOBS: usize = 256;
const FOREVER: Duration = Duration::from_secs(365 * 24 * 3600);

/// Sends commands and queries to any state machine. Clones share one session and its connections.
///
/// A write whose future is dropped may still happen, once.
#[derive(Clone, Debug)]
pub struct Client {
    jobs: mpsc::Sender<Job>,
    timeout: Duration,
}

type Reply = oneshot::Sender<Result<Vec<u8>, Failure>>;

struct Job {
    /// Its bytes are apart, because a call only borrows them.
    call: Call<'static>,
    bytes: Vec<u8>,
    deadline: Instant,
    reply: Reply,
}

impl Client {
    /// It must be made inside a tokio runtime, where it works until its last clone is dropped.
    pub fn new(cluster: &Cluster, options: Options) -> Client {
        let (jobs, inbox) = mpsc::channel(QUEUED_JOBS);
        let client = Client { jobs, timeout: options.timeout };
        let pipeline = cluster.pipeline(options);
        let mut worker = Worker { pipeline, inbox, replies: HashMap::new(), last_token: 0 };
        tokio::spawn(poll_fn(move |cx| worker.poll(cx)));
        client
    }

    /// The same client, with another limit on how long each request is retried.
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client { timeout, ..self.clone() }
    }

    /// A linearizable read.
    pub async fn read(&self, partition: PartitionId, query: &[u8]) -> Result<Vec<u8>, Failure> {
        self.call(Call::Read { partition, query }).await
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
        self.call(Call::WriteAs { identity, route, width: 1, command }).await
    }

    /// Opens a session for [`write_as`](Self::write_as). Only its writes keep it alive.
    pub async fn open_session(&self) -> Result<ClientId, Failure> {
        let opened = self.call(Call::OpenSession).await?;
        Ok(codec::decode(&opened).expect("the session encoded it"))
    }

    pub async fn call(&self, call: Call<'_>) -> Result<Vec<u8>, Failure> {
        let deadline = Instant::now() + self.timeout.min(FOREVER);
        let turn =
            timeout_at(deadline, self.jobs.reserve()).await.map_err(|_| Failure::Overloaded)?;
        let (reply, outcome) = oneshot::channel();
        let (call, bytes) = call.with_bytes(&[]);
        turn.map_err(|_| Failure::Unavailable)?.send(Job {
            call,
            bytes: bytes.to_vec(),
            deadline,
            reply,
        });
        // The worker goes only with its runtime, and may have sent the request by then.
        outcome.await.unwrap_or(Err(Failure::Unknown))
    }
}

struct Worker {
    pipeline: Pipeline,
    inbox: mpsc::Receiver<Job>,
    replies: HashMap<Token, Reply>,
    last_token: Token,
}

impl Worker {
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        loop {
            while self.pipeline.has_room() {
                match self.inbox.poll_recv(cx) {
                    Poll::Ready(Some(job)) => self.submit(job),
                    Poll::Ready(None) => return Poll::Ready(()),
                    Poll::Pending => break,
                }
            }
            let was_full = !self.pipeline.has_room();
            let _ = self.pipeline.poll_drive(cx, |token, outcome| {
                if let Some(reply) = self.replies.remove(&token) {
                    let _ = reply.send(outcome.map(<[u8]>::to_vec));
                }
            });
            if !(was_full && self.pipeline.has_room()) {
                return Poll::Pending;
            }
        }
    }

    fn submit(&mut self, Job { call, bytes, deadline, reply }: Job) {
        let timeout = deadline.saturating_duration_since(Instant::now());
        self.last_token += 1;
        self.replies.insert(self.last_token, reply);
        let taken =
            self.pipeline.submit_within(call.with_bytes(&bytes).0, timeout, self.last_token);
        taken.expect("there was room");
    }
}

impl<'a> Call<'a> {
    /// The same call with other bytes, and the bytes that it had.
    fn with_bytes<'b>(self, new: &'b [u8]) -> (Call<'b>, &'a [u8]) {
        match self {
            Call::Read { partition, query } => (Call::Read { partition, query: new }, query),
            Call::Write { route, width, command } => {
                (Call::Write { route, width, command: new }, command)
            }
            Call::WriteAs { identity, route, width, command } => {
                (Call::WriteAs { identity, route, width, command: new }, command)
            }
            Call::OpenSession => (Call::OpenSession, &[]),
        }
    }
}
