//! Keeps a caller from reaching another cluster at an address that it knows.
//!
//! Every response names the gateway's cluster, and a call that names another is refused. Checking
//! once for each connection would not do, since gRPC libraries dial again without telling anybody.
//!
//! A cluster whose acceptors have all been formatted again keeps its ID and has none of its data. So
//! the same goes for the ID of its log, which a gateway knows once it has had a result.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderName, HeaderValue};
use axum::middleware::Next;
use axum::response::Response;
use gridlog_client::core::Directory;
use gridlog_protocol::ClusterId;
use tonic::{Code, Status};

use crate::refusal;

/// Holds a cluster's ID as `cluster.toml` has it, in requests and in responses.
pub const CLUSTER_HEADER: &str = "gridlog-cluster";
/// The same for the ID of its log.
pub const LOG_HEADER: &str = "gridlog-log";

/// What a gateway serves.
#[derive(Clone)]
pub struct Served {
    cluster: HeaderValue,
    directory: Arc<Directory>,
}

impl Served {
    pub fn new(cluster: ClusterId, directory: Arc<Directory>) -> Served {
        Served { cluster: header_value(cluster.0), directory }
    }

    fn log(&self) -> Option<HeaderValue> {
        self.directory.log().map(|log| header_value(log.0))
    }

    /// It is empty until the gateway knows its log.
    pub fn log_name(&self) -> String {
        self.directory.log().map(|log| name_of(log.0)).unwrap_or_default()
    }

    /// Checks the log that some calls on a shared stream name, if they name one.
    pub fn check_log(&self, named: &str) -> Result<Option<UncheckedLog>, Status> {
        if named.is_empty() {
            return Ok(None);
        }
        let invalid = |_| refusal::named("invalid", Code::InvalidArgument, "that is no log's ID");
        let named = vec![header_value(u64::from_str_radix(named, 16).map_err(invalid)?)];
        match self.log() {
            Some(own) => refusal("log", &own, &named).map_or(Ok(None), Err),
            None => Ok(Some(UncheckedLog { served: self.clone(), named })),
        }
    }
}

/// Comes with a call that names a log, while the gateway does not know its own.
#[derive(Clone)]
pub struct UncheckedLog {
    served: Served,
    named: Vec<HeaderValue>,
}

impl UncheckedLog {
    /// Whether the gateway has learned its log by now, and that is the one.
    pub fn is_confirmed(&self) -> bool {
        self.served.log().is_some_and(|own| self.named.iter().all(|named| *named == own))
    }

    /// The call's answer, if the gateway has learned by now that its log is another.
    pub fn refusal(&self) -> Option<Status> {
        refusal("log", &self.served.log()?, &self.named)
    }
}

fn name_of(id: u64) -> String {
    format!("{id:016x}")
}

fn header_value(id: u64) -> HeaderValue {
    name_of(id).try_into().expect("digits are allowed in a header")
}

/// The middleware around every service. A call that names no cluster is served.
pub async fn check(State(served): State<Served>, mut request: Request, next: Next) -> Response {
    let [clusters, logs] = [CLUSTER_HEADER, LOG_HEADER]
        .map(|header| request.headers().get_all(header).iter().cloned().collect::<Vec<_>>());
    // Read first, since another call may teach the gateway its log at any moment.
    let is_log_known = served.log().is_some();
    let refusal_of_log = || refusal("log", &served.log()?, &logs);
    let mut response = match refusal("cluster", &served.cluster, &clusters).or_else(refusal_of_log)
    {
        Some(refusal) => refusal.into_http(),
        // This call may be the one from which the gateway learns its log. A write with an identity
        // has not run then, since no other log knows its session. Any other waits for the check.
        None if !logs.is_empty() && !is_log_known => {
            let unchecked = UncheckedLog { served: served.clone(), named: logs.clone() };
            request.extensions_mut().insert(unchecked);
            let response = next.run(request).await;
            refusal_of_log().map_or(response, Status::into_http)
        }
        None => next.run(request).await,
    };
    response
        .headers_mut()
        .extend(served.log().map(|log| (HeaderName::from_static(LOG_HEADER), log)));
    response.headers_mut().insert(CLUSTER_HEADER, served.cluster);
    response
}

fn refusal(kind: &str, own: &HeaderValue, named: &[HeaderValue]) -> Option<Status> {
    let other = named.iter().find(|&named| named != own)?;
    let why =
        format!("this gateway serves the {kind} {own:?} and not {other:?}, and nothing was done");
    Some(refusal::named("other_cluster", Code::FailedPrecondition, why))
}
