//! Each call becomes one operation, sent on its caller's behalf.

use std::sync::Arc;
use std::time::{Duration, Instant};

use gridlog_client::{Error, Failure, Identity, Namespace};
use gridlog_metadata::ImportBatch;
use gridlog_metadata::api::{Answer, Op};
use gridlog_protocol::{ClientId, Position, Seq};
use tokio::sync::watch;
use tonic::{Request, Response, Status};

use crate::callers::Caller;
use crate::cluster_id::UncheckedLog;
use crate::feed::{self, Feed};
use crate::pb;
use crate::refusal::status;

/// No operation is retried for longer, whatever its caller's deadline.
pub const LONGEST_CALL: Duration = Duration::from_secs(10);

pub struct Service {
    pub is_stopping: watch::Receiver<bool>,
}

type Reply<T> = Result<Response<T>, Status>;

/// Executes an operation, and takes apart the one kind of answer that it can have.
macro_rules! answer {
    ($request:expr, $identity:expr, $op:expr, $answer:pat => $response:expr) => {
        match execute(&$request, $identity, $op).await.map_err(status)? {
            $answer => Ok(Response::new($response)),
            _ => Err(status(Error::Unreadable)),
        }
    };
}

#[tonic::async_trait]
impl pb::namespace_server::Namespace for Service {
    async fn open_session(
        &self,
        request: Request<pb::OpenSessionRequest>,
    ) -> Reply<pb::OpenSessionResponse> {
        let caller = caller(&request);
        let _turn = caller.turn().map_err(status)?;
        let client = caller.client().with_timeout(patience(&request));
        let opened = client.open_session_with_ttl().await.map_err(status)?;
        Ok(Response::new(pb::OpenSessionResponse {
            client: opened.client.0,
            idle_ms: opened.ttl.as_millis() as u64,
            remembered: Identity::REMEMBERED,
        }))
    }

    async fn close_session(
        &self,
        request: Request<pb::CloseSessionRequest>,
    ) -> Reply<pb::CloseSessionResponse> {
        let caller = caller(&request);
        let _turn = caller.turn().map_err(status)?;
        let client = caller.client().with_timeout(patience(&request));
        client.close_session(ClientId(request.get_ref().client)).await.map_err(status)?;
        Ok(Response::new(pb::CloseSessionResponse {}))
    }

    async fn mkdir(&self, request: Request<pb::MkdirRequest>) -> Reply<pb::MkdirResponse> {
        let pb::MkdirRequest { identity, ref path, mode, owner } = *request.get_ref();
        let op = Op::Mkdir { path, mode, owner };
        answer!(request, identity, op, Answer::Created { id } => pb::MkdirResponse { id })
    }

    async fn create(&self, request: Request<pb::CreateRequest>) -> Reply<pb::CreateResponse> {
        let pb::CreateRequest { identity, ref path, size, mode, owner } = *request.get_ref();
        let op = Op::Create { path, size, mode, owner };
        answer!(request, identity, op, Answer::Created { id } => pb::CreateResponse { id })
    }

    async fn set_attr(&self, request: Request<pb::SetAttrRequest>) -> Reply<pb::SetAttrResponse> {
        let pb::SetAttrRequest { identity, ref path, size, mode, owner, if_version, token } =
            *request.get_ref();
        let op = Op::SetAttr { path, size, mode, owner, if_version, token };
        answer!(request, identity, op, Answer::Changed { version } => pb::SetAttrResponse { version })
    }

    async fn delete(&self, request: Request<pb::DeleteRequest>) -> Reply<pb::DeleteResponse> {
        let pb::DeleteRequest { identity, ref path, if_version, token } = *request.get_ref();
        let op = Op::Delete { path, if_version, token };
        answer!(request, identity, op, Answer::Done => pb::DeleteResponse {})
    }

    async fn rename(&self, request: Request<pb::RenameRequest>) -> Reply<pb::RenameResponse> {
        let pb::RenameRequest { identity, ref path, ref to, replace, token, to_token } =
            *request.get_ref();
        let op = Op::Rename { from: path, to, replace, token, to_token };
        answer!(request, identity, op, Answer::Done => pb::RenameResponse {})
    }

    async fn import(&self, request: Request<pb::ImportRequest>) -> Reply<pb::ImportResponse> {
        let batch = ImportBatch::try_from(request.get_ref()).map_err(status)?;
        let identity = request.get_ref().identity;
        answer!(request, identity, batch.op(), Answer::Imported(imported) => imported.into())
    }

    async fn stat(&self, request: Request<pb::StatRequest>) -> Reply<pb::StatResponse> {
        let pb::StatRequest { ref path } = *request.get_ref();
        let op = Op::Stat { path };
        answer!(request, None, op, Answer::Stat(it) => pb::StatResponse { attributes: Some(it.into()) })
    }

    async fn list(&self, request: Request<pb::ListRequest>) -> Reply<pb::ListResponse> {
        let pb::ListRequest { ref path, ref after, limit } = *request.get_ref();
        let op = Op::List { path, after: after.as_deref(), limit };
        answer!(request, None, op, Answer::Page { entries, more } => {
            pb::ListResponse { entries: entries.into_iter().map(Into::into).collect(), more }
        })
    }

    async fn lease_acquire(
        &self,
        request: Request<pb::LeaseAcquireRequest>,
    ) -> Reply<pb::LeaseAcquireResponse> {
        let pb::LeaseAcquireRequest { identity, ref path, ttl_ms } = *request.get_ref();
        let op = Op::LeaseAcquire { path, ttl_ms };
        answer!(request, identity, op, Answer::Leased { token } => pb::LeaseAcquireResponse { token })
    }

    async fn lease_renew(
        &self,
        request: Request<pb::LeaseRenewRequest>,
    ) -> Reply<pb::LeaseRenewResponse> {
        let pb::LeaseRenewRequest { identity, ref path, token, ttl_ms } = *request.get_ref();
        let op = Op::LeaseRenew { path, token, ttl_ms };
        answer!(request, identity, op, Answer::Leased { .. } => pb::LeaseRenewResponse {})
    }

    async fn lease_release(
        &self,
        request: Request<pb::LeaseReleaseRequest>,
    ) -> Reply<pb::LeaseReleaseResponse> {
        let pb::LeaseReleaseRequest { identity, ref path, token } = *request.get_ref();
        let op = Op::LeaseRelease { path, token };
        answer!(request, identity, op, Answer::Done => pb::LeaseReleaseResponse {})
    }

    async fn quota_set(
        &self,
        request: Request<pb::QuotaSetRequest>,
    ) -> Reply<pb::QuotaSetResponse> {
        let pb::QuotaSetRequest { identity, ref path, names, bytes } = *request.get_ref();
        let op = Op::QuotaSet { path, names, bytes };
        answer!(request, identity, op, Answer::Done => pb::QuotaSetResponse {})
    }

    async fn quota_get(
        &self,
        request: Request<pb::QuotaGetRequest>,
    ) -> Reply<pb::QuotaGetResponse> {
        let pb::QuotaGetRequest { ref path } = *request.get_ref();
        let op = Op::QuotaGet { path };
        answer!(request, None, op, Answer::Quota(quota) => quota.into())
    }

    type WatchStream = feed::Responses;

    async fn watch(&self, request: Request<pb::WatchRequest>) -> Reply<feed::Responses> {
        let (caller, pb::WatchRequest { path, after }) = (caller(&request), request.get_ref());
        // A watcher is shown nothing from outside the volume of its path.
        caller.check(Op::Stat { path }).map_err(status)?;
        let turn = caller.turn().map_err(status)?;
        let namespace = Namespace::from(caller.client().with_timeout(patience(&request)));
        let watch = namespace.watch(path, after.map(Position)).await.map_err(feed::status)?;
        let feed = Feed::new(watch, caller.memory().clone(), turn);
        Ok(Response::new(feed.into_stream(self.is_stopping.clone())))
    }
}

async fn execute<T>(
    request: &Request<T>,
    identity: Option<pb::Identity>,
    op: Op<'_>,
) -> Result<Answer, Error> {
    let caller = caller(request);
    caller.check(op)?;
    let _turn = caller.turn()?;
    let mut timeout = patience(request);
    let unchecked = request.extensions().get::<UncheckedLog>();
    if let Some(log) = unchecked.filter(|_| identity.is_none() && !op.is_read()) {
        // Any answer shows the log, and this read needs no shard that the write does not.
        let began = Instant::now();
        let read = Namespace::from(caller.client_for_call(timeout)).stat(op.path()).await;
        if !log.is_confirmed() {
            return Err(read.err().unwrap_or(Failure::OtherCluster.into()));
        }
        timeout = timeout.saturating_sub(began.elapsed());
    }
    let namespace = Namespace::from(caller.client_for_call(timeout));
    let Some(given) = identity else { return namespace.execute(op).await };
    // Sessions may last for months, so one that gives no floor is taken to count 1, 2, 3.
    let identity = Identity::from(given);
    let floor = identity.floor_if_consecutive().max(Seq(given.floor));
    namespace.execute_above(floor, Some(identity), op).await
}

pub fn caller<T>(request: &Request<T>) -> &Arc<Caller> {
    request.extensions().get().expect("every connection came through the door")
}

/// Less than the caller's deadline, so that it hears "nothing was done" while it still listens.
pub fn patience<T>(request: &Request<T>) -> Duration {
    let header = request.metadata().get("grpc-timeout").and_then(|it| it.to_str().ok());
    header.and_then(parse_timeout).map_or(LONGEST_CALL, |it| LONGEST_CALL.min(it / 5 * 4))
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
