//! Tracks the memory that tenants hold on this replica, and reports its session capacity to the
//! log. See [`gridlog_protocol::client_memory`].

use std::time::Duration;

use gridlog_execution::measurement::{ClientMemory, Measurement};
use gridlog_protocol::client_memory::{Baseline, Held};
use gridlog_protocol::log_format::MAX_SESSIONS;
use gridlog_protocol::wire::status::TenantUsage;
use gridlog_protocol::wire::value::{Batch, Broadcast};
use gridlog_protocol::{Context, Note, Time, client_memory, codec};

use super::submit::Turn;

/// How often the session capacity is reported while the log records a different one.
const CAPACITY_REPORT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct TenantMemory {
    /// As of the last measurement.
    pub usage: TenantUsage,
    /// See [`Baseline::bytes_in_grace`].
    pub in_grace_bytes: u64,
    baseline: Option<Baseline>,
    /// The session capacity that the free memory allowed at the last measurement.
    most_sessions: u32,
    reports: Turn,
    next_report: Time,
}

impl TenantMemory {
    /// `limit_bytes` is the limit that the shard goes by.
    pub fn on_measured(&mut self, measurement: &Measurement, limit_bytes: u64) {
        let ClientMemory { holdings, sessions: table, lanes } = &*measurement.clients;
        let result_bytes = holdings.iter().map(|&(_, bytes)| bytes).sum();
        let state_bytes = measurement.usage.state_bytes;
        let held = Held { limit_bytes, state_bytes, holdings, sessions: table.open, lanes: *lanes };
        let logged = table.own_capacity.unwrap_or(MAX_SESSIONS);
        let baseline = self.baseline.get_or_insert_with(|| Baseline::after_load(held, logged));
        baseline.update(held);
        self.in_grace_bytes = baseline.bytes_in_grace(held);
        self.most_sessions = baseline.most_sessions(held);
        self.usage = TenantUsage {
            sessions: table.open,
            session_capacity: table.capacity,
            sessions_refused: table.refused,
            result_bytes,
            over_budget: baseline.over_budget(held),
        };
    }

    /// Logs how many sessions this replica has room for, unless the log already says so. A report
    /// that arrives late, from before a restart, is corrected in the same way.
    pub fn report_capacity(&mut self, memory: &ClientMemory, cx: &mut Context) {
        let sessions = client_memory::session_capacity(cx.settings.state_limit_bytes, memory.lanes);
        let sessions = sessions.min(self.most_sessions);
        let is_wrong = memory.sessions.own_capacity.is_some_and(|logged| logged != sessions);
        if is_wrong && cx.now >= self.next_report {
            self.next_report = cx.now + CAPACITY_REPORT_INTERVAL;
            cx.note(Note::SessionCapacitiesReported);
            let broadcast =
                codec::encode(&Broadcast::SessionCapacity { replica: cx.me, sessions }).into();
            self.reports.advance().submit(Batch { broadcast, ..Batch::default() }, cx);
        }
    }
}
