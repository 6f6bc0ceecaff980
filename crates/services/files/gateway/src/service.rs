//! Each call becomes one operation, sent on its caller's behalf.

use std::sync::Arc;
use std::time::{Duration, Instant};

use gridlog_client::{Error, Failure, Identity, Namespace};
use gridlog_metadata::ImportBatch;
use gridlog_metadata::api::{Answer, Collection, Op, Receipt, Txn};
use gridlog_protocol::{ClientId, Position};
use tokio::sync::watch;
use tonic::{Request, Response, Status};

use crate::callers::Caller;
use crate::cluster_id::UncheckedLog;
use crate::feed::{self, Feed};
use crate::pb;
use crate::refusal::status;
use crate::writes::Write;

/// No operation is retried for longer, whatever its caller's deadline.
pub const LONGEST_CALL: Duration = Duration::from_secs(10);

pub struct Service {
    pub is_stopping: watch::Receiver<bool>,
}

type Reply<T> = Result<Response<T>, Status>;

/// Executes an operation, and takes apart the one kind of answer that it can have.
macro_rules! answer {
    ($write:ident, $answer:pat => $response:expr) => {
        match write(&$write, $write.get_ref().identity).await? {
            $answer => Ok(Response::new($response)),
            _ => Err(status(Error::Unreadable)),
        }
    };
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
        let opened = match request.get_ref().anchored {
            true => client.open_anchored_session().await.map_err(status)?,
            false => client.open_session_with_ttl().await.map_err(status)?,
        };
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
        let (id, version) = made(write(&request, request.get_ref().identity).await?)?;
        Ok(Response::new(pb::MkdirResponse { id, version }))
    }

    async fn create(&self, request: Request<pb::CreateRequest>) -> Reply<pb::CreateResponse> {
        let (id, version) = made(write(&request, request.get_ref().identity).await?)?;
        Ok(Response::new(pb::CreateResponse { id, version }))
    }

    async fn symlink(&self, request: Request<pb::SymlinkRequest>) -> Reply<pb::SymlinkResponse> {
        let (id, version) = made(write(&request, request.get_ref().identity).await?)?;
        Ok(Response::new(pb::SymlinkResponse { id, version }))
    }

    async fn set_attr(&self, request: Request<pb::SetAttrRequest>) -> Reply<pb::SetAttrResponse> {
        answer!(request, Answer::Changed { version } => pb::SetAttrResponse { version })
    }

    async fn delete(&self, request: Request<pb::DeleteRequest>) -> Reply<pb::DeleteResponse> {
        answer!(request, Answer::Done => pb::DeleteResponse {})
    }

    async fn rename(&self, request: Request<pb::RenameRequest>) -> Reply<pb::RenameResponse> {
        let version = match write(&request, request.get_ref().identity).await? {
            Answer::Changed { version } => version,
            // The repeat of a rename that format 3 ran. No entry has this version.
            Answer::Done => 0,
            _ => return Err(status(Error::Unreadable)),
        };
        Ok(Response::new(pb::RenameResponse { version }))
    }

    async fn txn(&self, request: Request<pb::TxnRequest>) -> Reply<pb::TxnResponse> {
        let txn = Txn::try_from(request.get_ref()).map_err(status)?;
        answer!(request, request.get_ref().identity, txn.op(), Answer::Txn(it) => it.into())
    }

    async fn trash_set(
        &self,
        request: Request<pb::TrashSetRequest>,
    ) -> Reply<pb::TrashSetResponse> {
        let pb::TrashSetRequest { identity, ref path, keep_s } = *request.get_ref();
        let op = Op::TrashSet { path, keep_s };
        answer!(request, identity, op, Answer::Done => pb::TrashSetResponse {})
    }

    async fn trash_list(
        &self,
        request: Request<pb::TrashListRequest>,
    ) -> Reply<pb::TrashListResponse> {
        let pb::TrashListRequest { ref path, after, limit } = *request.get_ref();
        let op = Op::TrashList { path, after, limit };
        answer!(request, None, op, Answer::Trash(page) => page.into())
    }

    async fn undelete(&self, request: Request<pb::UndeleteRequest>) -> Reply<pb::UndeleteResponse> {
        let pb::UndeleteRequest { identity, ref to, id } = *request.get_ref();
        let op = Op::Undelete { to, id };
        answer!(request, identity, op, Answer::Changed { version } => pb::UndeleteResponse { version })
    }

    async fn collect_set(
        &self,
        request: Request<pb::CollectSetRequest>,
    ) -> Reply<pb::CollectSetResponse> {
        let pb::CollectSetRequest { identity, ref path, on, overwrites } = *request.get_ref();
        let op = Op::CollectSet {
            path,
            collection: on.then(|| Collection::with_overwrites(overwrites)),
        };
        answer!(request, identity, op, Answer::Done => pb::CollectSetResponse {})
    }

    async fn collect_list(
        &self,
        request: Request<pb::CollectListRequest>,
    ) -> Reply<pb::CollectListResponse> {
        let pb::CollectListRequest { ref path, ref after, min_age_s, limit } = *request.get_ref();
        let after = (!after.is_empty()).then(|| parse_receipt(after)).transpose()?;
        let op = Op::CollectList { path, after, min_age_s, limit };
        answer!(request, None, op, Answer::Dead(page) => page.into())
    }

    async fn collect_forget(
        &self,
        request: Request<pb::CollectForgetRequest>,
    ) -> Reply<pb::CollectForgetResponse> {
        let pb::CollectForgetRequest { identity, ref path, ref receipt } = *request.get_ref();
        let op = Op::CollectForget { path, receipt: parse_receipt(receipt)? };
        answer!(request, identity, op, Answer::Done => pb::CollectForgetResponse {})
    }

    async fn import(&self, request: Request<pb::ImportRequest>) -> Reply<pb::ImportResponse> {
        let batch = ImportBatch::try_from(request.get_ref()).map_err(status)?;
        let identity = request.get_ref().identity;
        answer!(request, identity, batch.op(), Answer::Imported(imported) => imported.into())
    }

    async fn stat(&self, request: Request<pb::StatRequest>) -> Reply<pb::StatResponse> {
        let pb::StatRequest { ref path, full } = *request.get_ref();
        let op = if full { Op::StatFull { path } } else { Op::Stat { path } };
        let attributes = match execute(&request, None, op).await.map_err(status)? {
            Answer::Stat(attributes) => attributes.into(),
            Answer::FullStat(attributes, details) => (attributes, *details).into(),
            _ => return Err(status(Error::Unreadable)),
        };
        Ok(Response::new(pb::StatResponse { attributes: Some(attributes) }))
    }

    async fn list(&self, request: Request<pb::ListRequest>) -> Reply<pb::ListResponse> {
        let pb::ListRequest { ref path, ref after, limit, full } = *request.get_ref();
        let after = after.as_deref();
        let op = if full {
            Op::ListFull { path, after, limit }
        } else {
            Op::List { path, after, limit }
        };
        let (entries, more) = match execute(&request, None, op).await.map_err(status)? {
            Answer::Page { entries, more } => (entries.into_iter().map(Into::into).collect(), more),
            Answer::FullPage { entries, more } => {
                (entries.into_iter().map(Into::into).collect(), more)
            }
            _ => return Err(status(Error::Unreadable)),
        };
        Ok(Response::new(pb::ListResponse { entries, more }))
    }

    async fn lease_acquire(
        &self,
        request: Request<pb::LeaseAcquireRequest>,
    ) -> Reply<pb::LeaseAcquireResponse> {
        answer!(request, Answer::Leased { token } => pb::LeaseAcquireResponse { token })
    }

    async fn lease_renew(
        &self,
        request: Request<pb::LeaseRenewRequest>,
    ) -> Reply<pb::LeaseRenewResponse> {
        answer!(request, Answer::Leased { .. } => pb::LeaseRenewResponse {})
    }

    async fn lease_release(
        &self,
        request: Request<pb::LeaseReleaseRequest>,
    ) -> Reply<pb::LeaseReleaseResponse> {
        answer!(request, Answer::Done => pb::LeaseReleaseResponse {})
    }

    async fn quota_set(
        &self,
        request: Request<pb::QuotaSetRequest>,
    ) -> Reply<pb::QuotaSetResponse> {
        answer!(request, Answer::Done => pb::QuotaSetResponse {})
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
        let feed = Feed::new(watch.sharing(caller.feeds()), caller.memory().clone(), turn);
        Ok(Response::new(feed.into_stream(self.is_stopping.clone())))
    }
}

async fn write<T: Write>(
    request: &Request<T>,
    identity: Option<pb::Identity>,
) -> Result<Answer, Status> {
    let xattrs = request.get_ref().xattr_changes();
    let op = request.get_ref().op(&xattrs).ok_or_else(|| status(Failure::Invalid))?;
    execute(request, identity, op).await.map_err(status)
}

fn parse_receipt(text: &str) -> Result<Receipt, Status> {
    text.parse().map_err(|_| status(Failure::Invalid))
}

/// Returns the new entry's ID and version.
fn made(answer: Answer) -> Result<(u64, u64), Status> {
    match answer {
        Answer::MadeAll { id, version, .. } => Ok((id, version)),
        Answer::Made { id } => Ok((id, id)),
        // The repeat of a write that format 3 ran, which gave every new entry version 1.
        Answer::Created { id } => Ok((id, 1)),
        _ => Err(status(Error::Unreadable)),
    }
}

async fn execute<T>(
    request: &Request<T>,
    identity: Option<pb::Identity>,
    op: Op<'_>,
) -> Result<Answer, Error> {
    let (caller, began) = (caller(request), Instant::now());
    let outcome = send(caller, request, identity, op).await;
    let error = outcome.as_ref().map_or_else(|it| Some(it.name()), Answer::error_label);
    caller.count(op.label(), error, began.elapsed());
    outcome
}

async fn send<T>(
    caller: &Caller,
    request: &Request<T>,
    identity: Option<pb::Identity>,
    op: Op<'_>,
) -> Result<Answer, Error> {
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
    let identity = Identity::from(given);
    let outcome = namespace.execute_above(given.floor_in_force(), Some(identity), op).await;
    if identity.is_in_anchored_session() {
        caller.advice().review(&namespace, op, identity.anchor());
    }
    outcome
}

/// Takes the place of the header `grpc-timeout` for a call on a shared stream.
#[derive(Clone, Copy)]
pub struct CallersTimeout(pub Duration);

pub fn caller<T>(request: &Request<T>) -> &Arc<Caller> {
    request.extensions().get().expect("every connection came through the door")
}

/// Less than the caller's deadline, so that it hears "nothing was done" while it still listens.
pub fn patience<T>(request: &Request<T>) -> Duration {
    let header = || parse_timeout(request.metadata().get("grpc-timeout")?.to_str().ok()?);
    let timeout = request.extensions().get().map(|&CallersTimeout(it)| it).or_else(header);
    timeout.map_or(LONGEST_CALL, |it| LONGEST_CALL.min(it / 5 * 4))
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
