//! Sets each round's read [`Budget`] from the [`Charges`] of earlier rounds.

use std::time::Duration;

use gridlog_execution::budget::{Budget, COST_ALONE, Charges, Cost, Deferred, MAX_ROUNDS, Tenants};
use gridlog_protocol::{Context, Note, Principal, Time};

use super::windows::{self, Windows};

/// The smallest budget for a tenant while other tenants are active. It is small because a request
/// can wait behind three rounds.
const COST_CONTENDED: Cost = 150_000;
/// The budget grows by this fraction of the average duration of a round. Otherwise a tenant would
/// starve when writes, other tenants or a busy machine make rounds long. The fraction is well under
/// one, so that a tenant's own reads cannot keep lengthening the rounds.
const ROUND_TIME_DIVISOR: u32 = 2;
const ROUNDS_AVERAGED: u32 = 4;
/// A longer round counts as this long, so that one pause does not raise many later budgets.
const LONGEST_COUNTED_ROUND: Duration = Duration::from_millis(16);
/// A replica counts as contended for this long after it last served two tenants.
const CONTENTION_LASTS: Duration = Duration::from_secs(60);
/// Lanes do not report answers that total less than this fraction of a flow-control window.
const REPORTS_PER_WINDOW: u64 = 512;
/// How many times per timeout the lanes check reads that wait for a congested channel, in order to
/// refuse those that have waited too long.
const EXPIRY_CHECKS_PER_PATIENCE: u32 = 4;

/// The recent history from which the role computes read budgets. The lanes enforce them.
#[derive(Default)]
pub(crate) struct Budgets {
    pub windows: Windows,
    last_tenant: Tenants,
    contended_until: Time,
    /// A moving average of the duration of rounds. Single samples mislead, because rounds are often
    /// reported in bursts, in which all but the first seem to take no time.
    round_time: Duration,
    deferred: Deferred,
    oldest_deferred: Option<(Time, Principal)>,
    next_expiry_check: Time,
}

impl Budgets {
    /// The budget for a round that is about to start.
    pub fn for_round(&mut self, cx: &Context) -> Budget {
        let is_contended = self.is_contended(cx);
        let contended = COST_CONTENDED + (self.round_time / ROUND_TIME_DIVISOR).as_nanos() as Cost;
        Budget {
            per_tenant: if is_contended { contended.min(COST_ALONE) } else { COST_ALONE },
            per_channel_bytes: windows::limit(is_contended, cx) / MAX_ROUNDS as u64,
            congestion: self.windows.take_congestion(is_contended, cx),
            least_reported_bytes: cx.settings.answer_window_bytes / REPORTS_PER_WINDOW,
            now: cx.now,
            longest_wait: cx.patience(),
        }
    }

    /// Takes the charges of a round that has just ended, and the time that the lanes spent on it.
    pub fn on_charges(&mut self, charges: Charges, took: Duration, cx: &mut Context) {
        let took = took.min(LONGEST_COUNTED_ROUND);
        self.round_time = (self.round_time * (ROUNDS_AVERAGED - 1) + took) / ROUNDS_AVERAGED;
        self.last_tenant.add(charges.tenants);
        if self.last_tenant == Tenants::Many {
            (self.last_tenant, self.contended_until) = (Tenants::None, cx.now + CONTENTION_LASTS);
        }
        (self.deferred, self.oldest_deferred) = (charges.deferred, charges.oldest_deferred);
        cx.note_many(Note::ReadsRefused, charges.reads_refused);
        cx.note_many(Note::RoundsOverBudget, self.has_deferred_reads().into());
        let is_contended = self.is_contended(cx);
        for sent in charges.sent {
            self.windows.on_sent(sent, is_contended, cx);
        }
    }

    pub fn has_deferred_reads(&self) -> bool {
        self.deferred != Deferred::None
    }

    /// Whose read has been deferred the longest, and for how long.
    pub fn longest_deferred(&self, cx: &Context) -> Option<(Principal, Duration)> {
        self.oldest_deferred.map(|(since, tenant)| (tenant, cx.now.since(since)))
    }

    /// Whether idle lanes should be given a round just for their deferred reads.
    pub fn needs_round(&mut self, cx: &mut Context) -> bool {
        let period = cx.patience() / EXPIRY_CHECKS_PER_PATIENCE;
        match self.deferred {
            Deferred::None => false,
            Deferred::ForChannel => {
                self.windows.has_cleared() || cx.every(&mut self.next_expiry_check, period)
            }
            Deferred::ForRound => true,
        }
    }

    pub fn is_contended(&self, cx: &Context) -> bool {
        cx.now < self.contended_until
    }
}
