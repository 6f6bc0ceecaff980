//! Tells callers which anchors make their numbered writes ordinary ones.
//!
//! The caller chooses a write's anchor, as part of its sequence number, so that every attempt has the
//! same one. After a write with a poor anchor, the gateway leaves advice on the caller's connection,
//! and the next response there takes it along. Advice that is lost or stale costs only time.

use std::sync::Arc;

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use gridlog_client::Identity;
use gridlog_client::routing::AnchorRange;
use gridlog_protocol::PartitionId;
use parking_lot::Mutex;
use prost::Message;
use tonic::metadata::{MetadataMap, MetadataValue};

use crate::callers::{Caller, Permitted};
use crate::pb;

/// Holds one encoded `AnchorRange`.
pub const ANCHOR_HEADER: &str = "gridlog-anchor-bin";
/// Some gRPC libraries fail a call whose headers take over 8 KiB.
const MOST_HEADER_BYTES: usize = 2 << 10;
const MOST_UNSENT_RANGES: usize = 8;

/// The advice that a connection has yet to be sent.
#[derive(Default)]
pub struct Advice(Mutex<Vec<pb::AnchorRange>>);

impl Advice {
    /// Call it after the write, whose redirects have brought the routes up to date.
    pub fn review(&self, write: Permitted<'_>, anchor: Option<PartitionId>) {
        let better = write.namespace().routes().better_anchor(write.op(), anchor);
        let Some(AnchorRange { keys, anchor }) = better else { return };
        let anchor = Identity::code_of(anchor);
        let range = pb::AnchorRange { start: keys.start, end: keys.end, anchor };
        let mut unsent = self.0.lock();
        if unsent.len() < MOST_UNSENT_RANGES && !unsent.contains(&range) {
            unsent.push(range);
        }
    }

    pub fn take_all(&self) -> Vec<pb::AnchorRange> {
        std::mem::take(&mut self.0.lock())
    }
}

/// The middleware that gives advice to unary callers.
pub async fn advise(request: Request, next: Next) -> Response {
    let caller = request.extensions().get::<Arc<Caller>>().cloned();
    let mut response = next.run(request).await;
    let range = caller.and_then(|it| it.advice().0.lock().pop()).map(|it| it.encode_to_vec());
    if let Some(range) = range.filter(|it| it.len() <= MOST_HEADER_BYTES) {
        let mut header = MetadataMap::new();
        header.insert_bin(ANCHOR_HEADER, MetadataValue::from_bytes(&range));
        response.headers_mut().extend(header.into_headers());
    }
    response
}
