//! Decides when this replica tells the log about its memory. See [`gridlog_protocol::memory`].

use gridlog_execution::measurement::Measurement;
use gridlog_protocol::memory::{
    Budget, MemoryReport, REPORT_LIFETIME_MS, Restriction, ShardMemory,
};
use gridlog_protocol::{Context, ShardId, Time, timeouts};

/// While writes are restricted, each replica repeats its report this often, in log time. That keeps
/// the report from expiring, while those of dead peers do expire.
const RENEWAL_MS: u64 = REPORT_LIFETIME_MS / 5;

#[derive(Default)]
pub(crate) struct MemoryReporter {
    state: State,
    /// When a report that has not appeared in the log may be sent again.
    next_retry: Time,
}

#[derive(Default)]
enum State {
    /// No report that this process has sent can still change what the log records.
    #[default]
    Settled,
    /// This report has been sent, and the log has none from this replica that is as recent. It may
    /// still arrive, so if it has become wrong it must be superseded even though it is not logged.
    Sent(MemoryReport),
}

impl MemoryReporter {
    /// Returns the report to submit, if one is due.
    pub fn on_measured(
        &mut self,
        shard: ShardId,
        measurement: &Measurement,
        in_grace_bytes: u64,
        cx: &Context,
    ) -> Option<MemoryReport> {
        let (current, logged) =
            (assess(shard, measurement, in_grace_bytes, cx), &measurement.logged);
        if let (State::Sent(sent), Some(own)) = (&self.state, logged.report_of(cx.me))
            && own.measured_ms >= sent.measured_ms
        {
            self.state = State::Settled;
        }
        match &self.state {
            State::Settled if !is_news(&current, measurement) => return None,
            State::Sent(sent) if sent.restriction == current.restriction => {
                if cx.now < self.next_retry {
                    return None;
                }
            }
            State::Settled | State::Sent(_) => {}
        }
        self.await_in_log(&current);
        self.next_retry = cx.now + timeouts::memory_report_resend(cx);
        Some(current)
    }

    /// Records the report to wait for. A retry keeps the earlier one, since logging either is
    /// enough.
    fn await_in_log(&mut self, report: &MemoryReport) {
        if !matches!(&self.state, State::Sent(sent) if sent.restriction == report.restriction) {
            self.state = State::Sent(report.clone());
        }
    }
}

/// The report that this replica would make now, judged by the smallest limit in the shard.
fn assess(
    shard: ShardId,
    measurement: &Measurement,
    in_grace_bytes: u64,
    cx: &Context,
) -> MemoryReport {
    let Measurement { log_ms, usage, logged, .. } = measurement;
    let limit_bytes = cx.settings.state_limit_bytes;
    let restriction =
        usage.restriction_beside(in_grace_bytes, shard_limit_bytes(logged, cx), logged.in_force());
    MemoryReport { shard, replica: cx.me, measured_ms: *log_ms, limit_bytes, restriction }
}

/// The smallest of this replica's limit and those that its peers have logged, even if they are down.
pub(crate) fn shard_limit_bytes(logged: &ShardMemory, cx: &Context) -> u64 {
    let peers = logged.reports().filter(|report| report.replica != cx.me);
    peers.map(|report| report.limit_bytes).fold(cx.settings.state_limit_bytes, u64::min)
}

/// Whether `current` must be submitted, because the logged report is missing, wrong or getting old.
fn is_news(current: &MemoryReport, measurement: &Measurement) -> bool {
    let logged = &measurement.logged;
    let is_anything_stopped =
        current.restriction != Restriction::None || *logged.in_force() != Restriction::None;
    let Some(own) = logged.report_of(current.replica) else {
        // A small limit must be logged in advance, since one burst of imports could exceed it.
        return is_anything_stopped
            || measurement.wants_limit
            || Budget { state_bytes: current.limit_bytes }.is_small();
    };
    own.restriction != current.restriction
        || own.limit_bytes != current.limit_bytes
        || is_anything_stopped && current.measured_ms >= own.measured_ms + RENEWAL_MS
}
