//! Serves gRPC's router over h2.
//!
//! hyper would do this, but it leaves a request's frames with h2 until the handler reads them, and h2 closes a
//! connection on which many small ones wait. Windows that prevent that are too small for a distant
//! caller. Here every frame is taken at once into an [inbox](crate::inbox), so windows count only bytes.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{Request, Response};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use h2::server::SendResponse;
use h2::{Ping, PingPong, Reason, SendStream};
use http_body::Body as _;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::codegen::Service;

use crate::callers::CALLS_ON_A_CONNECTION;
use crate::door::{BYTES_BETWEEN_YIELDS, Connection};
use crate::inbox;

/// The unread requests that one connection may have.
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
/// The Go client has four shared streams. They leave room for a health check, even if none is being read.
const STREAM_WINDOW_BYTES: u32 = CONNECTION_WINDOW_BYTES / 5;
const HEADER_BYTES: u32 = 16 << 10;
/// h2 closes a connection on which more calls have been cancelled before they were accepted. All are accepted
/// between two reads of the socket, and a call's headers and its reset take at least 22 bytes.
const CANCELLED_UNACCEPTED_CALLS: usize = 2 * BYTES_BETWEEN_YIELDS / 22;
/// A caller that has vanished gives up its connection after twice this, or after this if it has yet to begin HTTP/2.
const KEEPALIVE: Duration = Duration::from_secs(20);
/// A gateway that stops waits this long for a silent caller to close its end.
const LINGER: Duration = Duration::from_secs(1);

/// Once it is stopping, it closes the connections that were still on their way in, and returns when
/// the others have finished their calls.
pub async fn serve(
    mut connections: mpsc::Receiver<Connection>,
    router: Router,
    mut is_stopping: watch::Receiver<bool>,
) {
    let mut open = JoinSet::new();
    loop {
        tokio::select! {
            Some(connection) = connections.recv() => {
                open.spawn(serve_connection(connection, router.clone(), is_stopping.clone()));
            }
            Some(_) = open.join_next() => {}
            _ = is_stopping.changed() => break,
        }
    }
    drop(connections);
    while open.join_next().await.is_some() {}
}

async fn serve_connection(
    mut connection: Connection,
    router: Router,
    is_stopping: watch::Receiver<bool>,
) {
    let ended = serve_calls(&mut connection, router, is_stopping.clone()).await;
    // Closing a socket that has unread requests resets it, and the caller would lose its last answers.
    if ended.is_ok() && *is_stopping.borrow() {
        _ = timeout(LINGER, connection.shutdown()).await;
        let mut unread = vec![0; 16 << 10];
        while let Ok(Ok(1..)) = timeout(LINGER, connection.read(&mut unread)).await {}
    }
}

async fn serve_calls(
    connection: &mut Connection,
    router: Router,
    mut is_stopping: watch::Receiver<bool>,
) -> Result<(), h2::Error> {
    let (caller, heard_at) = (connection.caller.clone(), connection.heard_at.clone());
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(CALLS_ON_A_CONNECTION)
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_header_list_size(HEADER_BYTES)
        .max_pending_accept_reset_streams(CANCELLED_UNACCEPTED_CALLS)
        .handshake(connection);
    let mut stop = pin!(async { drop(is_stopping.wait_for(|&it| it).await) });
    let mut connection = tokio::select! {
        connection = handshake => connection?,
        () = &mut stop => return Ok(()),
        () = sleep(KEEPALIVE) => return Ok(()),
    };
    let mut silence = pin!(until_silent(connection.ping_pong().expect("it is new"), heard_at));
    let (mut receiving, mut has_stopped) = (FuturesUnordered::new(), false);
    poll_fn(|cx| {
        if silence.as_mut().poll(cx).is_ready() {
            return Poll::Ready(Ok(()));
        }
        if !has_stopped && stop.as_mut().poll(cx).is_ready() {
            has_stopped = true;
            connection.graceful_shutdown();
        }
        loop {
            let accepted = connection.poll_accept(cx)?;
            while let Poll::Ready(Some(_)) = receiving.poll_next_unpin(cx) {}
            let Some((request, reply)) = std::task::ready!(accepted) else {
                return Poll::Ready(Ok(()));
            };
            let (mut head, frames) = request.into_parts();
            let (body, filling) = inbox::open(frames);
            receiving.extend(filling);
            head.extensions.insert(caller.clone());
            tokio::spawn(answer(Request::from_parts(head, Body::new(body)), reply, router.clone()));
        }
    })
    .await
}

/// Resolves once the caller has sent nothing for a while, and has then not answered a ping.
async fn until_silent(mut pings: PingPong, heard_at: Arc<Mutex<Instant>>) {
    loop {
        let due = *heard_at.lock() + KEEPALIVE;
        if Instant::now() < due {
            sleep_until(due).await;
        } else if timeout(KEEPALIVE, pings.ping(Ping::opaque())).await.is_err() {
            return;
        } else {
            // A ping also ends if the connection has, which its own poll then finds.
            *heard_at.lock() = Instant::now();
        }
    }
}

/// A call that its caller resets is dropped, whatever it is waiting for.
async fn answer(
    request: Request<Body>,
    mut reply: SendResponse<Bytes>,
    mut router: Router,
) -> Result<(), h2::Error> {
    let Ok(response) = tokio::select! {
        biased;
        response = router.call(request) => response,
        reason = poll_fn(|cx| reply.poll_reset(cx)) => return Err(reason?.into()),
    };
    let (head, body) = response.into_parts();
    let stream = reply.send_response(Response::from_parts(head, ()), body.is_end_stream())?;
    if body.is_end_stream() { Ok(()) } else { send(body, stream).await }
}

async fn send(body: Body, mut stream: SendStream<Bytes>) -> Result<(), h2::Error> {
    let mut body = pin!(body);
    loop {
        let frame = tokio::select! {
            biased;
            reason = poll_fn(|cx| stream.poll_reset(cx)) => return Err(reason?.into()),
            frame = poll_fn(|cx| body.as_mut().poll_frame(cx)) => frame,
        };
        let data = match frame.map(|frame| frame.map(http_body::Frame::into_data)) {
            Some(Ok(Ok(data))) => data,
            Some(Ok(Err(last))) => {
                return stream.send_trailers(last.into_trailers().unwrap_or_default());
            }
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return Ok(());
            }
            None => return stream.send_data(Bytes::new(), true),
        };
        // h2 would queue any amount, so a caller that does not read must hold up the body here.
        stream.reserve_capacity(1);
        while stream.capacity() == 0 {
            poll_fn(|cx| stream.poll_capacity(cx)).await.ok_or(Reason::CANCEL)??;
        }
        stream.send_data(data, false)?;
    }
}
