//! Drives one [`Session`] with real sockets and time, inside its owner's task.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::ops::{Deref, DerefMut};
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use gridlog_machine::cache::{fetch, fetch_span};
use gridlog_protocol::{Participants, PartitionId, Route, Time};
use gridlog_transport::mailbox::{Hint, Mailbox};
use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::runtime::Handle;
use tokio::time::Sleep;

use crate::core::{Layer, Link, LinkId, OnDone, Session};
use crate::news::News;
use crate::stream::Stream;
use crate::{Call, Cluster, ClusterWith, Failure, Full, Options, Routes, Token};

const READ_BYTES: usize = 256 << 10;
/// Reading stops after this many buffers, so that a flood of answers does not hold up requests.
const READS_PER_TURN: usize = 4;
/// About the time between two requests of a frontend.
const SOON: Duration = Duration::from_millis(10);
const LONGEST_SLEEP: Duration = Duration::from_secs(60);

/// Closing a session is a courtesy, since it would expire anyway. So nobody waits longer for it.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// Sessions that share a directory must share a clock.
static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn now() -> Time {
    now_with_nanos().0
}

/// The same, with the nanoseconds of the current second.
fn now_with_nanos() -> (Time, u32) {
    let elapsed = ORIGIN.elapsed();
    (Time(elapsed.as_micros() as u64), elapsed.subsec_nanos())
}

pub fn instant_of(time: Time) -> tokio::time::Instant {
    (*ORIGIN + Duration::from_micros(time.0)).into()
}

thread_local! {
    /// One for the thread, so that tens of thousands of sessions stay small.
    static READ_BUFFER: Cell<Option<Box<[u8]>>> = const { Cell::new(None) };
}

/// Many requests in flight from one task. Submit some, then [`drive`](Self::drive).
///
/// Nothing happens while it is not being driven. It dereferences to its [`Session`].
///
/// Dropping it closes its session in the background, if the runtime lives long enough. A program
/// that is about to exit should [`close`](Self::close) it instead.
pub struct Pipeline {
    session: Session,
    cluster: Cluster,
    sockets: SmallVec<[(LinkId, Socket); 1]>,
    news: News,
    /// The mailboxes of its latest connection to a sidecar.
    requests_hint: Option<Hint>,
    answers_hint: Option<Hint>,
    timer: Pin<Box<Sleep>>,
    timer_set_for: Time,
}

enum Socket {
    Connecting(BoxFuture<'static, io::Result<Box<dyn Stream>>>),
    Open(Box<dyn Stream>),
}

impl Pipeline {
    /// It must be made inside a tokio runtime.
    pub fn new(cluster: &ClusterWith<impl Routes>, options: Options) -> Pipeline {
        Pipeline {
            session: Session::new(cluster.directory().clone(), options, rand::random())
                .acting_for(cluster.acting_for),
            cluster: cluster.clone().with_routes(()),
            sockets: SmallVec::new(),
            news: News::new(),
            requests_hint: None,
            answers_hint: None,
            timer: Box::pin(tokio::time::sleep(LONGEST_SLEEP)),
            timer_set_for: Time::NEVER,
        }
    }

    #[inline]
    pub fn submit_write(
        &mut self,
        route: Route,
        width: u32,
        command: &[u8],
        token: Token,
    ) -> Result<(), Full> {
        self.session.submit(Call::Write { route, width, command }, token)
    }

    #[inline]
    pub fn submit_read(
        &mut self,
        partition: PartitionId,
        query: &[u8],
        token: Token,
    ) -> Result<(), Full> {
        self.session.submit(Call::Read { partition, query }, token)
    }

    pub(crate) fn submit_tentatively(
        &mut self,
        call: Call<'_>,
        timeout: Duration,
        token: Token,
    ) -> Result<(), Full> {
        self.session.submit_tentatively(call, timeout, token)
    }

    /// Submits a logged read. See [`Call::ReadMany`].
    pub fn submit_read_many(
        &mut self,
        partitions: Participants,
        query: &[u8],
        token: Token,
    ) -> Result<(), Full> {
        self.session.submit(Call::ReadMany { partitions, query }, token)
    }

    /// Sends what has been submitted, and returns once `on_done` has had at least one outcome, or
    /// a dead shard's writes have [left the window](Options::window).
    ///
    /// With nothing in flight it never returns, but keeps the session alive. It may be cancelled
    /// at any point without loss.
    pub async fn drive(&mut self, mut on_done: impl FnMut(Token, Result<&[u8], Failure>)) {
        poll_fn(|cx| self.poll_drive(cx, &mut on_done)).await;
    }

    /// Connects and opens the session for writes, for as long as that takes.
    /// Nothing may be in flight.
    pub async fn prepare(&mut self) {
        assert_eq!(self.session.in_flight(), 0, "outcomes would be lost");
        self.session.prepare_to_write();
        poll_fn(|cx| {
            let _ = self.poll_drive(cx, |_, _| ());
            self.session.client().map_or(Poll::Pending, |_| Poll::Ready(()))
        })
        .await;
    }

    /// As [`Client::settle`](crate::Client::settle). Nothing may be in flight: otherwise, submit a
    /// [`Call::Settle`].
    pub async fn settle(&mut self) -> Result<(), Failure> {
        assert_eq!(self.session.in_flight(), 0, "outcomes would be lost");
        self.session.submit(Call::Settle, 0).map_err(|Full| Failure::Overloaded)?;
        let mut settled = None;
        loop {
            self.drive(|_, outcome| settled = Some(outcome.map(drop))).await;
            if let Some(outcome) = settled {
                return outcome;
            }
        }
    }

    /// Gives up the requests in flight and closes the session, waiting at most a second for that.
    pub async fn close(mut self) {
        self.begin_closing();
        self.finish_closing().await;
    }

    fn begin_closing(&mut self) {
        self.session.abandon_all_and_close(CLOSE_TIMEOUT);
    }

    async fn finish_closing(mut self) {
        while self.session.in_flight() > 0 {
            self.drive(|_, _| ()).await;
        }
    }

    /// As [`drive`](Self::drive). Whatever it returns, the task is woken when there is more to do.
    pub fn poll_drive(
        &mut self,
        cx: &mut Context<'_>,
        on_done: impl FnMut(Token, Result<&[u8], Failure>),
    ) -> Poll<()> {
        self.poll_drive_with(&mut (), cx, on_done)
    }

    /// The same, for a session whose requests come from `layer`.
    pub fn poll_drive_with(
        &mut self,
        layer: &mut impl Layer,
        cx: &mut Context<'_>,
        mut on_done: impl FnMut(Token, Result<&[u8], Failure>),
    ) -> Poll<()> {
        let mut has_news = self.news.take(cx);
        if has_news {
            self.prefetch_for_answers();
        }
        let (was_full, mut progress) = (!layer.has_room(&self.session), Poll::Pending);
        let mut on_done = |token, outcome: Result<&[u8], Failure>| {
            progress = Poll::Ready(());
            on_done(token, outcome);
        };
        loop {
            // Reading comes first, so that time which this task lost is not blamed on a node.
            let (now, nanos) = now_with_nanos();
            self.session.stir(nanos);
            if has_news {
                self.read(now, &mut on_done);
            }
            let next_step = layer.poll(&mut self.session, now, &mut on_done);
            let wake = self.session.poll(now, &mut on_done).min(next_step);
            let is_settled =
                self.write() && !self.session.has_more_to_send() && !layer.has_work(&self.session);
            if is_settled && self.poll_timer(now, wake, has_news).is_pending() {
                let has_opened = was_full && layer.has_room(&self.session);
                return if has_opened { Poll::Ready(()) } else { progress };
            }
            has_news = true;
        }
    }

    /// See [`Session::prefetch`]. A task that has many pipelines can call it for the one that it
    /// will use next.
    #[inline]
    pub fn prefetch(&self) {
        self.requests_hint.inspect(|it| it.prefetch());
        self.news.prefetch();
        self.prefetch_own();
    }

    /// The same for a pipeline that has woken its task.
    #[inline]
    pub fn prefetch_for_answers(&self) {
        self.answers_hint.inspect(|it| it.prefetch());
        fetch(&*self.timer);
        self.prefetch_own();
    }

    #[inline]
    fn prefetch_own(&self) {
        for (_, socket) in &self.sockets {
            if let Socket::Open(stream) = socket {
                fetch_span(std::ptr::from_ref(&**stream).cast::<u8>(), size_of_val(&**stream));
            }
        }
        self.session.prefetch();
    }

    fn read(&mut self, now: Time, on_done: &mut impl OnDone) {
        let cx = &mut self.news.context();
        let mut buffer = READ_BUFFER.take().unwrap_or_else(|| vec![0; READ_BYTES].into());
        for (id, socket) in &mut self.sockets {
            let on_bytes = |bytes: &[u8]| self.session.on_bytes(now, *id, bytes, &mut *on_done);
            if let Poll::Ready(Err(error)) = socket.poll_receive(cx, &mut buffer, on_bytes) {
                self.session.on_closed(*id, error);
            }
            if let Socket::Open(stream) = socket
                && let Some(bypass) = stream.bypass()
            {
                self.requests_hint = bypass.outgoing().map(Mailbox::hint);
                self.answers_hint = bypass.incoming().map(Mailbox::hint);
            }
        }
        READ_BUFFER.set(Some(buffer));
    }

    /// Makes the sockets match the links, and sends. Returns false if a socket came or went.
    fn write(&mut self) -> bool {
        let (session, cx) = (&mut self.session, &mut self.news.context());
        self.sockets.retain(|(id, _)| session.links().any(|link| link.id() == *id));
        let (mut is_settled, mut failures) = (true, Vec::new());
        for link in session.links() {
            match self.sockets.iter_mut().find(|(id, _)| *id == link.id()) {
                Some((id, Socket::Open(stream))) => {
                    if let Poll::Ready(Err(error)) = poll_send(stream, link, cx) {
                        failures.push((*id, error));
                    }
                }
                Some((_, Socket::Connecting(_))) => {}
                None => {
                    self.sockets.push((link.id(), Socket::to(link, self.cluster.clone())));
                    is_settled = false;
                }
            }
        }
        for (id, error) in failures {
            session.on_closed(id, error);
            self.sockets.retain(|(socket, _)| *socket != id);
            is_settled = false;
        }
        is_settled
    }

    /// Resetting the timer for every request would cost more than an early wake. So it is put back
    /// only when it is about to go off for nothing.
    fn poll_timer(&mut self, now: Time, wake: Time, has_news: bool) -> Poll<()> {
        let wake = wake.min(now + LONGEST_SLEEP);
        let is_futile = self.timer_set_for < now + SOON && wake > now + SOON;
        if wake < self.timer_set_for || is_futile {
            self.timer_set_for = wake;
            self.timer.as_mut().reset(instant_of(wake));
        } else if !has_news {
            // It was polled when it was set. If it goes off, that is news.
            return Poll::Pending;
        }
        ready!(self.timer.as_mut().poll(&mut self.news.context()));
        self.timer_set_for = Time::NEVER;
        Poll::Ready(())
    }
}

impl Socket {
    fn to(link: &Link, cluster: Cluster) -> Socket {
        let address = link.address().to_owned();
        Socket::Connecting(match link.node().filter(|_| link.is_local()) {
            Some(node) => Box::pin(async move { cluster.connect_to_sidecar(node).await }),
            None => Box::pin(async move { cluster.connect(&address).await }),
        })
    }

    fn poll_receive(
        &mut self,
        cx: &mut Context<'_>,
        buffer: &mut [u8],
        mut on_bytes: impl FnMut(&[u8]),
    ) -> Poll<io::Result<()>> {
        if let Socket::Connecting(connecting) = self {
            *self = Socket::Open(ready!(connecting.as_mut().poll(cx))?);
        }
        let Socket::Open(stream) = self else { return Poll::Pending };
        for _ in 0..READS_PER_TURN {
            let mut buffer = ReadBuf::new(buffer);
            ready!(Pin::new(&mut *stream).poll_read(cx, &mut buffer))?;
            if buffer.filled().is_empty() {
                return Poll::Ready(Err(io::Error::other("the node closed the connection")));
            }
            on_bytes(buffer.filled());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }
}

fn poll_send(
    stream: &mut Box<dyn Stream>,
    link: &mut Link,
    cx: &mut Context<'_>,
) -> Poll<io::Result<()>> {
    while !link.output().is_empty() {
        match ready!(Pin::new(&mut *stream).poll_write(cx, link.output()))? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            sent => link.advance(sent),
        }
    }
    Pin::new(stream).poll_flush(cx)
}

impl Drop for Pipeline {
    fn drop(&mut self) {
        if self.session.client().is_some()
            && let Ok(runtime) = Handle::try_current()
        {
            let unused = Pipeline::new(&self.cluster, Options::default());
            let mut closing = std::mem::replace(self, unused);
            // Not in the task: a runtime that is stopping drops that unpolled, which leads back here.
            closing.begin_closing();
            runtime.spawn(closing.finish_closing());
        }
    }
}

impl Deref for Pipeline {
    type Target = Session;

    fn deref(&self) -> &Session {
        &self.session
    }
}

impl DerefMut for Pipeline {
    fn deref_mut(&mut self) -> &mut Session {
        &mut self.session
    }
}
