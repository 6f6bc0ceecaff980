//! Each call becomes one operation, sent on its caller's behalf.

use std::time::{Duration, Instant};

use gridlog_client::routing::CallerNumber;
use gridlog_client::{Error, Failure, Identity, Namespace, Terms};
use gridlog_metadata::api::{Answer, Collection, Op, Receipt, Scan, Txn, fault_of_path};
use gridlog_metadata::{ImportBatch, Path};
use gridlog_protocol::{ClientId, Position};
use tokio::sync::watch;
use tonic::{Response, Status};

use crate::callers::Caller;
use crate::cluster_id::UncheckedLog;
use crate::feed::{self, Feed};
use crate::pb;
use crate::refusal::{invalid, status, status_of};
use crate::request::{Request, caller, patience};
use crate::writes::{Write, txn_response};

pub struct Service {
    pub is_stopping: watch::Receiver<bool>,
}

type Reply<T> = Result<Response<T>, Status>;

/// Executes an operation, and takes apart the one kind of answer that it can have.
macro_rules! answer {
    ($write:ident, $answer:pat => $response:expr) => {
        match write(&$write, $write.get_ref().identity, None).await? {
            $answer => Ok(Response::new($response)),
            _ => Err(status(Error::Unreadable)),
        }
    };
    ($request:expr, $identity:expr, $op:expr, $answer:pat => $response:expr) => {
        match execute(&$request, $identity, $op, None).await? {
            $answer => Ok(Response::new($response)),
            _ => Err(status(Error::Unreadable)),
        }
    };
}

// The gRPC service and `dispatch`, which both pass calls to the handlers below.
include!(concat!(env!("OUT_DIR"), "/Namespace.rs"));

impl Service {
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
            salt_bits: Identity::SALT_BITS,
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
        let (id, version) = made(write(&request, request.get_ref().identity, None).await?)?;
        Ok(Response::new(pb::MkdirResponse { id, version }))
    }

    async fn create(&self, request: Request<pb::CreateRequest>) -> Reply<pb::CreateResponse> {
        let (id, version) = made(write(&request, request.get_ref().identity, None).await?)?;
        Ok(Response::new(pb::CreateResponse { id, version }))
    }

    async fn symlink(&self, request: Request<pb::SymlinkRequest>) -> Reply<pb::SymlinkResponse> {
        let (id, version) = made(write(&request, request.get_ref().identity, None).await?)?;
        Ok(Response::new(pb::SymlinkResponse { id, version }))
    }

    async fn set_attr(&self, request: Request<pb::SetAttrRequest>) -> Reply<pb::SetAttrResponse> {
        answer!(request, Answer::Changed { version } => pb::SetAttrResponse { version })
    }

    async fn delete(&self, mut request: Request<pb::DeleteRequest>) -> Reply<pb::DeleteResponse> {
        let format = caller(&request).client().format();
        request.get_mut().fit(format);
        answer!(request, Answer::Done => pb::DeleteResponse {})
    }

    async fn rename(&self, request: Request<pb::RenameRequest>) -> Reply<pb::RenameResponse> {
        let version = match write(&request, request.get_ref().identity, None).await? {
            Answer::Changed { version } => version,
            // The repeat of a rename that format 3 ran. No entry has this version.
            Answer::Done => 0,
            _ => return Err(status(Error::Unreadable)),
        };
        Ok(Response::new(pb::RenameResponse { version }))
    }

    async fn txn(&self, mut request: Request<pb::TxnRequest>) -> Reply<pb::TxnResponse> {
        let format = caller(&request).client().format();
        for step in &mut request.get_mut().ops {
            if let Some(pb::txn_op::Op::Delete(delete)) = &mut step.op {
                delete.fit(format);
            }
        }
        let txn = Txn::try_from(request.get_ref()).map_err(invalid)?;
        answer!(request, request.get_ref().identity, txn.op(), Answer::Txn(it) => txn_response(&txn, it))
    }

    async fn trash_set(
        &self,
        request: Request<pb::TrashSetRequest>,
    ) -> Reply<pb::TrashSetResponse> {
        let pb::TrashSetRequest { identity, ref path, keep_s } = *request.get_ref();
        let op = Op::TrashSet { path, keep_s: required("keep_s", keep_s)? };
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
        let pb::CollectSetRequest { identity, ref path, on, overwrites, force } =
            *request.get_ref();
        let op = match required("on", on)?.then(|| Collection::with_overwrites(overwrites)) {
            None if force => Op::CollectAbandon { path },
            collection => Op::CollectSet { path, collection },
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
        let forgotten = match execute(&request, identity, op, None).await? {
            Answer::Forgotten(is_forgotten) => Some(is_forgotten),
            // The repeat of a write that format 5 ran.
            Answer::Done => None,
            _ => return Err(status(Error::Unreadable)),
        };
        Ok(Response::new(pb::CollectForgetResponse { forgotten }))
    }

    async fn import(&self, request: Request<pb::ImportRequest>) -> Reply<pb::ImportResponse> {
        let batch = ImportBatch::try_from(request.get_ref()).map_err(invalid)?;
        let identity = request.get_ref().identity;
        answer!(request, identity, batch.op(), Answer::Imported(imported) => imported.into())
    }

    async fn stat(&self, request: Request<pb::StatRequest>) -> Reply<pb::StatResponse> {
        let pb::StatRequest { ref path, full } = *request.get_ref();
        let op = if full { Op::StatFull { path } } else { Op::Stat { path } };
        let attributes = match execute(&request, None, op, None).await? {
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
        let (entries, more) = match execute(&request, None, op, None).await? {
            Answer::Page { entries, more } => (entries.into_iter().map(Into::into).collect(), more),
            Answer::FullPage { entries, more } => {
                (entries.into_iter().map(Into::into).collect(), more)
            }
            _ => return Err(status(Error::Unreadable)),
        };
        Ok(Response::new(pb::ListResponse { entries, more }))
    }

    async fn scan(&self, request: Request<pb::ScanRequest>) -> Reply<pb::ScanResponse> {
        let pb::ScanRequest { ref path, ref start, ref prefix, limit, full } = *request.get_ref();
        let op = Op::Scan { scan: Scan { path, start, prefix, limit }, is_full: full };
        match execute(&request, None, op, None).await? {
            Answer::Scanned(page) => Ok(Response::new(page.into())),
            Answer::FullScanned(page) => Ok(Response::new(page.into())),
            _ => Err(status(Error::Unreadable)),
        }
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
        let (identity, mut path) = (request.get_ref().identity, String::new());
        let Answer::Leased { .. } = write(&request, identity, Some(&mut path)).await? else {
            return Err(status(Error::Unreadable));
        };
        Ok(Response::new(pb::LeaseRenewResponse { path }))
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

    async fn watch(&self, request: Request<pb::WatchRequest>) -> Reply<feed::Responses> {
        let (caller, pb::WatchRequest { path, after }) = (caller(&request), request.get_ref());
        // A watcher is shown nothing from outside the volume of its path.
        caller.check(Op::Stat { path }).map_err(status)?;
        Path::parse(path).map_err(|_| invalid(fault_of_path(path)))?;
        let turn = caller.turn_for_watch().map_err(status)?;
        let namespace = Namespace::from(caller.client().with_timeout(patience(&request)));
        let watch = namespace.watch(path, after.map(Position)).await.map_err(feed::status)?;
        let feed = Feed::new(watch.sharing(caller.feeds()), caller.memory().clone(), turn);
        Ok(Response::new(feed.into_stream(self.is_stopping.clone())))
    }
}

async fn write<T: Write>(
    request: &Request<T>,
    identity: Option<pb::Identity>,
    found_at: Option<&mut String>,
) -> Result<Answer, Status> {
    let encoded = request.get_ref().encoded();
    let op = request.get_ref().op(&encoded).map_err(invalid)?;
    execute(request, identity, op, found_at).await
}

/// A field whose zero destroys something has no default.
fn required<T>(name: &str, field: Option<T>) -> Result<T, Status> {
    field.ok_or_else(|| invalid(format!("`{name}` must be given, and nothing was done")))
}

fn parse_receipt(text: &str) -> Result<Receipt, Status> {
    text.parse().map_err(invalid)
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

/// It is not an `async fn`, whose future would hold the operation twice.
fn execute<T>(
    request: &Request<T>,
    identity: Option<pb::Identity>,
    op: Op<'_>,
    found_at: Option<&mut String>,
) -> impl Future<Output = Result<Answer, Status>> {
    let number =
        identity.map(|it| CallerNumber { identity: it.into(), floor: it.floor_in_force() });
    async move {
        let (caller, began) = (caller(request), Instant::now());
        let sending = async {
            let permitted = caller.check(op)?;
            let _turn = caller.turn()?;
            let mut timeout = patience(request);
            if let Some(log) = request.unchecked_log().filter(|_| number.is_none() && !op.is_read())
            {
                Box::pin(confirm(log, caller, op.path(), timeout)).await?;
                timeout = timeout.saturating_sub(began.elapsed());
            }
            let is_impatient = !caller.has_room_to_wait();
            let terms = Terms { timeout, is_impatient, number };
            let outcome = permitted.namespace().execute_locating(terms, &op, found_at).await;
            // Nodes may know that this caller has lost the volume, while the gateway does not.
            let is_denied = matches!(outcome, Err(Error::Failed(Failure::Denied)));
            if let Some(it) = number.filter(|it| it.identity.is_in_anchored_session() && !is_denied)
            {
                caller.advice().review(permitted, it.identity.anchor());
            }
            outcome
        };
        let outcome = sending.await;
        let error = outcome.as_ref().map_or_else(|it| Some(it.name()), Answer::error_label);
        caller.count(op.label(), error, began.elapsed());
        outcome.map_err(|error| status_of(error, op))
    }
}

/// Any answer shows the log, and this read needs no shard that a write to `path` does not.
async fn confirm(
    log: &UncheckedLog,
    caller: &Caller,
    path: &str,
    timeout: Duration,
) -> Result<(), Error> {
    let read = Namespace::from(caller.client_for_call(timeout)).stat(path).await;
    log.is_confirmed().then_some(()).ok_or(read.err().unwrap_or(Failure::OtherCluster.into()))
}
