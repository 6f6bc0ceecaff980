//! What a node shows of itself to those who watch it.

use gridlog_protocol::wire::status::Status;
use gridlog_protocol::{Member, RequestCounters};
use gridlog_transport::Traffic;
use gridlog_transport::tls::Tls;
use serde::Serialize;

/// The event loop makes one only when it is asked, so being watched costs it nothing in between.
#[derive(Clone, Debug, Serialize)]
pub struct Snapshot {
    #[serde(flatten)]
    pub member: Member,
    #[serde(flatten)]
    pub status: Status,
    pub traffic: Traffic,
    pub state_limit_bytes: Option<u64>,
    #[serde(skip)]
    pub requests: RequestCounters,
    #[serde(skip)]
    pub tls: Option<Tls>,
}

impl Snapshot {
    /// Why the node should not be counted on. Nothing, if it is ready.
    pub fn troubles(&self) -> Vec<&str> {
        let mut troubles: Vec<_> = self.status.waiting.iter().map(String::as_str).collect();
        if troubles.is_empty() && self.status.replica.as_ref().is_some_and(|it| !it.serving) {
            troubles.push("its replica is not yet serving");
        }
        troubles
    }
}
