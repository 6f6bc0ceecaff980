//! A request's body, between its connection and its handler.
//!
//! Frames are joined as they arrive, so small ones take no more memory than their bytes. The caller gets
//! its window back only as the handler reads, which bounds those bytes.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use futures_util::future::{AbortHandle, Abortable};
use h2::{FlowControl, Reason, RecvStream};
use http_body::Frame;
use parking_lot::Mutex;

/// A handler is given about this much at a time, so that its own buffer stays small.
const CHUNK_BYTES: usize = 16 << 10;

#[derive(Default)]
struct Inbox {
    chunks: VecDeque<Vec<u8>>,
    /// What follows the chunks, once that is known.
    end: Option<Result<(), h2::Error>>,
    reader: Option<Waker>,
}

pub struct Reader {
    inbox: Arc<Mutex<Inbox>>,
    window: FlowControl,
    filling: AbortHandle,
}

struct Writer {
    inbox: Arc<Mutex<Inbox>>,
    frames: RecvStream,
}

/// Returns the body. Unless all of it has come, it also returns the work of taking in the rest.
pub fn open(mut frames: RecvStream) -> (Reader, Option<impl Future + use<>>) {
    let (inbox, (filling, registration)) = (Arc::<Mutex<_>>::default(), AbortHandle::new_pair());
    let reader = Reader { inbox: inbox.clone(), window: frames.flow_control().clone(), filling };
    let mut writer = Writer { inbox, frames };
    let has_more = writer.poll_fill(&mut Context::from_waker(Waker::noop())).is_pending();
    let rest = poll_fn(move |cx| writer.poll_fill(cx));
    (reader, has_more.then(|| Abortable::new(rest, registration)))
}

impl Inbox {
    fn add(&mut self, data: &[u8]) {
        match self.chunks.back_mut().filter(|last| last.len() < CHUNK_BYTES) {
            Some(last) => last.extend_from_slice(data),
            None => self.chunks.push_back(data.into()),
        }
    }

    fn wake_reader(&mut self) {
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl Writer {
    fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        loop {
            let frame = ready!(self.frames.poll_data(cx));
            let mut inbox = self.inbox.lock();
            inbox.wake_reader();
            match frame.transpose() {
                Ok(Some(data)) => inbox.add(&data),
                end => {
                    inbox.end = Some(end.map(drop));
                    return Poll::Ready(());
                }
            }
        }
    }
}

/// A request that its connection has cut short must not look whole.
impl Drop for Writer {
    fn drop(&mut self) {
        let mut inbox = self.inbox.lock();
        inbox.end.get_or_insert_with(|| Err(Reason::INTERNAL_ERROR.into()));
        inbox.wake_reader();
    }
}

impl http_body::Body for Reader {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let Reader { inbox, window, .. } = self.get_mut();
        let mut inbox = inbox.lock();
        if let Some(chunk) = inbox.chunks.pop_front() {
            drop(inbox);
            // It fails only for a stream that has been reset, which has no window any more.
            _ = window.release_capacity(chunk.len());
            return Poll::Ready(Some(Ok(Frame::data(chunk.into()))));
        }
        if let Some(end) = &mut inbox.end {
            return Poll::Ready(std::mem::replace(end, Ok(())).err().map(Err));
        }
        inbox.reader = Some(cx.waker().clone());
        Poll::Pending
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.filling.abort();
        let unread = std::mem::take(&mut self.inbox.lock().chunks);
        _ = self.window.release_capacity(unread.iter().map(Vec::len).sum());
    }
}
