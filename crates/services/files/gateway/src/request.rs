//! A call as the handlers see it, whether it came by itself or on a shared stream.
//!
//! Thousands are in flight, and their cost is mostly that of their memory. So this is much smaller
//! than a gRPC request, which has headers and a map of extensions.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use prost::Message;
use tonic::{Response, Status};

use crate::callers::Caller;
use crate::cluster_id::UncheckedLog;
use crate::pb;
use crate::refusal::invalid;

/// No operation is retried for longer, whatever its caller's deadline.
pub const LONGEST_CALL: Duration = Duration::from_secs(10);

/// What all the calls of one message have in common.
pub struct Origin {
    pub caller: Arc<Caller>,
    pub log: Option<UncheckedLog>,
}

pub struct Request<T> {
    message: T,
    origin: Arc<Origin>,
    callers_timeout: Option<Duration>,
}

/// Gives the encoded response.
pub type Handling<'a> = BoxFuture<'a, Result<Vec<u8>, Status>>;

impl<T> Request<T> {
    pub fn get_ref(&self) -> &T {
        &self.message
    }

    pub fn get_mut(&mut self) -> &mut T {
        &mut self.message
    }

    pub fn unchecked_log(&self) -> Option<&UncheckedLog> {
        self.origin.log.as_ref()
    }
}

impl<T> From<tonic::Request<T>> for Request<T> {
    fn from(request: tonic::Request<T>) -> Request<T> {
        let (headers, mut extensions, message) = request.into_parts();
        let caller = extensions.remove().expect("every connection came through the door");
        let callers_timeout =
            headers.get("grpc-timeout").and_then(|it| parse_timeout(it.to_str().ok()?));
        Request {
            message,
            origin: Arc::new(Origin { caller, log: extensions.remove() }),
            callers_timeout,
        }
    }
}

/// Decodes a call from a shared stream, and passes it to the handler of its method.
pub fn pass<'a, Q: Message + Default, A: Message, F>(
    call: &pb::Call,
    origin: Arc<Origin>,
    handler: impl FnOnce(Request<Q>) -> F,
) -> Result<Handling<'a>, Status>
where
    F: Future<Output = Result<Response<A>, Status>> + Send + 'a,
{
    let message = Q::decode(&call.request[..]).map_err(invalid)?;
    let callers_timeout =
        (call.timeout_ms > 0).then(|| Duration::from_millis(call.timeout_ms.into()));
    let handling = handler(Request { message, origin, callers_timeout });
    Ok(Box::pin(handling.map(|response| Ok(response?.get_ref().encode_to_vec()))))
}

pub fn caller<T>(request: &Request<T>) -> &Arc<Caller> {
    &request.origin.caller
}

/// Less than the caller's deadline, so that it hears "nothing was done" while it still listens.
pub fn patience<T>(request: &Request<T>) -> Duration {
    request.callers_timeout.map_or(LONGEST_CALL, |it| LONGEST_CALL.min(it / 5 * 4))
}

fn parse_timeout(text: &str) -> Option<Duration> {
    let (count, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_hours(1),
        "M" => Duration::from_mins(1),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(count.parse().ok()?)
}
