//! One tenant's token bucket at one node, and the control loop that sets its rate at a batcher.
//!
//! Rates are in cores: a rate of 0.25 pays for a quarter of a second of [`Cost`] each second.

use std::time::Duration;

use super::{Admitted, Cost, Paths, Turn};
use crate::Time;

/// What a batcher allows a tenant that has not shown that it needs more.
pub(super) const BASE_RATE: f64 = 0.25;
/// The factor by which the rate falls in a window in which the tenant's requests met a queue.
const CUT: f64 = 0.5;
/// The factor by which it otherwise moves towards what the tenant's use justifies.
const STEP: f64 = 1.0625;
/// The rate stays within this multiple of the tenant's use, so that it cannot be saved up.
const HEADROOM: f64 = 2.0;
/// Only admitted requests earn a rate above the base, and each earns this multiple of its own
/// cost. That pays for reading it, even alone. Pings, refusals and garbage earn nothing.
const EARNINGS: f64 = 8.0;

/// A tenant may be ahead of its rate by what it earns in this time, and by at least `LEAST_BURST`.
const BURST_TIME: Duration = Duration::from_millis(1);
const LEAST_BURST: Cost = Cost::from_micros(1000);
/// A tenant in debt waits this much longer than it must, so that its next turn is worth taking.
const LEAST_WAIT: Duration = Duration::from_micros(250);
/// Debt beyond this is forgiven. All of a tenant's connections wait for it, and their requests
/// would time out.
const LONGEST_DEBT: Duration = Duration::from_secs(1);

pub(super) struct Account {
    pub rate: f64,
    /// What it has spent and the rate has not yet paid for, as of `settled`.
    unpaid: Cost,
    settled: Time,
    pub last_charged: Time,
    /// When a turn last took all that it could spend.
    pub last_held_back: Option<Time>,
    /// Since the last window ended.
    spent: Cost,
    admitted: Admitted,
    /// Where the requests went that it is paying for.
    paths: Paths,
}

impl Account {
    pub fn new(rate: f64, now: Time) -> Account {
        Account {
            rate,
            unpaid: Cost::ZERO,
            settled: now,
            last_charged: now,
            last_held_back: None,
            spent: Cost::ZERO,
            admitted: Admitted::default(),
            paths: Paths::NONE,
        }
    }

    pub fn next_turn(&mut self, now: Time) -> Turn {
        self.settle(now);
        let burst = self.burst();
        if self.unpaid < burst {
            return Turn::Limited(burst.saturating_sub(self.unpaid));
        }
        Turn::After(self.unpaid.saturating_sub(burst).time_at(self.rate) + LEAST_WAIT)
    }

    /// What a tenant used while nobody else wanted it is not held against it later.
    pub fn forgive(&mut self) {
        self.unpaid = Cost::ZERO;
    }

    pub fn charge(&mut self, cost: Cost, now: Time) {
        self.unpaid += cost;
        self.spent += cost;
        self.last_charged = now;
        if self.unpaid >= self.burst() {
            self.last_held_back = Some(now);
        }
    }

    pub fn record(&mut self, admitted: &Admitted) {
        self.admitted.absorb(admitted);
    }

    /// Ends a window in which the tenant had the cluster to itself. The rate follows its use, so
    /// that it starts from there when another tenant arrives.
    pub fn end_unshared_window(&mut self, length: Duration) {
        self.rate = self.justified_rate(length);
        self.forgive();
        (self.spent, self.admitted, self.paths) = Default::default();
    }

    /// Ends a window in which these paths had queues: multiplicative decrease if the tenant has
    /// been using any of them, and otherwise a small step.
    pub fn end_shared_window(&mut self, length: Duration, queued: Paths, floor: f64, now: Time) {
        self.settle(now);
        // A large command is answerable for queues until it has been paid for.
        if self.admitted.cost > Cost::ZERO || self.unpaid == Cost::ZERO {
            self.paths = self.admitted.paths();
        }
        let justified = self.justified_rate(length);
        self.rate = match self.paths.meets(queued) {
            true => (self.rate.min(justified) * CUT).max(floor),
            false => justified.clamp(self.rate / STEP, self.rate * STEP),
        };
        (self.spent, self.admitted) = Default::default();
    }

    pub fn is_paid_up(&mut self, now: Time) -> bool {
        self.settle(now);
        self.unpaid == Cost::ZERO
    }

    fn justified_rate(&self, window: Duration) -> f64 {
        let earned = BASE_RATE + self.admitted.cost.cores_over(window) * EARNINGS;
        (self.spent.cores_over(window) * HEADROOM).clamp(BASE_RATE, earned)
    }

    fn burst(&self) -> Cost {
        Cost::of(self.rate, BURST_TIME).max(LEAST_BURST)
    }

    fn settle(&mut self, now: Time) {
        let owed = self.unpaid.min(Cost::of(self.rate, LONGEST_DEBT));
        self.unpaid = owed.saturating_sub(Cost::of(self.rate, now.since(self.settled)));
        self.settled = now;
    }
}
