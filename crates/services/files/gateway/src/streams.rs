//! The service for a cluster of streams. Each call is sent on its caller's behalf.

use std::time::Duration;

use gridlog_protocol::codec;
use gridlog_stream::{
    Batch, Error, Failure, Info, ListCursor, Page, Rejection, Retention, Streams, WhenFull,
};
use tokio::time::{Instant, timeout_at};
use tonic::{Code, Response, Status};

use crate::followers::{Followers, Place};
use crate::request::{Request, caller, patience};
use crate::{pb, refusal};

/// Clients give a first attempt a second, and take a gateway that needs over half of that for slow.
const LONGEST_WAIT: Duration = Duration::from_millis(400);
/// Each record of a response is allocated, so a page of tiny ones is cut short.
const MOST_RECORDS_IN_A_PAGE: usize = 16 << 10;
/// The least that a record's tag and length take in a response.
const RECORD_OVERHEAD_BYTES: usize = 2;

pub struct Service;

type Reply<T> = Result<Response<T>, Status>;

// The gRPC service and `dispatch`, which both pass calls to the handlers below.
include!(concat!(env!("OUT_DIR"), "/Streams.rs"));

impl Service {
    async fn append(&self, request: Request<pb::AppendRequest>) -> Reply<pb::AppendResponse> {
        let pb::AppendRequest { identity, ref stream, ref records, if_end } = *request.get_ref();
        let work = |streams: Streams| async move {
            let positions = streams.append_if(stream, if_end, &Batch::of(records)?).await?;
            Ok(pb::AppendResponse { first: positions.start })
        };
        serve("append", &request, stream, identity, work).await
    }

    async fn read(&self, request: Request<pb::ReadRequest>) -> Reply<pb::ReadResponse> {
        let read @ &pb::ReadRequest { ref stream, position, wait, max_bytes, .. } =
            request.get_ref();
        let followers = caller(&request).followers();
        let work = |streams: Streams| async move {
            match wait {
                true => read_or_wait(followers, &streams, read).await,
                false => streams.read(stream, position).await.map(|it| response(&it, max_bytes)),
            }
        };
        serve("read", &request, stream, None, work).await
    }

    async fn trim(&self, request: Request<pb::TrimRequest>) -> Reply<pb::StreamInfo> {
        let pb::TrimRequest { identity, ref stream, before } = *request.get_ref();
        let work = |it: Streams| async move { it.trim(stream, before).await.map(Into::into) };
        serve("trim", &request, stream, identity, work).await
    }

    async fn retain(&self, request: Request<pb::RetainRequest>) -> Reply<pb::StreamInfo> {
        let pb::RetainRequest { identity, ref stream, max_bytes, trim_when_full } =
            *request.get_ref();
        let when_full = trim_when_full.map(|it| if it { WhenFull::Trim } else { WhenFull::Refuse });
        let work = |it: Streams| async move {
            it.retain(stream, max_bytes, when_full).await.map(Into::into)
        };
        serve("retain", &request, stream, identity, work).await
    }

    async fn info(&self, request: Request<pb::InfoRequest>) -> Reply<pb::StreamInfo> {
        let stream = &request.get_ref().stream;
        let work = |it: Streams| async move { it.info(stream).await.map(Into::into) };
        serve("info", &request, stream, None, work).await
    }

    async fn delete_stream(
        &self,
        request: Request<pb::DeleteStreamRequest>,
    ) -> Reply<pb::DeleteStreamResponse> {
        let pb::DeleteStreamRequest { identity, ref stream, if_end } = *request.get_ref();
        let work = |it: Streams| async move {
            it.delete(stream, if_end).await.map(|()| pb::DeleteStreamResponse {})
        };
        serve("delete", &request, stream, identity, work).await
    }

    async fn list_streams(
        &self,
        request: Request<pb::ListStreamsRequest>,
    ) -> Reply<pb::ListStreamsResponse> {
        let pb::ListStreamsRequest { stream, page } = request.get_ref();
        let work = |it: Streams| async move {
            let from =
                if page.is_empty() { Ok(ListCursor::default()) } else { codec::decode(page) };
            let (listed, next) = it.list_page(stream, from.or(Err(Rejection::Invalid))?).await?;
            Ok(pb::ListStreamsResponse {
                streams: listed.into_iter().map(|(name, info)| (name, info.into())).collect(),
                next_page: next.as_ref().map(codec::encode).unwrap_or_default(),
            })
        };
        serve("list", &request, stream, None, work).await
    }
}

/// Checks the caller's rights and limits, and gives `work` a client that acts for the caller.
async fn serve<Q, A, Work: Future<Output = Result<A, Error>>>(
    operation: &'static str,
    request: &Request<Q>,
    stream: &str,
    identity: Option<pb::Identity>,
    work: impl FnOnce(Streams) -> Work,
) -> Reply<A> {
    let (caller, deadline) = (caller(request), Instant::now() + patience(request));
    let began = Instant::now();
    let count = |error| caller.count(operation, error, began.elapsed());
    let is_read = matches!(operation, "read" | "info" | "list");
    if !gridlog_stream::api::covers(caller.volumes(), stream)
        || (!is_read && caller.check_may_write().is_err())
    {
        count(Some("denied"));
        return Err(status(Failure::Denied.into()));
    }
    let _turn =
        caller.turn().inspect_err(|_| count(Some("overloaded"))).map_err(refusal::status)?;
    let connect = || {
        Streams::new(caller.client_for_call(deadline - Instant::now())).map_err(|mismatch| {
            refusal::named("invalid", Code::InvalidArgument, format!("this cluster {mismatch}"))
        })
    };
    if let Some(log) = request.unchecked_log().filter(|_| identity.is_none()) {
        // Any answer shows the log, and a write without a session must not run in another.
        let info = connect()?.info(stream).await;
        if !log.is_confirmed() {
            return Err(status(info.err().unwrap_or(Failure::OtherCluster.into())));
        }
    }
    let mut streams = connect()?;
    if let Some(given) = identity {
        streams = streams.with_identity_above(given.floor_in_force(), given.into());
    }
    let outcome = work(streams).await;
    count(outcome.as_ref().err().map(|it| it.name()));
    outcome.map(Response::new).map_err(status)
}

async fn read_or_wait(
    followers: &Followers,
    streams: &Streams,
    request: &pb::ReadRequest,
) -> Result<pb::ReadResponse, Error> {
    let pb::ReadRequest { ref stream, position, last_delete, max_bytes, .. } = *request;
    let until = Instant::now() + LONGEST_WAIT.min(streams.client().timeout() / 2);
    let mut follower = streams.follow(stream, position).with_last_delete(last_delete);
    if let Some(page) = follower.poll().await?.filter(|page| !page.positions.is_empty()) {
        return Ok(response(&page, max_bytes));
    }
    let end = Place::of(&follower);
    let empty_at = |Place { position, last_delete }| pb::ReadResponse {
        first: position,
        records: Vec::new(),
        end: position,
        last_delete,
    };
    match timeout_at(until, followers.next_page(follower, stream, end.position)).await {
        Ok(Ok((Some(page), _))) => Ok(response(&page, max_bytes)),
        Ok(Ok((None, later_end))) => Ok(empty_at(later_end)),
        // If a failure lasts, the caller's next read meets it.
        Ok(Err(_)) | Err(_) => Ok(empty_at(end)),
    }
}

/// The page's first record, and those after it that fit. A limit of 0 is none.
fn response(page: &Page, max_bytes: u32) -> pb::ReadResponse {
    let (mut records, mut bytes) = (Vec::new(), 0);
    for (_, record) in page.records().take(MOST_RECORDS_IN_A_PAGE) {
        bytes += record.len() + RECORD_OVERHEAD_BYTES;
        if max_bytes != 0 && bytes > max_bytes as usize && !records.is_empty() {
            break;
        }
        records.push(record.to_vec());
    }
    pb::ReadResponse { first: page.positions.start, records, end: page.end, last_delete: None }
}

impl From<Info> for pb::StreamInfo {
    fn from(Info { first, end, bytes, retention }: Info) -> pb::StreamInfo {
        let Retention { max_bytes, when_full } = retention;
        pb::StreamInfo { first, end, bytes, max_bytes, trim_when_full: when_full == WhenFull::Trim }
    }
}

fn status(error: Error) -> Status {
    let code = match error {
        Error::Failed(failure) => return refusal::status(failure),
        Error::Unreadable => Code::Unknown,
        Error::Rejected(rejection) => match rejection {
            Rejection::NotFound | Rejection::Deleted { .. } => Code::NotFound,
            Rejection::EndMismatch { .. } => Code::Aborted,
            Rejection::Trimmed { .. } | Rejection::BeyondEnd { .. } => Code::FailedPrecondition,
            Rejection::Full { .. } | Rejection::NoSpace => Code::ResourceExhausted,
            Rejection::Invalid
            | Rejection::BadName
            | Rejection::RecordTooLarge
            | Rejection::BatchTooLarge => Code::InvalidArgument,
        },
    };
    refusal::named(error.name(), code, error)
}
