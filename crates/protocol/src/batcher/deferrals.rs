//! Which tenants' reads the replicas say that they are deferring.
//!
//! A batcher charges every query alike, though one may cost a replica a thousand times as much as
//! another. Deferred reads are how it learns that a tenant's queries are too many for their cost.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Context, NodeId, Principal, Time};

/// The latest report of each replica that has deferred reads, and when it came.
#[derive(Default)]
pub(super) struct Deferrals(BTreeMap<NodeId, (Principal, Duration, Time)>);

impl Deferrals {
    pub fn on_report(&mut self, from: NodeId, oldest: Option<(Principal, Duration)>, cx: &Context) {
        self.0.retain(|&replica, &mut (.., heard)| replica != from && is_recent(heard, cx));
        self.0.extend(oldest.map(|(tenant, waited)| (from, (tenant, waited, cx.now))));
    }

    /// The tenants that have a read which has been deferred for at least `limit`.
    pub fn for_at_least(&self, limit: Duration, cx: &Context) -> Vec<Principal> {
        let reports = self.0.values();
        let long = reports.filter(|&&(_, waited, heard)| waited >= limit && is_recent(heard, cx));
        long.map(|&(tenant, ..)| tenant).collect()
    }
}

/// A replica that is in use reports four times in this span.
fn is_recent(heard: Time, cx: &Context) -> bool {
    cx.now.since(heard) < cx.patience()
}
