//! Charges each caller's name for the memory that its calls hold.
//!
//! The limits on connections, on calls and on messages multiply to far more than a machine has. So
//! every call, to any service, reserves from one budget for its name: when it begins, as its request
//! arrives, and for each large response until that has been written to the socket. A call that
//! cannot reserve what it needs ends with `overloaded`.
//!
//! The client library keeps a read until the cluster has answered it, even if nobody is waiting
//! any more. So a call that its caller cancels runs to its end, and keeps what it has reserved.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use axum::extract::Request;
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use futures_util::future::BoxFuture;
use http_body::Frame;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::budget::{Budget, Reservation};
use crate::callers::Caller;
use crate::pb;
use crate::refusal::status;

/// A call's task, its headers, its two message buffers, and a small response.
const CALL_BYTES: usize = 48 << 10;
/// No write has a larger response, unless it [can do without](may_answer_with_nothing).
pub const SMALL_RESPONSE_BYTES: usize = 4 << 10;
/// A call on a shared stream has no task, headers or buffers of its own.
const SHARED_CALL_BYTES: usize = (4 << 10) + SMALL_RESPONSE_BYTES;
/// A byte of a message is in a buffer that grows by doubling, and is also held decoded.
pub const COPIES: usize = 4;
/// An extended attribute's name, or a stream's record, may be two bytes, and decode to a few dozen.
const COPIES_OF_XATTRS: usize = 32;
/// An import's entries, and a transaction's steps, may be two bytes each, and decode to about two hundred.
const COPIES_OF_AN_IMPORT: usize = 112;

/// As gRPC frames it: no compression, and a length of zero.
const EMPTY_MESSAGE: &[u8] = &[0; 5];

/// What one call has reserved. It lasts until the last of the response has been written.
struct Call {
    budget: Budget,
    reserved: Mutex<Reservation>,
}

/// The middleware around every service.
pub async fn charge_call(request: Request, next: Next) -> Response {
    let caller = request.extensions().get::<Arc<Caller>>();
    let budget = caller.expect("every connection was authenticated").memory().clone();
    let call = match budget.reserve(CALL_BYTES) {
        Ok(reserved) => Arc::new(Call { budget, reserved: Mutex::new(reserved) }),
        Err(failure) => return status(failure).into_http(),
    };
    let method = match request.uri().path() {
        // A shared stream lasts for many calls, so it reserves and frees for each of them itself.
        "/gridlog.v1.Calls/Share" => return next.run(request).await,
        path => path.rsplit('/').next().unwrap_or_default(),
    };
    let (copies, is_optional) = (copies_of_request(method), may_answer_with_nothing(method));
    let request = request.map(|body| Body::new(RequestBody { body, call: call.clone(), copies }));
    let handler = async move {
        next.run(request).await.map(|body| Body::new(ResponseBody { body, call, is_optional }))
    };
    Uncancellable(Some(Box::pin(handler))).await
}

/// Whether the empty message takes the place of a large response that cannot be paid for. `overloaded`
/// would say that the write has not happened. A renewal's response has only a path, which is a hint.
pub fn may_answer_with_nothing(method: &str) -> bool {
    method == "LeaseRenew"
}

fn copies_of_request(method: &str) -> usize {
    match method {
        "Import" | "Txn" => COPIES_OF_AN_IMPORT,
        "Mkdir" | "Create" | "Symlink" | "SetAttr" | "Append" => COPIES_OF_XATTRS,
        _ => COPIES,
    }
}

/// What a call on a shared stream reserves when it begins.
pub fn bytes_of_shared_call(call: &pb::Call) -> usize {
    // A list of streams has many reads in flight.
    let fixed = if call.method == "ListStreams" { CALL_BYTES } else { SHARED_CALL_BYTES };
    fixed + call.method.len() + call.request.len() * copies_of_request(&call.method)
}

/// A handler that moves to a task of its own if it is dropped before it has finished.
struct Uncancellable(Option<BoxFuture<'static, Response>>);

impl Future for Uncancellable {
    type Output = Response;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Response> {
        // It is taken out meanwhile, so that one which panics is not polled again.
        let mut handler = self.0.take().expect("it is not polled after it has finished");
        let polled = handler.as_mut().poll(cx);
        self.0 = polled.is_pending().then_some(handler);
        polled
    }
}

impl Drop for Uncancellable {
    fn drop(&mut self) {
        if let Some(handler) = self.0.take()
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn(handler);
        }
    }
}

/// Fails before the handler runs, so nothing has been done.
struct RequestBody {
    body: Body,
    call: Arc<Call>,
    copies: usize,
}

impl http_body::Body for RequestBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx)?);
        if let Some(data) = frame.as_ref().and_then(Frame::data_ref) {
            let more = self.call.reserved.lock().grow(data.len() * self.copies);
            more.map_err(|it| axum::Error::new(status(it)))?;
        }
        Poll::Ready(frame.map(Ok))
    }
}

struct ResponseBody {
    body: Body,
    call: Arc<Call>,
    /// See [`may_answer_with_nothing`]. Such a response is one frame.
    is_optional: bool,
}

/// Response bytes that keep their reservations for as long as HTTP/2 keeps them.
struct Unsent {
    data: Bytes,
    _call: Arc<Call>,
    _reserved: Option<Reservation>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl ResponseBody {
    /// The data as a frame that is paid for, or else trailers that end the call.
    fn charge(&mut self, data: Bytes) -> Frame<Bytes> {
        let is_large = data.len() > SMALL_RESPONSE_BYTES;
        match is_large.then(|| self.call.budget.reserve(data.len() * COPIES)).transpose() {
            Ok(_reserved) => {
                Frame::data(Bytes::from_owner(Unsent { data, _call: self.call.clone(), _reserved }))
            }
            Err(_) if self.is_optional => Frame::data(Bytes::from_static(EMPTY_MESSAGE)),
            Err(failure) => {
                self.body = Body::empty();
                let mut trailers = HeaderMap::new();
                status(failure).add_header(&mut trailers).expect("its text is plain");
                Frame::trailers(trailers)
            }
        }
    }
}

impl http_body::Body for ResponseBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx)?);
        Poll::Ready(frame.map(|it| Ok(it.into_data().map_or_else(|it| it, |it| self.charge(it)))))
    }

    /// gRPC sends an error as headers that end the stream, and callers rely on that.
    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}
