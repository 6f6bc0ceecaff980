//! The operators who wait for an [audit](crate::checkpoint::auditor) of the whole state.

use gridlog_protocol::wire::frontend::{Audit, Response};
use gridlog_protocol::{ConnId, Tag};

use crate::job::Job;
use crate::role::{JobContext, Replica, State};

/// Further operators are told to ask again.
const MAX_WAITING: usize = 64;

/// An operator is answered by an audit that began after it asked. One runs at a time.
#[derive(Default)]
pub(crate) struct Audits {
    running: Vec<(ConnId, Tag)>,
    next: Vec<(ConnId, Tag)>,
}

impl Replica {
    pub(crate) fn order_audit(&mut self, (conn, tag): (ConnId, Tag), cx: &mut JobContext) {
        if !matches!(self.state, State::Loaded) || self.audits.next.len() == MAX_WAITING {
            return cx.answer(conn, &Response::Audited { tag, audit: Audit::Unable });
        }
        self.audits.next.push((conn, tag));
        self.begin_audit(cx);
    }

    pub(crate) fn on_audited(&mut self, fault: Option<String>, cx: &mut JobContext) {
        let audit = fault.clone().map_or(Audit::Passed, Audit::Failed);
        for (conn, tag) in std::mem::take(&mut self.audits.running) {
            cx.answer(conn, &Response::Audited { tag, audit: audit.clone() });
        }
        fault.inspect(|fault| self.doubts.on_altered(fault));
        self.begin_audit(cx);
    }

    fn begin_audit(&mut self, cx: &mut JobContext) {
        let Audits { running, next } = &mut self.audits;
        if running.is_empty() && !next.is_empty() {
            *running = std::mem::take(next);
            cx.assign(Job::Audit);
        }
    }
}
