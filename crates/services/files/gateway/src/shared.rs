//! Many calls on one stream. Each goes to the handler that serves it as a unary call.
//!
//! A stream has a task of its own, which runs every call that it has begun to its end, whether or
//! not the caller reads. So a response is charged to the caller's name as soon as it exists.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, BoxStream, FuturesUnordered};
use futures_util::{FutureExt, Stream, StreamExt, future};
use gridlog_client::Failure;
use prost::Message;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::coop::unconstrained;
use tokio::time::sleep;
use tonic::{Code, Request, Response, Status, Streaming};

use crate::budget::Reservation;
use crate::callers::Caller;
use crate::cluster_id::Served;
use crate::memory::{COPIES, SMALL_RESPONSE_BYTES, bytes_of_shared_call, may_answer_with_nothing};
use crate::refusal::{ERROR_TRAILER, named, status};
use crate::request::{Handling, Origin};
use crate::{pb, service, streams};

pub const MAX_REQUESTS_BYTES: usize = 64 << 10;
const MAX_CALLS_IN_A_MESSAGE: usize = 1024;
/// The stream is not read while another message could take its unanswered calls beyond this.
const CALLS_ON_A_STREAM: usize = 4096 + MAX_CALLS_IN_A_MESSAGE;
/// A message takes no more outcomes once it has this much.
const FULL_RESPONSES_BYTES: usize = 16 << 10;
/// A stream's two message buffers. Each keeps up to twice the size of its largest message for good.
const BUFFER_BYTES: usize = 2 * (MAX_REQUESTS_BYTES + FULL_RESPONSES_BYTES + SMALL_RESPONSE_BYTES);
/// An idle stream is ended after this long, which frees its buffers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Handlers {
    pub namespace: service::Service,
    pub streams: streams::Service,
    pub served: Served,
}

pub struct Service(pub Arc<Handlers>);

type Responses = BoxStream<'static, Result<pb::Responses, Status>>;

#[tonic::async_trait]
impl pb::calls_server::Calls for Service {
    type ShareStream = Responses;

    async fn share(
        &self,
        request: Request<Streaming<pb::Requests>>,
    ) -> Result<Response<Responses>, Status> {
        let caller = request.extensions().get().expect("every connection came through the door");
        let caller = Arc::<Caller>::clone(caller);
        let buffers = caller.memory().reserve_spare(BUFFER_BYTES);
        let mut buffers = buffers.ok_or_else(|| status(Failure::Overloaded))?;
        let (sender, mut unsent) = mpsc::unbounded_channel();
        let room = Arc::new(Semaphore::new(CALLS_ON_A_STREAM));
        let requests = read_with_room(request.into_inner(), room.clone());
        let (handlers, in_flight) = (self.0.clone(), buffers.split_off(0));
        let task = tokio::spawn(async move {
            let (handlers, caller) = (&handlers, &caller);
            let mut shared =
                SharedStream { handlers, caller, buffers, in_flight, sender, end: None };
            // The buffers last until the caller has read everything.
            (shared.run(requests).await, shared.buffers)
        });
        let responses = stream::poll_fn(move |cx| unsent.poll_recv(cx)).map(move |(it, _paid)| {
            room.add_permits(it.outcomes.len());
            Ok(it)
        });
        let failure = task.into_stream().filter_map(async |end| {
            end.map_or_else(|_| Err(status(Failure::Unknown)), |it| it.0).err().map(Err)
        });
        let first = stream::iter([Ok(pb::Responses::default())]);
        Ok(Response::new(first.chain(responses).chain(failure).boxed()))
    }
}

/// Takes a permit from `room` for each call that it gives.
fn read_with_room(
    requests: Streaming<pb::Requests>,
    room: Arc<Semaphore>,
) -> impl Stream<Item = Result<pb::Requests, Status>> {
    stream::try_unfold((requests, room), async |(mut requests, room)| {
        drop(room.acquire_many(MAX_CALLS_IN_A_MESSAGE as u32).await);
        let Some(message) = requests.message().await? else { return Ok(None) };
        if message.calls.len() > MAX_CALLS_IN_A_MESSAGE {
            let why = format!("a message may have at most {MAX_CALLS_IN_A_MESSAGE} calls");
            return Err(Status::out_of_range(why));
        }
        room.forget_permits(message.calls.len());
        Ok(Some((message, (requests, room))))
    })
}

struct SharedStream<'a> {
    handlers: &'a Arc<Handlers>,
    caller: &'a Arc<Caller>,
    buffers: Reservation,
    /// The sum over the calls that have begun, until their outcomes go to `sender` with their parts.
    in_flight: Reservation,
    sender: mpsc::UnboundedSender<(pb::Responses, Reservation)>,
    /// How the stream will end, once it takes no more calls.
    end: Option<Result<(), Status>>,
}

struct Finished {
    id: u64,
    result: Result<Vec<u8>, Status>,
    reserved_bytes: usize,
    /// See [`may_answer_with_nothing`].
    is_optional: bool,
}

impl<'a> SharedStream<'a> {
    async fn run(
        &mut self,
        requests: impl Stream<Item = Result<pb::Requests, Status>>,
    ) -> Result<(), Status> {
        let mut is_stopping = self.handlers.namespace.is_stopping.clone();
        let mut stop = pin!(is_stopping.wait_for(|&it| it).map(drop));
        let (mut requests, mut calls) = (pin!(requests), FuturesUnordered::new());
        loop {
            let (is_open, is_idle) = (self.end.is_none(), calls.is_empty());
            tokio::select! {
                biased;
                () = &mut stop, if is_open => self.end = Some(Ok(())),
                // Once tokio's budget ran out, every call that is ready would be polled in vain.
                Some(first) = unconstrained(calls.next()) => {
                    let others = std::iter::from_fn(|| unconstrained(calls.next()).now_or_never()?);
                    self.answer([first].into_iter().chain(others));
                }
                message = requests.next(), if is_open => match message.transpose() {
                    Ok(Some(message)) => calls.extend(self.begin(message)),
                    end => self.end = Some(end.map(drop)),
                },
                () = async { sleep(IDLE_TIMEOUT).await }, if is_open && is_idle => return Ok(()),
                else => return self.end.take().expect("it waits while it is open"),
            }
        }
    }

    fn begin(
        &mut self,
        pb::Requests { calls, log }: pb::Requests,
    ) -> impl Iterator<Item = impl Future<Output = Finished> + use<'a>> + use<'a> {
        let (handlers, caller) = (self.handlers, self.caller);
        let admission = handlers.served.check_log(&log).and_then(|log| {
            self.in_flight.grow(calls.iter().map(bytes_of_shared_call).sum()).map_err(status)?;
            Ok(Arc::new(Origin { caller: caller.clone(), log }))
        });
        calls.into_iter().map(move |message| {
            let (id, is_optional) = (message.id, may_answer_with_nothing(&message.method));
            let reserved_bytes = if admission.is_ok() { bytes_of_shared_call(&message) } else { 0 };
            let call = admission.clone().and_then(|origin| handlers.serve(message, origin));
            let call = call.unwrap_or_else(|refusal| future::err(refusal).boxed());
            call.map(move |result| Finished { id, result, reserved_bytes, is_optional })
        })
    }

    fn answer(&mut self, finished: impl Iterator<Item = Finished>) {
        let mut finished = finished.peekable();
        while finished.peek().is_some() {
            let (mut outcomes, mut bytes, mut reserved_bytes) = (Vec::new(), 0, 0);
            while let Some(mut call) = finished.next_if(|_| bytes < FULL_RESPONSES_BYTES) {
                if let Err(failure) = self.charge_response(&mut call) {
                    call.result = call.is_optional.then(Vec::new).ok_or_else(|| status(failure));
                }
                let outcome = outcome(call.id, call.result);
                bytes += outcome.encoded_len();
                reserved_bytes += call.reserved_bytes;
                outcomes.push(outcome);
            }
            let (log, anchors) = (self.handlers.served.log_name(), self.caller.advice().take_all());
            let paid = self.in_flight.split_off(reserved_bytes);
            if self.sender.send((pb::Responses { outcomes, log, anchors }, paid)).is_err() {
                self.end.get_or_insert(Ok(()));
            }
        }
    }

    fn charge_response(&mut self, call: &mut Finished) -> Result<(), Failure> {
        let bytes = call.result.as_ref().map_or(0, Vec::len);
        if bytes <= SMALL_RESPONSE_BYTES {
            return Ok(());
        }
        self.in_flight.grow(bytes * COPIES)?;
        call.reserved_bytes += bytes * COPIES;
        let growth = (BUFFER_BYTES + 2 * bytes).saturating_sub(self.buffers.bytes());
        if growth > 0 && !self.caller.memory().has_spare(growth) {
            self.end.get_or_insert(Ok(()));
        }
        self.buffers.grow(growth)
    }
}

impl Handlers {
    /// A call for a page gets a task of its own. One task would convert pages more slowly than they
    /// arrive, and they are not charged for until then.
    fn serve(
        self: &Arc<Self>,
        call: pb::Call,
        origin: Arc<Origin>,
    ) -> Result<Handling<'_>, Status> {
        if !(call.method.contains("List") || matches!(&*call.method, "Read" | "Scan")) {
            return self.run(&call, origin);
        }
        let handlers = self.clone();
        let task = tokio::spawn(async move { handlers.run(&call, origin)?.await });
        Ok(task.map(|ended| ended.unwrap_or_else(|_| Err(status(Failure::Unknown)))).boxed())
    }

    fn run<'a>(&'a self, call: &pb::Call, origin: Arc<Origin>) -> Result<Handling<'a>, Status> {
        let unknown =
            || Err(named("invalid", Code::Unimplemented, "there is no such unary method"));
        let (log, handling) = (origin.log.clone(), self.namespace.dispatch(call, origin.clone()));
        let handling =
            handling.or_else(|| self.streams.dispatch(call, origin)).unwrap_or_else(unknown)?;
        // This call may be the one from which the gateway learns its log.
        let Some(log) = log else { return Ok(handling) };
        Ok(handling.map(move |result| log.refusal().map_or(result, Err)).boxed())
    }
}

fn outcome(id: u64, result: Result<Vec<u8>, Status>) -> pb::Outcome {
    let failure = match result {
        Ok(response) => return pb::Outcome { id, response, ..Default::default() },
        Err(failure) => failure,
    };
    let name = failure.metadata().get(ERROR_TRAILER).and_then(|it| it.to_str().ok());
    pb::Outcome {
        id,
        response: Vec::new(),
        error: name.unwrap_or(Failure::Unknown.into()).into(),
        code: failure.code().into(),
        message: failure.message().into(),
    }
}
