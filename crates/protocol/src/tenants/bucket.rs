//! A token bucket that may be overdrawn, since a request's cost is known only once it is served.

use std::time::Duration;

use super::{Cost, Turn};
use crate::Time;

/// The bucket holds what its rate earns in this time, and by default at least `LEAST_BURST`.
pub(super) const BURST_TIME: Duration = Duration::from_millis(1);
const LEAST_BURST: Cost = Cost::from_micros(1000);
/// Debt beyond this is forgiven, or a tenant's other requests would time out behind one.
const LONGEST_DEBT: Duration = Duration::from_secs(1);
/// A tenant in debt waits this much longer than it must, so that its next turn is worth taking.
const LEAST_WAIT: Duration = Duration::from_micros(250);

pub(super) struct Bucket {
    /// In cores: a rate of 0.25 pays for a quarter of a second of [`Cost`] each second.
    pub rate: f64,
    pub least_burst: Cost,
    /// What has been spent and the rate has not yet paid for, as of `settled`.
    unpaid: Cost,
    settled: Time,
}

impl Bucket {
    pub fn full(rate: f64, now: Time) -> Bucket {
        Bucket { rate, least_burst: LEAST_BURST, unpaid: Cost::ZERO, settled: now }
    }

    pub fn with_least_burst(self, least_burst: Cost) -> Bucket {
        Bucket { least_burst, ..self }
    }

    pub fn refill(&mut self, now: Time) {
        let owed = self.unpaid.min(self.burst() + Cost::of(self.rate, LONGEST_DEBT));
        self.unpaid = owed.saturating_sub(Cost::of(self.rate, now.since(self.settled)));
        self.settled = now;
    }

    pub fn turn(&self) -> Turn {
        match self.credit() {
            Cost::ZERO => Turn::After(self.time_in_debt() + LEAST_WAIT),
            credit => Turn::Limited(credit),
        }
    }

    pub fn spend(&mut self, cost: Cost) {
        self.unpaid += cost;
    }

    pub fn is_full(&self) -> bool {
        self.unpaid == Cost::ZERO
    }

    /// What may be spent now.
    pub fn credit(&self) -> Cost {
        self.credit_with(Cost::ZERO)
    }

    pub fn credit_with(&self, overdraft: Cost) -> Cost {
        (self.burst() + overdraft).saturating_sub(self.unpaid)
    }

    /// How long it is until there is credit again.
    pub fn time_in_debt(&self) -> Duration {
        self.unpaid.saturating_sub(self.burst()).time_at(self.rate)
    }

    fn burst(&self) -> Cost {
        Cost::of(self.rate, BURST_TIME).max(self.least_burst)
    }
}
