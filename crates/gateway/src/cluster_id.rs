//! Keeps a caller from reaching another cluster at an address that it knows.
//!
//! Every response names the gateway's cluster, and a call that names another is refused. Checking
//! once for each connection would not do, since gRPC libraries dial again without telling anybody.

use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::Response;
use gridlog_protocol::ClusterId;
use tonic::Code;

use crate::refusal;

/// Holds a cluster's ID as `cluster.toml` has it, in requests and in responses.
pub const CLUSTER_HEADER: &str = "gridlog-cluster";

pub fn header_value(cluster: ClusterId) -> HeaderValue {
    format!("{:016x}", cluster.0).try_into().expect("digits are allowed in a header")
}

/// The middleware around every service. A call that names no cluster is served.
pub async fn check(State(own): State<HeaderValue>, request: Request, next: Next) -> Response {
    let other = request.headers().get_all(CLUSTER_HEADER).iter().find(|&named| *named != own);
    let mut response = match other {
        None => next.run(request).await,
        Some(other) => {
            let why = format!(
                "this gateway serves the cluster {own:?} and not {other:?}, and nothing was done"
            );
            refusal::named("other_cluster", Code::FailedPrecondition, why).into_http()
        }
    };
    response.headers_mut().insert(CLUSTER_HEADER, own);
    response
}
