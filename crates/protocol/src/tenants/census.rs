//! Tells each batcher whether a tenant has the cluster to itself.
//!
//! The tenant that a flood would hurt may use another batcher, so batchers pool what they know.
//! Each reports its active tenants to the leader nodes a few times a second, and is told those of
//! the whole cluster in reply. Two names are enough to answer "is there any but this one?", so the
//! messages have a fixed size. They are only hints: no answer to a client depends on them.

use std::time::Duration;

use crate::wire::message::{Census, Message};
use crate::{Context, NodeId, Principal, Role, Time};

/// A tenant counts as active for this long after a batcher has admitted a request of its.
const ACTIVE_FOR: Duration = Duration::from_secs(10);
const REPORT_PERIOD: Duration = Duration::from_millis(250);
/// A report or a reply is believed for this long, so that a few may be lost.
const BELIEVED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ActiveTenants {
    here: LastTwo,
    /// At a leader node, those that batchers have reported.
    reported: LastTwo,
    /// At a batcher, those that leader nodes have told it of.
    anywhere: LastTwo,
    next_report: Time,
}

impl ActiveTenants {
    pub fn on_admitted(&mut self, tenant: Principal, now: Time) {
        self.here.note(tenant, now);
    }

    pub fn has_any_but(&self, tenant: Principal, now: Time) -> bool {
        let (here, anywhere) =
            (self.here.within(ACTIVE_FOR, now), self.anywhere.within(BELIEVED_FOR, now));
        here.into_iter().chain(anywhere).flatten().any(|other| other != tenant)
    }

    /// Called only at a batcher that has tenants.
    pub fn poll(&mut self, cx: &mut Context) {
        if cx.every(&mut self.next_report, REPORT_PERIOD) {
            let report = Census::Report(self.here.within(ACTIVE_FOR, cx.now));
            for leader in cx.membership.clone().with_role(Role::Leader) {
                cx.send(leader, Message::Tenants(report));
            }
        }
    }

    pub fn on_message(&mut self, from: NodeId, message: Census, cx: &mut Context) {
        match message {
            Census::Report(tenants) => {
                tenants.into_iter().flatten().for_each(|it| self.reported.note(it, cx.now));
                let reply = Census::Reply(self.reported.within(BELIEVED_FOR, cx.now));
                cx.send(from, Message::Tenants(reply));
            }
            Census::Reply(tenants) => {
                tenants.into_iter().flatten().for_each(|it| self.anywhere.note(it, cx.now));
            }
        }
    }
}

/// The last two different tenants that were noted, and when. The latest is first.
#[derive(Default)]
struct LastTwo([Option<(Principal, Time)>; 2]);

impl LastTwo {
    fn note(&mut self, tenant: Principal, now: Time) {
        if self.0[0].is_some_and(|(latest, _)| latest != tenant) {
            self.0[1] = self.0[0];
        }
        self.0[0] = Some((tenant, now));
    }

    fn within(&self, span: Duration, now: Time) -> [Option<Principal>; 2] {
        self.0.map(|noted| noted.filter(|&(_, at)| now.since(at) < span).map(|(tenant, _)| tenant))
    }
}
